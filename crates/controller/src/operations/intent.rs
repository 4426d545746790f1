//! Records operations in the catalog. The reconciler finds them there and runs them.

use std::sync::Arc;

use pagestore_types::{ApiError, DatabaseId, ServerId};

use crate::catalog::{
    Catalog, CatalogState, Change, DatabaseRecord, MoveReason, Operation, Transaction,
};

/// Waits until the database is idle, moves it to the server that `plan` returns, if any, and
/// waits until it is idle again. It may then be elsewhere, if that server failed, or deleted.
pub(crate) async fn run_move(
    catalog: &Catalog,
    id: DatabaseId,
    reason: MoveReason,
    plan: impl Fn(&CatalogState, &DatabaseRecord) -> Result<Option<ServerId>, ApiError>,
) -> Result<Arc<CatalogState>, ApiError> {
    loop {
        let is_planned = catalog.transact(|transaction| {
            let record = transaction.select_database(&id.into())?;
            if record.operation.is_some() {
                return Ok(false);
            }
            if let Some(destination) = plan(transaction, record)? {
                begin_move(transaction, id, destination, reason);
            }
            Ok(true)
        });
        let is_planned = is_planned.await?;
        let state = wait_until_idle(catalog, id).await;
        if is_planned {
            return Ok(state);
        }
    }
}

/// Returns a state in which the database has no operation or does not exist.
pub(crate) async fn wait_until_idle(catalog: &Catalog, id: DatabaseId) -> Arc<CatalogState> {
    catalog.wait_for_operation(id, |_| true).await
}

/// Only an operator or rebalancing changes where a database belongs. After any other move it returns.
pub(crate) fn begin_move(
    transaction: &mut Transaction,
    id: DatabaseId,
    destination: ServerId,
    reason: MoveReason,
) {
    if reason == MoveReason::Request {
        end_fill_at_share(transaction, id, &destination);
    }
    transaction.edit_database(id, |record| {
        if matches!(reason, MoveReason::Request | MoveReason::Rebalance) {
            record.home_server = None;
        } else {
            record.home_server.get_or_insert_with(|| record.server.clone());
        }
        record.operation = Some(Operation::Move { destination, reason });
    });
}

/// A fill can stay open after its server has got its share. It would then revert a requested move of
/// database `id` away from that server, so such a move ends it.
fn end_fill_at_share(transaction: &mut Transaction, id: DatabaseId, destination: &ServerId) {
    let source = transaction.databases[&id].server.clone();
    if source == *destination || !transaction.filling_servers.contains(&source) {
        return;
    }
    let server_count = transaction.servers.values().filter(|it| it.is_schedulable()).count();
    if transaction.count_assigned(&source) >= transaction.databases.len() / server_count.max(1) {
        transaction.push(Change::SetServerFilling(source, false));
    }
}

/// Makes the catalog follow a manifest that is a tombstone.
pub(crate) async fn begin_delete_of_tombstone(
    catalog: &Catalog,
    id: DatabaseId,
) -> Result<(), ApiError> {
    catalog
        .transact(|transaction| {
            if transaction.databases.get(&id).is_some_and(|record| !record.is_being_deleted()) {
                // A recoverable deletion leaves either kind of tombstone as it is.
                let operation = Operation::RecoverableDelete { grace_period_s: 0 };
                transaction.edit_database(id, |record| record.operation = Some(operation));
            }
            Ok(())
        })
        .await
}
