//! One version of the catalog in memory. Its maps are persistent, so a clone costs O(1).

use std::{
    ops::{Bound, RangeInclusive},
    sync::Arc,
};

use imbl::{OrdMap, OrdSet, Vector};
use pagestore_protocol::control::{DatabaseSelector, PrefixTokenInfo};
use pagestore_types::{
    ApiError, DatabaseDefaults, DatabaseId, DatabaseName, LogId, ServerAddress, ServerId,
    Timestamp, Zone, envelope::FormatLevel,
};

use super::{
    Change, DatabaseRecord, EndedLogState, MoveReason, NamingRequest, Operation, ServerRecord,
    completed_removals::{CompletedRemovals, REMOVAL_ID},
    deleted::DeletedDatabases,
    naming_requests::NamingRequests,
};

/// Covers a restart of every server of a large cluster. The header of an earlier log still shows
/// that it has ended.
const MAX_TRIMMED_LOG_COUNT: usize = 256;
/// A request whose error has been displaced is told to retry.
const MAX_CREATION_ERROR_COUNT: usize = 1024;
/// Two chunks of a snapshot.
const MAX_COMPLETED_CALL_COUNT: usize = 16_384;
const MAX_REFUSED_CALL_COUNT: usize = 16_384;
/// More than the moves with a prefetch that can run at once.
const MAX_CANCELLED_MOVE_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct CatalogState {
    pub databases: OrdMap<DatabaseId, Arc<DatabaseRecord>>,
    pub servers: OrdMap<ServerId, ServerRecord>,
    /// A new leader needs them for the servers that it never hears from.
    pub server_zones: OrdMap<ServerId, Zone>,
    /// New servers that do not have their share of the databases yet.
    pub filling_servers: OrdSet<ServerId>,
    pub deleted: DeletedDatabases,
    /// Why the most recent abandoned creations have failed. A snapshot omits them.
    pub creation_errors: Vector<(DatabaseId, ApiError)>,
    pub naming_requests: NamingRequests,
    pub prefix_tokens: OrdMap<u64, PrefixTokenInfo>,
    pub defaults: DatabaseDefaults,
    pub default_retention_version: u64,
    /// The latest calls with an idempotency key that have succeeded, oldest first.
    pub completed_calls: Vector<(u128, Option<DatabaseId>)>,
    pub completed_removals: CompletedRemovals,
    /// The latest refusals of calls with a `request_id` or an idempotency key, oldest first.
    pub refused_calls: Vector<(u128, ApiError)>,
    /// The latest moves that have ended without reaching their destination, oldest first. That server may
    /// still be prefetching.
    pub cancelled_moves: Vector<(DatabaseId, ServerId)>,
    /// Purged databases whose objects may still exist.
    pub pending_purges: OrdSet<DatabaseId>,
    /// The new ids of those that have been undeleted.
    pub undeleted_ids: OrdMap<DatabaseId, DatabaseId>,
    pub retired_logs: OrdSet<LogId>,
    /// The most recently trimmed logs, oldest first.
    pub trimmed_logs: Vector<LogId>,
    pub is_rebalance_paused: bool,
    /// The recently rebalanced databases.
    pub rebalance_times: OrdMap<DatabaseId, Timestamp>,
    /// The new names of unfinished updates.
    pub reserved_names: OrdMap<DatabaseId, DatabaseName>,
    /// The level that every node must support, and in whose formats the catalog is stored.
    pub required_level: FormatLevel,

    // The remaining fields are indexes over `databases`.
    names: OrdMap<DatabaseName, DatabaseId>,
    /// The databases that have an operation.
    pub busy_databases: OrdSet<DatabaseId>,
    /// By `server`.
    pub hosted: ServerIndex,
    /// By the destination of a move.
    pub incoming: ServerIndex,
    /// By `home_server`.
    pub displaced: ServerIndex,
}

impl CatalogState {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::PutDatabase(record) => {
                let previous = self.databases.insert(record.id, record.clone());
                self.update_indexes(record.id, previous.as_deref(), Some(&record));
                if let Some(server) = previous.as_ref().and_then(|it| it.get_prefetching_server())
                    && record.get_prefetching_server() != Some(server)
                    && record.server != *server
                {
                    let entry = (record.id, server.clone());
                    push_bounded(&mut self.cancelled_moves, entry, MAX_CANCELLED_MOVE_COUNT);
                }
            }
            Change::RemoveDatabase(id) => {
                self.remove_database(id);
                self.deleted.remove_record(id);
                self.pending_purges.insert(id);
            }
            Change::PutDeletedDatabase(record) => {
                self.remove_database(record.id);
                self.deleted.insert_record(record);
            }
            Change::AbandonCreation(id, code, message) => {
                self.remove_database(id);
                let entry = (id, ApiError::new(code, message));
                push_bounded(&mut self.creation_errors, entry, MAX_CREATION_ERROR_COUNT);
            }
            Change::PutNamingRequest(request, id) => {
                self.naming_requests.insert_request(request, id)
            }
            Change::PutPrefixToken(token) => _ = self.prefix_tokens.insert(token.id, token),
            Change::RemovePrefixToken(id) => _ = self.prefix_tokens.remove(&id),
            Change::SetDefaults(defaults) => self.defaults = defaults,
            Change::SetDefaultRetentionVersion(version) => self.default_retention_version = version,
            Change::PutCompletedCall(digest, Some(REMOVAL_ID)) => {
                self.completed_removals.insert_digest(digest)
            }
            Change::PutCompletedCall(digest, id) => {
                push_bounded(&mut self.completed_calls, (digest, id), MAX_COMPLETED_CALL_COUNT)
            }
            Change::PutRefusedCall(digest, code, message) => {
                let entry = (digest, ApiError::new(code, message));
                push_bounded(&mut self.refused_calls, entry, MAX_REFUSED_CALL_COUNT);
            }
            Change::PutUndeletedId(id, new_id) => _ = self.undeleted_ids.insert(id, new_id),
            Change::FinishPurge(id) => {
                self.pending_purges.remove(&id);
                self.undeleted_ids.remove(&id);
            }
            Change::PutServer(record) => _ = self.servers.insert(record.id.clone(), record),
            Change::RemoveServer(id) => {
                self.servers.remove(&id);
                self.filling_servers.remove(&id);
                self.server_zones.remove(&id);
            }
            Change::SetServerZone(id, Some(zone)) => _ = self.server_zones.insert(id, zone),
            Change::SetServerZone(id, None) => _ = self.server_zones.remove(&id),
            Change::SetServerFilling(id, true) => _ = self.filling_servers.insert(id),
            Change::SetServerFilling(id, false) => _ = self.filling_servers.remove(&id),
            Change::PutEndedLog(id, EndedLogState::Retired) => {
                self.trimmed_logs.retain(|other_id| *other_id != id);
                self.retired_logs.insert(id);
            }
            Change::PutEndedLog(id, EndedLogState::Trimmed) => {
                self.retired_logs.remove(&id);
                self.trimmed_logs.retain(|other_id| *other_id != id);
                push_bounded(&mut self.trimmed_logs, id, MAX_TRIMMED_LOG_COUNT);
            }
            Change::SetRebalanceTime(id, Some(time)) => _ = self.rebalance_times.insert(id, time),
            Change::SetRebalanceTime(id, None) => _ = self.rebalance_times.remove(&id),
            Change::SetReservedName(id, Some(name)) => _ = self.reserved_names.insert(id, name),
            Change::SetReservedName(id, None) => _ = self.reserved_names.remove(&id),
            Change::SetRebalancePaused(is_paused) => self.is_rebalance_paused = is_paused,
            Change::RequireFormatLevel(level) => {
                self.required_level = self.required_level.max(level)
            }
        }
    }

    fn remove_database(&mut self, id: DatabaseId) {
        let previous = self.databases.remove(&id);
        self.update_indexes(id, previous.as_deref(), None);
    }

    /// Leaves an unchanged index alone, because touching it copies nodes that versions share.
    fn update_indexes(
        &mut self,
        id: DatabaseId,
        old: Option<&DatabaseRecord>,
        new: Option<&DatabaseRecord>,
    ) {
        let records = [old, new];
        let [old_name, new_name] = records.map(|record| Some(&record?.name));
        if old_name != new_name {
            old_name.map(|name| self.names.remove(name));
            self.names.extend(new_name.map(|name| (name.clone(), id)));
        }
        if new.is_some_and(|record| record.operation.is_some()) {
            self.busy_databases.insert(id);
        } else {
            self.busy_databases.remove(&id);
        }
        self.hosted.update(id, records.map(|record| Some(&record?.server)));
        self.incoming.update(id, records.map(|record| record?.get_destination()));
        self.displaced.update(id, records.map(|record| record?.home_server.as_ref()));
    }

    /// Returns changes that turn an empty catalog into this one.
    pub fn iter_snapshot(&self) -> impl Iterator<Item = Change> {
        let put_log = |state| move |&id| Change::PutEndedLog(id, state);
        let defaults = Some(self.defaults).filter(|defaults| *defaults != Default::default());
        let retention_version = Some(self.default_retention_version).filter(|&it| it > 0);
        let (requests, zones) = (self.naming_requests.iter_requests(), self.server_zones.iter());
        let reservations = (self.reserved_names.iter())
            .map(|(&id, name)| Change::SetReservedName(id, Some(name.clone())));
        // A move that is replaced by the current record counts as cancelled again.
        let cancelled_moves = self.cancelled_moves.iter().filter_map(|(id, destination)| {
            let (record, destination) = (self.databases.get(id)?, destination.clone());
            let operation = Some(Operation::Move { destination, reason: MoveReason::Request });
            let moving = Arc::new(DatabaseRecord { operation, ..DatabaseRecord::clone(record) });
            Some([moving, record.clone()].map(Change::PutDatabase))
        });
        std::iter::once(Change::SetRebalancePaused(self.is_rebalance_paused))
            .chain([Change::RequireFormatLevel(self.required_level)])
            .chain(self.servers.values().cloned().map(Change::PutServer))
            .chain(self.filling_servers.iter().map(|id| Change::SetServerFilling(id.clone(), true)))
            .chain(self.retired_logs.iter().map(put_log(EndedLogState::Retired)))
            .chain(self.trimmed_logs.iter().map(put_log(EndedLogState::Trimmed)))
            .chain(self.pending_purges.iter().copied().map(Change::RemoveDatabase))
            .chain(defaults.map(Change::SetDefaults))
            .chain(requests.map(|(request, id)| Change::PutNamingRequest(request, id)))
            .chain(
                self.undeleted_ids.iter().map(|(&id, &new_id)| Change::PutUndeletedId(id, new_id)),
            )
            .chain(zones.map(|(id, zone)| Change::SetServerZone(id.clone(), Some(zone.clone()))))
            .chain(
                self.rebalance_times
                    .iter()
                    .map(|(&id, &time)| Change::SetRebalanceTime(id, Some(time))),
            )
            // Release 0.4.0 has one list for both, and keeps the later ones.
            .chain(self.completed_removals.iter_snapshot())
            .chain(
                self.completed_calls
                    .iter()
                    .map(|&(digest, id)| Change::PutCompletedCall(digest, id)),
            )
            .chain(self.refused_calls.iter().map(|(digest, error)| {
                Change::PutRefusedCall(*digest, error.code, error.message.clone())
            }))
            .chain(retention_version.map(Change::SetDefaultRetentionVersion))
            .chain(reservations)
            .chain(self.prefix_tokens.values().cloned().map(Change::PutPrefixToken))
            .chain(cancelled_moves.flatten())
            .chain(self.deleted.iter_records_after(None).cloned().map(Change::PutDeletedDatabase))
            .chain(self.databases.values().cloned().map(Change::PutDatabase))
    }

    /// Returns the database that holds `name`, even one that clients cannot see.
    pub fn get_database_by_name(&self, name: &DatabaseName) -> Option<&Arc<DatabaseRecord>> {
        self.databases.get(self.names.get(name)?)
    }

    /// Returns the database that a client means. An importing one is found only with its id.
    pub fn select_database(
        &self,
        selector: &DatabaseSelector,
    ) -> Result<&Arc<DatabaseRecord>, ApiError> {
        match (&selector.name, selector.id) {
            (name, Some(id)) => self
                .databases
                .get(&id)
                .filter(|record| name.as_ref().is_none_or(|name| *name == record.name)),
            (Some(name), None) => {
                self.get_database_by_name(name).filter(|record| !record.is_importing)
            }
            (None, None) => None,
        }
        .filter(|record| record.is_created())
        .ok_or_else(|| selector.to_not_found_error())
    }

    /// Like [`Self::select_database`], but a name alone also selects an importing database.
    pub fn select_any_database(
        &self,
        selector: &DatabaseSelector,
    ) -> Result<&Arc<DatabaseRecord>, ApiError> {
        let id = selector.id.or_else(|| self.names.get(selector.name.as_ref()?).copied());
        let result = self.select_database(&DatabaseSelector { id, ..selector.clone() });
        result.map_err(|_| selector.to_not_found_error())
    }

    /// Returns the database to which an earlier attempt of `request` has bound its name, if any.
    pub fn find_named_database(
        &self,
        request: &NamingRequest,
    ) -> Result<Option<&Arc<DatabaseRecord>>, ApiError> {
        let Some(id) = self.naming_requests.get_database_id(request) else { return Ok(None) };
        self.databases.get(&id).map(Some).ok_or_else(|| {
            ApiError::database_not_found(format!(
                "request_id {} has bound name {} to database id {id}, which has been deleted since",
                request.request_id, request.name
            ))
        })
    }

    /// Returns the databases whose names are above `cursor`, in name order.
    pub fn iter_databases_after(
        &self,
        cursor: Option<DatabaseName>,
    ) -> impl Iterator<Item = &Arc<DatabaseRecord>> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        self.names.range((start, Bound::Unbounded)).map(|(_, id)| &self.databases[id])
    }

    /// Yields the deleted databases whose undelete is in progress.
    pub fn iter_undeleting_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.busy_databases.iter().filter_map(|id| match self.databases[id].operation {
            Some(Operation::Undelete { deleted_id }) => Some(deleted_id),
            _ => None,
        })
    }

    pub fn ensure_not_undeleting(&self, id: DatabaseId) -> Result<(), ApiError> {
        match self.iter_undeleting_ids().any(|undeleting_id| undeleting_id == id) {
            true => Err(ApiError::unavailable(format!("database id {id} is being undeleted"))),
            false => Ok(()),
        }
    }

    /// Fails if an unfinished update has reserved a name, and `is_conflict` accepts its database and that name.
    pub fn ensure_no_reservation(
        &self,
        is_conflict: impl Fn(DatabaseId, &DatabaseName) -> bool,
    ) -> Result<(), ApiError> {
        match self.reserved_names.iter().find(|(id, name)| is_conflict(**id, name)) {
            Some((id, name)) => Err(ApiError::unavailable(format!(
                "an update of database id {id} with name {name} is in progress"
            ))),
            None => Ok(()),
        }
    }

    /// Fails if an unexpired prefix token covers only one of the two names. `now` must not be ahead.
    pub fn ensure_same_prefix_tokens(
        &self,
        name: &DatabaseName,
        new_name: &DatabaseName,
        now: Timestamp,
    ) -> Result<(), ApiError> {
        let mut tokens = self.prefix_tokens.values().filter(|token| token.expires_at > now);
        match tokens.find(|token| token.covers_name(name) != token.covers_name(new_name)) {
            Some(PrefixTokenInfo { id, prefix, .. }) => Err(ApiError::permission_denied(format!(
                "renaming {name} to {new_name} would change the access of token {id} for prefix \
                 {prefix}; create a branch with the new name instead"
            ))),
            None => Ok(()),
        }
    }

    pub fn get_server(&self, id: &ServerId) -> Result<&ServerRecord, ApiError> {
        let to_error = || ApiError::invalid_argument(format!("server {id} is not registered"));
        self.servers.get(id).ok_or_else(to_error)
    }

    pub fn is_schedulable(&self, id: &ServerId) -> bool {
        self.servers.get(id).is_some_and(ServerRecord::is_schedulable)
    }

    /// Returns the server unless it is down or has been removed.
    pub fn get_live_server(&self, id: &ServerId) -> Option<&ServerRecord> {
        self.servers.get(id).filter(|server| !server.is_down())
    }

    /// Returns the server of the route, unless it is down.
    pub fn get_live_owner(&self, record: &DatabaseRecord) -> Result<&ServerRecord, ApiError> {
        let to_error =
            || ApiError::unavailable(format!("database id {} is being recovered", record.id));
        self.get_live_server(&record.server).ok_or_else(to_error)
    }

    /// Returns the server if the process that writes `log_id` has not been declared down.
    pub fn get_live_process(&self, id: &ServerId, log_id: LogId) -> Option<&ServerRecord> {
        self.get_live_server(id).filter(|server| server.log_id == log_id)
    }

    /// Returns the route of a database. Its address is empty if release 0.2.0 has stored a route to a
    /// removed server.
    pub fn get_route(&self, record: &DatabaseRecord) -> ServerAddress {
        let server = self.servers.get(&record.server);
        let address = server.map(|server| server.address.clone()).unwrap_or_default();
        ServerAddress { id: record.server.clone(), address }
    }

    pub fn has_log_ended(&self, log_id: LogId) -> bool {
        self.retired_logs.contains(&log_id) || self.trimmed_logs.contains(&log_id)
    }

    /// Returns the number of databases that are on `server` or moving to it.
    pub fn count_assigned(&self, server: &ServerId) -> usize {
        self.hosted.count(server) + self.incoming.count(server)
    }
}

/// Appends `entry`, and removes the oldest one beyond `max_count`.
fn push_bounded<T: Clone>(entries: &mut Vector<T>, entry: T, max_count: usize) {
    entries.push_back(entry);
    if entries.len() > max_count {
        entries.pop_front();
    }
}

/// Sets of databases by server.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ServerIndex(OrdMap<ServerId, OrdSet<DatabaseId>>);

impl ServerIndex {
    pub fn count(&self, server: &ServerId) -> usize {
        self.0.get(server).map_or(0, OrdSet::len)
    }

    /// Yields the ids in ascending order.
    pub fn iter(&self, server: &ServerId) -> impl Iterator<Item = DatabaseId> {
        self.0.get(server).into_iter().flatten().copied()
    }

    pub fn iter_range(
        &self,
        server: &ServerId,
        range: RangeInclusive<DatabaseId>,
    ) -> impl Iterator<Item = DatabaseId> {
        self.0.get(server).map(|ids| ids.range(range)).into_iter().flatten().copied()
    }

    pub fn list(&self, server: &ServerId) -> Vec<DatabaseId> {
        self.iter(server).collect()
    }

    fn update(&mut self, id: DatabaseId, [old_server, new_server]: [Option<&ServerId>; 2]) {
        if old_server == new_server {
            return;
        }
        if let Some(server) = new_server {
            self.0.entry(server.clone()).or_default().insert(id);
        }
        if let Some(server) = old_server
            && let Some(ids) = self.0.get_mut(server)
        {
            ids.remove(&id);
            if ids.is_empty() {
                self.0.remove(server);
            }
        }
    }
}
