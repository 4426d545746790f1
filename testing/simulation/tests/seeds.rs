//! The quick set of seeds. The `pagestore-simulation` binary runs larger ranges.

use std::collections::BTreeSet;

use pagestore_simulation::{Profile, run_seed};

/// Without these, a passing run would show little.
const REQUIRED_EVENTS: &[&str] = &[
    "cleanup verified",
    "commit acknowledged",
    "database deleted",
    "evicted_layers",
    "flushes",
    "follower_page_reads",
    "history erased",
    "hold verified",
    "images",
    "markers searched",
    "merges",
    "move",
    "process killed",
    "process terminated",
    "promotions",
    "read expired",
    "read verified",
    "reservation verified",
    "server fenced",
];

fn check_seeds(profile: Profile, seed_count: u64, required_events: &[&str]) {
    let mut events = BTreeSet::new();
    for seed in 0..seed_count {
        let report = run_seed(profile, seed);
        assert_eq!(report.violation, None, "{profile:?} seed {seed}");
        events.extend(
            report.event_counts.iter().filter(|(_, count)| **count > 0).map(|(kind, _)| *kind),
        );
    }
    for kind in required_events {
        assert!(events.contains(kind), "no seed had the event {kind:?}");
    }
}

#[test]
fn promises_hold_under_faults() {
    check_seeds(Profile::Small, 48, REQUIRED_EVENTS);
}

#[test]
fn promises_hold_with_default_settings_and_realistic_databases() {
    check_seeds(
        Profile::Realistic,
        8,
        &["cleanup verified", "database deleted", "flushes", "move", "read verified"],
    );
}

#[test]
fn promises_hold_with_log_servers() {
    check_seeds(Profile::Replicated, 24, &["read verified", "segments on log servers"]);
}

#[test]
fn promises_hold_with_streamed_commits() {
    check_seeds(Profile::Streaming, 32, &["stream acknowledged", "stream refused", "move"]);
}

#[test]
fn promises_hold_with_branches() {
    let events = [
        "branch created",
        "cleanup verified",
        "database renamed",
        "database rewound",
        "database undeleted",
    ];
    check_seeds(Profile::Branching, 32, &events);
}

#[test]
fn a_partitioned_server_serves_no_read_after_a_deletion_or_a_revocation() {
    check_seeds(
        Profile::Partition,
        8,
        &["database deleted", "lease expired", "revoked token refused", "server fenced"],
    );
}

#[test]
fn promises_hold_with_limits() {
    check_seeds(
        Profile::Limits,
        16,
        &["size limit enforced", "limit change", "usage verified", "move"],
    );
}

#[test]
fn promises_hold_while_attachments_are_evicted() {
    let events =
        ["branch created", "cleanup verified", "database deleted", "evicted_attachments", "move"];
    check_seeds(Profile::Eviction, 24, &events);
}

#[test]
fn promises_hold_before_and_during_a_finalization() {
    check_seeds(Profile::Upgrade, 24, &["cleanup verified", "cluster finalized", "move"]);
}

#[test]
fn backups_restore_exact_versions_and_revoked_tokens_stay_refused() {
    let events = [
        "backup deleted",
        "backup interrupted",
        "branch restored",
        "restore interrupted",
        "revoked token refused",
    ];
    check_seeds(Profile::Backups, 16, &events);
}

#[test]
fn writers_continue_through_the_replacement_and_revocation_of_their_prefix_token() {
    let events = ["commit acknowledged", "revoked prefix token refused", "revoked token refused"];
    check_seeds(Profile::Tokens, 24, &events);
}

#[test]
fn damaged_store_gives_the_right_answer_or_an_error_that_names_the_object() {
    check_seeds(Profile::Damage, 48, &["damage reported", "read verified"]);
}

#[test]
fn recovery_keeps_one_history_and_reports_every_loss() {
    let events =
        ["database recovered", "finding: possible loss", "object damaged", "store restored"];
    check_seeds(Profile::Recovery, 64, &events);
}

#[test]
fn seed_reproduces_its_run() {
    let mut digests = BTreeSet::new();
    for seed in 100..116 {
        let report = run_seed(Profile::Small, seed);
        let repetition = std::thread::spawn(move || run_seed(Profile::Small, seed)).join().unwrap();
        assert_eq!(report, repetition, "seed {seed}");
        assert!(digests.insert(report.digest), "seed {seed} repeats the run of another seed");
    }
}
