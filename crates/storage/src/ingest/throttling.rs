//! The reasons for which a commit is refused with a retryable error.

pub(crate) const MAX_QUEUED_ENTRY_COUNT: usize = 65_536;
pub(crate) const THROTTLED_RETRY_AFTER_MS: u32 = 20;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ThrottlingCause {
    #[error("this database's flushes are behind: it has the limit of {0} unflushed bytes")]
    Flushes(u64),
    #[error("this database's compaction is behind: a read may have to search {0} runs")]
    Compaction(usize),
    #[error("the limit of {MAX_QUEUED_ENTRY_COUNT} commits is waiting to become durable")]
    Queue,
    #[error("the database has its share of the server's {0} bytes for unflushed commits")]
    Memory(u64),
    #[error("large commits exceed the server's {0} bytes for unflushed commits")]
    LargeCommits(u64),
    #[error("a streamed commit is being made durable")]
    StreamedCommit,
}
