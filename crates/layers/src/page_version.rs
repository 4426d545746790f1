//! A page over a range of LSNs, from which a read can start instead of from an image file.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_types::Lsn;

use crate::{BaseKey, block::compress_chunk, decompress_chunk, page_replay::ZEROS};

/// The content of a page. Clones share it.
#[derive(Clone, Debug)]
pub enum PageImage {
    Plain(Bytes),
    /// A verified chunk that is only the page, as it is stored.
    Compressed(Arc<[u8]>),
}

impl PageImage {
    /// Returns a copy of `page`, which is compressed if that saves enough.
    pub fn compress_page(page: &[u8]) -> Self {
        match compress_chunk(page, &mut Vec::new()) {
            Some(stored) => Self::Compressed(stored.into()),
            None => Self::Plain(Bytes::copy_from_slice(page)),
        }
    }

    #[inline]
    pub fn into_page(self) -> Bytes {
        match self {
            Self::Plain(page) => page,
            Self::Compressed(_) => self.to_page(),
        }
    }

    #[inline]
    pub fn to_page(&self) -> Bytes {
        match self {
            Self::Plain(page) => page.clone(),
            Self::Compressed(stored) => {
                decompress_chunk(stored).expect("the chunk was verified").into()
            }
        }
    }

    pub fn get_stored_bytes(&self) -> &[u8] {
        match self {
            Self::Plain(page) => page,
            Self::Compressed(stored) => stored,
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
