//! Calls to the server that owns one database.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_client::{
    self as api, Lsn, MAX_PAGES_PER_READ, ReadOptions, WriterCondition, WriterEpoch,
};
use pyo3::{prelude::*, types::PyBytes};

use crate::{
    client::{Client, Version, parse_duration, parse_version},
    error::{Result, decode_json, encode_json},
    executor::{Executor, ProcessOwned},
    writer::Writer,
};

const MAX_CONCURRENT_READS: usize = 8;

#[pyclass(frozen, module = "pagestore._native")]
pub struct Database {
    database: ProcessOwned<api::Database>,
    executor: Arc<Executor>,
    read_database: ProcessOwned<api::Database>,
    read_executor: Arc<Executor>,
    request_timeout: Duration,
}

impl Database {
    pub fn new(client: &Client, database: api::Database) -> Self {
        Self {
            read_database: client.read_client.reopen_database(&database).into(),
            database: database.into(),
            executor: client.executor.clone(),
            read_executor: client.read_executor.clone(),
            request_timeout: client.request_timeout,
        }
    }

    /// Returns the LSN of a read, by default the durable one, and its options.
    fn prepare_read(
        &self,
        python: Python<'_>,
        lsn: Option<u64>,
        timeout_s: Option<f64>,
    ) -> Result<(Lsn, ReadOptions)> {
        let lsn_timeout = timeout_s.map(|value| parse_duration("timeout_s", value)).transpose()?;
        let lsn = match lsn {
            Some(lsn) => Lsn(lsn),
            None => {
                self.read_executor.run_future(python, self.read_database.get_status())?.durable_lsn
            }
        };
        Ok((lsn, ReadOptions { lsn_timeout, ..ReadOptions::default() }))
    }
}

#[pymethods]
impl Database {
    fn get_id(&self) -> String {
        self.database.get_id().to_string()
    }

    fn get_page_size(&self) -> u64 {
        self.database.get_page_size().into()
    }

    fn read_page<'py>(
        &self,
        python: Python<'py>,
        page: u64,
        lsn: Option<u64>,
        timeout_s: Option<f64>,
    ) -> Result<Bound<'py, PyBytes>> {
        let (pages, (lsn, options)) = ([page], self.prepare_read(python, lsn, timeout_s)?);
        let read = self.read_database.read_pages_with_options(&pages, lsn, options);
        Ok(PyBytes::new(python, &self.read_executor.run_future(python, read)?.content))
    }

    fn read_pages<'py>(
        &self,
        python: Python<'py>,
        pages: Vec<u64>,
        lsn: Option<u64>,
        timeout_s: Option<f64>,
    ) -> Result<Vec<Bound<'py, PyBytes>>> {
        let (lsn, options) = self.prepare_read(python, lsn, timeout_s)?;
        // Converting each response as it arrives avoids a buffer for all pages.
        let mut responses = stream::iter(pages.chunks(MAX_PAGES_PER_READ))
            .map(|pages| self.read_database.read_pages_with_options(pages, lsn, options))
            .buffered(MAX_CONCURRENT_READS);
        let mut contents = Vec::with_capacity(pages.len());
        while let Some(response) = self.read_executor.run_future(python, responses.try_next())? {
            contents.extend(response.iter().map(|page| PyBytes::new(python, page)));
        }
        Ok(contents)
    }

    fn get_status(&self, python: Python<'_>) -> Result<String> {
        self.executor.run_future(python, self.database.get_status()).map(encode_json)
    }

    fn find_version(&self, python: Python<'_>, version: Version) -> Result<String> {
        self.executor
            .run_future(python, self.database.find_version(parse_version(version)))
            .map(encode_json)
    }

    fn list_commits(
        &self,
        python: Python<'_>,
        end: Option<Version>,
        limit: usize,
    ) -> Result<String> {
        let listing = async {
            let commits = self.database.list_commits(end.map(parse_version), limit).await?;
            let page_counts = self.database.count_changed_pages(&commits).await?;
            Ok(Vec::from_iter(commits.into_iter().zip(page_counts)))
        };
        self.executor.run_future(python, listing).map(encode_json)
    }

    fn rewind_to_version(
        &self,
        python: Python<'_>,
        version: Version,
        expected_lsn: Option<u64>,
    ) -> Result<u64> {
        let rewind =
            self.database.rewind_to_version_if(parse_version(version), expected_lsn.map(Lsn));
        Ok(self.executor.run_future(python, rewind)?.0)
    }

    fn read_changes(&self, python: Python<'_>, after_lsn: u64, timeout_s: f64) -> Result<String> {
        let timeout = parse_duration("timeout_s", timeout_s)?;
        let changes = self.database.read_changes(Lsn(after_lsn), timeout);
        self.executor.run_future(python, changes).map(encode_json)
    }

    fn open_writer(
        &self,
        python: Python<'_>,
        expected_epoch: Option<u64>,
        expected_lsn: Option<u64>,
    ) -> Result<Writer> {
        let condition = WriterCondition {
            expected_epoch: expected_epoch.map(WriterEpoch),
            expected_lsn: expected_lsn.map(Lsn),
        };
        let writer = if condition == WriterCondition::default() {
            self.executor.run_future(python, self.database.open_writer())?
        } else {
            self.executor.run_future(python, self.database.open_writer_if(condition))?
        };
        Ok(Writer::new(writer, self.executor.clone(), self.request_timeout))
    }

    fn update_limits(&self, python: Python<'_>, update: &str) -> Result<String> {
        let update = decode_json(update)?;
        self.executor.run_future(python, self.database.update_limits(update)).map(encode_json)
    }

    fn set_retention(&self, python: Python<'_>, retention_s: Option<u64>) -> Result<()> {
        self.executor.run_future(python, self.database.set_retention(retention_s))
    }

    fn flush(&self, python: Python<'_>) -> Result<()> {
        self.executor.run_future(python, self.database.flush())
    }

    fn compact(&self, python: Python<'_>) -> Result<()> {
        self.executor.run_future(python, self.database.compact())
    }

    fn evict(&self, python: Python<'_>) -> Result<()> {
        self.executor.run_future(python, self.database.evict())
    }
}
