//! The attempts of a call that changes a setting.
//!
//! A client abandons a silent connection and repeats its request on another. The network can still
//! deliver the first attempt minutes later. So all attempts have one `call_id`, with which a node that has
//! completed the call answers them without acting, and a [fencing number](crate::ChangeSequencer).

use std::{
    collections::{HashMap, VecDeque},
    fmt::Debug,
};

use bytes::Bytes;
use pagestore_platform::Environment;
use pagestore_platform::sync::Mutex;
use pagestore_types::{ApiError, Timestamp, VersionQuery};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    FencingNumber, FrameWriter, Request, Response,
    control::{ControllerRequest, LogServerRequest, PrefixTokenRequest, ServerRequest},
    frame::{RequestId, decode_json, encode_json, kind},
};

/// Tens of thousands of calls.
const MAX_TOTAL_BYTES: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 192;

#[derive(Serialize, Deserialize)]
struct CallMessage<T> {
    call_id: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fencing_number: Option<FencingNumber>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_idempotency_key: bool,
    #[serde(flatten)]
    message: T,
}

#[derive(Deserialize)]
struct IgnoredFields {}

/// The fields that an attempt has beside those of its control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallHeader {
    pub call_id: u64,
    pub fencing_number: Option<FencingNumber>,
    /// A delayed caller can send `call_id` again and obtain a new fencing number, so the controller
    /// stores the outcome of the call.
    pub is_idempotency_key: bool,
}

impl CallHeader {
    pub fn new(environment: &Environment) -> Self {
        Self {
            call_id: environment.generate_u64(),
            fencing_number: None,
            is_idempotency_key: false,
        }
    }

    /// Adds the header to `request` if that changes a setting, or if the header has an idempotency key under
    /// which the controller records the outcome of `request`.
    pub fn create_attempt(self, request: Request) -> Request {
        match request.needs_call_id()
            || self.is_idempotency_key && request.needs_only_idempotency_key()
        {
            true => Request::Call { header: self, request: Box::new(request) },
            false => request,
        }
    }

    /// Returns the call's result, or `None` if `response` has the fencing number for another attempt.
    pub fn handle_response(
        &mut self,
        response: Response,
        deadline: Instant,
    ) -> Result<Option<Response>, ApiError> {
        let Some(number) = FencingNumber::from_response(&response) else {
            return Ok(Some(response));
        };
        if self.fencing_number.replace(number).is_some() && Instant::now() >= deadline {
            return Err(ApiError::unavailable("concurrent calls keep changing the same setting"));
        }
        Ok(None)
    }
}

impl Request {
    fn needs_only_idempotency_key(&self) -> bool {
        let Self::Controller(request) = self else { return false };
        matches!(
            **request,
            ControllerRequest::GetDatabase { is_catalog_only: true, .. }
                | ControllerRequest::FinalizeCluster
                | ControllerRequest::RevokeTokens { .. }
                | ControllerRequest::PrefixToken(PrefixTokenRequest::Revoke { .. })
        )
    }

    /// Returns whether this request could undo a later one if it arrived late.
    fn needs_call_id(&self) -> bool {
        use ControllerRequest::*;
        match self {
            Self::Server { request, .. } => matches!(
                **request,
                ServerRequest::SetRetention { .. }
                    | ServerRequest::SetRetentionIf { .. }
                    | ServerRequest::UpdateLimits { .. }
                    | ServerRequest::HoldVersion { .. }
                    | ServerRequest::ExpireVersions { .. }
                    | ServerRequest::Release { .. }
            ),
            Self::Controller(request) => match &**request {
                UpdateDatabase { update, .. } => !update.is_dry_run,
                CreateDatabase { .. }
                | DeleteDatabase { .. }
                | MoveDatabase { .. }
                | DrainServer { .. }
                | ActivateServer { .. }
                | RemoveServer { .. }
                | SetRebalancePaused { .. }
                | UpdateDefaults { .. }
                | PrefixToken(PrefixTokenRequest::Issue { .. })
                | LogServer(
                    LogServerRequest::Drain { .. }
                    | LogServerRequest::Activate { .. }
                    | LogServerRequest::Remove { .. },
                ) => true,
                _ => false,
            },
            _ => false,
        }
    }

    /// Adds the header that `json`, the encoding of this control message, may have.
    pub(crate) fn decode_call_header(self, json: &[u8]) -> Result<Self, ApiError> {
        if (self.needs_call_id() || self.needs_only_idempotency_key())
            && let CallMessage {
                call_id: Some(call_id),
                fencing_number,
                is_idempotency_key,
                message: IgnoredFields {},
            } = decode_json(json)?
        {
            return Ok(
                CallHeader { call_id, fencing_number, is_idempotency_key }.create_attempt(self)
            );
        }
        Ok(self)
    }
}

impl FrameWriter {
    pub(crate) fn push_call(
        &mut self,
        request_id: RequestId,
        header: CallHeader,
        request: &Request,
    ) {
        let CallHeader { call_id, fencing_number, is_idempotency_key } = header;
        let call_id = Some(call_id);
        match request {
            Request::Server { database_id, request: message } => {
                let fields: &[&[u8]] = &[&database_id.0.to_le_bytes()];
                let json = encode_json(&CallMessage {
                    call_id,
                    fencing_number,
                    is_idempotency_key,
                    message,
                });
                self.push_frame(kind::SERVER_CONTROL, request_id, fields, &[json]);
            }
            Request::Controller(message) => {
                let json = encode_json(&CallMessage {
                    call_id,
                    fencing_number,
                    is_idempotency_key,
                    message,
                });
                self.push_frame(kind::CONTROLLER_CONTROL, request_id, &[], &[json]);
            }
            _ => self.push_request(request_id, request),
        }
    }
}

/// Like [`CallKey`], but from the JSON of `request`, which later releases keep. It omits the values that
/// a caller derives from its clock, because they differ between the attempts of one call.
pub fn compute_call_digest(call_id: u64, request: &ControllerRequest) -> u128 {
    let request = &mut request.clone();
    match request {
        ControllerRequest::CreateBranch { version: Some(VersionQuery::Time(time)), .. } => {
            *time = Timestamp(0)
        }
        ControllerRequest::RevokeTokens { token_generation, .. } => *token_generation = 0,
        _ => {}
    }
    compute_exact_call_digest(call_id, request)
}

/// Like [`compute_call_digest`], but it omits nothing. Release 0.4.0 stores this digest.
pub fn compute_exact_call_digest(call_id: u64, request: &ControllerRequest) -> u128 {
    let hash = blake3::hash(&[&call_id.to_le_bytes()[..], &encode_json(request)].concat());
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Identifies a call by its id and its content, so that a reused id cannot suppress another request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CallKey(blake3::Hash);

impl CallKey {
    pub fn new(call_id: u64, request: &impl Debug) -> Self {
        Self(blake3::hash(format!("{call_id} {request:?}").as_bytes()))
    }
}

/// The responses to the latest calls that have succeeded in this process.
#[derive(Default)]
pub struct CompletedCalls(Mutex<CallHistory>);

#[derive(Default)]
struct CallHistory {
    responses: HashMap<CallKey, Bytes>,
    /// The keys of `responses`, oldest first.
    keys: VecDeque<CallKey>,
    byte_count: usize,
}

impl CompletedCalls {
    pub fn find_response(&self, key: CallKey) -> Option<Response> {
        self.0.lock().responses.get(&key).cloned().map(Response::Json)
    }

    pub fn record_result(&self, key: CallKey, result: &Result<Response, ApiError>) {
        let Ok(response @ Response::Json(json)) = result else { return };
        let mut history = self.0.lock();
        if history.responses.contains_key(&key) || FencingNumber::from_response(response).is_some()
        {
            return;
        }
        history.responses.insert(key, Bytes::copy_from_slice(json));
        history.keys.push_back(key);
        history.byte_count += ENTRY_OVERHEAD_BYTES + json.len();
        while history.byte_count > MAX_TOTAL_BYTES
            && let Some(oldest) = history.keys.pop_front()
            && let Some(json) = history.responses.remove(&oldest)
        {
            history.byte_count -= ENTRY_OVERHEAD_BYTES + json.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_responses_are_dropped_at_the_byte_limit() {
        let calls = CompletedCalls::default();
        let keys = [0, 1, 2].map(|call_id| CallKey::new(call_id, &Request::Ping));
        let result = Ok(Response::Json(vec![0; MAX_TOTAL_BYTES / 3].into()));
        keys.iter().for_each(|&key| calls.record_result(key, &result));
        assert_eq!(keys.map(|key| calls.find_response(key).is_some()), [false, true, true]);
    }
}
