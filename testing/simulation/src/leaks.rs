//! Checks that an idle, healthy cluster releases everything that it no longer needs.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use pagestore_client::Client;
use pagestore_manifest::{
    LayerCatalog, LayerList, Manifest, get_layer_prefix, get_manifest_key, parse_copy_version,
    read_manifest,
};
use pagestore_protocol::control::DeletionMode;
use pagestore_types::{DatabaseId, Timestamp};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{Cluster, Host},
    context::Context,
    faults::{Fault, MAX_UPLOAD_DELAY_MS},
    model::Existence,
    report::{Violation, ensure},
    workload::{Workload, create_client},
};

const CLEANUP_TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn wait_for_cleanup(
    context: &Context,
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Violation> {
    // Sweeps become rarer with the time since an upload has failed.
    let has_late_uploads = context.scenario.faults.contains(&Fault::LateUploads);
    let sweep_interval_ms = if has_late_uploads { 4 * MAX_UPLOAD_DELAY_MS } else { 0 };
    let (client, mut deadline) = (create_client(context), Instant::now() + CLEANUP_TIMEOUT);
    let get_controller_time = |host: &Rc<Host>| host.get_process().environment.get_wall_time();
    loop {
        let sweep_deadline = deadline + Duration::from_millis(sweep_interval_ms.into());
        let (result, deadline) = match find_leak(context, cluster, workload, &client).await {
            Ok(()) => match find_orphan(context, workload).await {
                Ok(Some(PendingPurge { purge_time, id, deletion_time })) => {
                    let max_purge_time = compute_max_purge_time(context, cluster, deletion_time);
                    let earliest_time = cluster.controllers.iter().map(get_controller_time).min();
                    // A grace period ends by the slowest clock.
                    if Some(purge_time) > earliest_time && purge_time <= max_purge_time {
                        deadline = Instant::now() + CLEANUP_TIMEOUT;
                    }
                    (Err(format!("database {id} is not purged")), sweep_deadline)
                }
                result => (result.map(drop), sweep_deadline),
            },
            leak => (leak, deadline),
        };
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A deleted database whose short grace period may not have ended.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PendingPurge {
    purge_time: Timestamp,
    id: DatabaseId,
    deletion_time: Instant,
}

/// Returns when the grace period of a deletion that returned at `deletion_time` ends at the latest. It starts by
/// the later of the store's and a controller's clock.
fn compute_max_purge_time(
    context: &Context,
    cluster: &Cluster,
    deletion_time: Instant,
) -> Timestamp {
    let (offsets, host) = (context.clock_offsets.borrow(), &cluster.controllers[0]);
    let shift_ms = offsets.get_max_controller_offset_ms() - offsets.get_offset_ms(host);
    let Timestamp(time_us) = host.get_process().environment.get_wall_time();
    Timestamp(time_us.saturating_add_signed(shift_ms * 1000))
        .saturating_sub(deletion_time.elapsed())
        .saturating_add(context.scenario.deletion_grace_period)
}

async fn find_leak(
    context: &Context,
    cluster: &Cluster,
    workload: &Workload,
    client: &Client,
) -> Result<(), Violation> {
    let info = client.get_cluster().await.map_err(|error| error.to_string())?;
    ensure!(info.operation_count == 0, "operations are unfinished: {:?}", info.operations);
    ensure!(info.retired_log_count == 0, "{} retired logs are not trimmed", info.retired_log_count);

    // An ended log keeps its header, and its final seal unless it ended on log servers.
    let log_keys = context.store.list_keys("logs/");
    let get_directory = |key: &str| key.rsplit_once('/').map(|(directory, _)| directory.to_owned());
    for keys in log_keys.chunk_by(|left, right| get_directory(left) == get_directory(right)) {
        let is_live =
            info.servers.iter().any(|server| keys[0].contains(&server.log_id.to_string()));
        let is_trimmed = match keys {
            [seal, header] => seal.ends_with(".segment") && header.ends_with("/header"),
            [header] => header.ends_with("/header") && !cluster.log_servers.is_empty(),
            _ => false,
        };
        ensure!(is_live || is_trimmed, "an ended log has the objects {keys:?}");
    }

    let mut attached_ids = BTreeSet::new();
    for host in &cluster.servers {
        let Some(engine) = host.get_process().engine.borrow().clone() else { continue };
        let attachments = engine.list_attachments();
        let unflushed_bytes = engine.get_statistics().unflushed_bytes;
        ensure!(
            unflushed_bytes == 0 || !attachments.is_empty(),
            "{} has no database, but {unflushed_bytes} unflushed bytes",
            host.name
        );
        for id in attachments.iter().map(|attachment| attachment.get_id()) {
            ensure!(attached_ids.insert(id), "two servers have attached database {id}");
        }
    }

    for database in workload.list_databases() {
        let (id, is_live) =
            (database.info.id, database.get_knowledge().existence == Existence::Live);
        ensure!(is_live || !attached_ids.contains(&id), "the deleted {database} is attached");
        for host in cluster.servers.iter().filter(|_| !is_live) {
            let mut files = host.get_process().disk.list_files();
            files.retain(|(path, _)| path.to_string_lossy().contains(&id.to_string()));
            ensure!(files.is_empty(), "{} caches {files:?} of the deleted {database}", host.name);
        }
    }
    Ok(())
}

/// Checks that the stored layers are exactly those that some manifest lists. Returns the pending purge
/// that is due first.
async fn find_orphan(
    context: &Context,
    workload: &Workload,
) -> Result<Option<PendingPurge>, Violation> {
    let databases = workload.list_databases();
    let (mut listed_keys, mut pending_purges) = (BTreeSet::new(), BTreeSet::new());
    // A creation whose client has stopped leaves a database that the workload does not know.
    let stored_ids = context
        .store
        .list_keys("databases/")
        .into_iter()
        .filter_map(|key| key.split('/').nth(1)?.parse().ok());
    for id in
        BTreeSet::from_iter(stored_ids.chain(databases.iter().map(|database| database.info.id)))
    {
        let (manifest, keys) =
            list_referenced_objects(context, id).await.map_err(|error| error.to_string())?;
        listed_keys.extend(keys);
        let mut own_keys = context.store.list_keys(&get_layer_prefix(id)).into_iter();
        match manifest.deletion {
            // Nothing cleans up after a deleted database until its purge.
            Some(_) => listed_keys.extend(own_keys),
            None if manifest.is_purged() => {}
            None => listed_keys.extend(own_keys.find(|key| parse_copy_version(key).is_some())),
        }
        let due_database = databases.iter().find(|it| it.info.id == id && it.is_purge_due());
        match (due_database, &manifest.deletion) {
            (None, _) => {}
            (Some(database), Some(deletion)) if database.deletion_mode != DeletionMode::Purge => {
                let deletion_time = database.get_model().deletion_time.expect("its purge is due");
                pending_purges.insert(PendingPurge {
                    purge_time: deletion.purge_time,
                    id,
                    deletion_time,
                });
            }
            _ => ensure!(manifest.is_purged(), "database {id} is not purged"),
        }
    }
    for key in context.store.list_keys("databases/") {
        ensure!(listed_keys.remove(&key), "no manifest lists {key}");
    }
    ensure!(listed_keys.is_empty(), "these listed objects do not exist: {listed_keys:?}");
    Ok(pending_purges.pop_first())
}

async fn list_referenced_objects(
    context: &Context,
    id: DatabaseId,
) -> Result<(Manifest, Vec<String>), Box<dyn std::error::Error>> {
    let bucket = context.store.connect_as("checker");
    let manifest = read_manifest(&bucket, id).await?.ok_or("a manifest has been deleted")?.manifest;
    let catalog = LayerCatalog::load(&bucket, &manifest).await?;
    let layer_keys = catalog.iter_layers(&manifest).map(|layer| layer.get_key(id));
    let list_keys = manifest.layers.lists.iter().map(|&name| LayerList::get_key(id, name));
    let keys = layer_keys.chain(list_keys).chain([get_manifest_key(id)]).collect();
    Ok((manifest, keys))
}
