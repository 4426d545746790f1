//! The command line of `pagestore bench`.

use std::path::PathBuf;

use crate::{cluster::wrapper::WrapperOptions, shard::Shard};

/// What to run and where to report it.
#[derive(Clone, Default, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchOptions {
    #[command(subcommand)]
    pub command: Option<BenchCommand>,

    /// The workload file
    #[arg(value_name = "WORKLOAD.toml", required_unless_present = "roofline")]
    pub workload: Option<PathBuf>,

    /// Run the socket ceiling and the built-in benchmarks, or only those named
    #[arg(long, value_name = "NAME", num_args = 0.., value_delimiter = ',')]
    #[arg(conflicts_with_all = ["workload", "controller", "duration_s"])]
    pub roofline: Option<Vec<String>>,

    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,

    /// Replace the workload's seed
    #[arg(long, allow_negative_numbers = true)]
    pub seed: Option<i64>,

    /// Multiply every stream's rate; such a run is not a pass
    #[arg(long, value_name = "FACTOR", value_parser = parse_positive_number)]
    pub rate_scale: Option<f64>,

    /// Multiply the rate of read streams only, for a slow network; such a run is not a pass
    #[arg(long, value_name = "FACTOR", value_parser = parse_positive_number)]
    #[arg(conflicts_with_all = ["roofline", "rate_scale"])]
    pub read_rate_scale: Option<f64>,

    /// Replace the workload's duration; such a run is not a pass
    #[arg(long, value_name = "SECONDS", value_parser = parse_positive_number)]
    pub duration_s: Option<f64>,

    /// Replace the workload's cpu_count, to leave CPUs for the generator; such a run is not a pass
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub server_cpus: Option<u16>,

    /// The number of generator threads [default: one for each CPU of the generator]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub generator_threads: Option<u16>,

    /// Print each create, delete, move and fault as it ends
    #[arg(long)]
    pub narrate: bool,

    #[command(flatten)]
    pub launch: LaunchOptions,

    #[command(flatten)]
    pub existing: ExistingClusterOptions,
}

/// How to start the cluster that a workload describes.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Started cluster")]
pub struct LaunchOptions {
    /// Where to create the cluster's temporary directory [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// Where to create the object server's temporary directory [default: --data-dir]
    #[arg(long, value_name = "DIR")]
    pub object_store_dir: Option<PathBuf>,

    /// Copy the nodes' logs to this directory after the run
    #[arg(long, value_name = "DIR")]
    pub log_dir: Option<PathBuf>,

    /// An argument to add to each server's command line; may be repeated
    #[arg(long = "server-arg", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_args: Vec<String>,

    /// A shell command to run repeatedly beside the streams, with PAGESTORE_URL and PAGESTORE_TOKEN
    #[arg(long, value_name = "COMMAND", conflicts_with = "controller")]
    pub client_command: Option<String>,

    /// Use TLS on every connection
    #[arg(long, conflicts_with = "controller")]
    pub tls: bool,

    /// Do not pass --pin-threads to servers that have their CPUs to themselves
    #[arg(long)]
    pub no_pin_threads: bool,

    /// The `pagestore` executable that the nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    pub node_binary: Option<PathBuf>,
}

impl LaunchOptions {
    /// The default is not /tmp, which is often a tmpfs, where files count as memory.
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        let get_default = || std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into();
        self.data_dir.clone().unwrap_or_else(get_default)
    }

    pub(crate) fn get_object_store_directory(&self) -> PathBuf {
        self.object_store_dir.clone().unwrap_or_else(|| self.get_data_directory())
    }
}

/// How to reach a cluster that is already running.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Existing cluster")]
pub struct ExistingClusterOptions {
    /// Use the cluster at this URL; its limits are not enforced, so the run is not a pass
    #[arg(long, value_name = "URL")]
    pub controller: Option<String>,

    /// The cluster's admin token
    #[arg(long, env = "PAGESTORE_TOKEN", hide_env_values = true)]
    pub token: Option<String>,

    /// The certificate authority of a cluster that uses TLS
    #[arg(long, value_name = "FILE", requires = "controller")]
    pub tls_ca_file: Option<PathBuf>,

    /// The object servers to sample for the `cluster` metrics
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "controller")]
    pub object_servers: Vec<String>,

    /// A program that performs server actions and outages, called with an operation (stop, kill,
    /// erase, start, suspend or resume) and a server id or `object-store`
    #[arg(long, value_name = "FILE", requires = "controller")]
    pub node_command: Option<PathBuf>,

    /// Perform no server action or outage, but expect each at its time and measure it
    #[arg(long, requires_all = ["controller", "start_at"], conflicts_with = "node_command")]
    pub observe_actions: bool,

    /// Send only this part of the workload, beside the generators that send the others
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["controller", "start_at", "samples"])]
    pub shard: Option<Shard>,

    /// After the initial load, wait and start at this time
    #[arg(long, value_name = "UNIX_SECONDS", requires = "controller", value_parser = parse_unix_time)]
    pub start_at: Option<f64>,

    /// Write all samples to this file, for `pagestore bench merge`
    #[arg(long, value_name = "FILE", requires = "controller")]
    pub samples: Option<PathBuf>,

    /// Do not delete the run's databases at its end
    #[arg(long, requires = "controller")]
    pub keep_databases: bool,
}

#[derive(Clone, clap::Subcommand)]
pub enum BenchCommand {
    /// Combine the samples of all shards of a run into one report
    Merge {
        /// The files that --samples wrote
        #[arg(value_name = "FILE", required = true)]
        samples: Vec<PathBuf>,
        /// Write the JSON report to this file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Draw JSON reports as an SVG file
    #[command(subcommand)]
    Plot(PlotCommand),
    /// Answer `measure-ceiling` with constant pages, without authentication, until stopped
    ServeCeiling {
        /// The address to listen on
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Measure how many pages per second the network carries from `serve-ceiling` processes
    MeasureCeiling {
        /// The servers, separated by commas
        #[arg(value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        addresses: Vec<String>,
        /// The connections to all servers together
        #[arg(long, value_name = "COUNT", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
        connections: u16,
        /// The requests in flight on each connection
        #[arg(long, value_name = "COUNT", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=1024))]
        depth: u16,
        /// How long to send requests
        #[arg(long, value_name = "SECONDS", default_value_t = 5.0, value_parser = parse_positive_number)]
        duration_s: f64,
    },
    /// Apply a node's limits and execute it; the runner starts its nodes with this
    #[command(hide = true)]
    ExecNode(WrapperOptions),
}

#[derive(Clone, clap::Subcommand)]
pub enum PlotCommand {
    /// Latency and throughput per second of one run
    Timeline {
        /// A JSON report
        report: PathBuf,
        /// The SVG file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Memory, descriptors, disk space, objects and p99 over a run with a `[resources]` table
    Trends {
        /// A JSON report
        report: PathBuf,
        /// The SVG file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Latency against the read rate of several runs, with one line per directory
    Load {
        /// JSON reports
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// The SVG file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

fn parse_unix_time(text: &str) -> Result<f64, String> {
    let time = text.parse().ok().filter(|time| (1e9..1e10).contains(time));
    time.ok_or_else(|| "expected seconds since 1970, as `date +%s` prints them".to_owned())
}

fn parse_positive_number(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1e-6..=400_000.0).contains(number));
    number.ok_or_else(|| "expected a number from 0.000001 to 400000".to_owned())
}
