//! Removes or replaces two objects, or groups of objects, at a time from a cluster with a database in every state.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use pagestore_manifest::{get_layer_prefix, get_manifest_key};
use pagestore_recovery::Outcome;
use pagestore_types::{Commit, ErrorCode, Lsn, WriterToken};

use super::{Objects, Snapshot, mixed_cluster::*, run_paused};
use crate::harness::{Cluster, get_error_code};

/// Covers the first audit of the controller, and the purges that it schedules.
const AUDIT_DURATION: Duration = Duration::from_secs(45);

/// Returns the sets of keys that are removed together.
fn list_key_groups(intact: &MixedCluster) -> Vec<Vec<String>> {
    let select_keys = |is_selected: &dyn Fn(&str) -> bool| {
        Vec::from_iter(intact.snapshot.objects.keys().filter(|key| is_selected(key)).cloned())
    };
    let mut keys = select_keys(&|key| {
        key.ends_with("/manifest")
            || key.ends_with("/header")
            || ["cluster", "catalog/head"].contains(&key)
    });
    // The loss of the last segment is undetectable.
    keys.extend(select_keys(&|key| key.ends_with(".segment")).into_iter().nth_back(3));
    let mut groups = vec![select_keys(&|key| key.starts_with("catalog"))];
    for (name, &(id, _)) in &intact.databases {
        let prefix = get_layer_prefix(id);
        let mut group = select_keys(&|key| key.starts_with(&prefix) && key.ends_with(".manifest"));
        group.push(get_manifest_key(id));
        groups.push(group);
        if *name == "parent" {
            keys.extend(
                select_keys(&|key| key.starts_with(&prefix) && key.ends_with(".delta")).pop(),
            );
        }
    }
    groups.extend(keys.into_iter().map(|key| vec![key]));
    groups
}

/// Removes `keys`, except those that `replacements` has.
fn check_damage(
    intact: &MixedCluster,
    keys: &BTreeSet<&String>,
    replacements: &Objects,
) -> Result<(), String> {
    let mut damaged = intact.clone();
    damaged.snapshot.objects.retain(|key, _| !keys.contains(key));
    damaged.snapshot.objects.extend(replacements.clone());
    let mut findings =
        run_paused(damaged.snapshot.run_recovery(false)).map_err(|error| error.to_string())?;
    // The second run trusts what the first has written.
    findings.extend(run_paused(damaged.snapshot.run_recovery(false)).unwrap());
    let versions = run_paused(damaged.read_versions(AUDIT_DURATION));
    damaged.check_versions(&versions, &findings)?;

    let original_objects: Objects = (intact.snapshot.objects.clone().into_iter())
        .filter(|(key, _)| key.starts_with("databases/") && keys.contains(key))
        .filter(|(key, _)| damaged.snapshot.objects.get(key) == replacements.get(key))
        .collect();
    if findings.iter().any(|finding| finding.outcome == Outcome::NotRecovered) {
        damaged.snapshot.objects.extend(original_objects);
        findings.retain(|finding| finding.outcome != Outcome::NotRecovered);
        findings.extend(run_paused(damaged.snapshot.run_recovery(false)).unwrap());
        findings.retain(|finding| finding.outcome != Outcome::NotRecovered);
    }
    let versions = run_paused(damaged.read_versions(Duration::ZERO));
    damaged.check_versions(&versions, &findings).map_err(|error| format!("in the end, {error}"))
}

/// Checks every `step`th pair from `first_index`, so that several tests share the work.
fn sweep_pairs(first_index: usize, step: usize) {
    let intact = run_paused(MixedCluster::create());
    assert_eq!(run_paused(intact.clone().snapshot.run_recovery(false)).unwrap(), []);
    let groups = list_key_groups(&intact);
    let pairs = (0..groups.len()).flat_map(|first| (0..=first).map(move |second| (first, second)));
    let mut failures = Vec::new();
    for (first, second) in pairs.skip(first_index).step_by(step) {
        let keys = BTreeSet::from_iter(groups[first].iter().chain(&groups[second]));
        println!("case: {keys:?}");
        failures.extend(
            check_damage(&intact, &keys, &Objects::new())
                .err()
                .map(|error| format!("{keys:?}: {error}")),
        );
    }
    assert!(failures.is_empty(), "{:?}\n{}", intact.databases, failures.join("\n"));
}

#[test]
fn recovery_from_two_losses_reports_them_and_deletes_nothing_else_for_even_pairs() {
    sweep_pairs(0, 2);
}

#[test]
fn recovery_from_two_losses_reports_them_and_deletes_nothing_else_for_odd_pairs() {
    sweep_pairs(1, 2);
}

/// Replaces each object that `replace` returns content for, alone and together with each removal that
/// concerns the same database or the whole cluster.
fn sweep_replacements(replace: impl Fn(&MixedCluster, &String) -> Option<Bytes>) {
    let intact = run_paused(MixedCluster::create());
    let (groups, mut failures, mut case_count) = (list_key_groups(&intact), Vec::new(), 0);
    for key in intact.snapshot.objects.keys() {
        let Some(content) = replace(&intact, key) else { continue };
        let replacements = Objects::from([(key.clone(), content)]);
        let is_related = |group: &&Vec<String>| {
            !group[0].starts_with("databases/")
                || group[0].split('/').nth(1) == key.split('/').nth(1)
        };
        for group in groups.iter().filter(is_related).chain([&Vec::new()]) {
            let keys = BTreeSet::from_iter(group.iter().chain([key]));
            println!("case: {key} replaced, {group:?} removed");
            let error = check_damage(&intact, &keys, &replacements).err();
            failures.extend(error.map(|error| format!("{key} replaced, {group:?}: {error}")));
            case_count += 1;
        }
    }
    assert!(
        case_count > 20 && failures.is_empty(),
        "{:?}\n{}",
        intact.databases,
        failures.join("\n")
    );
}

#[test]
fn recovery_from_an_older_manifest_or_head_and_a_loss_reports_them_and_deletes_nothing_else() {
    sweep_replacements(|intact, key| {
        let content = intact.older_objects.get(key)?;
        let is_selected = key.ends_with("/manifest") || key == "catalog/head";
        (is_selected && *content != intact.snapshot.objects[key]).then(|| content.clone())
    });
}

#[test]
fn recovery_from_a_truncated_manifest_or_copy_and_a_loss_reports_them_and_deletes_nothing_else() {
    sweep_replacements(|intact, key| {
        key.ends_with("manifest").then(|| intact.snapshot.objects[key].slice(..20))
    });
}

#[test]
fn a_purge_without_a_manifest_keeps_the_layers_of_a_branch_without_one() {
    let intact = run_paused(MixedCluster::create());
    let [parent_id, branch_id] = ["parent", "branch"].map(|name| intact.databases[name].0);
    for suffix in ["/manifest", "manifest"] {
        let mut damaged = intact.clone();
        let is_removed = |key: &str, id: String| key.contains(&id) && key.ends_with(suffix);
        damaged.snapshot.objects.retain(|key, _| {
            !is_removed(key, parent_id.to_string()) && !is_removed(key, branch_id.to_string())
        });
        run_paused(async {
            let mut cluster = damaged.snapshot.create_cluster();
            damaged.snapshot.start_nodes(&mut cluster).await.unwrap();
            // Its result may be an error, because it cannot name the remaining branches.
            _ = cluster.client.purge_database(parent_id).await;
            assert!(cluster.get_manifest(parent_id).await.is_purged());
            tokio::time::sleep(AUDIT_DURATION).await;
            damaged.snapshot.capture_state(&cluster);
        });
        let key = get_manifest_key(branch_id);
        damaged.snapshot.objects.insert(key.clone(), intact.snapshot.objects[&key].clone());
        damaged.snapshot.disks = Default::default();
        let versions = run_paused(damaged.read_versions(Duration::ZERO));
        assert_eq!(versions["branch"], Ok(intact.databases["branch"].1), "{suffix}");
    }
}

#[test]
fn a_damaged_log_keeps_the_commits_of_a_database_whose_manifest_is_lost() {
    let intact = run_paused(MixedCluster::create());
    let (id, last_lsn) = intact.databases["parent"];
    // It has the last commit of `importing`, or an epoch of it or of `restored`.
    let mut segment_keys = intact.snapshot.objects.keys().filter(|key| key.ends_with(".segment"));
    let segment_key = segment_keys.nth_back(2).unwrap();
    let removed_keys =
        [segment_key, &segment_key.replace(".segment", ".copy"), &get_manifest_key(id)];
    let mut damaged = intact.clone();
    damaged.snapshot.objects.retain(|key, _| !removed_keys.contains(&key));
    let findings = run_paused(damaged.snapshot.run_recovery(false)).unwrap();
    assert!(
        findings.iter().all(|finding| finding.outcome == Outcome::PossibleLoss),
        "{findings:?}"
    );
    assert_eq!(run_paused(damaged.read_versions(Duration::ZERO))["parent"], Ok(last_lsn));
}

#[tokio::test(start_paused = true)]
async fn a_writer_stays_fenced_if_the_log_with_the_later_epoch_is_lost() {
    let cluster = Cluster::start(1).await;
    let counter = cluster.create_counter("orders", 0).await;
    let epoch = counter.database.get_status().await.unwrap().writer_epoch;
    counter.database.flush().await.unwrap();
    counter.database.open_epoch(WriterToken(2)).await.unwrap();
    let mut snapshot = Snapshot::default();
    snapshot.capture_state(&cluster);
    snapshot.objects.retain(|key, _| !key.starts_with("logs/"));
    snapshot.run_recovery(false).await.unwrap();

    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let database = cluster.client.open_database(counter.id).await.unwrap();
    let commit = Commit { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 1, batches: Vec::new() };
    assert_eq!(get_error_code(database.commit(epoch, commit).await), Some(ErrorCode::WriterFenced));
    add_flushed_commit(&database).await;
    assert_eq!(read_version(&cluster, counter.id).await, Ok(2));
}
