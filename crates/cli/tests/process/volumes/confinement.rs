//! The command of a copy changes no file outside its mount and the paths that the user allows.

use std::{fs, path::Path};

use rustix::process::Signal;

use super::support::{ComputeNode, disable_system_call, get_durable_lsn, start_cluster};
use crate::support::{expect_failure, expect_success};

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn command_of_a_copy_changes_no_local_file_at_any_start() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script =
        "umask 0; mkdir -p local/empty; echo original > local/table; ln -s $PWD/local mount/link";
    node.run_script("data", script).await;
    let lsn = get_durable_lsn(&cluster, "data").await;
    cluster.run_command("db branch data branch").await;
    let program = "import os
os.chdir('mount')
changes = [lambda: open('link/table', 'r+'), lambda: open('link/new', 'w'), lambda: os.truncate('link/table', 0),
    lambda: os.open('link/table', os.O_RDONLY | os.O_TRUNC), lambda: os.unlink('link/table'),
    lambda: os.rename('link/table', 'link/new'), lambda: os.link('link/table', 'link/new'),
    lambda: os.mkdir('link/new'), lambda: os.rmdir('link/empty'), lambda: os.symlink('table', 'link/new')]
for index, change in enumerate(changes):
    try:
        change()
    except PermissionError:
        continue
    raise AssertionError(f'change {index} has succeeded')";
    let script = node.write_program(program);
    let past_version = format!("data --lsn {lsn}");
    for arguments in ["branch", "branch", "branch --no-trace", "branch --user 65534", &past_version]
    {
        node.run_script(arguments, &script).await;
    }
    let branch_lsn = get_durable_lsn(&cluster, "branch").await;
    cluster.run_command(&format!("db rewind branch --lsn {}", branch_lsn - 1)).await;
    cluster.run_command("db delete branch --yes").await;
    cluster.run_command("db undelete branch").await;
    node.run_script("branch", &script).await;
    let script = "ls local; cat local/table; rm -r mount/link/*";
    assert_eq!(node.run_script("data", script).await, "empty\ntable\noriginal\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_of_a_copy_writes_to_its_mount_its_temporary_directory_and_the_allowed_paths() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    node.run_script("data", "mkdir -m 777 allowed temporary; touch file; chmod 666 file").await;
    cluster.run_command("db branch data branch").await;
    let script = "for directory in mount allowed $TMPDIR; do
            mkdir $directory/child; echo content > $directory/file; ln $directory/file $directory/child; rm -r $directory/*
        done
        echo content > file; : > /dev/null; rm $(mktemp -p /dev/shm)
        if touch other || touch temporary/other; then exit 1; fi; test -z \"$(env | grep VOLUME_GUARD)\"";
    let temporary_directory = node.directory.path().join("temporary");
    for user in ["root", "65534"] {
        let arguments = format!("branch --user {user} --allow-write allowed --allow-write file");
        let mut command = node.create_command(&arguments, script);
        expect_success(command.env("TMPDIR", &temporary_directory)).await;
        assert_eq!(fs::read_dir(&temporary_directory).unwrap().count(), 0);
    }
    node.run_script("branch --allow-write /", "touch other").await;
    let mut command = node.create_command("branch --allow-write absent", "true");
    expect_failure(&mut command, "cannot use --allow-write absent: No such file").await;

    let mut node = ComputeNode::new(&cluster);
    node.spawn_process(node.create_command("branch", "echo reopened >> /dev/stderr"));
    assert_eq!(node.wait_for_exit().await, Some(0), "{}", node.read_log());
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn copy_is_refused_without_landlock_and_fences_nobody() {
    let cluster = start_cluster().await;
    let (mut running_node, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let create_command = |arguments: &str| {
        disable_system_call(
            node.create_command(arguments, "true"),
            libc::SYS_landlock_create_ruleset,
        )
    };
    for _ in 0..2 {
        expect_success(&mut create_command("data")).await;
    }
    cluster.run_command("db branch data branch").await;
    expect_failure(&mut create_command("branch"), "Landlock of Linux 6.2").await;
    expect_failure(&mut create_command("data --lsn 1"), "Landlock of Linux 6.2").await;
    expect_success(&mut create_command("branch --allow-write /")).await;
    running_node.mount_volume("branch").await;
    expect_failure(&mut create_command("branch"), "Landlock of Linux 6.2").await;
    fs::write(running_node.mount_point.join("file"), "content").unwrap();
    assert_eq!(running_node.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));
}

/// Defines `run_query`, and starts a server.
const MARIADB_SCRIPT: &str = r#"export PATH=$PATH:/usr/sbin; socket=$PWD/sockets/mariadb
    options="--no-defaults --user=root --datadir=$PWD/mount/data --innodb-log-file-size=8M"
    test -e mount/data || mariadb-install-db $options --skip-test-db >&2
    mariadbd $options --skip-networking --skip-grant-tables --socket=$socket &
    run_query() { mariadb --no-defaults --socket=$socket --batch --skip-column-names -e "$1"; }
    until run_query 'DO 1' 2>/dev/null; do kill -0 $!; sleep 0.1; done
"#;

#[tokio::test]
#[ignore = "needs root, /dev/fuse and MariaDB"]
async fn copy_of_mariadb_neither_reads_nor_drops_a_local_table_of_its_original() {
    if !Path::new("/usr/sbin/mariadbd").exists() {
        return eprintln!("skipped: MariaDB is not installed");
    }
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let create_command = |name: &str, script: &str| {
        let arguments = format!("{name} --allow-write sockets");
        node.create_command(&arguments, &format!("{MARIADB_SCRIPT}{script}"))
    };
    fs::create_dir(node.directory.path().join("sockets")).unwrap();
    let script = r#"run_query "CREATE DATABASE shop; USE shop; CREATE TABLE names AS SELECT 'name';
        CREATE TABLE orders (id int) DATA DIRECTORY '$PWD/local'; INSERT INTO orders VALUES (1); SHUTDOWN"; wait"#;
    expect_success(&mut create_command("data", script)).await;
    cluster.run_command("db branch data clean").await;
    // The end of the command kills the server, so the redo log has the table's path.
    expect_success(&mut create_command("data", "run_query 'INSERT INTO shop.orders VALUES (2)'"))
        .await;
    cluster.run_command("db branch data crashed").await;
    let table_path = node.directory.path().join("local/shop/orders.ibd");
    let content = fs::read(&table_path).unwrap();
    let script =
        "run_query 'SELECT * FROM shop.names'; run_query 'SELECT * FROM shop.orders' || true
        run_query 'DROP TABLE shop.orders' || true; run_query SHUTDOWN; wait";
    for name in ["clean", "crashed"] {
        assert_eq!(expect_success(&mut create_command(name, script)).await.stdout, b"name\n");
        assert!(fs::read(&table_path).unwrap() == content, "{name} has changed the table");
    }
    let output =
        expect_success(&mut create_command("data", "run_query 'SELECT * FROM shop.orders'")).await;
    assert_eq!(output.stdout, b"1\n2\n");
}
