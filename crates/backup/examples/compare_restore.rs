//! Compares every page of every database of a restored cluster with the original cluster at the same LSN.
//! `scripts/drill-backup` runs it, with `ORIGINAL_URL`, `ORIGINAL_TOKEN`, `RESTORED_URL` and `RESTORED_TOKEN`.

use std::{env, error::Error};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_client::{ApiError, Client, ClientConfig, DatabaseInfo, MAX_PAGES_PER_READ};

const CONCURRENCY: usize = 32;

fn create_client(prefix: &str) -> Result<Client, Box<dyn Error>> {
    let (url, token) = (env::var(format!("{prefix}_URL"))?, env::var(format!("{prefix}_TOKEN"))?);
    Ok(Client::new(ClientConfig::new(&url, token))?)
}

/// Returns the page count.
async fn compare_database(
    original: &Client,
    restored: &Client,
    info: &DatabaseInfo,
) -> Result<u64, ApiError> {
    let original = original.open_database(info.name.clone()).await?.with_retry_budget(false);
    let restored = restored.open_database_from_info(info.clone()).with_retry_budget(false);
    let status = restored.get_status().await?;
    for pages in Vec::from_iter(0..status.page_count).chunks(MAX_PAGES_PER_READ) {
        let lsn = status.durable_lsn;
        let (expected, actual) =
            tokio::try_join!(original.read_pages(pages, lsn), restored.read_pages(pages, lsn))?;
        assert!(actual.content == expected.content, "{} differs in pages {pages:?}", info.name);
    }
    Ok(status.page_count)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let (original, restored) = (create_client("ORIGINAL")?, create_client("RESTORED")?);
    let databases = restored.list_all_databases(true).await?;
    let comparisons =
        stream::iter(&databases).map(|info| compare_database(&original, &restored, info));
    let page_counts: Vec<_> = comparisons.buffer_unordered(CONCURRENCY).try_collect().await?;
    println!(
        "{} databases with {} pages are equal.",
        databases.len(),
        page_counts.iter().sum::<u64>()
    );
    Ok(())
}
