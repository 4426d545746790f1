//! A recovery takes back no acknowledged setting.

use std::{cmp::Ordering, time::Duration};

use pagestore_bucket::{Interception, MemoryStore, RequestFilter, RequestKind};
use pagestore_client::{LimitsUpdate, PrefixRights};
use pagestore_manifest::{get_copy_key, get_manifest_key, read_latest_copy};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_protocol::{
    Access,
    control::{DatabaseUpdate, DefaultsUpdate},
};
use pagestore_recovery::Outcome;
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{DatabaseId, Lsn, WriterEpoch, envelope::FormatLevel};
use tokio::time::{sleep, timeout};

use super::snapshot::*;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_catalog_from_a_lagging_backup_keeps_or_reports_a_deletion_protection() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    sleep(Duration::from_secs(10)).await;
    let update = DatabaseUpdate { is_protected: Some(true), ..DatabaseUpdate::default() };
    cluster.client.update_database(id, update).await.unwrap();
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.remove("catalog/head").unwrap();
    let findings = snapshot.run_recovery(false).await.unwrap();
    let is_reported = findings.iter().any(|finding| finding.database_id == Some(id));
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let is_protected = cluster.client.get_database(id).await.unwrap().is_protected;
    assert!(
        is_protected || is_reported,
        "the protection is lost, and no finding names the database"
    );
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_rebuilt_from_an_older_copy_has_no_outdated_limit() {
    let cluster = Cluster::start(1).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    let filter = RequestFilter::new(RequestKind::Delete, ".manifest");
    let _deletions = cluster.store.intercept_requests(filter, Interception::Fail);
    let (old_limit, new_limit) = (Some(1 << 20), Some(1 << 30));
    for limit in [old_limit, new_limit] {
        let update = LimitsUpdate { max_size_bytes: Some(limit), ..LimitsUpdate::default() };
        database.update_limits(update).await.unwrap();
    }
    let newest_copy = read_latest_copy(&cluster.bucket, id).await.unwrap().unwrap();
    assert_eq!(newest_copy.settings.limits.max_size_bytes, new_limit);
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    for key in [get_manifest_key(id), get_copy_key(id, newest_copy.version)] {
        snapshot.objects.remove(&key).unwrap();
    }
    snapshot.run_recovery(false).await.unwrap();
    let limits = snapshot.create_cluster().get_manifest(id).await.settings.limits;
    assert_ne!(limits.max_size_bytes, old_limit, "the rebuilt manifest has the outdated limit");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_rebuilt_without_its_newest_copy_has_no_outdated_retention() {
    let cluster = Cluster::start(1).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    for retention_s in [1, 900] {
        database.set_retention(Some(retention_s)).await.unwrap();
    }
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    let version = read_latest_copy(&cluster.bucket, id).await.unwrap().unwrap().version;
    for key in [get_manifest_key(id), get_copy_key(id, version)] {
        snapshot.objects.remove(&key).unwrap();
    }
    snapshot.run_recovery(false).await.unwrap();
    assert_eq!(snapshot.create_cluster().get_manifest(id).await.settings.retention_s, None);
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_a_failing_backup_lacks_is_acknowledged_and_its_loss_is_reported() {
    for index in 0..5 {
        let cluster = Cluster::start(2).await;
        let (client, id) = (&cluster.client, cluster.create_counter("orders", 0).await.id);
        sleep(Duration::from_secs(1)).await;
        let filter = RequestFilter::new(RequestKind::Put, "catalog-backup/");
        let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
        let pin = DatabaseUpdate { is_pinned: Some(true), ..DatabaseUpdate::default() };
        match index {
            0 => _ = client.update_database(id, pin).await.unwrap(),
            1 => client.revoke_tokens(id).await.unwrap(),
            2 => _ = client.drain_server(get_server_id(1)).await.unwrap(),
            3 => _ = client.set_rebalance_paused(true).await.unwrap(),
            // The manifest shows a move, so it waits for no backup.
            _ => {
                let request = client.move_database(id, get_server_id(1));
                timeout(Duration::from_millis(900), request).await.unwrap().unwrap();
            }
        }
        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        snapshot.objects.remove("catalog/head").unwrap();
        let findings = snapshot.run_recovery(false).await.unwrap();
        let expected = if index < 4 { Outcome::PossibleLoss } else { Outcome::Repaired };
        assert!(findings.iter().map(|it| it.outcome).eq([expected]), "{index}: {findings:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_has_caught_up_is_restored_without_a_loss() {
    let cluster = Cluster::start(1).await;
    let filter = RequestFilter::new(RequestKind::Put, "catalog-backup/");
    let stall = cluster.store.intercept_requests(filter, Interception::Stall);
    cluster.client.set_rebalance_paused(true).await.unwrap();
    stall.release();
    sleep(Duration::from_secs(1)).await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.remove("catalog/head").unwrap();
    let findings = snapshot.run_recovery(false).await.unwrap();
    assert!(findings.iter().map(|it| it.outcome).eq([Outcome::Repaired]), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_lacks_a_default_retention_does_not_repeat_its_version() {
    for is_backup_stalled in [false, true] {
        let cluster = Cluster::start(1).await;
        cluster.create_counter("orders", 0).await;
        sleep(Duration::from_secs(1)).await;
        let filter = RequestFilter::new(RequestKind::Put, "catalog-backup/");
        let _stall = is_backup_stalled
            .then(|| cluster.store.intercept_requests(filter, Interception::Stall));
        let update = DefaultsUpdate { retention_s: Some(None), ..DefaultsUpdate::default() };
        cluster.client.update_defaults(update).await.unwrap();
        let version = cluster.client.get_cluster().await.unwrap().default_retention_version;
        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        snapshot.objects.remove("catalog/head").unwrap();
        snapshot.run_recovery(false).await.unwrap();
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let new_version = cluster.client.get_cluster().await.unwrap().default_retention_version;
        let expected = if is_backup_stalled { Ordering::Greater } else { Ordering::Equal };
        assert_eq!(new_version.cmp(&version), expected);
    }
}

/// Loses the manifests and the catalog, `recovery_count` times without a commit between.
async fn check_lost_retention_versions(recovery_count: usize) {
    let cluster = Cluster::with_parts(SimulatedNetwork::new(20), MemoryStore::new());
    let environment = Environment::simulated(&cluster.network, "creator");
    create_cluster_at_level(&cluster.bucket, &environment, FormatLevel::MIN_WRITABLE)
        .await
        .unwrap();
    let mut cluster = cluster.start_nodes(1).await;
    let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
    database.detach().await.unwrap();
    let get_versions = async |cluster: &Cluster| {
        let status = cluster.client.open_database(id).await.unwrap().get_status().await.unwrap();
        let info = cluster.client.get_cluster().await.unwrap();
        [status.retention_version, info.default_retention_version]
    };
    for _ in 0..recovery_count {
        let update = DefaultsUpdate { retention_s: Some(None), ..DefaultsUpdate::default() };
        cluster.client.update_defaults(update).await.unwrap();
        let versions = get_versions(&cluster).await;
        let mut snapshot = Snapshot::default();
        snapshot.capture_state(&cluster);
        for lost_key_part in ["manifest", "catalog"] {
            snapshot.objects.retain(|key, _| !key.contains(lost_key_part));
            snapshot.run_recovery(false).await.unwrap();
        }
        cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let new_versions = get_versions(&cluster).await;
        assert!(
            new_versions[0] > versions[0] && new_versions[1] > versions[1],
            "the retention versions went from {versions:?} to {new_versions:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_repeats_no_retention_version() {
    check_lost_retention_versions(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_recovery_repeats_no_retention_version() {
    check_lost_retention_versions(2).await;
}

async fn open_epoch(cluster: &Cluster, id: DatabaseId) -> WriterEpoch {
    let database = cluster.client.open_database(id).await.unwrap();
    database.open_writer().await.unwrap().get_epoch()
}

/// Each attachment puts the epochs further ahead of the time. Returns the last one.
async fn open_epochs_in_many_attachments(cluster: &Cluster, id: DatabaseId) -> WriterEpoch {
    for index in 0..20 {
        cluster.client.move_database(id, get_server_id(index % 2)).await.unwrap();
        open_epoch(cluster, id).await;
    }
    open_epoch(cluster, id).await
}

async fn check_epoch_after_rebuild(is_branch: bool, has_unflushed_commit: bool) {
    let cluster = Cluster::start(2).await;
    let mut id = cluster.create_counter("orders", 0).await.id;
    open_epochs_in_many_attachments(&cluster, id).await;
    if is_branch {
        id = cluster.client.create_branch(id, parse_name("branch"), None).await.unwrap().id;
    }
    let database = cluster.client.open_database(id).await.unwrap();
    let writer = database.open_writer().await.unwrap();
    let epoch = writer.get_epoch();
    if has_unflushed_commit {
        writer.submit(Lsn(101), 1, Vec::new()).unwrap().await.unwrap();
        database.flush().await.unwrap();
        // The entry of `epoch` is trimmed from the log.
        sleep(Duration::from_secs(120)).await;
        writer.submit(Lsn(102), 1, Vec::new()).unwrap().await.unwrap();
    } else {
        database.detach().await.unwrap();
    }
    let cluster = Snapshot::default().recover_from_loss(&cluster, &[get_manifest_key(id)]).await;
    let new_epoch = open_epoch(&cluster, id).await;
    assert!(new_epoch > epoch, "the epoch has fallen from {epoch} to {new_epoch}");
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_rebuild_of_a_manifest() {
    check_epoch_after_rebuild(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_rebuild_of_the_manifest_of_a_branch() {
    check_epoch_after_rebuild(true, false).await;
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_rebuild_of_a_branch_with_an_unflushed_commit() {
    check_epoch_after_rebuild(true, true).await;
}

/// Checks the epoch after attachments that leave no object, and returns the recovered cluster.
pub async fn check_epoch_after_loss_of_all_manifests(
    snapshot: &mut Snapshot,
    cluster: &Cluster,
    id: DatabaseId,
) -> Cluster {
    let epoch = open_epochs_in_many_attachments(cluster, id).await;
    cluster.client.open_database(id).await.unwrap().detach().await.unwrap();
    // The entry of `epoch` is trimmed from the log.
    sleep(Duration::from_secs(120)).await;
    let mut lost_keys = cluster.store.list_keys(&format!("databases/{id}/"));
    lost_keys.retain(|key| key.ends_with("manifest"));
    let cluster = snapshot.recover_from_loss(cluster, &lost_keys).await;
    let new_epoch = open_epoch(&cluster, id).await;
    assert!(new_epoch > epoch, "the epoch has fallen from {epoch} to {new_epoch}");
    cluster
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_each_loss_of_a_manifest_and_its_copies() {
    let mut cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let mut snapshot = Snapshot::default();
    for _ in 0..3 {
        cluster = check_epoch_after_loss_of_all_manifests(&mut snapshot, &cluster, id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_epoch_rises_after_the_loss_of_the_log_that_has_it() {
    let cluster = Cluster::start(1).await;
    let mut epochs = Vec::new();
    // The gap before a first epoch is random, so a single database could pass by chance.
    for index in 0..32 {
        let id = cluster.create_counter(&format!("orders-{index}"), 0).await.id;
        open_epoch(&cluster, id).await;
        cluster.client.open_database(id).await.unwrap().detach().await.unwrap();
        epochs.push((id, open_epoch(&cluster, id).await));
    }
    let cluster =
        Snapshot::default().recover_from_loss(&cluster, &cluster.store.list_keys("logs/")).await;
    for (id, epoch) in epochs {
        assert!(open_epoch(&cluster, id).await > epoch);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_revokes_every_token_exactly_if_a_revocation_may_be_lost() {
    for (is_catalog_outdated, are_layers_missing_at_first) in
        [(false, false), (true, false), (true, true)]
    {
        let cluster = Cluster::start(1).await;
        let Counter { id, database, .. } = cluster.create_counter("orders", 0).await;
        let issue_token = async |cluster: &Cluster| {
            cluster
                .client
                .issue_token(id, Access::Read, Duration::from_secs(3600))
                .await
                .unwrap()
                .token
        };
        let (mut earlier, mut snapshot) = (Snapshot::default(), Snapshot::default());
        sleep(Duration::from_secs(2)).await;
        earlier.capture_state(&cluster);
        let mut tokens = Vec::new();
        for _ in 0..2 {
            tokens.push(issue_token(&cluster).await);
            cluster.client.revoke_tokens(id).await.unwrap();
        }
        tokens.push(issue_token(&cluster).await);
        database.detach().await.unwrap();
        sleep(Duration::from_secs(120)).await;
        snapshot.capture_state(&cluster);
        snapshot.objects.retain(|key, _| !key.ends_with("manifest"));
        if is_catalog_outdated {
            snapshot.objects.retain(|key, _| !key.starts_with("catalog"));
            earlier.objects.retain(|key, _| key.starts_with("catalog-backup/"));
            snapshot.objects.extend(earlier.objects);
        }
        if are_layers_missing_at_first {
            let layers =
                Vec::from_iter(snapshot.objects.extract_if(.., |key, _| key.ends_with(".delta")));
            let findings = snapshot.run_recovery(false).await.unwrap();
            assert_eq!(findings[0].outcome, Outcome::NotRecovered);
            snapshot.objects.extend(layers);
        }
        snapshot.run_recovery(false).await.unwrap();
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        tokens.push(issue_token(&cluster).await);
        let info = cluster.client.get_database(id).await.unwrap();
        for (token, is_valid) in tokens.iter().zip([false, false, !is_catalog_outdated, true]) {
            let client = create_client(&cluster.network, token.expose());
            assert_eq!(client.get_database(id).await.is_ok(), is_valid);
            let database = client.open_database_from_info(info.clone());
            assert_eq!(database.read_page(0, Lsn(1)).await.is_ok(), is_valid);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_token_that_the_catalog_has_lost_can_still_be_revoked() {
    for has_older_backup in [true, false] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("app-1", 0).await.id;
        let (mut earlier, mut snapshot) = (Snapshot::default(), Snapshot::default());
        sleep(Duration::from_secs(2)).await;
        earlier.capture_state(&cluster);
        let rights = PrefixRights { access: Some(Access::Read), ..PrefixRights::default() };
        let (prefix, ttl) = ("app-".parse().unwrap(), Duration::from_secs(3600));
        let issued = cluster.client.issue_prefix_token(prefix, rights, ttl).await.unwrap();
        let holder = create_client(&cluster.network, issued.token.expose());
        let database_token = holder.exchange_prefix_token(id).await.unwrap().token;
        snapshot.capture_state(&cluster);
        snapshot.objects.retain(|key, _| !key.starts_with("catalog"));
        earlier.objects.retain(|key, _| has_older_backup && key.starts_with("catalog-backup/"));
        snapshot.objects.extend(earlier.objects);

        let findings = snapshot.run_recovery(false).await.unwrap();
        let command = format!("pagestore token revoke {}", issued.info.id);
        assert!(findings.iter().any(|finding| finding.detail.contains(&command)), "{findings:?}");
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let holder = create_client(&cluster.network, issued.token.expose());
        assert!(holder.exchange_prefix_token(id).await.is_err());
        let info = cluster.client.get_database(id).await.unwrap();
        let database =
            create_client(&cluster.network, database_token.expose()).open_database_from_info(info);
        database.read_page(0, Lsn(1)).await.unwrap();
        cluster.client.revoke_prefix_token(issued.info.id).await.unwrap();
        assert!(database.read_page(0, Lsn(1)).await.is_err());
        snapshot.capture_state(&cluster);
        assert!(!snapshot.objects.keys().any(|key| key.starts_with("prefix-tokens/")));
    }
}
