//! What each log server publishes about itself in object storage.
//!
//! The tolerance of one lost disk does not depend on the record. A log server refuses to answer for
//! another id, so a stale address only costs time.
//!
//! Invariants:
//! - Every write is conditional, so a delayed one cannot replace that of a later process.
//! - The state version of a disk never decreases. Before a process with another disk replaces a
//!   record, it copies that to a key of the former disk.

use pagestore_bucket::{Bucket, BucketError, StoredObject, WriteOutcome};
use pagestore_types::{DiskId, LogMember, ServerId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerRecord {
    /// Lets a sealer find a member that has restarted at another address than the header names.
    pub member: LogMember,
    /// A version that both state files have reached. A disk with a lower one is an old copy.
    pub state_version: u64,
}

impl StoredFormat for LogServerRecord {
    const MAGIC: [u8; 4] = *b"PSLA";
    const FORMAT_VERSION: u32 = 1;
}

fn get_record_key(id: &ServerId) -> String {
    format!("log-servers/{id}")
}

/// No id contains `~`.
fn get_former_disk_key(id: &ServerId, disk_id: DiskId) -> String {
    format!("{}~{disk_id}", get_record_key(id))
}

impl LogServerRecord {
    /// Makes this the current record of its id. It sends no write if the store has it already.
    pub async fn write_to(&self, bucket: &Bucket) -> Result<(), BucketError> {
        let key = get_record_key(&self.member.id);
        let mut object = bucket.get(&key).await?;
        loop {
            if let Some(stored) = Self::decode_object(object.as_ref(), &self.member.id)
                && stored.member.disk_id != self.member.disk_id
            {
                stored.write_as_former_disk(bucket).await?;
            }
            match self.replace_object(bucket, &key, object).await? {
                WriteOutcome::Written(_) => return Ok(()),
                WriteOutcome::Conflict(current) => object = current,
            }
        }
    }

    /// Keeps this record for the case that its disk, or a copy of that, is used again.
    pub async fn write_as_former_disk(&self, bucket: &Bucket) -> Result<(), BucketError> {
        let key = get_former_disk_key(&self.member.id, self.member.disk_id);
        let mut object = bucket.get(&key).await?;
        while let WriteOutcome::Conflict(current) =
            self.replace_object(bucket, &key, object).await?
        {
            object = current;
        }
        Ok(())
    }

    /// Returns `None` if the record is missing or damaged.
    pub async fn read_from(bucket: &Bucket, id: &ServerId) -> Result<Option<Self>, BucketError> {
        Ok(Self::decode_object(bucket.get(&get_record_key(id)).await?.as_ref(), id))
    }

    /// Returns the last record from before another disk replaced `disk_id`, if that has happened.
    pub async fn read_former_disk(
        bucket: &Bucket,
        id: &ServerId,
        disk_id: DiskId,
    ) -> Result<Option<Self>, BucketError> {
        Ok(Self::decode_object(bucket.get(&get_former_disk_key(id, disk_id)).await?.as_ref(), id))
    }

    /// Returns whether a log server has run with `id`, and no operator has removed it since its last start.
    pub async fn is_registered(bucket: &Bucket, id: &ServerId) -> Result<bool, BucketError> {
        let Some(record) = Self::read_from(bucket, id).await? else { return Ok(false) };
        Ok(bucket.get(&record.get_removal_key()).await?.is_none())
    }

    /// The record itself stays, since a sealer or a recovery may still need that log server.
    pub async fn record_removal(bucket: &Bucket, id: &ServerId) -> Result<(), BucketError> {
        let Some(record) = Self::read_from(bucket, id).await? else { return Ok(()) };
        bucket.put(&record.get_removal_key(), "").await
    }

    fn get_removal_key(&self) -> String {
        format!("{}~removed-{}", get_record_key(&self.member.id), self.member.incarnation)
    }

    fn decode_object(object: Option<&StoredObject>, id: &ServerId) -> Option<Self> {
        Self::decode(&object?.content).ok().filter(|record| record.member.id == *id)
    }

    /// Writes to `key` if that still holds `object`, and keeps a higher state version of this disk.
    async fn replace_object(
        &self,
        bucket: &Bucket,
        key: &str,
        object: Option<StoredObject>,
    ) -> Result<WriteOutcome, BucketError> {
        let stored_version = Self::decode_object(object.as_ref(), &self.member.id)
            .filter(|stored| stored.member.disk_id == self.member.disk_id)
            .map_or(0, |stored| stored.state_version);
        let state_version = self.state_version.max(stored_version);
        let content = Self { member: self.member.clone(), state_version }.encode();
        match object {
            Some(object) if object.content == content => Ok(WriteOutcome::Written(object.version)),
            Some(object) => bucket.replace(key, &object.version, content).await,
            None => bucket.create(key, content).await,
        }
    }
}

/// Returns the address of the latest process with the id of `member`, or else that of `member`.
pub async fn find_current_address(bucket: &Bucket, member: &LogMember) -> String {
    let record = LogServerRecord::read_from(bucket, &member.id).await.ok().flatten();
    record.map_or_else(|| member.address.clone(), |record| record.member.address)
}
