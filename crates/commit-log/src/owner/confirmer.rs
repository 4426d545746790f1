//! Confirms that a log is not sealed, with one round of requests for all concurrent callers.
//!
//! Invariant: a caller receives only the result of a round that started after its call. Ownership
//! moves only once the log is sealed, and either of these proves that it was not:
//! - The header is still `open`.
//! - A quorum of each ensemble that the header may name is not fenced.
//!
//! A caller that finds no round in progress starts a *direct* one, and polls the links itself, which
//! saves two thread wake-ups. It locks them only during a poll and never polls them during a round of
//! the task, so a caller that stops polling delays nobody else.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::FutureExt;
use pagestore_log_protocol::{MemberRequest, MemberResponse};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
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
/// After this long, the caller of a direct round joins the next round of the task.
const DIRECT_ROUND_TIMEOUT: Duration = Duration::from_millis(5);

type Reply = oneshot::Sender<Result<(), LogError>>;

pub(super) struct Confirmer {
    shared: Arc<SharedState>,
    members: Arc<Mutex<MemberRounds>>,
    requests: mpsc::Sender<Reply>,
}

impl Confirmer {
    /// Also returns the task that sends the requests.
    pub fn new(shared: Arc<SharedState>) -> (Self, impl Future<Output = ()>) {
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let members = Arc::<Mutex<MemberRounds>>::default();
        let confirmer = Self { shared: shared.clone(), members: members.clone(), requests };
        let task = async move {
            shared.stopped.run_until_cancelled(serve_requests(&shared, &members, receiver)).await;
            members.lock().links = LinkSet::default();
        };
        (confirmer, task)
    }

    pub async fn confirm_ownership(&self) -> Result<(), LogError> {
        if self.run_direct_round().await && !self.shared.stopped.is_cancelled() {
            return Ok(());
        }
        let (reply, result) = oneshot::channel();
        self.requests.send(reply).await.map_err(|_| LogClosed)?;
        result.await.map_err(|_| LogClosed)?
    }

    /// Returns whether a direct round was possible and has confirmed the ownership.
    async fn run_direct_round(&self) -> bool {
        let required = self.shared.required_destinations.borrow().clone();
        let Some(mut confirmation) = self.members.lock().start_direct_round(required) else {
            return false;
        };
        let poll_round = poll_fn(|context| {
            let mut members = self.members.lock();
            if !members.has_task_round && confirmation.is_empty() {
                members.poll_links(context, &self.shared, Poller::Caller);
            }
            confirmation.poll_unpin(context)
        });
        matches!(timeout(DIRECT_ROUND_TIMEOUT, poll_round).await, Ok(Ok(())))
    }
}

async fn serve_requests(
    shared: &SharedState,
    members: &Mutex<MemberRounds>,
    mut requests: mpsc::Receiver<Reply>,
) {
    let (mut replies, mut hedge) = (Vec::new(), AdaptiveHedge::new(Some(HEDGE_FACTOR)));
    let mut destinations = shared.required_destinations.subscribe();
    loop {
        tokio::select! {
            biased;
            reply_count = requests.recv_many(&mut replies, MAX_QUEUED_REQUESTS) => if reply_count == 0 {
                return;
            },
            _ = destinations.changed() => {}
            () = poll_until(shared, members, |_| false) => {}
        }
        let required = destinations.borrow_and_update().clone();
        members.lock().links.set_members(shared, required.iter());
        if replies.is_empty() {
            continue;
        }
        let round = members.lock().start_task_round();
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
            () = poll_until(shared, members, |it| it.has_confirmed(round, &required)) => Ok(()),
            result = read_header => result,
        };
        members.lock().has_task_round = false;
        // An owner that closes its own log fences no member.
        if shared.stopped.is_cancelled() {
            result = result.and(Err(LogClosed.into()));
        }
        for reply in replies.drain(..) {
            _ = reply.send(result.clone());
        }
    }
}

async fn poll_until(
    shared: &SharedState,
    members: &Mutex<MemberRounds>,
    is_done: impl Fn(&MemberRounds) -> bool,
) {
    poll_fn(|context| {
        let mut members = members.lock();
        members.poll_links(context, shared, Poller::Task);
        if is_done(&members) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Only the task polls the timer and the connection attempts, so that they keep waking it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Poller {
    Task,
    Caller,
}

struct DirectRound {
    round: u64,
    required: RequiredDestinations,
    confirmation: oneshot::Sender<()>,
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
    has_task_round: bool,
    /// Whoever polls the links completes it.
    direct_round: Option<DirectRound>,
}

impl MemberRounds {
    fn start_task_round(&mut self) -> u64 {
        self.has_task_round = true;
        self.round += 1;
        self.round
    }

    fn start_direct_round(
        &mut self,
        required: RequiredDestinations,
    ) -> Option<oneshot::Receiver<()>> {
        self.direct_round.take_if(|direct| direct.confirmation.is_closed());
        if self.has_task_round || self.direct_round.is_some() || required.has_store() {
            return None;
        }
        let (confirmation, receiver) = oneshot::channel();
        self.round += 1;
        self.direct_round = Some(DirectRound { round: self.round, required, confirmation });
        Some(receiver)
    }

    fn has_confirmed(&self, round: u64, required: &RequiredDestinations) -> bool {
        let has_member_confirmed = |member: &_| {
            self.links.get_state(member).is_some_and(|state| state.confirmed_round >= round)
        };
        required.iter().all(|destination| {
            (destination.get_members())
                .is_some_and(|members| compute_quorum_value(members, has_member_confirmed))
        })
    }

    fn poll_links(&mut self, context: &mut Context<'_>, shared: &SharedState, poller: Poller) {
        let has_ticked = poller == Poller::Task && self.links.take_tick(context);
        for (link, progress) in &mut self.links.links {
            if poller == Poller::Caller && link.get_connection().is_none() {
                continue;
            }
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
        if let Some(DirectRound { round, required, .. }) = &self.direct_round
            && self.has_confirmed(*round, required)
            && let Some(direct) = self.direct_round.take()
        {
            _ = direct.confirmation.send(());
        }
    }
}
