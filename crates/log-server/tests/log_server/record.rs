//! The record in object storage names the running process.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_log_protocol::LogServerRecord;
use pagestore_log_server::SimulatedJournalDisk;
use tokio::time::sleep;

use crate::fixture::*;

const RECORD_KEY: &str = "log-servers/log-server";

async fn assert_record_is_current(fixture: &Fixture) {
    let member = fixture.server.as_ref().unwrap().get_member();
    let record = LogServerRecord::read_from(&fixture.store.connect(), &member.id).await.unwrap();
    assert_eq!(record.map(|record| record.member).as_ref(), Some(member));
}

#[tokio::test(start_paused = true)]
async fn delayed_write_does_not_replace_the_record_of_a_later_process() {
    let mut fixture = Fixture::start().await;
    let filter = RequestFilter::new(RequestKind::Put, RECORD_KEY).with_max_match_count(1);
    let stall = fixture.store.intercept_requests(filter, Interception::StallThenApply);
    fixture.append_batches(0..1).await;
    sleep(Duration::from_secs(3)).await;
    fixture.restart_on(SimulatedJournalDisk::default()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    drop(stall);
    sleep(Duration::from_millis(1)).await;
    assert_record_is_current(&fixture).await;
}

#[tokio::test(start_paused = true)]
async fn idle_log_server_writes_its_record_only_if_that_is_lost() {
    let fixture = Fixture::start().await;
    sleep(Duration::from_secs(10)).await;
    fixture.store.take_requests();
    sleep(Duration::from_secs(60)).await;
    assert!(fixture.store.take_requests().iter().all(|request| request.kind != RequestKind::Put));
    fixture.store.remove_object(RECORD_KEY);
    sleep(Duration::from_secs(6)).await;
    assert_record_is_current(&fixture).await;
}
