//! Seeded histories with failures of log servers, links and the store, and with ensemble changes.
//! Each ends in two seals that race the live owner. One log server may lose its disk at any restart.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use pagestore_bucket::MemoryFaults;
use pagestore_log_server::SimulatedJournalDisk;
use pagestore_types::{DatabaseId, Lsn};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample_array};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::cluster::*;
use crate::{
    fixture::{GENERATION, read_entries},
    randomized::{History, generate_config, generate_faults, get_seed_count},
};

const DATABASE_COUNT: usize = 3;
/// The log server whose disk may come back empty, old or corrupt.
const UNRELIABLE_INDEX: usize = 0;

async fn inject_fault(
    cluster: &mut Cluster,
    old_disk: &mut SimulatedJournalDisk,
    random: &mut StdRng,
) {
    let index = random.random_range(0..SERVER_COUNT);
    let (host, peer) = (get_host(index), ["owner", "sealer"][random.random_range(0..2)]);
    match random.random_range(0..16) {
        0 => cluster.network.block_link(peer, &host),
        1 => cluster.network.block_link(&host, peer),
        2 => cluster.network.reset_connections(&host),
        3 | 4 => cluster.network.heal_all(),
        5 => cluster.restart_server(index).await,
        6 => cluster.restart_on_disk(UNRELIABLE_INDEX, std::mem::take(old_disk)).await,
        7 => {
            *old_disk = cluster.disks[UNRELIABLE_INDEX].create_snapshot();
            let probability = [0.0, 0.05][random.random_range(0..2)];
            old_disk.corrupt_blocks(|_, block_index| {
                block_index > 0 && random.random_bool(probability)
            });
        }
        8 => cluster.disks[index]
            .set_sync_latency(Duration::from_millis(random.random_range(0..300))),
        9 => cluster.store.set_disconnected("owner", random.random_ratio(1, 5)),
        10 => cluster.advise_ensemble(None),
        11 => cluster.stop_advice(),
        _ => cluster.advise_ensemble(sample_array(random, SERVER_COUNT)),
    }
}

/// Returns the number of ensemble changes, and whether the log was sealed on log servers.
async fn run_history(seed: u64) -> (u64, bool) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start_with_config(generate_config(random), seed).await;
    cluster.store.set_faults(generate_faults(random));
    cluster.network.set_latency_ms(0..=random.random_range(0..20));
    let (log_id, is_sealed) = (cluster.log.get_id(), Arc::new(AtomicBool::new(false)));
    let mut histories: [History; DATABASE_COUNT] = Default::default();
    let (seal_step, mut tasks) = (random.random_range(0..600), JoinSet::new());
    let mut old_disk = SimulatedJournalDisk::default();
    for step in 0..seal_step + 100 {
        let index = random.random_range(0..DATABASE_COUNT);
        let (database_id, history) = (DatabaseId(index as u128), &mut histories[index]);
        match random.random_range(0..100) {
            0..4 if index > 0 => {
                history.flush_random_prefix(random);
                cluster.mark_flushed(database_id, history.flushed_lsn, history.flushed_epoch);
            }
            4..12 => inject_fault(&mut cluster, &mut old_disk, random).await,
            12..20 => {
                let (log, was_sealed) = (cluster.log.clone(), is_sealed.load(SeqCst));
                tasks.spawn(async move {
                    let is_confirmed = log.confirm_ownership().await.is_ok();
                    assert!(!(was_sealed && is_confirmed), "seed {seed} confirmed a sealed log");
                });
            }
            20..60 => sleep(Duration::from_millis(random.random_range(1..50))).await,
            _ => {
                let payload = history.generate_payload(random);
                history.entries.push((payload.clone(), cluster.append(database_id, payload)));
            }
        }
        if step == seal_step {
            assert_eq!(cluster.log.get_fence_reason(), None, "seed {seed}");
        }
        if step == seal_step || step == seal_step + 3 {
            let (sealer, is_sealed) = (cluster.create_sealer(), is_sealed.clone());
            tasks.spawn(async move {
                while sealer.seal(log_id).await.is_err() {
                    sleep(Duration::from_millis(100)).await;
                }
                is_sealed.store(true, SeqCst);
            });
        }
    }
    cluster.network.heal_all();
    cluster.store.set_disconnected("owner", false);
    let outcome = timeout(Duration::from_secs(60), tasks.join_all()).await;
    cluster.store.set_faults(MemoryFaults::default());
    let sealer = cluster.create_sealer();
    assert!(outcome.is_ok(), "seed {seed} is not sealed: {:?}", sealer.seal(log_id).await);
    sleep(Duration::from_secs(5)).await;

    for (index, history) in histories.iter().enumerate() {
        let (database_id, above_lsn) = (DatabaseId(index as u128), Lsn(history.flushed_lsn));
        let payloads = read_entries(&sealer, log_id, database_id, GENERATION, above_lsn).await;
        history
            .verify_recovery(payloads.unwrap_or_else(|error| panic!("seed {seed}: {error}")), seed);
    }
    let has_ensemble = cluster.get_stored_header().ensemble.is_some();
    (cluster.log.get_statistics().ensemble_change_count, has_ensemble)
}

#[test]
fn replicated_entries_are_recovered_exactly_once() {
    let (seed_count, mut change_count, mut replicated_seal_count) = (get_seed_count(), 0, 0);
    for seed in 0..seed_count {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let (history_change_count, has_ensemble) = runtime.block_on(run_history(seed));
        change_count += history_change_count;
        replicated_seal_count += u64::from(has_ensemble);
    }
    println!("{change_count} ensemble changes, {replicated_seal_count} seals on log servers");
    assert!(change_count > seed_count * 2 && replicated_seal_count > seed_count / 3);
}
