//! The rules of a seal with one CAS.

use pagestore_protocol_model::direct_seal::{
    Bounds, DirectSealModel,
    Mutation::{self, *},
};

fn check_scenario(bounds: Bounds, mutations: &[Mutation]) {
    crate::check_mutations(mutations, |mutation| DirectSealModel { bounds, mutation }.check(2));
}

fn get_base_bounds() -> Bounds {
    Bounds { segment_count: 2, sealer_count: 1, ..Bounds::default() }
}

#[test]
fn two_sealers_race_an_owner_that_falls_back_to_the_store() {
    let bounds =
        Bounds { sealer_count: 2, checkpoint_count: 1, may_fall_back: true, ..get_base_bounds() };
    let mutations = [
        FenceOneMember,
        SelectShortestTail,
        ServeWithoutStore,
        ReadHeaderInsteadOfCas,
        KeepAnswersAfterConflict,
        UseOwnEndAfterConflict,
        DropTailWhenSealed,
    ];
    check_scenario(bounds, &mutations);
}

#[test]
fn members_restart_and_lose_a_disk_during_a_seal() {
    let bounds = Bounds { restart_count: 2, checkpoint_count: 1, ..get_base_bounds() };
    check_scenario(bounds, &[CountRestartedMember, OmitUnprovenSegments, AcknowledgeAfterRestart]);
}

#[test]
fn a_seal_races_a_change_of_the_ensemble() {
    let bounds = Bounds {
        checkpoint_count: 1,
        may_change_ensemble: true,
        restart_count: 1,
        ..get_base_bounds()
    };
    let mutations = [
        RequireOnlyNextDestination,
        RequireOnlyCurrentDestination,
        KeepAnswersAfterConflict,
        ReadHeaderInsteadOfCas,
    ];
    check_scenario(bounds, &mutations);
}

#[test]
fn a_seal_races_the_deletion_of_packs() {
    let bounds = Bounds { checkpoint_count: 2, has_pack_steps: true, ..get_base_bounds() };
    check_scenario(bounds, &[DeletePackBeforeCas, DeletePackOfSealer, PublishUnstoredPack]);
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn all_steps_of_a_seal_race_each_other() {
    let bounds = Bounds {
        segment_count: 2,
        sealer_count: 2,
        checkpoint_count: 2,
        may_fall_back: true,
        may_change_ensemble: true,
        restart_count: 1,
        has_pack_steps: true,
    };
    check_scenario(bounds, &[]);
}
