//! The right to make a database's next commit.
//!
//! It is the server's reservation, for which all writers wait in one queue. A failover can lose
//! it, so correctness does not depend on it:
//! - A commit names its snapshot as `previous_lsn`, so it cannot overwrite another commit.
//! - The server takes a commit with a stored epoch and LSN for a resend, and acknowledges it. A
//!   commit therefore first claims its LSN in `SharedDatabase::owned_epoch`. No two transactions are
//!   sent with the same epoch and LSN.
//! - A transaction that has lost the lock cannot commit once another has it, which may rely on the
//!   snapshot to change another database. A new epoch ensures that between processes, and
//!   `SharedDatabase::last_holder_id` within one.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_client::{
    ApiError, CommitHeader, Database, ErrorCode, Lsn, ReservationRequest, TransactionStart,
    WriterCondition, WriterEpoch, WriterToken,
};
use pagestore_platform::Environment;

use crate::{
    database_handle::{DatabaseHandle, OwnedEpoch},
    error::{Error, Result},
    page_cache::Snapshot,
    runtime::{BackgroundTask, Completion, PendingResult},
};

/// How long a killed or paused process keeps other writers waiting.
pub const RESERVATION_DURATION: Duration = Duration::from_secs(3);
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// After this long in the server's queue, a request is repeated.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(60);

/// A larger commit is streamed, which bounds the memory that it needs here and on the server.
const MAX_BUFFERED_COMMIT_BYTES: u64 = 32 << 20;
/// At least what the server's index needs for a record of a commit that is not streamed.
const INDEX_BYTES_PER_RECORD: u64 = 96;

/// Decides for how long the calling thread waits for the cluster.
pub trait WaitPolicy: Copy {
    /// Waits for `pending`, or fails with [`Error::Interrupted`].
    fn wait_interruptibly<T>(self, pending: PendingResult<T>) -> Result<T>;

    fn is_interrupted(self) -> bool;

    /// Returns whether to keep waiting for a lock. It sleeps first, until `completion` at the latest.
    fn invoke_busy_handler(self, completion: Option<Completion>) -> bool;
}

#[derive(Clone)]
struct Holder {
    database: Arc<DatabaseHandle>,
    id: u64,
}

impl Holder {
    fn new(database: &Arc<DatabaseHandle>) -> Self {
        Self { database: database.clone(), id: Environment::system().generate_u64() }
    }

    /// Requests the reservation, and confirms the latest snapshot. With `required_snapshot`, the
    /// reservation is granted only if that is the latest one.
    async fn request_reservation(
        self,
        required_snapshot: Option<Snapshot>,
        max_wait: Duration,
    ) -> Result<Option<Reservation>> {
        let database = &self.database;
        // It outlives its iteration, because its release would also end the next grant to `self.id`.
        let mut reservation: Option<Reservation> = None;
        loop {
            let base = database.get_base_version();
            if required_snapshot.is_some_and(|snapshot| snapshot != base.snapshot) {
                return Err(Error::StaleSnapshot);
            }
            let owned_epoch = database.shared.owned_epoch.lock().map(|owned| owned.epoch);
            let request = ReservationRequest {
                holder_id: self.id,
                previous_lsn: base.snapshot.lsn,
                duration_ms: RESERVATION_DURATION.as_millis() as u32,
                transaction: Some(TransactionStart {
                    previous_epoch: base.epoch,
                    accepts_later_lsn: required_snapshot.is_none(),
                    wait_ms: max_wait.as_millis() as u32,
                    owned_epoch,
                    writer_token: generate_writer_token(database),
                }),
            };
            let reply = database.remote.request_reservation(request).await;
            // A request that has timed out may have been granted.
            if reply.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
                self.start_release(base.snapshot.lsn)?;
            }
            let reply = reply?;
            let outcome = reply.outcome;
            if let Some(epoch) = reply.opened_epoch {
                record_epoch(database, epoch, outcome.durable_lsn);
            }
            if let Some(superseded) = &mut reservation {
                superseded.renewal = None;
            }
            reservation = outcome.is_granted.then(|| Reservation {
                renewal: Some(self.start_renewal(outcome.durable_lsn)),
                holder: self.clone(),
                previous_lsn: outcome.durable_lsn,
                epoch: outcome.writer_epoch,
                is_epoch_reused: owned_epoch == Some(outcome.writer_epoch),
                max_commit_bytes: outcome.max_commit_bytes,
                max_streamed_commit_bytes: outcome.max_streamed_commit_bytes,
                max_size_bytes: outcome.max_size_bytes,
                max_content_bytes: outcome.max_content_bytes,
            });
            let changes =
                reply.changes.ok_or(Error::Internal("a reservation reply lacks changes"))?;
            let is_current = database.apply_changes(base, &changes, true);
            let latest = database.get_latest_snapshot();
            if is_current && required_snapshot.is_none_or(|snapshot| snapshot == latest) {
                return Ok(reservation);
            }
        }
    }

    fn start_renewal(&self, previous_lsn: Lsn) -> BackgroundTask {
        let (remote, id) = (self.database.remote.clone(), self.id);
        self.database.get_runtime().spawn_background_task(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                // The commit detects a lost reservation.
                let _ = remote.reserve_commit(id, previous_lsn, RESERVATION_DURATION).await;
            }
        })
    }

    /// Ends the reservation, or leaves the queue. After a failure, it expires by itself.
    fn start_release(&self, previous_lsn: Lsn) -> Result<PendingResult<()>> {
        let (remote, id) = (self.database.remote.clone(), self.id);
        self.database.get_runtime().spawn_task(async move {
            let release = remote.reserve_commit(id, previous_lsn, Duration::ZERO);
            let _ = tokio::time::timeout(RESERVATION_DURATION, release).await;
        })
    }
}

fn generate_writer_token(database: &DatabaseHandle) -> WriterToken {
    WriterToken::new(database.get_runtime().writer_id, Environment::system().generate_u64())
}

fn record_epoch(database: &DatabaseHandle, epoch: WriterEpoch, start_lsn: Lsn) {
    *database.shared.owned_epoch.lock() = Some(OwnedEpoch { epoch, sent_lsn: start_lsn });
}

/// A granted reservation. Dropping it starts its release, also if nobody waits for it any longer.
struct Reservation {
    holder: Holder,
    previous_lsn: Lsn,
    /// The current writer epoch at the time of the grant.
    epoch: WriterEpoch,
    /// Whether the request named `epoch` as that of this process, so that the server opened none.
    is_epoch_reused: bool,
    max_commit_bytes: u64,
    max_streamed_commit_bytes: u64,
    max_size_bytes: Option<u64>,
    max_content_bytes: Option<u64>,
    /// `None` once the reservation has ended.
    renewal: Option<BackgroundTask>,
}

impl Reservation {
    fn start_release(&mut self) -> Option<PendingResult<()>> {
        drop(self.renewal.take()?);
        self.holder.start_release(self.previous_lsn).ok()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.start_release();
    }
}

/// Dropping it waits for the release, so that the next writer needs no busy timeout.
pub struct WriteLock(Reservation);

impl WriteLock {
    /// Supersedes the process's earlier lock. If the commit of that one may be in flight, it repeats
    /// the request without the epoch. The server then opens another, which settles the outcome.
    fn acquire_lock(
        mut request_reservation: impl FnMut() -> Result<Option<Reservation>>,
    ) -> Result<Option<Self>> {
        while let Some(lock) = request_reservation()?.map(Self) {
            let Reservation { holder, epoch, is_epoch_reused, previous_lsn, .. } = &lock.0;
            let mut owned_epoch = holder.database.shared.owned_epoch.lock();
            holder.database.shared.last_holder_id.store(holder.id, Relaxed);
            // A commit that has failed while the request was waiting has given the epoch up.
            let is_unsettled = owned_epoch
                .take_if(|owned| owned.epoch == *epoch && owned.sent_lsn > *previous_lsn)
                .is_some()
                || (*is_epoch_reused && owned_epoch.is_none_or(|owned| owned.epoch != *epoch));
            drop(owned_epoch);
            if !is_unsettled {
                return Ok(Some(lock));
            }
        }
        Ok(None)
    }

    /// Locks `snapshot`, which the transaction may have read. It does not wait: the
    /// other writer's commit would make the snapshot stale.
    pub fn lock_snapshot(
        database: &Arc<DatabaseHandle>,
        snapshot: Snapshot,
        policy: impl WaitPolicy,
    ) -> Result<Self> {
        let lock = Self::acquire_lock(|| {
            let request = Holder::new(database).request_reservation(Some(snapshot), Duration::ZERO);
            policy.wait_interruptibly(database.get_runtime().spawn_task(request)?)?
        });
        lock?.ok_or(Error::Locked)
    }

    /// Locks the latest version, and waits for as long as the connection's busy handler allows. The
    /// latest snapshot is confirmed even if the result is `None`.
    pub fn lock_latest_version(
        database: &Arc<DatabaseHandle>,
        policy: impl WaitPolicy,
    ) -> Result<Option<Self>> {
        Self::acquire_lock(|| Self::wait_for_reservation(database, policy))
    }

    fn wait_for_reservation(
        database: &Arc<DatabaseHandle>,
        policy: impl WaitPolicy,
    ) -> Result<Option<Reservation>> {
        let holder = Holder::new(database);
        let start_request = |max_wait| {
            database.get_runtime().spawn_task(holder.clone().request_reservation(None, max_wait))
        };
        let mut reservation = policy.wait_interruptibly(start_request(Duration::ZERO)?)??;
        // The first call only asks whether to wait. Later ones pace repeated requests.
        let mut skipped_sleep = Some(database.get_runtime().create_signaled_completion());
        while reservation.is_none() && policy.invoke_busy_handler(skipped_sleep.take()) {
            let pending = start_request(MAX_QUEUE_WAIT)?;
            while !pending.is_complete() {
                let is_interrupted = policy.is_interrupted();
                if is_interrupted || !policy.invoke_busy_handler(Some(pending.completion.clone())) {
                    drop(pending);
                    holder.start_release(database.get_latest_snapshot().lsn)?.wait_for_result()?;
                    return if is_interrupted { Err(Error::Interrupted) } else { Ok(None) };
                }
            }
            reservation = pending.wait_for_result()??;
        }
        Ok(reservation)
    }

    pub fn get_database(&self) -> &Arc<DatabaseHandle> {
        &self.0.holder.database
    }

    /// Continues with another token.
    pub fn set_database(&mut self, database: Arc<DatabaseHandle>) {
        let Reservation { holder, renewal, previous_lsn, .. } = &mut self.0;
        holder.database = database;
        *renewal = renewal.take().map(|_| holder.start_renewal(*previous_lsn));
    }

    /// Returns whether a commit with `record_count` records of `byte_count` bytes is sent as a stream.
    pub fn is_stream_needed(&self, byte_count: u64, record_count: u64) -> Result<bool> {
        let Reservation { max_commit_bytes, max_streamed_commit_bytes, .. } = self.0;
        if byte_count > max_streamed_commit_bytes {
            return Err(Error::CommitTooLarge(max_streamed_commit_bytes));
        }
        Ok(byte_count > MAX_BUFFERED_COMMIT_BYTES
            || byte_count + record_count * INDEX_BYTES_PER_RECORD > max_commit_bytes)
    }

    pub fn get_max_content_bytes(&self) -> Option<u64> {
        self.0.max_content_bytes
    }

    pub fn has_size_limit(&self) -> bool {
        self.0.max_size_bytes.is_some()
    }

    /// Precedes the commit of a deletion that grows the database. Within the size limit, it sends no request.
    pub fn allow_growth(&self, header: CommitHeader) -> Result<()> {
        let (CommitHeader { previous_lsn, page_count, .. }, database) =
            (header, self.get_database());
        let page_size = database.get_page_size() as u64;
        if self.0.max_size_bytes.is_none_or(|limit| page_count <= limit / page_size) {
            return Ok(());
        }
        let remote = database.remote.clone();
        let request = async move { remote.allow_growth(previous_lsn, page_count).await };
        match database.get_runtime().spawn_task(request)?.wait_for_result()? {
            Err(cause) if cause.code == ErrorCode::TooLarge => {
                Err(Error::CommitRefusedAsTooLarge(cause))
            }
            // The commit reports a lost lock, and a server that does not know the request.
            Err(ApiError { code: ErrorCode::LsnConflict | ErrorCode::InvalidArgument, .. }) => {
                Ok(())
            }
            result => Ok(result?),
        }
    }

    /// Runs `send` in the runtime and `supply_records` on this thread. Returns the epoch of the commit
    /// once it is durable. An interrupt does not end the wait, since the outcome would be unknown.
    pub fn send_commit<Task>(
        &mut self,
        CommitHeader { previous_lsn, lsn, .. }: CommitHeader,
        send: impl FnOnce(Database, WriterEpoch) -> Task,
        supply_records: impl FnOnce(),
    ) -> Result<WriterEpoch>
    where
        Task: Future<Output = std::result::Result<Lsn, ApiError>> + Send + 'static,
    {
        let database = self.get_database().clone();
        let epoch = self.claim_lsn(previous_lsn, lsn)?;
        let (remote, token) = (database.remote.clone(), generate_writer_token(&database));
        let commit = send(remote.clone(), epoch);
        let task = database.get_runtime().spawn_task(async move {
            match commit.await {
                // A server with a higher limit may have stored an earlier attempt.
                Err(refusal) if refusal.code == ErrorCode::TooLarge => {
                    let condition =
                        WriterCondition { expected_epoch: Some(epoch), expected_lsn: None };
                    match remote.open_epoch_if(token, condition).await {
                        Ok(writer) if writer.durable_lsn >= lsn => Ok(lsn),
                        Ok(_) => Err(refusal),
                        Err(error) => Err(ApiError::unavailable(format!("{refusal}; {error}"))),
                    }
                }
                result => result,
            }
        })?;
        supply_records();
        let result = task.wait_for_result();
        self.0.renewal = None;
        let error =
            match result.unwrap_or_else(|error| Err(ApiError::unavailable(error.to_string()))) {
                Ok(_) => return Ok(epoch),
                // An earlier attempt was stored before the fence.
                Err(ApiError {
                    code: ErrorCode::WriterFenced, final_lsn: Some(final_lsn), ..
                }) if final_lsn >= lsn => {
                    return Ok(epoch);
                }
                Err(
                    ApiError { code: ErrorCode::WriterFenced, final_lsn: Some(_), .. }
                    | ApiError { code: ErrorCode::LsnConflict, .. },
                ) => {
                    self.0.holder.start_release(previous_lsn)?.wait_for_result()?;
                    Error::Fenced(previous_lsn)
                }
                Err(cause) if cause.code == ErrorCode::TooLarge => {
                    self.0.holder.start_release(previous_lsn)?.wait_for_result()?;
                    Error::CommitRefusedAsTooLarge(cause)
                }
                Err(cause) => {
                    self.0.holder.start_release(previous_lsn)?;
                    Error::UnknownCommitOutcome { lsn, cause }
                }
            };
        // The next transaction opens an epoch, which settles the outcome before it reads.
        database.shared.owned_epoch.lock().take_if(|owned| owned.epoch == epoch);
        database.require_confirmation();
        Err(error)
    }

    /// Returns an epoch in which no other commit has been or will be sent with `lsn`.
    fn claim_lsn(&self, previous_lsn: Lsn, lsn: Lsn) -> Result<WriterEpoch> {
        let database = self.get_database();
        let mut owned_epoch = database.shared.owned_epoch.lock();
        if database.shared.last_holder_id.load(Relaxed) != self.0.holder.id {
            return Err(Error::Fenced(previous_lsn));
        }
        if let Some(owned) = &mut *owned_epoch
            && owned.epoch == self.0.epoch
            && owned.sent_lsn <= previous_lsn
        {
            owned.sent_lsn = lsn;
            return Ok(owned.epoch);
        }
        drop(owned_epoch);
        let (remote, token) = (database.remote.clone(), generate_writer_token(database));
        let condition = WriterCondition {
            expected_epoch: Some(self.0.epoch),
            expected_lsn: Some(previous_lsn),
        };
        let task = database
            .get_runtime()
            .spawn_task(async move { remote.open_epoch_if(token, condition).await })?;
        match task.wait_for_result()? {
            Ok(writer) if writer.durable_lsn == previous_lsn => {
                record_epoch(database, writer.epoch, lsn);
                Ok(writer.epoch)
            }
            Ok(_)
            | Err(ApiError { code: ErrorCode::WriterFenced | ErrorCode::LsnConflict, .. }) => {
                database.require_confirmation();
                Err(Error::Fenced(previous_lsn))
            }
            Err(error) => Err(error.into()),
        }
    }
}

impl Drop for WriteLock {
    fn drop(&mut self) {
        drop(self.0.start_release().map(PendingResult::wait_for_result));
    }
}
