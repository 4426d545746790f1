//! Small open layers stay in the commit log for up to an hour, without delaying any erasure.

use std::{collections::BTreeMap, time::Duration};

use pagestore_bucket::RequestKind;
use pagestore_storage::StorageConfig;
use tokio::time::{interval, sleep};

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

fn has_secret_in_log(cluster: &Cluster) -> bool {
    let keys = cluster.store.list_keys("logs/");
    let mut objects = keys.iter().filter_map(|key| cluster.store.get_object(key));
    objects.any(|content| content.windows(SECRET.len()).any(|window| window == SECRET))
}

#[tokio::test(start_paused = true)]
async fn a_large_layer_is_flushed_within_two_minutes_and_a_small_one_within_an_hour() {
    let (cluster, server, _, mut small) = start_cluster(create_default_config()).await;
    let mut large = cluster.create_database(&server).await;
    write_data(&mut small, [1], b"row").await;
    for _ in 0..4 {
        write_data(&mut large, 0..200, &[1; 400]).await;
    }
    sleep(FLUSH_TIMEOUT).await;
    assert!(!cluster.list_layer_keys(&large).is_empty());
    sleep(25 * MINUTE).await;
    assert!(cluster.list_layer_keys(&small).is_empty());
    sleep(33 * MINUTE).await;
    assert!(!cluster.list_layer_keys(&small).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_shortened_retention_ends_the_deferral() {
    let (cluster, _server, _, mut database) = start_cluster(create_default_config()).await;
    write_data(&mut database, [1], b"row").await;
    sleep(5 * MINUTE).await;
    assert!(cluster.list_layer_keys(&database).is_empty());
    database.attachment.retention.set_retention(Some(60)).await.unwrap();
    sleep(FLUSH_TIMEOUT).await;
    assert!(!cluster.list_layer_keys(&database).is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_unflushed_database_keeps_no_flushed_commit_of_another_in_the_log() {
    let (mut cluster, server, _, mut unflushed) = start_cluster(create_default_config()).await;
    let mut flushed = cluster.create_database(&server).await;
    write_data(&mut unflushed, [1], b"row").await;
    write_data(&mut flushed, [1], SECRET).await;
    sleep(MINUTE / 4).await;
    assert!(has_secret_in_log(&cluster));
    flushed.attachment.flusher.flush().await.unwrap();
    sleep(2 * MINUTE).await;
    assert!(!has_secret_in_log(&cluster));
    assert!(cluster.list_layer_keys(&unflushed).is_empty());
    cluster.verify_after_crash(&server, &mut unflushed).await;
}

/// `PAGESTORE_DATABASE_COUNT` sets the number of databases. The test prints the PUTs per second.
#[tokio::test(start_paused = true)]
async fn a_commit_per_minute_costs_under_four_puts_per_hour_and_survives_a_failover() {
    const HOUR_COUNT: u32 = 4;
    let database_count: u32 =
        std::env::var("PAGESTORE_DATABASE_COUNT").map_or(40, |count| count.parse().unwrap());
    let (cluster, owner, survivor, database) = start_cluster(create_default_config()).await;
    let mut databases = vec![database];
    for _ in 1..database_count {
        databases.push(cluster.create_database(&owner).await);
    }
    cluster.store.take_requests();
    let (mut ticks, mut put_counts) = (interval(MINUTE / database_count), BTreeMap::new());
    let mut database_put_count = 0;
    for minute in 0..60 * HOUR_COUNT {
        for database in &mut databases {
            ticks.tick().await;
            write_data(database, [u64::from(minute % 16)], &[minute as u8; 300]).await;
        }
        for request in cluster.store.take_requests().iter().filter(|it| it.kind == RequestKind::Put)
        {
            let suffix = request.key.rsplit(['.', '/']).next().unwrap().to_owned();
            *put_counts.entry(suffix).or_insert(0) += 1;
            database_put_count += u32::from(request.key.starts_with("databases/"));
        }
    }
    for (suffix, &put_count) in &put_counts {
        println!("{suffix}: {:.3} PUT/s", f64::from(put_count) / f64::from(3600 * HOUR_COUNT));
    }
    assert!(database_put_count < 4 * HOUR_COUNT * database_count, "{put_counts:?}");
    for database in &mut databases {
        cluster.fail_over(database, &owner, &survivor).await;
        database.verify(&[0, 15]).await;
    }
}
