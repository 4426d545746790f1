//! Commits whose records follow from a seed, so that the history stays small.

use pagestore_reference as reference;
use pagestore_types::{Commit, Lsn};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSpecification {
    pub previous_lsn: u64,
    pub lsn: u64,
    /// At least 1.
    pub page_count: u64,
    pub record_count: usize,
    pub seed: u64,
}

impl CommitSpecification {
    pub fn to_reference(&self, page_size: usize) -> reference::Commit {
        let mut random = StdRng::seed_from_u64(self.seed);
        let records = (0..self.record_count).map(|_| reference::Record {
            page: random.random_range(0..self.page_count),
            operation: generate_operation(&mut random, page_size),
        });
        reference::Commit { lsn: self.lsn, page_count: self.page_count, records: records.collect() }
    }

    pub fn to_commit(&self, page_size: usize) -> Commit {
        Commit {
            previous_lsn: Lsn(self.previous_lsn),
            lsn: Lsn(self.lsn),
            page_count: self.page_count,
            batches: reference::encode_records(&self.to_reference(page_size).records),
        }
    }
}

/// Half of the operations are not idempotent, so that applying one twice changes the page.
fn generate_operation(random: &mut StdRng, page_size: usize) -> reference::Operation {
    let length = random.random_range(8..=128);
    let [offset, source] = [(); 2].map(|()| random.random_range(0..=page_size - length));
    let generate_data = |random: &mut StdRng, length| {
        let mut data = vec![0; length];
        random.fill(&mut data[..]);
        data
    };
    match random.random_range(0..8) {
        0 => reference::Operation::Image { data: generate_data(random, page_size) },
        1..4 => reference::Operation::Write { offset, data: generate_data(random, length) },
        4 => reference::Operation::Copy { source, destination: offset, length },
        _ => reference::Operation::Add { offset, value: random.random() },
    }
}
