//! Times sequential confirmed statuses of one database, as at the start of SQLite transactions.
//!
//! Usage: `status_latency DATABASE REQUEST_COUNT`, with `PAGESTORE_URL` and `PAGESTORE_TOKEN` set.

use std::{env, error::Error, num::NonZeroUsize, time::Instant};

use pagestore_client::{Client, ClientConfig, DatabaseName};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, request_count] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: status_latency DATABASE REQUEST_COUNT".into());
    };
    let config = ClientConfig::new(&env::var("PAGESTORE_URL")?, env::var("PAGESTORE_TOKEN")?);
    let database = Client::new(config)?.open_database(name.parse::<DatabaseName>()?).await?;
    database.get_status().await?;
    let mut latencies = Vec::new();
    for _ in 0..request_count.parse::<NonZeroUsize>()?.get() {
        let start_time = Instant::now();
        database.get_status().await?;
        latencies.push(start_time.elapsed());
    }
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("status p50 {p50:.0?} p99 {p99:.0?}");
    Ok(())
}
