//! A streamed commit is reported as durable only if it is stored.

use std::time::Duration;

use futures::stream;
use pagestore_client::*;
use pagestore_types::StreamState;
use tokio::time::{sleep, timeout};

use crate::mock_cluster::MockCluster;

/// Several times the `request_timeout` of the mock cluster.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

async fn start_writer() -> (MockCluster, Writer) {
    let cluster = MockCluster::start(1).await;
    let writer = cluster.open_database().await.open_writer().await.unwrap();
    (cluster, writer)
}

async fn commit_empty_stream(writer: &Writer, lsn: u64) -> Result<(), ApiError> {
    timeout(HANG_TIMEOUT, writer.commit_stream(Lsn(lsn), 1, stream::empty)).await.unwrap()
}

/// Asserts that nothing confirms the last commit, or says that it is being resent.
async fn assert_writer_has_ended(writer: &Writer) {
    let lsn = writer.get_submitted_lsn();
    assert!(!writer.wait_until_durable(lsn).await.unwrap_err().is_retryable());
    assert!(!writer.submit(lsn.next(), 1, vec![]).unwrap_err().is_retryable());
    assert!(writer.get_durable_lsn() < lsn);
}

fn create_errors_of_stored_commit() -> [ApiError; 2] {
    let fence = ApiError { final_lsn: Some(Lsn(1)), ..ApiError::writer_fenced("fenced") };
    [ApiError::lsn_expired("expired"), fence]
}

#[tokio::test(start_paused = true)]
async fn error_of_the_records_is_not_taken_for_the_answer_of_the_server() {
    for source_error in create_errors_of_stored_commit() {
        let (_cluster, writer) = start_writer().await;
        let read_records = || stream::iter([Err(source_error.clone())]);
        let error = writer.commit_stream(Lsn(1), 1, read_records).await.unwrap_err();
        assert_eq!((error.code, error.final_lsn), (source_error.code, None));
        assert_writer_has_ended(&writer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stream_whose_response_was_lost_is_recognized_as_stored() {
    for error in create_errors_of_stored_commit() {
        let (cluster, writer) = start_writer().await;
        let answers = [Ok(StreamState::Open), Ok(StreamState::Unknown), Err(error)];
        cluster.lock_model().stream_answers = answers.into();
        commit_empty_stream(&writer, 1).await.unwrap();
        assert_eq!(writer.get_durable_lsn(), Lsn(1));
    }
}

#[tokio::test(start_paused = true)]
async fn stream_that_the_server_never_finishes_times_out() {
    let (_cluster, writer) = start_writer().await;
    assert!(commit_empty_stream(&writer, 1).await.unwrap_err().is_retryable());
    assert_writer_has_ended(&writer).await;
}

#[tokio::test(start_paused = true)]
async fn stream_waits_for_its_merge_only_while_the_queue_advances() {
    for is_advancing in [true, false] {
        let (cluster, writer) = start_writer().await;
        cluster.lock_model().stream_answers =
            [Ok(StreamState::Committed { durable_lsn: Lsn(1) })].into();
        let run_merges = async {
            for merge_count in 0..HANG_TIMEOUT.as_secs() - 10 {
                let progress = if is_advancing { merge_count } else { 0 };
                cluster.lock_model().merge_queue_progress = Some(progress);
                sleep(Duration::from_secs(1)).await;
            }
            cluster.lock_model().merge_queue_progress = None;
        };
        let ((), outcome) = tokio::join!(run_merges, commit_empty_stream(&writer, 1));
        assert_eq!(outcome.is_ok(), is_advancing, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_stream_is_not_reported_as_durable() {
    let (_cluster, writer) = start_writer().await;
    let commit = writer.commit_stream(Lsn(1), 1, stream::pending);
    timeout(Duration::from_secs(1), commit).await.unwrap_err();
    assert_writer_has_ended(&writer).await;
}

#[tokio::test(start_paused = true)]
async fn stream_times_out_behind_a_commit_that_is_still_resent() {
    let (cluster, writer) = start_writer().await;
    cluster.network.isolate_host("server-a");
    drop(writer.submit(Lsn(1), 1, vec![]).unwrap());
    assert!(commit_empty_stream(&writer, 2).await.unwrap_err().is_retryable());
    cluster.network.heal_all();
    writer.wait_until_durable(Lsn(1)).await.unwrap();
    assert_writer_has_ended(&writer).await;
}
