//! Rebuilds the catalog of a stopped cluster from its backup, its chunks and the manifests.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagestore_bucket::{Bucket, StoredObject, WriteOutcome};
use pagestore_manifest::{Manifest, Ownership, RecoverableDeletion, RecoveryBound};
use pagestore_protocol::control::PrefixTokenInfo;
use pagestore_types::{
    ClusterId, DatabaseId, DatabaseName, LogId, PageSize, ServerAddress, Timestamp,
    envelope::{FormatLevel, StoredFormat},
};
use tokio::time::sleep;

use super::{
    CatalogError, CatalogState, Change, DatabaseRecord, DeletedRecord, LEASE_DURATION,
    ProcessState, ServerRecord,
    audit::check_head_is_latest,
    backup::lacks_acknowledged_setting,
    format::{
        BACKUP_PREFIX, CHUNK_PREFIX, Chunk, ChunkName, ChunkReference, HEAD_KEY, Head,
        parse_backup_version,
    },
    reader::CatalogReader,
    store::encode_chunks,
    token_copies::read_token_copies,
};

/// Lease renewals are not backed up. This exceeds decades of them, so a rebuilt head is newer than
/// any that a surviving process has seen.
const VERSION_INCREMENT: u64 = 1 << 32;

/// What a readable manifest contributes to the catalog.
#[derive(Clone, Debug)]
pub struct ManifestSummary {
    pub ownership: Ownership,
    pub page_size: PageSize,
    pub deletion: Option<RecoverableDeletion>,
    pub name_version: u64,
    /// `None` if the manifest is outdated.
    pub token_generation: Option<u64>,
    /// A restore from a backup has stored all its layers.
    pub is_restored: bool,
}

/// Values above all that a counter has had. They replace one whose last value may be lost.
#[derive(Clone, Copy)]
pub struct CounterFloors {
    pub retention_version: u64,
    pub token_generation: u64,
}

/// The result of rebuilding a damaged catalog.
pub struct CatalogRepair {
    pub damaged_key: String,
    pub reason: String,
    /// Whether a head and all its chunks were found, and they have every database and acknowledged setting.
    pub is_complete: bool,
    /// The databases that are now named `recovered-<id>`, with their last known names.
    pub renamed_databases: Vec<(DatabaseId, Option<DatabaseName>)>,
    /// The imports that may have finished after their last known record.
    pub importing_ids: Vec<DatabaseId>,
    /// The prefix tokens that no longer work, and whose revocations the operator must finish.
    pub revoking_token_ids: Vec<u64>,
}

/// What is left of a catalog.
pub struct CatalogRecovery {
    reader: CatalogReader,
    head_object: Option<StoredObject>,
    /// The key and the reason of the first damage.
    damage: Option<(String, String)>,
    chunk_keys: Vec<String>,
    /// The latest readable head or backup.
    base: Option<Head>,
    is_complete: bool,
    /// No record can have changed after `base`. The backup is written later than the head.
    is_head_current: bool,
    state: CatalogState,
    /// The latest record of each database in any readable chunk, even one that `base` omits.
    known_records: BTreeMap<DatabaseId, Arc<DatabaseRecord>>,
}

/// Returns `None` for damage, and passes other errors on.
fn skip_damage<T>(result: Result<T, CatalogError>) -> Result<Option<T>, CatalogError> {
    match result {
        Err(CatalogError::Damaged { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl CatalogRecovery {
    /// Returns whether the head changes within a lease duration.
    pub async fn is_controller_active(bucket: &Bucket) -> Result<bool, CatalogError> {
        let before = bucket.get(HEAD_KEY).await?.map(|object| object.version);
        sleep(LEASE_DURATION).await;
        Ok(bucket.get(HEAD_KEY).await?.map(|object| object.version) != before)
    }

    /// Returns the clusters that the objects of the catalog and of its backup name, and their format
    /// level. That needs a readable head or backup of it, because it may have risen since any chunk.
    pub async fn find_identity(
        bucket: &Bucket,
    ) -> Result<(BTreeSet<ClusterId>, Option<FormatLevel>), CatalogError> {
        let objects = [bucket.list(BACKUP_PREFIX).await?, bucket.list(CHUNK_PREFIX).await?];
        let keys = objects.iter().flatten().map(|object| object.key.as_str());
        let (mut cluster_ids, mut level, mut has_head) = (BTreeSet::new(), FormatLevel::V1, false);
        for key in keys.chain([HEAD_KEY]).collect::<Vec<_>>() {
            let Some(StoredObject { content, .. }) = bucket.get(key).await? else { continue };
            let (cluster_id, changes) = match (Head::decode(&content), Chunk::decode(&content)) {
                (Ok(head), _) => {
                    (has_head, level) = (true, level.max(head.required_level));
                    (head.cluster_id, head.tail)
                }
                (_, Ok(chunk)) => (chunk.identity.map(|it| it.cluster_id), chunk.changes),
                _ => continue,
            };
            cluster_ids.extend(cluster_id);
            for change in changes {
                if let Change::RequireFormatLevel(required_level) = change {
                    level = level.max(required_level);
                }
            }
        }
        if !cluster_ids.is_empty() {
            level = level.max(FormatLevel::V2);
        }
        Ok((cluster_ids, has_head.then_some(level)))
    }

    /// A catalog is stored before any database, so with `has_databases` a missing head is damage.
    pub async fn load(
        bucket: Bucket,
        cluster_id: ClusterId,
        has_databases: bool,
    ) -> Result<Self, CatalogError> {
        let chunk_keys = bucket.list(CHUNK_PREFIX).await?.into_iter().map(|object| object.key);
        let mut recovery = Self {
            head_object: bucket.get(HEAD_KEY).await?,
            reader: CatalogReader { bucket, cluster_id },
            damage: None,
            chunk_keys: chunk_keys.collect(),
            base: None,
            is_complete: true,
            is_head_current: false,
            state: CatalogState::default(),
            known_records: BTreeMap::new(),
        };
        match recovery.load_intact_state(has_databases).await {
            Err(CatalogError::Damaged { key, reason }) => {
                recovery.damage = Some((key, reason));
                recovery.load_remaining_objects().await?;
            }
            result => recovery.state = result?,
        }
        Ok(recovery)
    }

    async fn load_intact_state(
        &mut self,
        has_databases: bool,
    ) -> Result<CatalogState, CatalogError> {
        let mut stored = self.reader.read_head(HEAD_KEY).await?;
        check_head_is_latest(&self.reader.bucket, &stored).await?;
        if stored.object_version.is_none() && has_databases {
            return Err(CatalogError::missing(HEAD_KEY));
        }
        self.is_head_current = true;
        self.reader.load_state(&mut stored.head).await
    }

    /// Returns whether a controller has written the head since it was loaded.
    pub async fn has_head_changed(&self) -> Result<bool, CatalogError> {
        let version = self.reader.bucket.get(HEAD_KEY).await?.map(|object| object.version);
        Ok(version.as_ref() != self.head_object.as_ref().map(|object| &object.version))
    }

    /// Takes the catalog for outdated, because it lacks `database_count` databases that are not purged.
    pub async fn mark_outdated(&mut self, database_count: usize) -> Result<(), CatalogError> {
        if self.damage.is_none() {
            let reason = format!("{database_count} stored databases are not listed");
            self.damage = Some((HEAD_KEY.to_owned(), reason));
            self.load_remaining_objects().await?;
        }
        (self.is_complete, self.is_head_current) = (false, false);
        Ok(())
    }

    async fn load_remaining_objects(&mut self) -> Result<(), CatalogError> {
        let reader = &self.reader;
        let backups = reader.bucket.list(BACKUP_PREFIX).await?;
        let backup_keys = || backups.iter().map(|object| object.key.as_str());
        let head_keys = backup_keys().filter(|key| parse_backup_version(key).is_some());
        let mut heads = Vec::new();
        for key in head_keys.chain([HEAD_KEY]).collect::<Vec<_>>() {
            let stored = skip_damage(reader.read_head(key).await)?;
            heads.extend(stored.filter(|stored| stored.object_version.is_some()));
        }
        self.base = heads.into_iter().map(|stored| stored.head).max_by_key(|head| head.version);
        let base = self.base.clone().unwrap_or_default();

        let keys = backup_keys().chain(self.chunk_keys.iter().map(String::as_str));
        let names: BTreeSet<_> = keys.filter_map(ChunkName::parse).collect();
        let (mut state, mut applied_chunk_count) = (CatalogState::default(), 0);
        for name in names {
            let listed = base.chunks.iter().find(|reference| reference.name == name);
            let reference = listed.copied().unwrap_or(ChunkReference { name, checksum: None });
            // Without a checksum, the backup is the copy that a takeover has audited.
            let mut chunk = skip_damage(reader.read_chunk(name.get_backup_key(), reference).await)?;
            if chunk.is_none() {
                chunk = skip_damage(reader.read_chunk(name.get_key(), reference).await)?;
            }
            let Some(chunk) = chunk else { continue };
            applied_chunk_count += usize::from(listed.is_some());
            for change in chunk.changes {
                if let Change::PutDatabase(record) = &change {
                    self.known_records.insert(record.id, record.clone());
                }
                if listed.is_some() {
                    state.apply(change);
                }
            }
        }
        self.is_complete = self.base.is_some()
            && applied_chunk_count == base.chunks.len()
            && !lacks_acknowledged_setting(&reader.bucket, base.version).await?;
        base.tail.into_iter().for_each(|change| state.apply(change));
        for token in read_token_copies(&reader.bucket).await? {
            if !state.prefix_tokens.contains_key(&token.id) {
                state.apply(Change::PutPrefixToken(PrefixTokenInfo { is_revoking: true, ..token }));
            }
        }
        self.state = state;
        Ok(())
    }

    /// Returns the databases that must have a manifest.
    pub fn list_databases(&self) -> BTreeSet<DatabaseId> {
        let records = self.state.databases.values().filter(|record| record.is_created());
        let deleted_ids = self.state.deleted.iter_records_after(None).map(|record| record.id);
        records.map(|record| record.id).chain(deleted_ids).collect()
    }

    pub fn get_page_size(&self, id: DatabaseId) -> Option<PageSize> {
        let page_size = self.state.databases.get(&id).map(|record| record.page_size);
        page_size.or_else(|| Some(self.state.deleted.get_record(id)?.page_size))
    }

    /// Returns whether all of the catalog has been found, and it has no record of `id`.
    pub fn excludes_database(&self, id: DatabaseId) -> bool {
        self.is_complete && self.get_database_name(id).is_none()
    }

    /// Returns whether the catalog records that `id` has been purged. It does so only for a short time.
    pub fn is_purge_pending(&self, id: DatabaseId) -> bool {
        self.state.pending_purges.contains(&id)
    }

    /// Returns false only if the catalog proves that no import or restore of `id` has finished.
    pub fn may_be_restored(&self, id: DatabaseId) -> bool {
        self.state.databases.get(&id).is_none_or(|record| {
            record.import_key.is_some() && !(record.is_importing && self.is_head_current)
        })
    }

    /// Returns whether the catalog lists `id` as a database that no import or restore is still filling.
    pub fn is_published(&self, id: DatabaseId) -> bool {
        self.state.databases.get(&id).is_some_and(|record| !record.is_importing)
    }

    pub fn get_database_name(&self, id: DatabaseId) -> Option<DatabaseName> {
        let name = self.state.databases.get(&id).map(|record| record.name.clone());
        name.or_else(|| Some(self.get_deletion(id)?.name))
    }

    /// Returns what the manifest of a database in its grace period must record.
    pub fn get_deletion(&self, id: DatabaseId) -> Option<RecoverableDeletion> {
        self.state.deleted.get_record(id).map(|record| record.deletion.clone())
    }

    /// Raises the counters of a rebuilt `manifest` to those of the last rename and token revocation.
    /// If that revocation may be lost too, it revokes every token, and returns true.
    pub fn raise_counters(&self, manifest: &mut Manifest, floors: CounterFloors) -> bool {
        if let Some(record) = self.state.databases.get(&manifest.database_id) {
            let (counters, settings) = (record.counters, &mut manifest.settings);
            settings.name_version = settings.name_version.max(counters.name_version);
            settings.token_generation = settings.token_generation.max(counters.token_generation);
        }
        let may_be_outdated = !(self.is_complete && self.is_head_current);
        if may_be_outdated {
            let generation = &mut manifest.settings.token_generation;
            *generation = floors.token_generation.max(*generation);
        }
        may_be_outdated
    }

    /// Returns whether no later release than 0.1.0 has been required. Such a catalog may have no backup.
    pub fn is_at_level_1(&self) -> bool {
        self.state.required_level == FormatLevel::V1
    }

    pub fn has_log_ended(&self, log_id: LogId) -> bool {
        self.state.has_log_ended(log_id)
    }

    /// Returns the logs that must have a header.
    pub fn list_logs(&self) -> BTreeSet<LogId> {
        let CatalogState { servers, retired_logs, trimmed_logs, .. } = &self.state;
        let ended_logs = retired_logs.iter().chain(trimmed_logs).copied();
        servers.values().map(|server| server.log_id).chain(ended_logs).collect()
    }

    /// Returns the keys of the objects that [`Self::store`] replaces or makes obsolete.
    pub fn list_replaced_keys(&self) -> Vec<String> {
        self.chunk_keys.iter().cloned().chain([HEAD_KEY.to_owned()]).collect()
    }

    /// Makes the catalog in memory agree with `manifests`. Returns `None` if it is intact.
    ///
    /// A server whose record is lost gets a new log id, which [`Self::list_logs`] then includes.
    pub fn rebuild(
        &mut self,
        manifests: &BTreeMap<DatabaseId, ManifestSummary>,
        floors: CounterFloors,
        mut generate_log_id: impl FnMut() -> LogId,
    ) -> Option<CatalogRepair> {
        let (damaged_key, reason) = self.damage.clone()?;
        let (deleted, live): (BTreeMap<_, _>, BTreeMap<_, _>) =
            manifests.iter().partition(|(_, manifest)| manifest.ownership == Ownership::Deleted);
        let is_complete =
            self.is_complete && live.keys().all(|&id| self.state.databases.contains_key(id));
        let may_be_outdated = !(is_complete && self.is_head_current);

        let old_state = std::mem::take(&mut self.state);
        for change in old_state.iter_snapshot() {
            match change {
                Change::PutDatabase(record) if deleted.contains_key(&record.id) => {
                    if deleted[&record.id].deletion.is_none() {
                        self.state.apply(Change::RemoveDatabase(record.id));
                    }
                }
                Change::PutDatabase(record) => _ = self.known_records.insert(record.id, record),
                // Its revocation may be lost.
                Change::PutPrefixToken(mut token) => {
                    token.is_revoking |= may_be_outdated;
                    self.state.apply(Change::PutPrefixToken(token));
                }
                Change::RemoveDatabase(id) if !deleted.contains_key(&id) => {}
                change => self.state.apply(change),
            }
        }
        for (&&id, ManifestSummary { page_size, deletion, .. }) in &deleted {
            match deletion.clone() {
                Some(deletion) if !self.state.pending_purges.contains(&id) => {
                    let record = DeletedRecord { id, page_size: *page_size, deletion };
                    self.state.apply(Change::PutDeletedDatabase(Arc::new(record)));
                }
                None if self.state.deleted.get_record(id).is_some() => {
                    self.state.apply(Change::RemoveDatabase(id))
                }
                _ => {}
            }
        }
        self.state.apply(Change::RequireFormatLevel(self.reader.bucket.get_format_level()));
        // The last version is lost, or was counted in memory.
        if !is_complete || old_state.required_level < FormatLevel::V3 {
            self.state.default_retention_version =
                old_state.default_retention_version.max(floors.retention_version);
        }

        let listed_ids = old_state.databases.keys().filter(|id| !deleted.contains_key(id));
        let ids: BTreeSet<_> = listed_ids.chain(live.keys().copied()).copied().collect();
        let mut names = self.list_current_names(&ids, manifests, may_be_outdated);
        let (mut renamed_databases, mut importing_ids) = (Vec::new(), Vec::new());
        for id in ids {
            let manifest = live.get(&id);
            let owner = manifest.and_then(|manifest| manifest.ownership.get_server()).cloned();
            let owner = owner.unwrap_or_else(create_placeholder_server);
            let known_record = self.known_records.get(&id);
            let mut record = match known_record {
                Some(record) => DatabaseRecord::clone(record),
                None => {
                    let (name, page_size) = (create_recovered_name(id), manifests[&id].page_size);
                    DatabaseRecord::new(id, name, page_size, owner.id.clone())
                }
            };
            let counters = &mut record.counters;
            counters.name_version =
                counters.name_version.max(manifest.map_or(0, |it| it.name_version));
            let token_generation = (manifest.and_then(|it| it.token_generation))
                .or(may_be_outdated.then_some(floors.token_generation));
            counters.token_generation =
                counters.token_generation.max(token_generation.unwrap_or(0));
            record.name = names.remove(&id).unwrap_or_else(|| {
                renamed_databases.push((id, known_record.map(|record| record.name.clone())));
                record.is_protected = true;
                create_recovered_name(id)
            });
            if record.is_importing && may_be_outdated {
                // The controller deletes an idle import that is not protected.
                record.is_protected = true;
                record.is_importing = !manifest.is_some_and(|manifest| manifest.is_restored);
                importing_ids.extend(record.is_importing.then_some(id));
            }
            if !is_complete {
                // An outdated create would replace a lost manifest by an empty database.
                (record.operation, record.home_server) = (None, None);
                record.is_protected = true;
                record.server = owner.id.clone();
                self.add_server(owner, &mut generate_log_id);
            }
            self.state.apply(Change::PutDatabase(Arc::new(record)));
        }
        let tokens = self.state.prefix_tokens.values().filter(|token| token.is_revoking);
        let revoking_token_ids = tokens.map(|token| token.id).collect();
        Some(CatalogRepair {
            damaged_key,
            reason,
            is_complete,
            renamed_databases,
            importing_ids,
            revoking_token_ids,
        })
    }

    /// Returns the known names of `ids`, except those that may belong to another database by now.
    fn list_current_names(
        &self,
        ids: &BTreeSet<DatabaseId>,
        manifests: &BTreeMap<DatabaseId, ManifestSummary>,
        may_be_outdated: bool,
    ) -> BTreeMap<DatabaseId, DatabaseName> {
        let mut ids_by_name = BTreeMap::<_, Vec<_>>::new();
        for record in ids.iter().filter_map(|id| self.known_records.get(id)) {
            // The manifest's version rises before each rename, also before one that fails.
            let name_version = manifests.get(&record.id).map_or(0, |it| it.name_version);
            if !may_be_outdated || name_version <= record.counters.name_version {
                ids_by_name.entry(&record.name).or_default().push(record.id);
            }
        }
        let unique_names = ids_by_name.into_iter().filter(|(_, ids)| ids.len() == 1);
        unique_names.map(|(name, ids)| (ids[0], name.clone())).collect()
    }

    fn add_server(&mut self, server: ServerAddress, generate_log_id: impl FnOnce() -> LogId) {
        if !self.state.servers.contains_key(&server.id) {
            self.state.apply(Change::PutServer(ServerRecord {
                id: server.id,
                address: server.address,
                log_id: generate_log_id(),
                process_state: ProcessState::Running,
                is_drained: false,
            }));
        }
    }

    /// Returns the highest term and the highest version of the head that any object shows.
    async fn find_last_term_and_version(&self) -> Result<(u64, u64), CatalogError> {
        let Head { mut term, mut version, .. } = self.base.clone().unwrap_or_default();
        let backups = self.reader.bucket.list(BACKUP_PREFIX).await?;
        for key in backups.iter().map(|object| &object.key).chain(&self.chunk_keys) {
            term = term.max(ChunkName::parse(key).map_or(0, |name| name.term));
            version = version.max(parse_backup_version(key).unwrap_or(0));
        }
        Ok((term, version))
    }

    /// Stores the rebuilt catalog in new chunks. Fails if the head has changed since it was loaded.
    ///
    /// `time` is a floor for the version, since a recovery of an earlier release has recorded no bound.
    pub async fn store(&self, time: Timestamp) -> Result<(), CatalogError> {
        let (last_term, last_version) = self.find_last_term_and_version().await?;
        let bucket = &self.reader.bucket;
        let last_version =
            last_version.max(RecoveryBound::CatalogVersion.read_value(bucket).await?);
        let (term, version) = (last_term + 1, (last_version + VERSION_INCREMENT).max(time.0));
        RecoveryBound::CatalogVersion.record_value(bucket, version).await?;
        let cluster_id = self.reader.cluster_id;
        let required_level = self.state.required_level;
        let mut head =
            Head { cluster_id: Some(cluster_id), term, version, required_level, ..Head::default() };
        let changes: Vec<_> = self.state.iter_snapshot().collect();
        for (reference, content) in
            encode_chunks(cluster_id, required_level, ChunkName { term, sequence: 0 }, &changes)
        {
            bucket.put(&reference.name.get_key(), content).await?;
            head.chunks.push(reference);
        }
        let content = head.encode();
        let outcome = match &self.head_object {
            Some(object) => bucket.replace(HEAD_KEY, &object.version, content).await?,
            None => bucket.create(HEAD_KEY, content).await?,
        };
        match outcome {
            WriteOutcome::Written(_) => Ok(()),
            WriteOutcome::Conflict(_) => Err(CatalogError::Superseded),
        }
    }
}

/// Hosts the databases whose manifest names no server, until it is failed over.
fn create_placeholder_server() -> ServerAddress {
    let id = "recovery-placeholder".parse().expect("the id is valid");
    ServerAddress { id, address: String::new() }
}

fn create_recovered_name(id: DatabaseId) -> DatabaseName {
    format!("recovered-{id}").parse().expect("the name is valid")
}
