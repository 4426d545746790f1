//! The steps of a recovery: markers, manifests, logs, and last the catalog.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_commit_log::LogRecovery;
use pagestore_controller::{CatalogRecovery, CatalogRepair, ManifestSummary};
use pagestore_manifest::{Manifest, Ownership, RESTORED_GENERATION, list_database_ids};
use pagestore_platform::Environment;
use pagestore_store_identity::{confirm_waiting_log_servers, find_waiting_log_server};
use pagestore_types::{ClusterId, DatabaseId, DatabaseName, Generation, LogId, Lsn, Secret};

use crate::{
    Finding, Outcome, RecoveryError,
    branch_index::BranchIndex,
    database::{DatabaseRecovery, DatabaseRepair},
    logs::LogIndex,
    lost_counters::LostCounters,
};

pub(crate) const DATABASE_CONCURRENCY: usize = 64;

type StreamMap<T> = BTreeMap<LogId, BTreeMap<(DatabaseId, Generation), T>>;

/// The manifests, after their repair.
#[derive(Default)]
pub(crate) struct ManifestIndex {
    /// The readable manifests that the catalog must agree with.
    summaries: BTreeMap<DatabaseId, ManifestSummary>,
    /// For each log, the databases that its process owns.
    pub owned_streams: BTreeMap<LogId, BTreeSet<(DatabaseId, Generation)>>,
    /// The LSNs that each stream of a damaged log continues, and may reach.
    pub lsn_bounds: StreamMap<RangeInclusive<Lsn>>,
    /// The highest LSN that each stream with discarded entries keeps, if any.
    pub cuts: StreamMap<Option<Lsn>>,
    /// The databases whose manifest is unreadable or outdated, so that nothing shows which commits they need.
    pub unproven_ids: BTreeSet<DatabaseId>,
}

impl ManifestIndex {
    fn insert(&mut self, id: DatabaseId, repair: DatabaseRepair, catalog: &CatalogRecovery) {
        if repair.is_unproven() {
            self.unproven_ids.insert(id);
        }
        for (stream, bounds) in repair.lsn_bounds {
            self.lsn_bounds
                .entry(stream.log_id)
                .or_default()
                .insert((id, stream.generation), bounds);
        }
        for (stream, max_lsn) in repair.cuts {
            self.cuts.entry(stream.log_id).or_default().insert((id, stream.generation), max_lsn);
        }
        if let Some(Manifest { owner, .. }) = &repair.manifest
            && let Ownership::Owned { log_id, .. } = owner.ownership
        {
            self.owned_streams.entry(log_id).or_default().insert((id, owner.generation));
        }
        let is_current = repair.manifest.is_some();
        let Some(manifest) = repair.manifest.or(repair.outdated_manifest) else { return };
        // It may have replaced a tombstone, so it is no evidence against the catalog.
        if !manifest.is_purged() && catalog.excludes_database(id) && !catalog.is_purge_pending(id)
            || manifest.owner.ownership != Ownership::Deleted
                && (catalog.get_deletion(id).is_some() || catalog.is_purge_pending(id))
        {
            return;
        }
        let summary = ManifestSummary {
            ownership: manifest.owner.ownership,
            page_size: manifest.page_size,
            deletion: manifest.deletion,
            name_version: manifest.settings.name_version,
            token_generation: is_current.then_some(manifest.settings.token_generation),
            is_restored: manifest.owner.generation >= RESTORED_GENERATION,
        };
        self.summaries.insert(id, summary);
    }
}

pub struct ClusterRecovery {
    pub(crate) bucket: Bucket,
    pub(crate) logs: LogRecovery,
    /// Writes to the store even in a dry run.
    pub(crate) stored_logs: LogRecovery,
    pub(crate) environment: Environment,
    pub(crate) is_dry_run: bool,
    /// No server has had a smaller `target_layer_size`. Zero if that is unknown.
    pub(crate) min_target_layer_bytes: u64,
    pub(crate) accepts_store: bool,
    /// Replaced objects are kept under this prefix.
    copy_prefix: String,
}

impl ClusterRecovery {
    pub fn new(
        bucket: Bucket,
        environment: Environment,
        admin_token: Secret,
        is_dry_run: bool,
    ) -> Self {
        let access_logs = |bucket: &Bucket| {
            LogRecovery::new(bucket.clone(), environment.clone())
                .with_token(admin_token.clone().into())
        };
        let stored_logs = access_logs(&bucket);
        let bucket = if is_dry_run { bucket.with_writes_in_memory() } else { bucket };
        let copy_prefix = format!("replaced/{}/", environment.get_wall_time().0);
        Self {
            logs: access_logs(&bucket),
            bucket,
            stored_logs,
            environment,
            is_dry_run,
            min_target_layer_bytes: 0,
            accepts_store: false,
            copy_prefix,
        }
    }

    /// States that no server has had a smaller `target_layer_size` than `min_target_layer_bytes`,
    /// which proves that a smaller database has a single partition.
    pub fn with_min_target_layer_bytes(self, min_target_layer_bytes: u64) -> Self {
        Self { min_target_layer_bytes, ..self }
    }

    /// With `accepts_store`, the store may be an older copy. Waiting log servers use it, and logs lose
    /// the entries that are newer.
    pub fn with_store_acceptance(self, accepts_store: bool) -> Self {
        Self { accepts_store, ..self }
    }

    /// Returns no finding if the cluster is intact. Later runs repeat the findings until
    /// [`Self::remove_stored_findings`] is called.
    ///
    /// `cluster_id` is used only if the marker is lost.
    pub async fn recover_cluster(
        &self,
        cluster_id: Option<ClusterId>,
    ) -> Result<Vec<Finding>, RecoveryError> {
        if CatalogRecovery::is_controller_active(&self.bucket).await? {
            return Err(RecoveryError::ClusterRunning);
        }
        let earlier_findings = self.load_stored_findings().await?;
        let mut ids = BTreeSet::from_iter(list_database_ids(&self.bucket).await?);
        let has_databases = !ids.is_empty();
        let (cluster_id, mut findings) = self.restore_markers(cluster_id, has_databases).await?;
        let mut catalog =
            CatalogRecovery::load(self.bucket.clone(), cluster_id, has_databases).await?;
        let counters = &LostCounters::load(&self.bucket, self.environment.get_wall_time()).await?;
        if self.accepts_store {
            confirm_waiting_log_servers(&self.bucket, &self.environment).await?;
        } else if let Some(id) = find_waiting_log_server(&self.bucket).await? {
            return Err(RecoveryError::UnconfirmedStore(id));
        }
        let mut logs = self.seal_logs(catalog.list_logs()).await?;
        ids.extend(catalog.list_databases().into_iter().chain(logs.iter_database_ids()));

        let branches = BranchIndex::load(&self.bucket, &ids).await?;
        // A log that only a manifest or a copy names has lost all its objects, unless it is new.
        self.ensure_stopped(&logs, &catalog).await?;
        let lost_log_ids = branches.iter_owner_log_ids().filter(|&id| !logs.contains(id)).collect();
        self.add_logs(&mut logs, lost_log_ids).await?;
        findings.append(&mut logs.findings);
        self.check_catalog_is_current(&logs, &mut catalog, &branches).await?;
        let absent_ids = &BTreeSet::from_iter(branches.iter_linked_ids()) - &ids;
        let manifests =
            self.repair_manifests(&ids, &logs, &catalog, branches, counters, &mut findings).await?;
        self.ensure_stopped(&logs, &catalog).await?;
        findings.extend(self.salvage_logs(&logs, &catalog, &manifests).await?);
        self.cut_logs(&manifests).await?;

        let generate_log_id = || LogId(self.environment.generate_u64());
        let floors = counters.compute_floors();
        if let Some(repair) = catalog.rebuild(&manifests.summaries, floors, generate_log_id) {
            self.create_sealed_logs(&logs, catalog.list_logs()).await?;
            for key in catalog.list_replaced_keys() {
                self.keep_copy(&key).await?;
            }
            let catalog_findings = describe_catalog_repair(&repair);
            self.store_findings(&catalog_findings).await?;
            counters.record_time(&self.bucket).await?;
            catalog.store(counters.time).await?;
            findings.extend(catalog_findings);
            if !repair.is_complete && !absent_ids.is_empty() {
                let catalog = CatalogRecovery::load(self.bucket.clone(), cluster_id, true).await?;
                let created_ids =
                    catalog.list_logs().into_iter().filter(|&id| !logs.contains(id)).collect();
                self.add_logs(&mut logs, created_ids).await?;
                findings.extend(
                    self.end_absent_databases(absent_ids, &ids, &logs, &catalog, counters).await?,
                );
            }
        }
        let subjects: BTreeSet<_> =
            findings.iter().map(|finding| (finding.key.clone(), finding.database_id)).collect();
        let is_repeated = |it: &Finding| subjects.contains(&(it.key.clone(), it.database_id));
        findings.extend(earlier_findings.into_iter().filter(|finding| !is_repeated(finding)));
        for finding in &mut findings {
            finding.database_name =
                finding.database_id.and_then(|id| catalog.get_database_name(id));
        }
        Ok(findings)
    }

    /// Fails if a process has started since the logs were sealed. A page server that a seal has fenced
    /// restarts itself, and creates a log before it writes anything else. So after a success, no commit
    /// and no layer that was read before the call is from a log that `logs` lacks.
    pub(crate) async fn ensure_stopped(
        &self,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
    ) -> Result<(), RecoveryError> {
        if catalog.has_head_changed().await? {
            return Err(RecoveryError::ClusterRunning);
        }
        let new_id = self.logs.list_logs().await?.into_iter().find(|&id| !logs.contains(id));
        new_id.map_or(Ok(()), |log_id| Err(RecoveryError::ServerRunning(log_id)))
    }

    /// This precedes the repair of the manifests, which takes a database without a record for purged.
    async fn check_catalog_is_current(
        &self,
        logs: &LogIndex,
        catalog: &mut CatalogRecovery,
        branches: &BranchIndex,
    ) -> Result<(), RecoveryError> {
        let mut unlisted_count = 0;
        for id in branches.iter_unpurged_ids() {
            if catalog.excludes_database(id) && !catalog.is_purge_pending(id) {
                let database = DatabaseRecovery { cluster: self, logs, catalog, branches, id };
                unlisted_count += usize::from(database.is_provably_unpurged().await?);
            }
        }
        if unlisted_count > 0 {
            catalog.mark_outdated(unlisted_count).await?;
        }
        Ok(())
    }

    /// The databases without a record come last, so that their tombstones reflect the rebuilt manifests.
    async fn repair_manifests(
        &self,
        ids: &BTreeSet<DatabaseId>,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        mut branches: BranchIndex,
        counters: &LostCounters,
        findings: &mut Vec<Finding>,
    ) -> Result<ManifestIndex, RecoveryError> {
        let check_database = async |id| {
            let database =
                DatabaseRecovery { cluster: self, logs, catalog, branches: &branches, id };
            database.is_independent().await.map(|is_independent| is_independent.then_some(id))
        };
        let checks = stream::iter(branches.list_unknown_ids()).map(check_database);
        let independent_ids: Vec<_> = checks.buffered(DATABASE_CONCURRENCY).try_collect().await?;
        independent_ids.into_iter().flatten().for_each(|id| branches.mark_independent(id));

        let mut index = ManifestIndex::default();
        for is_excluded in [false, true] {
            let mut selected_ids = ids.clone();
            if is_excluded {
                if findings.iter().any(|finding| finding.database_id.is_some()) {
                    branches = BranchIndex::load(&self.bucket, ids).await?;
                }
                // A purged branch or origin whose tombstone is lost may have no object at all.
                selected_ids.extend(branches.iter_linked_ids());
            }
            selected_ids.retain(|&id| catalog.excludes_database(id) == is_excluded);
            let branches = &branches;
            let repair = async |id| {
                let database = DatabaseRecovery { cluster: self, logs, catalog, branches, id };
                Ok::<_, RecoveryError>((id, database.repair_database(counters).await?))
            };
            let mut results = stream::iter(selected_ids).map(repair).buffered(DATABASE_CONCURRENCY);
            while let Some((id, mut repair)) = results.try_next().await? {
                findings.append(&mut repair.findings);
                index.insert(id, repair, catalog);
            }
        }
        Ok(index)
    }

    /// Writes the tombstones of `absent_ids`, which only the manifests of `ids` name. That needs the rebuilt
    /// `catalog`, because an incomplete one excludes no database.
    async fn end_absent_databases(
        &self,
        absent_ids: BTreeSet<DatabaseId>,
        ids: &BTreeSet<DatabaseId>,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        counters: &LostCounters,
    ) -> Result<Vec<Finding>, RecoveryError> {
        let (branches, mut findings) = (&BranchIndex::load(&self.bucket, ids).await?, Vec::new());
        for id in absent_ids.into_iter().filter(|&id| catalog.excludes_database(id)) {
            let database = DatabaseRecovery { cluster: self, logs, catalog, branches, id };
            findings.extend(database.repair_database(counters).await?.findings);
        }
        for finding in findings.iter_mut().filter(|it| it.outcome == Outcome::Repaired) {
            finding.outcome = Outcome::PossibleLoss;
            finding.detail = "another manifest names the database, which has no object, so it gets a \
                              tombstone; it was unfinished or purged, unless its objects are lost too"
                .to_owned();
        }
        Ok(findings)
    }

    pub(crate) async fn keep_copy(&self, key: &str) -> Result<(), RecoveryError> {
        if let Some(object) = self.bucket.get(key).await? {
            self.store_replaced_object(key, object.content).await?;
        }
        Ok(())
    }

    pub(crate) async fn store_replaced_object(
        &self,
        key: &str,
        content: Bytes,
    ) -> Result<(), RecoveryError> {
        Ok(self.bucket.put(&format!("{}{key}", self.copy_prefix), content).await?)
    }
}

fn describe_catalog_repair(repair: &CatalogRepair) -> Vec<Finding> {
    let CatalogRepair {
        damaged_key: key,
        reason,
        is_complete,
        renamed_databases,
        importing_ids,
        revoking_token_ids,
    } = repair;
    let (outcome, detail) = match is_complete {
        true => (
            Outcome::Repaired,
            "the catalog is restored from its newest backup; if a later one is lost too, or an \
             earlier release wrote it, check the last changes, such as a deletion protection",
        ),
        false => (
            Outcome::PossibleLoss,
            "the catalog is rebuilt from its remaining objects and the manifests; the settings of \
             databases and servers and the cluster defaults may be outdated, so every database is protected from deletion",
        ),
    };
    let describe_renaming = |(id, known_name): &(DatabaseId, Option<DatabaseName>)| {
        let advice = match known_name {
            Some(name) => format!("it was once named {name}, which may now be another's name"),
            None => "check its content, because it may be an unfinished import, or a deleted \
                     database whose older manifest was restored"
                .to_owned(),
        };
        let detail = format!("its new name is recovered-{id}; {advice}");
        Finding::new(Outcome::PossibleLoss, key, "the name of a database is lost", detail)
            .with_database(*id, None)
    };
    let describe_import = |&id| {
        let problem = "the last known record of a database is that of an unfinished import";
        let detail = "it stays hidden and is protected from deletion; repeat its import or restore";
        Finding::new(Outcome::PossibleLoss, key, problem, detail).with_database(id, None)
    };
    let describe_token = |id| {
        let problem = format!("the revocation of prefix token {id} may be lost");
        let detail = format!(
            "it no longer works; run `pagestore token revoke {id}` to end the database tokens that \
             were obtained with it, and issue a new one"
        );
        Finding::new(Outcome::PossibleLoss, key, problem, detail)
    };
    std::iter::once(Finding::new(outcome, key, reason, detail))
        .chain(revoking_token_ids.iter().map(describe_token))
        .chain(renamed_databases.iter().map(describe_renaming))
        .chain(importing_ids.iter().map(describe_import))
        .collect()
}
