//! What a copy of a layer file needs: a verification of every byte, and another identity.

use bytes::Bytes;
use pagestore_manifest::{Extent, ObjectName};
use pagestore_types::{
    DatabaseId,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    Block, BlockAddress, ChecksumKind, LayerIdentity, RunPosition, Summary, block::SummaryV1,
    file_writer::TRAILER_MAGIC, visit_blocks,
};

fn encode_trailer(summary: Extent) -> Vec<u8> {
    [summary.length.to_le_bytes(), TRAILER_MAGIC].concat()
}

/// Fails unless `content` is the whole, intact file whose summary is at `summary_address`.
pub fn verify_layer_file(
    content: &Bytes,
    summary_address: BlockAddress,
    identity: &LayerIdentity,
) -> Result<(), FormatError> {
    visit_blocks(&content.clone().into(), summary_address, identity, |_| true, |_, _| {})?;
    let summary = summary_address.extent;
    if content[summary.get_range().end as usize..] != encode_trailer(summary) {
        return Err(FormatError::Malformed("the trailer does not match the summary".into()));
    }
    Ok(())
}

/// Returns the bytes that replace a file's summary and trailer to make it layer `name` of `database_id`,
/// and the extent of the new summary. All other blocks stay valid.
pub fn rename_layer_file(
    stored_summary: &[u8],
    summary_address: BlockAddress,
    identity: &LayerIdentity,
    database_id: DatabaseId,
    name: ObjectName,
) -> Result<(Extent, Bytes), FormatError> {
    Block::decode(summary_address, stored_summary, identity)?;
    let mut summary = Summary { database_id, name, ..Summary::decode(stored_summary)? };
    // A restore reuses the uploads of one that release 0.3.0 has begun, which writes an image as version 2.
    if let Some(position @ RunPosition::Image { .. }) = &mut summary.run_position {
        *position = RunPosition::Last;
    }
    let checksum_kind = summary_address.get_checksum_kind();
    let summary = match checksum_kind {
        ChecksumKind::Crc32c => SummaryV1(summary.with_run_position(())).encode(),
        ChecksumKind::Xxh3 => summary.encode(),
    };
    let extent = Extent {
        length: summary.len() as u32,
        checksum: checksum_kind.compute_checksum(&summary),
        ..summary_address.extent
    };
    Ok((extent, [&summary[..], &encode_trailer(extent)].concat().into()))
}
