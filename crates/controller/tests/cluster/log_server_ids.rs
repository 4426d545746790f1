//! The ids by which the commands for nodes select a log server.

use std::sync::Arc;

use pagestore_types::ServerId;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn every_leader_knows_a_log_server_from_its_start_until_its_removal() {
    let mut cluster = Cluster::start(1).await;
    let (id, disk) = ("log-0".parse::<ServerId>().unwrap(), Arc::default());
    for _ in 0..2 {
        assert_eq!(cluster.client.has_log_server(id.clone()).await, Ok(false));
        drop(cluster.start_log_server("log-0", Arc::clone(&disk)).await);
        cluster.network.crash_host("log-0");
        cluster.restart_controller().await;
        assert_eq!(cluster.client.has_log_server(id.clone()).await, Ok(true));
        cluster.client.remove_log_server(id.clone()).await.unwrap();
        cluster.restart_controller().await;
    }
}
