//! Branches, undeletes, rewinds and renames, each checked against the model of its source.

use std::rc::Rc;

use pagestore_client::{Client, Database, DatabaseSelector};
use pagestore_protocol::control::{DatabaseInfo, DeletionMode};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_types::{ApiError, DatabaseName, DatabaseStatus, ErrorCode, Lsn, VersionQuery};
use tokio::time::Instant;

use super::{TrackedDatabase, writer::open_writer};
use crate::{
    context::Context,
    model::{DatabaseModel, Existence},
    report::{Violation, ensure},
};

/// A late request with such a name cannot be mistaken for a later one.
fn generate_unique_name(context: &Context) -> DatabaseName {
    format!("unique-{:x}", context.random.generate_u64()).parse().expect("the name is valid")
}

/// Branches one of the live `databases`, or undeletes a deleted one. Returns `None` after a refusal
/// that the model allows.
pub(super) async fn derive_database(
    context: &Context,
    client: &Client,
    mut databases: Vec<Rc<TrackedDatabase>>,
) -> Result<Option<(DatabaseInfo, DatabaseModel)>, Violation> {
    let existence =
        context.random.choose_one(&[Existence::Live, Existence::Live, Existence::Deleted]);
    databases.retain(|database| {
        (database.get_knowledge().existence == Existence::Deleted)
            == (existence == Existence::Deleted)
    });
    match (
        context.random.choose_element(&databases[databases.len().saturating_sub(3)..]),
        existence,
    ) {
        (Some(parent), Existence::Live) => create_branch(parent, client).await,
        (Some(deleted), _) => undelete_database(deleted, client).await,
        (None, _) => Ok(None),
    }
}

/// Repeats `create` until it is known whether it has bound `name`. Returns the database's first status.
async fn retry_creation(
    client: &Client,
    name: &DatabaseName,
    create: impl AsyncFn() -> Result<DatabaseInfo, ApiError>,
) -> Result<(DatabaseInfo, DatabaseStatus), ApiError> {
    loop {
        let attempt = async {
            let info = match create().await {
                Err(error) if error.code == ErrorCode::AlreadyExists => {
                    client.get_database(name.clone()).await?
                }
                result => result?,
            };
            Ok((info.clone(), client.open_database_from_info(info).get_status().await?))
        };
        let result = attempt.await;
        if !result.as_ref().is_err_and(ApiError::is_retryable) {
            return result;
        }
    }
}

async fn create_branch(
    parent: &TrackedDatabase,
    client: &Client,
) -> Result<Option<(DatabaseInfo, DatabaseModel)>, Violation> {
    let (random, before) = (&parent.context.random, parent.get_knowledge());
    let past_lsn =
        random.generate_in_range(before.oldest_lsn.saturating_sub(1)..=before.durable_lsn);
    let (lsn, name) = (
        random.choose_one(&[None, Some(past_lsn), Some(past_lsn)]),
        generate_unique_name(&parent.context),
    );
    let version = lsn.map(Lsn).map(VersionQuery::Lsn);
    let create = async || client.create_branch(parent.info.id, name.clone(), version).await;
    let (info, status) = match (retry_creation(client, &name, create).await, lsn) {
        (Ok(created), _) => created,
        (Err(error), Some(lsn)) if error.code == ErrorCode::LsnExpired => {
            return parent.get_model().check_expiration(lsn).map(|()| None);
        }
        (Err(error), _) => return parent.check_error("create_branch", &error).map(|()| None),
    };
    parent.record_event("branch created", format_args!("{} at {}", info.id, status.durable_lsn));
    Ok(Some((info, parent.get_model().check_branch(before, lsn, &status)?)))
}

async fn undelete_database(
    deleted: &TrackedDatabase,
    client: &Client,
) -> Result<Option<(DatabaseInfo, DatabaseModel)>, Violation> {
    let (context, id) = (&deleted.context, deleted.info.id);
    let is_recoverable = deleted.deletion_mode == DeletionMode::Recoverable;
    // An undelete purges its source, so a second one would fail.
    if deleted.is_undelete_requested.replace(true) {
        return Ok(None);
    }
    let name = generate_unique_name(context);
    let create = async || {
        let listed = client.list_all_deleted_databases().await?.into_iter().find(|it| it.id == id);
        let former_name = listed.map_or(deleted.info.name.clone(), |listed| listed.name);
        client.undelete_database(former_name, Some(id), Some(name.clone())).await
    };
    match retry_creation(client, &name, create).await {
        Ok((info, status)) => {
            ensure!(is_recoverable, "the purged {deleted} has been undeleted");
            deleted.record_event("database undeleted", format_args!("as {}", info.id));
            Ok(Some((info, deleted.get_model().check_undeleted(&status)?)))
        }
        Err(error) => {
            let may_be_purged = !is_recoverable || context.scenario.has_short_grace_period();
            ensure!(
                may_be_purged && error.code == ErrorCode::DatabaseNotFound,
                "undelete failed: {error}"
            );
            Ok(None)
        }
    }
}

/// The model does not learn the epochs of a rewind, so no writer opens one meanwhile.
pub(super) async fn rewind_database(
    database: &TrackedDatabase,
    handle: &Database,
) -> Result<(), Violation> {
    let _exclusive = database.epoch_lock.write().await;
    let Some(writer) = open_writer(database, handle).await? else { return Ok(()) };
    let (epoch, lsn, before) =
        (writer.get_epoch(), writer.get_durable_lsn().0 + 1, database.get_knowledge());
    let target_lsn = {
        let mut model = database.get_model();
        let target_lsn = model.find_commit_lsn(
            database.context.random.generate_in_range(before.oldest_lsn.min(lsn - 1)..lsn),
        );
        let page_count = model.history.get_page_count(target_lsn);
        let records = model.list_written_pages(page_count).into_iter().filter_map(|page| {
            Some(Record {
                page,
                operation: Operation::Image { data: model.history.read_page(page, target_lsn)? },
            })
        });
        let commit = Commit { lsn, page_count, records: records.collect() };
        model.record_submission(epoch, commit);
        target_lsn
    };
    let earlier_time = database.get_model().unfinished_rewind_to_zero_time;
    if target_lsn == 0 {
        database.get_model().unfinished_rewind_to_zero_time = Some(Instant::now());
    }
    match handle.rewind_to_version(VersionQuery::Lsn(Lsn(target_lsn))).await {
        Ok(rewind_lsn) => {
            database.get_model().unfinished_rewind_to_zero_time = earlier_time;
            database
                .record_event("database rewound", format_args!("to {target_lsn} at {rewind_lsn}"));
            ensure!(rewind_lsn.0 == lsn, "the rewind has LSN {rewind_lsn}, not {lsn}");
            database.get_model().rewind_lsns.insert(lsn);
            database.get_model().check_acknowledgement(before, epoch, lsn)
        }
        Err(error) if error.code == ErrorCode::LsnExpired => {
            database.get_model().check_expiration(target_lsn)
        }
        Err(error) if error.code == ErrorCode::WriterFenced => Ok(()),
        Err(error) => database.check_error("rewind", &error),
    }
}

/// Checks that a client which has cached the old name no longer opens the database by it.
pub(super) async fn rename_database(
    database: &TrackedDatabase,
    client: &Client,
) -> Result<(), Violation> {
    let info = match client.get_database(database.info.id).await {
        Ok(info) => info,
        Err(error) => return database.check_error("get_database", &error),
    };
    let selector = DatabaseSelector { name: Some(info.name.clone()), id: Some(info.id) };
    client.open_database_from_info(info.clone());
    match client.rename_database(selector, generate_unique_name(&database.context)).await {
        Ok(renamed) => {
            database.record_event("database renamed", format_args!("to {}", renamed.name))
        }
        // The other operator has renamed it first.
        Err(error) if error.code == ErrorCode::DatabaseNotFound => return Ok(()),
        Err(error) => return database.check_error("rename", &error),
    }
    // Another database may have been created with that name since.
    ensure!(
        !client.open_database(info.name.clone()).await.is_ok_and(|it| it.get_id() == info.id),
        "the former name {} is opened",
        info.name
    );
    Ok(())
}
