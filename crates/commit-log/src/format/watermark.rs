//! The content of a watermark. A sealer needs only its key.

use pagestore_types::{LogId, envelope::StoredFormat};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub log_id: LogId,
    pub position: u64,
}

impl StoredFormat for Watermark {
    const MAGIC: [u8; 4] = *b"PSLW";
    const FORMAT_VERSION: u32 = 1;
}
