//! Creates branches, and finds out which dropped layers they still need.
//!
//! Invariants:
//! - A branch's id is in the stored manifest before its layers are selected. Until the branch has a
//!   manifest, every search for references fails, so no ancestor deletes a layer in between.
//! - Only the database that has written a layer deletes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pagestore_layer_store::{FLUSH_TASK, LayerStore, Priority};
use pagestore_manifest::{
    BranchReferences, MAX_BRANCH_COUNT, Manifest, NewDatabase, TombstoneCache,
    create_derived_manifest,
};
use pagestore_types::{
    ApiError, CommitInfo, DatabaseId, ErrorCode, Lsn, ServerAddress, VersionQuery,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::versions::VersionQueries;
use crate::{
    Result,
    context::DatabaseContext,
    ingest::{
        flush::{FlushTarget, Flusher},
        writer::generate_epoch_above,
    },
    metadata::{manifest_update::ManifestWriter, ownership::confirm_durable_state},
    services::AttachmentServices,
    tasks::TaskSupervisor,
    view::{DatabaseView, read::create_expired_error},
};

/// It exceeds the time between two attempts of the controller.
const BRANCH_POINT_LIFETIME: Duration = Duration::from_secs(120);

/// What the first attempt to create a branch has selected.
#[derive(Clone, Default)]
struct BranchPoint {
    commit: Option<CommitInfo>,
    flush_target: FlushTarget,
}

/// The creations that have needed a flush, with the time of their last attempt. A retry must not flush
/// later commits: with a slow flush, every attempt would outlast the timeout of its caller.
#[derive(Default)]
struct RecentBranchPoints(Mutex<BTreeMap<DatabaseId, (BranchPoint, Instant)>>);

impl RecentBranchPoints {
    fn get_point(&self, branch_id: DatabaseId) -> Option<BranchPoint> {
        self.0.lock().get(&branch_id).map(|(point, _)| point.clone())
    }

    fn record_attempt(&self, branch_id: DatabaseId, point: BranchPoint) {
        let (mut points, now) = (self.0.lock(), Instant::now());
        points.retain(|_, (_, attempt_time)| now - *attempt_time < BRANCH_POINT_LIFETIME);
        points.insert(branch_id, (point, now));
    }
}

#[derive(Default)]
pub(crate) struct ReferenceSearchSchedule {
    /// The next search starts no earlier.
    earliest_time: Mutex<Option<Instant>>,
    /// A search is due even without an object to delete, so that the ids of purged branches do not accumulate.
    has_new_branch: AtomicBool,
    limit_searches: Mutex<LimitSearches>,
}

/// The searches that the limit on branches causes. One search decides for all branches that precede it.
#[derive(Default)]
struct LimitSearches {
    last_start_time: Option<Instant>,
    /// The branches that the limit has refused since that start.
    waiting_ids: BTreeSet<DatabaseId>,
    /// Those that it had refused before the start of the last finished search.
    decided_ids: BTreeSet<DatabaseId>,
}

impl ReferenceSearchSchedule {
    pub fn set_delay(&self, delay: Duration) {
        *self.earliest_time.lock() = Some(Instant::now() + delay);
    }

    pub fn has_new_branch(&self) -> bool {
        self.has_new_branch.load(Ordering::Relaxed)
    }

    pub fn is_allowed(&self) -> bool {
        self.earliest_time.lock().is_none_or(|time| time <= Instant::now())
    }
}

/// The branches of one database.
pub struct Branches {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    tasks: Arc<TaskSupervisor>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    flusher: Arc<Flusher>,
    versions: Arc<VersionQueries>,
    reference_searches: ReferenceSearchSchedule,
    recent_branch_points: RecentBranchPoints,
    /// The next update of the manifest for a branch stores all of these.
    unstored_ids: Mutex<BTreeSet<DatabaseId>>,
    /// Lets one creation at a time wait for the manifest, so that a flush waits for at most one of them.
    id_update_lock: tokio::sync::Mutex<()>,
}

impl Branches {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        flusher: &Arc<Flusher>,
        versions: &Arc<VersionQueries>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            tasks: context.tasks.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            flusher: flusher.clone(),
            versions: versions.clone(),
            reference_searches: Default::default(),
            recent_branch_points: Default::default(),
            unstored_ids: Default::default(),
            id_update_lock: Default::default(),
        })
    }

    /// Stores the first manifest of `branch_id`, for `server` to attach, unless it has one. Without a
    /// `query`, the branch has every commit that was acknowledged before the first call for `branch_id`.
    pub async fn create_branch(
        self: &Arc<Self>,
        branch_id: DatabaseId,
        query: Option<VersionQuery>,
        server: ServerAddress,
    ) -> Result<()> {
        self.view.ensure_active()?;
        let point = match (self.recent_branch_points.get_point(branch_id), query) {
            (Some(point), _) => point,
            (None, Some(query)) => {
                let commit = Some(self.select_branch_commit(query).await?);
                BranchPoint { commit, ..BranchPoint::default() }
            }
            (None, None) => BranchPoint::default(),
        };
        let flush = async {
            let lsn = point.commit.map_or(self.view.get_durable_lsn(), |commit| commit.lsn);
            if lsn <= self.view.load_map()?.flushed.lsn {
                return Ok(());
            }
            self.recent_branch_points.record_attempt(branch_id, point.clone());
            self.flusher.flush_to_target(point.flush_target.clone()).await
        };
        // The CAS that adds the id also proves that no other server had attached the database.
        tokio::try_join!(biased; self.add_branch_id(branch_id), flush)?;

        let epoch = generate_epoch_above(
            &self.store.process.environment,
            self.view.get_durable_state().get_writer_epoch(),
        );
        let branch = NewDatabase { id: branch_id, server, epoch };
        let task = self.clone().store_branch_manifest(branch, point.commit);
        self.tasks
            .run_task(&self.tasks.scopes.maintenance, Priority::Handover, FLUSH_TASK, task)
            .await
    }

    async fn select_branch_commit(&self, query: VersionQuery) -> Result<CommitInfo> {
        if let VersionQuery::Lsn(lsn) = query
            && lsn > self.view.get_durable_lsn()
            && lsn > confirm_durable_state(&self.view, &self.services.log).await?.commit.lsn
        {
            return Err(self.view.create_not_durable_error(lsn));
        }
        let is_before_first_commit =
            |commit: CommitInfo| commit.lsn == Lsn::ZERO && matches!(query, VersionQuery::Time(_));
        let mut commit = self.view.search_version(query).await?;
        if is_before_first_commit(commit) {
            commit = self.versions.find_version(query).await?;
        }
        if is_before_first_commit(commit) {
            return Err(ApiError::lsn_expired("the requested time is before the first commit"));
        }
        Ok(commit)
    }

    /// The limit counts the ids of purged branches until a search has removed them.
    pub async fn add_branch_id(self: &Arc<Self>, branch_id: DatabaseId) -> Result<()> {
        let refusal = match self.store_branch_id(branch_id).await {
            Err(error) if error.code == ErrorCode::TooLarge => error,
            outcome => return outcome,
        };
        let ids = {
            let mut searches = self.reference_searches.limit_searches.lock();
            if searches.decided_ids.contains(&branch_id) {
                return Err(refusal);
            }
            searches.waiting_ids.insert(branch_id);
            let interval = self.store.config.orphan_sweep_delay;
            if searches.last_start_time.is_some_and(|time| time.elapsed() < interval) {
                return Err(ApiError::throttled(refusal.message));
            }
            searches.last_start_time = Some(Instant::now());
            std::mem::take(&mut searches.waiting_ids)
        };
        let branches = self.clone();
        let search = async move {
            match branches.find_branch_references().await {
                Err(error) if error.is_retryable() => return Err(error),
                _ => branches.reference_searches.limit_searches.lock().decided_ids = ids,
            }
            Ok(())
        };
        let scope = &self.tasks.scopes.maintenance;
        self.tasks.run_task(scope, Priority::Compaction, "branch", search).await?;
        self.store_branch_id(branch_id).await
    }

    async fn store_branch_id(self: &Arc<Self>, branch_id: DatabaseId) -> Result<()> {
        let branches = self.clone();
        let update = async move {
            let Self { manifest, unstored_ids, .. } = &*branches;
            let is_stored =
                || manifest.peek_committed().stored.manifest.branch_ids.contains(&branch_id);
            unstored_ids.lock().insert(branch_id);
            let _updater = branches.id_update_lock.lock().await;
            unstored_ids.lock().remove(&branch_id);
            if is_stored() {
                return Ok(());
            }
            let add_ids = |manifest: &mut Manifest| {
                let free_count = MAX_BRANCH_COUNT.saturating_sub(manifest.branch_ids.len());
                if free_count == 0 {
                    let message =
                        format!("the database has the limit of {MAX_BRANCH_COUNT} branches");
                    return Err(ApiError::too_large(message));
                }
                let other_ids = std::mem::take(&mut *unstored_ids.lock());
                manifest
                    .branch_ids
                    .extend([branch_id].into_iter().chain(other_ids).take(free_count));
                Ok(())
            };
            let outcome = manifest
                .update_manifest(Priority::Foreground, Vec::new(), Vec::new(), add_ids)
                .await;
            branches.reference_searches.has_new_branch.store(true, Ordering::Relaxed);
            outcome
        };
        self.tasks
            .run_task(&self.tasks.scopes.maintenance, Priority::Foreground, "branch", update)
            .await
    }

    async fn store_branch_manifest(
        self: Arc<Self>,
        branch: NewDatabase,
        commit: Option<CommitInfo>,
    ) -> Result<()> {
        let manifest = {
            let map = self.view.load_map()?;
            let commit = commit.unwrap_or(map.flushed);
            if commit.lsn < map.oldest_lsn {
                return Err(create_expired_error(commit.lsn, map.oldest_lsn));
            }
            let layers = map.list_version_files(commit.lsn);
            let descriptors = layers.iter().map(|layer| &layer.descriptor);
            self.manifest.peek_committed().stored.manifest.create_branch(
                branch,
                commit,
                descriptors,
            )
        };
        self.store.reach_failpoint("branch.before_manifest").await?;
        let (bucket, _guard) = self.store.enter_bucket(Priority::Handover, "create manifest")?;
        let creation = create_derived_manifest(bucket, manifest);
        tokio::try_join!(biased; creation, self.manifest.store_current_copy(Priority::Handover))
            .map(drop)
    }

    /// Returns references that include every layer which was dropped before this call and is still
    /// needed. It removes the ids of purged branches from the manifest.
    pub(crate) async fn find_branch_references(self: &Arc<Self>) -> Result<BranchReferences> {
        let (searches, min_delay) =
            (&self.reference_searches, self.store.config.orphan_sweep_delay);
        searches.has_new_branch.store(false, Ordering::Relaxed);
        let committed = self.manifest.load_committed();
        if committed.stored.manifest.branch_ids.is_empty() {
            return Ok(BranchReferences::default());
        }
        searches.set_delay(min_delay);
        let references = {
            let (bucket, _guard) =
                self.store.enter_bucket(Priority::Compaction, "read branches")?;
            BranchReferences::load(bucket, &TombstoneCache::default(), &committed.stored.manifest)
                .await?
        };
        searches.set_delay(references.repetition_delay.max(min_delay));
        self.manifest
            .update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |manifest| {
                manifest.branch_ids.retain(|id| !references.purged_branch_ids.contains(id));
                Ok(())
            })
            .await?;
        Ok(references)
    }

    pub(crate) fn get_search_schedule(&self) -> &ReferenceSearchSchedule {
        &self.reference_searches
    }
}
