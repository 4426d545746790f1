//! Refuses the requests of a cluster whose data this store no longer has.
//!
//! A node names its cluster and the highest write sequence number that it has seen. If the data
//! directory is empty, is another cluster's or is an older copy, the node gets the errors of an
//! outage. It therefore acknowledges nothing, and takes no missing object for a deleted one.
//!
//! When a process first serves a node, its sequence skips to the current time. Two directories with
//! a common origin therefore never use the same number, and each lacks the writes of the other.
//!
//! A starting node names the sequence and the directory location that its previous process has seen.
//! That sequence counts only at another location: a directory that was replaced at its own location
//! while the nodes were stopped is a deliberate restore.

use std::{
    collections::HashMap,
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Once,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use pagestore_bucket::{
    CLUSTER_ID_HEADER, RECORDED_SEQUENCE_HEADER, STORE_CONFIRMED_HEADER, WRITE_SEQUENCE_HEADER,
};
use pagestore_store_identity::{CLUSTER_KEY, ClusterMarker, read_host_name};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use parking_lot::RwLock;

use crate::{
    s3::S3Error,
    store::{Store, Version},
};

/// After one node has proved that writes are missing, all nodes are refused for this long, because
/// an idle one may not have seen those writes. It is ten times the longest retry delay of a node.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);
/// After a start, requests of nodes wait for this long, so that a proof arrives before any is
/// executed. It is twice the longest retry delay, and twice the interval of a server's probes.
const STARTUP_PERIOD: Duration = Duration::from_secs(1);

/// When a node last reported a sequence number that the store lacks, that number, and that node.
type MissingWrite = RwLock<Option<(Instant, u64, String)>>;

pub(crate) struct ContinuityCheck {
    /// The result of [`compute_location`].
    pub location: u64,
    startup_end_time: Instant,
    /// No node has received a higher sequence number from this directory. Writes of other clients,
    /// such as the start-up check, do not raise it, so they cannot hide missing ones.
    reported_sequence: AtomicU64,
    sequence_skip: Once,
    /// The decoded marker of each bucket. The id is `None` if this release cannot decode it.
    markers: RwLock<HashMap<String, (Version, Option<ClusterId>)>>,
    /// The report of a running node, which refuses all nodes.
    missing_write: MissingWrite,
    /// The report of a starting node, which refuses all nodes unless `is_confirmed`.
    missing_recorded_write: MissingWrite,
    /// A running node has sent [`STORE_CONFIRMED_HEADER`]. A sentinel file from before a restore then
    /// refuses only its own node.
    is_confirmed: AtomicBool,
}

impl ContinuityCheck {
    pub fn new(store: &Store, data_directory: &Path) -> io::Result<Self> {
        // An empty directory has no marker, so it refuses the nodes of an earlier cluster anyway.
        let is_empty = store.get_usage().object_count == 0;
        Ok(Self {
            location: compute_location(data_directory)?,
            startup_end_time: Instant::now()
                + if is_empty { Duration::ZERO } else { STARTUP_PERIOD },
            reported_sequence: store.get_write_sequence().into(),
            sequence_skip: Once::new(),
            markers: RwLock::default(),
            missing_write: RwLock::default(),
            missing_recorded_write: RwLock::default(),
            is_confirmed: false.into(),
        })
    }

    /// Accepts every request that names no cluster, such as those of other S3 clients.
    pub async fn check_request(
        &self,
        store: &Store,
        bucket: &str,
        headers: &HeaderMap,
    ) -> Result<(), S3Error> {
        let Some(cluster_id) = parse_header(headers, CLUSTER_ID_HEADER) else { return Ok(()) };
        self.check_cluster_id(store, bucket, cluster_id)?;
        self.check_sequence_headers(store, headers)?;
        if Instant::now() < self.startup_end_time {
            tokio::time::sleep_until(self.startup_end_time.into()).await;
            self.check_sequence_headers(store, headers)?;
        }
        self.sequence_skip.call_once(|| {
            let time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            store.skip_sequences(time.as_micros() as u64);
        });
        Ok(())
    }

    /// Returns the write sequence for the response to a request that [`Self::check_request`] has
    /// accepted.
    pub fn report_sequence(&self, store: &Store, headers: &HeaderMap) -> u64 {
        let sequence = store.get_write_sequence();
        if headers.contains_key(CLUSTER_ID_HEADER) {
            self.reported_sequence.fetch_max(sequence, SeqCst);
        }
        sequence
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

    fn check_sequence_headers(&self, store: &Store, headers: &HeaderMap) -> Result<(), S3Error> {
        let seen_sequence = parse_header(headers, WRITE_SEQUENCE_HEADER).unwrap_or(0);
        if seen_sequence == 0 {
            let record = parse_recorded_sequence(headers)
                .filter(|(_, location, _)| *location != self.location);
            let (recorded_sequence, _, node) = record.unwrap_or_default();
            let own_report = MissingWrite::default();
            let report = match self.is_confirmed.load(SeqCst) {
                true => &own_report,
                false => &self.missing_recorded_write,
            };
            self.check_sequence(store, recorded_sequence, node, report)?;
        }
        self.check_sequence(store, seen_sequence, "a running one", &self.missing_write)?;
        if seen_sequence > 0 && !self.is_confirmed.load(SeqCst) {
            match headers.contains_key(STORE_CONFIRMED_HEADER) {
                true => self.is_confirmed.store(true, SeqCst),
                false => self.check_sequence(store, 0, "", &self.missing_recorded_write)?,
            }
        }
        Ok(())
    }

    fn check_sequence(
        &self,
        store: &Store,
        seen_sequence: u64,
        node: &str,
        missing_write: &MissingWrite,
    ) -> Result<(), S3Error> {
        let stored_sequence = self.reported_sequence.load(SeqCst);
        if seen_sequence > stored_sequence || store.is_sequence_skipped(seen_sequence) {
            *missing_write.write() = Some((Instant::now(), seen_sequence, node.to_owned()));
        }
        match &*missing_write.read() {
            Some((report_time, sequence, node)) if report_time.elapsed() < REFUSAL_PERIOD => {
                Err(S3Error::ClusterDataMissing(format!(
                    "it ends at write {stored_sequence}, but a node has seen write {sequence}, which it lacks (that node is {node})"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Returns a hash of the host name, the file system and the canonical path of `data_directory`.
fn compute_location(data_directory: &Path) -> io::Result<u64> {
    let path = data_directory.canonicalize()?;
    let host_name = read_host_name();
    let file_system_id = rustix::fs::statvfs(&path).map_or(0, |statistics| statistics.f_fsid);
    let text =
        format!("{host_name} {file_system_id} {} {}", path.metadata()?.dev(), path.display());
    Ok(crc_fast::checksum(CrcAlgorithm::Crc64Nvme, text.as_bytes()))
}

fn parse_recorded_sequence(headers: &HeaderMap) -> Option<(u64, u64, &str)> {
    let mut fields = headers.get(RECORDED_SEQUENCE_HEADER)?.to_str().ok()?.splitn(3, ',');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?))
}

fn parse_header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorded_sequence_of_another_location_refuses_all_starting_nodes() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 1).unwrap();
        let check = ContinuityCheck::new(&store, directory.path()).unwrap();
        for (location, is_accepted) in [(check.location, true), (!check.location, false)] {
            let mut headers = HeaderMap::new();
            headers.insert(RECORDED_SEQUENCE_HEADER, format!("6,{location},node").parse().unwrap());
            let mut controller_headers = HeaderMap::new();
            controller_headers.insert(WRITE_SEQUENCE_HEADER, 5.into());
            check.reported_sequence.store(5, SeqCst);
            for headers in [headers, HeaderMap::new(), controller_headers] {
                assert_eq!(check.check_sequence_headers(&store, &headers).is_ok(), is_accepted);
            }
        }
    }

    #[test]
    fn refusal_ends_when_no_node_reports_a_missing_write() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 1).unwrap();
        let check = ContinuityCheck::new(&store, directory.path()).unwrap();
        check.reported_sequence.store(5, SeqCst);
        check.check_sequence(&store, 6, "node", &check.missing_write).unwrap_err();
        check.missing_write.write().as_mut().unwrap().0 -= REFUSAL_PERIOD;
        check.check_sequence(&store, 5, "node", &check.missing_write).unwrap();
    }
}
