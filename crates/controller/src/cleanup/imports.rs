//! Deletes the hidden databases of imports and restores that nobody resumes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_manifest::{get_layer_prefix, read_existing_manifest};
use pagestore_types::{ApiError, CommitInfo, DatabaseId, Timestamp};
use tokio::time::sleep;

use crate::{
    catalog::{DatabaseRecord, Operation},
    term::Term,
};

/// A running import flushes several times within this.
const SCAN_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// An import can be resumed for this long after its last commit.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct ImportCleaner {
    term: Term,
}

fn is_unfinished_import(record: &DatabaseRecord) -> bool {
    record.is_importing && !record.is_protected && record.operation.is_none()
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
    pub fn new(term: Term) -> Arc<Self> {
        Arc::new(Self { term })
    }

    pub async fn run_scans(self: Arc<Self>) {
        let mut imports = BTreeMap::new();
        loop {
            let state = self.term.catalog.get_state();
            let records = state.databases.values().filter(|record| is_unfinished_import(record));
            let ids: Vec<_> = records.map(|record| record.id).collect();
            drop(state);
            let mut previous_imports = std::mem::take(&mut imports);
            for id in ids {
                match self.check_import(id, previous_imports.remove(&id)).await {
                    Ok(progress) => _ = imports.insert(id, progress),
                    Err(error) => tracing::warn!(%id, %error, "cannot check an unfinished import"),
                }
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Deletes the import if it is abandoned.
    async fn check_import(
        &self,
        id: DatabaseId,
        previous: Option<Progress>,
    ) -> Result<Progress, ApiError> {
        let Term { bucket, catalog, environment, .. } = &self.term;
        let current = Progress {
            flushed: read_existing_manifest(bucket, id).await?.manifest.flushed,
            object_count: bucket.list(&get_layer_prefix(id)).await?.len(),
        };
        if is_abandoned(previous, current, environment.get_cluster_time().earliest) {
            let begin_delete = catalog.transact(|transaction| {
                if let Some(record) =
                    transaction.databases.get(&id).filter(|it| is_unfinished_import(it))
                {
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
}

#[cfg(test)]
mod tests {
    use pagestore_types::Lsn;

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
