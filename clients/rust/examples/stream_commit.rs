//! Stores one commit of any size in a new database, and verifies a sample of its pages.
//!
//! Usage: `stream_commit NAME PAGE_COUNT`. The pages have 8 KiB and are sent in no order.

use std::{env, error::Error, time::Instant};

use futures::{StreamExt, stream};
use pagestore_client::{Client, ClientConfig, CreateOptions, Lsn, Operation, RecordBatchBuilder};

/// A prime above any page count, so that multiplying by it permutes the pages.
const PAGE_STRIDE: u64 = 2_147_483_647;

fn generate_page(page: u64) -> Vec<u8> {
    let generate_word = |index: u64| {
        let product = (page * 1024 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (product ^ product >> 29).to_le_bytes()
    };
    Vec::from_iter((0..1024).map(generate_word)).into_flattened()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, page_count] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: stream_commit NAME PAGE_COUNT".into());
    };
    let page_count: u64 = page_count.parse()?;
    let config =
        ClientConfig::new(&env::var("PAGESTORE_URL")?, env::var("PAGESTORE_TOKEN")?.as_str());
    let client = Client::connect(config).await?;
    let database = client.open_database_from_info(
        client.create_database(name.parse()?, CreateOptions::default()).await?,
    );

    let encode_pages = |indexes: Vec<u64>| {
        let mut records = RecordBatchBuilder::default();
        for page in indexes.into_iter().map(|index| index * PAGE_STRIDE % page_count) {
            records.push(page, Operation::Image { data: &generate_page(page) });
        }
        Ok(records.finish())
    };
    let read_records = || stream::iter(0..page_count).chunks(64).map(encode_pages);
    let start_time = Instant::now();
    database.open_writer().await?.commit_stream(Lsn(1), page_count, read_records).await?;
    println!("committed {} MiB in {:.1?}", page_count / 128, start_time.elapsed());

    for page in (0..page_count).step_by(997) {
        assert!(
            database.read_page(page, Lsn(1)).await? == generate_page(page),
            "page {page} differs"
        );
    }
    Ok(())
}
