//! Creates a database that shares the layers of another: a branch, or an undeleted database.
//!
//! The source lists the new id before the new manifest exists, and deletes no object in between. So
//! a creation that fails still ends with a manifest: a tombstone, which also fences late attempts.

use pagestore_manifest::{
    CasOutcome, LayerCatalog, Manifest, NewDatabase, create_derived_manifest, create_manifest,
    generate_first_epoch, read_existing_manifest, replace_manifest,
};
use pagestore_protocol::control::{DatabaseSelector, ServerRequest};
use pagestore_types::{ApiError, DatabaseId, ErrorCode, VersionQuery};

use super::Attempt;
use crate::catalog::{Change, NamingRequest};

impl Attempt {
    pub(super) async fn create_branch(
        &self,
        parent_id: DatabaseId,
        version: Option<VersionQuery>,
    ) -> Result<(), ApiError> {
        let creation = async {
            let state = self.term.catalog.get_state();
            let owner = state.get_live_owner(state.select_database(&parent_id.into())?)?.clone();
            let (branch_id, server) = (self.record.id, state.get_route(&self.record));
            drop(state);
            let request = ServerRequest::CreateBranch { branch_id, version, server };
            let result = self.fleet.call_server::<()>(&owner, parent_id, request).await;
            result.inspect_err(|_| self.fleet.record_blocked_request(&owner))
        };
        self.run_creation(creation, None).await
    }

    pub(super) async fn undelete_database(&self, deleted_id: DatabaseId) -> Result<(), ApiError> {
        let (bucket, environment, id) = (&self.term.bucket, &self.term.environment, self.record.id);
        let creation = async {
            let mut stored = read_existing_manifest(bucket, deleted_id).await?;
            while stored.manifest.deletion.is_some() && !stored.manifest.branch_ids.contains(&id) {
                let mut tombstone = stored.manifest.clone();
                tombstone.branch_ids.insert(id);
                let (CasOutcome::Written(next) | CasOutcome::Conflict(next)) =
                    replace_manifest(bucket, &stored, tombstone).await?;
                stored = next;
            }
            let tombstone = stored.manifest;
            if tombstone.is_purged() {
                return Err(DatabaseSelector::from(deleted_id).to_not_found_error());
            } else if tombstone.deletion.is_none() {
                let key = pagestore_manifest::get_manifest_key(deleted_id);
                return Err(ApiError::data_corrupt(format!("object {key} is not a tombstone")));
            }
            let catalog = LayerCatalog::load(bucket, &tombstone).await?;
            let (now, random) = (environment.get_cluster_time(), environment.generate_u64());
            let epoch = generate_first_epoch(tombstone.get_writer_epoch(), now.earliest, random);
            let server = self.term.catalog.get_state().get_route(&self.record);
            let layers = catalog.iter_layers(&tombstone).map(AsRef::as_ref);
            let database = NewDatabase { id, server, epoch };
            let manifest = tombstone.create_undeleted(database, now.latest, layers);
            create_derived_manifest(bucket, manifest).await
        };
        self.run_creation(creation, Some(deleted_id)).await
    }

    /// Finishes the operation if a `creation` has stored the manifest, and then purges `replaced_id`.
    /// Abandons it after an error that no retry can avoid.
    async fn run_creation(
        &self,
        creation: impl Future<Output = Result<(), ApiError>>,
        replaced_id: Option<DatabaseId>,
    ) -> Result<(), ApiError> {
        let (term, id) = (&self.term, self.record.id);
        term.reach_failpoint("create.before_manifest", id).await?;
        if let Err(error) = creation.await {
            if error.is_retryable() && error.code != ErrorCode::LsnNotDurable {
                return Err(error);
            }
            let mut tombstone = Manifest::new(id, self.record.page_size, None, None);
            tombstone.mark_deleted();
            let (CasOutcome::Written(stored) | CasOutcome::Conflict(stored)) =
                create_manifest(&term.bucket, tombstone).await?;
            if stored.manifest.is_purged() {
                // The error of the attempt that stored the tombstone is lost, so the client retries.
                let code = match error.code {
                    ErrorCode::AlreadyExists => ErrorCode::Unavailable,
                    code => code,
                };
                let change = Change::AbandonCreation(id, code, error.message);
                return self.transact_if_pending(|transaction| transaction.push(change)).await;
            }
        }
        term.reach_failpoint("create.before_catalog", id).await?;
        let request = (self.record.import_key.as_ref())
            .and_then(|key| NamingRequest::from_import_key(key, self.record.name.clone()));
        self.transact_if_pending(|transaction| {
            transaction.edit_database(id, |record| record.operation = None);
            if let Some(request) = request {
                transaction.push(Change::PutNamingRequest(request, id));
            }
            if let Some(replaced_id) = replaced_id {
                transaction.push(Change::RemoveDatabase(replaced_id));
                transaction.push(Change::PutUndeletedId(replaced_id, id));
            }
        })
        .await
    }
}
