//! Purges the hidden imports in which an interrupted restore has left the shared layers of a family.

use pagestore_manifest::ORIGIN_NAME_PREFIX;
use pagestore_types::ApiError;

use crate::{catalog::Operation, term::Term};

/// Begins the purge of each origin none of whose members is an unfinished import. A restore protects
/// an origin, and stores all its members at once.
pub(crate) async fn purge_finished_origins(term: &Term) -> Result<(), ApiError> {
    let cursor = ORIGIN_NAME_PREFIX.parse().expect("the prefix is a valid name");
    let origins: Vec<_> = (term.catalog.get_state().iter_databases_after(Some(cursor)))
        .take_while(|record| record.name.as_str().starts_with(ORIGIN_NAME_PREFIX))
        .filter(|record| record.is_importing && record.operation.is_none())
        .map(|record| record.id)
        .collect();
    for id in origins {
        let member_ids = term.read_manifest(id).await?.branch_ids;
        let begin_delete = term.catalog.transact(|transaction| {
            let is_importing = |id| transaction.databases.get(id).is_some_and(|it| it.is_importing);
            let is_finished = !member_ids.is_empty() && !member_ids.iter().any(is_importing);
            let is_idle = transaction.databases.get(&id).is_some_and(|it| it.operation.is_none());
            if is_finished && is_idle && is_importing(&id) {
                transaction.edit_database(id, |record| record.operation = Some(Operation::Delete));
            }
            Ok(())
        });
        begin_delete.await?;
    }
    Ok(())
}
