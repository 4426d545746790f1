//! Finds the resources that remain after all databases have been deleted.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use pagestore_bucket::Bucket;
use pagestore_client::Client;
use pagestore_local_cluster::{Node, Role};
use pagestore_manifest::{Ownership, read_manifest};
use tokio::time::sleep;

use crate::{
    Recorder,
    faults::terminate_node,
    history::Event,
    observation::{fetch_metric, get_cache_directory, list_descriptors, list_paths},
    testbed::Testbed,
};

/// Covers the controller's second purge and second trim, which follow the first after 45 s.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(150);
/// An idle node may have this many more tasks or descriptors than at its start: connections between
/// nodes, and one io_uring per reactor, are opened on first use.
const IDLE_ALLOWANCE: u64 = 12;

/// The task and descriptor counts of every node. Either controller may be the active one, which has
/// more tasks, so a controller is identified by the rank of its count instead of its id.
pub(crate) struct ResourceCounts(BTreeMap<String, u64>);

impl ResourceCounts {
    pub async fn measure(testbed: &Testbed) -> Result<Self> {
        let mut counts = BTreeMap::new();
        for role in [Role::Server, Role::Controller] {
            let (mut task_counts, mut descriptor_counts) = (Vec::new(), Vec::new());
            for node in testbed.cluster.list_nodes(role) {
                task_counts.push(fetch_metric(node, &format!("pagestore_{role}_tasks")).await?);
                descriptor_counts.push(list_descriptors(node)?.len() as u64);
            }
            if role == Role::Controller {
                task_counts.sort_unstable();
                descriptor_counts.sort_unstable();
            }
            for (resource, values) in [("tasks", task_counts), ("descriptors", descriptor_counts)] {
                for (index, count) in values.into_iter().enumerate() {
                    counts.insert(format!("{resource} of {role} {index}"), count);
                }
            }
        }
        Ok(Self(counts))
    }
}

/// Records every leak. It stops the servers, because only a sealed log has a known final content.
pub(crate) async fn record_leaks(
    testbed: &Testbed,
    baseline: &ResourceCounts,
    recorder: &Recorder,
) -> Result<()> {
    let mut leaks = wait_for_cleanup(|| list_process_leaks(testbed, baseline)).await?;
    for server in testbed.cluster.list_nodes(Role::Server) {
        terminate_node(server, recorder).await?;
    }
    leaks.extend(wait_for_cleanup(|| list_object_leaks(&testbed.bucket)).await?);
    leaks.extend(wait_for_cleanup(|| list_journal_leaks(testbed)).await?);
    for description in leaks {
        recorder.record_event(&Event::Leak { description });
    }
    Ok(())
}

async fn wait_for_cleanup<F>(list_leaks: impl Fn() -> F) -> Result<Vec<String>>
where
    F: Future<Output = Result<Vec<String>>>,
{
    let start_time = Instant::now();
    loop {
        let result = list_leaks().await;
        if result.as_ref().is_ok_and(Vec::is_empty) || start_time.elapsed() > CLEANUP_TIMEOUT {
            return result;
        }
        sleep(Duration::from_secs(1)).await;
    }
}

async fn list_process_leaks(testbed: &Testbed, baseline: &ResourceCounts) -> Result<Vec<String>> {
    let mut leaks = Vec::new();
    for (name, count) in ResourceCounts::measure(testbed).await?.0 {
        if count > baseline.0[&name] + IDLE_ALLOWANCE {
            leaks.push(format!("the {name} grew from {} to {count}", baseline.0[&name]));
        }
    }
    for server in testbed.cluster.list_nodes(Role::Server) {
        leaks.extend(list_server_leaks(server).await?);
    }
    let cluster = Client::new(testbed.create_client_config())?.get_cluster().await?;
    if cluster.database_count + cluster.operation_count > 0 {
        leaks.push(format!("the catalog is not empty: {cluster:?}"));
    }
    Ok(leaks)
}

async fn list_server_leaks(server: &Node) -> Result<Vec<String>> {
    let directory = get_cache_directory(server);
    let mut leaks: Vec<_> =
        list_paths(&directory).iter().map(|path| format!("{} remains", path.display())).collect();
    let open_files =
        list_descriptors(server)?.into_iter().filter(|path| path.starts_with(&directory));
    leaks.extend(open_files.map(|path| format!("{} is still open", path.display())));
    for name in [
        "attachment_count",
        "follower_count",
        "follower_bytes",
        "unflushed_bytes",
        "local_disk_bytes",
    ] {
        let value = fetch_metric(server, &format!("pagestore_server_{name}")).await?;
        if value > 0 {
            leaks.push(format!("{name} of {} is {value}", server.get_id()));
        }
    }
    Ok(leaks)
}

async fn list_journal_leaks(testbed: &Testbed) -> Result<Vec<String>> {
    let mut leaks = Vec::new();
    for log_server in testbed.cluster.list_nodes(Role::LogServer) {
        let log_count = fetch_metric(log_server, "pagestore_log_server_stored_logs").await?;
        if log_count > 0 {
            leaks.push(format!("{} still has segments of {log_count} logs", log_server.get_id()));
        }
    }
    Ok(leaks)
}

/// Tombstones, log headers and final seals are fences, and stay.
async fn list_object_leaks(bucket: &Bucket) -> Result<Vec<String>> {
    let mut leaks = Vec::new();
    let mut keys_by_log = BTreeMap::<String, Vec<String>>::new();
    for object in bucket.list("").await? {
        let is_expected = match object.key.split('/').collect::<Vec<_>>()[..] {
            ["cluster" | "process-list" | "witness-record"]
            | ["sentinels", _, _]
            | ["catalog" | "catalog-backup", ..]
            | ["log-servers" | "servers", _]
            | ["logs", _, "header"] => true,
            ["logs", log_id, ..] => {
                keys_by_log.entry(log_id.to_owned()).or_default().push(object.key.clone());
                true
            }
            ["databases", database_id, "manifest"] => {
                let stored = read_manifest(bucket, database_id.parse()?).await?;
                stored.is_some_and(|stored| stored.manifest.owner.ownership == Ownership::Deleted)
            }
            _ => false,
        };
        if !is_expected {
            leaks.push(format!("object {} remains", object.key));
        }
    }
    let untrimmed_logs = keys_by_log.into_values().filter(|keys| keys.len() > 1);
    leaks.extend(untrimmed_logs.map(|keys| format!("a log has more than its seal: {keys:?}")));
    Ok(leaks)
}
