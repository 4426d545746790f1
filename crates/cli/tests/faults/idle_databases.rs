//! The release of idle databases, in real processes.

use futures::future::join_all;
use pagestore_client::Lsn;

use crate::support::{PAGE_SIZE, TestCluster, append_commit, assert_content, specify_commit};

const DATABASE_COUNT: u64 = 20;

#[tokio::test]
async fn released_databases_keep_their_commits_and_writers_through_a_crash() {
    let cluster = TestCluster::start(|config| {
        config.servers[0].extra_arguments.push("--database-idle-timeout=1s".into());
    })
    .await;
    let databases = join_all((0..DATABASE_COUNT).map(async |index| {
        let database = cluster.create_database(&format!("idle-{index}")).await;
        append_commit(&database).await;
        database
    }))
    .await;
    let writer = databases[0].open_writer().await.unwrap();
    cluster.wait_for_metric("attachment_count", |count| count == 0).await;
    assert!(cluster.get_metric("evicted_attachments_total").await >= DATABASE_COUNT);

    // The writer's epoch has outlasted the release.
    let commit = specify_commit(2).to_commit(PAGE_SIZE);
    assert_eq!(writer.submit_commit(commit).unwrap().await.unwrap(), Lsn(2));
    drop(writer);
    for database in &databases[1..] {
        assert_content(database, Lsn(1)).await;
        assert_eq!(append_commit(database).await, Lsn(2));
    }
    cluster.wait_for_metric("attachment_count", |count| count == 0).await;

    let server = cluster.get_server();
    server.kill().await.unwrap();
    server.erase_disk().unwrap();
    server.start().await.unwrap();
    for database in &databases {
        assert_eq!(append_commit(database).await, Lsn(3));
        assert_content(database, Lsn(3)).await;
    }
}
