//! A page over a range of LSNs, from which a read can start instead of from an image file.

use bytes::Bytes;
use pagestore_arena::SharedBuffer;
use pagestore_types::Lsn;

use crate::{BaseKey, decompress_chunk, page_replay::ZEROS};

/// The content of a page. Clones share it.
#[derive(Clone, Debug)]
pub enum PageImage {
    Plain(Bytes),
    /// A replay that has the only reference changes it in place.
    Cached(SharedBuffer),
    /// A verified chunk that is only the page, as it is stored.
    Compressed(SharedBuffer),
}

impl PageImage {
    #[inline]
    pub fn into_page(self) -> Bytes {
        match self {
            Self::Plain(page) => page,
            Self::Cached(page) => page.into_bytes(),
            Self::Compressed(stored) => {
                decompress_chunk(&stored).expect("the chunk was verified").into()
            }
        }
    }
}

/// A page that has this content from `start_lsn` through at least `end_lsn`. If that is zeros, the
/// page may be at or above the page count at any of these LSNs.
#[derive(Clone, Debug)]
pub struct PageVersion {
    pub image: PageImage,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
}

/// What the records of a read were applied to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseOrigin {
    Zeros,
    /// The [`PageVersion`] that the caller supplied.
    Version,
    MemoryLayer,
    /// The block or base with this key. `is_inherited` if the file is another database's.
    File {
        key: BaseKey,
        is_inherited: bool,
    },
}

/// A page, and how it was reconstructed.
#[derive(Debug)]
pub struct Reconstruction {
    pub content: Bytes,
    /// The buffer of `content`, if that is the [`PageImage::Cached`] which the caller has given up.
    pub reused_buffer: Option<SharedBuffer>,
    /// The page has not changed since this LSN.
    pub start_lsn: Lsn,
    pub base: BaseOrigin,
    /// Whether a record was applied to the base.
    pub is_replayed: bool,
    /// Whether the LSN of the read is at or above the flushed one.
    pub is_above_files: bool,
    /// The work of the replay, where that of applying one record is 1.
    pub work: usize,
}

/// If this is `false` for the result of a read, its page is below the page count at the LSN of the read.
#[inline]
pub fn has_only_zeros(page: &[u8]) -> bool {
    *page == ZEROS[..page.len()]
}
