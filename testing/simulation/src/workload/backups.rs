//! Creates, deletes and restores backups concurrently, and interrupts each at random.

use std::{num::NonZero, rc::Rc, time::Duration};

use futures::future::try_join_all;
use pagestore_backup::{
    BackedUpDatabase, BackupId, BackupReport, BackupState, BackupStore, Cluster, DeletionScope,
    Job, RestoreOptions,
};
use pagestore_bucket::MemoryStore;
use pagestore_client::DatabaseUpdate;
use pagestore_platform::Environment;
use pagestore_types::{ApiError, DatabaseId, ErrorCode, Lsn};
use tokio::{task::JoinSet, time::timeout};

use super::{CLIENT_HOSTS, TrackedDatabase, Workload, create_client_with_timeout};
use crate::{
    cluster::get_server_id,
    context::Context,
    model::Existence,
    report::{Violation, ensure},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct BackupWorkload {
    context: Rc<Context>,
    workload: Rc<Workload>,
    objects: MemoryStore,
    store: BackupStore,
    cluster: Cluster,
}

/// Returns `None` after a retryable error.
fn check_result<T>(request: &str, result: Result<T, ApiError>) -> Result<Option<T>, Violation> {
    match result {
        Err(error) if !error.is_retryable() => Err(format!("{request} failed: {error}")),
        result => Ok(result.ok()),
    }
}

/// Returns whether the operation has succeeded for every database.
fn check_failures(report: &BackupReport) -> Result<bool, Violation> {
    let failures = &report.failures;
    ensure!(failures.iter().all(|failure| failure.is_retryable), "databases failed: {failures:?}");
    Ok(failures.is_empty())
}

impl BackupWorkload {
    pub fn start(workload: &Rc<Workload>, tasks: &mut JoinSet<()>) -> Rc<Self> {
        let context = workload.context.clone();
        let objects = MemoryStore::with_seed(context.random.generate_u64());
        objects.set_faults(context.scenario.store_faults.clone());
        let environment = Environment::simulated(&context.network, CLIENT_HOSTS[0]);
        let backups = Rc::new(Self {
            store: BackupStore::with_environment(objects.connect(), environment),
            cluster: Cluster {
                client: create_client_with_timeout(&context, REQUEST_TIMEOUT),
                bucket: context.store.connect_as("backup"),
            },
            workload: workload.clone(),
            objects,
            context,
        });
        for _ in 0..backups.context.random.choose_one(&[1, 1, 2]) {
            backups.spawn_loop(tasks, async |backups| backups.create_backup().await.map(drop));
        }
        backups.spawn_loop(tasks, Self::delete_backup);
        backups.spawn_loop(tasks, Self::restore_database);
        backups
    }

    fn spawn_loop(
        self: &Rc<Self>,
        tasks: &mut JoinSet<()>,
        run_step: impl AsyncFn(&Self) -> Result<(), Violation> + 'static,
    ) {
        let backups = self.clone();
        tasks.spawn_local(async move {
            loop {
                backups.context.random.sleep_for(100..=4000).await;
                backups.context.recorder.check_result("backups", run_step(&backups).await);
            }
        });
    }

    fn create_job(&self) -> Job {
        Job::new(self.context.random.choose_one(&[NonZero::<u16>::MIN, Job::DEFAULT_CONCURRENCY]))
    }

    /// Returns `None` if it has dropped `operation`, or after a retryable error.
    async fn run_or_interrupt<T>(
        &self,
        event: &'static str,
        operation: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Option<T>, Violation> {
        let Context { random, recorder, .. } = &*self.context;
        let duration = random.choose_one(&[random.generate_duration(5..=1000), Duration::MAX]);
        let Ok(result) = timeout(duration, operation).await else {
            recorder.record_event(event, format_args!("after {duration:?}"));
            return Ok(None);
        };
        check_result("the operation", result)
    }

    async fn retry_request<T>(
        &self,
        request: &str,
        send: impl AsyncFn() -> Result<T, ApiError>,
    ) -> Result<T, Violation> {
        loop {
            if let Some(result) = check_result(request, send().await)? {
                return Ok(result);
            }
            self.context.random.sleep_for(10..=100).await;
        }
    }

    fn find_database(&self, id: DatabaseId) -> Option<Rc<TrackedDatabase>> {
        self.workload.list_databases().into_iter().find(|database| database.info.id == id)
    }

    async fn list_finished_ids(&self) -> Result<Vec<BackupId>, Violation> {
        let mut backups =
            self.retry_request("list_backups", async || self.store.list_backups().await).await?;
        backups.retain(|backup| backup.state != BackupState::Unfinished);
        Ok(backups.into_iter().map(|backup| backup.id).collect())
    }

    /// Returns whether it has created a complete backup.
    async fn create_backup(&self) -> Result<bool, Violation> {
        let databases = self.workload.list_databases();
        let knowledge = databases.iter().map(|database| database.get_knowledge());
        let known_lsns = Vec::from_iter(knowledge.map(|it| it.durable_lsn.max(it.backed_up_lsn)));
        let (is_full, job) = (self.context.random.generate_bool(0.1), self.create_job());
        let creation = self.store.create_backup(&self.cluster, is_full, &job);
        let Some(report) = self.run_or_interrupt("backup interrupted", creation).await? else {
            return Ok(false);
        };
        self.context.recorder.record_event("backup created", format_args!("{}", report.backup.id));
        let is_complete = check_failures(&report)?;
        for (database, known_lsn) in databases.iter().zip(known_lsns) {
            let is_required = is_complete && database.get_knowledge().existence == Existence::Live;
            match report.databases.iter().find(|entry| entry.id == database.info.id) {
                Some(entry) => {
                    ensure!(entry.lsn.0 >= known_lsn, "{entry:?} lacks the stored LSN {known_lsn}");
                    database.get_model().record_backup(entry.lsn.0)?;
                }
                None => ensure!(!is_required, "the backup lacks {database}"),
            }
        }
        Ok(is_complete)
    }

    async fn delete_backup(&self) -> Result<(), Violation> {
        let random = &self.context.random;
        let backups = self.store.list_backups().await.unwrap_or_default();
        let scope = match random.choose_element(&backups).filter(|_| random.generate_bool(0.3)) {
            Some(backup) => DeletionScope::Backup(backup.id.clone()),
            None => DeletionScope::AllButNewest(
                NonZero::<usize>::MIN.saturating_add(random.generate_in_range(0..4)),
            ),
        };
        match timeout(random.generate_duration(5..=5000), self.store.delete_backups(&scope)).await {
            Ok(Ok(report)) => report.deleted_ids.iter().for_each(|id| {
                self.context.recorder.record_event("backup deleted", format_args!("{id}"))
            }),
            // The backup may be a base, or a late write of an earlier attempt may have deleted it.
            Ok(Err(error)) => ensure!(
                error.is_retryable() || error.code == ErrorCode::InvalidArgument,
                "delete_backups failed: {error}"
            ),
            Err(_) => {}
        }
        Ok(())
    }

    /// Restores a database beside its original.
    async fn restore_database(&self) -> Result<(), Violation> {
        let (random, ids) = (&self.context.random, self.list_finished_ids().await?);
        let Some(id) = random.choose_element(&ids) else { return Ok(()) };
        let result = async {
            let backup = self
                .retry_request("describe_backup", async || self.store.describe_backup(id).await)
                .await?;
            let Some(source) = random.choose_element(&backup.databases) else { return Ok(()) };
            let options = RestoreOptions {
                database: Some(source.name.clone()),
                new_name: format!("restored-{:x}", random.generate_u64()).parse().ok(),
                keeps_history: true,
            };
            let restored = self.restore_backup(id, &options, 1).await?;
            self.check_restored_database(source, restored[0].id).await
        };
        match result.await {
            Err(_) if !self.list_finished_ids().await?.contains(id) => Ok(()),
            result => result,
        }
    }

    /// Repeats a restore until it has `database_count` databases, and moves them around meanwhile.
    async fn restore_backup(
        &self,
        id: &BackupId,
        options: &RestoreOptions,
        database_count: usize,
    ) -> Result<Vec<BackedUpDatabase>, Violation> {
        let (Context { random, scenario, .. }, client) = (&*self.context, &self.cluster.client);
        let restore = async {
            loop {
                let job = self.create_job();
                let restore = self.store.restore_backup(id, &self.cluster, options, &job);
                if let Some(report) = self.run_or_interrupt("restore interrupted", restore).await? {
                    check_failures(&report)?;
                    if report.databases.len() == database_count {
                        return Ok(report.databases);
                    }
                }
                random.sleep_for(10..=1000).await;
            }
        };
        let move_databases = async {
            loop {
                random.sleep_for(5..=500).await;
                let mut databases = client.list_all_databases(true).await.unwrap_or_default();
                databases
                    .retain(|info| options.new_name.as_ref().is_none_or(|name| *name == info.name));
                if let Some(info) = random.choose_element(&databases) {
                    _ = client
                        .move_database(
                            info.id,
                            get_server_id(random.generate_in_range(0..scenario.server_count)),
                        )
                        .await;
                }
            }
        };
        tokio::select! {
            biased;
            result = restore => result,
            never = move_databases => never,
        }
    }

    /// Compares the restored database with the model of `source`, and then purges it.
    async fn check_restored_database(
        &self,
        source: &BackedUpDatabase,
        id: DatabaseId,
    ) -> Result<(), Violation> {
        let (random, client) = (&self.context.random, &self.cluster.client);
        let handle =
            self.retry_request("open_database", async || client.open_database(id).await).await?;
        // Meanwhile the databases with which it shares layers are compacted and purged.
        random.sleep_for(1..=5000).await;
        if random.generate_bool(0.3) {
            check_result("compact", handle.compact().await)?;
        }
        let status = self.retry_request("get_status", async || handle.get_status().await).await?;
        ensure!(
            (status.oldest_lsn, status.durable_lsn) == (source.oldest_lsn, source.lsn),
            "{source:?} is restored as {status:?}"
        );
        if let Some(original) = self.find_database(source.id) {
            let (oldest_lsn, last_lsn) = (source.oldest_lsn.0, source.lsn.0);
            original.get_model().record_backup(last_lsn)?;
            for lsn in [last_lsn, random.generate_in_range(oldest_lsn..=last_lsn), oldest_lsn] {
                let pages = Vec::from_iter(0..original.get_model().history.get_page_count(lsn));
                for pages in pages.chunks(8) {
                    let reply = self
                        .retry_request("read_pages", async || {
                            handle.read_pages(pages, Lsn(lsn)).await
                        })
                        .await?;
                    for (page, content) in pages.iter().zip(reply.iter()) {
                        original.get_model().compare_page(*page, lsn, Some(content))?;
                    }
                }
            }
            original.get_model().check_page_count(last_lsn, status.page_count)?;
            let event =
                if status.branch_point.is_some() { "branch restored" } else { "database restored" };
            original.record_event(event, format_args!("as {id} at {last_lsn}"));
        }
        self.purge_database(id).await
    }

    async fn purge_database(&self, id: DatabaseId) -> Result<(), Violation> {
        let client = &self.cluster.client;
        let purge = async || {
            let update = DatabaseUpdate { is_protected: Some(false), ..DatabaseUpdate::default() };
            client
                .update_database(id, update)
                .await
                .err()
                .filter(ApiError::is_retryable)
                .map_or(Ok(()), Err)?;
            match client.purge_database(id).await {
                Err(error) if error.code == ErrorCode::DatabaseNotFound => Ok(()),
                result => result.map(drop),
            }
        };
        self.retry_request("purge_database", purge).await
    }

    /// Creates a last backup, and checks that no deletion has damaged any that remains.
    pub async fn verify_all_backups(&self) -> Result<(), Violation> {
        while !self.create_backup().await? {}
        self.objects.set_faults(Default::default());
        tokio::time::sleep(*self.context.scenario.store_faults.late_write_delay.end()).await;
        for id in self.list_finished_ids().await? {
            let verify = async || self.store.verify_backup(&id, None, &Job::default()).await;
            check_failures(&self.retry_request("verify_backup", verify).await?)?;
        }
        Ok(())
    }

    pub async fn purge_all_databases(&self) -> Result<(), Violation> {
        self.workload.delete_databases(true).await?;
        let list_databases = async || self.cluster.client.list_all_databases(true).await;
        let databases = self.retry_request("list_all_databases", list_databases).await?;
        try_join_all(databases.iter().map(|info| self.purge_database(info.id))).await.map(drop)
    }

    /// Restores a whole backup into the emptied cluster, and then deletes all backups.
    pub async fn restore_cluster(&self) -> Result<(), Violation> {
        let ids = self.list_finished_ids().await?;
        let id = self.context.random.choose_element(&ids).ok_or("the last backup is missing")?;
        let sources =
            self.store.describe_backup(id).await.map_err(|error| error.to_string())?.databases;
        let options = RestoreOptions { keeps_history: true, ..RestoreOptions::default() };
        let restored = self.restore_backup(id, &options, sources.len()).await?;
        try_join_all(
            sources
                .iter()
                .zip(restored)
                .map(|(source, restored)| self.check_restored_database(source, restored.id)),
        )
        .await?;

        for backup in self.store.list_backups().await.unwrap_or_default().into_iter().rev() {
            check_result(
                "delete_backups",
                self.store.delete_backups(&DeletionScope::Backup(backup.id)).await,
            )?;
        }
        let keys = self.objects.list_keys("backups/");
        ensure!(keys.is_empty(), "deleted backups have left the objects {keys:?}");
        Ok(())
    }
}
