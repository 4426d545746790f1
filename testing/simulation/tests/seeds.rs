//! The quick set of seeds. The `pagestore-simulation` binary runs larger ranges.

use std::collections::BTreeSet;

use pagestore_simulation::run_seed;

/// Without these, a passing run would show little.
const REQUIRED_EVENTS: &[&str] = &[
    "commit acknowledged",
    "database deleted",
    "evicted_layers",
    "flushes",
    "images",
    "merges",
    "move",
    "process killed",
    "process terminated",
    "read expired",
    "read verified",
    "server fenced",
];

#[test]
fn promises_hold_under_faults() {
    let mut events = BTreeSet::new();
    for seed in 0..48 {
        let report = run_seed(seed);
        assert_eq!(report.violation, None, "seed {seed}");
        events.extend(
            report.event_counts.iter().filter(|(_, count)| **count > 0).map(|(kind, _)| *kind),
        );
    }
    for kind in REQUIRED_EVENTS {
        assert!(events.contains(kind), "no seed had the event {kind:?}");
    }
}

#[test]
fn seed_reproduces_its_run() {
    let mut digests = BTreeSet::new();
    for seed in 100..116 {
        let report = run_seed(seed);
        let repetition = std::thread::spawn(move || run_seed(seed)).join().unwrap();
        assert_eq!(report, repetition, "seed {seed}");
        assert!(digests.insert(report.digest), "seed {seed} repeats the run of another seed");
    }
}
