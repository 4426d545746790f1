//! Checks one database's manifest against its objects and the logs, and rebuilds it if it can.

mod check;
mod log_chain;
mod rebuild;
mod stream_selection;
mod tombstone;
mod truncation;
mod unfinished_flushes;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use pagestore_bucket::{ObjectVersion, WriteOutcome};
use pagestore_commit_log::LogError;
use pagestore_controller::CatalogRecovery;
use pagestore_layers::{rebuild_descriptor, validate_descriptors};
use pagestore_manifest::{
    LayerCatalog, LayerKind, LogStream, Manifest, ManifestError, ObjectName, Ownership,
    RESTORED_GENERATION, StoredManifest, generate_first_epoch, get_layer_prefix, get_manifest_key,
    parse_copy_version, record_epoch_bound, store_copy,
};
use pagestore_types::{
    DatabaseId, Generation, Lsn, PageSize, WriterEpoch, WriterEpochStart, WriterToken,
    envelope::{FormatError, StoredFormat},
};
use rebuild::RebuiltManifest;
pub(crate) use truncation::UNREPORTED_DAMAGE_PREFIX;

use crate::{
    ClusterRecovery, Finding, Outcome, RecoveryError, branch_index::BranchIndex,
    layer_selection::StoredLayer, logs::LogIndex, lost_counters::LostCounters,
};

/// Why a check or a rebuild has stopped.
enum Failure {
    /// It concerns this database only, and is reported.
    Damage(String),
    Fatal(RecoveryError),
}

impl<E: Into<RecoveryError>> From<E> for Failure {
    fn from(error: E) -> Self {
        match error.into() {
            error @ RecoveryError::Manifest(
                ManifestError::Bucket(_)
                | ManifestError::Corrupt {
                    source:
                        FormatError::UnsupportedVersion { .. } | FormatError::UnsupportedLevel { .. },
                    ..
                },
            ) => Self::Fatal(error),
            error @ (RecoveryError::Manifest(_) | RecoveryError::Log(LogError::Corrupt { .. })) => {
                Self::Damage(error.to_string())
            }
            error => Self::Fatal(error),
        }
    }
}

impl Failure {
    fn into_damage(self) -> Result<String, RecoveryError> {
        match self {
            Self::Damage(description) => Ok(description),
            Self::Fatal(error) => Err(error),
        }
    }
}

fn is_layer(key: &str) -> bool {
    key.ends_with(".delta") || key.ends_with(".image")
}

fn is_provisional(key: &str) -> bool {
    ObjectName::parse(key).is_some_and(ObjectName::is_provisional)
}

/// A restore uploads such a layer before any manifest lists it, and no log has its commits.
fn is_restored(key: &str) -> bool {
    ObjectName::parse(key).is_some_and(|name| name.generation == RESTORED_GENERATION)
}

/// Whatever such an object has of the history is in the layers that `manifest` lists.
fn is_superseded(key: &str, manifest: &Manifest) -> bool {
    ObjectName::parse(key).is_some_and(|name| name.generation < manifest.owner.generation)
}

/// Returns the version of the newest manifest copy among `objects`.
fn find_copy_version(objects: &BTreeMap<String, u64>) -> Option<u64> {
    objects.keys().filter_map(|key| parse_copy_version(key)).max()
}

/// The state of a database after its repair.
#[derive(Default)]
pub(crate) struct DatabaseRepair {
    /// The stored manifest, unless it is unreadable or known to be outdated.
    pub manifest: Option<Manifest>,
    /// The stored manifest, if it is readable but outdated.
    pub outdated_manifest: Option<Manifest>,
    pub findings: Vec<Finding>,
    /// The LSNs that each stream of a damaged log continues, and may reach.
    pub lsn_bounds: Vec<(LogStream, RangeInclusive<Lsn>)>,
    /// The highest LSN that each stream with discarded entries keeps, if any.
    pub cuts: Vec<(LogStream, Option<Lsn>)>,
    is_truncated: bool,
    /// The database has no manifest yet, and all its log entries are in `cuts`.
    is_uncreated: bool,
}

impl DatabaseRepair {
    /// Returns whether nothing shows which log entries the database needs.
    pub fn is_unproven(&self) -> bool {
        self.manifest.is_none() && !self.is_uncreated
    }
}

pub(crate) struct DatabaseRecovery<'a> {
    pub cluster: &'a ClusterRecovery,
    pub logs: &'a LogIndex,
    pub catalog: &'a CatalogRecovery,
    pub branches: &'a BranchIndex,
    pub id: DatabaseId,
}

impl DatabaseRecovery<'_> {
    pub async fn repair_database(
        &self,
        counters: &LostCounters,
    ) -> Result<DatabaseRepair, RecoveryError> {
        let repair = self.repair_manifest(counters).await?;
        self.update_unreported_damage(!repair.is_unproven()).await.map(|()| repair)
    }

    async fn repair_manifest(
        &self,
        counters: &LostCounters,
    ) -> Result<DatabaseRepair, RecoveryError> {
        let key = get_manifest_key(self.id);
        let mut check = self.check_manifest().await?;
        let mut object_version = None;
        if check.problem.is_some() {
            // The version is read before the evidence, so that a CAS fails after any later write.
            object_version = self.cluster.bucket.get(&key).await?.map(|object| object.version);
            check = self.check_manifest().await?;
        }
        let problem = match (check.problem, &check.stored) {
            (None, Some(stored)) => {
                self.store_restored_copy(&stored.manifest).await?;
                return self.complete_manifest(stored.clone(), None, counters).await;
            }
            (problem, _) => problem.unwrap_or_default(),
        };
        let current = check.stored.as_ref().map(|stored| &stored.manifest);
        let cause = match self.build_replacement(current, counters).await {
            Ok((mut manifest, outcome, detail, lsn)) => {
                let finding =
                    Finding::new(outcome, key, problem, detail).with_database(self.id, lsn);
                let mut repair = DatabaseRepair::default();
                self.truncate_history(&mut manifest, None, lsn, counters, &mut repair).await?;
                repair.findings.insert(0, finding);
                return self.store_manifest(object_version, manifest, repair).await;
            }
            Err(failure) => failure.into_damage()?,
        };
        let mut repair = match check.stored {
            // A copy of the store can have a part of a flush, whose commits the log has dropped since.
            Some(stored) if check.has_unlisted_commit => {
                return self.complete_manifest(stored, Some(&problem), counters).await;
            }
            // The logs become intact in this run, so it must report their loss.
            Some(stored) if !check.is_outdated => {
                self.complete_manifest(stored, None, counters).await?
            }
            None if self.is_only_in_logs().await? && self.is_creation_pending() => {
                return self.discard_all_streams().await;
            }
            stored => DatabaseRepair {
                outdated_manifest: stored.map(|stored| stored.manifest),
                ..DatabaseRepair::default()
            },
        };
        self.record_unlisted_database().await?;
        let detail = format!("the manifest cannot be rebuilt: {cause}");
        let finding = Finding::new(Outcome::NotRecovered, key, problem, detail);
        repair.findings.insert(0, finding.with_database(self.id, None));
        Ok(repair)
    }

    /// Returns the new manifest, and the outcome, the detail and the LSN of its finding.
    async fn build_replacement(
        &self,
        current: Option<&Manifest>,
        counters: &LostCounters,
    ) -> Result<(Manifest, Outcome, String, Option<Lsn>), Failure> {
        if let Some(tombstone) = self.rebuild_purged_tombstone(current).await? {
            if self.is_only_in_logs().await? {
                for stream in self.logs.list_streams(self.id) {
                    // The tombstone changes no intact log, but a salvage drops what it covers.
                    if !self.logs.is_intact(stream.log_id) {
                        self.ensure_log_is_abandoned(stream.log_id)?;
                    }
                    self.logs.keep_copy(self.cluster, stream.log_id).await?;
                }
                let detail = "the catalog lacks the database, so it is purged or newer than the store; \
                              its log entries are discarded";
                return Ok((tombstone, Outcome::PossibleLoss, detail.to_owned(), None));
            }
            let detail = "the tombstone of the purged database is written again";
            return Ok((tombstone, Outcome::Repaired, detail.to_owned(), None));
        }
        let RebuiltManifest { manifest, last_lsn, known_epoch, has_current_retention } =
            self.rebuild_manifest(current).await?;
        let (mut manifest, lsn) = self.restore_deletion((manifest, last_lsn))?;
        let floors = counters.compute_floors();
        counters.record_time(&self.cluster.bucket).await?;
        if !has_current_retention {
            manifest.settings.retention_version =
                manifest.settings.retention_version.max(floors.retention_version);
        }
        self.start_epoch(&mut manifest, counters.skip_lost_epochs(known_epoch), lsn).await?;
        let mut detail = format!(
            "the manifest is rebuilt with LSNs {} to {lsn}, which is the last commit unless a layer \
             is lost or a log is damaged too; check the retention, limits and version holds",
            manifest.oldest_lsn
        );
        if self.catalog.raise_counters(&mut manifest, floors) {
            detail += "; all its tokens are revoked, because the catalog may lack a revocation too";
        }
        Ok((manifest, Outcome::PossibleLoss, detail, Some(lsn)))
    }

    /// Gives a rebuilt `manifest` one epoch above `min_epoch`, which belongs to no writer. It starts at
    /// `last_lsn`, the end of the logged commits, and the replay skips their lower epochs.
    async fn start_epoch(
        &self,
        manifest: &mut Manifest,
        min_epoch: WriterEpoch,
        last_lsn: Lsn,
    ) -> Result<(), RecoveryError> {
        let environment = &self.cluster.environment;
        let now = environment.get_wall_time();
        let epoch = generate_first_epoch(min_epoch, now, environment.generate_u64());
        // As in a branch, the database id as the token means that there has been no writer.
        let was_attached = manifest.owner.generation > Generation::ZERO;
        let token = WriterToken(if was_attached { environment.generate_u128() } else { self.id.0 });
        manifest.writer_epochs = vec![WriterEpochStart { epoch, start_lsn: last_lsn, token }];
        Ok(record_epoch_bound(&self.cluster.bucket, epoch, now).await?)
    }

    /// A restore may have ended between `manifest` and its copy, and a rebuilt catalog publishes it.
    async fn store_restored_copy(&self, manifest: &Manifest) -> Result<(), RecoveryError> {
        if manifest.owner.generation >= RESTORED_GENERATION
            && manifest.owner.ownership != Ownership::Deleted
            && !self.catalog.is_published(self.id)
            && find_copy_version(&self.list_objects().await?) < Some(manifest.version)
        {
            store_copy(&self.cluster.bucket, manifest).await?;
        }
        Ok(())
    }

    /// Adds what a readable manifest lacks: the ids of branches, and the flushes that its log has lost.
    /// `problem` describes such a flush if the log is intact.
    async fn complete_manifest(
        &self,
        stored: StoredManifest,
        problem: Option<&str>,
        counters: &LostCounters,
    ) -> Result<DatabaseRepair, RecoveryError> {
        let (mut manifest, mut repair) = (stored.manifest.clone(), DatabaseRepair::default());
        if problem.is_some() || !self.logs.are_intact(&manifest.owner.list_log_streams()) {
            manifest = self.append_unlogged_flushes(manifest).await?;
        }
        self.truncate_history(&mut manifest, problem, None, counters, &mut repair).await?;
        let missing_ids = self.branches.list_omitted_branch_ids(&manifest);
        repair.findings.extend(missing_ids.first().map(|branch_id| {
            let problem = format!("it is older than the creation of database id {branch_id}");
            let detail = "the databases that share its layers are listed again";
            Finding::new(Outcome::Repaired, get_manifest_key(self.id), problem, detail)
                .with_database(self.id, None)
        }));
        manifest.branch_ids.extend(missing_ids);
        if manifest == stored.manifest {
            return Ok(DatabaseRepair { manifest: Some(manifest), ..repair });
        }
        manifest.version += 1;
        self.store_manifest(Some(stored.object_version), manifest, repair).await
    }

    fn is_creation_pending(&self) -> bool {
        self.catalog.get_database_name(self.id).is_some()
            && !self.catalog.list_databases().contains(&self.id)
    }

    fn list_possible_branch_ids(&self) -> BTreeSet<DatabaseId> {
        self.branches.list_possible_branch_ids(self.id, |id| !self.catalog.excludes_database(id))
    }

    /// Fails unless the layers of `manifest` fit together and exist. Returns the other objects.
    async fn list_unlisted_objects(
        &self,
        manifest: &Manifest,
    ) -> Result<BTreeMap<String, u64>, Failure> {
        let catalog = LayerCatalog::load(&self.cluster.bucket, manifest).await?;
        validate_descriptors(manifest, catalog.iter_layers(manifest).map(AsRef::as_ref))
            .map_err(|error| Failure::Damage(error.to_string()))?;
        let mut unlisted = self.list_objects().await?;
        let origins = catalog.iter_layers(manifest).filter_map(|layer| layer.origin);
        let mut origin_objects = BTreeMap::new();
        for id in BTreeSet::from_iter(origins.map(|origin| origin.database_id)) {
            origin_objects.extend(self.list_objects_of(id).await?);
        }
        for layer in catalog.iter_layers(manifest) {
            let key = layer.get_key(self.id);
            if unlisted.remove(&key).or(origin_objects.remove(&key)) != Some(layer.byte_count) {
                return Err(Failure::Damage(format!("layer {key} is missing or has another size")));
            }
        }
        Ok(unlisted)
    }

    /// Returns the readable layers of flushes and compactions among `objects`, by key.
    async fn read_intact_layers(
        &self,
        objects: BTreeMap<String, u64>,
        page_size: PageSize,
    ) -> Result<BTreeMap<String, StoredLayer>, RecoveryError> {
        let mut layers = BTreeMap::new();
        for key in objects.into_keys() {
            if is_layer(&key) && !is_provisional(&key) && !is_restored(&key) {
                match self.read_layer(&key, page_size).await {
                    Ok(layer) => _ = layers.insert(key, layer),
                    Err(failure) => _ = failure.into_damage()?,
                }
            }
        }
        Ok(layers)
    }

    async fn store_manifest(
        &self,
        expected: Option<ObjectVersion>,
        mut manifest: Manifest,
        repair: DatabaseRepair,
    ) -> Result<DatabaseRepair, RecoveryError> {
        let (bucket, key) = (&self.cluster.bucket, get_manifest_key(self.id));
        self.cluster.ensure_stopped(self.logs, self.catalog).await?;
        self.cluster.keep_copy(&key).await?;
        self.cluster.store_findings(&repair.findings).await?;
        manifest.raise_format_level(bucket.get_format_level());
        let outcome = match expected {
            Some(version) => bucket.replace(&key, &version, manifest.encode()).await?,
            None => bucket.create(&key, manifest.encode()).await?,
        };
        match outcome {
            WriteOutcome::Written(_) => {
                if repair.is_truncated {
                    self.move_unfinished_flushes(&manifest).await?;
                }
                Ok(DatabaseRepair { manifest: Some(manifest), ..repair })
            }
            WriteOutcome::Conflict(_) => Err(RecoveryError::ConcurrentWrite { key }),
        }
    }

    /// Returns the size of each layer, layer list and manifest copy, by key.
    async fn list_objects(&self) -> Result<BTreeMap<String, u64>, RecoveryError> {
        self.list_objects_of(self.id).await
    }

    async fn list_objects_of(
        &self,
        id: DatabaseId,
    ) -> Result<BTreeMap<String, u64>, RecoveryError> {
        let objects = self.cluster.bucket.list(&get_layer_prefix(id)).await?;
        Ok(objects.into_iter().map(|object| (object.key, object.byte_count)).collect())
    }

    async fn read_layers(
        &self,
        objects: BTreeMap<String, u64>,
        page_size: PageSize,
    ) -> Result<Vec<StoredLayer>, Failure> {
        let mut layers = Vec::new();
        for key in objects.keys().filter(|key| is_layer(key)) {
            layers.push(self.read_layer(key, page_size).await?);
        }
        Ok(layers)
    }

    async fn read_layer(&self, key: &str, page_size: PageSize) -> Result<StoredLayer, Failure> {
        let object = self.cluster.bucket.get(key).await?;
        let object = object.ok_or_else(|| RecoveryError::ConcurrentWrite { key: key.into() })?;
        let kind = match key.ends_with(".image") {
            true => LayerKind::Image,
            false => LayerKind::Delta { partition_start: 0 },
        };
        let (descriptor, file) = rebuild_descriptor(&object.content, kind)
            .map_err(|error| Failure::Damage(format!("layer {key} is corrupt: {error}")))?;
        if (file.database_id, Some(file.name), file.page_size)
            != (self.id, ObjectName::parse(key), page_size)
        {
            return Err(Failure::Damage(format!("{key} has the content of another layer")));
        }
        Ok(StoredLayer { descriptor, commits: file.commits, run_position: file.run_position })
    }
}
