//! Keeps a delayed attempt of a finished call from reverting a later change.
//!
//! A client abandons a silent connection and repeats its request on another. The network can still
//! deliver the first attempt minutes later. So all attempts of a call that overwrites a setting have
//! one `call_id`, and a node that has completed the call answers them without acting.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use pagestore_platform::Environment;
use pagestore_types::ApiError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    FrameWriter, Request, Response,
    control::{ControllerRequest, LogServerRequest, ServerRequest},
    frame::{RequestId, decode_json, encode_json, kind},
};

/// Tens of thousands of calls.
const MAX_TOTAL_BYTES: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 192;

#[derive(Serialize, Deserialize)]
struct CallMessage<T> {
    call_id: Option<u64>,
    #[serde(flatten)]
    message: T,
}

#[derive(Deserialize)]
struct IgnoredFields {}

impl Request {
    /// Returns whether this request would undo a later one if it ran again. All of these need the admin token.
    fn needs_call_id(&self) -> bool {
        use ControllerRequest::*;
        match self {
            Self::Server { request, .. } => matches!(
                **request,
                ServerRequest::SetRetention { .. } | ServerRequest::UpdateLimits { .. }
            ),
            Self::Controller(request) => match &**request {
                UpdateDatabase { update, .. } => !update.is_dry_run,
                CreateDatabase { .. }
                | MoveDatabase { .. }
                | DrainServer { .. }
                | ActivateServer { .. }
                | RemoveServer { .. }
                | SetRebalancePaused { .. }
                | UpdateDefaults { .. }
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

    /// Adds a random `call_id` if the request needs one. Every attempt must send the same result.
    pub fn into_call(self, environment: &Environment) -> Self {
        match self.needs_call_id() {
            true => Self::Call { call_id: environment.generate_u64(), request: Box::new(self) },
            false => self,
        }
    }

    /// Adds the `call_id` that `json`, the encoding of this control message, may have.
    pub(crate) fn decode_call_id(self, json: &[u8]) -> Result<Self, ApiError> {
        if self.needs_call_id()
            && let Some(call_id) = decode_json::<CallMessage<IgnoredFields>>(json)?.call_id
        {
            return Ok(Self::Call { call_id, request: Box::new(self) });
        }
        Ok(self)
    }
}

impl FrameWriter {
    pub(crate) fn push_call(&mut self, request_id: RequestId, call_id: u64, request: &Request) {
        let call_id = Some(call_id);
        match request {
            Request::Server { database_id, request: message } => {
                let fields: &[&[u8]] = &[&database_id.0.to_le_bytes()];
                let json = encode_json(&CallMessage { call_id, message });
                self.push_frame(kind::SERVER_CONTROL, request_id, fields, &[json]);
            }
            Request::Controller(message) => {
                let json = encode_json(&CallMessage { call_id, message });
                self.push_frame(kind::CONTROLLER_CONTROL, request_id, &[], &[json]);
            }
            _ => self.push_request(request_id, request),
        }
    }
}

/// Identifies a call by its id and its content, so that a reused id cannot suppress another request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CallKey(blake3::Hash);

impl CallKey {
    pub fn new(call_id: u64, request: &Request) -> Self {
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
        let Ok(Response::Json(json)) = result else { return };
        let mut history = self.0.lock();
        if history.responses.contains_key(&key) {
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
