//! Checks one database's manifest against its objects and the logs, and rebuilds it if it can.

mod rebuild;
mod tombstone;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
};

use futures::TryStreamExt;
use pagestore_bucket::{ObjectVersion, WriteOutcome};
use pagestore_commit_log::{LogError, RecoveredEntry};
use pagestore_controller::CatalogRecovery;
use pagestore_layers::{rebuild_descriptor, validate_descriptors};
use pagestore_manifest::{
    LayerCatalog, LayerKind, Manifest, ManifestError, ObjectName, RecoverableDeletion,
    get_copy_key, get_layer_prefix, get_manifest_key, parse_copy_version, read_manifest,
};
use pagestore_types::{
    DatabaseId, Generation, LogId, Lsn, PageSize,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    ClusterRecovery, Finding, Outcome, RecoveryError, cluster::LogIndex,
    layer_selection::StoredLayer,
};

const LOG_BATCH_BYTES: u64 = 1 << 20;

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
                | ManifestError::Corrupt { source: FormatError::UnsupportedVersion { .. }, .. },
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

fn is_provisional(key: &str) -> bool {
    ObjectName::parse(key).is_some_and(ObjectName::is_provisional)
}

/// Returns the version of the newest manifest copy among `objects`.
fn find_copy_version(objects: &BTreeMap<String, u64>) -> Option<u64> {
    objects.keys().filter_map(|key| parse_copy_version(key)).max()
}

pub(crate) struct DatabaseRecovery<'a> {
    pub cluster: &'a ClusterRecovery,
    pub log_index: &'a LogIndex,
    pub id: DatabaseId,
    /// `None` if the catalog does not list the database.
    pub page_size: Option<PageSize>,
    /// Present if the catalog has the database in its grace period.
    pub deletion: Option<RecoverableDeletion>,
    /// The catalog is intact and has no record of the database.
    pub is_excluded: bool,
}

impl DatabaseRecovery<'_> {
    /// Returns the manifest that is stored afterwards, if it is readable.
    pub async fn repair_manifest(
        &self,
        catalog: &CatalogRecovery,
    ) -> Result<(Option<Manifest>, Option<Finding>), RecoveryError> {
        let mut current = None;
        let problem = match self.check_manifest(&mut current).await {
            Ok(()) => return Ok((current, None)),
            Err(failure) => failure.into_damage()?,
        };
        let key = get_manifest_key(self.id);
        let object_version = self.cluster.bucket.get(&key).await?.map(|object| object.version);
        if let Some(tombstone) = self.rebuild_purged_tombstone(current.as_ref()).await? {
            self.store_manifest(&key, object_version, &tombstone).await?;
            let detail = "the tombstone is written again, because related branches depend on it";
            let finding = Finding::new(Outcome::Repaired, key, problem, detail);
            return Ok((Some(tombstone), Some(finding.with_database(self.id, None))));
        }
        let rebuilt = self.rebuild_manifest(current.as_ref()).await;
        let (mut manifest, lsn) = match rebuilt.and_then(|rebuilt| self.restore_deletion(rebuilt)) {
            Ok(rebuilt) => rebuilt,
            Err(failure) => {
                let detail = format!("the manifest cannot be rebuilt: {}", failure.into_damage()?);
                let finding = Finding::new(Outcome::NotRecovered, key, problem, detail);
                return Ok((current, Some(finding.with_database(self.id, None))));
            }
        };
        catalog.raise_counters(&mut manifest);
        self.store_manifest(&key, object_version, &manifest).await?;
        let detail = format!(
            "the manifest is rebuilt with LSNs {} to {lsn}, which is the last commit unless a layer \
             is lost too; set the retention and any version holds again, and if the catalog is \
             damaged too, repeat any revocation of tokens",
            manifest.oldest_lsn
        );
        let finding = Finding::new(Outcome::PossibleLoss, key, problem, detail);
        Ok((Some(manifest), Some(finding.with_database(self.id, Some(lsn)))))
    }

    /// Moves the deltas of flushes that never finished out of the database. An attach would take one
    /// whose commits a damaged log has lost as proof of an outdated manifest.
    pub async fn move_unfinished_flushes(&self, flushed_lsn: Lsn) -> Result<(), RecoveryError> {
        let bucket = &self.cluster.bucket;
        let Some(stored) = read_manifest(bucket, self.id).await? else { return Ok(()) };
        let manifest = stored.manifest;
        let catalog = match LayerCatalog::load(bucket, &manifest).await {
            Ok(catalog) => catalog,
            Err(error) => return Failure::from(error).into_damage().map(drop),
        };
        let mut unlisted = self.list_objects().await?;
        for layer in catalog.iter_layers(&manifest) {
            unlisted.remove(&layer.get_key(self.id));
        }
        let keys = self.find_deltas_above(unlisted, manifest.page_size, flushed_lsn).await?;
        for key in &keys {
            self.cluster.keep_copy(key).await?;
        }
        Ok(bucket.delete(&keys).await?)
    }

    /// Sets `current` if the manifest is readable, whether or not it passes.
    async fn check_manifest(&self, current: &mut Option<Manifest>) -> Result<(), Failure> {
        let bucket = &self.cluster.bucket;
        let stored = read_manifest(bucket, self.id).await?;
        let stored = stored.ok_or_else(|| Failure::Damage("it does not exist".into()))?;
        let manifest = &*current.insert(stored.manifest);
        if manifest.is_purged() {
            return Ok(());
        }
        let unlisted = self.list_unlisted_objects(manifest).await?;
        let create_outdated_failure =
            |evidence| Failure::Damage(format!("it is older than {evidence}"));
        if self.deletion.is_some() && manifest.deletion.is_none() {
            return Err(create_outdated_failure("the deletion of its database".into()));
        }
        if let Some(version) = find_copy_version(&unlisted).filter(|&it| it > manifest.version) {
            return Err(create_outdated_failure(get_copy_key(self.id, version)));
        }

        // The commits of a flush that did not finish are still in the log. If a log is damaged,
        // that cannot be checked, and its salvage reports the loss.
        if self.log_index.damaged_key.is_some() {
            return Ok(());
        }
        let mut last_lsn = manifest.flushed.lsn;
        if let Some(&(generation, log_id)) = self.log_index.streams.get(&self.id) {
            if generation > manifest.generation {
                return Err(create_outdated_failure(format!("the entries in log {log_id}")));
            }
            if manifest.is_owned_in(generation) {
                match self.find_logged_lsns(generation, log_id).await {
                    Ok(Some(lsns)) if *lsns.start() <= last_lsn => {
                        last_lsn = last_lsn.max(*lsns.end());
                    }
                    Err(LogError::Corrupt { .. }) => return Ok(()),
                    result => _ = result?,
                }
            }
        }
        let later_key = self.find_deltas_above(unlisted, manifest.page_size, last_lsn).await?.pop();
        later_key.map_or(Ok(()), |key| Err(create_outdated_failure(key)))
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

    /// Returns the keys of the readable deltas among `objects` that end above `lsn`.
    async fn find_deltas_above(
        &self,
        objects: BTreeMap<String, u64>,
        page_size: PageSize,
        lsn: Lsn,
    ) -> Result<Vec<String>, RecoveryError> {
        let mut keys = Vec::new();
        for key in objects.into_keys().filter(|key| key.ends_with(".delta") && !is_provisional(key))
        {
            match self.read_layer(&key, page_size).await {
                Ok(layer) if layer.descriptor.end_lsn > lsn => keys.push(key),
                Err(Failure::Fatal(error)) => return Err(error),
                Ok(_) | Err(Failure::Damage(_)) => {}
            }
        }
        Ok(keys)
    }

    async fn store_manifest(
        &self,
        key: &str,
        expected: Option<ObjectVersion>,
        manifest: &Manifest,
    ) -> Result<(), RecoveryError> {
        self.cluster.keep_copy(key).await?;
        let outcome = match expected {
            Some(version) => self.cluster.bucket.replace(key, &version, manifest.encode()).await?,
            None => self.cluster.bucket.create(key, manifest.encode()).await?,
        };
        match outcome {
            WriteOutcome::Written(_) => Ok(()),
            WriteOutcome::Conflict(_) => Err(RecoveryError::ConcurrentWrite { key: key.into() }),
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
        for key in objects.keys().filter(|key| key.ends_with(".delta") || key.ends_with(".image")) {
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

    /// Returns the LSNs from which, and to which, the last consecutive commits of a stream lead.
    async fn find_logged_lsns(
        &self,
        generation: Generation,
        log_id: LogId,
    ) -> Result<Option<RangeInclusive<Lsn>>, LogError> {
        let entries =
            self.cluster.logs.find_entries(log_id, self.id, generation, Lsn::ZERO).await?;
        let mut batches = pin!(entries.read_parts(LOG_BATCH_BYTES));
        let mut lsns: Option<RangeInclusive<Lsn>> = None;
        while let Some(batch) = batches.try_next().await? {
            for entry in batch {
                if let RecoveredEntry::CommitPart(part) = entry
                    && part.is_last
                {
                    let previous_lsn = part.commit.previous_lsn;
                    let continued = lsns.filter(|lsns| *lsns.end() == previous_lsn);
                    let start_lsn = continued.map_or(previous_lsn, |lsns| *lsns.start());
                    lsns = Some(start_lsn..=part.commit.lsn);
                }
            }
        }
        Ok(lsns)
    }
}
