//! Ends a database with a readable manifest at the last commit that its logs reach without a gap.
//!
//! The entries after a gap, and those of later generations, are discarded and reported. They are no evidence
//! against the manifest: after a return to an older copy of the store, they belong to an abandoned history.

use std::collections::BTreeSet;

use pagestore_bucket::LOG_PREFIX;
use pagestore_commit_log::Coverage;
use pagestore_manifest::{Manifest, compute_epoch_bound, get_manifest_key};
use pagestore_types::{LogId, Lsn};

use super::{DatabaseRecovery, DatabaseRepair};
use crate::{Finding, Outcome, RecoveryError, lost_counters::LostCounters};

/// Has an object for each database whose manifest was unusable during a salvage, with the ids of the salvaged
/// logs. The recovery that finds the manifest put back reports their loss.
pub(crate) const UNREPORTED_DAMAGE_PREFIX: &str = "unreported-log-damage/";

impl DatabaseRecovery<'_> {
    /// Adds to `repair` what the logs must discard for `manifest`. If a commit may be lost that no salvage
    /// reports, it copies those logs, adds the finding, and gives `manifest` a new writer epoch.
    ///
    /// `manifest_problem` is a further reason to do that. A rebuilt manifest ends at `max_lsn`.
    pub(super) async fn truncate_history(
        &self,
        manifest: &mut Manifest,
        manifest_problem: Option<&str>,
        max_lsn: Option<Lsn>,
        counters: &LostCounters,
        repair: &mut DatabaseRepair,
    ) -> Result<(), RecoveryError> {
        let (logs, flushed_lsn) = (self.logs, manifest.flushed.lsn);
        let chain = self.read_listed_chain(manifest).await?;
        let is_rebuilt = max_lsn.is_some();
        let max_lsn = max_lsn.or(self.find_owner_end_lsn(manifest).await?);
        let prefixes = chain.list_prefixes(flushed_lsn, max_lsn.unwrap_or(Lsn::MAX));
        let mut is_gap_explained = is_rebuilt;
        let last_commit_time = chain.iter_spans().filter_map(|span| span.commit_time).max();
        let last_lsn = prefixes.last().map_or(flushed_lsn, |prefix| *prefix.lsns.end());
        let mut causes = Vec::from_iter(manifest_problem.map(|it| (get_manifest_key(self.id), it)));
        let mut add_cause =
            |id: LogId, problem| causes.push((format!("{LOG_PREFIX}{id}/"), problem));
        let salvaged_ids = self.read_unreported_damage().await?;
        for prefix in prefixes {
            let (stream, log_id) = (prefix.stream, prefix.stream.log_id);
            is_gap_explained |= salvaged_ids.contains(&log_id);
            // An older manifest leaves a gap too, which damage in the same place would hide.
            if prefix.has_later_entries
                && !(logs.is_store_as_recent_as_log(log_id, last_commit_time)
                    && (is_gap_explained
                        || logs.may_have_lost_entry(self.id, stream, *prefix.lsns.end()).await?))
            {
                self.ensure_log_is_abandoned(log_id)?;
            }
            is_gap_explained |= !logs.is_intact(log_id);
            if salvaged_ids.contains(&log_id) {
                add_cause(log_id, "it was damaged while the manifest was unusable");
            }
            if logs.is_intact(log_id) {
                if prefix.has_later_entries {
                    add_cause(log_id, "its entries do not continue the database without a gap");
                    repair.cuts.push((stream, Some(*prefix.lsns.end())));
                }
            } else if max_lsn.is_some() || !manifest.owner.inherited_logs.is_empty() {
                // Otherwise the salvage continues the manifest and reports the loss itself.
                if !is_rebuilt {
                    add_cause(log_id, "it is damaged");
                }
                repair.lsn_bounds.push((stream, prefix.lsns));
            }
        }
        for stream in logs.list_streams(self.id) {
            if Coverage::from_manifest(manifest, stream).is_none()
                && !logs.is_unlogged_refusal(self.id, stream)
            {
                self.ensure_log_is_abandoned(stream.log_id)?;
                add_cause(stream.log_id, "it has entries of a later generation than the manifest");
                repair.cuts.push((stream, None));
            }
        }
        let Some((key, problem)) = causes.into_iter().next() else { return Ok(()) };
        for (stream, _) in &repair.cuts {
            logs.keep_copy(self.cluster, stream.log_id).await?;
        }
        let now = self.cluster.environment.get_wall_time();
        let generations = logs.list_streams(self.id).into_iter().map(|stream| stream.generation);
        let last_generation = generations.fold(manifest.owner.generation, Ord::max);
        let known_epoch =
            compute_epoch_bound(last_generation.next(), now).max(manifest.get_writer_epoch());
        self.start_epoch(manifest, counters.skip_lost_epochs(known_epoch), last_lsn).await?;
        let detail = format!("commits above LSN {last_lsn}, if there were any, are lost");
        let finding = Finding::new(Outcome::PossibleLoss, key, problem, detail);
        repair.findings.push(finding.with_database(self.id, Some(last_lsn)));
        repair.is_truncated = true;
        Ok(())
    }

    /// A log that is newer than the manifests may belong to the current store, which a cut or a salvage would damage
    /// without a trace. A catalog that lists the log as ended is not older than its entries, so it has been accepted.
    pub(super) fn ensure_log_is_abandoned(&self, log_id: LogId) -> Result<(), RecoveryError> {
        match self.cluster.accepts_store || self.catalog.has_log_ended(log_id) {
            true => Ok(()),
            false => Err(RecoveryError::NewerLog { log_id, database_id: self.id }),
        }
    }

    /// For a database that the controller has yet to create, in a store that is older than its log entries.
    pub(super) async fn discard_all_streams(&self) -> Result<DatabaseRepair, RecoveryError> {
        let mut repair = DatabaseRepair { is_uncreated: true, ..DatabaseRepair::default() };
        for stream in self.logs.list_streams(self.id) {
            self.ensure_log_is_abandoned(stream.log_id)?;
            self.logs.keep_copy(self.cluster, stream.log_id).await?;
            repair.cuts.push((stream, None));
        }
        let detail = "the catalog has its unfinished creation, so its log entries are discarded";
        let finding = Finding::new(
            Outcome::PossibleLoss,
            get_manifest_key(self.id),
            "it does not exist",
            detail,
        );
        repair.findings.push(finding.with_database(self.id, None));
        self.cluster.store_findings(&repair.findings).await.map(|()| repair)
    }

    /// Records the damaged logs for a database whose manifest is unusable, or removes that record.
    pub(super) async fn update_unreported_damage(
        &self,
        is_usable: bool,
    ) -> Result<(), RecoveryError> {
        let (bucket, key) = (&self.cluster.bucket, self.get_unreported_damage_key());
        let mut log_ids = self.read_unreported_damage().await?;
        if !is_usable && self.logs.has_damage() {
            log_ids.extend(self.logs.iter_damaged_ids());
            let content = String::from_iter(log_ids.iter().map(|id| format!("{id}\n")));
            bucket.put(&key, content.into_bytes()).await?;
        } else if is_usable && !log_ids.is_empty() {
            bucket.delete(&[key]).await?;
        }
        Ok(())
    }

    async fn read_unreported_damage(&self) -> Result<BTreeSet<LogId>, RecoveryError> {
        let key = self.get_unreported_damage_key();
        if !self.logs.unreported_damage_keys.contains(&key) {
            return Ok(BTreeSet::new());
        }
        let content = self.cluster.bucket.get(&key).await?.map(|it| it.content).unwrap_or_default();
        Ok(String::from_utf8_lossy(&content).lines().filter_map(|line| line.parse().ok()).collect())
    }

    fn get_unreported_damage_key(&self) -> String {
        format!("{UNREPORTED_DAMAGE_PREFIX}{}", self.id)
    }
}
