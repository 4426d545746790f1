//! Servers learn of a finalization at different times.

use pagestore_platform::MemoryDisk;
use pagestore_types::{RetentionCondition, envelope::FormatLevel};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_retention_version_is_stored_if_only_the_previous_owner_knows_of_the_finalization() {
    let mut cluster = Cluster::new(create_manual_config());
    cluster.format_level = FormatLevel::MIN_WRITABLE;
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    a.bucket.raise_format_level(FormatLevel::LATEST);
    let mut database = cluster.create_database(&a).await;
    database.commit_additions(4).await;
    database.move_between(&a, &b).await;
    database.attachment.retention.set_retention(None).await.unwrap();

    cluster.format_level = FormatLevel::LATEST;
    let restarted = cluster.crash_and_restart(&b, false).await;
    database.attach(&restarted).await;
    let check_condition = |current_s, version| {
        RetentionCondition::default().check_change(current_s, version, Some(1))
    };
    let outcome = database.attachment.retention.set_retention_if(Some(1), check_condition).await;
    let error = outcome.expect_err("the delayed call has shortened the retention");
    assert!(error.to_string().contains("needs expected_retention_version"), "{error}");
}
