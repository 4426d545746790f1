//! Deletes the hidden databases of imports and restores that nobody resumes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_manifest::{get_layer_prefix, read_existing_manifest};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, CommitInfo, ErrorCode, Lsn, Timestamp, WriterToken};
use serde::de::IgnoredAny;
use tokio::time::sleep;

use crate::{
    catalog::{CatalogState, DatabaseRecord, Operation},
    fleet::Fleet,
    term::Term,
};

/// A running import flushes several times within this.
const SCAN_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// An import can be resumed for this long after its last commit.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct ImportCleaner {
    term: Term,
    fleet: Arc<Fleet>,
}

fn is_unfinished_import(record: &DatabaseRecord) -> bool {
    record.is_importing && !record.is_protected && record.operation.is_none()
}

fn is_unchanged(state: &CatalogState, record: &Arc<DatabaseRecord>) -> bool {
    state.databases.get(&record.id).is_some_and(|current| Arc::ptr_eq(current, record))
}

#[derive(Clone, Copy, PartialEq)]
struct Progress {
    flushed: CommitInfo,
    /// The restore of a backup copies layers, and makes no commit.
    object_count: usize,
}

/// `previous` and `current` are from consecutive scans. Comparing them protects a running import from
/// a wrong clock.
fn is_abandoned(previous: Option<Progress>, current: Progress, now: Timestamp) -> bool {
    previous == Some(current) && current.flushed.time.saturating_add(RESUMPTION_PERIOD) <= now
}

impl ImportCleaner {
    pub fn new(term: Term, fleet: Arc<Fleet>) -> Arc<Self> {
        Arc::new(Self { term, fleet })
    }

    pub async fn run_scans(self: Arc<Self>) {
        let mut imports = BTreeMap::new();
        loop {
            let state = self.term.catalog.get_state();
            let records = state.databases.values().filter(|record| is_unfinished_import(record));
            let records: Vec<_> = records.cloned().collect();
            drop(state);
            let mut previous_imports = std::mem::take(&mut imports);
            for record in records {
                let id = record.id;
                // A create that resumes the import rewrites its record.
                let previous = (previous_imports.remove(&id))
                    .filter(|(previous_record, _)| Arc::ptr_eq(previous_record, &record));
                match self.check_import(&record, previous.map(|(_, progress)| progress)).await {
                    Ok(progress) => _ = imports.insert(id, (record, progress)),
                    Err(error) => tracing::warn!(%id, %error, "cannot check an unfinished import"),
                }
            }
            if let Err(error) = super::purge_finished_origins(&self.term).await {
                tracing::warn!(%error, "cannot check the shared layers of a restore");
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Deletes the import if it is abandoned.
    async fn check_import(
        &self,
        record: &Arc<DatabaseRecord>,
        previous: Option<Progress>,
    ) -> Result<Progress, ApiError> {
        let (Term { bucket, catalog, environment, .. }, id) = (&self.term, record.id);
        let current = Progress {
            flushed: read_existing_manifest(bucket, id).await?.manifest.flushed,
            object_count: bucket.list(&get_layer_prefix(id)).await?.len(),
        };
        if is_abandoned(previous, current, environment.get_cluster_time().earliest)
            && is_unchanged(&catalog.get_state(), record)
            && self.fence_writer(record, current.flushed.lsn).await?
        {
            let begin_delete = catalog.transact(|transaction| {
                if is_unchanged(transaction, record) {
                    tracing::warn!(%id, name = %record.name, "deleting an abandoned import");
                    transaction
                        .edit_database(id, |record| record.operation = Some(Operation::Delete));
                }
                Ok(())
            });
            begin_delete.await?;
        }
        Ok(current)
    }

    /// The manifest lacks the commits that are only in the log. Returns `false` if there is one after
    /// `flushed_lsn`. Otherwise the writer can have no further commit acknowledged.
    async fn fence_writer(
        &self,
        record: &DatabaseRecord,
        flushed_lsn: Lsn,
    ) -> Result<bool, ApiError> {
        let owner = self.term.catalog.get_state().get_live_owner(record)?.clone();
        let token = WriterToken(self.term.environment.generate_u128());
        let request = ServerRequest::OpenWriter {
            token,
            expected_epoch: None,
            expected_lsn: Some(flushed_lsn),
        };
        match self.fleet.call_server::<IgnoredAny>(&owner, record.id, request).await {
            Err(error) if error.code == ErrorCode::LsnConflict => Ok(false),
            result => result.map(|_| true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_is_abandoned_if_its_last_commit_is_old_and_was_seen_before() {
        let flushed = CommitInfo { lsn: Lsn(2), time: Timestamp(1 << 50), page_count: 2 };
        let [earlier, current] = [1, 2].map(|object_count| Progress { flushed, object_count });
        for (previous, age_hours, expected) in [
            (Some(current), 24, true),
            (Some(current), 23, false),
            (Some(earlier), 99, false),
            (None, 99, false),
        ] {
            let now = flushed.time.saturating_add(Duration::from_secs(age_hours * 3600));
            assert_eq!(is_abandoned(previous, current, now), expected);
        }
    }
}
