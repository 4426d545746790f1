//! Erases the covered databases from a sealed log that a damaged database keeps from being trimmed.
//!
//! The entries of the others are copied into a final checkpoint. Only objects that were listed before
//! its header CAS are deleted, so those of any attempt whose CAS can still succeed remain.

use std::collections::BTreeSet;

use pagestore_types::{DatabaseId, LogId};

use super::{
    LogRecovery,
    final_checkpoint::{FIRST_RANDOM_NUMBER, FinalCheckpoint},
    sealed_log::SealedLog,
};
use crate::{
    LogError,
    format::{HeaderCas, ObjectName, Run, get_log_prefix},
    packing::plan_packs,
};

/// Bounds the memory of one read.
const BATCH_BYTES: u64 = 4 << 20;

impl LogRecovery {
    /// Leaves in a sealed log only the entries of databases that their manifests do not cover. It
    /// changes nothing if one of those entries is corrupt.
    pub async fn trim_covered_databases(&self, log_id: LogId) -> Result<(), LogError> {
        let log = self.get_sealed_log(log_id).await?;
        let uncovered_ids = log.list_uncovered_databases(&self.bucket).await?;
        let end = log.stored.header.get_end()?;
        let mut objects = self.bucket.list(&get_log_prefix(log_id)).await?;
        objects.retain(|object| {
            ObjectName::parse(&object.key)
                .is_some_and(|name| name != ObjectName::Header && name != ObjectName::Segment(end))
        });
        let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        if has_only_entries_of(&log, &uncovered_ids, &keys) {
            return Ok(());
        }

        let mut checkpoint = FinalCheckpoint::new(&self.bucket, &self.environment, log_id);
        let result = match self.copy_entries(&log, &uncovered_ids, &mut checkpoint).await {
            Ok(()) => checkpoint.seal_header(&self.environment, &log.stored, end).await,
            Err(error) => {
                checkpoint.delete_packs().await;
                Err(error)
            }
        };
        self.scans.evict(log_id);
        match result? {
            HeaderCas::Written(_) => Ok(self.bucket.delete(&keys).await?),
            HeaderCas::Conflict(_) => Err(LogError::Changed(log_id)),
        }
    }

    async fn copy_entries(
        &self,
        log: &SealedLog,
        database_ids: &[DatabaseId],
        checkpoint: &mut FinalCheckpoint<'_>,
    ) -> Result<(), LogError> {
        let is_selected = |run: &Run| database_ids.binary_search(&run.stream.database_id).is_ok();
        for plan in plan_packs(&log.runs, is_selected, BATCH_BYTES) {
            let mut runs: Vec<_> = plan.iter().flatten().map(|it| it.run.clone()).collect();
            let contents = self.fetcher.fetch_runs(log.stored.header.log_id, &runs).await?;
            runs.iter_mut().zip(contents).for_each(|(run, content)| run.content = Some(content));
            checkpoint.append_runs(runs).await?;
        }
        Ok(())
    }
}

/// Returns whether `keys` are just a final checkpoint of `database_ids` and its packs. The objects of
/// an owner can also have entries that no index lists.
fn has_only_entries_of(log: &SealedLog, database_ids: &[DatabaseId], keys: &[String]) -> bool {
    let is_final = |number: &u64| *number >= FIRST_RANDOM_NUMBER;
    let packs = log.runs.iter_runs().filter_map(Run::get_pack_sequence).filter(is_final);
    let checkpoint = log.stored.header.checkpoint.filter(is_final).map(ObjectName::Checkpoint);
    let names: BTreeSet<_> = packs.map(ObjectName::Pack).chain(checkpoint).collect();
    log.runs.iter_streams().all(|(it, _)| database_ids.binary_search(&it.database_id).is_ok())
        && keys.iter().filter_map(|key| ObjectName::parse(key)).all(|name| names.contains(&name))
}
