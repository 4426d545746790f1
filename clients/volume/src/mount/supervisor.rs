//! Runs the command only while its view of the volume is current.
//!
//! An engine answers queries from its own cache, without any request to the volume. So it is killed
//! when the volume fails, and stopped while a fence could go unnoticed.

use std::{future::poll_fn, io, task::Poll, time::Duration};

use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, User},
};
use rustix::process::{WaitOptions, wait};
use tokio::{
    signal::unix::{self, SignalKind},
    time::{sleep, timeout},
};

use super::{
    RunOptions,
    process_tree::{signal_descendants, spawn_command},
};
use crate::{Result, VolumeError, storage::Volume};

const TERMINATION_SIGNALS: [Signal; 3] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGQUIT];
const OTHER_SIGNALS: [Signal; 4] =
    [Signal::SIGHUP, Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGCHLD];
/// Bounds the stale answers of a partitioned instance. It exceeds the duration of a failover.
const MAX_UNCONFIRMED_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A killed process can remain in a system call of another file system.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Supervisor {
    signal_streams: Vec<(Signal, unix::Signal)>,
}

impl Supervisor {
    pub fn new() -> Result<Self> {
        let signal_streams = (TERMINATION_SIGNALS.into_iter().chain(OTHER_SIGNALS))
            .map(|signal| Ok((signal, unix::signal(SignalKind::from_raw(signal as i32))?)))
            .collect::<io::Result<_>>()
            .map_err(VolumeError::wrap_io("install the signal handlers"))?;
        Ok(Self { signal_streams })
    }

    /// Runs `task`, unless a termination signal arrives first.
    pub async fn run_until_terminated<T>(
        &mut self,
        action: &str,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let termination =
            async { while !TERMINATION_SIGNALS.contains(&self.receive_signal().await) {} };
        tokio::select! {
            biased;
            result = task => result,
            () = termination => Err(VolumeError::wrap_io(action)(io::ErrorKind::Interrupted)),
        }
    }

    /// Returns the exit code once the command and all its descendants have ended.
    pub async fn run_command(
        &mut self,
        volume: &Volume,
        options: &RunOptions,
        user: Option<&User>,
    ) -> Result<u8> {
        let command_id = spawn_command(options, user)
            .map_err(VolumeError::wrap_io(format!("run {}", options.program.display())))?;
        let mut is_stopped = false;
        let result = loop {
            tokio::select! {
                biased;
                error = volume.wait_for_failure() => break Err(error),
                signal = self.receive_signal() => {
                    if is_stopped && TERMINATION_SIGNALS.contains(&signal) {
                        // A clean shutdown would need the cluster.
                        let cause = io::Error::other(format!("terminated by {signal}"));
                        volume.record_failure(VolumeError::wrap_io("reach the cluster")(cause));
                    } else if signal != Signal::SIGCHLD {
                        _ = kill(command_id, signal);
                    } else if let (Some(exit_code), _) = reap_children(command_id) {
                        break Ok(exit_code);
                    }
                }
                () = sleep(POLL_INTERVAL) => {}
            }
            let is_unconfirmed =
                volume.backend.get_unconfirmed_duration() > MAX_UNCONFIRMED_DURATION;
            if is_unconfirmed && !is_stopped {
                signal_descendants(Signal::SIGSTOP);
                tracing::warn!("the command is paused until the cluster confirms the writer epoch");
            } else if is_stopped && !is_unconfirmed {
                signal_descendants(Signal::SIGCONT);
                tracing::info!("the command is resumed");
            }
            is_stopped = is_unconfirmed;
        };
        _ = timeout(EXIT_TIMEOUT, kill_descendants(command_id)).await;
        result
    }

    async fn receive_signal(&mut self) -> Signal {
        poll_fn(|context| {
            (self.signal_streams.iter_mut())
                .find_map(|(signal, stream)| {
                    stream.poll_recv(context).is_ready().then_some(*signal)
                })
                .map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

async fn kill_descendants(command_id: Pid) {
    while let (_, true) = reap_children(command_id) {
        signal_descendants(Signal::SIGKILL);
        sleep(POLL_INTERVAL / 10).await;
    }
}

/// Returns the command's exit code if it was among the ended children, and whether any child is left.
fn reap_children(command_id: Pid) -> (Option<u8>, bool) {
    let mut exit_code = None;
    loop {
        match wait(WaitOptions::NOHANG) {
            Ok(Some((id, status))) if id.as_raw_pid() == command_id.as_raw() => {
                let signal_code = status.terminating_signal().map(|signal| 128 + signal);
                exit_code = status.exit_status().or(signal_code).map(|code| code as u8);
            }
            Ok(Some(_)) => {}
            Ok(None) => return (exit_code, true),
            Err(_) => return (exit_code, false),
        }
    }
}
