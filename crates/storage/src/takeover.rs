//! The attach protocol: how this process becomes the owner of a database.
//!
//! Ownership changes in two ways only: the last owner released the manifest with everything
//! flushed, or its whole commit log is sealed and is replayed here. The manifest CAS at the end
//! decides between competing attaches, and any conflict starts the protocol again.

use std::sync::Arc;

use pagestore_commit_log::{Coverage, LogError, LogPayload, LogRecovery, LogState};
use pagestore_layers::{MemoryLayer, validate_descriptors};
use pagestore_manifest::{
    CasOutcome, LayerCatalog, LayerDescriptor, Manifest, ManifestError, Ownership, StoredManifest,
    get_layer_prefix, read_manifest, replace_manifest,
};
use pagestore_types::{ApiError, DatabaseId, LogId, ServerAddress};

use crate::{
    AttachMode, Attachment, Result,
    attachment::{CommittedManifest, get_coverage, record_writer_epoch},
    files::{FileMap, Layer, LayerStore, OutputOptions, RunWriter},
    node::{Node, Priority, Resources},
};

/// Attaches that lose this many races in a row fail with a retryable error.
const MAX_ATTEMPT_COUNT: usize = 8;
const MAX_FOREGROUND_REPLAY_BYTES: u64 = 1 << 20;

pub(crate) fn create_not_found_error(database_id: DatabaseId) -> ApiError {
    ApiError::database_not_found(format!("database {database_id} does not exist"))
}

pub(crate) fn create_not_owner_error(
    database_id: DatabaseId,
    owner: Option<ServerAddress>,
) -> ApiError {
    ApiError::unavailable(format!("database {database_id} is not on this server")).with_owner(owner)
}

fn create_log_error(error: LogError) -> ApiError {
    ApiError::unavailable(format!("cannot read the previous owner's commit log: {error}"))
}

/// Why one attempt did not attach.
enum AttemptError {
    /// Another process wrote the manifest.
    Conflict,
    /// Something that the manifest refers to is missing or damaged. A later owner may have
    /// removed it, so it is corruption only if the manifest is unchanged.
    Suspect(String),
    Failed(ApiError),
}

impl From<ApiError> for AttemptError {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
    }
}

impl From<ManifestError> for AttemptError {
    fn from(error: ManifestError) -> Self {
        match error {
            ManifestError::MissingLayerList { .. } => Self::Suspect(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}

pub(crate) struct Takeover {
    pub node: Arc<Node>,
    pub resources: Arc<Resources>,
    pub recovery: LogRecovery,
    pub server: ServerAddress,
}

impl Takeover {
    /// Reads the manifest of a database that is not attached here.
    pub async fn read_live_manifest(&self, database_id: DatabaseId) -> Result<StoredManifest> {
        let bucket = self.resources.get_bucket(Priority::Foreground);
        let stored = read_manifest(bucket, database_id).await?;
        let stored = stored.ok_or_else(|| create_not_found_error(database_id))?;
        let manifest = &stored.manifest;
        // An earlier attachment here may have ended without knowing the outcome of its last CAS.
        let log = &self.node.log;
        match manifest.ownership {
            Ownership::Owned { log_id, .. } if log_id == log.get_id() => {
                log.mark_covered(database_id, manifest.generation, get_coverage(manifest));
            }
            _ => log.mark_covered(database_id, manifest.generation, Coverage::All),
        }
        match manifest.ownership {
            Ownership::Deleted => Err(create_not_found_error(database_id)),
            _ => Ok(stored),
        }
    }

    /// Attaches a database. Any earlier attachment of it in this process must have shut down.
    pub async fn attach(
        &self,
        database_id: DatabaseId,
        mode: AttachMode,
    ) -> Result<Arc<Attachment>> {
        let mut suspicion = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let stored = self.read_live_manifest(database_id).await?;
            let manifest = &stored.manifest;
            let named_server = manifest.ownership.get_server();
            if mode == AttachMode::OnDemand && named_server.is_none_or(|s| s.id != self.server.id) {
                return Err(create_not_owner_error(database_id, named_server.cloned()));
            }
            let (node, resources) = (self.node.clone(), self.resources.clone());
            let generation = manifest.generation.next();
            let store =
                LayerStore::new(node, resources, database_id, generation, manifest.page_size);
            let error = match self.try_attach(&store, &stored).await {
                Ok(attachment) => return Ok(attachment),
                Err(error) => error,
            };
            store.close().await;
            store.dispose_of_directory(true).await;
            match error {
                AttemptError::Conflict => {}
                AttemptError::Failed(error) => return Err(error),
                AttemptError::Suspect(problem) => {
                    if suspicion.replace(manifest.version) == Some(manifest.version) {
                        let message = format!("cannot attach database {database_id}: {problem}");
                        return Err(ApiError::data_corrupt(message));
                    }
                }
            }
        }
        Err(ApiError::unavailable(format!("the manifest of database {database_id} keeps changing")))
    }

    async fn try_attach(
        &self,
        store: &Arc<LayerStore>,
        current: &StoredManifest,
    ) -> Result<Arc<Attachment>, AttemptError> {
        let bucket = self.resources.get_bucket(Priority::Foreground);
        let previous = &current.manifest;
        let load_catalog = async { Ok(LayerCatalog::load(bucket, previous).await?) };
        let (catalog, entries) =
            tokio::try_join!(biased; load_catalog, self.read_log_entries(previous))?;
        validate_descriptors(previous, catalog.iter_layers(previous).map(Arc::as_ref))
            .map_err(|error| AttemptError::Suspect(error.to_string()))?;
        let layers: Vec<_> = catalog
            .iter_layers(previous)
            .map(|d| Layer::new(store, LayerDescriptor::clone(d), true))
            .collect();
        let mut map = FileMap::new(previous.page_size, previous.flushed, previous.oldest_lsn);
        map.insert_files(layers.iter().cloned());
        store.adopt_spare_directory(&layers).await;

        let mut manifest = previous.clone();
        manifest.generation = store.generation;
        manifest.ownership =
            Ownership::Owned { server: self.server.clone(), log_id: self.node.log.get_id() };
        manifest.may_have_orphans |= matches!(previous.ownership, Ownership::Owned { .. });
        self.replay_entries(store, &mut manifest, &mut map, entries).await?;

        store.reach_failpoint("attach.before_manifest").await?;
        let replayed_layers = manifest.layers[previous.layers.len()..].to_vec();
        let stored = match replace_manifest(bucket, current, manifest).await? {
            CasOutcome::Written(stored) => stored,
            CasOutcome::Conflict(winner) => {
                // This CAS can no longer land. Had it landed, its layers would stay in the manifest until a
                // later generation. A winner that is a late release does not know of them, so no sweep will.
                let is_unlisted = |layer| !winner.manifest.layers.contains(layer);
                if winner.manifest.generation <= store.generation
                    && replayed_layers.first().is_some_and(is_unlisted)
                {
                    let prefix = get_layer_prefix(store.database_id);
                    let keys =
                        replayed_layers.iter().map(|layer| prefix.clone() + &layer.get_file_name());
                    bucket.delete(&keys.collect::<Vec<_>>()).await.map_err(ApiError::from)?;
                }
                return Err(AttemptError::Conflict);
            }
        };
        self.node.log.mark_covered(store.database_id, previous.generation, Coverage::All);
        self.node.counters.attaches.add(1);
        if stored.manifest.may_have_orphans {
            store.schedule_orphan_sweep();
        }
        Ok(Attachment::new(store.clone(), CommittedManifest { stored, catalog }, map))
    }

    /// Seals `log_id` if it belongs to an earlier process of this server. Whether the log of
    /// another server may be sealed is the controller's decision.
    async fn seal_earlier_log(&self, owner: &ServerAddress, log_id: LogId) -> Result<(), LogError> {
        if owner.id == self.server.id {
            // If it is this process that has been replaced, it must not fence its replacement.
            self.node.log.confirm_ownership().await?;
            self.recovery.seal(log_id).await?;
        }
        Ok(())
    }

    /// Succeeds if `owner` can acknowledge no more commits of a database that is not attached here.
    pub async fn ensure_owner_stopped(
        &self,
        database_id: DatabaseId,
        owner: ServerAddress,
        log_id: LogId,
    ) -> Result<()> {
        let is_stopped = async {
            self.seal_earlier_log(&owner, log_id).await?;
            let header = self.recovery.get_header(log_id).await?;
            Ok(matches!(header.state, LogState::Sealed { .. }))
        };
        if log_id == self.node.log.get_id() || is_stopped.await.map_err(create_log_error)? {
            return Ok(());
        }
        Err(create_not_owner_error(database_id, Some(owner)))
    }

    /// Returns the log entries that the layers of `manifest` lack.
    async fn read_log_entries(&self, manifest: &Manifest) -> Result<Vec<LogPayload>, AttemptError> {
        let &Manifest { database_id, generation, flushed, .. } = manifest;
        let Ownership::Owned { server, log_id } = &manifest.ownership else {
            return Ok(Vec::new());
        };
        let read_entries = async {
            if *log_id == self.node.log.get_id() {
                return self.node.log.read_own_entries(database_id, generation).await;
            }
            self.seal_earlier_log(server, *log_id).await?;
            self.recovery.read_entries(*log_id, database_id, generation, flushed.lsn).await
        };
        read_entries.await.map_err(|error| match error {
            LogError::NotSealed { .. } => {
                create_not_owner_error(database_id, Some(server.clone())).into()
            }
            LogError::Changed { .. } => AttemptError::Conflict,
            LogError::Corrupt { .. } => AttemptError::Suspect(error.to_string()),
            _ => create_log_error(error).into(),
        })
    }

    /// Uploads the commits of `entries` as layers, and adds them to `manifest` and `map`.
    async fn replay_entries(
        &self,
        store: &Arc<LayerStore>,
        manifest: &mut Manifest,
        map: &mut FileMap,
        entries: Vec<LogPayload>,
    ) -> Result<(), AttemptError> {
        let layer = Arc::new(MemoryLayer::new(self.node.allocate_id(), map.page_size, map.flushed));
        let (mut end_lsn, now) = (map.flushed.lsn, self.node.environment.get_wall_time());
        for entry in entries {
            match entry {
                LogPayload::WriterEpoch(start) => {
                    record_writer_epoch(&mut manifest.writer_epochs, start)
                }
                LogPayload::Commit { commit, .. } if commit.lsn <= map.flushed.lsn => {}
                LogPayload::Commit { commit, time } => {
                    if commit.previous_lsn != end_lsn {
                        let problem = format!(
                            "the log has no commit from lsn {end_lsn} to {}",
                            commit.previous_lsn
                        );
                        return Err(AttemptError::Suspect(problem));
                    }
                    commit
                        .validate(map.page_size)
                        .map_err(|error| AttemptError::Suspect(error.message))?;
                    layer.append(&commit, time, now);
                    end_lsn = commit.lsn;
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        if end_lsn == map.flushed.lsn {
            return Ok(());
        }

        let content = layer.get_frozen_content();
        manifest.flushed = content.get_last_commit();
        let priority = match content.get_byte_count() {
            ..=MAX_FOREGROUND_REPLAY_BYTES => Priority::Foreground,
            _ => Priority::Background,
        };
        let options = OutputOptions {
            scope: store.scope.clone(),
            priority,
            is_urgent: true,
            is_cached: true,
        };
        let (task_store, mut replayed_map) = (store.clone(), map.clone());
        replayed_map.memory_layers.push(layer);
        let flush = async move {
            RunWriter::write_memory_layers(&task_store, options, &replayed_map, &[content]).await
        };
        let layers = store.run_task(&store.scope, priority, "recovery flush", flush).await?;
        for layer in &layers {
            layer.set_listed(true);
            manifest.layers.push(Arc::new(layer.descriptor.clone()));
        }
        map.insert_files(layers);
        map.set_flushed(manifest.flushed);
        Ok(())
    }
}
