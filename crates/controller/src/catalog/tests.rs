mod damage;
mod formats;

use std::sync::Arc;

use futures::future::join_all;
use pagestore_bucket::{Interception, MemoryFaults, MemoryStore, RequestFilter, RequestKind};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_store_identity::create_cluster;
use pagestore_types::{
    ErrorCode, LogId, PageSize,
    envelope::{FormatLevel, StoredFormat},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    format::{BACKUP_PREFIX, CHUNK_PREFIX, Chunk, HEAD_KEY, Head},
    *,
};

type CommitTask = AbortOnDropHandle<Result<(), CatalogError>>;

async fn create_candidate(store: &MemoryStore, address: &str) -> Candidate {
    let environment = Environment::simulated(&SimulatedNetwork::new(0), address);
    create_cluster(&store.connect(), &environment).await.unwrap();
    Candidate::new(store.connect_as(address), environment, address.into())
}

async fn open_catalog(store: &MemoryStore, address: &str) -> (Arc<Catalog>, CommitTask) {
    let (store, state) =
        create_candidate(store, address).await.wait_for_leadership().await.unwrap();
    let catalog = Arc::new(Catalog::new(state, store.get_takeover_start_time()));
    let writer = catalog.clone();
    let commits = async move { writer.run_commits(store, &CancellationToken::new()).await };
    (catalog, AbortOnDropHandle::new(tokio::spawn(commits)))
}

fn create_record(index: u128) -> DatabaseRecord {
    DatabaseRecord {
        counters: Default::default(),
        restored_settings: None,
        id: DatabaseId(index),
        name: format!("database-{index}").parse().unwrap(),
        page_size: PageSize::DEFAULT,
        server: format!("server-{}", index % 3).parse().unwrap(),
        home_server: None,
        operation: None,
        is_protected: false,
        is_pinned: false,
        is_importing: false,
        import_key: None,
    }
}

fn put_database(index: u128) -> Change {
    Change::PutDatabase(Arc::new(create_record(index)))
}

async fn commit_changes(catalog: &Catalog, changes: impl IntoIterator<Item = Change>) {
    let push_all = |transaction: &mut Transaction| {
        changes.into_iter().for_each(|change| transaction.push(change));
        Ok(())
    };
    catalog.transact(push_all).await.unwrap();
}

/// Returns one change of every kind, with every operation.
fn list_example_changes() -> Vec<Change> {
    let operations = [
        Operation::Create { retention_s: Some(60) },
        Operation::Move { destination: "b".parse().unwrap(), reason: MoveReason::Rebalance },
        Operation::Delete,
    ];
    let databases = (1_000_000..).zip(operations).map(|(index, operation)| {
        Change::PutDatabase(Arc::new(DatabaseRecord {
            home_server: Some("a".parse().unwrap()),
            operation: Some(operation),
            is_protected: true,
            is_importing: true,
            import_key: Some("source".into()),
            ..create_record(index)
        }))
    });
    let server = ServerRecord {
        id: "a".parse().unwrap(),
        address: "a:1".into(),
        log_id: LogId(1),
        process_state: ProcessState::Stopping,
        is_drained: true,
    };
    let others = [
        Change::RemoveDatabase(DatabaseId(2_000_000)),
        Change::FinishPurge(DatabaseId(2_000_001)),
        Change::PutServer(server),
        Change::RemoveServer("c".parse().unwrap()),
        Change::PutEndedLog(LogId(2), EndedLogState::Retired),
        Change::PutEndedLog(LogId(3), EndedLogState::Trimmed),
        Change::SetRebalancePaused(true),
    ];
    databases.chain(others).collect()
}

#[tokio::test(start_paused = true)]
async fn concurrent_transactions_share_one_write() {
    let store = MemoryStore::new();
    let (catalog, _commits) = open_catalog(&store, "first").await;
    store.take_requests();
    join_all((0..100).map(|index| commit_changes(&catalog, [put_database(index)]))).await;
    assert_eq!(store.take_requests().iter().filter(|request| request.key == HEAD_KEY).count(), 1);
    assert_eq!(catalog.get_state().databases.len(), 100);
}

#[tokio::test(start_paused = true)]
async fn state_survives_chunks_snapshots_and_store_faults() {
    let store = MemoryStore::with_seed(7);
    store.set_faults(MemoryFaults {
        error_probability: 0.1,
        conflict_probability: 0.05,
        lost_response_probability: 0.1,
        late_write_probability: 0.05,
        ..MemoryFaults::with_latency(Duration::from_millis(5))
    });
    let (catalog, commits) = open_catalog(&store, "first").await;
    commit_changes(&catalog, list_example_changes()).await;
    for round in 0..300 {
        let added = (0..520).map(|offset| put_database(round * 40 + offset));
        commit_changes(&catalog, added.chain([Change::RemoveDatabase(DatabaseId(round))])).await;
    }
    assert!(store.list_keys(CHUNK_PREFIX).len() < 100, "the snapshot replaces the older chunks");
    assert!(store.list_keys(BACKUP_PREFIX).len() < 100, "obsolete backups are deleted");
    drop(commits);
    let (successor, _commits) = open_catalog(&store, "second").await;
    assert!(successor.get_state() == catalog.get_state());
}

#[tokio::test(start_paused = true)]
async fn a_standby_follows_chunks_and_snapshots_and_reads_no_chunk_for_its_takeover() {
    let store = MemoryStore::new();
    let (catalog, commits) = open_catalog(&store, "first").await;
    let mut standby = create_candidate(&store, "second").await;
    let lead = async {
        for round in 0..60 {
            let added = (0..round * 7).map(|offset| put_database(round * 20 + offset));
            let call = Change::PutCompletedCall(round, None);
            commit_changes(&catalog, added.chain([call])).await;
            tokio::time::sleep(Duration::from_millis(110)).await;
        }
        tokio::time::sleep(Duration::from_secs(15)).await;
        drop(commits);
        store.take_requests();
    };
    let (leadership, ()) = tokio::join!(standby.wait_for_leadership(), lead);
    assert!(leadership.unwrap().1 == *catalog.get_state());
    assert!(!store.take_requests().iter().any(|request| request.key.starts_with(CHUNK_PREFIX)));
}

#[tokio::test(start_paused = true)]
async fn the_lease_ends_before_a_resignation_is_sent() {
    let store = MemoryStore::new();
    let (catalog_store, state) =
        create_candidate(&store, "first").await.wait_for_leadership().await.unwrap();
    let (catalog, stop) =
        (Catalog::new(state, catalog_store.get_takeover_start_time()), CancellationToken::new());
    assert!(catalog.has_lease());
    store.set_disconnected("first", true);
    stop.cancel();
    let resignation = catalog.run_commits(catalog_store, &stop);
    assert!(futures::FutureExt::now_or_never(resignation).is_none());
    assert!(!catalog.has_lease());
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_can_neither_commit_nor_confirm_a_read() {
    let store = MemoryStore::new();
    let (former, former_commits) = open_catalog(&store, "first").await;
    store.set_disconnected("first", true);
    let (_successor, commits) = open_catalog(&store, "second").await;
    assert!(!former.has_lease());
    store.set_disconnected("first", false);
    tokio::select! {
        biased;
        () = commit_changes(&former, [put_database(1)]) => panic!("the change was acknowledged"),
        () = commit_changes(&former, []) => panic!("the read was confirmed"),
        result = former_commits => assert!(matches!(result, Ok(Err(CatalogError::Superseded)))),
    }
    drop(commits);
    assert!(open_catalog(&store, "third").await.0.get_state().databases.is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_slow_write_of_the_head_does_not_end_the_lease() {
    let store = MemoryStore::new();
    let (catalog, _commits) = open_catalog(&store, "first").await;
    let filter = RequestFilter::new(RequestKind::Put, HEAD_KEY).with_max_match_count(1);
    let _stall = store.intercept_requests(filter, Interception::StallThenApply);
    let start_time = Instant::now();
    commit_changes(&catalog, [put_database(1)]).await;
    assert!(start_time.elapsed() < RENEWAL_INTERVAL, "{:?}", start_time.elapsed());
}

#[test]
fn the_catalog_does_not_grow_with_the_number_of_restarts() {
    let mut state = CatalogState::default();
    for log_id in (0..5000).map(LogId) {
        state.apply(Change::PutEndedLog(log_id, EndedLogState::Retired));
        state.apply(Change::PutEndedLog(log_id, EndedLogState::Trimmed));
        assert!(state.has_log_ended(log_id));
    }
    assert!(state.iter_snapshot().count() < 300);
}

#[tokio::test(start_paused = true)]
async fn only_the_same_address_on_the_same_machine_identifies_the_successor_of_a_leader() {
    for (address, host_name, is_takeover_expected) in
        [("10.0.0.1:1", "b", true), ("0.0.0.0:1", "a", true), ("0.0.0.0:1", "b", false)]
    {
        let store = MemoryStore::new();
        let _leader = open_catalog(&store, &qualify_listen_address(address, "a")).await;
        let mut candidate =
            create_candidate(&store, &qualify_listen_address(address, host_name)).await;
        let takeover = timeout(Duration::from_secs(10), candidate.wait_for_leadership()).await;
        assert_eq!(takeover.is_ok(), is_takeover_expected, "{address} on {host_name}");
    }
}

#[test]
fn a_snapshot_keeps_reservations_and_cancelled_moves() {
    let (mut state, record) = (CatalogState::default(), create_record(1));
    let (destination, reason) = ("destination".parse().unwrap(), MoveReason::Drain);
    let operation = Some(Operation::Move { destination, reason });
    let name = Some("archive".parse().unwrap());
    state.apply(Change::SetReservedName(record.id, name));
    state.apply(Change::PutDatabase(Arc::new(DatabaseRecord { operation, ..record.clone() })));
    state.apply(Change::PutDatabase(Arc::new(DatabaseRecord { operation: None, ..record })));
    assert_eq!((state.reserved_names.len(), state.cancelled_moves.len()), (1, 1));
    let mut restored = CatalogState::default();
    state.iter_snapshot().for_each(|change| restored.apply(change));
    assert_eq!(restored, state);
}

#[tokio::test(start_paused = true)]
async fn only_a_successor_on_the_same_host_takes_over_without_waiting_for_the_lease() {
    for host_id in [0, 1] {
        let store = MemoryStore::new();
        let (catalog, commits) = open_catalog(&store, "controller").await;
        drop(commits);
        let mut candidate = create_candidate(&store, "controller").await.with_host_id(host_id);
        candidate.wait_for_leadership().await.unwrap();
        assert_eq!(catalog.has_lease(), host_id == 0);
    }
}

#[test]
fn a_head_with_a_call_digest_can_be_described() {
    let tail = vec![Change::PutCompletedCall(u128::MAX, None)];
    let head = format::Head { tail, ..Default::default() };
    let description = describe_catalog_object(&head.encode()).unwrap().unwrap();
    assert_eq!(description["tail"][0]["PutCompletedCall"][0], "f".repeat(32));
}

#[test]
fn a_snapshot_has_the_latest_refusals_and_they_evict_no_completed_call() {
    let mut state = CatalogState::default();
    state.apply(Change::PutCompletedCall(0, None));
    for digest in 1..=20_000 {
        state.apply(Change::PutRefusedCall(digest, ErrorCode::AlreadyExists, "message".into()));
    }
    let mut restored = CatalogState::default();
    state.iter_snapshot().for_each(|change| restored.apply(change));
    assert_eq!([restored.completed_calls.len(), restored.refused_calls.len()], [1, 16_384]);
}
