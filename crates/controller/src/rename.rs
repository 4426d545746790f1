//! Renames a database.
//!
//! A client opens a name that it has seen before without the controller, if the owner still reports the
//! `name_version` of that lookup. So the owner's version rises before the catalog unbinds the name.

use std::sync::Arc;

use pagestore_protocol::control::{DatabaseSelector, ServerRequest};
use pagestore_types::{ApiError, DatabaseId, DatabaseName};

use crate::{
    catalog::{CatalogState, DatabaseRecord},
    leader::Leader,
};

impl Leader {
    pub async fn rename_database(
        &self,
        selector: &DatabaseSelector,
        new_name: &DatabaseName,
    ) -> Result<DatabaseId, ApiError> {
        let record = self.catalog.transact(|state| check_rename(state, selector, new_name)).await?;
        if record.name == *new_name {
            return Ok(record.id);
        }
        self.term.ensure_finalized("a rename")?;
        let (id, name_version) = (record.id, record.counters.name_version + 1);
        let owner =
            self.routes.wait_for_route(&id.into(), None).await?.get_live_owner(&record)?.clone();
        self.fleet
            .call_server::<()>(&owner, id, ServerRequest::RaiseNameVersion { name_version })
            .await
            .inspect_err(|_| self.fleet.record_blocked_request(&owner))?;
        self.term.reach_failpoint("rename.before_catalog", id).await?;

        let rename = self.catalog.transact(|transaction| {
            if check_rename(transaction, &id.into(), new_name)?.counters.name_version
                >= name_version
            {
                return Err(ApiError::unavailable(format!(
                    "another request has renamed database id {id}"
                )));
            }
            transaction.edit_database(id, |record| {
                (record.name, record.counters.name_version) = (new_name.clone(), name_version);
            });
            Ok(id)
        });
        rename.await
    }
}

/// Returns the selected database. One that has `new_name` already matches by its id alone, as in a retry.
fn check_rename(
    state: &CatalogState,
    selector: &DatabaseSelector,
    new_name: &DatabaseName,
) -> Result<Arc<DatabaseRecord>, ApiError> {
    let holder = state.get_database_by_name(new_name);
    let record = match holder {
        Some(holder) if selector.id == Some(holder.id) => holder,
        _ => state.select_database(selector)?,
    };
    record.ensure_not_being_deleted()?;
    if holder.is_some_and(|holder| holder.id != record.id) {
        return Err(ApiError::already_exists(format!("database {new_name} exists")));
    }
    Ok(record.clone())
}
