//! Faults of a log server's disk, and crashes of several nodes at once.
//!
//! Invariant: at most one disk is lost at a time, which is what the replicated log tolerates. A loss
//! lasts until no unsealed log depends on what the disk had.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use pagestore_bucket::Bucket;
use pagestore_client::Client;
use pagestore_local_cluster::{Node, Role, Signal};
use rand::{Rng, rngs::StdRng};
use tokio::time::sleep;

use crate::observation::{list_paths, list_unsealed_headers};

/// Covers the two scans after which a controller retires the log of an unregistered process.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);
const BLOCK_BYTES: usize = 4096;

/// Damages each file of a stopped log server in a random way, or not at all.
pub(super) fn damage_files(log_server: &Node, random: &mut StdRng) -> Result<()> {
    for path in list_paths(log_server.get_data_directory()) {
        let mut content = fs::read(&path)?;
        match random.random_range(0..4) {
            0 => continue,
            1 => content
                .truncate(random.random_range(0..=content.len()) >> random.random_range(0..8)),
            // Most of a block is padding, so the bit is near its start.
            _ => {
                let probability = random.random();
                for block in content.chunks_mut(BLOCK_BYTES) {
                    let offset = random.random_range(0..block.len().min(64));
                    block[offset] ^= u8::from(random.random_bool(probability));
                }
            }
        }
        fs::write(path, content)?;
    }
    Ok(())
}

/// Suspends all `nodes` before it kills any, so that none reacts to the end of another.
pub async fn kill_simultaneously(nodes: &[&Node]) -> Result<()> {
    nodes.iter().try_for_each(|node| node.send_signal(Signal::STOP))?;
    try_join_all(nodes.iter().map(|node| node.kill())).await?;
    Ok(())
}

/// Starts the object servers among `nodes`, and then the others.
pub async fn start_nodes(nodes: &[&Node]) -> Result<()> {
    for is_store in [true, false] {
        let group = nodes.iter().filter(|node| (node.get_role() == Role::ObjectServer) == is_store);
        try_join_all(group.map(|node| node.start())).await?;
    }
    Ok(())
}

/// Waits until no unsealed header names an earlier incarnation of `log_server`.
pub(super) async fn wait_until_repaired(
    log_server: &Node,
    client: &Client,
    bucket: &Bucket,
) -> Result<()> {
    let is_repaired = async || {
        let running = client.get_cluster().await?.replication.log_servers;
        let headers = list_unsealed_headers(bucket).await?;
        let members = headers
            .iter()
            .flat_map(|header| &header.ensemble)
            .flat_map(|ensemble| &ensemble.members);
        anyhow::Ok(
            members
                .filter(|member| member.id.as_str() == log_server.get_id())
                .all(|member| running.iter().any(|server| server.member == *member)),
        )
    };
    let start_time = Instant::now();
    loop {
        let result = is_repaired().await;
        if let Ok(true) = result {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < REPAIR_TIMEOUT,
            "a log still depends on the lost disk of {} after {REPAIR_TIMEOUT:?}: {result:?}",
            log_server.get_id()
        );
        sleep(Duration::from_millis(200)).await;
    }
}
