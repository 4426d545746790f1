//! Ends what the revoked tokens of a database have begun.
//!
//! Invariants:
//! - A token's request holds a [`TokenPermit`] from before its check of the token generation until it
//!   has been answered. So a revocation either fails that check or waits for the request.
//! - A stream and a version hold outlive their requests. They have their token's generation, and
//!   compare it in the manifest update that makes them take effect.
//! - Every manifest update first removes the holds of tokens whose signing key is no longer accepted.

use std::{pin::pin, sync::Arc};

use pagestore_manifest::Manifest;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    Result,
    context::DatabaseContext,
    ingest::queue::IngestQueue,
    metadata::{
        manifest_update::ManifestWriter,
        settings::{Settings, UpdateQueue},
        tokens::check_token_generation,
    },
    view::DatabaseView,
};

/// Keeps a revocation of its token from returning.
pub struct TokenPermit {
    revocations: Arc<TokenRevocations>,
    token_generation: u64,
}

impl Drop for TokenPermit {
    fn drop(&mut self) {
        let TokenRevocations { permit_counts, release_signal, settings, .. } = &*self.revocations;
        permit_counts.lock().retain_mut(|(generation, count)| {
            *count -= usize::from(*generation == self.token_generation);
            *count > 0
        });
        if self.token_generation < settings.get_settings().token_generation {
            release_signal.notify_waiters();
        }
    }
}

/// The requests of database tokens that are in progress, for which a revocation waits.
pub struct TokenRevocations {
    view: Arc<DatabaseView>,
    manifest: Arc<ManifestWriter>,
    settings: Arc<Settings>,
    queue: Arc<IngestQueue>,
    /// Each token generation that has permits, with their number.
    permit_counts: Mutex<Vec<(u64, usize)>>,
    release_signal: Notify,
    /// Separate, so that a revocation waits for no other queue.
    update_queue: UpdateQueue,
}

impl TokenRevocations {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        settings: &Arc<Settings>,
        queue: &Arc<IngestQueue>,
    ) -> Arc<Self> {
        Arc::new(Self {
            view: context.view.clone(),
            manifest: manifest.clone(),
            settings: settings.clone(),
            queue: queue.clone(),
            permit_counts: Mutex::default(),
            release_signal: Notify::new(),
            update_queue: UpdateQueue::default(),
        })
    }

    /// Fails if `token_generation` is revoked.
    pub fn acquire_token_permit(self: &Arc<Self>, token_generation: u64) -> Result<TokenPermit> {
        {
            let mut counts = self.permit_counts.lock();
            match counts.iter_mut().find(|(generation, _)| *generation == token_generation) {
                Some((_, count)) => *count += 1,
                None => counts.push((token_generation, 1)),
            }
        }
        let permit = TokenPermit { revocations: self.clone(), token_generation };
        check_token_generation(
            &self.manifest.peek_committed().stored.manifest,
            Some(token_generation),
        )?;
        Ok(permit)
    }

    /// Refuses the tokens below `token_generation` from now on, and ends their version holds.
    pub async fn raise_token_generation(self: &Arc<Self>, token_generation: u64) -> Result<()> {
        self.settings
            .change_manifest_settings(&self.update_queue, move |manifest| {
                let Manifest { settings, hold_token_generations, .. } = manifest;
                settings.token_generation = settings.token_generation.max(token_generation);
                let revoked_ids: Vec<_> = (hold_token_generations.iter())
                    .filter(|&(_, &generation)| generation < settings.token_generation)
                    .map(|(&hold_id, _)| hold_id)
                    .collect();
                manifest.retain_holds(|hold| !revoked_ids.contains(&hold.id));
            })
            .await
    }

    /// Follows [`Self::raise_token_generation`]. Returns once no write of a token below
    /// `token_generation` can take effect any more.
    pub async fn finish_revocation(&self, token_generation: u64) -> Result<()> {
        loop {
            let release = pin!(self.release_signal.notified());
            if self
                .permit_counts
                .lock()
                .iter()
                .all(|&(generation, _)| generation >= token_generation)
            {
                break;
            }
            release.await;
        }
        // A closed connection has left its admitted entries without permits.
        self.queue.end_revoked_streams(token_generation).await?;
        // The entries that a shutdown has refused may still become durable in the next attachment.
        self.view.ensure_active()
    }
}
