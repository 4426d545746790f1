//! No answer to a token without history depends on the versions that it excludes.

use std::time::Duration;

use futures::stream;
use pagestore_client::{Access, Database};
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, control::ServerRequest};
use pagestore_types::{
    ChangeSet, Commit, ErrorCode, Lsn, Operation, RecordBatchBuilder, WriterEpoch, WriterToken,
};

use crate::harness::*;

const TTL: Duration = Duration::from_secs(600);

fn create_commit(lsn: u64, page: u64, operation: Operation) -> Commit {
    let mut records = RecordBatchBuilder::default();
    records.push(page, operation);
    Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count: 2, batches: records.finish() }
}

async fn commit_writes(cluster: &Cluster, writes: &[(u64, &[u8])]) -> (Database, WriterEpoch) {
    let info = cluster.client.create_database(parse_name("orders"), Default::default()).await;
    let database = cluster.client.open_database_from_info(info.unwrap());
    let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
    for (lsn, &(page, data)) in (1..).zip(writes) {
        let commit = create_commit(lsn, page, Operation::Write { offset: 0, data });
        database.commit(epoch, commit).await.unwrap();
    }
    (database, epoch)
}

#[tokio::test(start_paused = true)]
async fn a_resend_is_not_compared_with_an_excluded_commit() {
    let cluster = Cluster::start(1).await;
    let (database, epoch) = commit_writes(&cluster, &[(0, &[7]), (0, &[0])]).await;
    let issue = cluster.client.issue_token_without_history(database.get_id(), Access::Write, TTL);
    let client = create_client(&cluster.network, issue.await.unwrap().token.expose());
    let database = client.open_database(database.get_id()).await.unwrap();
    for operation in [
        Operation::Add { offset: 0, value: 7_i64.wrapping_neg() as _ },
        Operation::Add { offset: 0, value: 1 },
        Operation::Write { offset: 0, data: &[0] },
        Operation::Write { offset: 0, data: &[1] },
    ] {
        let commit = create_commit(2, 0, operation);
        let read_records = || stream::iter([Ok(commit.batches.clone())]);
        let results = [
            database.commit_stream(epoch, commit.get_header(), read_records).await,
            database.commit(epoch, commit.clone()).await,
        ];
        assert_eq!(results.map(get_error_code), [Some(ErrorCode::LsnExpired); 2], "{operation:?}");
    }
    let addition = Operation::Add { offset: 0, value: 1 };
    assert_eq!(database.commit(epoch, create_commit(3, 0, addition)).await, Ok(Lsn(3)));
    database.open_epoch(WriterToken(2)).await.unwrap();
    let error = database.commit(epoch, create_commit(2, 0, addition)).await.unwrap_err();
    assert_eq!((error.code, error.final_lsn), (ErrorCode::WriterFenced, Some(Lsn(3))));
}

#[tokio::test(start_paused = true)]
async fn the_change_feed_answers_alike_for_every_excluded_range() {
    let cluster = Cluster::start(1).await;
    let header = b"SQLite format 3\0".as_slice();
    let writes = [(0, header), (0, header), (1, header), (1, header)];
    let id = commit_writes(&cluster, &writes).await.0.get_id();
    let token = cluster.client.issue_token_without_history(id, Access::Read, TTL).await.unwrap();
    let environment = Environment::simulated(&cluster.network, "client");
    let connection = Connection::connect(&environment, "server-0:1", &token.token).await.unwrap();
    let mut results = Vec::new();
    for after_lsn in (0..4).map(Lsn) {
        let request = ServerRequest::ReadChanges {
            after_lsn,
            after_epoch: None,
            timeout_ms: 0,
            may_lag: false,
        };
        results.push(connection.call_server::<ChangeSet>(id, request, TTL).await);
    }
    results.dedup();
    assert_eq!(results.len(), 1, "{results:?}");
}
