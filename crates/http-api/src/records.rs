//! The JSON form of a commit.

use std::ops::Range;

use base64::{Engine, prelude::BASE64_STANDARD};
use pagestore_types::{
    ApiError, Commit, Lsn, Operation, Record, RecordBatch, RecordBatchBuilder, WriterEpoch,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, SeqAccess, Visitor},
};
use utoipa::ToSchema;

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CommitRequest {
    /// The epoch that opening the writer returned.
    epoch: u64,
    /// The end of the log before this commit.
    previous_lsn: u64,
    /// The end of the log after this commit: above `previous_lsn`, and at most 2^63 - 1.
    lsn: u64,
    /// The size of the database in pages after this commit.
    page_count: u64,
    #[serde(deserialize_with = "encode_records")]
    #[schema(value_type = Vec<JsonRecord>)]
    records: ParsedRecords,
}

#[derive(Debug)]
struct ParsedRecords {
    batches: Vec<RecordBatch>,
    /// The discarded ranges that `batches` lacks, each with the number of records there that precede it.
    discards: Vec<(usize, Range<u64>)>,
}

impl ParsedRecords {
    fn expand_discards(self) -> Result<Vec<RecordBatch>, ApiError> {
        if self.discards.is_empty() {
            return Ok(self.batches);
        }
        let (mut builder, mut record_count) = (RecordBatchBuilder::default(), 0);
        let mut discards = self.discards.into_iter().peekable();
        for batch in self.batches {
            for record in batch.iter() {
                while let Some((_, pages)) = discards.next_if(|(index, _)| *index == record_count) {
                    builder.discard_pages(pages)?;
                }
                let record = record
                    .map_err(|error| ApiError::invalid_argument(format!("records: {error}")))?;
                builder.push(record.page, record.operation);
                record_count += 1;
            }
        }
        discards.try_for_each(|(_, pages)| builder.discard_pages(pages))?;
        Ok(builder.finish())
    }
}

impl CommitRequest {
    /// Returns at least the bytes that [`Self::into_commit`] adds to the records.
    pub(crate) fn get_discard_bytes(&self) -> usize {
        let ranges = self.records.discards.iter().map(|(_, pages)| pages);
        let Some(end_page) = ranges.clone().map(|pages| pages.end).max() else { return 0 };
        let mut builder = RecordBatchBuilder::default();
        builder.push(end_page, Operation::Discard);
        builder.get_byte_count() * ranges.map(|pages| pages.end - pages.start).sum::<u64>() as usize
    }

    pub(crate) fn into_commit(self) -> Result<(WriterEpoch, Commit), ApiError> {
        let commit = Commit {
            previous_lsn: Lsn(self.previous_lsn),
            lsn: Lsn(self.lsn),
            page_count: self.page_count,
            batches: self.records.expand_discards()?,
        };
        Ok((WriterEpoch(self.epoch), commit))
    }
}

/// A change to one page. `image` takes `data`; `write` takes `offset` and `data`; `copy` takes
/// `source`, `destination` and `length`; `add` takes `offset` and `value`. `discard` makes the page
/// zeros, and with `end_page` also the pages up to that one.
// A tagged enum would buffer each record, and its errors would not name the field.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Record)]
pub(crate) struct JsonRecord {
    #[schema(inline)]
    op: OperationKind,
    page: u64,
    /// The first page that is not discarded.
    end_page: Option<u64>,
    /// Bytes in base64.
    data: Option<String>,
    offset: Option<u32>,
    source: Option<u32>,
    destination: Option<u32>,
    length: Option<u32>,
    /// Added modulo 2^64 to the little-endian integer at `offset`. It may be negative.
    #[schema(value_type = Option<i128>)]
    value: Option<i128>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OperationKind {
    Image,
    Write,
    Copy,
    Add,
    Discard,
}

impl JsonRecord {
    /// Returns the pages that the record discards, for which the caller appends the records.
    pub(crate) fn append_to(
        mut self,
        builder: &mut RecordBatchBuilder,
    ) -> Result<Range<u64>, String> {
        let data;
        let mut end_page = self.page;
        let operation = match self.op {
            OperationKind::Discard => {
                end_page = (self.end_page.take().or(self.page.checked_add(1)))
                    .ok_or_else(|| format!("page {} is not below page_count", self.page))?;
                Operation::Discard
            }
            OperationKind::Image => {
                data = self.take_data()?;
                Operation::Image { data: &data }
            }
            OperationKind::Write => {
                data = self.take_data()?;
                Operation::Write { offset: take_field("offset", &mut self.offset)?, data: &data }
            }
            OperationKind::Copy => Operation::Copy {
                source: take_field("source", &mut self.source)?,
                destination: take_field("destination", &mut self.destination)?,
                length: take_field("length", &mut self.length)?,
            },
            OperationKind::Add => Operation::Add {
                offset: take_field("offset", &mut self.offset)?,
                value: match take_field("value", &mut self.value)? {
                    value if (i64::MIN.into()..=u64::MAX.into()).contains(&value) => value as u64,
                    value => return Err(format!("value {value} must be from -2^63 to 2^64 - 1")),
                },
            },
        };
        let remaining_fields = [
            ("end_page", self.end_page.is_some()),
            ("data", self.data.is_some()),
            ("offset", self.offset.is_some()),
            ("source", self.source.is_some()),
            ("destination", self.destination.is_some()),
            ("length", self.length.is_some()),
            ("value", self.value.is_some()),
        ];
        if let Some((name, _)) = remaining_fields.iter().find(|(_, is_present)| *is_present) {
            return Err(format!("field `{name}` does not belong to this op"));
        }
        if operation != Operation::Discard {
            builder.push(self.page, operation);
        }
        Ok(self.page..end_page)
    }

    fn take_data(&mut self) -> Result<Vec<u8>, String> {
        let text = take_field("data", &mut self.data)?;
        BASE64_STANDARD.decode(text).map_err(|error| format!("data is not base64: {error}"))
    }
}

fn take_field<T>(name: &str, field: &mut Option<T>) -> Result<T, String> {
    field.take().ok_or_else(|| format!("missing field `{name}`"))
}

/// Encodes each record as soon as it is parsed, except for ranges of discarded pages, so that the
/// result is smaller than the body.
fn encode_records<'de, D: Deserializer<'de>>(input: D) -> Result<ParsedRecords, D::Error> {
    struct RecordsVisitor;

    impl<'de> Visitor<'de> for RecordsVisitor {
        type Value = ParsedRecords;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("an array of records")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut records: A) -> Result<Self::Value, A::Error> {
            let mut builder = RecordBatchBuilder::default();
            let (mut discarded_count, limit) = (0_u64, Record::MAX_DISCARDED_PAGE_COUNT);
            let (mut discards, mut encoded_count) = (Vec::new(), 0);
            for index in 0_usize.. {
                let Some(record) = records.next_element::<JsonRecord>()? else { break };
                encoded_count += usize::from(!matches!(record.op, OperationKind::Discard));
                let result = record.append_to(&mut builder).and_then(|pages| {
                    discarded_count =
                        discarded_count.saturating_add(pages.end.saturating_sub(pages.start));
                    if discarded_count > limit {
                        return Err(format!(
                            "the commit discards {discarded_count} pages; the limit is {limit}"
                        ));
                    }
                    match pages.end.saturating_sub(pages.start) {
                        0 => {}
                        1 => encoded_count += 1,
                        _ => {
                            discards.push((encoded_count, pages));
                            return Ok(());
                        }
                    }
                    builder.discard_pages(pages).map_err(|error| error.message)
                });
                result.map_err(|error| de::Error::custom(format!("records[{index}]: {error}")))?;
            }
            Ok(ParsedRecords { batches: builder.finish(), discards })
        }
    }

    input.deserialize_seq(RecordsVisitor)
}
