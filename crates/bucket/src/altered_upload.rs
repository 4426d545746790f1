//! Tells the altered upload of a conditional write from the object of another writer.
//!
//! On a store that verifies no digest, the request that gets the response replaces an altered upload.
//! If that response is slow or lost, another request for the same write finds the object as a conflict.
//! It is replaced only if this process has sent such a write without learning its outcome, and no
//! writer can have produced the stored bytes. Neither condition suffices: the first also holds after a
//! lost race, and the second for another writer's object that was damaged later.

use std::{
    collections::VecDeque,
    hash::{DefaultHasher, Hash, Hasher},
};

use pagestore_types::compute_checksum;
use parking_lot::Mutex;

use crate::{Payload, backend::Precondition};

/// The start of the magic of every stored format.
const MAGIC_PREFIX: &[u8] = b"PS";
/// Older uploads are forgotten.
const MAX_UPLOAD_COUNT: usize = 1 << 16;

/// The hash of the key, the precondition and the length of a conditional write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct WriteId(u64);

impl WriteId {
    pub fn new(key: &str, precondition: &Precondition, content: &Payload) -> Self {
        let mut hasher = DefaultHasher::new();
        (key, precondition, content.get_byte_count()).hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// One entry for each request that is in progress, or that has ended without an outcome.
#[derive(Default)]
pub(crate) struct UnconfirmedUploads(Mutex<VecDeque<WriteId>>);

impl UnconfirmedUploads {
    pub fn record_start(&self, id: WriteId) {
        let mut ids = self.0.lock();
        if ids.len() == MAX_UPLOAD_COUNT {
            ids.pop_front();
        }
        ids.push_back(id);
    }

    pub fn record_outcome(&self, id: WriteId) {
        let mut ids = self.0.lock();
        if let Some(index) = ids.iter().rposition(|it| *it == id) {
            ids.remove(index);
        }
    }

    /// Returns whether `stored`, which differs from `content`, is an altered upload of the write `id`.
    ///
    /// The competitors of a write in a stored format are envelopes, except that a log segment and a
    /// seal compete. Those never have the same length.
    pub fn has_stored(&self, id: WriteId, content: &Payload, stored: &[u8]) -> bool {
        let magic = content.get_chunks().iter().flatten().take(MAGIC_PREFIX.len());
        let is_intact_envelope = |(body, checksum): (&[u8], &[u8; 4])| {
            compute_checksum(body) == u32::from_le_bytes(*checksum)
        };
        magic.eq(MAGIC_PREFIX)
            && content.get_byte_count() == stored.len() as u64
            && !stored.split_last_chunk().is_some_and(is_intact_envelope)
            && self.0.lock().contains(&id)
    }
}
