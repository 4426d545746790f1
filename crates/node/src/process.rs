//! The signals that end a node.

use std::{env, io, path::Path, time::Duration};

use futures::StreamExt;
use pagestore_platform::replace_process_image;
use signal_hook_tokio::Signals;
use tokio::time::timeout;

use crate::LogQueue;

/// Receives SIGTERM and SIGINT.
pub struct ProcessSignals(Signals);

impl ProcessSignals {
    /// Replaces the default actions of both signals. Must be called inside a tokio runtime.
    pub fn install() -> io::Result<Self> {
        // Tools send SIGHUP to request a reload. Nodes reload by themselves, so it must only not end
        // them.
        Signals::new([libc::SIGTERM, libc::SIGINT, libc::SIGHUP]).map(Self)
    }

    /// Waits for either signal. Cancel-safe.
    pub async fn wait_for_termination(&mut self) {
        while self.0.next().await == Some(libc::SIGHUP) {}
    }

    /// Executes `executable` with the arguments and the process id of this process, and with `variables` added.
    /// Returns only on failure, or if a signal has asked the process to end.
    pub async fn restart_process(
        self,
        executable: &Path,
        variables: &[(&str, &str)],
    ) -> io::Result<()> {
        LogQueue::flush_before_exit();
        if self.remove_handlers().await {
            return Ok(());
        }
        Err(replace_process_image(executable, env::args_os(), variables))
    }

    /// Must precede `execve`, which discards a signal that a handler has received. From then on either
    /// signal kills the process, and SIGHUP is ignored. Returns whether either has arrived before.
    async fn remove_handlers(mut self) -> bool {
        let actions = [
            (libc::SIGTERM, libc::SIG_DFL),
            (libc::SIGINT, libc::SIG_DFL),
            (libc::SIGHUP, libc::SIG_IGN),
        ];
        for (number, action) in actions {
            // SAFETY: neither action runs code in this process.
            unsafe { libc::signal(number, action) };
        }
        // The runtime delivers the received signals before it fires a timer.
        timeout(Duration::from_millis(1), self.wait_for_termination()).await.is_ok()
    }
}
