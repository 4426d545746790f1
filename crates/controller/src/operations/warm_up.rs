//! Fills the caches of a move's destination and flushes its source, while the source still serves.

use std::time::Duration;

use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, FollowerCandidate, ServerAddress, ServerId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Attempt;
use crate::{
    catalog::{MoveReason, ServerRecord},
    fleet::MAX_PREFETCH_TIMEOUT,
};

/// A warm-up round that took longer than this is repeated, because the source has ingested more.
const SHORT_PREFETCH_ROUND: Duration = Duration::from_millis(100);
const MAX_PREFETCH_ROUND_COUNT: usize = 2;
/// The flushes between the warm-up and the release end with one that is this short.
const SHORT_FLUSH: Duration = Duration::from_millis(50);
const BACKLOG_FLUSH_TIMEOUT: Duration = Duration::from_millis(1500);
/// The database's commits wait while the destination loads the layers of the final flush.
const FINAL_PREFETCH_TIMEOUT: Duration = Duration::from_millis(150);
const PREFETCH_END_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The result of `PrepareMove`, which only servers interpret.
pub(super) type HotSet = serde_json::Value;

impl Attempt {
    /// Returns the latest hot set. It is an optimization, so neither a timeout nor an error stops the move.
    pub(super) async fn warm_up_destination(
        &self,
        source: &ServerRecord,
        destination: &ServerRecord,
        reason: MoveReason,
    ) -> Option<HotSet> {
        let (id, view) = (self.record.id, self.fleet.get_view());
        let is_among_busiest = view.get_condition(&source.id).iter_busiest_ids().any(|it| it == id);
        let round_count = if is_among_busiest { MAX_PREFETCH_ROUND_COUNT } else { 1 };
        let timeout_s = match reason {
            MoveReason::Recovery => return None,
            MoveReason::Request => MAX_PREFETCH_TIMEOUT.as_secs(),
            // The largest databases start first, and share the destination with hundreds of others.
            _ if is_among_busiest => 8,
            _ => 3,
        };
        let deadline = Instant::now() + Duration::from_secs(timeout_s);
        let (mut latest_hot_set, mut is_round_short) = (None, false);
        if self.warm_follower(source, destination, deadline - Instant::now()).await {
            _ = timeout(BACKLOG_FLUSH_TIMEOUT, self.flush_backlog(source, &mut latest_hot_set))
                .await;
            return latest_hot_set;
        }
        let run_rounds = async {
            for _ in 0..round_count {
                let start_time = Instant::now();
                let hot_set: HotSet =
                    self.fleet.call_server(source, id, ServerRequest::PrepareMove).await?;
                latest_hot_set = Some(hot_set.clone());
                self.prefetch_hot_set(destination, hot_set, deadline - Instant::now()).await?;
                is_round_short = start_time.elapsed() <= SHORT_PREFETCH_ROUND;
                if is_round_short || Instant::now() >= deadline {
                    break;
                }
            }
            Ok::<_, ApiError>(())
        };
        if let Ok(Err(error)) = timeout_at(deadline, run_rounds).await {
            tracing::debug!(%id, %error, "the destination could not be warmed up");
        } else if !is_round_short {
            _ = timeout(BACKLOG_FLUSH_TIMEOUT, self.flush_backlog(source, &mut latest_hot_set))
                .await;
        }
        latest_hot_set
    }

    /// Returns whether `destination` has a follower of the database, which then needs no prefetch.
    async fn warm_follower(
        &self,
        source: &ServerRecord,
        destination: &ServerRecord,
        max_wait: Duration,
    ) -> bool {
        let ServerRecord { id, address, log_id, .. } = destination.clone();
        let destination =
            FollowerCandidate { server: ServerAddress { id, address }, log_id, zone: None };
        let request =
            ServerRequest::WarmFollower { destination, timeout_ms: max_wait.as_millis() as u32 };
        let call = self.fleet.call_server(source, self.record.id, request);
        timeout(max_wait + SHORT_PREFETCH_ROUND, call).await == Ok(Ok(true))
    }

    /// Has the attached `destination` load the layers that were written since `hot_set` was made.
    pub(super) async fn finish_warm_up(&self, destination: &ServerRecord, hot_set: Option<HotSet>) {
        if let Some(hot_set) = hot_set {
            let prefetch = self.prefetch_hot_set(destination, hot_set, FINAL_PREFETCH_TIMEOUT);
            _ = timeout(FINAL_PREFETCH_TIMEOUT, prefetch).await;
        }
    }

    async fn prefetch_hot_set(
        &self,
        destination: &ServerRecord,
        hot_set: HotSet,
        prefetch_timeout: Duration,
    ) -> Result<(), ApiError> {
        let timeout_ms = Some(prefetch_timeout.as_millis() as u32);
        let request = ServerRequest::Prefetch { hot_set, timeout_ms };
        let (prefetches, id) = (&self.fleet.prefetches, self.record.id);
        let is_only_prefetch = prefetches.insert_prefetch(id, &destination.id, prefetch_timeout);
        // A prefetch outlasts this call if that fails or is aborted.
        self.fleet.call_server::<()>(destination, id, request).await?;
        if is_only_prefetch {
            prefetches.remove_prefetch(id, &destination.id);
        }
        Ok(())
    }

    /// Ends the prefetches of moves that a deletion has replaced. Later ones find its tombstone. If a
    /// server does not answer, it returns once its prefetch has timed out.
    pub(super) async fn end_prefetches(&self) {
        let (Self { term, fleet, .. }, id) = (self, self.record.id);
        let end_prefetch = async |(server_id, deadline): (ServerId, Instant)| {
            let get_server = || term.catalog.get_state().get_live_server(&server_id).cloned();
            loop {
                let has_ended = match get_server() {
                    Some(server) => fleet
                        .call_server::<()>(&server, id, ServerRequest::FinishRelease)
                        .await
                        .is_ok(),
                    // A process that has been declared down may still be running.
                    None => Instant::now() >= deadline,
                };
                if has_ended {
                    break;
                }
                sleep(PREFETCH_END_RETRY_INTERVAL).await;
            }
        };
        let calls = fleet.prefetches.list_servers(id).into_iter().map(end_prefetch);
        _ = timeout(MAX_PREFETCH_TIMEOUT, futures::future::join_all(calls)).await;
    }

    /// Flushes until the flushes are short. The release pauses the database for as long as it takes
    /// to flush the rest, and rounds with a prefetch can be too slow to catch up with a sender.
    /// It stores the first hot set in `hot_set`, unless that has one.
    async fn flush_backlog(
        &self,
        source: &ServerRecord,
        hot_set: &mut Option<HotSet>,
    ) -> Result<(), ApiError> {
        let mut previous_duration = None;
        loop {
            let start_time = Instant::now();
            let flush = self.fleet.call_server(source, self.record.id, ServerRequest::PrepareMove);
            hot_set.get_or_insert(flush.await?);
            let duration = start_time.elapsed();
            let is_shrinking =
                previous_duration.replace(duration).is_none_or(|previous| duration < previous);
            if duration <= SHORT_FLUSH || !is_shrinking {
                return Ok(());
            }
        }
    }
}
