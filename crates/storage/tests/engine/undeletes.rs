//! What a database keeps when it is made from its recoverable tombstone.

use std::time::Duration;

use pagestore_manifest::{LayerCatalog, NewDatabase, create_manifest};
use pagestore_storage::{AttachMode, TokenValidity, WriterCondition};
use pagestore_types::{DatabaseId, ErrorCode, Lsn, WriterEpoch, WriterToken};
use tokio::time::sleep;

use crate::support::{Cluster, Database, Server, create_manual_config, start_cluster};

const RETENTION_S: u64 = 1000;

/// Does what the controller does for a deletion, and for an undelete after `deleted_s`.
async fn delete_and_undelete(
    cluster: &Cluster,
    server: &Server,
    database: &mut Database,
    deleted_s: u64,
) {
    server.engine.release(database.id, None).await.unwrap();
    sleep(Duration::from_secs(deleted_s)).await;
    let (bucket, tombstone) = (cluster.store.connect(), cluster.read_manifest(database).await);
    let catalog = LayerCatalog::load(&bucket, &tombstone).await.unwrap();
    let (id, epoch) = (DatabaseId(server.environment.generate_u128()), database.epoch.next());
    let manifest = tombstone.create_undeleted(
        NewDatabase { id, server: server.address.clone(), epoch },
        server.environment.get_wall_time(),
        catalog.iter_layers(&tombstone).map(AsRef::as_ref),
    );
    create_manifest(&bucket, manifest).await.unwrap();
    (database.id, database.epoch) = (id, epoch);
    database.attach(server).await;
}

async fn compute_oldest_lsn(database: &Database) -> u64 {
    database.attachment.maintenance.compact().await.unwrap();
    database.attachment.versions.get_status().await.unwrap().oldest_lsn.0
}

#[tokio::test(start_paused = true)]
async fn history_expires_one_retention_after_an_undelete_unless_the_operator_ends_it() {
    for ending in ["retention", "lower retention", "expire_versions"] {
        let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
        database.attachment.retention.set_retention(Some(RETENTION_S)).await.unwrap();
        database.create_deltas(3).await;
        for _ in 0..2 {
            delete_and_undelete(&cluster, &a, &mut database, 2 * RETENTION_S).await;
            sleep(Duration::from_secs(RETENTION_S / 4)).await;
            assert_eq!(compute_oldest_lsn(&database).await, 0);
        }
        // No caller can end that hold by its id.
        let hold_id = cluster.read_manifest(&database).await.get_undelete_hold_id();
        let hold =
            database.attachment.retention.hold_version(hold_id, Lsn(0), Duration::ZERO, None);
        assert_eq!(hold.await.unwrap_err().code, ErrorCode::InvalidArgument);
        database.attachment.retention.set_retention(Some(RETENTION_S + 1)).await.unwrap();
        assert_eq!(compute_oldest_lsn(&database).await, 0);
        database.verify(&[0, 3]).await;
        match ending {
            "retention" => sleep(Duration::from_secs(RETENTION_S)).await,
            "lower retention" => {
                database.attachment.retention.set_retention(Some(0)).await.unwrap()
            }
            _ => database.attachment.retention.expire_versions(Lsn(3)).await.unwrap(),
        }
        assert_eq!(compute_oldest_lsn(&database).await, 3, "{ending}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_database_keeps_its_version_holds() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    database
        .attachment
        .retention
        .hold_version(7, Lsn(1), Duration::from_secs(3600), None)
        .await
        .unwrap();
    database.create_deltas(3).await;
    delete_and_undelete(&cluster, &a, &mut database, 0).await;
    sleep(Duration::from_secs(3000)).await;
    assert_eq!(compute_oldest_lsn(&database).await, 1);
    sleep(Duration::from_secs(1000)).await;
    assert_eq!(compute_oldest_lsn(&database).await, 3);
}

#[tokio::test(start_paused = true)]
async fn an_undelete_ends_the_holds_of_database_tokens() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.attachment.retention.set_retention(Some(1)).await.unwrap();
    let duration = Duration::from_secs(3600);
    let expiration_time = a.environment.get_wall_time().saturating_add(duration);
    let token = Some(TokenValidity { generation: Some(0), expiration_time, signing_key_id: None });
    for hold_id in 0..63 {
        database.attachment.retention.hold_version(hold_id, Lsn(1), duration, token).await.unwrap();
    }
    database.attachment.retention.hold_version(63, Lsn(2), duration, None).await.unwrap();
    database.create_deltas(3).await;
    delete_and_undelete(&cluster, &a, &mut database, 0).await;
    database.attachment.retention.hold_version(64, Lsn(3), duration, token).await.unwrap();
    sleep(Duration::from_secs(1000)).await;
    assert_eq!(compute_oldest_lsn(&database).await, 2);
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_database_is_charged_for_the_layers_of_its_former_ids() {
    let get_stored_bytes = |it: &Database| it.attachment.get_usage().unwrap().usage.stored_bytes;
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(2).await;
    let mut branch = parent.create_branch(2, &a).await.unwrap();
    assert_eq!(get_stored_bytes(&branch), 0);
    for database in [&mut parent, &mut branch] {
        for _ in 0..2 {
            database.create_deltas(1).await;
            let expected_bytes = get_stored_bytes(database);
            delete_and_undelete(&cluster, &a, database, 0).await;
            assert_eq!(get_stored_bytes(database), expected_bytes);
        }
        assert_eq!(get_stored_bytes(&database.create_branch(4, &a).await.unwrap()), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn expected_epoch_0_opens_only_the_first_writer_of_a_branch() {
    let condition = WriterCondition { expected_epoch: Some(WriterEpoch::ZERO), expected_lsn: None };
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(1).await;
    let id = DatabaseId(7);
    parent.attachment.branches.create_branch(id, None, a.address.clone()).await.unwrap();
    let branch = a.engine.attach(id, AttachMode::OnDemand).await.unwrap();
    assert_eq!(branch.writer.open_writer_if(WriterToken(2), condition).await.unwrap().1, Lsn(1));

    delete_and_undelete(&cluster, &a, &mut parent, 0).await;
    for attachment in [&branch, &parent.attachment] {
        let error = attachment.writer.open_writer_if(WriterToken(3), condition).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::WriterFenced);
    }
}

#[tokio::test(start_paused = true)]
async fn a_compacted_branch_keeps_its_stored_bytes_through_two_undeletes() {
    let get_stored_bytes = |it: &Database| it.attachment.get_usage().unwrap().usage.stored_bytes;
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(2).await;
    let mut branch = parent.create_branch(2, &a).await.unwrap();
    branch.attachment.maintenance.compact().await.unwrap();
    let expected_bytes = get_stored_bytes(&branch);
    delete_and_undelete(&cluster, &a, &mut branch, 0).await;
    assert_eq!(get_stored_bytes(&branch), expected_bytes);
    delete_and_undelete(&cluster, &a, &mut branch, 0).await;
    assert!(
        get_stored_bytes(&branch) == expected_bytes,
        "the images at the branch point are not charged"
    );
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_branch_is_charged_for_its_own_images_and_not_for_those_of_its_parent() {
    let get_stored_bytes = |it: &Database| it.attachment.get_usage().unwrap().usage.stored_bytes;
    let (cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.create_deltas(2).await;
    let mut branch = parent.create_branch(2, &a).await.unwrap();
    branch.attachment.maintenance.compact().await.unwrap();
    let expected_bytes = get_stored_bytes(&branch);
    for _ in 0..4 {
        delete_and_undelete(&cluster, &a, &mut branch, 0).await;
        assert_eq!(get_stored_bytes(&branch), expected_bytes);
    }
    let mut child = branch.create_branch(2, &a).await.unwrap();
    for _ in 0..3 {
        assert_eq!(get_stored_bytes(&child), 0);
        delete_and_undelete(&cluster, &a, &mut child, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_higher_retention_does_not_shorten_the_minute_after_an_undelete() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.attachment.retention.set_retention(Some(5)).await.unwrap();
    database.create_deltas(3).await;
    delete_and_undelete(&cluster, &a, &mut database, 0).await;
    database.attachment.retention.set_retention(Some(10)).await.unwrap();
    for expected_lsn in [0, 3] {
        sleep(Duration::from_secs(50)).await;
        assert_eq!(compute_oldest_lsn(&database).await, expected_lsn);
    }
}

#[tokio::test(start_paused = true)]
async fn a_higher_retention_extends_the_period_after_an_undelete() {
    let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.attachment.retention.set_retention(Some(70)).await.unwrap();
    database.create_deltas(3).await;
    delete_and_undelete(&cluster, &a, &mut database, 200).await;
    for expected_lsn in [0, 3] {
        database.attachment.retention.set_retention(Some(140)).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        assert_eq!(compute_oldest_lsn(&database).await, expected_lsn);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlimited_retention_extends_the_period_after_an_undelete_unless_that_has_ended() {
    for (delay_s, expected_lsn) in [(0, 0), (100, 3)] {
        let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
        database.attachment.retention.set_retention(Some(70)).await.unwrap();
        database.create_deltas(3).await;
        delete_and_undelete(&cluster, &a, &mut database, 200).await;
        sleep(Duration::from_secs(delay_s)).await;
        database.attachment.retention.set_retention(None).await.unwrap();
        sleep(Duration::from_secs(10_000)).await;
        database.attachment.retention.set_retention(Some(90)).await.unwrap();
        for (delay_s, expected_lsn) in [(85, expected_lsn), (10, 3)] {
            sleep(Duration::from_secs(delay_s)).await;
            assert_eq!(compute_oldest_lsn(&database).await, expected_lsn);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_change_from_an_unlimited_retention_does_not_repeat_the_minute_after_an_undelete() {
    for first_retention_s in [Some(8), None] {
        let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
        database.attachment.retention.set_retention(first_retention_s).await.unwrap();
        database.create_deltas(3).await;
        delete_and_undelete(&cluster, &a, &mut database, 10).await;
        database.attachment.retention.set_retention(None).await.unwrap();
        sleep(Duration::from_secs(50)).await;
        database.attachment.retention.set_retention(Some(1)).await.unwrap();
        for (delay_s, expected_lsn) in [(8, 0), (5, 3)] {
            sleep(Duration::from_secs(delay_s)).await;
            assert_eq!(compute_oldest_lsn(&database).await, expected_lsn, "{first_retention_s:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_sequence_of_retentions_shortens_the_minute_after_an_undelete() {
    let sequences: [&[Option<u64>]; 6] = [
        &[Some(3600), Some(9)],
        &[None, Some(9)],
        &[None, Some(3600), Some(9)],
        &[Some(3600), Some(100), Some(3600), Some(9)],
        &[Some(0)],
        &[Some(u64::MAX), Some(9)],
    ];
    for (sequence, first_retention_s) in
        sequences.into_iter().flat_map(|it| [(it, Some(8)), (it, None)])
    {
        let (cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
        database.attachment.retention.set_retention(first_retention_s).await.unwrap();
        database.create_deltas(3).await;
        delete_and_undelete(&cluster, &a, &mut database, 10).await;
        for &retention_s in sequence {
            database.attachment.retention.set_retention(retention_s).await.unwrap();
        }
        for (delay_s, expected_lsn) in [(58, 0), (5, 3)] {
            sleep(Duration::from_secs(delay_s)).await;
            assert_eq!(compute_oldest_lsn(&database).await, expected_lsn, "{sequence:?}");
        }
    }
}
