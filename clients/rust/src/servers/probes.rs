//! Measures the queueing delay of a congestion window with pings, while none of its responses is prompt.
//!
//! A server answers a ping at once, so a ping waits only for the network, the sockets and the server's
//! CPUs. One is in flight at a time. A ping that is still unanswered gives a lower bound of the delay, but
//! only while other bytes arrive: a server that has paused has no queue.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_protocol::{Connection, Request};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::congestion_window::{CongestionWindow, Transmission};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// It outlasts the time after which a connection closes itself.
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// A limit begins only once bytes have arrived in this many ticks, without a prompt response in between.
const MIN_BUSY_TICK_COUNT: u32 = 3;
/// After this silence, plus two round trips, the waiting requests are sent, so that they notice a failure.
const MAX_SILENCE: Duration = Duration::from_millis(500);
/// Each slow ping lowers the limit. If this many have not removed the delay, the path has become
/// longer, or other traffic fills it, and yielding further would only starve this client.
const MAX_SLOW_PING_COUNT: u32 = 6;
/// That must also take this many service times of a request, after each of which a decrease has its effect.
const MAX_SLOW_SERVICE_TIME_COUNT: u32 = 4;
/// A longer round trip is never taken for that of an empty link.
const MAX_ADOPTED_ROUND_TRIP: Duration = Duration::from_millis(500);

/// What the pings have shown since the last prompt response.
struct SlowSeries {
    prompt_time: Instant,
    busy_tick_count: u32,
    ping_count: u32,
    min_round_trip: Duration,
}

impl SlowSeries {
    fn new(prompt_time: Instant) -> Self {
        Self {
            prompt_time,
            busy_tick_count: 0,
            ping_count: 0,
            min_round_trip: MAX_ADOPTED_ROUND_TRIP,
        }
    }
}

/// Ends the limit when it is dropped, also if the runtime stops.
struct Prober {
    window: Arc<CongestionWindow>,
    connection: Connection,
    series: SlowSeries,
    min_ping_duration: Duration,
}

/// Runs until responses are prompt and no limit is needed, or until `connection` fails.
pub(super) fn run_probes(
    window: Arc<CongestionWindow>,
    connection: Connection,
) -> impl Future<Output = ()> {
    let series = SlowSeries::new(window.prompt_time.get_time());
    let mut prober =
        Prober { window: window.clone(), connection, series, min_ping_duration: Duration::MAX };
    async move {
        loop {
            let due_time = window.prompt_time.get_time() + window.get_target();
            let is_idle = window.get_in_flight_bytes() == 0;
            if !is_idle && Instant::now() >= due_time {
                if !prober.send_ping().await {
                    return;
                }
            } else if !window.is_limit_needed() {
                return;
            } else if is_idle {
                sleep(TICK_INTERVAL).await;
            } else {
                sleep_until(due_time).await;
            }
        }
    }
}

impl Prober {
    /// Returns whether the server has answered.
    async fn send_ping(&mut self) -> bool {
        let window = self.window.clone();
        let ping =
            Transmission { time: Instant::now(), in_flight_bytes: window.get_in_flight_bytes() };
        let mut response = self.connection.send(&Request::Ping, ping.time + PING_TIMEOUT);
        loop {
            match timeout(TICK_INTERVAL, &mut response).await {
                Ok(Ok(_)) => break,
                Ok(Err(_)) => return false,
                Err(_) => self.handle_tick(ping),
            }
        }
        self.min_ping_duration = self.min_ping_duration.min(ping.time.elapsed());
        if !window.record_round_trip(ping, Instant::now(), self.estimate_service_time()) {
            self.handle_tick(ping);
            self.series.ping_count += u32::from(window.is_limited());
            self.series.min_round_trip = self.series.min_round_trip.min(ping.time.elapsed());
            if self.series.ping_count >= MAX_SLOW_PING_COUNT
                && self.series.prompt_time.elapsed()
                    >= MAX_SLOW_SERVICE_TIME_COUNT * self.estimate_service_time()
            {
                window.set_min_round_trip(self.series.min_round_trip);
                self.series = SlowSeries::new(self.series.prompt_time);
            }
        }
        true
    }

    /// Returns the least time that a request spends in the server at present, as for a read of the store.
    fn estimate_service_time(&self) -> Duration {
        let network_time = self.min_ping_duration.max(self.window.get_target() / 2);
        self.window.get_min_latency().saturating_sub(network_time)
    }

    fn handle_tick(&mut self, ping: Transmission) {
        let (window, peer) = (&self.window, &self.window.peer);
        let prompt_time = window.prompt_time.get_time();
        if prompt_time != self.series.prompt_time {
            self.series = SlowSeries::new(prompt_time);
        }
        // A prompt response on another connection shows that the queue is not a shared one.
        let delay = ping.time.max(prompt_time).elapsed();
        let silence = peer.measure_silence();
        if silence >= MAX_SILENCE + 2 * peer.estimate_delay() {
            window.remove_limit();
        } else if silence <= TICK_INTERVAL {
            self.series.busy_tick_count += 1;
            let is_standing =
                window.is_limited() || self.series.busy_tick_count >= MIN_BUSY_TICK_COUNT;
            if is_standing && delay > window.get_target() {
                window.decrease_limit(ping, delay, self.estimate_service_time());
                peer.record_queueing_delay(delay);
            }
        }
    }
}

impl Drop for Prober {
    fn drop(&mut self) {
        self.window.remove_limit();
        self.window.is_probing.store(false, Relaxed);
    }
}
