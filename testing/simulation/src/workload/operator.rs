//! Administrative requests. Two operators per database make them overlap.

use std::time::Duration;

use pagestore_bucket::LOG_PREFIX;
use pagestore_client::{Client, Database};
use pagestore_types::{ApiError, ErrorCode, Lsn, ServerId};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    TrackedDatabase, branching, create_client, lease::spawn_lease_check, writer::remove_all_pages,
};
use crate::{
    cluster::ADMIN_TOKEN, cluster::get_server_id, context::Context, damage::accept_damage_report,
    faults::Fault, model::Existence, recovery::read_stored_manifest, report::Violation,
};

/// It exceeds the retention of 1 s, and the 10 s after a restart in which nothing expires.
const EXPIRY_DELAY: Duration = Duration::from_secs(15);
/// No version of an undeleted database expires for this long, whatever its retention.
const UNDELETE_EXPIRY_DELAY: Duration = Duration::from_secs(60);
/// A rewind or backup that was interrupted keeps its version for this long, and clock jumps add to that.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Move,
    Flush,
    Compact,
    Evict,
    SetRetention,
    Drain,
    Delete,
    Rewind,
    Rename,
}

impl Operation {
    pub const ALL: &[Self] = &[
        Self::Move,
        Self::Move,
        Self::Flush,
        Self::Compact,
        Self::Evict,
        Self::SetRetention,
        Self::Drain,
        Self::Delete,
    ];
}

/// Runs random operations, and returns when it has deleted the database.
pub(crate) async fn run_operator(
    database: &TrackedDatabase,
    client: &Client,
) -> Result<(), Violation> {
    let handle = database.open_handle();
    loop {
        let operation = wait_for_operation(database).await;
        // Branches are created in place of deleted databases.
        let probability = if database.context.scenario.has_branches { 0.6 } else { 0.15 };
        if operation == Operation::Delete && database.context.random.generate_bool(probability) {
            return delete_database(database, client).await;
        }
        run_operation(database, client, &handle, operation).await?;
    }
}

/// Runs random operations other than deletion, until the database is deleted.
pub(crate) async fn run_background_operator(database: &TrackedDatabase) -> Result<(), Violation> {
    let (client, handle) = (create_client(&database.context), database.open_handle());
    while database.get_knowledge().existence != Existence::Deleted {
        run_operation(database, &client, &handle, wait_for_operation(database).await).await?;
    }
    Ok(())
}

async fn wait_for_operation(database: &TrackedDatabase) -> Operation {
    let (random, scenario) = (&database.context.random, &database.context.scenario);
    if scenario.operations.is_empty() {
        return std::future::pending().await;
    }
    random.sleep_for(50..=scenario.max_operation_interval_ms).await;
    random.choose_one(&scenario.operations)
}

async fn run_operation(
    database: &TrackedDatabase,
    client: &Client,
    handle: &Database,
    operation: Operation,
) -> Result<(), Violation> {
    let (random, scenario) = (&database.context.random, &database.context.scenario);
    let server = get_server_id(random.generate_in_range(0..scenario.server_count));
    let (kind, result) = match operation {
        Operation::Move => {
            ("move", client.move_database(database.info.id, server.clone()).await.map(drop))
        }
        Operation::Flush => ("requested flush", handle.flush().await),
        Operation::Compact => ("requested compaction", handle.compact().await),
        Operation::Evict => ("requested eviction", handle.evict().await),
        Operation::SetRetention => {
            let retention_s = random.choose_one(&[None, Some(1), Some(2), Some(5)]);
            ("retention change", set_retention(database, handle, retention_s).await)
        }
        Operation::Drain if random.generate_bool(0.25) => {
            ("drain", client.drain_server(server.clone()).await.map(drop))
        }
        Operation::Drain => ("activation", client.activate_server(server.clone()).await.map(drop)),
        Operation::Delete => return Ok(()),
        Operation::Rewind => return branching::rewind_database(database, handle).await,
        Operation::Rename => return branching::rename_database(database, client).await,
    };
    match result {
        Ok(()) => database.record_event(kind, format_args!("{server}")),
        // The server has not registered yet, is drained, or is the last one.
        Err(error)
            if error.code == ErrorCode::InvalidArgument
                && matches!(operation, Operation::Move | Operation::Drain) => {}
        Err(error) if kind == "drain" && is_blocked_drain(&database.context, &server, &error) => {}
        Err(error) => database.check_error(kind, &error)?,
    }
    Ok(())
}

/// Returns whether `error` names a database that `server` keeps, and a damaged object that it depends on.
fn is_blocked_drain(context: &Context, server: &ServerId, error: &ApiError) -> bool {
    let Some(id) = error.message.split(' ').find_map(|word| word.parse().ok()) else {
        return false;
    };
    let streams = read_stored_manifest(context, id).map(|it| it.owner.list_log_streams());
    let log_prefixes = streams.iter().flatten().map(|it| format!("{LOG_PREFIX}{}/", it.log_id));
    let prefixes = Vec::from_iter(log_prefixes.chain([format!("databases/{id}/")]));
    let is_needed = |key: &String| prefixes.iter().any(|prefix| key.starts_with(prefix));
    error.code == ErrorCode::DataCorrupt
        && error.message.starts_with(&format!("server {server} keeps "))
        && (context.store.list_damaged_keys().iter())
            .any(|key| is_needed(key) && error.message.contains(key))
        && accept_damage_report(context, Some(id), &error.message)
}

async fn set_retention(
    database: &TrackedDatabase,
    handle: &Database,
    retention_s: Option<u64>,
) -> Result<(), ApiError> {
    if let Some(retention_s) = retention_s {
        // Retention is measured on the wall clock, so a jump can shorten it by any amount.
        let has_clock_jumps = database.context.scenario.faults.contains(&Fault::ClockJump);
        let retention = Duration::from_secs(if has_clock_jumps { 0 } else { retention_s });
        let min_retention = &mut database.get_model().min_retention;
        *min_retention = Some(min_retention.unwrap_or(retention).min(retention));
    }
    handle.set_retention(retention_s).await
}

/// Removes all pages, lets every earlier version expire, and compacts the database.
pub(crate) async fn erase_history(database: &TrackedDatabase) -> Result<(), Violation> {
    let handle = database.open_handle();
    while let Err(error) = set_retention(database, &handle, Some(1)).await {
        database.check_error("set_retention", &error)?;
    }
    remove_all_pages(database).await?;
    let undelete_time = database.get_model().undelete_time;
    if let Some(undelete_time) = undelete_time {
        sleep_until(undelete_time + UNDELETE_EXPIRY_DELAY).await;
    }
    // While LSN 0 is held, nothing expires, and a compaction leaves the log alone.
    let rewind_time = database.get_model().unfinished_rewind_to_zero_time;
    if let Some(rewind_time) = rewind_time {
        sleep_until(rewind_time + MAX_HOLD_DURATION).await;
    }
    sleep(EXPIRY_DELAY).await;
    // A jump can have dated commits in the future.
    if database.context.scenario.faults.contains(&Fault::ClockJump) {
        let lsn = Lsn(database.get_knowledge().durable_lsn);
        let extension = database.context.clock_offsets.borrow().compute_max_hold_extension();
        let deadline = Instant::now() + MAX_HOLD_DURATION + extension;
        while let Err(error) = handle.expire_versions(lsn).await {
            if error.message.contains("the held LSN") && Instant::now() < deadline {
                sleep(Duration::from_secs(1)).await;
            } else {
                database.check_error("expire_versions", &error)?;
            }
        }
    }
    while let Err(error) = handle.compact().await {
        database.check_error("compact", &error)?;
    }
    database.record_event("history erased", format_args!(""));
    Ok(())
}

/// Retries until the deletion is acknowledged.
pub(crate) async fn delete_database(
    database: &TrackedDatabase,
    client: &Client,
) -> Result<(), Violation> {
    let mut is_retry = database.get_knowledge().existence != Existence::Live;
    database.get_model().knowledge.existence = Existence::DeletionRequested;
    database.record_event("deletion requested", format_args!(""));
    loop {
        match client.delete_database_with_mode(database.info.id, database.deletion_mode).await {
            Ok(_) => break,
            Err(error) if error.code == ErrorCode::DatabaseNotFound && is_retry => break,
            Err(error) if database.accept_damage_report(&error) => {
                is_retry = true;
                database.context.random.sleep_for(500..=1000).await;
            }
            Err(error) if error.is_retryable() => is_retry = true,
            Err(error) => return Err(format!("P4: delete failed: {error}")),
        }
    }
    database.get_model().knowledge.existence = Existence::Deleted;
    database.get_model().deletion_time.get_or_insert_with(Instant::now);
    database.context.ended_token_generations.borrow_mut().insert(database.info.id, u64::MAX);
    database.record_event("database deleted", format_args!(""));
    spawn_lease_check(database, ADMIN_TOKEN.into(), "deletion");
    Ok(())
}
