//! `pagestore dev --demo`: a small verified workload, and a database to explore afterwards.

use anyhow::{Result, ensure};
use pagestore_bench::{BenchOptions, ExistingClusterOptions, Workload, run_workload};
use pagestore_client::{
    Client, CreateOptions, DatabaseName, Lsn, Operation, PageSize, RecordBatchBuilder,
};
use pagestore_local_cluster::{LocalCluster, Role};
use tokio_util::sync::CancellationToken;

use crate::{connection::create_local_config, output::print_progress};

pub const EXAMPLE_DATABASE: &str = "demo";

/// Dropping the future stops the workload.
pub async fn run_demo(cluster: &LocalCluster) -> Result<()> {
    let mut workload: Workload = include_str!("demo.toml").parse()?;
    workload.cluster.server_count = cluster.list_nodes(Role::Server).count();
    print_progress(
        "Demo: for 10 s, 40 databases take commits and serve reads at current and past LSNs,\n\
         while they are moved, deleted and created. Every page is compared with a reference replay.\n",
    );
    let existing = ExistingClusterOptions {
        controller: Some(cluster.get_controller_url()),
        token: Some(cluster.get_admin_token().to_owned()),
        tls_ca_file: cluster.get_ca_file().map(Into::into),
        ..ExistingClusterOptions::default()
    };
    let options = BenchOptions {
        existing,
        narrate: true,
        generator_threads: Some(1),
        ..BenchOptions::default()
    };
    let stop = CancellationToken::new();
    let _stop_on_drop = stop.clone().drop_guard();
    let report =
        tokio::task::spawn_blocking(move || run_workload(workload, &options, &stop)).await??;
    ensure!(report.violations.is_empty(), "the workload found violations:\n{report}");

    for (name, operations) in [("reads", &report.reads), ("commits", &report.commits)] {
        let latency = &operations.latency_ms;
        let [p50, p99, max] =
            [latency.p50, latency.p99, latency.max].map(Option::unwrap_or_default);
        print_progress(&format!(
            "{:>8} {name:<8} p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms",
            latency.count
        ));
    }
    print_progress(&format!(
        "Demo passed: {} pages verified; no wrong page, no lost commit and no unexpected error.\n",
        report.verified_page_count
    ));
    create_example_database(cluster).await
}

/// Creates a database whose page 0 has another text at each of the LSNs 1 to 3.
async fn create_example_database(cluster: &LocalCluster) -> Result<()> {
    let client = Client::connect(create_local_config(cluster.describe())?).await?;
    let name: DatabaseName = EXAMPLE_DATABASE.parse()?;
    if client.get_database(name.clone()).await.is_ok() {
        return Ok(());
    }
    let options = CreateOptions { page_size: Some(PageSize::MIN), ..CreateOptions::default() };
    let info = client.create_database(name, options).await?;
    let writer = client.open_database_from_info(info).open_writer().await?;
    for lsn in 1..=3 {
        let mut records = RecordBatchBuilder::default();
        records.push(0, Operation::Write { offset: 0, data: format!("Version {lsn}").as_bytes() });
        writer.submit(Lsn(lsn), 1, records.finish())?.await?;
    }
    Ok(())
}
