//! What happens between an interrupted backup or restore and its resumption.

use std::time::Duration;

use pagestore_backup::BackupId;
use pagestore_bucket::RetryPolicy;
use pagestore_client::{Database, LimitsUpdate, Lsn};
use pagestore_manifest::{
    Manifest, RESTORED_GENERATION, get_copy_key, get_manifest_key, read_latest_copy, read_manifest,
    replace_manifest,
};
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{WriterToken, envelope::FormatLevel};
use tokio::time::sleep;

use super::*;
use crate::{
    branches::{add_value, read_value},
    damage::snapshot::Snapshot,
};

const BACKUP_RETENTION_S: Option<u64> = Some(86_400);
const BACKUP_LIMIT: Option<u64> = Some(1 << 20);

/// Backs up `orders` with one commit, and interrupts its restore into a new cluster at a PUT of `key`.
async fn interrupt_restore(level: FormatLevel, key: &str) -> (Backups, Cluster, Database) {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let database = source.create_counter("orders", 0).await.database;
    database.set_retention(BACKUP_RETENTION_S).await.unwrap();
    let (max_size_bytes, max_reads_per_s) = (Some(BACKUP_LIMIT), Some(BACKUP_LIMIT));
    let update = LimitsUpdate { max_size_bytes, max_reads_per_s, ..LimitsUpdate::default() };
    database.update_limits(update).await.unwrap();
    backups.create_backup(&source).await;

    let mut cluster = Cluster::with_parts(SimulatedNetwork::new(20), MemoryStore::new());
    cluster.store_location = "other store";
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, level).await.unwrap();
    let cluster = cluster.start_nodes(1).await;
    let stall = stall_slow_command(&cluster, RequestKind::Put, key);
    interrupt_at_stall(stall, backups.restore_all(&cluster, SLOW_COMMAND)).await;
    let info = cluster.client.get_catalog_entry(parse_name("orders")).await.unwrap();
    let import = cluster.client.open_database_from_info(info);
    (backups, cluster, import)
}

#[tokio::test(start_paused = true)]
async fn a_resumed_restore_replaces_the_empty_manifest_copy() {
    let (backups, cluster, import) = interrupt_restore(FormatLevel::LATEST, ".manifest").await;
    let id = import.get_id();
    assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);
    let copy = read_latest_copy(&cluster.bucket, id).await.unwrap();
    assert_eq!(copy, Some(cluster.get_manifest(id).await));
    assert_eq!(cluster.store.get_object(&get_copy_key(id, 0)), None);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_publishes_an_interrupted_restore_stores_its_manifest_copy() {
    let (_, cluster, import) = interrupt_restore(FormatLevel::LATEST, ".manifest").await;
    sleep(Duration::from_secs(10)).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    for key in ["catalog/head".to_owned(), get_manifest_key(import.get_id())] {
        snapshot.objects.remove(&key).unwrap();
        snapshot.run_recovery(false).await.unwrap();
    }
    let manifest = snapshot.create_cluster().get_manifest(import.get_id()).await;
    assert_eq!(
        (
            manifest.flushed.lsn,
            manifest.settings.retention_s,
            manifest.settings.limits.max_size_bytes
        ),
        (Lsn(1), BACKUP_RETENTION_S, BACKUP_LIMIT)
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_revocations_limits_holds_and_epoch_order_of_its_import() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        let (backups, cluster, import) = interrupt_restore(level, ".delta").await;
        let (id, limit) = (import.get_id(), Some(1 << 30));
        cluster.client.revoke_tokens(id).await.unwrap();
        let token_generation = cluster.get_manifest(id).await.settings.token_generation;
        assert!(token_generation > 0);
        let update = LimitsUpdate { max_size_bytes: Some(limit), ..LimitsUpdate::default() };
        import.update_limits(update).await.unwrap();
        import.hold_version(7, Lsn::ZERO, Duration::from_secs(600)).await.unwrap();
        let epoch = import.open_epoch(WriterToken(1)).await.unwrap().epoch;
        assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);

        let manifest = cluster.get_manifest(id).await;
        let limits = manifest.settings.limits;
        assert_eq!(manifest.settings.token_generation, token_generation);
        assert_eq!((limits.max_size_bytes, limits.max_reads_per_s), (limit, BACKUP_LIMIT));
        assert!(manifest.version_holds.iter().map(|hold| hold.id).eq([7]));
        assert!(manifest.get_writer_epoch() > epoch);
        assert_eq!(read_value(&import, 1).await, 1);
    }
}

/// `new_retention_s` is set on the import, unless it is `None`.
async fn check_restored_retention(level: FormatLevel, new_retention_s: Option<Option<u64>>) {
    let (backups, cluster, import) = interrupt_restore(level, ".delta").await;
    if let Some(retention_s) = new_retention_s {
        import.set_retention(retention_s).await.unwrap();
    }
    let version = import.get_status().await.unwrap().retention_version;
    assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);
    let status = import.get_status().await.unwrap();
    let expected = new_retention_s.unwrap_or(BACKUP_RETENTION_S);
    assert_eq!(status.retention_s, expected, "the restored retention_s differs");
    assert!(status.retention_version >= version);
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_a_retention_that_was_set_on_its_import() {
    for level in [FormatLevel::MIN_WRITABLE, FormatLevel::LATEST] {
        for new_retention_s in [None, Some(None), Some(Some(1_000_000))] {
            check_restored_retention(level, new_retention_s).await;
        }
    }
    check_restored_retention(FormatLevel::LATEST, Some(Some(60))).await;
}

/// Gives `import` the manifest with which release 0.2.0 creates it: the cluster defaults.
async fn remove_restored_settings(cluster: &Cluster, import: &Database) {
    let stored = read_manifest(&cluster.bucket, import.get_id()).await.unwrap().unwrap();
    let successor = stored.manifest.owner.ownership.get_server().cloned();
    let manifest = Manifest::new(import.get_id(), stored.manifest.page_size, None, successor);
    replace_manifest(&cluster.bucket, &stored, manifest).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_an_import_that_did_not_start_with_the_settings_of_the_backup() {
    // The import has the cluster default, or a retention that a call has set.
    for retention_s in [None, Some(60), BACKUP_RETENTION_S] {
        let (backups, cluster, import) =
            interrupt_restore(FormatLevel::MIN_WRITABLE, ".delta").await;
        remove_restored_settings(&cluster, &import).await;
        if retention_s.is_some() {
            import.set_retention(retention_s).await.unwrap();
        }
        let report = backups.restore_all(&cluster, "next").await;
        assert!(
            report.failures.iter().any(|it| it.message.contains("did not start with")),
            "{report:?}"
        );
        assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
        let status = import.get_status().await.unwrap();
        assert_eq!((status.durable_lsn, status.retention_s), (Lsn::ZERO, retention_s));

        cluster.client.delete_database(import.get_id()).await.unwrap();
        assert_eq!(backups.restore_all(&cluster, "last").await.failures, []);
        assert_backup_is_restored(&cluster).await;
    }
}

async fn assert_backup_is_restored(cluster: &Cluster) {
    let database = cluster.client.open_database(parse_name("orders")).await.unwrap();
    let status = database.get_status().await.unwrap();
    assert_eq!(
        (status.retention_s, status.limits.max_size_bytes),
        (BACKUP_RETENTION_S, BACKUP_LIMIT)
    );
    assert_eq!(read_value(&database, 1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_gets_the_settings_of_the_backup_despite_a_controller_failure() {
    let (backups, mut cluster, import) = interrupt_restore(FormatLevel::LATEST, ".delta").await;
    cluster.client.delete_database(import.get_id()).await.unwrap();
    let failpoint = cluster.pause_at("create.before_catalog", None);
    tokio::select! {
        biased;
        () = failpoint.wait_until_reached() => {}
        report = backups.restore_all(&cluster, "next") => panic!("{report:?}"),
    }
    cluster.restart_controller().await;
    drop(failpoint);
    assert_eq!(backups.restore_all(&cluster, "last").await.failures, []);
    assert_backup_is_restored(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_a_limit_cleared_that_was_cleared_on_its_import() {
    let (backups, cluster, import) = interrupt_restore(FormatLevel::LATEST, ".delta").await;
    let update = LimitsUpdate { max_size_bytes: Some(None), ..LimitsUpdate::default() };
    import.update_limits(update).await.unwrap();
    assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);
    let limits = cluster.get_manifest(import.get_id()).await.settings.limits;
    assert_eq!(limits.max_size_bytes, None, "the cleared max_size_bytes has returned");
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_replace_the_commits_of_its_import() {
    for is_flushed in [false, true] {
        let (backups, cluster, import) = interrupt_restore(FormatLevel::LATEST, ".delta").await;
        add_value(&import, [0], 100, 1).await;
        if is_flushed {
            import.flush().await.unwrap();
        }
        let report = backups.restore_all(&cluster, "next").await;
        assert_eq!(read_value(&import, 1).await, 100);
        assert!(report.failures[0].message.contains("has received commits"), "{report:?}");
        assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_restore_reuses_only_intact_layers() {
    // The copy ".manifest" is stored after the manifest.
    for (key, is_damaged) in
        ["/manifest", ".manifest"].into_iter().flat_map(|key| [(key, false), (key, true)])
    {
        let (backups, cluster, import) = interrupt_restore(FormatLevel::LATEST, key).await;
        if is_damaged {
            let prefix = format!("databases/{}/layers/{RESTORED_GENERATION}-", import.get_id());
            cluster.store.corrupt_object(&cluster.store.list_keys(&prefix)[0], 10);
        }
        let report = backups.restore_all(&cluster, "next").await;
        assert_eq!(read_value(&import, 1).await, 1);
        assert_eq!((report.failures, report.transferred_bytes > 0), (vec![], is_damaged));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_restore_is_not_deleted_as_abandoned_while_it_verifies_its_layers() {
    let (backups, cluster, _) = interrupt_restore(FormatLevel::LATEST, "/manifest").await;
    let policy = RetryPolicy { retry_period: Duration::from_secs(3600), ..RetryPolicy::default() };
    let mut target = connect_as(&cluster, SLOW_COMMAND);
    target.bucket = target.bucket.with_retry_policy(policy);
    let (id, options, job) = (BackupId::select_latest(), Default::default(), Job::default());
    let restore = backups.store.restore_backup(&id, &target, &options, &job);
    let stall = stall_slow_command(&cluster, RequestKind::Get, ".delta");
    let delay = async { sleep(Duration::from_secs(21 * 60)).await };
    assert_eq!(run_during_stall(stall, restore, delay).await.unwrap().failures, []);
    assert_backup_is_restored(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_orphan_flag_of_its_import() {
    let (backups, cluster, import) = interrupt_restore(FormatLevel::LATEST, ".delta").await;
    let stored = read_manifest(&cluster.bucket, import.get_id()).await.unwrap().unwrap();
    let mut manifest = stored.manifest.clone();
    manifest.layers.may_have_orphans = true;
    replace_manifest(&cluster.bucket, &stored, manifest).await.unwrap();
    assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);
    assert!(cluster.get_manifest(import.get_id()).await.layers.may_have_orphans);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_backup_reuses_only_intact_layers() {
    for is_damaged in [false, true] {
        let (cluster, backups) = (Cluster::start(1).await, Backups::new());
        cluster.create_counter("orders", 0).await;
        let filter = RequestFilter::new(RequestKind::Put, "/index/");
        let stall = backups.objects.intercept_requests(filter, Interception::Stall);
        interrupt_at_stall(stall, backups.try_create(&cluster)).await;
        if is_damaged {
            let key = backups.objects.list_keys("").into_iter().find(|key| key.ends_with(".delta"));
            backups.objects.corrupt_object(&key.unwrap(), 10);
        }
        let transferred_bytes = backups.create_backup(&cluster).await.transferred_bytes;
        let (id, job) = (BackupId::select_latest(), Job::default());
        let report = backups.store.verify_backup(&id, None, &job).await.unwrap();
        assert_eq!((report.failures, transferred_bytes > 0), (vec![], is_damaged));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_manifest_that_is_rebuilt_without_a_copy_repeats_no_retention_version() {
    let (backups, cluster, database) = interrupt_restore(FormatLevel::LATEST, ".delta").await;
    assert_eq!(backups.restore_all(&cluster, "next").await.failures, []);
    database.set_retention(None).await.unwrap();
    let version = database.get_status().await.unwrap().retention_version;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
    snapshot.run_recovery(false).await.unwrap();
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(database.get_id()).await.unwrap();
    let new_version = database.get_status().await.unwrap().retention_version;
    assert!(new_version > version, "retention_version went from {version} to {new_version}");
}

#[tokio::test(start_paused = true)]
async fn an_import_that_is_attached_before_its_creation_is_repeated_has_the_settings_of_the_backup()
{
    for (level, has_takeover) in [
        (FormatLevel::MIN_WRITABLE, false),
        (FormatLevel::LATEST, false),
        (FormatLevel::LATEST, true),
    ] {
        let (backups, mut cluster, import) = interrupt_restore(level, ".delta").await;
        cluster.client.delete_database(import.get_id()).await.unwrap();
        let failpoint = cluster.pause_at("create.before_manifest", None);
        tokio::select! {
            biased;
            () = failpoint.wait_until_reached() => {}
            report = backups.restore_all(&cluster, "next") => panic!("{report:?}"),
        }
        if has_takeover {
            cluster.restart_controller().await;
        }
        // The controller ends the cancelled request before the creation continues.
        sleep(Duration::from_secs(1)).await;
        drop(failpoint);
        sleep(Duration::from_secs(5)).await;
        let info = cluster.client.get_catalog_entry(parse_name("orders")).await.unwrap();
        cluster.client.open_database_from_info(info).get_status().await.unwrap();
        assert_eq!(backups.restore_all(&cluster, "last").await.failures, [], "{level:?}");
        assert_backup_is_restored(&cluster).await;
    }
}
