//! Asks a server that has throttled a database for capacity, before further commits are sent to it.
//!
//! A server can refuse a commit only after it has arrived, and then refuses its successors too. Resending
//! them would fill the link with several bytes for each that is accepted.
//!
//! Credit is only advice. After any error but `throttled`, the commits are sent, and get their own answer.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use pagestore_protocol::{
    CommitRequest, Connection, PendingResponse, Request, Response,
    control::{CommitCredit, CreditRequest, ServerRequest},
};
use pagestore_types::{Commit, ErrorCode, Lsn};
use tokio::time::{Instant, timeout_at};

use crate::{config::MAX_TIMEOUT, route::Route};

/// One request covers this much, or one commit.
const MAX_CREDIT_BYTES: usize = 1 << 20;
/// A resend of this much costs little more than a request for credit.
const MAX_EXEMPT_BYTES: usize = 32 << 10;
/// A writer needs credit for this long after a refusal, or after it has had to wait for credit.
const SHORTAGE_DURATION: Duration = Duration::from_secs(10);
/// A commit that gets no credit for this long is sent without. Its refusal names the cause, or is final.
const MAX_CREDIT_WAIT: Duration = Duration::from_secs(10);

struct PendingCredit {
    response: PendingResponse,
    lsn: Lsn,
    send_time: Instant,
}

/// The credit of one writer.
#[derive(Default)]
pub(crate) struct CreditAccount {
    shortage_time: Option<Instant>,
    /// The commits through this LSN have credit.
    granted_lsn: Lsn,
    pending: Option<PendingCredit>,
    /// When the first of the requests since the last grant was sent.
    wait_start_time: Option<Instant>,
}

/// Returns a request for `first_commit` and as many of its `successors` as one may cover.
pub(crate) fn create_credit_request<'a>(
    first_commit: &Commit,
    successors: impl Iterator<Item = &'a Commit>,
) -> CreditRequest {
    let (mut lsn, mut byte_count) = (first_commit.lsn, first_commit.get_byte_count());
    for commit in successors {
        if byte_count + commit.get_byte_count() > MAX_CREDIT_BYTES {
            break;
        }
        (lsn, byte_count) = (commit.lsn, byte_count + commit.get_byte_count());
    }
    CreditRequest { previous_lsn: first_commit.previous_lsn, lsn, byte_count: byte_count as u64 }
}

impl CreditAccount {
    /// Is called when the commits in flight are abandoned.
    pub fn revoke_credit(&mut self, is_throttled: bool) {
        let shortage_time = is_throttled.then(Instant::now).or(self.shortage_time);
        *self = Self { shortage_time, ..Self::default() };
    }

    /// `pipeline_bytes` includes the commit at `lsn`.
    pub fn may_send(&self, lsn: Lsn, pipeline_bytes: usize) -> bool {
        lsn <= self.granted_lsn
            || (!self.is_waiting()
                && (pipeline_bytes <= MAX_EXEMPT_BYTES
                    || self.shortage_time.is_none_or(|time| time.elapsed() >= SHORTAGE_DURATION)))
    }

    pub fn is_waiting(&self) -> bool {
        self.pending.is_some()
    }

    pub fn request_credit(
        &mut self,
        route: &Route,
        connection: &Connection,
        request: CreditRequest,
    ) {
        let (lsn, send_time) = (request.lsn, Instant::now());
        let request = Box::new(ServerRequest::RequestCredit(request));
        let request = Request::Server { database_id: route.database_id, request };
        let response = connection.send(&request, send_time + MAX_TIMEOUT);
        self.pending = Some(PendingCredit { response, lsn, send_time });
        self.wait_start_time.get_or_insert(send_time);
    }

    /// Ready with whether the pending request has been granted. A refused one must be repeated.
    pub fn poll_grant(&mut self, context: &mut Context<'_>, route: &Arc<Route>) -> Poll<bool> {
        let Some(PendingCredit { response, lsn, send_time }) = &mut self.pending else {
            return Poll::Pending;
        };
        let result = ready!(
            response.poll_with_check(context, |it| route.check_overdue_request(it, *send_time))
        );
        let (is_refused, has_waited) = match result.and_then(Response::decode_json) {
            Ok(CommitCredit { has_waited }) => (false, has_waited),
            Err(error) => (error.code == ErrorCode::Throttled, error.code == ErrorCode::Throttled),
        };
        // A refusal without a wait concerns the request itself, and repeating it would be a busy loop.
        let is_granted = !is_refused
            || send_time.elapsed() < CreditRequest::MIN_WAIT / 2
            || self.wait_start_time.is_none_or(|time| time.elapsed() >= MAX_CREDIT_WAIT);
        if is_granted {
            (self.granted_lsn, self.wait_start_time) = (*lsn, None);
        }
        self.shortage_time = has_waited.then(Instant::now).or(self.shortage_time);
        self.pending = None;
        Poll::Ready(is_granted)
    }
}

/// Waits for credit if `request` is a commit that was sent without a writer, and has been throttled.
pub(crate) async fn wait_for_commit_credit(
    route: &Arc<Route>,
    connection: &Connection,
    request: Request,
    deadline: Instant,
) {
    let Request::Commit(CommitRequest { commit, .. }) = request else { return };
    let mut account = CreditAccount::default();
    account.revoke_credit(true);
    // The last attempt must have time for its own refusal, which names the cause.
    let deadline = deadline - (deadline - Instant::now()) / 2;
    while !account.may_send(commit.lsn, commit.get_byte_count()) {
        account.request_credit(
            route,
            connection,
            create_credit_request(&commit, std::iter::empty()),
        );
        if timeout_at(deadline, poll_fn(|context| account.poll_grant(context, route)))
            .await
            .is_err()
        {
            return;
        }
    }
}
