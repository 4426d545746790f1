//! The lease of a volume's instances.

use pagestore_protocol_model::volume_lease::{Mutation::*, VolumeLeaseModel};

const TWO_INSTANCES: VolumeLeaseModel = VolumeLeaseModel {
    instance_count: 2,
    rewind_count: 2,
    faulty_instance_count: 2,
    mutation: None,
};

#[test]
fn no_fenced_command_runs_once_a_successor_has_started() {
    let three_instances = VolumeLeaseModel {
        instance_count: 3,
        rewind_count: 1,
        faulty_instance_count: 1,
        mutation: None,
    };
    for model in [TWO_INSTANCES, three_instances] {
        let report = model.check(2);
        println!("{} states", report.unique_state_count);
        assert!(
            report.counterexample.is_none() && report.unreached_situations.is_empty(),
            "{report:?}"
        );
    }
}

#[test]
fn each_rule_of_the_lease_is_necessary() {
    for mutation in [
        SkipWait,
        WaitWithoutMargin,
        RenewFromReply,
        RenewWithoutEpochCheck,
        FenceUnconditionally,
        StartWithoutRecord,
        StartWithoutLease,
        StoreEndRecordBeforeExit,
        IgnorePreviousLsn,
        IgnoreDatabaseHash,
        AcceptLargerEpochGap,
        RewindWithoutWait,
        OmitSupervisorWatchdog,
        OmitGuardWatchdog,
        OmitExitKill,
        IgnoreTracerState,
        SuspendMachine,
    ] {
        let report = VolumeLeaseModel { mutation: Some(mutation), ..TWO_INSTANCES }.check(2);
        assert!(report.counterexample.is_some(), "{mutation:?}");
    }
}
