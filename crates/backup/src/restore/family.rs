//! Restores a database together with its branches, so that they share their layers again.
//!
//! The shared layers go to a temporary *origin* database, of which all members become branches. Once
//! it is purged, the cluster deletes each of its layers with the last reference, as for any parent.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt};
use pagestore_client::{DatabaseInfo, DatabaseState, DatabaseUpdate};
use pagestore_manifest::{
    LayerCatalog, LayerDescriptor, LayerEdit, LayerList, LayerOrigin, Manifest,
    RESTORED_GENERATION, generate_first_epoch,
};
use pagestore_types::{
    ApiError, BranchPoint, DatabaseId, DatabaseName, WriterEpochStart, WriterToken,
    envelope::StoredFormat,
};

use super::target::{FileSet, Restorer, UploadedLayers, create_object_name};
use crate::{BackedUpDatabase, index::DatabaseEntry};

const LAYER_LIST_LENGTH: usize = 256;

type Outcome = (DatabaseName, Result<BackedUpDatabase, ApiError>);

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
        let (shared_files, origin_name) =
            (list_shared_files(&entries), self.derive_origin_name(&entries));
        let mut targets = self.job.run_tasks(entries, |entry| {
            let restorer = self.clone();
            async move {
                let BackedUpDatabase { name, id, .. } = &entry.database;
                let source = format!("database {id}");
                (restorer.create_target(name, &source, entry.manifest.page_size).await, entry)
            }
        });
        let (mut members, mut restored_databases, mut outcomes) =
            (Vec::new(), Vec::new(), Vec::new());
        while let Some((result, entry)) = targets.next().await {
            match result {
                Ok(target) => {
                    restored_databases
                        .push(BackedUpDatabase { id: target.id, ..entry.database.clone() });
                    members.push(Member { entry, target });
                }
                Err(error) => outcomes.push((entry.database.name, Err(error))),
            }
        }
        let errors = self.restore_members(members, shared_files, &origin_name).await;
        outcomes.extend(restored_databases.into_iter().map(|database| {
            let error = errors.as_ref().map_or_else(Some, |errors| errors.get(&database.id));
            (database.name.clone(), error.cloned().map_or(Ok(database), Err))
        }));
        outcomes
    }

    /// A repeated restore derives the same name, and so resumes.
    fn derive_origin_name(&self, entries: &[DatabaseEntry]) -> DatabaseName {
        let names: Vec<_> = entries
            .iter()
            .map(|entry| format!("{} {}", entry.database.id, entry.database.name))
            .collect();
        let hash = blake3::hash(format!("{} {}", self.backup_id, names.join(" ")).as_bytes());
        format!("shared-layers-{:.16}", hash.to_hex().as_str()).parse().expect("the name is valid")
    }

    /// Returns the errors of single members by their new ids, or an error that concerns all.
    async fn restore_members(
        self: &Arc<Self>,
        mut members: Vec<Member>,
        shared_files: FileSet,
        origin_name: &DatabaseName,
    ) -> Result<BTreeMap<DatabaseId, ApiError>, ApiError> {
        let new_ids = members.iter().map(|member| (member.entry.database.id, member.target.id));
        let mut family = Family { new_ids: new_ids.collect(), ..Family::default() };
        let page_size = members.first().map(|member| member.target.page_size);
        members.retain(|member| member.target.state == DatabaseState::Importing);
        if let Some(page_size) = page_size.filter(|_| !shared_files.is_empty()) {
            // Even if all members are restored, an interrupted call may have left it.
            let origin = self.create_target(origin_name, "shared layers", page_size).await?;
            family.origin_id = Some(origin.id);
            if !members.is_empty() {
                // They wait for each other, and the controller deletes idle imports that are unprotected.
                let ids =
                    members.iter().map(|member| member.target.id).chain([origin.id]).collect();
                self.job
                    .run_tasks(ids, |id| self.clone().set_protection(id, true))
                    .try_collect::<()>()
                    .await?;
                self.update_manifest(&origin, |manifest| {
                    manifest.branch_ids.extend(family.new_ids.values())
                })
                .await?;
                family.shared_layers =
                    self.upload_layers(origin.id, shared_files, &UploadedLayers::new()).await?;
            }
        }
        let family = Arc::new(family);
        let mut results = self.job.run_tasks(members, |member| {
            let (restorer, family) = (self.clone(), family.clone());
            async move { (restorer.restore_member(&member, &family).await, member.target.id) }
        });
        let mut errors = BTreeMap::new();
        while let Some((result, id)) = results.next().await {
            errors.extend(result.err().map(|error| (id, error)));
        }
        if let Some(origin_id) = family.origin_id.filter(|_| errors.is_empty()) {
            self.clone().set_protection(origin_id, false).await?;
            self.cluster.client.purge_database(origin_id).await?;
        }
        Ok(errors)
    }

    async fn set_protection(
        self: Arc<Self>,
        id: DatabaseId,
        is_protected: bool,
    ) -> Result<(), ApiError> {
        let update =
            DatabaseUpdate { is_protected: Some(is_protected), ..DatabaseUpdate::default() };
        self.cluster.client.update_database(id, update).await.map(drop)
    }

    async fn restore_member(&self, member: &Member, family: &Family) -> Result<(), ApiError> {
        let Member { entry, target } = member;
        if self.read_live_manifest(target.id).await?.manifest.generation < RESTORED_GENERATION {
            let restored = self.upload_member(member, family).await?;
            if let Some(origin_id) = family.origin_id {
                self.read_live_manifest(origin_id).await?;
            }
            let install_manifest = |manifest: &mut Manifest| {
                if manifest.generation < RESTORED_GENERATION {
                    let (version, ownership) = (manifest.version, manifest.ownership.clone());
                    *manifest = Manifest { version, ownership, ..restored.clone() };
                }
            };
            self.update_manifest(target, install_manifest).await?;
        }
        let is_protected = Some(entry.database.is_protected);
        let update = DatabaseUpdate { publish: true, is_protected, ..DatabaseUpdate::default() };
        self.cluster.client.update_database(target.id, update).await.map(drop)
    }

    /// Uploads the layers and layer lists that only `member` has, and returns its manifest.
    async fn upload_member(&self, member: &Member, family: &Family) -> Result<Manifest, ApiError> {
        let (entry, id) = (&member.entry, member.target.id);
        let own_layers =
            self.upload_layers(id, entry.iter_files().collect(), &family.shared_layers).await?;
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
        let mut sequence = edit.added.len();
        let lists = LayerCatalog::default().apply(&mut manifest, &edit, LAYER_LIST_LENGTH, || {
            sequence += 1;
            create_object_name(id, sequence)
        });
        let upload_list = |list: Arc<LayerList>| {
            let bucket = self.cluster.bucket.clone();
            async move { bucket.put(&LayerList::get_key(id, list.name), list.encode()).await }
        };
        self.job.run_tasks(lists, upload_list).try_collect::<()>().await?;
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
        let mut manifest = Manifest {
            generation: RESTORED_GENERATION,
            flushed: source.flushed,
            oldest_lsn: source.oldest_lsn,
            writer_epochs: vec![WriterEpochStart {
                epoch,
                start_lsn: source.flushed.lsn,
                token: WriterToken(id.0),
            }],
            branch_point: source.branch_point.map(map_parent),
            origin_id: family.origin_id,
            ..Manifest::new(id, source.page_size, source.retention_s, None)
        };
        manifest.settings.limits = source.settings.limits;
        manifest
    }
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
