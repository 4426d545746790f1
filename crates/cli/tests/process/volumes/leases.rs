//! No process of a fenced instance runs once its successor has started.

use std::fs;

use rustix::process::Signal;

use super::support::{ComputeNode, get_durable_lsn, start_cluster};
use crate::support::expect_success;

/// Returns whether the instance has waited for a lease. With its own `TMPDIR`, it is as on another machine.
async fn run_on_other_machine(node: &ComputeNode<'_>, name: &str, script: &str) -> bool {
    let mut command = node.create_command(name, script);
    let output = expect_success(command.env("TMPDIR", node.directory.path())).await;
    String::from_utf8(output.stderr).unwrap().contains("waiting for the lease")
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn instance_that_misses_its_fence_is_paused_before_the_successor_starts() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    second.run_script("data", "true").await;
    let clean_lsn = get_durable_lsn(&cluster, "data").await;
    for is_rewound in [false, true] {
        let script = "echo $$ > id; echo started; exec sleep infinity";
        first.spawn_process(first.create_command("data", script));
        first.wait_for_output("started").await;
        first.send_signal(Signal::STOP);
        let process_id = fs::read_to_string(first.directory.path().join("id")).unwrap();
        let script = format!("grep 'T (stopped)' /proc/{}/status", process_id.trim());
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
