//! A log sender. With two per database, each keeps fencing the other.

use pagestore_client::{Database, Writer};
use pagestore_reference::Commit;
use pagestore_types::{ApiError, ErrorCode, Lsn};

use super::TrackedDatabase;
use crate::{
    commits::{encode_records, generate_commit},
    erasure::iter_markers,
    model::Existence,
    report::Violation,
};

/// Commits until an epoch that started after the deletion of the database has failed.
pub(crate) async fn run_writer(database: &TrackedDatabase) -> Result<(), Violation> {
    let context = &database.context;
    if context.scenario.has_prefix_tokens {
        // The wait cannot fail, because `context` owns the sender.
        let _ = context.tenant_clients.subscribe().wait_for(|it| !it.is_empty()).await;
    }
    let (handle, mut is_deleted) = (database.open_tenant_handle(), false);
    while !is_deleted {
        is_deleted = database.get_knowledge().existence == Existence::Deleted;
        if let Some(mut session) = Session::open(database, &handle).await? {
            while session.commit_pipeline(context.random.choose_one(&[1, 1, 2, 6])).await? {
                context.random.sleep_for(1..=context.scenario.max_commit_interval_ms).await;
            }
        }
        context.random.sleep_for(10..=10_000).await;
    }
    Ok(())
}

/// Retries until one commit has been acknowledged.
pub(crate) async fn commit_once(database: &TrackedDatabase) -> Result<(), Violation> {
    let handle = database.open_tenant_handle();
    loop {
        if let Some(mut session) = Session::open(database, &handle).await?
            && session.commit_pipeline(1).await?
        {
            return Ok(());
        }
    }
}

/// Retries until a commit that removes all pages has been acknowledged.
pub(super) async fn remove_all_pages(database: &TrackedDatabase) -> Result<(), Violation> {
    let handle = database.open_handle();
    loop {
        let Some(mut session) = Session::open(database, &handle).await? else { continue };
        let lsn = session.writer.get_submitted_lsn().0 + 1;
        let commits = vec![Commit { lsn, page_count: 0, records: Vec::new() }];
        if session.submit_commits(commits).await? {
            return Ok(());
        }
    }
}

/// Returns `None` after a refusal that the model allows.
pub(super) async fn open_writer(
    database: &TrackedDatabase,
    handle: &Database,
) -> Result<Option<Writer>, Violation> {
    let before = database.get_knowledge();
    let writer = match handle.open_writer().await {
        Ok(writer) => writer,
        // The epoch was replaced before a retry of the request arrived.
        Err(error) if error.code == ErrorCode::WriterFenced => return Ok(None),
        Err(error) => return database.check_error("open_writer", &error).map(|()| None),
    };
    let (epoch, start_lsn) = (writer.get_epoch(), writer.get_durable_lsn().0);
    database.record_event("epoch opened", format_args!("epoch {epoch} at {start_lsn}"));
    database.get_model().check_opened_epoch(before, epoch, start_lsn).map(|()| Some(writer))
}

/// One writer epoch.
struct Session<'a> {
    database: &'a TrackedDatabase,
    writer: Writer,
    page_count: u64,
    has_exceeded_size_limit: bool,
}

impl<'a> Session<'a> {
    async fn open(
        database: &'a TrackedDatabase,
        handle: &Database,
    ) -> Result<Option<Self>, Violation> {
        let _shared = database.epoch_lock.read().await;
        let Some(writer) = open_writer(database, handle).await? else { return Ok(None) };
        let page_count = database.get_model().history.get_page_count(writer.get_durable_lsn().0);
        Ok(Some(Self { database, writer, page_count, has_exceeded_size_limit: false }))
    }

    fn set_page_count(&mut self, page_count: u64) {
        let scenario = &self.database.context.scenario;
        let size_bytes = page_count * u64::from(scenario.page_size);
        self.has_exceeded_size_limit |= scenario.max_size_bytes.is_some_and(|max| size_bytes > max);
        self.page_count = page_count;
    }

    fn check_error(&self, lsn: u64, error: &ApiError) -> Result<(), Violation> {
        if self.database.accept_damage_report(error) {
            return Ok(());
        }
        if error.code == ErrorCode::TooLarge && self.has_exceeded_size_limit {
            self.database.record_event("size limit enforced", format_args!("{lsn}"));
            return Ok(());
        }
        self.database.get_model().check_commit_error(self.writer.get_epoch(), lsn, error)
    }

    /// Returns a random commit that follows `previous`, or the last submitted one.
    fn generate_commit(&self, previous: Option<&Commit>) -> Commit {
        let submitted = (self.writer.get_submitted_lsn().0, self.page_count);
        let (lsn, page_count) = previous.map_or(submitted, |it| (it.lsn, it.page_count));
        let commit = generate_commit(&self.database.context, lsn, page_count);
        self.database.markers.borrow_mut().extend(iter_markers(&commit));
        commit
    }

    /// Submits `commit_count` random commits, and sometimes a stream. Returns whether all succeeded.
    async fn commit_pipeline(&mut self, commit_count: usize) -> Result<bool, Violation> {
        let (context, mut commits) = (&self.database.context, Vec::new());
        for _ in 0..commit_count {
            commits.push(self.generate_commit(commits.last()));
        }
        let has_succeeded = self.submit_commits(commits).await?;
        if has_succeeded
            && context.scenario.has_streamed_commits
            && context.random.generate_bool(0.5)
        {
            return self.commit_stream().await;
        }
        Ok(has_succeeded)
    }

    /// Submits `commits` at once and waits for them. Returns whether all succeeded.
    async fn submit_commits(&mut self, commits: Vec<Commit>) -> Result<bool, Violation> {
        let (database, epoch) = (self.database, self.writer.get_epoch());
        let (context, before) = (&database.context, database.get_knowledge());
        let mut acknowledgements = Vec::new();
        for commit in commits {
            let batches = encode_records(&commit.records, context.random.choose_one(&[2, 100]));
            self.set_page_count(commit.page_count);
            match self.writer.submit(Lsn(commit.lsn), commit.page_count, batches) {
                Ok(acknowledgement) => acknowledgements.push((commit.lsn, acknowledgement)),
                Err(error) => return self.check_error(commit.lsn, &error).map(|()| false),
            }
            database.get_model().record_submission(epoch, commit);
        }
        for (lsn, acknowledgement) in acknowledgements {
            if let Err(error) = acknowledgement.await {
                database
                    .record_event("commit refused", format_args!("epoch {epoch} {lsn}: {error}"));
                self.check_error(lsn, &error)?;
                return Ok(false);
            }
            database.record_event("commit acknowledged", format_args!("epoch {epoch} {lsn}"));
            database.get_model().check_acknowledgement(before, epoch, lsn)?;
        }
        Ok(true)
    }

    /// Returns whether the commit succeeded.
    async fn commit_stream(&mut self) -> Result<bool, Violation> {
        let (database, epoch) = (self.database, self.writer.get_epoch());
        let (before, commit) = (database.get_knowledge(), self.generate_commit(None));
        let (lsn, batches) =
            (commit.lsn, encode_records(&commit.records, commit.records.len() / 8 + 1));
        self.set_page_count(commit.page_count);
        database.get_model().record_submission(epoch, commit);
        let read_records = || futures::stream::iter([Ok(batches.clone())]);
        if let Err(error) = self.writer.commit_stream(Lsn(lsn), self.page_count, read_records).await
        {
            database.record_event("stream refused", format_args!("epoch {epoch} {lsn}: {error}"));
            return self.check_error(lsn, &error).map(|()| false);
        }
        database.record_event("stream acknowledged", format_args!("epoch {epoch} {lsn}"));
        database.get_model().check_acknowledgement(before, epoch, lsn).map(|()| true)
    }
}
