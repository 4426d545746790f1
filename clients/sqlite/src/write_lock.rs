//! The right to make a database's next commit: SQLite's `RESERVED` lock.
//!
//! Connections of one process exclude each other with a flag. Processes exclude each other with
//! the server's advisory reservation, which can be lost. Correctness does not depend on either:
//! - A commit names its snapshot as `previous_lsn`, so it cannot overwrite another commit.
//! - The server takes a commit with a stored epoch and LSN for a resend, and acknowledges it. An
//!   epoch is therefore taken out of `SharedDatabase::writer` for each commit, and is put back
//!   only once that commit is durable. No two transactions are sent with the same epoch and LSN.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagestore_client::{
    ApiError, Commit, Database, ErrorCode, Lsn, ReservationOutcome, WriterState, WriterToken,
};
use pagestore_platform::Environment;

use crate::{
    error::{Error, Result},
    runtime::BackgroundTask,
    shared_database::SharedDatabase,
};

/// How long a killed or paused process keeps other writers waiting.
const RESERVATION_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Excludes the other connections of this process.
struct LocalLock(Arc<SharedDatabase>);

impl LocalLock {
    fn acquire(database: &Arc<SharedDatabase>) -> Result<Self> {
        match database.is_write_locked.swap(true, Ordering::Acquire) {
            true => Err(Error::Locked),
            false => Ok(Self(database.clone())),
        }
    }
}

impl Drop for LocalLock {
    fn drop(&mut self) {
        self.0.is_write_locked.store(false, Ordering::Release);
    }
}

#[derive(Clone)]
struct Reservation {
    remote: Database,
    holder_id: u64,
    previous_lsn: Lsn,
}

impl Reservation {
    async fn set_duration(self, duration: Duration) -> Result<ReservationOutcome, ApiError> {
        self.remote.reserve_commit(self.holder_id, self.previous_lsn, duration).await
    }

    async fn renew_periodically(self) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // A lost reservation matters only if another writer commits, which the commit detects.
            let _ = self.clone().set_duration(RESERVATION_DURATION).await;
        }
    }
}

pub struct WriteLock {
    reservation: Reservation,
    outcome: ReservationOutcome,
    /// `None` once a commit has been sent, which ends the reservation.
    renewal: Option<BackgroundTask>,
    local_lock: LocalLock,
}

impl WriteLock {
    /// Fails with a busy error unless `snapshot_lsn` is the end of the log and no other connection
    /// has the lock.
    pub fn acquire(database: &Arc<SharedDatabase>, snapshot_lsn: Lsn) -> Result<Self> {
        let local_lock = LocalLock::acquire(database)?;
        let reservation = Reservation {
            remote: database.remote.clone(),
            holder_id: database.holder_id,
            previous_lsn: snapshot_lsn,
        };
        let runtime = database.get_runtime();
        let outcome = runtime.run_task(reservation.clone().set_duration(RESERVATION_DURATION))?;
        if outcome.durable_lsn > snapshot_lsn {
            database.require_lsn(outcome.durable_lsn);
            return Err(Error::StaleSnapshot);
        }
        if !outcome.is_granted {
            return Err(Error::Locked);
        }
        let renewal = Some(runtime.spawn_background_task(reservation.clone().renew_periodically()));
        Ok(Self { reservation, outcome, renewal, local_lock })
    }

    pub fn get_max_commit_bytes(&self) -> u64 {
        self.outcome.max_commit_bytes
    }

    /// Returns once `commit` is durable. The lock must be dropped afterwards.
    pub fn send_commit(&mut self, commit: Commit) -> Result<()> {
        let database = &self.local_lock.0;
        let (remote, runtime) = (database.remote.clone(), database.get_runtime());
        let (previous_lsn, lsn) = (commit.previous_lsn, commit.lsn);
        let current = WriterState { epoch: self.outcome.writer_epoch, durable_lsn: previous_lsn };
        let own_writer = database.writer.lock().take().filter(|writer| *writer == current);
        let writer = match own_writer {
            Some(writer) => writer,
            None => {
                let (remote, token) =
                    (remote.clone(), WriterToken(Environment::system().generate_u128()));
                runtime.run_task(async move { remote.open_epoch(token).await })?
            }
        };
        if writer.durable_lsn != previous_lsn {
            database.require_lsn(writer.durable_lsn);
            return Err(Error::Fenced(previous_lsn));
        }
        let task = runtime.spawn_task(async move { remote.commit(writer.epoch, commit).await })?;
        let result = task.wait_for_result();
        self.renewal = None;
        match result.unwrap_or_else(|error| Err(ApiError::unavailable(error.to_string()))) {
            Ok(_) => *database.writer.lock() = Some(WriterState { durable_lsn: lsn, ..writer }),
            // An earlier attempt was stored before the fence.
            Err(ApiError { code: ErrorCode::WriterFenced, final_lsn: Some(final_lsn), .. })
                if final_lsn >= lsn => {}
            Err(ApiError { code: ErrorCode::WriterFenced, final_lsn: Some(_), .. }) => {
                database.require_lsn(lsn);
                return Err(Error::Fenced(previous_lsn));
            }
            Err(cause) => {
                database.require_lsn(lsn);
                return Err(Error::UnknownCommitOutcome { lsn, cause });
            }
        }
        Ok(())
    }
}

impl Drop for WriteLock {
    fn drop(&mut self) {
        if self.renewal.take().is_some() {
            let release = self.reservation.clone().set_duration(Duration::ZERO);
            // After a failure, the reservation expires by itself.
            let _ = self.local_lock.0.get_runtime().run_task(async {
                tokio::time::timeout(RESERVATION_DURATION, release).await.map_err(|_| Error::Locked)
            });
        }
    }
}
