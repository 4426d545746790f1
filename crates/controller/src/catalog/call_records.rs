//! Measures the records by which the catalog recognizes repeated calls. Their count is bounded, but reaches
//! its bound only after hours, so a search for leaks must count them separately.

use pagestore_types::envelope::{FormatError, StoredFormat};

use super::{
    format::{Change, Chunk, Head},
    store::SNAPSHOT_CHUNK_LENGTH,
};

/// The share of those records in a catalog object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallRecordShare {
    pub byte_count: u64,
    /// Whether the object is a full chunk of a snapshot that mostly has such records.
    pub is_additional_chunk: bool,
}

/// `content` is a head or a chunk.
pub fn measure_call_records(content: &[u8]) -> Result<CallRecordShare, FormatError> {
    if content.starts_with(&Head::MAGIC) {
        measure_object::<Head>(content, |head| &mut head.tail)
    } else {
        measure_object::<Chunk>(content, |chunk| &mut chunk.changes)
    }
}

fn measure_object<T: StoredFormat>(
    content: &[u8],
    get_changes: fn(&mut T) -> &mut Vec<Change>,
) -> Result<CallRecordShare, FormatError> {
    let mut object = T::decode(content)?;
    let changes = get_changes(&mut object);
    let is_full = changes.len() == SNAPSHOT_CHUNK_LENGTH;
    changes.retain(|change| {
        use Change::{PutCompletedCall, PutNamingRequest, PutRefusedCall};
        !matches!(change, PutNamingRequest(..) | PutCompletedCall(..) | PutRefusedCall(..))
    });
    let is_additional_chunk = is_full && changes.len() < SNAPSHOT_CHUNK_LENGTH / 2;
    let byte_count = content.len().saturating_sub(object.encode().len()) as u64;
    Ok(CallRecordShare { byte_count, is_additional_chunk })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_call_records_count_toward_the_share() {
        let encode_chunk = |call_count, other_count| {
            let mut changes = vec![Change::PutCompletedCall(u128::MAX, None); call_count];
            changes.extend(vec![Change::SetRebalancePaused(true); other_count]);
            Chunk { format_level: Head::default().required_level, identity: None, changes }.encode()
        };
        for (call_count, other_count, is_additional_chunk) in
            [(0, 100, false), (5000, 100, false), (8000, 192, true), (192, 8000, false)]
        {
            let content = encode_chunk(call_count, other_count);
            let byte_count = (content.len() - encode_chunk(0, other_count).len()) as u64;
            let expected = CallRecordShare { byte_count, is_additional_chunk };
            assert_eq!(measure_call_records(&content).unwrap(), expected);
        }
        assert_eq!(measure_call_records(&Head::default().encode()).unwrap().byte_count, 0);
    }
}
