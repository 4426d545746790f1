//! The clients of a simulated fleet, and the record of their requests.

use std::{sync::Arc, time::Duration};

use pagestore_client::Client;
use pagestore_platform::Environment;
use pagestore_protocol::control::CreateOptions;
use pagestore_types::{ApiError, DatabaseName, ErrorCode};
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::harness::{Counter, parse_name};

const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const OPEN_INTERVAL: Duration = Duration::from_millis(50);
const CREATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum RequestKind {
    /// A commit, and a read that checks it.
    Commit,
    Open,
    Create,
}

/// One request, with all its retries.
#[derive(Clone, Copy)]
pub struct Sample {
    pub kind: RequestKind,
    /// The server that had the database before any fault.
    pub server_index: Option<usize>,
    pub start_time: Instant,
    pub duration: Duration,
}

pub struct ActiveDatabase {
    pub name: DatabaseName,
    pub server_index: usize,
    pub client: Client,
    pub counter: Counter,
}

#[derive(Clone, Default)]
struct Recorder(Arc<Mutex<Vec<Sample>>>);

impl Recorder {
    fn record_sample(&self, kind: RequestKind, server_index: Option<usize>, start_time: Instant) {
        self.0.lock().push(Sample {
            kind,
            server_index,
            start_time,
            duration: start_time.elapsed(),
        });
    }
}

/// Returns whether the request must be repeated. Any error but a retryable one fails the test.
pub fn needs_retry<T>(result: Result<T, ApiError>) -> bool {
    result.inspect_err(|error| assert!(error.is_retryable(), "{error}")).is_err()
}

/// Deletes a database, whether or not an earlier attempt has done so.
pub async fn delete_database(client: &Client, name: &DatabaseName) {
    while let Err(error) = client.purge_database(name.clone()).await
        && error.code != ErrorCode::DatabaseNotFound
    {
        assert!(error.is_retryable(), "{error}");
    }
}

pub struct Traffic {
    recorder: Recorder,
    stop: CancellationToken,
    tasks: JoinSet<()>,
}

impl Traffic {
    pub fn start(databases: Vec<ActiveDatabase>, environment: &Environment) -> Self {
        let (recorder, stop, mut tasks) =
            (Recorder::default(), CancellationToken::new(), JoinSet::new());
        let targets =
            databases.iter().map(|it| (it.name.clone(), it.server_index, it.client.clone()));
        tasks.spawn(send_opens(targets.collect(), recorder.clone(), stop.clone()));
        tasks.spawn(send_creates(databases[0].client.clone(), recorder.clone(), stop.clone()));
        for database in databases {
            tasks.spawn(send_commits(
                database,
                environment.clone(),
                recorder.clone(),
                stop.clone(),
            ));
        }
        Self { recorder, stop, tasks }
    }

    /// Waits for the requests in flight, and returns all samples.
    pub async fn stop(self) -> Vec<Sample> {
        self.stop.cancel();
        self.tasks.join_all().await;
        std::mem::take(&mut self.recorder.0.lock())
    }
}

async fn send_commits(
    database: ActiveDatabase,
    environment: Environment,
    recorder: Recorder,
    stop: CancellationToken,
) {
    let ActiveDatabase { server_index, mut counter, .. } = database;
    while stop.run_until_cancelled(sleep(environment.apply_jitter(COMMIT_INTERVAL))).await.is_some()
    {
        let start_time = Instant::now();
        while needs_retry(counter.increment().await) {}
        while needs_retry(counter.check_value().await) {}
        recorder.record_sample(RequestKind::Commit, Some(server_index), start_time);
    }
}

/// Opens the databases in turn, open loop.
async fn send_opens(
    targets: Vec<(DatabaseName, usize, Client)>,
    recorder: Recorder,
    stop: CancellationToken,
) {
    let mut requests = JoinSet::new();
    for (name, server_index, client) in targets.into_iter().cycle() {
        if stop.run_until_cancelled(sleep(OPEN_INTERVAL)).await.is_none() {
            break;
        }
        let recorder = recorder.clone();
        requests.spawn(async move {
            let start_time = Instant::now();
            while needs_retry(client.get_database(name.clone()).await) {}
            recorder.record_sample(RequestKind::Open, Some(server_index), start_time);
        });
    }
    requests.join_all().await;
}

async fn send_creates(client: Client, recorder: Recorder, stop: CancellationToken) {
    let name = parse_name("temporary");
    while stop.run_until_cancelled(sleep(CREATE_INTERVAL)).await.is_some() {
        let start_time = Instant::now();
        while needs_retry(client.create_database(name.clone(), CreateOptions::default()).await) {}
        recorder.record_sample(RequestKind::Create, None, start_time);
        delete_database(&client, &name).await;
    }
}
