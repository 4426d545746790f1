//! Authenticates the receipts of one attachment.

use std::fmt;

use pagestore_platform::Environment;
use pagestore_types::{Lsn, Receipt};
use serde::{Deserialize, Serialize};

/// It is random for each attachment, so a receipt is bound to one database and one generation. A writer
/// can send another commit with the same LSN and epoch to the next generation.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReceiptKey([u8; blake3::KEY_LEN]);

impl ReceiptKey {
    pub fn generate(environment: &Environment) -> Self {
        let mut key = [0; blake3::KEY_LEN];
        key.as_chunks_mut().0.fill_with(|| environment.generate_u64().to_le_bytes());
        Self(key)
    }

    pub fn create_receipt(&self, lsn: Lsn) -> Receipt {
        let hash = blake3::keyed_hash(&self.0, &lsn.0.to_le_bytes());
        let tag = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Receipt { lsn, tag: u64::from_le_bytes(*tag) }
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ReceiptKey").finish_non_exhaustive()
    }
}
