//! The recovery of a manifest that lists many partitions.

use std::time::Duration;

use pagestore_manifest::get_manifest_key;
use pagestore_platform::Environment;
use pagestore_protocol::control::{CreateOptions, ServerRequest};
use pagestore_recovery::Outcome;
use pagestore_types::{Commit, Lsn, Operation, PageSize, RecordBatchBuilder, WriterToken};
use tokio::time::sleep;

use super::{run_paused, snapshot::Snapshot};
use crate::harness::*;

const PAGE_COUNT: u64 = 48;
const COMMIT_COUNT: u64 = 24;
const OLDEST_LSN: u64 = 9;

/// The pages at each LSN.
type Versions = Vec<Vec<[u8; 512]>>;

/// Returns the key of the manifest, the versions, and a crashed cluster after each commit.
async fn create_snapshots() -> (String, Versions, Vec<Snapshot>) {
    let mut snapshot = Snapshot::default();
    let mut cluster = snapshot.create_cluster();
    let environment = Environment::simulated(&cluster.network, "creator");
    cluster.start_controller(CONTROLLER).await;
    cluster.start_server_with(0, |options| {
        options.settings.storage.compaction.target_layer_bytes = 4096;
        options.settings.storage.layer_list_length = 4;
    });
    sleep(Duration::from_secs(5)).await;
    let options = CreateOptions { page_size: Some(PageSize::MIN), ..CreateOptions::default() };
    let id = cluster.client.create_database(parse_name("orders"), options).await.unwrap().id;
    let database = cluster.client.open_database(id).await.unwrap();
    let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
    let mut pages = vec![[0; 512]; PAGE_COUNT as usize];
    let (mut versions, mut snapshots) = (vec![pages.clone()], Vec::new());
    for lsn in 1..=COMMIT_COUNT {
        let mut records = RecordBatchBuilder::default();
        for (page, content) in (0..).zip(&mut pages).step_by(if lsn % 6 == 1 { 1 } else { 11 }) {
            let data = &mut content[..if lsn % 6 == 1 { 500 } else { 8 }];
            data.fill_with(|| environment.generate_u64() as u8);
            records.push(page, Operation::Write { offset: 0, data });
            content[504] += 1;
            records.push(page, Operation::Add { offset: 504, value: 1 });
        }
        let (previous_lsn, batches) = (Lsn(lsn - 1), records.finish());
        let commit = Commit { previous_lsn, lsn: Lsn(lsn), page_count: PAGE_COUNT, batches };
        database.commit(epoch, commit).await.unwrap();
        if lsn % 5 != 0 {
            cluster.call_server(0, id, ServerRequest::Flush).await.unwrap();
        }
        if lsn == OLDEST_LSN + 2 {
            database.expire_versions(Lsn(OLDEST_LSN)).await.unwrap();
        }
        // Compaction and cleanup are at another step each time.
        sleep(STORE_LATENCY * (lsn % 7) as u32).await;
        snapshot.capture_state(&cluster);
        snapshots.push(snapshot.clone());
        versions.push(pages.clone());
    }
    (get_manifest_key(id), versions, snapshots)
}

#[test]
fn recovery_rebuilds_a_lost_or_outdated_manifest_of_many_partitions() {
    let (key, versions, snapshots) = run_paused(create_snapshots());
    let first_manifest = snapshots[0].objects[&key].clone();
    for (last_lsn, mut snapshot) in (1..).zip(snapshots) {
        snapshot.objects.remove(&key);
        if last_lsn % 4 == 0 && last_lsn > OLDEST_LSN {
            snapshot.objects.insert(key.clone(), first_manifest.clone());
        }
        let findings = run_paused(snapshot.run_recovery(false)).unwrap();
        let results = Vec::from_iter(findings.iter().map(|it| (it.outcome, it.recovered_lsn)));
        assert_eq!(results, [(Outcome::PossibleLoss, Some(Lsn(last_lsn)))], "{findings:?}");
        run_paused(async {
            let mut cluster = snapshot.create_cluster();
            snapshot.start_nodes(&mut cluster).await.unwrap();
            let database = cluster.client.open_database(parse_name("orders")).await.unwrap();
            // The second pass follows compaction and the sweep of unlisted objects.
            for delay_s in [0, 60] {
                sleep(Duration::from_secs(delay_s)).await;
                let status = database.get_status().await.unwrap();
                assert_eq!(status.durable_lsn.0, last_lsn);
                assert!([0, OLDEST_LSN].contains(&status.oldest_lsn.0), "{status:?}");
                for lsn in status.oldest_lsn.0.max(1)..=last_lsn {
                    for (page, expected) in (0..).zip(&versions[lsn as usize]) {
                        let content = database.read_page(page, Lsn(lsn)).await.unwrap();
                        assert!(
                            content[..] == expected[..],
                            "page {page} at LSN {lsn} of {last_lsn}"
                        );
                    }
                }
            }
        });
    }
}
