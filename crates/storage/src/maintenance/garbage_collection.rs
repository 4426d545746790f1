//! Drops the files that no retained read needs, and deletes the objects that nothing lists.
//!
//! An object is deleted only after a stored manifest has dropped it and its last reader has finished (I5).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagestore_layer_store::{LayerStore, Priority};
use pagestore_manifest::{
    ObjectName, SharingChanges, get_copy_key, get_layer_prefix, read_existing_manifest,
};
use pagestore_types::{DatabaseId, Lsn};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Result, SharingMonitor, context::DatabaseContext, history::branch::Branches,
    metadata::manifest_update::ManifestWriter, view::DatabaseView,
};

pub(super) const DELETION_REQUEST: &str = "delete objects";
/// Two checks of the holders of shared layers that are further apart may have missed a change.
const MAX_HOLDER_CHECK_INTERVAL: Duration =
    Duration::from_secs(SharingChanges::CONTROLLER_PERIOD.as_secs() / 2);

/// The first keys in the queue of deletions, which the last search has found in descendants.
#[derive(Default)]
struct SharedKeys {
    count: usize,
    holder_ids: BTreeSet<DatabaseId>,
    /// The start of that search or a later check, unless a holder may have changed since the search.
    unchanged_time: Option<Instant>,
}

/// Removes the unused files and objects of one database.
pub(super) struct GarbageCollector {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    manifest: Arc<ManifestWriter>,
    branches: Arc<Branches>,
    sharing: Arc<SharingMonitor>,
    shared_keys: Mutex<SharedKeys>,
}

impl GarbageCollector {
    pub(super) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        branches: &Arc<Branches>,
    ) -> Self {
        Self {
            store: context.store.clone(),
            view: context.view.clone(),
            manifest: manifest.clone(),
            branches: branches.clone(),
            sharing: context.services.sharing.clone(),
            shared_keys: Mutex::default(),
        }
    }

    /// Drops the files that no retained read needs.
    pub(super) async fn drop_garbage(&self, erasure_lsn: Lsn) -> Result<()> {
        let map = self.view.load_map()?;
        if map.oldest_lsn == Lsn::ZERO {
            return Ok(());
        }
        let (garbage, oldest_lsn) = (map.list_garbage(), map.oldest_lsn);
        let completes_collection = map.collected_lsn < oldest_lsn
            && map.plan_retention_images(erasure_lsn).next().is_none();
        drop(map);
        self.store.reach_failpoint("garbage_collection.before_manifest").await?;
        self.manifest
            .update_manifest(Priority::Compaction, Vec::new(), garbage, |_| Ok(()))
            .await?;
        if completes_collection {
            self.view.update_map(|map| map.collected_lsn = oldest_lsn);
        }
        Ok(())
    }

    /// Deletes the objects whose last handle has been dropped, once a manifest copy lacks them too and
    /// no branch needs them. It first lets the origins delete the inherited layers that have been dropped.
    pub(super) async fn delete_unused_objects(&self) -> Result<()> {
        while self.manifest.has_dropped_layers() {
            Box::pin(self.manifest.release_dropped_layers(Priority::Compaction)).await?;
        }
        if !self.is_deletion_due() {
            return Ok(());
        }
        // The keys stay queued until they are deleted, so that shutdown knows about them.
        let (queued_keys, copy_request_count) = {
            let objects = self.store.objects.lock();
            (objects.deletable_keys.clone(), objects.copy_request_count)
        };
        let queued_count = queued_keys.len();
        if queued_count > 0 || copy_request_count > 0 {
            let current = self.manifest.load_committed();
            self.store.store_manifest_copy(Priority::Compaction, &current.stored.manifest).await?;
            self.store.objects.lock().copy_request_count -= copy_request_count;
        }
        let search_time = Instant::now();
        let references = self.branches.find_branch_references().await?;
        let (shared_keys, mut keys): (Vec<_>, Vec<_>) = BTreeSet::from_iter(queued_keys)
            .into_iter()
            .partition(|key| references.contains_key(key));
        let versions = self.store.list_obsolete_copies();
        keys.extend(versions.iter().map(|&version| get_copy_key(self.store.database_id, version)));
        if !keys.is_empty() {
            let (bucket, _guard) =
                self.store.enter_bucket(Priority::Compaction, DELETION_REQUEST)?;
            bucket.delete(&keys).await?;
        }
        let mut objects = self.store.objects.lock();
        *self.shared_keys.lock() = SharedKeys {
            count: shared_keys.len(),
            holder_ids: if shared_keys.is_empty() {
                BTreeSet::new()
            } else {
                references.holder_ids
            },
            unchanged_time: Some(search_time),
        };
        objects.deletable_keys.splice(..queued_count, shared_keys);
        objects.copy_versions.retain(|version| !versions.contains(version));
        Ok(())
    }

    /// Deletes the unlisted objects of this and earlier generations: those of earlier owners, of
    /// attaches that lost the race for this generation, and uploads that landed after their
    /// deletion. No later manifest can list one, because a generation adds only objects that are
    /// named after it, and only while they have a handle or a manifest update runs.
    ///
    /// It deletes nothing while a listed layer is missing. The manifest may then be an older version,
    /// and the unlisted objects the only copy of the data.
    pub(super) async fn sweep_orphans(&self) -> Result<()> {
        let (store, start_time) = (&self.store, Instant::now());
        let objects = {
            // While the map is held, none of its layers is deleted, so the listing must have them all.
            let map = self.view.load_map()?;
            let (bucket, _guard) = store.enter_bucket(Priority::Compaction, "list objects")?;
            let prefix = get_layer_prefix(store.database_id);
            let objects = bucket.list(&prefix).await?;
            let missing_key = (map.iter_files())
                .filter(|layer| layer.descriptor.origin.is_none())
                .map(|layer| layer.get_key())
                .find(|key| objects.binary_search_by(|object| object.key.cmp(key)).is_err());
            if let Some(key) = missing_key {
                // A later owner can have compacted it away, or the database can have been purged.
                let stored = read_existing_manifest(bucket, store.database_id).await?;
                if stored.manifest.owner.is_owned_in(store.generation) {
                    tracing::error!(key, "a layer object does not exist, so no orphan is deleted");
                }
                store.objects.lock().sweeps.record_sweep(start_time, &store.process.environment);
                return Ok(());
            }
            objects
        };
        store.record_manifest_copies(&objects);
        {
            let _updater = self.manifest.lock_updates().await;
            let lists = &self.manifest.peek_committed().stored.manifest.layers.lists;
            let lists: BTreeSet<_> = lists.iter().collect();
            let mut tracker = store.objects.lock();
            // Until shutdown begins, every listed layer has a handle, and no CAS is abandoned.
            self.view.ensure_active()?;
            for object in objects {
                if let Some(name) = ObjectName::parse(&object.key)
                    && name.generation <= store.generation
                    && !lists.contains(&name)
                    && !tracker.live_ids.contains(&name.id)
                {
                    tracker.deletable_keys.push(object.key);
                }
            }
            tracker.sweeps.record_sweep(start_time, &store.process.environment);
        }
        // An eviction before the next search would forget what this sweep has found.
        self.end_search_delay();
        self.delete_unused_objects().await?;
        self.manifest
            .update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |manifest| {
                // The flag is set again if this attachment ends while an early sweep is scheduled.
                manifest.layers.may_have_orphans = false;
                Ok(())
            })
            .await
    }

    /// Returns whether objects are waiting for their deletion, and it may be tried now.
    pub(super) fn is_deletion_due(&self) -> bool {
        let searches = self.branches.get_search_schedule();
        let has_work = {
            let (objects, mut shared) = (self.store.objects.lock(), self.shared_keys.lock());
            let is_unchanged = shared.count > 0
                && shared.unchanged_time.is_some_and(|it| it.elapsed() < MAX_HOLDER_CHECK_INTERVAL)
                && self.sharing.are_holders_unchanged(&shared.holder_ids);
            shared.unchanged_time = is_unchanged.then(Instant::now);
            searches.has_new_branch()
                || objects.needs_cleanup_beyond(if is_unchanged { shared.count } else { 0 })
        };
        has_work
            && (searches.is_allowed()
                || self.manifest.peek_committed().stored.manifest.branch_ids.is_empty())
    }

    /// Returns how many of the keys that wait for their deletion a search has found in descendants.
    pub(super) fn count_shared_keys(&self) -> usize {
        self.shared_keys.lock().count
    }

    /// Lets the next deletion search the branches at once.
    pub(super) fn end_search_delay(&self) {
        self.shared_keys.lock().unchanged_time = None;
        self.branches.get_search_schedule().set_delay(Duration::ZERO);
    }
}
