//! The system's `sqlite3` shell and Python, configured only by the environment.

mod bank;

use std::{
    env,
    path::Path,
    process::{Command, Stdio},
};

use crate::support::*;

fn create_command(cluster: &ClusterAccess, program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PAGESTORE_URL", &cluster.url);
    command.env("PAGESTORE_TOKEN", &cluster.admin_token);
    command.env("PAGESTORE_SQLITE_LIBRARY", get_library_path());
    command.env_remove("PAGESTORE_CA_FILE").env_remove("PAGESTORE_SQLITE_QUIET");
    command.current_dir(cluster.directory.path());
    command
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
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(name);
    run_command(create_command(&cluster, "sh").arg(path))
}

#[test]
#[ignore = "requires sqlite3"]
fn the_sqlite_example_reads_a_past_version() {
    assert_eq!(run_example("sqlite.sh"), "now: 0 notes\nat LSN 2: hello\n");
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
    let python = env::var("PYTHON").unwrap_or_else(|_| "python3".to_owned());
    let output =
        run_command(create_command(&cluster, &python).args(["-c", include_str!("fork.py")]));
    assert_eq!(output, "41\n");
}
