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
