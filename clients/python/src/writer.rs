//! Commits of one writer epoch.

use std::{sync::Arc, time::Duration};

use pagestore_client::{self as api, ApiError, ErrorCode, Lsn};
use pyo3::prelude::*;

use crate::{
    client::parse_duration,
    commit_stream::CommitStream,
    error::Result,
    executor::{Executor, ProcessOwned},
    records::Records,
};

#[pyclass(frozen, module = "pagestore._native")]
pub struct Writer {
    writer: ProcessOwned<Arc<api::Writer>>,
    executor: Arc<Executor>,
    request_timeout: Duration,
}

impl Writer {
    pub fn new(writer: api::Writer, executor: Arc<Executor>, request_timeout: Duration) -> Self {
        Self { writer: Arc::new(writer).into(), executor, request_timeout }
    }

    /// Fails in a forked child, in which the writer's lock can be held forever.
    fn get_writer(&self) -> PyResult<&api::Writer> {
        self.executor.get_runtime().map(|_| &**self.writer)
    }

    /// Limits a wait of the Rust writer, which has no timeout of its own. A backlog can take longer than
    /// the timeout, so that counts from the last acknowledgement.
    fn wait_with_timeout(
        &self,
        python: Python<'_>,
        future: impl Future<Output = std::result::Result<(), ApiError>> + Send,
        create_error: impl Fn() -> ApiError + Send + Sync,
    ) -> Result<()> {
        self.executor.run_future(python, async {
            let mut future = std::pin::pin!(future);
            loop {
                let progress = self.writer.wait_until_durable(self.writer.get_durable_lsn().next());
                tokio::select! {
                    biased;
                    result = &mut future => return result,
                    result = tokio::time::timeout(self.request_timeout, progress) => {
                        result.unwrap_or_else(|_| Err(create_error()))?;
                    }
                }
            }
        })
    }
}

#[pymethods]
impl Writer {
    fn get_epoch(&self) -> u64 {
        self.writer.get_epoch().0
    }

    fn get_durable_lsn(&self) -> PyResult<u64> {
        Ok(self.get_writer()?.get_durable_lsn().0)
    }

    fn get_submitted_lsn(&self) -> PyResult<u64> {
        Ok(self.get_writer()?.get_submitted_lsn().0)
    }

    fn get_queued_lsn(&self) -> PyResult<u64> {
        Ok(self.get_writer()?.get_queued_lsn().0)
    }

    fn submit_commit(
        &self,
        python: Python<'_>,
        records: &Records,
        page_count: u64,
        lsn: Option<u64>,
    ) -> Result<u64> {
        let (_context, batch) = (self.executor.get_runtime()?.enter(), records.to_batch());
        loop {
            // The interpreter lock makes the choice of the LSN and the submission atomic.
            let lsn = lsn.map_or_else(|| self.writer.get_submitted_lsn().next(), Lsn);
            match self.writer.submit(lsn, page_count, vec![batch.clone()]) {
                Err(error) if error.code == ErrorCode::Throttled => {
                    let capacity = self.writer.wait_for_capacity();
                    self.wait_with_timeout(python, capacity, || error.clone())?;
                }
                result => return Ok(result.map(|_| lsn.0)?),
            }
        }
    }

    fn start_stream(&self, page_count: u64, lsn: Option<u64>) -> Result<CommitStream> {
        let lsn = lsn.map_or(self.get_writer()?.get_submitted_lsn().next(), Lsn);
        CommitStream::start(Arc::clone(&self.writer), self.executor.clone(), lsn, page_count)
    }

    fn check_epoch(&self, python: Python<'_>) -> Result<()> {
        self.executor.run_future(python, self.writer.check_epoch())
    }

    fn wait_until_fenced(&self, python: Python<'_>, timeout_s: Option<f64>) -> Result<bool> {
        let timeout =
            timeout_s.map_or(Ok(Duration::MAX), |value| parse_duration("timeout_s", value))?;
        self.executor.run_future(python, async {
            if let Ok(result) = tokio::time::timeout(timeout, self.writer.wait_until_fenced()).await
            {
                return result.map(|()| true);
            }
            // `false` must mean that the epoch was confirmed, and not that no answer came in time.
            match self.writer.check_epoch().await {
                Err(error) if error.code == ErrorCode::WriterFenced => Ok(true),
                result => result.map(|()| false),
            }
        })
    }

    fn wait_until_durable(&self, python: Python<'_>, lsn: u64) -> Result<()> {
        let submitted_lsn = self.get_submitted_lsn()?;
        if lsn > submitted_lsn {
            let message = format!("lsn {lsn} is above submitted_lsn {submitted_lsn}");
            return Err(ApiError::invalid_argument(message).into());
        }
        self.wait_with_timeout(python, self.writer.wait_until_durable(Lsn(lsn)), || {
            ApiError::lsn_not_durable(format!(
                "lsn {lsn} is not durable after {:?} without an acknowledgement; the writer keeps resending it",
                self.request_timeout
            ))
        })
    }
}
