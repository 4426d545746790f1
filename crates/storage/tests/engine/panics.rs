//! A panic in a task of an attachment costs one attach, and no commit.

use std::time::Duration;

use pagestore_platform::{FailpointAction, FailpointHandle};
use pagestore_storage::StorageConfig;

use crate::support::*;

/// Checks that `server` replaces the attachment without a request, and that the new one works.
async fn expect_new_attachment(server: &Server, database: &mut Database, panic: FailpointHandle) {
    expect_timely(panic.wait_until_reached()).await;
    panic.release();
    wait_for_background_work().await;
    assert!(!database.attachment.is_active());
    database.attachment = server.engine.get_attachment(database.id).unwrap();
    database.verify(&[0, 3]).await;
    database.create_deltas(1).await;
    database.attachment.maintenance.compact().await.unwrap();
    database.verify(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_background_flush_or_compaction_attaches_the_database_again() {
    for failpoint in [
        "flush.before_upload",
        "manifest.before_publish",
        "manifest.after_publish",
        "compaction.before_manifest",
    ] {
        let max_unflushed_age = Duration::from_secs(1);
        let config = StorageConfig { max_unflushed_age, ..create_small_config() };
        let (mut cluster, a, _, mut database) = start_cluster(config).await;
        let panic = a.arm(failpoint, &database, FailpointAction::Panic);
        for _ in 0..10 {
            database.commit_additions(4).await;
            if tokio::time::timeout(max_unflushed_age * 5, panic.wait_until_reached()).await.is_ok()
            {
                break;
            }
        }
        expect_new_attachment(&a, &mut database, panic).await;
        cluster.verify_after_crash(&a, &mut database).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recurring_panic_in_compaction_becomes_rare_and_the_database_serves_meanwhile() {
    let (_cluster, a, _, mut database) = start_cluster(create_small_config()).await;
    let pause = a.pause_at("compaction.before_upload", &database);
    database.create_deltas(6).await;
    let panic = a.arm("compaction.before_manifest", &database, FailpointAction::Panic);
    pause.release();
    tokio::time::sleep(Duration::from_secs(600)).await;
    assert!((8..=12).contains(&panic.get_hit_count()), "{} panics", panic.get_hit_count());
    database.attach(&a).await;
    database.verify(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_requested_flush_attaches_the_database_again() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let panic = a.arm("manifest.before_publish", &database, FailpointAction::Panic);
    assert_retryable(database.attachment.flusher.flush().await);
    expect_new_attachment(&a, &mut database, panic).await;
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_ingest_refuses_the_queued_commits() {
    let (_cluster, a, _, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let panic = a.arm("ingest.before_apply", &database, FailpointAction::Panic);
    let mut tickets = Vec::new();
    for _ in 0..3 {
        let (commit, ticket) = database.submit_next();
        // The commit log stores them all, so the next attachment has them.
        database.history.append_commit(commit);
        tickets.push(ticket.unwrap());
    }
    for ticket in tickets {
        assert_retryable(expect_prompt(ticket).await);
    }
    expect_new_attachment(&a, &mut database, panic).await;
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_the_final_flush_fails_the_release_and_loses_no_commit() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let panic = a.arm("shutdown.before_final_flush", &database, FailpointAction::Panic);
    assert_retryable(expect_timely(a.start_release(&database, &b)).await.unwrap());
    panic.release();
    expect_timely(database.attach(&a)).await;
    cluster.verify_after_crash(&a, &mut database).await;
}
