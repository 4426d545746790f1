//! Keeps the snapshots of long read transactions readable past the database's retention.
//!
//! Invariants:
//! - A task runs while any transaction is registered. It sends nothing until one has lasted for
//!   `CHECK_INTERVAL`, and takes a hold only if the database has a retention that could end soon. If no
//!   status arrives in time, as in an outage of the store, it acts on the last retention that it knows.
//! - One hold, at the lowest LSN of those that have lasted that long and have not expired, covers them
//!   all, since it keeps later versions.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_client::{ApiError, Database, ErrorCode, Lsn, select_renewal_delay};
use pagestore_platform::Environment;
use pagestore_platform::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::runtime::Runtime;

/// Two of these fit into half of the shortest retention, 1 s.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long the hold of a killed process lasts.
const HOLD_DURATION: Duration = Duration::from_secs(120);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// How long the first status may take at most, because the retention may have changed since the open.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Reader {
    lsn: Lsn,
    start_time: Instant,
    /// A past version can expire at any time. Another was the latest at `start_time`.
    is_past_version: bool,
}

impl Reader {
    /// Returns the time until this reader needs a hold.
    fn compute_hold_delay(&self, retention_s: Option<u64>) -> Duration {
        match retention_s {
            None => Duration::MAX,
            Some(_) if self.is_past_version => Duration::ZERO,
            Some(retention_s) => {
                (Duration::from_secs(retention_s) / 4).saturating_sub(self.start_time.elapsed())
            }
        }
    }
}

#[derive(Default)]
struct State {
    /// That of the last status, or else the one that was known at the open.
    retention_s: Option<u64>,
    has_status: bool,
    readers: BTreeMap<u64, Reader>,
    next_reader_id: u64,
    is_task_running: bool,
}

pub struct SnapshotHolds {
    remote: Database,
    state: Mutex<State>,
}

/// Registers a read transaction until it is dropped.
pub struct SnapshotHold {
    holds: Arc<SnapshotHolds>,
    reader_id: u64,
}

impl Drop for SnapshotHold {
    fn drop(&mut self) {
        self.holds.state.lock().readers.remove(&self.reader_id);
    }
}

impl SnapshotHolds {
    pub fn new(remote: Database, retention_s: Option<u64>) -> Arc<Self> {
        Arc::new(Self { remote, state: Mutex::new(State { retention_s, ..State::default() }) })
    }

    pub fn get_known_retention_s(&self) -> Option<u64> {
        self.state.lock().retention_s
    }

    pub fn hold_snapshot(
        self: &Arc<Self>,
        runtime: &Runtime,
        lsn: Lsn,
        is_past_version: bool,
    ) -> SnapshotHold {
        let mut state = self.state.lock();
        let reader_id = state.next_reader_id;
        state.next_reader_id += 1;
        state
            .readers
            .insert(reader_id, Reader { lsn, start_time: Instant::now(), is_past_version });
        if !state.is_task_running {
            state.is_task_running = runtime.spawn_task(self.clone().maintain_hold()).is_ok();
        }
        SnapshotHold { holds: self.clone(), reader_id }
    }

    async fn maintain_hold(self: Arc<Self>) {
        let hold_id = Environment::system().generate_u64();
        let (mut is_held, mut last_check) = (false, None);
        loop {
            sleep(CHECK_INTERVAL).await;
            let (has_readers, oldest_reader) = {
                let mut state = self.state.lock();
                state.is_task_running = !state.readers.is_empty();
                let long_readers =
                    state.readers.values().filter(|it| it.start_time.elapsed() >= CHECK_INTERVAL);
                let oldest_reader = long_readers.min_by_key(|it| (it.lsn, it.start_time));
                (state.is_task_running, oldest_reader.copied())
            };
            match oldest_reader {
                Some(reader) => {
                    if last_check
                        .is_some_and(|(lsn, due)| lsn == reader.lsn && Instant::now() < due)
                    {
                        continue;
                    }
                    // A failure is repeated. If the version expires meanwhile, a read reports it.
                    let result = self.renew_hold(hold_id, reader, is_held).await;
                    if result.as_ref().is_err_and(|error| error.code == ErrorCode::LsnExpired) {
                        self.state.lock().readers.retain(|_, other| other.lsn > reader.lsn);
                    }
                    let is_renewed = result == Ok(true);
                    let age = reader.start_time.elapsed();
                    let interval =
                        if is_renewed { RENEWAL_INTERVAL } else { RENEWAL_INTERVAL.min(age / 4) };
                    let delay = select_renewal_delay(&result, interval);
                    is_held |= is_renewed;
                    last_check = Some((reader.lsn, Instant::now() + delay));
                }
                None if is_held => {
                    (is_held, last_check) = (false, None);
                    // After a failure, the hold expires by itself.
                    let _ = self.remote.hold_version(hold_id, Lsn::ZERO, Duration::ZERO).await;
                }
                None => {}
            }
            if !has_readers {
                return;
            }
        }
    }

    /// Returns whether `reader` needs a hold, which costs a write of the manifest.
    async fn renew_hold(
        &self,
        hold_id: u64,
        reader: Reader,
        is_held: bool,
    ) -> Result<bool, ApiError> {
        let is_needed = is_held || self.is_hold_needed(reader).await?;
        if is_needed {
            self.remote.hold_version(hold_id, reader.lsn, HOLD_DURATION).await?;
        }
        Ok(is_needed)
    }

    async fn is_hold_needed(&self, reader: Reader) -> Result<bool, ApiError> {
        let status_timeout = {
            let state = self.state.lock();
            let max_timeout = if state.has_status { Duration::MAX } else { FIRST_STATUS_TIMEOUT };
            reader.compute_hold_delay(state.retention_s).clamp(CHECK_INTERVAL, max_timeout)
        };
        // A shorter `timeout_ms` ends one request, but not the wait.
        let get_status = async {
            loop {
                match self.remote.get_status().await {
                    Err(error) if error.is_retryable() => sleep(CHECK_INTERVAL).await,
                    result => return result,
                }
            }
        };
        let Ok(status) = timeout(status_timeout, get_status).await else { return Ok(true) };
        let retention_s = status?.retention_s;
        let mut state = self.state.lock();
        (state.retention_s, state.has_status) = (retention_s, true);
        Ok(reader.compute_hold_delay(retention_s).is_zero())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use pagestore_client::{Client, ClientConfig, DatabaseInfo, DatabaseState};
    use pagestore_platform::SimulatedNetwork;
    use pagestore_types::{DatabaseId, PageSize, ServerAddress};

    use super::*;

    fn open_database(config: ClientConfig, address: String) -> Database {
        Client::new(config).unwrap().open_database_from_info(DatabaseInfo {
            id: DatabaseId(1),
            name: "items".parse().unwrap(),
            state: DatabaseState::Active,
            server: ServerAddress { id: "server".parse().unwrap(), address },
            page_size: PageSize::DEFAULT,
            is_protected: false,
            is_pinned: false,
            name_version: 0,
            token_generation: 0,
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_hold_is_repeated_within_the_time_for_which_a_server_suspends_expiry() {
        let network = SimulatedNetwork::new(1);
        let server = Environment::simulated(&network, "server");
        let mut listener = server.network.listen("server:1").await.unwrap();
        let environment = Environment::simulated(&network, "client");
        let config = ClientConfig { environment, ..ClientConfig::new("controller:1", "token") };
        let holds = SnapshotHolds::new(open_database(config, "server:1".to_owned()), Some(1));
        let reader = Reader { lsn: Lsn(1), start_time: Instant::now(), is_past_version: true };
        holds.state.lock().readers.insert(0, reader);
        tokio::spawn(holds.maintain_hold());
        while reader.start_time.elapsed() < Duration::from_secs(300) {
            // The server closes each connection.
            timeout(Duration::from_secs(5), listener.accept()).await.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_hold_is_due_within_half_of_a_short_retention_although_no_status_arrives() {
        let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = silent_server.local_addr().unwrap().to_string();
        let remote = open_database(ClientConfig::new(&address, "token".to_owned()), address);
        for retention_s in 1..=4 {
            let holds = SnapshotHolds::new(remote.clone(), Some(retention_s));
            let reader = Reader { lsn: Lsn(1), start_time: Instant::now(), is_past_version: false };
            sleep(CHECK_INTERVAL).await;
            assert!(holds.is_hold_needed(reader).await.unwrap());
            let hold_delay = reader.start_time.elapsed();
            // The two timers round up to whole milliseconds.
            let max_delay = Duration::from_millis(retention_s * 500 + 2);
            assert!(hold_delay <= max_delay, "{hold_delay:?} at a retention of {retention_s} s");
        }
    }
}
