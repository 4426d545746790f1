//! Busy databases that wait for their commits, and their neighbors.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_commit_log::{LogConfig, LogPayload};
use pagestore_types::{Commit, DatabaseId, Lsn, Operation, Record, RecordBatch, Timestamp};
use tokio::time::{Instant, sleep, timeout_at};

use super::cluster::*;
use crate::fixture::*;

const PAGE: [u8; 8192] = [7; 8192];

/// Sends commits of equal size to one database.
struct Sender {
    database_id: DatabaseId,
    batch: RecordBatch,
    payloads: Vec<LogPayload>,
}

impl Sender {
    fn new(database_id: DatabaseId, commit_bytes: usize) -> Self {
        let mut content = Vec::new();
        while content.len() < commit_bytes {
            Record { page: 0, operation: Operation::Image { data: &PAGE } }.encode(&mut content);
        }
        Self { database_id, batch: RecordBatch(content.into()), payloads: Vec::new() }
    }

    fn create_next_commit(&mut self) -> LogPayload {
        let (lsn, batches) = (self.payloads.len() as u64 + 1, vec![self.batch.clone()]);
        let commit = Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count: 1, batches };
        let payload = LogPayload::Commit { commit: Arc::new(commit), time: Timestamp(lsn) };
        self.payloads.push(payload.clone());
        payload
    }

    /// Keeps `depth` commits in flight for `duration_ms`, and returns the bytes that became durable.
    async fn run_closed_loop(
        &mut self,
        cluster: &Cluster,
        depth: usize,
        duration_ms: u64,
    ) -> usize {
        let deadline = Instant::now() + Duration::from_millis(duration_ms);
        let (mut tickets, mut durable_bytes) = (VecDeque::new(), 0);
        loop {
            while tickets.len() < depth {
                tickets.push_back(cluster.append(self.database_id, self.create_next_commit()));
            }
            match timeout_at(deadline, tickets.pop_front().unwrap()).await {
                Ok(result) => durable_bytes += result.map(|()| self.batch.0.len()).unwrap(),
                Err(_) => return durable_bytes,
            }
        }
    }

    /// Sends `commits_per_ms` without waiting, and returns the bytes of the packs of that time.
    async fn run_open_loop(
        &mut self,
        cluster: &Cluster,
        commits_per_ms: usize,
        duration_ms: u64,
    ) -> u64 {
        let start_bytes = cluster.log.get_statistics().bulk_pack_bytes;
        for _ in 0..duration_ms {
            for _ in 0..commits_per_ms {
                drop(cluster.append(self.database_id, self.create_next_commit()));
            }
            sleep(Duration::from_millis(1)).await;
        }
        cluster.log.get_statistics().bulk_pack_bytes - start_bytes
    }

    async fn assert_recovered(&self, cluster: &Cluster) {
        sleep(Duration::from_secs(1)).await;
        cluster.isolate_owner();
        assert!(cluster.seal_and_read(self.database_id).await.unwrap() == self.payloads);
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_writer_never_waits_for_the_store() {
    for (commit_bytes, depth) in [(1 << 20, 1), (24 << 10, 8), (12 << 20, 1)] {
        let cluster = Cluster::start().await;
        let mut sender = Sender::new(SECOND, commit_bytes);
        let durable_bytes = sender.run_closed_loop(&cluster, depth, 200).await;
        assert!(durable_bytes > 8_000_000, "{durable_bytes} bytes with depth {depth}");
        assert_eq!(cluster.log.get_statistics().bulk_pack_count, 0);
        sender.assert_recovered(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commit_above_max_awaited_bytes_goes_into_packs() {
    let cluster = Cluster::start().await;
    cluster.append(FIRST, create_commit(5, &[512 << 10; 33])).await.unwrap();
    assert!(cluster.log.get_statistics().segment_bytes < 10_000);
}

#[tokio::test(start_paused = true)]
async fn commit_of_max_awaited_bytes_does_not_wait_for_the_store() {
    for batch_sizes in [&[32 << 10; 512][..], &[256 << 10; 64]] {
        let cluster = Cluster::start().await;
        cluster.store.set_outage(true);
        let ticket = cluster.append(FIRST, create_commit(5, batch_sizes));
        let deadline = Instant::now() + Duration::from_secs(20);
        timeout_at(deadline, ticket).await.expect("the commit waits for the store").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn small_commit_overtakes_a_large_one() {
    let cluster = Cluster::start().await;
    cluster.write_commits(FIRST, 1..=1).await;
    let mut sender = Sender::new(SECOND, 15 << 20);
    let large_ticket = cluster.append(SECOND, sender.create_next_commit());
    for lsn in 2..=4 {
        let start_time = Instant::now();
        cluster.write_commits(FIRST, lsn..=lsn).await;
        assert!(start_time.elapsed() <= REPLICATED_LATENCY, "{:?}", start_time.elapsed());
    }
    assert!(!large_ticket.is_durable());

    // The fragments that are durable so far are no commit.
    cluster.isolate_owner();
    assert_eq!(cluster.seal_and_read(FIRST).await.unwrap(), create_small_commits(1..=4));
    assert_eq!(cluster.seal_and_read(SECOND).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn ten_writers_get_equal_bytes_whatever_their_commit_sizes() {
    let cluster = Cluster::start().await;
    let mut senders = Vec::from_iter(
        (1..=10).map(|index| Sender::new(DatabaseId(10 + index as u128), index * 100_000)),
    );
    let writers =
        join_all(senders.iter_mut().map(|sender| sender.run_closed_loop(&cluster, 4, 600)));
    let (durable_bytes, small_latency) = tokio::join!(writers, cluster.measure_commits(1..=10));
    let (min, max) = (durable_bytes.iter().min().unwrap(), durable_bytes.iter().max().unwrap());
    assert!(max * 4 < min * 5, "{durable_bytes:?}");
    assert!(small_latency <= 2 * REPLICATED_LATENCY, "{small_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn sender_that_does_not_wait_uses_packs_until_it_does() {
    let cluster = Cluster::start().await;
    let mut sender = Sender::new(FIRST, 8192);
    assert!(sender.run_open_loop(&cluster, 5, 1000).await > 37_000_000);
    sender.run_closed_loop(&cluster, 4, 200).await;
    let pack_count = cluster.log.get_statistics().bulk_pack_count;
    assert!(sender.run_closed_loop(&cluster, 4, 200).await > 1_000_000);
    assert_eq!(cluster.log.get_statistics().bulk_pack_count, pack_count);
    sender.assert_recovered(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_writer_with_a_deep_pipeline_is_rarely_probed() {
    let config = LogConfig { max_awaited_commit_count: 2, ..LogConfig::default() };
    let cluster = Cluster::start_with_config(config, 0).await;
    let mut sender = Sender::new(FIRST, 8192);
    // Through packs, it would reach 1 MB/s.
    assert!(sender.run_closed_loop(&cluster, 4, 8000).await > 50_000_000);
    let pack_count = cluster.log.get_statistics().bulk_pack_count;
    assert!((1..=6).contains(&pack_count), "{pack_count}");
}

#[tokio::test(start_paused = true)]
async fn waiting_writer_commits_through_a_store_outage_until_it_has_its_share() {
    let max_tail_bytes = 100 << 20;
    let config = LogConfig { max_tail_bytes: max_tail_bytes as u64, ..LogConfig::default() };
    let cluster = Cluster::start_with_config(config, 0).await;
    cluster.store.set_outage(true);
    let mut sender = Sender::new(SECOND, 1 << 20);
    let durable_bytes = sender.run_closed_loop(&cluster, 1, 2000).await;
    assert!(durable_bytes.abs_diff(max_tail_bytes / 5) <= 1 << 20, "{durable_bytes}");
    assert!(cluster.measure_commits(1..=10).await <= REPLICATED_LATENCY);

    cluster.store.set_outage(false);
    sleep(Duration::from_secs(5)).await;
    let pack_count = cluster.log.get_statistics().bulk_pack_count;
    assert!(sender.run_closed_loop(&cluster, 1, 50).await > 2_000_000);
    assert_eq!(cluster.log.get_statistics().bulk_pack_count, pack_count);
    sender.assert_recovered(&cluster).await;
}

async fn start_with_small_journals(config: LogConfig) -> Cluster {
    let mut cluster = Cluster::start_without_ensemble(config, 0).await;
    cluster.disk_limit_bytes = Some(64 << 20);
    for index in 0..3 {
        cluster.restart_server(index).await;
    }
    cluster.advise_ensemble(Some([0, 1, 2]));
    cluster.wait_for_ensemble(Some([0, 1, 2])).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn filling_journal_stops_only_the_writers_that_fill_it() {
    let cluster = start_with_small_journals(LogConfig::default()).await;
    cluster.store.set_outage(true);
    let mut senders = Vec::from_iter((10..20).map(|id| Sender::new(DatabaseId(id), 256 << 10)));
    let writers =
        join_all(senders.iter_mut().map(|sender| sender.run_closed_loop(&cluster, 1, 2000)));
    let durable_bytes: usize = writers.await.iter().sum();
    assert!((32 << 20..56 << 20).contains(&durable_bytes), "{durable_bytes}");
    assert!(cluster.measure_commits(1..=100).await <= REPLICATED_LATENCY);
}

#[tokio::test(start_paused = true)]
async fn tiny_commits_take_only_their_share_of_the_journals_and_of_the_memory() {
    // A commit takes 4 KiB of a journal, and about 600 bytes of memory.
    for (max_tail_bytes, expected_counts) in [(256 << 20, 2500..4000), (1 << 20, 600..1100)] {
        let config = LogConfig { max_tail_bytes, ..LogConfig::default() };
        let cluster = start_with_small_journals(config).await;
        cluster.store.set_outage(true);
        let mut commit_count = 0;
        loop {
            let ticket = cluster.append(SECOND, create_commit(commit_count + 1, &[8]));
            match timeout_at(Instant::now() + Duration::from_secs(5), ticket).await {
                Ok(_) => commit_count += 1,
                Err(_) => break,
            }
        }
        assert!(expected_counts.contains(&commit_count), "{commit_count} commits");
        assert!(cluster.measure_commits(1..=100).await <= REPLICATED_LATENCY);
    }
}
