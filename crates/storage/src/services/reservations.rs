//! The interface to the commit reservations, which the server keeps and a released manifest carries.

use pagestore_manifest::StoredReservation;
use pagestore_types::{DatabaseId, Lsn};
use tokio::time::Instant;

/// The attachment that is being released.
#[derive(Clone, Copy)]
pub struct ReleasedAttachment {
    pub database_id: DatabaseId,
    pub start_time: Instant,
    pub final_lsn: Lsn,
    /// The successor is another server.
    pub is_move: bool,
}

pub trait ReservationKeeper: Send + Sync {
    fn export_reservation(&self, attachment: ReleasedAttachment) -> Option<StoredReservation>;

    /// Precedes the first request of an attachment whose manifest was released with `reservation`.
    fn import_reservation(&self, database_id: DatabaseId, reservation: Option<StoredReservation>);
}
