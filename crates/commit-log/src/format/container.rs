//! The layout shared by segments, seals, packs and checkpoints:
//!
//! ```text
//! "PSLC" | index length (u32, little-endian) | index, in an envelope | content of the inline runs
//! ```
//!
//! The index and each run have their own checksum, so a corrupt run affects one database only.

use bytes::{Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use pagestore_types::{
    LogId,
    envelope::{FormatError, StoredFormat},
};
use serde::{Deserialize, Serialize};

use super::{Fragment, ObjectName, ObjectRange, Run, RunBounds, StreamId};
use crate::LogError;

pub(super) const CONTAINER_MAGIC: [u8; 4] = *b"PSLC";

/// Smaller buffers are copied, because each chunk costs the HTTP client a frame and an iovec.
const MIN_SHARED_CHUNK_BYTES: usize = 12 << 10;
/// A pack is built in allocations of this size, which a fragmented heap can still supply.
const PACK_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ContainerKind {
    /// Every position below `durable_position` was durable before this segment was written.
    Segment {
        position: u64,
        durable_position: u64,
    },
    Seal {
        position: u64,
    },
    Pack {
        sequence: u64,
    },
    Checkpoint {
        version: u64,
    },
}

impl ContainerKind {
    pub fn get_name(self) -> ObjectName {
        match self {
            Self::Segment { position, .. } | Self::Seal { position } => {
                ObjectName::Segment(position)
            }
            Self::Pack { sequence } => ObjectName::Pack(sequence),
            Self::Checkpoint { version } => ObjectName::Checkpoint(version),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum StoredLocation {
    /// The content follows that of the previous inline run.
    Inline {
        length: u64,
    },
    Pack {
        sequence: u64,
        offset: u64,
        length: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct IndexEntry {
    pub stream: StreamId,
    pub bounds: RunBounds,
    pub checksum: u32,
    pub location: StoredLocation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ContainerIndex {
    pub log_id: LogId,
    pub kind: ContainerKind,
    /// The runs of one stream are in log order.
    pub entries: Vec<IndexEntry>,
}

impl StoredFormat for ContainerIndex {
    const MAGIC: [u8; 4] = *b"PSLI";
    const FORMAT_VERSION: u32 = 1;
}

impl ContainerIndex {
    /// Returns the index of `content` and the bytes that follow it.
    pub fn split(content: &Bytes) -> Result<(Self, Bytes), FormatError> {
        let (magic, rest) = content.split_first_chunk().ok_or(FormatError::Truncated)?;
        if *magic != CONTAINER_MAGIC {
            return Err(FormatError::WrongMagic { expected: CONTAINER_MAGIC, actual: *magic });
        }
        let (length, rest) = rest.split_first_chunk().ok_or(FormatError::Truncated)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (index, data) = rest.split_at_checked(length).ok_or(FormatError::Truncated)?;
        Ok((Self::decode(index)?, content.slice_ref(data)))
    }
}

/// Removes the content of one inline run from the front of `data`.
pub(super) fn take_inline_content(data: &mut Bytes, length: u64) -> Result<Bytes, FormatError> {
    if length > data.len() as u64 {
        return Err(FormatError::Truncated);
    }
    Ok(data.split_to(length as usize))
}

/// A decoded container. The checksums of its runs are verified when the runs are fetched.
#[derive(Debug)]
pub(crate) struct Container {
    pub kind: ContainerKind,
    pub runs: Vec<Run>,
}

impl Container {
    /// Returns the log and the name that the index of `content` states, if that index is intact.
    pub fn find_identity(content: &Bytes) -> Option<(LogId, ObjectName)> {
        ContainerIndex::split(content).ok().map(|(index, _)| (index.log_id, index.kind.get_name()))
    }

    /// Decodes `content` and checks that it is the object `name` of the log `log_id`.
    pub fn decode(log_id: LogId, name: ObjectName, content: &Bytes) -> Result<Self, LogError> {
        let decode = || {
            let (index, data) = ContainerIndex::split(content)?;
            let is_expected = match (index.kind, name) {
                (ContainerKind::Segment { position, .. }, ObjectName::SegmentCopy(it)) => {
                    position == it
                }
                (kind, name) => kind.get_name() == name,
            };
            if index.log_id != log_id || !is_expected {
                let actual_key = index.kind.get_name().get_key(index.log_id);
                return Err(FormatError::Malformed(format!("it was written as {actual_key}")));
            }
            Self::resolve(name, index, (content.len() - data.len()) as u64, data)
        };
        decode().map_err(|error| LogError::corrupt(name.get_key(log_id), error))
    }

    /// `data` starts at `offset` of the object `name`. It is not used for a pack.
    fn resolve(
        name: ObjectName,
        index: ContainerIndex,
        mut offset: u64,
        mut data: Bytes,
    ) -> Result<Self, FormatError> {
        let kind = index.kind;
        let resolve_entry = |IndexEntry { stream, bounds, checksum, location }| {
            let (range, content) = match location {
                StoredLocation::Pack { sequence, offset, length } => {
                    (ObjectRange { object: ObjectName::Pack(sequence), offset, length }, None)
                }
                StoredLocation::Inline { length } => {
                    let content = match kind {
                        ContainerKind::Segment { .. } => {
                            Some(take_inline_content(&mut data, length)?)
                        }
                        ContainerKind::Pack { .. } => None,
                        _ => {
                            return Err(FormatError::Malformed(format!(
                                "{kind:?} has an inline run"
                            )));
                        }
                    };
                    let range = ObjectRange { object: name, offset, length };
                    offset = range.get_end();
                    (range, content)
                }
            };
            Ok(Run { stream, bounds, checksum, range, content })
        };
        let runs = index.entries.into_iter().map(resolve_entry).collect::<Result<_, _>>()?;
        Ok(Self { kind, runs })
    }
}

pub(crate) struct EncodedContainer {
    pub key: String,
    /// Only a pack has more than one.
    pub chunks: Vec<Bytes>,
    /// What [`Container::decode`] returns for the concatenation of `chunks`.
    pub runs: Vec<Run>,
}

impl EncodedContainer {
    pub fn get_byte_count(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

struct OpenRun {
    stream: StreamId,
    bounds: RunBounds,
    length: u64,
}

pub(crate) struct ContainerBuilder {
    index: ContainerIndex,
    open_run: Option<OpenRun>,
    /// The checksum of `open_run`.
    digest: Digest,
    chunks: Vec<Bytes>,
    /// Follows `chunks`.
    buffer: BytesMut,
}

impl ContainerBuilder {
    pub fn new(log_id: LogId, kind: ContainerKind, capacity: usize) -> Self {
        Self {
            index: ContainerIndex { log_id, kind, entries: Vec::new() },
            open_run: None,
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
            chunks: Vec::new(),
            buffer: BytesMut::with_capacity(capacity),
        }
    }

    pub fn add_fragment(&mut self, stream: StreamId, fragment: &Fragment) {
        let mut header = [0; Fragment::MAX_HEADER_BYTES];
        let header = postcard::to_slice(&fragment.header, &mut header)
            .expect("MAX_HEADER_BYTES is the size of the largest fragment header");
        self.extend_run(stream, fragment.get_bounds(), header);
        self.copy_bytes(header);
        self.add_encoded_fragments(stream, fragment.get_bounds(), &fragment.data);
    }

    /// Appends to the open run if it belongs to `stream`, and otherwise starts a run.
    pub fn add_encoded_fragments(&mut self, stream: StreamId, bounds: RunBounds, data: &Bytes) {
        self.extend_run(stream, bounds, data);

        if self.is_pack() && data.len() >= MIN_SHARED_CHUNK_BYTES {
            self.end_chunk();
            self.chunks.push(data.clone());
        } else {
            self.copy_bytes(data);
        }
    }

    /// # Panics
    /// If `run` is not in a pack.
    pub fn add_reference(&mut self, run: &Run) {
        let sequence = run.get_pack_sequence().expect("a container refers only to runs in packs");
        let Run { stream, bounds, checksum, range: ObjectRange { offset, length, .. }, .. } = *run;
        self.end_run();
        let location = StoredLocation::Pack { sequence, offset, length };
        self.index.entries.push(IndexEntry { stream, bounds, checksum, location });
    }

    pub fn end_run(&mut self) {
        if let Some(OpenRun { stream, bounds, length }) = self.open_run.take() {
            let checksum = self.digest.finalize_reset() as u32;
            let location = StoredLocation::Inline { length };
            self.index.entries.push(IndexEntry { stream, bounds, checksum, location });
        }
    }

    pub fn finish(mut self) -> EncodedContainer {
        self.end_run();
        self.end_chunk();
        let index = self.index.encode();
        let length = u32::try_from(index.len()).expect("an index is smaller than 4 GiB");
        let prefix = Bytes::from([&CONTAINER_MAGIC, &length.to_le_bytes(), &index[..]].concat());
        let name = self.index.kind.get_name();
        let key = name.get_key(self.index.log_id);
        let (data_offset, is_pack) = (prefix.len(), self.is_pack());
        self.chunks.insert(0, prefix);
        if !is_pack && self.chunks.len() > 1 {
            self.chunks = vec![self.chunks.concat().into()];
        }
        let data = self.chunks[0].slice(data_offset..);
        let container = Container::resolve(name, self.index, data_offset as u64, data)
            .expect("only segments and packs are given inline runs");
        EncodedContainer { key, chunks: self.chunks, runs: container.runs }
    }

    fn extend_run(&mut self, stream: StreamId, bounds: RunBounds, data: &[u8]) {
        if self.open_run.as_ref().is_some_and(|run| run.stream != stream) {
            self.end_run();
        }
        let run = self.open_run.get_or_insert(OpenRun { stream, bounds, length: 0 });
        run.bounds.extend(bounds);
        run.length += data.len() as u64;
        self.digest.update(data);
    }

    fn is_pack(&self) -> bool {
        matches!(self.index.kind, ContainerKind::Pack { .. })
    }

    fn copy_bytes(&mut self, data: &[u8]) {
        if self.is_pack() && self.buffer.len() + data.len() > self.buffer.capacity() {
            self.end_chunk();
            self.buffer = BytesMut::with_capacity(PACK_BUFFER_BYTES);
        }
        self.buffer.extend_from_slice(data);
    }

    fn end_chunk(&mut self) {
        if !self.buffer.is_empty() {
            self.chunks.push(self.buffer.split().freeze());
        }
    }
}
