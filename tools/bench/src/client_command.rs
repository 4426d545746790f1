//! Runs another client program beside the streams.

use std::process::{Command, Stdio};

use pagestore_local_cluster::LocalCluster;

use crate::{
    cluster::cpu_layout::{CpuLayout, pin_current_thread},
    context::{RunContext, ViolationKind},
};

/// Runs the shell command `command_line` repeatedly until it fails, or ends after `duration_s`.
pub(crate) async fn repeat_client_command(
    context: &RunContext,
    cluster: &LocalCluster,
    layout: &CpuLayout,
    command_line: &str,
) {
    while context.clock.get_time() < context.plan.workload.duration_s {
        let mut command = Command::new("sh");
        command.args(["-c", command_line]).stdin(Stdio::null());
        command.env("PAGESTORE_URL", cluster.get_controller_url());
        command.env("PAGESTORE_TOKEN", cluster.get_admin_token());
        command.env_remove("PAGESTORE_CA_FILE");
        command.envs(cluster.get_ca_file().map(|path| ("PAGESTORE_CA_FILE", path)));
        let cpus = [layout.servers.concat(), layout.support.clone()].concat();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // The command inherits the CPUs of this thread, which exclude those of the generator.
        std::thread::spawn(move || {
            sender.send(pin_current_thread(&cpus).and_then(|()| command.status()))
        });
        let failure = match receiver.await.expect("the thread sends the exit status") {
            Ok(status) if status.success() => continue,
            Ok(status) => status.to_string(),
            Err(error) => error.to_string(),
        };
        return context.violations.record(ViolationKind::FailedClientCommand, || {
            format!("at {:.3} s: {failure}", context.clock.get_time())
        });
    }
}
