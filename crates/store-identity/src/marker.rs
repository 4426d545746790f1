//! The cluster marker: its stored form, and the reads and writes of one store's marker.

use bytes::Bytes;
use pagestore_bucket::{Bucket, ObjectVersion, StorePosition, StoredObject, WriteOutcome};
use pagestore_platform::Environment;
use pagestore_types::{
    ClusterId,
    envelope::{FormatError, FormatLevel, StoredFormat, decode_body, encode_envelope},
};
use serde::{Deserialize, Serialize};

use crate::{
    error::{Result, VerificationError},
    keys::CLUSTER_KEY,
};

/// The content of [`CLUSTER_KEY`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMarker {
    pub cluster_id: ClusterId,
    pub position: StorePosition,
    /// In the first store: all markers have been created, so a missing one means lost data.
    pub is_complete: bool,
    /// Makes the bytes of each write distinct.
    pub nonce: u64,
    /// A process that does not support this level must not start.
    pub required_level: FormatLevel,
    /// The formats that may be written. It is below `required_level` during a finalization.
    pub format_level: FormatLevel,
    /// An acceptance has ended tokens that releases up to 0.4.0 would accept. They refuse version 3, which
    /// stands for this field and has the body of version 2.
    #[serde(skip)]
    pub has_ended_tokens: bool,
}

impl StoredFormat for ClusterMarker {
    const MAGIC: [u8; 4] = *b"PSCL";
    const FORMAT_VERSION: u32 = 3;

    fn encode(&self) -> Bytes {
        encode_envelope(Self::MAGIC, if self.has_ended_tokens { 3 } else { 2 }, self)
    }

    fn decode_current_version(body: &[u8]) -> std::result::Result<Self, FormatError> {
        decode_body(body).map(|marker| Self { has_ended_tokens: true, ..marker })
    }

    fn decode_earlier_version(
        version: u32,
        body: &[u8],
    ) -> Option<std::result::Result<Self, FormatError>> {
        let convert = |MarkerV1 { cluster_id, position, is_complete, nonce }| {
            let (required_level, format_level) = (FormatLevel::V1, FormatLevel::V1);
            Self {
                cluster_id,
                position,
                is_complete,
                nonce,
                required_level,
                format_level,
                has_ended_tokens: false,
            }
        };
        match version {
            1 => Some(decode_body(body).map(convert)),
            2 => Some(decode_body(body)),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
struct MarkerV1 {
    cluster_id: ClusterId,
    position: StorePosition,
    is_complete: bool,
    nonce: u64,
}

/// Reads the marker of the first store, and learns its format level.
pub async fn read_cluster_marker(
    bucket: &Bucket,
    environment: &Environment,
) -> Result<ClusterMarker> {
    let (marker, _) = Store::list_all(bucket, environment)[0].read_existing_marker().await?;
    bucket.raise_format_level(marker.format_level);
    Ok(marker)
}

/// Raises the levels in the marker of every store, the first one last, and lowers none. After
/// an error it can be repeated.
pub async fn raise_marker_levels(
    bucket: &Bucket,
    environment: &Environment,
    required_level: FormatLevel,
    format_level: FormatLevel,
) -> Result<()> {
    for store in Store::list_all(bucket, environment).iter().rev() {
        let raise_levels = |current: ClusterMarker| ClusterMarker {
            required_level: current.required_level.max(required_level),
            format_level: current.format_level.max(format_level),
            ..current
        };
        store.update_marker(raise_levels).await?;
    }
    bucket.raise_format_level(format_level);
    Ok(())
}

/// One bucket at one endpoint.
pub(crate) struct Store<'a> {
    pub position: StorePosition,
    pub bucket: Bucket,
    pub environment: &'a Environment,
}

impl<'a> Store<'a> {
    /// Returns the stores of `bucket` in order. There is at least one.
    pub fn list_all(bucket: &Bucket, environment: &'a Environment) -> Vec<Self> {
        (bucket.split_into_stores())
            .map(|(position, bucket)| Self { position, bucket, environment })
            .collect()
    }

    pub async fn read_marker(&self) -> Result<Option<(ClusterMarker, ObjectVersion)>> {
        self.bucket.get(CLUSTER_KEY).await?.map(|object| self.decode_marker(object)).transpose()
    }

    async fn read_existing_marker(&self) -> Result<(ClusterMarker, ObjectVersion)> {
        self.read_marker().await?.ok_or_else(|| self.create_missing_marker_error())
    }

    pub async fn update_marker(&self, edit: impl Fn(ClusterMarker) -> ClusterMarker) -> Result<()> {
        loop {
            let (current, version) = self.read_existing_marker().await?;
            let next = edit(current);
            if next == current {
                return Ok(());
            }
            // Whichever write wins, the next iteration reads it.
            let _ = self.bucket.replace(CLUSTER_KEY, &version, self.encode_marker(next)).await?;
        }
    }

    /// Returns the new marker, or that of a concurrent creator.
    pub async fn create_marker(
        &self,
        cluster_id: ClusterId,
        format_level: FormatLevel,
    ) -> Result<(ClusterMarker, ObjectVersion)> {
        let marker = ClusterMarker {
            cluster_id,
            position: self.position,
            is_complete: false,
            nonce: 0,
            required_level: format_level,
            format_level,
            has_ended_tokens: false,
        };
        match self.bucket.create(CLUSTER_KEY, self.encode_marker(marker)).await? {
            WriteOutcome::Written(version) => Ok((marker, version)),
            WriteOutcome::Conflict(Some(object)) => self.decode_marker(object),
            WriteOutcome::Conflict(None) => Err(self.create_missing_marker_error()),
        }
    }

    pub fn encode_marker(&self, marker: ClusterMarker) -> Bytes {
        ClusterMarker { nonce: self.environment.generate_u64(), ..marker }.encode()
    }

    pub fn decode_marker(&self, object: StoredObject) -> Result<(ClusterMarker, ObjectVersion)> {
        let position = self.position;
        let marker = ClusterMarker::decode(&object.content)
            .map_err(|source| VerificationError::InvalidMarker { position, source })?;
        if marker.position != position {
            let stored = marker.position;
            return Err(VerificationError::WrongPosition { configured: position, stored });
        }
        if marker.required_level > FormatLevel::LATEST {
            return Err(VerificationError::UnsupportedLevel { required: marker.required_level });
        }
        Ok((marker, object.version))
    }

    pub fn check_cluster_id(&self, actual: ClusterId, expected: ClusterId) -> Result<()> {
        if actual != expected {
            return Err(VerificationError::WrongCluster {
                position: self.position,
                expected,
                actual,
            });
        }
        Ok(())
    }

    pub fn create_missing_marker_error(&self) -> VerificationError {
        VerificationError::MissingMarker { position: self.position }
    }
}
