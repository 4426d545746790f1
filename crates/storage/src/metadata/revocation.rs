//! Ends what the revoked tokens of a database have begun.
//!
//! Invariants:
//! - A token's request holds a [`TokenPermit`] from before its check of the token generation until it
//!   has been answered. So a revocation either fails that check or waits for the request.
//! - A stream and a version hold outlive their requests. They have their token's generation, and
//!   compare it in the manifest update that makes them take effect.
//! - Every manifest update first removes the holds of tokens whose signing key is no longer accepted.

use std::{pin::pin, sync::Arc};

use pagestore_manifest::{MAX_READ_PERIOD, Manifest};
use pagestore_types::{ApiError, Generation, Timestamp};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep_until};

use crate::{Result, attachment::Attachment};

/// What limits the effects of a database token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenValidity {
    pub generation: u64,
    pub expiration_time: Timestamp,
    pub signing_key_id: Option<u32>,
}

/// Returns whether the server accepts the database tokens that the key with this id has signed.
pub type SigningKeyCheck = Arc<dyn Fn(u32) -> bool + Send + Sync>;

/// Fails if `manifest` has revoked `token_generation`. `None` is the admin token.
pub(crate) fn check_token_generation(
    manifest: &Manifest,
    token_generation: Option<u64>,
) -> Result<()> {
    if token_generation.is_some_and(|it| it < manifest.settings.token_generation) {
        return Err(ApiError::unauthenticated("the token has been revoked"));
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct TokenPermits {
    /// Each token generation that has permits, with their number.
    counts: Mutex<Vec<(u64, usize)>>,
    release_signal: Notify,
}

/// Keeps a revocation of its token from returning.
pub struct TokenPermit {
    attachment: Arc<Attachment>,
    token_generation: u64,
}

impl Drop for TokenPermit {
    fn drop(&mut self) {
        let permits = &self.attachment.token_permits;
        permits.counts.lock().retain_mut(|(generation, count)| {
            *count -= usize::from(*generation == self.token_generation);
            *count > 0
        });
        if self.token_generation < self.attachment.get_settings().token_generation {
            permits.release_signal.notify_waiters();
        }
    }
}

impl Attachment {
    /// Fails if `token` is revoked, or its signing key is removed. `None` is the admin token.
    pub(crate) fn check_token(
        &self,
        manifest: &Manifest,
        token: Option<TokenValidity>,
    ) -> Result<()> {
        let key_id = token.and_then(|token| token.signing_key_id);
        if key_id.is_some_and(|id| !(self.services.is_signing_key_accepted)(id)) {
            return Err(ApiError::unauthenticated("the token is not valid for this cluster"));
        }
        check_token_generation(manifest, token.map(|token| token.generation))
    }

    /// Returns the ids of the holds whose tokens a rotation of the admin token has ended.
    pub(crate) fn list_holds_of_removed_keys(&self, manifest: &Manifest) -> Vec<u64> {
        (manifest.hold_signing_key_ids.iter())
            .filter(|&(_, &key_id)| !(self.services.is_signing_key_accepted)(key_id))
            .map(|(&hold_id, _)| hold_id)
            .collect()
    }

    /// Fails if `token_generation` is revoked.
    pub fn acquire_token_permit(self: &Arc<Self>, token_generation: u64) -> Result<TokenPermit> {
        {
            let mut counts = self.token_permits.counts.lock();
            match counts.iter_mut().find(|(generation, _)| *generation == token_generation) {
                Some((_, count)) => *count += 1,
                None => counts.push((token_generation, 1)),
            }
        }
        let permit = TokenPermit { attachment: self.clone(), token_generation };
        check_token_generation(&self.manifest.load().stored.manifest, Some(token_generation))?;
        Ok(permit)
    }

    /// Refuses the tokens below `token_generation` from now on, and ends their version holds.
    pub async fn raise_token_generation(self: &Arc<Self>, token_generation: u64) -> Result<()> {
        self.change_manifest_settings(&self.history_update_queues.revocations, move |manifest| {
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
    pub async fn finish_revocation(self: &Arc<Self>, token_generation: u64) -> Result<()> {
        let permits = &self.token_permits;
        loop {
            let release = pin!(permits.release_signal.notified());
            if permits.counts.lock().iter().all(|&(generation, _)| generation >= token_generation) {
                break;
            }
            release.await;
        }
        // A closed connection has left its admitted entries without permits.
        let barrier = {
            let mut admission = self.admission.lock();
            admission.end_revoked_streams(token_generation);
            self.enqueue(&mut admission, None)
        };
        barrier.await?;
        // The entries that a shutdown has refused may still become durable in the next attachment.
        self.view.ensure_active()
    }

    /// Returns once the source of a move, which knows no later revocation, serves no more reads. Its
    /// read period began before this attachment.
    pub async fn wait_for_earlier_read_periods(&self) {
        if self.get_generation() > Generation::ZERO.next() {
            sleep_until(self.get_start_time() + MAX_READ_PERIOD).await;
        }
    }
}
