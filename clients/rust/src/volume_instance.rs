//! Finds out whether the writer of a volume can still answer from its caches after a fence, and keeps the
//! volume's [`LineageRecord`] in a rewind.
//!
//! `docs/internals/volumes.md` specifies the lease and the stored values. Both a successor and a rewind
//! wait for that lease, so this part of volumes belongs to the client.

use std::time::Duration;

use pagestore_types::{ApiError, DatabaseId, DatabaseStatus, Lsn, WriterEpoch};
use xxhash_rust::xxh3::xxh3_64;

use crate::Database;

pub const PAGE_SIZE: usize = 8192;
/// The start of page 0.
pub const MAGIC: [u8; 16] = *b"pagestore volume";
pub const INSTANCE_PAGE: u64 = 1;
pub const LINEAGE_PAGE: u64 = 2;
/// It exceeds the duration of a failover, which therefore pauses no process.
pub const LEASE_DURATION: Duration = Duration::from_secs(10);
/// After a fence, every instance has paused its processes by this time, even if clock rates differ.
pub const FENCE_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_secs(1));
/// Hiding a later instance's record from the last two LSNs takes three epochs: that of the instance,
/// that of a rewind, and that of another commit.
const MAX_EPOCH_GAP: u64 = 2;
/// The commit that creates a volume.
const CREATION_LSN: Lsn = Lsn(1);

/// The last instance that has started processes on the volume, or zeros.
#[derive(Clone, Copy, Debug)]
pub struct InstanceRecord {
    /// Distinguishes the record that a branch has inherited.
    pub database_hash: u64,
    pub writer_epoch: u64,
    /// A random number, or [`Self::ENDED`].
    pub instance_id: u64,
}

impl InstanceRecord {
    pub const ENDED: u64 = 0;

    pub fn new(database: &Database, epoch: WriterEpoch, instance_id: u64) -> Self {
        Self {
            database_hash: hash_database_id(database.get_id()),
            writer_epoch: epoch.0,
            instance_id,
        }
    }

    pub fn decode_page(page: &[u8]) -> Self {
        let [database_hash, writer_epoch, instance_id] =
            [0, 1, 2].map(|index| u64::from_le_bytes(page.as_chunks().0[index]));
        Self { database_hash, writer_epoch, instance_id }
    }

    pub fn encode_fields(self) -> [[u8; 8]; 3] {
        [self.database_hash, self.writer_epoch, self.instance_id].map(u64::to_le_bytes)
    }

    /// Returns whether an instance of a database other than those with `own_ids` has written this record.
    pub fn is_inherited(self, own_ids: &[DatabaseId]) -> bool {
        self.database_hash != 0
            && own_ids.iter().all(|&id| hash_database_id(id) != self.database_hash)
    }
}

/// The facts about a volume that a rewind does not undo.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LineageRecord {
    /// Whether the volume has inherited its files from another database.
    pub is_copy: bool,
    pub rewind_state: RewindState,
    /// The highest timeline that PostgreSQL has used in any version.
    pub max_timeline: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RewindState {
    #[default]
    Complete = 0,
    /// No instance has started since the last rewind.
    Rewound = 1,
    /// PostgreSQL may not have started its new timeline yet.
    SwitchingTimelines = 2,
}

impl LineageRecord {
    pub fn decode_page(page: &[u8]) -> Self {
        let [is_copy, state, max_timeline] =
            [0, 1, 2].map(|index| u32::from_le_bytes(page.as_chunks().0[index]));
        let rewind_state = match state {
            0 => RewindState::Complete,
            2 => RewindState::SwitchingTimelines,
            _ => RewindState::Rewound,
        };
        Self { is_copy: is_copy != 0, rewind_state, max_timeline }
    }

    pub fn encode_into(self, page: &mut [u8]) {
        let fields = [self.is_copy.into(), self.rewind_state as u32, self.max_timeline];
        page.as_chunks_mut().0[..fields.len()].copy_from_slice(&fields.map(u32::to_le_bytes));
    }
}

/// Returns the content of [`LINEAGE_PAGE`] after a rewind, or `None` unless its target is a volume. Each version
/// is an LSN with its page count.
pub(crate) async fn compute_rewound_lineage(
    database: &Database,
    current_version: (Lsn, u64),
    target_version: (Lsn, u64),
) -> Result<Option<Vec<u8>>, ApiError> {
    let read_record = async |(lsn, page_count): (Lsn, u64)| {
        if page_count <= LINEAGE_PAGE || !database.read_page(0, lsn).await?.starts_with(&MAGIC) {
            return Ok::<_, ApiError>(None);
        }
        Ok(Some(LineageRecord::decode_page(&database.read_page(LINEAGE_PAGE, lsn).await?)))
    };
    let Some(target) = read_record(target_version).await? else { return Ok(None) };
    let current = read_record(current_version).await?.unwrap_or_default();
    let record = LineageRecord {
        is_copy: current.is_copy || target.is_copy,
        rewind_state: RewindState::Rewound,
        max_timeline: current.max_timeline.max(target.max_timeline),
    };
    let mut page = vec![0; PAGE_SIZE];
    record.encode_into(&mut page);
    Ok(Some(page))
}

/// An instance that may be running.
pub struct RunningInstance {
    /// `None` if no record is known to be the latest.
    pub instance_id: Option<u64>,
}

/// Returns `None` if no instance of `epoch` or of an earlier one can be running. No later epoch may have a
/// commit up to the durable LSN of `status`.
pub async fn find_running_instance(
    database: &Database,
    status: &DatabaseStatus,
    epoch: WriterEpoch,
) -> Option<RunningInstance> {
    let lsn = status.durable_lsn;
    if lsn == status.branch_point.map_or(CREATION_LSN, |point| point.lsn) {
        return None;
    }
    let read_record = async |lsn| {
        database.read_page(INSTANCE_PAGE, lsn).await.map(|page| InstanceRecord::decode_page(&page))
    };
    // A rewind is one commit, which restores an older record.
    let records = match tokio::join!(read_record(Lsn(lsn.0 - 1)), read_record(lsn)) {
        (Ok(previous_record), Ok(record)) => vec![previous_record, record],
        // The earlier LSN can have expired.
        (Err(_), Ok(record)) if record.writer_epoch == epoch.0 => vec![record],
        _ => Vec::new(),
    };
    let record = (records.into_iter())
        .filter(|record| record.database_hash == hash_database_id(database.get_id()))
        .max_by_key(|record| record.writer_epoch)
        .filter(|record| epoch.0.wrapping_sub(record.writer_epoch) <= MAX_EPOCH_GAP);
    let instance_id = record.map(|record| record.instance_id);
    (instance_id != Some(InstanceRecord::ENDED)).then_some(RunningInstance { instance_id })
}

/// Returns `false` if the database, whose log ends at `lsn`, is known to be no volume with a running
/// instance. `earlier_status` precedes the caller's fence.
pub(crate) async fn may_have_running_instance(
    database: &Database,
    earlier_status: &DatabaseStatus,
    lsn: Lsn,
    page_count: u64,
) -> bool {
    if page_count == 0 || database.read_page(0, lsn).await.is_ok_and(|it| !it.starts_with(&MAGIC)) {
        return false;
    }
    // An instance commits its record before it starts a process.
    lsn != earlier_status.durable_lsn
        || find_running_instance(database, earlier_status, earlier_status.writer_epoch)
            .await
            .is_some()
}

fn hash_database_id(id: DatabaseId) -> u64 {
    xxh3_64(id.to_string().as_bytes())
}
