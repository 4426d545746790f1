//! One node of a local cluster, across its restarts.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

use parking_lot::Mutex;
use reqwest::StatusCode;
use rustix::process::Signal;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::{
    ClusterError, NodeConfig, NodeDescription, Role,
    files::{create_directory, ignore_not_found},
    ports::PortReservation,
    process::Process,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
/// A node promises to exit within 30 s of SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(35);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A node and its current process, which is killed when the node is dropped.
pub struct Node {
    pub(crate) id: String,
    pub(crate) role: Role,
    pub(crate) port: PortReservation,
    pub(crate) url_scheme: &'static str,
    pub(crate) health_path: &'static str,
    pub(crate) data_directory: PathBuf,
    pub(crate) log_path: PathBuf,
    pub(crate) config: NodeConfig,
    pub(crate) command: Vec<String>,
    pub(crate) http_client: reqwest::Client,
    pub(crate) process: Mutex<Option<Process>>,
}

impl Node {
    pub fn get_id(&self) -> &str {
        &self.id
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns `host:port`.
    pub fn get_address(&self) -> String {
        self.port.get_address()
    }

    pub fn get_url(&self) -> String {
        format!("{}://{}", self.url_scheme, self.get_address())
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }

    pub fn get_log_path(&self) -> &Path {
        &self.log_path
    }

    /// Returns the pid of the current process, or `None` once it has exited.
    pub fn get_pid(&self) -> Option<u32> {
        let process = self.process.lock();
        process.as_ref().filter(|process| process.get_exit_status().is_none()).map(Process::get_pid)
    }

    pub fn is_running(&self) -> bool {
        self.get_pid().is_some()
    }

    /// Starts a process and waits until its `/health` succeeds. For a controller any response
    /// counts, because a standby answers 503.
    pub async fn start(&self) -> Result<(), ClusterError> {
        self.spawn_process()?;
        match self.role {
            Role::Controller => {
                self.wait_until_ready(|| async { self.get_health().await.is_some() }).await
            }
            Role::Server | Role::LogServer | Role::ObjectServer => self.wait_until_healthy().await,
        }
    }

    /// Waits until `/health` succeeds, and names nothing that the node waits for.
    pub async fn wait_until_healthy(&self) -> Result<(), ClusterError> {
        self.wait_until_ready(|| async {
            self.get_health()
                .await
                .is_some_and(|(status, body)| status == StatusCode::OK && body["reason"].is_null())
        })
        .await
    }

    pub(crate) async fn get_health(&self) -> Option<(StatusCode, Value)> {
        let response = self.http_client.get(self.get_url() + self.health_path).send().await.ok()?;
        Some((response.status(), response.json().await.unwrap_or_default()))
    }

    /// Starts a process without waiting for it. The previous process must have exited.
    pub fn spawn_process(&self) -> Result<(), ClusterError> {
        let mut process = self.process.lock();
        if process.as_ref().is_some_and(|process| process.get_exit_status().is_none()) {
            return Err(ClusterError::StillRunning(self.id.clone()));
        }
        create_directory(&self.data_directory)?;
        let open_log = || {
            let file = File::options().create(true).append(true).open(&self.log_path);
            file.map_err(ClusterError::for_file("open", &self.log_path))
        };
        let command_line = [&self.config.wrapper_command[..], &self.command].concat();
        let mut command = Command::new(&command_line[0]);
        // Inherited options could point the node at another cluster's storage or credentials.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("PAGESTORE_") && !text.starts_with("PAGESTORE_LOG_") {
                command.env_remove(&name);
            }
        }
        command.args(&command_line[1..]).envs(self.config.environment_variables.iter().cloned());
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        let result = match self.config.pre_exec_hook.clone() {
            None if !self.config.wrapper_command.is_empty() => Process::spawn_self_binding(command),
            hook => Process::spawn(command, hook),
        };
        *process = Some(result.map_err(|cause| self.wrap_error("start", cause))?);
        Ok(())
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<(), ClusterError> {
        let result =
            self.process.lock().as_ref().map_or(Ok(()), |process| process.send_signal(signal));
        result.map_err(|cause| self.wrap_error("signal", cause))
    }

    /// Waits for the current process. A node that was never started counts as a success.
    pub async fn wait_for_exit(&self) -> ExitStatus {
        let exit = self.process.lock().as_ref().map(Process::wait_for_exit);
        match exit {
            Some(exit) => exit.await,
            None => ExitStatus::default(),
        }
    }

    /// Sends SIGTERM and waits for the exit. A process that exceeds the shutdown limit is killed.
    pub async fn stop(&self) -> Result<ExitStatus, ClusterError> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        if let Ok(status) = timeout(SHUTDOWN_TIMEOUT, self.wait_for_exit()).await {
            return Ok(status);
        }
        self.kill().await?;
        Err(ClusterError::ShutdownTimeout { id: self.id.clone(), timeout: SHUTDOWN_TIMEOUT })
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill(&self) -> Result<ExitStatus, ClusterError> {
        self.send_signal(Signal::KILL)?;
        Ok(self.wait_for_exit().await)
    }

    /// Removes the data directory. The process must have exited.
    pub fn erase_disk(&self) -> Result<(), ClusterError> {
        if self.is_running() {
            return Err(ClusterError::StillRunning(self.id.clone()));
        }
        ignore_not_found(fs::remove_dir_all(&self.data_directory))
            .map(drop)
            .map_err(ClusterError::for_file("remove", &self.data_directory))
    }

    /// Returns the last lines of the log, for error messages.
    pub fn read_log_tail(&self) -> String {
        let content = fs::read(&self.log_path).unwrap_or_default();
        let text = String::from_utf8_lossy(&content);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    pub(crate) fn describe(&self) -> NodeDescription {
        NodeDescription {
            id: self.id.clone(),
            role: self.role,
            pid: self.process.lock().as_ref().map_or(0, Process::get_pid),
            command: self.command.clone(),
            data_dir: self.data_directory.clone(),
            url: self.get_url(),
            log_file: self.log_path.clone(),
        }
    }

    /// Polls `is_ready` until it returns true, the process exits or the start-up times out.
    pub(crate) async fn wait_until_ready<F: Future<Output = bool>>(
        &self,
        is_ready: impl Fn() -> F,
    ) -> Result<(), ClusterError> {
        let polling = timeout(STARTUP_TIMEOUT, async {
            while !is_ready().await {
                sleep(POLL_INTERVAL).await;
            }
        });
        tokio::select! {
            biased;
            status = self.wait_for_exit() => Err(ClusterError::ExitedDuringStartup {
                id: self.id.clone(),
                status,
                log_tail: self.read_log_tail(),
            }),
            result = polling => result.map_err(|_| ClusterError::StartupTimeout {
                id: self.id.clone(),
                timeout: STARTUP_TIMEOUT,
                log_tail: self.read_log_tail(),
            }),
        }
    }

    pub(crate) fn wrap_error(&self, action: &'static str, cause: io::Error) -> ClusterError {
        ClusterError::Process { action, id: self.id.clone(), cause }
    }
}
