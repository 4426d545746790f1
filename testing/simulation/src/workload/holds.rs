//! Version holds and commit reservations, which must outlast moves and evictions.

use std::time::Duration;

use pagestore_client::Database;
use pagestore_types::{ErrorCode, Lsn};
use tokio::time::Instant;

use super::TrackedDatabase;
use crate::{
    faults::Fault,
    model::Existence,
    report::{Violation, ensure},
};

/// It ends before the check of erasure, also if its client is stopped.
const HOLD_DURATION: Duration = Duration::from_secs(8);
const RESERVATION_DURATION: Duration = Duration::from_secs(4);
/// The resolution of the cluster's time.
const CLOCK_ERROR: Duration = Duration::from_secs(1);

/// Holds one version after another, and checks that it stays readable.
pub(super) async fn run_version_holder(database: &TrackedDatabase) -> Result<(), Violation> {
    let (random, handle) = (&database.context.random, database.open_handle());
    // Several wrong clocks can shorten a hold by any amount.
    let has_clock_jumps = database.context.scenario.faults.contains(&Fault::ClockJump);
    while database.get_knowledge().existence != Existence::Deleted {
        random.sleep_for(100..=4000).await;
        let (hold_id, lsn) = (random.generate_u64(), database.get_knowledge().durable_lsn);
        let end_time = Instant::now() + HOLD_DURATION - CLOCK_ERROR;
        match handle.hold_version(hold_id, Lsn(lsn), HOLD_DURATION).await {
            Ok(()) => {}
            Err(error) if error.code == ErrorCode::LsnExpired => {
                database.get_model().check_expiration(lsn)?;
                continue;
            }
            Err(error) => {
                database.check_error("hold_version", &error)?;
                continue;
            }
        }
        random.sleep_for(100..=6000).await;
        match handle.get_status().await {
            Ok(_) if has_clock_jumps || Instant::now() >= end_time => {}
            Ok(status) => {
                let oldest_lsn = status.oldest_lsn.0;
                ensure!(oldest_lsn <= lsn, "oldest_lsn is {oldest_lsn}, but LSN {lsn} is held");
                database.record_event("hold verified", format_args!("at {lsn}"));
            }
            Err(error) => database.check_error("get_status", &error)?,
        }
        if let Err(error) = handle.hold_version(hold_id, Lsn(lsn), Duration::ZERO).await {
            database.check_error("hold_version", &error)?;
        }
    }
    Ok(())
}

/// Takes one reservation after another, and checks that a second holder does not get it too.
pub(super) async fn run_reservation_holder(database: &TrackedDatabase) -> Result<(), Violation> {
    let (context, random) = (&database.context, &database.context.random);
    let (handle, other_handle) = (database.open_handle(), database.open_handle());
    while database.get_knowledge().existence != Existence::Deleted {
        random.sleep_for(100..=3000).await;
        let (holder_id, other_id) = (random.generate_u64(), random.generate_u64());
        let lsn = Lsn(database.get_knowledge().durable_lsn);
        let end_time = Instant::now() + RESERVATION_DURATION - CLOCK_ERROR;
        if !reserve_commit(database, &handle, holder_id, lsn, RESERVATION_DURATION).await? {
            continue;
        }
        random.sleep_for(1..=2000).await;
        let is_granted_twice =
            reserve_commit(database, &other_handle, other_id, lsn, Duration::from_millis(1))
                .await?;
        // A failover drops the reservation.
        if Instant::now() < end_time && !context.may_have_failed_over.get() {
            ensure!(!is_granted_twice, "two holders have reserved the commit after LSN {lsn}");
            database.record_event("reservation verified", format_args!("after {lsn}"));
        }
        reserve_commit(database, &handle, holder_id, lsn, Duration::ZERO).await?;
    }
    Ok(())
}

/// Returns whether the reservation is known to be granted.
async fn reserve_commit(
    database: &TrackedDatabase,
    handle: &Database,
    holder_id: u64,
    previous_lsn: Lsn,
    duration: Duration,
) -> Result<bool, Violation> {
    match handle.reserve_commit(holder_id, previous_lsn, duration).await {
        Ok(outcome) => Ok(outcome.is_granted),
        Err(error) => database.check_error("reserve_commit", &error).map(|()| false),
    }
}
