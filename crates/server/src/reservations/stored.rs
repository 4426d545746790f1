//! Passes a reservation through the manifest of a released database. It thus reaches whichever server
//! attaches next, exactly if the release has succeeded.

use std::time::Duration;

use pagestore_protocol::{Access, DatabaseGrant};
use pagestore_storage::{
    ReleasedAttachment, ReservationKeeper, ReservationToken, StoredReservation,
};
use pagestore_types::{DatabaseId, Lsn};
use tokio::time::Instant;

use super::{MAX_RESERVATION_DURATION, Reservations, queue::Holder};

impl Reservations {
    fn has_queue(&self, database_id: DatabaseId) -> bool {
        self.queues.lock().contains_key(&database_id)
    }

    fn restore_holder(&self, database_id: DatabaseId, stored: StoredReservation) -> Holder {
        let now = self.environment.get_cluster_time().earliest;
        let lifetime = Duration::from_micros(stored.expiration_time.0.saturating_sub(now.0));
        let grant = stored.token.map(|token| DatabaseGrant {
            database_id,
            access: Access::Write,
            expires_at: token.expiration_time,
            token_generation: token.generation,
            oldest_lsn: Lsn::ZERO,
            signing_key_id: token.signing_key_id,
        });
        let duration = Duration::from_millis(stored.duration_ms.into());
        Holder {
            expiration_time: Instant::now() + lifetime.min(MAX_RESERVATION_DURATION),
            is_from_manifest: true,
            ..self.create_adopted_holder(
                stored.holder_id,
                stored.previous_lsn,
                duration,
                grant,
                stored.admin_key_id,
            )
        }
    }
}

impl ReservationKeeper for Reservations {
    fn export_reservation(&self, attachment: ReleasedAttachment) -> Option<StoredReservation> {
        let ReleasedAttachment { database_id, start_time, final_lsn, is_move } = attachment;
        if !self.has_queue(database_id) {
            return None;
        }
        let holder = self.update_queue(database_id, |queue| {
            queue.expire_holder(start_time, final_lsn);
            queue.get_holder(final_lsn)
        })?;
        let duration = holder.get_remaining_duration();
        // The holder cannot renew it during a move, whereas its request ends an eviction.
        let lifetime = if is_move { MAX_RESERVATION_DURATION } else { duration };
        Some(StoredReservation {
            holder_id: holder.id,
            previous_lsn: if holder.is_starting { final_lsn } else { holder.previous_lsn },
            duration_ms: duration.as_millis() as u32,
            expiration_time: self.environment.get_cluster_time().latest.saturating_add(lifetime),
            token: holder.token.map(|(grant, _)| ReservationToken {
                generation: grant.token_generation,
                expiration_time: grant.expires_at,
                signing_key_id: grant.signing_key_id,
            }),
            admin_key_id: holder.admin_key_id,
        })
    }

    fn import_reservation(&self, database_id: DatabaseId, stored: Option<StoredReservation>) {
        if stored.is_none() && !self.has_queue(database_id) {
            return;
        }
        let holder = stored.map(|stored| self.restore_holder(database_id, stored));
        self.update_queue(database_id, |queue| {
            // A source that cannot store a reservation has sent it. Any other is of an earlier attachment.
            let is_sent = |it: &Holder| it.adoption_time.is_some() && !it.is_from_manifest;
            queue.holder = holder.or(queue.holder.filter(is_sent));
        });
    }
}
