//! Verifies a version against object storage, and not against a cache.
//!
//! An eviction empties the caches of one attachment. Followers keep theirs, and pass them to the next
//! attachment. A result therefore counts only if the evicted attachment has answered every read.

use pagestore_client::ApiError;

use crate::{HeldVersion, PageFile, Progress, Result, verify_pages};

const MAX_ATTEMPT_COUNT: usize = 3;

/// Like [`verify_pages`], but it first flushes the database and evicts its caches, and starts again
/// after a move or a failover. It needs the admin token.
pub async fn verify_stored_pages(
    version: &HeldVersion,
    expected_file: Option<&PageFile>,
    computes_hash: bool,
    progress: Progress<'_>,
) -> Result<Option<blake3::Hash>> {
    let version = &version.without_follower_reads();
    let database = version.get_database();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let generation = database.get_status().await?.generation;
        database.flush().await?;
        database.evict().await?;
        let hash = verify_pages(version, expected_file, computes_hash, progress).await?;
        if database.get_status().await?.generation == generation {
            return Ok(hash);
        }
    }
    let message = format!(
        "the database was attached again during each of {MAX_ATTEMPT_COUNT} attempts to read it \
         without a cache"
    );
    Err(ApiError::unavailable(message).into())
}
