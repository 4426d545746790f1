//! Reads, commits, maintenance and cache resizing on separate threads. Unlike tasks on one thread, they
//! can interleave between any two instructions. No assertion depends on the interleaving.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use futures::future::join_all;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{runtime::Builder, time::sleep};

use crate::{
    planned_reads::{ReadStart, start_read},
    support::*,
};

const COMMIT_COUNT: u64 = 400;
const MAX_PAGE_COUNT: u64 = 40;
/// Maintenance expires all but this many LSNs below the durable one.
const RETAINED_LSN_COUNT: u64 = 20;
const READER_COUNT: u64 = 3;

/// One commit in eight is a shrink.
fn generate_commit(lsn: u64, random: &mut SmallRng) -> Commit {
    let min_page_count =
        if random.random_ratio(1, 8) { MAX_PAGE_COUNT / 2 } else { MAX_PAGE_COUNT };
    let page_count = random.random_range(min_page_count..=MAX_PAGE_COUNT);
    let records = (0..random.random_range(0..24)).map(|_| Record {
        page: random.random_range(0..page_count),
        operation: match random.random_range(0..16) {
            0 => Operation::Discard,
            1 | 2 => Operation::Image { data: vec![random.random(); PAGE_BYTES] },
            _ => Operation::Add { offset: random.random_range(0..64), value: random.random() },
        },
    });
    Commit { lsn, page_count, records: records.collect() }
}

/// Pipelines the commits of `database.history`. Each ticket is dropped, or polled by a task of its own.
/// With `pins_pages`, it waits for a sample of its write rate, which pins the pages for the later commits.
async fn submit_commits(database: &Database, pins_pages: bool, mut random: SmallRng) {
    let attachment = &database.attachment;
    for commits in database.history.get_commits().chunks(4) {
        if pins_pages && commits[0].lsn == 101 {
            sleep(Duration::from_millis(1200)).await;
        }
        let mut tasks = Vec::new();
        for (index, commit) in commits.iter().enumerate() {
            let encoded = encode_commit(commit.lsn - 1, commit);
            let ticket = loop {
                match attachment.writer.submit_commit(database.epoch, encoded.clone()) {
                    Ok(ticket) => break ticket,
                    Err(error) => assert_eq!(error.code, ErrorCode::Throttled),
                }
                sleep(Duration::from_millis(1)).await;
            };
            if index + 1 == commits.len() || random.random_ratio(3, 4) {
                let lsn = Lsn(commit.lsn);
                tasks.push(tokio::spawn(async move { assert_eq!(ticket.await, Ok(lsn)) }));
            }
        }
        join_all(tasks).await.into_iter().for_each(Result::unwrap);
    }
}

async fn run_maintenance_step(server: &Server, database: &Database, random: &mut SmallRng) {
    let attachment = &database.attachment;
    match random.random_range(0..12) {
        0 => attachment.maintenance.compact().await.unwrap(),
        1 => attachment.maintenance.evict().await.unwrap(),
        2 => {
            let lsn = Lsn(attachment.view.get_durable_lsn().0.saturating_sub(RETAINED_LSN_COUNT));
            attachment.retention.expire_versions(lsn).await.unwrap();
        }
        3..5 => server.engine.limit_cache(random.random_range(0..128 << 10)),
        5..7 => server.engine.limit_arena(random.random_range(0..6 << 20)),
        _ => attachment.flusher.flush().await.unwrap(),
    }
    sleep(Duration::from_millis(1)).await;
}

async fn check_random_read(cluster: &Cluster, database: &Database, random: &mut SmallRng) {
    let view = &database.attachment.view;
    let age = if random.random() { 0 } else { random.random_range(0..2 * RETAINED_LSN_COUNT) };
    let lsn = Lsn(view.get_durable_lsn().0.saturating_sub(age));
    let page = random.random_range(0..MAX_PAGE_COUNT);
    let outcome = match start_read(cluster, database, page, lsn.0) {
        ReadStart::Finished(outcome) => Some(outcome),
        ReadStart::Pending(read) => {
            thread::yield_now();
            read.supply_blocks(random).map(Ok)
        }
        ReadStart::Slow => None,
    };
    let outcome = match outcome {
        Some(outcome) => outcome,
        None => view.read_page(page, lsn).await,
    };
    match outcome.as_ref().map_err(|error| error.code) {
        Err(ErrorCode::Throttled) => {}
        Err(ErrorCode::LsnExpired) => {
            assert!(lsn.0 + RETAINED_LSN_COUNT < view.get_durable_lsn().0);
            database.check_read(page, lsn.0, outcome);
        }
        _ => database.check_read(page, lsn.0, outcome),
    }
}

fn run_threads(seed: u64) {
    let runtime = Builder::new_multi_thread().worker_threads(3).enable_time().build().unwrap();
    let config =
        StorageConfig { keeps_pages_compressed: seed.is_multiple_of(2), ..create_small_config() };
    let (cluster, server, _, mut database) = runtime.block_on(start_cluster(config));
    let mut random = SmallRng::seed_from_u64(seed);
    for lsn in 1..=COMMIT_COUNT {
        database.history.append_commit(generate_commit(lsn, &mut random));
    }
    let is_finished = &AtomicBool::new(false);
    let (runtime, cluster, server, database) = (&runtime, &cluster, &server, &database);
    thread::scope(|scope| {
        for index in 0..=READER_COUNT {
            let mut random = SmallRng::from_rng(&mut random);
            let run_steps = async move {
                while !is_finished.load(Relaxed) {
                    match index {
                        READER_COUNT => run_maintenance_step(server, database, &mut random).await,
                        _ => check_random_read(cluster, database, &mut random).await,
                    }
                }
            };
            scope.spawn(|| runtime.block_on(run_steps));
        }
        let outcome =
            scope.spawn(|| runtime.block_on(submit_commits(database, seed >= 2, random))).join();
        is_finished.store(true, Relaxed);
        outcome.unwrap();
    });
    runtime.block_on(database.verify(&Vec::from_iter(0..MAX_PAGE_COUNT)));
}

#[test]
fn concurrent_reads_match_the_reference_during_commits_and_maintenance() {
    (0..4).for_each(run_threads);
}
