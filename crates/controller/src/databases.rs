//! The administrative requests on databases.

use std::sync::Arc;

use pagestore_manifest::Ownership;
use pagestore_protocol::{
    Fence, Principal, Tenant,
    control::{
        CreateOptions, DatabaseInfo, DatabaseSelector, DatabaseState, DatabaseUpdate,
        NameLockOutcome, UpdatedDatabase,
    },
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, ErrorCode, ServerId};

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, MoveReason, Operation, Transaction},
    deletions::create_not_found_error,
    leader::Leader,
    operations::{begin_delete_of_tombstone, run_move},
    placement::{Placement, check_requested_server},
    rename::check_rename,
    restores::ensure_restored,
    routes::LookupPermits,
    setting::Setting,
};

const MAX_IMPORT_KEY_BYTES: usize = 256;

impl Leader {
    pub async fn create_database(
        &self,
        name: &DatabaseName,
        options: &CreateOptions,
        fence: &Fence,
    ) -> Result<DatabaseInfo, ApiError> {
        if let Some(key) = &options.import_key
            && key.len() > MAX_IMPORT_KEY_BYTES
        {
            return Err(ApiError::invalid_argument(format!(
                "import_key has {} bytes; the limit is {MAX_IMPORT_KEY_BYTES}",
                key.len()
            )));
        }
        loop {
            let bind = self.catalog.transact(|transaction| {
                let Some(record) = transaction.get_database_by_name(name) else {
                    claim_name(transaction, name, fence)?;
                    return Ok((self.begin_create(transaction, name, options)?, true));
                };
                let id = record.id;
                if record.is_importing && record.import_key == options.import_key {
                    // The cleanup of abandoned imports takes a rewritten record for progress.
                    transaction.edit_database(id, |_| {});
                }
                Ok((id, false))
            });
            let (id, is_new) = bind.await?;
            let state = self.catalog.wait_for_operation(id, Operation::affects_name).await;
            // Without a record, the previous holder of the name has just been deleted.
            let Some(record) = state.databases.get(&id) else { continue };
            if is_new {
                return Ok(describe_database(&state, record));
            }
            let lookup = async {
                self.check_same_settings(record, options).await?;
                // The caller may use the route to an existing database, as after a lookup.
                let selector = DatabaseSelector { name: Some(name.clone()), id: Some(id) };
                self.get_database(&selector, None).await
            };
            match lookup.await {
                // The holder has been deleted or renamed meanwhile.
                Err(error) if error.code == ErrorCode::DatabaseNotFound => {}
                Ok(info) if info.state == DatabaseState::Deleting => {}
                result => return result,
            }
        }
    }

    pub fn lock_name(
        &self,
        name: DatabaseName,
        holder: (Option<Tenant>, u64),
        duration_ms: u16,
    ) -> Result<NameLockOutcome, ApiError> {
        let duration = std::time::Duration::from_millis(duration_ms.into());
        let is_granted = self.advisory_locks.lock_name(&name, holder, duration)?;
        let has_database = self.catalog.get_state().select_database(&name.into()).is_ok();
        Ok(NameLockOutcome { is_granted, has_database })
    }

    fn begin_create(
        &self,
        transaction: &mut Transaction,
        name: &DatabaseName,
        options: &CreateOptions,
    ) -> Result<DatabaseId, ApiError> {
        let server = match &options.server {
            Some(server) => check_requested_server(transaction, server).map(|()| server.clone())?,
            None => Placement { state: transaction, view: &self.fleet.get_view() }
                .place_new_database()?,
        };
        let id = DatabaseId(self.environment.generate_u128());
        transaction.push(Change::PutDatabase(Arc::new(DatabaseRecord {
            operation: Some(Operation::Create {
                retention_s: options.retention_s.or(transaction.defaults.retention_s.filter(
                    |_| !options.is_retention_unlimited && !options.ignores_default_retention,
                )),
            }),
            is_protected: options.is_protected,
            is_importing: options.import_key.is_some(),
            import_key: options.import_key.clone(),
            restored_settings: (options.import_key.as_ref())
                .and(options.restored_settings)
                .map(Box::new),
            ..DatabaseRecord::new(id, name.clone(), options.page_size.unwrap_or_default(), server)
        })));
        Ok(id)
    }

    /// Compares the settings that `options` specifies. The server is a placement, not a setting.
    async fn check_same_settings(
        &self,
        record: &DatabaseRecord,
        options: &CreateOptions,
    ) -> Result<(), ApiError> {
        let refuse = |difference: String| {
            Err(ApiError::already_exists(format!("database {} exists {difference}", record.name)))
        };
        if options.import_key != record.import_key {
            if record.is_importing {
                let source = record.import_key.as_deref().unwrap_or_default();
                return refuse(format!("as an unfinished import of {source}; resume or delete it"));
            } else if options.import_key.is_some() {
                return refuse("and was not imported from this source".into());
            }
        }
        if options.page_size.is_some_and(|page_size| page_size != record.page_size) {
            return refuse(format!("with page_size {}", record.page_size));
        }
        if options.is_protected && !record.is_protected {
            return refuse("without deletion protection".into());
        }
        if options.retention_s.is_some() || options.is_retention_unlimited {
            let manifest = self.term.read_manifest(record.id).await?;
            if manifest.owner.ownership == Ownership::Deleted {
                begin_delete_of_tombstone(&self.catalog, record.id).await?;
                return Err(DatabaseSelector::from(record.id).to_not_found_error());
            }
            match manifest.settings.retention_s {
                retention_s if retention_s == options.retention_s => {}
                Some(retention_s) => return refuse(format!("with retention_s {retention_s}")),
                None => return refuse("with unlimited retention".into()),
            }
        }
        Ok(())
    }

    /// Without `permits`, it does not wait for the recovery of a database whose server is down.
    pub async fn get_database(
        &self,
        selector: &DatabaseSelector,
        permits: Option<&LookupPermits>,
    ) -> Result<DatabaseInfo, ApiError> {
        if self.catalog.get_state().select_database(selector).is_err() {
            // `database_not_found` is final, so only a confirmed leader may answer it.
            self.resolve_database(selector).await?;
        }
        self.routes.wait_for_route(selector, permits).await
    }

    /// Unlike [`Self::get_database`], it needs no server, and finds an unfinished import by name.
    pub async fn get_catalog_entry(
        &self,
        selector: &DatabaseSelector,
    ) -> Result<DatabaseInfo, ApiError> {
        let describe = |state: &CatalogState| {
            let record = state.select_any_database(selector);
            let record = record.map_err(|_| create_not_found_error(state, selector))?;
            Ok(describe_database(state, record))
        };
        match describe(&self.catalog.get_state()) {
            // `database_not_found` is final, so only a confirmed leader may answer it.
            Err(_) => self.catalog.transact(|state| describe(state)).await,
            result => result,
        }
    }

    /// Returns the id with a confirmation that no other controller has rebound the name.
    pub async fn resolve_database(
        &self,
        selector: &DatabaseSelector,
    ) -> Result<DatabaseId, ApiError> {
        self.catalog.transact(|state| Ok(state.select_database(selector)?.id)).await
    }

    /// Returns the id of the selected database if `principal` may look it up.
    pub async fn authorize_lookup(
        &self,
        principal: Principal,
        selector: &DatabaseSelector,
    ) -> Result<DatabaseId, ApiError> {
        let state = self.catalog.get_state();
        if let Principal::Database(grant) = principal
            && let Some(record) = state.databases.get(&grant.database_id)
        {
            principal.check_revocation(|| record.counters.token_generation)?;
        }
        let id = match (state.select_database(selector), principal) {
            (Ok(record), _) => record.id,
            // The same refusal as for another tenant's name, so that it reveals no name.
            (Err(_), Principal::Database(grant)) if selector.id.is_none() => {
                return Err(grant.create_lookup_denial());
            }
            (Err(_), _) => self.resolve_database(selector).await?,
        };
        principal.authorize_lookup(id).map(|()| id)
    }

    pub async fn move_database(
        &self,
        selector: &DatabaseSelector,
        server: &ServerId,
        fence: &Fence,
    ) -> Result<DatabaseInfo, ApiError> {
        let id = self.resolve_database(selector).await?;
        let outcome = run_move(&self.catalog, id, MoveReason::Request, |state, _| {
            check_requested_server(state, server)?;
            fence.record_change(Setting::Placement(id)).map(|()| Some(server.clone()))
        });
        let state = self.reconciler.wait_unless_damaged(id, outcome).await??;
        let record = state.select_database(&id.into())?;
        if record.server != *server {
            return Err(ApiError::unavailable(format!(
                "server {server} stopped accepting databases during the move; {} is on server {}",
                record.name, record.server
            )));
        }
        Ok(describe_database(&state, record))
    }

    pub async fn update_database(
        &self,
        selector: &DatabaseSelector,
        update: &DatabaseUpdate,
        fence: &Fence,
    ) -> Result<UpdatedDatabase, ApiError> {
        match &update.name {
            Some(new_name) if !update.is_dry_run => {
                return self.rename_database(selector, new_name, update, fence).await;
            }
            None if update.owner_settings.is_some() => {
                return Err(ApiError::invalid_argument("owner_settings needs name"));
            }
            _ => {}
        }
        if update.if_restored {
            ensure_restored(&self.term, selector).await?;
        }
        let info = self.catalog.transact(|transaction| {
            if let Some(new_name) = &update.name {
                check_rename(
                    transaction,
                    selector,
                    new_name,
                    self.environment.get_cluster_time().earliest,
                )?;
            }
            let record = transaction.select_database(selector)?;
            record.ensure_not_being_deleted()?;
            let id = record.id;
            if !update.is_dry_run {
                record_flag_changes(id, update, fence)?;
                update_flags(transaction, id, update, fence);
            }
            Ok(describe_database(transaction, &transaction.databases[&id]))
        });
        Ok(UpdatedDatabase { info: info.await?, status: None })
    }
}

/// Is called by a transaction that is about to bind the free `name` to a new database.
pub(crate) fn claim_name(
    state: &CatalogState,
    name: &DatabaseName,
    fence: &Fence,
) -> Result<(), ApiError> {
    state.ensure_no_reservation(|_, reserved_name| reserved_name == name)?;
    fence.record_change(Setting::Binding(name))
}

/// Fails if a later call has changed a flag that `update` sets.
pub(crate) fn record_flag_changes(
    id: DatabaseId,
    update: &DatabaseUpdate,
    fence: &Fence,
) -> Result<(), ApiError> {
    update.is_protected.map_or(Ok(()), |_| fence.record_change(Setting::Protection(id)))?;
    update.is_pinned.map_or(Ok(()), |_| fence.record_change(Setting::Pin(id)))
}

/// A flag that a later call has changed since [`record_flag_changes`] keeps that call's value.
pub(crate) fn update_flags(
    transaction: &mut Transaction,
    id: DatabaseId,
    update: &DatabaseUpdate,
    fence: &Fence,
) {
    transaction.edit_database(id, |record| {
        // A concurrent import or restore may have published it long ago.
        if (update.publish || update.if_importing) && !record.is_importing {
            return;
        }
        let is_protected =
            update.is_protected.filter(|_| fence.try_record_change(Setting::Protection(id)));
        let is_pinned = update.is_pinned.filter(|_| fence.try_record_change(Setting::Pin(id)));
        record.is_protected = is_protected.unwrap_or(record.is_protected);
        record.is_pinned = is_pinned.unwrap_or(record.is_pinned);
        record.is_importing &= !update.publish;
    });
}

pub(crate) fn describe_database(state: &CatalogState, record: &DatabaseRecord) -> DatabaseInfo {
    DatabaseInfo {
        id: record.id,
        name: record.name.clone(),
        state: match record.operation {
            _ if record.is_being_deleted() => DatabaseState::Deleting,
            _ if record.is_importing => DatabaseState::Importing,
            Some(Operation::Move { .. }) => DatabaseState::Moving,
            _ => DatabaseState::Active,
        },
        server: state.get_route(record),
        page_size: record.page_size,
        is_protected: record.is_protected,
        is_pinned: record.is_pinned,
        token_generation: record.counters.token_generation,
        name_version: record.counters.name_version,
    }
}
