//! Checks the calls of one database.

use pagestore_types::{ApiError, ErrorCode};

use super::{Promise, Report, log::ExpectedLog};
use crate::history::{Call, CallMode, Interval, Reply, Request};

type Verdict = Result<(), (Promise, String)>;

struct DatabaseChecker<'a> {
    calls: &'a [&'a Call],
    deletions: Vec<&'a Call>,
    corruptions: &'a [(Interval, &'a str)],
    log: ExpectedLog,
    /// The end time of each reply that showed an LSN to be durable, and the highest such LSN yet.
    durable_lsns: Vec<(u64, u64)>,
}

pub(super) fn check_database(
    calls: &[&Call],
    corruptions: &[(Interval, &str)],
    report: &mut Report,
) {
    let page_size = calls.iter().find_map(|call| match call.request {
        Request::Create { page_size } => Some(page_size),
        _ => None,
    });
    let Some(page_size) = page_size else {
        let description = format!("the history lacks the creation for {:?}", calls[0]);
        return report.add_violation(Promise::Liveness, description);
    };
    let is_deletion = |call: &&Call| matches!(call.request, Request::Delete);
    let checker = DatabaseChecker {
        calls,
        deletions: calls.iter().copied().filter(is_deletion).collect(),
        corruptions,
        log: ExpectedLog::derive(page_size, calls, report),
        durable_lsns: list_durable_lsns(calls),
    };
    for call in calls {
        let verdict = match &call.result {
            Ok(reply) => checker.check_reply(call, *reply),
            Err(error) => checker.check_error(call, error),
        };
        if let Err((promise, reason)) = verdict {
            report.add_violation(promise, format!("{reason}: {call:?}"));
        }
    }
}

fn list_durable_lsns(calls: &[&Call]) -> Vec<(u64, u64)> {
    let get_durable_lsn = |call: &Call| match (&call.request, call.result.as_ref().ok()?) {
        (Request::Read { lsn, .. }, _)
        | (_, Reply::WriterOpened { durable_lsn: lsn, .. })
        | (_, Reply::Committed { durable_lsn: lsn })
        | (_, Reply::Status { durable_lsn: lsn, .. }) => Some(*lsn),
        _ => None,
    };
    let mut entries: Vec<_> = calls
        .iter()
        .filter_map(|call| Some((call.interval.end_us, get_durable_lsn(call)?)))
        .collect();
    entries.sort_unstable();
    for index in 1..entries.len() {
        entries[index].1 = entries[index].1.max(entries[index - 1].1);
    }
    entries
}

fn check_promise(condition: bool, promise: Promise, reason: &str) -> Verdict {
    if condition { Ok(()) } else { Err((promise, reason.to_owned())) }
}

impl DatabaseChecker<'_> {
    fn check_reply(&self, call: &Call, reply: Reply) -> Verdict {
        match (&call.request, reply) {
            (&Request::Read { page, lsn }, _) => self.check_read(call, page, lsn, Some(reply)),
            (&Request::Commit { epoch, commit }, Reply::Committed { durable_lsn }) => {
                let is_stored = self.log.has_commit(epoch, commit.lsn);
                check_promise(is_stored, Promise::P1, "an acknowledged commit is lost")?;
                self.check_confirmed_lsn(call, durable_lsn)
            }
            (_, Reply::WriterOpened { durable_lsn, .. }) => self.check_report(call, durable_lsn),
            (_, Reply::Status { durable_lsn, page_count }) => {
                self.check_report(call, durable_lsn)?;
                let is_expected = page_count == self.log.history.get_page_count(durable_lsn);
                check_promise(is_expected, Promise::P2, "page_count is wrong")
            }
            _ => Ok(()),
        }
    }

    /// `reply` is `None` for `page_out_of_range`.
    fn check_read(&self, call: &Call, page: u64, lsn: u64, reply: Option<Reply>) -> Verdict {
        let was_sent = self.log.was_sent(lsn, call.interval.end_us);
        check_promise(was_sent, Promise::P2, "a read above the end of the log was answered")?;
        let expected = self.log.history.read_page(page, lsn).map(|page| Reply::from_page(&page));
        check_promise(reply == expected, Promise::P2, "the page is wrong")
    }

    /// Checks a reply that must name the current durable LSN.
    fn check_report(&self, call: &Call, lsn: u64) -> Verdict {
        let index = self.durable_lsns.partition_point(|entry| entry.0 < call.interval.start_us);
        if let Some((_, earlier_lsn)) = self.durable_lsns[..index].last()
            && lsn < *earlier_lsn
        {
            return Err((Promise::P1, format!("the durable LSN was {earlier_lsn} before")));
        }
        self.check_confirmed_lsn(call, lsn)
    }

    fn check_confirmed_lsn(&self, call: &Call, lsn: u64) -> Verdict {
        let is_commit =
            self.log.is_commit_boundary(lsn) && self.log.was_sent(lsn, call.interval.end_us);
        check_promise(is_commit, Promise::P1, "the durable LSN is not that of a stored commit")?;
        let is_deleted = (self.deletions.iter()).any(|deletion| {
            deletion.result.is_ok() && deletion.interval.end_us < call.interval.start_us
        });
        check_promise(!is_deleted, Promise::P3, "the database is active after its deletion")
    }

    fn check_error(&self, call: &Call, error: &ApiError) -> Verdict {
        let may_precede = |other: &Call| {
            !std::ptr::eq(other, call) && other.interval.start_us <= call.interval.end_us
        };
        let is_explained = match (&call.request, error.code) {
            (_, code) if code.is_retryable() => {
                let reason = "a call failed after the last fault";
                return check_promise(call.mode != CallMode::Final, Promise::Liveness, reason);
            }
            (&Request::Read { page, lsn }, ErrorCode::PageOutOfRange) => {
                return self.check_read(call, page, lsn, None);
            }
            (&Request::Commit { epoch, commit }, ErrorCode::WriterFenced) => {
                if let Some(final_lsn) = error.final_lsn {
                    let is_expected = commit.lsn > final_lsn.0
                        && self.log.get_final_lsn(epoch).is_none_or(|lsn| lsn == final_lsn.0);
                    check_promise(is_expected, Promise::P1, "final_lsn is wrong")?;
                }
                self.calls.iter().any(|other| may_precede(other) && may_fence(other, epoch))
            }
            (Request::OpenWriter, ErrorCode::WriterFenced) => {
                self.calls.iter().any(|other| may_precede(other) && may_fence(other, 0))
            }
            (_, ErrorCode::DatabaseNotFound) => {
                self.deletions.iter().any(|deletion| may_precede(deletion))
            }
            (_, ErrorCode::DataCorrupt) => self.corruptions.iter().any(|(interval, key)| {
                interval.overlaps(call.interval)
                    && (key.starts_with("logs/") || key.contains(&call.database_id.to_string()))
            }),
            _ => false,
        };
        check_promise(is_explained, Promise::P4, "the error is not retryable and has no cause")
    }
}

/// Returns whether `call` may have opened an epoch above `epoch`.
fn may_fence(call: &Call, epoch: u64) -> bool {
    match call.result {
        Ok(Reply::WriterOpened { epoch: opened_epoch, .. }) => opened_epoch > epoch,
        _ => matches!(call.request, Request::OpenWriter),
    }
}
