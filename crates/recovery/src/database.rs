//! Checks one database's manifest against its objects and the logs, and rebuilds it if it can.

use std::{collections::BTreeMap, ops::RangeInclusive, pin::pin};

use futures::TryStreamExt;
use pagestore_bucket::{ObjectVersion, WriteOutcome};
use pagestore_commit_log::{LogError, RecoveredEntry};
use pagestore_layers::{rebuild_descriptor, validate_descriptors};
use pagestore_manifest::{
    LayerCatalog, LayerKind, Manifest, ManifestError, ObjectName, Ownership, get_copy_key,
    get_layer_prefix, get_manifest_key, parse_copy_version, read_manifest, read_manifest_copy,
};
use pagestore_types::{
    DatabaseId, Generation, LogId, Lsn, PageSize, ServerAddress,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    ClusterRecovery, Finding, Outcome, RecoveryError,
    cluster::LogIndex,
    flush_chain::append_flushes,
    layer_selection::{Selection, StoredLayer, select_layers},
};

const LOG_BATCH_BYTES: u64 = 1 << 20;
/// Has an object for each database whose manifest was unusable while a log was damaged. A later
/// recovery needs it, because it finds the salvaged log intact.
const LOG_DAMAGE_PREFIX: &str = "log-damage/";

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
}

impl DatabaseRecovery<'_> {
    /// Returns the manifest that is stored afterwards, if it is readable.
    pub async fn repair_manifest(
        &self,
    ) -> Result<(Option<Manifest>, Option<Finding>), RecoveryError> {
        let mut current = None;
        let problem = match self.check_manifest(&mut current).await {
            Ok(()) => return Ok((current, None)),
            Err(failure) => failure.into_damage()?,
        };
        let key = get_manifest_key(self.id);
        let object_version = self.cluster.bucket.get(&key).await?.map(|object| object.version);
        let (manifest, lsn) = match self.rebuild_manifest(current.as_ref()).await {
            Ok(rebuilt) => rebuilt,
            Err(failure) => {
                let detail = format!("the manifest cannot be rebuilt: {}", failure.into_damage()?);
                let finding = Finding::new(Outcome::NotRecovered, key, problem, detail);
                return Ok((current, Some(finding.with_database(self.id, None))));
            }
        };
        self.store_manifest(&key, object_version, &manifest).await?;
        let detail = format!(
            "the manifest is rebuilt with LSNs {} to {lsn}, which is the last commit unless a layer \
             is lost too; set the retention and any version holds again",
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
        if manifest.ownership == Ownership::Deleted {
            return Ok(());
        }
        let unlisted = self.list_unlisted_objects(manifest).await?;
        let create_outdated_failure =
            |evidence| Failure::Damage(format!("it is older than {evidence}"));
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
        for layer in catalog.iter_layers(manifest) {
            let key = layer.get_key(self.id);
            if unlisted.remove(&key) != Some(layer.byte_count) {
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

    /// Returns a manifest, and the durable LSN that an attach of it reaches.
    async fn rebuild_manifest(
        &self,
        current: Option<&Manifest>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let page_size = current.map(|manifest| manifest.page_size).or(self.page_size);
        let page_size = page_size.ok_or_else(|| {
            Failure::Damage("the catalog does not list the database, so it may be deleted".into())
        })?;
        if let Some(key) = &self.log_index.damaged_key {
            self.cluster.bucket.put(&self.get_log_damage_key(), "damaged").await?;
            return Err(Failure::Damage(format!(
                "{key} is damaged too; run the recovery again to use what is left of that log"
            )));
        }
        let stream = self.log_index.streams.get(&self.id).copied();
        let logged_lsns = match stream {
            Some((generation, log_id)) => self.find_logged_lsns(generation, log_id).await?,
            None => None,
        };
        let objects = self.list_objects().await?;
        let copy_version = find_copy_version(&objects);
        let empty = Manifest::new(self.id, page_size, None, None);
        let (mut manifest, last_lsn) =
            match self.rebuild_from_copy(copy_version, empty.clone(), logged_lsns.clone()).await {
                Err(Failure::Damage(first_cause)) => {
                    match self.rebuild_single_partition(current, empty, logged_lsns).await {
                        Err(Failure::Damage(cause)) => {
                            Err(Failure::Damage(format!("{first_cause}; {cause}")))
                        }
                        result => result,
                    }
                }
                result => result,
            }?;
        if let Some(current) = current.filter(|current| current.version >= manifest.version)
            && (last_lsn < current.flushed.lsn
                || manifest.oldest_lsn.min(current.flushed.lsn) > current.oldest_lsn
                    && manifest.flushed.lsn <= current.flushed.lsn)
        {
            return Err(Failure::Damage(format!(
                "the remaining objects hold LSNs {} to {last_lsn}, but it lists LSNs {} to {}",
                manifest.oldest_lsn, current.oldest_lsn, current.flushed.lsn
            )));
        }

        let last_version = copy_version.max(current.map(|manifest| manifest.version));
        manifest.version = last_version.map_or(0, |version| version + 1);
        manifest.may_have_orphans = true;
        if let Some((generation, log_id)) = stream
            && last_lsn > manifest.flushed.lsn
        {
            let id = self.cluster.logs.get_header(log_id).await?.server_id;
            let server = ServerAddress { id, address: String::new() };
            (manifest.generation, manifest.ownership) =
                (generation, Ownership::Owned { server, log_id });
        } else {
            manifest.generation =
                (objects.keys().filter_map(|key| Some(ObjectName::parse(key)?.generation)))
                    .chain(stream.map(|(generation, _)| generation))
                    .chain(current.map(|manifest| manifest.generation))
                    .fold(manifest.generation, Generation::max);
        }
        self.list_unlisted_objects(&manifest).await?;
        Ok((manifest, last_lsn))
    }

    /// Starts from the manifest copy of `copy_version`, or from `empty` if there is none.
    async fn rebuild_from_copy(
        &self,
        copy_version: Option<u64>,
        empty: Manifest,
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let copy = match copy_version {
            Some(version) => read_manifest_copy(&self.cluster.bucket, self.id, version).await?,
            None => None,
        };
        // An outdated retention could expire history, and an outdated epoch admit a fenced writer.
        let base = Manifest {
            ownership: Ownership::Released { successor: None },
            retention_s: None,
            version_holds: Vec::new(),
            writer_epochs: Vec::new(),
            ..copy.unwrap_or(empty)
        };
        let mut objects = self.list_unlisted_objects(&base).await?;
        objects.retain(|key, _| !is_provisional(key));
        let layers = self.read_layers(objects, base.page_size).await?;
        append_flushes(base, &layers, logged_lsns).map_err(Failure::Damage)
    }

    async fn rebuild_single_partition(
        &self,
        current: Option<&Manifest>,
        empty: Manifest,
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let bucket = &self.cluster.bucket;
        // The layer that is lost may be the only trace of a second partition.
        if let Some(current) = current
            && let Ok(catalog) = LayerCatalog::load(bucket, current).await
            && catalog.iter_layers(current).any(|layer| layer.first_page > 0)
        {
            return Err(Failure::Damage("the database has several partitions".into()));
        }
        let layers = self.read_layers(self.list_objects().await?, empty.page_size).await?;
        let selection = select_layers(&layers, logged_lsns).map_err(Failure::Damage)?;
        let are_logs_intact = bucket.get(&self.get_log_damage_key()).await?.is_none();
        selection.check_runs_complete(&layers, are_logs_intact).map_err(Failure::Damage)?;
        let Selection { layers, oldest_lsn, flushed, last_lsn } = selection;
        Ok((Manifest { flushed, oldest_lsn, layers, ..empty }, last_lsn))
    }

    fn get_log_damage_key(&self) -> String {
        format!("{LOG_DAMAGE_PREFIX}{}", self.id)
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
        let objects = self.cluster.bucket.list(&get_layer_prefix(self.id)).await?;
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
