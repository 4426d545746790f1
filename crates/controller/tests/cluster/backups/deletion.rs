//! Which backups and objects a deletion removes.

use std::{collections::BTreeSet, num::NonZero, time::Duration};

use pagestore_backup::{BackupId, DeletionScope};
use pagestore_types::ErrorCode;
use tokio::time::sleep;

use super::*;
use crate::binding::copy_store;

const KEEP_ONE: DeletionScope = DeletionScope::AllButNewest(NonZero::<usize>::MIN);

async fn start_cluster() -> (Cluster, Backups) {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    (cluster, Backups::new())
}

impl Backups {
    async fn add_backup(&self, cluster: &Cluster) -> BackupId {
        self.create_backup(cluster).await.backup.id
    }

    async fn list_ids(&self) -> Vec<BackupId> {
        self.store.list_backups().await.unwrap().into_iter().map(|backup| backup.id).collect()
    }

    fn count_objects(&self, id: &BackupId) -> usize {
        self.objects.list_keys(&format!("backups/{id}/")).len()
    }

    fn damage_index(&self, id: &BackupId) {
        self.objects.corrupt_object(&self.objects.list_keys(&format!("backups/{id}/index/"))[0], 9);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_deletion_finishes_the_first_and_deletes_no_other_backup() {
    let (cluster, backups) = start_cluster().await;
    let (kept_id, id) = (backups.add_backup(&cluster).await, backups.add_backup(&cluster).await);
    let delete_backup = async |id| backups.store.delete_backups(&DeletionScope::Backup(id)).await;
    let refusal = Some(ErrorCode::InvalidArgument);
    assert_eq!(get_error_code(delete_backup(BackupId::select_latest()).await), refusal);

    let filter = RequestFilter::new(RequestKind::Delete, "backups/");
    let stall = backups.objects.intercept_requests(filter, Interception::Stall);
    interrupt_at_stall(stall, delete_backup(id.clone())).await;
    assert_eq!(delete_backup(id.clone()).await.unwrap().deleted_ids, BTreeSet::from([id.clone()]));
    assert_eq!((backups.list_ids().await, backups.count_objects(&id)), (vec![kept_id], 0));
    assert_eq!(get_error_code(delete_backup(id).await), refusal);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_keeps_the_objects_of_other_programs() {
    let (cluster, backups) = start_cluster().await;
    let id = backups.add_backup(&cluster).await;
    backups.add_backup(&cluster).await;
    let foreign_keys = [
        "backups/orders.db".to_owned(),
        "backups/postgres/databases/orders".to_owned(),
        "backups/20270110T000000Z-nightly/index/1".to_owned(),
        format!("backups/{id}/notes.txt"),
    ];
    for key in &foreign_keys {
        backups.objects.set_object(key, "content");
    }
    let scope = DeletionScope::Backup("postgres".parse().unwrap());
    let result = backups.store.delete_backups(&scope).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
    backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    for key in &foreign_keys {
        assert!(backups.objects.get_object(key).is_some(), "{key} is deleted");
    }
    assert!(backups.objects.list_keys(&format!("backups/{id}/index/")).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_creation_that_loses_a_response_does_not_reuse_an_id_that_another_has_finished() {
    let (cluster, backups) = start_cluster().await;
    let filter = RequestFilter::new(RequestKind::Put, "backup-catalog").with_max_match_count(1);
    let stall = backups.objects.intercept_requests(filter, Interception::StallResponse);
    let resume_backup = async {
        stall.wait_until_reached().await;
        backups.add_backup(&cluster).await
    };
    let (id, resumed_id) = futures::join!(backups.add_backup(&cluster), resume_backup);
    assert_ne!(id, resumed_id);
    backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    assert_eq!(backups.list_ids().await, [id]);
}

#[tokio::test(start_paused = true)]
async fn the_directories_of_other_programs_do_not_prevent_the_first_backup() {
    let (cluster, backups) = start_cluster().await;
    for key in ["backups/postgres/base.tar", "backups/20270110T000000Z-nightly/index/1"] {
        backups.objects.set_object(key, "content");
    }
    let id = backups.add_backup(&cluster).await;
    assert_eq!(backups.list_ids().await, [id]);

    for key in ["backup-catalog", "backup-catalog-copy"] {
        backups.objects.remove_object(key);
    }
    assert_eq!(get_error_code(backups.store.list_backups().await), Some(ErrorCode::DataCorrupt));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_on_a_copy_of_the_bucket_has_its_own_backups() {
    let (mut cluster, backups) = start_cluster().await;
    let copy = start_other_cluster(copy_store(&cluster.store)).await;
    let (id, copy_id) = (backups.add_backup(&cluster).await, backups.add_backup(&copy).await);
    backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    assert_eq!(backups.list_ids().await, [id, copy_id.clone()]);
    let error = backups.store.describe_backup(&BackupId::select_latest()).await.unwrap_err();
    assert!(error.message.contains("ambiguous"), "{error}");

    cluster.restart_controller().await;
    let newer_id = backups.add_backup(&cluster).await;
    backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    assert_eq!(backups.list_ids().await, [copy_id, newer_id]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_keeps_only_the_backups_and_objects_of_its_cluster() {
    let (cluster, backups) = start_cluster().await;
    let other = start_other_cluster(MemoryStore::new()).await;
    other.create_counter("orders", 0).await;
    let mut ids = Vec::new();
    for source in [&cluster, &cluster, &other, &other] {
        ids.push(backups.add_backup(source).await);
    }
    backups.damage_index(&ids[1]);
    let report = backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    assert_eq!(report.deleted_ids, BTreeSet::from([ids[2].clone()]));
    assert_eq!(Vec::from_iter(ids.iter().map(|id| backups.count_objects(id))), [2, 2, 0, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_write_does_not_set_the_catalog_copy_back() {
    let (cluster, backups) = start_cluster().await;
    backups.add_backup(&cluster).await;
    let filter = RequestFilter::new(RequestKind::Put, "catalog-copy").with_max_match_count(1);
    let stall = backups.objects.intercept_requests(filter, Interception::StallThenApply);
    backups.add_backup(&cluster).await;
    backups.store.delete_backups(&KEEP_ONE).await.unwrap();
    assert_eq!(stall.get_match_count(), 1);
    drop(stall);
    sleep(Duration::from_secs(1)).await;
    let [catalog, copy] =
        ["backup-catalog", "backup-catalog-copy"].map(|key| backups.objects.get_object(key));
    assert_eq!(catalog, copy);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_is_older_than_its_copy_is_refused_and_frees_nothing() {
    let (cluster, backups) = start_cluster().await;
    backups.add_backup(&cluster).await;
    let older_content = backups.objects.get_object("backup-catalog").unwrap();
    backups.add_backup(&cluster).await;
    backups.objects.set_object("backup-catalog", older_content);
    let keys = backups.objects.list_keys("");
    let error = backups.store.delete_backups(&KEEP_ONE).await.unwrap_err();
    assert!(error.message.contains("backup-catalog-copy"), "{error}");
    assert_eq!(backups.objects.list_keys(""), keys);
    let copy = backups.objects.get_object("backup-catalog-copy").unwrap();
    backups.objects.set_object("backup-catalog", copy);
    assert_eq!(backups.store.list_backups().await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_catalog_copy_stops_only_changes_and_can_be_removed() {
    let (cluster, backups) = start_cluster().await;
    let id = backups.add_backup(&cluster).await;
    let keys = backups.objects.list_keys("");
    let filter = RequestFilter::new(RequestKind::Get, "backup-catalog-copy");
    let failure = backups.objects.intercept_requests(filter, Interception::Fail);
    let report = backups.store.verify_backup(&id, None, &Job::default()).await.unwrap();
    assert_eq!((report.failures, backups.list_ids().await), (vec![], vec![id]));
    let deletion_error = backups.store.delete_backups(&KEEP_ONE).await.unwrap_err();
    for error in [deletion_error, backups.try_create(&cluster).await.unwrap_err()] {
        assert!(error.message.contains("backup-catalog-copy, remove it"), "{error}");
    }
    assert_eq!(backups.objects.list_keys(""), keys);

    backups.objects.remove_object("backup-catalog-copy");
    failure.release();
    backups.add_backup(&cluster).await;
    let [catalog, copy] =
        ["backup-catalog", "backup-catalog-copy"].map(|key| backups.objects.get_object(key));
    assert_eq!(catalog, copy);
}
