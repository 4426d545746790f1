//! A view without a commit log, a manifest or an attachment.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::poll;
use pagestore_bucket::MemoryStore;
use pagestore_layer_store::{FileMap, FileServices, LayerStore, Process, StorageConfig};
use pagestore_platform::{Environment, Executor, MemoryDisk, SimulatedNetwork};
use pagestore_reference as reference;
use pagestore_scheduler::Scheduler;
use pagestore_types::{
    Commit, CommitInfo, DatabaseId, ErrorCode, Generation, LogId, Lsn, PageSize, Timestamp,
    VersionQuery, WriterEpoch, WriterEpochStart, WriterToken,
};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use super::{
    DatabaseView,
    applier::{DurableEntry, LogApplier, LogGap},
};

const PAGE_COUNT: u64 = 2;

fn create_applier() -> LogApplier {
    create_seeded_applier(0)
}

fn create_seeded_applier(seed: u64) -> LogApplier {
    let (config, scheduler) = (StorageConfig::new(16 << 20, 64 << 20), Scheduler::default());
    let environment = Environment::simulated(&SimulatedNetwork::new(seed), "server");
    let (bucket, executor) = (MemoryStore::new().connect(), Executor::from(Handle::current()));
    let process = Process::new(environment, LogId(1), executor.clone(), executor);
    let files = FileServices::new(
        config,
        &scheduler,
        process,
        Arc::new(MemoryDisk::new()),
        bucket.clone(),
        bucket,
    );
    let store = LayerStore::new(files, DatabaseId(1), Generation::ZERO, PageSize::MIN);
    LogApplier::new(
        store,
        FileMap::new(PageSize::MIN, CommitInfo::default(), Lsn::ZERO),
        Vec::new(),
    )
}

/// Returns a commit that adds `lsn` to the counter at the start of page 0.
fn create_commit(previous_lsn: u64, lsn: u64) -> Commit {
    let operation = reference::Operation::Add { offset: 0, value: lsn };
    let batches = reference::encode_records(&[reference::Record { page: 0, operation }]);
    Commit { previous_lsn: Lsn(previous_lsn), lsn: Lsn(lsn), page_count: PAGE_COUNT, batches }
}

fn apply_commit(applier: &mut LogApplier, previous_lsn: u64, lsn: u64) -> Result<(), LogGap> {
    let commit = &create_commit(previous_lsn, lsn);
    applier.apply_entry(DurableEntry::Commit { commit, time: Timestamp(lsn) }).map(drop)
}

async fn read_counter(view: &DatabaseView, lsn: u64) -> Result<u64, ErrorCode> {
    let page = view.read_page(0, Lsn(lsn)).await.map_err(|error| error.code)?;
    assert_eq!(view.try_read_page(0, Lsn(lsn)), Ok(Some(page.clone())));
    Ok(u64::from_le_bytes(*page.first_chunk().unwrap()))
}

#[tokio::test]
async fn view_without_a_log_serves_every_applied_version() {
    let mut applier = create_applier();
    let view = applier.get_view().clone();
    let start =
        WriterEpochStart { epoch: WriterEpoch(7), start_lsn: Lsn::ZERO, token: WriterToken(1) };
    applier.apply_entry(DurableEntry::WriterEpoch(start)).unwrap();
    apply_commit(&mut applier, 0, 10).unwrap();
    applier.publish_entries();
    let indexed_commit = view.index_commit(&create_commit(10, 20), Timestamp(20)).await.unwrap();
    applier.apply_entry(DurableEntry::IndexedCommit(indexed_commit)).unwrap();
    applier.freeze_layer();
    apply_commit(&mut applier, 20, 30).unwrap();
    applier.publish_entries();

    for (lsn, expected) in [(10, 10), (19, 10), (20, 30), (30, 60)] {
        assert_eq!(read_counter(&view, lsn).await, Ok(expected), "lsn {lsn}");
    }
    assert_eq!(read_counter(&view, 9).await, Err(ErrorCode::PageOutOfRange));
    assert_eq!(view.search_version(VersionQuery::Time(Timestamp(25))).await.unwrap().lsn, Lsn(20));
    assert_eq!(view.get_durable_state().get_writer_epoch(), start.epoch);
}

#[tokio::test(start_paused = true)]
async fn applied_commit_is_invisible_until_it_is_published() {
    let mut applier = create_applier();
    let view = applier.get_view().clone();
    let waiting_view = view.clone();
    let max_wait = Duration::from_secs(60);
    let mut wait =
        pin!(tokio::spawn(
            async move { waiting_view.wait_for_lsn(&[0], Lsn(1), None, max_wait).await }
        ));
    apply_commit(&mut applier, 0, 1).unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(poll!(&mut wait).is_pending());
    assert_eq!(view.try_read_page(0, Lsn(1)), Ok(None));
    assert_eq!(read_counter(&view, 1).await, Err(ErrorCode::LsnNotDurable));

    let publication_time = Instant::now();
    applier.publish_entries();
    assert_eq!((wait.await.unwrap(), publication_time.elapsed()), (Ok(Lsn(1)), Duration::ZERO));
    assert_eq!(read_counter(&view, 1).await, Ok(1));
}

#[tokio::test]
async fn commit_that_does_not_continue_the_log_changes_nothing() {
    let mut applier = create_applier();
    let view = applier.get_view().clone();
    apply_commit(&mut applier, 0, 1).unwrap();
    applier.publish_entries();
    for (previous_lsn, lsn) in [(2, 3), (0, 1)] {
        let expected = Err(LogGap { applied_lsn: Lsn(1), previous_lsn: Lsn(previous_lsn) });
        assert_eq!(apply_commit(&mut applier, previous_lsn, lsn), expected);
        let commit = view.index_commit(&create_commit(previous_lsn, 3), Timestamp(3)).await;
        assert_eq!(commit.map(drop), expected);
    }
    assert_eq!(applier.publish_entries().lsn, Lsn(1));

    let duplicate = view.index_commit(&create_commit(1, 2), Timestamp(2)).await.unwrap();
    apply_commit(&mut applier, 1, 2).unwrap();
    let outcome = applier.apply_entry(DurableEntry::IndexedCommit(duplicate));
    assert_eq!(outcome.map(drop), Err(LogGap { applied_lsn: Lsn(2), previous_lsn: Lsn(1) }));
    applier.publish_entries();
    assert_eq!(read_counter(&view, 2).await, Ok(3));
}

#[tokio::test]
async fn closed_view_never_serves_reads_again() {
    let mut applier = create_applier();
    let view = applier.get_view().clone();
    apply_commit(&mut applier, 0, 1).unwrap();
    applier.publish_entries();
    view.refuse_requests(true);
    assert!(view.ensure_active().is_err());
    assert_eq!(read_counter(&view, 1).await, Ok(1));
    for serves_reads in [false, true] {
        view.refuse_requests(serves_reads);
        assert_eq!(read_counter(&view, 1).await, Err(ErrorCode::Unavailable));
    }
}

/// A client that knows the hash function can choose page numbers that collide.
#[tokio::test]
async fn index_of_a_memory_layer_hashes_pages_with_a_seed_from_the_environment() {
    let list_pages_in_hash_order = |seed| {
        let operation = reference::Operation::Add { offset: 0, value: 1 };
        let records = (0..256).map(|page| reference::Record { page, operation: operation.clone() });
        let batches = reference::encode_records(&Vec::from_iter(records));
        let commit = &Commit { previous_lsn: Lsn::ZERO, lsn: Lsn(1), page_count: 256, batches };
        let mut applier = create_seeded_applier(seed);
        applier.apply_entry(DurableEntry::Commit { commit, time: Timestamp(1) }).unwrap();
        Vec::from_iter(applier.freeze_layer().unwrap().get_frozen_content().iter_pages())
    };
    assert_eq!(list_pages_in_hash_order(1), list_pages_in_hash_order(1));
    assert_ne!(list_pages_in_hash_order(1), list_pages_in_hash_order(2));
}
