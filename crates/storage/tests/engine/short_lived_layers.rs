//! Databases that rewrite themselves within seconds: their files stay in memory, or reuse the local
//! files of superseded layers, and every version remains readable.

use std::time::Duration;

use pagestore_storage::StorageConfig;
use tokio::time::sleep;

use crate::support::*;

fn create_config(buffer_cache_bytes: u64) -> StorageConfig {
    let mut config = StorageConfig { buffer_cache_bytes, ..create_manual_config() };
    config.compaction.target_layer_bytes = 8192;
    config
}

/// Rewrites the database and makes an image of it, once per second.
async fn rewrite_database(database: &mut Database, rewrite_count: usize) {
    for _ in 0..rewrite_count {
        for _ in 0..8 {
            database.commit_additions(2).await;
        }
        database.attachment.maintenance.compact().await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_files_that_outlast_their_buffer_reach_the_disk() {
    let (_cluster, a, _, mut database) = start_cluster(create_config(1 << 20)).await;
    rewrite_database(&mut database, 2).await;
    let written_bytes = a.engine.get_statistics().local_written_bytes;
    rewrite_database(&mut database, 20).await;
    database.check_read(0, 176, database.start_read(0, 176).await.unwrap());
    let statistics = a.engine.get_statistics();
    assert_eq!((statistics.local_written_bytes, statistics.remote_block_reads), (written_bytes, 0));

    wait_for_background_work().await;
    let layers = database.attachment.describe().layers;
    let local_layers: Vec<_> = layers.iter().skip(4).filter(|layer| layer.is_local).collect();
    assert_eq!(local_layers.iter().map(|layer| layer.end_lsn.0).collect::<Vec<_>>(), [176]);
    assert!(a.engine.get_statistics().local_written_bytes > written_bytes);
    database.verify(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn new_files_overwrite_those_of_obsolete_layers() {
    let (_cluster, a, _, mut database) = start_cluster(create_config(0)).await;
    rewrite_database(&mut database, 6).await;
    let file_count = a.disk.list_files().len();
    // Obsolete files that are not reused stay for longer than this.
    rewrite_database(&mut database, 8).await;
    assert_eq!(a.disk.list_files().len(), file_count);
    database.verify(&[0, 1]).await;
    assert_eq!(a.engine.get_statistics().local_file_errors, 0);
}

#[tokio::test(start_paused = true)]
async fn history_that_is_being_read_stays_local() {
    let (_cluster, a, _, mut database) = start_cluster(create_config(1 << 20)).await;
    rewrite_database(&mut database, 3).await;
    for _ in 0..60 {
        database.check_read(0, 20, database.start_read(0, 20).await.unwrap());
        rewrite_database(&mut database, 1).await;
    }
    assert_eq!(a.engine.get_statistics().remote_block_reads, 0);
}
