//! Ends a log with a checkpoint that a process other than its owner writes.
//!
//! Each attempt numbers its objects from a random start, far above any number of the owner. No
//! attempt overwrites another's objects, and the owner's cleanup keeps them. An attempt that fails
//! before its CAS deletes them, and otherwise the trim of the sealed log does. The header CAS decides
//! which attempt counts. A checkpoint is stored after its packs, so a later attempt can publish it.

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_types::LogId;

use crate::{
    LogError, LogState,
    format::{EncodedContainer, HeaderCas, ObjectName, Run, StoredHeader},
    packing::{encode_checkpoint, encode_pack, plan_packs},
    run_table::RunTable,
};

/// The packs and checkpoints of an owner have lower numbers.
pub(super) const FIRST_RANDOM_NUMBER: u64 = 1 << 62;
/// Marks the checkpoint of a salvage, and the packs with the writer epochs that it has added.
pub(super) const FIRST_SALVAGE_NUMBER: u64 = 3 << 62;

/// Returns whether a salvage has added `run`, so that the log's owner has never written it.
pub(super) fn is_added_by_salvage(run: &Run) -> bool {
    run.get_pack_sequence().is_some_and(|number| number >= FIRST_SALVAGE_NUMBER)
}

/// Bounds the memory, however long the log is.
const MAX_BUFFERED_BYTES: u64 = 16 << 20;
const PACK_BYTES: u64 = 2 << 20;

pub(super) struct FinalCheckpoint<'a> {
    bucket: &'a Bucket,
    log_id: LogId,
    runs: RunTable,
    /// The memory of the runs that are not in a pack yet.
    buffered_bytes: u64,
    first_number: u64,
    next_number: u64,
}

impl<'a> FinalCheckpoint<'a> {
    pub fn new(bucket: &'a Bucket, environment: &Environment, log_id: LogId) -> Self {
        let next_number = FIRST_RANDOM_NUMBER + environment.generate_u64() / 2;
        Self {
            bucket,
            log_id,
            runs: RunTable::default(),
            buffered_bytes: 0,
            first_number: next_number,
            next_number,
        }
    }

    /// Each run must be in a pack or have its content.
    pub async fn append_runs(&mut self, runs: Vec<Run>) -> Result<(), LogError> {
        let contents = runs.iter().filter_map(|run| run.content.as_ref());
        self.buffered_bytes +=
            contents.map(|content| (content.len() + size_of::<Run>()) as u64).sum::<u64>();
        self.runs.append_runs(runs);
        tokio::task::coop::consume_budget().await;
        if self.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.store_packs().await?;
        }
        Ok(())
    }

    /// Ends the owner's entries with the writer epochs of a salvage.
    pub async fn append_salvage_epochs(&mut self, runs: Vec<Run>) -> Result<(), LogError> {
        self.store_packs().await?;
        self.first_number = FIRST_SALVAGE_NUMBER + self.first_number / 8;
        self.next_number = self.first_number;
        self.append_runs(runs).await
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter_runs()
    }

    /// Ends an attempt that has sent no CAS. A seal that cannot succeed is retried until an operator
    /// acts, and each attempt would otherwise leave a copy of the tail.
    pub async fn delete_packs(self) {
        let get_key = |number| ObjectName::Pack(number).get_key(self.log_id);
        let keys: Vec<_> = (self.first_number..self.next_number).map(get_key).collect();
        if let Err(error) = self.bucket.delete(&keys).await {
            tracing::warn!(log_id = %self.log_id, %error, "cannot delete the packs of a failed seal");
        }
    }

    /// Stores the checkpoint, and replaces `current` by a sealed header that names it.
    pub async fn seal_header(
        mut self,
        environment: &Environment,
        current: &StoredHeader,
        end: u64,
    ) -> Result<HeaderCas, LogError> {
        self.store_packs().await?;
        tracing::debug!(log_id = %self.log_id, "the tail has been stored");
        let checkpoint = (!self.runs.is_empty()).then_some(self.next_number);
        if let Some(number) = checkpoint {
            self.store_objects(vec![encode_checkpoint(self.log_id, number, &self.runs)]).await?;
        }
        publish_checkpoint(self.bucket, environment, current, checkpoint, end).await
    }

    async fn store_packs(&mut self) -> Result<(), LogError> {
        let mut packs = Vec::new();
        for plan in plan_packs(&self.runs, |run| run.content.is_some(), PACK_BYTES) {
            let (pack, relocations) =
                encode_pack(self.bucket, self.log_id, self.next_number, &plan).await?;
            relocations.into_iter().for_each(|relocation| self.runs.relocate_runs(relocation));
            self.next_number += 1;
            packs.push(pack);
            tokio::task::yield_now().await;
        }
        self.buffered_bytes = 0;
        self.store_objects(packs).await
    }

    async fn store_objects(&self, objects: Vec<EncodedContainer>) -> Result<(), LogError> {
        let store =
            stream::iter(objects).map(Ok).try_for_each_concurrent(None, |object| async move {
                self.bucket.put(&object.key, object.chunks).await
            });
        Ok(store.await?)
    }
}

/// Replaces `current` by a sealed header that names the stored `checkpoint`.
pub(super) async fn publish_checkpoint(
    bucket: &Bucket,
    environment: &Environment,
    current: &StoredHeader,
    checkpoint: Option<u64>,
    end: u64,
) -> Result<HeaderCas, LogError> {
    environment.failpoints.reach("log.seal.before_end", None).await?;
    let update = current.update(bucket, |header| {
        header.state = LogState::Sealed { end };
        header.trim_position = end;
        header.checkpoint = checkpoint;
    });
    update.await
}
