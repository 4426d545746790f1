//! The files of a data directory.
//!
//! A reused journal file also contains earlier batches. That is harmless: each record names its log
//! and position, and a position only ever has one content.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagestore_types::{ClusterId, DiskId, Incarnation, LogId, ServerId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

use crate::sectors::{PAYLOAD_BYTES, SECTOR_BYTES, encode_sectors, extract_payload};

/// The size of each journal file. It holds the largest segment.
pub const JOURNAL_FILE_BYTES: usize = 8 << 20;
/// Batches start at multiples of this, so a torn write cannot damage an earlier batch.
pub(crate) const BLOCK_BYTES: usize = pagestore_log_protocol::JOURNAL_BLOCK_BYTES;
/// They are written alternately, so one of them survives a torn write.
pub(crate) const STATE_FILE_NAMES: [&str; 2] = ["state-0", "state-1"];

/// An upper bound of the bytes that a batch adds to its records.
const BATCH_OVERHEAD_BYTES: usize = 64;
/// An upper bound of the bytes that a record adds to its content, on disk and in memory.
const RECORD_OVERHEAD_BYTES: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileNumber(pub u32);

impl FileNumber {
    pub fn get_name(self) -> String {
        format!("journal-{:06}", self.0)
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let number = Self(name.strip_prefix("journal-")?.parse().ok()?);
        (number.get_name() == name).then_some(number)
    }
}

/// One segment of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub log_id: LogId,
    pub position: u64,
    pub content: Bytes,
}

impl Record {
    pub fn count_bytes(&self) -> usize {
        self.content.len() + RECORD_OVERHEAD_BYTES
    }
}

/// The records of one write and one `fdatasync`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub incarnation: Incarnation,
    pub records: Vec<Record>,
}

impl StoredFormat for Batch {
    const MAGIC: [u8; 4] = *b"PSJB";
    const FORMAT_VERSION: u32 = 1;
}

impl Batch {
    /// Returns the highest sum of [`Record::count_bytes`] that fits at `offset` of a file.
    pub fn compute_capacity(offset: usize) -> usize {
        ((JOURNAL_FILE_BYTES - offset) / SECTOR_BYTES * PAYLOAD_BYTES)
            .saturating_sub(BATCH_OVERHEAD_BYTES)
    }

    /// Returns sectors with the disk id, the length of the envelope, and the envelope. Clients do
    /// not know the disk id, so the remains of a commit's content cannot pass as a batch.
    pub fn encode_for_disk(&self, disk_id: DiskId, number: FileNumber, offset: usize) -> Vec<u8> {
        let envelope = self.encode();
        let length = (envelope.len() as u32).to_le_bytes();
        encode_sectors(number, offset, &[&disk_id.0.to_le_bytes()[..], &length, &envelope].concat())
    }

    /// Returns the batch at the start of `content`, and the size of its sectors.
    fn decode_from_disk(content: &[u8], disk_id: DiskId) -> Option<(Self, usize)> {
        let (length, rest) = content.strip_prefix(&disk_id.0.to_le_bytes())?.split_first_chunk()?;
        let start = content.len() - rest.len();
        let payload = extract_payload(content, start + u32::from_le_bytes(*length) as usize)?;
        let byte_count = payload.len().div_ceil(PAYLOAD_BYTES) * SECTOR_BYTES;
        Some((Self::decode(&payload[start..]).ok()?, byte_count))
    }
}

/// Returns the records of every intact batch in a journal file, also of those that follow damage.
pub(crate) fn scan_journal_file(content: &[u8], disk_id: DiskId) -> Vec<Record> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < content.len() {
        offset += match Batch::decode_from_disk(&content[offset..], disk_id) {
            Some((batch, byte_count)) => {
                records.extend(batch.records);
                byte_count.next_multiple_of(BLOCK_BYTES)
            }
            None => BLOCK_BYTES,
        };
    }
    records
}

/// A process that has used a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IncarnationRecord {
    pub incarnation: Incarnation,
    /// What the next process found damaged, where this one may have synced its last segments.
    pub damage: Option<String>,
}

/// The identity of a data directory, and the evidence with which a restart detects lost segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskState {
    /// Increases with every write. Its parity selects the file.
    pub version: u64,
    pub cluster_id: ClusterId,
    pub server_id: ServerId,
    pub disk_id: DiskId,
    pub is_draining: bool,
    /// The latest processes that used the directory, oldest first.
    pub incarnations: Vec<IncarnationRecord>,
    /// For each log with untrimmed segments, a position up to which they have been synced.
    pub watermarks: Vec<(LogId, u64)>,
    /// Every segment above `watermarks` is synced to one of these files, at or after its offset.
    pub writable_files: BTreeMap<FileNumber, usize>,
}

impl StoredFormat for DiskState {
    const MAGIC: [u8; 4] = *b"PSJS";
    const FORMAT_VERSION: u32 = 1;
}

impl DiskState {
    /// Returns the length of the envelope, and the envelope. The file may be longer.
    pub fn encode_for_disk(&self) -> Bytes {
        let envelope = self.encode();
        [&(envelope.len() as u32).to_le_bytes()[..], &envelope].concat().into()
    }

    pub fn find_envelope(content: &[u8]) -> Option<&[u8]> {
        let (length, rest) = content.split_first_chunk()?;
        rest.get(..u32::from_le_bytes(*length) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_batch(position: u64, content: Vec<u8>) -> Batch {
        let record = Record { log_id: LogId(u64::MAX), position, content: content.into() };
        Batch { incarnation: Incarnation(1), records: vec![record] }
    }

    #[test]
    fn size_estimate_is_an_upper_bound() {
        let batch = create_batch(u64::MAX, vec![0; 3 << 20]);
        let offset = JOURNAL_FILE_BYTES - batch.encode_for_disk(DiskId(1), FileNumber(0), 0).len();
        assert!(Batch::compute_capacity(offset + BLOCK_BYTES) < batch.records[0].count_bytes());
    }

    #[test]
    fn scan_skips_corrupt_and_foreign_batches() {
        let mut content = Vec::new();
        for (position, disk_id) in [(0, 1), (1, 1), (2, 2), (3, 1)] {
            let batch = create_batch(position, vec![7; 5000]);
            content.extend(batch.encode_for_disk(DiskId(disk_id), FileNumber(0), content.len()));
        }
        content[3 * BLOCK_BYTES] ^= 1;
        let records = scan_journal_file(&content, DiskId(1));
        assert_eq!(records.iter().map(|record| record.position).collect::<Vec<_>>(), [0, 3]);
    }
}
