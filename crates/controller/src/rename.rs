//! Renames a database.
//!
//! A client opens a name that it has seen before without the controller, if the owner still reports the
//! `name_version` of that lookup. So the owner's version rises before the catalog unbinds the name.

use std::sync::Arc;

use pagestore_protocol::control::{DatabaseSelector, ServerRequest};
use pagestore_types::{ApiError, DatabaseId, DatabaseName};

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, NamingRequest},
    leader::Leader,
};

impl Leader {
    pub async fn rename_database(
        &self,
        selector: &DatabaseSelector,
        new_name: &DatabaseName,
        request_id: Option<u64>,
    ) -> Result<DatabaseId, ApiError> {
        let request =
            request_id.map(|request_id| NamingRequest { request_id, name: new_name.clone() });
        let plan =
            self.catalog.transact(|state| check_rename(state, selector, new_name, request_id));
        let (record, is_needed) = plan.await?;
        if !is_needed {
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
            let check = check_rename(transaction, &id.into(), new_name, request_id);
            if check.is_err() && transaction.databases.contains_key(&id) {
                // Clients trust a cached name only if its lookup had the owner's version.
                transaction.edit_database(id, |record| {
                    record.counters.name_version = record.counters.name_version.max(name_version);
                });
            }
            let (current, _) = check?;
            if current.id != id || current.counters.name_version >= name_version {
                return Err(ApiError::unavailable(format!(
                    "another request has renamed database id {id}"
                )));
            }
            transaction.edit_database(id, |record| {
                (record.name, record.counters.name_version) = (new_name.clone(), name_version);
            });
            if let Some(request) = request {
                transaction.push_level_3_change(Change::PutNamingRequest(request, id));
            }
            Ok(id)
        });
        rename.await
    }
}

/// Returns the selected database, and whether it has yet to be renamed. One that has `new_name` already
/// matches by its id alone, as in a retry.
pub(crate) fn check_rename(
    state: &CatalogState,
    selector: &DatabaseSelector,
    new_name: &DatabaseName,
    request_id: Option<u64>,
) -> Result<(Arc<DatabaseRecord>, bool), ApiError> {
    if let Some(request_id) = request_id
        && let Some(record) =
            state.find_named_database(&NamingRequest { request_id, name: new_name.clone() })?
        && selector.id.is_none_or(|id| id == record.id)
    {
        return Ok((record.clone(), false));
    }
    let holder = state.get_database_by_name(new_name);
    let record = match holder {
        Some(holder) if selector.id == Some(holder.id) => holder,
        _ => state.select_database(selector)?,
    };
    record.ensure_not_being_deleted()?;
    if holder.is_some_and(|holder| holder.id != record.id) {
        return Err(ApiError::already_exists(format!("database {new_name} exists")));
    }
    Ok((record.clone(), holder.is_none()))
}
