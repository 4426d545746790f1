//! The cost of discarded pages, and the format level that they require.

use std::{ops::Range, time::Duration};

use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::support::{PAGE_BYTES, start_cluster};

const PAGE_COUNT: u64 = 1000;

fn create_commit(
    lsn: u64,
    pages: Range<u64>,
    mut create_operation: impl FnMut() -> Operation,
) -> Commit {
    let records = pages.map(|page| Record { page, operation: create_operation() }).collect();
    Commit { lsn, page_count: PAGE_COUNT, records }
}

#[tokio::test(start_paused = true)]
async fn discarded_pages_take_no_space_once_their_history_has_expired() {
    let (cluster, _server, _, mut database) =
        start_cluster(StorageConfig::new(1 << 30, 1 << 30)).await;
    database.attachment.retention.set_retention(Some(5)).await.unwrap();
    let mut random = SmallRng::seed_from_u64(1);
    let create_image =
        || Operation::Image { data: (0..PAGE_BYTES).map(|_| random.random()).collect() };
    database.commit(create_commit(1, 0..PAGE_COUNT, create_image)).await;
    database.attachment.flusher.flush().await.unwrap();
    database.commit(create_commit(2, 10..990, || Operation::Discard)).await;
    database.verify(&[9, 10, 989, 990]).await;

    tokio::time::sleep(Duration::from_secs(380)).await;
    let keys = cluster.list_layer_keys(&database);
    let stored_bytes: usize =
        keys.iter().map(|key| cluster.store.get_object(key).unwrap().len()).sum();
    assert!(stored_bytes < 30 * PAGE_BYTES, "20 pages take {stored_bytes} bytes");
    database.verify(&[9, 10, 989, 990]).await;
}
