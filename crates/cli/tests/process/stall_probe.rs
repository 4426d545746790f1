//! Measures for how long the machine has stalled, so that a limit on a latency does not depend on its speed.

use std::{
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A round of the probe that takes longer counts as a stall.
const MIN_STALL: Duration = Duration::from_millis(250);

/// A thread that sleeps and syncs a file in turn. It does not involve a cluster.
pub struct StallProbe {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<Duration>,
}

impl StallProbe {
    /// `directory` is on the disk of the cluster.
    pub fn start(directory: &Path) -> Self {
        let file = tempfile::tempfile_in(directory).unwrap();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut stall_time, mut round_start) = (Duration::ZERO, Instant::now());
            while stop_receiver.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                file.write_all_at(b"probe", 0).and_then(|()| file.sync_all()).unwrap();
                let previous_start = std::mem::replace(&mut round_start, Instant::now());
                let round_time = round_start - previous_start;
                if round_time >= MIN_STALL {
                    stall_time += round_time;
                }
            }
            stall_time
        });
        Self { stop_sender, thread }
    }

    pub fn measure_stall_time(self) -> Duration {
        drop(self.stop_sender);
        self.thread.join().unwrap()
    }

    /// Returns the longest time that a request may have taken: 30 s in which the machine has worked.
    pub fn compute_latency_limit_ms(self) -> f64 {
        (REQUEST_TIMEOUT + self.measure_stall_time()).as_secs_f64() * 1e3
    }
}
