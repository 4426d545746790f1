//! The body of a streamed commit: one JSON record per line, and a last line with their count.
//!
//! That line distinguishes a whole commit from the output of a program that has failed halfway.

use std::io;

use axum::body::BodyDataStream;
use futures::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, Stream, TryStreamExt, stream};
use pagestore_types::{ApiError, Record, RecordBatch, RecordBatchBuilder};
use serde::Deserialize;
use tokio::{task::coop::consume_budget, time::timeout};

use crate::{
    body::{RECEIVE_TIMEOUT, parse_json},
    records::JsonRecord,
};

/// Has room for the largest page in base64.
const MAX_LINE_BYTES: u64 = 256 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Trailer {
    record_count: u64,
}

/// Returns the encoded records of `body`, about one batch at a time.
pub(crate) fn decode_record_stream(
    body: &mut BodyDataStream,
) -> impl Stream<Item = Result<Vec<RecordBatch>, ApiError>> {
    let decoder = Decoder {
        input: body.map_err(io::Error::other).into_async_read(),
        line: Vec::new(),
        record_count: 0,
        discards: Box::new(std::iter::empty()),
        has_ended: false,
    };
    stream::try_unfold(decoder, |mut decoder| async move {
        let batches = timeout(RECEIVE_TIMEOUT, decoder.decode_batch()).await.map_err(|_| {
            let message = format!("the next records did not arrive within {RECEIVE_TIMEOUT:?}");
            ApiError::invalid_argument(message)
        })??;
        Ok((!batches.is_empty()).then_some((batches, decoder)))
    })
}

struct Decoder<R> {
    input: R,
    line: Vec<u8>,
    record_count: u64,
    /// The rest of the last record's range.
    discards: Box<dyn Iterator<Item = Record<'static>> + Send>,
    has_ended: bool,
}

impl<R: AsyncBufRead + Unpin> Decoder<R> {
    async fn decode_batch(&mut self) -> Result<Vec<RecordBatch>, ApiError> {
        let mut builder = RecordBatchBuilder::default();
        while !self.has_ended && builder.get_byte_count() < RecordBatchBuilder::TARGET_BATCH_BYTES {
            match self.discards.next() {
                Some(record) => builder.push(record.page, record.operation),
                None => self.decode_line(&mut builder).await?,
            }
            // The runtime also answers heartbeats.
            consume_budget().await;
        }
        Ok(builder.finish())
    }

    async fn decode_line(&mut self, builder: &mut RecordBatchBuilder) -> Result<(), ApiError> {
        let index = self.record_count;
        if !self.read_line().await? {
            return Err(ApiError::invalid_argument(format!(
                "the body ends after {index} records, without a line that has record_count"
            )));
        }
        let record = parse_json::<JsonRecord>(&self.line, format_args!("records[{index}]"));
        let record = match record {
            Ok(record) => record,
            Err(error) => {
                let trailer = parse_json(&self.line, "the last line").map_err(|_| error)?;
                return self.check_end(trailer).await;
            }
        };
        let create_error =
            |message| ApiError::invalid_argument(format!("records[{index}]: {message}"));
        let discards = Record::create_discards(record.append_to(builder).map_err(create_error)?);
        self.discards = Box::new(discards.map_err(|error| create_error(error.message))?);
        self.record_count += 1;
        Ok(())
    }

    async fn check_end(&mut self, Trailer { record_count }: Trailer) -> Result<(), ApiError> {
        if record_count != self.record_count {
            return Err(ApiError::invalid_argument(format!(
                "record_count is {record_count}, but the body has {} records",
                self.record_count
            )));
        }
        if self.read_line().await? {
            return Err(ApiError::invalid_argument("a line follows the one that has record_count"));
        }
        self.has_ended = true;
        Ok(())
    }

    /// Reads the next line that is not blank. Returns `false` at the end of the body.
    async fn read_line(&mut self) -> Result<bool, ApiError> {
        loop {
            self.line.clear();
            let mut input = (&mut self.input).take(MAX_LINE_BYTES + 1);
            let byte_count = (input.read_until(b'\n', &mut self.line).await)
                .map_err(|error| ApiError::invalid_argument(format!("body: {error}")))?;
            if byte_count as u64 > MAX_LINE_BYTES {
                return Err(ApiError::too_large(format!(
                    "the line of records[{}] exceeds the limit of {MAX_LINE_BYTES} bytes",
                    self.record_count
                )));
            }
            if byte_count == 0 || !self.line.trim_ascii().is_empty() {
                return Ok(byte_count > 0);
            }
            consume_budget().await;
        }
    }
}
