//! Brings manifests and confirmed commits into the view of a follower.
//!
//! Manifests are always applied. Most commits are flushed before anything reads them here, so they are
//! indexed only after a read has asked for them. See `journal/followers.md`.

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::{FileMap, Layer, Priority};
use pagestore_layers::MemoryLayer;
use pagestore_manifest::Manifest;
use pagestore_types::{Lsn, ReadTarget};
use rustc_hash::FxHashSet;
use tokio::{task::yield_now, time::Instant};

use super::{Follower, State};
use crate::{
    feed::message::ManifestChange,
    view::applier::{DurableEntry, LogApplier},
};

/// After a read, commits are indexed as they are confirmed for this long.
const EAGER_INDEXING_DURATION: Duration = Duration::from_secs(2);
/// A read or a notice indexes this much on its own thread, which takes about as long as a few reads.
const MAX_INLINE_BYTES: u64 = 32 << 10;
/// The task yields after this much.
const SLICE_BYTES: u64 = 256 << 10;

pub(super) struct PendingChange {
    pub change: ManifestChange,
    /// `change` adds every layer of the manifest, so all others are removed.
    pub is_whole: bool,
}

/// Ends the follower if its thread panics, since the view may then be half updated.
struct PanicGuard<'a>(&'a Follower);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.refuse_reads();
        }
    }
}

impl Follower {
    /// Starts to bring the view to `lsn`. Returns whether it has that LSN now.
    #[cold]
    pub(crate) fn prepare_read(self: &Arc<Self>, lsn: Lsn, target: ReadTarget) -> bool {
        {
            let mut state = self.state.lock();
            if let ReadTarget::AnyReplica(receipt) = target
                && receipt.lsn > state.tail.get_confirmed_lsn()
                && receipt == state.receipt_key.create_receipt(receipt.lsn)
            {
                state.tail.confirm_lsn(receipt.lsn);
            }
            state.start_eager_indexing();
        }
        self.index_commits_inline();
        lsn <= self.view.get_durable_lsn()
    }

    /// Indexes a few small commits, and leaves the rest to the task.
    pub(super) fn index_commits_inline(self: &Arc<Self>) {
        let is_complete = self.applier.try_lock().is_some_and(|mut applier| {
            applier.as_mut().is_none_or(|it| self.index_commits(it, MAX_INLINE_BYTES, false))
        });
        if !is_complete {
            self.start_indexing_task(&mut self.state.lock());
        }
    }

    pub(super) fn start_indexing_task(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.has_indexing_task, true) {
            let task = self.clone().run_indexing();
            _ = self.store.spawn(&self.store.scope, Priority::Foreground, "indexing", task);
        }
    }

    async fn run_indexing(self: Arc<Self>) {
        while self.run_indexing_slice() {
            yield_now().await;
        }
    }

    /// Returns whether the task must continue.
    fn run_indexing_slice(self: &Arc<Self>) -> bool {
        let mut applier = self.applier.lock();
        let Some(applier) = applier.as_mut() else { return false };
        let (pending, is_eager) = {
            // Whatever arrives after this starts another task.
            let mut state = self.state.lock();
            state.has_indexing_task = false;
            (state.pending_changes.pop_front(), state.is_indexing_eagerly())
        };
        let is_complete = match pending {
            Some(pending) => self.apply_change(applier, pending).is_none(),
            None => !is_eager || self.index_commits(applier, SLICE_BYTES, true),
        };
        !is_complete && !std::mem::replace(&mut self.state.lock().has_indexing_task, true)
    }

    /// Returns `false` if `max_bytes` did not suffice for all confirmed commits. With
    /// `may_exceed`, the first commit is indexed whatever its size.
    fn index_commits(&self, applier: &mut LogApplier, max_bytes: u64, may_exceed: bool) -> bool {
        let _guard = PanicGuard(self);
        let (mut lsn, mut total_bytes) = (self.view.get_durable_lsn(), 0);
        let mut long_pages = Vec::new();
        let is_complete = loop {
            let Some((commit, time)) = self.state.lock().tail.get_confirmed_commit(lsn) else {
                break true;
            };
            let byte_count = MemoryLayer::estimate_bytes(&commit, 0);
            if total_bytes + byte_count > max_bytes && !(may_exceed && total_bytes == 0) {
                break false;
            }
            let Ok(record_count) = commit.validate(self.store.page_size) else {
                self.refuse_reads();
                break true;
            };
            let index_bytes = MemoryLayer::estimate_max_bytes(&commit, record_count as u64)
                - commit.get_byte_count() as u64;
            if !self.state.lock().tail.reserve_index(lsn, index_bytes, &self.memory) {
                break true;
            }
            let outcome = applier.apply_entry(DurableEntry::Commit { commit: &commit, time });
            let outcome = outcome.expect("the tail is keyed by previous_lsn");
            long_pages.extend(outcome.into_iter().flat_map(|outcome| outcome.long_pages));
            (lsn, total_bytes) = (commit.lsn, total_bytes + byte_count);
        };
        if total_bytes > 0 {
            applier.publish_entries();
        }
        if !long_pages.is_empty() && self.view.queue_long_pages(long_pages) {
            let task = self.view.clone().replay_long_pages();
            _ = self.store.spawn(&self.store.scope, Priority::Foreground, "replay", task);
        }
        is_complete
    }

    /// Returns `None` if the follower has ended.
    fn apply_change(
        self: &Arc<Self>,
        applier: &mut LogApplier,
        pending: PendingChange,
    ) -> Option<()> {
        let _guard = PanicGuard(self);
        let (map, store) = (self.view.load_map().ok()?, &self.store);
        let ManifestChange { flushed, oldest_lsn, .. } = pending.change;
        if pending.is_whole {
            // A manifest that this follower has missed may have dropped a page that it has cached.
            self.view.update_map(|map| map.record_unknown_removals(oldest_lsn));
        }
        let (added, removed) = self.resolve_layers(&map, pending);
        let manifest = Manifest::new(store.database_id, store.page_size, None, None);
        let manifest = Manifest { flushed, oldest_lsn, ..manifest };
        applier.apply_foreign_manifest(&manifest, added.clone(), &removed);
        let mut state = self.state.lock();
        let had_gap = state.tail.has_gap();
        state.tail.trim_through(flushed.lsn);
        if had_gap && let Ok(source) = &state.source {
            source.report_signal.notify_one();
        }
        state.warming.replace_layers(&added, &removed);
        self.start_warming(&mut state);
        Some(())
    }

    /// Returns the handles that the map gains and loses.
    fn resolve_layers(
        &self,
        map: &FileMap,
        PendingChange { mut change, is_whole }: PendingChange,
    ) -> (Vec<Arc<Layer>>, Vec<Arc<Layer>>) {
        let removed = if is_whole {
            let is_known =
                |it: &mut _| map.find_file(it).is_some_and(|file| file.descriptor == *it);
            let kept_ids: FxHashSet<_> =
                change.added.extract_if(.., is_known).map(|it| it.name.id).collect();
            map.iter_files().filter(|it| !kept_ids.contains(&it.get_id())).cloned().collect()
        } else {
            change.removed.iter().filter_map(|it| map.find_file(it).cloned()).collect()
        };
        let create_layer = |descriptor| Layer::new(&self.store, descriptor, true);
        (change.added.into_iter().map(create_layer).collect(), removed)
    }
}

impl State {
    pub(super) fn start_eager_indexing(&mut self) {
        self.eager_indexing_deadline = Some(Instant::now() + EAGER_INDEXING_DURATION);
    }

    pub(super) fn is_indexing_eagerly(&mut self) -> bool {
        self.eager_indexing_deadline.take_if(|deadline| Instant::now() >= *deadline);
        self.eager_indexing_deadline.is_some()
    }
}
