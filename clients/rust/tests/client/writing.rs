//! A commit is acknowledged if and only if it is stored, and it is stored once.

use std::time::Duration;

use futures::future::join_all;
use pagestore_client::*;
use tokio::time::sleep;

use crate::mock_cluster::{Fault, MockCluster, create_page};

fn submit_commit(writer: &Writer, lsn: u64) -> CommitAcknowledgement {
    let mut records = RecordBatchBuilder::default();
    records.push(0, Operation::Add { offset: 0, value: lsn });
    writer.submit(Lsn(lsn), 1, records.finish()).unwrap()
}

async fn start_writer() -> (MockCluster, Writer) {
    let cluster = MockCluster::start(1).await;
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    (cluster, writer)
}

#[tokio::test(start_paused = true)]
async fn random_faults_neither_lose_nor_repeat_a_commit() {
    for seed in 0..200 {
        let cluster = MockCluster::start(seed).await;
        cluster.network.set_latency_ms(0..=4);
        let config = cluster.create_config();
        let random = config.environment.clone();
        let writer = cluster.open_database_with_config(config).await.open_writer().await.unwrap();

        let mut acknowledgements = Vec::new();
        for lsn in 1..=100 {
            acknowledgements.push(submit_commit(&writer, lsn));
            let throttled = ApiError::throttled("full").with_retry_after_ms(3);
            match random.generate_u64() % 30 {
                0 => cluster.lock_model().faults.push_back(Fault::LoseResponse),
                1 => cluster.lock_model().faults.push_back(Fault::Refuse(throttled)),
                2 => cluster.network.reset_connections("client"),
                3 => cluster.fail_over_to("server-a"),
                4 => cluster.fail_over_to("server-b"),
                5 => cluster.lock_model().sends_hints ^= true,
                6 => drop(acknowledgements.pop()),
                _ => sleep(Duration::from_millis(random.generate_u64() % 4)).await,
            }
            assert!(writer.get_durable_lsn() <= cluster.lock_model().get_durable_lsn());
        }
        assert!(join_all(acknowledgements).await.iter().all(Result::is_ok), "seed {seed}");
        writer.wait_until_durable(Lsn(100)).await.unwrap();
        assert_eq!(cluster.lock_model().list_lsns(), Vec::from_iter(1..=100), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_commit_is_not_resent_after_a_lost_response() {
    let (cluster, writer) = start_writer().await;
    cluster.lock_model().faults.push_back(Fault::LoseResponse);
    assert_eq!(submit_commit(&writer, 5).await, Ok(Lsn(5)));
    assert_eq!(cluster.lock_model().received_commit_count, 1);
}

#[tokio::test(start_paused = true)]
async fn fence_acknowledges_exactly_the_commits_through_final_lsn() {
    let (cluster, writer) = start_writer().await;
    cluster.network.block_link("server-a", "client");
    let stored = submit_commit(&writer, 1);
    sleep(Duration::from_millis(10)).await;
    {
        // The next writer reuses LSN 2, which must not acknowledge the first writer's LSN 2.
        let mut model = cluster.lock_model();
        model.start_epoch(WriterToken(9));
        let commit = Commit { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 0, batches: vec![] };
        model.commits.push((WriterEpoch(2), commit));
    }
    let refused = submit_commit(&writer, 2);
    cluster.network.reset_connections("client");
    cluster.network.heal_all();

    assert_eq!(stored.await, Ok(Lsn(1)));
    let error = refused.await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, Some(Lsn(1))));
    assert_eq!(writer.get_durable_lsn(), Lsn(1));
    assert_eq!(writer.submit(Lsn(3), 1, vec![]).unwrap_err(), error);
    assert_eq!(writer.wait_until_durable(Lsn(2)).await, Err(error));
}

#[tokio::test(start_paused = true)]
async fn final_lsn_outside_the_chain_acknowledges_nothing() {
    let (cluster, writer) = start_writer().await;
    let error = ApiError { final_lsn: Some(Lsn(15)), ..ApiError::writer_fenced("fenced") };
    cluster.lock_model().faults.push_back(Fault::Refuse(error));
    assert_eq!(submit_commit(&writer, 10).await, Err(ApiError::writer_fenced("fenced")));
}

#[tokio::test(start_paused = true)]
async fn commit_that_timed_out_is_still_delivered_before_its_successor() {
    let (cluster, writer) = start_writer().await;
    cluster.network.isolate_host("server-a");
    assert!(submit_commit(&writer, 1).await.unwrap_err().is_retryable());
    assert_eq!(writer.get_durable_lsn(), Lsn::ZERO);

    cluster.fail_over_to("server-b");
    assert_eq!(submit_commit(&writer, 2).await, Ok(Lsn(2)));
    assert_eq!(cluster.lock_model().list_lsns(), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn commit_leaves_a_server_that_only_answers_pings() {
    let (cluster, writer) = start_writer().await;
    cluster.lock_model().stalled_host = Some("server-a");
    cluster.fail_over_to("server-b");
    assert_eq!(submit_commit(&writer, 1).await, Ok(Lsn(1)));
}

#[tokio::test(start_paused = true)]
async fn dropped_writer_delivers_its_commits_and_then_stops() {
    let cluster = MockCluster::start(1).await;
    let metrics = tokio::runtime::Handle::current().metrics();
    let task_count = metrics.num_alive_tasks();
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    drop(submit_commit(&writer, 1));
    drop(writer);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.lock_model().list_lsns(), [1]);
    assert_eq!(metrics.num_alive_tasks(), task_count);
}

#[tokio::test(start_paused = true)]
async fn oversized_batch_travels_in_parts() {
    let (cluster, writer) = start_writer().await;
    let (data, mut records) = (create_page(1), Vec::new());
    for page in 0..10_000 {
        pagestore_types::Record { page, operation: Operation::Image { data: &data } }
            .encode(&mut records);
    }
    let batch = RecordBatch(records.clone().into());
    writer.submit(Lsn(1), 10_000, vec![batch]).unwrap().await.unwrap();

    let batches = &cluster.lock_model().commits[0].1.batches;
    assert!(batches.len() > 1);
    assert!(batches.iter().flat_map(|batch| &batch.0).eq(&records));
}

#[tokio::test(start_paused = true)]
async fn refused_submission_leaves_the_writer_usable() {
    let cluster = MockCluster::start(1).await;
    let config = ClientConfig { max_writer_buffer_bytes: 1, ..cluster.create_config() };
    let writer = cluster.open_database_with_config(config).await.open_writer().await.unwrap();
    let gap = Commit { previous_lsn: Lsn(4), lsn: Lsn(5), page_count: 0, batches: vec![] };
    assert_eq!(writer.submit_commit(gap).unwrap_err().code, ErrorCode::LsnConflict);
    assert_eq!(writer.submit(Lsn(0), 1, vec![]).unwrap_err().code, ErrorCode::InvalidArgument);

    drop(submit_commit(&writer, 1));
    assert_eq!(writer.submit(Lsn(2), 1, vec![]).unwrap_err().code, ErrorCode::Throttled);
    writer.wait_for_capacity().await.unwrap();
    assert_eq!(submit_commit(&writer, 2).await, Ok(Lsn(2)));
}

#[tokio::test(start_paused = true)]
async fn durable_lsn_that_goes_backward_is_an_error() {
    let cluster = MockCluster::start(1).await;
    let database = cluster.open_database().await;
    submit_commit(&database.open_writer().await.unwrap(), 1).await.unwrap();
    cluster.lock_model().commits.clear();
    assert_eq!(database.get_status().await.unwrap_err().code, ErrorCode::DataCorrupt);
    assert_eq!(database.get_known_durable_lsn(), Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn idle_writer_learns_of_its_fence_within_a_second() {
    for moves_database in [false, true] {
        let (cluster, writer) = start_writer().await;
        submit_commit(&writer, 1).await.unwrap();
        let start_time = tokio::time::Instant::now();
        let fence_writer = async {
            sleep(Duration::from_millis(60_010)).await;
            if moves_database {
                cluster.fail_over_to("server-b");
            }
            cluster.lock_model().start_epoch(WriterToken(9));
        };
        tokio::join!(writer.wait_until_fenced(), fence_writer).0.unwrap();
        assert!((60_010..60_500).contains(&start_time.elapsed().as_millis()));
        assert_eq!(writer.submit(Lsn(2), 1, vec![]).unwrap_err().code, ErrorCode::WriterFenced);
        assert_eq!(cluster.lock_model().get_request_count("controller-a"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_large_backlog_leaves_the_connection_of_the_reads() {
    let (cluster, writer) = start_writer().await;
    let data = create_page(1);
    for (commit_count, expected_connection_count) in [(100, 1), (2000, 2), (2000, 2)] {
        for _ in 0..commit_count {
            let mut records = RecordBatchBuilder::default();
            records.push(0, Operation::Image { data: &data });
            drop(writer.submit(writer.get_submitted_lsn().next(), 1, records.finish()).unwrap());
            tokio::task::yield_now().await;
        }
        writer.wait_until_durable(writer.get_submitted_lsn()).await.unwrap();
        let model = cluster.lock_model();
        assert_eq!(model.connection_counts["server-a"], expected_connection_count);
        assert_eq!(model.received_commit_count, model.commits.len());
    }
}
