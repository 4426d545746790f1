//! Attaches that leave the previous owners' commits in their logs, and claims that precede the seal.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_commit_log::LogRecovery;
use pagestore_platform::MemoryDisk;
use pagestore_reference as reference;
use pagestore_storage::StorageConfig;
use pagestore_types::{LogId, WriterToken};
use tokio::time::sleep;

use crate::support::*;

async fn list_inherited_logs(cluster: &Cluster, database: &Database) -> Vec<LogId> {
    let manifest = cluster.read_manifest(database).await;
    manifest.owner.inherited_logs.iter().map(|stream| stream.log_id).collect()
}

async fn trim_log(cluster: &Cluster, server: &Server) -> bool {
    let recovery = LogRecovery::new(cluster.store.connect(), server.environment.clone());
    recovery.trim_sealed_log(server.log.get_id()).await.unwrap()
}

/// Returns once the attach on `successor` waits only for the seal of the log of `owner`.
async fn claim_database(successor: &Server, database: &Database, owner: &Server) {
    successor.engine.start_claim(database.id, owner.log.get_id()).await;
    sleep(Duration::from_millis(100)).await;
}

#[tokio::test(start_paused = true)]
async fn a_failover_uploads_nothing_and_the_sealed_log_is_trimmed_after_the_flush() {
    for (has_claim, has_commit) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
        if has_commit {
            database.commit_additions(4).await;
        }
        if has_claim {
            claim_database(&b, &database, &a).await;
        }
        cluster.fail_over(&mut database, &a, &b).await;
        database.verify(&[0, 3]).await;
        assert_eq!(cluster.list_layer_keys(&database), [""; 0]);
        assert_eq!(list_inherited_logs(&cluster, &database).await, [a.log.get_id()]);
        assert!(!trim_log(&cluster, &a).await);

        wait_for_background_work().await;
        assert_eq!(list_inherited_logs(&cluster, &database).await, []);
        assert!(trim_log(&cluster, &a).await);
        cluster.verify_after_crash(&b, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_failovers_keeps_every_commit_and_a_bounded_number_of_logs() {
    let (mut cluster, mut owner, _, mut database) = start_cluster(create_manual_config()).await;
    let mut log_counts = Vec::new();
    for token in 2..8 {
        (database.epoch, _) =
            database.attachment.writer.open_writer(WriterToken(token)).await.unwrap();
        database.commit_additions(4).await;
        owner = cluster.verify_after_crash(&owner, &mut database).await;
        log_counts.push(list_inherited_logs(&cluster, &database).await.len());
    }
    assert_eq!(log_counts, [1, 2, 3, 4, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_finds_a_claim_keeps_its_commits_in_its_open_log() {
    for is_released in [false, true] {
        let (cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
        database.commit_additions(4).await;
        let pause = b.pause_at("attach.after_claim", &database);
        claim_database(&b, &database, &a).await;
        assert_eq!(
            cluster.read_manifest(&database).await.owner.ownership.get_server(),
            Some(&b.address)
        );
        database.commit_additions(4).await;
        if is_released {
            a.start_release(&database, &b).await.unwrap().unwrap();
        } else {
            assert_retryable(database.attachment.flusher.flush().await);
        }
        assert_retryable(a.engine.release(database.id, None).await);
        wait_for_background_work().await;
        drop(pause);
        cluster.fail_over(&mut database, &a, &b).await;
        database.verify(&[0, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_attach_and_a_deletion_seal_the_log_that_a_failed_claim_has_inherited() {
    for is_deleted in [false, true] {
        let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
        let _pause = b.pause_at("attach.after_claim", &database);
        claim_database(&b, &database, &a).await;
        let restarted = cluster.crash_and_restart(&b, false).await;
        database.commit_additions(4).await;
        let former = database.attachment.clone();
        if is_deleted {
            restarted.engine.delete(database.id).await.unwrap();
        } else {
            database.attach(&restarted).await;
            database.verify(&[0, 3]).await;
        }
        let commit = encode_commit(1, &create_additions(2, 4, [0]));
        assert_retryable(
            async { former.writer.submit_commit(database.epoch, commit)?.await }.await,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_and_a_release_flush_the_inherited_commits() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    let mut parent = cluster.create_database(&a).await;
    database.commit_additions(4).await;
    parent.commit_additions(4).await;
    cluster.fail_over(&mut database, &a, &b).await;
    cluster.fail_over(&mut parent, &a, &b).await;
    let c = cluster.start_server("c", MemoryDisk::new()).await;
    let branch = parent.create_branch(1, &c).await.unwrap();
    database.move_between(&b, &c).await;
    assert!(trim_log(&cluster, &a).await);
    branch.verify(&[0, 3]).await;
    cluster.verify_after_crash(&c, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn commits_are_uploaded_if_unflushed_memory_is_short() {
    let mut cluster =
        Cluster::new(StorageConfig { max_unflushed_bytes: 12 << 10, ..create_manual_config() });
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&a).await;
    database.commit_additions(4).await;
    claim_database(&b, &database, &a).await;
    assert_eq!(cluster.list_layer_keys(&database).len(), 0);
    cluster.fail_over(&mut database, &a, &b).await;
    assert_eq!(list_inherited_logs(&cluster, &database).await, []);
    assert!(trim_log(&cluster, &a).await);
    cluster.verify_after_crash(&b, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_commit_is_neither_replayed_nor_keeps_the_sealed_log() {
    for (has_claim, is_flushed, has_later_commit) in
        [(true, false, true), (true, true, true), (false, true, false), (true, true, false)]
    {
        let config = StorageConfig::new(1 << 30, 1 << 30);
        let (mut cluster, a, b, mut database) = start_cluster(config).await;
        database.commit_additions(4).await;
        if is_flushed {
            database.attachment.flusher.flush().await.unwrap();
        }
        let _stall = cluster.intercept(&a, RequestKind::Put, "2.pack", Interception::Stall);
        let operation = reference::Operation::Image { data: vec![7; PAGE_BYTES] };
        let records = vec![reference::Record { page: 0, operation }; (12 << 20) / PAGE_BYTES];
        let commit = encode_commit(1, &reference::Commit { lsn: 2, page_count: 4, records });
        let _ticket = database.attachment.writer.submit_commit(database.epoch, commit).unwrap();
        sleep(Duration::from_millis(100)).await;
        assert!((1..12 << 20).contains(&a.log.get_statistics().backlog_bytes));

        if has_claim {
            claim_database(&b, &database, &a).await;
        }
        cluster.fail_over(&mut database, &a, &b).await;
        if has_later_commit {
            database.commit_additions(4).await;
        } else {
            wait_for_background_work().await;
            assert!(trim_log(&cluster, &a).await, "has_claim: {has_claim}");
        }
        cluster.verify_after_crash(&b, &mut database).await;
    }
}
