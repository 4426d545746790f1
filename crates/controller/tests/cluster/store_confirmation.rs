//! Nodes serve only from a store that a running node, the witnesses or an operator has confirmed.

mod tokens;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_bucket::{Interception, MemoryStore, RequestFilter, RequestKind};
use pagestore_controller::ControllerError;
use pagestore_log_server::SimulatedJournalDisk;
use pagestore_platform::Environment;
use pagestore_protocol::control::ServerRequest;
use pagestore_recovery::ClusterRecovery;
use pagestore_store_identity::{
    STATEMENT_PREFIX, SentinelFiles, WITNESS_RECORD_KEY, WitnessId, WitnessRecord,
};
use pagestore_types::Lsn;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{binding::copy_store, harness::*};

const SETTLING_TIME: Duration = Duration::from_secs(10);

/// A cluster whose nodes keep their sentinel files and journals across restarts.
struct Deployment {
    cluster: Cluster,
    /// By host.
    files: BTreeMap<String, SentinelFiles>,
    journals: Vec<Arc<SimulatedJournalDisk>>,
    log_servers: Vec<AbortOnDropHandle<()>>,
    running_servers: Vec<usize>,
}

impl Deployment {
    /// Also returns a database with one commit on server 0.
    async fn start(server_count: usize, log_server_count: usize) -> (Self, Counter) {
        let mut cluster = Cluster::new();
        (cluster.initializes_store, cluster.requires_witnesses) = (false, true);
        cluster.start_controller(CONTROLLER).await;
        cluster.client.initialize_cluster().await.unwrap();
        let journals = (0..log_server_count).map(|_| Arc::default()).collect();
        let (files, log_servers, running_servers) = Default::default();
        let mut deployment = Self { cluster, files, journals, log_servers, running_servers };
        deployment.start_log_servers();
        deployment.start_servers(0..server_count).await;
        let counter = deployment.cluster.create_counter("orders", 0).await;
        (deployment, counter)
    }

    async fn start_servers(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let files = self.files.entry(format!("server-{index}")).or_default().clone();
            let location = self.cluster.store_location.to_owned();
            self.cluster.start_server_with(index, |options| {
                (options.sentinel_files, options.settings.store_location) =
                    (Some(files), Some(location));
            });
            self.running_servers.push(index);
        }
        sleep(SETTLING_TIME).await;
    }

    fn start_log_servers(&mut self) {
        for (index, journal) in self.journals.iter().enumerate() {
            let host = format!("log-{index}");
            let settings = create_log_server_settings(&host);
            let mut node = self.cluster.create_node(&host);
            let identity = create_identity(&node.bucket, &node.environment).with_files(
                WitnessId::LogServer(settings.id.clone()),
                self.cluster.store_location,
                self.files.entry(host).or_default().clone(),
            );
            node.identity = Some(Arc::new(identity));
            let start = node.start_log_server(settings, journal.clone());
            self.log_servers.push(AbortOnDropHandle::new(tokio::spawn(async {
                start.await.unwrap().wait_until_vetoed().await;
            })));
        }
    }

    async fn kill_server(&mut self, index: usize) {
        self.running_servers.retain(|&running| running != index);
        self.cluster.kill_server(index).await;
    }

    async fn kill_all_nodes(&mut self) {
        self.cluster.crash_controller(CONTROLLER);
        self.log_servers.clear();
        for index in self.running_servers.clone() {
            self.kill_server(index).await;
        }
        sleep(SETTLING_TIME).await;
    }

    async fn start_nodes(&mut self, server_indexes: impl IntoIterator<Item = usize>) {
        self.cluster.start_controller(CONTROLLER).await;
        self.start_log_servers();
        self.start_servers(server_indexes).await;
    }

    /// Returns a copy of the store that lacks the last commit of `counter`.
    async fn copy_and_commit(&self, counter: &mut Counter) -> MemoryStore {
        let copy = copy_store(&self.cluster.store);
        counter.increment().await.unwrap();
        sleep(SETTLING_TIME).await;
        copy
    }

    /// Gives the keys with `prefix` their state in `source`.
    fn restore_objects(&self, source: &MemoryStore, prefix: &str) {
        let store = &self.cluster.store;
        store.list_keys(prefix).iter().for_each(|key| store.remove_object(key));
        for key in source.list_keys(prefix) {
            store.set_object(&key, source.get_object(&key).unwrap());
        }
    }

    /// Asserts that the nodes wait for `expected_reason`, and change neither data nor their files.
    async fn assert_waiting(&self, counter: &Counter, expected_reason: &str) {
        let store = &self.cluster.store;
        let read_state = || {
            let keys = ["catalog", "databases/", "logs/", "log-servers/"]
                .map(|prefix| store.list_keys(prefix))
                .concat();
            (
                Vec::from_iter(keys.iter().map(|key| store.get_object(key))),
                format!("{:?}", self.files),
            )
        };
        let initial_state = read_state();
        sleep(Duration::from_secs(700)).await;
        let reason = create_client(&self.cluster.network, ADMIN_TOKEN)
            .describe_store()
            .await
            .unwrap()
            .reason
            .expect("the store is confirmed");
        assert!(reason.contains(expected_reason) && reason.contains("accept-store"), "{reason}");
        for &index in &self.running_servers {
            let error = self
                .cluster
                .call_server(index, counter.id, ServerRequest::Flush)
                .await
                .unwrap_err();
            assert!(error.is_retryable() && error.message.contains(expected_reason), "{error}");
        }
        assert!(read_state() == initial_state);
    }

    async fn accept_store(&self) -> Option<u64> {
        let client = create_client(&self.cluster.network, ADMIN_TOKEN);
        let description = client.describe_store().await.unwrap();
        assert!(!description.was_confirmed);
        client.accept_store(&description).await.unwrap();
        description.age_s
    }

    fn create_recovery(&self) -> ClusterRecovery {
        let environment = Environment::simulated(&self.cluster.network, "recovery");
        ClusterRecovery::new(self.cluster.store.connect(), environment, ADMIN_TOKEN.into(), false)
    }

    async fn read_durable_lsn(&self, counter: &Counter) -> Lsn {
        let client = create_client(&self.cluster.network, ADMIN_TOKEN);
        client.open_database(counter.id).await.unwrap().get_status().await.unwrap().durable_lsn
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_and_a_stop_in_any_order_need_no_operator() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    deployment.kill_all_nodes().await;
    deployment.start_nodes([1]).await;
    deployment.assert_waiting(&counter, "server server-0 has not started").await;
    deployment.start_servers([0]).await;
    counter.verify().await;

    for index in [1, 0] {
        deployment.kill_server(index).await;
        sleep(SETTLING_TIME).await;
    }
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0]).await;
    counter.verify().await;
    sleep(Duration::from_secs(90)).await;
    assert_eq!(deployment.cluster.store.list_keys(STATEMENT_PREFIX), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_older_copy_is_vetoed_until_the_original_returns_or_an_operator_accepts_it() {
    let (mut deployment, mut counter) = Deployment::start(2, 3).await;
    sleep(SETTLING_TIME).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    let original = copy_store(&deployment.cluster.store);
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0, 1]).await;
    deployment.assert_waiting(&counter, "vetoes the object store").await;
    deployment.restore_objects(&original, "");
    counter.verify().await;

    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0]).await;
    assert!((30..40).contains(&deployment.accept_store().await.unwrap()));
    // The acceptance also overrules the file of a server that starts later.
    deployment.start_servers([1]).await;
    deployment.cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0, 1]).await;
    assert_eq!(deployment.read_durable_lsn(&counter).await, Lsn(1));

    // It does not extend to a second restore.
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0, 1]).await;
    deployment.assert_waiting(&counter, "vetoes the object store").await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_or_outdated_data_directory_confirms_no_copy() {
    for (is_empty, expected_reason) in
        [(true, "has no sentinel file"), (false, "has an outdated data directory")]
    {
        let (mut deployment, mut counter) = Deployment::start(1, 3).await;
        let old_files = deployment
            .files
            .iter()
            .filter(|_| !is_empty)
            .map(|(host, files)| (host.clone(), files.create_snapshot()))
            .collect();
        sleep(SETTLING_TIME).await;
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        deployment.restore_objects(&copy, "");
        deployment.files = old_files;
        deployment.start_nodes([0]).await;
        create_client(&deployment.cluster.network, ADMIN_TOKEN).initialize_cluster().await.unwrap();
        deployment.assert_waiting(&counter, expected_reason).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_init_confirms_no_incomplete_copy() {
    // A copy in key order has been interrupted before one of these prefixes.
    for end_key in ["databases/", "logs/"] {
        let (mut deployment, counter) = Deployment::start(1, 0).await;
        deployment.kill_all_nodes().await;
        let store = &deployment.cluster.store;
        for key in store.list_keys("").iter().filter(|key| key.as_str() >= end_key) {
            store.remove_object(key);
        }
        deployment.files.clear();
        deployment.start_nodes([0]).await;
        create_client(&deployment.cluster.network, ADMIN_TOKEN).initialize_cluster().await.unwrap();
        deployment.assert_waiting(&counter, "lists no witnesses").await;
    }
}

#[tokio::test(start_paused = true)]
async fn log_servers_are_witnesses_only_if_commits_needed_them() {
    let (mut deployment, mut counter) = Deployment::start(1, 3).await;
    deployment.kill_all_nodes().await;
    deployment.files.retain(|host, _| host == "log-0" || host == "log-1");
    deployment.start_nodes([0]).await;
    counter.verify().await;

    deployment.log_servers.clear();
    counter.increment().await.unwrap();
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.files.remove("server-0");
    deployment.start_nodes([0]).await;
    deployment.assert_waiting(&counter, "commits may have continued without the log servers").await;
}

#[tokio::test(start_paused = true)]
async fn log_servers_are_no_witnesses_beside_a_log_that_no_controller_has_listed() {
    let (mut deployment, mut counter) = Deployment::start(1, 3).await;
    deployment.kill_all_nodes().await;
    deployment.start_log_servers();
    deployment.start_servers([0]).await;
    counter.verify().await;
    deployment.log_servers.clear();
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.files.remove("server-0");
    deployment.start_nodes([0]).await;
    deployment.assert_waiting(&counter, "commits may have continued without the log servers").await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_current_sentinels_is_vetoed_until_it_is_complete() {
    for (prefix, expected_reason) in [("catalog", "of catalog/head"), ("logs/", "lacks position")] {
        let (mut deployment, mut counter) = Deployment::start(1, 0).await;
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        let original = copy_store(&deployment.cluster.store);
        deployment.restore_objects(&copy, prefix);
        deployment.start_nodes([0]).await;
        deployment.assert_waiting(&counter, expected_reason).await;
        deployment.restore_objects(&original, prefix);
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn statements_in_a_copy_confirm_nothing() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    deployment.kill_all_nodes().await;
    for index in 0..2 {
        deployment.start_servers([index]).await;
        deployment.kill_server(index).await;
    }
    let copy = copy_store(&deployment.cluster.store);
    assert!(copy.list_keys(STATEMENT_PREFIX).len() >= 2);
    deployment.start_nodes([0, 1]).await;
    counter.verify().await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([]).await;
    deployment.assert_waiting(&counter, "has not started").await;
}

#[tokio::test(start_paused = true)]
async fn a_late_veto_stops_all_nodes_and_outlives_its_server() {
    let (mut deployment, mut counter) = Deployment::start(1, 3).await;
    deployment.kill_all_nodes().await;
    let copy = copy_store(&deployment.cluster.store);
    let old_files = Vec::from_iter(
        deployment.files.iter().map(|(host, files)| (host.clone(), files.create_snapshot())),
    );
    let old_journals =
        deployment.journals.iter().map(|journal| Arc::new(journal.create_snapshot())).collect();
    deployment.start_nodes([0, 1]).await;
    counter.verify().await;

    // The store goes back together with all of its witnesses, which no rule can detect.
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.files.extend(old_files);
    deployment.journals = old_journals;
    deployment.start_nodes([0]).await;
    assert_eq!(deployment.read_durable_lsn(&counter).await, Lsn(1));
    sleep(Duration::from_secs(700)).await;

    deployment.start_servers([1]).await;
    deployment.kill_server(1).await;
    let error = deployment.cluster.wait_for_controller_failure(CONTROLLER).await;
    assert!(matches!(error, ControllerError::Vetoed), "{error}");
    assert!(deployment.log_servers.iter().all(AbortOnDropHandle::is_finished));
    sleep(SETTLING_TIME).await;
    deployment.start_nodes([]).await;
    deployment.assert_waiting(&counter, "server server-1 vetoes").await;
    deployment.accept_store().await;
    assert_eq!(deployment.read_durable_lsn(&counter).await, Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn a_running_node_vetoes_a_copy_that_its_witnesses_would_confirm() {
    let (mut deployment, counter) = Deployment::start(1, 0).await;
    deployment.kill_server(0).await;
    let copy = copy_store(&deployment.cluster.store);
    sleep(SETTLING_TIME).await;
    deployment.restore_objects(&copy, "");
    sleep(2 * SETTLING_TIME).await;
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0]).await;
    deployment.assert_waiting(&counter, "a controller vetoes").await;
}

/// No heartbeat reaches the standby before its takeover, as behind a load balancer.
#[tokio::test(start_paused = true)]
async fn a_file_from_a_restore_test_stops_neither_a_running_cluster_nor_its_standby() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    deployment.cluster.start_controller(STANDBY).await;
    deployment.kill_server(1).await;
    let mut cluster = Cluster::with_parts(
        pagestore_platform::SimulatedNetwork::new(2),
        copy_store(&deployment.cluster.store),
    );
    (cluster.requires_witnesses, cluster.store_location) = (true, "copy");
    let (journals, log_servers, running_servers) = Default::default();
    let mut test = Deployment {
        cluster,
        files: deployment.files.clone(),
        journals,
        log_servers,
        running_servers,
    };
    test.start_nodes([1]).await;
    test.accept_store().await;
    sleep(SETTLING_TIME).await;
    test.kill_all_nodes().await;

    deployment.start_servers([1]).await;
    deployment.cluster.crash_controller(CONTROLLER);
    deployment.cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.verify().await;
}

/// A load balancer that checks `/health` sends a standby no heartbeat before its takeover.
#[tokio::test(start_paused = true)]
async fn lost_sentinels_of_a_server_do_not_delay_a_standby_without_heartbeats() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    let (network, store) = (deployment.cluster.network.clone(), deployment.cluster.store.clone());
    (0..2).for_each(|index| network.partition_hosts(get_server_id(index).as_str(), STANDBY));
    deployment.cluster.start_controller(STANDBY).await;
    sleep(SETTLING_TIME).await;
    let other_ids = deployment.cluster.bucket.list_directories("sentinels/").await.unwrap();
    deployment.start_servers([1]).await;
    deployment.kill_server(1).await;
    let mut keys = store.list_keys("sentinels/");
    keys.retain(|key| !other_ids.iter().any(|id| key.contains(id)));
    assert!(!keys.is_empty());
    keys.iter().for_each(|key| store.remove_object(key));

    deployment.cluster.crash_controller(CONTROLLER);
    let deadline = Instant::now() + Duration::from_secs(40);
    deployment.start_servers([1]).await;
    let takeover = deployment.cluster.get_controller(STANDBY).wait_until_active();
    timeout_at(deadline, takeover).await.unwrap();
    network.heal_all();
    counter.verify().await;
    deployment.cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn another_location_needs_a_running_node_or_an_operator() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    deployment.kill_server(0).await;
    deployment.cluster.store_location = "renamed";
    deployment.start_servers([0]).await;
    counter.verify().await;

    deployment.kill_all_nodes().await;
    deployment.cluster.store_location = "copy";
    deployment.start_nodes([0]).await;
    deployment.assert_waiting(&counter, "other s3_endpoints").await;
    deployment.accept_store().await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_server_restarts_without_a_controller() {
    // Its own file confirms the only server. Running log servers confirm one with an empty disk.
    for log_server_count in [0, 3] {
        let (mut deployment, mut counter) = Deployment::start(1, log_server_count).await;
        deployment.cluster.crash_controller(CONTROLLER);
        deployment.kill_server(0).await;
        deployment.files.retain(|_, _| log_server_count == 0);
        deployment.start_servers([0]).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_gets_the_segments_of_log_servers_that_veto_the_damaged_store() {
    let (mut deployment, counter) = Deployment::start(1, 3).await;
    deployment.kill_all_nodes().await;
    for prefix in ["logs/", "sentinels/"] {
        deployment.restore_objects(&MemoryStore::new(), prefix);
    }
    deployment.start_log_servers();
    sleep(SETTLING_TIME).await;
    deployment.create_recovery().with_store_acceptance(true).recover_cluster(None).await.unwrap();
    deployment.cluster.start_controller(CONTROLLER).await;
    deployment.start_servers([0]).await;
    assert_eq!(deployment.read_durable_lsn(&counter).await, Lsn(1));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_overrules_no_veto_without_an_acceptance() {
    let (mut deployment, mut counter) = Deployment::start(1, 3).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    let original = copy_store(&deployment.cluster.store);
    deployment.restore_objects(&copy, "");
    deployment.start_log_servers();
    sleep(SETTLING_TIME).await;
    let error = deployment.create_recovery().recover_cluster(None).await.unwrap_err();
    assert!(error.to_string().contains("--accept-store"), "{error}");
    deployment.cluster.start_controller(CONTROLLER).await;
    deployment.start_servers([0]).await;
    deployment.assert_waiting(&counter, "vetoes").await;
    deployment.restore_objects(&original, "");
    sleep(SETTLING_TIME).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_of_other_damage_overrules_no_veto() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "logs/");
    deployment.cluster.store.remove_object("catalog/head");
    assert_ne!(deployment.create_recovery().recover_cluster(None).await.unwrap(), []);
    deployment.start_nodes([0]).await;
    deployment.assert_waiting(&counter, "vetoes").await;
}

#[tokio::test(start_paused = true)]
async fn no_node_vetoes_a_catalog_that_is_rebuilt_a_second_time() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    for prefix in ["catalog/head", "catalog"] {
        deployment.kill_all_nodes().await;
        deployment.restore_objects(&MemoryStore::new(), prefix);
        deployment.create_recovery().recover_cluster(None).await.unwrap();
        deployment.start_nodes([0]).await;
        counter.verify().await;
        sleep(SETTLING_TIME).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_vetoes_a_rebuilt_catalog_if_an_earlier_recovery_has_recorded_no_version() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    for prefix in ["catalog/head", "catalog"] {
        deployment.kill_all_nodes().await;
        deployment.restore_objects(&MemoryStore::new(), prefix);
        deployment.restore_objects(&MemoryStore::new(), "recovery-bounds/catalog-version/");
        deployment.create_recovery().recover_cluster(None).await.unwrap();
        deployment.start_nodes([0]).await;
        counter.verify().await;
        sleep(SETTLING_TIME).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_witness_record_is_stored_again() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    deployment.cluster.store.set_object(WITNESS_RECORD_KEY, "damaged");
    sleep(SETTLING_TIME).await;
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0]).await;
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn the_requests_of_a_starting_or_idle_server_do_not_grow_with_the_cluster() {
    const SERVER_COUNT: usize = 300;
    let (mut deployment, mut counter) = Deployment::start(SERVER_COUNT, 3).await;
    let store = deployment.cluster.store.clone();
    assert_eq!(
        WitnessRecord::read(&store.connect()).await.unwrap().witnesses.len(),
        SERVER_COUNT + 3
    );
    deployment.kill_all_nodes().await;
    let count_requests = async || {
        store.take_requests();
        let mut request_count = 0;
        for _ in 0..SETTLING_TIME.as_secs() {
            sleep(Duration::from_secs(1)).await;
            let requests = store.take_requests().into_iter();
            request_count += requests
                .filter(|it| it.key.starts_with("witness") && it.client_name.starts_with("server"))
                .count();
        }
        request_count
    };
    let (request_count, ()) =
        tokio::join!(count_requests(), deployment.start_nodes(0..SERVER_COUNT));
    println!("{request_count} requests");
    assert!(request_count < 40 * SERVER_COUNT, "{request_count}");
    counter.verify().await;
    assert_eq!(count_requests().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_controller_does_not_overwrite_the_witnesses_of_its_successor() {
    let (mut deployment, _counter) = Deployment::start(1, 0).await;
    deployment.cluster.start_controller(STANDBY).await;
    let _stalls = [RequestKind::Get, RequestKind::Put].map(|kind| {
        let filter = RequestFilter::new(kind, "catalog/head").with_client(CONTROLLER);
        deployment.cluster.store.intercept_requests(filter, Interception::Stall)
    });
    deployment.cluster.network.isolate_host(CONTROLLER);
    deployment.start_servers([1]).await;
    for _ in 0..200 {
        let record = WitnessRecord::read(&deployment.cluster.bucket).await.unwrap();
        assert_eq!(record.witnesses.len(), 2);
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_cannot_write_its_file_confirms_no_older_copy() {
    // The second server stops with the controller, so its file knows no later state either.
    for (server_count, is_failure_listed) in [(1, false), (2, false), (2, true)] {
        let (mut deployment, mut counter) = Deployment::start(server_count, 0).await;
        deployment.files["server-0"].set_read_only(true);
        if is_failure_listed {
            sleep(SETTLING_TIME).await;
        }
        deployment.cluster.crash_controller(CONTROLLER);
        if server_count > 1 {
            deployment.kill_server(1).await;
        }
        sleep(Duration::from_secs(4)).await;
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        deployment.files["server-0"].set_read_only(false);
        deployment.restore_objects(&copy, "");
        deployment.start_nodes(0..server_count).await;
        deployment.assert_waiting(&counter, "server server-0 has an outdated").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopped_server_confirms_no_older_copy_beside_a_server_with_a_failed_disk() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    deployment.files["server-0"].set_read_only(true);
    sleep(SETTLING_TIME).await;
    deployment.kill_server(1).await;
    sleep(Duration::from_millis(1500)).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.files["server-0"].set_read_only(false);
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0, 1]).await;
    deployment.assert_waiting(&counter, "server server-0 has an outdated").await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_the_time_of_a_disk_failure_is_refused_after_2_s_or_by_any_other_server() {
    for (server_count, copy_delay_s) in [(1, 2), (2, 0)] {
        for failure_delay_ms in [0, 300, 700] {
            let (mut deployment, mut counter) = Deployment::start(server_count, 0).await;
            sleep(Duration::from_millis(failure_delay_ms)).await;
            deployment.files["server-0"].set_read_only(true);
            sleep(Duration::from_secs(copy_delay_s)).await;
            let copy = deployment.copy_and_commit(&mut counter).await;
            deployment.kill_all_nodes().await;
            deployment.files["server-0"].set_read_only(false);
            deployment.restore_objects(&copy, "");
            deployment.start_nodes(0..server_count).await;
            deployment.assert_waiting(&counter, &format!("server-{}", server_count - 1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_disk_needs_no_operator_once_it_has_recovered() {
    for has_controller in [false, true] {
        let (mut deployment, mut counter) = Deployment::start(2, 0).await;
        if !has_controller {
            deployment.cluster.crash_controller(CONTROLLER);
        }
        for is_read_only in [true, false] {
            deployment.files["server-0"].set_read_only(is_read_only);
            sleep(SETTLING_TIME).await;
        }
        deployment.kill_all_nodes().await;
        deployment.start_nodes([0, 1]).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_disk_needs_no_operator_if_its_server_has_stopped_first_or_log_servers_confirm() {
    for (host, log_server_count) in [("server-0", 0), ("server-0", 3), ("log-0", 3)] {
        let (mut deployment, mut counter) = Deployment::start(2, log_server_count).await;
        deployment.files[host].set_read_only(true);
        sleep(SETTLING_TIME).await;
        if log_server_count == 0 {
            deployment.kill_server(0).await;
            sleep(SETTLING_TIME).await;
        }
        deployment.kill_all_nodes().await;
        deployment.start_nodes([0, 1]).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_ends_all_tokens_only_if_it_overrules_a_veto() {
    for has_veto in [false, true] {
        let (mut deployment, mut counter) = Deployment::start(1, 0).await;
        let id = counter.id;
        let issue_token = async |cluster: &Cluster| {
            let access = pagestore_client::Access::Read;
            cluster.client.issue_token(id, access, Duration::from_secs(3600)).await.unwrap().token
        };
        let mut tokens = vec![
            issue_token(&deployment.cluster).await,
            crate::tokens::issue_prefix_token(&deployment.cluster, 3600).await.token,
        ];
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        match has_veto {
            true => deployment.restore_objects(&copy, ""),
            false => deployment.files.clear(),
        }
        deployment.start_nodes([0]).await;
        deployment.accept_store().await;
        sleep(SETTLING_TIME).await;
        tokens.push(issue_token(&deployment.cluster).await);
        for _ in 0..2 {
            let (cluster, mut outcomes) = (&deployment.cluster, Vec::new());
            let info = cluster.client.get_database(id).await.unwrap();
            for token in &tokens {
                let client = create_client(&cluster.network, token.expose());
                outcomes
                    .push(client.open_database_from_info(info.clone()).get_status().await.is_ok());
            }
            assert_eq!(outcomes, [!has_veto, !has_veto, true]);
            assert_eq!(cluster.client.list_prefix_tokens().await.unwrap()[0].is_revoking, has_veto);
            deployment.kill_all_nodes().await;
            deployment.start_nodes([0]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_stop_just_after_the_removal_of_a_server_needs_no_operator() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    deployment.running_servers.pop();
    deployment.cluster.terminate_server(1).await;
    deployment.cluster.wait_for_state(1, pagestore_protocol::control::ServerState::Down).await;
    deployment.cluster.client.remove_server(get_server_id(1)).await.unwrap();
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0]).await;
    counter.verify().await;
}
