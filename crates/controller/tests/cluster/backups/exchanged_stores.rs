//! Commands whose endpoint leads, for a time, to a copy of the store from after their start.

use std::{pin::pin, time::Duration};

use pagestore_backup::{BackupId, BackupState, DeletionScope, RestoreOptions};
use pagestore_bucket::MemoryFaults;
use tokio::time::timeout;

use super::{restore::back_up_family, *};
use crate::{
    branches::read_value,
    damage::snapshot::{Objects, copy_objects},
};

fn replace_objects(store: &MemoryStore, prefix: &str, objects: &Objects) {
    store.list_keys(prefix).iter().for_each(|key| store.remove_object(key));
    for (key, content) in objects.iter().filter(|(key, _)| key.starts_with(prefix)) {
        store.set_object(key, content.clone());
    }
}

/// Runs `command`, and discards its writes below `prefix` from `stall` until `duration` later, as if a copy
/// had received them. Returns `None` if it ends within that time.
async fn run_with_exchange<T>(
    (store, prefix): (&MemoryStore, &str),
    stall: InterceptionHandle,
    duration: Duration,
    command: impl Future<Output = T>,
) -> Option<T> {
    let mut command = pin!(command);
    interrupt_at_stall(stall, &mut command).await;
    let objects = copy_objects(store);
    timeout(duration, &mut command).await.err()?;
    replace_objects(store, prefix, &objects);
    Some(command.await)
}

#[tokio::test(start_paused = true)]
async fn no_backup_is_finished_without_the_uploads_that_a_later_copy_has_received() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    for duration in (1..).map(|index| index * STORE_LATENCY / 2) {
        let backups = Backups::new();
        let Backups { objects, store } = &backups;
        objects.set_faults(MemoryFaults::with_latency(STORE_LATENCY));
        let filter = RequestFilter::new(RequestKind::Put, "/layers/");
        let stall = objects.intercept_requests(filter, Interception::Stall);
        let creation = backups.try_create(&cluster);
        let Some(result) = run_with_exchange((objects, ""), stall, duration, creation).await else {
            return;
        };
        // The original store may have received only the second write of a change of the catalog.
        objects.remove_object("backup-catalog-copy");
        if store.list_backups().await.unwrap()[0].state == BackupState::Unfinished {
            backups.create_backup(&cluster).await;
        }
        let report = store.verify_backup(&BackupId::select_latest(), None, &Job::default()).await;
        assert_eq!(report.map(|it| it.failures), Ok(Vec::new()), "{duration:?}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_database_is_published_without_the_uploads_that_a_later_copy_has_received() {
    // The first is one database. The second is a family, whose layers its origin has.
    for database in [Some(parse_name("orders")), None] {
        let options = RestoreOptions { database, ..RestoreOptions::default() };
        let (backups, cluster) = back_up_family().await;
        let mut restore = pin!(backups.restore_databases(&cluster, SLOW_COMMAND, options.clone()));
        let stall = stall_slow_command(&cluster, RequestKind::Put, "/layers/");
        interrupt_at_stall(stall, &mut restore).await;
        let stall = stall_slow_command(&cluster, RequestKind::Put, "/manifest");
        let report = run_during_stall(stall, restore, async {
            let keys = cluster.store.list_keys("databases/");
            let layer_keys = keys.iter().filter(|key| key.contains("/layers/"));
            layer_keys.for_each(|key| cluster.store.remove_object(key));
        });
        let failures = report.await.unwrap().failures;
        assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
        assert!(failures[0].message.contains("may have reached a copy"), "{failures:?}");
        let report = backups.restore_databases(&cluster, SLOW_COMMAND, options).await.unwrap();
        assert_eq!(report.failures, []);
        let database = cluster.client.open_database(parse_name("orders")).await.unwrap();
        assert_eq!(read_value(&database, 2).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn no_branch_is_published_whose_origin_names_it_only_in_a_copy() {
    let (backups, cluster) = back_up_family().await;
    let mut restore = pin!(backups.restore_all(&cluster, SLOW_COMMAND));
    let stall = stall_slow_command(&cluster, RequestKind::Put, "/manifest");
    interrupt_at_stall(stall, &mut restore).await;
    let objects = copy_objects(&cluster.store);
    let stall = stall_slow_command(&cluster, RequestKind::Put, "/layers/");
    run_during_stall(stall, restore, async {
        replace_objects(&cluster.store, "databases/", &objects);
    })
    .await;
    assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
    assert_eq!(backups.restore_all(&cluster, SLOW_COMMAND).await.failures, []);
    assert_eq!(cluster.client.list_all_databases(true).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_frees_nothing_by_the_catalog_of_an_older_copy() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    cluster.create_counter("orders", 0).await;
    let id = backups.create_backup(&cluster).await.backup.id;
    let (objects, store) = (&backups.objects, &backups.store);
    let older_objects = copy_objects(objects);
    let later_id = backups.create_backup(&cluster).await.backup.id;
    let later_keys = objects.list_keys(&format!("backups/{later_id}/"));
    let scope = DeletionScope::Backup(id);
    let mut deletion = pin!(store.delete_backups(&scope));
    for kind in [RequestKind::Put, RequestKind::List] {
        let stall = objects
            .intercept_requests(RequestFilter::new(kind, "backup"), Interception::StallResponse);
        interrupt_at_stall(stall, &mut deletion).await;
    }
    replace_objects(objects, "backup-catalog", &older_objects);
    let result = deletion.await;
    assert_eq!(objects.list_keys(&format!("backups/{later_id}/")), later_keys, "{result:?}");
}
