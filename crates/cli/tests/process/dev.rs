//! `pagestore dev`, as a script uses it.

use std::{
    fs,
    os::{fd::OwnedFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
    process::Stdio,
};

use pagestore_local_cluster::{ClusterDescription, Signal};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, PidfdFlags, kill_process, pidfd_open},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::stall_probe::StallProbe;
use crate::support::{Api, create_command, expect_failure, expect_success, wait_until};

struct DevCluster {
    launcher: Child,
    description: ClusterDescription,
    /// A descriptor of each node's process, since its id can be reused within seconds.
    node_processes: Vec<OwnedFd>,
    api: Api,
    error_path: PathBuf,
    /// What the launcher printed until it reported that the cluster is running.
    output: String,
}

impl DevCluster {
    /// Starts a cluster in the default data directory under `working_directory`.
    async fn start(working_directory: &Path, arguments: &str) -> Self {
        let mut command = create_command(&format!("dev --port 0 {arguments}"));
        let error_path = working_directory.join("stderr.log");
        command.stderr(fs::File::create(&error_path).unwrap());
        let mut launcher =
            command.current_dir(working_directory).stdout(Stdio::piped()).spawn().unwrap();
        let mut stdout = BufReader::new(launcher.stdout.take().unwrap());
        let mut output = String::new();
        while !output.contains("The cluster is running") {
            let byte_count = stdout.read_line(&mut output).await.unwrap();
            assert_ne!(byte_count, 0, "{output}{}", fs::read_to_string(&error_path).unwrap());
        }
        let description = ClusterDescription::read(&working_directory.join("pagestore-data"));
        let description = description.unwrap().unwrap();
        let api = Api::new(&description.controller_url, &description.admin_token);
        let open_process =
            |pid| pidfd_open(Pid::from_raw(pid).unwrap(), PidfdFlags::empty()).unwrap();
        let node_processes =
            description.nodes.iter().map(|node| open_process(node.pid as i32)).collect();
        Self { launcher, description, node_processes, api, error_path, output }
    }

    async fn stop(mut self, signal: Signal) {
        send_signal(self.launcher.id().unwrap(), signal);
        let status = self.launcher.wait().await.unwrap();
        assert!(status.success(), "{status}: {}", fs::read_to_string(&self.error_path).unwrap());
        assert!(!self.node_processes.iter().any(is_running));
    }
}

fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.try_into().unwrap()).unwrap(), signal).unwrap();
}

fn is_running(process: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())).unwrap() == 0
}

#[tokio::test]
async fn restart_on_the_same_directory_keeps_the_data() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = DevCluster::start(directory.path(), "--servers 2").await;
    let database = cluster.api.create_database("a", "server-1").await;
    cluster.api.increment_counter("a", 1).await;
    expect_failure(create_command("dev --port 0").current_dir(&directory), "another cluster").await;
    cluster.stop(Signal::TERM).await;
    assert!(!directory.path().join("pagestore-data/cluster.json").exists());

    // With one server fewer, the database's owner is gone.
    for arguments in ["--servers 2 --object-store-latency-ms 1", "--servers 1"] {
        let cluster = DevCluster::start(directory.path(), arguments).await;
        assert_eq!(cluster.api.get("/v1/databases/a").await["id"], database["id"]);
        cluster.api.assert_counter("a", 1).await;
        expect_success(create_command("db show a").current_dir(&directory)).await;
        cluster.stop(Signal::INT).await;
    }
}

#[tokio::test]
async fn command_in_cluster_json_restarts_a_killed_node() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = DevCluster::start(directory.path(), "--servers 1").await;
    let content = fs::read(directory.path().join("pagestore-data/cluster.json")).unwrap();
    let nodes = serde_json::from_slice::<Value>(&content).unwrap()["nodes"].take();
    let roles: Value = nodes.as_array().unwrap().iter().map(|node| node["role"].clone()).collect();
    assert_eq!(
        roles,
        json!(["controller", "object-server", "server", "log-server", "log-server", "log-server"])
    );
    cluster.api.create_database("a", "server-0").await;
    cluster.api.increment_counter("a", 1).await;

    let server = cluster.description.nodes.iter().find(|node| node.id == "server-0").unwrap();
    send_signal(server.pid, Signal::KILL);
    let process_path = format!("/proc/{}", server.pid);
    wait_until("dev reaps the server", async || (!Path::new(&process_path).exists()).then_some(()))
        .await;
    fs::remove_dir_all(&server.data_dir).unwrap();
    let mut command = Command::new(&server.command[0]);
    command.args(&server.command[1..]).env_clear().current_dir("/").stderr(Stdio::null());
    let mut restarted_server = command.kill_on_drop(true).spawn().unwrap();
    cluster.api.increment_counter("a", 2).await;
    cluster.api.assert_counter("a", 2).await;
    restarted_server.kill().await.unwrap();
    cluster.stop(Signal::TERM).await;
}

#[tokio::test]
async fn nodes_do_not_outlive_a_killed_launcher() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster =
        DevCluster::start(directory.path(), "--servers 1 --standby --object-servers 2").await;
    assert_eq!(cluster.description.nodes.len(), 8);
    cluster.launcher.kill().await.unwrap();
    for process in &cluster.node_processes {
        wait_until("the node exits", async || (!is_running(process)).then_some(())).await;
    }
}

#[tokio::test]
async fn secrets_are_only_in_private_files() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = DevCluster::start(directory.path(), "--servers 1").await;
    cluster.api.create_database("a", "server-0").await;
    let secrets = fs::read(directory.path().join("pagestore-data/secrets.json")).unwrap();
    let secrets: Value = serde_json::from_slice(&secrets).unwrap();
    let contains_secret = |content: &[u8]| {
        let text = String::from_utf8_lossy(content);
        ["admin_token", "secret_access_key"]
            .iter()
            .any(|key| text.contains(secrets[key].as_str().unwrap()))
    };
    assert!(!contains_secret(cluster.output.as_bytes()));
    for node in &cluster.description.nodes {
        assert!(!contains_secret(&fs::read(format!("/proc/{}/cmdline", node.pid)).unwrap()));
    }
    let mut secret_file_count = 0;
    for path in crate::support::list_files(directory.path()) {
        if fs::read(&path).is_ok_and(|content| contains_secret(&content)) {
            assert_eq!(
                path.metadata().unwrap().permissions().mode() & 0o077,
                0,
                "{}",
                path.display()
            );
            secret_file_count += 1;
        }
    }
    assert_eq!(secret_file_count, 8);
    cluster.stop(Signal::TERM).await;
}

#[tokio::test]
async fn demo_passes_and_leaves_a_database_to_explore() {
    let directory = tempfile::tempdir().unwrap();
    let stall_probe = StallProbe::start(directory.path());
    let cluster = DevCluster::start(directory.path(), "--demo").await;
    let limit_ms = stall_probe.compute_latency_limit_ms();
    assert!(cluster.output.contains("Demo passed"), "{}", cluster.output);
    let parse_maximum = |line: &str| line.split_once(", max ")?.1.strip_suffix(" ms")?.parse().ok();
    let latencies_ms: Vec<f64> = cluster.output.lines().filter_map(parse_maximum).collect();
    assert_eq!(latencies_ms.len(), 2, "{}", cluster.output);
    assert!(latencies_ms.iter().all(|&it| it <= limit_ms), "{limit_ms} ms: {}", cluster.output);
    let output =
        expect_success(create_command("db read demo 0 --lsn 2").current_dir(&directory)).await;
    assert!(output.stdout.starts_with(b"Version 2"));
    cluster.stop(Signal::INT).await;
}
