//! The process between the supervisor and the command.
//!
//! If the supervisor is killed, the kernel can end only its direct child. An engine below a wrapper script
//! would survive, and answer from a stale cache. So each of these two processes kills all remaining ones
//! when the other ends.

use std::{os::unix::process::parent_id, process::Command};

use nix::sys::signal::{Signal, kill};

use super::{
    process_tree::{find_user, kill_descendants, reap_children, spawn_command},
    signals::Signals,
};
use crate::Result;

/// The guard gets this signal when the supervisor ends. It also resumes a paused guard.
pub const SUPERVISOR_EXIT_SIGNAL: Signal = Signal::SIGCONT;

/// Runs `command` as `user` until it or the supervisor ends, and returns its exit code.
pub async fn run_guard(supervisor_id: u32, user: Option<&str>, command: Command) -> Result<u8> {
    let mut signals = Signals::install_handlers()?;
    let user = user.map(find_user).transpose()?;
    let command_id = spawn_command(command, user.as_ref(), Signal::SIGKILL)?;
    let mut exit_code = None;
    while exit_code.is_none() && parent_id() == supervisor_id {
        match signals.receive_signal().await {
            Signal::SIGCHLD | SUPERVISOR_EXIT_SIGNAL => (exit_code, _) = reap_children(command_id),
            signal => _ = kill(command_id, signal),
        }
    }
    kill_descendants(command_id).await;
    Ok(exit_code.unwrap_or(128 + Signal::SIGKILL as u8))
}
