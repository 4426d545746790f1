//! What owners, followers, the controller and clients tell each other about followers.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{DatabaseId, LogId, Lsn, ServerAddress, ServerId, Zone};

pub const DEFAULT_FOLLOWER_COUNT: u64 = 1;
pub const MAX_FOLLOWER_COUNT: u64 = 4;

/// An owner's proof that `lsn` is durable. Only the followers of the same attachment can verify it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    pub lsn: Lsn,
    pub tag: u64,
}

/// Which servers may answer a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadTarget {
    /// The owner, or the server that is about to be. Any other names the owner in its refusal.
    #[default]
    Owner,
    /// The owner or a follower. It carries the client's latest receipt, or the default if it has none.
    AnyReplica(Receipt),
}

/// A server process on which the controller allows followers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerCandidate {
    pub server: ServerAddress,
    pub log_id: LogId,
    pub zone: Option<Zone>,
}

/// One follower of a database, as its owner sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerInfo {
    pub server: ServerAddress,
    /// Identifies the process.
    pub log_id: LogId,
    pub state: FollowerState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FollowerState {
    /// It lacks a durable commit.
    #[default]
    Lagging,
    /// It has every commit, and is loading layers.
    Warming,
    Ready,
}

impl FollowerState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Lagging => "lagging",
            Self::Warming => "warming",
            Self::Ready => "ready",
        }
    }
}

/// The followers to which a client may send the reads of a database.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerList {
    pub followers: Vec<FollowerInfo>,
    /// Whether reads should be divided among the owner and the ready followers.
    pub spreads_reads: bool,
    /// When the client should ask again, if it is still reading.
    pub refresh_after_ms: u32,
}

/// Returns the servers that should follow a database, the preferred successor of its owner first.
///
/// This is rendezvous hashing, so the owner and the controller get the same result without sharing any
/// state per database, and a change of one candidate affects only its own share. Each follower is in
/// a zone that has the fewest replicas so far.
pub fn select_followers<'a>(
    database_id: DatabaseId,
    (owner_id, owner_zone): (&ServerId, Option<&'a Zone>),
    candidates: &'a [FollowerCandidate],
    follower_count: usize,
) -> Vec<&'a FollowerCandidate> {
    let compute_weight = |candidate: &FollowerCandidate| {
        let seed = xxh3_64_with_seed(candidate.server.id.as_str().as_bytes(), 0);
        xxh3_64_with_seed(&database_id.0.to_le_bytes(), seed)
    };
    let mut followers: Vec<&FollowerCandidate> = Vec::new();
    while followers.len() < follower_count {
        let count_replicas = |zone: Option<&Zone>| {
            let zones = followers.iter().map(|it| it.zone.as_ref()).chain([owner_zone]);
            zones.filter(|it| zone.is_some() && *it == zone).count()
        };
        let best = (candidates.iter())
            .filter(|it| it.server.id != *owner_id && !followers.contains(it))
            .min_by_key(|it| (count_replicas(it.zone.as_ref()), Reverse(compute_weight(it))));
        let Some(best) = best else { break };
        followers.push(best);
    }
    followers
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    /// Server `n` is in zone `n % 3`.
    fn create_candidates(count: u64) -> Vec<FollowerCandidate> {
        let create_candidate = |index| FollowerCandidate {
            server: ServerAddress { id: format!("s{index}").parse().unwrap(), address: "".into() },
            log_id: LogId(index),
            zone: Some(format!("z{}", index % 3).parse().unwrap()),
        };
        (0..count).map(create_candidate).collect()
    }

    fn select_indexes(id: u128, candidates: &[FollowerCandidate], count: usize) -> Vec<u64> {
        let owner = (&candidates[0].server.id, candidates[0].zone.as_ref());
        let followers = select_followers(DatabaseId(id), owner, candidates, count);
        followers.iter().map(|it| it.log_id.0).collect()
    }

    #[test]
    fn followers_spread_evenly_over_the_servers_of_other_zones() {
        let (candidates, mut counts) = (create_candidates(9), BTreeMap::new());
        for id in 0..6000 {
            let indexes = select_indexes(id, &candidates, 2);
            assert_eq!(BTreeSet::from_iter(indexes.iter().map(|it| it % 3)), [1, 2].into());
            *counts.entry(indexes[0]).or_insert(0) += 1;
        }
        assert_eq!(counts.len(), 6);
        assert!(counts.values().all(|count| (850..1150).contains(count)), "{counts:?}");
    }

    #[test]
    fn removing_a_candidate_changes_only_its_own_databases() {
        let candidates = create_candidates(9);
        for id in 0..1000 {
            let indexes = select_indexes(id, &candidates, 1);
            assert!(indexes == [8] || indexes == select_indexes(id, &candidates[..8], 1));
        }
    }

    #[test]
    fn a_small_cluster_has_fewer_followers() {
        assert_eq!(select_indexes(1, &create_candidates(2), 4), [1]);
    }
}
