//! Runs futures for a Python thread, without the interpreter lock.
//!
//! Invariants:
//! - A runtime is used only by the process that created it. A forked child has none of its threads,
//!   and shares its sockets and epoll instance with the parent, so the child leaks it.
//! - A Rust client is used with one executor only, because its tasks stay on the first one.

use std::{io, ops::Deref, pin::pin, process, sync::Arc, time::Duration};

use pagestore_client::ApiError;
use pagestore_platform::sync::Mutex;
use pyo3::{exceptions::PyRuntimeError, prelude::*};
use tokio::runtime::{Builder, Runtime};

use crate::error::Result;

/// The longest delay of a `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const BACKGROUND_THREAD_COUNT: usize = 2;

pub struct Executor {
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    process_id: u32,
}

impl Executor {
    /// Returns an executor without threads: the waiting callers do its I/O. A read then involves no
    /// other thread, but nothing progresses between calls. See `journal/python-and-http-reads.md`.
    pub fn create_inline() -> io::Result<Arc<Self>> {
        Self::build(&mut Builder::new_current_thread())
    }

    /// Returns the process's executor whose tasks also progress between calls.
    pub fn get_background() -> io::Result<Arc<Self>> {
        static CURRENT: Mutex<Option<Arc<Executor>>> = Mutex::new(None);
        let mut current = CURRENT.lock();
        if let Some(executor) = current.as_ref().filter(|executor| !executor.is_inherited()) {
            return Ok(executor.clone());
        }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(BACKGROUND_THREAD_COUNT).thread_name("pagestore");
        Ok(current.insert(Self::build(&mut builder)?).clone())
    }

    fn build(builder: &mut Builder) -> io::Result<Arc<Self>> {
        let runtime = Some(builder.enable_all().build()?);
        Ok(Arc::new(Self { runtime, process_id: process::id() }))
    }

    fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    /// Fails in a forked child.
    pub fn get_runtime(&self) -> PyResult<&Runtime> {
        self.runtime.as_ref().filter(|_| !self.is_inherited()).ok_or_else(|| {
            PyRuntimeError::new_err(format!(
                "this object belongs to process {}; create a new Client after fork",
                self.process_id
            ))
        })
    }

    /// Blocks until `future` is complete, or drops it when a signal handler raises an exception.
    pub fn run_future<T: Send>(
        &self,
        python: Python<'_>,
        future: impl Future<Output = std::result::Result<T, ApiError>> + Send,
    ) -> Result<T> {
        let runtime = self.get_runtime()?;
        let mut future = pin!(future);
        loop {
            python.check_signals()?;
            let interval = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            if let Ok(result) = python.detach(|| runtime.block_on(interval)) {
                return Ok(result?);
            }
        }
    }
}

/// An object of the Rust client, which a forked child leaks. Its `drop` takes locks that another
/// thread may have held at the fork.
pub struct ProcessOwned<T> {
    /// `None` only during `drop`.
    value: Option<T>,
    process_id: u32,
}

impl<T> From<T> for ProcessOwned<T> {
    fn from(value: T) -> Self {
        Self { value: Some(value), process_id: process::id() }
    }
}

impl<T> Deref for ProcessOwned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("the value is taken only by drop")
    }
}

impl<T> Drop for ProcessOwned<T> {
    fn drop(&mut self) {
        if self.process_id != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if !self.is_inherited() => runtime.shutdown_background(),
            runtime => std::mem::forget(runtime),
        }
    }
}
