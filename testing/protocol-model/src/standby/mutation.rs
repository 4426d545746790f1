//! The rules of the protocol, by what a process does without each.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    // The promotion.
    PromoteUnnamedFollower,
    PromoteBeforeSeal,
    SkipCommitsInTail,
    SkipEpochsInTail,
    KeepFedEntryAboveEnd,
    PromoteAfterTrimmedGap,
    AcceptFeedAfterSeal,
    KeepFollowerAfterAttach,
    FeedBeforeCopy,
    // Barriers.
    IgnoreBarrierInTail,
    IgnoreBarrierInFeed,
    SendCasBeforeBarrierIsDurable,
    ReuseBarrierAfterFlush,
    ReleaseWithoutBarrier,
    DeleteWithoutBarrier,
    StreamWithoutBarrier,
    RevokeWithoutBarrier,
    ReplaceStandbyWithoutBarrier,
    ReattachWithoutBarrier,
    // The standby may be the owner, although the manifest does not show it.
    AttachIgnoresStandbyLog,
    AttachOmitsStandbyStream,
    DeleteIgnoresStandbyLog,
    CoverStandbyStream,
    // The former owner can still replace layers, until the standby has written the manifest.
    SweepBeforeFirstWrite,
    BranchBeforeFirstWrite,
    ReportMissingLayerWithoutReload,
    // Leases.
    PromotionOmitsFormerOwner,
    AttachOmitsFormerOwner,
    AttachOmitsStandbyLease,
    DeleteOmitsStandbyLease,
}
