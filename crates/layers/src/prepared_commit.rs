//! The one pass over the records of a commit that has just been received.
//!
//! A commit is indexed when it is durable, milliseconds later. By then its records have left the CPU
//! cache, and decoding them again would be a chain of dependent misses. See `journal/ingest-path.md`.

use bytes::Bytes;
use pagestore_arena::{Arena, MAX_EXTENT_BYTES};
use pagestore_types::{ApiError, Commit, PageSize, Record, RecordBatch};

/// Bounds the memory of the locations of one commit. A larger commit is decoded again.
const MAX_LOCATION_COUNT: usize = 4096;
/// The initial capacity for locations is one per this many bytes of records.
const EXPECTED_RECORD_BYTES: usize = 256;
const MAX_UNSPLIT_BATCH_BYTES: usize = 32 << 10;
/// A batch of an idle database keeps its slab allocated for minutes, so a smaller one is on the heap.
const MIN_ARENA_BATCH_BYTES: usize = MAX_EXTENT_BYTES / 16;
/// A larger commit stays in its receive buffers. The heap keeps freed pages, so a copy would double its
/// resident size. See `journal/bugs/commit-buffers-exceed-their-charge.md`.
const MAX_COPIED_COMMIT_BYTES: usize = 8 << 20;

/// What the index of a memory layer needs to know of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    pub page: u64,
    /// In the record's batch. It is zero exactly for the first record of a batch.
    pub(crate) offset: u32,
    /// The size of the encoded record, or `u16::MAX` if that is less.
    pub(crate) length: u16,
    pub(crate) is_image: bool,
}

impl RecordLocation {
    #[inline]
    fn new(record: Record<'_>, offset: usize, length: usize, page_size: PageSize) -> Self {
        let is_image = record.operation.as_image(page_size).is_some();
        Self {
            page: record.page,
            offset: offset as u32,
            length: length.try_into().unwrap_or(u16::MAX),
            is_image,
        }
    }

    /// Decodes a validated batch.
    pub fn iter_batch(batch: &[u8], page_size: PageSize) -> impl Iterator<Item = Self> + Clone {
        let mut input = batch;
        std::iter::from_fn(move || {
            let offset = batch.len() - input.len();
            let record = (!input.is_empty()).then(|| Record::decode(&mut input))?;
            let length = batch.len() - input.len() - offset;
            Some(Self::new(record.expect("ingest validated the record"), offset, length, page_size))
        })
    }
}

/// Returns the size of the next extent for `remaining_bytes` of records. Large size classes are far apart.
#[inline]
fn select_extent_bytes(remaining_bytes: usize) -> usize {
    (1 << remaining_bytes.ilog2()).clamp(MAX_UNSPLIT_BATCH_BYTES, MAX_EXTENT_BYTES)
}

#[inline]
fn copy_batch(records: &[u8], arena: &Arena) -> RecordBatch {
    RecordBatch(match records.len() < MIN_ARENA_BATCH_BYTES {
        true => Bytes::copy_from_slice(records),
        false => arena.copy_to_buffer(records),
    })
}

/// A commit whose records are valid, and in nonempty batches.
#[derive(Debug)]
pub struct PreparedCommit {
    pub commit: Commit,
    pub record_count: usize,
    /// Of all records in order. `None` if they are too many.
    pub locations: Option<Vec<RecordLocation>>,
}

impl PreparedCommit {
    /// Fails as [`Commit::validate_records`] does. Each batch is freed once it has been copied.
    pub fn new(mut commit: Commit, page_size: PageSize, arena: &Arena) -> Result<Self, ApiError> {
        let capacity = commit.get_byte_count().div_ceil(EXPECTED_RECORD_BYTES);
        let mut locations = Vec::with_capacity(capacity.clamp(8, MAX_LOCATION_COUNT));
        let (mut batches, mut record_count) = (Vec::with_capacity(commit.batches.len()), 0);
        let is_copied = commit.get_byte_count() <= MAX_COPIED_COMMIT_BYTES;
        for RecordBatch(batch) in commit.batches {
            let store_records = |records: &[u8]| match is_copied {
                true => copy_batch(records, arena),
                false => RecordBatch(batch.slice_ref(records)),
            };
            // `remainder` starts with the first record that has not been copied.
            let (mut input, mut remainder) = (&batch[..], &batch[..]);
            while !input.is_empty() {
                let mut offset = remainder.len() - input.len();
                let record =
                    Record::decode_valid(&mut input, record_count, page_size, commit.page_count)?;
                if remainder.len() - input.len() > select_extent_bytes(remainder.len())
                    && offset > 0
                {
                    batches.push(store_records(&remainder[..offset]));
                    (remainder, offset) = (&remainder[offset..], 0);
                }
                if record_count < MAX_LOCATION_COUNT {
                    let length = remainder.len() - input.len() - offset;
                    locations.push(RecordLocation::new(record, offset, length, page_size));
                }
                record_count += 1;
            }
            if !remainder.is_empty() {
                batches.push(store_records(remainder));
            }
        }
        commit.batches = batches;
        // The memory that is charged per record must cover the capacity.
        locations.shrink_to(4 * record_count + 8);
        let locations = (record_count <= MAX_LOCATION_COUNT).then_some(locations);
        Ok(Self { commit, record_count, locations })
    }
}

#[cfg(test)]
mod tests {
    use pagestore_manifest::LayerId;
    use pagestore_types::{CommitInfo, LogId, Lsn, Operation, RecordBatchBuilder, Timestamp};

    use super::*;
    use crate::MemoryLayer;

    const PAGE_COUNT: u64 = 7;

    fn create_commit(record_count: u64) -> Commit {
        let mut builder = RecordBatchBuilder::default();
        for index in 0..record_count {
            let data = &[index as u8; 512];
            let operation = match index % 3 {
                0 => Operation::Image { data },
                _ => Operation::Write { offset: 1, data: &data[..index as usize % 500] },
            };
            builder.push(index % PAGE_COUNT, operation);
        }
        let batches = [vec![RecordBatch::default()], builder.finish()].concat();
        Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: PAGE_COUNT, batches }
    }

    #[test]
    fn prepared_commit_has_the_digest_and_the_index_of_the_original() {
        let arena = Arena::new(16 << 20);
        let index_commit = |commit: &Commit, locations: Option<&[RecordLocation]>| {
            let id = LayerId { log_id: LogId(1), sequence: 1 };
            let layer = MemoryLayer::new(
                id,
                PageSize::MIN,
                CommitInfo::default(),
                &crate::PageHashState::new([0; 4]),
            );
            layer.append_located(commit, locations, Timestamp(0), Timestamp(0));
            layer.get_frozen_content()
        };
        for record_count in [0, 1, 33, 1000, 4096, 4097] {
            let original = create_commit(record_count);
            let prepared = PreparedCommit::new(original.clone(), PageSize::MIN, &arena).unwrap();
            assert_eq!(prepared.record_count as u64, record_count);
            assert_eq!(prepared.locations.is_some(), record_count <= 4096);
            assert_eq!(prepared.commit.compute_digest(), original.compute_digest());
            assert!(prepared.commit.batches.iter().all(|batch| batch.0.len() <= MAX_EXTENT_BYTES));
            let expected = index_commit(&original, None);
            let actual = index_commit(&prepared.commit, prepared.locations.as_deref());
            for page in 0..PAGE_COUNT {
                assert!(actual.iter_records(page).eq(expected.iter_records(page)));
            }
        }
    }

    #[test]
    fn unflushed_commits_of_idle_databases_keep_a_bounded_multiple_of_their_size_in_slabs() {
        let arena = Arena::new(64 << 20);
        for record_count in [1, 4, 16, 64, 128, 256] {
            let original = create_commit(record_count);
            let commits_per_slab = MAX_EXTENT_BYTES / original.get_byte_count();
            let prepare_commit =
                |_| PreparedCommit::new(original.clone(), PageSize::MIN, &arena).unwrap();
            let commits = Vec::from_iter((0..8 * commits_per_slab).map(prepare_commit));
            let unflushed_commits = Vec::from_iter(commits.into_iter().step_by(commits_per_slab));
            let record_bytes = (unflushed_commits.len() * original.get_byte_count()) as u64;
            let slab_bytes = arena.get_buffer_bytes();
            assert!(
                slab_bytes <= 16 * record_bytes,
                "slab_bytes {slab_bytes} exceeds 16 times record_bytes {record_bytes}"
            );
        }
    }

    #[test]
    fn large_commit_is_not_copied() {
        let (arena, original) = (Arena::new(64 << 20), create_commit(50_000));
        let prepared = PreparedCommit::new(original.clone(), PageSize::MIN, &arena).unwrap();
        assert_eq!(arena.get_resident_bytes(), 0);
        assert_eq!(prepared.commit.batches[0].0.as_ptr(), original.batches[1].0.as_ptr());
        assert_eq!(prepared.commit.compute_digest(), original.compute_digest());
    }

    #[test]
    fn error_names_the_invalid_record() {
        let commit = Commit { page_count: 5, ..create_commit(10) };
        let error = PreparedCommit::new(commit, PageSize::MIN, &Arena::new(1 << 20)).unwrap_err();
        assert_eq!(error.message, "records[5]: page 5 is not below page_count 5");
    }
}
