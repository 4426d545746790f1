//! Keeps the SQLite extension of release 0.1.0 from using a schema that a rewind has replaced.
//!
//! Its connections take equal schema cookies for equal schemas, but a rewind restores an earlier cookie,
//! which then rises to the same value again. A process of that release reaches a later version only
//! through the change feed. The feed therefore takes it only to a version with the same schema or a
//! higher cookie. It compares the two versions unless it knows that no rewind between them has
//! replaced the schema, so a rewind that nobody has recorded is noticed too.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use pagestore_manifest::Manifest;
use pagestore_types::{
    ApiError, ErrorCode, Lsn, VersionQuery, WriterEpochStart,
    envelope::FormatLevel,
    sqlite_schema::{SchemaHash, SchemaHasher},
};

use super::Attachment;
use crate::Result;

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const SCHEMA_COOKIE_OFFSET: usize = 40;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Schema {
    /// The version has no page.
    Empty,
    OtherFormat,
    Sqlite {
        cookie: u32,
        hash: SchemaHash,
    },
    /// The version has expired, or is damaged.
    Unknown,
}

pub(crate) struct SchemaRewinds {
    /// No rewind above this LSN has replaced a schema.
    upper_bound_lsn: AtomicU64,
    /// The last rewind that this attachment has seen replace a schema.
    last_replacement_lsn: AtomicU64,
}

impl SchemaRewinds {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            upper_bound_lsn: AtomicU64::new(get_upper_bound_lsn(manifest).0),
            last_replacement_lsn: AtomicU64::new(0),
        }
    }
}

/// A rewind is a streamed commit, so none is above the flushed LSN.
fn get_upper_bound_lsn(manifest: &Manifest) -> Lsn {
    match manifest.schema_rewind_lsn {
        Lsn::ZERO => manifest.flushed.lsn.max(Lsn(1)),
        lsn => lsn,
    }
}

/// Records in the `manifest` of an attach that every later rewind will be recorded.
pub(crate) fn start_rewind_records(manifest: &mut Manifest, format_level: FormatLevel) {
    if format_level >= FormatLevel::V3 {
        manifest.schema_rewind_lsn = get_upper_bound_lsn(manifest);
    }
}

/// Returns whether `epochs` prove that no commit above `after_lsn` through `lsn` is a rewind, which is
/// the only commit of its epoch.
fn excludes_rewind(epochs: &[WriterEpochStart], after_lsn: Lsn, lsn: Lsn, last_lsn: Lsn) -> bool {
    let first_count = epochs.partition_point(|start| start.start_lsn <= after_lsn);
    first_count > 0
        && (first_count - 1..epochs.len()).take_while(|&it| epochs[it].start_lsn < lsn).all(
            |index| {
                // A repeated entry stands for omitted epochs.
                let is_repeated = index > 0 && epochs[index - 1].epoch == epochs[index].epoch;
                let end_lsn = epochs.get(index + 1).map_or(last_lsn, |next| next.start_lsn);
                !is_repeated && end_lsn != epochs[index].start_lsn.next()
            },
        )
}

impl Attachment {
    /// Must return before the commit after `previous_lsn` is stored, if that may be a rewind. A client
    /// of release 0.2.0 states no `target_lsn`.
    pub async fn record_rewind(
        self: &Arc<Self>,
        target_lsn: Option<Lsn>,
        previous_lsn: Lsn,
    ) -> Result<()> {
        let schema = self.read_schema(previous_lsn).await?;
        if matches!(schema, Schema::Empty | Schema::OtherFormat) {
            return Ok(());
        }
        let (rewinds, rewind_lsn) = (&self.schema_rewinds, previous_lsn.next());
        if let Some(target_lsn) = target_lsn.filter(|_| schema != Schema::Unknown) {
            if self.read_schema(target_lsn).await? == schema {
                return Ok(());
            }
            rewinds.last_replacement_lsn.fetch_max(rewind_lsn.0, SeqCst);
        }
        rewinds.upper_bound_lsn.fetch_max(rewind_lsn.0, SeqCst);
        // The previous owner may have learned of the finalization before this one.
        if self.store.get_format_level() < FormatLevel::V3
            && self.manifest.load().stored.manifest.schema_rewind_lsn == Lsn::ZERO
        {
            return Ok(());
        }
        self.update_settings(move |manifest| {
            manifest.schema_rewind_lsn = get_upper_bound_lsn(manifest).max(rewind_lsn);
            Ok(())
        })
        .await
    }

    /// Fails if a connection that knows the version at `after_lsn` could keep an outdated schema at `lsn`.
    pub async fn check_no_schema_rewind(self: &Arc<Self>, after_lsn: Lsn, lsn: Lsn) -> Result<()> {
        let rewinds = &self.schema_rewinds;
        let upper_bound_lsn = Lsn(rewinds.upper_bound_lsn.load(SeqCst)).min(lsn);
        if after_lsn >= upper_bound_lsn {
            return Ok(());
        }
        let durable = self.durable.borrow().clone();
        if excludes_rewind(&durable.writer_epochs, after_lsn, upper_bound_lsn, durable.commit.lsn) {
            return Ok(());
        }
        // LSN 0 has no page, and no connection to a branch knows a version below its branch point.
        let known_schema = match after_lsn < self.load_map()?.branch_lsn.max(Lsn(1)) {
            true => Schema::Empty,
            false => self.read_schema(after_lsn).await?,
        };
        // A concurrent request may have taken the process to a version between the two.
        let is_safe = after_lsn.0 >= rewinds.last_replacement_lsn.load(SeqCst)
            && match (known_schema, self.read_schema(lsn).await?) {
                (Schema::Empty | Schema::OtherFormat, _)
                | (Schema::Unknown, Schema::OtherFormat) => true,
                // The cookie of a SQLite database starts again after a rewind to an empty version.
                (Schema::Unknown, Schema::Empty) => {
                    let oldest_lsn = self.load_map()?.oldest_lsn;
                    self.read_schema(oldest_lsn.max(after_lsn)).await? == Schema::OtherFormat
                }
                (
                    old @ Schema::Sqlite { cookie: old_cookie, .. },
                    new @ Schema::Sqlite { cookie, .. },
                ) => old == new || old_cookie < cookie,
                _ => false,
            };
        if is_safe {
            return Ok(());
        }
        Err(ApiError::invalid_argument(format!(
            "a rewind through lsn {upper_bound_lsn} may have replaced the SQLite schema of after_lsn \
             {after_lsn}, which a client of release 0.1.0 cannot detect; restart or upgrade the \
             client, or send after_epoch"
        )))
    }

    async fn read_schema(self: &Arc<Self>, lsn: Lsn) -> Result<Schema> {
        match self.hash_schema(lsn).await {
            Err(error) if matches!(error.code, ErrorCode::LsnExpired | ErrorCode::DataCorrupt) => {
                Ok(Schema::Unknown)
            }
            result => result,
        }
    }

    async fn hash_schema(self: &Arc<Self>, lsn: Lsn) -> Result<Schema> {
        let page_count = self.search_version(VersionQuery::Lsn(lsn)).await?.page_count;
        if page_count == 0 {
            return Ok(Schema::Empty);
        }
        let header = self.read_page(0, lsn).await?;
        let cookie = header[SCHEMA_COOKIE_OFFSET..].first_chunk().copied();
        let Some(cookie) = cookie.filter(|_| header.starts_with(SQLITE_MAGIC)) else {
            return Ok(Schema::OtherFormat);
        };
        // SQLite's page size need not equal that of the stored pages.
        let page_size = header.len() as u64;
        let mut hasher = SchemaHasher::new(&header, page_count.saturating_mul(page_size));
        while let Some((mut buffer, mut offset)) = hasher.request_page() {
            while !buffer.is_empty() {
                let page = self.read_page(offset / page_size, lsn).await?;
                let content = &page[(offset % page_size) as usize..];
                let (part, rest) = buffer.split_at_mut(buffer.len().min(content.len()));
                part.copy_from_slice(&content[..part.len()]);
                (buffer, offset) = (rest, offset + part.len() as u64);
            }
        }
        Ok(Schema::Sqlite { cookie: u32::from_be_bytes(cookie), hash: hasher.finish() })
    }
}
