//! The index of a log: the runs of each stream, in log order.

use std::{ops::RangeInclusive, sync::Arc};

use imbl::OrdMap;
use pagestore_types::{DatabaseId, Generation};

use crate::{
    Coverage,
    format::{Run, StreamId},
};

/// A run with a number that increases in log order.
#[derive(Clone, Debug)]
pub(crate) struct NumberedRun {
    pub number: u64,
    pub run: Run,
}

/// The most index memory per run. During a checkpoint, a run is in the snapshot, in the table's copy
/// of its vector, and in a pack plan. The fourth share is the unused capacity of those three.
pub(crate) const MAX_INDEX_BYTES_PER_RUN: usize = 4 * size_of::<NumberedRun>();

/// The part of that which is allocated only when a checkpoint begins.
pub(crate) const CHECKPOINT_BYTES_PER_RUN: usize =
    MAX_INDEX_BYTES_PER_RUN - size_of::<NumberedRun>();

/// Returns the unused capacity for a vector of `run_count` runs. Only a short vector doubles.
fn compute_spare_capacity(run_count: usize) -> usize {
    run_count.clamp(4, 64).max(run_count / 8)
}

/// Frees the capacity of removed runs, whose charge ends with the next trim.
fn shrink_capacity(runs: &mut Vec<NumberedRun>) {
    let capacity = runs.len() + compute_spare_capacity(runs.len());
    if runs.capacity() > 2 * capacity {
        runs.shrink_to(capacity);
    }
}

/// States that `run` is a copy of the runs of its stream that have a number in `source_numbers`.
#[derive(Clone, Debug)]
pub(crate) struct Relocation {
    pub source_numbers: RangeInclusive<u64>,
    pub run: Run,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RunTable {
    /// No vector is empty. They and the map are copy-on-write, so a snapshot takes constant time.
    streams: OrdMap<StreamId, Arc<Vec<NumberedRun>>>,
    next_number: u64,
}

impl RunTable {
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_database(&self, database_id: DatabaseId) -> bool {
        let mut streams =
            self.streams.range(StreamId { database_id, generation: Generation::ZERO }..);
        streams.next().is_some_and(|(stream, _)| stream.database_id == database_id)
    }

    pub fn iter_streams(&self) -> impl Iterator<Item = (StreamId, &[NumberedRun])> {
        self.streams.iter().map(|(&stream, runs)| (stream, runs.as_slice()))
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &Run> {
        self.streams.values().flat_map(|runs| runs.iter()).map(|numbered| &numbered.run)
    }

    pub fn iter_stream_runs(&self, stream: StreamId) -> impl Iterator<Item = &Run> {
        self.streams
            .get(&stream)
            .into_iter()
            .flat_map(|runs| runs.iter())
            .map(|numbered| &numbered.run)
    }

    pub fn append_runs(&mut self, runs: Vec<Run>) {
        for run in runs {
            let number = self.next_number;
            self.next_number += 1;
            let runs = Arc::make_mut(self.streams.entry(run.stream).or_default());
            if runs.len() == runs.capacity() {
                runs.reserve_exact(compute_spare_capacity(runs.len()));
            }
            runs.push(NumberedRun { number, run });
        }
    }

    /// Returns whether any run was removed.
    pub fn remove_covered_runs(&mut self, stream: StreamId, coverage: Coverage) -> bool {
        let streams = match coverage {
            Coverage::Through { .. } => stream..=stream,
            Coverage::All => stream.get_generation_range(),
        };
        let streams: Vec<_> = self.streams.range(streams).map(|(&stream, _)| stream).collect();
        let mut has_changed = false;
        for stream in streams {
            let runs = Arc::make_mut(&mut self.streams[&stream]);
            let run_count = runs.len();
            runs.retain(|numbered| !numbered.run.bounds.is_covered_by(coverage));
            has_changed |= runs.len() < run_count;
            if runs.is_empty() {
                self.streams.remove(&stream);
            } else {
                shrink_capacity(runs);
            }
        }
        has_changed
    }

    /// Replaces runs by their copy, unless all of them have been covered in the meantime.
    ///
    /// The copy gets the bounds of the runs that remain. A checkpoint would otherwise list a covered entry
    /// that its predecessor has dropped, which a sealer takes for the proof of an outdated header.
    pub fn relocate_runs(&mut self, Relocation { source_numbers, mut run }: Relocation) {
        let Some(runs) = self.streams.get_mut(&run.stream) else { return };
        let start = runs.partition_point(|numbered| numbered.number < *source_numbers.start());
        let end = runs.partition_point(|numbered| numbered.number <= *source_numbers.end());
        if start < end {
            run.bounds = runs[start].run.bounds;
            runs[start..end].iter().for_each(|source| run.bounds.extend(source.run.bounds));
            let runs = Arc::make_mut(runs);
            runs.splice(start..end, [NumberedRun { number: *source_numbers.end(), run }]);
            shrink_capacity(runs);
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::{DatabaseId, Generation};

    use super::*;
    use crate::{
        format::{ObjectName, ObjectRange},
        packing::plan_packs,
    };

    #[test]
    fn a_checkpoint_stays_within_max_index_bytes_per_run() {
        let stream = StreamId { database_id: DatabaseId(1), generation: Generation::ZERO };
        let range = ObjectRange { object: ObjectName::Segment(0), offset: 0, length: 1100 };
        let run = Run { stream, bounds: Default::default(), checksum: 0, range, content: None };
        let (mut table, run_count) = (RunTable::default(), 3000);
        table.append_runs(vec![run.clone(); run_count]);
        let snapshot = table.clone();
        table.append_runs(vec![run.clone()]);
        let plans = plan_packs(&snapshot, |_| true, 8 << 20);
        let capacity = plans.iter().flat_map(|plan| plan.iter()).map(Vec::capacity).sum::<usize>()
            + snapshot.streams[&stream].capacity()
            + table.streams[&stream].capacity();
        assert!(capacity * size_of::<NumberedRun>() <= run_count * MAX_INDEX_BYTES_PER_RUN);

        table.relocate_runs(Relocation { source_numbers: 0..=run_count as u64, run });
        assert!(table.streams[&stream].capacity() < 16);
    }
}
