// Commits two versions of a page and reads both. It needs `PAGESTORE_URL` and `PAGESTORE_TOKEN`.

use std::{env, error::Error};

use pagestore_client::{Client, ClientConfig, CreateOptions, Operation, RecordBatchBuilder};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let get_variable = |name| env::var(name).map_err(|error| format!("{name}: {error}"));
    let config =
        ClientConfig::new(&get_variable("PAGESTORE_URL")?, get_variable("PAGESTORE_TOKEN")?);
    let client = Client::connect(config).await?;
    let info = client.create_database("quickstart".parse()?, CreateOptions::default()).await?;
    let database = client.open_database_from_info(info);

    let writer = database.open_writer().await?;
    let mut versions = Vec::new();
    for data in [b"hello", b"world"] {
        let mut records = RecordBatchBuilder::default();
        records.push(0, Operation::Write { offset: 0, data });
        let lsn = writer.get_submitted_lsn().next();
        versions.push(writer.submit(lsn, 1, records.finish())?.await?);
    }

    for lsn in versions {
        let page = database.read_page(0, lsn).await?;
        println!("page 0 at LSN {lsn}: {}", String::from_utf8_lossy(&page[..5]));
    }
    Ok(())
}
