//! Damages each stored object and cached file of a stopped cluster in each way, one at a time.
//!
//! The restarted cluster must give the right answer or an error that names the damage, and must
//! delete nothing that it needs once the object is back. A recovery must report every loss.

mod branches;
mod catalog_records;
mod concurrency;
mod inherited_logs;
mod large_database;
mod manifest_copies;
mod markers;
mod mixed_cluster;
mod older_copies;
mod pairs;
mod partitions;
mod refused_commits;
mod segment_copies;
pub mod settings;
pub mod snapshot;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use pagestore_platform::Disk;
use pagestore_protocol::Access;
use pagestore_recovery::Outcome;
use pagestore_types::{ApiError, ErrorCode, Lsn, envelope::FormatLevel};
use snapshot::*;

/// Longer than the delays of the background deletions.
const CLEANUP_DURATION: Duration = Duration::from_secs(150);
const OBJECT_KINDS: [&str; 14] = [
    "cluster",
    "catalog/head",
    "catalog/chunks/",
    "catalog-backup/heads/",
    "catalog-backup/chunks/",
    "/manifest",
    ".manifest",
    ".list",
    ".delta",
    ".image",
    "/header",
    ".segment",
    ".pack",
    ".checkpoint",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Damage {
    Removed,
    Emptied,
    Truncated,
    FlippedBit,
    OlderVersion,
    /// Replaced by an object of the same kind in the same directory.
    Sibling,
    /// Replaced by an object of the same kind of another database or log.
    Foreign,
}

/// Each run has its own runtime, so that no task outlives its cluster.
pub fn run_paused<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

fn get_kind(key: &str) -> Option<&'static str> {
    OBJECT_KINDS.into_iter().find(|kind| key.contains(kind))
}

fn get_directory(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(directory, _)| directory)
}

fn list_damages(key: &str, objects: &Objects, history: &[Objects]) -> Vec<(Damage, Option<Bytes>)> {
    let content = &objects[key];
    let mut flipped = content.to_vec();
    flipped[content.len() / 2] ^= 1;
    let mut damages = vec![
        (Damage::Removed, None),
        (Damage::Emptied, Some(Bytes::new())),
        (Damage::Truncated, Some(content.slice(..content.len() / 2))),
        (Damage::FlippedBit, Some(flipped.into())),
    ];
    let older: BTreeSet<_> = history.iter().filter_map(|objects| objects.get(key)).collect();
    let older = older.into_iter().filter(|older| *older != content);
    damages.extend(older.map(|older| (Damage::OlderVersion, Some(older.clone()))));
    for damage in [Damage::Sibling, Damage::Foreign] {
        let candidates = objects.iter().filter(|(other_key, other)| {
            get_kind(other_key) == get_kind(key)
                && (get_directory(other_key) == get_directory(key)) == (damage == Damage::Sibling)
                && *other != content
        });
        // An equal size makes the replacement hardest to detect.
        let closest = candidates.min_by_key(|(_, other)| other.len().abs_diff(content.len()));
        damages.extend(closest.map(|(_, other)| (damage, Some(other.clone()))));
    }
    damages
}

/// Returns whether the result is a state that an earlier crash could have left, as
/// `docs/operations/recovery.md` lists them. The answers must then be right for an earlier LSN.
fn is_undetectable(key: &str, damage: Damage, objects: &Objects) -> bool {
    let is_later_segment = |other: &String| {
        get_directory(other) == get_directory(key) && other.ends_with(".segment") && **other > *key
    };
    damage == Damage::Removed && key.ends_with(".segment") && !objects.keys().any(is_later_segment)
}

fn check_all_right(answers: Result<Answers, String>, context: &str) -> Result<(), String> {
    let is_right = answers == Ok(vec![Ok(LAST_LSN); DATABASE_NAMES.len()]);
    if is_right { Ok(()) } else { Err(format!("{context}: {answers:?}")) }
}

struct Case<'a> {
    key: &'a str,
    original: &'a Bytes,
    damaged: Snapshot,
    is_undetectable: bool,
}

impl Case<'_> {
    fn check_restart(&self) -> Result<(), String> {
        let mut snapshot = self.damaged.clone();
        let result = run_paused(snapshot.run_cluster_for(CLEANUP_DURATION));
        let has_error = result.as_ref().is_ok_and(|answers| answers.iter().any(Result::is_err));
        match result {
            Err(error) if error.contains(self.key.split('/').next().unwrap()) => {}
            Err(error) => return Err(format!("the start-up error is unclear: {error}")),
            Ok(answers) => {
                let is_acceptable = |answer: &Result<u64, ApiError>| match answer {
                    Ok(lsn) => *lsn == LAST_LSN || self.is_undetectable,
                    Err(error) => error.code == ErrorCode::DataCorrupt,
                };
                if !answers.iter().all(is_acceptable) {
                    return Err(format!("after a restart: {answers:?}"));
                }
            }
        }
        if self.is_undetectable {
            return Ok(());
        }
        if has_error || snapshot.objects.get(self.key) == self.damaged.objects.get(self.key) {
            snapshot.objects.insert(self.key.to_owned(), self.original.clone());
        }
        check_all_right(run_paused(snapshot.run_cluster()), "after the object is restored")
    }

    fn check_recovery(&self) -> Result<(), String> {
        let mut snapshot = self.damaged.clone();
        let predicted =
            run_paused(snapshot.run_recovery(true)).map_err(|error| error.to_string())?;
        assert!(snapshot.objects == self.damaged.objects, "the dry run has changed an object");
        let findings = run_paused(snapshot.run_recovery(false)).unwrap();
        assert_eq!(findings, predicted);
        let answers = run_paused(snapshot.run_cluster())?;
        let is_layer = matches!(get_kind(self.key), Some(".delta" | ".image"));
        let is_log = self.key.starts_with("logs/");
        for (name, answer) in DATABASE_NAMES.into_iter().zip(&answers) {
            let reported_lsn = (findings.iter())
                .filter(|finding| finding.outcome == Outcome::PossibleLoss)
                .find(|finding| finding.database_name.as_ref().is_some_and(|n| n.as_str() == name))
                .and_then(|finding| finding.recovered_lsn);
            let is_expected = match (answer, reported_lsn) {
                (Ok(lsn), Some(reported)) => {
                    *lsn == reported.0 && *lsn >= if is_log { FLUSHED_LSN } else { LAST_LSN }
                }
                (Ok(lsn), None) => *lsn == LAST_LSN || self.is_undetectable,
                (Err(error), _) => is_layer && error.code == ErrorCode::DataCorrupt,
            };
            if !is_expected {
                return Err(format!("after a recovery, {name} has {answer:?}; {findings:?}"));
            }
        }
        Ok(())
    }
}

fn sweep_objects(kinds: &[&str]) {
    let mut failures = Vec::new();
    for level in [FormatLevel::V1, FormatLevel::LATEST] {
        let (intact, history) = run_paused(Snapshot::create(level));
        for &kind in kinds {
            let objects: Vec<_> =
                intact.objects.iter().filter(|(key, _)| get_kind(key) == Some(kind)).collect();
            assert!(!objects.is_empty(), "no {kind} among {:#?}", intact.objects.keys());
            for (key, original) in objects {
                for (damage, content) in list_damages(key, &intact.objects, &history) {
                    println!("case: {level:?}, {key}, {damage:?}");
                    let mut damaged = intact.clone();
                    damaged.objects.remove(key);
                    damaged.objects.extend(content.map(|content| (key.clone(), content)));
                    let is_undetectable = is_undetectable(key, damage, &intact.objects);
                    let case = Case { key, original, damaged, is_undetectable };
                    let errors = [case.check_restart().err(), case.check_recovery().err()];
                    let describe = |error| format!("{level:?}, {key}, {damage:?}: {error}");
                    failures.extend(errors.into_iter().flatten().map(describe));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn damaged_marker_or_catalog_gives_the_right_answer_or_a_clear_error() {
    sweep_objects(&OBJECT_KINDS[..5]);
}

#[test]
fn damaged_manifest_or_layer_list_gives_the_right_answer_or_a_clear_error() {
    sweep_objects(&["/manifest", ".manifest", ".list"]);
}

#[test]
fn damaged_layer_gives_the_right_answer_or_a_clear_error() {
    sweep_objects(&[".delta", ".image"]);
}

#[test]
fn damaged_log_gives_the_right_answer_or_a_clear_error() {
    sweep_objects(&["/header", ".segment", ".pack", ".checkpoint"]);
}

#[test]
fn damaged_cache_file_gives_the_right_answer() {
    for level in [FormatLevel::V1, FormatLevel::LATEST] {
        let (intact, _) = run_paused(Snapshot::create(level));
        for (disk_index, disk) in intact.disks.iter().enumerate() {
            let mut files = BTreeMap::new();
            for (path, byte_count) in disk.list_files() {
                let file = run_paused(disk.open_file(&path, Box::new(()))).unwrap();
                let content = run_paused(file.read_range(0, byte_count as usize, Box::new(())));
                files.insert(path.display().to_string(), content.unwrap());
            }
            assert!(!files.is_empty());
            for path in files.keys() {
                for (damage, content) in list_damages(path, &files, &[]) {
                    let context = format!("case: {level:?}, {path}, {damage:?}");
                    println!("{context}");
                    let mut damaged = intact.clone();
                    damaged.copy_disks();
                    let disk = &damaged.disks[disk_index];
                    run_paused(disk.remove_file(path.as_ref(), Box::new(()))).unwrap();
                    if let Some(content) = content {
                        run_paused(disk.write_file(path.as_ref(), vec![content], Box::new(())))
                            .unwrap();
                    }
                    check_all_right(run_paused(damaged.run_cluster()), &context).unwrap();
                }
            }
        }
    }
}

#[test]
fn recovery_of_an_intact_cluster_finds_nothing() {
    let (mut snapshot, _) = run_paused(Snapshot::create(FormatLevel::LATEST));
    assert_eq!(run_paused(snapshot.run_recovery(false)).unwrap(), []);
    check_all_right(run_paused(snapshot.run_cluster()), "after a recovery").unwrap();
}

#[test]
fn a_database_without_any_object_is_not_rebuilt_as_empty_but_can_be_deleted() {
    let (mut snapshot, _) = run_paused(Snapshot::create(FormatLevel::LATEST));
    snapshot.objects.retain(|key, _| !key.starts_with("databases/"));
    let findings = run_paused(snapshot.run_recovery(false)).unwrap();
    assert!(findings.iter().map(|finding| finding.outcome).eq([Outcome::NotRecovered; 4]));
    assert!(!snapshot.objects.keys().any(|key| key.starts_with("databases/")));
    run_paused(async {
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        for name in DATABASE_NAMES {
            cluster.client.purge_database(crate::harness::parse_name(name)).await.unwrap();
        }
    });
}

#[test]
fn recovery_without_any_log_keeps_everything_that_was_flushed() {
    let (mut snapshot, _) = run_paused(Snapshot::create(FormatLevel::LATEST));
    snapshot.objects.retain(|key, _| !key.starts_with("logs/"));
    let findings = run_paused(snapshot.run_recovery(false)).unwrap();
    let names = findings.iter().filter_map(|finding| finding.database_name.as_ref());
    let names: BTreeSet<_> = names.map(|name| name.as_str()).collect();
    assert_eq!(names, ["crashed-a", "crashed-b"].into());
    assert_eq!(run_paused(snapshot.run_recovery(false)).unwrap(), []);
    let expected = [FLUSHED_LSN, FLUSHED_LSN, LAST_LSN, LAST_LSN].map(Ok);
    assert_eq!(run_paused(snapshot.run_cluster()).unwrap(), expected);
}

#[test]
fn recovery_without_any_log_keeps_an_unlisted_flush_only_if_it_is_provably_complete() {
    for (level, moved_count, expected_lsn) in [(FormatLevel::V1, 4, 2), (FormatLevel::LATEST, 0, 3)]
    {
        let (mut snapshot, history) = run_paused(Snapshot::create(level));
        // The manifests are those of LSN 2, and the deltas of LSN 3 have been uploaded.
        snapshot.objects = history[3].clone();
        snapshot
            .objects
            .extend(history[4].clone().into_iter().filter(|(key, _)| key.ends_with(".delta")));
        snapshot.objects.retain(|key, _| !key.starts_with("logs/"));
        let predicted = run_paused(snapshot.run_recovery(true)).unwrap();
        assert_eq!(run_paused(snapshot.run_recovery(false)).unwrap(), predicted);
        let is_moved = |key: &&String| key.starts_with("replaced/") && key.ends_with(".delta");
        assert_eq!(snapshot.objects.keys().filter(is_moved).count(), moved_count);
        assert_eq!(run_paused(snapshot.run_cluster()).unwrap(), [expected_lsn; 4].map(Ok));
    }
}

#[test]
fn recovery_without_a_head_or_a_backup_takes_the_names_from_the_chunks() {
    for level in [FormatLevel::V1, FormatLevel::LATEST] {
        let (mut snapshot, _) = run_paused(Snapshot::create(level));
        snapshot
            .objects
            .retain(|key, _| key != "catalog/head" && !key.starts_with("catalog-backup/"));
        let findings = run_paused(snapshot.run_recovery(false)).unwrap();
        let new_names: Vec<_> =
            findings.into_iter().filter_map(|finding| finding.database_name).collect();
        assert_eq!(new_names.len(), 2);
        run_paused(async {
            let mut cluster = snapshot.create_cluster();
            snapshot.start_nodes(&mut cluster).await.unwrap();
            let mut values = BTreeSet::new();
            for name in
                DATABASE_NAMES[..2].iter().map(|name| name.parse().unwrap()).chain(new_names)
            {
                let database = cluster.client.open_database(name).await.unwrap();
                values.insert(database.read_page(0, Lsn(LAST_LSN)).await.unwrap()[0]);
            }
            assert_eq!(values, [1, 2, 3, 4].map(|factor| factor * LAST_LSN as u8).into());
        });
    }
}

#[test]
fn recovery_without_a_manifest_or_a_log_accepts_only_a_provably_complete_flush() {
    for (level, page_count, expected) in [
        (FormatLevel::LATEST, 16, Outcome::NotRecovered),
        (FormatLevel::V1, 16, Outcome::NotRecovered),
        (FormatLevel::LATEST, 2, Outcome::PossibleLoss),
    ] {
        let mut snapshot = run_paused(Snapshot::create_with_one_flush(level, page_count));
        let deltas = snapshot.objects.iter().filter(|(key, _)| key.ends_with(".delta"));
        // The first file is full, and has the commit table.
        let first_key = deltas.max_by_key(|(_, content)| content.len()).unwrap().0.clone();
        snapshot.objects.retain(|key, _| {
            *key == first_key || !(key.starts_with("logs/") || key.starts_with("databases/"))
        });
        let findings = run_paused(snapshot.run_recovery(false)).unwrap();
        let outcomes: Vec<_> = findings.iter().map(|finding| finding.outcome).collect();
        // The second finding is the log, which no usable manifest needs.
        let expected_outcomes = [expected, Outcome::Repaired];
        assert_eq!(outcomes, expected_outcomes, "{level:?}, page_count {page_count}: {findings:?}");
        // The second run finds the salvaged log intact, and must still refuse.
        let remaining_count = usize::from(expected == Outcome::NotRecovered);
        assert_eq!(run_paused(snapshot.run_recovery(false)).unwrap(), findings[..remaining_count]);
        let has_cause = findings[0].detail.contains("first of several files");
        assert_eq!(has_cause, expected == Outcome::NotRecovered, "{findings:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_does_not_list_a_deleted_database_whose_tombstone_is_overwritten() {
    let cluster = crate::harness::Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.call_server(0, id, pagestore_protocol::control::ServerRequest::Flush).await.unwrap();
    let key = pagestore_manifest::get_manifest_key(id);
    let older_content = cluster.store.get_object(&key).unwrap();
    cluster.client.purge_database(id).await.unwrap();
    cluster.wait_until_settled().await;
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.insert(key, older_content);
    let findings = snapshot.run_recovery(false).await.unwrap();
    let outcomes: Vec<_> = findings.iter().map(|finding| finding.outcome).collect();
    assert_eq!(outcomes, [Outcome::NotRecovered], "{findings:?}");
    assert_eq!(findings[0].database_name, None);
}

#[test]
fn recovery_keeps_a_token_revocation_that_only_the_catalog_or_the_manifest_has() {
    for lost_key_part in ["catalog", "manifest"] {
        let (mut snapshot, ttl) = (Snapshot::default(), Duration::from_secs(3600));
        let (id, revoked_token) = run_paused(async {
            let mut cluster = snapshot.create_cluster();
            snapshot.start_nodes(&mut cluster).await.unwrap();
            let counter = cluster.create_counter("orders", 0).await;
            counter.database.flush().await.unwrap();
            let issued = cluster.client.issue_token(counter.id, Access::Read, ttl).await.unwrap();
            cluster.client.revoke_tokens(counter.id).await.unwrap();
            snapshot.capture_state(&cluster);
            (counter.id, issued.token)
        });
        snapshot.objects.retain(|key, _| !key.contains(lost_key_part));
        run_paused(snapshot.run_recovery(false)).unwrap();
        run_paused(async {
            let mut cluster = snapshot.create_cluster();
            snapshot.start_nodes(&mut cluster).await.unwrap();
            let info = cluster.client.get_database(id).await.unwrap();
            let new_token = cluster.client.issue_token(id, Access::Read, ttl).await.unwrap().token;
            for (token, expected) in
                [(new_token, None), (revoked_token, Some(ErrorCode::Unauthenticated))]
            {
                let client = crate::harness::create_client(&cluster.network, token.expose());
                let result = client.open_database_from_info(info.clone()).get_status().await;
                assert_eq!(result.err().map(|error| error.code), expected, "{lost_key_part}");
            }
        });
    }
}
