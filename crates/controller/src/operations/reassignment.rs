//! Moves a released database without a request to any server, by replacing the successor in its manifest.
//!
//! A released manifest has all commits, and the CAS decides between this step and an attach by the source.

use std::sync::atomic::Ordering::Relaxed;

use pagestore_manifest::{
    CasOutcome, HOLD_RESEND_PERIOD, Manifest, Ownership, find_latest_copy_version,
    read_existing_manifest, replace_manifest,
};
use pagestore_types::{ServerAddress, ServerId};

use super::{Attempt, moves::Decision};
use crate::{catalog::Operation, placement::Placement};

impl Attempt {
    /// Returns whether the manifest now names `destination_id`. Otherwise the move must take all its
    /// steps, which also report any error.
    pub(super) async fn reassign_released_database(&self, destination_id: &ServerId) -> bool {
        if !self.is_background_move || self.failure_count > 0 {
            return false;
        }
        let Some(manifest) = Box::pin(self.replace_successor(destination_id)).await else {
            return false;
        };
        if let Some(time) = manifest.get_maintenance_time() {
            self.term.maintenance.lock().schedule_database(self.record.id, time);
        }
        self.is_released.store(true, Relaxed);
        self.is_routable.store(true, Relaxed);
        true
    }

    async fn replace_successor(&self, destination_id: &ServerId) -> Option<Manifest> {
        let (bucket, id) = (&self.term.bucket, self.record.id);
        let stored = read_existing_manifest(bucket, id).await.ok()?;
        match &stored.manifest.owner.ownership {
            Ownership::Released { successor: Some(source) } if source.id == self.record.server => {}
            _ => return None,
        }
        // A write would raise the version of an outdated manifest, and so hide the loss of its commits.
        let copy_version = find_latest_copy_version(bucket, id).await.ok()?;
        stored.check_version(copy_version.unwrap_or(0)).ok()?;
        let successor =
            self.find_needed_destination(&stored.manifest.owner.ownership, destination_id)?;
        let mut manifest = stored.manifest.clone();
        manifest.owner.ownership = Ownership::Released { successor: Some(successor) };
        // A hold may be waiting for an attach by the source.
        let now = self.term.environment.get_cluster_time().latest;
        manifest.suspend_expiry(now.saturating_add(HOLD_RESEND_PERIOD));
        match replace_manifest(bucket, &stored, manifest).await.ok()? {
            CasOutcome::Written(stored) => Some(stored.manifest),
            CasOutcome::Conflict(_) => None,
        }
    }

    fn find_needed_destination(
        &self,
        ownership: &Ownership,
        id: &ServerId,
    ) -> Option<ServerAddress> {
        let (state, view) = (self.term.catalog.get_state(), self.fleet.get_view());
        let Some(Operation::Move { reason, .. }) = self.record.operation else { return None };
        let placement = Placement { state: &state, view: &view };
        let Ok(Decision::Proceed) = self.decide_move(placement, ownership, id, reason) else {
            return None;
        };
        Some(ServerAddress { id: id.clone(), address: state.get_live_server(id)?.address.clone() })
    }
}
