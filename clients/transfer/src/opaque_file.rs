//! The stored form of SQLite files without a readable header, such as those of SQLCipher.
//!
//! A database consists of whole stored pages, but SQLite's pages can be smaller. SQLite ignores the
//! padding, whereas a cipher fails on it when it changes the key. The padding of an opaque file
//! therefore ends with a *trailer*: `TRAILER_MAGIC`, and the size of the file as a big-endian `u64`.

use std::ops::Range;

use crate::sqlite_file::MAGIC;

/// SQLite's file format reserves these bytes of the header, and requires zeros.
pub const RESERVED_RANGE: Range<usize> = 72..92;
const TRAILER_MAGIC: &[u8] = b"pagestore file size\0";
/// The size of a trailer.
pub const TRAILER_BYTES: usize = TRAILER_MAGIC.len() + size_of::<u64>();

/// SQLCipher's `cipher_plaintext_header_size` leaves the magic string readable, so that alone proves nothing.
#[inline]
pub fn is_opaque(header: &[u8]) -> bool {
    !header.starts_with(MAGIC) || header[RESERVED_RANGE].iter().any(|&byte| byte != 0)
}

/// Returns the last bytes of the padding after `file_size` bytes.
pub fn encode_trailer(file_size: u64) -> Vec<u8> {
    [TRAILER_MAGIC, &file_size.to_be_bytes()].concat()
}

/// Returns the size of the padding in `stored_size` bytes that end with `tail`, or `None` without a trailer.
pub fn decode_padding_bytes(tail: &[u8], stored_size: u64, page_size: u64) -> Option<u64> {
    let (rest, file_size) = tail.split_last_chunk()?;
    let padding_bytes = stored_size.checked_sub(u64::from_be_bytes(*file_size))?;
    (rest.ends_with(TRAILER_MAGIC) && padding_bytes < page_size).then_some(padding_bytes)
}
