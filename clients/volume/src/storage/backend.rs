//! The requests of a volume to its database. They wait through outages, so every error is final.

use std::time::Duration;

use futures::future::join_all;
use pagestore_client::{
    ApiError, Commit, Database, DatabaseId, DatabaseStatus, ErrorCode, Lsn, VersionQuery,
    WriterCondition, WriterEpoch, volume_instance::LEASE_DURATION,
};
use pagestore_session::Page;
use pagestore_transfer::HeldVersion;
use parking_lot::Mutex;
use tokio::{task::block_in_place, time::sleep};

use super::{
    TemporaryDirectory,
    identity::list_database_ids,
    lease::{Predecessor, get_boot_time},
    overlay::Overlay,
};
use crate::{
    Result, VolumeError,
    file_system::{
        MIN_COMMIT_LIMIT,
        format::{
            InstanceRecord, PAGE_SIZE, SUPERBLOCK_PAGE, Superblock, check_format, decode_value,
        },
    },
};

/// The client has its own backoff within a request's timeout.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RESERVATION_DURATION: Duration = Duration::from_secs(1);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct VolumeOptions {
    /// A past version, whose changes are discarded. `None` makes the caller the volume's writer.
    pub version: Option<VersionQuery>,
    pub cache_size_bytes: u64,
    /// Whether requests wait for `Client::set_token` after the token has been refused.
    pub is_token_renewable: bool,
}

enum Destination {
    /// `connection` is separate, so that no acknowledgement queues behind pages.
    Database {
        connection: Database,
        epoch: WriterEpoch,
    },
    Overlay {
        overlay: Overlay,
        version: HeldVersion,
    },
}

pub struct Backend {
    database: Database,
    destination: Destination,
    is_token_renewable: bool,
    /// The start of the last request that has shown the writer epoch to be current, since boot.
    confirmation_time: Mutex<Duration>,
    pub predecessor: Option<Predecessor>,
    /// It includes those before the database's undeletes, and is empty for a past version.
    pub database_ids: Vec<DatabaseId>,
    pub start_lsn: Lsn,
    pub start_page_count: u64,
    pub start_size_limit: Option<u64>,
}

/// Fails unless the latest version of `database` is a volume in a known format. It changes nothing.
pub async fn check_volume(database: &Database) -> Result<DatabaseStatus> {
    loop {
        let status = database.get_status().await?;
        match check_version(database, status.durable_lsn, status.page_count).await {
            Err(VolumeError::Api(error)) if error.code == ErrorCode::LsnExpired => {}
            result => return result.map(|_| status),
        }
    }
}

pub(super) async fn check_version(
    database: &Database,
    lsn: Lsn,
    page_count: u64,
) -> Result<Superblock> {
    let page_size = database.get_page_size().as_usize();
    if page_size != PAGE_SIZE {
        Err(VolumeError::NotVolume(format!("page_size is {page_size}; expected {PAGE_SIZE}")))
    } else if page_count == 0 {
        Err(VolumeError::NotVolume("it is empty; run `pagestore volume create`".to_owned()))
    } else {
        let page = database.read_page(SUPERBLOCK_PAGE, lsn).await?;
        check_format(&page).map(|()| decode_value(&page))
    }
}

struct Fence {
    previous_epoch: WriterEpoch,
    epoch: WriterEpoch,
}

/// It first waits for a rewind, which would otherwise start again.
async fn fence_writer(database: &Database, connection: &Database) -> Result<Fence> {
    let holder_id = rand::random();
    loop {
        let DatabaseStatus { durable_lsn, writer_epoch, .. } = check_volume(database).await?;
        let outcome = database.reserve_commit(holder_id, durable_lsn, RESERVATION_DURATION).await?;
        let max_commit_bytes = outcome.max_commit_bytes;
        if max_commit_bytes < MIN_COMMIT_LIMIT {
            return Err(VolumeError::InvalidArgument(format!(
                "max_commit_size of the page server is {max_commit_bytes} bytes; a volume needs {MIN_COMMIT_LIMIT}"
            )));
        }
        // A running instance commits without a reservation.
        if !outcome.is_granted && outcome.durable_lsn == durable_lsn {
            sleep(RESERVATION_POLL_INTERVAL).await;
            continue;
        }
        let condition = WriterCondition { expected_epoch: Some(writer_epoch), expected_lsn: None };
        let writer = connection.open_writer_if(condition).await;
        // It expires if this fails.
        _ = database.reserve_commit(holder_id, durable_lsn, Duration::ZERO).await;
        match writer {
            Err(error) if error.code == ErrorCode::WriterFenced => {}
            writer => {
                return Ok(Fence { previous_epoch: writer_epoch, epoch: writer?.get_epoch() });
            }
        }
    }
}

impl Backend {
    /// Unless `options` selects a past version, this fences the former writer of a valid volume.
    pub async fn open(
        database: &Database,
        options: VolumeOptions,
        temporary_directory: &TemporaryDirectory,
    ) -> Result<Self> {
        let (database, start_time) = (database.with_retry_budget(false), get_boot_time());
        let (mut predecessor, mut database_ids) = (None, Vec::new());
        let (destination, start_lsn, start_page_count, start_size_limit);
        if options.version.is_some() {
            let version = HeldVersion::acquire(&database, options.version).await?;
            let commit = version.get_commit();
            if let Err(error) = check_version(&database, commit.lsn, commit.page_count).await {
                version.release().await;
                return Err(error);
            }
            let overlay = Overlay::create(temporary_directory, commit.page_count)
                .map_err(VolumeError::wrap_io("create a temporary file in TMPDIR"))?;
            destination = Destination::Overlay { overlay, version };
            (start_lsn, start_page_count, start_size_limit) = (commit.lsn, commit.page_count, None);
        } else {
            let connection = database.with_bulk_connection();
            let Fence { previous_epoch, epoch } = fence_writer(&database, &connection).await?;
            let status = database.get_status().await?;
            check_epoch(&status, epoch)?;
            // The former writer may have changed the format before it was fenced.
            check_version(&database, status.durable_lsn, status.page_count).await?;
            predecessor = Predecessor::find_running(&database, &status, previous_epoch).await;
            destination = Destination::Database { connection, epoch };
            (start_lsn, start_page_count) = (status.durable_lsn, status.page_count);
            start_size_limit = status.limits.max_size_bytes;
            database_ids = list_database_ids(&database, &status);
        }
        Ok(Self {
            database,
            destination,
            is_token_renewable: options.is_token_renewable,
            confirmation_time: Mutex::new(start_time),
            predecessor,
            database_ids,
            start_lsn,
            start_page_count,
            start_size_limit,
        })
    }

    pub fn is_past_version(&self) -> bool {
        matches!(self.destination, Destination::Overlay { .. })
    }

    /// Returns the time since boot until which no other instance can have started.
    pub fn get_lease_deadline(&self) -> Duration {
        if self.is_past_version() {
            Duration::from_millis(u64::MAX)
        } else {
            *self.confirmation_time.lock() + LEASE_DURATION
        }
    }

    pub fn get_remaining_lease(&self) -> Duration {
        self.get_lease_deadline().saturating_sub(get_boot_time())
    }

    /// Returns `None` for a past version.
    pub fn create_instance_record(&self) -> Option<InstanceRecord> {
        let Destination::Database { epoch, .. } = self.destination else { return None };
        Some(InstanceRecord::new(&self.database, epoch, rand::random_range(1..=u64::MAX)))
    }

    /// Returns no pages if the caller must repeat the read at a later LSN.
    pub async fn read_pages(&self, pages: &[u64], lsn: Lsn) -> Result<Vec<Page>> {
        let Destination::Overlay { overlay, .. } = &self.destination else {
            return match self.read_stored_pages(pages, lsn).await {
                Err(error) if self.needs_later_lsn(&error, lsn) => {
                    self.confirm_epoch().await.map(|_| Vec::new())
                }
                result => Ok(result?),
            };
        };
        let changed_pages: Vec<Option<Page>> = (pages.iter().map(|&page| overlay.read_page(page)))
            .collect::<Result<_, _>>()
            .map_err(VolumeError::wrap_io("read the temporary file in TMPDIR"))?;
        let unchanged_pages: Vec<u64> = (pages.iter().zip(&changed_pages))
            .filter_map(|(&page, content)| content.is_none().then_some(page))
            .collect();
        let mut stored_pages =
            self.read_stored_pages(&unchanged_pages, self.start_lsn).await?.into_iter();
        Ok(changed_pages.into_iter().filter_map(|it| it.or_else(|| stored_pages.next())).collect())
    }

    /// Makes `commits` durable, and returns the last page count. That is `previous_page_count` if the size
    /// limit refuses a higher one. A past version stores `dirty_pages` instead of the records.
    pub async fn store_commits(
        &self,
        commits: Vec<Commit>,
        previous_page_count: u64,
        dirty_pages: Vec<(u64, Page)>,
    ) -> Result<u64> {
        let mut page_count = commits.last().map_or(previous_page_count, |it| it.page_count);
        let (connection, epoch) = match &self.destination {
            Destination::Database { connection, epoch } => (connection, *epoch),
            Destination::Overlay { overlay, .. } => {
                let write_page = |(page, content): &(u64, Page)| overlay.write_page(*page, content);
                block_in_place(|| dirty_pages.iter().try_for_each(write_page))
                    .map_err(VolumeError::wrap_io("write the temporary file in TMPDIR"))?;
                return Ok(page_count);
            }
        };
        let (start_time, mut stored_count) = (get_boot_time(), 0);
        if commits.len() > 1 {
            // A refusal also fails the commits behind it, so they are then sent one at a time.
            let results = join_all(commits.iter().map(|it| connection.commit(epoch, it.clone())));
            stored_count = results.await.iter().rposition(Result::is_ok).map_or(0, |it| it + 1);
        }
        for mut commit in commits.into_iter().skip(stored_count) {
            let mut has_warned = false;
            while let Err(error) =
                self.retry_request(|| connection.commit(epoch, commit.clone())).await
            {
                if error.code != ErrorCode::TooLarge {
                    return Err(error.into());
                } else if commit.page_count > previous_page_count {
                    (commit.page_count, page_count) = (previous_page_count, previous_page_count);
                    continue;
                } else if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        %error,
                        "the volume waits until max_commit_size of the page server is at least {MIN_COMMIT_LIMIT} bytes"
                    );
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
        self.record_confirmation(start_time);
        Ok(page_count)
    }

    /// Lets the commit after `previous_lsn` have `page_count` pages although they exceed the size limit.
    pub async fn allow_growth(&self, previous_lsn: Lsn, page_count: u64) -> Result<()> {
        Ok(self.retry_request(|| self.database.allow_growth(previous_lsn, page_count)).await?)
    }

    /// Fails if this is a writer that has been fenced.
    pub async fn confirm_epoch(&self) -> Result<DatabaseStatus> {
        let start_time = get_boot_time();
        let status = self.retry_request(|| self.database.get_status()).await?;
        if let Destination::Database { epoch, .. } = self.destination {
            check_epoch(&status, epoch)?;
        }
        self.record_confirmation(start_time);
        Ok(status)
    }

    pub async fn release_hold(&self) {
        if let Destination::Overlay { version, .. } = &self.destination {
            version.clone().release().await;
        }
    }

    fn record_confirmation(&self, start_time: Duration) {
        let mut confirmation_time = self.confirmation_time.lock();
        *confirmation_time = start_time.max(*confirmation_time);
    }

    async fn read_stored_pages(&self, pages: &[u64], lsn: Lsn) -> Result<Vec<Page>, ApiError> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let read_pages = || async {
            match self.database.read_pages(pages, lsn).await {
                Err(error) if self.needs_later_lsn(&error, lsn) => Ok(Err(error)),
                result => result.map(Ok),
            }
        };
        Ok(self.retry_request(read_pages).await??.iter().map(Page::from).collect())
    }

    /// Returns whether a writer's read at `lsn` has failed with `error` only because `lsn` is outdated.
    fn needs_later_lsn(&self, error: &ApiError, lsn: Lsn) -> bool {
        // A renewed token can exclude the history.
        let may_be_excluded = error.code == ErrorCode::PermissionDenied
            && self.database.get_known_durable_lsn() > lsn;
        !self.is_past_version() && (error.code == ErrorCode::LsnExpired || may_be_excluded)
    }

    async fn retry_request<T, Attempt: Future<Output = Result<T, ApiError>>>(
        &self,
        send_request: impl Fn() -> Attempt,
    ) -> Result<T, ApiError> {
        let mut logged_code = None;
        loop {
            match send_request().await {
                Err(error)
                    if error.is_retryable()
                        || self.is_token_renewable
                            && matches!(
                                error.code,
                                ErrorCode::Unauthenticated | ErrorCode::PermissionDenied
                            ) =>
                {
                    if logged_code.replace(error.code) != Some(error.code) {
                        tracing::warn!(%error, "a request of the volume failed, and is repeated");
                    }
                    sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }
}

fn check_epoch(status: &DatabaseStatus, epoch: WriterEpoch) -> Result<()> {
    if status.writer_epoch == epoch { Ok(()) } else { Err(VolumeError::Fenced) }
}
