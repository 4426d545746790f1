//! The command line of `pagestore bench`.

use std::path::PathBuf;

/// What to run and where to report it.
#[derive(Clone, Default, clap::Args)]
pub struct BenchOptions {
    /// The workload file
    #[arg(value_name = "WORKLOAD.toml", required_unless_present = "roofline")]
    pub workload: Option<PathBuf>,

    /// Run the socket ceiling and the built-in benchmarks, or only those named
    #[arg(long, value_name = "NAME", num_args = 0.., value_delimiter = ',')]
    #[arg(conflicts_with_all = ["workload", "controller", "rate_scale", "duration_s"])]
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

    /// Replace the workload's duration; such a run is not a pass
    #[arg(long, value_name = "SECONDS", value_parser = parse_positive_number)]
    pub duration_s: Option<f64>,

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

    /// The `pagestore` executable that the nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    pub executable: Option<PathBuf>,
}

impl LaunchOptions {
    /// The default is not /tmp, which is often a tmpfs, where files count as memory.
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        let get_default = || std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into();
        self.data_dir.clone().unwrap_or_else(get_default)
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
}

fn parse_positive_number(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1e-6..=400_000.0).contains(number));
    number.ok_or_else(|| "expected a number from 0.000001 to 400000".to_owned())
}
