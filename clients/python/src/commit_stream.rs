//! A streamed commit, which runs as a task and gets its records from a Python thread.
//!
//! No Python code runs below a Rust frame, which the interpreter's exit could not unwind.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, stream};
use pagestore_client::{self as api, ApiError, Lsn, RecordBatch, RecordBatchBuilder};
use pyo3::prelude::*;
use tokio::{sync::mpsc, task::JoinHandle};

use crate::{error::Result, executor::Executor, records::Records};

/// Records are sent after this long even if they are few, since the server drops an idle stream.
const MAX_BUFFER_TIME: Duration = Duration::from_secs(1);

/// Takes the records of one attempt. `None` follows the last.
type BatchSender = mpsc::Sender<Option<RecordBatch>>;

#[pyclass(module = "pagestore._native")]
pub struct CommitStream {
    executor: Arc<Executor>,
    lsn: Lsn,
    task: JoinHandle<std::result::Result<(), ApiError>>,
    /// Is closed when the commit has ended.
    attempts: mpsc::UnboundedReceiver<BatchSender>,
    attempt: Option<BatchSender>,
    buffer: Vec<u8>,
    send_time: Instant,
}

impl CommitStream {
    pub fn start(
        writer: Arc<api::Writer>,
        executor: Arc<Executor>,
        lsn: Lsn,
        page_count: u64,
    ) -> Result<Self> {
        let (attempt_sender, attempts) = mpsc::unbounded_channel();
        let read_records = move || {
            let (sender, batches) = mpsc::channel(1);
            let _ = attempt_sender.send(sender);
            stream::try_unfold(batches, |mut batches| async {
                let batch: Option<_> = (batches.recv().await)
                    .ok_or_else(|| ApiError::unavailable("read_records has not finished"))?;
                Ok(batch.map(|batch| (vec![batch], batches)))
            })
        };
        let mut commit =
            Box::pin(async move { writer.commit_stream(lsn, page_count, read_records).await });
        let runtime = executor.get_runtime()?;
        let _context = runtime.enter();
        // The first poll submits `lsn`. The interpreter lock makes that atomic with its choice.
        let task = match commit.as_mut().now_or_never() {
            Some(result) => runtime.spawn(async { result }),
            None => runtime.spawn(commit),
        };
        let (buffer, send_time) = (Vec::new(), Instant::now());
        Ok(Self { executor, lsn, task, attempts, attempt: None, buffer, send_time })
    }

    /// Returns `false` if the attempt has been abandoned.
    fn send_batch(&mut self, python: Python<'_>, batch: Option<RecordBatch>) -> Result<bool> {
        self.send_time = Instant::now();
        let Some(attempt) = &self.attempt else { return Ok(false) };
        self.executor.run_future(python, attempt.send(batch).map(|result| Ok(result.is_ok())))
    }

    fn send_buffer(&mut self, python: Python<'_>) -> Result<bool> {
        let batch = RecordBatch(std::mem::take(&mut self.buffer).into());
        self.send_batch(python, Some(batch))
    }
}

#[pymethods]
impl CommitStream {
    fn get_lsn(&self) -> u64 {
        self.lsn.0
    }

    /// Returns `true` when all the records are needed, and `false` once the commit is durable.
    fn wait_for_attempt(&mut self, python: Python<'_>) -> Result<bool> {
        let (attempts, task) = (&mut self.attempts, &mut self.task);
        self.attempt = self.executor.run_future(python, async {
            if let Some(attempt) = attempts.recv().await {
                return Ok(Some(attempt));
            }
            let result = task.await.map_err(|error| ApiError::unavailable(error.to_string()))?;
            result.map(|()| None)
        })?;
        (self.buffer, self.send_time) = (Vec::new(), Instant::now());
        Ok(self.attempt.is_some())
    }

    /// Returns `false` if the attempt has been abandoned.
    fn add_records(&mut self, python: Python<'_>, records: &Bound<'_, Records>) -> Result<bool> {
        self.buffer.extend_from_slice(&records.try_borrow().map_err(PyErr::from)?.encoded_records);
        let is_due = self.buffer.len() >= RecordBatchBuilder::TARGET_BATCH_BYTES
            || self.send_time.elapsed() >= MAX_BUFFER_TIME;
        if is_due { self.send_buffer(python) } else { Ok(true) }
    }

    fn end_records(&mut self, python: Python<'_>) -> Result<()> {
        if self.buffer.is_empty() || self.send_buffer(python)? {
            self.send_batch(python, None)?;
        }
        Ok(())
    }

    fn cancel_commit(&self) -> PyResult<()> {
        self.executor.get_runtime().map(|_| self.task.abort())
    }
}
