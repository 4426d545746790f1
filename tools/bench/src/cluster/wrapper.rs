//! `pagestore bench exec-node`: applies a node's limits to its own process, then executes the node.
//!
//! A `pre_exec` closure would make the runner `fork`, which stalls the generator in proportion to
//! the runner's memory. See "The stall at a restart" in `journal/soak.md`.

use std::{
    convert::Infallible,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use pagestore_local_cluster::bind_to_launcher;

use super::{cgroup::join_cgroup, cpu_layout::pin_current_thread};
use crate::BenchError;

#[derive(Clone, clap::Args)]
pub struct WrapperOptions {
    /// The parent process, with which the node ends
    #[arg(long, value_name = "PID")]
    runner_pid: u32,
    /// The node's CPUs, separated by commas
    #[arg(long, value_name = "INDEX", value_delimiter = ',', required = true)]
    #[arg(value_parser = clap::value_parser!(u16).range(..rustix::thread::CpuSet::MAX_CPU as i64))]
    cpus: Vec<u16>,
    /// The node's memory cgroup
    #[arg(long, value_name = "DIR")]
    cgroup_dir: Option<PathBuf>,
    /// The node's executable and arguments
    #[arg(value_name = "COMMAND", last = true, required = true)]
    command_line: Vec<String>,
}

/// Returns the prefix of a node's command line. It runs the runner's own executable, even if the
/// file has been replaced or `--node-binary` names another build.
pub(super) fn create_wrapper_command(
    cpus: &[usize],
    cgroup_directory: Option<&Path>,
) -> Vec<String> {
    let mut command = ["/proc/self/exe", "bench", "exec-node"].map(String::from).to_vec();
    command.push(format!("--runner-pid={}", std::process::id()));
    command.extend(cpus.iter().map(|cpu| format!("--cpus={cpu}")));
    command.extend(cgroup_directory.map(|path| format!("--cgroup-dir={}", path.display())));
    command.push("--".to_owned());
    command
}

/// Must run on the main thread, whose parent-death signal and CPU affinity the node inherits.
pub(crate) fn execute_node(options: &WrapperOptions) -> Result<Infallible, BenchError> {
    let WrapperOptions { runner_pid, cpus, cgroup_dir, command_line } = options;
    bind_to_launcher(*runner_pid)
        .map_err(BenchError::for_system(format!("bind to the parent process {runner_pid}")))?;
    // The generator disables them for itself, and a child inherits that.
    rustix::thread::disable_transparent_huge_pages(false)
        .map_err(|errno| BenchError::for_system("enable transparent huge pages")(errno.into()))?;
    pin_current_thread(&Vec::from_iter(cpus.iter().copied().map(usize::from)))
        .map_err(BenchError::for_system(format!("set the CPU affinity to {cpus:?}")))?;
    if let Some(directory) = cgroup_dir {
        join_cgroup(directory).map_err(BenchError::for_system("join the memory cgroup"))?;
    }
    let cause = Command::new(&command_line[0]).args(&command_line[1..]).exec();
    Err(BenchError::for_system(format!("execute {}", command_line[0]))(cause))
}
