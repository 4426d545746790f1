//! Recomputes the checksums of damaged objects.

use bytes::Bytes;
use pagestore_commit_log::LogHeader;
use pagestore_types::{compute_checksum, envelope::StoredFormat};

fn repair_in_place(envelope: &mut [u8]) {
    if let Some((content, checksum)) = envelope.split_last_chunk_mut() {
        *checksum = compute_checksum(content).to_le_bytes();
    }
}

pub(crate) fn repair_envelope(envelope: &[u8]) -> Bytes {
    let mut envelope = envelope.to_vec();
    repair_in_place(&mut envelope);
    envelope.into()
}

/// A log header is an envelope. Any other log object has one after its magic and a length.
pub(crate) fn repair_log_object(object: &[u8]) -> Bytes {
    if object.starts_with(&LogHeader::MAGIC) {
        return repair_envelope(object);
    }
    let mut object = object.to_vec();
    if let Some(([_, _, _, _, length @ ..], rest)) = object.split_first_chunk_mut::<8>()
        && let Some(index) = rest.get_mut(..u32::from_le_bytes(*length) as usize)
    {
        repair_in_place(index);
    }
    object.into()
}
