//! Seals every log before the manifests are checked, and salvages the damaged ones afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::LOG_PREFIX;
use pagestore_commit_log::{DamagedLog, LogError, RecoveredEntry, SalvageReport, SalvagedDatabase};
use pagestore_controller::CatalogRecovery;
use pagestore_manifest::LogStream;
use pagestore_types::{DatabaseId, Generation, LogId, Lsn, ServerId};

use crate::{
    ClusterRecovery, Finding, Outcome, RecoveryError,
    branch_index::BranchIndex,
    cluster::{DATABASE_CONCURRENCY, ManifestIndex},
    database::DatabaseRecovery,
};

const LOG_CONCURRENCY: usize = 8;
const LOG_BATCH_BYTES: u64 = 1 << 20;
/// Has an object for each salvaged log that keeps the commits of a database without a usable manifest.
/// They can have gaps, so a later recovery salvages the log again.
const UNFINISHED_SALVAGE_PREFIX: &str = "unfinished-salvage/";

type Streams = Vec<(DatabaseId, Generation)>;

/// What the logs hold. The owner of each is fenced.
#[derive(Default)]
pub(crate) struct LogIndex {
    intact_ids: BTreeSet<LogId>,
    damaged_logs: BTreeMap<LogId, DamagedLog>,
    /// The generations of each database that have entries.
    streams: BTreeMap<DatabaseId, BTreeSet<LogStream>>,
}

impl LogIndex {
    pub fn contains(&self, log_id: LogId) -> bool {
        self.is_intact(log_id) || self.damaged_logs.contains_key(&log_id)
    }

    pub fn is_intact(&self, log_id: LogId) -> bool {
        self.intact_ids.contains(&log_id)
    }

    /// A damaged log may have lost entries of any database.
    pub fn has_damage(&self) -> bool {
        !self.damaged_logs.is_empty()
    }

    pub fn are_intact(&self, streams: &[LogStream]) -> bool {
        streams.iter().all(|stream| self.is_intact(stream.log_id))
    }

    /// In ascending order.
    pub fn list_streams(&self, id: DatabaseId) -> Vec<LogStream> {
        self.streams.get(&id).into_iter().flatten().copied().collect()
    }

    pub fn iter_database_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.streams.keys().copied()
    }

    /// Returns the LSN that the first remaining entry of `stream` continues.
    pub async fn find_start_lsn(
        &self,
        cluster: &ClusterRecovery,
        id: DatabaseId,
        LogStream { generation, log_id }: LogStream,
    ) -> Result<Option<Lsn>, LogError> {
        if let Some(log) = self.damaged_logs.get(&log_id) {
            return Ok(log.list_commit_ranges(id, generation).await?.first().map(|it| *it.start()));
        }
        let entries = cluster.logs.find_entries(log_id, id, generation, Lsn::ZERO).await?;
        let batch = match pin!(entries.read_parts(LOG_BATCH_BYTES)).try_next().await {
            Err(LogError::Corrupt { .. })
                if cluster.logs.has_stream_ended(id, generation).await? =>
            {
                None
            }
            batch => batch?,
        };
        Ok(batch.unwrap_or_default().first().map(|entry| match entry {
            RecoveredEntry::WriterEpoch(start) => start.start_lsn,
            RecoveredEntry::CommitPart(part) => part.commit.previous_lsn,
        }))
    }

    /// Returns the LSNs from which, and to which, each sequence of consecutive commits of
    /// `stream` leads, if it ends above `above_lsn`.
    pub async fn list_commit_ranges(
        &self,
        cluster: &ClusterRecovery,
        id: DatabaseId,
        stream @ LogStream { generation, log_id }: LogStream,
        above_lsn: Lsn,
    ) -> Result<Vec<RangeInclusive<Lsn>>, LogError> {
        if !self.list_streams(id).contains(&stream) {
            return Ok(Vec::new());
        }
        if let Some(log) = self.damaged_logs.get(&log_id) {
            let mut ranges = log.list_commit_ranges(id, generation).await?;
            ranges.retain(|range| *range.end() > above_lsn);
            return Ok(ranges);
        }
        let entries = cluster.logs.find_entries(log_id, id, generation, above_lsn).await?;
        let mut batches = pin!(entries.read_parts(LOG_BATCH_BYTES));
        let mut ranges = Vec::<RangeInclusive<Lsn>>::new();
        while let Some(batch) = batches.next().await {
            let batch = match batch {
                // The stream has been erased, which counts as a trim.
                Err(LogError::Corrupt { .. })
                    if cluster.logs.has_stream_ended(id, generation).await? =>
                {
                    return Ok(Vec::new());
                }
                batch => batch?,
            };
            for entry in batch {
                if let RecoveredEntry::CommitPart(part) = entry
                    && part.is_last
                {
                    let previous_lsn = part.commit.previous_lsn;
                    let continued = ranges.pop_if(|range| *range.end() == previous_lsn);
                    let start_lsn = continued.map_or(previous_lsn, |range| *range.start());
                    ranges.push(start_lsn..=part.commit.lsn);
                }
            }
        }
        Ok(ranges)
    }
}

impl ClusterRecovery {
    /// Seals `log_ids` and every stored log.
    pub(crate) async fn seal_logs(
        &self,
        mut log_ids: BTreeSet<LogId>,
    ) -> Result<LogIndex, RecoveryError> {
        log_ids.extend(self.logs.list_logs().await?);
        let mut index = LogIndex::default();
        self.add_logs(&mut index, log_ids).await.map(|()| index)
    }

    pub(crate) async fn add_logs(
        &self,
        index: &mut LogIndex,
        log_ids: BTreeSet<LogId>,
    ) -> Result<(), RecoveryError> {
        let unfinished = self.bucket.list(UNFINISHED_SALVAGE_PREFIX).await?;
        let open_log = async |log_id| {
            let is_unfinished = unfinished.iter().any(|it| it.key == get_unfinished_key(log_id));
            let (streams, damaged_log) = match self.seal_intact_log(log_id).await {
                Ok(streams) if !is_unfinished => (streams, None),
                Ok(_) | Err(LogError::Corrupt { .. }) => {
                    let log = self.open_damaged_log(log_id).await?;
                    (log.list_streams(), Some(log))
                }
                Err(error) => return Err(RecoveryError::from(error)),
            };
            Ok((log_id, streams, damaged_log))
        };
        let mut results = stream::iter(log_ids).map(open_log).buffered(LOG_CONCURRENCY);
        while let Some((log_id, streams, damaged_log)) = results.try_next().await? {
            match damaged_log {
                Some(log) => _ = index.damaged_logs.insert(log_id, log),
                None => _ = index.intact_ids.insert(log_id),
            }
            for (database_id, generation) in streams {
                index
                    .streams
                    .entry(database_id)
                    .or_default()
                    .insert(LogStream { generation, log_id });
            }
        }
        Ok(())
    }

    async fn seal_intact_log(&self, log_id: LogId) -> Result<Streams, LogError> {
        // A log server gives its segments only to a sealer that the stored header announces.
        if self.logs.get_header(log_id).await?.ensemble.is_some() {
            self.stored_logs.seal(log_id).await?;
        }
        self.logs.verify_log(log_id).await?;
        self.logs.list_streams(log_id).await
    }

    async fn open_damaged_log(&self, log_id: LogId) -> Result<DamagedLog, RecoveryError> {
        // The controller deletes the objects whose commits a salvage has discarded.
        if !self.is_dry_run {
            let objects = self.bucket.list(&format!("{LOG_PREFIX}{log_id}/")).await?;
            let copies = stream::iter(&objects).map(|object| self.keep_copy(&object.key));
            copies.buffered(LOG_CONCURRENCY).try_collect::<()>().await?;
        }
        Ok(self.logs.open_damaged_log(log_id, create_unknown_server_id(), !self.is_dry_run).await?)
    }

    pub(crate) async fn salvage_logs(
        &self,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        manifests: &ManifestIndex,
    ) -> Result<Vec<Finding>, RecoveryError> {
        let salvage = |&log_id| self.salvage_log(log_id, logs, catalog, manifests);
        let salvages = stream::iter(logs.damaged_logs.keys()).map(salvage);
        salvages.buffered(LOG_CONCURRENCY).try_concat().await
    }

    async fn salvage_log(
        &self,
        log_id: LogId,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        manifests: &ManifestIndex,
    ) -> Result<Vec<Finding>, RecoveryError> {
        // This comes first, because a repeated recovery would find the salvaged log intact.
        let branches = &BranchIndex::default();
        let move_layers = async |&(id, _)| {
            let database = DatabaseRecovery { cluster: self, logs, catalog, branches, id };
            database.move_unfinished_flushes().await
        };
        let owned_streams = &manifests.owned_streams.get(&log_id).cloned().unwrap_or_default();
        let databases = stream::iter(owned_streams);
        databases.map(move_layers).buffered(DATABASE_CONCURRENCY).try_collect::<()>().await?;

        let (log, key) = (&logs.damaged_logs[&log_id], get_unfinished_key(log_id));
        let is_unfinished =
            log.list_streams().iter().any(|(id, _)| manifests.unproven_ids.contains(id));
        if is_unfinished {
            self.bucket.put(&key, "unfinished").await?;
        }
        let store_findings = async |report: &SalvageReport| {
            self.store_findings(&describe_salvage(log_id, report, owned_streams)).await
        };
        let report = log
            .salvage_entries(
                &manifests.unproven_ids,
                owned_streams,
                &manifests.lsn_bounds,
                store_findings,
            )
            .await?;
        if !is_unfinished {
            self.bucket.delete(&[key]).await?;
        }
        Ok(describe_salvage(log_id, &report, owned_streams))
    }

    /// Stores an empty, sealed log for each of `log_ids` that `logs` lacks.
    pub(crate) async fn create_sealed_logs(
        &self,
        logs: &LogIndex,
        log_ids: BTreeSet<LogId>,
    ) -> Result<(), LogError> {
        for log_id in log_ids.into_iter().filter(|&id| !logs.contains(id)) {
            let log = self.logs.open_damaged_log(log_id, create_unknown_server_id(), false).await?;
            log.salvage_entries(&BTreeSet::new(), &BTreeSet::new(), &BTreeMap::new(), async |_| {
                Ok::<_, LogError>(())
            })
            .await?;
        }
        Ok(())
    }
}

fn get_unfinished_key(log_id: LogId) -> String {
    format!("{UNFINISHED_SALVAGE_PREFIX}{log_id}")
}

fn create_unknown_server_id() -> ServerId {
    "unknown".parse().expect("the id is valid")
}

fn describe_salvage(
    log_id: LogId,
    report: &SalvageReport,
    owned_streams: &BTreeSet<(DatabaseId, Generation)>,
) -> Vec<Finding> {
    let (key, problem) = match report.damaged_objects.first() {
        Some(object) => (object.key.clone(), object.reason.as_str()),
        None => (format!("{LOG_PREFIX}{log_id}/"), "it is damaged"),
    };
    if owned_streams.is_empty() {
        return vec![Finding::new(
            Outcome::Repaired,
            key,
            problem,
            "no usable manifest needs this log",
        )];
    }
    let owned_ids = BTreeSet::from_iter(owned_streams.iter().map(|&(id, _)| id));
    let describe_loss = |database: &SalvagedDatabase| {
        let &SalvagedDatabase { database_id: id, recovered_lsn: lsn, highest_seen_lsn } = database;
        let detail = if highest_seen_lsn > lsn {
            format!("the commits above LSN {lsn} are lost; the log reached LSN {highest_seen_lsn}")
        } else {
            format!("commits above LSN {lsn}, if there were any, are lost")
        };
        Finding::new(Outcome::PossibleLoss, &key, problem, detail).with_database(id, Some(lsn))
    };
    report
        .databases
        .iter()
        .filter(|it| owned_ids.contains(&it.database_id))
        .map(describe_loss)
        .collect()
}
