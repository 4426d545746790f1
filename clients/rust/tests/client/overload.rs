//! Overload costs only the excess. All durations are on the paused clock.

use std::time::Duration;

use futures::future::try_join_all;
use pagestore_client::*;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use crate::mock_cluster::{DATABASE_ID, Fault, MockCluster};

/// The error code of a read, if it failed, and its latency in milliseconds.
pub type Outcome = (Option<ErrorCode>, u128);

pub fn spawn_read(database: &Database, lsn: u64) -> JoinHandle<Outcome> {
    let (database, start_time) = (database.clone(), Instant::now());
    tokio::spawn(async move {
        let result = database.read_page(0, Lsn(lsn)).await;
        (result.err().map(|error| error.code), start_time.elapsed().as_millis())
    })
}

pub async fn offer_reads(
    database: &Database,
    reads_per_ms: usize,
    duration_ms: usize,
) -> Vec<JoinHandle<Outcome>> {
    let mut reads = Vec::new();
    for _ in 0..duration_ms {
        reads.extend((0..reads_per_ms).map(|_| spawn_read(database, 0)));
        sleep(Duration::from_millis(1)).await;
    }
    reads
}

pub async fn expect_successes(reads: Vec<JoinHandle<Outcome>>, max_latency_ms: u128) {
    for outcome in try_join_all(reads).await.unwrap() {
        assert!(outcome.0.is_none() && outcome.1 <= max_latency_ms, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn excess_reads_are_refused_promptly_and_goodput_stays_at_capacity() {
    for overload_factor in [2, 4, 10] {
        let cluster = MockCluster::start(1).await;
        cluster.lock_model().read_service_time = Duration::from_micros(250);
        let database = cluster.open_database().await;
        let overload = offer_reads(&database, 4 * overload_factor, 2000).await;
        offer_reads(&database, 1, 200).await;
        expect_successes(offer_reads(&database, 1, 100).await, 4).await;

        let outcomes = try_join_all(overload).await.unwrap();
        let count_outcomes =
            |code| outcomes.iter().filter(|outcome| outcome.0 == code && outcome.1 <= 100).count();
        let (goodput, refusal_count) =
            (count_outcomes(None), count_outcomes(Some(ErrorCode::Throttled)));
        assert!(goodput >= 7900, "{goodput} reads succeeded in time; the capacity is 8000");
        // Only the retries that exhaust the budget take longer: 16, and a few that the successes
        // meanwhile add.
        let late_count = outcomes.len() - goodput - refusal_count;
        assert!(late_count <= 20, "{late_count} reads took more than 100 ms");
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_of_a_stall_is_not_refused() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.network.set_paused("server-a", true);
    let reads = offer_reads(&database, 1, 600).await;
    cluster.network.set_paused("server-a", false);
    expect_successes(reads, 650).await;
}

#[tokio::test(start_paused = true)]
async fn retry_budget_hides_rare_refusals_and_does_not_multiply_frequent_ones() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().throttled_read_count = usize::MAX;
    let outcomes = try_join_all(offer_reads(&database, 1, 1000).await).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.0 == Some(ErrorCode::Throttled)));
    assert!(cluster.lock_model().get_request_count("server-a") <= 1016);

    cluster.lock_model().throttled_read_count = 20;
    expect_successes(vec![spawn_read(&database.with_retry_budget(false), 0)], 2000).await;
    expect_successes(offer_reads(&database, 1, 300).await, 2).await;
    for _ in 0..50 {
        cluster.lock_model().throttled_read_count = 1;
        expect_successes(offer_reads(&database, 1, 20).await, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_of_throttled_reads_retries_little_and_drains_at_once() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await.with_retry_budget(false);
    cluster.lock_model().throttled_read_count = usize::MAX;
    let reads = offer_reads(&database, 1, 1000).await;
    let request_count = cluster.lock_model().get_request_count("server-a");
    assert!(request_count < 4000, "{request_count}");
    cluster.lock_model().throttled_read_count = 0;
    expect_successes(reads, 1300).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_reads_delay_neither_their_commit_nor_other_reads() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    let writer = database.open_writer().await.unwrap();
    let waiters = Vec::from_iter((0..1100).map(|_| spawn_read(&database, 2)));
    sleep(Duration::from_millis(1000)).await;
    expect_successes(vec![spawn_read(&database, 0)], 50).await;

    let earlier_waiter = spawn_read(&database, 1);
    sleep(Duration::from_millis(10)).await;
    writer.submit(Lsn(1), 1, vec![]).unwrap().await.unwrap();
    expect_successes(vec![earlier_waiter], 100).await;
    writer.submit(Lsn(2), 1, vec![]).unwrap().await.unwrap();
    expect_successes(waiters, 1200).await;
}

#[tokio::test(start_paused = true)]
async fn retry_budget_drops_no_read_while_a_new_owner_catches_up() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.fail_over_to("server-b");
    expect_successes(vec![spawn_read(&database, 0)], 1000).await;
    cluster.lock_model().throttled_read_count = 500;
    expect_successes(offer_reads(&database, 100, 1).await, 1000).await;

    sleep(Duration::from_secs(10)).await;
    cluster.lock_model().throttled_read_count = 500;
    let outcomes = try_join_all(offer_reads(&database, 100, 1).await).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.0 == Some(ErrorCode::Throttled)));
}

#[tokio::test(start_paused = true)]
async fn excess_of_an_overload_is_refused_without_being_sent() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    cluster.lock_model().throttled_read_count = usize::MAX;
    let outcomes = try_join_all(offer_reads(&database, 20, 500).await).await.unwrap();
    assert!(
        outcomes.iter().all(|outcome| outcome.0 == Some(ErrorCode::Throttled) && outcome.1 <= 100)
    );
    let request_count = cluster.lock_model().get_request_count("server-a");
    assert!(request_count < 1000, "{request_count} of 10,000 reads were sent");

    cluster.lock_model().throttled_read_count = 0;
    sleep(Duration::from_millis(250)).await;
    expect_successes(offer_reads(&database, 20, 10).await, 100).await;
}

#[tokio::test(start_paused = true)]
async fn backlog_drains_at_the_capacity_of_the_server_with_few_refusals() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await.with_retry_budget(false);
    cluster.lock_model().read_quota = Some(0);
    let mut reads = offer_reads(&database, 10, 500).await;
    let earlier_count = cluster.lock_model().get_request_count("server-a");
    // The capacity is twice the rate of new reads.
    for _ in 0..700 {
        cluster.lock_model().read_quota = Some(20);
        reads.extend(offer_reads(&database, 10, 1).await);
    }
    let served_count = reads.iter().filter(|read| read.is_finished()).count();
    let request_count = cluster.lock_model().get_request_count("server-a") - earlier_count;
    assert!(served_count >= 11_900, "{served_count} of 12,000 reads were served");
    assert!(request_count < served_count * 6 / 5, "{request_count} requests were sent");
    expect_successes(reads, 1300).await;
}

#[tokio::test(start_paused = true)]
async fn backlog_drains_after_an_overload_although_its_oldest_reads_are_timing_out() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await.with_retry_budget(false);
    cluster.lock_model().read_quota = Some(0);
    offer_reads(&database, 1, 5000).await;
    let recent_reads = offer_reads(&database, 1, 7000).await;
    cluster.lock_model().read_quota = None;
    expect_successes(recent_reads, 8000).await;
}

/// Offers one read per ms for `duration_s` to a server that serves `capacity_per_ms`, and refuses the
/// excess at random. Returns how many reads have reached their timeout of 10 s.
async fn count_timeouts(capacity_per_ms: f64, duration_s: usize) -> usize {
    const INTERVAL_MS: usize = 50;
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await.with_retry_budget(false);
    let (mut reads, mut earlier_count) = (Vec::new(), 0);
    for time_ms in (0..(duration_s + 10) * 1000).step_by(INTERVAL_MS) {
        let reads_per_ms = usize::from(time_ms < duration_s * 1000);
        reads.extend(offer_reads(&database, reads_per_ms, INTERVAL_MS).await);
        let mut model = cluster.lock_model();
        let request_count = model.get_request_count("server-a");
        let requests_per_ms = (request_count - earlier_count) as f64 / INTERVAL_MS as f64;
        model.read_refusal_fraction = 1.0 - capacity_per_ms / requests_per_ms;
        earlier_count = request_count;
    }
    try_join_all(reads).await.unwrap().iter().filter(|outcome| outcome.0.is_some()).count()
}

/// In their order of arrival, the reads would wait for at most 2.7 s.
#[tokio::test(start_paused = true)]
async fn repeated_refusals_in_a_slight_overload_cause_no_timeout() {
    assert_eq!(count_timeouts(0.85, 15).await, 0);
}

/// In their order of arrival, no read would wait for over 6 s.
#[tokio::test(start_paused = true)]
async fn backlog_that_the_server_can_serve_within_the_timeout_causes_no_timeout() {
    let timeout_count = count_timeouts(0.8, 24).await;
    assert!(timeout_count == 0, "{timeout_count} reads have timed out");
}

#[tokio::test(start_paused = true)]
async fn retries_do_not_grow_with_the_backlog() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await.with_retry_budget(false);
    cluster.lock_model().throttled_read_count = usize::MAX;
    offer_reads(&database, 5, 2000).await;
    let earlier_count = cluster.lock_model().get_request_count("server-a");
    sleep(Duration::from_secs(3)).await;
    let retry_count = cluster.lock_model().get_request_count("server-a") - earlier_count;
    assert!(retry_count < 3100, "10,000 reads had {retry_count} retries in 3 s");
}

#[tokio::test(start_paused = true)]
async fn excess_reads_are_refused_within_a_second_while_a_new_owner_catches_up() {
    let cluster = MockCluster::start(1).await;
    let config =
        ClientConfig { request_timeout: Duration::from_secs(30), ..cluster.create_config() };
    let database = cluster.open_database_with_config(config).await;
    cluster.fail_over_to("server-b");
    expect_successes(vec![spawn_read(&database, 0)], 1000).await;
    cluster.lock_model().throttled_read_count = usize::MAX;
    for outcome in try_join_all(offer_reads(&database, 1, 5000).await).await.unwrap() {
        assert!(outcome.0 == Some(ErrorCode::Throttled) && outcome.1 <= 1000, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_of_a_failover_that_the_new_owner_refuses_does_not_wait_for_its_timeout() {
    let cluster = MockCluster::start(1).await;
    let config =
        ClientConfig { request_timeout: Duration::from_secs(30), ..cluster.create_config() };
    let database = cluster.open_database_with_config(config).await;
    cluster.network.set_paused("server-a", true);
    let backlog = offer_reads(&database, 10, 500).await;
    cluster.lock_model().throttled_read_count = usize::MAX;
    cluster.fail_over_to("server-b");
    let failover_time = Instant::now();
    for outcome in try_join_all(backlog).await.unwrap() {
        assert_eq!(outcome.0, Some(ErrorCode::Throttled));
    }
    assert!(failover_time.elapsed() < Duration::from_secs(2), "{:?}", failover_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_a_lasting_silence_of_the_same_server_suspends_the_retry_budget() {
    for (silence_ms, expected_code) in [(1900, Some(ErrorCode::Throttled)), (3300, None)] {
        let cluster = MockCluster::start(1).await;
        let database = cluster.open_database().await;
        expect_successes(vec![spawn_read(&database, 0)], 100).await;
        cluster.network.set_paused("server-a", true);
        let read = spawn_read(&database, 0);
        sleep(Duration::from_millis(silence_ms)).await;
        cluster.network.set_paused("server-a", false);
        expect_successes(vec![read], 4000).await;
        assert!(cluster.lock_model().connection_counts["server-a"] > 1);

        cluster.lock_model().throttled_read_count = 500;
        let outcomes = try_join_all(offer_reads(&database, 100, 1).await).await.unwrap();
        let expected_count = outcomes.iter().filter(|outcome| outcome.0 == expected_code).count();
        assert_eq!(expected_count, 100, "after a silence of {silence_ms} ms");
    }
}

/// Returns two handles that share a connection.
async fn open_database_pair(cluster: &MockCluster) -> [Database; 2] {
    let client = Client::new(cluster.create_config()).unwrap();
    let info = client.get_database(DATABASE_ID).await.unwrap();
    [(); 2].map(|()| client.open_database_from_info(info.clone()))
}

#[tokio::test(start_paused = true)]
async fn stalled_reads_of_one_database_leave_credit_for_another_of_the_connection() {
    let cluster = MockCluster::start(1).await;
    let [heavy, light] = open_database_pair(&cluster).await;
    cluster.lock_model().stalled_host = Some("server-a");
    offer_reads(&heavy, 10, 100).await;
    cluster.lock_model().stalled_host = None;
    expect_successes(offer_reads(&light, 1, 100).await, 4).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_backlog_on_a_shared_connection_opens_another_one() {
    let cluster = MockCluster::start(1).await;
    let count_connections = || cluster.lock_model().connection_counts["server-a"];
    expect_successes(offer_reads(&cluster.open_database().await, 60, 1).await, 100).await;
    assert_eq!(count_connections(), 1);
    let databases = open_database_pair(&cluster).await;
    for (read_count, expected_count) in [(32, 2), (60, 3)] {
        for database in &databases {
            let earlier_count = database.get_connection_count();
            expect_successes(offer_reads(database, read_count, 1).await, 100).await;
            assert!(database.get_connection_count() > earlier_count);
        }
        assert_eq!(count_connections(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_on_the_overflow_connection_follows_a_failover() {
    let cluster = MockCluster::start(1).await;
    let [database, _other] = open_database_pair(&cluster).await;
    for is_connected in [false, true] {
        let (owner, successor) =
            if is_connected { ("server-b", "server-a") } else { ("server-a", "server-b") };
        let read_count = if is_connected { 60 } else { 1 };
        expect_successes(offer_reads(&database, read_count, 1).await, 100).await;
        cluster.network.set_paused(owner, true);
        let backlog = offer_reads(&database, 1, 200).await;
        cluster.fail_over_to(successor);
        expect_successes(backlog, 2000).await;
        cluster.network.set_paused(owner, false);
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_uses_the_shared_connection_if_the_server_accepts_no_other() {
    let cluster = MockCluster::start(1).await;
    let [database, _other] = open_database_pair(&cluster).await;
    database.connect().await.unwrap();
    cluster.lock_model().refuses_connections = true;
    expect_successes(offer_reads(&database, 30, 50).await, 100).await;
    assert_eq!(cluster.lock_model().connection_counts["server-a"], 2);
}

#[tokio::test(start_paused = true)]
async fn excess_commits_are_refused_before_they_wait_for_seconds() {
    let cluster = MockCluster::start(1).await;
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    let refusal = || Fault::Refuse(ApiError::throttled("overloaded").with_retry_after_ms(100));
    cluster.lock_model().faults.extend(std::iter::repeat_with(refusal).take(100_000));
    let mut last_acknowledgement = None;
    for lsn in 1..=500 {
        if let Ok(acknowledgement) = writer.submit(Lsn(lsn), 1, vec![]) {
            last_acknowledgement = Some((Instant::now(), acknowledgement));
        }
        sleep(Duration::from_millis(10)).await;
    }
    let (submit_time, _) = last_acknowledgement.unwrap();
    assert!(submit_time.elapsed() > Duration::from_secs(2), "the commit has waited for seconds");
}

/// Submits `rate` commits per second for `duration_s`. Returns the latency of each, or `None` for a refusal.
async fn offer_commits(
    writer: &Writer,
    rate: u64,
    duration_s: u64,
) -> Vec<JoinHandle<Option<Duration>>> {
    let mut outcomes = Vec::new();
    for tick in 0..duration_s * 100 {
        for _ in tick * rate / 100..(tick + 1) * rate / 100 {
            let (start_time, result) =
                (Instant::now(), writer.submit(writer.get_submitted_lsn().next(), 1, vec![]));
            assert!(result.as_ref().err().is_none_or(|error| error.code == ErrorCode::Throttled));
            outcomes.push(tokio::spawn(async move {
                result.ok()?.await.unwrap();
                Some(start_time.elapsed())
            }));
        }
        sleep(Duration::from_millis(10)).await;
    }
    outcomes
}

/// Opens a writer whose server stores 500 commits per second.
async fn open_writer_of_slow_server(cluster: &MockCluster) -> Writer {
    cluster.lock_model().commit_service_time = Duration::from_millis(2);
    cluster.open_database().await.open_writer().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_outruns_its_server_refuses_only_the_excess() {
    let cluster = MockCluster::start(1).await;
    let writer = open_writer_of_slow_server(&cluster).await;
    let latencies = try_join_all(offer_commits(&writer, 1000, 30).await).await.unwrap();
    let late_latencies = Vec::from_iter(latencies[10_000..].iter().flatten());
    assert!(late_latencies.iter().all(|it| it.as_millis() < 2000), "{:?}", late_latencies.last());
    assert!(late_latencies.len() >= 20 * 490, "{} commits in 20 s", late_latencies.len());

    // The limit ends with the excess.
    let latencies = try_join_all(offer_commits(&writer, 400, 5).await).await.unwrap();
    assert!(latencies.iter().all(Option::is_some));
    for _ in 0..10_000 {
        writer.submit(writer.get_submitted_lsn().next(), 1, vec![]).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_refuses_nothing_after_a_burst_or_a_stall_or_with_a_slow_store() {
    for (burst_count, stall_s, latency_ms) in [(3000, 0, 0), (0, 5, 0), (0, 0, 3000)] {
        let cluster = MockCluster::start(1).await;
        let writer = open_writer_of_slow_server(&cluster).await;
        cluster.lock_model().commit_latency = Duration::from_millis(latency_ms);
        let mut outcomes = offer_commits(&writer, 10, 3).await;
        for _ in 0..burst_count {
            writer.submit(writer.get_submitted_lsn().next(), 1, vec![]).unwrap();
        }
        cluster.lock_model().last_commit_end = Some(Instant::now() + Duration::from_secs(stall_s));
        outcomes.extend(offer_commits(&writer, if latency_ms > 0 { 10 } else { 400 }, 30).await);
        let latencies = try_join_all(outcomes).await.unwrap();
        assert!(latencies.iter().all(Option::is_some), "{burst_count} {stall_s} {latency_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_submission_after_wait_for_capacity_succeeds_although_the_limit_has_fallen() {
    let cluster = MockCluster::start(1).await;
    let writer = open_writer_of_slow_server(&cluster).await;
    offer_commits(&writer, 1000, 10).await;
    writer.wait_for_capacity().await.unwrap();
    cluster.lock_model().commit_service_time = Duration::from_millis(100);
    sleep(Duration::from_secs(5)).await;
    let submit = || writer.submit(writer.get_submitted_lsn().next(), 1, vec![]);
    submit().unwrap();
    assert!(submit().unwrap_err().message.contains("max_writer_queue_delay"));
}

/// A known issue: the start of an excess cannot be told from a burst, which must be accepted.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit has waited for seconds")]
async fn the_first_commits_of_an_excess_do_not_wait_for_seconds() {
    let cluster = MockCluster::start(1).await;
    let writer = open_writer_of_slow_server(&cluster).await;
    let latencies = try_join_all(offer_commits(&writer, 1500, 5).await).await.unwrap();
    let max_latency = latencies.into_iter().flatten().max().unwrap();
    assert!(max_latency < Duration::from_secs(2), "a commit has waited for seconds");
}
