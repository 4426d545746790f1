//! Turns a damaged log into an intact sealed log with what is left. It accepts a loss, so only an
//! operator's command calls it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
};

use bytes::Bytes;
use futures::TryStreamExt;
use pagestore_log_protocol::LogServerRecord;
use pagestore_manifest::{LogStream, generate_first_epoch, read_manifest, skip_attachment_epochs};
use pagestore_types::{
    DatabaseId, Generation, LogId, LogMember, Lsn, ServerId, Timestamp, WriterEpoch,
    WriterEpochStart, WriterToken,
};
use serde::Serialize;

use super::{
    LogRecovery,
    final_checkpoint::FinalCheckpoint,
    remaining_objects::{RemainingObjects, read_leading_runs},
    replicas::FencedReplicas,
    seal::fence_store_writes,
};
use crate::{
    Coverage, EntrySpan, LogError, LogHeader, LogPayload, LogState,
    format::{
        ContainerBuilder, ContainerKind, Fragment, FragmentHeader, HeaderCas, ObjectName, Run,
        StoredHeader, StreamId, decode_fragments, split_payload,
    },
    run_table::RunTable,
};

const LOG_SERVER_PREFIX: &str = "log-servers/";
const VERIFICATION_BATCH_BYTES: u64 = 8 << 20;
/// The `checkpoint` of a header that replaces a lost one until the salvage has finished. No object has
/// this number, so no process takes the log for empty.
pub(super) const LOST_CHECKPOINT: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SalvageReport {
    pub damaged_objects: Vec<DamagedObject>,
    /// The databases of which the log has a trace. Any other database of the log's owner may have
    /// lost all its unflushed commits.
    pub databases: Vec<SalvagedDatabase>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DamagedObject {
    pub key: String,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SalvagedDatabase {
    pub database_id: DatabaseId,
    pub generation: Generation,
    /// The durable LSN after the next attach.
    pub recovered_lsn: Lsn,
    /// The highest LSN that any remaining object mentions.
    pub highest_seen_lsn: Lsn,
}

/// The first reason for each damaged key.
#[derive(Default)]
pub(super) struct DamageList(BTreeMap<String, String>);

impl DamageList {
    /// Records corruption and returns `None` for it. Other errors end the salvage.
    pub fn record_corruption<T>(
        &mut self,
        result: Result<T, LogError>,
    ) -> Result<Option<T>, LogError> {
        let Err(LogError::Corrupt { key, reason }) = result else { return result.map(Some) };
        self.0.entry(key).or_insert(reason);
        Ok(None)
    }

    pub fn has_checkpoint(&self) -> bool {
        self.0.keys().any(|key| matches!(ObjectName::parse(key), Some(ObjectName::Checkpoint(_))))
    }
}

/// Selects the fragments that continue a database's history without a gap or a duplicate.
#[derive(Clone)]
struct Chain {
    end_lsn: Lsn,
    /// No part of a later commit is selected.
    max_lsn: Lsn,
    writer_epoch: WriterEpoch,
    next_batch_index: u64,
    /// The LSN after each gap that is skipped, by the LSN before it.
    gaps: BTreeMap<Lsn, Lsn>,
}

impl Chain {
    fn new(end_lsn: Lsn, writer_epoch: WriterEpoch) -> Self {
        Self {
            end_lsn,
            max_lsn: Lsn::MAX,
            writer_epoch,
            next_batch_index: 0,
            gaps: BTreeMap::new(),
        }
    }

    /// Returns a chain that selects the commits of all `ranges`.
    fn from_ranges(ranges: &[RangeInclusive<Lsn>]) -> Self {
        let start_lsn = ranges.first().map_or(Lsn::ZERO, |range| *range.start());
        let gaps = ranges.windows(2).map(|pair| (*pair[0].end(), *pair[1].start())).collect();
        Self { gaps, ..Self::new(start_lsn, WriterEpoch::ZERO) }
    }

    fn try_extend(&mut self, header: FragmentHeader) -> bool {
        match header {
            FragmentHeader::WriterEpoch(start)
                if self.next_batch_index == 0
                    && start.epoch > self.writer_epoch
                    && start.start_lsn <= self.end_lsn =>
            {
                self.writer_epoch = start.epoch;
            }
            FragmentHeader::Batch { commit, batch_index, .. }
                if commit.previous_lsn == self.end_lsn
                    && commit.lsn <= self.max_lsn
                    && batch_index == self.next_batch_index =>
            {
                self.next_batch_index += 1;
                if commit.is_last_batch(batch_index) {
                    let gap = self.gaps.get(&commit.lsn);
                    self.end_lsn = gap.copied().unwrap_or(commit.lsn);
                    self.next_batch_index = 0;
                }
            }
            _ => return false,
        }
        true
    }
}

/// What is left of a log whose owner is fenced.
pub struct DamagedLog {
    recovery: LogRecovery,
    current: StoredHeader,
    end: u64,
    /// A stream can have an entry several times.
    candidates: RunTable,
    /// The runs that the header leads to before the first object with a lost index.
    leading_runs: RunTable,
    /// The segments of the log servers, by the key that they would have in the store.
    replica_segments: Vec<(String, Bytes)>,
    damage: BTreeMap<String, String>,
}

impl DamagedLog {
    pub fn list_streams(&self) -> Vec<(DatabaseId, Generation)> {
        self.candidates.iter_streams().map(|(id, _)| (id.database_id, id.generation)).collect()
    }

    /// Returns the segments that only log servers have, with their keys. They erase them after the salvage.
    pub fn list_replica_segments(&self) -> &[(String, Bytes)] {
        &self.replica_segments
    }

    /// Returns the intact entries of a stream, in ascending order.
    pub async fn list_entry_spans(
        &self,
        database_id: DatabaseId,
        generation: Generation,
    ) -> Result<Vec<EntrySpan>, LogError> {
        let mut spans = Vec::new();
        // The `previous_lsn` of the latest commit, and the index of its next batch.
        let mut expected = (Lsn::ZERO, 0);
        for run in self.candidates.iter_stream_runs(StreamId { database_id, generation }) {
            for fragment in self.read_fragments(run, &mut DamageList::default()).await? {
                let (commit, batch_index) = match fragment.header {
                    FragmentHeader::Batch { commit, batch_index, .. } => (commit, batch_index),
                    FragmentHeader::WriterEpoch(start) => {
                        spans.push(EntrySpan::from_writer_epoch(start));
                        continue;
                    }
                };
                let (previous_lsn, lsn) = (commit.previous_lsn, commit.lsn);
                if previous_lsn > expected.0 {
                    expected = (previous_lsn, 0);
                }
                if (previous_lsn, batch_index) != expected {
                    continue;
                }
                expected.1 += 1;
                if commit.is_last_batch(batch_index) {
                    spans.push(EntrySpan { previous_lsn, lsn, commit_time: Some(commit.time) });
                    expected = (lsn, 0);
                }
            }
        }
        spans.sort_by_key(|span| (span.previous_lsn, span.lsn));
        Ok(spans)
    }

    /// Returns the time of the last commit in an intact run of any stream.
    pub async fn find_last_commit_time(&self) -> Result<Option<Timestamp>, LogError> {
        let mut last_time = None;
        for (stream, _) in self.candidates.iter_streams() {
            let mut runs = Vec::from_iter(self.candidates.iter_stream_runs(stream));
            runs.sort_by_key(|run| run.bounds.max_lsn);
            for run in runs.into_iter().rev() {
                let fragments = self.read_fragments(run, &mut DamageList::default()).await?;
                let time = fragments.iter().rev().find_map(|fragment| match fragment.header {
                    FragmentHeader::Batch { commit, .. } => Some(commit.time),
                    FragmentHeader::WriterEpoch(_) => None,
                });
                last_time = last_time.max(time);
                if time.is_some() {
                    break;
                }
            }
        }
        Ok(last_time)
    }

    /// Returns the highest LSN that an entry of a stream continues while no earlier entry can be lost.
    /// Damage explains no gap below it.
    pub async fn find_undamaged_lsn(
        &self,
        database_id: DatabaseId,
        generation: Generation,
    ) -> Result<Lsn, LogError> {
        let mut lsn = Lsn::ZERO;
        for run in self.leading_runs.iter_stream_runs(StreamId { database_id, generation }) {
            let fragments = self.read_fragments(run, &mut DamageList::default()).await?;
            lsn = match fragments.last().map(|fragment| fragment.header) {
                Some(FragmentHeader::Batch { commit, .. }) => commit.previous_lsn,
                Some(FragmentHeader::WriterEpoch(start)) => start.start_lsn,
                None => break,
            };
        }
        Ok(lsn)
    }

    /// Keeps, for each database, the commits that continue its manifest without a gap, and discards
    /// the others. Those of `unproven_ids` have no usable manifest, so they keep every intact commit.
    ///
    /// A stream with an entry in `lsn_bounds` continues its start instead of the manifest, and keeps no
    /// commit above its end.
    ///
    /// Each of `owned_streams` ends with a new writer epoch, because the one that has fenced its last
    /// known writer may be lost. Nothing is discarded unless `before_seal` succeeds.
    pub async fn salvage_entries<E: From<LogError>>(
        &self,
        unproven_ids: &BTreeSet<DatabaseId>,
        owned_streams: &BTreeSet<(DatabaseId, Generation)>,
        lsn_bounds: &BTreeMap<(DatabaseId, Generation), RangeInclusive<Lsn>>,
        before_seal: impl AsyncFnOnce(&SalvageReport) -> Result<(), E>,
    ) -> Result<SalvageReport, E> {
        let (recovery, log_id) = (&self.recovery, self.current.header.log_id);
        let mut damage = DamageList(self.damage.clone());
        let mut checkpoint = FinalCheckpoint::new(&recovery.bucket, &recovery.environment, log_id);
        let (mut databases, mut epoch_runs) = (Vec::new(), Vec::new());
        for (database_id, generation) in owned_streams | &BTreeSet::from_iter(self.list_streams()) {
            let stream = StreamId { database_id, generation };
            let chain = match unproven_ids.contains(&database_id) {
                true => {
                    let mut spans = self.list_entry_spans(database_id, generation).await?;
                    spans.retain(|span| span.commit_time.is_some());
                    Some(Chain::from_ranges(&EntrySpan::merge_into_ranges(spans)))
                }
                false => recovery.start_chain(log_id, stream, &mut damage).await?,
            };
            let Some(mut chain) = chain else { continue };
            if let Some(bounds) = lsn_bounds.get(&(database_id, generation)) {
                (chain.end_lsn, chain.max_lsn) = (*bounds.start(), *bounds.end());
            }
            // The first pass finds the last whole commit, because no epoch can follow a part of one.
            let (mut whole_chain, mut highest_seen_lsn) = (chain.clone(), chain.end_lsn);
            for run in self.candidates.iter_stream_runs(stream) {
                let fragments = self.read_fragments(run, &mut damage).await?;
                fragments.iter().for_each(|fragment| _ = whole_chain.try_extend(fragment.header));
                highest_seen_lsn = highest_seen_lsn.max(run.bounds.max_lsn);
            }
            chain.max_lsn = whole_chain.end_lsn;
            for run in self.candidates.iter_stream_runs(stream) {
                let mut fragments = self.read_fragments(run, &mut damage).await?;
                fragments.retain(|fragment| chain.try_extend(fragment.header));
                checkpoint.append_runs(encode_runs(log_id, stream, fragments)).await?;
            }
            let recovered_lsn = chain.end_lsn;
            if owned_streams.contains(&(database_id, generation)) {
                let environment = &recovery.environment;
                let (now, random) = (environment.get_wall_time(), environment.generate_u64());
                let payload = LogPayload::WriterEpoch(WriterEpochStart {
                    epoch: generate_first_epoch(
                        skip_attachment_epochs(chain.writer_epoch, now),
                        now,
                        random,
                    ),
                    start_lsn: recovered_lsn,
                    token: WriterToken(environment.generate_u128()),
                });
                epoch_runs.extend(encode_runs(log_id, stream, split_payload(&payload)));
            }
            databases.push(SalvagedDatabase {
                database_id,
                generation,
                recovered_lsn,
                highest_seen_lsn,
            });
        }
        checkpoint.append_salvage_epochs(epoch_runs).await?;
        let damaged_objects =
            damage.0.into_iter().map(|(key, reason)| DamagedObject { key, reason }).collect();
        let report = SalvageReport { damaged_objects, databases };
        before_seal(&report).await?;
        let outcome =
            checkpoint.seal_header(&recovery.environment, &self.current, self.end).await?;
        recovery.scans.evict(log_id);
        match outcome {
            HeaderCas::Written(_) => Ok(report),
            HeaderCas::Conflict(_) => Err(LogError::Changed(log_id).into()),
        }
    }

    /// Returns none if `run` is damaged.
    async fn read_fragments(
        &self,
        run: &Run,
        damage: &mut DamageList,
    ) -> Result<Vec<Fragment>, LogError> {
        let log_id = self.current.header.log_id;
        let contents = self.recovery.fetcher.fetch_runs(log_id, std::slice::from_ref(run)).await;
        let contents = damage.record_corruption(contents)?.into_iter().flatten();
        Ok(contents.flat_map(|content| decode_fragments(content).map_while(Result::ok)).collect())
    }
}

impl LogRecovery {
    /// Seals a log and reads all of it. Returns `None` if it is intact. Otherwise it keeps, for each
    /// database, the commits that continue its manifest without a gap, and discards the others.
    pub async fn salvage_log(
        &self,
        log_id: LogId,
        server_id: ServerId,
    ) -> Result<Option<SalvageReport>, LogError> {
        if DamageList::default().record_corruption(self.verify_log(log_id).await)?.is_some() {
            return Ok(None);
        }
        let log = self.open_damaged_log(log_id, server_id, true).await?;
        log.salvage_entries(&BTreeSet::new(), &BTreeSet::new(), &BTreeMap::new(), async |_| Ok(()))
            .await
            .map(Some)
    }

    /// Fences the owner of a log, and indexes what is left of it. It discards nothing.
    ///
    /// The last two parameters are used only if the header is lost. Log servers answer only if they can
    /// read the header that replaces it, so `is_header_stored` must be false in a dry run.
    pub async fn open_damaged_log(
        &self,
        log_id: LogId,
        server_id: ServerId,
        is_header_stored: bool,
    ) -> Result<DamagedLog, LogError> {
        let mut damage = DamageList::default();
        damage.record_corruption(self.verify_log(log_id).await)?;
        let current = self.freeze_header(log_id, server_id, &mut damage).await?;
        let end = fence_store_writes(&self.bucket, &current.header).await?;
        let header = &current.header;
        let mut objects = RemainingObjects::read(self, header, &mut damage).await?;
        let mut replica_segments = Vec::new();
        if header.checkpoint == Some(LOST_CHECKPOINT) && is_header_stored {
            let members = self.list_log_servers().await?;
            let replicas = FencedReplicas::fence_any_members(self, log_id, &members).await?;
            replica_segments = index_replicas(log_id, replicas, 0, &mut objects.runs).await?;
        } else if let Some(ensemble) = header.ensemble.as_ref().filter(|_| !header.is_sealed()) {
            let members = &ensemble.members;
            let replicas = match FencedReplicas::fence_members(self, log_id, members).await {
                // The header is older than the seal. If it has changed instead, the final CAS fails.
                Err(LogError::Changed(_)) => {
                    FencedReplicas::fence_any_members(self, log_id, members).await?
                }
                result => result?,
            };
            replica_segments =
                index_replicas(log_id, replicas, header.trim_position, &mut objects.runs).await?;
        }
        let candidates = objects.add_unreferenced_packs(self, header, &mut damage).await?;
        let mut leading_runs = read_leading_runs(&self.bucket, header).await?;
        // Packs replace a checkpoint and copies replace segments, so a lost header alone removes no
        // entry before a stored one. A run with content is from a log server, which a lost bucket leaves too.
        if header.checkpoint == Some(LOST_CHECKPOINT)
            && damage.0.keys().all(|key| ObjectName::parse(key) == Some(ObjectName::Header))
        {
            let first_runs = candidates.iter_streams().map(|(_, runs)| runs[0].run.clone());
            leading_runs.append_runs(first_runs.filter(|run| run.content.is_none()).collect());
        }
        let (recovery, damage) = (self.clone(), damage.0);
        Ok(DamagedLog {
            recovery,
            current,
            end,
            candidates,
            leading_runs,
            replica_segments,
            damage,
        })
    }

    /// Seals a log and reads all its uncovered entries. The error names the first damaged object.
    pub async fn verify_log(&self, log_id: LogId) -> Result<(), LogError> {
        self.seals.evict(log_id);
        self.scans.evict(log_id);
        self.seal(log_id).await?;
        let log = self.get_sealed_log(log_id).await?;
        for stream in log.runs.iter_streams().map(|(stream, _)| stream).collect::<Vec<_>>() {
            let chain = self.start_chain(log_id, stream, &mut DamageList::default()).await?;
            let Some(Chain { end_lsn, .. }) = chain else { continue };
            let reader = self.find_entries(log_id, stream.database_id, stream.generation, end_lsn);
            let mut batches = pin!(reader.await?.read_parts(VERIFICATION_BATCH_BYTES));
            while batches.try_next().await?.is_some() {}
        }
        Ok(())
    }

    /// Returns a stored header that is not open.
    async fn freeze_header(
        &self,
        log_id: LogId,
        server_id: ServerId,
        damage: &mut DamageList,
    ) -> Result<StoredHeader, LogError> {
        // If there is a header, the seal that failed has already moved it out of `open`.
        match damage.record_corruption(StoredHeader::read(&self.bucket, log_id).await)? {
            Some(current) => Ok(current),
            None => {
                let (state, checkpoint) = (LogState::Sealing, Some(LOST_CHECKPOINT));
                let header = LogHeader { state, checkpoint, ..LogHeader::new(log_id, server_id) };
                StoredHeader::replace_if_unreadable(&self.bucket, header).await
            }
        }
    }

    /// Returns the latest process of every log server that has stored a record.
    async fn list_log_servers(&self) -> Result<Vec<LogMember>, LogError> {
        let objects = self.bucket.list(LOG_SERVER_PREFIX).await?;
        let ids: BTreeSet<ServerId> = (objects.iter())
            .filter_map(|object| object.key.split('/').nth(1)?.parse().ok())
            .collect();
        let mut members = Vec::new();
        for id in &ids {
            members.extend(LogServerRecord::read_from(&self.bucket, id).await?.map(|it| it.member));
        }
        Ok(members)
    }

    /// Returns `None` if the manifest covers all of `stream`. Without a manifest that owns the
    /// stream, only a history from LSN 0 can be used.
    async fn start_chain(
        &self,
        log_id: LogId,
        stream: StreamId,
        damage: &mut DamageList,
    ) -> Result<Option<Chain>, LogError> {
        let stored = read_manifest(&self.bucket, stream.database_id).await.map_err(LogError::from);
        let stored = damage.record_corruption(stored)?.flatten();
        let (end_lsn, writer_epoch) = match stored.and_then(|stored| {
            Coverage::from_manifest(
                &stored.manifest,
                LogStream { generation: stream.generation, log_id },
            )
        }) {
            Some(Coverage::All) => return Ok(None),
            Some(Coverage::Through { flushed_lsn, writer_epoch }) => (flushed_lsn, writer_epoch),
            None => (Lsn::ZERO, WriterEpoch::ZERO),
        };
        Ok(Some(Chain::new(end_lsn, writer_epoch)))
    }
}

pub(super) fn encode_runs(
    log_id: LogId,
    stream: StreamId,
    fragments: impl IntoIterator<Item = Fragment>,
) -> Vec<Run> {
    let kind = ContainerKind::Segment { position: 0, durable_position: 0 };
    let mut builder = ContainerBuilder::new(log_id, kind, 0);
    fragments.into_iter().for_each(|fragment| builder.add_fragment(stream, &fragment));
    builder.finish().runs
}

/// Adds every segment from `position` that one of `replicas` still has, also those after a gap.
/// Returns their keys and contents.
async fn index_replicas(
    log_id: LogId,
    mut replicas: FencedReplicas<'_>,
    mut position: u64,
    table: &mut RunTable,
) -> Result<Vec<(String, Bytes)>, LogError> {
    let mut objects = Vec::new();
    while let Some(next_position) = replicas.find_stored_position(position) {
        let segments = replicas.read_segments(next_position).await?;
        position = next_position + segments.len().max(1) as u64;
        for (segment, position) in segments.into_iter().zip(next_position..) {
            objects.push((ObjectName::Segment(position).get_key(log_id), segment.content));
            table.append_runs(segment.container.runs);
        }
    }
    Ok(objects)
}
