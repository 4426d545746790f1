//! The layers of release 0.1.0 are rewritten, because their checksums do not identify every page.

use pagestore_layers::describe_layer_file;
use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{ErrorCode, Lsn, compute_checksum, envelope::FormatLevel};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::support::{
    Cluster, Database, PAGE_BYTES, Server, create_additions, create_manual_config,
    create_small_config, wait_for_background_work,
};

async fn start_database(config: StorageConfig) -> (Cluster, Server, Database) {
    let mut cluster = Cluster::new(config);
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let database = cluster.create_database(&server).await;
    (cluster, server, database)
}

fn count_version_1_layers(cluster: &Cluster, database: &Database) -> usize {
    let is_version_1 = |key: &String| {
        describe_layer_file(&cluster.store.get_object(key).unwrap()).unwrap().run_position.is_none()
    };
    cluster.list_layer_keys(database).into_iter().filter(is_version_1).count()
}

#[tokio::test(start_paused = true)]
async fn swapped_pages_are_detected_after_a_compaction() {
    let (mut cluster, server, mut database) = start_database(create_manual_config()).await;
    let mut random = SmallRng::seed_from_u64(1);
    let create_record = |page| {
        let mut data: Vec<u8> = (4..PAGE_BYTES).map(|_| random.random()).collect();
        data.extend(compute_checksum(&data).to_le_bytes());
        Record { page, operation: Operation::Image { data } }
    };
    database
        .commit(Commit { lsn: 1, page_count: 2, records: [0, 1].map(create_record).into() })
        .await;
    database.attachment.maintenance.compact().await.unwrap();
    cluster.downgrade_database(&server, &mut database, FormatLevel::V1).await;
    let server = cluster.verify_after_crash(&server, &mut database).await;
    let branch = database.create_branch(1, &server).await.unwrap();
    for database in [&branch, &database] {
        database.attachment.maintenance.compact().await.unwrap();
    }
    for database in [&branch, &database] {
        for key in cluster.list_layer_keys(database) {
            let mut content = cluster.store.get_object(&key).unwrap().to_vec();
            content[..2 * PAGE_BYTES].rotate_left(PAGE_BYTES);
            cluster.store.set_object(&key, content);
        }
    }
    for database in [&branch, &database] {
        database.attachment.maintenance.evict().await.unwrap();
        let outcome = database.attachment.view.read_page(0, Lsn(1)).await;
        assert_eq!(outcome.map(drop).map_err(|error| error.code), Err(ErrorCode::DataCorrupt));
    }
}

#[tokio::test(start_paused = true)]
async fn every_layer_is_rewritten_once_in_the_background_and_keeps_its_history() {
    for seed in 0..16 {
        let (mut cluster, server, mut database) = start_database(create_small_config()).await;
        let mut random = SmallRng::seed_from_u64(seed);
        for lsn in 1..=40 {
            let page_count = if random.random_ratio(1, 10) { 10 } else { 40 };
            let share = random.random_range(0..4);
            let pages = Vec::from_iter((0..page_count).filter(|_| random.random_ratio(share, 4)));
            database.commit(create_additions(lsn, page_count, pages)).await;
            match random.random_range(0..12) {
                0 if lsn < 30 => database.attachment.maintenance.compact().await.unwrap(),
                1 if seed % 2 == 0 => {
                    database.attachment.retention.expire_versions(Lsn(lsn / 2)).await.unwrap()
                }
                ..8 => database.attachment.flusher.flush().await.unwrap(),
                _ => {}
            }
        }
        database.attachment.flusher.flush().await.unwrap();
        wait_for_background_work().await;
        cluster.downgrade_database(&server, &mut database, FormatLevel::V1).await;
        assert_eq!(
            count_version_1_layers(&cluster, &database),
            cluster.list_layer_keys(&database).len()
        );

        wait_for_background_work().await;
        assert_eq!(count_version_1_layers(&cluster, &database), 0, "seed {seed}");
        let keys = cluster.list_layer_keys(&database);
        wait_for_background_work().await;
        assert_eq!(cluster.list_layer_keys(&database), keys, "seed {seed}");
        let pages = Vec::from_iter(0..40);
        database.verify(&pages).await;
        let _server = cluster.verify_after_crash(&server, &mut database).await;
        for _ in 0..5 {
            database.commit_additions(40).await;
            database.attachment.flusher.flush().await.unwrap();
        }
        database.attachment.maintenance.compact().await.unwrap();
        database.verify(&pages).await;
    }
}
