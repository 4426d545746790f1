//! Collects the `CommitPart` frames of a large commit.
//!
//! A part has no response, so its refusal is kept and answers the `Commit` frame that ends the
//! sequence. The parts of a refused commit are dropped as they arrive.
//!
//! Small parts are coalesced, so that what a commit retains per batch stays small against the record
//! bytes for which it is charged.
//!
//! Only the owner of a database knows whether a token is revoked. So the parts of a database token are
//! refused as soon as the attach fails or the token ends.

use std::{
    convert::Infallible,
    future::pending,
    sync::Arc,
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use pagestore_protocol::{CommitRequest, Principal, RequestId};
use pagestore_storage::MemoryReservation;
use pagestore_types::{ApiError, DatabaseId, RecordBatch, RecordBatchBuilder};
use tokio::time::Instant;

use crate::state::{ATTACH_TIMEOUT, ServerState};

/// A smaller part is coalesced. It is still charged this much, which bounds the number of parts.
const MIN_PART_BYTES: usize = 4096;

/// The commit that one connection is receiving.
#[derive(Default)]
pub(super) struct CommitAssembler {
    current: Option<(RequestId, Result<Box<Parts>, ApiError>)>,
}

struct Parts {
    database_id: DatabaseId,
    records: RecordCollector,
    byte_count: usize,
    last_part_time: Instant,
    reservations: Vec<MemoryReservation>,
    /// `None` for the admin token.
    token_watch: Option<BoxFuture<'static, Result<Infallible, ApiError>>>,
}

/// The records of a commit's parts, in their order.
#[derive(Default)]
struct RecordCollector {
    part_count: usize,
    batches: Vec<RecordBatch>,
    /// The records of the small parts after `batches`.
    tail: Vec<u8>,
}

impl RecordCollector {
    fn push_part(&mut self, batch: RecordBatch) {
        self.part_count += 1;
        // A part that ends inside a record stays separate, so that validation rejects it.
        if batch.0.len() < MIN_PART_BYTES && batch.iter().all(|record| record.is_ok()) {
            self.tail.extend_from_slice(&batch.0);
            if self.tail.len() >= RecordBatchBuilder::TARGET_BATCH_BYTES {
                self.end_tail();
            }
        } else {
            self.end_tail();
            self.batches.push(batch);
        }
    }

    fn end_tail(&mut self) {
        if !self.tail.is_empty() {
            self.batches
                .push(RecordBatch(std::mem::take(&mut self.tail).into_boxed_slice().into()));
        }
    }

    fn into_batches(mut self) -> Vec<RecordBatch> {
        self.end_tail();
        self.batches
    }
}

impl CommitAssembler {
    pub fn is_assembling(&self) -> bool {
        self.current.is_some()
    }

    /// Returns `None` unless the parts of a commit occupy memory.
    pub fn get_last_part_time(&self) -> Option<Instant> {
        Some(self.current.as_ref()?.1.as_ref().ok()?.last_part_time)
    }

    /// Adds a part. After an error the caller must call [`Self::refuse`].
    pub fn add_part(
        &mut self,
        server: &Arc<ServerState>,
        principal: Principal,
        request_id: RequestId,
        database_id: DatabaseId,
        batch: RecordBatch,
    ) -> Result<(), ApiError> {
        let mut parts = self.take_parts(request_id, database_id)?.unwrap_or_else(|| {
            Box::new(Parts {
                database_id,
                records: RecordCollector::default(),
                byte_count: 0,
                last_part_time: Instant::now(),
                reservations: vec![],
                token_watch: (!principal.is_admin())
                    .then(|| watch_token(server.clone(), principal, database_id).boxed()),
            })
        });
        parts.byte_count += batch.0.len();
        parts.last_part_time = Instant::now();
        check_commit_size(server, parts.byte_count)?;
        let reserved_bytes = batch.0.len().max(MIN_PART_BYTES) as u64;
        parts.reservations.push(server.engine.reserve_memory(database_id, reserved_bytes)?);
        parts.records.push_part(batch);
        self.current = Some((request_id, Ok(parts)));
        Ok(())
    }

    /// Refuses the current commit if its token has ended. Otherwise the task is woken when it does.
    #[inline]
    pub fn poll_token(&mut self, context: &mut Context<'_>) {
        if let Some((request_id, Ok(parts))) = &mut self.current
            && let Some(token_watch) = &mut parts.token_watch
            && let Poll::Ready(Err(error)) = token_watch.poll_unpin(context)
        {
            self.current = Some((*request_id, Err(error)));
        }
    }

    /// Makes `error` the response to the commit `request_id`, unless it has one already.
    pub fn refuse(&mut self, request_id: RequestId, error: ApiError) {
        if !matches!(self.current, Some((id, Err(_))) if id == request_id) {
            self.current = Some((request_id, Err(error)));
        }
    }

    /// Drops the parts of the commit `request_id`, which has been answered.
    pub fn discard(&mut self, request_id: RequestId) {
        self.current.take_if(|(id, _)| *id == request_id);
    }

    /// Prepends the received parts to `request`, and returns the reservations that cover them.
    pub fn complete_commit(
        &mut self,
        server: &ServerState,
        request_id: RequestId,
        request: &mut CommitRequest,
    ) -> Result<Vec<MemoryReservation>, ApiError> {
        let (records, reservations) = match self.take_parts(request_id, request.database_id)? {
            Some(parts) => (parts.records, parts.reservations),
            None => Default::default(),
        };
        if records.part_count != request.part_count as usize {
            return Err(ApiError::invalid_argument(format!(
                "part_count is {}, but {} contiguous parts preceded the commit",
                request.part_count, records.part_count
            )));
        }
        request.commit.batches.splice(..0, records.into_batches());
        check_commit_size(server, request.commit.get_byte_count())?;
        Ok(reservations)
    }

    /// Takes the parts of the commit `request_id`. The parts of any other commit are dropped, so
    /// that commit fails its check of `part_count`.
    fn take_parts(
        &mut self,
        request_id: RequestId,
        database_id: DatabaseId,
    ) -> Result<Option<Box<Parts>>, ApiError> {
        let current = self.current.take().filter(|(id, _)| *id == request_id);
        match current.map(|(_, parts)| parts).transpose()? {
            Some(parts) if parts.database_id != database_id => {
                Err(ApiError::invalid_argument(format!(
                    "database_id {database_id} differs from {} in the commit's earlier parts",
                    parts.database_id
                )))
            }
            parts => Ok(parts),
        }
    }
}

async fn watch_token(
    server: Arc<ServerState>,
    principal: Principal,
    database_id: DatabaseId,
) -> Result<Infallible, ApiError> {
    let attach = async {
        server.wait_for_attachment(principal, database_id, ATTACH_TIMEOUT).await?;
        pending().await
    };
    server.run_while_token_is_valid(principal, attach).await
}

fn check_commit_size(server: &ServerState, byte_count: usize) -> Result<(), ApiError> {
    let limit = server.limits.max_commit_bytes;
    if byte_count <= limit {
        return Ok(());
    }
    Err(ApiError::too_large(format!(
        "the commit has at least {byte_count} record bytes; max_commit_bytes is {limit}"
    )))
}
