//! The system's `sqlite3` shell and Python, configured only by the environment.

mod bank;
mod recipes;

use std::{
    io::Write,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use pagestore_client::LimitsUpdate;

use crate::support::*;

fn get_example_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(name)
}

#[track_caller]
fn run_command(command: &mut Command) -> String {
    let output = command.stdin(Stdio::null()).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && errors.is_empty(), "{}: {errors}", output.status);
    String::from_utf8(output.stdout).unwrap()
}

fn run_example(name: &str) -> String {
    let cluster = TestCluster::start(1);
    run_command(create_command(&cluster, "sh").arg(get_example_path(name)))
}

#[test]
#[ignore = "requires sqlite3"]
fn the_sqlite_example_reads_a_past_version() {
    assert_eq!(run_example("sqlite.sh"), "now: 0 notes\nat LSN 2: hello\n");
}

#[test]
#[ignore = "requires sqlite3"]
fn the_shell_writes_where_it_was_asked_to_or_fails() {
    let cluster = TestCluster::start(1);
    let create_shell = |uri: &str, sql: &str| {
        let mut command = create_command(&cluster, "sqlite3");
        let load = format!(".load {}", get_library_path().display());
        command.args(["-bail", ":memory:", &load, &format!(".open {uri}"), sql]);
        command
    };
    let sql = "CREATE TABLE notes(text); VACUUM INTO 'backup.db'";
    for uri in ["notes?token=wrong&", "notes?mode=rw&", "notes?lsm=1&", "notes?mode=memory&", "?"] {
        let output = create_shell(&format!("file:{uri}vfs=pagestore"), sql).output().unwrap();
        assert!(output.status.code().is_some_and(|code| code > 0), "{uri}: {output:?}");
        assert!(!cluster.directory.path().join("backup.db").exists(), "{uri}");
    }
    run_command(&mut create_shell("file:notes?vfs=pagestore", sql));
    assert_eq!(run_command(&mut create_shell("backup.db", ".tables")), "notes\n");
}

fn create_shell_command(cluster: &TestCluster) -> Command {
    let mut command = create_command(cluster, "sqlite3");
    command.args(["-bail", ":memory:", &format!(".load {}", get_library_path().display())]);
    command
}

/// Calls `inject_fault` in the transaction of an `.import` into `notes`, whose input ends with `last_rows`.
/// Asserts that the shell fails, and returns the output of the next command.
fn run_failing_import(
    cluster: &TestCluster,
    inject_fault: impl FnOnce(),
    last_rows: &str,
) -> String {
    let mut command = create_shell_command(cluster);
    command.args([".open file:notes?vfs=pagestore", ".timeout 120000"]);
    command.args([".import /dev/stdin notes", ".print end"]);
    let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // This exceeds the pipe's buffer, so the shell has inserted rows when the call returns.
    shell.stdin.as_mut().unwrap().write_all(&b"row\n".repeat(500_000)).unwrap();
    inject_fault();
    writeln!(shell.stdin.as_mut().unwrap(), "{last_rows}").unwrap();
    let output = shell.wait_with_output().unwrap();
    assert!(output.status.code().is_some_and(|code| code > 0), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "requires sqlite3"]
fn the_shell_fails_if_the_commit_of_an_import_fails() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("notes", "");
    connection.execute_batch("CREATE TABLE notes(text)").unwrap();
    let fence_writer =
        || drop(cluster.runtime.block_on(cluster.open_database("notes").open_writer()).unwrap());
    assert_eq!(run_failing_import(&cluster, fence_writer, "row"), "");
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
}

#[test]
#[ignore = "requires sqlite3"]
fn the_shell_fails_if_a_read_error_rolls_back_an_import() {
    let cluster = TestCluster::start(1);
    let schema = "CREATE TABLE notes(text); CREATE TABLE blobs AS SELECT randomblob(4e6) AS value;
        CREATE TRIGGER read_blob AFTER INSERT ON notes WHEN new.text = 'read'
        BEGIN SELECT hex(value) FROM blobs; END";
    cluster.open_connection("notes", "").execute_batch(schema).unwrap();
    let database = cluster.open_database("notes");
    let expire_snapshot = || {
        cluster.runtime.block_on(async {
            let page_count = database.get_status().await.unwrap().page_count;
            let writer = database.open_writer().await.unwrap();
            let lsn = writer.get_durable_lsn().next();
            writer.submit(lsn, page_count, Vec::new()).unwrap().await.unwrap();
            database.expire_versions(lsn).await.unwrap();
        })
    };
    assert_eq!(run_failing_import(&cluster, expire_snapshot, "read\nrow"), "");
    assert_eq!(
        query_value::<i64>(&cluster.open_connection("notes", ""), "SELECT count(*) FROM notes"),
        0
    );
}

#[test]
#[ignore = "requires sqlite3"]
fn a_failed_commit_fails_a_clone_and_keeps_the_exit_code_of_a_statement() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("notes", "").execute_batch("CREATE TABLE notes(text)").unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(100_000)), ..Default::default() };
    cluster.runtime.block_on(cluster.open_database("notes").update_limits(update)).unwrap();
    let creation = "CREATE TABLE blobs AS SELECT zeroblob(200000) AS value;";
    for (commands, expected_code) in [
        ([".open file:notes?vfs=pagestore", creation], rusqlite::ffi::SQLITE_FULL),
        ([creation, ".clone file:notes?vfs=pagestore"], 1),
    ] {
        let output =
            create_shell_command(&cluster).args(commands).arg(".print end").output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        assert!(!output.stdout.ends_with(b"end\n"), "{output:?}");
    }
}

#[test]
#[ignore = "requires a Python that can load SQLite extensions, in $PYTHON"]
fn python_interrupts_a_blocked_read() {
    let cluster = TestCluster::start(1);
    let server_pid = cluster.processes.get_server(0).get_pid().unwrap().to_string();
    let mut command = cluster.create_python_command();
    let output = run_command(command.args(["-c", include_str!("interrupt.py"), &server_pid]));
    assert_eq!(output, "interrupted\ninterrupted\n1\n1\n");
}

#[test]
#[ignore = "requires curl"]
fn the_curl_example_reads_a_past_version() {
    assert_eq!(run_example("curl.sh"), "page 0 at LSN 1: hello\npage 0 at LSN 2: world\n");
}

#[test]
#[ignore = "requires a Python that can load SQLite extensions, in $PYTHON"]
fn python_uses_the_vfs_from_threads_and_forked_processes() {
    let cluster = TestCluster::start(1);
    let output = run_command(cluster.create_python_command().args(["-c", include_str!("fork.py")]));
    assert_eq!(output, "41\n");
}

#[test]
#[ignore = "requires a Python that can load SQLite extensions, in $PYTHON"]
fn a_forked_child_that_closes_its_connection_leaves_the_transaction_of_its_parent_whole() {
    let cluster = TestCluster::start(1);
    let script = include_str!("fork_in_transaction.py");
    let output = run_command(cluster.create_python_command().args(["-c", script]));
    assert_eq!(output, "[(2, 4000)]\n".repeat(4) + &"[(4, 4000)]\n".repeat(2));
}
