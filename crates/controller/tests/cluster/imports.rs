//! An import that stalls before it has opened its writer.

use bytes::Bytes;
use pagestore_client::{Client, ClientConfig, DatabaseInfo, Lsn, PageSize};
use pagestore_platform::Environment;
use pagestore_transfer::{LoadOutcome, LoadReport, PageSource, Result, load_database};

use crate::harness::*;

const STALLED_HOST: &str = "stalled-client";

#[derive(Clone)]
struct SinglePage;

impl PageSource for SinglePage {
    fn get_page_size(&self) -> PageSize {
        PageSize::MIN
    }

    fn get_page_count(&self) -> u64 {
        1
    }

    fn get_identity(&self) -> String {
        "one page".into()
    }

    async fn read_pages(&self, _: &[u64]) -> Result<Bytes> {
        Ok(vec![1; PageSize::MIN.as_usize()].into())
    }

    async fn check_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

async fn run_import(client: &Client) -> Result<LoadReport> {
    load_database(client, parse_name("orders"), Default::default(), &SinglePage, &|_| {}).await
}

/// Runs `action` while an import has created its database and cannot reach the server.
async fn run_stalled_import<T>(
    cluster: &Cluster,
    action: impl AsyncFnOnce(DatabaseInfo) -> T,
) -> (Result<LoadReport>, T) {
    let environment = Environment::simulated(&cluster.network, STALLED_HOST);
    let config = ClientConfig::new(&format!("{CONTROLLER}:1"), ADMIN_TOKEN);
    let client = Client::new(ClientConfig { environment, ..config }).unwrap();
    cluster.network.partition_hosts(STALLED_HOST, "server-0");
    let list_databases = async || cluster.client.list_all_databases(true).await.unwrap();
    let run_action = async {
        wait_until(async || !list_databases().await.is_empty()).await;
        let result = action(list_databases().await.remove(0)).await;
        cluster.network.heal_all();
        result
    };
    futures::join!(run_import(&client), run_action)
}

#[tokio::test(start_paused = true)]
async fn a_stalled_import_does_not_fence_the_writer_of_the_published_database() {
    let cluster = Cluster::start(1).await;
    let (report, writer) = run_stalled_import(&cluster, async |info| {
        run_import(&cluster.client).await.unwrap();
        cluster.client.open_database_from_info(info).open_writer().await.unwrap()
    })
    .await;
    assert_eq!(report.unwrap().outcome, LoadOutcome::AlreadyLoaded);
    writer.submit(Lsn(2), 1, Vec::new()).unwrap().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_import_fails_if_its_database_is_being_deleted() {
    let cluster = Cluster::start(1).await;
    let (result, _failpoint) = run_stalled_import(&cluster, async |info| {
        let failpoint = cluster.pause_at("delete.before_tombstone", Some(info.id));
        tokio::select! {
            biased;
            () = failpoint.wait_until_reached() => failpoint,
            result = cluster.client.purge_database(info.id) => panic!("{result:?}"),
        }
    })
    .await;
    assert!(result.unwrap_err().to_string().contains("is being deleted"));
}
