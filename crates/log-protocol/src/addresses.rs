//! Lets a sealer find a member that has restarted at another address than the log header names.
//!
//! The record is only a hint. A log server refuses to answer for another id, so a stale or wrong
//! address costs time and nothing else.

use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{LogMember, ServerId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct AddressRecord {
    id: ServerId,
    address: String,
}

impl StoredFormat for AddressRecord {
    const MAGIC: [u8; 4] = *b"PSLA";
    const FORMAT_VERSION: u32 = 1;
}

fn get_address_key(id: &ServerId) -> String {
    format!("log-servers/{id}")
}

/// Records the address of a log server that is starting.
pub async fn publish_address(bucket: &Bucket, member: &LogMember) -> Result<(), BucketError> {
    let record = AddressRecord { id: member.id.clone(), address: member.address.clone() };
    bucket.put(&get_address_key(&member.id), record.encode()).await
}

/// Returns the address of the latest process with the id of `member`, or else that of `member`.
pub async fn find_current_address(bucket: &Bucket, member: &LogMember) -> String {
    let object = bucket.get(&get_address_key(&member.id)).await.ok().flatten();
    (object.and_then(|object| AddressRecord::decode(&object.content).ok()))
        .filter(|record| record.id == member.id)
        .map_or_else(|| member.address.clone(), |record| record.address)
}
