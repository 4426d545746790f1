//! Restores that overlap, or are interrupted and repeated.

use std::time::Duration;

use pagestore_backup::{BackupId, RestoreOptions};
use pagestore_client::{CreateOptions, Database, DatabaseUpdate, Lsn};
use pagestore_manifest::{
    RESTORED_GENERATION, get_manifest_key, read_existing_manifest, replace_manifest,
};
use pagestore_platform::WriteFault;
use tokio::time::sleep;

use super::*;
use crate::{
    branches::{add_value, create_branch, read_value},
    damage::snapshot::Snapshot,
    many_branches::count_manifest_requests,
};

/// Longer than the controller needs to delete the layers that nothing refers to.
const CLEANUP_DURATION: Duration = Duration::from_secs(120);

impl Backups {
    pub(super) async fn restore_databases(
        &self,
        cluster: &Cluster,
        client_name: &str,
        options: RestoreOptions,
    ) -> Result<BackupReport, ApiError> {
        let (id, cluster) = (BackupId::select_latest(), connect_as(cluster, client_name));
        self.store.restore_backup(&id, &cluster, &options, &Job::default()).await
    }

    pub(super) async fn restore_all(&self, cluster: &Cluster, client_name: &str) -> BackupReport {
        self.restore_databases(cluster, client_name, RestoreOptions::default()).await.unwrap()
    }
}

fn select_database(name: &str) -> RestoreOptions {
    RestoreOptions { database: Some(parse_name(name)), ..RestoreOptions::default() }
}

async fn open_database(cluster: &Cluster, name: &str) -> Database {
    cluster.client.open_database(parse_name(name)).await.unwrap()
}

async fn list_all_names(cluster: &Cluster) -> Vec<String> {
    let databases = cluster.client.list_all_databases(true).await.unwrap();
    databases.iter().map(|info| info.name.to_string()).collect()
}

/// Backs up `orders` with two commits and its branch `test`. Returns an empty cluster.
pub(super) async fn back_up_family() -> (Backups, Cluster) {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let mut counter = source.create_counter("orders", 0).await;
    counter.increment().await.unwrap();
    create_branch(&source, counter.id, "test", None).await;
    backups.create_backup(&source).await;
    (backups, start_other_cluster(MemoryStore::new()).await)
}

#[tokio::test(start_paused = true)]
async fn a_slower_restore_does_not_replace_the_layer_lists_of_a_published_database() {
    let (mut source, backups) = (Cluster::new().start_nodes(0).await, Backups::new());
    source.start_server_with(0, |options| {
        options.settings.storage.compaction.target_layer_bytes = 1024;
    });
    sleep(Duration::from_secs(1)).await;
    let counter = source.create_counter("orders", 0).await;
    add_value(&counter.database, 0..40_000, 1, 40_000).await;
    counter.database.compact().await.unwrap();
    create_branch(&source, counter.id, "test", None).await;
    backups.create_backup(&source).await;

    let cluster = start_other_cluster(MemoryStore::new()).await;
    let read_lists = || {
        let keys = cluster.store.list_keys("databases/").into_iter();
        let read_list = |key: String| (cluster.store.get_object(&key), key);
        Vec::from_iter(keys.filter(|key| key.ends_with(".list")).map(read_list))
    };
    let mut published_lists = Vec::new();
    let stall = stall_slow_command(&cluster, RequestKind::Put, ".list");
    let restore = backups.restore_databases(&cluster, SLOW_COMMAND, select_database("orders"));
    let report = run_during_stall(stall, restore, async {
        assert_eq!(backups.restore_all(&cluster, "fast").await.failures, []);
        published_lists = read_lists();
    });
    assert_eq!(report.await.unwrap().failures, []);
    let lists = read_lists();
    assert!(!published_lists.is_empty() && published_lists.iter().all(|list| lists.contains(list)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_shared_layers_that_a_concurrent_one_needs() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let mut counter = source.create_counter("template", 0).await;
    create_branch(&source, counter.id, "orders", None).await;
    counter.increment().await.unwrap();
    counter.increment().await.unwrap();
    create_branch(&source, counter.id, "test", Some(2)).await;
    source.client.delete_database(counter.id).await.unwrap();
    backups.create_backup(&source).await;

    // The first restore finds the name `test` taken, and ends while the second installs its manifest.
    let cluster = start_other_cluster(MemoryStore::new()).await;
    let holder_id = cluster.create_counter("test", 0).await.id;
    let filter = RequestFilter::new(RequestKind::Put, ".delta").with_client("first");
    let upload_stall = cluster.store.intercept_requests(filter, Interception::Stall);
    let second_restore = async {
        upload_stall.wait_until_reached().await;
        cluster.client.purge_database(holder_id).await.unwrap();
        let find_new_id = async {
            let mut id = None;
            wait_until(async || {
                let databases = cluster.client.list_all_databases(true).await.unwrap();
                id = databases.iter().find(|info| info.name.as_str() == "test").map(|info| info.id);
                id.is_some()
            })
            .await;
            id.unwrap()
        };
        let delay_manifest = async {
            let key = format!("{}/manifest", find_new_id.await);
            let manifest_stall = stall_slow_command(&cluster, RequestKind::Put, &key);
            manifest_stall.wait_until_reached().await;
            drop(upload_stall);
            sleep(Duration::from_secs(3)).await;
        };
        futures::join!(backups.restore_all(&cluster, SLOW_COMMAND), delay_manifest).0
    };
    let (_, report) = futures::join!(backups.restore_all(&cluster, "first"), second_restore);
    assert_eq!(report.failures, []);
    sleep(CLEANUP_DURATION).await;
    assert_eq!(read_value(&open_database(&cluster, "test").await, 2).await, 2);
    assert_eq!(list_all_names(&cluster).await, ["orders", "test"]);
}

#[tokio::test(start_paused = true)]
async fn a_slower_restore_leaves_the_protection_of_a_published_database_unchanged() {
    // It waits before it would turn the protection off, or before it would turn it on.
    for (key, is_protected) in [(".delta", true), ("/manifest", false)] {
        let (backups, cluster) = back_up_family().await;
        let (kind, options) = match is_protected {
            true => (RequestKind::Put, select_database("orders")),
            false => (RequestKind::Get, RestoreOptions::default()),
        };
        let stall = stall_slow_command(&cluster, kind, key);
        let restore = backups.restore_databases(&cluster, SLOW_COMMAND, options);
        let report = run_during_stall(stall, restore, async {
            backups.restore_all(&cluster, "fast").await;
            let update = DatabaseUpdate { is_protected: Some(is_protected), ..Default::default() };
            cluster.client.update_database(parse_name("orders"), update).await.unwrap();
        })
        .await;
        assert_eq!(report.unwrap().failures, []);
        let info = cluster.client.get_database(parse_name("orders")).await.unwrap();
        assert_eq!(info.is_protected, is_protected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_purges_the_shared_layers_of_an_interrupted_one_with_other_members() {
    let (backups, cluster) = back_up_family().await;
    let stall = stall_slow_command(&cluster, RequestKind::Put, ".delta");
    let restore = backups.restore_all(&cluster, SLOW_COMMAND);
    interrupt_at_stall(stall, restore).await;
    for name in ["orders", "test"] {
        backups.restore_databases(&cluster, "next", select_database(name)).await.unwrap();
        assert_eq!(read_value(&open_database(&cluster, name).await, 2).await, 2);
    }
    assert_eq!(list_all_names(&cluster).await, ["orders", "test"]);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_restore_does_not_publish_a_manifest_with_other_commits() {
    let (backups, cluster) = back_up_family().await;
    let stall = stall_slow_command(&cluster, RequestKind::Put, ".delta");
    let restore = backups.restore_databases(&cluster, SLOW_COMMAND, select_database("orders"));
    interrupt_at_stall(stall, restore).await;
    // `cluster recover` of release 0.2.0 rebuilt such a manifest from the uploaded layers.
    let id = cluster.client.list_all_databases(true).await.unwrap()[0].id;
    let stored = read_existing_manifest(&cluster.bucket, id).await.unwrap();
    let mut manifest = stored.manifest.clone();
    manifest.owner.generation = RESTORED_GENERATION;
    replace_manifest(&cluster.bucket, &stored, manifest).await.unwrap();

    let report = backups.restore_databases(&cluster, "next", select_database("orders")).await;
    assert!(report.unwrap().failures[0].message.contains("ends at LSN 0"));
    assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_history_does_not_accept_the_result_of_one_without() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let options = CreateOptions { retention_s: Some(60), ..CreateOptions::default() };
    source.client.create_database(parse_name("limited"), options).await.unwrap();
    source.create_counter("unlimited", 0).await;
    backups.create_backup(&source).await;

    let cluster = start_other_cluster(MemoryStore::new()).await;
    assert_eq!(backups.restore_all(&cluster, "first").await.failures, []);
    let options = RestoreOptions { keeps_history: true, ..RestoreOptions::default() };
    let report = backups.restore_databases(&cluster, "second", options).await.unwrap();
    assert_eq!(list_names(&report), ["unlimited"]);
    assert!(report.failures[0].message.contains("already_exists"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_history_says_how_to_replace_an_import_that_it_cannot_continue() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let options = CreateOptions { retention_s: Some(60), ..CreateOptions::default() };
    source.client.create_database(parse_name("limited"), options).await.unwrap();
    backups.create_backup(&source).await;

    let cluster = start_other_cluster(MemoryStore::new()).await;
    let stall = stall_slow_command(&cluster, RequestKind::Get, "/manifest");
    interrupt_at_stall(stall, backups.restore_all(&cluster, SLOW_COMMAND)).await;
    let options = RestoreOptions { keeps_history: true, ..RestoreOptions::default() };
    let report = backups.restore_databases(&cluster, "second", options.clone()).await.unwrap();
    let message = &report.failures[0].message;
    assert!(message.contains("delete it, and repeat") && !message.contains("resume"), "{message}");
    let id = cluster.client.list_all_databases(true).await.unwrap()[0].id;
    cluster.client.delete_database(id).await.unwrap();
    assert_eq!(backups.restore_databases(&cluster, "third", options).await.unwrap().failures, []);
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_a_restored_database_names_exactly_its_branches() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let counter = source.create_counter("orders", 0).await;
    create_branch(&source, counter.id, "staging", None).await;
    create_branch(&source, counter.id, "compacted", None).await.compact().await.unwrap();
    backups.create_backup(&source).await;

    let cluster = start_other_cluster(MemoryStore::new()).await;
    backups.restore_all(&cluster, "restore").await;
    for (name, expected_branches) in
        [("staging", vec![]), ("orders", vec![parse_name("compacted")])]
    {
        let result = cluster.client.purge_database(parse_name(name)).await.unwrap();
        assert_eq!(result.remaining_branches, expected_branches);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_whether_a_database_has_had_a_writer_and_who_pays_for_shared_layers() {
    let (backups, cluster) = back_up_family().await;
    assert_eq!(backups.restore_all(&cluster, "fast").await.failures, []);
    for (name, is_branch) in [("orders", false), ("test", true)] {
        let database = cluster.client.open_database(parse_name(name)).await.unwrap();
        let manifest = cluster.get_manifest(database.get_id()).await;
        assert!(!manifest.layers.inline.is_empty());
        let expected_epoch = Some(pagestore_types::WriterEpoch::ZERO);
        let condition = pagestore_client::WriterCondition { expected_epoch, expected_lsn: None };
        let outcome = database.open_epoch_if(pagestore_types::WriterToken(1), condition).await;
        let is_charged = manifest.layers.inline.iter().any(|layer| manifest.is_own_layer(layer));
        assert_eq!((outcome.is_ok(), is_charged), (is_branch, !is_branch), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_a_restored_branch_seldom_reads_its_siblings_and_names_its_own_branches() {
    const BRANCH_COUNT: usize = 100;
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let template_id = source.create_counter("template", 0).await.id;
    for index in 0..BRANCH_COUNT {
        let tenant = create_branch(&source, template_id, &format!("tenant-{index}"), None).await;
        if index % 40 == 1 {
            create_branch(&source, tenant.get_id(), &format!("copy-{index}"), None).await;
        }
    }
    backups.create_backup(&source).await;

    for is_store_third_party in [false, true] {
        let mut cluster = start_other_cluster(MemoryStore::new()).await;
        assert_eq!(backups.restore_all(&cluster, "restore").await.failures, []);
        cluster.is_store_third_party = is_store_third_party;
        cluster.restart_controller().await;
        sleep(CLEANUP_DURATION).await;
        count_manifest_requests(&cluster);
        for index in 0..BRANCH_COUNT {
            let tenant = open_database(&cluster, &format!("tenant-{index}")).await;
            let branch_name = format!("copy-{index}");
            if index % 40 == 2 {
                create_branch(&cluster, tenant.get_id(), &branch_name, None).await;
            }
            let result = cluster.client.purge_database(tenant.get_id()).await.unwrap();
            let expected = [1, 2].contains(&(index % 40)).then(|| parse_name(&branch_name));
            assert_eq!(result.remaining_branches, Vec::from_iter(expected));
        }
        let request_count = count_manifest_requests(&cluster);
        assert!(request_count < 25 * BRANCH_COUNT, "{request_count}");
        let result = cluster.client.purge_database(parse_name("template")).await.unwrap();
        assert_eq!(result.remaining_branches.len(), 6);
        sleep(CLEANUP_DURATION).await;
        assert_eq!(read_value(&open_database(&cluster, "copy-41").await, 1).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_names_the_restored_branches_of_an_id_that_the_same_term_has_purged() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    let mut id = cluster.create_counter("root", 0).await.id;
    for name in ["tenant", "copy", "leaf"] {
        id = create_branch(&cluster, id, name, None).await.get_id();
    }
    for name in ["root", "tenant"].map(parse_name) {
        cluster.client.delete_database(name.clone()).await.unwrap();
        cluster.client.undelete_database(name, None, None).await.unwrap();
    }
    backups.create_backup(&cluster).await;
    for name in ["root", "tenant", "copy", "leaf"] {
        cluster.client.purge_database(parse_name(name)).await.unwrap();
    }
    assert_eq!(backups.restore_all(&cluster, "restore").await.failures, []);
    let result = cluster.client.purge_database(parse_name("tenant")).await.unwrap();
    assert_eq!(result.remaining_branches, ["copy", "leaf"].map(parse_name));
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_a_restored_branch_does_not_name_its_sibling() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let parent_id = source.create_counter("parent", 0).await.id;
    create_branch(&source, parent_id, "first", None).await;
    create_branch(&source, parent_id, "second", None).await;
    source.client.purge_database(parent_id).await.unwrap();
    backups.create_backup(&source).await;

    let cluster = start_other_cluster(MemoryStore::new()).await;
    backups.restore_all(&cluster, "restore").await;
    let result = cluster.client.purge_database(parse_name("first")).await.unwrap();
    assert_eq!(result.remaining_branches, []);
}

#[tokio::test(start_paused = true)]
async fn restores_that_share_different_layers_do_not_overwrite_those_of_a_published_database() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    counter.increment().await.unwrap();
    counter.increment().await.unwrap();
    counter.database.flush().await.unwrap();
    // Restored alone, this branch has an origin for its truncated layer, but not for the first one.
    let branch_id = create_branch(&cluster, counter.id, "test", Some(2)).await.get_id();
    backups.create_backup(&cluster).await;
    cluster.client.purge_database(branch_id).await.unwrap();

    let read_layers = || {
        let keys = cluster.store.list_keys("databases/").into_iter();
        let keys = keys.filter(|key| key.contains(&format!("/{RESTORED_GENERATION}-")));
        let keys = keys.filter(|key| key.ends_with(".delta"));
        Vec::from_iter(keys.map(|key| (cluster.store.get_object(&key), key)))
    };
    let mut published_layers = Vec::new();
    let stall = stall_slow_command(&cluster, RequestKind::Put, ".delta");
    run_during_stall(stall, backups.restore_all(&cluster, SLOW_COMMAND), async {
        let report = backups.restore_databases(&cluster, "fast", select_database("test")).await;
        assert_eq!(report.unwrap().failures, []);
        published_layers = read_layers();
    })
    .await;
    sleep(CLEANUP_DURATION).await;
    let layers = read_layers();
    assert!(published_layers.len() == 2 && published_layers.iter().all(|it| layers.contains(it)));
    assert_eq!(read_value(&open_database(&cluster, "test").await, 2).await, 2);
    assert_eq!(list_all_names(&cluster).await, ["orders", "test"]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_streamed_commit_does_not_expire_versions_by_a_delay_that_was_never_recorded() {
    let (mut source, backups) = (Cluster::new().start_nodes(0).await, Backups::new());
    source.start_server_with(0, |options| options.settings.storage.max_concurrent_compactions = 0);
    sleep(Duration::from_secs(1)).await;
    let counter = source.create_counter("orders", 0).await;
    let first_version = pagestore_client::VersionQuery::Lsn(pagestore_types::Lsn::ZERO);
    counter.database.rewind_to_version(first_version).await.unwrap();
    backups.create_backup(&source).await;
    let cluster = start_other_cluster(MemoryStore::new()).await;
    assert_eq!(backups.restore_all(&cluster, "fast").await.failures, []);
    let id = cluster.client.get_catalog_entry(parse_name("orders")).await.unwrap().id;
    let layers = cluster.get_manifest(id).await.layers.inline;
    // The retention takes the delay of such a layer for unknown, until its rewrite records one.
    assert!(layers.iter().map(|layer| layer.name.is_provisional()).eq([false, true]), "{layers:?}");
}

#[tokio::test(start_paused = true)]
async fn an_incremental_backup_replaces_a_damaged_file_of_its_base() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    let mut counter = source.create_counter("orders", 0).await;
    counter.database.flush().await.unwrap();
    counter.increment().await.unwrap();
    let first = backups.create_backup(&source).await;
    let key = backups.objects.list_keys("").into_iter().find(|key| key.contains("/layers/"));
    let key = key.unwrap();
    let damaged_bytes = backups.objects.count_bytes(&key);
    backups.objects.corrupt_object(&key, 10);
    let (cluster, job) = (connect_as(&source, "command"), Job::default());
    let report = backups.store.create_backup(&cluster, false, &job).await.unwrap();
    let target = start_other_cluster(MemoryStore::new()).await;
    assert_eq!(backups.restore_all(&target, "command").await.failures, []);
    assert_eq!(
        (report.transferred_bytes, report.reused_bytes),
        (damaged_bytes, first.transferred_bytes - damaged_bytes)
    );
}

#[tokio::test(start_paused = true)]
async fn a_database_that_replaces_layers_faster_than_they_are_copied_is_backed_up() {
    for retention_s in [None, Some(1)] {
        let (source, backups) = (Cluster::start(1).await, Backups::new());
        let mut counter = source.create_counter("orders", 0).await;
        let database = counter.database.clone();
        database.set_retention(retention_s).await.unwrap();
        let filter = RequestFilter::new(RequestKind::Get, "/layers/").with_client(SLOW_COMMAND);
        let stall_layers = || source.store.intercept_requests(filter.clone(), Interception::Stall);
        // Each download waits for enough flushes to cause a compaction, and for its deletions.
        let mut stall = stall_layers();
        let replace_layers = async {
            loop {
                stall.wait_until_reached().await;
                for _ in 0..20 {
                    counter.increment().await.unwrap();
                    database.flush().await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
                stall = stall_layers();
            }
        };
        let report = tokio::select! {
            biased;
            report = backups.create_backup(&source) => report,
            never = replace_layers => never,
        };
        let target = start_other_cluster(MemoryStore::new()).await;
        let options = RestoreOptions { keeps_history: true, ..RestoreOptions::default() };
        let restored = backups.restore_databases(&target, "command", options).await.unwrap();
        assert_eq!(restored.failures, []);
        let (copy, entry) = (open_database(&target, "orders").await, &report.databases[0]);
        assert_eq!(copy.get_status().await.unwrap().durable_lsn, entry.lsn);
        for lsn in entry.oldest_lsn.0.max(1)..=entry.lsn.0 {
            assert_eq!(copy.read_page(0, Lsn(lsn)).await.unwrap()[..8], lsn.to_le_bytes());
        }
        add_value(&copy, [0], 1, 1).await;
        // No hold remains.
        database.expire_versions(Lsn::MAX).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_rebuild_of_a_branch_of_a_restored_and_rebuilt_database() {
    let open_epoch = async |cluster: &Cluster, name: &str| {
        let database = open_database(cluster, name).await;
        let epoch = database.open_writer().await.unwrap().get_epoch();
        database.detach().await.unwrap();
        (database.get_id(), epoch)
    };
    let (backups, cluster) = back_up_family().await;
    backups.restore_databases(&cluster, "restore", select_database("orders")).await.unwrap();
    let (source_id, _) = open_epoch(&cluster, "orders").await;
    // The source and the target of the restore have used the seeds up to 2.
    let mut snapshot = Snapshot { start_count: 2, ..Snapshot::default() };
    let cluster = snapshot.recover_from_loss(&cluster, &[get_manifest_key(source_id)]).await;
    open_epoch(&cluster, "orders").await;
    create_branch(&cluster, source_id, "branch", None).await;
    let (branch_id, epoch) = open_epoch(&cluster, "branch").await;
    let cluster = snapshot.recover_from_loss(&cluster, &[get_manifest_key(branch_id)]).await;
    let (_, new_epoch) = open_epoch(&cluster, "branch").await;
    assert!(new_epoch > epoch, "the epoch has fallen from {epoch} to {new_epoch}");
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_rebuild_of_a_database_that_was_rebuilt_before_its_backup() {
    use crate::damage::settings::check_epoch_after_loss_of_all_manifests;
    let mut cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    for _ in 0..2 {
        let backups = Backups::new();
        backups.create_backup(&cluster).await;
        let target = start_other_cluster(MemoryStore::new()).await;
        assert_eq!(backups.restore_all(&target, "fast").await.failures, []);
        let id = open_database(&target, "orders").await.get_id();
        cluster =
            check_epoch_after_loss_of_all_manifests(&mut Default::default(), &target, id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_whose_uploads_reach_another_store_publishes_nothing() {
    for options in [RestoreOptions::default(), select_database("orders")] {
        let (backups, cluster) = back_up_family().await;
        let fault = cluster.store.intercept_requests(
            RequestFilter::new(RequestKind::Put, "/layers/").with_client(SLOW_COMMAND),
            Interception::CorruptWrite(WriteFault::Lost),
        );
        let result = backups.restore_databases(&cluster, SLOW_COMMAND, options.clone()).await;
        assert!(result.is_err() || !result.unwrap().failures.is_empty());
        assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
        drop(fault);
        let report = backups.restore_databases(&cluster, SLOW_COMMAND, options).await.unwrap();
        assert_eq!(report.failures, []);
        assert_eq!(read_value(&open_database(&cluster, "orders").await, 2).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_whose_uploads_reach_another_store_is_not_finished() {
    for key_part in ["/layers/", "/index"] {
        let (source, backups) = (Cluster::start(1).await, Backups::new());
        source.create_counter("orders", 0).await;
        let filter = RequestFilter::new(RequestKind::Put, key_part);
        let fault = (backups.objects)
            .intercept_requests(filter, Interception::CorruptWrite(WriteFault::Lost));
        assert!(backups.try_create(&source).await.is_err(), "{key_part}");
        drop(fault);
        backups.create_backup(&source).await;
        let cluster = start_other_cluster(MemoryStore::new()).await;
        assert_eq!(backups.restore_all(&cluster, SLOW_COMMAND).await.failures, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_database_does_not_deny_a_rewind() {
    let (source, backups) = (Cluster::start(1).await, Backups::new());
    crate::rewind_bounds::create_rewound_database(&source).await;
    backups.create_backup(&source).await;
    let cluster = start_other_cluster(MemoryStore::new()).await;
    backups.restore_all(&cluster, SLOW_COMMAND).await;
    crate::rewind_bounds::check_rewind_bound(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_report_names_the_databases_that_an_earlier_call_has_restored() {
    let (backups, cluster) = back_up_family().await;
    for expected in [serde_json::json!([]), serde_json::json!(["orders", "test"])] {
        let report = serde_json::to_value(backups.restore_all(&cluster, SLOW_COMMAND).await);
        assert_eq!(report.unwrap()["already_restored_names"], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_controller_purges_the_origin_that_an_interrupted_restore_has_left() {
    for is_purged in [true, false] {
        let (backups, cluster) = back_up_family().await;
        let wait_for_publication = async {
            while cluster.client.list_all_databases(false).await.unwrap().len() < 2 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_publication => {}
            _ = backups.restore_all(&cluster, SLOW_COMMAND) => panic!("the restore has finished"),
        }
        assert_eq!(list_all_names(&cluster).await.len(), 3);
        if is_purged {
            for name in ["orders", "test"] {
                cluster.client.purge_database(parse_name(name)).await.unwrap();
            }
            sleep(Duration::from_secs(60)).await;
            assert_eq!(crate::branches::list_layer_keys(&cluster), [""; 0]);
        } else {
            sleep(Duration::from_secs(1200)).await;
            assert_eq!(list_all_names(&cluster).await, ["orders", "test"]);
            assert_eq!(read_value(&open_database(&cluster, "test").await, 2).await, 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_through_a_copy_of_the_bucket_publishes_nothing() {
    let (backups, cluster) = back_up_family().await;
    let restore = backups.restore_databases(&cluster, SLOW_COMMAND, select_database("orders"));
    interrupt_at_stall(stall_slow_command(&cluster, RequestKind::Put, "/layers/"), restore).await;
    let bucket = crate::binding::copy_store(&cluster.store).connect();
    let copy = pagestore_backup::Cluster { client: cluster.client.clone(), bucket };
    let (id, options) = (BackupId::select_latest(), select_database("orders"));
    let result = backups.store.restore_backup(&id, &copy, &options, &Job::default()).await;
    assert!(result.unwrap_err().message.contains("not that of the cluster"));
    assert_eq!(cluster.client.list_all_databases(false).await.unwrap(), []);
    backups.restore_databases(&cluster, SLOW_COMMAND, options).await.unwrap();
    assert_eq!(read_value(&open_database(&cluster, "orders").await, 2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_purge_names_the_branches_that_another_call_has_restored() {
    for first_name in ["orders", "test", "nested"] {
        let (source, backups) = (Cluster::start(1).await, Backups::new());
        let mut id = source.create_counter("orders", 0).await.id;
        for name in ["test", "nested"] {
            id = create_branch(&source, id, name, None).await.get_id();
        }
        backups.create_backup(&source).await;
        let cluster = start_other_cluster(MemoryStore::new()).await;
        backups
            .restore_databases(&cluster, SLOW_COMMAND, select_database(first_name))
            .await
            .unwrap();
        assert_eq!(backups.restore_all(&cluster, SLOW_COMMAND).await.failures, []);
        let result = cluster.client.purge_database(parse_name("orders")).await.unwrap();
        assert_eq!(result.remaining_branches, ["nested", "test"].map(parse_name), "{first_name}");
        sleep(CLEANUP_DURATION).await;
        assert_eq!(read_value(&open_database(&cluster, "nested").await, 1).await, 1);
    }
}
