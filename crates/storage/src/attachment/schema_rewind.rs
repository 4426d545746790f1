//! Keeps the SQLite extension of release 0.1.0 from using a schema that a rewind has replaced.
//!
//! Its connections take equal schema cookies for equal schemas, but a rewind restores an earlier cookie,
//! which then rises to the same value again. A process of that release reaches a later version only
//! through the change feed, so the feed refuses to take it past such a rewind.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use pagestore_types::{ApiError, Lsn, envelope::FormatLevel};

use super::Attachment;
use crate::Result;

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const SCHEMA_COOKIE_OFFSET: usize = 40;

impl Attachment {
    /// Must return before the commit after `previous_lsn`, which restores `target_lsn`, is stored.
    pub async fn record_rewind(self: &Arc<Self>, target_lsn: Lsn, previous_lsn: Lsn) -> Result<()> {
        let Some(cookie) = self.read_schema_cookie(previous_lsn).await? else { return Ok(()) };
        // Cookies are comparable only between versions that no such rewind separates.
        if (self.get_schema_rewind_lsn()..=previous_lsn).contains(&target_lsn)
            && self.read_schema_cookie(target_lsn).await? == Some(cookie)
        {
            return Ok(());
        }
        let rewind_lsn = previous_lsn.next();
        self.schema_rewind_lsn.fetch_max(rewind_lsn.0, SeqCst);
        if self.store.get_format_level() < FormatLevel::V3 {
            return Ok(());
        }
        self.update_settings(move |manifest| {
            manifest.schema_rewind_lsn = manifest.schema_rewind_lsn.max(rewind_lsn);
            Ok(())
        })
        .await
    }

    /// Fails if a rewind above `after_lsn` through `lsn` may have replaced a SQLite schema.
    pub fn check_no_schema_rewind(&self, after_lsn: Lsn, lsn: Lsn) -> Result<()> {
        let rewind_lsn = self.get_schema_rewind_lsn();
        // The range can include an earlier rewind even if the last one is not stored yet.
        if after_lsn < rewind_lsn.min(lsn) {
            return Err(ApiError::invalid_argument(format!(
                "a rewind at lsn {rewind_lsn} has replaced the SQLite schema of after_lsn \
                 {after_lsn}, which a client of release 0.1.0 cannot detect; restart or upgrade \
                 the client, or send after_epoch"
            )));
        }
        Ok(())
    }

    fn get_schema_rewind_lsn(&self) -> Lsn {
        Lsn(self.schema_rewind_lsn.load(SeqCst))
    }

    /// Returns `None` unless the version at `lsn` is a readable SQLite database.
    async fn read_schema_cookie(self: &Arc<Self>, lsn: Lsn) -> Result<Option<[u8; 4]>> {
        match self.read_page(0, lsn).await {
            Ok(page) if page.starts_with(SQLITE_MAGIC) => {
                Ok(page[SCHEMA_COOKIE_OFFSET..].first_chunk().copied())
            }
            Err(error) if error.is_retryable() => Err(error),
            _ => Ok(None),
        }
    }
}
