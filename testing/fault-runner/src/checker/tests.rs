//! Plants violations in a valid history, one at a time.

use pagestore_reference::Operation;
use pagestore_types::{ApiError, DatabaseId, Lsn};

use super::*;
use crate::{
    CommitSpecification, FaultKind,
    history::{CallMode, Reply},
};

const PAGE_SIZE: usize = 512;
const DATABASE_ID: DatabaseId = DatabaseId(7);
const DELETION_TIME_US: u64 = 200;

fn create_interval(start_us: u64, duration_us: u64) -> Interval {
    Interval { start_us, end_us: start_us + duration_us }
}

fn create_call(start_us: u64, request: Request, result: Result<Reply, ApiError>) -> Call {
    let interval = create_interval(start_us, 5);
    Call { interval, database_id: DATABASE_ID, mode: CallMode::Routed, request, result }
}

/// Returns a commit with one `add` record, so that omitting or repeating it changes the page.
fn specify_commit(epoch: u64, lsn: u64) -> CommitSpecification {
    let seeds = (epoch * 100 + lsn) << 32..;
    let mut commits = seeds.map(|seed| CommitSpecification {
        previous_lsn: lsn - 10,
        lsn,
        page_count: 1,
        record_count: 1,
        seed,
    });
    let is_addition = |commit: &CommitSpecification| {
        matches!(commit.to_reference(PAGE_SIZE).records[0].operation, Operation::Add { .. })
    };
    commits.find(is_addition).unwrap()
}

fn create_commit(start_us: u64, epoch: u64, lsn: u64, error: Option<ApiError>) -> Call {
    let request = Request::Commit { epoch, commit: specify_commit(epoch, lsn) };
    create_call(start_us, request, error.map_or(Ok(Reply::Committed { durable_lsn: lsn }), Err))
}

fn create_opening(start_us: u64, epoch: u64, durable_lsn: u64) -> Call {
    create_call(start_us, Request::OpenWriter, Ok(Reply::WriterOpened { epoch, durable_lsn }))
}

fn create_status(start_us: u64, durable_lsn: u64, page_count: u64) -> Call {
    create_call(start_us, Request::GetStatus, Ok(Reply::Status { durable_lsn, page_count }))
}

/// Returns a read at `lsn` whose reply is the result of `commits`, each an epoch and an LSN.
fn create_read(start_us: u64, lsn: u64, commits: &[(u64, u64)]) -> Call {
    let mut page = [0; PAGE_SIZE];
    for &(epoch, lsn) in commits {
        for record in specify_commit(epoch, lsn).to_reference(PAGE_SIZE).records {
            record.operation.apply_to(&mut page);
        }
    }
    create_call(start_us, Request::Read { page: 0, lsn }, Ok(Reply::from_page(&page)))
}

fn create_failed_read(start_us: u64, error: ApiError) -> Call {
    create_call(start_us, Request::Read { page: 0, lsn: 10 }, Err(error))
}

fn create_fence_error(final_lsn: u64) -> Option<ApiError> {
    Some(ApiError { final_lsn: Some(Lsn(final_lsn)), ..ApiError::writer_fenced("") })
}

/// Epoch 1 sends LSNs 10, 20 and 30. Only 10 is acknowledged, 20 is stored too, and 30 is not.
fn create_valid_history() -> Vec<Event> {
    let calls = [
        create_call(0, Request::Create { page_size: PAGE_SIZE }, Ok(Reply::Done)),
        create_opening(10, 1, 0),
        create_commit(20, 1, 10, None),
        create_status(22, 0, 0),
        create_commit(30, 1, 20, Some(ApiError::unavailable(""))),
        create_commit(38, 1, 30, create_fence_error(20)),
        create_opening(40, 2, 20),
        create_commit(50, 2, 30, None),
        create_status(60, 30, 1),
        create_read(70, 15, &[(1, 10)]),
        create_read(70, 30, &[(1, 10), (1, 20), (2, 30)]),
        create_call(70, Request::Read { page: 1, lsn: 30 }, Err(ApiError::page_out_of_range(""))),
        create_failed_read(80, ApiError::data_corrupt("")),
        create_call(DELETION_TIME_US, Request::Delete, Ok(Reply::Done)),
        create_failed_read(DELETION_TIME_US + 1, ApiError::database_not_found("")),
    ];
    let key = format!("databases/{DATABASE_ID}/layers/1.delta");
    let corruption = Event::Corruption { interval: create_interval(80, 5), key };
    calls.map(Event::Call).into_iter().chain([corruption]).collect()
}

fn list_broken_promises(planted_events: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    let events: Vec<_> = create_valid_history().into_iter().chain(planted_events).collect();
    let mut promises: Vec<_> =
        check_history(&events).violations.iter().map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

#[test]
fn checker_accepts_a_valid_history() {
    assert_eq!(list_broken_promises([]), []);
}

#[test]
fn checker_finds_each_planted_reply() {
    let final_read = create_failed_read(100, ApiError::unavailable(""));
    let cases = [
        ("backward status", Promise::P1, create_status(100, 20, 1)),
        ("epoch start above the log", Promise::P1, create_opening(100, 3, 35)),
        ("status between commits", Promise::P1, create_status(47, 25, 1)),
        ("status of an unsent commit", Promise::P1, create_status(11, 10, 1)),
        ("lost commit of a fenced writer", Promise::P1, create_commit(100, 1, 40, None)),
        ("shared epoch", Promise::P1, create_opening(41, 2, 20)),
        ("wrong final_lsn", Promise::P1, create_commit(100, 1, 40, create_fence_error(10))),
        ("stale page", Promise::P2, create_read(100, 20, &[(1, 10)])),
        ("page from the future", Promise::P2, create_read(100, 10, &[(1, 10), (1, 20)])),
        ("doubled commit", Promise::P2, create_read(100, 10, &[(1, 10), (1, 10)])),
        ("discarded commit", Promise::P2, create_read(100, 30, &[(1, 10), (1, 20), (1, 30)])),
        ("read above the log", Promise::P2, create_read(100, 31, &[(1, 10), (1, 20), (2, 30)])),
        ("wrong page_count", Promise::P2, create_status(100, 30, 2)),
        ("missing page", Promise::P2, create_failed_read(100, ApiError::page_out_of_range(""))),
        ("commit after deletion", Promise::P3, create_commit(300, 2, 40, None)),
        ("status after deletion", Promise::P3, create_status(300, 30, 1)),
        ("not found", Promise::P4, create_failed_read(100, ApiError::database_not_found(""))),
        ("corrupt after repair", Promise::P4, create_failed_read(100, ApiError::data_corrupt(""))),
        ("expired", Promise::P4, create_failed_read(100, ApiError::lsn_expired(""))),
        (
            "fenced without a later writer",
            Promise::P4,
            create_commit(100, 2, 40, create_fence_error(30)),
        ),
        ("no recovery", Promise::Liveness, Call { mode: CallMode::Final, ..final_read }),
    ];
    for (description, promise, call) in cases {
        assert_eq!(list_broken_promises([Event::Call(call)]), [promise], "{description}");
    }
}

#[test]
fn checker_finds_an_acknowledged_commit_that_the_next_writer_lacks() {
    let calls = [create_commit(100, 2, 40, None), create_opening(102, 3, 30)];
    assert_eq!(list_broken_promises(calls.map(Event::Call)), [Promise::P1]);
    // This epoch discards a commit that has been read, so those reads are reported too.
    let backward_opening = Event::Call(create_opening(100, 3, 20));
    assert_eq!(list_broken_promises([backward_opening]), [Promise::P1, Promise::P2, Promise::P1]);
}

#[test]
fn checker_finds_leaks_crashes_and_late_shutdowns() {
    let interval = create_interval(0, SHUTDOWN_LIMIT_US + 1);
    let slow_move = Event::Call(Call {
        interval,
        ..create_call(0, Request::Move { server: "a".parse().unwrap() }, Ok(Reply::Done))
    });
    for (promise, event) in [
        (Promise::P3, Event::Leak { description: String::new() }),
        (Promise::Liveness, Event::Crash { description: String::new() }),
        (Promise::P4, Event::Shutdown { interval, node: String::new() }),
        (Promise::P4, slow_move.clone()),
    ] {
        assert_eq!(list_broken_promises([event]), [promise]);
    }
    let (interval, kind) = (create_interval(10, 10), FaultKind::ObjectStoreOutage);
    let outage = Event::Fault { interval, kind, target: String::new() };
    assert_eq!(list_broken_promises([slow_move, outage]), []);
}
