//! The rules of leases and receipts.

use pagestore_protocol_model::followers::{
    FollowerModel,
    Mutation::{self, *},
    Scenario,
};

fn check_scenario(scenario: Scenario, mutations: &[Mutation]) {
    crate::check_mutations(mutations, |mutation| FollowerModel { scenario, mutation }.check(2));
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
