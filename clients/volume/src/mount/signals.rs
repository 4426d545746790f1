//! Receives the signals that are forwarded to the command, and those that report the end of a process.

use std::{future::poll_fn, io, task::Poll};

use nix::sys::signal::Signal;
use tokio::signal::unix::{self, SignalKind};

use crate::{Result, VolumeError};

pub const TERMINATION_SIGNALS: [Signal; 3] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGQUIT];
const OTHER_SIGNALS: [Signal; 5] =
    [Signal::SIGHUP, Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGCHLD, Signal::SIGCONT];

pub struct Signals {
    signal_streams: Vec<(Signal, unix::Signal)>,
}

impl Signals {
    pub fn install_handlers() -> Result<Self> {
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

    pub async fn receive_signal(&mut self) -> Signal {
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
