//! The load: databases that are created, written, read, moved and deleted concurrently.

mod probe;
mod session;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use pagestore_client::{Client, ClientConfig, CreateOptions, DatabaseName, PageSize};
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::{probe::Probe, session::Session};
use crate::Recorder;

/// One in this many slots keeps its database for the whole run.
const LONG_LIVED_SLOT_INTERVAL: usize = 4;
const PAGE_SIZES: [u64; 3] = [512, 4096, 8192];
/// How long a create or a delete is repeated before the run is abandoned.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Debug, clap::Args)]
pub struct LoadConfig {
    /// The number of databases that exist at a time
    #[arg(long, default_value_t = 32)]
    pub database_count: usize,
}

/// Uses only databases that it creates, and deletes them at the end.
pub struct Load {
    client: Client,
    probes: Vec<Probe>,
    recorder: Arc<Recorder>,
}

impl Load {
    pub async fn connect(mut config: ClientConfig, recorder: Arc<Recorder>) -> Result<Arc<Self>> {
        config.databases_per_connection = 4;
        config.operation_timeout = Duration::from_secs(120);
        let client = Client::new(config.clone())?;
        let servers = client.list_servers().await.context("cannot list the servers")?;
        anyhow::ensure!(!servers.is_empty(), "the cluster has no server");
        let probes = servers.into_iter().map(|server| Probe::new(server, &config)).collect();
        Ok(Arc::new(Self { client, probes, recorder }))
    }

    /// Runs until `stop_signal`, which must follow the last fault. Then it reads back every
    /// database, and deletes it.
    pub async fn run(
        self: Arc<Self>,
        config: &LoadConfig,
        stop_signal: CancellationToken,
    ) -> Result<()> {
        let slots = (0..config.database_count).map(|index| {
            let is_long_lived = index % LONG_LIVED_SLOT_INTERVAL == 0;
            tokio::spawn(self.clone().run_slot(is_long_lived, stop_signal.clone()))
        });
        try_join_all(slots).await?.into_iter().collect()
    }

    async fn run_slot(
        self: Arc<Self>,
        is_long_lived: bool,
        stop_signal: CancellationToken,
    ) -> Result<()> {
        while !stop_signal.is_cancelled() {
            let session = self.create_session().await?;
            let end_database = async {
                let lifetime = Duration::from_millis(rand::random_range(50..1500));
                tokio::select! {
                    () = sleep(lifetime), if !is_long_lived => {}
                    () = stop_signal.cancelled() => session.verify_content().await,
                }
                session.delete_database().await
            };
            session.run_clients_during(end_database).await?;
        }
        Ok(())
    }

    async fn create_session(&self) -> Result<Session<'_>> {
        let name: DatabaseName = format!("fault-runner-{:016x}", rand::random::<u64>()).parse()?;
        let page_size = PageSize::try_from(*choose_item(&PAGE_SIZES))?;
        let options = CreateOptions { page_size: Some(page_size), ..CreateOptions::default() };
        let (start_time, start_us) = (Instant::now(), self.recorder.get_time_us());
        loop {
            match self.client.create_database(name.clone(), options.clone()).await {
                Ok(info) => return Ok(Session::start(self, info, start_us)),
                Err(error) if error.is_retryable() && start_time.elapsed() < RECOVERY_TIMEOUT => {}
                Err(error) => return Err(error).context(format!("cannot create {name}")),
            }
        }
    }
}

fn choose_item<T>(items: &[T]) -> &T {
    items.choose(&mut rand::rng()).expect("items is not empty")
}
