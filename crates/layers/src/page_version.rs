//! A page over a range of LSNs, from which a read can start instead of from an image file.

use bytes::Bytes;
use pagestore_types::Lsn;

use crate::{BaseOrigin, page_replay::ZEROS};

/// A page that has this content from `start_lsn` through at least `end_lsn`. If that is zeros, the
/// page may be at or above the page count at any of these LSNs.
#[derive(Clone, Debug)]
pub struct PageVersion {
    pub image: Bytes,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
}

/// The result of a search.
#[derive(Debug)]
pub struct Reconstruction {
    pub content: Bytes,
    /// The page has not changed since this LSN.
    pub start_lsn: Lsn,
    pub base: BaseOrigin,
    /// Whether a record was applied to the base.
    pub is_replayed: bool,
}

/// If this is `false` for the result of a read, its page is below the page count at the LSN of the read.
#[inline]
pub fn has_only_zeros(page: &[u8]) -> bool {
    *page == ZEROS[..page.len()]
}
