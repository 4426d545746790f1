//! Each mutation removes one rule of the replicated log.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A restarted log server has the incarnation of its predecessor.
    ReuseIncarnation,
    /// A restarted log server confirms for an earlier incarnation.
    ConfirmForEarlierIncarnation,
    /// A restarted log server takes damage to its last segments for a torn write.
    MistakeDamageForTornWrite,
    /// A member acknowledges an append before `fdatasync`.
    AcknowledgeBeforeSync,
    /// A member acknowledges an append that it accepted before a fence and synced after it.
    AcknowledgeAfterFence,
    /// A member supplies segments to a sealer without fencing the log.
    ReadWithoutFence,
    /// A member does not remember the fence of a log of which it has received nothing.
    ForgetFenceOfUnknownLog,
    /// A member forgets the fence when it deletes a sealed log.
    ForgetFenceAfterSeal,
    /// A member trims to the position in a header that the owner has sent, but that is not stored.
    TrimToUnstoredHeader,
    /// A lagging member skips segments that no stored header has trimmed.
    SkipUntrimmedSegments,
    /// A member deletes a log whose header is `sealing`.
    DeleteWhileSealing,
    /// A member deletes a log whose header does not name it.
    DeleteWhileUnnamed,

    /// During a change, an acknowledgement needs only the old destination.
    AcknowledgeWithOldQuorum,
    /// The same, but only while a read of the header would show that the change has not landed.
    AcknowledgeBeforeChangeLands,
    /// During a change, an acknowledgement needs only the new destination.
    AcknowledgeWithNewQuorum,
    /// During a change, a confirmation needs only the old destination.
    ConfirmWithOldQuorum,
    /// During a change, a confirmation needs only the new destination.
    ConfirmWithNewQuorum,
    /// The owner sends a change before the new destination has the untrimmed segments.
    ChangeBeforeCopy,
    /// The owner keeps acknowledging after it has sent its own sealed header.
    AcknowledgeAfterClose,

    /// A sealer counts a restarted member as unchanged.
    TrustRestartedMember,
    /// A sealer counts a silent member as one that has lost its disk.
    CountSilenceAsAnswer,
    /// A sealer proceeds although two members report a lost disk.
    AcceptTwoLostDisks,
    /// A sealer ends a log in the store without creating a seal.
    SkipStoreSeal,
    /// All sealers upload their tails under one name.
    ShareTailName,
    /// A second sealer replaces a sealed header.
    ReplaceSealedHeader,
    /// Replay continues after a tail with the segments in the store.
    ExtendTailFromStore,
    /// A sealer replays its own tail before a sealed header names it.
    ReplayBeforeSealed,
    /// A tail that the header does not name is deleted before the header is sealed.
    DeleteTailBeforeSealed,
}
