//! Builds the replacement of a manifest that is lost, damaged or outdated.

use std::{collections::BTreeMap, ops::RangeInclusive};

use pagestore_manifest::{
    LayerCatalog, LayerSet, LogStream, Manifest, ObjectName, Ownership, RESTORED_GENERATION,
    compute_epoch_bound, may_precede_restore, read_manifest_copy,
};
use pagestore_types::{Generation, Lsn, PageSize, ServerAddress, WriterEpoch};

use super::{
    DatabaseRecovery, Failure, find_copy_version, is_provisional, is_restored, is_superseded,
    log_chain::LogChain,
    stream_selection::{check_commit_times, create_ambiguity_failure},
};
use crate::{
    RecoveryError,
    flush_chain::append_flushes,
    image_base::rebuild_from_images,
    layer_selection::{Selection, StoredLayer, select_layers},
};

/// Has an object for each database whose manifest was unusable while a log was damaged. A later
/// recovery needs it, because it finds the salvaged log intact.
const LOG_DAMAGE_PREFIX: &str = "log-damage/";

pub(super) struct RebuiltManifest {
    /// It has no writer epoch.
    pub manifest: Manifest,
    /// The durable LSN that an attach of it reaches.
    pub last_lsn: Lsn,
    /// The highest epoch that the remaining objects account for.
    pub known_epoch: WriterEpoch,
    /// The retention and its version are provably the last ones.
    pub has_current_retention: bool,
}

impl DatabaseRecovery<'_> {
    /// Returns whether the database's own objects are provably its whole history.
    pub async fn is_independent(&self) -> Result<bool, RecoveryError> {
        match self.rebuild_manifest(None).await {
            Ok(rebuilt) => Ok(rebuilt.manifest.origin_id.is_none()),
            Err(failure) => failure.into_damage().map(|_| false),
        }
    }

    pub(super) async fn rebuild_manifest(
        &self,
        current: Option<&Manifest>,
    ) -> Result<RebuiltManifest, Failure> {
        if current.is_some_and(|manifest| manifest.owner.ownership == Ownership::Deleted) {
            return Err(Failure::Damage("the database is deleted".into()));
        }
        let objects = self.list_objects().await?;
        let (copy_version, branches) = (find_copy_version(&objects), self.branches);
        let copy = match copy_version {
            Some(version) => match read_manifest_copy(&self.cluster.bucket, self.id, version).await
            {
                Ok(copy) => copy,
                Err(error) => Failure::from(error).into_damage().map(|_| None)?,
            },
            None => None,
        };
        let has_current_retention = copy.as_ref().is_some_and(|copy| copy.has_current_retention);
        let copy = copy.map(|copy| copy.manifest);
        // The latest readable version.
        let latest = copy.iter().chain(current).max_by_key(|manifest| manifest.version);
        let page_size = latest.map(|manifest| manifest.page_size);
        let page_size = page_size.or(self.catalog.get_page_size(self.id)).ok_or_else(|| {
            Failure::Damage("the catalog does not list the database, so it may be deleted".into())
        })?;
        if self.logs.has_damage() {
            self.cluster.bucket.put(&self.get_log_damage_key(), "damaged").await?;
        }
        let chain =
            self.select_log_chain(&objects, copy.as_ref(), latest, has_current_retention).await?;
        let streams = Vec::from_iter(chain.0.iter().map(|&(stream, _)| stream));
        let empty = Manifest {
            origin_id: branches.get_origin_id(self.id),
            ..Manifest::new(self.id, page_size, None, None)
        };
        let mut ranges = chain.list_ranges();
        // In an intact log, only the commits after the last gap can continue the layers.
        let is_log_damaged = !self.logs.are_intact(&streams);
        let (mut manifest, last_lsn) = loop {
            let logged_lsns = ranges.pop();
            match self
                .rebuild_layers(latest, copy.as_ref(), &empty, &chain, logged_lsns.clone())
                .await
            {
                Err(Failure::Damage(_)) if is_log_damaged && logged_lsns.is_some() => {}
                result => break result?,
            }
        };
        let flushed_lsn = manifest.flushed.lsn;
        if chain.find_last_lsn(flushed_lsn) != last_lsn {
            let evidence = format!("no logged commit continues the layers at LSN {flushed_lsn}");
            return Err(create_ambiguity_failure(evidence));
        }
        check_commit_times(&chain, manifest.flushed)?;
        if let Some(latest) = latest {
            if last_lsn < latest.flushed.lsn
                || manifest.oldest_lsn.min(latest.flushed.lsn) > latest.oldest_lsn
                    && manifest.flushed.lsn <= latest.flushed.lsn
            {
                return Err(Failure::Damage(format!(
                    "the remaining objects hold LSNs {} to {last_lsn}, but its version {} lists LSNs \
                     {} to {}",
                    manifest.oldest_lsn, latest.version, latest.oldest_lsn, latest.flushed.lsn
                )));
            }
            (manifest.settings.name_version, manifest.usage) =
                (latest.settings.name_version, latest.usage);
            manifest.settings.set_enforced(latest.settings.get_enforced());
            manifest.oldest_lsn =
                manifest.oldest_lsn.max(latest.oldest_lsn.min(manifest.flushed.lsn));
            manifest.settings.retention_version = latest.settings.retention_version;
            manifest.version_holds.clone_from(&latest.version_holds);
            manifest.hold_token_generations.clone_from(&latest.hold_token_generations);
            manifest.hold_signing_key_ids.clone_from(&latest.hold_signing_key_ids);
            let oldest_lsn = manifest.oldest_lsn;
            manifest.retain_holds(|hold| hold.lsn >= oldest_lsn);
            // An outdated retention could expire history.
            manifest.settings.retention_s =
                latest.settings.retention_s.filter(|_| has_current_retention);
        }
        // A copy is stored with each branch.
        manifest.branch_ids.extend(match copy.is_some() {
            true => branches.list_branch_ids(self.id),
            false => self.list_possible_branch_ids(),
        });
        let last_version = copy_version.max(current.map(|manifest| manifest.version));
        manifest.version = last_version.map_or(0, |version| version + 1);
        manifest.layers.may_have_orphans = true;
        // The layers that follow the copy may hold a rewind.
        manifest.max_rewind_lsn = manifest.max_rewind_lsn.max(flushed_lsn);
        let last_generation = streams.last().map(|stream| stream.generation);
        let mut prefixes = chain.list_prefixes(flushed_lsn, last_lsn);
        prefixes.retain(|prefix| prefix.lsns.start() < prefix.lsns.end());
        let mut needed_streams = Vec::from_iter(prefixes.iter().map(|prefix| prefix.stream));
        // The new manifest may cover the other streams.
        for stream in self.logs.list_streams(self.id) {
            if !needed_streams.contains(&stream) {
                let spans = self.logs.list_entry_spans(self.cluster, self.id, stream, flushed_lsn);
                if spans.await?.iter().any(|span| span.commit_time.is_some()) {
                    self.logs.keep_copy(self.cluster, stream.log_id).await?;
                }
            }
        }
        if let Some(&LogStream { generation, log_id }) = needed_streams.last() {
            let id = self.cluster.logs.get_header(log_id).await?.server_id;
            let server = ServerAddress { id, address: String::new() };
            manifest.owner.ownership = Ownership::Owned { server, log_id };
            manifest.owner.generation =
                manifest.owner.generation.max(last_generation.unwrap_or(generation));
            needed_streams.retain(|stream| stream.generation < manifest.owner.generation);
            manifest.owner.inherited_logs = needed_streams;
        } else {
            // A restore takes its generation for proof that it has finished.
            let keys = objects.keys().filter(|key| !is_restored(key));
            let names = keys.filter_map(|key| ObjectName::parse(key));
            let names = names.chain(
                manifest.layers.inline.iter().filter(|it| it.origin.is_none()).map(|it| it.name),
            );
            manifest.owner.generation = (names.map(|name| name.generation))
                .chain(last_generation)
                .chain(current.map(|manifest| manifest.owner.generation))
                .fold(manifest.owner.generation, Generation::max);
        }
        let now = self.cluster.environment.get_wall_time();
        let known_epoch = compute_epoch_bound(manifest.owner.generation.next(), now)
            .max(latest.map_or(WriterEpoch::ZERO, Manifest::get_writer_epoch));
        // The next owner deletes them, and only a lost copy would show that they are a whole commit.
        for key in self.list_unlisted_objects(&manifest).await?.keys() {
            if is_provisional(key) {
                self.cluster.keep_copy(key).await?;
            }
        }
        Ok(RebuiltManifest { manifest, last_lsn, known_epoch, has_current_retention })
    }

    async fn rebuild_layers(
        &self,
        latest: Option<&Manifest>,
        copy: Option<&Manifest>,
        empty: &Manifest,
        chain: &LogChain,
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let first_cause =
            match self.rebuild_from_copy(copy, empty, chain, logged_lsns.clone()).await {
                Err(Failure::Damage(cause)) => cause,
                result => return result,
            };
        match self.rebuild_without_copy(latest, empty, chain, logged_lsns).await {
            Err(Failure::Damage(cause)) => Err(Failure::Damage(format!("{first_cause}; {cause}"))),
            result => result,
        }
    }

    /// Starts from `copy`, or from `empty` if there is none.
    async fn rebuild_from_copy(
        &self,
        copy: Option<&Manifest>,
        empty: &Manifest,
        chain: &LogChain,
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let has_copy = copy.is_some();
        // An outdated epoch could admit a fenced writer.
        let mut base = Manifest {
            writer_epochs: Vec::new(),
            commit_digests: Vec::new(),
            ..copy.unwrap_or(empty).clone()
        };
        base.owner.ownership = Ownership::Released { successor: None };
        base.owner.inherited_logs.clear();
        let mut objects = self.list_unlisted_objects(&base).await?;
        let is_restore_missing = base.owner.generation < RESTORED_GENERATION
            && (!has_copy || self.catalog.is_published(self.id));
        let is_unproven = |key: &&String| {
            is_provisional(key) && !has_copy || is_restored(key) && is_restore_missing
        };
        if let Some(key) = objects.keys().find(is_unproven) {
            return Err(Failure::Damage(format!("no copy shows whether {key} is part of it")));
        }
        objects.retain(|key, _| {
            !is_provisional(key) && !is_restored(key) && !is_superseded(key, &base)
        });
        let layers = self.read_history_layers(objects, chain, base.page_size).await?;
        match append_flushes(base, &layers, logged_lsns).map_err(Failure::Damage)? {
            (_, Lsn::ZERO) if !has_copy => Err(Failure::Damage("no flush is stored".into())),
            (manifest, Lsn::ZERO)
                if may_precede_restore(&manifest) && self.catalog.may_be_restored(self.id) =>
            {
                Err(Failure::Damage("its copy is empty, and may be older than its restore".into()))
            }
            rebuilt => Ok(rebuilt),
        }
    }

    async fn rebuild_without_copy(
        &self,
        latest: Option<&Manifest>,
        empty: &Manifest,
        chain: &LogChain,
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        if let Some(origin_id) = empty.origin_id {
            return Err(Failure::Damage(format!(
                "the layers that it inherits from database {origin_id} are unknown"
            )));
        }
        let objects = self.list_objects().await?;
        if !self.catalog.is_published(self.id) && objects.keys().any(|key| is_restored(key)) {
            return Err(Failure::Damage("its restore may not have finished".into()));
        }
        let layers = self.read_history_layers(objects, chain, empty.page_size).await?;
        let (manifest, last_lsn) = match self
            .rebuild_single_partition(latest, empty, &layers, logged_lsns.clone())
            .await
        {
            Err(Failure::Damage(first_cause)) => {
                rebuild_from_images(empty, &layers, logged_lsns)
                    .map_err(|cause| Failure::Damage(format!("{first_cause}; {cause}")))?
            }
            result => result?,
        };
        // The next owner deletes the others, and only the lost manifest would show that it may.
        for StoredLayer { descriptor, .. } in &layers {
            if manifest.layers.inline.iter().all(|selected| selected.name != descriptor.name) {
                self.cluster.keep_copy(&descriptor.get_key(self.id)).await?;
            }
        }
        Ok((manifest, last_lsn))
    }

    async fn rebuild_single_partition(
        &self,
        latest: Option<&Manifest>,
        empty: &Manifest,
        layers: &[StoredLayer],
        logged_lsns: Option<RangeInclusive<Lsn>>,
    ) -> Result<(Manifest, Lsn), Failure> {
        let bucket = &self.cluster.bucket;
        // The layer that is lost may be the only trace of a second partition.
        if let Some(latest) = latest {
            let catalog = match LayerCatalog::load(bucket, latest).await {
                Ok(catalog) => catalog,
                Err(error) => {
                    Failure::from(error).into_damage().map(|_| LayerCatalog::default())?
                }
            };
            if catalog.iter_layers(latest).any(|layer| layer.first_page > 0) {
                return Err(Failure::Damage("the database has several partitions".into()));
            }
        }
        let selection = select_layers(layers, logged_lsns).map_err(Failure::Damage)?;
        let are_logs_intact = bucket.get(&self.get_log_damage_key()).await?.is_none();
        selection.check_runs_complete(layers, are_logs_intact).map_err(Failure::Damage)?;
        selection
            .check_single_partition(layers, empty.page_size, self.cluster.min_target_layer_bytes)
            .map_err(Failure::Damage)?;
        let Selection { layers, oldest_lsn, flushed, last_lsn } = selection;
        let layers = LayerSet::from_inline(layers);
        Ok((Manifest { flushed, oldest_lsn, layers, ..empty.clone() }, last_lsn))
    }

    /// Omits the layers of earlier generations that end above the first logged commit's predecessor.
    /// The logged generation started without them, so they may have a commit that a release has refused.
    async fn read_history_layers(
        &self,
        objects: BTreeMap<String, u64>,
        chain: &LogChain,
        page_size: PageSize,
    ) -> Result<Vec<StoredLayer>, Failure> {
        let mut layers = self.read_layers(objects, page_size).await?;
        let Some((stream, spans)) = chain.0.last() else { return Ok(layers) };
        let Some(first) = spans.iter().find(|span| span.commit_time.is_some()) else {
            return Ok(layers);
        };
        let is_refused = |StoredLayer { descriptor, .. }: &mut StoredLayer| {
            descriptor.name.generation < stream.generation
                && descriptor.end_lsn > first.previous_lsn
        };
        for layer in layers.extract_if(.., is_refused) {
            if layer.commits.last().map(|commit| commit.time) > first.commit_time {
                let key = layer.descriptor.get_key(self.id);
                let evidence =
                    format!("{key} is newer than a later generation in log {}", stream.log_id);
                return Err(create_ambiguity_failure(evidence));
            }
        }
        Ok(layers)
    }

    fn get_log_damage_key(&self) -> String {
        format!("{LOG_DAMAGE_PREFIX}{}", self.id)
    }
}
