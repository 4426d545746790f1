//! The owner's side of followers: the *feed* of one database's log entries and manifest changes.
//!
//! `docs/internals/followers.md` describes the protocol.
//!
//! Invariants:
//! - No commit waits for a follower. A database without one pays for the load of a flag.
//! - A subscription starts under the lock of manifest updates, so it misses none.
//! - Every lease that a follower of this database may hold is covered by a subscription, by an entry of
//!   `ended_deliveries`, or by `earlier_lease_deadline`.
//! - `oldest_lsn` rises only once no follower serves a read below its new value.
//! - The feed is closed before the manifest is released, so no lease is renewed after that.

pub(crate) mod link;
pub(crate) mod message;
pub(crate) mod receipt;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use pagestore_commit_log::LogPayload;
use pagestore_layer_store::{Layer, LayerStore};
use pagestore_manifest::{FOLLOWER_LEASE_DURATION, LayerCatalog, Manifest};
use pagestore_types::{FollowerInfo, Lsn, Receipt, ServerAddress};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::{
    link::{Delivery, FollowerLink},
    message::{DatabaseEvent, FeedStart, ManifestChange},
    receipt::ReceiptKey,
};
use crate::{Result, view::DatabaseView};

/// A follower gets a larger commit from its layer file.
pub const MAX_FED_COMMIT_BYTES: u64 = 16 << 20;
/// Unflushed commits are sent to a new follower in parts of this size, each once the link's backlog is
/// smaller, so that they delay no new commit.
const BACKFILL_PART_BYTES: u64 = 256 << 10;
const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
struct FeedState {
    is_closed: bool,
    links: Vec<Arc<FollowerLink>>,
    /// The `Stop` events that may not have arrived.
    ended_deliveries: Vec<Delivery>,
    /// The feed was closed while it had followers, which continue to serve.
    has_released_followers: bool,
}

/// Sends what happens to one attachment to its followers.
pub struct FollowerFeed {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    /// The followers of earlier generations have no lease after this time.
    earlier_lease_deadline: Instant,
    /// Is generated for the first follower.
    receipt_key: OnceLock<ReceiptKey>,
    has_links: AtomicBool,
    /// See [`ManifestChange::expiring_lsn`].
    expiring_lsn: AtomicU64,
    /// A task waits to add subscriptions.
    pub(crate) has_pending_start: AtomicBool,
    state: Mutex<FeedState>,
}

impl FollowerFeed {
    /// The previous owner must have released `manifest`, or its log must be sealed.
    pub(crate) fn new(
        store: Arc<LayerStore>,
        view: Arc<DatabaseView>,
        manifest: &Manifest,
    ) -> Arc<Self> {
        let delay = FOLLOWER_LEASE_DURATION * u32::from(manifest.owner.may_have_followers);
        let (receipt_key, has_links, expiring_lsn, has_pending_start, state) = Default::default();
        let earlier_lease_deadline = Instant::now() + delay;
        Arc::new(Self {
            store,
            view,
            earlier_lease_deadline,
            receipt_key,
            has_links,
            expiring_lsn,
            has_pending_start,
            state,
        })
    }

    /// Is called in log order, before the entry is appended. `queue_length` is the number of the
    /// database's earlier entries that are not durable yet.
    #[inline]
    pub(crate) fn push_entry(&self, payload: &LogPayload, queue_length: usize) {
        /// A commit behind more entries is part of a pipeline, and waits for a batch.
        const MAX_URGENT_QUEUE_LENGTH: usize = 4;
        if !self.has_links.load(SeqCst) {
            return;
        }
        match payload {
            LogPayload::Commit { commit, time } => {
                let is_urgent = queue_length <= MAX_URGENT_QUEUE_LENGTH;
                for link in &self.state.lock().links {
                    link.push_commit(self.store.database_id, commit, *time, is_urgent);
                }
            }
            LogPayload::WriterEpoch(start) => self.push_event(&DatabaseEvent::WriterEpoch(*start)),
        }
    }

    /// Is called under the lock of manifest updates, once the durable LSN has reached the flushed one.
    pub(crate) fn push_manifest(
        &self,
        manifest: &Manifest,
        added: &[Arc<Layer>],
        removed: &[Arc<Layer>],
    ) {
        if self.has_links.load(SeqCst) {
            let [added, removed] = [added, removed].map(|it| it.iter().map(|it| &it.descriptor));
            let change = ManifestChange::new(manifest, self.get_expiring_lsn(), added, removed);
            self.push_event(&DatabaseEvent::Manifest(Box::new(change)));
        }
    }

    fn get_expiring_lsn(&self) -> Lsn {
        Lsn(self.expiring_lsn.load(SeqCst))
    }

    /// Makes the followers leave the reads below `lsn` to the owner. It is called under the lock of manifest
    /// updates, with the current `manifest`.
    pub(crate) fn push_expiring_lsn(&self, manifest: &Manifest, lsn: Lsn) {
        if self.expiring_lsn.fetch_max(lsn.0, SeqCst) < lsn.0 {
            self.push_manifest(manifest, &[], &[]);
        }
    }

    fn push_event(&self, event: &DatabaseEvent) {
        for link in &self.state.lock().links {
            link.push_event(self.store.database_id, event.clone());
        }
    }

    /// Runs `push` unless the subscription of `link` has ended. Returns whether it has run.
    fn push_if_subscribed(&self, link: &Arc<FollowerLink>, push: impl FnOnce()) -> bool {
        let state = self.state.lock();
        state.links.iter().any(|it| Arc::ptr_eq(it, link)).then(push).is_some()
    }

    pub(crate) fn push_event_to(&self, link: &Arc<FollowerLink>, event: DatabaseEvent) {
        self.push_if_subscribed(link, || link.push_event(self.store.database_id, event));
    }

    /// Starts a follower at the other end of `link`, unless there is one. The caller holds the lock of
    /// manifest updates, and then calls [`Self::send_backfill`].
    pub(crate) fn add_subscription(
        &self,
        link: &Arc<FollowerLink>,
        manifest: &Manifest,
        catalog: &LayerCatalog,
    ) -> bool {
        let LayerStore { database_id, generation, page_size, .. } = *self.store;
        let generate_key = || ReceiptKey::generate(&self.store.process.environment);
        let start = FeedStart {
            generation,
            page_size,
            branch_lsn: manifest.branch_point.map(|point| point.lsn).unwrap_or_default(),
            receipt_key: *self.receipt_key.get_or_init(generate_key),
            manifest: ManifestChange::new(
                manifest,
                self.get_expiring_lsn(),
                catalog.iter_layers(manifest).map(|it| &**it),
                [],
            ),
        };
        let mut state = self.state.lock();
        if state.is_closed || state.links.iter().any(|it| Arc::ptr_eq(it, link)) {
            return false;
        }
        link.add_database(database_id, self.view.clone());
        link.push_event(database_id, DatabaseEvent::Start(Box::new(start)));
        state.links.push(link.clone());
        self.has_links.store(true, SeqCst);
        true
    }

    /// Sends the unflushed commits through the durable `end_lsn`, and their epochs.
    pub(crate) async fn send_backfill(&self, link: &Arc<FollowerLink>, end_lsn: Lsn) -> Result<()> {
        let database_id = self.store.database_id;
        let start_lsn = self.view.load_map()?.flushed.lsn;
        let mut sent_lsn = start_lsn;
        while sent_lsn < end_lsn {
            while link.get_backlog_bytes() > BACKFILL_PART_BYTES {
                sleep(BACKFILL_POLL_INTERVAL).await;
            }
            let map = self.view.load_map()?;
            sent_lsn = sent_lsn.max(map.flushed.lsn);
            let layer = map.memory_layers.iter().rfind(|layer| layer.start_lsn <= sent_lsn);
            let Some(layer) = layer.filter(|_| sent_lsn < end_lsn) else { break };
            let commits = layer.lock_content().list_commits(sent_lsn, BACKFILL_PART_BYTES);
            let push_commits = || {
                for (commit, time) in commits {
                    sent_lsn = commit.lsn;
                    link.push_commit(database_id, &Arc::new(commit), time, false);
                }
            };
            if !self.push_if_subscribed(link, push_commits) {
                return Ok(());
            }
            drop(map);
            tokio::task::yield_now().await;
        }
        let epochs = self.view.get_durable_state().writer_epochs;
        let unflushed = &epochs[epochs.partition_point(|start| start.start_lsn < start_lsn)..];
        // A repeated epoch marks omitted ones.
        let is_complete = unflushed.array_windows().all(|[first, next]| first.epoch < next.epoch);
        self.push_if_subscribed(link, || {
            link.track_lsn(database_id, end_lsn);
            let epochs = is_complete.then(|| unflushed.to_vec());
            link.push_event(database_id, DatabaseEvent::BackfillEnd(epochs));
        });
        Ok(())
    }

    /// Stops the followers of the links that `is_ended` selects.
    pub(crate) fn end_subscriptions(&self, mut is_ended: impl FnMut(&Arc<FollowerLink>) -> bool) {
        let FeedState { links, ended_deliveries, .. } = &mut *self.state.lock();
        for link in links.extract_if(.., |link| is_ended(link)) {
            link.remove_database(self.store.database_id, DatabaseEvent::Stop);
            ended_deliveries.push(link.push_barrier());
        }
        ended_deliveries.retain(|delivery| !delivery.is_settled());
        self.has_links.store(!links.is_empty(), SeqCst);
    }

    /// Closes the feed, and stops its followers.
    pub(crate) fn stop_followers(&self) {
        self.state.lock().is_closed = true;
        self.end_subscriptions(|_| true);
    }

    /// Closes the feed. Its followers serve until their leases expire, or the next owner feeds them.
    pub(crate) fn release_followers(&self, successor: Option<&ServerAddress>) {
        let mut state = self.state.lock();
        state.is_closed = true;
        for link in std::mem::take(&mut state.links) {
            let is_successor = successor.is_some_and(|it| it.id == link.peer.server.id);
            link.remove_database(self.store.database_id, DatabaseEvent::Release { is_successor });
            state.has_released_followers = true;
        }
    }

    /// Returns the value of [`Manifest::may_have_followers`] for the release of a closed feed.
    pub(crate) fn may_have_followers(&self) -> bool {
        let state = self.state.lock();
        state.has_released_followers
            || Instant::now() < self.earlier_lease_deadline
            || !state.ended_deliveries.iter().all(Delivery::is_settled)
    }

    /// Returns whether [`Self::wait_for_followers`] may wait.
    pub(crate) fn may_delay_expiry(&self) -> bool {
        self.has_links.load(SeqCst) || self.may_have_followers()
    }

    /// Returns once every follower of the database, also of an earlier owner, has either handled all
    /// events so far or lost its lease. That takes at most [`FOLLOWER_LEASE_DURATION`].
    pub async fn wait_for_followers(&self) {
        let (deliveries, deadline) = {
            let state = self.state.lock();
            let barriers = state.links.iter().map(|link| link.push_barrier());
            let deadline = match state.has_released_followers {
                true => Instant::now() + FOLLOWER_LEASE_DURATION,
                false => self.earlier_lease_deadline,
            };
            (Vec::from_iter(barriers.chain(state.ended_deliveries.iter().cloned())), deadline)
        };
        join_all(deliveries.into_iter().map(Delivery::wait_until_settled)).await;
        if Instant::now() < deadline {
            sleep_until(deadline).await;
        }
    }

    pub(crate) fn list_links(&self) -> Vec<Arc<FollowerLink>> {
        self.state.lock().links.clone()
    }

    pub fn list_followers(&self) -> Vec<FollowerInfo> {
        let describe_follower = |link: &Arc<FollowerLink>| {
            let state = link.get_status(self.store.database_id)?.state;
            Some(FollowerInfo { server: link.peer.server.clone(), log_id: link.peer.log_id, state })
        };
        self.state.lock().links.iter().filter_map(describe_follower).collect()
    }

    /// Returns `None` unless `lsn` is durable and the attachment has had a follower.
    #[inline]
    pub fn create_receipt(&self, lsn: Lsn) -> Option<Receipt> {
        let key = self.receipt_key.get().filter(|_| lsn <= self.view.get_durable_lsn())?;
        Some(key.create_receipt(lsn))
    }
}
