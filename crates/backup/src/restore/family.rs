//! Restores a database together with its branches, so that they share their layers again.
//!
//! The shared layers go to a temporary *origin* database, of which all members become branches. Once
//! it is purged, the cluster deletes each of its layers with the last reference, as for any parent.

use std::{collections::BTreeMap, iter::successors, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt};
use pagestore_client::{DatabaseInfo, DatabaseState, DatabaseUpdate, RestoredSettings};
use pagestore_manifest::{
    LayerCatalog, LayerDescriptor, LayerEdit, LayerList, LayerOrigin, Manifest, ManifestSettings,
    Ownership, RESTORED_GENERATION, generate_first_epoch, may_precede_restore,
    read_existing_manifest, record_epoch_bound,
};
use pagestore_types::{
    ApiError, BranchPoint, DatabaseId, DatabaseName, WriterEpochStart, envelope::StoredFormat,
};
use tokio::time::timeout;

use super::target::{FileSet, Restorer, UploadedLayers, create_object_name};
use crate::{BackedUpDatabase, index::DatabaseEntry};

const LAYER_LIST_LENGTH: usize = 256;
/// It follows a failure, which may be an outage of the controller.
const PUBLICATION_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

type Outcome = (DatabaseName, Result<RestoredDatabase, ApiError>);

pub(super) struct RestoredDatabase {
    pub database: BackedUpDatabase,
    /// An earlier call had published it.
    pub was_published: bool,
}

struct Member {
    entry: DatabaseEntry,
    target: DatabaseInfo,
}

#[derive(Default)]
struct Family {
    /// The new id for each id in the backup.
    new_ids: BTreeMap<DatabaseId, DatabaseId>,
    origin_id: Option<DatabaseId>,
    shared_layers: UploadedLayers,
}

impl Restorer {
    pub async fn restore_family(self: Arc<Self>, entries: Vec<DatabaseEntry>) -> Vec<Outcome> {
        let shared_files = list_shared_files(&entries);
        let mut targets = self.job.run_tasks(entries, |entry| {
            let restorer = self.clone();
            async move { (restorer.create_member_target(&entry).await, entry) }
        });
        let (mut members, mut restored_databases, mut outcomes) =
            (Vec::new(), Vec::new(), Vec::new());
        while let Some((result, entry)) = targets.next().await {
            match result {
                Ok(target) => {
                    restored_databases.push(RestoredDatabase {
                        database: BackedUpDatabase { id: target.id, ..entry.database.clone() },
                        was_published: target.state != DatabaseState::Importing,
                    });
                    members.push(Member { entry, target });
                }
                Err(error) => outcomes.push((entry.database.name, Err(error))),
            }
        }
        let errors = self.restore_members(members, shared_files).await;
        for restored in restored_databases {
            let database = &restored.database;
            let mut error = errors.as_ref().map_or_else(Some, |errors| errors.get(&database.id));
            // A concurrent call may have finished it, and purged the origin that this one was using.
            if error.is_some() && self.is_published(database.id).await {
                error = None;
            }
            outcomes.push((database.name.clone(), error.cloned().map_or(Ok(restored), Err)));
        }
        outcomes
    }

    fn select_settings(&self, source: &Manifest) -> RestoredSettings {
        let retention_s = source.settings.retention_s.filter(|_| !self.keeps_history);
        RestoredSettings { retention_s, limits: source.settings.limits }
    }

    /// Returns whether each setting of the empty `import` is that of the backup, or the result of a call. In
    /// one that did not start with the backup's settings, a difference may also be a cluster default.
    fn has_known_settings(&self, member: &Member, import: &Manifest) -> bool {
        let settings = RestoredSettings {
            retention_s: import.settings.retention_s,
            limits: import.settings.limits,
        };
        import.settings.is_restored || settings == self.select_settings(&member.entry.manifest)
    }

    async fn create_member_target(&self, entry: &DatabaseEntry) -> Result<DatabaseInfo, ApiError> {
        let BackedUpDatabase { name, id, .. } = &entry.database;
        let (source, page_size) = (format!("database {id}"), entry.manifest.page_size);
        let settings = Some(self.select_settings(&entry.manifest));
        if !self.keeps_history || entry.manifest.settings.retention_s.is_none() {
            return self.create_target(name, &source, page_size, settings).await;
        }
        // A call with the other option must not take this result for its own.
        let result = self
            .create_target(name, &format!("all history of {source}"), page_size, settings)
            .await;
        let conflict = format!("unfinished import of {source} in backup {}", self.backup_id);
        result.map_err(|error| match error.message.contains(&conflict) {
            true => ApiError::already_exists(format!(
                "database {name} exists as an unfinished import of a restore without keep_history, \
                 which a restore with keep_history cannot continue; turn off \
                 the protection of that import, delete it, and repeat this restore"
            )),
            false => error,
        })
    }

    async fn is_published(&self, id: DatabaseId) -> bool {
        let request = self.cluster.client.get_catalog_entry(id);
        timeout(PUBLICATION_CHECK_TIMEOUT, request).await.is_ok_and(|result| {
            result.is_ok_and(|info| {
                matches!(info.state, DatabaseState::Active | DatabaseState::Moving)
            })
        })
    }

    /// Returns the errors of single members by their new ids, or an error that concerns all.
    async fn restore_members(
        self: &Arc<Self>,
        mut members: Vec<Member>,
        shared_files: FileSet,
    ) -> Result<BTreeMap<DatabaseId, ApiError>, ApiError> {
        let new_ids = members.iter().map(|member| (member.entry.database.id, member.target.id));
        let mut family = Family { new_ids: new_ids.collect(), ..Family::default() };
        let published_ancestors = list_published_ancestors(&members);
        members.retain(|member| member.target.state == DatabaseState::Importing);
        // The origin also lets the purge of a member find its branches.
        let needs_origin = !shared_files.is_empty() || family.new_ids.len() > 1;
        if let Some(member) = members.first().filter(|_| needs_origin) {
            let member_ids = family.new_ids.values().copied().collect();
            let origin_id =
                self.create_origin(&member_ids, &shared_files, member.target.page_size).await?;
            // They wait for each other, and the controller deletes idle imports that are unprotected.
            let ids = members.iter().map(|member| member.target.id).chain([origin_id]).collect();
            self.job
                .run_tasks(ids, |id| self.clone().set_protection(id, true))
                .try_collect::<()>()
                .await?;
            family.origin_id = Some(origin_id);
            family.shared_layers = self.upload_layers(origin_id, shared_files, |_, _| true).await?;
        }
        for (ancestor, branch_ids) in published_ancestors.into_values() {
            // The origin of a member that was restored separately does not lead to these branches.
            if self.read_live_manifest(ancestor.id).await?.manifest.origin_id != family.origin_id {
                let database = self.cluster.client.open_database_from_info(ancestor);
                let add_id = |id| {
                    let database = database.clone();
                    async move { database.add_branch_id(id).await }
                };
                self.job.run_tasks(branch_ids, add_id).try_collect::<()>().await?;
            }
        }
        let family = Arc::new(family);
        let mut results = self.job.run_tasks(members, |member| {
            let (restorer, family) = (self.clone(), family.clone());
            async move {
                tokio::select! {
                    biased;
                    result = restorer.restore_member(&member, &family) => (result, member.target.id),
                    never = restorer.renew_import(member.target.id) => match never {},
                }
            }
        });
        let mut errors = BTreeMap::new();
        while let Some((result, id)) = results.next().await {
            errors.extend(result.err().map(|error| (id, error)));
        }
        Ok(errors)
    }

    async fn restore_member(&self, member: &Member, family: &Family) -> Result<(), ApiError> {
        let Member { entry, target } = member;
        let mut restored = None;
        let is_replaceable = |import: &Manifest| {
            may_precede_restore(import) && self.has_known_settings(member, import)
        };
        if is_replaceable(&self.read_live_manifest(target.id).await?.manifest) {
            restored = Some(self.upload_member(member, family).await?);
            if let Some(origin_id) = family.origin_id {
                self.read_live_manifest(origin_id).await?;
            }
        }
        let install_manifest = |manifest: &mut Manifest| {
            if let Some(restored) = restored.as_ref().filter(|_| is_replaceable(manifest)) {
                *manifest = merge_manifests(restored, manifest);
            }
        };
        // It also stores the copy, which an earlier call may not have reached.
        self.update_manifest(target, install_manifest).await?;
        let mut defect = self.find_defect(member).await?;
        if defect.is_none() && restored.is_none() {
            let verified_origin_id =
                family.origin_id.filter(|_| family.shared_layers.values().all(Result::is_ok));
            let damaged_key = self.repair_layers(target.id, entry, verified_origin_id).await?;
            defect = damaged_key.map(|key| format!("needs the damaged or missing object {key}"));
        }
        if let Some(defect) = defect
            && self.cluster.client.get_database(target.id).await?.state == DatabaseState::Importing
        {
            return Err(ApiError::data_corrupt(format!(
                "the unfinished import with id {} {defect}; delete it, and restore it again",
                target.id
            )));
        }
        let is_protected = Some(entry.database.is_protected);
        let update = DatabaseUpdate {
            publish: true,
            if_restored: true,
            is_protected,
            ..DatabaseUpdate::default()
        };
        self.cluster.client.update_database(target.id, update).await.map(drop)
    }

    /// Returns why the manifest of `member` must not be published.
    async fn find_defect(&self, member: &Member) -> Result<Option<String>, ApiError> {
        let manifest = self.read_live_manifest(member.target.id).await?.manifest;
        let (lsn, expected_lsn) = (manifest.flushed.lsn, member.entry.database.lsn);
        if may_precede_restore(&manifest) && !self.has_known_settings(member, &manifest) {
            return Ok(Some(
                "did not start with the retention and limits of the backup, and has others".into(),
            ));
        }
        if manifest.owner.generation < RESTORED_GENERATION {
            return Ok(Some(format!(
                "has received commits up to LSN {lsn}, which a restore does not replace"
            )));
        }
        if manifest.flushed != member.entry.manifest.flushed {
            return Ok(Some(format!(
                "ends at LSN {lsn}, not with the backup's commit {expected_lsn}"
            )));
        }
        // A purge that has not seen this manifest deletes the layers that it lists.
        let Some(origin_id) = manifest.origin_id else { return Ok(None) };
        let origin = read_existing_manifest(&self.cluster.bucket, origin_id).await?.manifest;
        Ok((origin.owner.ownership == Ownership::Deleted)
            .then(|| format!("needs the layers of database {origin_id}, which was deleted")))
    }

    /// Uploads the layers and layer lists that only `member` has, and returns its manifest.
    async fn upload_member(&self, member: &Member, family: &Family) -> Result<Manifest, ApiError> {
        let (entry, id) = (&member.entry, member.target.id);
        let own_layers = self
            .upload_layers(id, entry.iter_files().collect(), |key, _| {
                !family.shared_layers.contains_key(key)
            })
            .await?;
        let mut edit = LayerEdit::default();
        for (key, file) in entry.iter_files() {
            let shared_layer = family.shared_layers.get(&key);
            let uploaded = shared_layer.unwrap_or_else(|| &own_layers[&key]).clone()?;
            let is_truncated = file.descriptor.is_truncated();
            edit.added.push(Arc::new(LayerDescriptor {
                name: uploaded.name,
                summary: uploaded.summary,
                byte_count: uploaded.byte_count,
                origin: shared_layer
                    .and(family.origin_id)
                    .map(|database_id| LayerOrigin { database_id, is_truncated }),
                ..LayerDescriptor::clone(&file.descriptor)
            }));
        }
        let mut manifest = self.create_member_manifest(member, family);
        let now = self.store.environment.get_wall_time();
        record_epoch_bound(&self.cluster.bucket, manifest.get_writer_epoch(), now).await?;
        // The content of a list depends on the origin, so its name does too.
        let name_seed = DatabaseId(id.0 ^ family.origin_id.map_or(0, |origin_id| origin_id.0));
        let mut sequence = edit.added.len();
        let lists = LayerCatalog::default().apply(&mut manifest, &edit, LAYER_LIST_LENGTH, || {
            sequence += 1;
            create_object_name(name_seed, sequence)
        });
        let upload_list = |list: Arc<LayerList>| {
            let bucket = self.cluster.bucket.clone();
            async move { bucket.put(&LayerList::get_key(id, list.name), list.encode()).await }
        };
        let list_keys = lists.iter().map(|list| LayerList::get_key(id, list.name)).collect();
        self.job.run_tasks(lists, upload_list).try_collect::<()>().await?;
        self.verify_uploads(id, list_keys).await?;
        Ok(manifest)
    }

    /// Returns the manifest of `member` without its layers.
    fn create_member_manifest(&self, member: &Member, family: &Family) -> Manifest {
        let (source, id, environment) =
            (&member.entry.manifest, member.target.id, &self.store.environment);
        let epoch = generate_first_epoch(
            source.get_writer_epoch(),
            environment.get_wall_time(),
            environment.generate_u64(),
        );
        let map_parent = |point: BranchPoint| BranchPoint {
            parent_id: *family.new_ids.get(&point.parent_id).unwrap_or(&point.parent_id),
            ..point
        };
        let RestoredSettings { retention_s, limits } = self.select_settings(source);
        let mut manifest = Manifest {
            format_level: self.cluster.bucket.get_format_level(),
            flushed: source.flushed,
            oldest_lsn: source.oldest_lsn,
            writer_epochs: vec![WriterEpochStart {
                epoch,
                start_lsn: source.flushed.lsn,
                token: source.select_first_token(id),
            }],
            branch_point: source.branch_point.map(map_parent),
            origin_id: family.origin_id,
            ..Manifest::new(id, source.page_size, retention_s, None)
        };
        (manifest.owner.generation, manifest.settings.limits) = (RESTORED_GENERATION, limits);
        manifest
    }
}

/// Returns each published member with the other members that descend from it, by its new id.
fn list_published_ancestors(
    members: &[Member],
) -> BTreeMap<DatabaseId, (DatabaseInfo, Vec<DatabaseId>)> {
    let is_importing = |member: &&Member| member.target.state == DatabaseState::Importing;
    let mut ancestors = BTreeMap::new();
    if members.iter().all(|it| is_importing(&it)) || !members.iter().any(|it| is_importing(&it)) {
        return ancestors;
    }
    let by_id = BTreeMap::from_iter(members.iter().map(|it| (it.entry.database.id, it)));
    let get_parent =
        |member: &&Member| by_id.get(&member.entry.manifest.branch_point?.parent_id).copied();
    for member in members {
        let mut chain = successors(get_parent(&member), get_parent).take(members.len());
        if let Some(Member { target, .. }) = chain.find(|it| !is_importing(it)) {
            let entry = ancestors.entry(target.id).or_insert_with(|| (target.clone(), Vec::new()));
            entry.1.push(member.target.id);
        }
    }
    ancestors
}

/// Returns `restored` with the changes that calls have made to the empty `import`.
fn merge_manifests(restored: &Manifest, import: &Manifest) -> Manifest {
    let mut manifest = Manifest {
        version: import.version,
        settings: ManifestSettings {
            growth_allowance: None,
            is_restored: false,
            ..import.settings
        },
        version_holds: import.version_holds.clone(),
        hold_token_generations: import.hold_token_generations.clone(),
        hold_signing_key_ids: import.hold_signing_key_ids.clone(),
        ..restored.clone()
    };
    manifest.owner.ownership = import.owner.ownership.clone();
    manifest.owner.former_owners.clone_from(&import.owner.former_owners);
    manifest.layers.may_have_orphans = import.layers.may_have_orphans;
    manifest.retain_holds(|hold| hold.lsn >= restored.oldest_lsn);
    let first_epoch = &mut manifest.writer_epochs[0].epoch;
    first_epoch.0 = first_epoch.0.max(import.get_writer_epoch().0 + 1);
    manifest
}

/// Returns the files that several members list, and the truncated ones, which only a branch can list.
fn list_shared_files(entries: &[DatabaseEntry]) -> FileSet {
    let mut listed_files = FileSet::new();
    let files = entries.iter().flat_map(DatabaseEntry::iter_files);
    files
        .filter(|(key, file)| {
            listed_files.insert(key.clone(), file.clone()).is_some()
                || file.descriptor.is_truncated()
        })
        .collect()
}
