//! Fills a new database from a source of pages.
//!
//! Invariants:
//! - The database is hidden, and bound to the source's identity, until it has every page.
//! - Each commit appends pages, so the durable page count is the point at which to resume. The
//!   client keeps no state.
//! - The partial versions expire before publication, so no read at an LSN or a time finds one.
//! - A loader commits only if the database was still hidden after its writer was opened. A writer
//!   of the published database is opened later, and fences it.
//! - A loader fences only an epoch that it has read before it found the database hidden.
//! - A recovery of the catalog can hide a published database again, and then protects it. A loader
//!   changes a protected database only if it is still a prefix of the source.

use std::collections::VecDeque;

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_client::{
    ApiError, Client, CreateOptions, Database, DatabaseId, DatabaseInfo, DatabaseName,
    DatabaseState, DatabaseUpdate, ErrorCode, Lsn, Operation, PageSize, RecordBatch,
    RecordBatchBuilder, VersionQuery, Writer, WriterCondition,
};
use serde::Serialize;

use crate::{
    PageSource, Progress, Result,
    source::{Chunk, stream_chunks},
};

/// Each commit has one chunk. This many cover a 100 ms commit latency at 640 MiB/s.
const MAX_PENDING_COMMITS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LoadReport {
    pub name: DatabaseName,
    pub id: DatabaseId,
    pub page_size: PageSize,
    pub page_count: u64,
    #[serde(flatten)]
    pub outcome: LoadOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum LoadOutcome {
    /// The database equals the source at `lsn`. An earlier call stored pages below `first_page`.
    Loaded { lsn: Lsn, first_page: u64 },
    /// An earlier call published the database, which may have been changed since.
    AlreadyLoaded,
}

/// Creates the database `name` with the pages of `source`. Repeating the call resumes it.
///
/// The source determines `page_size` and `import_key` in `options`. The call fails with
/// `already_exists` if another call has published the database without a setting of `options`.
pub async fn load_database(
    client: &Client,
    name: DatabaseName,
    options: CreateOptions,
    source: &impl PageSource,
    progress: Progress<'_>,
) -> Result<LoadReport> {
    let page_size = source.get_page_size();
    // Protection starts at publication, so that an abandoned import can be deleted.
    let is_protected = options.is_protected.then_some(true);
    let options = CreateOptions {
        page_size: Some(page_size),
        import_key: Some(source.get_identity()),
        is_protected: false,
        ..options
    };
    let info = client.create_database(name.clone(), options).await?;
    let id = info.id;
    let (mut outcome, mut publication) = (LoadOutcome::AlreadyLoaded, None);
    if is_importing(&info)? {
        let may_have_been_published = info.is_protected;
        let database = client.open_database_from_info(info);
        let was_published = may_have_been_published && has_finished(&database, source).await?;
        if !was_published {
            outcome = append_pages(client, &database, source, progress).await?;
        }
        if was_published || outcome != LoadOutcome::AlreadyLoaded {
            source.check_unchanged().await?;
            let update = DatabaseUpdate { publish: true, is_protected, ..Default::default() };
            publication = Some(client.update_database(id, update).await?);
        }
    }
    // The controller has compared the other settings, but `create_database` omitted this one, and only
    // the first publication applies it.
    if is_protected.is_some() {
        let published = match publication {
            Some(info) => info,
            None => client.get_database(id).await?,
        };
        if !published.is_protected {
            let message = format!("database {name} exists without deletion protection");
            return Err(ApiError::already_exists(message).into());
        }
    }
    progress(source.get_byte_count());
    Ok(LoadReport { name, id, page_size, page_count: source.get_page_count(), outcome })
}

/// Returns false if the database is published. One that is being deleted may never have been.
fn is_importing(info: &DatabaseInfo) -> Result<bool, ApiError> {
    match info.state {
        DatabaseState::Importing => Ok(true),
        DatabaseState::Active | DatabaseState::Moving => Ok(false),
        DatabaseState::Deleting => {
            Err(ApiError::database_not_found(format!("database {} is being deleted", info.name)))
        }
    }
}

/// Returns whether the partial versions have expired, or `database` has a commit that is not a loader's.
async fn has_finished(database: &Database, source: &impl PageSource) -> Result<bool> {
    let status = database.get_status().await?;
    let oldest_version = database.find_version(VersionQuery::Lsn(status.oldest_lsn)).await?;
    let page_count = source.get_page_count();
    if oldest_version.page_count >= page_count || status.page_count > page_count {
        return Ok(true);
    }
    let mut chunks = stream_chunks(source, 0, |chunk| chunk);
    while let Some(Chunk { mut pages, content }) = chunks.try_next().await? {
        pages.retain(|&page| page < status.page_count);
        if pages.is_empty() {
            break;
        } else if !content
            .starts_with(&database.read_pages(&pages, status.durable_lsn).await?.content)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns `None` if another call has published the database.
async fn open_import_writer(client: &Client, database: &Database) -> Result<Option<Writer>> {
    let is_hidden = async || is_importing(&client.get_database(database.get_id()).await?);
    loop {
        let expected_epoch = Some(database.get_status().await?.writer_epoch);
        if !is_hidden().await? {
            return Ok(None);
        }
        let condition = WriterCondition { expected_epoch, expected_lsn: None };
        let writer = match database.open_writer_if(condition).await {
            Err(error) if error.code == ErrorCode::WriterFenced => continue,
            result => result?,
        };
        return Ok(is_hidden().await?.then_some(writer));
    }
}

/// Commits the pages that `database` lacks, and returns once they are durable.
async fn append_pages(
    client: &Client,
    database: &Database,
    source: &impl PageSource,
    progress: Progress<'_>,
) -> Result<LoadOutcome> {
    let Some(writer) = open_import_writer(client, database).await? else {
        return Ok(LoadOutcome::AlreadyLoaded);
    };
    let query = VersionQuery::Lsn(writer.get_durable_lsn());
    let first_page = database.find_version(query).await?.page_count;
    let report_progress = |page_count| progress(page_count * u64::from(source.get_page_size()));
    report_progress(first_page);

    // The last commit adds the unwritten pages at the end, if there are any.
    let last_commit = stream::iter([Ok((source.get_page_count(), Vec::new()))]);
    let mut commits = stream_chunks(source, first_page, encode_chunk).chain(last_commit);
    let (mut pending_commits, mut submitted_page_count) = (VecDeque::new(), first_page);
    while submitted_page_count < source.get_page_count()
        && let Some((page_count, batches)) = commits.try_next().await?
    {
        submitted_page_count = page_count;
        writer.wait_for_capacity().await?;
        let lsn = writer.get_submitted_lsn().next();
        // The timeout of an acknowledgement would include its wait behind the earlier commits.
        drop(writer.submit(lsn, page_count, batches)?);
        pending_commits.push_back((page_count, lsn));
        if pending_commits.len() >= MAX_PENDING_COMMITS
            && let Some((page_count, lsn)) = pending_commits.pop_front()
        {
            writer.wait_until_durable_or_stalled(lsn).await?;
            report_progress(page_count);
        }
    }
    for (page_count, lsn) in pending_commits {
        writer.wait_until_durable_or_stalled(lsn).await?;
        report_progress(page_count);
    }
    let lsn = writer.get_durable_lsn();
    database.expire_versions(lsn).await?;
    Ok(LoadOutcome::Loaded { lsn, first_page })
}

/// Returns the page count after `chunk`, and its records. A page of zeros needs no record.
fn encode_chunk(Chunk { pages, content }: Chunk) -> (u64, Vec<RecordBatch>) {
    static ZERO_PAGE: [u8; PageSize::MAX.as_usize()] = [0; _];
    let page_size = content.len() / pages.len();
    let mut builder = RecordBatchBuilder::with_capacity(content.len());
    for (&page, data) in pages.iter().zip(content.chunks_exact(page_size)) {
        if data != &ZERO_PAGE[..page_size] {
            builder.push(page, Operation::Image { data });
        }
    }
    (pages[pages.len() - 1] + 1, builder.finish())
}
