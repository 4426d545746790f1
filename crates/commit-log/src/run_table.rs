//! The index of a log: the runs of each stream, in log order.

use std::{ops::RangeInclusive, sync::Arc};

use imbl::OrdMap;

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
            Arc::make_mut(self.streams.entry(run.stream).or_default())
                .push(NumberedRun { number, run });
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
            }
        }
        has_changed
    }

    /// Replaces runs by their copy, unless all of them have been covered in the meantime.
    pub fn relocate_runs(&mut self, Relocation { source_numbers, run }: Relocation) {
        let Some(runs) = self.streams.get_mut(&run.stream) else { return };
        let start = runs.partition_point(|numbered| numbered.number < *source_numbers.start());
        let end = runs.partition_point(|numbered| numbered.number <= *source_numbers.end());
        if start < end {
            Arc::make_mut(runs)
                .splice(start..end, [NumberedRun { number: *source_numbers.end(), run }]);
        }
    }
}
