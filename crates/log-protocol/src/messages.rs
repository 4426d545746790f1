//! The messages and their encoding: one postcard value per frame.
//!
//! postcard identifies variants and fields by position, so a later release may only add variants
//! at the end of an enum.

use std::ops::Range;

use bytes::Bytes;
use pagestore_protocol::{Frame, FrameWriter, MAX_REQUEST_FRAME_BYTES, RequestId};
use pagestore_types::{ApiError, Incarnation, LogId, LogMember};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The largest segment that a log server accepts.
pub const MAX_SEGMENT_BYTES: usize = MAX_REQUEST_FRAME_BYTES - 64;

/// Each sync of a log server's journal writes a multiple of this.
pub const JOURNAL_BLOCK_BYTES: usize = 4096;

/// Returns the journal space of a segment of about `byte_count` bytes that has a sync of its own.
pub fn estimate_journal_bytes(byte_count: usize) -> usize {
    // The headers and the checksums of the sectors
    (byte_count + 128 + byte_count / 127).next_multiple_of(JOURNAL_BLOCK_BYTES)
}

const REQUEST_KIND: u32 = 64;
const RESPONSE_KIND: u32 = 192;
/// The index of [`MemberRequest::Append`].
const APPEND_TAG: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberRequest {
    /// -> `Opened`, and then `Synced`, at once and whenever it advances. Dedicates the connection
    /// to the appends of one log.
    ///
    /// `first_position` is the lowest position that the owner can send, and must not exceed the
    /// stored `trim_position`. The member reads the header from its object store, unless it has
    /// opened the log before and has reached `first_position`. If it has read the header before and cannot
    /// read it again, it continues at `first_position` and keeps its earlier segments.
    Open { log_id: LogId, incarnation: Incarnation, first_position: u64 },
    /// Has no response of its own. A repeated position is ignored, and a gap is refused. A position
    /// must always be sent with the same content.
    Append { position: u64, content: Bytes },
    /// -> `Confirmed`, if the log was not fenced at this member when the request arrived. Needs
    /// neither the disk nor the object store. On an opened connection it waits for `fdatasync`.
    Confirm { log_id: LogId, incarnation: Incarnation },
    /// -> `Fenced`. The member acknowledges and confirms nothing afterwards. It is refused unless
    /// the header in the member's own object store is `sealing`. `member` is the header's entry.
    Fence { log_id: LogId, member: LogMember },
    /// -> `Segments`, starting at `position`. Fences like `Fence`. A segment that the member cannot
    /// supply is an error, and no evidence that it never existed.
    Read { log_id: LogId, position: u64 },
    /// -> `Space`, at once and whenever it has changed. Only for an opened connection, and only from
    /// format level 4.
    WatchSpace,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberResponse {
    Opened {
        next_position: u64,
    },
    /// The member has synced every segment from the stored `trim_position` up to `end`.
    Synced {
        end: u64,
    },
    Confirmed,
    Fenced(ReplicaSummary),
    /// One or more consecutive segments.
    Segments(Vec<Bytes>),
    /// The space that is left in the journal, which all logs share.
    Space {
        free_bytes: u64,
    },
}

/// What a fenced member holds of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub standing: Standing,
    /// The untrimmed positions that it can supply: ascending, disjoint and not adjacent.
    pub ranges: Vec<Range<u64>>,
}

/// How the process that answers relates to the member that the header names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is that incarnation, so the ranges include everything that the member acknowledged.
    Unchanged,
    /// It is a later incarnation and has found no damage. Its disk may still be an old copy.
    Restarted,
    /// It is a later incarnation whose disk is known to be empty, old or damaged.
    DataLost { reason: String },
}

/// A refused request or a failed connection. The connection is unusable afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MemberError {
    /// To an owner: the log is being sealed. To a sealer: the header is already `sealed`.
    #[error("the log is fenced")]
    Fenced,
    #[error("the log server has restarted")]
    Restarted,
    #[error(transparent)]
    Failed(
        #[from]
        #[serde(with = "json_text")]
        ApiError,
    ),
}

pub type MemberResult = Result<MemberResponse, MemberError>;

impl MemberRequest {
    pub fn decode(frame: &Frame) -> Result<Self, ApiError> {
        decode_message(frame, REQUEST_KIND)
    }

    pub fn push_to(&self, output: &mut FrameWriter) {
        let Self::Append { position, content } = self else {
            return push_message(output, REQUEST_KIND, self);
        };
        // The three members' connections share the content, which ends the message.
        let mut prefix = [0; 32];
        let prefix = postcard::to_slice(&(APPEND_TAG, position, content.len()), &mut prefix)
            .expect("three varints fit in 32 bytes");
        output.push_frame(
            REQUEST_KIND,
            RequestId::CONNECTION,
            &[prefix],
            std::slice::from_ref(content),
        );
    }
}

/// Queues a log server's response.
pub fn push_member_result(output: &mut FrameWriter, result: &MemberResult) {
    push_message(output, RESPONSE_KIND, result);
}

pub(crate) fn decode_member_result(frame: &Frame) -> MemberResult {
    decode_message(frame, RESPONSE_KIND)?
}

fn push_message(output: &mut FrameWriter, kind: u32, message: &impl Serialize) {
    let payload = postcard::to_stdvec(message).expect("messages are serializable");
    output.push_frame(kind, RequestId::CONNECTION, &[], &[payload.into()]);
}

fn decode_message<T: DeserializeOwned>(frame: &Frame, expected_kind: u32) -> Result<T, ApiError> {
    if frame.kind != expected_kind {
        return Err(ApiError::invalid_argument(format!(
            "frame kind {} is not part of the log server protocol; expected {expected_kind}",
            frame.kind
        )));
    }
    postcard::from_bytes(&frame.payload).map_err(|error| {
        ApiError::invalid_argument(format!("log server message is malformed: {error}"))
    })
}

/// Embeds an [`ApiError`] as JSON, because postcard cannot decode its optional fields.
mod json_text {
    use pagestore_types::ApiError;
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    pub fn serialize<S: Serializer>(error: &ApiError, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(error).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ApiError, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use pagestore_protocol::FrameReader;

    use super::*;

    async fn transfer_frame(mut output: FrameWriter) -> Frame {
        let mut encoded = Vec::new();
        output.flush(&mut encoded).await.unwrap();
        let mut input = FrameReader::new(MAX_REQUEST_FRAME_BYTES);
        input.read_frame(&mut &encoded[..]).await.unwrap().unwrap()
    }

    #[tokio::test]
    async fn largest_append_fits_in_a_request_frame() {
        let content = vec![7; MAX_SEGMENT_BYTES].into();
        let request = MemberRequest::Append { position: u64::MAX, content };
        let mut output = FrameWriter::new();
        request.push_to(&mut output);
        assert!(MemberRequest::decode(&transfer_frame(output).await) == Ok(request));
    }

    #[tokio::test]
    async fn error_keeps_its_code_and_message() {
        let result = Err(MemberError::Failed(ApiError::data_corrupt("checksum mismatch")));
        let mut output = FrameWriter::new();
        push_member_result(&mut output, &result);
        assert_eq!(decode_member_result(&transfer_frame(output).await), result);
    }
}
