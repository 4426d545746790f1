//! The header: the one mutable object of a log. It changes only by CAS and is never deleted.

use pagestore_bucket::{Bucket, ObjectVersion, StoredObject, WriteOutcome};
use pagestore_types::{
    Ensemble, LogId, ServerId,
    envelope::{FormatError, StoredFormat, decode_body},
};
use serde::{Deserialize, Serialize};

use super::ObjectName;
use crate::LogError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogState {
    Open,
    /// The owner can no longer change `trim_position`, `checkpoint` or `ensemble`.
    Sealing,
    /// The log consists of the positions below `end`. A seal at `end` is kept forever.
    Sealed {
        end: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHeader {
    pub log_id: LogId,
    /// Increases with every write, so that no two versions have the same bytes and ETag.
    pub version: u64,
    pub server_id: ServerId,
    pub state: LogState,
    /// Segments below this position may have been deleted.
    pub trim_position: u64,
    /// The checkpoint that lists the uncovered entries below `trim_position`, if there are any.
    pub checkpoint: Option<u64>,
    /// The log servers that have the segments from `trim_position`. With `None`, they are objects.
    pub ensemble: Option<Ensemble>,
}

impl StoredFormat for LogHeader {
    const MAGIC: [u8; 4] = *b"PSLH";
    const FORMAT_VERSION: u32 = 2;

    fn decode_earlier_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        (version == 1).then(|| {
            let LogHeaderV1(log_id, version, server_id, state, trim_position, checkpoint) =
                decode_body(body)?;
            Ok(Self {
                log_id,
                version,
                server_id,
                state,
                trim_position,
                checkpoint,
                ensemble: None,
            })
        })
    }
}

/// The fields of [`LogHeader`] before `ensemble`.
#[derive(Deserialize)]
struct LogHeaderV1(LogId, u64, ServerId, LogState, u64, Option<u64>);

impl LogHeader {
    pub(crate) fn new(log_id: LogId, server_id: ServerId) -> Self {
        let state = LogState::Open;
        Self {
            log_id,
            version: 0,
            server_id,
            state,
            trim_position: 0,
            checkpoint: None,
            ensemble: None,
        }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.state, LogState::Sealed { .. })
    }

    /// Returns whether the log is sealed and has no entries left.
    pub fn is_fully_trimmed(&self) -> bool {
        self.state == LogState::Sealed { end: self.trim_position } && self.checkpoint.is_none()
    }

    pub(crate) fn get_end(&self) -> Result<u64, LogError> {
        match self.state {
            LogState::Sealed { end } => Ok(end),
            LogState::Open | LogState::Sealing => Err(LogError::NotSealed(self.log_id)),
        }
    }
}

/// A header with the object version that a CAS must name to replace it.
#[derive(Clone, Debug)]
pub(crate) struct StoredHeader {
    pub header: LogHeader,
    object_version: ObjectVersion,
}

#[derive(Debug)]
pub(crate) enum HeaderCas {
    Written(StoredHeader),
    /// Another write won. This is the header that was read afterwards.
    Conflict(StoredHeader),
}

impl HeaderCas {
    pub fn into_current(self) -> StoredHeader {
        match self {
            Self::Written(current) | Self::Conflict(current) => current,
        }
    }

    fn from_outcome(header: LogHeader, outcome: WriteOutcome) -> Result<Self, LogError> {
        match outcome {
            WriteOutcome::Written(object_version) => {
                Ok(Self::Written(StoredHeader { header, object_version }))
            }
            WriteOutcome::Conflict(object) => {
                StoredHeader::decode(header.log_id, object).map(Self::Conflict)
            }
        }
    }
}

impl StoredHeader {
    pub async fn create(bucket: &Bucket, header: LogHeader) -> Result<HeaderCas, LogError> {
        let key = ObjectName::Header.get_key(header.log_id);
        let outcome = bucket.create(&key, header.encode()).await?;
        HeaderCas::from_outcome(header, outcome)
    }

    /// Stores `header` unless a valid header exists, and returns the stored header.
    pub async fn replace_if_unreadable(
        bucket: &Bucket,
        header: LogHeader,
    ) -> Result<Self, LogError> {
        let key = ObjectName::Header.get_key(header.log_id);
        let Some(object) = bucket.get(&key).await? else {
            return Ok(Self::create(bucket, header).await?.into_current());
        };
        if let Ok(current) = Self::decode(header.log_id, Some(object.clone())) {
            return Ok(current);
        }
        let outcome = bucket.replace(&key, &object.version, header.encode()).await?;
        Ok(HeaderCas::from_outcome(header, outcome)?.into_current())
    }

    pub async fn read(bucket: &Bucket, log_id: LogId) -> Result<Self, LogError> {
        Self::decode(log_id, bucket.get(&ObjectName::Header.get_key(log_id)).await?)
    }

    /// Replaces this version by the result of `edit`. After an error the write may still take
    /// effect, and repeating the call is safe.
    pub async fn update(
        &self,
        bucket: &Bucket,
        edit: impl FnOnce(&mut LogHeader),
    ) -> Result<HeaderCas, LogError> {
        let mut header = LogHeader { version: self.header.version + 1, ..self.header.clone() };
        edit(&mut header);
        let key = ObjectName::Header.get_key(header.log_id);
        let outcome = bucket.replace(&key, &self.object_version, header.encode()).await?;
        HeaderCas::from_outcome(header, outcome)
    }

    fn decode(log_id: LogId, object: Option<StoredObject>) -> Result<Self, LogError> {
        let key = ObjectName::Header.get_key(log_id);
        let object = object.ok_or_else(|| LogError::missing(&key))?;
        let header =
            LogHeader::decode(&object.content).map_err(|error| LogError::corrupt(&key, error))?;
        if header.log_id != log_id {
            return Err(LogError::corrupt(key, format!("it belongs to log {}", header.log_id)));
        }
        Ok(Self { header, object_version: object.version })
    }
}
