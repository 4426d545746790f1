//! Renames a database, together with the other changes of the same update.
//!
//! A client opens a name that it has seen before without the controller, if the owner still reports the
//! `name_version` of that lookup. So the owner's version rises before the catalog unbinds the name.
//!
//! The name and the flags change last, in one transaction. So a retry of a failed attempt finds the
//! previous name, and a renamed database has every change.

use std::sync::Arc;

use pagestore_protocol::{
    Fence, Request,
    control::{
        DatabaseSelector, DatabaseUpdate, OwnerSettingsUpdate, ServerRequest, UpdatedDatabase,
    },
};
use pagestore_types::{ApiError, DatabaseName, DatabaseStatus, ErrorCode, LimitsUpdate, Timestamp};
use serde::de::IgnoredAny;

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, NamingRequest},
    databases::{describe_database, record_flag_changes, update_flags},
    leader::Leader,
    setting::Setting,
};

impl Leader {
    pub async fn rename_database(
        &self,
        selector: &DatabaseSelector,
        new_name: &DatabaseName,
        update: &DatabaseUpdate,
        fence: &Fence,
    ) -> Result<UpdatedDatabase, ApiError> {
        let request = update
            .request_id
            .map(|request_id| NamingRequest { request_id, name: new_name.clone() });
        let settings = update.owner_settings.unwrap_or_default();
        settings.limits.validate_values()?;
        let (renames, has_reservation) = (&self.routes.renames, settings != Default::default());
        // A refusal would leave the order of the attempts that reserve `new_name` to the callers'
        // backoff, in which one can starve.
        let _name_guard = match has_reservation {
            true => Some(self.name_locks.lock_key(new_name.clone()).await),
            false => None,
        };
        // It precedes the first change, and from there on no other call can make the attempt fail.
        let record_changes = |id| {
            fence.record_change(Setting::Binding(new_name))?;
            fence.record_change(Setting::Name(id))?;
            record_flag_changes(id, update, fence)
        };
        let plan = self.catalog.transact(|state| {
            if let Some(request) = &request
                && let Some(record) = state.find_named_database(request)?
                && selector.id.is_none_or(|id| id == record.id)
            {
                record.ensure_not_being_deleted()?;
                return Ok((record.clone(), None));
            }
            let record = check_rename(
                state,
                selector,
                new_name,
                self.environment.get_cluster_time().earliest,
            )?;
            state.ensure_no_reservation(|id, name| match (id == record.id, name == new_name) {
                // A retry resumes the update.
                (true, true) => !has_reservation || renames.is_reservation_in_use(id),
                (is_same_database, is_same_name) => is_same_database || is_same_name,
            })?;
            if has_reservation {
                record_changes(record.id)?;
                state.push(Change::SetReservedName(record.id, Some(new_name.clone())));
            }
            let guard = renames.begin_attempt(record.id, has_reservation);
            Ok((record, Some(guard)))
        });
        let (record, guard) = plan.await?;
        let Some(mut guard) = guard else {
            // An earlier attempt has made every change.
            let status =
                self.update_owner(&record, None, update.owner_settings.map(|_| Default::default()));
            let info = describe_database(&self.catalog.get_state(), &record);
            return Ok(UpdatedDatabase { info, status: status.await? });
        };
        let id = record.id;
        let name_version = (record.name != *new_name).then_some(record.counters.name_version + 1);
        guard.pending_name_version = name_version;
        let status = self.update_owner(&record, name_version, update.owner_settings).await;
        if has_reservation && status.as_ref().is_err_and(|error| !error.is_retryable()) {
            let release = self.catalog.transact(|transaction| {
                guard.end_reservation(transaction);
                Ok(())
            });
            release.await?;
        }
        let status = status?;
        self.term.reach_failpoint("rename.before_catalog", id).await?;

        let rename = self.catalog.transact(|transaction| {
            let check = check_rename(
                transaction,
                &id.into(),
                new_name,
                self.environment.get_cluster_time().earliest,
            );
            if let (Err(_), Some(name_version)) = (&check, name_version) {
                // Clients trust a cached name only if its lookup had the owner's version.
                transaction.raise_name_version(id, name_version);
            }
            let current = check?;
            if current.id != id || current.counters.name_version != record.counters.name_version {
                return Err(ApiError::unavailable(format!(
                    "another request has renamed database id {id}"
                )));
            }
            if !has_reservation {
                transaction
                    .ensure_no_reservation(|other_id, name| other_id == id || name == new_name)?;
                record_changes(id)?;
            }
            fence.try_record_change(Setting::Binding(&current.name));
            update_flags(transaction, id, update, fence);
            if let Some(name_version) = name_version {
                transaction.edit_database(id, |record| {
                    (record.name, record.counters.name_version) = (new_name.clone(), name_version);
                });
            }
            if let Some(request) = request {
                transaction.push(Change::PutNamingRequest(request, id));
            }
            guard.pending_name_version = None;
            guard.end_reservation(transaction);
            Ok(describe_database(transaction, &transaction.databases[&id]))
        });
        Ok(UpdatedDatabase { info: rename.await?, status })
    }

    /// Returns the owner's status afterwards if there are `settings`.
    async fn update_owner(
        &self,
        record: &DatabaseRecord,
        name_version: Option<u64>,
        settings: Option<OwnerSettingsUpdate>,
    ) -> Result<Option<DatabaseStatus>, ApiError> {
        if name_version.is_none() && settings.is_none() {
            return Ok(None);
        }
        let OwnerSettingsUpdate { retention_s, retention_condition: condition, limits } =
            settings.unwrap_or_default();
        let requests = [
            name_version.map(|name_version| ServerRequest::RaiseNameVersion { name_version }),
            // Its condition can refuse the update, so it precedes the other visible changes.
            retention_s
                .map(|retention_s| ServerRequest::create_retention_change(retention_s, condition)),
            (limits != LimitsUpdate::default())
                .then_some(ServerRequest::UpdateLimits { update: limits }),
        ];
        let database_id = record.id;
        self.routes.wait_for_route(&database_id.into(), None).await?;
        let state = self.term.catalog.get_state();
        let owner = state.get_live_owner(state.select_database(&database_id.into())?)?.clone();
        drop(state);
        self.term.reach_failpoint("rename.before_owner", database_id).await?;
        let calls = async {
            for request in requests.into_iter().flatten() {
                self.fleet.call_server::<IgnoredAny>(&owner, database_id, request).await?;
            }
            match settings {
                Some(_) => {
                    let request = Request::GetStatus { database_id };
                    self.fleet.send_request(&owner, database_id, request).await?.decode_json()
                }
                None => Ok(None),
            }
        };
        calls.await.inspect_err(|error: &ApiError| {
            if error.code != ErrorCode::InvalidArgument {
                self.fleet.record_blocked_request(&owner);
            }
        })
    }
}

/// Returns the selected database. One that has `new_name` already matches by its id alone, as in a retry.
pub(crate) fn check_rename(
    state: &CatalogState,
    selector: &DatabaseSelector,
    new_name: &DatabaseName,
    now: Timestamp,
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
    state.ensure_same_prefix_tokens(&record.name, new_name, now)?;
    Ok(record.clone())
}
