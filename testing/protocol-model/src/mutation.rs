//! The rules of the protocol, each as the defect that breaks it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A segment is acknowledged although an earlier one is not stored.
    AcknowledgeOutOfOrder,
    /// A fenced process continues with a new log and keeps its attachment.
    KeepAttachmentAfterFence,
    /// An epoch entry counts as covered once `flushed_lsn` reaches its LSN.
    CoverEpochByLsn,
    /// The sealer omits the `sealing` state, so the owner keeps trimming.
    SealWithoutFreezingTrim,
    /// Any seal may become the end, even one above a hole.
    EndAtAnySeal,
    /// The trim of a sealed log deletes the seal at the end too.
    DeleteFinalSeal,
    /// A status is reported without a header read that started after the request.
    SkipConfirmation,
    /// A deleted database is attached.
    AttachDeletedDatabase,
    /// The previous owner's log is replayed without sealing it.
    AttachWithoutSeal,
    /// Replay ignores epoch entries.
    IgnoreEpochsInReplay,
    /// After a conflict, a flush continues although the database has another generation.
    FlushAfterLosingOwnership,
    /// After a timeout, a flush adds its layer although it does not start at `flushed_lsn`.
    AddLayerTwice,
    /// A flush deletes a layer that it named in a CAS that timed out.
    DeleteLayerAfterTimeout,
    /// After a conflict, a delete repeats its CAS without sealing the new owner's log.
    DeleteWithoutRestart,
    /// A commit is acknowledged after the final freeze.
    AcknowledgeDisownedCommit,
    /// A segment refers to a pack that is not stored yet.
    ReferToUnstoredPack,
    /// The header names a checkpoint that is not stored yet.
    PublishUnstoredCheckpoint,
    /// Objects are deleted before the CAS that trims them.
    DeleteBeforeTrim,
    /// A checkpoint does not retain the packs that no run refers to yet.
    DeletePendingPack,
    /// A merge deletes its sources before a checkpoint has replaced them.
    DeleteMergeSources,
    /// An attach lists the previous owner's log, but not those that the previous owner had inherited.
    DropInheritedLogs,
    /// An attach does not list an earlier generation in its own log.
    OmitOwnLog,
    /// Replayed commits are served before the CAS of the attach, against which a late release can win.
    ServeBeforeCas,
    /// An inherited log is assumed to be sealed, although a claim precedes the seal.
    ReplayUnsealedInheritedLog,
    /// The own log is replayed while appends of the earlier generation are pending.
    ReplayBeforeOwnAppends,
    /// Replay takes every generation of a listed log.
    ReplayUnlistedGenerations,
    /// A later generation counts as covering all entries of an earlier one.
    CoverInheritedGenerations,
    /// An owner that finds a later generation drops its entries, although its log is still open.
    CoverAfterLosingOwnership,
    /// A gap is reported as corruption without another read of the manifest.
    ReportGapOfOutdatedManifest,
    /// A delete stops the owner, and leaves the inherited logs open.
    DeleteWithUnsealedInheritedLog,
}
