//! No process of a fenced instance runs once its successor has started.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use super::support::{ComputeNode, get_durable_lsn, start_cluster};
use crate::support::{expect_success, wait_until};

/// Returns whether the instance has waited for a lease. With its own `TMPDIR`, it is as on another machine.
async fn run_on_other_machine(node: &ComputeNode<'_>, name: &str, script: &str) -> bool {
    let mut command = node.create_command(name, script);
    let output = expect_success(command.env("TMPDIR", node.directory.path())).await;
    String::from_utf8(output.stderr).unwrap().contains("waiting for the lease")
}

/// Starts a process with three threads, in its own session and without inherited descriptors.
const DAEMON_PROGRAM: &str = r#"
import os, signal, threading
guard_id = os.getppid()
if os.fork() == 0:
    os.setsid()
    os.closerange(3, 1024)
    for _ in range(2):
        threading.Thread(target=signal.pause).start()
    print(guard_id, os.getpid(), "started", flush=True)
signal.pause()
"#;

struct InstanceProcesses {
    guard_id: Pid,
    daemon_id: Pid,
}

impl InstanceProcesses {
    /// Returns a script that succeeds if all threads of the daemon are stopped.
    fn create_pause_check(&self) -> String {
        format!("test $(cat /proc/{}/task/*/status | grep -c '^State:.[Tt]') = 3", self.daemon_id)
    }

    fn is_daemon_running(&self) -> bool {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.daemon_id)).unwrap_or_default();
        status.contains("State:\tS") || status.contains("State:\tR")
    }
}

async fn start_daemon(node: &mut ComputeNode<'_>) -> InstanceProcesses {
    fs::write(node.directory.path().join("daemon.py"), DAEMON_PROGRAM).unwrap();
    node.spawn_process(node.create_command("data", "exec python3 daemon.py"));
    node.wait_for_output("started").await;
    let log = node.read_log();
    let line = log.lines().find(|line| line.ends_with("started")).unwrap();
    let mut ids = line.split(' ').map(|word| Pid::from_raw(word.parse().unwrap()).unwrap());
    InstanceProcesses { guard_id: ids.next().unwrap(), daemon_id: ids.next().unwrap() }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn daemon_ends_before_the_successor_starts_after_a_kill_of_supervisor_and_guard() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let processes = start_daemon(&mut first).await;
    // Neither process can react to the end of the other.
    first.send_signal(Signal::STOP);
    kill_process(processes.guard_id, Signal::KILL).unwrap();
    first.stop_process(Signal::KILL).await;
    let script = format!("! grep '^State:.S' /proc/{}/status", processes.daemon_id);
    let output = expect_success(&mut second.create_command("data", &script)).await;
    assert!(!String::from_utf8(output.stderr).unwrap().contains("waiting for the lease"));
    wait_until("the daemon has ended", async || (!processes.is_daemon_running()).then_some(()))
        .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn supervisor_pauses_all_threads_while_the_guard_is_stalled() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let processes = start_daemon(&mut node).await;
    kill_process(processes.guard_id, Signal::STOP).unwrap();
    cluster.kill_all_nodes().await;
    node.wait_for_output("the command is paused").await;
    let check_pause = async || {
        let status =
            Command::new("sh").args(["-c", &processes.create_pause_check()]).status().await;
        status.unwrap().success().then_some(())
    };
    wait_until("all threads are stopped", check_pause).await;
    cluster.start_all_nodes().await;
    wait_until("the daemon is resumed", async || processes.is_daemon_running().then_some(())).await;
    assert_eq!(node.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the fenced daemon is running"]
async fn fenced_instance_does_not_run_after_its_machine_resumes() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let processes = start_daemon(&mut first).await;
    // This is the state after a suspension, until the kernel schedules one of these two processes.
    first.send_signal(Signal::STOP);
    kill_process(processes.guard_id, Signal::STOP).unwrap();
    second.run_script("data", "true").await;
    assert!(!processes.is_daemon_running(), "the fenced daemon is running");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the fenced daemon is running"]
async fn instance_that_misses_a_rewind_is_paused_before_the_rewind_returns() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    // On a slow machine, the lease can expire during one rewind.
    for _ in 0..5 {
        let processes = start_daemon(&mut node).await;
        node.send_signal(Signal::STOP);
        cluster.run_command("db rewind data --lsn 1").await;
        assert!(!processes.is_daemon_running(), "the fenced daemon is running");
        node.stop_process(Signal::KILL).await;
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn instance_that_misses_its_fence_is_paused_before_the_successor_starts() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    second.run_script("data", "true").await;
    let clean_lsn = get_durable_lsn(&cluster, "data").await;
    for is_rewound in [false, true] {
        let processes = start_daemon(&mut first).await;
        first.send_signal(Signal::STOP);
        let script = processes.create_pause_check();
        if is_rewound {
            // This restores the record of an instance that has ended.
            cluster.run_command(&format!("db rewind data --lsn {clean_lsn}")).await;
            assert!(run_on_other_machine(&second, "data", &script).await);
        } else {
            second.run_script("data", &script).await;
        }
        first.send_signal(Signal::CONT);
        assert_eq!(first.wait_for_exit().await, Some(1));
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn start_waits_for_no_lease_unless_an_instance_may_be_running() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    assert!(!run_on_other_machine(&second, "data", "true").await, "new volume");
    first.mount_volume("data").await;
    let running_lsn = get_durable_lsn(&cluster, "data").await;
    cluster.run_command("db branch data branch").await;
    assert!(!run_on_other_machine(&second, "branch", "true").await, "branch");
    first.stop_process(Signal::TERM).await;
    cluster.run_command("db move data server-1").await;
    assert!(!run_on_other_machine(&second, "data", "true").await, "clean end");
    cluster.run_command(&format!("db rewind data --lsn {running_lsn}")).await;
    assert!(!run_on_other_machine(&second, "data", "true").await, "rewind");
}
