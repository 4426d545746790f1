//! Loads a running controller like a large cluster does, without any page server.
//!
//! It sends the heartbeats of `--server-count` servers, fills the catalog, and then creates and
//! deletes databases open loop. Nothing is ever attached, so the controller calls no server. Use a
//! controller with a bucket of its own, and measure its CPU time and memory from outside.

use std::{error::Error, time::Duration};

use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_commit_log::{CommitLog, LogConfig};
use pagestore_platform::Environment;
use pagestore_protocol::{
    Connection,
    control::{
        ControllerRequest, CreateOptions, DatabaseInfo, DeletionMode, DeletionResult, Heartbeat,
        HeartbeatReply, LoadRates,
    },
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, Secret, ServerAddress};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const FILL_CONCURRENCY: usize = 512;

#[derive(Parser)]
struct Options {
    #[arg(long, value_name = "HOST:PORT")]
    controller: String,
    #[arg(long, env = "PAGESTORE_TOKEN", hide_env_values = true)]
    token: Secret,
    #[arg(long, default_value_t = 100)]
    server_count: u64,
    #[arg(long, default_value_t = 200_000)]
    database_count: u32,
    /// Creates per second, and deletes per second
    #[arg(long, default_value_t = 1000)]
    rate_per_s: u32,
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    /// The controller's bucket, in which each server must have a commit log
    #[command(flatten)]
    bucket: BucketConfig,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let environment = Environment::system();
    let connect = || Connection::connect(&environment, &options.controller, &options.token);
    let bucket = Bucket::connect(&options.bucket)?;
    for server_index in 0..options.server_count {
        let server = ServerAddress {
            id: format!("server-{server_index}").parse()?,
            address: "127.0.0.1:0".into(),
        };
        let log = CommitLog::create(
            bucket.clone(),
            environment.clone(),
            server.id.clone(),
            LogConfig::default(),
        );
        let heartbeat = Heartbeat::new(server, log.await?.get_id());
        let connection = connect().await?;
        send_heartbeat(&connection, &heartbeat, true).await?;
        tokio::spawn(async move {
            for sequence in 1.. {
                sleep(HEARTBEAT_INTERVAL).await;
                _ = send_heartbeat(&connection, &heartbeat, sequence % 4 == 0).await;
            }
        });
    }

    let connection = connect().await?;
    let fill_start = Instant::now();
    stream::iter(0..options.database_count)
        .map(|index| create_database(connection.clone(), index))
        .buffer_unordered(FILL_CONCURRENCY)
        .try_collect::<()>()
        .await?;
    println!("created {} databases in {:.1?}", options.database_count, fill_start.elapsed());

    let (mut creates, mut deletes) = (JoinSet::new(), JoinSet::new());
    let start_time = Instant::now();
    for index in 0..options.rate_per_s * options.duration_s {
        let send_time = start_time + Duration::from_secs(index.into()) / options.rate_per_s;
        sleep_until(send_time).await;
        let create = create_database(connection.clone(), options.database_count + index);
        let delete = delete_database(connection.clone(), index);
        creates.spawn(async move { create.await.map(|()| (send_time.elapsed(), index)) });
        deletes.spawn(async move { delete.await.map(|()| (send_time.elapsed(), index)) });
    }
    for (kind, tasks) in [("create", creates), ("delete", deletes)] {
        let mut latencies = tasks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
        latencies.sort();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        let worst_second = max.1 / options.rate_per_s;
        println!(
            "{kind}: p50 {:.1?}, p99 {:.1?}, max {:.1?} in second {worst_second}",
            p50.0, p99.0, max.0
        );
    }
    Ok(())
}

fn get_database_name(index: u32) -> DatabaseName {
    format!("load-{index:08}").parse().expect("the name is valid")
}

async fn create_database(connection: Connection, index: u32) -> Result<(), ApiError> {
    let (name, options) = (get_database_name(index), CreateOptions::default());
    let request = ControllerRequest::CreateDatabase { name, options };
    connection.call_controller::<DatabaseInfo>(request, CALL_TIMEOUT).await.map(drop)
}

async fn delete_database(connection: Connection, index: u32) -> Result<(), ApiError> {
    let lookup = ControllerRequest::create_lookup(get_database_name(index));
    let id = connection.call_controller::<DatabaseInfo>(lookup, CALL_TIMEOUT).await?.id;
    let request = ControllerRequest::create_deletion(id, Some(DeletionMode::Purge));
    connection.call_controller::<DeletionResult>(request, CALL_TIMEOUT).await.map(drop)
}

async fn send_heartbeat(
    connection: &Connection,
    heartbeat: &Heartbeat,
    includes_databases: bool,
) -> Result<HeartbeatReply, ApiError> {
    let databases = (0..Heartbeat::MAX_DATABASE_COUNT as u128)
        .map(|index| (DatabaseId(index), LoadRates::default()));
    let busiest_databases = includes_databases.then(|| databases.collect());
    let heartbeat = Heartbeat { busiest_databases, ..heartbeat.clone() };
    connection.call_controller(ControllerRequest::Heartbeat(heartbeat), CALL_TIMEOUT).await
}
