//! One run on this machine: start a cluster, inject faults under load, and check the history.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use clap::ValueEnum;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    FaultKind, Load, LoadConfig, Recorder, Report, check_history,
    faults::Injector,
    history::Event,
    leaks::{ResourceCounts, record_leaks},
    read_history,
    testbed::Testbed,
};

#[derive(Clone, Debug, clap::Args)]
pub struct RunConfig {
    /// The `pagestore` executable
    #[arg(long)]
    pub executable: PathBuf,
    /// A new directory for the cluster's data and logs, and for history.jsonl
    #[arg(long)]
    pub directory: PathBuf,
    /// A MinIO executable to run in place of the object server
    #[arg(long)]
    pub minio_executable: Option<PathBuf>,
    /// An additional argument for every server, such as --pin-threads. Repeatable
    #[arg(long = "server-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
    /// The number of log servers: 0, or at least 3
    #[arg(long, default_value_t = 0)]
    pub log_server_count: usize,
    /// Selects the faults. The load and the timing differ between runs
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The number of faults to attempt
    #[arg(long, default_value_t = 100)]
    pub fault_count: usize,
    /// The kinds of faults, separated by commas. The default is all that the cluster supports
    #[arg(long, value_delimiter = ',')]
    pub fault_kinds: Vec<FaultKind>,
    /// The most faults at a time
    #[arg(long, default_value_t = 2)]
    pub fault_concurrency: usize,
    /// Each fault, and the delay before it, lasts a random time up to this
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub max_fault_duration: Duration,
    #[command(flatten)]
    pub load: LoadConfig,
}

impl RunConfig {
    fn select_fault_kinds(&self) -> Result<Vec<FaultKind>> {
        let is_supported = |kind: &FaultKind| {
            (self.minio_executable.is_none() || !kind.requires_object_server())
                && (self.log_server_count > 0 || !kind.requires_log_servers())
        };
        if self.fault_kinds.is_empty() {
            return Ok(FaultKind::value_variants().iter().copied().filter(is_supported).collect());
        }
        if let Some(kind) = self.fault_kinds.iter().find(|kind| !is_supported(kind)) {
            if kind.requires_log_servers() {
                bail!("{kind:?} in --fault-kinds requires --log-server-count");
            }
            bail!("{kind:?} in --fault-kinds requires the object server, not --minio-executable");
        }
        Ok(self.fault_kinds.clone())
    }
}

pub async fn run_with_faults(config: &RunConfig) -> Result<Report> {
    let fault_kinds = config.select_fault_kinds()?;
    fs::create_dir_all(&config.directory)?;
    let history_path = config.directory.join("history.jsonl");
    let recorder = Arc::new(Recorder::create(&history_path)?);
    let testbed = Testbed::start(config).await?;
    let baseline = ResourceCounts::measure(&testbed).await?;

    let load = Load::connect(testbed.create_client_config(), recorder.clone()).await?;
    let stop_signal = CancellationToken::new();
    let faults = async {
        inject_faults(config, fault_kinds, &testbed, &recorder).await?;
        stop_signal.cancel();
        Ok(())
    };
    let result = tokio::try_join!(load.run(&config.load, stop_signal.clone()), faults);
    stop_signal.cancel();
    result?;

    record_leaks(&testbed, &baseline, &recorder).await?;
    record_panics(&testbed, &recorder)?;
    recorder.flush()?;
    Ok(check_history(&read_history(&history_path)?))
}

/// Runs the kinds in shuffled rounds, so that even a short run has each of them.
async fn inject_faults(
    config: &RunConfig,
    mut kinds: Vec<FaultKind>,
    testbed: &Testbed,
    recorder: &Recorder,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(config.seed);
    let mut schedule = Vec::new();
    while schedule.len() < config.fault_count {
        kinds.shuffle(&mut random);
        schedule.extend(kinds.iter().map(|&kind| (kind, random.random::<u64>())));
    }
    let schedule = Mutex::new(schedule.into_iter().take(config.fault_count));
    let take_fault = || schedule.lock().next();
    let injector = Injector::new(testbed, recorder, config.max_fault_duration)?;
    let workers = (0..config.fault_concurrency).map(|_| async {
        while let Some((kind, seed)) = take_fault() {
            let mut random = StdRng::seed_from_u64(seed);
            sleep(config.max_fault_duration.mul_f64(random.random())).await;
            injector.run_fault(kind, &mut random).await?;
        }
        Ok(())
    });
    try_join_all(workers).await.map(drop)
}

fn record_panics(testbed: &Testbed, recorder: &Recorder) -> Result<()> {
    for node in testbed.cluster.get_nodes() {
        let log = fs::read(node.get_log_path())?;
        for line in String::from_utf8_lossy(&log).lines().filter(|line| line.contains("panicked")) {
            recorder
                .record_event(&Event::Crash { description: format!("{}: {line}", node.get_id()) });
        }
    }
    Ok(())
}
