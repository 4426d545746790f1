//! Reads pages as the server's read loop does, but takes the blocks of a plan from the object store.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_storage::{BlockOutcome, DatabaseView, PageRead, ReadPlan};
use pagestore_types::{ApiError, Lsn};
use rand::{Rng, rngs::SmallRng, seq::SliceRandom};

use crate::support::{Cluster, Database};

/// The output buffer of a read has the bytes of an earlier one.
const STALE_BYTE: u8 = 0xa5;

/// A read whose blocks have been read, but not yet supplied.
pub struct PendingRead {
    pub view: Arc<DatabaseView>,
    plan: ReadPlan,
    pub blocks: Vec<(usize, Vec<u8>)>,
    page_bytes: usize,
}

pub enum ReadStart {
    Finished(Result<Bytes, ApiError>),
    Pending(PendingRead),
    Slow,
}

pub fn start_read(cluster: &Cluster, database: &Database, page: u64, lsn: u64) -> ReadStart {
    let (view, page_bytes) = (&database.attachment.view, database.history.get_page_size());
    let mut output = vec![STALE_BYTE; page_bytes];
    let plan = match view.read_page_into(page, Lsn(lsn), &mut output) {
        Ok(PageRead::Served) => return ReadStart::Finished(Ok(output.into())),
        Ok(PageRead::Planned(plan)) => plan,
        Ok(PageRead::Slow) => return ReadStart::Slow,
        Err(error) => return ReadStart::Finished(Err(error)),
    };
    let blocks = (0..plan.count_blocks()).map(|index| {
        let (layer, address) = plan.get_block(index).unwrap();
        let object = cluster.store.get_object(&layer.get_key()).expect("a plan keeps its layers");
        (index, object[address.extent.offset as usize..][..plan.get_block_bytes(index)].to_vec())
    });
    let blocks = blocks.collect();
    ReadStart::Pending(PendingRead { view: view.clone(), plan, blocks, page_bytes })
}

impl PendingRead {
    /// Supplies the blocks in random order. Returns `None` if the read needs the slow path.
    pub fn supply_blocks(mut self, random: &mut SmallRng) -> Option<Bytes> {
        self.blocks.shuffle(random);
        let (mut output, mut outcome) = (vec![STALE_BYTE; self.page_bytes], BlockOutcome::Pending);
        for (index, stored) in &self.blocks {
            assert!(outcome != BlockOutcome::Served, "the plan has ended before its last block");
            outcome = self.view.supply_block(&mut self.plan, *index, stored, &mut output);
        }
        assert_ne!(outcome, BlockOutcome::Pending);
        (outcome == BlockOutcome::Served).then(|| output.into())
    }

    pub fn corrupt_block(&mut self, random: &mut SmallRng) {
        let index = random.random_range(0..self.blocks.len());
        self.blocks[index].1[0] ^= 1;
    }
}

/// Reads a page by whichever path it needs, and compares it with the reference. Returns the number of
/// planned blocks, or `None` if the read has needed the slow path.
pub async fn check_planned_read(
    cluster: &Cluster,
    database: &Database,
    (page, lsn): (u64, u64),
    random: &mut SmallRng,
) -> Option<usize> {
    let result = match start_read(cluster, database, page, lsn) {
        ReadStart::Finished(outcome) => Some((outcome, 0)),
        ReadStart::Pending(read) => {
            let block_count = read.blocks.len();
            read.supply_blocks(random).map(|content| (Ok(content), block_count))
        }
        ReadStart::Slow => None,
    };
    let (outcome, block_count) = match result {
        Some((outcome, block_count)) => (outcome, Some(block_count)),
        None => (database.attachment.view.read_page(page, Lsn(lsn)).await, None),
    };
    database.check_read(page, lsn, outcome);
    block_count
}
