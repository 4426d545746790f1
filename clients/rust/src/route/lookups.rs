//! Asks the controller whether a database has another owner.
//!
//! Invariant: at most one lookup per route runs, in the background. Retries never wait for it, so a
//! database keeps working without a controller.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagestore_protocol::{
    Connection, Request, Response,
    control::{ControllerRequest, DatabaseInfo},
};
use pagestore_types::{ApiError, ErrorCode, ServerAddress};
use tokio::time::Instant;

use super::{Route, State};
use crate::{
    retry::{Retry, measure_outage},
    servers::ServerState,
};

const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// A failing database may ask at intervals that triple up to this, even without a budget. Its failure may be
/// its own, and the controller counts the databases whose clients report a server as unreachable. It also
/// recovers those first that were looked up between a fault and its verdict.
const MAX_EXEMPT_FAILURE_INTERVAL: Duration = Duration::from_secs(1);
/// A database whose requests have only been slow for this long may ask this often.
const EXEMPT_DELAY_INTERVAL: Duration = Duration::from_secs(10);
/// A slow request counts as failed if its server has sent nothing for this long. That exceeds the interval
/// between the pings of a connection.
const MAX_SILENCE: Duration = Duration::from_millis(600);
/// A server that has acknowledged a commit this recently has not been failed over.
const ACKNOWLEDGEMENT_VALIDITY: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LookupCause {
    /// A request or a connection has failed.
    Failure,
    /// A request is overdue at a server that may only be slow.
    Delay,
}

impl Route {
    /// Asks the controller about a request that has been due since `due_time`, and fails it if the
    /// owner has changed. A server that has lost its object store still answers pings.
    pub fn check_overdue_request(
        self: &Arc<Self>,
        connection: &Connection,
        due_time: Instant,
    ) -> Result<(), ApiError> {
        if Instant::now() >= due_time {
            self.start_lookup(due_time, LookupCause::Delay);
        }
        let state = self.state.lock();
        if state.server.address == connection.get_address() && state.lookup_refusal.is_none() {
            return Ok(());
        }
        let message = format!("{} is no longer the owner", connection.get_address());
        Err(ApiError::unavailable(message))
    }

    /// Starts a lookup unless one is running or recent, or the server's budget defers it. The interval
    /// grows with the age of the failure.
    pub fn start_lookup(self: &Arc<Self>, failure_start: Instant, cause: LookupCause) {
        let interval = (failure_start.elapsed() / 10 + measure_outage(failure_start) / 4)
            .clamp(MIN_LOOKUP_INTERVAL, MAX_LOOKUP_INTERVAL);
        let mut state = self.state.lock();
        let interval = interval.min(state.max_lookup_interval);
        let idle_duration = state.last_lookup_start.map_or(Duration::MAX, |start| start.elapsed());
        if state.is_lookup_running || idle_duration < interval {
            return;
        }
        let owner = state.server_state.clone();
        let cause =
            if owner.peer.measure_silence() >= MAX_SILENCE { LookupCause::Failure } else { cause };
        let may_start = match cause {
            LookupCause::Failure => {
                let exempt_interval =
                    (failure_start.elapsed() * 2 / 3).min(MAX_EXEMPT_FAILURE_INTERVAL);
                owner.lookup_budget.try_start_lookup(interval) || idle_duration >= exempt_interval
            }
            LookupCause::Delay
                if idle_duration.min(failure_start.elapsed()) >= EXEMPT_DELAY_INTERVAL =>
            {
                true
            }
            LookupCause::Delay
                if owner.commit_window.has_recent_response(ACKNOWLEDGEMENT_VALIDITY) =>
            {
                return;
            }
            LookupCause::Delay => owner.lookup_budget.try_start_lookup(interval),
        };
        if may_start {
            self.spawn_lookup(&mut state);
        } else if !std::mem::replace(&mut state.is_lookup_deferred, true) {
            owner.lookup_budget.defer_route(self);
        }
    }

    fn spawn_lookup(self: &Arc<Self>, state: &mut State) {
        (state.is_lookup_running, state.last_lookup_start) = (true, Some(Instant::now()));
        tokio::spawn(self.clone().look_up_owner(state.server.clone(), state.server_state.clone()));
    }

    /// Starts the lookups that `former_owner`'s budget has deferred, unless their routes have left it.
    fn start_deferred_lookups(former_owner: &Arc<ServerState>) {
        for route in former_owner.lookup_budget.record_new_owner().iter().filter_map(Weak::upgrade)
        {
            let mut state = route.state.lock();
            if Arc::ptr_eq(&state.server_state, former_owner)
                && std::mem::take(&mut state.is_lookup_deferred)
                && !state.is_lookup_running
            {
                route.spawn_lookup(&mut state);
            }
        }
    }

    async fn look_up_owner(
        self: Arc<Self>,
        previous_server: ServerAddress,
        owner: Arc<ServerState>,
    ) {
        let is_unreachable =
            self.state.lock().connection.as_ref().is_none_or(Connection::is_closed);
        let request = ControllerRequest::GetDatabase {
            is_catalog_only: false,
            database: self.database_id.into(),
            unreachable_server: is_unreachable.then(|| previous_server.id.clone()),
        };
        let request = Request::Controller(Box::new(request));
        let mut retry = Retry::new(LOOKUP_TIMEOUT, LOOKUP_TIMEOUT);
        let token = self.get_controller().connector.get_token();
        let mut response = retry.try_each_controller(self.get_controller(), &request).await;
        let mut is_refused =
            response.as_ref().is_err_and(|it| it.code == ErrorCode::Unauthenticated);
        if is_refused {
            match self.get_controller().renew_token().await {
                Ok(false) => {}
                Err(cause) if !cause.is_retryable() => {
                    is_refused = cause.code != ErrorCode::DatabaseNotFound;
                    response = Err(cause);
                }
                Ok(true) | Err(_) => is_refused = false,
            }
        }
        let refusal = response.as_ref().err().filter(|_| is_refused);

        let mut state = self.state.lock();
        state.is_lookup_running = false;
        state.token_refusal = refusal.map(|error| Box::new((token, error.clone())));
        let retry_after_ms = response.as_ref().err().and_then(|error| error.retry_after_ms);
        state.max_lookup_interval = retry_after_ms.map_or(MAX_LOOKUP_INTERVAL, |delay_ms| {
            Duration::from_millis(delay_ms.into()).max(MIN_LOOKUP_INTERVAL)
        });
        let server = match response.and_then(Response::decode_json::<DatabaseInfo>) {
            Err(ApiError { owner: Some(server), page_size: Some(_), .. }) => Ok(*server),
            result => result.map(|info| info.server),
        };
        let has_new_owner = server.as_ref().is_ok_and(|server| *server != previous_server);
        match server {
            // A hint that arrived during the lookup is at least as recent as its result.
            Ok(server) if state.server == previous_server => self.set_server(&mut state, server),
            Err(error) if error.code == ErrorCode::DatabaseNotFound => {
                state.lookup_refusal = Some(error);
                self.change_signal.notify_waiters();
            }
            Ok(_) => {}
            Err(error) => {
                tracing::debug!(database_id = %self.database_id, %error, "route lookup failed")
            }
        }
        drop(state);
        match has_new_owner {
            true => Self::start_deferred_lookups(&owner),
            false => owner.lookup_budget.record_same_owner(),
        }
    }
}
