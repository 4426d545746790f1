//! The steps of a recovery: markers, manifests, logs, and last the catalog.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, CLUSTER_KEY, LOG_PREFIX};
use pagestore_commit_log::{LogError, LogRecovery, SalvageReport};
use pagestore_controller::{CatalogRecovery, CatalogRepair, ManifestSummary};
use pagestore_manifest::{Ownership, list_database_ids};
use pagestore_platform::Environment;
use pagestore_types::{
    ClusterId, DatabaseId, Generation, LogId, Lsn, Secret, envelope::FormatLevel,
};
use tokio::sync::OnceCell;

use crate::{
    Finding, Outcome, RecoveryError, branch_index::BranchIndex, database::DatabaseRecovery,
};

pub(crate) const DATABASE_CONCURRENCY: usize = 64;
const LOG_CONCURRENCY: usize = 8;

/// What the sealed logs hold.
#[derive(Default)]
pub(crate) struct LogIndex {
    /// The latest generation of each database that has entries, and its log.
    pub streams: BTreeMap<DatabaseId, (Generation, LogId)>,
    /// The key of a damaged object, which may have held entries of any database.
    pub damaged_key: Option<String>,
}

/// The readable manifests, after their repair.
#[derive(Default)]
struct ManifestIndex {
    summaries: BTreeMap<DatabaseId, ManifestSummary>,
    /// For each log, the flushed LSNs of the databases that its process owns.
    flushed_lsns: BTreeMap<LogId, Vec<(DatabaseId, Lsn)>>,
}

pub struct ClusterRecovery {
    pub(crate) bucket: Bucket,
    pub(crate) logs: LogRecovery,
    /// Writes to the store even in a dry run.
    stored_logs: LogRecovery,
    environment: Environment,
    /// Replaced objects are kept under this prefix.
    copy_prefix: String,
    /// Loaded when the first manifest is rebuilt.
    branch_index: OnceCell<BranchIndex>,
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
            copy_prefix,
            branch_index: OnceCell::new(),
        }
    }

    /// Returns no finding if the cluster is intact.
    pub async fn recover_cluster(&self) -> Result<Vec<Finding>, RecoveryError> {
        if CatalogRecovery::is_controller_active(&self.bucket).await? {
            return Err(RecoveryError::ClusterRunning);
        }
        let stored_ids = list_database_ids(&self.bucket).await?;
        let (cluster_id, mut findings) = self.restore_markers(!stored_ids.is_empty()).await?;
        let mut catalog = CatalogRecovery::load(self.bucket.clone(), cluster_id).await?;
        let mut log_ids = catalog.list_logs();
        log_ids.extend(self.logs.list_logs().await?);
        let log_index = self.seal_logs(&log_ids).await?;

        let manifests =
            self.repair_manifests(stored_ids, &catalog, &log_index, &mut findings).await?;
        log_ids.extend(manifests.flushed_lsns.keys());
        let salvage = async |&log_id| {
            self.repair_log(log_id, &manifests, &log_index).await.map(|report| (log_id, report))
        };
        let mut salvages = stream::iter(&log_ids).map(salvage).buffered(LOG_CONCURRENCY);
        while let Some((log_id, report)) = salvages.try_next().await? {
            if let Some(report) = report {
                findings.extend(describe_salvage(log_id, &report, &manifests));
            }
        }

        let generate_log_id = || LogId(self.environment.generate_u64());
        if let Some(repair) = catalog.rebuild(&manifests.summaries, generate_log_id).await? {
            for &log_id in catalog.list_logs().difference(&log_ids) {
                self.salvage_log(log_id).await?;
            }
            for key in catalog.list_replaced_keys() {
                self.keep_copy(&key).await?;
            }
            catalog.store().await?;
            findings.extend(describe_catalog_repair(&repair));
        }
        for finding in &mut findings {
            finding.database_name =
                finding.database_id.and_then(|id| catalog.get_database_name(id));
        }
        Ok(findings)
    }

    async fn restore_markers(
        &self,
        has_databases: bool,
    ) -> Result<(ClusterId, Vec<Finding>), RecoveryError> {
        let fallback = match CatalogRecovery::find_cluster_id(&self.bucket).await? {
            Some(cluster_id) => Some((cluster_id, FormatLevel::V2)),
            // No other object of level 1 names its cluster.
            None => has_databases
                .then(|| (ClusterId(self.environment.generate_u128()), FormatLevel::V1)),
        };
        let restored = self.bucket.restore_markers(&self.environment, fallback).await?;
        let (cluster_id, positions) = restored.ok_or(RecoveryError::NoCluster)?;
        let findings = positions.into_iter().map(|position| {
            let problem = format!("it is missing or unreadable in {position}");
            Finding::new(Outcome::Repaired, CLUSTER_KEY, problem, "the marker is written again")
        });
        Ok((cluster_id, findings.collect()))
    }

    /// Sealing also fences any page server that is still running.
    async fn seal_logs(&self, log_ids: &BTreeSet<LogId>) -> Result<LogIndex, RecoveryError> {
        let list_streams = async |&log_id| {
            // A log server gives its segments only to a sealer that the stored header announces.
            let is_replicated = self.logs.get_header(log_id).await?.ensemble.is_some();
            let sealer = if is_replicated { &self.stored_logs } else { &self.logs };
            sealer.seal(log_id).await?;
            self.logs.list_streams(log_id).await.map(|streams| (log_id, streams))
        };
        let mut results = stream::iter(log_ids).map(list_streams).buffered(LOG_CONCURRENCY);
        let mut index = LogIndex::default();
        while let Some(result) = results.next().await {
            if let Err(LogError::Corrupt { key, .. }) = result {
                index.damaged_key = Some(key);
                continue;
            }
            let (log_id, streams) = result?;
            for (database_id, generation) in streams {
                let latest = index.streams.entry(database_id).or_insert((generation, log_id));
                *latest = (generation, log_id).max(*latest);
            }
        }
        Ok(index)
    }

    async fn repair_manifests(
        &self,
        stored_ids: Vec<DatabaseId>,
        catalog: &CatalogRecovery,
        log_index: &LogIndex,
        findings: &mut Vec<Finding>,
    ) -> Result<ManifestIndex, RecoveryError> {
        let page_sizes = catalog.list_databases();
        let ids: BTreeSet<_> = stored_ids.into_iter().chain(page_sizes.keys().copied()).collect();
        let repair = async |id| {
            let page_size = page_sizes.get(&id).copied();
            let (deletion, is_excluded) = (catalog.get_deletion(id), catalog.excludes_database(id));
            DatabaseRecovery { cluster: self, log_index, id, page_size, deletion, is_excluded }
                .repair_manifest(catalog)
                .await
        };
        let mut results = stream::iter(ids.clone()).map(repair).buffered(DATABASE_CONCURRENCY);
        let (mut index, mut branch_ids) = (ManifestIndex::default(), BTreeSet::new());
        while let Some((manifest, finding)) = results.try_next().await? {
            let is_unusable =
                finding.as_ref().is_some_and(|finding| finding.outcome == Outcome::NotRecovered);
            findings.extend(finding);
            let Some(manifest) = manifest else { continue };
            let id = manifest.database_id;
            branch_ids.extend(&manifest.branch_ids);
            // It may have replaced a tombstone, so it is no evidence against the catalog.
            if is_unusable && catalog.excludes_database(id) {
                continue;
            }
            if let Ownership::Owned { log_id, .. } = manifest.ownership {
                index.flushed_lsns.entry(log_id).or_default().push((id, manifest.flushed.lsn));
            }
            let summary = ManifestSummary {
                ownership: manifest.ownership,
                page_size: manifest.page_size,
                deletion: manifest.deletion,
                name_version: manifest.name_version,
                token_generation: manifest.settings.token_generation,
            };
            index.summaries.insert(id, summary);
        }
        // A purged branch whose tombstone is lost may have no object at all.
        for &id in branch_ids.difference(&ids).filter(|&&id| catalog.excludes_database(id)) {
            findings.extend(repair(id).await?.1);
        }
        Ok(index)
    }

    /// Returns `None` if the log is intact.
    async fn repair_log(
        &self,
        log_id: LogId,
        manifests: &ManifestIndex,
        log_index: &LogIndex,
    ) -> Result<Option<SalvageReport>, RecoveryError> {
        match self.logs.verify_log(log_id).await {
            Err(LogError::Corrupt { .. }) => {}
            result => return Ok(result.map(|()| None)?),
        }
        // This comes first, because a repeated recovery would find the salvaged log intact.
        let move_layers = async |&(id, flushed_lsn)| {
            let database = DatabaseRecovery {
                cluster: self,
                log_index,
                id,
                page_size: None,
                deletion: None,
                is_excluded: false,
            };
            database.move_unfinished_flushes(flushed_lsn).await
        };
        let databases = stream::iter(manifests.flushed_lsns.get(&log_id).into_iter().flatten());
        databases.map(move_layers).buffered(DATABASE_CONCURRENCY).try_collect::<()>().await?;
        Ok(self.salvage_log(log_id).await?)
    }

    async fn salvage_log(&self, log_id: LogId) -> Result<Option<SalvageReport>, LogError> {
        self.logs.salvage_log(log_id, "unknown".parse().expect("the id is valid")).await
    }

    pub(crate) async fn load_branch_index(&self) -> Result<&BranchIndex, RecoveryError> {
        self.branch_index.get_or_try_init(|| BranchIndex::load(&self.bucket)).await
    }

    pub(crate) async fn keep_copy(&self, key: &str) -> Result<(), RecoveryError> {
        if let Some(object) = self.bucket.get(key).await? {
            self.bucket.put(&format!("{}{key}", self.copy_prefix), object.content).await?;
        }
        Ok(())
    }
}

fn describe_salvage(
    log_id: LogId,
    report: &SalvageReport,
    manifests: &ManifestIndex,
) -> Vec<Finding> {
    let (key, problem) = match report.damaged_objects.first() {
        Some(object) => (object.key.clone(), object.reason.as_str()),
        None => (format!("{LOG_PREFIX}{log_id}/"), "it is damaged"),
    };
    let Some(flushed_lsns) = manifests.flushed_lsns.get(&log_id) else {
        return vec![Finding::new(Outcome::Repaired, key, problem, "no database needs this log")];
    };
    let salvaged: BTreeMap<_, _> =
        report.databases.iter().map(|database| (database.database_id, database)).collect();
    let describe_loss = |&(id, flushed_lsn)| {
        let (lsn, highest_lsn) = salvaged.get(&id).map_or((flushed_lsn, flushed_lsn), |database| {
            (database.recovered_lsn, database.highest_seen_lsn)
        });
        let detail = if highest_lsn > lsn {
            format!("the commits above LSN {lsn} are lost; the log reached LSN {highest_lsn}")
        } else {
            format!("commits above LSN {lsn}, if there were any, are lost")
        };
        Finding::new(Outcome::PossibleLoss, &key, problem, detail).with_database(id, Some(lsn))
    };
    flushed_lsns.iter().map(describe_loss).collect()
}

fn describe_catalog_repair(repair: &CatalogRepair) -> Vec<Finding> {
    let CatalogRepair { damaged_key: key, reason, is_complete, renamed_databases } = repair;
    let (outcome, detail) = match is_complete {
        true => (Outcome::Repaired, "the catalog is restored from its backup"),
        false => (
            Outcome::PossibleLoss,
            "the catalog is rebuilt from its remaining objects and the manifests; the settings of \
             databases and servers may be outdated",
        ),
    };
    let describe_renaming = |(id, name): &(DatabaseId, _)| {
        let detail = format!(
            "its new name is {name}; check its content, because it may be a deleted database \
             whose older manifest was restored"
        );
        Finding::new(Outcome::PossibleLoss, key, "the name of a database is lost", detail)
            .with_database(*id, None)
    };
    let summary = Finding::new(outcome, key, reason, detail);
    std::iter::once(summary).chain(renamed_databases.iter().map(describe_renaming)).collect()
}
