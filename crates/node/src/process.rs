//! The signals that end a node.

use std::{io, time::Duration};

use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::timeout,
};

/// Receives SIGTERM and SIGINT.
pub struct ProcessSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl ProcessSignals {
    /// Replaces the default actions of both signals. Must be called inside a tokio runtime.
    pub fn install() -> io::Result<Self> {
        // Tools send SIGHUP to request a reload. Nodes reload by themselves, so it must only not end
        // them. The handler stays installed after the drop.
        drop(signal(SignalKind::hangup())?);
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    /// Waits for either signal. Cancel-safe.
    pub async fn wait_for_termination(&mut self) {
        tokio::select! {
            biased;
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }

    /// Must precede `execve`, which discards a signal that a handler has received. From then on either
    /// signal kills the process, and SIGHUP is ignored. Returns whether either has arrived before.
    pub async fn remove_handlers(mut self) -> bool {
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
