//! Exhaustive checks with small bounds. Each scenario must pass as it is, and fail with each of its
//! mutations. `examples/check_model.rs` takes larger bounds.

use pagestore_protocol_model::{Bounds, Mutation, Mutation::*, ProtocolModel};

const THREAD_COUNT: usize = 2;

fn check_scenario(bounds: Bounds, mutations: &[Mutation]) {
    let report = ProtocolModel { bounds, mutation: None }.check(THREAD_COUNT);
    println!("{} states", report.unique_state_count);
    assert_eq!(report.counterexample, None);
    assert_eq!(report.unreached_situations, [""; 0]);
    for &mutation in mutations {
        let report = ProtocolModel { bounds, mutation: Some(mutation) }.check(THREAD_COUNT);
        let (property, actions) =
            report.counterexample.unwrap_or_else(|| panic!("{mutation:?} was not detected"));
        println!("{mutation:?} violates \"{property}\" in {} steps", actions.len());
    }
}

fn get_base_bounds() -> Bounds {
    Bounds { process_count: 2, inline_commit_count: 2, attach_count: 1, ..Bounds::default() }
}

#[test]
fn seal_races_the_owner_and_its_trim() {
    let bounds = Bounds {
        checkpoint_count: 1,
        sealed_trim_count: 1,
        late_segment_count: 1,
        seal_ahead_count: 1,
        upload_count: 1,
        ..get_base_bounds()
    };
    check_scenario(
        bounds,
        &[
            AcknowledgeOutOfOrder,
            KeepAttachmentAfterFence,
            SealWithoutFreezingTrim,
            EndAtAnySeal,
            DeleteFinalSeal,
            SkipConfirmation,
            AttachWithoutSeal,
            PublishUnstoredCheckpoint,
            DeleteBeforeTrim,
        ],
    );
}

#[test]
fn two_processes_compete_to_attach() {
    let bounds = Bounds {
        process_count: 3,
        attach_count: 2,
        upload_count: 1,
        sealed_trim_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[AttachWithoutSeal]);
}

#[test]
fn packs_are_checkpointed_and_merged() {
    let bounds = Bounds {
        inline_commit_count: 1,
        bulk_commit_count: 1,
        checkpoint_count: 2,
        merge_count: 1,
        upload_count: 1,
        flush_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[ReferToUnstoredPack, DeletePendingPack, DeleteMergeSources]);
}

#[test]
fn writer_epochs_survive_trim_and_attach() {
    let bounds = Bounds {
        inline_commit_count: 1,
        epoch_count: 1,
        upload_count: 1,
        flush_count: 1,
        checkpoint_count: 1,
        sealed_trim_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[CoverEpochByLsn, IgnoreEpochsInReplay]);
}

#[test]
fn flush_and_release_race_late_writes_and_attach() {
    let bounds = Bounds {
        flush_count: 1,
        release_count: 1,
        manifest_timeout_count: 1,
        upload_count: 1,
        ..get_base_bounds()
    };
    check_scenario(
        bounds,
        &[
            FlushAfterLosingOwnership,
            AddLayerTwice,
            DeleteLayerAfterTimeout,
            AcknowledgeDisownedCommit,
        ],
    );
}

#[test]
fn delete_races_attach() {
    let bounds = Bounds {
        process_count: 3,
        inline_commit_count: 1,
        delete_count: 1,
        upload_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[AttachDeletedDatabase, DeleteWithoutRestart]);
}

#[test]
fn claim_races_the_previous_owner_and_the_trim() {
    let bounds = Bounds {
        claim_count: 1,
        flush_count: 1,
        checkpoint_count: 1,
        sealed_trim_count: 1,
        ..get_base_bounds()
    };
    check_scenario(
        bounds,
        &[CoverInheritedGenerations, CoverAfterLosingOwnership, ReportGapOfOutdatedManifest],
    );
}

#[test]
fn logs_are_inherited_through_a_chain_of_failovers() {
    let bounds = Bounds {
        process_count: 3,
        inline_commit_count: 1,
        attach_count: 2,
        claim_count: 2,
        upload_count: 1,
        sealed_trim_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[DropInheritedLogs, ReplayUnsealedInheritedLog]);
}

#[test]
fn attach_races_a_late_release_and_inherits_its_own_log() {
    let bounds = Bounds {
        attach_count: 2,
        release_count: 1,
        manifest_timeout_count: 1,
        ..get_base_bounds()
    };
    check_scenario(
        bounds,
        &[OmitOwnLog, ServeBeforeCas, ReplayBeforeOwnAppends, ReplayUnlistedGenerations],
    );
}

#[test]
fn delete_races_a_claim() {
    let bounds = Bounds {
        process_count: 3,
        inline_commit_count: 1,
        claim_count: 1,
        delete_count: 1,
        ..get_base_bounds()
    };
    check_scenario(bounds, &[DeleteWithUnsealedInheritedLog]);
}

#[test]
fn witnesses_confirm_the_original_store_but_no_older_copy() {
    use pagestore_protocol_model::witnesses::{Mutation::*, WitnessModel};
    let check_model =
        |mutation| WitnessModel { max_write_count: 2, max_lost_disk_count: 1, mutation }.check(2);
    let report = check_model(None);
    println!("{} states", report.unique_state_count);
    assert_eq!((report.counterexample, report.unreached_situations), (None, Vec::new()));
    for mutation in [
        AcceptOneServer,
        IgnoreEnsembleMembers,
        AcceptPlainMajority,
        CountEmptyDisk,
        CountOldDisk,
        IgnoreVeto,
        DropLastServer,
    ] {
        let (property, actions) = check_model(Some(mutation))
            .counterexample
            .unwrap_or_else(|| panic!("{mutation:?} was not detected"));
        println!("{mutation:?} violates \"{property}\" in {} steps", actions.len());
    }
}
