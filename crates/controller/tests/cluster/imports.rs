//! An import that stalls before it has opened its writer, or is repeated after a recovery.

use bytes::Bytes;
use pagestore_client::{
    Client, ClientConfig, CreateOptions, DatabaseInfo, Lsn, Operation, PageSize, RecordBatchBuilder,
};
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

#[derive(Clone)]
struct FourPages;

impl PageSource for FourPages {
    fn get_page_size(&self) -> PageSize {
        PageSize::MIN
    }

    fn get_page_count(&self) -> u64 {
        4
    }

    fn get_identity(&self) -> String {
        "four pages".into()
    }

    async fn read_pages(&self, pages: &[u64]) -> Result<Bytes> {
        Ok(vec![0; pages.len() * PageSize::MIN.as_usize()].into())
    }

    async fn check_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

/// Repeats the import of a database that is hidden and protected, as after a recovery of the catalog.
/// It has one commit for each of `page_counts`, and the last one may write a page.
async fn repeat_recovered_import(
    page_counts: &[u64],
    has_changed_page: bool,
    oldest_lsn: u64,
) -> (u64, u64, u64) {
    let cluster = Cluster::start(1).await;
    let options = CreateOptions {
        page_size: Some(PageSize::MIN),
        import_key: Some(FourPages.get_identity()),
        is_protected: true,
        ..Default::default()
    };
    let info = cluster.client.create_database(parse_name("orders"), options).await.unwrap();
    let database = cluster.client.open_database_from_info(info);
    let writer = database.open_writer().await.unwrap();
    for (lsn, &page_count) in (1..).zip(page_counts) {
        let mut records = RecordBatchBuilder::default();
        if has_changed_page && lsn == page_counts.len() as u64 {
            records.push(1, Operation::Write { offset: 0, data: b"application" });
        }
        writer.submit(Lsn(lsn), page_count, records.finish()).unwrap().await.unwrap();
    }
    database.expire_versions(Lsn(oldest_lsn)).await.unwrap();
    let name = parse_name("orders");
    load_database(&cluster.client, name.clone(), Default::default(), &FourPages, &|_| {})
        .await
        .unwrap();
    let status = cluster.client.open_database(name).await.unwrap().get_status().await.unwrap();
    (status.oldest_lsn.0, status.durable_lsn.0, status.page_count)
}

#[tokio::test(start_paused = true)]
async fn a_repeated_import_after_a_recovery_keeps_the_commits_and_history_of_the_application() {
    assert_eq!(repeat_recovered_import(&[2, 4, 4], false, 2).await, (2, 3, 4));
    assert_eq!(repeat_recovered_import(&[2, 4, 4, 2], false, 2).await, (2, 4, 2));
    // A retention has expired the imported version.
    assert_eq!(repeat_recovered_import(&[2, 4, 3, 2], true, 3).await, (3, 4, 2));
    assert_eq!(repeat_recovered_import(&[2, 4, 3, 5], false, 3).await, (3, 4, 5));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_import_after_a_recovery_completes_an_unfinished_one() {
    assert_eq!(repeat_recovered_import(&[], false, 0).await, (1, 1, 4));
    assert_eq!(repeat_recovered_import(&[1, 2], false, 1).await, (3, 3, 4));
    assert_eq!(repeat_recovered_import(&[2, 4], false, 0).await, (2, 2, 4));
}

/// Runs another import without deletion protection just before the publication of its own.
#[derive(Clone)]
struct ConcurrentlyImportedPage(Client);

impl PageSource for ConcurrentlyImportedPage {
    fn get_page_size(&self) -> PageSize {
        SinglePage.get_page_size()
    }

    fn get_page_count(&self) -> u64 {
        SinglePage.get_page_count()
    }

    fn get_identity(&self) -> String {
        SinglePage.get_identity()
    }

    async fn read_pages(&self, pages: &[u64]) -> Result<Bytes> {
        SinglePage.read_pages(pages).await
    }

    async fn check_unchanged(&self) -> Result<()> {
        run_import(&self.0).await.map(drop)
    }
}

#[tokio::test(start_paused = true)]
async fn a_protected_import_fails_if_another_publishes_first_without_protection() {
    let cluster = Cluster::start(1).await;
    let source = ConcurrentlyImportedPage(cluster.client.clone());
    let options = CreateOptions { is_protected: true, ..Default::default() };
    let import = load_database(&cluster.client, parse_name("orders"), options, &source, &|_| {});
    let error = import.await.unwrap_err();
    assert!(error.to_string().contains("exists without deletion protection"), "{error}");
}
