//! The number of pages that each commit has changed.

use std::time::Duration;

use pagestore_protocol::Access;
use pagestore_types::{Lsn, Operation, RecordBatchBuilder, VersionQuery};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn changed_page_counts_outlast_flushes_compactions_and_a_branch() {
    let cluster = Cluster::start(1).await;
    let creation = cluster.client.create_database("orders".parse().unwrap(), Default::default());
    let database = cluster.client.open_database_from_info(creation.await.unwrap());
    let (writer, mut expected_counts) = (database.open_writer().await.unwrap(), Vec::new());
    let list_counts = async |database: &pagestore_client::Database| {
        let commits = database.list_commits(None, 1000).await.unwrap();
        database.count_changed_pages(&commits).await.unwrap()
    };
    for index in 1..=200 {
        // Several large records of one page make the flush add redundant images.
        let (mut records, changed_count) = (RecordBatchBuilder::default(), index * 7 % 23);
        for page in (0..changed_count).cycle().take(3 * changed_count as usize) {
            let data = &[index as u8; 1500];
            records.push(page * (1 + index % 2), Operation::Write { offset: 8, data });
        }
        let page_count = if index % 10 == 0 { 23 } else { 50 };
        writer.submit(Lsn(3 * index), page_count, records.finish()).unwrap().await.unwrap();
        expected_counts.insert(0, Some(changed_count));
        if index % 30 == 0 {
            assert_eq!(list_counts(&database).await, expected_counts);
            database.flush().await.unwrap();
        }
        if index % 90 == 0 {
            database.compact().await.unwrap();
        }
    }
    assert_eq!(list_counts(&database).await, expected_counts);

    let (name, version) = ("copy".parse().unwrap(), Some(VersionQuery::Lsn(Lsn(300))));
    let branch = cluster.client.create_branch(database.get_id(), name, version).await.unwrap();
    let branch = cluster.client.open_database_from_info(branch);
    let mut records = RecordBatchBuilder::default();
    records.push(0, Operation::Discard);
    let writer = branch.open_writer().await.unwrap();
    writer.submit(Lsn(303), 23, records.finish()).unwrap().await.unwrap();
    assert_eq!(list_counts(&branch).await[0], Some(1));

    let issuance =
        cluster.client.issue_token(database.get_id(), Access::Write, Duration::from_secs(60));
    let tenant = create_client(&cluster.network, issuance.await.unwrap().token.expose());
    assert_eq!(list_counts(&tenant.reopen_database(&database)).await, [None; 200]);
}
