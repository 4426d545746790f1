//! Streamed commits, which bypass the memory layers and the commit log.
//!
//! One task per stream sorts the parts into provisional layers while they arrive. After the last
//! part it flushes all earlier commits, merges the layers, and commits them with one manifest CAS.
//!
//! Invariants:
//! - Until that CAS, a stream has no effect on the database, and any other write supersedes it.
//! - The CAS is sent only if the commit continues the log in the current epoch. From that check until
//!   the outcome is known, `is_paused` keeps commits and epochs out of the log. A shutdown in between
//!   leaves the outcome to the manifest, which every later owner must replace before it writes.
//! - The parts are consumed in the order of their indexes, each once.
//!
//! A stream with the header of a stored commit is a *resent* one. Its parts are only compared.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagestore_layer_store::{
    FLUSH_TASK, LargeCommit, Layer, LayerStore, MAX_STREAM_BYTES, OutputOptions, Priority, Uploader,
};
use pagestore_layers::MemoryLayer;
use pagestore_manifest::Manifest;
use pagestore_types::{
    ApiError, CommitDigest, CommitHasher, CommitHeader, CommitInfo, Lsn, MAX_STREAM_PART_BYTES,
    RecordBatch, StreamId, StreamState, WriterEpoch,
};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use super::{
    backpressure::Backpressure,
    flush::Flusher,
    queue::IngestQueue,
    resend::ResendChecker,
    stream_state::{CommitStream, create_part_refusal},
};
use crate::{
    Result,
    context::DatabaseContext,
    ingest::{
        resend::RecordComparison,
        stream_memory::{CHECK_INTERVAL, MIN_PART_BYTES, Part, Slice, StreamMemory},
    },
    metadata::{
        limits::LimitEnforcer, manifest_update::ManifestWriter, tokens::check_token_generation,
    },
    tasks::TaskSupervisor,
    view::DatabaseView,
};

/// A stream is dropped if its next part does not arrive within this time.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUEUED_PART_COUNT: usize = 8;
/// A request waits this long for the stream's task. The client then repeats it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// What the task of a resent stream needs to know of the stored commit.
struct StoredCommit {
    digest: Option<CommitDigest>,
    durable_lsn: Lsn,
}

fn create_idle_error() -> ApiError {
    ApiError::unavailable("the commit stream is idle")
}

fn create_superseded_error() -> ApiError {
    ApiError::unavailable("another write has superseded the commit stream")
}

/// Receives the streamed commits of one database.
pub struct CommitStreams {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    tasks: Arc<TaskSupervisor>,
    manifest: Arc<ManifestWriter>,
    limits: Arc<LimitEnforcer>,
    queue: Arc<IngestQueue>,
    backpressure: Arc<Backpressure>,
    flusher: Arc<Flusher>,
    resends: Arc<ResendChecker>,
}

impl CommitStreams {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        limits: &Arc<LimitEnforcer>,
        queue: &Arc<IngestQueue>,
        backpressure: &Arc<Backpressure>,
        flusher: &Arc<Flusher>,
        resends: &Arc<ResendChecker>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            tasks: context.tasks.clone(),
            manifest: manifest.clone(),
            limits: limits.clone(),
            queue: queue.clone(),
            backpressure: backpressure.clone(),
            flusher: flusher.clone(),
            resends: resends.clone(),
        })
    }

    /// Begins a stream, which replaces any other. A commit that does not continue the log gets the
    /// answer that `submit_commit` would give, after its last part if that depends on its records.
    pub async fn begin_stream(
        self: &Arc<Self>,
        id: StreamId,
        epoch: WriterEpoch,
        header: CommitHeader,
    ) -> Result<StreamState> {
        self.begin_stream_with_digest(id, epoch, header, None, true, None).await
    }

    /// Like [`Self::begin_stream`], but a stored commit whose digest has `hash` is acknowledged at once.
    /// Without `has_stable_records`, a resend is compared by its effect on the pages, not by its digest.
    /// A revocation of `token_generation` ends the stream.
    pub async fn begin_stream_with_digest(
        self: &Arc<Self>,
        id: StreamId,
        epoch: WriterEpoch,
        header: CommitHeader,
        hash: Option<u64>,
        has_stable_records: bool,
        token_generation: Option<u64>,
    ) -> Result<StreamState> {
        header.with_batches(Vec::new()).validate_lsns()?;
        let is_repeated = |stream: &&Arc<CommitStream>| {
            (stream.id, stream.epoch, stream.header) == (id, epoch, header)
        };
        let check = {
            let mut admission = self.queue.lock_admission();
            self.view.ensure_active()?;
            admission.ensure_not_paused()?;
            if admission.is_next_commit(epoch, header.previous_lsn) {
                if let Some(stream) = admission.stream.as_ref().filter(is_repeated) {
                    return stream.get_state();
                }
                self.limits.check_size_limit(admission.last_page_count, header)?;
                self.limits.check_ingest_rate()?;
                admission.end_stream();
                admission.end_resent_stream();
                admission.stream =
                    Some(self.start_stream(id, epoch, header, token_generation, None));
                return Ok(StreamState::Open);
            }
            self.resends.create_resend_check(&mut admission, epoch, header)?
        };
        let digest = check.stored_digest;
        let durable_lsn = self.resends.check_resent_header(check).await?;
        if digest.is_some_and(|digest| Some(digest.hash) == hash) {
            return Ok(StreamState::Committed { durable_lsn });
        }
        let mut admission = self.queue.lock_admission();
        let stream = admission.resent_stream.as_ref().filter(is_repeated);
        if stream.is_none_or(|stream| stream.get_state() != Ok(StreamState::Open)) {
            admission.end_resent_stream();
            let digest = digest.filter(|_| has_stable_records);
            let stored = Some(StoredCommit { digest, durable_lsn });
            admission.resent_stream =
                Some(self.start_stream(id, epoch, header, token_generation, stored));
        }
        Ok(StreamState::Open)
    }

    /// Adds the records that follow those of the part before `index`. A repeated part is ignored.
    pub async fn add_stream_part(
        &self,
        id: StreamId,
        index: u64,
        batch: RecordBatch,
    ) -> Result<StreamState> {
        if batch.0.len() > MAX_STREAM_PART_BYTES {
            return Err(ApiError::too_large(format!(
                "the part has {} bytes; the limit is {MAX_STREAM_PART_BYTES}",
                batch.0.len()
            )));
        }
        let Some(stream) = self.find_stream(id)? else { return Ok(StreamState::Unknown) };
        let wait = stream.queue_part(StreamMemory(&self.store), index, Some(batch));
        match self.view.wait_while_active(wait, REQUEST_TIMEOUT).await? {
            Some(outcome) => outcome.and_then(|()| stream.get_state()),
            None => Err(create_part_refusal(index)),
        }
    }

    /// Commits a stream of `part_count` parts. The caller repeats the call while the result is `Open`.
    pub async fn finish_stream(&self, id: StreamId, part_count: u64) -> Result<StreamState> {
        let Some(stream) = self.find_stream(id)? else { return Ok(StreamState::Unknown) };
        let wait = async {
            stream.queue_part(StreamMemory(&self.store), part_count, None).await?;
            let _ = stream.progress.subscribe().wait_for(|it| it.outcome.is_some()).await;
            Result::<()>::Ok(())
        };
        self.view.wait_while_active(wait, REQUEST_TIMEOUT).await?.transpose()?;
        stream.get_state()
    }

    /// Returns how many merges of this server have succeeded, if that of the stream waits for others.
    pub fn get_merge_queue_progress(&self, id: StreamId) -> Option<u64> {
        let is_merge_queued = self.find_stream(id).ok()??.progress.borrow().is_merge_queued;
        is_merge_queued.then(|| self.store.memory.stream_merge_count.load(Ordering::Relaxed))
    }

    fn find_stream(&self, id: StreamId) -> Result<Option<Arc<CommitStream>>> {
        self.view.ensure_active()?;
        let admission = self.queue.lock_admission();
        let mut streams = admission.resent_stream.iter().chain(&admission.stream);
        Ok(streams.find(|stream| stream.id == id).cloned())
    }

    fn start_stream(
        self: &Arc<Self>,
        id: StreamId,
        epoch: WriterEpoch,
        header: CommitHeader,
        token_generation: Option<u64>,
        stored: Option<StoredCommit>,
    ) -> Arc<CommitStream> {
        let (parts, mut receiver) = mpsc::channel(MAX_QUEUED_PART_COUNT);
        let (progress, next_part_lock, replacement_signal) = Default::default();
        let stream = Arc::new(CommitStream {
            id,
            epoch,
            header,
            token_generation,
            parts,
            progress,
            next_part_lock,
            replacement_signal,
        });
        let (streams, task_stream) = (self.clone(), stream.clone());
        let task = async move {
            let outcome = match stored {
                None => streams.store_stream(&task_stream, &mut receiver).await,
                Some(stored) => tokio::select! {
                    biased;
                    () = task_stream.replacement_signal.notified() => Err(create_superseded_error()),
                    result = streams.compare_stream(header, stored, &mut receiver) => result,
                },
            };
            let outcome = match outcome {
                Ok(durable_lsn) => Ok(StreamState::Committed { durable_lsn }),
                Err(error) if error.is_retryable() => Ok(StreamState::Unknown),
                Err(error) => Err(error),
            };
            task_stream.progress.send_modify(|progress| progress.outcome = Some(outcome));
        };
        self.tasks.spawn_task(&self.tasks.scopes.maintenance, Priority::Flush, FLUSH_TASK, task);
        stream
    }

    /// Returns the durable LSN if `parts` are the `stored` commit.
    async fn compare_stream(
        self: &Arc<Self>,
        header: CommitHeader,
        stored: StoredCommit,
        parts: &mut mpsc::Receiver<Option<Part>>,
    ) -> Result<Lsn> {
        let mut comparison = RecordComparison::new(&self.resends, header, stored.digest);
        let (mut byte_count, mut part_index) = (0, 0);
        while let Some((batch, _permits)) =
            timeout(PART_TIMEOUT, parts.recv()).await.map_err(|_| create_idle_error())?.flatten()
        {
            // The server that has stored the commit may have had a higher limit than this one.
            self.validate_part(header, &batch, part_index, &mut byte_count, MAX_STREAM_BYTES)?;
            comparison.add_batch(&batch).await?;
            part_index += 1;
        }
        comparison.check_equality().await.map(|()| stored.durable_lsn)
    }

    /// Adds the size of the part to `byte_count`, and returns its record count.
    fn validate_part(
        &self,
        header: CommitHeader,
        batch: &RecordBatch,
        part_index: u64,
        byte_count: &mut u64,
        max_bytes: u64,
    ) -> Result<usize> {
        let store = &self.store;
        *byte_count += batch.0.len().max(MIN_PART_BYTES) as u64;
        if *byte_count > max_bytes {
            return Err(ApiError::too_large(format!(
                "the commit has at least {byte_count} record bytes; max_streamed_commit_bytes is {max_bytes}"
            )));
        }
        let part = header.with_batches(vec![batch.clone()]);
        part.validate_records(store.page_size).map_err(|error| {
            ApiError::invalid_argument(format!("part {part_index}: {}", error.message))
        })
    }

    async fn store_stream(
        self: &Arc<Self>,
        stream: &CommitStream,
        parts: &mut mpsc::Receiver<Option<Part>>,
    ) -> Result<Lsn> {
        let mut hasher = CommitHasher::new(stream.header);
        let (commit, layers, byte_count) = tokio::select! {
            biased;
            () = stream.replacement_signal.notified() => return Err(create_superseded_error()),
            result = self.write_stream_layers(stream, parts, &mut hasher) => result?,
        };
        self.store.reach_failpoint("stream.before_manifest").await?;
        // A flush that has loaded the map would store its own flushed commit over this one.
        let _flusher = self.flusher.lock_flushes().await;
        {
            let mut admission = self.queue.lock_admission();
            if !self.view.is_active()
                || !admission.is_next_commit(stream.epoch, stream.header.previous_lsn)
            {
                return Err(create_superseded_error());
            }
            self.limits.check_size_limit(admission.last_page_count, stream.header)?;
            admission.is_paused = true;
            admission.digests.record_digest(stream.header.previous_lsn, hasher.compute_digest());
        }
        let add_commit = |manifest: &mut Manifest| {
            // A later token that continues the stream may begin it again.
            check_token_generation(manifest, stream.token_generation)
                .map_err(|_| create_superseded_error())?;
            manifest.flushed = commit;
            self.queue.store_digests(manifest);
            Ok(())
        };
        let publish_commit = |commit| self.queue.publish_streamed_commit(commit);
        let update = self.manifest.update_manifest_and_publish(
            Priority::Flush,
            layers,
            Vec::new(),
            add_commit,
            publish_commit,
        );
        // After an error, either no CAS was sent or shutdown has begun.
        let outcome = update.await;
        self.queue.lock_admission().is_paused = false;
        self.store.memory.flushed.notify_waiters();
        outcome?;
        self.view.get_traffic().ingested_bytes.add(byte_count);
        self.store.counters.ingested_bytes.add(byte_count);
        self.flusher.report_new_layers();
        self.view.ensure_active().map(|()| commit.lsn)
    }

    /// Returns the commit, its uploaded layers and the size of its records.
    async fn write_stream_layers(
        self: &Arc<Self>,
        stream: &CommitStream,
        parts: &mut mpsc::Receiver<Option<Part>>,
        hasher: &mut CommitHasher,
    ) -> Result<(CommitInfo, Vec<Arc<Layer>>, u64)> {
        let header = stream.header;
        let (store, CommitHeader { previous_lsn, lsn, page_count }) = (&self.store, header);
        let scope = self.tasks.scopes.maintenance.clone();
        let options =
            OutputOptions { scope, priority: Priority::Flush, is_urgent: false, is_cached: true };
        let mut large_commit = LargeCommit::new(store, options.clone(), (previous_lsn, lsn));
        let (memory, max_bytes) = (StreamMemory(store), store.config.max_streamed_commit_bytes);
        let (mut slice, mut byte_count, mut part_index) = (None, 0, 0);
        let (mut part_time, mut is_complete) = (Instant::now(), false);
        while !is_complete {
            match timeout(CHECK_INTERVAL, parts.recv()).await.map(Option::flatten) {
                Ok(Some(part)) => {
                    let batch = &part.0;
                    part_time = Instant::now();
                    self.limits.charge_ingest(batch.0.len() as u64);
                    let record_count =
                        self.validate_part(header, batch, part_index, &mut byte_count, max_bytes)?;
                    hasher.add_batch(batch);
                    part_index += 1;
                    let commit = header.with_batches(vec![batch.clone()]);
                    let layer_bytes = MemoryLayer::estimate_max_bytes(&commit, record_count as u64);
                    Slice::add_part(&mut slice, part, layer_bytes);
                }
                Ok(None) => is_complete = true,
                Err(_) if part_time.elapsed() >= PART_TIMEOUT => return Err(create_idle_error()),
                Err(_) => {}
            }
            if let Some(slice) = slice.take_if(|it| is_complete || memory.must_store_slice(it)) {
                let (batches, permits) = memory.acquire_for_slice(slice).await;
                large_commit
                    .add_charged_slice(header.with_batches(batches), permits.into())
                    .await?;
            }
        }
        let now = store.process.environment.get_cluster_time().earliest;

        self.backpressure.wait_for_ingest_capacity(0).await;
        let barrier = self.queue.enqueue(&mut self.queue.lock_admission(), None);
        barrier.await?;
        self.flusher.flush().await?;
        stream.progress.send_modify(|progress| progress.is_merge_queued = true);
        let _permits = memory.acquire_for_merge(byte_count).await;
        stream.progress.send_modify(|progress| progress.is_merge_queued = false);
        let map = self.view.load_map()?;
        if map.flushed.lsn != previous_lsn {
            return Err(create_superseded_error());
        }
        let commit = CommitInfo { lsn, time: now.max(map.flushed.time), page_count };
        let uploader = Uploader::new(store, options).into_provisional();
        let layers = large_commit.merge_slices(&map, commit, uploader).await?;
        store.memory.stream_merge_count.fetch_add(1, Ordering::Relaxed);
        Ok((commit, layers, byte_count))
    }
}
