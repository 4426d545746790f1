//! The temporary *origin* database, which holds the layers that the members of a family share.
//!
//! Invariants, which let restores overlap:
//! - The name of an origin depends on the new ids of its members and on the shared files, so every
//!   call that uses it has the same members, and gives each file the same name.
//! - Its `branch_ids` are either empty or all of those members.
//! - A restore, or else the controller, purges it only once none of them is an unfinished import.

use std::{collections::BTreeSet, sync::Arc};

use futures::TryStreamExt;
use pagestore_client::{DatabaseInfo, DatabaseState};
use pagestore_manifest::{ORIGIN_NAME_PREFIX, read_existing_manifest};
use pagestore_types::{ApiError, DatabaseId, ErrorCode, PageSize};

use super::target::{FileSet, Restorer};

const MAX_PURGE_RETRY_COUNT: usize = 8;

impl Restorer {
    /// Creates the origin of `member_ids`, or returns the one of an earlier call.
    pub async fn create_origin(
        &self,
        member_ids: &BTreeSet<DatabaseId>,
        shared_files: &FileSet,
        page_size: PageSize,
    ) -> Result<DatabaseId, ApiError> {
        let ids = member_ids.iter().map(DatabaseId::to_string);
        let identity = Vec::from_iter(ids.chain(shared_files.keys().cloned()));
        let hash = blake3::hash(identity.join(" ").as_bytes()).to_hex();
        let name = format!("{ORIGIN_NAME_PREFIX}{hash:.16}").parse().expect("the name is valid");
        let origin = self.create_target(&name, "shared layers", page_size, None).await?;
        self.update_manifest(&origin, |manifest| manifest.branch_ids.extend(member_ids)).await?;
        Ok(origin.id)
    }

    /// Purges every origin that has done its job, including those of interrupted calls.
    pub async fn purge_finished_origins(self: &Arc<Self>) -> Result<(), ApiError> {
        let mut origins = Vec::new();
        for info in self.list_imports().await? {
            if info.name.as_str().starts_with(ORIGIN_NAME_PREFIX) {
                let stored = read_existing_manifest(&self.cluster.bucket, info.id).await?;
                origins.push((info.id, stored.manifest.branch_ids));
            }
        }
        origins.retain(|(_, member_ids)| !member_ids.is_empty());
        if origins.is_empty() {
            return Ok(());
        }
        // The first listing may have passed the name of a member before that was created.
        let imports = self.list_imports().await?;
        origins.retain(|(_, member_ids)| !imports.iter().any(|info| member_ids.contains(&info.id)));
        let purge_origin = |(id, _)| {
            let restorer = self.clone();
            async move {
                let purge = async || {
                    restorer.clone().set_protection(id, false).await?;
                    restorer.cluster.client.purge_database(id).await.map(drop)
                };
                let mut result = purge().await;
                // Each concurrent call protects it at most once.
                for _ in 0..MAX_PURGE_RETRY_COUNT {
                    if result.as_ref().is_err_and(|it| it.code == ErrorCode::PermissionDenied) {
                        result = purge().await;
                    }
                }
                match result {
                    Err(error) if error.code == ErrorCode::DatabaseNotFound => Ok(()),
                    result => result,
                }
            }
        };
        self.job.run_tasks(origins, purge_origin).try_collect().await
    }

    async fn list_imports(&self) -> Result<Vec<DatabaseInfo>, ApiError> {
        let mut databases = self.cluster.client.list_all_databases(true).await?;
        databases.retain(|info| info.state == DatabaseState::Importing);
        Ok(databases)
    }
}
