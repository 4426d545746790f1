//! The rules of leases and receipts.

use pagestore_protocol_model::followers::{
    FollowerModel,
    Mutation::{self, *},
    Scenario,
};

fn check_scenario(scenario: Scenario, mutations: &[Mutation]) {
    let check_model = |mutation| FollowerModel { scenario, mutation }.check(2);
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

#[test]
fn a_follower_serves_only_durable_commits() {
    let mutations = [
        ServeUnconfirmedCommit,
        AcceptReceiptOfOtherGeneration,
        KeepUnconfirmedCommit,
        AcceptMessageOfReplacedFeed,
    ];
    check_scenario(Scenario::Commits, &mutations);
}

#[test]
fn a_follower_serves_nothing_after_a_revocation() {
    let mutations = [
        GrantWithoutConfirmation,
        CountLeaseFromGrant,
        RenewLeaseAfterRelease,
        ReturnWithoutAcknowledgement,
        IgnoreLeasesAfterFailover,
        IgnoreLeasesAfterRelease,
    ];
    check_scenario(Scenario::Leases, &mutations);
}
