//! Transactions that are sent as streamed commits.

use crate::support::*;

#[test]
fn transactions_and_a_vacuum_above_the_memory_limit_for_commits_are_stored() {
    // This server holds at most 59 MiB of a commit in memory.
    let cluster =
        TestCluster::start_with(1, |config| config.servers[0].memory_bytes = Some(256 << 20));
    let connection = cluster.open_connection("large", "");
    let sql = "CREATE TABLE items AS
               WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 80)
               SELECT id, randomblob(1000000) AS value FROM ids";
    connection.execute_batch(sql).unwrap();
    let sample_sql =
        "SELECT group_concat(hex(substr(value, id * 12345, 8))) FROM items WHERE id > 5";
    let expected_sample: String = query_value(&connection, sample_sql);
    connection.execute_batch("DELETE FROM items WHERE id <= 5").unwrap();
    let lsn = get_lsn(&connection);
    connection.execute_batch("VACUUM; INSERT INTO items VALUES (0, 0)").unwrap();
    assert_eq!(get_lsn(&connection), lsn + 2);

    let reader = cluster.open_isolated_connection("large", "");
    assert_eq!(query_value::<String>(&reader, sample_sql), expected_sample);
    assert_eq!(query_value::<i64>(&reader, "PRAGMA freelist_count"), 0);
    assert_integrity(&reader);
}

#[test]
fn a_transaction_larger_than_the_cache_commits_differences() {
    if run_in_child_process(&[("PAGESTORE_SQLITE_CACHE_SIZE", "1MiB")]) {
        return;
    }
    let (cluster, proxy) = crate::requests::Proxy::start_cluster();
    let sql = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 6000)
               INSERT INTO items SELECT randomblob(1900) FROM ids; VACUUM";
    cluster.open_connection("items", "").execute_batch(sql).unwrap();
    let connection =
        cluster.open_connection_with_access("items", pagestore_client::Access::Write, "");
    connection.execute_batch("VACUUM").unwrap();
    assert!(proxy.take_requests().contains(&"commit"));
    assert_eq!(proxy.large_frame_ports.lock().len(), 0);
    assert_integrity(&cluster.open_isolated_connection("items", ""));
}
