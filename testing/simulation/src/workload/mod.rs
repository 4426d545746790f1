//! The clients: writers, a reader and an operator per database, each with its own connections.

mod backups;
mod branching;
mod followers;
mod holds;
mod lease;
mod limits;
mod operator;
mod prefix_tokens;
mod reader;
mod tokens;
mod writer;

use std::{
    cell::{Cell, RefCell, RefMut},
    fmt,
    rc::Rc,
    time::Duration,
};

use pagestore_client::{Client, ClientConfig, Database};
use pagestore_platform::Environment;
use pagestore_protocol::control::{CreateOptions, DatabaseInfo, DeletionMode};
use pagestore_types::{ApiError, DatabaseName, ErrorCode};
use tokio::task::JoinSet;

pub(crate) use self::{
    backups::BackupWorkload,
    operator::{Operation, erase_history},
    reader::verify_history,
    writer::commit_once,
};
use crate::{
    cluster::{ADMIN_TOKEN, list_controller_addresses},
    context::Context,
    damage::{accept_damage_report, run_until_damage_report},
    erasure::Marker,
    faults::Fault,
    model::{DatabaseModel, Existence, Knowledge},
    report::{Violation, ensure},
};

/// Clients run on two hosts, so that a partition can give them different views of the cluster.
pub(crate) const CLIENT_HOSTS: [&str; 2] = ["client-0", "client-1"];

/// A database that has been created, and what its clients know about it.
pub(crate) struct TrackedDatabase {
    pub context: Rc<Context>,
    pub info: DatabaseInfo,
    model: RefCell<DatabaseModel>,
    pub deletion_mode: DeletionMode,
    is_undelete_requested: Cell<bool>,
    /// Those of every commit that a writer has generated, whatever its outcome.
    markers: RefCell<Vec<Marker>>,
    /// Held shared while a writer opens an epoch, and exclusively during a rewind.
    epoch_lock: tokio::sync::RwLock<()>,
}

impl TrackedDatabase {
    pub fn get_model(&self) -> RefMut<'_, DatabaseModel> {
        self.model.borrow_mut()
    }

    pub fn get_knowledge(&self) -> Knowledge {
        self.get_model().knowledge
    }

    /// Opens the database through a new client, whose route may be out of date.
    pub fn open_handle(&self) -> Database {
        create_client(&self.context).open_database_from_info(self.info.clone())
    }

    /// Opens the database through a client with the current prefix token, if the run has one.
    fn open_tenant_handle(&self) -> Database {
        let Context { random, tenant_clients, .. } = &*self.context;
        let client = random.choose_element(&tenant_clients.borrow()).cloned();
        client
            .map_or_else(|| self.open_handle(), |it| it.open_database_from_info(self.info.clone()))
    }

    /// Returns whether its deletion has returned, and no grace period outlasts the run.
    pub fn is_purge_due(&self) -> bool {
        self.get_knowledge().existence == Existence::Deleted
            && (self.deletion_mode == DeletionMode::Purge
                || self.context.scenario.has_short_grace_period())
    }

    /// Returns the markers so far, each with `description` and the name of this database.
    pub fn list_markers(&self, description: &str) -> Vec<(Marker, String)> {
        let origin = format!("{description} data of {self}");
        self.markers.borrow().iter().map(|&marker| (marker, origin.clone())).collect()
    }

    fn record_event(&self, kind: &'static str, details: fmt::Arguments<'_>) {
        self.context.recorder.record_event(kind, format_args!("{self} {details}"));
    }

    fn accept_damage_report(&self, error: &ApiError) -> bool {
        (error.code == ErrorCode::DataCorrupt || error.is_retryable())
            && accept_damage_report(&self.context, Some(self.info.id), &error.message)
    }

    /// Checks an error that has no explanation particular to `request`.
    fn check_error(&self, request: &str, error: &ApiError) -> Result<(), Violation> {
        self.record_event("request refused", format_args!("{request}: {error}"));
        if self.accept_damage_report(error) {
            return Ok(());
        }
        self.get_model().check_error(error).map_err(|violation| format!("{request}: {violation}"))
    }
}

impl fmt::Display for TrackedDatabase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.info.name, self.info.id)
    }
}

pub(crate) struct Workload {
    context: Rc<Context>,
    databases: RefCell<Vec<Rc<TrackedDatabase>>>,
}

impl Workload {
    pub fn new(context: Rc<Context>) -> Rc<Self> {
        Rc::new(Self { context, databases: RefCell::default() })
    }

    /// Returns every database that has been created, the deleted ones included.
    pub fn list_databases(&self) -> Vec<Rc<TrackedDatabase>> {
        self.databases.borrow().clone()
    }

    /// Starts the clients. Dropping the result stops them, whatever requests they have in flight.
    pub fn start_clients(self: &Rc<Self>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for index in 0..self.context.scenario.database_count {
            let name: DatabaseName =
                format!("database-{index}").parse().expect("the name is valid");
            let workload = self.clone();
            tasks.spawn_local(async move {
                let result = workload.use_name(&name).await;
                workload.context.recorder.check_result(name, result);
            });
        }
        if self.context.scenario.has_prefix_tokens {
            let workload = self.clone();
            tasks.spawn_local(async move {
                let result = prefix_tokens::run_prefix_token_operator(&workload).await;
                workload.context.recorder.check_result("prefix tokens", result);
            });
        }
        let scenario = &self.context.scenario;
        if scenario.has_backups
            || scenario.has_prefix_tokens
            || scenario.faults.contains(&Fault::LongPartition)
        {
            let workload = self.clone();
            tasks.spawn_local(async move {
                let result = tokens::run_token_operator(&workload).await;
                workload.context.recorder.check_result("tokens", result);
            });
        }
        tasks
    }

    /// Creates the database `name`, and again whenever its operator has deleted it.
    async fn use_name(&self, name: &DatabaseName) -> Result<(), Violation> {
        let (client, mut tasks) = (create_client(&self.context), JoinSet::new());
        loop {
            let database = self.create_database(&client, name).await?;
            if let Some(max_size_bytes) = self.context.scenario.max_size_bytes {
                limits::set_size_limit(&database, max_size_bytes).await?;
                spawn_client(&mut tasks, &database, limits::run_limit_operator);
            }
            for _ in 0..self.context.scenario.writer_count {
                spawn_client(&mut tasks, &database, writer::run_writer);
            }
            spawn_client(&mut tasks, &database, reader::run_reader);
            spawn_client(&mut tasks, &database, followers::run_replica_reader);
            spawn_client(&mut tasks, &database, holds::run_version_holder);
            spawn_client(&mut tasks, &database, holds::run_reservation_holder);
            spawn_client(&mut tasks, &database, operator::run_background_operator);
            operator::run_operator(&database, &client).await?;
        }
    }

    async fn create_database(
        &self,
        client: &Client,
        name: &DatabaseName,
    ) -> Result<Rc<TrackedDatabase>, Violation> {
        let page_size = self.context.scenario.page_size;
        let options = CreateOptions { page_size: Some(page_size), ..CreateOptions::default() };
        let Context { scenario, random, .. } = &*self.context;
        let derived = match scenario.has_branches {
            true => {
                branching::derive_database(&self.context, client, self.list_databases()).await?
            }
            false => None,
        };
        let (info, model) = match derived {
            Some(derived) => derived,
            None => loop {
                match client.create_database(name.clone(), options.clone()).await {
                    Ok(info) => break (info, DatabaseModel::new(page_size.as_usize())),
                    Err(error) => ensure!(error.is_retryable(), "P4: create failed: {error}"),
                }
            },
        };
        let mut databases = self.databases.borrow_mut();
        let is_new = databases.iter().all(|database| database.info.id != info.id);
        ensure!(is_new, "I9: create returned the deleted database {}", info.id);
        let is_recoverable = scenario.has_branches && random.generate_bool(0.6);
        let database = Rc::new(TrackedDatabase {
            context: self.context.clone(),
            info,
            model: RefCell::new(model),
            deletion_mode: if is_recoverable {
                DeletionMode::Recoverable
            } else {
                DeletionMode::Purge
            },
            is_undelete_requested: Cell::new(false),
            markers: RefCell::default(),
            epoch_lock: Default::default(),
        });
        database.record_event("database created", format_args!("on {}", database.info.server.id));
        databases.push(database.clone());
        Ok(database)
    }

    /// Deletes the databases whose deletion was interrupted, or all of them.
    pub async fn delete_databases(&self, includes_live: bool) -> Result<(), Violation> {
        let client = create_client(&self.context);
        for database in self.list_databases() {
            let existence = database.get_knowledge().existence;
            if existence == Existence::DeletionRequested
                || (existence == Existence::Live && includes_live)
            {
                let deletion = operator::delete_database(&database, &client);
                run_until_damage_report(&self.context, Some(database.info.id), deletion).await?;
            }
        }
        Ok(())
    }
}

fn spawn_client(
    tasks: &mut JoinSet<()>,
    database: &Rc<TrackedDatabase>,
    run_client: impl AsyncFnOnce(&TrackedDatabase) -> Result<(), Violation> + 'static,
) {
    let database = database.clone();
    tasks.spawn_local(async move {
        let result = run_client(&database).await;
        database.context.recorder.check_result(&database, result);
    });
}

pub(crate) fn create_client(context: &Context) -> Client {
    create_client_with_timeout(context, context.scenario.request_timeout)
}

fn create_client_with_timeout(context: &Context, request_timeout: Duration) -> Client {
    let host = context.random.choose_one(&CLIENT_HOSTS);
    let config = ClientConfig {
        request_timeout,
        operation_timeout: request_timeout,
        environment: Environment::simulated(&context.network, host),
        ..ClientConfig::new(&list_controller_addresses(context).join(","), ADMIN_TOKEN)
    };
    Client::new(config).expect("the controller addresses are valid")
}
