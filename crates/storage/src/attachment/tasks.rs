//! Spawns the tasks that change an attachment's state.
//!
//! A panic may leave that state half updated, for example with a flush marked as running. The
//! attachment is therefore abandoned, and the engine attaches the database again from its manifest
//! and the commit log.

use std::{
    panic::{AssertUnwindSafe, resume_unwind},
    sync::Arc,
};

use futures::FutureExt;
use pagestore_layer_store::Priority;
use pagestore_lifecycle::TaskScope;

use super::{Attachment, ShutdownMode};
use crate::Result;

impl Attachment {
    /// Runs `task` in the background. If the gate is closed, shutdown takes over its work.
    pub(crate) fn spawn_task(
        self: &Arc<Self>,
        scope: &TaskScope,
        priority: Priority,
        name: &'static str,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let _ = self.store.spawn(scope, priority, name, self.clone().supervise_task(name, task));
    }

    /// Runs `task` to completion even if the caller stops polling, and returns its result.
    pub(crate) async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        scope: &TaskScope,
        priority: Priority,
        name: &'static str,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.store.run_task(scope, priority, name, self.clone().supervise_task(name, task)).await
    }

    fn supervise_task<T>(
        self: Arc<Self>,
        name: &'static str,
        task: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        AssertUnwindSafe(task).catch_unwind().map(move |outcome| {
            outcome.unwrap_or_else(|panic| {
                self.abandon_after_panic(name);
                resume_unwind(panic)
            })
        })
    }

    pub(crate) fn abandon_after_panic(self: &Arc<Self>, name: &'static str) {
        let (store, database_id) = (&self.store, self.get_id());
        tracing::error!(%database_id, task = name, "attaching again after a panic");
        store.counters.background_errors.add(1);
        self.services.failures.panic_backoffs.record_panic(&store.process.environment, database_id);
        self.start_shutdown(ShutdownMode::Abandon);
        self.services.failures.database_ids.lock().push(database_id);
    }
}
