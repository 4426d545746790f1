//! The tunables of a commit log. `docs/performance.md` has the measurements behind the defaults.

use std::time::Duration;

/// When queued entries are written as one object.
///
/// With no write in flight, they are written at once. Otherwise they wait for `min_interval` or
/// `target_bytes`, whichever comes first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatchPolicy {
    /// The time between the starts of overlapping writes. It bounds the request rate. That of
    /// segments grows while the store is slower than it has been.
    pub min_interval: Duration,
    /// An object ends with the first record batch that takes it to this size.
    pub target_bytes: usize,
    pub max_in_flight_count: usize,
    /// A write that takes this multiple of the median latency is sent a second time.
    pub hedge_factor: Option<f64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LogConfig {
    /// Applies while segments go to object storage.
    pub segment_policy: BatchPolicy,
    /// Applies while segments go only to log servers, which group their syncs themselves.
    pub replicated_segment_policy: BatchPolicy,
    pub bulk_policy: BatchPolicy,
    /// A database that appends faster than this is *busy*. Without log servers its commits are bulk
    /// data, which goes into packs, so that it does not delay other databases' segments.
    pub max_inline_bytes_per_s: u64,
    /// While more than one full segment is waiting, a database is also busy if it has more bytes than
    /// this waiting to become durable.
    pub max_inline_backlog_bytes: usize,
    /// A commit larger than this is bulk data, unless it is split for log servers.
    pub max_inline_commit_bytes: usize,
    /// With log servers, a database's commits are bulk data while more bytes than this are in flight.
    pub max_awaited_bytes: usize,
    /// So are those of a busy database with more commits than this in flight, unless it has been seen
    /// to wait for them.
    pub max_awaited_commit_count: usize,
    /// Small commits overtake one that is larger than this, between fragments of about this size.
    pub large_fragment_bytes: usize,
    /// The bytes of such commits and of busy databases that are in flight ahead of a small commit, on
    /// log servers with a short round trip.
    pub large_window_bytes: usize,
    /// A checkpoint starts at most this long after a change.
    pub checkpoint_interval: Duration,
    /// The same while segments go to log servers. A seal must copy what no checkpoint has.
    pub replicated_checkpoint_interval: Duration,
    /// No segment starts while those that no checkpoint covers take this much memory. It bounds what
    /// can be committed to log servers during an outage of object storage.
    pub max_tail_bytes: u64,
    /// A checkpoint starts once this many segments in object storage follow the previous one.
    pub checkpoint_segment_count: u64,
    /// A checkpoint starts once segments of this total size follow the previous one.
    pub checkpoint_tail_bytes: u64,
    /// A checkpoint starts once bulk packs of this total size follow the previous one.
    pub checkpoint_bulk_bytes: u64,
    /// The size of the packs that checkpoints and merges write.
    pub rewritten_pack_bytes: u64,
    /// The fewest groups of packs that one merge combines. A higher value copies less data and
    /// makes recovery send more requests.
    pub min_merge_width: usize,
    /// How long a flush has to cover bulk data before a merge may copy it.
    pub bulk_grace_period: Duration,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            segment_policy: BatchPolicy {
                min_interval: Duration::from_micros(2500),
                target_bytes: 1 << 20,
                max_in_flight_count: 32,
                hedge_factor: Some(2.0),
            },
            replicated_segment_policy: BatchPolicy {
                min_interval: Duration::ZERO,
                target_bytes: 256 << 10,
                max_in_flight_count: 16,
                hedge_factor: None,
            },
            bulk_policy: BatchPolicy {
                min_interval: Duration::from_millis(5),
                target_bytes: 1 << 20,
                max_in_flight_count: 48,
                hedge_factor: Some(3.0),
            },
            max_inline_bytes_per_s: 4 << 20,
            max_inline_backlog_bytes: 64 << 10,
            max_inline_commit_bytes: 512 << 10,
            max_awaited_bytes: 16 << 20,
            max_awaited_commit_count: 8,
            large_fragment_bytes: 32 << 10,
            large_window_bytes: 256 << 10,
            checkpoint_interval: Duration::from_secs(5),
            replicated_checkpoint_interval: Duration::from_secs(2),
            max_tail_bytes: 256 << 20,
            checkpoint_segment_count: 512,
            checkpoint_tail_bytes: 32 << 20,
            checkpoint_bulk_bytes: 256 << 20,
            rewritten_pack_bytes: 8 << 20,
            min_merge_width: 4,
            bulk_grace_period: Duration::from_secs(10),
        }
    }
}
