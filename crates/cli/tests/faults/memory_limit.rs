//! The smallest server, with its attachments, connections and commits all at their limits.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use pagestore_client::{Lsn, Operation, RecordBatchBuilder, Secret, Writer};
use pagestore_platform::{Environment, raise_descriptor_limit};
use pagestore_protocol::Connection;
use tokio::time::{sleep, timeout};

use crate::support::{HANG_TIMEOUT, PAGE_SIZE, TestCluster, read_memory_bytes};

const MIB: u64 = 1 << 20;
const MEMORY_LIMIT_BYTES: u64 = 256 * MIB;

/// Appends a commit of `byte_count` bytes of page images, and waits until it is durable.
async fn commit_images(writer: &Writer, byte_count: u64) {
    let (lsn, page_count) = (Lsn(writer.get_durable_lsn().0 + 1), byte_count / PAGE_SIZE as u64);
    let (mut builder, data) = (RecordBatchBuilder::default(), &[lsn.0 as u8; PAGE_SIZE]);
    (0..page_count).for_each(|page| builder.push(page, Operation::Image { data }));
    drop(writer.submit(lsn, page_count, builder.finish()).unwrap());
    writer.wait_until_durable(lsn).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_smallest_server_stays_within_its_memory_limit_beside_the_largest_commits() {
    const DATABASE_COUNT: usize = 2500;
    const IDLE_CONNECTION_COUNT: usize = 2000;
    raise_descriptor_limit().unwrap();
    let cluster =
        TestCluster::start(|config| config.servers[0].memory_bytes = Some(MEMORY_LIMIT_BYTES))
            .await;
    let create_writer = async |index: usize| {
        let database = cluster.create_database(&format!("database-{index}")).await;
        let writer = database.open_writer().await.unwrap();
        commit_images(&writer, PAGE_SIZE as u64).await;
        writer
    };
    let writers: Vec<_> =
        stream::iter(0..DATABASE_COUNT).map(create_writer).buffered(64).collect().await;
    let (environment, address) = (Environment::system(), cluster.get_server().get_address());
    let token = Secret::from(cluster.processes.get_admin_token().to_owned());
    let connect = async |_| Connection::connect(&environment, &address, &token).await.unwrap();
    let connections: Vec<_> =
        stream::iter(0..IDLE_CONNECTION_COUNT).map(connect).buffered(16).collect().await;

    let (large_writers, small_writers) = writers.split_at(2);
    let (medium_writers, small_writers) = small_writers.split_at(8);
    let commit_repeatedly = async |writer, byte_count| {
        for _ in 0..3 {
            commit_images(writer, byte_count).await;
            sleep(Duration::from_secs(2)).await;
        }
    };
    let other_load = async {
        tokio::join!(
            commit_repeatedly(&large_writers[0], 24 * MIB),
            join_all(medium_writers.iter().map(|writer| commit_repeatedly(writer, 2 * MIB))),
            join_all(
                small_writers.iter().map(|writer| commit_repeatedly(writer, PAGE_SIZE as u64))
            ),
        );
        drop(connections);
    };
    // The largest commit may have to wait until the other databases are idle.
    let load = async { tokio::join!(other_load, commit_images(&large_writers[1], 58 * MIB)) };
    timeout(4 * HANG_TIMEOUT, load).await.unwrap();
    let peak_bytes = read_memory_bytes(cluster.get_server(), "VmHWM");
    println!("the peak resident size was {} MiB", peak_bytes / MIB);
    assert!(peak_bytes <= MEMORY_LIMIT_BYTES, "the server has used {peak_bytes} bytes");
}
