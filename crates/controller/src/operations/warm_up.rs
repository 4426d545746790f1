//! Fills the caches of a move's destination and flushes its source, while the source still serves.

use std::time::Duration;

use pagestore_protocol::control::ServerRequest;
use pagestore_types::ApiError;
use serde::de::IgnoredAny;
use tokio::time::{Instant, timeout, timeout_at};

use super::Attempt;
use crate::catalog::{MoveReason, ServerRecord};

/// A warm-up round that took longer than this is repeated, because the source has ingested more.
const SHORT_PREFETCH_ROUND: Duration = Duration::from_millis(100);
const MAX_PREFETCH_ROUND_COUNT: usize = 2;
/// The flushes between the warm-up and the release end with one that is this short.
const SHORT_FLUSH: Duration = Duration::from_millis(50);
const BACKLOG_FLUSH_TIMEOUT: Duration = Duration::from_millis(1500);

impl Attempt {
    /// It is an optimization, so neither a timeout nor an error stops the move.
    pub(super) async fn warm_up_destination(
        &self,
        source: &ServerRecord,
        destination: &ServerRecord,
        reason: MoveReason,
    ) {
        let (id, view) = (self.record.id, self.fleet.get_view());
        let is_among_busiest = view.get_condition(&source.id).iter_busiest_ids().any(|it| it == id);
        let timeout_s = match reason {
            MoveReason::Request => 10,
            MoveReason::Drain | MoveReason::Refill | MoveReason::Rebalance => 3,
            MoveReason::Shutdown if is_among_busiest => 1,
            // A warm-up would double the requests, for thousands of databases at once.
            MoveReason::Shutdown | MoveReason::Recovery => return,
        };
        let deadline = Instant::now() + Duration::from_secs(timeout_s);
        let prefetch = self.prefetch_to_destination(source, destination, deadline);
        match timeout_at(deadline, prefetch).await {
            Ok(Err(error)) => {
                tracing::debug!(%id, %error, "the destination could not be warmed up")
            }
            Ok(Ok(last_round)) if last_round <= SHORT_PREFETCH_ROUND => {}
            _ => _ = timeout(BACKLOG_FLUSH_TIMEOUT, self.flush_backlog(source)).await,
        }
    }

    /// Returns the duration of the last round.
    async fn prefetch_to_destination(
        &self,
        source: &ServerRecord,
        destination: &ServerRecord,
        deadline: Instant,
    ) -> Result<Duration, ApiError> {
        let mut duration = Duration::ZERO;
        for _ in 0..MAX_PREFETCH_ROUND_COUNT {
            let start_time = Instant::now();
            let hot_set =
                self.fleet.call_server(source, self.record.id, ServerRequest::PrepareMove).await?;
            let timeout_ms = Some((deadline - Instant::now()).as_millis() as u32);
            self.fleet
                .call_server::<()>(
                    destination,
                    self.record.id,
                    ServerRequest::Prefetch { hot_set, timeout_ms },
                )
                .await?;
            duration = start_time.elapsed();
            if duration <= SHORT_PREFETCH_ROUND || Instant::now() >= deadline {
                break;
            }
        }
        Ok(duration)
    }

    /// Flushes until the flushes are short. The release pauses the database for as long as it takes
    /// to flush the rest, and rounds with a prefetch can be too slow to catch up with a sender.
    async fn flush_backlog(&self, source: &ServerRecord) -> Result<(), ApiError> {
        let mut previous_duration = None;
        loop {
            let start_time = Instant::now();
            self.fleet
                .call_server::<IgnoredAny>(source, self.record.id, ServerRequest::PrepareMove)
                .await?;
            let duration = start_time.elapsed();
            let is_shrinking =
                previous_duration.replace(duration).is_none_or(|previous| duration < previous);
            if duration <= SHORT_FLUSH || !is_shrinking {
                return Ok(());
            }
        }
    }
}
