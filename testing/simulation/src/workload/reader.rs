//! A compute node that reads pages, versions, changes and the status.

use std::time::Duration;

use pagestore_client::{Database, ReadOptions};
use pagestore_types::{ErrorCode, Lsn, VersionQuery};

use super::{TrackedDatabase, create_client_with_timeout};
use crate::{
    model::Existence,
    report::{Violation, ensure},
};

/// The client's default. The scenario's can be too short to read every page without a cache.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_VERIFIED_PAGE_COUNT: usize = 40;

/// Reads until a request that started after the deletion of the database has ended.
pub(crate) async fn run_reader(database: &TrackedDatabase) -> Result<(), Violation> {
    let (random, reader) = (&database.context.random, Reader::new(database));
    let mut is_deleted = false;
    while !is_deleted {
        random.sleep_for(1..=500).await;
        let knowledge = database.get_knowledge();
        is_deleted = knowledge.existence == Existence::Deleted;
        let past_lsn = random.generate_in_range(0..=knowledge.durable_lsn);
        let future_lsn = knowledge.durable_lsn + random.generate_in_range(1..=4);
        match random.generate_in_range(0..20) {
            0..=2 => reader.read_status().await?,
            3 => reader.find_version(past_lsn).await?,
            4 => reader.read_changes(past_lsn).await?,
            5 => reader.read_with_hint(future_lsn, knowledge.durable_lsn).await?,
            6..=7 => reader.read_random_pages(future_lsn).await?,
            8..=12 => reader.read_random_pages(knowledge.durable_lsn).await?,
            _ => reader.read_random_pages(past_lsn).await?,
        };
    }
    Ok(())
}

/// Reads every page, or a sample of a large database, at the durable LSN and at up to
/// `max_version_count` others, with retries.
pub(crate) async fn verify_history(
    database: &TrackedDatabase,
    max_version_count: usize,
) -> Result<(), Violation> {
    let client = create_client_with_timeout(&database.context, VERIFICATION_TIMEOUT);
    let reader = Reader { database, handle: client.open_database_from_info(database.info.clone()) };
    while !reader.read_status().await? {}
    let knowledge = database.get_knowledge();
    let retained_lsns = knowledge.oldest_lsn..=knowledge.durable_lsn;
    let step = retained_lsns.clone().count().div_ceil(max_version_count).max(1);
    for lsn in retained_lsns.rev().step_by(step).chain([knowledge.oldest_lsn]) {
        let page_count = database.get_model().history.get_page_count(lsn).max(1);
        let pages = match page_count <= MAX_VERIFIED_PAGE_COUNT as u64 {
            true => Vec::from_iter(0..page_count),
            false => reader.choose_pages(page_count, MAX_VERIFIED_PAGE_COUNT),
        };
        while !reader.read_pages(&pages, lsn).await? {}
    }
    Ok(())
}

/// Each method checks its reply, and returns `false` if that was a retryable refusal.
struct Reader<'a> {
    database: &'a TrackedDatabase,
    handle: Database,
}

impl<'a> Reader<'a> {
    fn new(database: &'a TrackedDatabase) -> Self {
        Self { database, handle: database.open_handle() }
    }

    async fn read_status(&self) -> Result<bool, Violation> {
        let (database, before) = (self.database, self.database.get_knowledge());
        match self.handle.get_status().await {
            Ok(status) => {
                database.record_event("status read", format_args!("at {}", status.durable_lsn));
                database.get_model().check_status(before, &status).map(|()| true)
            }
            Err(error) => database.check_error("get_status", &error).map(|()| false),
        }
    }

    async fn read_random_pages(&self, lsn: u64) -> Result<bool, Violation> {
        let random = &self.database.context.random;
        let page_count = self.database.get_model().history.get_page_count(lsn);
        let page_limit = if random.generate_bool(0.1) { page_count + 2 } else { page_count.max(1) };
        self.read_pages(&self.choose_pages(page_limit, random.choose_one(&[1, 1, 4])), lsn).await
    }

    /// Returns `count` pages below `page_limit`. Most are written ones, however sparse those are.
    fn choose_pages(&self, page_limit: u64, count: usize) -> Vec<u64> {
        let (random, model) = (&self.database.context.random, self.database.get_model());
        let choose_written_page = || {
            let commit = random.choose_element(model.history.get_commits())?;
            Some(random.choose_element(&commit.records)?.page).filter(|page| *page < page_limit)
        };
        let choose_page = |_| {
            let written_page = choose_written_page().filter(|_| random.generate_bool(0.7));
            written_page.unwrap_or_else(|| random.generate_in_range(0..page_limit))
        };
        (0..count).map(choose_page).collect()
    }

    async fn read_pages(&self, pages: &[u64], lsn: u64) -> Result<bool, Violation> {
        let database = self.database;
        let lsn_timeout = Some(database.context.random.generate_duration(1..=1000));
        let options = ReadOptions { lsn_timeout, ..ReadOptions::default() };
        match self.handle.read_pages_with_options(pages, Lsn(lsn), options).await {
            Ok(reply) => {
                database.record_event("read verified", format_args!("{pages:?} at {lsn}"));
                for (page, content) in pages.iter().zip(reply.iter()) {
                    database.get_model().check_page(*page, lsn, Some(content))?;
                }
            }
            Err(error) if error.code == ErrorCode::PageOutOfRange => {
                let last_page = pages.iter().copied().max().unwrap_or_default();
                database.record_event("read out of range", format_args!("{last_page} at {lsn}"));
                database.get_model().check_page(last_page, lsn, None)?;
            }
            Err(error) if error.code == ErrorCode::LsnExpired => {
                database.record_event("read expired", format_args!("at {lsn}"));
                database.get_model().check_expiration(lsn)?;
            }
            Err(error) => return database.check_error("read_pages", &error).map(|()| false),
        }
        Ok(true)
    }

    /// The server chooses the LSN, so the check is of the page at the LSN that it reports.
    async fn read_with_hint(&self, lsn: u64, hint_lsn: u64) -> Result<bool, Violation> {
        let database = self.database;
        let options = ReadOptions { not_modified_since: Some(Lsn(hint_lsn)), lsn_timeout: None };
        let result = self.handle.read_pages_with_options(&[0], Lsn(lsn), options).await;
        match result {
            Ok(reply) => {
                let used_lsn = reply.lsn.0;
                ensure!(
                    (hint_lsn..=lsn).contains(&used_lsn),
                    "P2: a read at {lsn} with hint {hint_lsn} was answered at {used_lsn}"
                );
                database.get_model().check_page(0, used_lsn, Some(&reply.content))?;
            }
            Err(error) if error.code == ErrorCode::PageOutOfRange => {
                let model = database.get_model();
                let is_empty = |lsn| model.history.get_page_count(lsn) == 0;
                ensure!((hint_lsn..=lsn).any(is_empty), "P2: page 0 exists, but: {error}");
            }
            Err(error) if error.code == ErrorCode::LsnExpired => {
                database.get_model().check_expiration(hint_lsn)?;
            }
            Err(error) => return database.check_error("read_pages", &error).map(|()| false),
        }
        Ok(true)
    }

    async fn find_version(&self, lsn: u64) -> Result<bool, Violation> {
        let database = self.database;
        match self.handle.find_version(VersionQuery::Lsn(Lsn(lsn))).await {
            Ok(found) => {
                let model = database.get_model();
                let expected = model.find_commit_lsn(lsn);
                ensure!(
                    found.lsn.0 == expected,
                    "the version at {lsn} is {found:?}, not {expected}"
                );
                model.check_page_count(expected, found.page_count)?;
            }
            Err(error) if error.code == ErrorCode::LsnExpired => {
                database.get_model().check_expiration(lsn)?;
            }
            Err(error) => return database.check_error("find_version", &error).map(|()| false),
        }
        Ok(true)
    }

    async fn read_changes(&self, start_lsn: u64) -> Result<bool, Violation> {
        let database = self.database;
        let changes = match self.handle.read_changes(Lsn(start_lsn), Duration::ZERO).await {
            Ok(changes) => changes,
            Err(error) => return database.check_error("read_changes", &error).map(|()| false),
        };
        let model = database.get_model();
        model.check_page_count(changes.lsn.0, changes.page_count)?;
        let mut rewind_lsns = model.rewind_lsns.range(start_lsn + 1..);
        // Zero means that the server does not know.
        if let Some(rewind_lsn) = rewind_lsns.next().filter(|&&lsn| lsn <= changes.lsn.0)
            && changes.max_rewind_lsn > Lsn::ZERO
        {
            ensure!(
                start_lsn < changes.max_rewind_lsn.0,
                "{changes:?} after {start_lsn} denies the rewind at {rewind_lsn}"
            );
            database.record_event("rewind reported", format_args!("at {rewind_lsn}"));
        }
        let Some(pages) = &changes.pages else { return Ok(true) };
        if let Some(records) = &changes.records {
            for &page in pages {
                let expected = model.history.read_page(page, changes.lsn.0).unwrap_or_default();
                let mut content =
                    model.history.read_page(page, start_lsn).unwrap_or(vec![0; expected.len()]);
                let records = records.iter().flatten().filter(|record| record.page == page);
                records.for_each(|record| record.operation.apply(&mut content));
                ensure!(
                    content == expected,
                    "{changes:?} after {start_lsn} has wrong records for page {page}"
                );
            }
        }
        let written_pages = model.list_written_pages(changes.min_page_count);
        for page in written_pages.into_iter().filter(|page| !pages.contains(page)) {
            let [old, new] =
                [start_lsn, changes.lsn.0].map(|lsn| model.history.read_page(page, lsn));
            let is_new_zero_page = old.is_none() && new.iter().flatten().all(|byte| *byte == 0);
            ensure!(
                old == new || is_new_zero_page,
                "{changes:?} after {start_lsn} omits page {page}"
            );
        }
        Ok(true)
    }
}
