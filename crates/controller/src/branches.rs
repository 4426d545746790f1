//! The requests that create a database from another one: branch and undelete.

use pagestore_protocol::{
    Fence,
    control::{DatabaseInfo, DatabaseSelector},
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, PageSize, ServerId, VersionQuery};

use crate::{
    catalog::{CatalogState, Change, DatabaseRecord, NamingRequest, Operation},
    databases::{claim_name, describe_database},
    leader::Leader,
    placement::Placement,
};

struct CreationPlan {
    operation: Operation,
    page_size: PageSize,
    preferred_server: Option<ServerId>,
}

impl Leader {
    pub async fn create_branch(
        &self,
        parent: &DatabaseSelector,
        name: &DatabaseName,
        version: Option<VersionQuery>,
        request_id: u64,
        fence: &Fence,
    ) -> Result<DatabaseInfo, ApiError> {
        self.create_database_once(name, request_id, fence, |state| {
            let parent = state.select_database(parent)?;
            if parent.is_importing {
                let message = format!("database {} is an unfinished import", parent.name);
                return Err(ApiError::database_not_found(message));
            }
            if state.get_live_owner(parent).is_err() {
                self.reconciler.request_recovery(parent.id);
            }
            Ok(CreationPlan {
                operation: Operation::Branch { parent_id: parent.id, version },
                page_size: parent.page_size,
                // The branch then shares its parent's cached blocks.
                preferred_server: Some(parent.server.clone()),
            })
        })
        .await
    }

    pub async fn undelete_database(
        &self,
        (name, id): (DatabaseName, Option<DatabaseId>),
        new_name: Option<DatabaseName>,
        request_id: u64,
        fence: &Fence,
    ) -> Result<DatabaseInfo, ApiError> {
        let selector = DatabaseSelector { name: Some(name.clone()), id };
        self.create_database_once(new_name.as_ref().unwrap_or(&name), request_id, fence, |state| {
            let record = state.deleted.select_record(&selector).ok_or_else(|| {
                let id = id.map(|id| format!(" and id {id}")).unwrap_or_default();
                ApiError::database_not_found(format!(
                    "no deleted database with name {name}{id} is in its grace period"
                ))
            })?;
            state.ensure_not_undeleting(record.id)?;
            let now = self.environment.get_cluster_time().earliest;
            state.ensure_same_prefix_tokens(&name, new_name.as_ref().unwrap_or(&name), now)?;
            let operation = Operation::Undelete { deleted_id: record.id };
            Ok(CreationPlan { operation, page_size: record.page_size, preferred_server: None })
        })
        .await
    }

    /// Binds `name` to a new database, unless an earlier attempt of the same request has.
    async fn create_database_once(
        &self,
        name: &DatabaseName,
        request_id: u64,
        fence: &Fence,
        plan_creation: impl Fn(&CatalogState) -> Result<CreationPlan, ApiError>,
    ) -> Result<DatabaseInfo, ApiError> {
        let request = NamingRequest { request_id, name: name.clone() };
        let request_key = Some(request.to_import_key());
        loop {
            let bind = self.catalog.transact(|transaction| {
                if let Some(record) = transaction.find_named_database(&request)? {
                    return Ok((record.id, true));
                } else if let Some(record) = transaction.get_database_by_name(name) {
                    return Ok((record.id, record.import_key == request_key));
                }
                let CreationPlan { operation, page_size, preferred_server } =
                    plan_creation(transaction)?;
                claim_name(transaction, name, fence)?;
                let placement = Placement { state: transaction, view: &self.fleet.get_view() };
                let server = preferred_server
                    .filter(|id| placement.is_destination(id) && !placement.exceeds_share(id));
                let server = server.map_or_else(|| placement.place_new_database(), Ok)?;
                let id = DatabaseId(self.environment.generate_u128());
                let record = DatabaseRecord {
                    operation: Some(operation),
                    import_key: request_key.clone(),
                    ..DatabaseRecord::new(id, name.clone(), page_size, server)
                };
                transaction.push(Change::PutDatabase(record.into()));
                Ok((id, true))
            });
            let (id, is_same_request) = bind.await?;
            let state = self.catalog.wait_for_operation(id, Operation::affects_name).await;
            match (state.databases.get(&id), is_same_request) {
                (Some(record), true) => return Ok(describe_database(&state, record)),
                (Some(_), false) => {
                    return Err(ApiError::already_exists(format!("database {name} exists")));
                }
                (None, true) => {
                    let failure =
                        state.creation_errors.iter().rfind(|(other_id, _)| *other_id == id);
                    let removal =
                        ApiError::unavailable(format!("database id {id} has been removed"));
                    return Err(failure.map_or(removal, |(_, error)| error.clone()));
                }
                // The previous holder of the name has just been deleted.
                (None, false) => {}
            }
        }
    }
}
