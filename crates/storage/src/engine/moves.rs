//! The steps of a planned move, apart from the release and the attach themselves.
//!
//! ```text
//! source:       prepare_move            begin_release ──── read period ──── finish_release
//! destination:               prefetch                  attach, prefetch
//! ```

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::Priority;
use pagestore_types::{DatabaseId, ServerAddress};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::StorageEngine;
use crate::{HotSet, Result, prefetch::prefetch_layers};

/// How long a redirect is kept for its first request, and from then on.
const UNUSED_REDIRECT_LIFETIME: Duration = Duration::from_secs(10);
const USED_REDIRECT_LIFETIME: Duration = Duration::from_millis(100);

/// The destinations of recent moves, which save a client's first request a read of the manifest. They
/// may be out of date, so each expires soon after its first use.
#[derive(Default)]
pub(super) struct Redirects(Mutex<FxHashMap<DatabaseId, (ServerAddress, Instant)>>);

impl Redirects {
    pub fn add_redirect(&self, database_id: DatabaseId, destination: ServerAddress) {
        self.0.lock().insert(database_id, (destination, Instant::now() + UNUSED_REDIRECT_LIFETIME));
    }

    pub fn use_redirect(&self, database_id: DatabaseId) -> Option<ServerAddress> {
        let (mut redirects, now) = (self.0.lock(), Instant::now());
        let (destination, expiry_time) = redirects.get_mut(&database_id)?;
        *expiry_time = (*expiry_time).min(now + USED_REDIRECT_LIFETIME);
        (now < *expiry_time).then(|| destination.clone())
    }

    pub fn remove_redirect(&self, database_id: DatabaseId) {
        self.0.lock().remove(&database_id);
    }

    pub fn remove_expired_redirects(&self) {
        let now = Instant::now();
        self.0.lock().retain(|_, (_, expiry_time)| now < *expiry_time);
    }
}

impl StorageEngine {
    /// Announces that the process will exit. Databases that are released from now on keep their local
    /// files for the next process. After `warm_up_time`, they move without a warm-up.
    pub fn prepare_restart(&self, warm_up_time: Duration) {
        _ = self.restart_warm_up_deadline.set(Instant::now() + warm_up_time);
    }

    /// Returns what the destination of a move should prefetch. It attaches no database.
    pub async fn prepare_move(&self, database_id: DatabaseId) -> Result<HotSet> {
        let deadline = self.restart_warm_up_deadline.get();
        let has_time = deadline.is_none_or(|&deadline| Instant::now() < deadline);
        let Some(attachment) =
            self.get_attachment(database_id).filter(|it| has_time && it.is_active())
        else {
            return Ok(HotSet::default());
        };
        let mut hot_set = attachment.prepare_move().await?;
        hot_set.remaining_time = deadline.map(|&deadline| deadline - Instant::now());
        Ok(hot_set)
    }

    /// Loads layers that the current or the next attachment of the database on this server will need.
    pub async fn prefetch(
        self: &Arc<Self>,
        database_id: DatabaseId,
        hot_set: HotSet,
        load_timeout: Duration,
    ) -> Result<()> {
        if let Some(attachment) = self.get_attachment(database_id).filter(|it| it.is_active()) {
            // The database's commits wait for this step of the move.
            let layers: Vec<_> = attachment.view.load_map()?.iter_files().cloned().collect();
            hot_set.load_layers(&layers, Priority::Handover, load_timeout).await;
            return Ok(());
        }
        let slot = self.get_or_create_slot(database_id);
        let (files, cancellation) = (self.files.clone(), slot.prefetches.subscribe());
        let prefetch = async move {
            let _slot = slot;
            prefetch_layers(files, database_id, hot_set, load_timeout, cancellation).await
        };
        self.run_task(Priority::Handover, database_id, "prefetch", prefetch).await
    }

    /// Like [`Self::release`], but returns as soon as `successor` can attach. Reads at or below the
    /// durable LSN are served here until [`Self::finish_release`] or a timeout.
    pub async fn begin_release(
        self: &Arc<Self>,
        database_id: DatabaseId,
        successor: ServerAddress,
    ) -> Result<()> {
        self.run_release(database_id, Some(successor), true).await
    }

    /// Ends the prefetches and the read period of a database, if it has any, and waits for the end of
    /// its shutdown, or of an attach that has lost to the destination.
    pub async fn finish_release(&self, database_id: DatabaseId) {
        let slot = self.slots.read().get(&database_id).cloned();
        if let Some(slot) = &slot {
            slot.end_prefetches().await;
        }
        if let Some(attachment) = self.get_attachment(database_id).filter(|it| !it.is_active()) {
            attachment.end_read_period();
            _ = attachment.wait_for_shutdown().await;
        }
        // An attach loads layers until it learns that its CAS has failed.
        if let Some(slot) = slot {
            drop(slot.operation_lock.lock().await);
        }
    }
}
