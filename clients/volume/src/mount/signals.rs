//! Receives the signals that are forwarded to the command, and those that report the end of a process.

use std::{
    future::poll_fn, io, os::unix::process::CommandExt, process::Command, ptr, task::Poll,
    time::Duration,
};

use futures::StreamExt;
use nix::{
    libc,
    sys::signal::{SigHandler, Signal, signal},
};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook_tokio::SignalsInfo;
use tokio::time::{Instant, timeout_at};

use crate::{Result, VolumeError};

pub const TERMINATION_SIGNALS: [Signal; 3] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGQUIT];
const OTHER_SIGNALS: [Signal; 5] =
    [Signal::SIGHUP, Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGCHLD, Signal::SIGCONT];
/// How long the last sync continues after one termination signal.
const LAST_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

/// Lets `command` ignore `SIGHUP` if this process does, as under `nohup`. Call it before
/// [`Signals::install_handlers`], after which a child would start with the default action.
pub fn preserve_ignored_hangup(command: &mut Command) {
    // SAFETY: all zeros are a valid `sigaction`, and the call only stores the current one in it.
    let handler = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, ptr::null(), &mut action);
        action.sa_sigaction
    };
    if handler == libc::SIG_IGN {
        // SAFETY: the closure only makes a system call, and installs no handler.
        unsafe { command.pre_exec(|| Ok(signal(Signal::SIGHUP, SigHandler::SigIgn).map(drop)?)) };
    }
}

pub struct Signals {
    /// In order of priority. In one stream, a signal that keeps arriving would starve the others.
    signal_streams: Vec<(Signal, SignalsInfo<WithRawSiginfo>)>,
    last_sync_deadline: Option<Instant>,
}

impl Signals {
    pub fn install_handlers() -> Result<Self> {
        let signal_streams = (TERMINATION_SIGNALS.into_iter().chain(OTHER_SIGNALS))
            .map(|signal| Ok((signal, SignalsInfo::new([signal as i32])?)))
            .collect::<io::Result<_>>()
            .map_err(VolumeError::wrap_io("install the signal handlers"))?;
        Ok(Self { signal_streams, last_sync_deadline: None })
    }

    /// Runs `task`, unless a termination signal arrives first.
    pub async fn run_until_terminated<T>(
        &mut self,
        action: &str,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        run_until_interrupted(action, task, self.wait_for_termination()).await
    }

    /// Runs `task` after the command has ended, until a second termination signal arrives, or
    /// [`LAST_SYNC_TIMEOUT`] after the first. The first can be the one that has ended the command, because
    /// this process can learn of that end before its own copy of a signal to the process group.
    pub async fn run_last_sync<T>(&mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let interruption = async {
            if self.last_sync_deadline.is_none() {
                self.wait_for_termination().await;
            }
            let deadline =
                self.last_sync_deadline.get_or_insert(Instant::now() + LAST_SYNC_TIMEOUT);
            _ = timeout_at(*deadline, self.wait_for_termination()).await;
        };
        run_until_interrupted("sync the last changes", task, interruption).await
    }

    async fn wait_for_termination(&mut self) {
        while !TERMINATION_SIGNALS.contains(&self.receive_signal().await) {}
    }

    pub async fn receive_signal(&mut self) -> Signal {
        self.receive_signal_with_origin().await.0
    }

    /// Also returns whether a key of the terminal has sent it, and thus to the whole process group.
    pub async fn receive_signal_with_origin(&mut self) -> (Signal, bool) {
        poll_fn(|context| {
            (self.signal_streams.iter_mut())
                .find_map(|(signal, stream)| {
                    let Poll::Ready(details) = stream.poll_next_unpin(context) else { return None };
                    let is_from_key = matches!(signal, Signal::SIGINT | Signal::SIGQUIT)
                        && details.is_some_and(|it| it.si_code == libc::SI_KERNEL);
                    Some((*signal, is_from_key))
                })
                .map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

async fn run_until_interrupted<T>(
    action: &str,
    task: impl Future<Output = Result<T>>,
    interruption: impl Future<Output = ()>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = task => result,
        () = interruption => Err(VolumeError::wrap_io(action)(io::ErrorKind::Interrupted)),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use nix::sys::signal::raise;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_repeated_sigchld_starves_no_other_signal() {
        let mut signals = Signals::install_handlers().unwrap();
        raise(Signal::SIGCHLD).unwrap();
        signals.receive_signal().await;
        raise(Signal::SIGUSR1).unwrap();
        for _ in 0..1000 {
            raise(Signal::SIGCHLD).unwrap();
            tokio::task::yield_now().await;
            if signals.receive_signal().await == Signal::SIGUSR1 {
                return;
            }
        }
        panic!("SIGUSR1 has not been received");
    }

    #[tokio::test(start_paused = true)]
    async fn last_sync_outlasts_the_signal_that_has_ended_the_command() {
        let sync_changes = async || sleep(LAST_SYNC_TIMEOUT * 3 / 5).map(Ok).await;
        let mut signals = Signals::install_handlers().unwrap();
        raise(Signal::SIGINT).unwrap();
        signals.run_last_sync(sync_changes()).await.expect("one signal has interrupted the sync");
        signals.run_last_sync(sync_changes()).await.expect_err("the timeout has passed");

        let (mut signals, start_time) = (Signals::install_handlers().unwrap(), Instant::now());
        raise(Signal::SIGINT).unwrap();
        raise(Signal::SIGTERM).unwrap();
        signals.run_last_sync(sync_changes()).await.expect_err("two signals have arrived");
        assert!(start_time.elapsed() < LAST_SYNC_TIMEOUT);
    }
}
