//! A commit depends on the commit log for at most two minutes, whatever the size of its open layer.

use std::time::Duration;

use pagestore_storage::StorageConfig;
use tokio::time::{Instant, sleep};

use crate::{
    erasure::{SECRET, write_data},
    support::*,
};

const MINUTE: Duration = Duration::from_secs(60);
/// The default `max_unflushed_age`, and the time for a scan and a flush.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(123);

fn create_default_config() -> StorageConfig {
    StorageConfig::new(8 << 30, 8 << 30)
}

fn has_secret_under(cluster: &Cluster, prefix: &str) -> bool {
    let keys = cluster.store.list_keys(prefix);
    let mut objects = keys.iter().filter_map(|key| cluster.store.get_object(key));
    objects.any(|content| content.windows(SECRET.len()).any(|window| window == SECRET))
}

#[tokio::test(start_paused = true)]
async fn lost_packs_cost_no_commit_that_is_older_than_two_minutes() {
    for (commit_count, page_count) in [(1, 1), (4, 200)] {
        let (mut cluster, server, _, mut database) = start_cluster(create_default_config()).await;
        for _ in 0..commit_count {
            write_data(&mut database, 0..page_count, &[1; 400]).await;
        }
        sleep(FLUSH_TIMEOUT).await;
        let keys = cluster.store.list_keys("logs/");
        for key in keys.iter().filter(|key| key.ends_with(".pack")) {
            cluster.store.remove_object(key);
        }
        cluster.verify_after_crash(&server, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unflushed_database_keeps_no_flushed_commit_of_another_in_the_log() {
    let config = StorageConfig { max_unflushed_age: 60 * MINUTE, ..create_default_config() };
    let (mut cluster, server, _, mut unflushed) = start_cluster(config).await;
    let mut flushed = cluster.create_database(&server).await;
    write_data(&mut unflushed, [1], b"row").await;
    write_data(&mut flushed, [1], SECRET).await;
    sleep(MINUTE / 4).await;
    assert!(has_secret_under(&cluster, "logs/"));
    flushed.attachment.flusher.flush().await.unwrap();
    sleep(2 * MINUTE).await;
    assert!(!has_secret_under(&cluster, "logs/"));
    assert!(cluster.list_layer_keys(&unflushed).is_empty());
    cluster.verify_after_crash(&server, &mut unflushed).await;
}

#[tokio::test(start_paused = true)]
async fn no_object_has_overwritten_data_after_the_erasure_deadline() {
    for retention_s in [30, 600, 3600] {
        for keeps_committing in [false, true] {
            let config = StorageConfig { is_compression_enabled: false, ..create_default_config() };
            let (cluster, server, _, mut database) = start_cluster(config).await;
            let mut neighbor = cluster.create_database(&server).await;
            database.attachment.retention.set_retention(Some(retention_s)).await.unwrap();
            write_data(&mut neighbor, [1], b"row").await;
            write_data(&mut database, [1], SECRET).await;
            write_data(&mut database, [1], &[0; SECRET.len()]).await;
            assert!(has_secret_under(&cluster, ""));
            let period_s = (retention_s / 2).max(240);
            let deadline =
                Instant::now() + Duration::from_secs(120 + 2 * retention_s + 3 * period_s);
            while Instant::now() + MINUTE < deadline {
                sleep(MINUTE).await;
                write_data(&mut neighbor, [1], b"row").await;
                if keeps_committing {
                    write_data(&mut database, [2], b"row").await;
                }
            }
            assert!(!has_secret_under(&cluster, ""), "{retention_s} s, {keeps_committing}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_is_lost_while_its_server_runs_costs_no_commit() {
    let (mut cluster, server, _, mut database) = start_cluster(create_default_config()).await;
    write_data(&mut database, [1], b"row").await;
    sleep(MINUTE / 4).await;
    let mut pack_keys = cluster.store.list_keys("logs/");
    pack_keys.retain(|key| key.ends_with(".pack"));
    cluster.store.remove_object(&pack_keys[0]);
    // The next merge reads that pack.
    for _ in 0..8 {
        write_data(&mut database, [2], b"row").await;
        sleep(MINUTE / 6).await;
    }
    sleep(FLUSH_TIMEOUT).await;
    cluster.verify_after_crash(&server, &mut database).await;
}
