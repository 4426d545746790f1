//! The first connection of a client whose host name lookups are slow.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use pagestore_client::*;
use pagestore_platform::{Listener, Network, Stream};
use tokio::time::{Instant, sleep_until};

use crate::mock_cluster::MockCluster;

struct SlowLookupNetwork {
    transport: Arc<dyn Network>,
    /// Of `controller-a` and `controller-b`.
    lookup_end_times: [Instant; 2],
}

#[async_trait]
impl Network for SlowLookupNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.wait_for_lookup(address).await;
        self.transport.connect(address).await
    }

    async fn wait_for_lookup(&self, address: &str) {
        sleep_until(self.lookup_end_times[usize::from(address.starts_with("controller-b"))]).await;
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.transport.listen(address).await
    }
}

#[tokio::test(start_paused = true)]
async fn connect_waits_for_slow_lookups_until_one_controller_answers() {
    for (lookup_delays_s, paused_hosts, is_success_expected, max_duration_s) in [
        ([5, 5], &[][..], true, 6),
        ([0, 60], &[], true, 1),
        ([60, 0], &[], true, 3),
        ([0, 5], &["controller-a"], true, 8),
        ([60, 60], &[], false, 11),
        ([0, 0], &["controller-a", "controller-b"], false, 5),
    ] {
        let cluster = MockCluster::start(1).await;
        if lookup_delays_s[0] > lookup_delays_s[1] || !paused_hosts.is_empty() {
            cluster.lock_model().active_controller = "controller-b";
        }
        paused_hosts.iter().for_each(|host| cluster.network.set_paused(host, true));
        let (mut config, start_time) = (cluster.create_config(), Instant::now());
        config.environment.network = Arc::new(SlowLookupNetwork {
            transport: config.environment.network.clone(),
            lookup_end_times: lookup_delays_s.map(|it| start_time + Duration::from_secs(it)),
        });
        let result = Client::connect(config).await.map(drop);
        assert_eq!(result.is_ok(), is_success_expected, "{lookup_delays_s:?}: {result:?}");
        assert!(start_time.elapsed().as_secs() < max_duration_s, "{lookup_delays_s:?}");
    }
}
