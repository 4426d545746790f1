//! Connections to log servers that reopen themselves and report a silent member.
//!
//! The task that uses them polls them directly, so a response costs one wake-up. Timeouts count
//! ticks instead of time, so that a pause of this process makes no member look silent.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use pagestore_log_protocol::{MemberConnection, MemberError, MemberResponse};
use pagestore_types::{ApiError, LogMember};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::Destination;
use crate::owner::shared::SharedState;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A member has failed once it has owed a response for this long, which outlasts a TCP retransmission.
const RESPONSE_TIMEOUT_TICKS: u32 = 5;
/// The first response may also need a read of the header from object storage.
const FIRST_RESPONSE_TIMEOUT_TICKS: u32 = 20;
/// A silent connection is replaced, because its peer may have gone without closing it.
const RECONNECT_TICKS: u32 = 30;

enum LinkState {
    Connecting(BoxFuture<'static, Result<MemberConnection, MemberError>>),
    Connected(Box<MemberConnection>),
    /// Until a later tick.
    Closed,
    /// Final, since an incarnation never returns.
    Restarted,
}

pub(in crate::owner) enum LinkEvent {
    /// The requests on the previous connection will get no response.
    Connected,
    Response(MemberResponse),
}

pub(in crate::owner) struct MemberLink {
    pub member: LogMember,
    state: LinkState,
    silent_tick_count: u32,
    timeout_ticks: u32,
    last_error: Option<MemberError>,
}

impl MemberLink {
    pub fn get_connection(&mut self) -> Option<&mut MemberConnection> {
        match &mut self.state {
            LinkState::Connected(connection) => Some(connection),
            _ => None,
        }
    }

    pub fn has_restarted(&self) -> bool {
        matches!(self.state, LinkState::Restarted)
    }

    pub fn record_progress(&mut self) {
        (self.silent_tick_count, self.timeout_ticks) = (0, RESPONSE_TIMEOUT_TICKS);
        self.last_error = None;
    }

    /// Ends a connection that cannot continue.
    pub fn close_connection(&mut self, reason: String) {
        self.record_error(ApiError::unavailable(reason).into());
    }

    /// Sends the queued requests. It fences the log if the member says that it is being sealed.
    pub fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        shared: &SharedState,
    ) -> Poll<LinkEvent> {
        let result = match &mut self.state {
            LinkState::Connecting(connect) => {
                ready!(connect.poll_unpin(context)).map(|connection| {
                    self.state = LinkState::Connected(Box::new(connection));
                    LinkEvent::Connected
                })
            }
            LinkState::Connected(connection) => {
                ready!(connection.poll_response(context)).map(LinkEvent::Response)
            }
            LinkState::Closed | LinkState::Restarted => return Poll::Pending,
        };
        let error = match result {
            Ok(event) => return Poll::Ready(event),
            Err(error) => error,
        };
        if error == MemberError::Fenced {
            shared.fence(&format!("log server {} reports that it is being sealed", self.member.id));
        }
        self.record_error(error);
        Poll::Pending
    }

    /// `is_waiting` tells whether the member owes a response.
    pub fn record_tick(&mut self, shared: &SharedState, is_waiting: bool) {
        self.silent_tick_count = if is_waiting { self.silent_tick_count + 1 } else { 0 };
        let tick_count = self.silent_tick_count;
        if tick_count == self.timeout_ticks {
            let (id, address) = (&self.member.id, &self.member.address);
            let error = self.last_error.as_ref().map(tracing::field::display);
            tracing::warn!(%id, address, error, "a log server does not respond");
        }
        if tick_count >= self.timeout_ticks || self.has_restarted() {
            shared.member_health.report_failure(self.member.incarnation);
        }
        let needs_connection = match self.state {
            LinkState::Closed => {
                tick_count < self.timeout_ticks || tick_count.is_multiple_of(RESPONSE_TIMEOUT_TICKS)
            }
            LinkState::Connected(_) => tick_count > 0 && tick_count.is_multiple_of(RECONNECT_TICKS),
            LinkState::Connecting(_) | LinkState::Restarted => false,
        };
        if needs_connection {
            self.state = start_connecting(shared, &self.member);
        }
    }

    fn record_error(&mut self, error: MemberError) {
        self.state = match error {
            MemberError::Restarted => LinkState::Restarted,
            _ => LinkState::Closed,
        };
        (self.timeout_ticks, self.last_error) = (RESPONSE_TIMEOUT_TICKS, Some(error));
    }
}

fn start_connecting(shared: &SharedState, member: &LogMember) -> LinkState {
    let services = shared.replication.get().expect("only these services name an ensemble");
    let (environment, token) = (shared.environment.clone(), services.token.get_secret());
    let address = member.address.clone();
    let connect = async move { MemberConnection::connect(&environment, &address, &token).await };
    LinkState::Connecting(connect.boxed())
}

/// One link per member of some destinations, each with its user's state `T`.
#[derive(Default)]
pub(in crate::owner) struct LinkSet<T> {
    pub links: Vec<(MemberLink, T)>,
    /// A log without log servers has no timer.
    ticks: Option<Interval>,
}

impl<T: Default> LinkSet<T> {
    /// Keeps the links of the members that remain.
    pub fn set_members<'a>(
        &mut self,
        shared: &SharedState,
        destinations: impl Iterator<Item = &'a Destination> + Clone,
    ) {
        let members = destinations.filter_map(Destination::get_members).flatten();
        self.links.retain(|(link, _)| members.clone().any(|member| *member == link.member));
        for member in members {
            if self.get_state(member).is_none() {
                let link = MemberLink {
                    member: member.clone(),
                    state: start_connecting(shared, member),
                    silent_tick_count: 0,
                    timeout_ticks: FIRST_RESPONSE_TIMEOUT_TICKS,
                    last_error: None,
                };
                self.links.push((link, T::default()));
            }
        }
        let create_ticks = || {
            let mut ticks = interval_at(Instant::now() + TICK_INTERVAL, TICK_INTERVAL);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            ticks
        };
        self.ticks =
            (!self.links.is_empty()).then(|| self.ticks.take().unwrap_or_else(create_ticks));
    }

    pub fn get_state(&self, member: &LogMember) -> Option<&T> {
        self.links.iter().find(|(link, _)| link.member == *member).map(|(_, state)| state)
    }

    /// Returns whether the caller must call [`MemberLink::record_tick`] on each link. The task is
    /// woken at the next tick.
    pub fn take_tick(&mut self, context: &mut Context<'_>) -> bool {
        let Some(ticks) = &mut self.ticks else { return false };
        let mut has_ticked = false;
        while ticks.poll_tick(context).is_ready() {
            has_ticked = true;
        }
        has_ticked
    }
}
