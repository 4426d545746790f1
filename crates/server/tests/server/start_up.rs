//! Faults during the first start of a server.

use std::time::Duration;

use pagestore_bucket::MemoryStore;
use pagestore_platform::{Environment, MemoryDisk, SimulatedNetwork};
use pagestore_server::ServerSettings;
use pagestore_simulated_node::SimulatedNode;
use pagestore_store_identity::create_cluster;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn the_first_start_outlasts_a_stall_of_the_cache_disk() {
    let (store, disk) = (MemoryStore::new(), MemoryDisk::new());
    let environment = Environment::simulated(&SimulatedNetwork::new(0), "server-0");
    create_cluster(&store.connect(), &environment).await.unwrap();
    let settings = ServerSettings::new("server-0".parse().unwrap(), 1 << 30, 1 << 30);
    let node = SimulatedNode::new(environment, &store, "server-0");
    disk.set_stalled(true);
    let end_stall = async {
        sleep(Duration::from_secs(120)).await;
        assert_eq!(store.list_keys("logs/"), [""; 0]);
        disk.set_stalled(false);
    };
    let (result, ()) =
        tokio::join!(node.start_server(settings, "server-0:1", disk.clone()), end_stall);
    result.unwrap();
}
