//! The options of `pagestore server`, and their validation.

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use bytesize::ByteSize;
use pagestore_bucket::BucketConfig;
use pagestore_node::SecurityConfig;
use pagestore_platform::{DiskOptions, Network, RuntimeConfig};
use pagestore_protocol::parse_node_url;
use pagestore_types::{ServerId, Zone};

use super::{
    memory_plan::{MemoryPlan, compute_max_worker_count},
    resources::{
        get_available_disk_bytes, get_available_memory, get_default_memory_limit, is_in_memory,
    },
    tuning::StorageTuning,
};
use crate::{
    ServerError, ServerSettings,
    reactor::DEFAULT_BALANCE_THRESHOLD,
    settings::{
        DEFAULT_BUSY_POLL, DEFAULT_IDLE_TIMEOUT, DEFAULT_MAX_CONNECTIONS, MAX_DRAIN_TIMEOUT,
    },
};

/// The process itself needs about half of it: see [`MemoryPlan`].
pub const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(256);
/// An idle connection occupies about 5 KiB, and may retain 4 KiB that no resource accounts for.
const MEMORY_BYTES_PER_CONNECTION: u64 = 32 << 10;
/// A worker has an event loop with its signals, and an io_uring each for its read loop and its futures.
const DESCRIPTORS_PER_WORKER: usize = 6;
/// For the other threads, the listener, the data directory and the connections to other nodes.
const BASE_DESCRIPTOR_COUNT: usize = 64;
const MIN_CONNECTION_COUNT: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub struct ServerConfig {
    /// The name of this server. It must be unique in the cluster and the same after a restart.
    #[arg(long)]
    pub id: ServerId,

    /// The failure domain of this server, such as its availability zone or rack.
    #[arg(long)]
    pub zone: Option<Zone>,

    /// The address for clients, /health and /metrics.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6410")]
    pub listen: String,

    /// The address at which clients and controllers reach this server [default: the listen
    /// address].
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise_address: Option<String>,

    /// The directory of the local cache. Its loss loses no data.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: PathBuf,

    /// The URLs of the controllers, separated by commas.
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    pub controller: Vec<String>,

    /// The memory of the whole process, such as 16GiB, and at least 256MiB [default: the cgroup
    /// limit, or half of physical memory].
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,

    /// The disk space of the local cache [default: half of the available space].
    #[arg(long, value_name = "SIZE")]
    pub local_disk_limit: Option<ByteSize>,

    /// The number of network threads [default: the number of usable CPUs, at most one per 16MiB
    /// of memory_limit].
    #[arg(long, value_name = "COUNT")]
    pub reactor_count: Option<NonZeroUsize>,

    /// Give each network thread a CPU of its own, which lowers p99 several times. Turn it off if
    /// the server shares its CPUs [default: true, unless a CPU quota applies].
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub pin_threads: Option<bool>,

    /// How long a network thread keeps polling after a request, such as 200us. It lowers the
    /// median latency, but keeps the thread's CPU busy.
    // It nearly halves the median. Off because it leaves no CPU for flushes; turn it on for a
    // server with spare CPUs. See `journal/network-runtime.md`.
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_BUSY_POLL.into())]
    pub busy_poll: humantime::Duration,

    /// Move connections from busy network threads to idle ones.
    #[arg(long, value_name = "BOOL", action = clap::ArgAction::Set, default_value_t = true)]
    pub balance_connections: bool,

    /// The most open connections. It is reduced to fit the limits on file descriptors and memory.
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MAX_CONNECTIONS)]
    pub max_connections: usize,

    /// Close a connection that has had no request for this long.
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_IDLE_TIMEOUT.into())]
    pub idle_timeout: humantime::Duration,

    /// On SIGTERM, how long to wait for databases to move to other servers. At most 15s.
    #[arg(long, value_name = "DURATION", default_value_t = MAX_DRAIN_TIMEOUT.into())]
    pub drain_timeout: humantime::Duration,

    /// Use the kernel page cache for the local cache, instead of direct I/O.
    // Off because pages would be cached twice within one memory limit. It is for file systems on
    // which direct I/O is slow; elsewhere it raised read p99 about twentyfold. See
    // `journal/disk-io.md`.
    #[arg(long)]
    pub buffered_io: bool,

    /// Let an administrator suspend or fail internal operations. For tests only.
    #[arg(long)]
    pub enable_failpoints: bool,

    #[command(flatten)]
    pub bucket: BucketConfig,

    #[command(flatten)]
    pub security: SecurityConfig,

    #[command(flatten)]
    pub tuning: StorageTuning,
}

impl ServerConfig {
    pub(super) fn create_runtime_config(&self) -> RuntimeConfig {
        let defaults = RuntimeConfig::default();
        let limit = self.memory_limit.unwrap_or_else(|| ByteSize(get_default_memory_limit()));
        let worker_count =
            defaults.worker_count.min(compute_max_worker_count(limit.max(MIN_MEMORY_LIMIT).0));
        let reactor_count = self.reactor_count.map_or(worker_count, NonZeroUsize::get);
        // Pinned workers would leave the other CPUs unused, also if theirs are busy.
        let uses_all_cpus = worker_count == defaults.worker_count;
        let pins_threads = self.pin_threads.unwrap_or(defaults.pins_threads && uses_all_cpus);
        RuntimeConfig { reactor_count, worker_count, pins_threads }
    }

    /// `data_dir` must exist.
    pub(super) fn create_memory_plan(&self) -> Result<MemoryPlan, ServerError> {
        let (limit_bytes, _) = self.resolve_limits()?;
        let RuntimeConfig { worker_count, reactor_count, .. } = self.create_runtime_config();
        let max_count = compute_max_worker_count(limit_bytes);
        if worker_count.max(reactor_count) > max_count {
            return Err(ServerError::InvalidConfig(format!(
                "memory_limit {} allows {max_count} workers, and the server would have {}; \
                 set a higher memory_limit or a lower reactor_count",
                ByteSize(limit_bytes),
                worker_count.max(reactor_count)
            )));
        }
        Ok(MemoryPlan::new(limit_bytes, worker_count.max(reactor_count)))
    }

    pub(super) fn create_disk_options(&self) -> DiskOptions {
        DiskOptions { direct_io: !self.buffered_io, ..DiskOptions::default() }
    }

    /// Validates the options and fills in the defaults. `data_dir` must exist.
    pub(super) fn resolve_settings(
        &self,
        network: &dyn Network,
        descriptor_limit: u64,
    ) -> Result<ServerSettings, ServerError> {
        let (drain_timeout, idle_timeout) = (*self.drain_timeout, *self.idle_timeout);
        if drain_timeout > MAX_DRAIN_TIMEOUT {
            return Err(ServerError::InvalidConfig(format!(
                "drain_timeout {drain_timeout:?} is above the limit {MAX_DRAIN_TIMEOUT:?}"
            )));
        }
        if idle_timeout < Duration::from_secs(1) || self.max_connections == 0 {
            return Err(ServerError::InvalidConfig(format!(
                "idle_timeout {idle_timeout:?} must be at least 1s, and max_connections {} at least 1",
                self.max_connections
            )));
        }
        let parse_url = |option: &str, url: &str| {
            parse_node_url(url, network)
                .map_err(|error| ServerError::InvalidConfig(format!("{option}: {}", error.message)))
        };
        let (memory_bytes, disk_bytes) = self.resolve_limits()?;
        let mut settings = ServerSettings {
            advertise_address: (self.advertise_address.as_deref())
                .map(|address| parse_url("advertise_address", address))
                .transpose()?,
            controller_addresses: (self.controller.iter())
                .map(|url| parse_url("controller", url))
                .collect::<Result<_, _>>()?,
            zone: self.zone.clone(),
            idle_timeout,
            drain_timeout,
            busy_poll: *self.busy_poll,
            balance_threshold: self.balance_connections.then_some(DEFAULT_BALANCE_THRESHOLD),
            enable_failpoints: self.enable_failpoints,
            ..ServerSettings::new(self.id.clone(), memory_bytes, disk_bytes)
        };
        settings.storage.account_bytes = self.create_memory_plan()?.account_bytes;
        self.tuning.apply_overrides(&mut settings.storage)?;
        // An eighth of the descriptors is for layer files, and an eighth for object storage.
        let descriptor_share = usize::try_from(descriptor_limit / 8).unwrap_or(usize::MAX);
        let RuntimeConfig { worker_count, reactor_count, .. } = self.create_runtime_config();
        let worker_count = worker_count.max(reactor_count);
        let own_count = BASE_DESCRIPTOR_COUNT + DESCRIPTORS_PER_WORKER * worker_count;
        let connection_count = descriptor_share.saturating_mul(6).saturating_sub(own_count);
        if connection_count < MIN_CONNECTION_COUNT {
            return Err(ServerError::InvalidConfig(format!(
                "the descriptor limit {descriptor_limit} is too low for {worker_count} workers; raise RLIMIT_NOFILE to at least {}",
                (own_count + MIN_CONNECTION_COUNT).div_ceil(6) * 8
            )));
        }
        settings.max_connections = self
            .max_connections
            .min(connection_count)
            .min((memory_bytes / MEMORY_BYTES_PER_CONNECTION) as usize);
        settings.storage.max_open_file_count =
            settings.storage.max_open_file_count.min(descriptor_share);
        tracing::info!(
            memory_limit = %ByteSize(memory_bytes),
            local_disk_limit = %ByteSize(disk_bytes),
            max_connections = settings.max_connections,
            "resource limits"
        );
        Ok(settings)
    }

    /// Returns the limits of the memory and of the local disk. Files on tmpfs or ramfs occupy memory too,
    /// so the defaults then leave room for each other.
    pub(super) fn resolve_limits(&self) -> Result<(u64, u64), ServerError> {
        let wrap_error = |cause| ServerError::DataDirectory { path: self.data_dir.clone(), cause };
        let memory = get_available_memory();
        let available = ByteSize(memory.cgroup_bytes.unwrap_or(memory.physical_bytes));
        let get_free_bytes = || get_available_disk_bytes(&self.data_dir).map_err(wrap_error);
        let mut disk_bytes = match self.local_disk_limit {
            Some(limit) => limit.0,
            None => get_free_bytes()? / 2,
        };
        let mut tmpfs_bytes = 0;
        if is_in_memory(&self.data_dir).map_err(wrap_error)? {
            if self.local_disk_limit.is_none() {
                let unused_bytes =
                    self.memory_limit.map(|limit| available.0.saturating_sub(limit.0));
                disk_bytes = disk_bytes.min(unused_bytes.unwrap_or(available.0 / 4));
            }
            tmpfs_bytes = disk_bytes.min(get_free_bytes()?);
        }
        let max_limit = ByteSize(available.0.saturating_sub(tmpfs_bytes));
        let limit = self.memory_limit.unwrap_or_else(|| {
            ByteSize(get_default_memory_limit()).max(MIN_MEMORY_LIMIT).min(max_limit)
        });
        if (MIN_MEMORY_LIMIT..=max_limit).contains(&limit) {
            return Ok((limit.0, disk_bytes));
        }
        let cache =
            format!(" beside its local_disk_limit of {} on tmpfs or ramfs", ByteSize(tmpfs_bytes));
        Err(ServerError::InvalidConfig(format!(
            "memory_limit {limit} must be from {MIN_MEMORY_LIMIT} to the {max_limit} that this \
             process may use{}",
            if tmpfs_bytes > 0 { &cache } else { "" }
        )))
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use pagestore_platform::{Environment, SimulatedNetwork};

    use super::*;

    fn resolve_settings(
        options: &str,
        descriptor_limit: u64,
    ) -> Result<ServerSettings, ServerError> {
        let line = format!(
            "server --id=a --controller=controller:1 --s3-endpoints=http://store {options}"
        );
        let command = ServerConfig::augment_args(Command::new("server"));
        let matches = command.try_get_matches_from(line.split_whitespace()).unwrap();
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "a");
        let config = ServerConfig::from_arg_matches(&matches).unwrap();
        config.resolve_settings(&*environment.network, descriptor_limit)
    }

    #[test]
    fn a_cache_on_tmpfs_and_the_memory_limit_must_fit_in_memory_together() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let memory = get_available_memory();
        let (path, memory_bytes) =
            (directory.path().display(), memory.cgroup_bytes.unwrap_or(memory.physical_bytes));
        let options = format!("--data-dir={path} --memory-limit={}", memory_bytes - (1 << 20));
        let settings = resolve_settings(&options, 1 << 16).unwrap();
        assert!(settings.storage.local_disk_bytes <= 1 << 20);
        let error =
            resolve_settings(&format!("{options} --local-disk-limit=2MiB"), 1 << 16).unwrap_err();
        assert!(error.to_string().contains("tmpfs"), "{error}");
    }

    #[test]
    fn a_memory_limit_that_the_server_cannot_keep_is_refused() {
        let options = "--data-dir=. --local-disk-limit=1MiB --memory-limit";
        resolve_settings(&format!("{options}=256MiB"), 1 << 16).unwrap();
        let error = resolve_settings(&format!("{options}=255MiB"), 1 << 16).unwrap_err();
        assert!(error.to_string().contains("must be from 256.0 MiB"), "{error}");
    }

    #[test]
    fn more_reactors_than_the_memory_limit_allows_are_refused() {
        let options = "--data-dir=. --local-disk-limit=1MiB --memory-limit=256MiB --reactor-count";
        resolve_settings(&format!("{options}=16"), 1 << 16).unwrap();
        let error = resolve_settings(&format!("{options}=17"), 1 << 16).unwrap_err();
        assert!(error.to_string().contains("allows 16 workers"), "{error}");
    }

    #[test]
    fn the_descriptors_of_the_workers_are_not_given_to_connections() {
        let options =
            "--data-dir=. --memory-limit=8GiB --local-disk-limit=1MiB --reactor-count=512";
        let settings = resolve_settings(options, 8192).unwrap();
        let (worker_count, store_count) = (6 * 512, 8192 / 8);
        let shared_count = settings.max_connections + settings.storage.max_open_file_count;
        assert!(shared_count + worker_count + store_count <= 8192, "{shared_count}");
        let error = resolve_settings(options, 2048).unwrap_err();
        assert!(error.to_string().contains("descriptor limit 2048"), "{error}");
    }
}
