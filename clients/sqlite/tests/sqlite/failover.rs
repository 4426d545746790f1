//! Transactions that outlast a failover, on a cluster with log servers.

use std::time::Duration;

use futures::{StreamExt, stream};
use pagestore_client::WriterToken;
use rusqlite::ffi::SQLITE_BUSY;

use crate::support::*;

const INCREMENT: &str = "UPDATE counter SET value = value + 1";

#[test]
fn a_reader_continues_and_a_writer_gets_busy_however_many_epochs_follow_a_failover() {
    let cluster =
        TestCluster::start_with(2, |config| config.log_servers.resize_with(3, Default::default));
    let [holder, reader, other] = [(); 3].map(|()| cluster.open_isolated_connection("counter", ""));
    let schema =
        "CREATE TABLE counter AS SELECT 0 AS value; CREATE TABLE unread AS SELECT 7 AS value";
    holder.execute_batch(&format!("{schema}; BEGIN; {INCREMENT}")).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    assert_eq!(query_value::<i64>(&reader, "SELECT value FROM counter"), 0);

    let database = cluster.open_database("counter");
    let owner_index = usize::from(database.get_server().id.as_str() == "server-1");
    cluster.runtime.block_on(cluster.processes.get_server(owner_index).kill()).unwrap();
    // The holder may renew its lock on the new server first, but a commit does not need the lock.
    cluster.runtime.block_on(async {
        let page_count = database.get_status().await.unwrap().page_count;
        let writer = database.open_writer().await.unwrap();
        writer
            .submit(writer.get_durable_lsn().next(), page_count, Vec::new())
            .unwrap()
            .await
            .unwrap();
        // These are the epochs of eight writers that take turns.
        let epochs = stream::iter(0..3000)
            .map(|index| database.open_epoch(WriterToken::new(index % 8, index)));
        epochs.buffered(32).for_each(async |result| _ = result.unwrap()).await;
    });

    assert_eq!(query_value::<i64>(&reader, "SELECT value FROM unread"), 7);
    assert_failure(&holder, "COMMIT", SQLITE_BUSY);
    holder.execute_batch("ROLLBACK").unwrap();
    for connection in [&other, &holder] {
        connection.busy_timeout(Duration::from_secs(60)).unwrap();
        connection.execute_batch(INCREMENT).unwrap();
    }
    reader.execute_batch("COMMIT").unwrap();
    assert_eq!(query_value::<i64>(&reader, "SELECT value FROM counter"), 2);
}
