//! Recovery needs the same memory for a commit of any size.

use std::pin::pin;

use futures::TryStreamExt;
use pagestore_bucket::{Interception, RequestKind};
use pagestore_commit_log::{
    CommitPart, Coverage, EntryReader, LogConfig, LogEntry, LogPayload, RecoveredEntry,
};
use pagestore_types::Lsn;

use crate::fixture::*;

const BATCH_BYTES: u64 = 2 << 20;
const LARGE_COMMIT: [usize; 60] = [1 << 20; 60];

async fn find_sealed_entries(fixture: &Fixture) -> EntryReader {
    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    recovery.seal(log_id).await.unwrap();
    recovery.find_entries(log_id, FIRST, GENERATION, Lsn::ZERO).await.unwrap()
}

fn count_reads(fixture: &Fixture, extension: &str) -> usize {
    let requests = fixture.store.take_requests().into_iter();
    requests.filter(|next| next.kind == RequestKind::Get && next.key.ends_with(extension)).count()
}

/// Consumes `reader` slowly, and checks that it downloads no more in advance than it states.
async fn read_parts_slowly(fixture: &Fixture, reader: EntryReader) -> Vec<CommitPart> {
    let buffer_bytes = reader.estimate_buffer_bytes(BATCH_BYTES) as usize;
    assert!(buffer_bytes < 10 << 20);
    fixture.store.take_requests();
    let mut batches = pin!(reader.read_parts(BATCH_BYTES));
    let (mut parts, mut downloaded_bytes, mut consumed_bytes) = (Vec::new(), 0, 0);
    while let Some(entries) = batches.try_next().await.unwrap() {
        advance_until_idle().await;
        downloaded_bytes += count_reads(fixture, ".pack") << 20;
        assert!(downloaded_bytes <= consumed_bytes + buffer_bytes);
        for entry in entries {
            let RecoveredEntry::CommitPart(part) = entry else { panic!("unexpected {entry:?}") };
            consumed_bytes += part.commit.get_byte_count();
            parts.push(part);
        }
    }
    parts
}

fn assert_parts_form_commit(parts: &[CommitPart], expected: &LogPayload) {
    let LogPayload::Commit { commit, time } = expected else { panic!("expected a commit") };
    for (index, part) in parts.iter().enumerate() {
        assert_eq!((part.is_first, part.is_last), (index == 0, index + 1 == parts.len()));
        assert_eq!((part.commit.lsn, part.time), (commit.lsn, *time));
    }
    assert!(parts.iter().flat_map(|part| &part.commit.batches).eq(&commit.batches));
}

#[tokio::test(start_paused = true)]
async fn large_commit_is_read_in_bounded_parts() {
    let fixture = Fixture::new().await;
    let payload = create_commit(1, &LARGE_COMMIT);
    fixture.append(FIRST, payload.clone()).await.unwrap();
    let own_reader = fixture.log.find_own_entries(FIRST, GENERATION, Lsn::ZERO).await.unwrap();
    assert_parts_form_commit(&read_parts_slowly(&fixture, own_reader).await, &payload);

    fixture.write_commits(FIRST, 2..=2).await;
    let parts = read_parts_slowly(&fixture, find_sealed_entries(&fixture).await).await;
    let (large_parts, small_parts) = parts.split_at(parts.len() - 1);
    assert_parts_form_commit(large_parts, &payload);
    assert_parts_form_commit(small_parts, &create_small_commit(2));
}

#[tokio::test(start_paused = true)]
async fn incomplete_large_commit_is_neither_yielded_nor_downloaded() {
    let fixture = Fixture::new().await;
    fixture.write_commits(FIRST, 1..=1).await;
    let _stall = fixture.intercept_owner_puts("59.pack", Interception::Stall);
    let ticket = fixture.append(FIRST, create_commit(2, &LARGE_COMMIT));
    advance_until_idle().await;
    assert!(!ticket.is_durable());
    let reader = find_sealed_entries(&fixture).await;
    assert!(reader.get_byte_count() > 50 << 20);
    assert_parts_form_commit(&read_parts_slowly(&fixture, reader).await, &create_small_commit(1));
    assert_eq!(count_reads(&fixture, ".pack"), 0);
}

#[tokio::test(start_paused = true)]
async fn packs_of_an_own_reader_are_deleted_only_after_it_ends() {
    let fixture = Fixture::new().await;
    let payload = create_commit(1, &[BULK_BYTES]);
    fixture.append(FIRST, payload.clone()).await.unwrap();
    let reader = fixture.log.find_own_entries(FIRST, GENERATION, Lsn::ZERO).await.unwrap();
    fixture.mark_flushed(FIRST, 1, 0);
    advance_until_idle().await;
    assert_eq!(read_payloads(reader).await.unwrap(), [payload]);
    advance_until_idle().await;
    assert!(fixture.list_keys(".pack").is_empty());
}

#[tokio::test(start_paused = true)]
async fn scan_does_not_keep_a_long_tail_in_memory() {
    let config = LogConfig {
        max_inline_bytes_per_s: u64::MAX,
        max_tail_bytes: u64::MAX,
        ..LogConfig::default()
    };
    let fixture = Fixture::with_config(config, 0).await;
    let _stall = fixture.intercept_owner_puts(".pack", Interception::Stall);
    let payloads: Vec<_> = (1..=200).map(|lsn| create_commit(lsn, &[500 << 10])).collect();
    for payload in &payloads {
        fixture.append(FIRST, payload.clone()).await.unwrap();
    }
    let reader = find_sealed_entries(&fixture).await;
    fixture.store.take_requests();
    assert_eq!(read_payloads(reader).await.unwrap(), payloads);
    let cached_segment_count = payloads.len() - count_reads(&fixture, ".segment");
    assert!((1..=(64 << 10) / 500).contains(&cached_segment_count), "{cached_segment_count}");
}

#[tokio::test(start_paused = true)]
async fn final_lsn_of_a_release_stays_until_its_refused_commit_has_left_the_log() {
    let fixture = Fixture::new().await;
    let stall = fixture.intercept_owner_puts(".pack", Interception::Stall);
    let refused_commit = fixture.append(FIRST, create_commit(1, &[BULK_BYTES]));
    let generation = GENERATION.skip_refused_commits();
    let payload = LogPayload::WriterEpoch(create_epoch_start(1));
    let release = fixture.log.append(LogEntry { database_id: FIRST, generation, payload });
    fixture.log.mark_covered(FIRST, generation, Coverage::All);
    release.await.unwrap();
    advance_until_idle().await;
    stall.release();
    refused_commit.await.unwrap();

    let (recovery, log_id) = (fixture.create_recovery(), fixture.log.get_id());
    recovery.seal(log_id).await.unwrap();
    let streams = recovery.list_streams(log_id).await.unwrap();
    assert_eq!(streams, [(FIRST, GENERATION), (FIRST, generation)]);
}
