//! Describes any object of a log, for offline inspection.

use bytes::Bytes;
use pagestore_types::{
    LogId, compute_checksum,
    envelope::{FormatError, StoredFormat},
};
use serde::Serialize;

use super::{
    ContainerKind, LogHeader, Watermark,
    container::{CONTAINER_MAGIC, ContainerIndex, IndexEntry, StoredLocation, take_inline_content},
    fragment::{FragmentHeader, decode_fragments},
};

/// The content of a log object without its records. Serialize it to display it.
#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct ObjectDescription(Description);

#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Description {
    LogHeader(LogHeader),
    Watermark(Watermark),
    LogContainer { log_id: LogId, kind: ContainerKind, runs: Vec<RunDescription> },
}

#[derive(Debug, Serialize)]
struct RunDescription {
    #[serde(flatten)]
    entry: IndexEntry,
    /// Empty for a run that is stored in another object.
    fragments: Vec<FragmentHeader>,
}

/// Returns whether `content` starts with the magic of a log object.
pub fn is_log_object(content: &[u8]) -> bool {
    [LogHeader::MAGIC, Watermark::MAGIC, CONTAINER_MAGIC].iter().any(|it| content.starts_with(it))
}

/// Decodes a header, watermark, segment, seal, pack or checkpoint, and verifies all its checksums.
pub fn describe_object(content: &Bytes) -> Result<ObjectDescription, FormatError> {
    if content.starts_with(&LogHeader::MAGIC) {
        return Ok(ObjectDescription(Description::LogHeader(LogHeader::decode(content)?)));
    }
    if content.starts_with(&Watermark::MAGIC) {
        return Ok(ObjectDescription(Description::Watermark(Watermark::decode(content)?)));
    }
    let (ContainerIndex { log_id, kind, entries }, mut data) = ContainerIndex::split(content)?;
    let describe_run = |entry: IndexEntry| {
        let mut fragments = Vec::new();
        if let StoredLocation::Inline { length } = entry.location {
            let content = take_inline_content(&mut data, length)?;
            if compute_checksum(&content) != entry.checksum {
                return Err(FormatError::ChecksumMismatch);
            }
            for fragment in decode_fragments(content) {
                fragments.push(fragment?.header);
            }
        }
        Ok(RunDescription { entry, fragments })
    };
    let runs = entries.into_iter().map(describe_run).collect::<Result<_, _>>()?;
    Ok(ObjectDescription(Description::LogContainer { log_id, kind, runs }))
}
