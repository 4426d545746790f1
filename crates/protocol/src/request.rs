//! Requests and their encoding.

use std::slice;

use bytes::Bytes;
use pagestore_types::ErrorCode;
use pagestore_types::{
    ApiError, Commit, DatabaseId, Lsn, ReadTarget, Receipt, RecordBatch, StreamId, WriterEpoch,
    WriterToken,
};
use smallvec::SmallVec;

use crate::{
    Access, CallHeader, FrameWriter, Permission, Principal,
    control::{ControllerRequest, ServerRequest},
    frame::{FieldReader, Frame, RequestId, encode_json, kind},
};

/// The most pages that one `ReadPages` request may name.
pub const MAX_PAGES_PER_READ: usize = 128;

/// The messages that a database token may send have under 1 KiB. Decoding a frame of JSON of the largest
/// size would take tens of milliseconds, and sixteen times its size in memory.
pub(crate) const MAX_TENANT_MESSAGE_BYTES: usize = 16 << 10;

pub(crate) fn create_size_error(byte_count: usize) -> ApiError {
    ApiError::too_large(format!(
        "the control message has {byte_count} bytes; the limit for a database token is \
         {MAX_TENANT_MESSAGE_BYTES}"
    ))
}

const ABSENT_LSN: u64 = u64::MAX;
const PIPELINED_FLAG: u32 = 1;
const RECEIPT_FLAG: u32 = 2;
/// Smaller record batches are copied, so that they do not keep a receive buffer allocated. A page
/// server receives a larger frame into a buffer of its own.
const MIN_SHARED_BATCH_BYTES: usize = 64 << 10;

pub type PageNumbers = SmallVec<[u64; 2]>;

/// A request from a client or from another node.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Answered with `Pong` at once, outside the credit window.
    Ping,
    /// Answered with `Pages`.
    ReadPages(ReadRequest),
    /// Answered with `WriterOpened`.
    OpenWriter { database_id: DatabaseId, token: WriterToken },
    /// Leading records of the `Commit` that follows with the same request id. It has no response.
    /// The frames of one commit are contiguous on their connection.
    CommitPart { database_id: DatabaseId, batch: RecordBatch },
    /// Answered with `Committed` or `Receipt`.
    Commit(CommitRequest),
    /// Records of a streamed commit. Answered with the JSON of a `StreamState`.
    StreamPart { database_id: DatabaseId, stream_id: StreamId, part_index: u64, batch: RecordBatch },
    /// Answered with the JSON of a `DatabaseStatus`.
    GetStatus { database_id: DatabaseId },
    /// A control message for a page server. Answered with JSON.
    Server { database_id: DatabaseId, request: Box<ServerRequest> },
    /// A control message for the controller. Answered with JSON.
    Controller(Box<ControllerRequest>),
    /// A control message that changes a setting. See [`CallHeader::create_attempt`].
    Call { header: CallHeader, request: Box<Request> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    pub database_id: DatabaseId,
    pub lsn: Lsn,
    /// The client's promise that the pages did not change after this LSN through `lsn`.
    pub not_modified_since: Option<Lsn>,
    /// How long the server may wait for the LSN to become durable.
    pub timeout_ms: u32,
    /// From 1 to [`MAX_PAGES_PER_READ`] page numbers.
    pub pages: PageNumbers,
    /// How long the caller still waited for the response when the frame was encoded. A
    /// [`Connection`](crate::Connection) replaces it with the time until the request's deadline.
    pub deadline_ms: Option<u32>,
    /// Selects the kind of the frame.
    pub target: ReadTarget,
}

/// What a request may have to wait for. Each class has its own part of a connection's credit
/// window, so a backlog in one delays no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    /// Pages at an LSN that is durable already.
    Read,
    /// A later commit, a lock, or credit.
    Wait,
    /// The commit log.
    Commit,
    /// Anything else, which usually needs the object store.
    Control,
}

impl RequestClass {
    pub(crate) const ALL: [Self; 4] = [Self::Read, Self::Wait, Self::Commit, Self::Control];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitRequest {
    pub database_id: DatabaseId,
    pub epoch: WriterEpoch,
    /// Whether the commit before this one was unacknowledged when this one was sent.
    pub is_pipelined: bool,
    /// Whether the acknowledgement may be a `Receipt`. Only a server that lists followers accepts it.
    pub accepts_receipt: bool,
    /// The number of `CommitPart` frames that precede this frame. Encoding ignores it.
    pub part_count: u32,
    /// Encoding sends all batches but the last as `CommitPart` frames. Decoding yields only the
    /// last batch; the receiver prepends the parts.
    pub commit: Commit,
}

impl CommitRequest {
    /// Makes the `lsn_conflict` of a pipelined commit retryable. Its predecessor may have been
    /// refused with a retryable error, in which case the conflict is not the sender's fault.
    pub fn convert_refusal(is_pipelined: bool, error: ApiError) -> ApiError {
        if is_pipelined && error.code == ErrorCode::LsnConflict {
            return ApiError::unavailable(format!(
                "resend from the first unacknowledged commit: {}",
                error.message
            ));
        }
        error
    }
}

impl Request {
    /// Returns what a principal must be allowed to do to send this request.
    pub fn get_required_permission(&self) -> Permission {
        match self {
            Self::Ping => Permission::Authenticated,
            Self::ReadPages(ReadRequest { database_id, .. }) | Self::GetStatus { database_id } => {
                Permission::Database(*database_id, Access::Read)
            }
            Self::OpenWriter { database_id, .. }
            | Self::CommitPart { database_id, .. }
            | Self::StreamPart { database_id, .. }
            | Self::Commit(CommitRequest { database_id, .. }) => {
                Permission::Database(*database_id, Access::Write)
            }
            Self::Server { database_id, request } => request.get_required_permission(*database_id),
            Self::Controller(request) => request.get_required_permission(),
            Self::Call { request, .. } => request.get_required_permission(),
        }
    }

    #[inline]
    pub fn get_class(&self) -> RequestClass {
        match self {
            Self::Ping | Self::ReadPages(ReadRequest { timeout_ms: 0, .. }) => RequestClass::Read,
            Self::ReadPages(_) => RequestClass::Wait,
            Self::CommitPart { .. } | Self::Commit(_) | Self::StreamPart { .. } => {
                RequestClass::Commit
            }
            Self::Server { request, .. } => match **request {
                ServerRequest::ReadChanges { timeout_ms: 1.., .. }
                | ServerRequest::RequestCredit(_) => RequestClass::Wait,
                ServerRequest::ReserveCommit(reservation)
                    if reservation.transaction.is_some_and(|start| start.wait_ms > 0) =>
                {
                    RequestClass::Wait
                }
                _ => RequestClass::Control,
            },
            _ => RequestClass::Control,
        }
    }

    /// Returns the bytes that this request takes from the connection's credit window.
    pub fn get_record_bytes(&self) -> usize {
        match self {
            Self::CommitPart { batch, .. } | Self::StreamPart { batch, .. } => batch.0.len(),
            Self::Commit(request) => request.commit.get_byte_count(),
            _ => 0,
        }
    }

    /// Like [`Self::decode`], but refuses a control message that is too large for `principal`.
    #[inline]
    pub fn decode_from(principal: Principal, frame: &Frame) -> Result<Self, ApiError> {
        if frame.payload.len() > MAX_TENANT_MESSAGE_BYTES
            && matches!(frame.kind, kind::SERVER_CONTROL | kind::CONTROLLER_CONTROL)
            && !principal.is_admin()
        {
            return Err(create_size_error(frame.payload.len()));
        }
        Self::decode(frame)
    }

    /// Decodes a frame. After an error the connection remains usable.
    #[inline]
    pub fn decode(frame: &Frame) -> Result<Self, ApiError> {
        let mut fields = FieldReader(&frame.payload);
        let request = match frame.kind {
            kind::PING => Self::Ping,
            kind::READ_PAGES | kind::READ_REPLICA_PAGES => {
                return decode_read(frame.kind, &frame.payload).map(Self::ReadPages);
            }
            kind::OPEN_WRITER => Self::OpenWriter {
                database_id: read_database_id(&mut fields)?,
                token: WriterToken(fields.read_u128("token")?),
            },
            kind::COMMIT_PART => Self::CommitPart {
                database_id: read_database_id(&mut fields)?,
                batch: read_batch(&mut fields, &frame.payload),
            },
            kind::COMMIT => Self::Commit(decode_commit(&mut fields, &frame.payload)?),
            kind::STREAM_PART => Self::StreamPart {
                database_id: read_database_id(&mut fields)?,
                stream_id: StreamId(fields.read_u128("stream_id")?),
                part_index: fields.read_u64("part_index")?,
                batch: read_batch(&mut fields, &frame.payload),
            },
            kind::GET_STATUS => Self::GetStatus { database_id: read_database_id(&mut fields)? },
            kind::SERVER_CONTROL => {
                let (database_id, json) = (read_database_id(&mut fields)?, fields.0);
                Self::Server { database_id, request: fields.read_json()? }
                    .decode_call_header(json)?
            }
            kind::CONTROLLER_CONTROL => {
                Self::Controller(fields.read_json()?).decode_call_header(&frame.payload)?
            }
            kind => {
                return Err(ApiError::invalid_argument(format!(
                    "frame kind {kind} is not a request"
                )));
            }
        };
        fields.check_end()?;
        Ok(request)
    }
}

#[inline]
fn read_database_id(fields: &mut FieldReader<'_>) -> Result<DatabaseId, ApiError> {
    fields.read_u128("database_id").map(DatabaseId)
}

fn read_batch(fields: &mut FieldReader<'_>, payload: &Bytes) -> RecordBatch {
    let mut batch = RecordBatch(fields.read_remainder(payload));
    release_receive_buffer(&mut batch);
    batch
}

/// Copies `batch` if it may be a small part of a receive buffer. The last batch of a decoded
/// [`CommitRequest`] needs that before it is kept.
pub fn release_receive_buffer(batch: &mut RecordBatch) {
    if batch.0.len() < MIN_SHARED_BATCH_BYTES {
        batch.0 = Bytes::copy_from_slice(&batch.0);
    }
}

/// `frame_kind` must be one of the two kinds of reads.
#[inline]
pub(crate) fn decode_read(frame_kind: u32, payload: &[u8]) -> Result<ReadRequest, ApiError> {
    let mut fields = FieldReader(payload);
    let target = match frame_kind {
        kind::READ_PAGES => ReadTarget::Owner,
        _ => ReadTarget::AnyReplica(Receipt {
            lsn: Lsn(fields.read_u64("receipt_lsn")?),
            tag: fields.read_u64("receipt_tag")?,
        }),
    };
    let database_id = read_database_id(&mut fields)?;
    let lsn = Lsn(fields.read_u64("lsn")?);
    let not_modified_since = fields.read_u64("not_modified_since")?;
    let not_modified_since = (not_modified_since != ABSENT_LSN).then_some(Lsn(not_modified_since));
    let timeout_ms = fields.read_u32("timeout_ms")?;
    let page_count = fields.read_u32("page_count")? as usize;
    if page_count == 0 {
        return Err(ApiError::invalid_argument("a read must name at least 1 page"));
    }
    if page_count > MAX_PAGES_PER_READ {
        return Err(ApiError::too_large(format!(
            "the read names {page_count} pages; the limit is {MAX_PAGES_PER_READ}"
        )));
    }
    let mut pages = PageNumbers::with_capacity(page_count);
    for _ in 0..page_count {
        pages.push(fields.read_u64("pages")?);
    }
    let deadline_ms = (!fields.0.is_empty()).then(|| fields.read_u32("deadline_ms")).transpose()?;
    fields.check_end()?;
    Ok(ReadRequest { database_id, lsn, not_modified_since, timeout_ms, pages, deadline_ms, target })
}

fn decode_commit(fields: &mut FieldReader<'_>, payload: &Bytes) -> Result<CommitRequest, ApiError> {
    let database_id = read_database_id(fields)?;
    let epoch = WriterEpoch(fields.read_u64("epoch")?);
    let previous_lsn = Lsn(fields.read_u64("previous_lsn")?);
    let lsn = Lsn(fields.read_u64("lsn")?);
    let page_count = fields.read_u64("page_count")?;
    let part_count = fields.read_u32("part_count")?;
    let flags = fields.read_u32("flags")?;
    if flags & !(PIPELINED_FLAG | RECEIPT_FLAG) != 0 {
        return Err(ApiError::invalid_argument(format!("flags {flags:#x} has an unknown bit")));
    }
    let batch = RecordBatch(fields.read_remainder(payload));
    let batches = if batch.0.is_empty() { Vec::new() } else { vec![batch] };
    let commit = Commit { previous_lsn, lsn, page_count, batches };
    let (is_pipelined, accepts_receipt) = (flags & PIPELINED_FLAG != 0, flags & RECEIPT_FLAG != 0);
    Ok(CommitRequest { database_id, epoch, is_pipelined, accepts_receipt, part_count, commit })
}

impl FrameWriter {
    pub fn push_request(&mut self, request_id: RequestId, request: &Request) {
        match request {
            Request::Ping => self.push_frame(kind::PING, request_id, &[], &[]),
            Request::ReadPages(read) => self.push_read(request_id, read, read.deadline_ms),
            Request::OpenWriter { database_id, token } => {
                let fields: &[&[u8]] = &[&database_id.0.to_le_bytes(), &token.0.to_le_bytes()];
                self.push_frame(kind::OPEN_WRITER, request_id, fields, &[]);
            }
            Request::CommitPart { database_id, batch } => {
                self.push_commit_part(request_id, *database_id, batch);
            }
            Request::Commit(commit) => self.push_commit(request_id, commit),
            Request::StreamPart { database_id, stream_id, part_index, batch } => {
                let fields: &[&[u8]] = &[
                    &database_id.0.to_le_bytes(),
                    &stream_id.0.to_le_bytes(),
                    &part_index.to_le_bytes(),
                ];
                self.push_frame(kind::STREAM_PART, request_id, fields, slice::from_ref(&batch.0));
            }
            Request::GetStatus { database_id } => {
                self.push_frame(kind::GET_STATUS, request_id, &[&database_id.0.to_le_bytes()], &[]);
            }
            Request::Server { database_id, request } => {
                let fields: &[&[u8]] = &[&database_id.0.to_le_bytes()];
                self.push_frame(kind::SERVER_CONTROL, request_id, fields, &[encode_json(request)]);
            }
            Request::Controller(request) => {
                self.push_frame(kind::CONTROLLER_CONTROL, request_id, &[], &[encode_json(request)]);
            }
            Request::Call { header, request } => self.push_call(request_id, *header, request),
        }
    }

    pub(crate) fn push_read(
        &mut self,
        request_id: RequestId,
        read: &ReadRequest,
        deadline_ms: Option<u32>,
    ) {
        let deadline_ms = deadline_ms.map(u32::to_le_bytes);
        let pages: SmallVec<[[u8; 8]; 2]> =
            read.pages.iter().map(|page| page.to_le_bytes()).collect();
        let (kind, receipt) = match read.target {
            ReadTarget::Owner => (kind::READ_PAGES, None),
            ReadTarget::AnyReplica(Receipt { lsn, tag }) => {
                (kind::READ_REPLICA_PAGES, Some([lsn.0, tag].map(u64::to_le_bytes)))
            }
        };
        let fields: &[&[u8]] = &[
            receipt.as_slice().as_flattened().as_flattened(),
            &read.database_id.0.to_le_bytes(),
            &read.lsn.0.to_le_bytes(),
            &read.not_modified_since.map_or(ABSENT_LSN, |lsn| lsn.0).to_le_bytes(),
            &read.timeout_ms.to_le_bytes(),
            &(pages.len() as u32).to_le_bytes(),
            pages.as_flattened(),
            deadline_ms.as_slice().as_flattened(),
        ];
        self.push_frame(kind, request_id, fields, &[]);
    }

    fn push_commit_part(&mut self, request_id: RequestId, id: DatabaseId, batch: &RecordBatch) {
        let fields: &[&[u8]] = &[&id.0.to_le_bytes()];
        self.push_frame(kind::COMMIT_PART, request_id, fields, slice::from_ref(&batch.0));
    }

    fn push_commit(&mut self, request_id: RequestId, request: &CommitRequest) {
        let CommitRequest { database_id, epoch, is_pipelined, accepts_receipt, commit, .. } =
            request;
        let flags =
            u32::from(*is_pipelined) * PIPELINED_FLAG + u32::from(*accepts_receipt) * RECEIPT_FLAG;
        let (last_batch, parts) = match commit.batches.split_last() {
            Some((last_batch, parts)) => (slice::from_ref(&last_batch.0), parts),
            None => (&[][..], &[][..]),
        };
        for part in parts {
            self.push_commit_part(request_id, *database_id, part);
        }
        let fields: &[&[u8]] = &[
            &database_id.0.to_le_bytes(),
            &epoch.0.to_le_bytes(),
            &commit.previous_lsn.0.to_le_bytes(),
            &commit.lsn.0.to_le_bytes(),
            &commit.page_count.to_le_bytes(),
            &(parts.len() as u32).to_le_bytes(),
            &flags.to_le_bytes(),
        ];
        self.push_frame(kind::COMMIT, request_id, fields, last_batch);
    }
}
