//! Times sequential random reads of one database, as the baseline of `clients/python/benchmarks/reads.py`.
//!
//! Usage: `read_latency DATABASE READ_COUNT`, with `PAGESTORE_URL` and `PAGESTORE_TOKEN` set. It
//! prints the latency of each read in nanoseconds.

use std::{env, error::Error, time::Instant};

use pagestore_client::{Client, ClientConfig, DatabaseName};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, read_count] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: read_latency DATABASE READ_COUNT".into());
    };
    let config = ClientConfig::new(&env::var("PAGESTORE_URL")?, env::var("PAGESTORE_TOKEN")?);
    let environment = config.environment.clone();
    let database = Client::new(config)?.open_database(name.parse::<DatabaseName>()?).await?;
    let status = database.get_status().await?;
    let mut latencies = Vec::new();
    for _ in 0..read_count.parse()? {
        let page = environment.generate_u64() % status.page_count.max(1);
        let start_time = Instant::now();
        database.read_page(page, status.durable_lsn).await?;
        latencies.push(start_time.elapsed().as_nanos());
    }
    println!("{latencies:?}");
    Ok(())
}
