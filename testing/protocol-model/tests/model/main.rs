//! Exhaustive checks of the protocol models.

mod check;
mod direct_seal;
mod followers;
mod replication;
mod segment_copies;
mod standby;
mod volume_lease;

use std::fmt::Debug;

use pagestore_protocol_model::CheckReport;

/// `check_model` must find no violation without a mutation, and one with each of `mutations`.
fn check_mutations<M: Copy + Debug, A: Debug + PartialEq>(
    mutations: &[M],
    check_model: impl Fn(Option<M>) -> CheckReport<A>,
) {
    let report = check_model(None);
    println!("{} states", report.unique_state_count);
    assert_eq!((report.counterexample, report.unreached_situations), (None, Vec::new()));
    for &mutation in mutations {
        let (property, actions) = check_model(Some(mutation))
            .counterexample
            .unwrap_or_else(|| panic!("{mutation:?} was not detected"));
        println!("{mutation:?} violates \"{property}\" in {} steps", actions.len());
    }
}
