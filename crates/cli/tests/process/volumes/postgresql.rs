//! Unmodified PostgreSQL on a volume. Its programs must be on `PATH`.
//!
//! `VOLUME_CRASH_COUNT` sets the number of kills, and of starts from random LSNs.

use std::{fs, process::Stdio, time::Duration};

use pagestore_local_cluster::Role;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    process::{Child, Command},
    time::sleep,
};

use super::support::{ComputeNode, get_durable_lsn, start_cluster};
use crate::support::{TestCluster, expect_failure, expect_success, wait_until};

/// Small buffers and frequent checkpoints make table writes concurrent with the crashes.
const SERVER_SCRIPT: &str = "postgres -D mount/data -k \"$PWD\" -c listen_addresses= \
    -c shared_buffers=2MB -c min_wal_size=2MB -c max_wal_size=8MB -c log_checkpoints=off \
    -c checkpoint_warning=0; pg_checksums mount/data";
/// Each transaction of pgbench adds one amount to all four tables.
const BALANCE_QUERY: &str = "SELECT count(DISTINCT total) FROM (VALUES \
    ((SELECT sum(abalance) FROM pgbench_accounts)), ((SELECT sum(tbalance) FROM pgbench_tellers)), \
    ((SELECT sum(bbalance) FROM pgbench_branches)), \
    ((SELECT coalesce(sum(delta), 0) FROM pgbench_history))) AS sums (total)";

struct Server<'a> {
    node: ComputeNode<'a>,
}

impl<'a> Server<'a> {
    async fn start(cluster: &'a TestCluster, arguments: &str) -> Self {
        let mut node = ComputeNode::new(cluster);
        let arguments = format!("{arguments} --user postgres --cache-size 16MiB --allow-write .");
        node.spawn_process(node.create_command(&arguments, SERVER_SCRIPT));
        node.wait_for_output("ready to accept connections").await;
        Self { node }
    }

    async fn initialize(cluster: &'a TestCluster) -> Self {
        let script = "initdb --data-checksums --wal-segsize 1 --no-locale mount/data";
        ComputeNode::new(cluster).run_script("data --user postgres", script).await;
        let server = Self::start(cluster, "data --timeout 3s").await;
        expect_success(server.create_client("pgbench").args(["--initialize", "--scale=2"])).await;
        server.run_query("CREATE EXTENSION amcheck; CREATE TABLE markers (id bigserial)").await;
        server
    }

    fn create_client(&self, program: &str) -> Command {
        let (mut command, directory) = (Command::new(program), self.node.directory.path());
        command.env("PGHOST", directory).env("PGUSER", "postgres").env("PGPORT", "5432");
        command.current_dir(directory).kill_on_drop(true);
        command
    }

    async fn run_query(&self, query: &str) -> String {
        let output = expect_success(self.create_client("psql").args(["-XAtc", query])).await;
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Starts pgbench, and a client that prints the id of each marker once it is committed.
    fn start_load(&self) -> [Child; 2] {
        let directory = self.node.directory.path();
        let script = "INSERT INTO markers DEFAULT VALUES RETURNING id \\watch 0.001\n";
        fs::write(directory.join("markers.sql"), script).unwrap();
        let [mut pgbench, mut psql] = ["pgbench", "psql"].map(|name| self.create_client(name));
        pgbench.args(["--no-vacuum", "--client=4", "--time=3600"]).stdout(Stdio::null());
        psql.args(["-XAtqf", "markers.sql"]);
        psql.stdout(fs::File::create(directory.join("markers")).unwrap());
        let error_file = fs::File::create(directory.join("client-errors")).unwrap();
        [pgbench, psql].map(|mut it| it.stderr(error_file.try_clone().unwrap()).spawn().unwrap())
    }

    fn list_acknowledged_markers(&self) -> Vec<u64> {
        let text = fs::read_to_string(self.node.directory.path().join("markers")).unwrap();
        text.split_whitespace().map(|line| line.parse().unwrap()).collect()
    }

    async fn wait_for_commits(&self) {
        let expected_count = self.list_acknowledged_markers().len() + 20;
        wait_until("transactions have committed", async || {
            (self.list_acknowledged_markers().len() >= expected_count).then_some(())
        })
        .await;
    }

    /// `markers` are the consecutive ids of one load.
    async fn check_data(&self, markers: &[u64]) {
        let (first, last) = (markers[0], markers[markers.len() - 1]);
        let query = format!("SELECT count(*) FROM markers WHERE id BETWEEN {first} AND {last}");
        assert_eq!(self.run_query(&query).await, markers.len().to_string());
        assert_eq!(self.run_query(BALANCE_QUERY).await, "1");
        let options = ["--heapallindexed", "--parent-check", "--jobs=4"];
        expect_success(self.create_client("pg_amcheck").args(options)).await;
    }

    async fn stop_and_verify_checksums(mut self) {
        let lock_file = fs::read_to_string(self.node.mount_point.join("data/postmaster.pid"));
        let process_id = lock_file.unwrap().lines().next().unwrap().parse().unwrap();
        kill_process(Pid::from_raw(process_id).unwrap(), Signal::INT).unwrap();
        assert_eq!(self.node.wait_for_exit().await, Some(0));
        assert!(self.node.read_log().contains("Bad checksums:  0"));
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn postgresql_keeps_every_acknowledged_transaction_after_kills_and_at_every_lsn() {
    let crash_count = std::env::var("VOLUME_CRASH_COUNT").map_or(3, |text| text.parse().unwrap());
    let cluster = start_cluster().await;
    let mut server = Server::initialize(&cluster).await;
    for crash_index in 0..crash_count + crash_count / 3 {
        let clients = server.start_load();
        server.wait_for_commits().await;
        let early_markers = server.list_acknowledged_markers();
        let early_lsn = get_durable_lsn(&cluster, "data").await;
        sleep(Duration::from_millis(rand::random_range(0..1500))).await;
        // In the other rounds, the next server fences this one.
        if crash_index < crash_count {
            server.node.send_signal(Signal::KILL);
        }
        let next_server = Server::start(&cluster, "data").await;
        assert_ne!(server.node.wait_for_exit().await, Some(0));
        for mut client in clients {
            client.wait().await.unwrap();
        }
        // The range includes the recovery, so that it is interrupted too.
        let lsn = rand::random_range(early_lsn..=get_durable_lsn(&cluster, "data").await);
        let markers = server.list_acknowledged_markers();
        println!("crash {crash_index}: {} markers, past version at LSN {lsn}", markers.len());
        let check_past_version = async {
            let past_server = Server::start(&cluster, &format!("data --lsn {lsn}")).await;
            past_server.check_data(&early_markers).await;
            past_server.stop_and_verify_checksums().await;
        };
        tokio::join!(next_server.check_data(&markers), check_past_version);
        server = next_server;
    }
    server.stop_and_verify_checksums().await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn moves_failovers_and_outages_only_delay_the_queries_of_postgresql() {
    let cluster = start_cluster().await;
    let mut server = Server::initialize(&cluster).await;
    let clients = server.start_load();
    server.wait_for_commits().await;
    cluster.run_command("db move data server-1").await;
    server.wait_for_commits().await;
    cluster.processes.get_server(1).kill().await.unwrap();
    server.wait_for_commits().await;

    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    object_server.kill().await.unwrap();
    sleep(Duration::from_secs(4)).await;
    object_server.start().await.unwrap();
    server.wait_for_commits().await;

    cluster.processes.get_server(1).start().await.unwrap();
    cluster.kill_all_nodes().await;
    server.node.wait_for_output("the command is paused").await;
    let mut cached_query = server.create_client("psql").args(["-Xc", ""]).spawn().unwrap();
    sleep(Duration::from_millis(500)).await;
    assert_eq!(cached_query.try_wait().unwrap(), None);
    cluster.start_all_nodes().await;
    assert!(cached_query.wait().await.unwrap().success());
    server.wait_for_commits().await;

    assert_eq!(fs::read_to_string(server.node.directory.path().join("client-errors")).unwrap(), "");
    drop(clients);
    server.node.stop_process(Signal::KILL).await;
    let next_server = Server::start(&cluster, "data").await;
    next_server.check_data(&server.list_acknowledged_markers()).await;
    next_server.stop_and_verify_checksums().await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn copy_replays_the_creation_of_a_tablespace_in_the_mount_of_its_original() {
    let cluster = start_cluster().await;
    let script = "initdb --data-checksums --wal-segsize 1 --no-locale mount/data; mkdir mount/space; \
                  echo checkpoint_timeout = 1d >> mount/data/postgresql.conf";
    ComputeNode::new(&cluster).run_script("data --user postgres", script).await;
    let original = Server::start(&cluster, "data").await;
    let location = original.node.mount_point.join("space");
    original.run_query(&format!("CREATE TABLESPACE space LOCATION '{}'", location.display())).await;
    original.run_query("CREATE TABLE names TABLESPACE space AS SELECT 'original' AS name").await;
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    cluster.run_command("db branch data branch").await;
    original.run_query("CHECKPOINT").await;
    for arguments in ["branch", &past_version] {
        let copy = Server::start(&cluster, arguments).await;
        assert_eq!(copy.run_query("TABLE names").await, "original");
        copy.run_query("UPDATE names SET name = 'copy'; CHECKPOINT").await;
        copy.run_query("DROP TABLE names").await;
        copy.stop_and_verify_checksums().await;
    }
    let query = "SELECT position('original' IN pg_read_binary_file(pg_relation_filepath('names'))) > 0, \
                 position('copy' IN pg_read_binary_file(pg_relation_filepath('names')))";
    assert_eq!(original.run_query(query).await, "t|0");
    original.stop_and_verify_checksums().await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn copy_uses_neither_the_wal_archive_nor_the_replication_slot_of_its_original() {
    let cluster = start_cluster().await;
    cluster.run_command("volume create publisher").await;
    let node = ComputeNode::new(&cluster);
    let archive = node.directory.path().join("archive");
    let initialize = async |name: &str, settings: &str| {
        let script = format!(
            "mkdir -p archive; initdb --data-checksums --wal-segsize 1 --no-locale mount/data
            echo \"{settings}\" >> mount/data/postgresql.conf"
        );
        node.run_script(&format!("{name} --user postgres"), &script).await;
        let server = Server::start(&cluster, name).await;
        server.run_query("CREATE TABLE names (name text)").await;
        server
    };
    let publisher = initialize("publisher", "wal_level = logical").await;
    publisher.run_query("CREATE PUBLICATION names FOR TABLE names").await;
    let settings = format!("archive_mode = on\narchive_command = 'cp %p {}/%f'", archive.display());
    let original = initialize("data", &settings).await;
    let host = publisher.node.directory.path().display();
    let query = format!(
        "CREATE SUBSCRIPTION names CONNECTION 'host={host}' PUBLICATION names WITH (copy_data = false)"
    );
    original.run_query(&query).await;
    // This changes the name of the catalog's file.
    original.run_query("VACUUM FULL pg_subscription").await;
    original.stop_and_verify_checksums().await;
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    cluster.run_command("db branch data branch").await;
    publisher.run_query("INSERT INTO names VALUES ('published')").await;

    let count_archived_files = || fs::read_dir(&archive).unwrap().count();
    let archived_count = count_archived_files();
    for arguments in ["branch", &past_version] {
        // Landlock would hide an attempt to archive.
        let copy = Server::start(&cluster, &format!("{arguments} --allow-write /")).await;
        copy.run_query("CREATE TABLE other AS SELECT pg_switch_wal()").await;
        let worker_count = copy.run_query("SHOW max_logical_replication_workers").await;
        let mut client = copy.create_client("psql");
        expect_failure(client.args(["-Xc", "DROP SUBSCRIPTION names"]), "libpqwalreceiver").await;
        copy.run_query("LOAD 'auto_explain'; ALTER SUBSCRIPTION names DISABLE").await;
        copy.run_query("ALTER SUBSCRIPTION names SET (slot_name = NONE)").await;
        copy.run_query("DROP SUBSCRIPTION names").await;
        // The shutdown archives all complete segments.
        copy.stop_and_verify_checksums().await;
        assert_eq!(count_archived_files(), archived_count, "{arguments} has archived its WAL");
        assert_eq!(worker_count, "0");
    }
    let original = Server::start(&cluster, "data").await;
    let has_row = async || (original.run_query("TABLE names").await == "published").then_some(());
    wait_until("the original has received the row", has_row).await;
    original.stop_and_verify_checksums().await;
    assert!(count_archived_files() > archived_count);

    let branch = Server::start(&cluster, "branch").await;
    branch.run_query("ALTER SYSTEM RESET archive_mode").await;
    branch.stop_and_verify_checksums().await;
    assert_eq!(Server::start(&cluster, "branch").await.run_query("SHOW archive_mode").await, "on");
}

/// Branches `data` after the drop of a tablespace in the directory `local` of `node`. Returns the original, and
/// the statement that has created the tablespace.
async fn branch_after_tablespace_drop<'a>(
    cluster: &'a TestCluster,
    node: &ComputeNode<'_>,
) -> (Server<'a>, String) {
    let script = "initdb --data-checksums --wal-segsize 1 --no-locale mount/data; mkdir local; \
                  echo checkpoint_timeout = 1d >> mount/data/postgresql.conf";
    node.run_script("data --user postgres", script).await;
    let original = Server::start(cluster, "data").await;
    let location = node.directory.path().join("local");
    let creation = format!("CREATE TABLESPACE space LOCATION '{}'", location.display());
    original.run_query(&creation).await;
    original.run_query("DROP TABLESPACE space").await;
    cluster.run_command("db branch data branch").await;
    (original, creation)
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn copy_that_replays_a_dropped_tablespace_does_not_change_its_location() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let (original, creation) = branch_after_tablespace_drop(&cluster, &node).await;
    let count_directories = || fs::read_dir(node.directory.path().join("local")).unwrap().count();
    let past_version = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
    let arguments = format!("{past_version} --user postgres --allow-write .");
    let copy_node = ComputeNode::new(&cluster);
    expect_failure(&mut copy_node.create_command(&arguments, SERVER_SCRIPT), "Permission denied")
        .await;
    assert_eq!(count_directories(), 0, "the copy has changed the unused location");
    let arguments =
        format!("{past_version} --allow-write {}/local", node.directory.path().display());
    Server::start(&cluster, &arguments).await.stop_and_verify_checksums().await;
    assert_eq!(count_directories(), 0, "the copy has left a directory in the unused location");
    original.run_query(&creation).await;
    for arguments in ["branch", &past_version] {
        Server::start(&cluster, arguments).await.stop_and_verify_checksums().await;
        assert_eq!(count_directories(), 1, "the copy has changed the location");
    }
    original.run_query("CREATE TABLE names (name text) TABLESPACE space").await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "could not create directory"]
async fn copy_replays_a_dropped_tablespace_in_an_unused_local_directory() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let _original = branch_after_tablespace_drop(&cluster, &node).await;
    Server::start(&cluster, "branch").await.stop_and_verify_checksums().await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "the link of the dropped tablespace remains"]
async fn copy_that_replays_a_dropped_tablespace_keeps_no_link_to_its_location() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let (original, creation) = branch_after_tablespace_drop(&cluster, &node).await;
    original.run_query(&creation).await;
    Server::start(&cluster, "branch").await.stop_and_verify_checksums().await;
    let links = node.run_script("branch", "ls mount/data/pg_tblspc").await;
    assert_eq!(links, "", "the link of the dropped tablespace remains");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn replay_of_a_dropped_tablespace_spares_one_that_is_created_after_the_start_of_the_copy() {
    let cluster = start_cluster().await;
    let (local_node, mut node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let (original, creation) = branch_after_tablespace_drop(&cluster, &local_node).await;
    let script = format!("mkfifo start; sleep 0.1; echo mounted; cat start; {SERVER_SCRIPT}");
    node.spawn_process(node.create_command("branch --user postgres --allow-write .", &script));
    node.wait_for_output("mounted").await;
    original.run_query(&creation).await;
    expect_success(Command::new("sh").args(["-c", ": > start"]).current_dir(&node.directory)).await;
    node.wait_for_output("ready to accept connections").await;
    let directory_count = fs::read_dir(local_node.directory.path().join("local")).unwrap().count();
    assert_eq!(directory_count, 1, "the copy has changed the location");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn copy_archives_nothing_although_the_options_of_its_command_turn_archiving_on() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "mkdir archive; initdb --wal-segsize 1 --no-locale mount/data";
    node.run_script("data --user postgres", script).await;
    cluster.run_command("db branch data branch").await;
    let script = r#"export PGHOST=$PWD PGPORT=5432 PGCTLTIMEOUT=120
        options="-k $PWD --listen_addresses= --archive_mode=on --archive_command='cp %p $PWD/archive/%f'"
        pg_ctl start --silent -D mount/data --log server.log --options "$options"
        psql -Xqc 'CREATE TABLE other AS SELECT pg_switch_wal()'
        pg_ctl stop --silent -D mount/data; ls archive"#;
    assert_eq!(node.run_script("branch --user postgres --allow-write .", script).await, "");
    assert_ne!(node.run_script("data --user postgres", script).await, "");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "could not create directory"]
async fn copy_replays_a_dropped_tablespace_in_the_mount_of_its_original() {
    let cluster = start_cluster().await;
    let script = "initdb --data-checksums --wal-segsize 1 --no-locale mount/data; mkdir mount/space; \
                  echo checkpoint_timeout = 1d >> mount/data/postgresql.conf";
    ComputeNode::new(&cluster).run_script("data --user postgres", script).await;
    let original = Server::start(&cluster, "data").await;
    let location = original.node.mount_point.join("space");
    original.run_query(&format!("CREATE TABLESPACE space LOCATION '{}'", location.display())).await;
    original.run_query("DROP TABLESPACE space").await;
    cluster.run_command("db branch data branch").await;
    Server::start(&cluster, "branch").await.stop_and_verify_checksums().await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
async fn rewound_volume_overwrites_no_segment_of_its_wal_archive() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = r#"mkdir archive; initdb --data-checksums --wal-segsize 1 --no-locale mount/data
        printf "archive_mode = on\narchive_command = 'cp %%p $PWD/archive/%%f'\n" >> mount/data/postgresql.conf"#;
    node.run_script("data --user postgres", script).await;
    let lsn = get_durable_lsn(&cluster, "data").await;
    let archive_segment = async |name: &str| {
        let server = Server::start(&cluster, "data").await;
        let query = format!("CREATE TABLE {name} AS SELECT pg_walfile_name(pg_switch_wal())");
        server.run_query(&query).await;
        let segment_name = server.run_query(&format!("TABLE {name}")).await;
        server.stop_and_verify_checksums().await;
        node.directory.path().join("archive").join(segment_name)
    };
    let path = archive_segment("first").await;
    let content = fs::read(&path).unwrap();
    cluster.run_command(&format!("db rewind data --lsn {lsn}")).await;
    archive_segment("second").await;
    assert!(fs::read(&path).unwrap() == content, "an archived segment has changed");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and PostgreSQL"]
#[should_panic = "the copy has lost the library path"]
async fn copy_of_a_subscriber_keeps_the_library_path_of_its_original() {
    let cluster = start_cluster().await;
    let script = r#"initdb --data-checksums --wal-segsize 1 --no-locale mount/data
        echo "dynamic_library_path = '/extensions:\$libdir'" >> mount/data/postgresql.conf"#;
    ComputeNode::new(&cluster).run_script("data --user postgres", script).await;
    let original = Server::start(&cluster, "data").await;
    let query = "CREATE SUBSCRIPTION names CONNECTION '' PUBLICATION names WITH (connect = false)";
    original.run_query(query).await;
    cluster.run_command("db branch data branch").await;
    let path = Server::start(&cluster, "branch").await.run_query("SHOW dynamic_library_path").await;
    assert!(path.contains("/extensions"), "the copy has lost the library path");
}
