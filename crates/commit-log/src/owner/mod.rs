//! The process that writes a log.
//!
//! ```text
//! append ─► batcher ─► writer ─► ledger ─► checkpointer ─► header CAS, deletes
//!                        │         ▲ ▲
//!                     tickets      │ └─ merger
//!                            mark_covered
//! ```
//!
//! The log never calls into a database, so a stuck database cannot stall it.

mod batcher;
mod checkpointer;
mod confirmer;
mod erasure;
mod indexer;
mod large_window;
mod ledger;
mod merger;
mod pacer;
mod replication;
mod rewrite;
mod senders;
mod shared;
mod store_check;
mod ticket;
mod writer;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_bucket::Bucket;
use pagestore_manifest::Manifest;
use pagestore_platform::Environment;
use pagestore_types::{DatabaseId, Generation, LogId, Lsn, ServerId};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout},
};

use self::{
    checkpointer::run_checkpointer,
    confirmer::Confirmer,
    indexer::run_indexer,
    merger::run_merger,
    replication::run_placement,
    shared::{Append, SharedState},
    writer::Writer,
};
pub use self::{
    ledger::LogStatistics,
    replication::ReplicationServices,
    shared::{IoRuntime, LogRuntimes},
    ticket::DurabilityTicket,
};
use crate::{
    Coverage, EntryReader, LogClosed, LogConfig, LogEntry, LogError, LogHeader, LogPayload,
    LogRecovery,
    format::{HeaderCas, StoredHeader, StreamId, split_batches},
    lease::select_lease_duration,
    recovery::{RunSource, discard_sealed_log},
};

/// How long `close` lets a checkpoint or merge finish its uploads, so that none lands after the
/// final deletion.
const TASK_STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// The log that this process writes. Dropping the last clone stops it as a crash would.
#[derive(Clone)]
pub struct CommitLog(Arc<LogHandle>);

struct LogHandle {
    shared: Arc<SharedState>,
    confirmer: Confirmer,
    recovery: LogRecovery,
    tasks: Mutex<JoinSet<()>>,
    creation_time: Instant,
}

impl Drop for LogHandle {
    fn drop(&mut self) {
        self.shared.stop();
    }
}

/// Fences the log if a task ends before the log has stopped, so that a panic leaves no caller
/// waiting.
struct TaskExitGuard(Arc<SharedState>);

impl Drop for TaskExitGuard {
    fn drop(&mut self) {
        self.0.fence("one of its tasks has ended");
    }
}

impl CommitLog {
    /// Creates a log with a new id. All its work runs on the current runtime.
    pub async fn create(
        bucket: Bucket,
        environment: Environment,
        server_id: ServerId,
        config: LogConfig,
    ) -> Result<Self, LogError> {
        let current = IoRuntime { runtime: Handle::current(), bucket: bucket.clone() };
        let runtimes = LogRuntimes { segments: current.clone(), background: current };
        Self::create_with_runtimes(bucket, environment, server_id, config, runtimes).await
    }

    /// Like [`Self::create`], but segments are written and data is copied on `runtimes`.
    pub async fn create_with_runtimes(
        bucket: Bucket,
        environment: Environment,
        server_id: ServerId,
        config: LogConfig,
        runtimes: LogRuntimes,
    ) -> Result<Self, LogError> {
        let creation_time = Instant::now();
        let header = create_header(&bucket, &environment, server_id).await?;
        let recovery = LogRecovery::new(bucket.clone(), environment.clone());
        let log_id = header.header.log_id;
        let shared = Arc::new(SharedState::new(log_id, config, environment, bucket, runtimes));
        let (confirmer, confirmer_task) = Confirmer::new(shared.clone());
        let (commands, command_receiver) = mpsc::channel(1);
        let mut tasks = JoinSet::new();
        let writer = Writer::new(shared.clone()).run(command_receiver);
        tasks.spawn_on(supervise_task(&shared, writer), &shared.runtimes.segments.runtime);
        tasks.spawn(supervise_task(&shared, run_checkpointer(shared.clone(), header, commands)));
        tasks.spawn(supervise_task(&shared, run_indexer(shared.clone())));
        tasks.spawn(supervise_task(&shared, run_merger(shared.clone())));
        tasks.spawn(supervise_task(&shared, confirmer_task));
        Ok(Self(Arc::new(LogHandle {
            shared,
            confirmer,
            recovery,
            tasks: Mutex::new(tasks),
            creation_time,
        })))
    }

    /// From now on, segments go to log servers whenever `services` offers an ensemble that responds.
    /// Only the first call has an effect. It spawns a task on the current runtime.
    pub fn start_replication(&self, services: ReplicationServices) {
        let shared = &self.0.shared;
        if shared.replication.set(services.clone()).is_ok() {
            let placement = run_placement(shared.clone(), services);
            self.0.tasks.lock().spawn(supervise_task(shared, placement));
        }
    }

    pub fn get_id(&self) -> LogId {
        self.0.shared.log_id
    }

    /// Queues an entry without copying its records. It never blocks, and any thread may call it.
    ///
    /// The entries of one generation become durable in call order, and recovery never returns one
    /// without its uncovered predecessors. The log retries through an outage without limit, so the
    /// caller must bound the bytes that are not durable yet. Recovery may return a commit's records in
    /// smaller batches.
    pub fn append(&self, mut entry: LogEntry) -> DurabilityTicket {
        let stream = StreamId { database_id: entry.database_id, generation: entry.generation };
        let (ticket, completer) = DurabilityTicket::new();
        let shared = &self.0.shared;
        let LogConfig { large_fragment_bytes, max_awaited_bytes, .. } = shared.config;
        if let LogPayload::Commit { commit, .. } = &mut entry.payload
            && (2 * large_fragment_bytes..=max_awaited_bytes).contains(&commit.get_byte_count())
            && self.uses_log_servers()
        {
            *commit = Arc::new(split_batches(commit, large_fragment_bytes));
        }
        shared.append_entry(Append { stream, payload: entry.payload, completer });
        ticket
    }

    /// Returns `Ok` only if the log was not sealed when this call began.
    pub async fn confirm_ownership(&self) -> Result<(), LogError> {
        self.0.confirmer.confirm_ownership().await
    }

    /// Allows entries to be trimmed. A manifest that covers them must have been committed.
    pub fn mark_covered(
        &self,
        database_id: DatabaseId,
        generation: Generation,
        coverage: Coverage,
    ) {
        let (shared, mut stream) = (&self.0.shared, StreamId { database_id, generation });
        // The batcher comes first, because runs move from it to the ledger.
        if coverage == Coverage::All {
            stream = shared.update_batcher(|it| it.mark_covered(stream)).unwrap_or(stream);
        }
        shared.remove_covered_runs(stream, coverage);
    }

    /// Allows the entries to be trimmed that `manifest`, which has been committed, does not need.
    pub fn mark_covered_by(&self, manifest: &Manifest) {
        let mut streams = manifest.owner.list_log_streams();
        streams.retain(|stream| stream.log_id == self.get_id());
        let ended_generation = (streams.first()).map_or(manifest.owner.generation, |stream| {
            Generation(stream.generation.0.saturating_sub(1))
        });
        self.mark_covered(manifest.database_id, ended_generation, Coverage::All);
        for stream in streams {
            if let Some(coverage) = Coverage::from_manifest(manifest, stream) {
                self.mark_covered(manifest.database_id, stream.generation, coverage);
            }
        }
    }

    /// Has the packs rewritten within seconds that hold covered entries of a database beside other entries.
    pub fn request_erasure(&self, database_id: DatabaseId) {
        self.0.shared.ledger.lock().request_erasure(database_id);
        self.0.shared.merger_wakeup.notify_one();
    }

    /// Returns false only if a database has no uncovered run, and its erasure has never been requested.
    pub fn may_have_entries(&self, database_id: DatabaseId) -> bool {
        let runs = self.0.shared.lock_runs();
        runs.has_database(database_id)
            || self.0.shared.ledger.lock().erased_id_suffixes.contains(&(database_id.0 as u16))
    }

    /// Returns once no object has a covered run of a database, except in a corrupt pack. It costs two
    /// checkpoints and the rewrite of those packs. It waits through an outage of writes, and fails if a deletion does.
    pub async fn erase_covered_entries(&self, database_id: DatabaseId) -> Result<(), LogError> {
        self.0.shared.erase_covered_entries(database_id).await
    }

    /// Waits until the appended entries of a generation are durable, and then is like
    /// [`LogRecovery::find_entries`]. Appends to that generation must have stopped.
    pub async fn find_own_entries(
        &self,
        database_id: DatabaseId,
        generation: Generation,
        above_lsn: Lsn,
    ) -> Result<EntryReader, LogError> {
        let (shared, stream) = (&self.0.shared, StreamId { database_id, generation });
        let mut durable_position = shared.durable_position.subscribe();
        while shared.update_batcher(|batcher| batcher.has_backlog(stream)).ok_or(LogClosed)? {
            shared.stopped.run_until_cancelled(durable_position.changed()).await;
        }

        let (runs, _pinned_packs) = {
            let table = shared.lock_runs();
            shared.ledger.lock().pin_runs(&table, stream)
        };
        let source = RunSource::OwnLog { _pinned_packs };
        Ok(EntryReader::new(self.0.recovery.clone(), shared.log_id, source, &runs, above_lsn))
    }

    pub fn get_statistics(&self) -> LogStatistics {
        let shared = &self.0.shared;
        let (backlog_bytes, tail_bytes) = shared
            .update_batcher(|batcher| {
                (batcher.count_backlog_bytes() as u64, batcher.get_tail_bytes())
            })
            .unwrap_or_default();
        let destination = shared.get_current_destination();
        let responding_members = (destination.get_members().into_iter().flatten())
            .filter(|member| !shared.member_health.is_failing(member.incarnation));
        let statistics = shared.ledger.lock().statistics;
        LogStatistics {
            backlog_bytes,
            tail_bytes,
            responding_member_count: responding_members.count() as u64,
            stored_object_count: shared.store_check.stored_object_count.load(Relaxed),
            pending_write_count: shared.store_check.count_pending_writes(),
            ..statistics
        }
    }

    /// Returns the part of `tail_bytes` that is not allocated yet. The next checkpoint allocates it at once.
    pub fn estimate_checkpoint_bytes(&self) -> u64 {
        self.0.shared.ledger.lock().estimate_checkpoint_bytes()
    }

    /// Returns whether segments go to log servers, or are about to.
    pub fn uses_log_servers(&self) -> bool {
        let destinations = self.0.shared.required_destinations.borrow();
        destinations.iter().any(|destination| destination.get_members().is_some())
    }

    /// Returns a time at which the log was not sealed.
    pub fn get_creation_time(&self) -> Instant {
        self.0.creation_time
    }

    /// Returns for how long after the start of a confirmation this process may serve reads. It can change at
    /// any time, and then applies to earlier confirmations too.
    pub fn get_lease_duration(&self) -> Duration {
        select_lease_duration(self.uses_log_servers())
    }

    /// Returns a position below which object storage has every segment, or a checkpoint in its place.
    pub fn get_stored_position(&self) -> u64 {
        // A log leaves its log servers with a checkpoint, so the destination is read last.
        let statistics = self.0.shared.ledger.lock().statistics;
        match self.uses_log_servers() {
            true => statistics.segment_count - statistics.untrimmed_segment_count,
            false => statistics.segment_count,
        }
    }

    /// Returns why the log is fenced, if it is.
    pub fn get_fence_reason(&self) -> Option<&str> {
        self.0.shared.fence_reason.get().map(String::as_str)
    }

    /// Returns whether another process has been found sealing the log, or its header lost.
    pub fn is_fenced(&self) -> bool {
        self.0.shared.fenced.is_cancelled()
    }

    /// Waits until a write or [`Self::confirm_ownership`] finds that the log is fenced.
    /// [`Self::close`] does not end the wait.
    pub async fn wait_until_fenced(&self) {
        self.0.shared.fenced.cancelled().await;
    }

    /// Fails the pending tickets, seals the log, and trims it if every entry is covered. After an
    /// error, another process can complete these steps through [`LogRecovery`].
    pub async fn close(&self) -> Result<(), LogError> {
        let shared = &self.0.shared;
        let is_backlog_covered = shared.stop().is_some_and(|b| !b.has_uncovered_backlog());
        let mut tasks = std::mem::take(&mut *self.0.tasks.lock());
        _ = timeout(TASK_STOP_TIMEOUT, async { while tasks.join_next().await.is_some() {} }).await;
        drop(tasks);

        let is_covered = is_backlog_covered && shared.lock_runs().is_empty();
        let mut recovery = self.0.recovery.clone();
        if let Some(replication) = shared.replication.get() {
            recovery = recovery.with_token(replication.token.clone());
        }
        let header = recovery.seal_log(shared.log_id, is_covered).await?;
        if is_covered {
            return discard_sealed_log(&shared.bucket, header).await;
        }
        recovery.trim_sealed_log(shared.log_id).await.map(drop)
    }
}

async fn create_header(
    bucket: &Bucket,
    environment: &Environment,
    server_id: ServerId,
) -> Result<StoredHeader, LogError> {
    loop {
        let header = LogHeader::new(LogId(environment.generate_u64()), server_id.clone());
        if let HeaderCas::Written(stored) = StoredHeader::create(bucket, header).await? {
            return Ok(stored);
        }
    }
}

fn supervise_task<F: Future<Output = ()>>(
    shared: &Arc<SharedState>,
    task: F,
) -> impl Future<Output = ()> + use<F> {
    let guard = TaskExitGuard(shared.clone());
    async move {
        task.await;
        drop(guard);
    }
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::MemoryStore;
    use pagestore_platform::SimulatedNetwork;
    use pagestore_types::{Commit, Timestamp};

    use super::*;

    async fn create_log() -> CommitLog {
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "owner");
        let (bucket, server_id) = (MemoryStore::new().connect(), "server".parse().unwrap());
        CommitLog::create(bucket, environment, server_id, LogConfig::default()).await.unwrap()
    }

    fn append_commit(log: &CommitLog, lsn: u64) -> DurabilityTicket {
        let (previous_lsn, lsn) = (Lsn(lsn - 1), Lsn(lsn));
        let commit = Arc::new(Commit { previous_lsn, lsn, page_count: 1, batches: Vec::new() });
        let payload = LogPayload::Commit { commit, time: Timestamp(0) };
        log.append(LogEntry { database_id: DatabaseId(1), generation: Generation::ZERO, payload })
    }

    fn append_while_batcher_is_locked(log: &CommitLog, lsn: u64) -> DurabilityTicket {
        log.0.shared.update_batcher(|_| append_commit(log, lsn)).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_deferred_append_wakes_the_writer_and_precedes_later_appends() {
        let log = create_log().await;
        append_commit(&log, 1).await.unwrap();
        let ticket = append_while_batcher_is_locked(&log, 2);
        timeout(Duration::from_millis(100), ticket).await.unwrap().unwrap();
        let ticket = append_while_batcher_is_locked(&log, 3);
        append_commit(&log, 4).await.unwrap();
        assert!(ticket.is_durable());
    }

    #[tokio::test(start_paused = true)]
    async fn a_deferred_append_fails_when_the_log_stops() {
        let log = create_log().await;
        let ticket = append_while_batcher_is_locked(&log, 1);
        log.0.shared.stop();
        assert_eq!(timeout(Duration::ZERO, ticket).await, Ok(Err(LogClosed)));
    }
}
