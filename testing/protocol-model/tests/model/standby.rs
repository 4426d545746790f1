//! The rules of a takeover by a standby.

use pagestore_protocol_model::{
    direct_seal::{self, DirectSealModel},
    standby::{
        Bounds,
        Mutation::{self, *},
        StandbyModel,
    },
};

fn check_scenario(bounds: Bounds, mutations: &[Mutation]) {
    crate::check_mutations(mutations, |mutation| {
        StandbyModel { bounds, mutation, seal: None }.check(2)
    });
}

#[test]
fn a_promotion_has_exactly_the_entries_of_the_sealed_log() {
    let bounds = Bounds {
        commit_count: 2,
        epoch_count: 1,
        trim_count: 1,
        flush_count: 1,
        ..Bounds::default()
    };
    let mutations = [
        PromoteUnnamedFollower,
        PromoteBeforeSeal,
        SkipCommitsInTail,
        SkipEpochsInTail,
        KeepFedEntryAboveEnd,
        PromoteAfterTrimmedGap,
        CoverStandbyStream,
    ];
    check_scenario(bounds, &mutations);
}

#[test]
fn an_attach_races_a_promotion() {
    let bounds = Bounds { commit_count: 2, attach_count: 2, abandon_count: 1, ..Bounds::default() };
    let mutations = [
        AcceptFeedAfterSeal,
        KeepFollowerAfterAttach,
        AttachIgnoresStandbyLog,
        AttachOmitsStandbyStream,
    ];
    check_scenario(bounds, &mutations);
}

#[test]
fn a_barrier_stops_a_standby_that_lacks_its_manifest() {
    let bounds =
        Bounds { commit_count: 1, operation_count: 2, flush_count: 1, ..Bounds::default() };
    let mutations = [
        IgnoreBarrierInTail,
        IgnoreBarrierInFeed,
        SendCasBeforeBarrierIsDurable,
        ReuseBarrierAfterFlush,
        ReleaseWithoutBarrier,
        DeleteWithoutBarrier,
        StreamWithoutBarrier,
        RevokeWithoutBarrier,
        DeleteIgnoresStandbyLog,
    ];
    check_scenario(bounds, &mutations);
}

#[test]
fn an_owner_replaces_its_standby_or_attaches_again() {
    let bounds = Bounds {
        commit_count: 1,
        standby_change_count: 1,
        attach_count: 1,
        abandon_count: 1,
        ..Bounds::default()
    };
    check_scenario(bounds, &[ReplaceStandbyWithoutBarrier, FeedBeforeCopy, ReattachWithoutBarrier]);
}

#[test]
fn a_former_owner_replaces_layers_after_a_promotion() {
    let bounds = Bounds {
        flush_count: 2,
        branch_count: 1,
        attach_count: 1,
        has_layers: true,
        ..Bounds::default()
    };
    check_scenario(
        bounds,
        &[SweepBeforeFirstWrite, BranchBeforeFirstWrite, ReportMissingLayerWithoutReload],
    );
}

#[test]
fn a_deletion_and_a_revocation_wait_for_the_leases_of_the_owner_and_its_standby() {
    let bounds =
        Bounds { operation_count: 2, attach_count: 2, has_leases: true, ..Bounds::default() };
    let mutations = [
        PromotionOmitsFormerOwner,
        AttachOmitsFormerOwner,
        AttachOmitsStandbyLease,
        DeleteOmitsStandbyLease,
    ];
    check_scenario(bounds, &mutations);
}

fn check_promotion_with_direct_seal(bounds: Bounds) {
    use direct_seal::Mutation::*;
    let seal_bounds = direct_seal::Bounds {
        segment_count: 2,
        sealer_count: 1,
        checkpoint_count: 1,
        may_fall_back: true,
        ..Default::default()
    };
    let mutations = [
        FenceOneMember,
        SelectShortestTail,
        ServeWithoutStore,
        ReadHeaderInsteadOfCas,
        KeepAnswersAfterConflict,
    ];
    crate::check_mutations(&mutations, |mutation| {
        let seal = Some(DirectSealModel { bounds: seal_bounds, mutation });
        StandbyModel { bounds, mutation: None, seal }.check(2)
    });
}

#[test]
fn a_promotion_follows_a_seal_with_one_cas() {
    check_promotion_with_direct_seal(Bounds { commit_count: 2, ..Bounds::default() });
}

#[test]
#[ignore = "it takes a minute"]
fn a_barrier_races_a_seal_with_one_cas() {
    check_promotion_with_direct_seal(Bounds {
        commit_count: 1,
        operation_count: 1,
        ..Bounds::default()
    });
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn all_steps_of_a_takeover_race_each_other() {
    let bounds = Bounds {
        commit_count: 1,
        flush_count: 1,
        standby_change_count: 1,
        attach_count: 1,
        operation_count: 1,
        abandon_count: 1,
        has_layers: true,
        has_leases: true,
        ..Bounds::default()
    };
    check_scenario(bounds, &[]);
}
