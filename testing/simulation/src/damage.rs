//! Silent write failures of the object store, and what the checks accept after one.
//!
//! Every reply must still be right. A request may fail with an error that names a damaged object,
//! but only if its database depends on that object. A final check may stay unfinished only after
//! such an error.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_platform::WriteFault;
use pagestore_types::DatabaseId;
use tokio::time::sleep;

use crate::{context::Context, report::Violation};

/// Another object refers to each of these, so their absence can be detected.
const REFERENCED_OBJECTS: &[&str] =
    &[".delta", ".delta", ".image", ".list", ".pack", ".checkpoint", "catalog/chunks/"];
/// If the last write of one of these is lost and its writer crashes, the store is in a state that
/// the crash alone could have left. No design can detect that, so only stale content is injected.
const ROOT_OBJECTS: &[&str] = &["/manifest", "/header", ".segment", ".copy"];

pub(crate) async fn corrupt_store_writes(context: &Context, duration: Duration) {
    let random = &context.random;
    let (key_substring, fault) = match random.generate_bool(0.7) {
        true => (random.choose_one(REFERENCED_OBJECTS), random.choose_one(WriteFault::ALL)),
        false => (random.choose_one(ROOT_OBJECTS), WriteFault::Stale),
    };
    let filter = RequestFilter::new(RequestKind::Put, key_substring)
        .with_max_match_count(random.choose_one(&[1, 1, 3]));
    context.recorder.record_event("writes corrupted", format_args!("{fault:?} {filter:?}"));
    let _handle = context.store.intercept_requests(filter, Interception::CorruptWrite(fault));
    sleep(duration).await;
}

/// Returns whether the error `message` names a damaged object, and if so records the report.
/// With `database_id`, the objects of other databases do not count.
pub(crate) fn accept_damage_report(
    context: &Context,
    database_id: Option<DatabaseId>,
    message: &str,
) -> bool {
    let is_report = context.store.list_damaged_keys().iter().any(|key| {
        let is_foreign = key.starts_with("databases/")
            && database_id.is_none_or(|id| !key.contains(&id.to_string()));
        !is_foreign && message.contains(key)
    });
    if is_report {
        context.recorder.add_to_count("damage reported", 1);
        context.damage_reports.send_modify(|subjects| _ = subjects.insert(database_id));
    }
    is_report
}

/// Runs `check` until it ends, or until damage is reported to `database_id` or stops a process.
pub(crate) async fn run_until_damage_report(
    context: &Context,
    database_id: Option<DatabaseId>,
    check: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    let is_relevant = |subject: &Option<DatabaseId>| subject.is_none() || *subject == database_id;
    context.damage_reports.send_modify(|subjects| subjects.retain(|subject| !is_relevant(subject)));
    let mut reports = context.damage_reports.subscribe();
    tokio::select! {
        biased;
        result = check => result,
        _ = reports.wait_for(|subjects| subjects.iter().any(is_relevant)) => Ok(()),
    }
}
