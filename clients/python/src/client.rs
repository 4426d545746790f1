//! Calls to the controller.

use std::{path::PathBuf, sync::Arc, time::Duration};

use pagestore_client::{self as api, Access, ApiError, DatabaseSelector, PageSize};
use pyo3::prelude::*;
use serde::Serialize;

use crate::{
    database::Database,
    error::{Result, decode_json, encode_json},
    executor::{Executor, ProcessOwned},
};

/// A database's name, and the id to which it must be bound.
type Selector = (String, Option<String>);

/// An LSN, or a time in microseconds if the flag is set.
pub type Version = (u64, bool);

/// Two Rust clients: one for reads on the calling thread, and one for everything else.
#[pyclass(frozen, module = "pagestore._native")]
pub struct Client {
    pub client: ProcessOwned<api::Client>,
    pub executor: Arc<Executor>,
    pub read_client: ProcessOwned<api::Client>,
    pub read_executor: Arc<Executor>,
    pub request_timeout: Duration,
}

#[pymethods]
impl Client {
    #[new]
    fn connect(
        python: Python<'_>,
        url: &str,
        token: String,
        ca_file: Option<PathBuf>,
        timeout_s: f64,
    ) -> Result<Self> {
        let request_timeout = parse_duration("timeout_s", timeout_s)?;
        let config = api::ClientConfig { request_timeout, ..api::ClientConfig::new(url, token) };
        let config = config.with_optional_ca_file(ca_file)?;
        let executor = Executor::get_background().map_err(PyErr::from)?;
        Ok(Self {
            client: executor.run_future(python, api::Client::connect(config.clone()))?.into(),
            executor,
            // No timer runs between its calls, so it cannot close a connection later.
            read_client: api::Client::new(api::ClientConfig {
                controller_idle_timeout: Duration::ZERO,
                ..config
            })?
            .into(),
            read_executor: Executor::create_inline().map_err(PyErr::from)?,
            request_timeout,
        })
    }

    fn set_token(&self, token: &str) -> PyResult<()> {
        self.executor.get_runtime()?;
        self.client.set_token(token.into());
        self.read_client.set_token(token.into());
        Ok(())
    }

    fn open_database(&self, python: Python<'_>, database: Selector) -> Result<Database> {
        let lookup = self.client.open_database(parse_selector(database)?);
        Ok(Database::new(self, self.executor.run_future(python, lookup)?))
    }

    fn create_database(
        &self,
        python: Python<'_>,
        name: &str,
        page_size: Option<u64>,
        retention_s: Option<u64>,
        server: Option<&str>,
        is_protected: bool,
    ) -> Result<Database> {
        let options = api::CreateOptions {
            page_size: page_size.map(PageSize::try_from).transpose()?,
            retention_s,
            server: server.map(str::parse).transpose()?,
            is_protected,
            ..api::CreateOptions::default()
        };
        let creation = self.client.create_database(name.parse()?, options);
        let info = self.executor.run_future(python, creation)?;
        Ok(Database::new(self, self.client.open_database_from_info(info)))
    }

    fn get_database(&self, python: Python<'_>, database: Selector) -> Result<String> {
        self.fetch_json(python, self.client.get_database(parse_selector(database)?))
    }

    fn list_databases(&self, python: Python<'_>) -> Result<String> {
        self.fetch_json(python, self.client.list_all_databases(false))
    }

    fn update_database(
        &self,
        python: Python<'_>,
        database: Selector,
        is_protected: Option<bool>,
        is_pinned: Option<bool>,
    ) -> Result<String> {
        let update = api::DatabaseUpdate { is_protected, is_pinned, ..Default::default() };
        self.fetch_json(python, self.client.update_database(parse_selector(database)?, update))
    }

    fn move_database(
        &self,
        python: Python<'_>,
        database: Selector,
        server: &str,
    ) -> Result<String> {
        let database = parse_selector(database)?;
        self.fetch_json(python, self.client.move_database(database, server.parse()?))
    }

    fn rename_database(
        &self,
        python: Python<'_>,
        database: Selector,
        new_name: &str,
    ) -> Result<String> {
        let database = parse_selector(database)?;
        self.fetch_json(python, self.client.rename_database(database, new_name.parse()?))
    }

    fn create_branch(
        &self,
        python: Python<'_>,
        parent: Selector,
        name: &str,
        version: Option<Version>,
    ) -> Result<Database> {
        let creation = self.client.create_branch(
            parse_selector(parent)?,
            name.parse()?,
            version.map(parse_version),
        );
        let info = self.executor.run_future(python, creation)?;
        Ok(Database::new(self, self.client.open_database_from_info(info)))
    }

    fn delete_database(
        &self,
        python: Python<'_>,
        database: Selector,
        purge: bool,
    ) -> Result<String> {
        let mode = if purge { api::DeletionMode::Purge } else { api::DeletionMode::Recoverable };
        self.fetch_json(
            python,
            self.client.delete_database_with_mode(parse_selector(database)?, mode),
        )
    }

    fn list_deleted_databases(&self, python: Python<'_>) -> Result<String> {
        self.fetch_json(python, self.client.list_all_deleted_databases())
    }

    fn undelete_database(
        &self,
        python: Python<'_>,
        database: Selector,
        new_name: &str,
    ) -> Result<Database> {
        let (name, id) = (database.0.parse()?, parse_selector(database)?.id);
        let creation = self.client.undelete_database(name, id, Some(new_name.parse()?));
        let info = self.executor.run_future(python, creation)?;
        Ok(Database::new(self, self.client.open_database_from_info(info)))
    }

    fn issue_token(
        &self,
        python: Python<'_>,
        database: Selector,
        can_write: bool,
        ttl_s: u64,
        exclude_history: bool,
    ) -> Result<String> {
        let access = if can_write { Access::Write } else { Access::Read };
        let (database, ttl) = (parse_selector(database)?, Duration::from_secs(ttl_s));
        let issuance = async {
            match exclude_history {
                true => self.client.issue_token_without_history(database, access, ttl).await,
                false => self.client.issue_token(database, access, ttl).await,
            }
        };
        Ok(self.executor.run_future(python, issuance)?.token.expose().to_owned())
    }

    fn revoke_tokens(&self, python: Python<'_>, database: Selector) -> Result<()> {
        self.executor.run_future(python, self.client.revoke_tokens(parse_selector(database)?))
    }

    fn issue_prefix_token(
        &self,
        python: Python<'_>,
        prefix: &str,
        rights: (bool, bool, bool, bool),
        ttl_s: u64,
    ) -> Result<String> {
        let (can_read, can_write, can_create, can_issue) = rights;
        let access = can_write.then_some(Access::Write).or(can_read.then_some(Access::Read));
        let rights = pagestore_client::PrefixRights { access, can_create, can_issue };
        let ttl = Duration::from_secs(ttl_s);
        self.fetch_json(python, self.client.issue_prefix_token(prefix.parse()?, rights, ttl))
    }

    fn list_prefix_tokens(&self, python: Python<'_>) -> Result<String> {
        self.fetch_json(python, self.client.list_prefix_tokens())
    }

    fn revoke_prefix_token(&self, python: Python<'_>, token_id: u64) -> Result<()> {
        self.executor.run_future(python, self.client.revoke_prefix_token(token_id))
    }

    fn list_servers(&self, python: Python<'_>) -> Result<String> {
        self.fetch_json(python, self.client.list_servers())
    }

    fn drain_server(&self, python: Python<'_>, server: &str) -> Result<String> {
        self.fetch_json(python, self.client.drain_server(server.parse()?))
    }

    fn activate_server(&self, python: Python<'_>, server: &str) -> Result<String> {
        self.fetch_json(python, self.client.activate_server(server.parse()?))
    }

    fn remove_server(&self, python: Python<'_>, server: &str) -> Result<()> {
        self.executor.run_future(python, self.client.remove_server(server.parse()?))
    }

    fn finalize_cluster(&self, python: Python<'_>) -> Result<u32> {
        Ok(self.executor.run_future(python, self.client.finalize_cluster())?.format_level.0)
    }

    fn get_defaults(&self, python: Python<'_>) -> Result<String> {
        Ok(encode_json(self.executor.run_future(python, self.client.get_cluster())?.defaults))
    }

    fn update_defaults(&self, python: Python<'_>, update: &str) -> Result<String> {
        self.fetch_json(python, self.client.update_defaults(decode_json(update)?))
    }

    fn list_usage(&self, python: Python<'_>) -> Result<String> {
        self.fetch_json(python, self.client.list_all_usage())
    }

    fn set_rebalance_paused(&self, python: Python<'_>, is_paused: bool) -> Result<()> {
        self.executor.run_future(python, self.client.set_rebalance_paused(is_paused)).map(drop)
    }
}

impl Client {
    fn fetch_json(
        &self,
        python: Python<'_>,
        call: impl Future<Output = std::result::Result<impl Serialize + Send, ApiError>> + Send,
    ) -> Result<String> {
        self.executor.run_future(python, call).map(encode_json)
    }
}

fn parse_selector((name, id): Selector) -> Result<DatabaseSelector> {
    // The name that came with an id is outdated after a rename.
    Ok(match id {
        Some(id) => DatabaseSelector { name: None, id: Some(id.parse()?) },
        None => DatabaseSelector { name: Some(name.parse()?), id: None },
    })
}

pub fn parse_version((value, is_time): Version) -> api::VersionQuery {
    match is_time {
        true => api::VersionQuery::Time(api::Timestamp(value)),
        false => api::VersionQuery::Lsn(api::Lsn(value)),
    }
}

pub fn parse_duration(name: &str, seconds: f64) -> Result<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|error| ApiError::invalid_argument(format!("{name} is {seconds}: {error}")).into())
}
