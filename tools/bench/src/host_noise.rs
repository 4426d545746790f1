//! Measures delays that come from the machine and not from pagestore, during a run.

use std::{
    io::{self, Read, Write},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use pagestore_types::PageSize;
use parking_lot::Mutex;

use crate::roofline::bare_latency::connect_socket_pairs;

/// Gives five samples above each second's p99, for about 1% of a CPU.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(2);

/// Returns the seconds of steal time since boot, summed over all CPUs.
pub(crate) fn read_steal_time() -> Option<f64> {
    let tick_count = parse_steal_ticks(&std::fs::read_to_string("/proc/stat").ok()?)?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// In proc_stat(5), steal time is the eighth number of the first line.
fn parse_steal_ticks(text: &str) -> Option<u64> {
    text.lines().next()?.split_whitespace().nth(8)?.parse().ok()
}

/// Two threads that exchange a request and a page over loopback at a fixed rate. They have the CPU
/// affinity of the thread that starts them, and end when this value is dropped.
pub(crate) struct BareExchange {
    /// From the intended send time, as the generator measures.
    latencies_ms: Arc<Mutex<Vec<f32>>>,
}

impl BareExchange {
    pub fn start(page_size: PageSize) -> io::Result<Self> {
        let (mut clients, mut servers) = connect_socket_pairs(1)?;
        let (mut client, mut server) = (clients.remove(0), servers.remove(0));
        let latencies_ms = Arc::<Mutex<Vec<f32>>>::default();
        let output = Arc::downgrade(&latencies_ms);
        thread::Builder::new().name("bare-server".into()).spawn(move || {
            let page = vec![1; page_size.as_usize()];
            while server.read_exact(&mut [0]).and_then(|()| server.write_all(&page)).is_ok() {}
        })?;
        thread::Builder::new().name("bare-client".into()).spawn(move || -> io::Result<()> {
            rustix::thread::set_current_timer_slack(std::num::NonZero::new(1))?;
            let (mut page, mut send_time) = (vec![0; page_size.as_usize()], Instant::now());
            while let Some(output) = output.upgrade() {
                send_time += EXCHANGE_INTERVAL;
                thread::sleep(send_time.saturating_duration_since(Instant::now()));
                client.write_all(&[0])?;
                client.read_exact(&mut page)?;
                output.lock().push(send_time.elapsed().as_secs_f32() * 1e3);
            }
            Ok(())
        })?;
        Ok(Self { latencies_ms })
    }

    /// Returns the latencies in milliseconds since the previous call.
    pub fn take_latencies(&self) -> Vec<f32> {
        std::mem::take(&mut self.latencies_ms.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_the_eighth_number_of_the_total_line() {
        let text = "cpu  1 2 3 4 5 6 7 80 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n";
        assert_eq!(parse_steal_ticks(text), Some(80));
    }
}
