//! Confirms that a log is not sealed, with one round of requests for all concurrent callers.
//!
//! Invariant: a caller receives only the result of a round that started after its call. Ownership
//! moves only once the log is sealed, and either of these proves that it was not:
//! - The header is still `open`.
//! - A quorum of each ensemble that the header may name is not fenced.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use pagestore_log_protocol::{MemberRequest, MemberResponse};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::{
    replication::{LinkEvent, LinkSet, RequiredDestinations, compute_quorum_value},
    shared::SharedState,
};
use crate::{LogClosed, LogError, retry::AdaptiveHedge};

/// Further callers wait for capacity in the queue.
const MAX_QUEUED_REQUESTS: usize = 65_536;

/// A header read that takes this multiple of the median latency is sent a second time.
const HEDGE_FACTOR: f64 = 2.0;
/// If the log servers have not confirmed by then, the header is read as well.
const HEADER_READ_DELAY: Duration = Duration::from_millis(20);

type Reply = oneshot::Sender<Result<(), LogError>>;

pub(super) struct Confirmer {
    requests: mpsc::Sender<Reply>,
}

impl Confirmer {
    /// Also returns the task that sends the requests.
    pub fn new(shared: Arc<SharedState>) -> (Self, impl Future<Output = ()>) {
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let task = async move {
            shared.stopped.run_until_cancelled(serve_requests(&shared, receiver)).await;
        };
        (Self { requests }, task)
    }

    pub async fn confirm_ownership(&self) -> Result<(), LogError> {
        let (reply, result) = oneshot::channel();
        self.requests.send(reply).await.map_err(|_| LogClosed)?;
        result.await.map_err(|_| LogClosed)?
    }
}

async fn serve_requests(shared: &SharedState, mut requests: mpsc::Receiver<Reply>) {
    let (mut replies, mut hedge) = (Vec::new(), AdaptiveHedge::new(Some(HEDGE_FACTOR)));
    let mut destinations = shared.required_destinations.subscribe();
    let mut members = MemberRounds::default();
    loop {
        tokio::select! {
            biased;
            reply_count = requests.recv_many(&mut replies, MAX_QUEUED_REQUESTS) => if reply_count == 0 {
                return;
            },
            _ = destinations.changed() => {}
            () = members.poll_until(shared, |_| false) => {}
        }
        let required = destinations.borrow_and_update().clone();
        members.links.set_members(shared, required.iter());
        if replies.is_empty() {
            continue;
        }
        members.round += 1;
        let read_header = async {
            if !required.has_store() {
                sleep(HEADER_READ_DELAY).await;
            }
            let result = hedge.hedge.run_request(|| shared.ensure_header_open()).await;
            hedge.record_latency(&result);
            result.value
        };
        let mut result = tokio::select! {
            biased;
            () = members.poll_until(shared, |members| members.has_confirmed(&required)) => Ok(()),
            result = read_header => result,
        };
        // An owner that closes its own log fences no member.
        if shared.stopped.is_cancelled() {
            result = result.and(Err(LogClosed.into()));
        }
        for reply in replies.drain(..) {
            _ = reply.send(result.clone());
        }
    }
}

#[derive(Default)]
struct MemberProgress {
    /// A member has one request at a time, so a slow one accumulates none.
    requested_round: Option<u64>,
    confirmed_round: u64,
}

/// Asks each member to confirm the latest round. Every tick sends a probe too, so that an idle log
/// notices a silent or restarted member.
#[derive(Default)]
struct MemberRounds {
    links: LinkSet<MemberProgress>,
    /// The round of the latest callers. A probe repeats it.
    round: u64,
}

impl MemberRounds {
    fn has_confirmed(&self, required: &RequiredDestinations) -> bool {
        let has_member_confirmed = |member: &_| {
            self.links.get_state(member).is_some_and(|state| state.confirmed_round == self.round)
        };
        required.iter().all(|destination| {
            (destination.get_members())
                .is_some_and(|members| compute_quorum_value(members, has_member_confirmed))
        })
    }

    async fn poll_until(&mut self, shared: &SharedState, is_done: impl Fn(&Self) -> bool) {
        poll_fn(|context| {
            self.poll_links(context, shared);
            if is_done(self) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    fn poll_links(&mut self, context: &mut Context<'_>, shared: &SharedState) {
        let has_ticked = self.links.take_tick(context);
        for (link, progress) in &mut self.links.links {
            if has_ticked {
                let is_waiting =
                    progress.requested_round.is_some() || link.get_connection().is_none();
                link.record_tick(shared, is_waiting);
            }
            let mut needs_probe = has_ticked;
            let (log_id, incarnation) = (shared.log_id, link.member.incarnation);
            loop {
                if progress.requested_round.is_none()
                    && (std::mem::take(&mut needs_probe) || progress.confirmed_round < self.round)
                    && let Some(connection) = link.get_connection()
                {
                    connection.push_request(&MemberRequest::Confirm { log_id, incarnation });
                    progress.requested_round = Some(self.round);
                }
                let Poll::Ready(event) = link.poll_event(context, shared) else { break };
                match (event, progress.requested_round.take()) {
                    (LinkEvent::Connected, _) => needs_probe = true,
                    (LinkEvent::Response(MemberResponse::Confirmed), Some(round)) => {
                        progress.confirmed_round = round;
                        link.record_progress();
                    }
                    (LinkEvent::Response(response), _) => {
                        link.close_connection(format!("unexpected response {response:?}"));
                    }
                }
            }
        }
    }
}
