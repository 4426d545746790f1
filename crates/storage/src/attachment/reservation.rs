//! An advisory lock on the next commit, with which writers in different processes take turns.
//!
//! It is held in memory only, so a move or a restart drops it. Commits do not check it: writer
//! epochs and `previous_lsn` keep the log correct without it.

use std::time::Duration;

use pagestore_types::{ApiError, Lsn, ReservationOutcome};
use tokio::time::Instant;

use super::Attachment;
use crate::Result;

const MAX_RESERVATION_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) struct CommitReservation {
    holder_id: u64,
    previous_lsn: Lsn,
    expiration_time: Instant,
}

impl Attachment {
    /// Reserves the commit after `previous_lsn` for `duration`, unless that commit is durable or
    /// another holder has reserved it. A zero `duration` ends the holder's reservation.
    pub async fn reserve_commit(
        &self,
        holder_id: u64,
        previous_lsn: Lsn,
        duration: Duration,
    ) -> Result<ReservationOutcome> {
        if duration > MAX_RESERVATION_DURATION {
            return Err(ApiError::invalid_argument(format!(
                "duration_ms is {}; the limit is {}",
                duration.as_millis(),
                MAX_RESERVATION_DURATION.as_millis()
            )));
        }
        self.confirm_durable_state().await?;
        let mut reservation = self.commit_reservation.lock();
        let (durable_lsn, writer_epoch) = {
            let durable = self.durable.borrow();
            (durable.commit.lsn, durable.get_writer_epoch())
        };
        let now = Instant::now();
        let is_held_by_other = reservation.is_some_and(|held| {
            held.holder_id != holder_id
                && held.previous_lsn == durable_lsn
                && held.expiration_time > now
        });
        let is_granted = previous_lsn == durable_lsn && !is_held_by_other;
        if is_granted {
            let expiration_time = now + duration;
            *reservation = Some(CommitReservation { holder_id, previous_lsn, expiration_time });
        }
        let max_commit_bytes = self.store.config.max_commit_bytes;
        Ok(ReservationOutcome { is_granted, durable_lsn, writer_epoch, max_commit_bytes })
    }
}
