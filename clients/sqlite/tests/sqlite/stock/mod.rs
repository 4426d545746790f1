//! The system's `sqlite3` shell and Python, configured only by the environment.

mod bank;
mod recipes;

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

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

#[test]
#[ignore = "requires sqlite3"]
fn the_shell_fails_if_the_commit_of_an_import_fails() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("notes", "");
    connection.execute_batch("CREATE TABLE notes(text)").unwrap();
    let load = format!(".load {}", get_library_path().display());
    for (next_command, expected_output) in
        [(".print end", "end\n"), ("SELECT count(*) FROM notes", "")]
    {
        let pipe = std::process::Stdio::piped;
        let mut command = create_command(&cluster, "sqlite3");
        command.args([
            "-bail",
            ":memory:",
            &load,
            ".open file:notes?vfs=pagestore",
            ".timeout 120000",
        ]);
        command.args([".import /dev/stdin notes", next_command]).stdin(pipe()).stdout(pipe());
        let mut shell = command.spawn().unwrap();
        // This exceeds the pipe's buffer, so the shell has inserted rows when the call returns.
        let rows = b"row\n".repeat(500_000);
        std::io::Write::write_all(shell.stdin.as_mut().unwrap(), &rows).unwrap();
        cluster.runtime.block_on(cluster.open_database("notes").open_writer()).unwrap();
        let output = shell.wait_with_output().unwrap();
        assert!(output.status.code().is_some_and(|code| code > 0), "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected_output);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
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
