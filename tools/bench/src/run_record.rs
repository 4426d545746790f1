//! Everything that a report is computed from. A shard saves it, and `merge` combines the files.

use std::{collections::BTreeMap, fs, path::Path};

use serde::{Deserialize, Serialize};

use crate::{
    BenchError, Workload,
    context::{ViolationKind, ViolationSummary},
    measurements::Measurements,
    report::{RunConditions, statistics::Summary},
    shard::Shard,
};

const FILE_HEADER: &[u8] = b"pagestore bench samples 3\n";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunRecord {
    /// The workload with the command line's overrides applied.
    pub workload: Workload,
    pub shard: Shard,
    pub start_at: Option<f64>,
    pub measurements: Measurements,
    pub violations: BTreeMap<ViolationKind, ViolationSummary>,
    pub conditions: RunConditions,
}

impl RunRecord {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, FILE_HEADER.to_vec()).expect("a run record is serializable")
    }

    pub fn read_file(path: &Path) -> Result<Self, BenchError> {
        let content =
            fs::read(path).map_err(BenchError::for_system(format!("read {}", path.display())))?;
        let record =
            content.strip_prefix(FILE_HEADER).and_then(|body| postcard::from_bytes(body).ok());
        record.ok_or_else(|| {
            BenchError::InvalidArgument(format!(
                "{} is not a complete samples file of this version",
                path.display()
            ))
        })
    }

    /// Combines the records of all shards of one run into the record of the whole run.
    pub fn merge(mut records: Vec<Self>) -> Result<Self, BenchError> {
        records.sort_by_key(|record| record.shard);
        let shards = Vec::from_iter(records.iter().map(|record| record.shard));
        let count = shards.first().map_or(1, |shard| shard.count);
        if !shards.iter().copied().eq((0..count).map(|index| Shard { index, count })) {
            let shards = Vec::from_iter(shards.iter().map(Shard::to_string)).join(", ");
            let message = format!("expected each of {count} shards once; the files hold {shards}");
            return Err(BenchError::InvalidArgument(message));
        }
        let mut merged = records.remove(0);
        for record in records {
            if (&record.workload, record.start_at) != (&merged.workload, merged.start_at) {
                return Err(BenchError::InvalidArgument(format!(
                    "shards {} and {} differ in their workload, its overrides or --start-at",
                    merged.shard, record.shard
                )));
            }
            merged.add_shard(record);
        }
        Ok(Self { shard: Shard::default(), ..merged })
    }

    fn add_shard(&mut self, other: Self) {
        self.measurements.add(other.measurements);
        for (kind, summary) in other.violations {
            let total = self.violations.entry(kind).or_default();
            total.count += summary.count;
            total.examples.extend(summary.examples);
        }
        let (total, conditions) = (&mut self.conditions, other.conditions);
        total.generator_thread_count += conditions.generator_thread_count;
        total.initial_load_s = total.initial_load_s.max(conditions.initial_load_s);
        // Percentiles cannot be added, so the report has the send lag of the worst shard.
        let count = total.send_lag_ms.count + conditions.send_lag_ms.count;
        if conditions.send_lag_ms.p99 > total.send_lag_ms.p99 {
            total.send_lag_ms = conditions.send_lag_ms;
        }
        total.send_lag_ms = Summary { count, ..total.send_lag_ms };
    }
}

#[cfg(test)]
mod tests {
    use crate::{Workload, workload::parse_test_workload};

    /// The format has no field names, so no field may be omitted.
    #[test]
    fn a_workload_without_optional_settings_can_be_decoded() {
        let stream = "[[stream]]\nname = 's'\ngroup = 'main'\noperation = 'read'\nrate_per_s = 1";
        let workload = parse_test_workload(stream).unwrap();
        let content = postcard::to_extend(&workload, Vec::new()).unwrap();
        assert_eq!(postcard::from_bytes::<Workload>(&content).unwrap(), workload);
    }
}
