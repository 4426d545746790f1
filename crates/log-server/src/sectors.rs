//! The lowest layer of a journal file, which tells damage from a torn write.
//!
//! A device writes each sector completely or not at all. After a power loss, every sector therefore
//! has its old or its new content, and both are valid. An invalid sector is damage, even in the last
//! batch that was written.

use std::sync::LazyLock;

use bytes::Bytes;
use pagestore_types::compute_checksum;

use crate::format::{BLOCK_BYTES, FileNumber, JOURNAL_FILE_BYTES};

pub(crate) const SECTOR_BYTES: usize = 512;
/// The rest of a sector is its checksum.
pub(crate) const PAYLOAD_BYTES: usize = SECTOR_BYTES - size_of::<u32>();
/// A sector without content. Failed devices and file systems return 0x00 or 0xff instead.
pub(crate) const BLANK_SECTOR: [u8; SECTOR_BYTES] = [0xe5; SECTOR_BYTES];

pub(crate) static BLANK_FILE: LazyLock<Bytes> =
    LazyLock::new(|| BLANK_SECTOR.repeat(JOURNAL_FILE_BYTES / SECTOR_BYTES).into());

/// It depends on the location, so that a misplaced sector is invalid.
fn compute_sector_checksum(number: FileNumber, offset: usize, payload: &[u8]) -> [u8; 4] {
    let sector_index = (number.0 as usize * JOURNAL_FILE_BYTES + offset) / SECTOR_BYTES;
    (compute_checksum(payload) ^ sector_index as u32).to_le_bytes()
}

/// Returns the whole blocks that store `payload` at `offset` of a file.
pub(crate) fn encode_sectors(number: FileNumber, offset: usize, payload: &[u8]) -> Vec<u8> {
    let byte_count = payload.len().div_ceil(PAYLOAD_BYTES) * SECTOR_BYTES;
    let mut content = vec![BLANK_SECTOR[0]; byte_count.next_multiple_of(BLOCK_BYTES)];
    let sectors = content.chunks_mut(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES));
    for (chunk, (sector, offset)) in payload.chunks(PAYLOAD_BYTES).zip(sectors) {
        let (payload, checksum) = sector.split_at_mut(PAYLOAD_BYTES);
        payload[..chunk.len()].copy_from_slice(chunk);
        checksum.copy_from_slice(&compute_sector_checksum(number, offset, payload));
    }
    content
}

/// Returns the first `byte_count` bytes of the payload of `content`, without verifying them.
pub(crate) fn extract_payload(content: &[u8], byte_count: usize) -> Option<Vec<u8>> {
    let sectors = content.get(..byte_count.div_ceil(PAYLOAD_BYTES) * SECTOR_BYTES)?;
    let mut payload = Vec::with_capacity(sectors.len());
    for sector in sectors.chunks(SECTOR_BYTES) {
        payload.extend_from_slice(&sector[..PAYLOAD_BYTES]);
    }
    payload.truncate(byte_count);
    Some(payload)
}

/// Returns the offset of the last sector of a file that is invalid or missing.
pub(crate) fn find_last_damage(number: FileNumber, content: &[u8]) -> Option<usize> {
    let is_valid = |offset| {
        content.get(offset..offset + SECTOR_BYTES).is_some_and(|sector| {
            let (payload, checksum) = sector.split_at(PAYLOAD_BYTES);
            sector == BLANK_SECTOR || checksum == compute_sector_checksum(number, offset, payload)
        })
    };
    (0..JOURNAL_FILE_BYTES).step_by(SECTOR_BYTES).rfind(|&offset| !is_valid(offset))
}
