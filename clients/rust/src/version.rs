//! Selects the version that a user asked to open or copy.

use std::time::{Duration, UNIX_EPOCH};

use pagestore_types::{ApiError, CommitInfo, ErrorCode, Lsn, Timestamp, VersionQuery};

use crate::Database;

/// The end of the year 9999, the last time that RFC 3339 can express.
const MAX_FORMATTED_TIME: Duration = Duration::from_secs(253_402_300_799);

impl Database {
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
