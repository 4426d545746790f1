//! Seals every log before the manifests are checked, and salvages the damaged ones afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use futures::{StreamExt, TryStreamExt, lock::Mutex, stream};
use pagestore_bucket::LOG_PREFIX;
use pagestore_commit_log::{
    CommitPart, DamagedLog, EntrySpan, LogError, RecoveredEntry, SalvageReport, SalvagedDatabase,
};
use pagestore_controller::CatalogRecovery;
use pagestore_manifest::LogStream;
use pagestore_store_identity::{MAX_USE_TIME_AGE, SALVAGED_LOG_PREFIX, WitnessRecord};
use pagestore_types::{DatabaseId, Generation, LogId, Lsn, ServerId, Timestamp};

use crate::{
    ClusterRecovery, Finding, Outcome, RecoveryError,
    branch_index::BranchIndex,
    cluster::{DATABASE_CONCURRENCY, ManifestIndex},
    database::{DatabaseRecovery, UNREPORTED_DAMAGE_PREFIX},
};

const LOG_CONCURRENCY: usize = 8;
const LOG_BATCH_BYTES: u64 = 1 << 20;
/// Has an object for each salvaged log that keeps the commits of a database without a usable manifest.
/// They can have gaps, so a later recovery salvages the log again.
const UNFINISHED_SALVAGE_PREFIX: &str = "unfinished-salvage/";

type Streams = Vec<(DatabaseId, Generation)>;

/// What the logs hold. The owner of each is fenced.
#[derive(Default)]
pub(crate) struct LogIndex {
    intact_ids: BTreeSet<LogId>,
    damaged_logs: BTreeMap<LogId, DamagedLog>,
    /// The time of the last remaining commit of each damaged log.
    last_commit_times: BTreeMap<LogId, Timestamp>,
    /// When a controller last ran on the main store.
    store_use_time: Option<Timestamp>,
    /// The generations of each database that have entries.
    streams: BTreeMap<DatabaseId, BTreeSet<LogStream>>,
    /// The LSN of each refusal that only the next owner has stored, by the stream that its entry would be in.
    /// Those are among `streams`.
    unlogged_refusals: BTreeMap<(DatabaseId, LogStream), Lsn>,
    /// The logs that are under `replaced/`.
    copied_ids: Mutex<BTreeSet<LogId>>,
    pub unreported_damage_keys: BTreeSet<String>,
    /// The repairs that have made logs intact.
    pub findings: Vec<Finding>,
}

impl LogIndex {
    pub fn contains(&self, log_id: LogId) -> bool {
        self.is_intact(log_id) || self.damaged_logs.contains_key(&log_id)
    }

    pub fn is_intact(&self, log_id: LogId) -> bool {
        self.intact_ids.contains(&log_id)
    }

    /// A damaged log may have lost entries of any database.
    pub fn has_damage(&self) -> bool {
        !self.damaged_logs.is_empty()
    }

    pub fn iter_damaged_ids(&self) -> impl Iterator<Item = LogId> {
        self.damaged_logs.keys().copied()
    }

    pub fn are_intact(&self, streams: &[LogStream]) -> bool {
        streams.iter().all(|stream| self.is_intact(stream.log_id))
    }

    /// In ascending order.
    pub fn list_streams(&self, id: DatabaseId) -> Vec<LogStream> {
        self.streams.get(&id).into_iter().flatten().copied().collect()
    }

    pub fn iter_database_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.streams.keys().copied()
    }

    /// Returns whether the log has no entry of `stream`, but only a record of the refusal that began it.
    pub fn is_unlogged_refusal(&self, id: DatabaseId, stream: LogStream) -> bool {
        self.unlogged_refusals.contains_key(&(id, stream))
    }

    /// Returns the whole entries of `stream` in ascending order, without the commits through `above_lsn`.
    pub async fn list_entry_spans(
        &self,
        cluster: &ClusterRecovery,
        id: DatabaseId,
        stream @ LogStream { generation, log_id }: LogStream,
        above_lsn: Lsn,
    ) -> Result<Vec<EntrySpan>, LogError> {
        if !self.list_streams(id).contains(&stream) {
            return Ok(Vec::new());
        }
        if let Some(&lsn) = self.unlogged_refusals.get(&(id, stream)) {
            return Ok(vec![EntrySpan { previous_lsn: lsn, lsn, commit_time: None }]);
        }
        if let Some(log) = self.damaged_logs.get(&log_id) {
            let mut spans = log.list_entry_spans(id, generation).await?;
            spans.retain(|span| span.lsn > above_lsn || span.commit_time.is_none());
            return Ok(spans);
        }
        let entries = cluster.logs.find_entries(log_id, id, generation, above_lsn).await?;
        let mut batches = pin!(entries.read_parts(LOG_BATCH_BYTES));
        let mut spans = Vec::new();
        while let Some(batch) = batches.next().await {
            let batch = match batch {
                // The stream has been erased, which counts as a trim.
                Err(LogError::Corrupt { .. })
                    if cluster.logs.has_stream_ended(log_id, id, generation).await? =>
                {
                    return Ok(Vec::new());
                }
                batch => batch?,
            };
            spans.extend(batch.into_iter().filter_map(|entry| match entry {
                RecoveredEntry::WriterEpoch(start) => Some(EntrySpan::from_writer_epoch(start)),
                RecoveredEntry::CommitPart(CommitPart { commit, time, is_last, .. }) => {
                    let (previous_lsn, lsn) = (commit.previous_lsn, commit.lsn);
                    is_last.then_some(EntrySpan { previous_lsn, lsn, commit_time: Some(time) })
                }
            }));
        }
        Ok(spans)
    }

    /// Returns whether damage to its log can have removed the entry of `stream` that continues `lsn`.
    pub async fn may_have_lost_entry(
        &self,
        id: DatabaseId,
        stream: LogStream,
        lsn: Lsn,
    ) -> Result<bool, LogError> {
        match self.damaged_logs.get(&stream.log_id) {
            Some(log) => Ok(log.find_undamaged_lsn(id, stream.generation).await? <= lsn),
            None => Ok(!self.is_intact(stream.log_id)),
        }
    }

    /// Returns whether the main store was still in use at `commit_time`, and at the last commit of `log_id` if
    /// that log is damaged. Otherwise it may be an older copy, whose manifests lack later flushes.
    pub fn is_store_as_recent_as_log(&self, log_id: LogId, commit_time: Option<Timestamp>) -> bool {
        let end_time = self.store_use_time.map(|time| time.saturating_add(MAX_USE_TIME_AGE));
        commit_time.max(self.last_commit_times.get(&log_id).copied()) < end_time
    }

    /// Copies the objects of a log to `replaced/`, once. The controller deletes those whose entries a
    /// recovery has discarded.
    pub async fn keep_copy(
        &self,
        cluster: &ClusterRecovery,
        log_id: LogId,
    ) -> Result<(), RecoveryError> {
        let mut copied_ids = self.copied_ids.lock().await;
        if !copied_ids.contains(&log_id) {
            cluster.keep_log_objects(log_id).await?;
            copied_ids.insert(log_id);
        }
        Ok(())
    }
}

impl ClusterRecovery {
    /// Seals `log_ids` and every stored log.
    pub(crate) async fn seal_logs(
        &self,
        mut log_ids: BTreeSet<LogId>,
    ) -> Result<LogIndex, RecoveryError> {
        log_ids.extend(self.logs.list_logs().await?);
        let objects = self.bucket.list(UNREPORTED_DAMAGE_PREFIX).await?;
        let unreported_damage_keys = objects.into_iter().map(|object| object.key).collect();
        let WitnessRecord { use_time, veto, .. } = WitnessRecord::read(&self.bucket).await?;
        // The veto of a running node shows that the store was replaced. That of a file may be for a damaged log.
        let store_use_time = use_time.filter(|_| veto.is_none_or(|veto| veto.file_time.is_some()));
        let mut index = LogIndex { unreported_damage_keys, store_use_time, ..LogIndex::default() };
        self.add_logs(&mut index, log_ids).await.map(|()| index)
    }

    pub(crate) async fn add_logs(
        &self,
        index: &mut LogIndex,
        log_ids: BTreeSet<LogId>,
    ) -> Result<(), RecoveryError> {
        let unfinished = self.bucket.list(UNFINISHED_SALVAGE_PREFIX).await?;
        let open_log = async |log_id| {
            let is_unfinished = unfinished.iter().any(|it| it.key == get_unfinished_key(log_id));
            let (mut result, mut findings) = (self.seal_intact_log(log_id).await, Vec::new());
            if let Err(LogError::Corrupt { .. }) = result {
                findings = self.repair_segments(log_id).await?;
                if !findings.is_empty() {
                    result = self.seal_intact_log(log_id).await;
                }
            }
            let (streams, damaged_log) = match result {
                Ok(streams) if !is_unfinished => (streams, None),
                Ok(_) | Err(LogError::Corrupt { .. }) => {
                    let log = self.open_damaged_log(log_id).await?;
                    (log.list_streams(), Some(log))
                }
                Err(error) => return Err(RecoveryError::from(error)),
            };
            Ok((log_id, streams, self.logs.list_refusals(log_id).await?, damaged_log, findings))
        };
        let mut results = stream::iter(log_ids).map(open_log).buffered(LOG_CONCURRENCY);
        while let Some((log_id, mut streams, refusals, damaged_log, findings)) =
            results.try_next().await?
        {
            index.findings.extend(findings);
            index.copied_ids.get_mut().extend(damaged_log.as_ref().map(|_| log_id));
            match damaged_log {
                Some(log) => {
                    let time = log.find_last_commit_time().await?;
                    index.last_commit_times.extend(time.map(|time| (log_id, time)));
                    index.damaged_logs.insert(log_id, log);
                }
                None => _ = index.intact_ids.insert(log_id),
            }
            for ((id, refused_generation), lsn) in refusals {
                let generation = refused_generation.skip_refused_commits();
                if streams.contains(&(id, refused_generation))
                    && !streams.contains(&(id, generation))
                {
                    streams.push((id, generation));
                    index.unlogged_refusals.insert((id, LogStream { generation, log_id }), lsn);
                }
            }
            for (database_id, generation) in streams {
                index
                    .streams
                    .entry(database_id)
                    .or_default()
                    .insert(LogStream { generation, log_id });
            }
        }
        Ok(())
    }

    async fn seal_intact_log(&self, log_id: LogId) -> Result<Streams, LogError> {
        // A log server gives its segments only to a sealer that the stored header announces.
        if self.logs.get_header(log_id).await?.ensemble.is_some() {
            self.stored_logs.seal(log_id).await?;
        }
        self.logs.verify_log(log_id).await?;
        self.logs.list_streams(log_id).await
    }

    async fn repair_segments(&self, log_id: LogId) -> Result<Vec<Finding>, RecoveryError> {
        let keys =
            match self.logs.repair_segments(log_id, async |key| self.keep_copy(key).await).await {
                Err(RecoveryError::Log(LogError::Corrupt { .. })) => Vec::new(),
                result => result?,
            };
        let describe_repair = |key| {
            Finding::new(
                Outcome::Repaired,
                key,
                "it is missing or corrupt",
                "it is restored from its copy",
            )
        };
        Ok(keys.into_iter().map(describe_repair).collect())
    }

    async fn keep_log_objects(&self, log_id: LogId) -> Result<(), RecoveryError> {
        if self.is_dry_run {
            return Ok(());
        }
        let objects = self.bucket.list(&format!("{LOG_PREFIX}{log_id}/")).await?;
        let copies = stream::iter(&objects).map(|object| self.keep_copy(&object.key));
        copies.buffered(LOG_CONCURRENCY).try_collect().await
    }

    async fn open_damaged_log(&self, log_id: LogId) -> Result<DamagedLog, RecoveryError> {
        self.keep_log_objects(log_id).await?;
        let log = self
            .logs
            .open_damaged_log(log_id, create_unknown_server_id(), !self.is_dry_run)
            .await?;
        let copies = stream::iter(log.list_replica_segments())
            .map(|(key, content)| self.store_replaced_object(key, content.clone()));
        copies.buffered(LOG_CONCURRENCY).try_collect::<()>().await?;
        Ok(log)
    }

    /// Removes the entries that `manifests` have discarded. Every log must be intact or salvaged.
    pub(crate) async fn cut_logs(&self, manifests: &ManifestIndex) -> Result<(), LogError> {
        let cuts = stream::iter(&manifests.cuts)
            .map(|(&log_id, max_lsns)| self.logs.cut_streams(log_id, max_lsns));
        cuts.buffered(LOG_CONCURRENCY).try_collect().await
    }

    pub(crate) async fn salvage_logs(
        &self,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        manifests: &ManifestIndex,
    ) -> Result<Vec<Finding>, RecoveryError> {
        let salvage = |&log_id| self.salvage_log(log_id, logs, catalog, manifests);
        let salvages = stream::iter(logs.damaged_logs.keys()).map(salvage);
        salvages.buffered(LOG_CONCURRENCY).try_concat().await
    }

    async fn salvage_log(
        &self,
        log_id: LogId,
        logs: &LogIndex,
        catalog: &CatalogRecovery,
        manifests: &ManifestIndex,
    ) -> Result<Vec<Finding>, RecoveryError> {
        // This comes first, because a repeated recovery would find the salvaged log intact.
        let branches = &BranchIndex::default();
        let move_layers = async |&(id, _)| {
            let database = DatabaseRecovery { cluster: self, logs, catalog, branches, id };
            database.move_stored_unfinished_flushes().await
        };
        let owned_streams = &manifests.owned_streams.get(&log_id).cloned().unwrap_or_default();
        let databases = stream::iter(owned_streams);
        databases.map(move_layers).buffered(DATABASE_CONCURRENCY).try_collect::<()>().await?;

        let (log, key) = (&logs.damaged_logs[&log_id], get_unfinished_key(log_id));
        let is_unfinished =
            log.list_streams().iter().any(|(id, _)| manifests.unproven_ids.contains(id));
        if is_unfinished {
            self.bucket.put(&key, "unfinished").await?;
        }
        let store_findings = async |report: &SalvageReport| {
            self.store_findings(&describe_salvage(log_id, report, owned_streams)).await?;
            Ok::<_, RecoveryError>(
                self.bucket.put(&format!("{SALVAGED_LOG_PREFIX}{log_id}"), "salvaged").await?,
            )
        };
        let report = log
            .salvage_entries(
                &manifests.unproven_ids,
                owned_streams,
                manifests.lsn_bounds.get(&log_id).unwrap_or(&BTreeMap::new()),
                store_findings,
            )
            .await?;
        if !is_unfinished {
            self.bucket.delete(&[key]).await?;
        }
        Ok(describe_salvage(log_id, &report, owned_streams))
    }

    /// Stores an empty, sealed log for each of `log_ids` that `logs` lacks.
    pub(crate) async fn create_sealed_logs(
        &self,
        logs: &LogIndex,
        log_ids: BTreeSet<LogId>,
    ) -> Result<(), LogError> {
        for log_id in log_ids.into_iter().filter(|&id| !logs.contains(id)) {
            let log = self.logs.open_damaged_log(log_id, create_unknown_server_id(), false).await?;
            log.salvage_entries(&BTreeSet::new(), &BTreeSet::new(), &BTreeMap::new(), async |_| {
                Ok::<_, LogError>(())
            })
            .await?;
        }
        Ok(())
    }
}

fn get_unfinished_key(log_id: LogId) -> String {
    format!("{UNFINISHED_SALVAGE_PREFIX}{log_id}")
}

fn create_unknown_server_id() -> ServerId {
    "unknown".parse().expect("the id is valid")
}

fn describe_salvage(
    log_id: LogId,
    report: &SalvageReport,
    owned_streams: &BTreeSet<(DatabaseId, Generation)>,
) -> Vec<Finding> {
    let (key, problem) = match report.damaged_objects.first() {
        Some(object) => (object.key.clone(), object.reason.as_str()),
        None => (format!("{LOG_PREFIX}{log_id}/"), "it is damaged"),
    };
    if owned_streams.is_empty() {
        return vec![Finding::new(
            Outcome::Repaired,
            key,
            problem,
            "no usable manifest needs this log",
        )];
    }
    let describe_loss = |database: &SalvagedDatabase| {
        let &SalvagedDatabase { database_id: id, recovered_lsn: lsn, highest_seen_lsn, .. } =
            database;
        let detail = if highest_seen_lsn > lsn {
            format!("the commits above LSN {lsn} are lost; the log reached LSN {highest_seen_lsn}")
        } else {
            format!("commits above LSN {lsn}, if there were any, are lost")
        };
        Finding::new(Outcome::PossibleLoss, &key, problem, detail).with_database(id, Some(lsn))
    };
    report
        .databases
        .iter()
        .filter(|it| owned_streams.contains(&(it.database_id, it.generation)))
        .map(describe_loss)
        .collect()
}
