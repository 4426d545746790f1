//! Changes what a manifest stores apart from its layers, on behalf of requests.

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::{FLUSH_TASK, Priority};
use pagestore_manifest::Manifest;
use pagestore_types::{DatabaseSettings, Lsn};
use tokio::sync::Semaphore;

use super::{
    limits::LimitEnforcer, manifest_update::ManifestWriter, ownership::confirm_durable_state,
};
use crate::{
    Result, context::DatabaseContext, services::AttachmentServices, tasks::TaskSupervisor,
    view::DatabaseView,
};

/// A flush or a revocation waits for the manifest behind at most this many updates of each queue.
const MAX_CONCURRENT_UPDATES: usize = 4;

/// Where changes of the manifest wait while their requests can still be cancelled.
pub(crate) struct UpdateQueue(Arc<Semaphore>);

impl Default for UpdateQueue {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CONCURRENT_UPDATES)))
    }
}

/// The settings of a database.
pub struct Settings {
    view: Arc<DatabaseView>,
    tasks: Arc<TaskSupervisor>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    limits: Arc<LimitEnforcer>,
    update_queue: UpdateQueue,
    /// A tenant's requests must not delay those of an operator.
    allowance_queue: UpdateQueue,
}

impl Settings {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        limits: &Arc<LimitEnforcer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            view: context.view.clone(),
            tasks: context.tasks.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            limits: limits.clone(),
            update_queue: UpdateQueue::default(),
            allowance_queue: UpdateQueue::default(),
        })
    }

    pub fn get_settings(&self) -> DatabaseSettings {
        self.manifest.peek_committed().stored.manifest.settings.get_enforced()
    }

    /// Stores new settings in the manifest.
    pub async fn change_settings(
        self: &Arc<Self>,
        change: impl FnOnce(&mut DatabaseSettings) + Send + 'static,
    ) -> Result<()> {
        let queue = &self.update_queue;
        self.change_manifest_settings(queue, move |manifest| {
            let mut settings = manifest.settings.get_enforced();
            change(&mut settings);
            manifest.settings.set_enforced(settings);
            let max_size_bytes = manifest.settings.limits.max_size_bytes;
            (manifest.settings.growth_allowance)
                .take_if(|it| max_size_bytes.is_some_and(|limit| limit != it.max_size_bytes));
        })
        .await
    }

    /// Lets the commit after `previous_lsn` have `page_count` pages although they exceed the size limit.
    pub async fn allow_growth(self: &Arc<Self>, previous_lsn: Lsn, page_count: u64) -> Result<()> {
        let permit = self.allowance_queue.0.clone().acquire_owned();
        // The task outlives a cancelled request, so it takes the permit over.
        let permit = self.view.wait_while_active(permit, Duration::MAX).await?;
        let limits = self.limits.clone();
        self.update_settings(move |manifest| {
            drop(permit);
            let current = manifest.settings.growth_allowance.as_deref().copied();
            let allowance = limits.compute_allowance(current, previous_lsn, page_count)?;
            manifest.settings.growth_allowance = allowance.map(Box::new);
            Ok(())
        })
        .await
    }

    pub(crate) async fn change_manifest_settings(
        self: &Arc<Self>,
        queue: &UpdateQueue,
        change: impl FnOnce(&mut Manifest) + Send + 'static,
    ) -> Result<()> {
        self.view.ensure_active()?;
        self.update_history_settings(queue, move |manifest| {
            change(manifest);
            Ok(())
        })
        .await
    }

    pub fn get_name_version(&self) -> u64 {
        self.manifest.peek_committed().stored.manifest.settings.name_version
    }

    /// Makes clients stop trusting a name that they have looked up at a lower `name_version`.
    pub async fn raise_name_version(self: &Arc<Self>, name_version: u64) -> Result<()> {
        self.view.ensure_active()?;
        self.update_settings(move |manifest| {
            manifest.settings.name_version = manifest.settings.name_version.max(name_version);
            Ok(())
        })
        .await?;
        let settings = self.clone();
        let copy = async move { settings.manifest.store_current_copy(Priority::Foreground).await };
        self.tasks
            .run_task(&self.tasks.scopes.maintenance, Priority::Foreground, FLUSH_TASK, copy)
            .await
    }

    /// Tells the readers of the change feed that the commit after `previous_lsn` may be a rewind.
    pub async fn record_rewind(self: &Arc<Self>, previous_lsn: Lsn) -> Result<()> {
        self.view.ensure_active()?;
        // A rewind follows a durable commit. A higher LSN would make all later commits count as one.
        let previous_lsn = previous_lsn.min(self.view.get_durable_state().commit.lsn);
        self.update_settings(move |manifest| {
            manifest.max_rewind_lsn =
                manifest.get_max_rewind_lsn().max(Lsn(previous_lsn.0.saturating_add(1)));
            Ok(())
        })
        .await
    }

    /// Also stores a copy, so that a manifest that is rebuilt, or goes back, cannot undo `change`.
    pub(crate) async fn update_history_settings(
        self: &Arc<Self>,
        queue: &UpdateQueue,
        change: impl FnOnce(&mut Manifest) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // Both tasks outlive a cancelled request, so they share its permit.
        let permit = Arc::new(
            self.view.wait_while_active(queue.0.clone().acquire_owned(), Duration::MAX).await?,
        );
        let update_permit = permit.clone();
        self.update_settings(move |manifest| {
            drop(update_permit);
            change(manifest)
        })
        .await?;
        self.limits.refresh_limits();
        let settings = self.clone();
        let copy = async move {
            let _permit = permit;
            settings.manifest.replace_copies(Priority::Foreground).await
        };
        self.tasks
            .run_task(&self.tasks.scopes.maintenance, Priority::Foreground, FLUSH_TASK, copy)
            .await
    }

    pub(crate) async fn update_settings(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Manifest) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // An update that changes nothing sends no CAS, which would notice a later owner.
        confirm_durable_state(&self.view, &self.services.log).await?;
        let settings = self.clone();
        let update = async move {
            settings
                .manifest
                .update_manifest(Priority::Foreground, Vec::new(), Vec::new(), change)
                .await
        };
        self.tasks
            .run_task(
                &self.tasks.scopes.maintenance,
                Priority::Foreground,
                "settings update",
                update,
            )
            .await
    }
}
