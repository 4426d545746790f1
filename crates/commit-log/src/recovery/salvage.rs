//! Turns a damaged log into an intact sealed log with what is left. It accepts a loss, so only an
//! operator's command calls it.

use std::{collections::BTreeMap, pin::pin};

use futures::TryStreamExt;
use pagestore_manifest::read_manifest;
use pagestore_types::{DatabaseId, LogId, Lsn, ServerId, WriterEpoch};
use serde::Serialize;

use super::{
    LogRecovery,
    final_checkpoint::FinalCheckpoint,
    listing::LogListing,
    replicas::FencedReplicas,
    seal::fence_store_writes,
    sealed_log::{get_coverage, read_container},
};
use crate::{
    Coverage, LogError, LogHeader, LogState,
    format::{
        ContainerBuilder, ContainerKind, FragmentHeader, HeaderCas, ObjectName, Run, StoredHeader,
        StreamId, decode_fragments,
    },
    run_table::RunTable,
};

const VERIFICATION_BATCH_BYTES: u64 = 8 << 20;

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
    /// The durable LSN after the next attach.
    pub recovered_lsn: Lsn,
    /// The highest LSN that any remaining object mentions.
    pub highest_seen_lsn: Lsn,
}

/// The first reason for each damaged key.
#[derive(Default)]
struct DamageList(BTreeMap<String, String>);

impl DamageList {
    /// Records corruption and returns `None` for it. Other errors end the salvage.
    fn record_corruption<T>(&mut self, result: Result<T, LogError>) -> Result<Option<T>, LogError> {
        let Err(LogError::Corrupt { key, reason }) = result else { return result.map(Some) };
        self.0.entry(key).or_insert(reason);
        Ok(None)
    }
}

/// Selects the fragments that continue a database's history without a gap or a duplicate.
struct Chain {
    end_lsn: Lsn,
    writer_epoch: WriterEpoch,
    next_batch_index: u64,
}

impl Chain {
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
                if commit.previous_lsn == self.end_lsn && batch_index == self.next_batch_index =>
            {
                self.next_batch_index += 1;
                if commit.is_last_batch(batch_index) {
                    (self.end_lsn, self.next_batch_index) = (commit.lsn, 0);
                }
            }
            _ => return false,
        }
        true
    }
}

impl LogRecovery {
    /// Seals a log and reads all of it. Returns `None` if it is intact. Otherwise it keeps, for each
    /// database, the commits that continue its manifest without a gap, and discards the others.
    ///
    /// `server_id` is used only if the header is lost.
    pub async fn salvage_log(
        &self,
        log_id: LogId,
        server_id: ServerId,
    ) -> Result<Option<SalvageReport>, LogError> {
        let mut damage = DamageList::default();
        if damage.record_corruption(self.verify_log(log_id).await)?.is_some() {
            return Ok(None);
        }
        let current = self.freeze_header(log_id, server_id, &mut damage).await?;
        let end = fence_store_writes(&self.bucket, &current.header).await?;
        let mut candidates = self.index_remaining_objects(log_id, &mut damage).await?;
        self.index_replicas(&current.header, &mut candidates).await?;

        let mut checkpoint = FinalCheckpoint::new(&self.bucket, &self.environment, log_id);
        let mut databases = Vec::new();
        for (stream, runs) in candidates.iter_streams().collect::<Vec<_>>() {
            let runs: Vec<_> = runs.iter().map(|numbered| numbered.run.clone()).collect();
            let Some(mut chain) = self.start_chain(stream, &mut damage).await? else { continue };
            for run in &runs {
                let selected = self.select_fragments(log_id, run, &mut chain).await;
                let selected = damage.record_corruption(selected)?.unwrap_or_default();
                checkpoint.append_runs(selected).await?;
            }
            let (database_id, recovered_lsn) = (stream.database_id, chain.end_lsn);
            let highest_seen_lsn =
                runs.iter().map(|run| run.bounds.max_lsn).fold(recovered_lsn, Lsn::max);
            databases.push(SalvagedDatabase { database_id, recovered_lsn, highest_seen_lsn });
        }
        let outcome = checkpoint.seal_header(&self.environment, &current, end).await?;
        self.scans.evict(log_id);
        if let HeaderCas::Conflict(_) = outcome {
            return Err(LogError::Changed(log_id));
        }
        let damaged_objects =
            damage.0.into_iter().map(|(key, reason)| DamagedObject { key, reason }).collect();
        Ok(Some(SalvageReport { damaged_objects, databases }))
    }

    /// Seals a log and reads all its uncovered entries. The error names the first damaged object.
    pub async fn verify_log(&self, log_id: LogId) -> Result<(), LogError> {
        self.seals.evict(log_id);
        self.scans.evict(log_id);
        self.seal(log_id).await?;
        let log = self.get_sealed_log(log_id).await?;
        for stream in log.runs.iter_streams().map(|(stream, _)| stream).collect::<Vec<_>>() {
            let chain = self.start_chain(stream, &mut DamageList::default()).await?;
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
                let header =
                    LogHeader { state: LogState::Sealing, ..LogHeader::new(log_id, server_id) };
                StoredHeader::replace_if_unreadable(&self.bucket, header).await
            }
        }
    }

    /// Returns the runs of every checkpoint and segment, whatever the header says. A stream can have
    /// an entry several times.
    async fn index_remaining_objects(
        &self,
        log_id: LogId,
        damage: &mut DamageList,
    ) -> Result<RunTable, LogError> {
        let listing = LogListing::read(&self.bucket, log_id).await?;
        let mut names: Vec<_> =
            listing.checkpoints.into_iter().map(ObjectName::Checkpoint).collect();
        names.extend(listing.segment_sizes.into_keys().map(ObjectName::Segment));
        let mut table = RunTable::default();
        for name in names {
            let container = read_container(&self.bucket, log_id, name).await;
            let Some(mut container) = damage.record_corruption(container)?.flatten() else {
                continue;
            };
            container.runs.iter_mut().for_each(|run| run.content = None);
            table.append_runs(container.runs);
        }
        Ok(table)
    }

    /// Adds every segment that a log server still has, also those after a gap.
    async fn index_replicas(
        &self,
        header: &LogHeader,
        table: &mut RunTable,
    ) -> Result<(), LogError> {
        let Some(ensemble) = header.ensemble.as_ref().filter(|_| !header.is_sealed()) else {
            return Ok(());
        };
        let mut replicas =
            FencedReplicas::fence_members(self, header.log_id, &ensemble.members).await?;
        let mut position = header.trim_position;
        while position < replicas.get_highest_end() {
            let segments = replicas.read_segments(position).await?;
            position += segments.len().max(1) as u64;
            segments.into_iter().for_each(|segment| table.append_runs(segment.runs));
        }
        Ok(())
    }

    /// Returns `None` if the manifest covers all of `stream`. Without a manifest that owns the
    /// stream, only a history from LSN 0 can be used.
    async fn start_chain(
        &self,
        stream: StreamId,
        damage: &mut DamageList,
    ) -> Result<Option<Chain>, LogError> {
        let stored = read_manifest(&self.bucket, stream.database_id).await.map_err(LogError::from);
        let stored = damage.record_corruption(stored)?.flatten();
        let (end_lsn, writer_epoch) = match stored
            .and_then(|stored| get_coverage(&stored.manifest, stream.generation))
        {
            Some(Coverage::All) => return Ok(None),
            Some(Coverage::Through { flushed_lsn, writer_epoch }) => (flushed_lsn, writer_epoch),
            None => (Lsn::ZERO, WriterEpoch::ZERO),
        };
        Ok(Some(Chain { end_lsn, writer_epoch, next_batch_index: 0 }))
    }

    /// Returns a copy of the fragments of `run` that extend `chain`.
    async fn select_fragments(
        &self,
        log_id: LogId,
        run: &Run,
        chain: &mut Chain,
    ) -> Result<Vec<Run>, LogError> {
        let content = self.fetcher.fetch_runs(log_id, std::slice::from_ref(run)).await?.remove(0);
        let kind = ContainerKind::Segment { position: 0, durable_position: 0 };
        let mut builder = ContainerBuilder::new(log_id, kind, content.len());
        for fragment in decode_fragments(content).map_while(Result::ok) {
            if chain.try_extend(fragment.header) {
                builder.add_fragment(run.stream, &fragment);
            }
        }
        Ok(builder.finish().runs)
    }
}
