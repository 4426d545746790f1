//! The decisions of an attach that follow from the previous manifest. This module performs no I/O, and reads
//! no clock.

use std::time::Duration;

use pagestore_manifest::{
    HOLD_RESEND_PERIOD, LogStream, Manifest, OwnerState, Ownership, StoredReservation,
};
use pagestore_platform::TimeBounds;
use pagestore_types::{Generation, LogId, ServerAddress, Timestamp, envelope::FormatLevel};

use crate::history::pending_holds::may_have_missed_renewal;

/// If owners keep failing before their first flush, an attach uploads the replayed commits.
const MAX_INHERITED_LOG_COUNT: usize = 4;

/// The state of the attaching process on which a plan depends.
pub(super) struct AttachInputs<'a> {
    pub server: &'a ServerAddress,
    pub log_id: LogId,
    pub generation: Generation,
    pub format_level: FormatLevel,
    pub time: TimeBounds,
    /// For how long clients may still resend the holds that an earlier process of `server` has received.
    pub own_resend_duration: Duration,
}

pub(super) struct AttachPlan {
    /// The next manifest. It inherits no log, so it is complete only if `streams` have no unflushed entry.
    pub manifest: Manifest,
    /// The streams that the attach must replay, in ascending order.
    pub streams: Vec<LogStream>,
    /// Whether replayed commits may stay in memory and in their logs. Otherwise the attach uploads them.
    pub may_inherit: bool,
}

impl AttachPlan {
    /// Returns the manifest that may be stored before the logs are sealed, because it inherits all of them.
    pub fn create_claim(&self) -> Manifest {
        assert!(self.may_inherit, "a claim needs may_inherit");
        let mut manifest = self.manifest.clone();
        manifest.owner.inherited_logs.clone_from(&self.streams);
        manifest
    }
}

pub(super) fn plan_attach(previous: &Manifest, inputs: &AttachInputs<'_>) -> AttachPlan {
    assert!(inputs.generation > previous.owner.generation, "an attach must raise the generation");
    let is_failover = matches!(previous.owner.ownership, Ownership::Owned { .. });
    let ownership = Ownership::Owned { server: inputs.server.clone(), log_id: inputs.log_id };
    let mut manifest = previous.clone();
    manifest.owner = OwnerState {
        may_have_followers: previous.owner.may_have_followers || is_failover,
        former_owners: previous.owner.former_owners.clone(),
        ..OwnerState::new(inputs.generation, ownership)
    };
    // An earlier attachment of this process has shut down.
    if let Ownership::Owned { log_id, .. } = previous.owner.ownership
        && log_id != inputs.log_id
    {
        manifest.owner.add_former_owner(log_id, inputs.format_level.max(previous.format_level));
    }
    manifest.layers.may_have_orphans |= is_failover;
    manifest.handover.clear_after_attach();
    manifest.limit_suspension(inputs.time.latest.saturating_add(HOLD_RESEND_PERIOD));
    if previous.owner.generation == Generation::ZERO {
        manifest.limit_undelete_hold(inputs.time.latest);
    }
    let resend_duration = compute_resend_duration(previous, inputs);
    if !resend_duration.is_zero() {
        manifest.suspend_expiry(inputs.time.earliest.saturating_add(resend_duration));
    }
    let streams = previous.owner.list_log_streams();
    let may_inherit = streams.len() <= MAX_INHERITED_LOG_COUNT;
    AttachPlan { manifest, streams, may_inherit }
}

/// The holds that wait for an attach are only in the memory of the successor, which may be another
/// server, or an earlier process of this one. Returns for how long clients may resend them.
fn compute_resend_duration(previous: &Manifest, inputs: &AttachInputs<'_>) -> Duration {
    match &previous.owner.ownership {
        Ownership::Released { successor: Some(successor) } if successor.id == inputs.server.id => {
            inputs.own_resend_duration
        }
        Ownership::Released { successor: Some(_) } => HOLD_RESEND_PERIOD,
        _ => Duration::ZERO,
    }
}

/// Only a release stores the holds that were waiting for the store.
pub(super) fn may_have_lost_holds(previous: &Manifest, now: Timestamp) -> bool {
    matches!(previous.owner.ownership, Ownership::Owned { .. })
        || may_have_missed_renewal(previous, now)
}

/// What an attach does to the reservation that its process has for the database.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ReservationAction {
    Keep,
    Replace(Option<StoredReservation>),
}

pub(super) fn select_reservation_action(
    previous: &Manifest,
    own_log_id: LogId,
) -> ReservationAction {
    match previous.owner.ownership {
        Ownership::Released { .. } => {
            ReservationAction::Replace(previous.handover.reservation.as_deref().copied())
        }
        // A failover drops it.
        Ownership::Owned { log_id, .. } if log_id != own_log_id => ReservationAction::Replace(None),
        _ => ReservationAction::Keep,
    }
}

#[cfg(test)]
mod tests {
    use pagestore_manifest::SUSPENSION_HOLD_ID;
    use pagestore_types::{DatabaseId, Lsn, PageSize};

    use super::*;

    const NOW: Timestamp = Timestamp(1_000_000_000);

    fn create_server(id: &str) -> ServerAddress {
        ServerAddress { id: id.parse().unwrap(), address: format!("{id}:1") }
    }

    fn create_manifest(ownership: Ownership) -> Manifest {
        let mut manifest = Manifest::new(DatabaseId(1), PageSize::DEFAULT, Some(60), None);
        (manifest.owner, manifest.flushed.lsn) =
            (OwnerState::new(Generation(9), ownership), Lsn(1));
        manifest
    }

    fn plan_attach_on_b(previous: &Manifest) -> AttachPlan {
        let inputs = AttachInputs {
            server: &create_server("b"),
            log_id: LogId(100),
            generation: previous.owner.generation.next(),
            format_level: FormatLevel::LATEST,
            time: TimeBounds { earliest: NOW, latest: NOW },
            own_resend_duration: Duration::ZERO,
        };
        plan_attach(previous, &inputs)
    }

    #[test]
    fn a_claim_inherits_every_stream_until_there_are_too_many() {
        let mut manifest =
            create_manifest(Ownership::Owned { server: create_server("a"), log_id: LogId(1) });
        for stream_count in 1..=MAX_INHERITED_LOG_COUNT {
            let claim = plan_attach_on_b(&manifest).create_claim();
            assert_eq!(claim.owner.inherited_logs, manifest.owner.list_log_streams());
            assert_eq!(claim.owner.inherited_logs.len(), stream_count);
            assert!(claim.owner.may_have_followers && claim.layers.may_have_orphans);
            assert_eq!(claim.owner.former_owners, [LogId(1)].into());
            manifest = claim;
        }
        assert!(!plan_attach_on_b(&manifest).may_inherit);
    }

    #[test]
    fn an_attach_in_place_of_the_named_successor_suspends_the_expiry() {
        let end_time = NOW.saturating_add(HOLD_RESEND_PERIOD);
        for (successor, expected) in [("a", vec![(SUSPENSION_HOLD_ID, end_time)]), ("b", vec![])] {
            let mut previous =
                create_manifest(Ownership::Released { successor: Some(create_server(successor)) });
            previous.handover.time = Some(NOW);
            let AttachPlan { manifest, streams, .. } = plan_attach_on_b(&previous);
            let holds = manifest.version_holds.iter().map(|hold| (hold.id, hold.expiration_time));
            assert_eq!(Vec::from_iter(holds), expected);
            assert_eq!((streams, manifest.handover.time), (vec![], None));
            assert!(!manifest.owner.may_have_followers && !manifest.layers.may_have_orphans);
        }
    }
}
