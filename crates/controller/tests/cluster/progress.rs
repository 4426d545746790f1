//! Work that makes progress does not time out, and a reservation without progress does.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use pagestore_client::{
    Database, LimitsUpdate, Lsn, PageSize, ReservationRequest, TransactionStart, VersionQuery,
    WriterToken,
};
use pagestore_protocol::control::ServerRequest;
use pagestore_transfer::{HeldVersion, PageSource, Result, load_database};
use pagestore_types::ServerAddress;
use tokio::time::{Instant, advance, sleep};

use crate::{branches::add_value, harness::*};

const LOCK_DURATION: Duration = Duration::from_secs(3);

/// Waits for the reservation as the SQLite extension does. Returns whether it was granted.
async fn request_lock(database: &Database, writer_id: u64, holder_id: u64) -> bool {
    let transaction = Some(TransactionStart {
        previous_epoch: None,
        accepts_later_lsn: true,
        wait_ms: 60_000,
        owned_epoch: None,
        writer_token: WriterToken::new(writer_id, holder_id),
    });
    let duration_ms = LOCK_DURATION.as_millis() as u32;
    let request =
        ReservationRequest { holder_id, previous_lsn: Lsn::ZERO, duration_ms, transaction };
    database.request_reservation(request).await.unwrap().outcome.is_granted
}

async fn move_database(cluster: &Cluster, database: &Database) {
    let owner = cluster.client.get_database(database.get_id()).await.unwrap().server.id;
    let destination = get_server_id(1 - parse_server_index(&owner));
    cluster.client.move_database(database.get_id(), destination).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_paused_writer_keeps_the_reservation_for_one_duration_only() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let paused_requests = join_all((1..=8).map(|holder_id| request_lock(&database, 1, holder_id)));
    let other_request = async {
        sleep(Duration::from_millis(100)).await;
        let start_time = Instant::now();
        assert!(request_lock(&database, 2, 9).await);
        assert!(start_time.elapsed() < LOCK_DURATION + Duration::from_secs(1));
    };
    join(paused_requests, other_request).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_keeps_a_reservation_and_does_not_prolong_it() {
    let cluster = Cluster::start(2).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let lsn = database.get_status().await.unwrap().durable_lsn;
    let reserve = async |holder_id| {
        database.reserve_commit(holder_id, lsn, Duration::from_secs(30)).await.unwrap().is_granted
    };
    for idle_s in [0, 31] {
        assert!(reserve(1).await);
        move_database(&cluster, &database).await;
        sleep(Duration::from_secs(idle_s)).await;
        assert_eq!(reserve(2).await, idle_s > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_suspension_of_the_server_does_not_count_against_a_reservation() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    assert!(request_lock(&database, 1, 1).await);
    let wait_for_lock = async {
        assert!(request_lock(&database, 2, 2).await);
        Instant::now()
    };
    let suspend_server = async {
        sleep(Duration::from_millis(100)).await;
        advance(2 * LOCK_DURATION).await;
        Instant::now()
    };
    let (grant_time, resume_time) = join(wait_for_lock, suspend_server).await;
    let renewal_period = grant_time - resume_time;
    assert!((LOCK_DURATION * 2 / 3..LOCK_DURATION).contains(&renewal_period), "{renewal_period:?}");
}

#[tokio::test(start_paused = true)]
async fn a_move_keeps_a_reservation_through_a_suspension_during_its_handover() {
    let cluster = Cluster::start(2).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let reserve_commit = async |holder_id| {
        let outcome = database.reserve_commit(holder_id, Lsn(1), Duration::from_secs(60));
        outcome.await.unwrap().is_granted
    };
    assert!(reserve_commit(1).await);
    let successor = Some(ServerAddress { id: get_server_id(1), address: "server-1:1".into() });
    let release = ServerRequest::Release { successor, has_read_period: false };
    cluster.network.set_paused("server-1", true);
    let suspend_servers = async {
        sleep(Duration::from_millis(100)).await;
        advance(Duration::from_secs(3)).await;
        sleep(Duration::from_millis(10)).await;
        cluster.network.set_paused("server-1", false);
    };
    join(cluster.call_server(0, database.get_id(), release), suspend_servers).await.0.unwrap();
    assert!(!reserve_commit(2).await, "the move has dropped the reservation");
    assert_eq!(database.get_server().id, get_server_id(1));
}

/// Stops server-0 at 2.5 s of a period of 3 s in which another node does not reach the store.
async fn check_shutdown_during_disconnection(get_store_client: fn(&Cluster) -> String) {
    let mut cluster = Cluster::start(2).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let reserve_commit = async |holder_id| {
        let outcome = database.reserve_commit(holder_id, Lsn(1), Duration::from_secs(60));
        outcome.await.unwrap().is_granted
    };
    assert!(reserve_commit(1).await);
    let store_client = get_store_client(&cluster);
    let mut other_counter = cluster.create_counter("other", 1).await;
    cluster.store.set_disconnected(&store_client, true);
    tokio::spawn(async move { other_counter.increment().await });
    sleep(Duration::from_millis(2500)).await;
    let exit = cluster.terminate_server(0);
    sleep(Duration::from_millis(500)).await;
    cluster.store.set_disconnected(&store_client, false);
    exit.await;
    assert!(!reserve_commit(2).await, "the shutdown has dropped the reservation");
    assert_eq!(database.get_server().id, get_server_id(1));
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_keeps_a_reservation_through_a_short_fault_of_the_destination() {
    check_shutdown_during_disconnection(|cluster| cluster.get_store_client(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_keeps_a_reservation_through_a_short_fault_of_the_controller() {
    check_shutdown_during_disconnection(|_| CONTROLLER.to_owned()).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_server_waits_up_to_three_seconds_for_a_holder_and_grants_no_further_reservation()
{
    for (is_released, expected_exit_ms) in [(true, 1000..2000), (false, 3000..4000)] {
        let mut cluster = Cluster::start(1).await;
        let database = cluster.create_counter("orders", 0).await.database;
        database.reserve_commit(1, Lsn(1), Duration::from_secs(60)).await.unwrap();
        let (start_time, exit) = (Instant::now(), cluster.terminate_server(0));
        let finish_transaction = async {
            sleep(Duration::from_secs(1)).await;
            let duration = Duration::from_secs(if is_released { 0 } else { 60 });
            database.reserve_commit(1, Lsn(1), duration).await.unwrap();
        };
        tokio::select! {
            biased;
            _ = join(request_lock(&database, 2, 2), finish_transaction) => panic!("the request of holder 2 was answered"),
            () = exit => {}
        }
        let exit_ms = start_time.elapsed().as_millis();
        assert!(expected_exit_ms.contains(&exit_ms), "the exit took {exit_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewind_gets_its_turn_behind_a_long_queue_of_writers() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    add_value(&database, 0..4000, 1, 4000).await;
    let update = LimitsUpdate { max_reads_per_s: Some(Some(2000)), ..Default::default() };
    database.update_limits(update).await.unwrap();
    let run_writer = async |id| {
        for nonce in 0_u64.. {
            let holder_id = id << 32 | nonce;
            request_lock(&database, id, holder_id).await;
            sleep(Duration::from_millis(250)).await;
            database.reserve_commit(holder_id, Lsn::ZERO, Duration::ZERO).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((1..=20).map(run_writer)) => unreachable!(),
        result = database.rewind_to_version(VersionQuery::Lsn(Lsn(1))) => result.map(drop).unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewind_can_compare_equal_pages_for_over_a_minute() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    for _ in 0..2 {
        add_value(&database, 0..40_000, 0, 40_000).await;
    }
    let update = LimitsUpdate { max_reads_per_s: Some(Some(1000)), ..Default::default() };
    database.update_limits(update).await.unwrap();
    let start_time = Instant::now();
    database.rewind_to_version(VersionQuery::Lsn(Lsn(2))).await.unwrap();
    assert!(start_time.elapsed() > Duration::from_secs(70));
}

#[tokio::test(start_paused = true)]
async fn a_rewind_slows_down_to_a_low_read_limit() {
    let cluster = Cluster::start(1).await;
    let database = cluster.create_counter("orders", 0).await.database;
    for _ in 0..2 {
        add_value(&database, 0..1200, 1, 1200).await;
    }
    let expected = database.read_page(1199, Lsn(2)).await.unwrap();
    let update = LimitsUpdate { max_reads_per_s: Some(Some(15)), ..Default::default() };
    database.update_limits(update).await.unwrap();
    let lsn = database.rewind_to_version(VersionQuery::Lsn(Lsn(2))).await.unwrap();
    // The rewind has used up the rate and the retry budget, so the limit could refuse the next read.
    let update = LimitsUpdate { max_reads_per_s: Some(None), ..Default::default() };
    database.update_limits(update).await.unwrap();
    assert_eq!(database.read_page(1199, lsn).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_continues_through_several_moves() {
    let cluster = Cluster::start(2).await;
    let database = cluster.create_counter("orders", 0).await.database;
    let lsn = database.get_status().await.unwrap().durable_lsn;
    let move_and_commit = async {
        for _ in 0..3 {
            move_database(&cluster, &database).await;
            sleep(Duration::from_secs(40)).await;
        }
        add_value(&database, [0], 1, 1).await;
    };
    let (changes, ()) =
        join(database.read_changes(lsn, Duration::from_secs(600)), move_and_commit).await;
    assert_eq!(changes.unwrap().lsn, lsn.next());
}

/// 8 MiB of pages that are not zeros.
#[derive(Clone)]
struct FilledPages;

impl PageSource for FilledPages {
    fn get_page_size(&self) -> PageSize {
        PageSize::MAX
    }

    fn get_page_count(&self) -> u64 {
        128
    }

    fn get_identity(&self) -> String {
        "filled pages".into()
    }

    async fn read_pages(&self, pages: &[u64]) -> Result<Bytes> {
        Ok(vec![1; pages.len() * PageSize::MAX.as_usize()].into())
    }

    async fn check_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_and_a_copy_slow_down_to_the_rate_limits() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let limits = LimitsUpdate {
        max_ingest_bytes_per_s: Some(Some(150_000)),
        max_reads_per_s: Some(Some(2)),
        ..Default::default()
    };
    // A repeated import continues this one, whose database can thus get its limits first.
    let options = pagestore_client::CreateOptions {
        page_size: Some(PageSize::MAX),
        import_key: Some(FilledPages.get_identity()),
        ..Default::default()
    };
    let info = client.create_database(parse_name("orders"), options).await.unwrap();
    let database = client.open_database_from_info(info);
    database.update_limits(limits).await.unwrap();
    load_database(client, parse_name("orders"), Default::default(), &FilledPages, &|_| {})
        .await
        .unwrap();
    let version = HeldVersion::acquire(&database, None).await.unwrap();
    load_database(client, parse_name("copy"), Default::default(), &version, &|_| {}).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn changes_after_a_later_lsn_are_awaited_for_the_whole_timeout() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("a", 0).await;
    let (database, timeout) = (counter.database.clone(), Duration::from_secs(30));
    let commit = async {
        sleep(Duration::from_secs(13)).await;
        counter.increment().await.unwrap();
        counter.increment().await.unwrap();
    };
    let (changes, ()) = join(database.read_changes(Lsn(2), timeout), commit).await;
    assert_eq!(changes.unwrap().lsn, Lsn(3));
    let start_time = Instant::now();
    let result = database.read_changes(Lsn(4), timeout).await;
    assert_eq!(get_error_code(result), Some(pagestore_client::ErrorCode::LsnNotDurable));
    assert!(start_time.elapsed() >= timeout);
}
