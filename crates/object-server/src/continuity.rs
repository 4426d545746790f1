//! Refuses the requests of a cluster whose data this store no longer has.
//!
//! A node names its cluster and the highest write sequence number that it has seen. If the data
//! directory is empty, is another cluster's or is an older copy, the node gets the errors of an
//! outage. It therefore acknowledges nothing, and takes no missing object for a deleted one.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use hyper::HeaderMap;
use pagestore_bucket::{CLUSTER_ID_HEADER, CLUSTER_KEY, ClusterMarker, WRITE_SEQUENCE_HEADER};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use parking_lot::RwLock;

use crate::{
    s3::S3Error,
    store::{Store, Version},
};

/// After one node has proved that writes are missing, all nodes are refused for this long, because
/// an idle one may not have seen those writes. It is ten times the longest retry delay of a node.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ContinuityCheck {
    /// The decoded marker of each bucket. The id is `None` if this release cannot decode it.
    markers: RwLock<HashMap<String, (Version, Option<ClusterId>)>>,
    /// When a node last reported a sequence number above that of the store, and that number.
    missing_write: RwLock<Option<(Instant, u64)>>,
}

impl ContinuityCheck {
    /// Accepts every request that names no cluster, such as those of other S3 clients.
    pub fn check_request(
        &self,
        store: &Store,
        bucket: &str,
        headers: &HeaderMap,
    ) -> Result<(), S3Error> {
        let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let Some(cluster_id) = get_header(CLUSTER_ID_HEADER).and_then(|id| id.parse().ok()) else {
            return Ok(());
        };
        self.check_cluster_id(store, bucket, cluster_id)?;
        let sequence = get_header(WRITE_SEQUENCE_HEADER).and_then(|text| text.parse().ok());
        self.check_sequence(store.get_write_sequence(), sequence.unwrap_or(0))
    }

    fn check_cluster_id(
        &self,
        store: &Store,
        bucket: &str,
        expected: ClusterId,
    ) -> Result<(), S3Error> {
        let Some(object) = store.find_object(&format!("{bucket}/{CLUSTER_KEY}")) else {
            return Err(S3Error::ClusterDataMissing(format!(
                "bucket {bucket} has no object {CLUSTER_KEY:?}"
            )));
        };
        let version = object.metadata.version;
        let cached_marker = self.markers.read().get(bucket).copied();
        let cluster_id = match cached_marker {
            Some((cached_version, cluster_id)) if cached_version == version => cluster_id,
            _ => {
                let marker = ClusterMarker::decode(&object.read_first_block()?);
                let cluster_id = marker.ok().map(|marker| marker.cluster_id);
                self.markers.write().insert(bucket.to_owned(), (version, cluster_id));
                cluster_id
            }
        };
        match cluster_id {
            Some(actual) if actual != expected => Err(S3Error::ClusterDataMissing(format!(
                "bucket {bucket} belongs to cluster {actual}, not to {expected}"
            ))),
            _ => Ok(()),
        }
    }

    fn check_sequence(&self, stored_sequence: u64, seen_sequence: u64) -> Result<(), S3Error> {
        if seen_sequence > stored_sequence {
            *self.missing_write.write() = Some((Instant::now(), seen_sequence));
        }
        match *self.missing_write.read() {
            Some((report_time, sequence)) if report_time.elapsed() < REFUSAL_PERIOD => {
                Err(S3Error::ClusterDataMissing(format!(
                    "it ends at write {stored_sequence}, but a node has seen write {sequence}"
                )))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_ends_when_no_node_reports_a_missing_write() {
        let check = ContinuityCheck::default();
        check.check_sequence(5, 6).unwrap_err();
        check.missing_write.write().as_mut().unwrap().0 -= REFUSAL_PERIOD;
        check.check_sequence(5, 5).unwrap();
    }
}
