//! The header of an object file.
//!
//! It occupies one 512-byte sector, which a disk writes atomically. A header is therefore either
//! valid, all zeros (a spare file), or corrupt; a crash cannot tear it.

use std::{
    io,
    time::{Duration, SystemTime},
};

use pagestore_types::compute_checksum;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U16, U32, U64},
};

use super::{Metadata, Version};

pub(super) const MAGIC: [u8; 4] = *b"PSOB";
const FORMAT_VERSION: u16 = 1;

pub(super) const HEADER_SIZE: usize = 512;
pub(crate) const MAX_KEY_LENGTH: usize = 456;
/// The digest occupies the end of the key field if the key leaves it unused. Release 0.1.0 writes
/// zeros there and ignores them, so both releases read each other's files.
const DIGEST_OFFSET: usize = MAX_KEY_LENGTH - size_of::<u64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub metadata: Metadata,
    /// Orders the writes of one key.
    pub sequence: u64,
    /// Every file with a lower sequence number was complete when this header was written.
    pub lowest_pending_sequence: u64,
    /// The CRC-32C of the content of a small object, which is written together with the header.
    /// Zero for a large object, whose content is durable before its header is written.
    pub content_checksum: u32,
    /// The CRC-64/NVME of the content. Unlike `content_checksum`, it differs between contents that
    /// end with their own CRC-32C.
    pub content_digest: Option<u64>,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Sector {
    magic: [u8; 4],
    format_version: U16,
    key_length: U16,
    version: U64,
    byte_count: U64,
    write_time_ms: U64,
    sequence: U64,
    lowest_pending_sequence: U64,
    content_checksum: U32,
    key: [u8; MAX_KEY_LENGTH],
    /// The CRC-32C of all preceding fields.
    header_checksum: U32,
}

const _: () = assert!(size_of::<Sector>() == HEADER_SIZE);

impl Sector {
    fn compute_header_checksum(&self) -> U32 {
        compute_checksum(&self.as_bytes()[..std::mem::offset_of!(Self, header_checksum)]).into()
    }
}

impl Header {
    /// Returns a header that describes no object and carries only `sequence`.
    pub fn with_sequence(sequence: u64) -> Self {
        let write_time = SystemTime::UNIX_EPOCH;
        Self {
            metadata: Metadata { version: Version::UNUSED, byte_count: 0, write_time },
            sequence,
            lowest_pending_sequence: 0,
            content_checksum: 0,
            content_digest: None,
        }
    }

    /// Writes the header to the start of `block`. `key` must not exceed [`MAX_KEY_LENGTH`].
    pub fn encode(&self, key: &str, block: &mut [u8]) {
        let write_time = self.metadata.write_time.duration_since(SystemTime::UNIX_EPOCH);
        let mut sector = Sector {
            magic: MAGIC,
            format_version: FORMAT_VERSION.into(),
            key_length: (key.len() as u16).into(),
            version: self.metadata.version.0.into(),
            byte_count: self.metadata.byte_count.into(),
            write_time_ms: (write_time.unwrap_or_default().as_millis() as u64).into(),
            sequence: self.sequence.into(),
            lowest_pending_sequence: self.lowest_pending_sequence.into(),
            content_checksum: self.content_checksum.into(),
            key: [0; MAX_KEY_LENGTH],
            header_checksum: U32::ZERO,
        };
        sector.key[..key.len()].copy_from_slice(key.as_bytes());
        if let Some(digest) = self.content_digest.filter(|_| key.len() <= DIGEST_OFFSET) {
            sector.key[DIGEST_OFFSET..].copy_from_slice(&digest.to_le_bytes());
        }
        sector.header_checksum = sector.compute_header_checksum();
        block[..size_of::<Sector>()].copy_from_slice(sector.as_bytes());
    }

    /// Returns the key and the header, or `None` if the header is erased.
    pub fn decode(block: &[u8]) -> io::Result<Option<(String, Self)>> {
        let create_error = |message: &str| io::Error::new(io::ErrorKind::InvalidData, message);
        let (sector, _) =
            Sector::ref_from_prefix(block).map_err(|_| create_error("the header is truncated"))?;
        if sector.as_bytes().iter().all(|byte| *byte == 0) {
            return Ok(None);
        }
        if sector.magic == MAGIC && sector.format_version != FORMAT_VERSION {
            let actual = sector.format_version;
            return Err(create_error(&format!("format version {actual} is not {FORMAT_VERSION}")));
        }
        let key = (sector.key.get(..sector.key_length.get().into()))
            .and_then(|key| str::from_utf8(key).ok())
            .filter(|_| sector.header_checksum == sector.compute_header_checksum())
            .ok_or_else(|| create_error("the header fails its checksum"))?;
        let header = Self {
            metadata: Metadata {
                version: Version(sector.version.get()),
                byte_count: sector.byte_count.get(),
                write_time: SystemTime::UNIX_EPOCH
                    + Duration::from_millis(sector.write_time_ms.get()),
            },
            sequence: sector.sequence.get(),
            lowest_pending_sequence: sector.lowest_pending_sequence.get(),
            content_checksum: sector.content_checksum.get(),
            content_digest: (sector.key.last_chunk().copied().map(u64::from_le_bytes))
                .filter(|digest| key.len() <= DIGEST_OFFSET && *digest != 0),
        };
        Ok(Some((key.to_owned(), header)))
    }
}
