//! Selects the version that a user asked to open or copy, and lists the commits.

use std::time::{Duration, UNIX_EPOCH};

use chrono::{DateTime, Utc};
use futures::future::join_all;
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, CommitInfo, ErrorCode, Lsn, Timestamp, VersionQuery};

use crate::Database;

/// The end of the year 9999, the last time that RFC 3339 can express.
const MAX_FORMATTED_TIME: Duration = Duration::from_secs(253_402_300_799);

pub const MAX_LISTED_COMMIT_COUNT: usize = 10_000;
const MAX_CONCURRENT_LOOKUPS: usize = 32;
const MAX_COUNTED_COMMITS_PER_REQUEST: usize = 2000;

/// Parses an RFC 3339 time, or a duration before the caller's clock, such as `10m ago`.
pub fn parse_time(text: &str) -> Result<Timestamp, ApiError> {
    let time_us = match text.strip_suffix(" ago") {
        Some(age) => (humantime::parse_duration(age).ok())
            .map(|age| i128::from(Utc::now().timestamp_micros()) - age.as_micros() as i128),
        None => DateTime::parse_from_rfc3339(text).ok().map(|time| time.timestamp_micros().into()),
    };
    time_us.map(|time_us| Timestamp(time_us.try_into().unwrap_or(0))).ok_or_else(|| {
        ApiError::invalid_argument(format!(
            "time {text:.80?} must be RFC 3339, such as 2027-01-06T08:30:00Z, or relative, such as \
             \"10m ago\""
        ))
    })
}

impl Database {
    /// Returns up to `limit` retained commits at or before `end`, or else the latest ones, newest first.
    pub async fn list_commits(
        &self,
        end: Option<VersionQuery>,
        limit: usize,
    ) -> Result<Vec<CommitInfo>, ApiError> {
        if !(1..=MAX_LISTED_COMMIT_COUNT).contains(&limit) {
            let message = format!("limit {limit} must be from 1 to {MAX_LISTED_COMMIT_COUNT}");
            return Err(ApiError::invalid_argument(message));
        }
        let status = self.get_status().await?;
        let mut next_lsn = match end {
            None => status.durable_lsn.0,
            Some(VersionQuery::Lsn(lsn)) => lsn.min(status.durable_lsn).0,
            Some(query) => self.find_version(query).await?.lsn.0,
        };
        let (first_lsn, mut commits, mut window) = (status.oldest_lsn.0.max(1), Vec::new(), 2);
        while commits.len() < limit && next_lsn >= first_lsn {
            // Writers may skip LSNs, so the window grows only while each lookup finds another commit.
            let lsns = (first_lsn..=next_lsn).rev().take(window.min(limit - commits.len()));
            let lookups = lsns.map(|lsn| self.find_version(VersionQuery::Lsn(Lsn(lsn))));
            let previous_count = commits.len();
            for result in join_all(lookups).await {
                match result {
                    Err(error) if error.code == ErrorCode::LsnExpired => return Ok(commits),
                    Err(error) => return Err(error),
                    Ok(commit) if commit.lsn == Lsn::ZERO => return Ok(commits),
                    Ok(commit) if commit.lsn.0 > next_lsn => {}
                    Ok(commit) => {
                        next_lsn = commit.lsn.0 - 1;
                        commits.push(commit);
                    }
                }
            }
            window = (2 * (commits.len() - previous_count)).min(MAX_CONCURRENT_LOOKUPS);
        }
        Ok(commits)
    }

    /// Returns the number of pages that each of `commits` has changed. The server reads their layers,
    /// so a count is `None` without the admin token, and where those are too large or may be pruned.
    pub async fn count_changed_pages(
        &self,
        commits: &[CommitInfo],
    ) -> Result<Vec<Option<u64>>, ApiError> {
        let mut page_counts = Vec::new();
        for commits in commits.chunks(MAX_COUNTED_COMMITS_PER_REQUEST) {
            let lsns = commits.iter().map(|commit| commit.lsn).collect();
            let request = ServerRequest::CountChangedPages { lsns };
            page_counts.extend(
                match self.call_server(request, self.get_config().request_timeout).await {
                    // A database token's limit on the size of a message precedes its authorization. The
                    // last is the answer of a server of release 0.3.0.
                    Err(ApiError {
                        code:
                            ErrorCode::PermissionDenied
                            | ErrorCode::TooLarge
                            | ErrorCode::InvalidArgument,
                        ..
                    }) => {
                        vec![None; commits.len()]
                    }
                    result => result?,
                },
            );
        }
        Ok(page_counts)
    }

    /// Returns the last commit at or before `query`, or the latest version.
    ///
    /// Unlike [`Self::find_version`], it refuses a query that selects no final commit: an LSN that
    /// is not durable yet, and a point before the first commit, where the database is empty.
    pub async fn select_version(
        &self,
        query: Option<VersionQuery>,
    ) -> Result<CommitInfo, ApiError> {
        let durable_lsn = self.get_status().await?.durable_lsn;
        let query = match query {
            None => return self.find_version(VersionQuery::Lsn(durable_lsn)).await,
            Some(VersionQuery::Lsn(lsn)) if lsn > durable_lsn => {
                let message = format!("lsn {lsn} is above durable_lsn {durable_lsn}");
                return Err(ApiError::lsn_not_durable(message));
            }
            Some(query) => query,
        };
        match self.find_version(query).await {
            Ok(commit) if commit.lsn == Lsn(0) => {}
            Err(error) if error.code == ErrorCode::LsnExpired => {}
            result => return result,
        }
        let point = match query {
            VersionQuery::Lsn(lsn) => format!("lsn {lsn}"),
            VersionQuery::Time(time) => format!("time {}", format_time(time)),
        };
        Err(ApiError::lsn_expired(match self.find_earliest_commit().await? {
            Some(CommitInfo { lsn, time, .. }) => format!(
                "{point} is before the earliest version, which has lsn {lsn} and time {}",
                format_time(time)
            ),
            None => format!("{point} selects no version, because the database has no commit"),
        }))
    }

    /// Returns the first commit that is still retained.
    async fn find_earliest_commit(&self) -> Result<Option<CommitInfo>, ApiError> {
        let status = self.get_status().await?;
        if status.oldest_lsn > Lsn(0) {
            return self.find_version(VersionQuery::Lsn(status.oldest_lsn)).await.map(Some);
        }
        // Writers choose their LSNs, so this is a binary search. Any commit before `earliest` has
        // an LSN in `low..=high`.
        let (mut earliest, mut low, mut high) = (None, 1, status.durable_lsn.0);
        while low <= high {
            let middle = u64::midpoint(low, high);
            match self.find_version(VersionQuery::Lsn(Lsn(middle))).await? {
                commit if commit.lsn == Lsn(0) => low = middle + 1,
                commit => (earliest, high) = (Some(commit), commit.lsn.0 - 1),
            }
        }
        Ok(earliest)
    }
}

fn format_time(time: Timestamp) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_micros(
        UNIX_EPOCH + Duration::from_micros(time.0).min(MAX_FORMATTED_TIME),
    )
}
