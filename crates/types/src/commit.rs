//! Commits: the atomic unit of a database's log.

use std::ops::Range;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    ApiError, Lsn, Operation, PageSize, Record, RecordError, Timestamp, WriterEpoch, WriterToken,
};

/// An atomic group of records. A read at L sees exactly the commits with `lsn <= L`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    pub previous_lsn: Lsn,
    pub lsn: Lsn,
    /// The size of the database in pages after this commit.
    pub page_count: u64,
    /// The records in order. A large commit has one batch per part in which it was sent.
    pub batches: Vec<RecordBatch>,
}

impl Commit {
    /// Returns the size of the encoded records.
    pub fn get_byte_count(&self) -> usize {
        self.batches.iter().map(|batch| batch.0.len()).sum()
    }

    /// Checks everything that does not depend on earlier commits, so that replay cannot fail.
    /// Returns the record count.
    pub fn validate(&self, page_size: PageSize) -> Result<usize, ApiError> {
        self.validate_lsns()?;
        self.validate_records(page_size)
    }

    pub fn validate_lsns(&self) -> Result<(), ApiError> {
        if self.lsn <= self.previous_lsn || self.lsn > Lsn::MAX {
            return Err(ApiError::invalid_argument(format!(
                "lsn {} must be above previous_lsn {} and at most {}",
                self.lsn,
                self.previous_lsn,
                Lsn::MAX
            )));
        }
        Ok(())
    }

    /// Returns the record count.
    pub fn validate_records(&self, page_size: PageSize) -> Result<usize, ApiError> {
        let mut record_count = 0;
        for mut input in self.batches.iter().map(|batch| &batch.0[..]) {
            while !input.is_empty() {
                Record::decode_valid(&mut input, record_count, page_size, self.page_count)?;
                record_count += 1;
            }
        }
        Ok(record_count)
    }
}

/// What a database retains about each commit besides its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitInfo {
    pub lsn: Lsn,
    /// Server time at admission. It never decreases within a database.
    pub time: Timestamp,
    pub page_count: u64,
}

/// The start of a writer epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterEpochStart {
    pub epoch: WriterEpoch,
    /// The end of the log when the epoch started, which is the final LSN of the epoch before it.
    pub start_lsn: Lsn,
    pub token: WriterToken,
}

/// A concatenation of whole encoded records. It is not validated until [`Commit::validate`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordBatch(pub Bytes);

impl RecordBatch {
    /// Decodes the records. Iteration ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<Record<'_>, RecordError>> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| Record::decode(&mut input).inspect_err(|_| input = &[]))
        })
    }
}

/// The serialized form is a string in base64.
impl Serialize for RecordBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for RecordBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let content = BASE64_STANDARD.decode(String::deserialize(deserializer)?);
        Ok(Self(content.map_err(de::Error::custom)?.into()))
    }
}

/// Encodes records into batches of bounded size.
#[derive(Debug, Default)]
pub struct RecordBatchBuilder {
    complete_batches: Vec<RecordBatch>,
    complete_byte_count: usize,
    current_batch: Vec<u8>,
}

impl RecordBatchBuilder {
    /// A batch ends with the first record that takes it to this size.
    pub const TARGET_BATCH_BYTES: usize = 512 * 1024;

    pub fn with_capacity(byte_count: usize) -> Self {
        let current_batch = Vec::with_capacity(byte_count.min(Self::TARGET_BATCH_BYTES));
        Self { current_batch, ..Self::default() }
    }

    pub fn push(&mut self, page: u64, operation: Operation<'_>) {
        Record { page, operation }.encode(&mut self.current_batch);
        if self.current_batch.len() >= Self::TARGET_BATCH_BYTES {
            self.end_batch();
        }
    }

    /// Makes `pages` zeros, with a record of a few bytes for each. One range has at most
    /// [`Record::MAX_DISCARDED_PAGE_COUNT`] pages.
    pub fn discard_pages(&mut self, pages: Range<u64>) -> Result<(), ApiError> {
        Record::create_discards(pages)?.for_each(|record| self.push(record.page, record.operation));
        Ok(())
    }

    /// Returns the size of the encoded records so far.
    pub fn get_byte_count(&self) -> usize {
        self.complete_byte_count + self.current_batch.len()
    }

    pub fn finish(mut self) -> Vec<RecordBatch> {
        if !self.current_batch.is_empty() {
            self.end_batch();
        }
        self.complete_batches
    }

    fn end_batch(&mut self) {
        self.complete_byte_count += self.current_batch.len();
        self.complete_batches.push(RecordBatch(std::mem::take(&mut self.current_batch).into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_names_the_invalid_record() {
        let mut builder = RecordBatchBuilder::default();
        builder.push(0, Operation::Add { offset: 0, value: 1 });
        builder.push(2, Operation::Add { offset: 0, value: 1 });
        let mut commit =
            Commit { previous_lsn: Lsn(0), lsn: Lsn(1), page_count: 3, batches: builder.finish() };
        assert_eq!(commit.validate(PageSize::MIN), Ok(2));
        commit.page_count = 2;
        let error = commit.validate(PageSize::MIN).unwrap_err();
        assert_eq!(error.message, "records[1]: page 2 is not below page_count 2");
    }
}
