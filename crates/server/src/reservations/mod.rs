//! An advisory lock on each database's next commit, with a first-in, first-out queue.
//!
//! Invariants:
//! - A database has at most one holder. Its reservation ends with the next commit, its release, its
//!   duration or its token. While a request waits, only the first one can become the holder.
//! - A commit ends it when it is admitted, so that the next holder's epoch is logged beside it. That
//!   holder is answered only once both are durable.
//! - A suspension of this process, in which no renewal is received, does not count toward its duration.
//! - Commits do not check it: writer epochs and `previous_lsn` keep the log correct without it.
//! - It is held in memory, and in the manifest from a release to the next attach. A failover of an attached
//!   database drops it. A shutdown without a move waits for a limited time until it has ended.
//! - Every reply is confirmed, so its LSN includes each commit acknowledged before the request.
//! - `queues` is not locked across an `await`.

mod queue;
mod stored;

use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_platform::Environment;
use pagestore_protocol::{
    Authenticator, Connection, DatabaseGrant, Principal,
    control::{ReservationReply, ReservationRequest, ServerRequest, TransactionStart},
};
use pagestore_storage::{
    AttachMode, Attachment, ChangeQuery, PendingEpoch, StorageConfig, StorageEngine,
    WriterCondition,
};
use pagestore_types::{
    ApiError, ChangeSet, DatabaseId, ErrorCode, Lsn, ReservationOutcome, ServerAddress, WriterEpoch,
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};

use self::queue::{Holder, Queue, Waiter};
use crate::{
    membership::OwnershipLease, settings::get_wait_timeout, token_lifetime::limit_to_token_lifetime,
};

const MAX_RESERVATION_DURATION: Duration = Duration::from_secs(60);
const MAX_WAITER_COUNT: usize = 1024;
/// How long a move is delayed for a destination that does not answer.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const HOLDER_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Reservations {
    queues: Mutex<HashMap<DatabaseId, Queue>>,
    /// Set before the process exits. From then on, only current holders' requests are granted.
    is_closing: AtomicBool,
    environment: Environment,
    authenticator: Authenticator,
    lease: Arc<OwnershipLease>,
    max_commit_bytes: u64,
    max_streamed_commit_bytes: u64,
}

/// A request has become the holder.
struct Grant {
    /// The epoch that the previous holder's commit has started for it.
    pending_epoch: Option<PendingEpoch>,
}

/// Updates a queue when it is dropped, which a cancelled request does too.
struct QueueGuard<'a, F: FnMut(&mut Queue)> {
    reservations: &'a Reservations,
    database_id: DatabaseId,
    update: F,
}

impl<F: FnMut(&mut Queue)> Drop for QueueGuard<'_, F> {
    fn drop(&mut self) {
        self.reservations.update_queue(self.database_id, &mut self.update);
    }
}

impl Reservations {
    pub fn new(
        environment: Environment,
        authenticator: Authenticator,
        lease: Arc<OwnershipLease>,
        config: &StorageConfig,
    ) -> Self {
        let &StorageConfig { max_commit_bytes, max_streamed_commit_bytes, .. } = config;
        Self {
            queues: Mutex::default(),
            is_closing: AtomicBool::new(false),
            environment,
            authenticator,
            lease,
            max_commit_bytes,
            max_streamed_commit_bytes,
        }
    }

    fn update_queue<T>(&self, database_id: DatabaseId, update: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = self.queues.lock();
        let suspended_duration = self.lease.measure_suspended_duration();
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| {
                queue.exclude_suspensions(suspended_duration);
                !queue.is_unused()
            });
            let queue_count = queues.len();
            queues.reserve(queue_count);
        }
        let queue = queues.entry(database_id).or_default();
        queue.exclude_suspensions(suspended_duration);
        if let Some(holder) = &mut queue.holder
            && holder.watch_key_removal(&self.authenticator).is_some_and(|it| it.is_cancelled())
        {
            (holder.token, holder.admin_key_id) = (None, None);
            let holder_id = holder.id;
            queue.release_reservation(holder_id);
        }
        update(queue)
    }

    fn update_open_queue<T>(
        &self,
        database_id: DatabaseId,
        update: impl FnOnce(&mut Queue) -> T,
    ) -> Result<T, ApiError> {
        self.update_queue(database_id, |queue| match queue.release_count {
            0 => Ok(update(queue)),
            _ => Err(ApiError::unavailable(format!("database {database_id} is being released"))),
        })
    }

    fn update_on_drop<F: FnMut(&mut Queue)>(
        &self,
        database_id: DatabaseId,
        update: F,
    ) -> QueueGuard<'_, F> {
        QueueGuard { reservations: self, database_id, update }
    }

    fn get_token_end(&self, grant: Option<DatabaseGrant>) -> Option<(DatabaseGrant, Instant)> {
        // No reservation lasts for this long without a request.
        const MAX_LIFETIME: Duration = Duration::from_secs(86_400);
        let principal = Principal::Database(grant?);
        let lifetime = limit_to_token_lifetime(MAX_LIFETIME, principal, &self.environment);
        Some((grant?, Instant::now() + lifetime))
    }

    async fn wait_for_key_removal(&self, holder: Option<Holder>) {
        match holder.and_then(|holder| holder.watch_key_removal(&self.authenticator)) {
            Some(removal) => removal.cancelled().await,
            None => std::future::pending().await,
        }
    }

    /// Ends the reservation if a token below `token_generation` holds it.
    pub fn end_revoked_reservation(&self, database_id: DatabaseId, token_generation: u64) {
        self.update_queue(database_id, |queue| {
            if let Some(Holder { id, token: Some((grant, _)), .. }) = queue.holder
                && grant.token_generation < token_generation
            {
                queue.release_reservation(id);
            }
        });
    }

    pub async fn reserve_commit(
        &self,
        attachment: &Arc<Attachment>,
        request: ReservationRequest,
        principal: Principal,
    ) -> Result<ReservationReply, ApiError> {
        let ReservationRequest { holder_id, previous_lsn, duration_ms, transaction } = request;
        let database_id = attachment.get_id();
        check_duration(duration_ms)?;
        let release = |queue: &mut Queue| queue.release_reservation(holder_id);
        let grant = match duration_ms {
            0 => self.update_open_queue(database_id, release).map(|()| None)?,
            _ => self.wait_until_holder(attachment, request, principal).await?,
        };
        let is_holder = grant.is_some();
        let reserved_lsn = Mutex::new(Lsn::ZERO);
        let _request = is_holder.then(|| {
            self.update_on_drop(database_id, |queue| {
                queue.finish_request(holder_id, *reserved_lsn.lock());
            })
        });
        let opened_epoch = match grant.zip(transaction) {
            Some((Grant { pending_epoch: Some(PendingEpoch { epoch, durability }) }, _)) => {
                durability.await.map(|_| Some(epoch))?
            }
            Some((_, transaction)) => open_epoch(attachment, previous_lsn, transaction).await?,
            None => None,
        };
        if is_holder {
            let admitted_lsn = attachment.writer.get_admitted_lsn();
            let max_wait = get_wait_timeout(u32::MAX);
            attachment.view.wait_for_lsn(&[], admitted_lsn, None, max_wait).await?;
        }
        let query = ChangeQuery {
            after_lsn: transaction.map_or(attachment.view.get_durable_lsn(), |_| previous_lsn),
            after_epoch: transaction.and_then(|transaction| transaction.previous_epoch),
            max_wait: Duration::ZERO,
            // Opening an epoch has confirmed the ownership.
            may_lag: opened_epoch.is_some(),
            hidden_lsn: principal.get_oldest_lsn(),
        };
        let changes = attachment.versions.read_changes(query).await?;
        let is_granted = is_holder && request.accepts_lsn(changes.lsn);
        if is_granted {
            *reserved_lsn.lock() = changes.lsn;
        }
        let outcome = self.create_outcome(attachment, is_granted, &changes);
        Ok(ReservationReply { outcome, opened_epoch, changes: transaction.map(|_| changes) })
    }

    /// Returns the reply to a `request` that the end of its token has cancelled, or `None` if it has opened
    /// no epoch. The reply reveals no commit of a later epoch.
    pub async fn report_opened_epoch(
        &self,
        attachment: &Arc<Attachment>,
        request: ReservationRequest,
        principal: Principal,
    ) -> Result<Option<ReservationReply>, ApiError> {
        let Some(TransactionStart { writer_token, previous_epoch, .. }) = request.transaction
        else {
            return Ok(None);
        };
        let Some(epoch) = attachment.writer.find_writer_epoch(writer_token) else {
            return Ok(None);
        };
        // With a repeated token, this only waits until the epoch is durable.
        let condition = WriterCondition { expected_epoch: Some(epoch), expected_lsn: None };
        attachment.writer.open_writer_if(writer_token, condition).await?;
        let query = ChangeQuery {
            after_lsn: request.previous_lsn,
            after_epoch: previous_epoch,
            max_wait: Duration::ZERO,
            may_lag: true,
            hidden_lsn: principal.get_oldest_lsn(),
        };
        let changes = attachment.versions.read_changes(query).await?;
        if changes.writer_epoch != epoch {
            return Err(ApiError::writer_fenced(format!(
                "the request has opened epoch {epoch}, which a later one has ended"
            )));
        }
        Ok(Some(ReservationReply {
            outcome: self.create_outcome(attachment, false, &changes),
            opened_epoch: Some(epoch),
            changes: Some(ChangeSet { min_page_count: 0, pages: None, records: None, ..changes }),
        }))
    }

    fn create_outcome(
        &self,
        attachment: &Attachment,
        is_granted: bool,
        changes: &ChangeSet,
    ) -> ReservationOutcome {
        ReservationOutcome {
            is_granted,
            durable_lsn: changes.lsn,
            writer_epoch: changes.writer_epoch,
            max_commit_bytes: self.max_commit_bytes,
            max_streamed_commit_bytes: self.max_streamed_commit_bytes,
            max_size_bytes: attachment.limits.get_limits().max_size_bytes,
            max_content_bytes: attachment.limits.get_max_content_bytes(),
        }
    }

    /// Returns `None` unless [`Queue::start_request`] has accepted `request` within its `wait_ms`.
    async fn wait_until_holder(
        &self,
        attachment: &Attachment,
        request: ReservationRequest,
        principal: Principal,
    ) -> Result<Option<Grant>, ApiError> {
        let (database_id, duration) = (attachment.get_id(), check_duration(request.duration_ms)?);
        let max_wait = get_wait_timeout(request.transaction.map_or(0, |start| start.wait_ms));
        let (deadline, signal) = (Instant::now() + max_wait, Arc::new(Notify::new()));
        self.update_open_queue(database_id, |queue| {
            if queue.waiters.len() >= MAX_WAITER_COUNT && !max_wait.is_zero() {
                let message = format!("{MAX_WAITER_COUNT} writers are waiting for the reservation");
                return Err(ApiError::throttled(message));
            }
            queue.expire_holder(attachment.get_start_time(), attachment.writer.get_admitted_lsn());
            queue.waiters.push_back(Waiter {
                holder_id: request.holder_id,
                writer_id: request.transaction.map(|start| start.writer_token.get_writer_id()),
                signal: signal.clone(),
            });
            Ok(())
        })??;
        let _waiter = self.update_on_drop(database_id, |queue| queue.remove_waiter(&signal));
        let mut pending_epoch = None;
        loop {
            let (is_holder, position, holder) =
                self.update_open_queue(database_id, |queue| {
                    let admitted_lsn = attachment.writer.get_admitted_lsn();
                    queue.expire_holder(attachment.get_start_time(), admitted_lsn);
                    if self.is_closing.load(Relaxed)
                        && queue
                            .get_holder(admitted_lsn)
                            .is_none_or(|it| it.id != request.holder_id)
                    {
                        return Err(ApiError::unavailable("the server is shutting down"));
                    }
                    let position =
                        queue.find_waiter(&signal).filter(|_| request.accepts_lsn(admitted_lsn));
                    let is_holder = position.is_some()
                        && attachment.is_active()
                        && queue.start_request(request.holder_id, duration, admitted_lsn);
                    if is_holder && let Some(holder) = &mut queue.holder {
                        holder.token = self.get_token_end(principal.get_grant());
                        holder.admin_key_id = principal.get_admin_key_id();
                    }
                    Ok((is_holder, position, queue.get_holder(admitted_lsn)))
                })??;
            if is_holder
                || position.is_none()
                || Instant::now() >= deadline
                || !attachment.is_active()
            {
                return Ok(is_holder.then_some(Grant { pending_epoch }));
            }
            // Only the first waiter watches the holder. Each of the holder's requests wakes it.
            let holder = holder.filter(|holder| position == Some(0) && !holder.is_starting);
            let expiration_time = (holder.filter(|holder| holder.request_count == 0))
                .map_or(deadline, |holder| holder.get_end_time().min(deadline));
            let reserved_lsn = holder.map_or(Lsn::MAX, |holder| holder.previous_lsn);
            let token = (request.transaction)
                .filter(|start| start.accepts_later_lsn && needs_epoch(attachment, start))
                .map(|start| start.writer_token);
            pending_epoch = tokio::select! {
                biased;
                result = attachment.writer.wait_for_admission(reserved_lsn, token), if holder.is_some() => result?,
                () = signal.notified() => None,
                () = self.wait_for_key_removal(holder) => None,
                () = sleep_until(expiration_time) => None,
            };
        }
    }

    /// Grants no further reservation, and returns once all have ended or moved.
    pub async fn finish_reservations(&self, engine: &Arc<StorageEngine>) {
        self.is_closing.store(true, Relaxed);
        let database_ids = BTreeSet::from_iter(self.queues.lock().keys().copied());
        for database_id in database_ids {
            while self.has_holder(engine, database_id).await {
                sleep(HOLDER_POLL_INTERVAL).await;
            }
        }
    }

    /// It attaches an evicted database, since only its LSN tells whether a commit has ended the reservation.
    async fn has_holder(&self, engine: &Arc<StorageEngine>, database_id: DatabaseId) -> bool {
        self.update_queue(database_id, |queue| queue.get_holder(Lsn::ZERO).is_some())
            && engine.attach(database_id, AttachMode::OnDemand).await.is_ok_and(|attachment| {
                self.update_queue(database_id, |queue| {
                    let admitted_lsn = attachment.writer.get_admitted_lsn();
                    queue.expire_holder(attachment.get_start_time(), admitted_lsn);
                    queue.get_holder(admitted_lsn).is_some()
                })
            })
    }

    /// Releases a database, whose transaction in progress keeps its write lock. That also goes to `successor`
    /// first, because release 0.4.0 does not find it in the manifest. Waiting requests are refused, and wait there again.
    pub async fn release_database(
        &self,
        engine: &Arc<StorageEngine>,
        database_id: DatabaseId,
        successor: Option<ServerAddress>,
        has_read_period: bool,
    ) -> Result<(), ApiError> {
        let attachment = engine.get_attachment(database_id);
        let (attach_time, admitted_lsn) = attachment.map_or((Instant::now(), Lsn::ZERO), |it| {
            (it.get_start_time(), it.writer.get_admitted_lsn())
        });
        let holder = self.update_queue(database_id, |queue| {
            queue.expire_holder(attach_time, admitted_lsn);
            queue.release_count += 1;
            queue.wake_first_waiter();
            queue.get_holder(admitted_lsn)
        });
        let _release = self.update_on_drop(database_id, |queue| queue.release_count -= 1);
        if let (Some(holder), Some(successor)) = (holder, &successor) {
            let remaining_duration = holder.get_remaining_duration();
            let hand_over = || {
                let handover =
                    self.hand_over(database_id, holder, remaining_duration, &successor.address);
                timeout(HANDOVER_TIMEOUT, handover)
            };
            let suspended_duration = self.lease.measure_suspended_duration();
            // A timeout during a suspension of this process is no failure of the destination.
            if !matches!(hand_over().await, Ok(Ok(())))
                && self.lease.measure_suspended_duration() > suspended_duration
            {
                _ = hand_over().await;
            }
        }
        match successor {
            Some(successor) if has_read_period => {
                engine.begin_release(database_id, successor).await?
            }
            _ => engine.release(database_id, successor).await?,
        }
        self.update_queue(database_id, |queue| queue.holder = None);
        Ok(())
    }

    async fn hand_over(
        &self,
        database_id: DatabaseId,
        holder: Holder,
        remaining_duration: Duration,
        address: &str,
    ) -> Result<(), ApiError> {
        let request = ServerRequest::AdoptReservation {
            holder_id: holder.id,
            previous_lsn: holder.previous_lsn,
            duration_ms: remaining_duration.as_millis() as u32,
            grant: holder.token.map(|(grant, _)| grant),
            admin_key_id: holder.admin_key_id,
            is_in_manifest: true,
        };
        let connection =
            Connection::connect_as_node(&self.environment, address, &self.authenticator).await?;
        connection.call_server(database_id, request, HANDOVER_TIMEOUT).await
    }

    pub fn adopt_reservation(
        &self,
        database_id: DatabaseId,
        holder_id: u64,
        previous_lsn: Lsn,
        duration_ms: u32,
        grant: Option<DatabaseGrant>,
        admin_key_id: Option<u32>,
    ) -> Result<(), ApiError> {
        let holder = self.create_adopted_holder(
            holder_id,
            previous_lsn,
            check_duration(duration_ms)?,
            grant,
            admin_key_id,
        );
        self.update_queue(database_id, |queue| queue.holder = Some(holder));
        Ok(())
    }

    fn create_adopted_holder(
        &self,
        holder_id: u64,
        previous_lsn: Lsn,
        duration: Duration,
        grant: Option<DatabaseGrant>,
        admin_key_id: Option<u32>,
    ) -> Holder {
        Holder {
            id: holder_id,
            writer_id: None,
            adoption_time: Some(Instant::now()),
            is_from_manifest: false,
            previous_lsn,
            duration,
            expiration_time: Instant::now() + MAX_RESERVATION_DURATION,
            request_count: 0,
            is_starting: false,
            token: self.get_token_end(grant),
            admin_key_id,
        }
    }
}

fn check_duration(duration_ms: u32) -> Result<Duration, ApiError> {
    let (duration, limit) = (Duration::from_millis(duration_ms.into()), MAX_RESERVATION_DURATION);
    if duration > limit {
        let message = format!("duration_ms is {duration_ms}; the limit is {}", limit.as_millis());
        return Err(ApiError::invalid_argument(message));
    }
    Ok(duration)
}

fn needs_epoch(attachment: &Attachment, transaction: &TransactionStart) -> bool {
    transaction.owned_epoch != Some(attachment.writer.get_admitted_epoch())
}

/// Opens an epoch for the new holder, unless it has the current one. That saves it a round trip,
/// and settles every commit of earlier holders.
async fn open_epoch(
    attachment: &Arc<Attachment>,
    previous_lsn: Lsn,
    transaction: TransactionStart,
) -> Result<Option<WriterEpoch>, ApiError> {
    if !needs_epoch(attachment, &transaction) {
        return Ok(None);
    }
    let expected_lsn = (!transaction.accepts_later_lsn).then_some(previous_lsn);
    let condition = WriterCondition { expected_epoch: None, expected_lsn };
    match attachment.writer.open_writer_if(transaction.writer_token, condition).await {
        Ok((epoch, _)) => Ok(Some(epoch)),
        // The log has moved on, or the token's epoch has ended since an earlier attempt.
        Err(error) if matches!(error.code, ErrorCode::LsnConflict | ErrorCode::WriterFenced) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}
