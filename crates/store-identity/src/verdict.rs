//! Compares a node's sentinel files with the stores.
//!
//! The original stores satisfy every file, also one from an old disk: each recorded value only grows there.

use futures::{future::try_join_all, try_join};
use pagestore_bucket::Bucket;
use pagestore_commit_log::has_log_position;
use pagestore_types::{
    ApiError, ClusterId, Timestamp,
    envelope::{FormatError, StoredFormat, decode_body, decode_tagged_body},
};
use serde::{Deserialize, Serialize};

use crate::{
    keys::{CATALOG_HEAD_KEY, SALVAGED_LOG_PREFIX, SEQUENCE_QUERY_PREFIX},
    record::{Veto, WitnessId, WitnessRecord},
    sentinel::has_sentinel,
    sentinel_file::SentinelFile,
};

/// What the sentinel files of one node say about the stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Confirms,
    Vetoes,
    NoFile,
    /// The files are older than those that the controller has listed.
    OutdatedFile,
    /// A complete copy of a stopped cluster's store satisfies every file, but the original still exists.
    OtherLocation,
    /// The store cannot answer for the files, or an operator has overruled them.
    Inconclusive,
}

impl Verdict {
    pub const ALL: [Self; 6] = [
        Self::Confirms,
        Self::Vetoes,
        Self::NoFile,
        Self::OutdatedFile,
        Self::OtherLocation,
        Self::Inconclusive,
    ];

    /// Returns a predicate for the name of the node.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Confirms => "confirms it",
            Self::Vetoes => "vetoes it",
            Self::NoFile => "has no sentinel file",
            Self::OutdatedFile => "has an outdated data directory, or could not write to it",
            Self::OtherLocation => "last ran with other s3_endpoints or bucket names",
            Self::Inconclusive => "has a sentinel file from another store",
        }
    }
}

/// The verdicts that a waiting process has last read.
#[derive(Clone, Copy, Debug, Default)]
pub struct VerdictSummary {
    /// The page servers and log servers that have published a verdict, and still wait.
    pub waiting_node_count: usize,
    /// The store has a veto, or the sentinel file of a witness is missing, outdated or from another store.
    pub has_objection: bool,
}

/// The sentinel files that a node has found at its start.
pub(crate) struct Testimony {
    pub id: WitnessId,
    pub location_checksum: u32,
    /// By the index of the store.
    pub files: Vec<Option<SentinelFile>>,
}

impl Testimony {
    /// Returns the verdict, and the veto if a store lacks a write. An operator may have overruled that.
    pub async fn judge_stores(
        &self,
        bucket: &Bucket,
        record: &WitnessRecord,
    ) -> Result<(Verdict, Option<Veto>), ApiError> {
        let checks =
            bucket.split_into_stores().zip(&self.files).map(|((_, store), file)| async move {
                match file {
                    Some(file) => self.judge_store(bucket, &store, file, record).await,
                    None => Ok((Verdict::NoFile, None)),
                }
            });
        let results = try_join_all(checks).await?.into_iter();
        let worst = results.max_by_key(|(verdict, veto)| {
            (*verdict == Verdict::Vetoes, veto.is_some(), *verdict != Verdict::Confirms)
        });
        Ok(worst.expect("a bucket has a store"))
    }

    async fn judge_store(
        &self,
        bucket: &Bucket,
        store: &Bucket,
        file: &SentinelFile,
        record: &WitnessRecord,
    ) -> Result<(Verdict, Option<Veto>), ApiError> {
        let (has_last_write, missing_progress) =
            try_join!(has_last_write(store, file), find_missing_progress(bucket, file))?;
        let missing_data = match has_last_write {
            Some(false) => Some("the last write that its sentinel file records".to_owned()),
            _ => missing_progress,
        };
        if let Some(data) = missing_data {
            let is_overruled = file.lineage.is_superseded_by(&record.lineage);
            let (node, reason) = (Some(self.id.clone()), format!("it lacks {data}"));
            return Ok((
                if is_overruled { Verdict::Inconclusive } else { Verdict::Vetoes },
                Some(Veto {
                    node,
                    reason,
                    lineage: file.lineage,
                    file_time: Some(Timestamp(file.write_time)),
                }),
            ));
        }
        let listed_time =
            record.witnesses.iter().find(|it| it.id == self.id).and_then(|it| it.file_time);
        let verdict = if has_last_write != Some(true) {
            Verdict::Inconclusive
        } else if listed_time.is_some_and(|time| file.write_time < time.0) {
            Verdict::OutdatedFile
        } else if file.location_checksum != self.location_checksum {
            Verdict::OtherLocation
        } else {
            Verdict::Confirms
        };
        Ok((verdict, None))
    }
}

/// Returns `None` if the file has a write sequence, and `store` does not know such numbers.
async fn has_last_write(store: &Bucket, file: &SentinelFile) -> Result<Option<bool>, ApiError> {
    if file.position.current_number > 0 {
        return Ok(Some(has_sentinel(store, file.position).await?));
    }
    if file.write_sequence == 0 {
        return Ok(Some(true));
    }
    let answer = store.get(&format!("{SEQUENCE_QUERY_PREFIX}{}", file.write_sequence)).await?;
    Ok(answer.map(|object| object.content == "true"))
}

/// A copy that was not made at one instant can have a current sentinel beside older objects. In key
/// order, the catalog precedes all databases and logs, and its head changes twice a second.
async fn find_missing_progress(
    bucket: &Bucket,
    file: &SentinelFile,
) -> Result<Option<String>, ApiError> {
    let SentinelFile { catalog_version, log_id, log_position, .. } = *file;
    let (head, has_position) = futures::join!(
        bucket.get(CATALOG_HEAD_KEY),
        has_log_position(bucket, log_id, log_position)
    );
    // A damaged head shows no age. The controller reports it.
    let stored_version =
        head?.map_or(Ok(0), |it| HeadVersion::decode(&it.content).map(|it| it.version));
    if stored_version.is_ok_and(|version| version < catalog_version) {
        return Ok(Some(format!("version {catalog_version} of {CATALOG_HEAD_KEY}")));
    }
    let is_lost =
        !has_position? && bucket.get(&format!("{SALVAGED_LOG_PREFIX}{log_id}")).await?.is_none();
    Ok(is_lost.then(|| format!("position {log_position} of log {log_id}")))
}

/// The one field of the catalog head that every node reads.
#[derive(Serialize, Deserialize)]
struct HeadVersion {
    version: u64,
}

impl StoredFormat for HeadVersion {
    const MAGIC: [u8; 4] = *b"PSCH";
    const FORMAT_VERSION: u32 = 4;

    fn decode_current_version(body: &[u8]) -> Result<Self, FormatError> {
        decode_tagged_body(body)
    }

    fn decode_earlier_version(
        format_version: u32,
        body: &[u8],
    ) -> Option<Result<Self, FormatError>> {
        match format_version {
            1 => Some(decode_body(body)),
            2 | 3 => Some(decode_body::<(Option<ClusterId>, Self)>(body).map(|(_, head)| head)),
            _ => None,
        }
    }
}
