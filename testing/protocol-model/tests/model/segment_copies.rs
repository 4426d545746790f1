//! The copies of segments in object storage.

use pagestore_protocol_model::segment_copies::{Mutation::*, SegmentCopyModel};

#[test]
fn copies_keep_every_acknowledged_segment() {
    let report = SegmentCopyModel { mutation: None }.check(2);
    println!("{} states", report.unique_state_count);
    assert!(
        report.counterexample.is_none() && report.unreached_situations.is_empty(),
        "{report:?}"
    );
}

#[test]
fn each_rule_of_the_copies_is_necessary() {
    for mutation in [
        AcknowledgeWithoutCopy,
        AcknowledgeWithoutSegment,
        IgnoreCopies,
        SkipInsteadOfRestoring,
        RestoreUnconditionally,
        CountCopyAtSeal,
        IgnoreDurablePositionOfCopies,
    ] {
        let report = SegmentCopyModel { mutation: Some(mutation) }.check(2);
        assert!(report.counterexample.is_some(), "{mutation:?}");
    }
}
