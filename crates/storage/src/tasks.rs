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
use pagestore_layer_store::{LayerStore, Priority};
use pagestore_lifecycle::TaskScope;
use pagestore_types::ApiError;
use parking_lot::Mutex;

use crate::{Result, services::AttachmentServices, view::DatabaseView};

/// Calls the attachment, on which its components must not depend.
pub(crate) type Callback = Box<dyn Fn() + Send + Sync>;

/// The children of the store's root scope, in the order in which shutdown cancels them.
pub(crate) struct Scopes {
    pub(crate) maintenance: TaskScope,
    pub(crate) ingest: TaskScope,
    pub(crate) flush: TaskScope,
}

pub(crate) struct TaskSupervisor {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    services: Arc<AttachmentServices>,
    pub scopes: Scopes,
    last_error: Mutex<Option<String>>,
    abandon_attachment: Callback,
}

impl TaskSupervisor {
    pub(crate) fn new(
        store: Arc<LayerStore>,
        view: Arc<DatabaseView>,
        services: Arc<AttachmentServices>,
        abandon_attachment: Callback,
    ) -> Arc<Self> {
        let scopes = Scopes {
            maintenance: store.scope.create_child(),
            ingest: store.scope.create_child(),
            flush: store.scope.create_child(),
        };

        Arc::new(Self {
            store,
            view,
            services,
            scopes,
            last_error: Mutex::new(None),
            abandon_attachment,
        })
    }

    /// Starts a shutdown that leaves the manifest as it is, unless a shutdown has begun.
    pub(crate) fn abandon_attachment(&self) {
        (self.abandon_attachment)();
    }

    pub(crate) fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    pub(crate) fn record_background_error(&self, activity: &str, error: &ApiError) {
        if self.view.is_active() {
            tracing::warn!(database_id = %self.store.database_id, %error, "{activity} failed");
            self.store.counters.background_errors.add(1);
            *self.last_error.lock() = Some(format!("{activity}: {error}"));
        }
    }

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

    pub(crate) fn abandon_after_panic(&self, name: &'static str) {
        let (store, database_id) = (&self.store, self.store.database_id);
        tracing::error!(%database_id, task = name, "attaching again after a panic");
        store.counters.background_errors.add(1);
        self.services.failures.panic_backoffs.record_panic(&store.process.environment, database_id);
        self.abandon_attachment();
        self.services.failures.database_ids.lock().push(database_id);
    }
}
