//! The manifest: the one mutable object of a database. It names the owner and lists the layers.
//!
//! A manifest changes only by compare-and-swap (CAS) and is never deleted: a deleted database
//! keeps a tombstone, which fences every late writer.

mod branch;
mod copy;
mod descriptor;
mod format;
mod handover;
mod keys;
mod layer_list;
mod manifest;
mod ownership;
mod recovery_bounds;
mod references;
mod settings;
mod sharing_changes;
mod store;
mod tombstone_cache;

pub use branch::{
    MAX_BRANCH_COUNT, MIN_UNDELETE_HOLD_S, NewDatabase, compute_epoch_bound, generate_first_epoch,
    has_had_no_writer, skip_attachment_epochs,
};
pub use copy::{
    ManifestCopy, find_latest_copy_version, get_copy_key, may_precede_restore, parse_copy_version,
    read_latest_copy, read_manifest_copy, replace_copies, store_copy,
};
pub use descriptor::{CommitRange, Extent, LayerDescriptor, LayerId, LayerKind, LayerOrigin};
pub use handover::{
    ErasureProgress, HandoverState, RateDebt, ReservationToken, StoredRateDebts, StoredRefusal,
    StoredReservation,
};
pub use keys::{ObjectName, RESTORED_GENERATION, get_layer_prefix, get_manifest_key};
pub use layer_list::{LayerCatalog, LayerEdit, LayerList, LayerSet};
pub use manifest::{
    DurabilityMark, HOLD_RESEND_PERIOD, Manifest, RecoverableDeletion, SUSPENSION_HOLD_ID,
    VersionHold,
};
pub use ownership::{LogStream, OwnerState, Ownership};
pub use recovery_bounds::{EPOCH_BLOCK_LENGTH, RecoveryBound, record_epoch_bound};
pub use references::{
    BranchReferences, list_inherited_layers, list_purged_origins, purge_unreferenced_objects,
    visit_descendants,
};
pub use settings::{GrowthAllowance, ManifestSettings};
pub use sharing_changes::SharingChanges;
pub use store::{
    CasOutcome, ManifestError, OwnerEnd, StoredManifest, create_derived_manifest, create_manifest,
    ensure_not_abandoned, list_database_ids, read_existing_manifest, read_manifest,
    replace_manifest, write_tombstone,
};
pub use tombstone_cache::TombstoneCache;

/// The longest time for which the source of a move serves reads after it has begun to release.
pub const MAX_READ_PERIOD: std::time::Duration = std::time::Duration::from_secs(3);
/// The longest time for which a follower serves reads after the last grant of its owner.
pub const FOLLOWER_LEASE_DURATION: std::time::Duration = std::time::Duration::from_secs(3);
/// The entries of inherited logs are flushed after about this long. A sealed log is trimmed whole, so it
/// keeps the expired data of all its databases until then. Earlier flushes would slow the failover.
pub const INHERITED_FLUSH_DELAY: std::time::Duration = std::time::Duration::from_secs(15);

/// Starts the name of the import that holds the shared layers of a family during its restore.
pub const ORIGIN_NAME_PREFIX: &str = "shared-layers-";
