//! Builds the replacement of a manifest that is lost, damaged or outdated.

use std::ops::RangeInclusive;

use pagestore_manifest::{LayerCatalog, Manifest, ObjectName, Ownership, read_manifest_copy};
use pagestore_types::{Generation, Lsn, ServerAddress};

use super::{DatabaseRecovery, Failure, find_copy_version, is_provisional};
use crate::{
    flush_chain::append_flushes,
    layer_selection::{Selection, select_layers},
};

/// Has an object for each database whose manifest was unusable while a log was damaged. A later
/// recovery needs it, because it finds the salvaged log intact.
const LOG_DAMAGE_PREFIX: &str = "log-damage/";

impl DatabaseRecovery<'_> {
    /// Returns a manifest, and the durable LSN that an attach of it reaches.
    pub(super) async fn rebuild_manifest(
        &self,
        current: Option<&Manifest>,
    ) -> Result<(Manifest, Lsn), Failure> {
        if current.is_some_and(|manifest| manifest.ownership == Ownership::Deleted) {
            return Err(Failure::Damage("the database is deleted".into()));
        }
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
        let branches = self.cluster.load_branch_index().await?;
        let empty = Manifest {
            origin_id: branches.get_origin_id(self.id),
            ..Manifest::new(self.id, page_size, None, None)
        };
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

        if let Some(current) = current.filter(|current| current.version >= manifest.version) {
            (manifest.name_version, manifest.settings, manifest.usage) =
                (current.name_version, current.settings, current.usage);
        }
        manifest.branch_ids.extend(branches.list_branch_ids(self.id));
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
        if let Some(origin_id) = empty.origin_id {
            return Err(Failure::Damage(format!(
                "the layers that it inherits from database {origin_id} are unknown"
            )));
        }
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
}
