//! The witness record: the nodes that ran last, the history of confirmations, and a veto.
//!
//! A *run* begins with each confirmation by witnesses or by an operator, and lasts for as long as running
//! nodes pass that confirmation on. Those nodes check the store continuously, so it loses no write within a run.

use std::fmt;

use pagestore_bucket::{Bucket, BucketError, ObjectVersion, StoredObject, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_types::{LogId, ServerId, Timestamp, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

use crate::keys::WITNESS_RECORD_KEY;

const REMEMBERED_RUN_COUNT: usize = 8;

/// A node with a data directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WitnessId {
    Server(ServerId),
    LogServer(ServerId),
}

impl fmt::Display for WitnessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(formatter, "server {id}"),
            Self::LogServer(id) => write!(formatter, "log server {id}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedWitness {
    pub id: WitnessId,
    /// Sentinel files with an earlier write time confirm nothing: they are from an old copy of its
    /// disk, or it has outlived them. `None` before its first write.
    pub file_time: Option<Timestamp>,
    /// The address and the commit log of a page server.
    pub process: Option<(String, LogId)>,
}

/// The confirmations that have led to a store's state. It has a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Random ids, the current one first. Zeros are no run.
    run_ids: [[u8; 8]; REMEMBERED_RUN_COUNT],
    /// The [`Timestamp`] at which an operator last accepted the loss of whatever the store lacks, or 0.
    #[serde(with = "postcard::fixint::le")]
    acceptance_time: u64,
}

impl Lineage {
    pub(crate) fn get_run_id(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.run_ids[0])).filter(|&id| id != 0)
    }

    pub(crate) fn get_acceptance_time(&self) -> u64 {
        self.acceptance_time
    }

    pub(crate) fn start_run(&mut self, run_id: u64) {
        if self.get_run_id() != Some(run_id) {
            self.run_ids.rotate_right(1);
            self.run_ids[0] = run_id.to_le_bytes();
        }
    }

    /// Returns whether an operator has accepted the store of `other` since a node learned `self`.
    pub(crate) fn is_superseded_by(&self, other: &Self) -> bool {
        self.acceptance_time < other.acceptance_time
    }

    /// Returns whether `self` is in, or descends from, the current run of `other`. A running node of that
    /// run then proves that its store has lost nothing, whatever the holder of `self` misses there.
    pub(crate) fn includes_run_of(&self, other: &Self) -> bool {
        other.get_run_id().is_some_and(|id| self.run_ids.contains(&id.to_le_bytes()))
    }
}

/// A node's report that the store lacks writes which it has seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Veto {
    /// `None` for a controller.
    pub node: Option<WitnessId>,
    pub reason: String,
    /// The write time of the sentinel file that the store does not satisfy. `None` for a running node.
    pub file_time: Option<Timestamp>,
    pub lineage: Lineage,
}

impl fmt::Display for Veto {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = self.node.as_ref().map_or("a controller".to_owned(), WitnessId::to_string);
        write!(formatter, "{node} vetoes the object store as an older copy: {}", self.reason)
    }
}

/// The content of [`WITNESS_RECORD_KEY`]. A missing or damaged object equals the default, which confirms nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessRecord {
    /// Makes the bytes of each write distinct.
    nonce: u64,
    /// When the active controller last stored `witnesses`.
    pub use_time: Option<Timestamp>,
    pub witnesses: Vec<ListedWitness>,
    pub lineage: Lineage,
    /// Any veto keeps witnesses from confirming the store.
    pub veto: Option<Veto>,
}

impl StoredFormat for WitnessRecord {
    const MAGIC: [u8; 4] = *b"PSWR";
    const FORMAT_VERSION: u32 = 1;
}

impl WitnessRecord {
    /// Returns the veto if it also stops running nodes, because it is about the time before their run.
    pub fn get_binding_veto(&self) -> Option<&Veto> {
        self.veto.as_ref().filter(|veto| !veto.lineage.includes_run_of(&self.lineage))
    }

    /// Keeps a veto that is at least as strong, and ignores one that an operator has overruled.
    pub(crate) fn add_veto(&mut self, veto: &Veto) {
        let is_stronger = self.veto.is_none()
            || (self.get_binding_veto().is_none() && !veto.lineage.includes_run_of(&self.lineage));
        if is_stronger && !veto.lineage.is_superseded_by(&self.lineage) {
            self.veto = Some(veto.clone());
        }
    }

    /// Overrules the veto, and every sentinel file that was written before `time`.
    pub(crate) fn accept_losses(&mut self, time: Timestamp) {
        let vetoed_time = self.veto.take().map_or(0, |veto| veto.lineage.acceptance_time);
        let acceptance_time = &mut self.lineage.acceptance_time;
        *acceptance_time = time.0.max(vetoed_time.max(*acceptance_time) + 1);
    }

    pub async fn read(bucket: &Bucket) -> Result<Self, BucketError> {
        Ok(Self::decode_object(get_first_store(bucket).get(WITNESS_RECORD_KEY).await?).0)
    }

    /// Applies `edit` to the stored record, and returns the result. It writes only if that differs.
    pub(crate) async fn update(
        bucket: &Bucket,
        environment: &Environment,
        mut edit: impl FnMut(&mut Self),
    ) -> Result<Self, BucketError> {
        let store = get_first_store(bucket);
        let mut object = store.get(WITNESS_RECORD_KEY).await?;
        loop {
            let (current, version) = Self::decode_object(object);
            let mut next = current.clone();
            edit(&mut next);
            if next == current {
                return Ok(current);
            }
            next.nonce = environment.generate_u64();
            let outcome = match version {
                Some(version) => store.replace(WITNESS_RECORD_KEY, &version, next.encode()).await?,
                None => store.create(WITNESS_RECORD_KEY, next.encode()).await?,
            };
            match outcome {
                WriteOutcome::Written(_) => return Ok(next),
                WriteOutcome::Conflict(stored) => object = stored,
            }
        }
    }

    fn decode_object(object: Option<StoredObject>) -> (Self, Option<ObjectVersion>) {
        let record = object.as_ref().and_then(|object| Self::decode(&object.content).ok());
        (record.unwrap_or_default(), object.map(|object| object.version))
    }
}

pub(crate) fn get_first_store(bucket: &Bucket) -> Bucket {
    bucket.split_into_stores().next().expect("a bucket has a store").1
}
