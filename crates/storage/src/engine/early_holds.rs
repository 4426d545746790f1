//! The version holds that arrive while their database has no active attachment.
//!
//! The attach for which such a request waits can take as long as an outage, and would then expire the
//! version. So the hold is recorded first, and stays if its request fails before the attach.
//!
//! Invariant: a hold is added, and an attachment is published, under the lock of [`EarlyHolds`]. No hold
//! is therefore left here beside an active attachment, to which it would have been a pending hold.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_manifest::VersionHold;
use pagestore_types::{DatabaseId, Lsn, Timestamp};
use tokio::time::sleep;

use super::{StorageEngine, checks::SCAN_INTERVAL};
use crate::{
    Attachment, Result, TokenValidity,
    history::pending_holds::{
        convert_to_excess_hold, create_hold, get_max_hold_count, merge_holds,
    },
};

/// A hold takes at most about 256 bytes.
const MAX_TOTAL_HOLD_COUNT: usize = 16_384;
const MAX_CONCURRENT_ATTACHES: usize = 32;

#[derive(Default)]
pub(super) struct EarlyHolds {
    holds: BTreeMap<DatabaseId, Vec<(VersionHold, Option<TokenValidity>)>>,
    hold_count: usize,
}

impl EarlyHolds {
    fn add_hold(
        &mut self,
        id: DatabaseId,
        mut hold: VersionHold,
        mut token: Option<TokenValidity>,
        now: Timestamp,
    ) {
        let holds = self.holds.entry(id).or_default();
        if holds.len() >= get_max_hold_count(token) {
            (hold, token) = convert_to_excess_hold(hold, token, now);
        }
        if let Some((other, _)) = holds.iter_mut().find(|it| it.0.id == hold.id && it.1 == token) {
            *other = merge_holds(*other, hold);
        } else if self.hold_count < MAX_TOTAL_HOLD_COUNT {
            holds.push((hold, token));
            self.hold_count += 1;
        }
    }

    pub fn has_holds(&self, database_id: DatabaseId) -> bool {
        self.holds.contains_key(&database_id)
    }

    pub fn remove_holds(&mut self, id: DatabaseId) -> Vec<(VersionHold, Option<TokenValidity>)> {
        let holds = self.holds.remove(&id).unwrap_or_default();
        self.hold_count -= holds.len();
        holds
    }

    /// Makes the holds of its database pending holds of `attachment`.
    pub fn pass_holds_to(&mut self, attachment: &Attachment) {
        for (hold, token) in self.remove_holds(attachment.get_id()) {
            attachment.pending_holds.register_early_request(hold, token);
        }
    }

    fn remove_expired_holds(&mut self, now: Timestamp) {
        self.holds.retain(|_, holds| {
            self.hold_count -= holds.extract_if(.., |it| it.0.expiration_time <= now).count();
            !holds.is_empty()
        });
    }
}

impl Attachment {
    /// Ends the effect of [`StorageEngine::announce_hold`].
    pub fn finish_early_hold(&self, hold_id: u64, token: Option<TokenValidity>) {
        self.pending_holds.finish_early_request(hold_id, token);
    }
}

impl StorageEngine {
    /// Precedes the wait of a request for its attachment. If the result is true, the request then calls
    /// [`Attachment::finish_early_hold`].
    pub fn announce_hold(
        &self,
        database_id: DatabaseId,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        token: Option<TokenValidity>,
    ) -> Result<bool> {
        let now = self.files.process.environment.get_cluster_time().latest;
        let hold = create_hold(hold_id, lsn, duration, token, now)?;
        let mut holds = self.takeover.early_holds.lock();
        let is_early = !duration.is_zero()
            && !self.get_attachment(database_id).is_some_and(|it| it.is_active());
        if is_early {
            holds.add_hold(database_id, hold, token, now);
        }
        Ok(is_early)
    }

    /// Attaches the databases with early holds, or drops those if the database is gone. Never returns.
    pub(super) async fn run_early_hold_attaches(self: &Arc<Self>) {
        let holds = &self.takeover.early_holds;
        loop {
            sleep(SCAN_INTERVAL).await;
            let now = self.files.process.environment.get_cluster_time().earliest;
            holds.lock().remove_expired_holds(now);
            let database_ids = Vec::from_iter(holds.lock().holds.keys().copied());
            let attach = |id| async move {
                if holds.lock().has_holds(id) {
                    self.attach_unless_gone(id, || drop(holds.lock().remove_holds(id))).await;
                }
            };
            stream::iter(database_ids).for_each_concurrent(MAX_CONCURRENT_ATTACHES, attach).await;
        }
    }
}
