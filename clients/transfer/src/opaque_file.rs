//! The stored form of SQLite files without a readable header, such as those of SQLCipher.
//!
//! A database consists of whole stored pages, but SQLite's pages can be smaller. SQLite ignores the
//! padding, whereas a cipher fails on it when it changes the key. The padding of an opaque file
//! therefore ends with a *trailer*: `TRAILER_MAGIC`, and the size of the file as a big-endian `u64`.
//! A cipher can also leave the header readable, which then states the size.

use std::ops::Range;

use crate::sqlite_file::{HEADER_BYTES, MAGIC, decode_file_size};

/// SQLite's file format reserves these bytes of the header, and requires zeros.
pub const RESERVED_RANGE: Range<usize> = 72..92;
/// The field with the number of bytes that each page reserves for an extension.
const RESERVED_SPACE_OFFSET: usize = 20;
/// A cipher with a plaintext header stores at least an IV there.
const MIN_CIPHER_SPACE_BYTES: u8 = 16;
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

/// Returns whether the pages of a file with a readable `header` may be encrypted.
pub fn has_cipher_space(header: &[u8]) -> bool {
    header[RESERVED_SPACE_OFFSET] >= MIN_CIPHER_SPACE_BYTES
}

/// Returns the size of the padding in `stored_size` bytes, if they may be encrypted and `header` is readable.
pub fn derive_padding_bytes(header: &[u8], stored_size: u64, page_size: u64) -> Option<u64> {
    let header = header.first_chunk::<HEADER_BYTES>()?;
    let file_size =
        decode_file_size(header).filter(|_| !is_opaque(header) && has_cipher_space(header))?;
    stored_size.checked_sub(file_size).filter(|padding_bytes| *padding_bytes < page_size)
}
