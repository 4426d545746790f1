//! Orders the changes of a setting, so that an attempt which the network delays cannot revert a later one.
//!
//! A node answers the first attempt of a [call](crate::CallHeader) with a *fencing number*, and acts only
//! on an attempt that has one. It does so unless a higher number has changed the same setting; then it
//! answers with a new number. Only a caller that still waits for the result can use that answer.
//!
//! Nothing is stored. A number is valid only in its scope, a term or an attachment, in which no other
//! node changes the settings.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pagestore_platform::sync::Mutex;
use pagestore_types::ApiError;
use serde::{Deserialize, Serialize};

use crate::{CallHeader, Response};

/// At this count all settings are forgotten, and the calls in progress need new numbers.
const MAX_SETTING_COUNT: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencingNumber {
    scope: u64,
    sequence: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FencingReply {
    fencing_number: FencingNumber,
}

impl FencingNumber {
    /// Returns the number if `response` asks for another attempt instead of being the call's result.
    pub fn from_response(response: &Response) -> Option<Self> {
        let Response::Json(json) = response else { return None };
        serde_json::from_slice(json).ok().map(|reply: FencingReply| reply.fencing_number)
    }
}

/// Issues the fencing numbers of one term or one server process.
pub struct ChangeSequencer {
    id: u64,
    state: Mutex<SequencerState>,
}

#[derive(Default)]
struct SequencerState {
    last_sequence: u64,
    /// The sequence of the latest change, by the hash of the setting.
    change_sequences: HashMap<u64, u64>,
    /// It applies to a setting that `change_sequences` lacks.
    min_sequence: u64,
}

impl SequencerState {
    fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }
}

impl ChangeSequencer {
    /// `id` must be random.
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, state: Mutex::default() })
    }

    /// Runs `change`, or answers with a new number. `generation` must differ whenever another node may
    /// have changed the setting. A request without a `header` counts as the latest.
    pub async fn run_change<F: Future<Output = Result<Response, ApiError>>>(
        self: &Arc<Self>,
        generation: u64,
        header: Option<CallHeader>,
        change: impl FnOnce(Fence) -> F,
    ) -> Result<Response, ApiError> {
        let scope = self.id.wrapping_add(generation);
        let number = header.and_then(|header| header.fencing_number).filter(|number| {
            number.scope == scope && number.sequence <= self.state.lock().last_sequence
        });
        if header.is_none() || number.is_some() {
            let (sequence, is_superseded) = (number.map(|it| it.sequence), Arc::default());
            let fence = Fence { sequencer: self.clone(), sequence, is_superseded };
            let result = change(fence.clone()).await;
            if !fence.is_superseded.load(Relaxed) {
                return result;
            }
        }
        let sequence = self.state.lock().allocate_sequence();
        let fencing_number = FencingNumber { scope, sequence };
        Ok(Response::encode_json(&FencingReply { fencing_number }))
    }
}

/// The position of one attempt among the changes of a [`ChangeSequencer`].
#[derive(Clone)]
pub struct Fence {
    sequencer: Arc<ChangeSequencer>,
    sequence: Option<u64>,
    is_superseded: Arc<AtomicBool>,
}

impl Fence {
    /// Records a change of `setting`, or returns false if a later call has changed it. The caller must
    /// hold the lock under which it makes the change.
    pub fn try_record_change(&self, setting: impl Hash) -> bool {
        let mut hasher = DefaultHasher::new();
        setting.hash(&mut hasher);
        let (key, state) = (hasher.finish(), &mut *self.sequencer.state.lock());
        let sequence = self.sequence.unwrap_or_else(|| state.allocate_sequence());
        if sequence < state.change_sequences.get(&key).copied().unwrap_or(state.min_sequence) {
            return false;
        }
        state.change_sequences.insert(key, sequence);
        if state.change_sequences.len() >= MAX_SETTING_COUNT {
            state.min_sequence = state.last_sequence;
            state.change_sequences.clear();
        }
        true
    }

    /// Like [`Self::try_record_change`]. After a failure, the attempt is answered with a new number.
    pub fn record_change(&self, setting: impl Hash) -> Result<(), ApiError> {
        if self.try_record_change(setting) {
            return Ok(());
        }
        self.is_superseded.store(true, Relaxed);
        Err(ApiError::unavailable("a later call has changed the setting"))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns the new number, or `None` if the change is applied.
    fn send_attempt(
        sequencer: &Arc<ChangeSequencer>,
        fencing_number: Option<FencingNumber>,
        setting: usize,
    ) -> Option<FencingNumber> {
        let header = Some(CallHeader { call_id: 0, fencing_number, is_idempotency_key: false });
        let change = async |fence: Fence| fence.record_change(setting).map(|()| Response::Pong);
        let result = sequencer.run_change(0, header, change).now_or_never().unwrap();
        FencingNumber::from_response(&result.unwrap())
    }

    #[test]
    fn only_a_higher_number_for_the_same_setting_supersedes_an_attempt() {
        let sequencer = ChangeSequencer::new(1);
        let [first, second] = [(); 2].map(|()| send_attempt(&sequencer, None, 0));
        let attempts = [(second, 0), (second, 0), (first, 1), (first, 0)];
        let results = attempts.map(|(number, key)| send_attempt(&sequencer, number, key).is_none());
        assert_eq!(results, [true, true, true, false]);
    }

    #[test]
    fn a_forgotten_change_still_supersedes_an_attempt() {
        let sequencer = ChangeSequencer::new(1);
        let delayed = send_attempt(&sequencer, None, 0);
        for setting in 0..=MAX_SETTING_COUNT {
            let number = send_attempt(&sequencer, None, setting);
            assert_eq!(send_attempt(&sequencer, number, setting), None);
        }
        assert_eq!(sequencer.state.lock().change_sequences.len(), 1);
        assert!(send_attempt(&sequencer, delayed, 0).is_some());
    }
}
