//! Exhaustive checks of the replicated log. Each scenario must pass as it is, and fail with each of
//! its mutations.

use pagestore_protocol_model::replication::{Bounds, Mutation, Mutation::*, ReplicationModel};

fn check_scenario(bounds: Bounds, mutations: &[Mutation]) {
    let thread_count = if mutations.is_empty() { 8 } else { 2 };
    let report = ReplicationModel { bounds, mutation: None }.check(thread_count);
    println!("{} states with {bounds:?}", report.unique_state_count);
    assert_eq!(report.counterexample, None);
    assert_eq!(report.unreached_situations, [""; 0]);
    for &mutation in mutations {
        let report = ReplicationModel { bounds, mutation: Some(mutation) }.check(thread_count);
        let (property, actions) =
            report.counterexample.unwrap_or_else(|| panic!("{mutation:?} was not detected"));
        println!("{mutation:?} violates \"{property}\" in {} steps", actions.len());
    }
}

fn get_base_bounds() -> Bounds {
    Bounds { segment_count: 1, sealer_count: 1, ..Bounds::default() }
}

#[test]
fn two_sealers_race_the_owner() {
    check_scenario(
        Bounds { sealer_count: 2, ..get_base_bounds() },
        &[
            AcknowledgeBeforeSync,
            AcknowledgeAfterFence,
            ReadWithoutFence,
            ForgetFenceOfUnknownLog,
            ForgetFenceAfterSeal,
            DeleteWhileSealing,
            ShareTailName,
            ReplaceSealedHeader,
            ReplayBeforeSealed,
            DeleteTailBeforeSealed,
        ],
    );
}

#[test]
fn all_members_restart_and_one_disk_is_old() {
    check_scenario(
        Bounds { restart_count: 3, old_disk_count: 1, ..get_base_bounds() },
        &[
            ReuseIncarnation,
            ConfirmForEarlierIncarnation,
            TrustRestartedMember,
            CountSilenceAsAnswer,
        ],
    );
}

#[test]
fn two_empty_disks_never_truncate_the_log() {
    let bounds = Bounds { restart_count: 2, empty_disk_count: 2, ..get_base_bounds() };
    check_scenario(bounds, &[AcceptTwoLostDisks, MistakeDamageForTornWrite]);
}

#[test]
fn ensemble_change_races_a_seal() {
    check_scenario(
        Bounds { header_write_count: 1, has_spare: true, ..get_base_bounds() },
        &[
            AcknowledgeWithOldQuorum,
            AcknowledgeWithNewQuorum,
            ConfirmWithOldQuorum,
            ConfirmWithNewQuorum,
            ChangeBeforeCopy,
            AcknowledgeAfterClose,
            TrimToUnstoredHeader,
            SkipUntrimmedSegments,
            DeleteWhileUnnamed,
        ],
    );
}

#[test]
fn log_moves_to_object_storage_and_back() {
    check_scenario(
        Bounds { header_write_count: 2, has_store_fallback: true, ..get_base_bounds() },
        &[
            AcknowledgeWithOldQuorum,
            AcknowledgeWithNewQuorum,
            ConfirmWithOldQuorum,
            ConfirmWithNewQuorum,
            ChangeBeforeCopy,
            AcknowledgeBeforeChangeLands,
            SkipStoreSeal,
            ExtendTailFromStore,
        ],
    );
}

#[test]
fn restarted_member_rejoins_as_a_new_incarnation() {
    let bounds =
        Bounds { header_write_count: 1, restart_count: 1, old_disk_count: 1, ..get_base_bounds() };
    check_scenario(bounds, &[ChangeBeforeCopy]);
}

#[test]
fn lagging_member_skips_trimmed_segments() {
    let bounds = Bounds { segment_count: 2, header_write_count: 1, ..get_base_bounds() };
    check_scenario(bounds, &[TrimToUnstoredHeader]);
}

#[test]
#[ignore = "takes minutes and several GiB"]
fn combined_faults_with_larger_bounds() {
    let bounds = Bounds {
        restart_count: 1,
        old_disk_count: 1,
        has_store_fallback: true,
        ..get_base_bounds()
    };
    check_scenario(Bounds { header_write_count: 2, has_spare: true, ..bounds }, &[]);
    check_scenario(Bounds { header_write_count: 1, segment_count: 2, ..bounds }, &[]);
}
