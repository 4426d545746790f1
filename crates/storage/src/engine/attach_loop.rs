//! Repeats the attempts of an attach until one succeeds, or has failed at an unchanged manifest.

use std::sync::Arc;

use futures::FutureExt;
use pagestore_layer_store::{LayerStore, Priority};
use pagestore_manifest::get_layer_prefix;
use pagestore_types::{ApiError, DatabaseId, ErrorCode};

use super::{
    attach_attempt::{AttachAttempt, Listing},
    attach_memory::AttachMemory,
    attempt_error::AttemptError,
    takeover::{Claim, Takeover, create_not_owner_error},
};
use crate::{AttachMode, Attachment, Result};

/// Attaches that lose this many races in a row fail with a retryable error.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Polls `listing` while `step` runs. It then adds no round trip, and a long replay cannot use up its timeout.
async fn run_beside_listing<T>(step: impl Future<Output = T>, listing: Listing<'_>) -> T {
    tokio::select! {
        biased;
        result = step => result,
        never = listing.then(|_| std::future::pending()) => never,
    }
}

impl Takeover {
    /// Attaches a database. Any earlier attachment of it in this process must have shut down.
    /// The caller runs on the runtime of `priority`.
    pub(super) async fn attach(
        &self,
        database_id: DatabaseId,
        mode: AttachMode,
        priority: Priority,
        mut claim: Option<Claim>,
        memory: &mut AttachMemory,
    ) -> Result<Arc<Attachment>> {
        tracing::debug!(%database_id, "attach started");
        let mut suspect_version = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let bucket = self.files.get_bucket(priority);
            let listing = async move { Ok(bucket.list(&get_layer_prefix(database_id)).await?) }
                .boxed()
                .shared();
            let stored =
                run_beside_listing(self.read_live_manifest(database_id, priority), listing.clone())
                    .await?;
            let manifest = &stored.manifest;
            self.check_named_server(manifest, mode)?;
            let owner_log_id = manifest.owner.list_log_streams().last().map(|stream| stream.log_id);
            if claim.as_ref().is_some_and(|claim| Some(claim.log_id) != owner_log_id) {
                return Err(create_not_owner_error(database_id, None));
            }
            memory.charge_layers(&self.files, manifest)?;
            let generation = manifest.owner.generation.next();
            let store =
                LayerStore::new(self.files.clone(), database_id, generation, manifest.page_size);
            let cancel_guard = store.cancel_on_drop();
            let attempt = AttachAttempt {
                takeover: self,
                store: &store,
                current: &stored,
                listing: listing.clone(),
                priority,
            };
            let outcome =
                run_beside_listing(Box::pin(attempt.try_attach(mode, &mut claim)), listing).await;
            cancel_guard.disarm();
            let error = match outcome {
                Ok(attachment) => {
                    self.damaged_versions.lock().remove(&database_id);
                    return Ok(attachment);
                }
                Err(error) => error,
            };
            store.close().await;
            store.dispose_of_directory(true).await;
            // No CAS has named these layers. If a late release has won, no sweep would find them.
            let unused_keys = std::mem::take(&mut store.objects.lock().deletable_keys);
            self.files.get_bucket(priority).delete(&unused_keys).await?;
            let error = match error {
                AttemptError::Conflict => continue,
                AttemptError::Failed(error) => error,
                AttemptError::Suspect(problem) => {
                    if suspect_version.replace(manifest.version) != Some(manifest.version) {
                        continue;
                    }
                    ApiError::data_corrupt(format!(
                        "cannot attach database {database_id}: {problem}"
                    ))
                }
            };
            if error.code == ErrorCode::DataCorrupt {
                self.damaged_versions.lock().insert(database_id, manifest.version);
            }
            return Err(error);
        }
        Err(ApiError::unavailable(format!("the manifest of database {database_id} keeps changing")))
    }
}
