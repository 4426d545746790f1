//! Runs the command only while its view of the volume is current.
//!
//! An engine answers queries from its own cache, without any request to the volume. So it is killed
//! when the volume fails, and stopped while a fence could go unnoticed.

use std::{io, process::Command, time::Duration};

use nix::sys::signal::{Signal, kill};
use tokio::time::sleep;

use super::{
    guard::SUPERVISOR_EXIT_SIGNAL,
    process_tree::{kill_descendants, reap_children, signal_descendants, spawn_command},
    signals::{Signals, TERMINATION_SIGNALS},
};
use crate::{Result, VolumeError, storage::Volume};

/// Bounds the stale answers of a partitioned instance. It exceeds the duration of a failover.
const MAX_UNCONFIRMED_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the exit code once the command and all its descendants have ended.
pub async fn supervise_command(
    volume: &Volume,
    signals: &mut Signals,
    guard: Command,
) -> Result<u8> {
    let guard_id = spawn_command(guard, None, SUPERVISOR_EXIT_SIGNAL)?;
    let mut is_stopped = false;
    let result = loop {
        tokio::select! {
            biased;
            error = volume.wait_for_failure() => break Err(error),
            signal = signals.receive_signal() => {
                if is_stopped && TERMINATION_SIGNALS.contains(&signal) {
                    // A clean shutdown would need the cluster.
                    let cause = io::Error::other(format!("terminated by {signal}"));
                    volume.record_failure(VolumeError::wrap_io("reach the cluster")(cause));
                } else if !matches!(signal, Signal::SIGCHLD | Signal::SIGCONT) {
                    _ = kill(guard_id, signal);
                } else if let (Some(exit_code), _) = reap_children(guard_id) {
                    break Ok(exit_code);
                }
            }
            () = sleep(POLL_INTERVAL) => {}
        }
        let is_unconfirmed = volume.backend.get_unconfirmed_duration() > MAX_UNCONFIRMED_DURATION;
        if is_unconfirmed && !is_stopped {
            signal_descendants(Signal::SIGSTOP);
            tracing::warn!("the command is paused until the cluster confirms the writer epoch");
        } else if is_stopped && !is_unconfirmed {
            signal_descendants(Signal::SIGCONT);
            tracing::info!("the command is resumed");
        }
        is_stopped = is_unconfirmed;
    };
    kill_descendants(guard_id).await;
    result
}
