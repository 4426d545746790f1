//! The errors of the start-up check.

use pagestore_bucket::{BucketError, StoreDefect, StorePosition};
use pagestore_types::{
    ApiError, ClusterId,
    envelope::{FormatError, FormatLevel},
};

use crate::keys::CLUSTER_KEY;

/// Why a process must not use the configured object storage.
#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(
        "the bucket has no cluster; create one with `pagestore cluster init` or, if the cluster exists, \
         check s3_endpoints and s3_bucket, and that the store's disk is mounted"
    )]
    NoCluster,
    #[error("object {CLUSTER_KEY:?} in {position} is invalid: {source}")]
    InvalidMarker { position: StorePosition, source: FormatError },
    #[error("{position} ignores the {header} header, so it cannot protect data from two writers")]
    ConditionIgnored { position: StorePosition, header: &'static str },
    #[error(
        "the S3 endpoints or buckets differ from those the cluster was created with: the store \
         configured as {configured} was created as {stored}"
    )]
    WrongPosition { configured: StorePosition, stored: StorePosition },
    #[error("{position} belongs to cluster {actual}, not to cluster {expected}")]
    WrongCluster { position: StorePosition, expected: ClusterId, actual: ClusterId },
    #[error(
        "{position} has no object {CLUSTER_KEY:?} although the cluster exists: its endpoint or \
         bucket name is wrong, or it has lost its data, in which case `pagestore cluster recover` \
         recovers what is left"
    )]
    MissingMarker { position: StorePosition },
    #[error(
        "the cluster has been finalized at format level {}, but this release supports only level \
         {}; start a newer release",
        required.0,
        FormatLevel::LATEST.0
    )]
    UnsupportedLevel { required: FormatLevel },
    #[error(
        "the cluster is running at format level {}, and a rolling upgrade needs level {}; either stop \
         all its nodes and start them with this release, which migrates the cluster, or first upgrade it to \
         release 0.5.0 and finalize that",
        format_level.0,
        FormatLevel::MIN_WRITABLE.0
    )]
    RunningAtEarlierLevel { format_level: FormatLevel },
    #[error("{position} is unusable: {defect}")]
    DefectiveStore { position: StorePosition, defect: StoreDefect },
    #[error(
        "the bucket has a cluster under the prefix \"{bucket_name}/\", which an endpoint URL that \
         contained the bucket name has created; stop all nodes and move those objects to the root \
         of the bucket"
    )]
    MisplacedCluster { bucket_name: String },
    #[error(
        "the cluster has used bucket {main_name:?} with log bucket {log_name:?}, and a name or URL \
         now differs. A copy of one bucket with the original of the other would lose commits, so a \
         copy needs copies of both. If no other cluster uses either configured bucket, start once \
         with --s3-confirm-pairing={pairing_id}"
    )]
    UnconfirmedPairing { main_name: String, log_name: String, pairing_id: String },
    #[error(
        "release 0.1.0 has not recorded which bucket and log bucket the cluster uses. A copy of one \
         with the original of the other would lose commits. If both are the originals, or both are \
         copies, start once with --s3-confirm-pairing={pairing_id}"
    )]
    UnrecordedPairing { pairing_id: String },
}

pub(crate) type Result<T, E = VerificationError> = std::result::Result<T, E>;

impl From<VerificationError> for ApiError {
    fn from(error: VerificationError) -> Self {
        match error {
            VerificationError::Bucket(error) => error.into(),
            error => Self::invalid_argument(error.to_string()),
        }
    }
}

/// Why one attempt to confirm the stores has failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConfirmationError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("{}", .0.message)]
    Verdict(#[from] ApiError),
    /// A binding veto exists, or a store has lost a statement.
    #[error("{0}")]
    Unconfirmed(String),
}
