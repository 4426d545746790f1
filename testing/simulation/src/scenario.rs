//! The parameters of one run.
//!
//! Each run enables a random subset of the faults and operations. With all of them in every run,
//! the destructive ones would keep the cluster from reaching the states that the others need.

use std::time::Duration;

use pagestore_bucket::MemoryFaults;
use pagestore_server::ServerSettings;
use pagestore_types::PageSize;

use crate::{faults::Fault, random::Random, workload::Operation};

/// It outlasts every run and every clock jump.
const LONG_GRACE_PERIOD: Duration = Duration::from_secs(24 * 3600);
const KIB: u64 = 1024;
const MIB: u64 = KIB * KIB;

/// A family of scenarios.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Tiny databases and limits, so that a short run reaches every maintenance path
    Small,
    /// The product's default settings, and many databases with real page sizes and counts
    Realistic,
    /// Like `small`, and the object store silently loses and misplaces writes
    Damage,
    /// Like `small`, with the commit logs on log servers
    Replicated,
    /// Like `small` or `replicated`, and some commits are sent as streams
    Streaming,
    /// Like `small` or `streaming`, and every database has limits, and its usage is checked
    Limits,
    /// Like `small`, with branches, recoverable deletions, undeletes, rewinds and renames
    Branching,
    /// Like `branching`, with backups, restores and revoked tokens
    Backups,
    /// Like one of the other small profiles, with memory for so few attachments that they are evicted constantly
    Eviction,
    /// Databases are deleted and tokens are revoked while their server is partitioned for longer than its lease
    Partition,
    /// Like one of the other small profiles, on a cluster that starts at the previous format level and is finalized under faults
    Upgrade,
    /// Like one of the other small profiles. All nodes then stop, the store returns to an older copy or loses objects, and `cluster recover` runs
    Recovery,
    /// Like `small`, `replicated` or `streaming`. The writers have a prefix token, which is replaced and revoked
    Tokens,
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub server_count: usize,
    pub controller_count: usize,
    pub log_server_count: usize,
    pub database_count: usize,
    pub writer_count: usize,
    pub page_size: PageSize,
    pub max_page_count: u64,
    /// The largest number of records in an ordinary commit.
    pub max_record_count: usize,
    /// The share of commits that are large enough to be sent in parts.
    pub large_commit_probability: f64,
    pub has_streamed_commits: bool,
    /// The `max_size_bytes` of every database, which then also gets rate limits.
    pub max_size_bytes: Option<u64>,
    pub has_branches: bool,
    pub has_backups: bool,
    pub has_disaster: bool,
    pub has_prefix_tokens: bool,
    /// When the finalization starts. With `None`, the cluster is created at the latest format level.
    pub finalization_delay: Option<Duration>,
    pub deletion_grace_period: Duration,
    /// How long the workload and the faults run.
    pub duration: Duration,
    pub request_timeout: Duration,
    pub max_commit_interval_ms: u32,
    pub max_operation_interval_ms: u32,
    pub max_fault_interval_ms: u32,
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    pub max_network_latency_ms: u64,
    pub stream_buffer_bytes: usize,
    pub disk_latency: Duration,
    /// The faults of the object store outside any [`Fault::StoreErrors`].
    pub store_faults: MemoryFaults,
    pub has_rebalancing: bool,
    /// Shared by all servers, apart from `id` and `controller_addresses`.
    pub server_settings: ServerSettings,
}

impl Scenario {
    pub fn generate(profile: Profile, random: &Random) -> Self {
        let small = Self::generate_small(random);
        match profile {
            Profile::Small => small,
            Profile::Realistic => Self {
                database_count: random.choose_one(&[2, 8, 30]),
                page_size: PageSize::try_from(random.choose_one(&[4096, 8192, 8192, 65_536]))
                    .expect("the options are valid page sizes"),
                max_page_count: random.choose_one(&[1000, 100_000, 10_000_000]),
                max_record_count: random.choose_one(&[20, 300]),
                large_commit_probability: random.choose_one(&[0.0, 0.02]),
                stream_buffer_bytes: 256 * 1024,
                server_settings: ServerSettings::new(
                    small.server_settings.id.clone(),
                    random.choose_one(&[256, 2048]) * MIB,
                    random.choose_one(&[64, 100_000]) * MIB,
                ),
                ..small
            },
            Profile::Replicated => {
                Self { log_server_count: random.choose_one(&[3, 3, 4, 5]), ..small }
            }
            Profile::Streaming => Self {
                has_streamed_commits: true,
                log_server_count: random.choose_one(&[0, 0, 3]),
                ..small
            },
            Profile::Branching => Self {
                has_branches: true,
                deletion_grace_period: random
                    .choose_one(&[Duration::from_secs(3), LONG_GRACE_PERIOD]),
                has_streamed_commits: random.generate_bool(0.3),
                database_count: random.generate_in_range(2..=5),
                operations: [
                    &small.operations[..],
                    &[Operation::Delete, Operation::Rewind, Operation::Rename],
                ]
                .concat(),
                ..small
            },
            Profile::Limits => Self {
                has_streamed_commits: random.generate_bool(0.3),
                max_size_bytes: Some(small.max_page_count * u64::from(small.page_size) * 2 / 3),
                ..small
            },
            Profile::Backups => {
                Self { has_backups: true, ..Self::generate(Profile::Branching, random) }
            }
            Profile::Eviction => {
                use Profile::{Backups, Branching, Limits, Replicated, Small, Streaming};
                let base =
                    random.choose_one(&[Small, Replicated, Streaming, Limits, Branching, Backups]);
                let mut scenario = Self::generate(base, random);
                let storage = &mut scenario.server_settings.storage;
                storage.max_attachment_bytes = random.choose_one(&[12 * KIB, 24 * KIB, 40 * KIB]);
                storage.min_attachment_age = random.generate_duration(10..=100);
                storage.database_idle_timeout = Some(20 * storage.min_attachment_age);
                Self { database_count: scenario.database_count + 2, ..scenario }
            }
            Profile::Partition => Self {
                server_count: 3,
                controller_count: 2,
                log_server_count: random.choose_one(&[0, 3, 4]),
                database_count: 5,
                request_timeout: Duration::from_secs(3),
                max_operation_interval_ms: 3000,
                max_fault_interval_ms: 2000,
                duration: Duration::from_secs(20),
                operations: vec![Operation::Delete],
                faults: vec![Fault::LongPartition],
                ..small
            },
            Profile::Upgrade => {
                use Profile::{Backups, Branching, Eviction, Replicated, Small, Streaming};
                let base = [Small, Replicated, Streaming, Branching, Backups, Eviction];
                let scenario = Self::generate(random.choose_one(&base), random);
                let delay = scenario.duration * random.generate_in_range(0..=100) / 100;
                let delay = random.choose_one(&[delay, delay, delay, LONG_GRACE_PERIOD]);
                Self { finalization_delay: Some(delay), ..scenario }
            }
            Profile::Recovery => {
                use Profile::{Branching, Replicated, Small, Streaming};
                let base = random.choose_one(&[Small, Replicated, Streaming, Branching]);
                let finalization_delay = random.generate_bool(0.15).then_some(LONG_GRACE_PERIOD);
                Self { has_disaster: true, finalization_delay, ..Self::generate(base, random) }
            }
            Profile::Tokens => {
                let base =
                    [Profile::Small, Profile::Replicated, Profile::Streaming, Profile::Partition];
                Self { has_prefix_tokens: true, ..Self::generate(random.choose_one(&base), random) }
            }
            Profile::Damage => {
                let write_faults = vec![Fault::StoreWriteFaults; small.faults.len() / 2 + 1];
                Self { faults: [&small.faults[..], &write_faults].concat(), ..small }
            }
        }
    }

    pub fn has_short_grace_period(&self) -> bool {
        self.deletion_grace_period < LONG_GRACE_PERIOD
    }

    fn generate_small(random: &Random) -> Self {
        let max_store_latency = Duration::from_millis(random.choose_one(&[1, 5, 5, 40]));
        let error_probability = random.choose_one(&[0.0, 0.0, 0.002, 0.02]);
        Self {
            server_count: random.choose_one(&[1, 2, 2, 3, 3, 3]),
            controller_count: random.generate_in_range(1..=2),
            log_server_count: 0,
            database_count: random.generate_in_range(1..=3),
            writer_count: random.generate_in_range(1..=2),
            page_size: PageSize::try_from(random.choose_one(&[512, 512, 512, 2048]))
                .expect("the options are valid page sizes"),
            max_page_count: random.choose_one(&[2, 8, 40]),
            max_record_count: 20,
            large_commit_probability: if random.generate_bool(0.04) { 0.03 } else { 0.0 },
            has_streamed_commits: false,
            max_size_bytes: None,
            has_branches: false,
            has_backups: false,
            has_disaster: false,
            has_prefix_tokens: false,
            finalization_delay: None,
            deletion_grace_period: LONG_GRACE_PERIOD,
            duration: random.generate_duration(3000..=30_000),
            request_timeout: random.generate_duration(1000..=30_000),
            max_commit_interval_ms: random.choose_one(&[300, 1000, 4000]),
            max_operation_interval_ms: random.choose_one(&[500, 3000]),
            max_fault_interval_ms: random.choose_one(&[2000, 8000]),
            operations: choose_subset(random, Operation::ALL, 0.65),
            faults: choose_subset(random, Fault::ALL, random.choose_one(&[0.15, 0.4, 0.8])),
            max_network_latency_ms: random.choose_one(&[1, 2, 20]),
            stream_buffer_bytes: random.choose_one(&[4096, 256 * 1024]),
            disk_latency: Duration::from_millis(random.choose_one(&[0, 1, 10])),
            store_faults: create_store_faults(max_store_latency, error_probability),
            has_rebalancing: random.generate_bool(0.3),
            server_settings: generate_server_settings(random),
        }
    }
}

/// Returns faults in which each kind of failure has `probability`.
pub(crate) fn create_store_faults(max_latency: Duration, probability: f64) -> MemoryFaults {
    MemoryFaults {
        latency: Duration::ZERO..=max_latency,
        error_probability: probability,
        throttling_probability: probability,
        conflict_probability: probability,
        lost_response_probability: probability,
        late_write_probability: probability,
        late_write_delay: Duration::ZERO..=(max_latency * 200).min(Duration::from_secs(10)),
    }
}

fn choose_subset<T: Copy>(random: &Random, options: &[T], probability: f64) -> Vec<T> {
    options.iter().copied().filter(|_| random.generate_bool(probability)).collect()
}

/// Makes the limits so small that a few hundred commits reach every maintenance path.
fn generate_server_settings(random: &Random) -> ServerSettings {
    let id = "template".parse().expect("the id is valid");
    let local_disk_bytes = random.choose_one(&[32 * KIB, 256 * KIB, 64 * KIB * KIB]);
    let mut settings = ServerSettings::new(id, 16 * KIB * KIB, local_disk_bytes);

    let storage = &mut settings.storage;
    storage.compaction.target_layer_bytes = random.choose_one(&[2 * KIB, 8 * KIB, 64 * KIB]);
    storage.compaction.merge_run_count = random.generate_in_range(2..=4);
    storage.compaction.image_run_count = random.generate_in_range(2..=8);
    storage.max_unflushed_bytes = random.choose_one(&[128 * KIB, 1024 * KIB]);
    storage.max_open_layer_bytes = random.choose_one(&[8 * KIB, 64 * KIB]);
    storage.shared_memory_bytes = storage.max_unflushed_bytes + random.choose_one(&[0, 4096 * KIB]);
    storage.buffer_cache_bytes = (storage.shared_memory_bytes - storage.max_unflushed_bytes) / 64;
    storage.max_unflushed_age = random.generate_duration(500..=120_000);
    storage.max_open_file_count = random.choose_one(&[2, 64]);
    storage.is_compression_enabled = random.generate_bool(0.3);
    storage.is_page_cache_enabled = random.generate_bool(0.5);
    storage.layer_list_length = random.choose_one(&[3, 16, 256]);
    let short_sweep_delay = random.generate_duration(100..=15_000);
    storage.orphan_sweep_delay =
        random.choose_one(&[short_sweep_delay, storage.orphan_sweep_delay]);

    let log = &mut settings.log;
    log.segment_policy.target_bytes = random.choose_one(&[512, 1 << 20]);
    log.segment_policy.max_in_flight_count = random.choose_one(&[2, 32]);
    log.bulk_policy.target_bytes = random.choose_one(&[2048, 4 << 20]);
    log.max_inline_backlog_bytes = random.choose_one(&[512, 64 << 10]);
    log.max_inline_commit_bytes = random.choose_one(&[1024, 512 << 10]);
    log.max_awaited_commit_count = random.choose_one(&[1, 8]);
    log.large_fragment_bytes = random.choose_one(&[128, 32 << 10]);
    log.large_window_bytes = random.choose_one(&[1024, 256 << 10]);
    log.checkpoint_interval = random.generate_duration(100..=5000);
    log.checkpoint_segment_count = random.choose_one(&[3, 16, 512]);
    log.rewritten_pack_bytes = random.choose_one(&[2048, 4 << 20]);
    log.min_merge_width = random.generate_in_range(2..=4);
    log.bulk_grace_period = random.generate_duration(100..=10_000);
    settings
}
