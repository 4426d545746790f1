//! Serves one connection of an owner or a sealer.
//!
//! A connection starts on the control runtime, which never waits for `fdatasync`, so confirmations
//! stay fast under load. `Open` moves it to the journal's runtime.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use pagestore_log_protocol::{
    MAX_SEGMENT_BYTES, MemberError, MemberRequest, MemberResponse, MemberResult, Standing,
    push_member_result,
};
use pagestore_node::{AuthenticatedConnection, close_with_error};
use pagestore_platform::Stream;
use pagestore_protocol::{FrameReader, FrameWriter, MAX_REQUEST_FRAME_BYTES, Permission};
use pagestore_types::{ApiError, LogId};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, Sleep, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    file_table::{SegmentLocation, select_segments},
    format::{JOURNAL_FILE_BYTES, Record, scan_journal_file},
    headers::refresh_header,
    node::Node,
};

/// A connection is closed if it sends no request, or accepts no response, for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a member that has missed segments waits for the header, before it continues without them.
/// The owner replaces a connection that is silent for 3 s.
const TRIM_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

const _: () = assert!(2 * MAX_SEGMENT_BYTES < JOURNAL_FILE_BYTES, "a file must hold any request");

struct Connection {
    node: Arc<Node>,
    stream: Box<dyn Stream>,
    input: FrameReader,
    output: FrameWriter,
    request_time: Instant,
    /// It is reset only when it fires, which keeps timer operations off the append path.
    idle_timer: Pin<Box<Sleep>>,
}

pub(crate) async fn serve_connection(
    node: Arc<Node>,
    journal_runtime: Handle,
    AuthenticatedConnection { stream, principal, .. }: AuthenticatedConnection,
) {
    let authorization = principal.authorize(Permission::Admin, &node.environment);
    let mut connection = Connection {
        node,
        stream,
        input: FrameReader::new(MAX_REQUEST_FRAME_BYTES),
        output: FrameWriter::new(),
        request_time: Instant::now(),
        idle_timer: Box::pin(sleep(IDLE_TIMEOUT)),
    };
    if let Err(error) = authorization {
        return connection.close_with_refusal(error.into()).await;
    }
    match connection.serve_until_opened().await {
        Ok((log_id, changes)) => {
            let appends = journal_runtime.spawn(async move {
                let Err(error) = connection.serve_appends(log_id, changes).await;
                connection.close_with_refusal(error).await;
            });
            let _ = AbortOnDropHandle::new(appends).await;
        }
        Err(error) => connection.close_with_refusal(error).await,
    }
}

impl Connection {
    async fn serve_until_opened(&mut self) -> Result<(LogId, watch::Receiver<()>), MemberError> {
        loop {
            let request = self.receive_request().await?;
            let MemberRequest::Open { log_id, incarnation, first_position } = request else {
                let response = answer_query(&self.node, request).await?;
                self.send_response(response).await?;
                continue;
            };
            self.node.check_incarnation(incarnation)?;
            let (next_position, changes) = open_log(&self.node, log_id, first_position).await?;
            self.send_response(MemberResponse::Opened { next_position }).await?;
            return Ok((log_id, changes));
        }
    }

    async fn serve_appends(
        &mut self,
        log_id: LogId,
        mut changes: watch::Receiver<()>,
    ) -> Result<Infallible, MemberError> {
        let (mut reported_end, mut reported_free_bytes, mut reports_space) = (None, None, false);
        loop {
            let progress = self.node.replicas.lock().get_progress(log_id)?;
            let end = progress.synced_end;
            if reported_end.replace(end) != Some(end) {
                push_member_result(&mut self.output, &Ok(MemberResponse::Synced { end }));
            }
            let free_bytes =
                self.node.settings.disk_limit_bytes.saturating_sub(progress.used_bytes);
            if reports_space && reported_free_bytes.replace(free_bytes) != Some(free_bytes) {
                push_member_result(&mut self.output, &Ok(MemberResponse::Space { free_bytes }));
            }
            if self.output.get_queued_bytes() > 0 {
                self.flush_responses().await?;
            }
            let request = tokio::select! {
                biased;
                _ = changes.changed() => continue,
                request = self.receive_request(), if progress.accepts_appends => request?,
            };
            match request {
                MemberRequest::Append { position, content } => {
                    self.node.replicas.lock().accept_record(Record {
                        log_id,
                        position,
                        content,
                    })?;
                    self.node.journal_wakeup.notify_one();
                }
                MemberRequest::WatchSpace => reports_space = true,
                request => {
                    let response = Box::pin(answer_query(&self.node, request)).await?;
                    self.send_response(response).await?;
                }
            }
        }
    }

    /// Cancel-safe.
    async fn receive_request(&mut self) -> Result<MemberRequest, ApiError> {
        let (idle_timer, idle_deadline) = (&mut self.idle_timer, self.request_time + IDLE_TIMEOUT);
        let wait_until_idle = poll_fn(|context| {
            loop {
                ready!(idle_timer.as_mut().poll(context));
                if idle_timer.deadline() >= idle_deadline {
                    return Poll::Ready(());
                }
                idle_timer.as_mut().reset(idle_deadline);
            }
        });
        let frame = tokio::select! {
            biased;
            frame = self.input.read_frame(&mut self.stream) => frame?,
            () = wait_until_idle => None,
        };
        self.request_time = Instant::now();
        let frame = frame.ok_or_else(|| {
            ApiError::unavailable(format!("the connection is closed or idle for {IDLE_TIMEOUT:?}"))
        })?;
        MemberRequest::decode(&frame)
    }

    async fn send_response(&mut self, response: MemberResponse) -> Result<(), ApiError> {
        push_member_result(&mut self.output, &Ok(response));
        self.flush_responses().await
    }

    async fn flush_responses(&mut self) -> Result<(), ApiError> {
        timeout(IDLE_TIMEOUT, self.output.flush(&mut self.stream)).await.map_err(|_| {
            ApiError::unavailable(format!("the peer read no response for {IDLE_TIMEOUT:?}"))
        })?
    }

    async fn close_with_refusal(mut self, error: MemberError) {
        tracing::debug!(%error, "closing a connection");
        let reason = ApiError::unavailable(error.to_string());
        push_member_result(&mut self.output, &Err(error));
        close_with_error(self.stream, self.output, &reason).await;
    }
}

/// Needs object storage only for a log whose header this process has not read, so an owner can reconnect
/// during an outage. A readable header decides whether `first_position` is trimmed.
async fn open_log(
    node: &Node,
    log_id: LogId,
    first_position: u64,
) -> Result<(u64, watch::Receiver<()>), MemberError> {
    let result = node.replicas.lock().open_log(log_id, first_position);
    if !matches!(result, Err(MemberError::Failed(_))) {
        return result;
    }
    let has_header = || node.replicas.lock().has_header(log_id);
    if !has_header() {
        refresh_header(node, log_id).await?;
    } else {
        match timeout(TRIM_CHECK_TIMEOUT, refresh_header(node, log_id)).await {
            Ok(result) if result.is_ok() || !has_header() => result?,
            _ => node.replicas.lock().skip_trimmed_segments(log_id, first_position)?,
        }
    }
    node.replicas.lock().open_log(log_id, first_position)
}

/// Answers a request that does not depend on the state of its connection.
async fn answer_query(node: &Node, request: MemberRequest) -> MemberResult {
    match request {
        MemberRequest::Confirm { log_id, incarnation } => {
            node.check_incarnation(incarnation)?;
            node.metrics.count_confirmation();
            match node.replicas.lock().is_fenced(log_id) {
                true => Err(MemberError::Fenced),
                false => Ok(MemberResponse::Confirmed),
            }
        }
        MemberRequest::Fence { log_id, member } => {
            let standing = node.assess_standing(&member)?;
            // A restarted member needs the header's `trim_position` to tell whether it has lost data.
            if standing == Standing::Unchanged {
                node.replicas.lock().request_fence(log_id);
            }
            fence_log(node, log_id).await?;
            let summary = node.replicas.lock().summarize_log(log_id, standing)?;
            tracing::info!(%log_id, ?summary, "answered a sealer");
            Ok(MemberResponse::Fenced(summary))
        }
        MemberRequest::Read { log_id, position } => {
            fence_log(node, log_id).await?;
            read_segments(node, log_id, position).await.map(MemberResponse::Segments)
        }
        MemberRequest::Open { .. } | MemberRequest::Append { .. } | MemberRequest::WatchSpace => {
            let message =
                "a connection must send Open exactly once, and before any Append or WatchSpace";
            Err(ApiError::invalid_argument(message).into())
        }
    }
}

async fn fence_log(node: &Node, log_id: LogId) -> Result<(), MemberError> {
    if !node.replicas.lock().is_fenced(log_id) {
        refresh_header(node, log_id).await?;
    }
    node.replicas.lock().check_sealing(log_id)
}

async fn read_segments(
    node: &Node,
    log_id: LogId,
    position: u64,
) -> Result<Vec<Bytes>, MemberError> {
    let locate_segments = || node.replicas.lock().files.locate_segments(log_id, position);
    let numbers = match locate_segments() {
        SegmentLocation::Cached(segments) => return Ok(segments),
        SegmentLocation::OnDisk(numbers) => numbers,
    };
    let mut cause = "it is in no journal file".to_owned();
    for name in numbers.iter().map(|number| number.get_name()) {
        cause = match node.disk.read_file(&name).await {
            Ok(content) => {
                let records = scan_journal_file(&content, node.member.disk_id);
                let segments = select_segments(&records, log_id, position);
                if !segments.is_empty() {
                    return Ok(segments);
                }
                format!("its record in {name} is corrupt")
            }
            Err(error) => format!("cannot read {name}: {error}"),
        };
    }
    // If another sealer has finished, the file may have been reused during the read.
    node.replicas.lock().check_sealing(log_id)?;
    if locate_segments() != SegmentLocation::OnDisk(numbers) {
        // The segments were moved, so that their file could be erased.
        return Box::pin(read_segments(node, log_id, position)).await;
    }
    Err(MemberError::Failed(ApiError::data_corrupt(format!(
        "log server {} cannot supply segment {position} of log {log_id}: {cause}",
        node.member.id
    ))))
}
