//! The command's paths lead to the volume, or the command does not run.

use std::{
    convert::identity,
    fs::{self, File},
    os::unix::fs::{MetadataExt, symlink},
    path::Path,
    time::Duration,
};

use rustix::process::Signal;
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use super::support::{
    ComputeNode, hide_loop_devices, read_process_state, share_mounts, start_cluster, unshare_mounts,
};
use crate::support::{EXECUTABLE, HANG_TIMEOUT, expect_failure, expect_success, wait_until};

async fn run_shell(node: &ComputeNode<'_>, script: &str) {
    expect_success(Command::new("sh").args(["-ec", script]).current_dir(&node.directory)).await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_that_starts_in_the_mount_point_writes_to_the_volume() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    fs::create_dir(&node.mount_point).unwrap();
    symlink("mount", node.directory.path().join("link")).unwrap();
    for (index, path) in [".", "../mount", "../link/"].into_iter().enumerate() {
        let mut command = cluster.create_command(&format!("volume run data {path} --"));
        // Only the guard's sync makes the file durable.
        let script = format!(
            "echo {index} > file; sync --file-system file; kill -KILL $(cut -d ' ' -f 4 /proc/$PPID/stat)"
        );
        command.args(["sh", "-ec", &script]).current_dir(&node.mount_point);
        assert_eq!(hide_loop_devices(command).status().await.unwrap().code(), None);
        assert_eq!(node.run_script("data", "cat mount/file").await, format!("{index}\n"));
        assert_eq!(fs::read_dir(&node.mount_point).unwrap().count(), 0);
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn temporary_directory_of_the_command_may_be_on_the_volume() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    node.run_script("data", "mkdir mount/tmp; ln -s mount link; ln -s mount/tmp deep").await;
    for (arguments, path) in [
        ("data", "mount/tmp"),
        ("data", "mount"),
        ("data", "link/tmp"),
        ("data", "deep"),
        ("data --lsn 1", "mount"),
    ] {
        let mut command = node.create_command(arguments, "mktemp");
        command.env("TMPDIR", node.directory.path().join(path));
        timeout(HANG_TIMEOUT, expect_success(&mut command)).await.unwrap();
        assert_eq!(fs::read_dir(&node.mount_point).unwrap().count(), 0);
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_ends_when_its_path_ceases_to_lead_to_the_volume() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    for (options, change, cleanup) in [
        ("", "umount --lazy parent/mount", "true"),
        ("--no-trace", "! umount parent/mount; umount --lazy parent/mount", "true"),
        ("", "mv parent renamed", "umount renamed/mount"),
        (
            "",
            "mount -t tmpfs tmpfs parent/mount; touch parent/mount/other",
            "rm parent/mount/other; umount parent/mount; umount parent/mount",
        ),
    ] {
        let mut command =
            cluster.create_command(&format!("volume run data {options} parent/mount --"));
        command.args([
            "sh",
            "-ec",
            "echo $$ | tee parent/mount/file; echo started; exec sleep infinity",
        ]);
        command.current_dir(&node.directory);
        node.spawn_process(command);
        node.wait_for_output("started").await;
        run_shell(&node, change).await;
        assert_eq!(node.wait_for_exit().await, Some(1), "{change}");
        assert!(node.read_log().contains("the volume is no longer mounted at"));
        run_shell(&node, cleanup).await;
        assert!(node.read_log().starts_with(&node.run_script("data", "cat mount/file").await));
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn fenced_instance_leaves_the_mount_of_its_successor() {
    let cluster = start_cluster().await;
    let (mut first, mut second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    for is_connection_kept in [true, false] {
        let arguments = format!("data {}", first.create_token_option("data").await);
        let script = "echo content > mount/file; sync mount; echo started; \
                      while true; do echo; sleep 0.05; done > mount/log";
        first.spawn_process(first.create_command(&arguments, script));
        first.wait_for_output("started").await;
        // Without it, the successor's mount can get the same device id.
        let file = is_connection_kept.then(|| File::open(first.mount_point.join("file")).unwrap());
        // The instance ends only once it has learned the fate of its last changes.
        first.cut_off_instance("data").await;
        sleep(Duration::from_millis(200)).await;
        run_shell(&first, "umount --lazy mount").await;
        second.spawn_process(first.create_command("data", "echo mounted; exec sleep infinity"));
        second.wait_for_output("mounted").await;
        first.create_token_option("data").await;
        assert_eq!(first.wait_for_exit().await, Some(1));
        drop(file);
        assert_eq!(fs::read_to_string(first.mount_point.join("file")).unwrap(), "content\n");
        assert_eq!(second.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn killed_instance_exits_as_the_last_process_of_its_mount_namespace() {
    let cluster = start_cluster().await;
    let (mut predecessor, mut node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    predecessor.mount_volume("data --no-trace").await;
    predecessor.stop_process(Signal::KILL).await;
    node.spawn_process(unshare_mounts(node.create_command("data", "exec sleep infinity")));
    node.wait_for_output("waiting for the lease").await;
    assert_eq!(node.stop_process(Signal::KILL).await, None);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn stale_mount_is_removed_without_privileges() {
    if !Path::new("/usr/bin/fusermount3").exists() {
        return eprintln!("skipped: fusermount3 is not installed");
    }
    // The user `nobody` needs access to the device and to the executable.
    let script = r#"mkdir devices target; chown 65534 target; ln -s target link; touch pagestore
        mount -t tmpfs tmpfs devices; mknod -m 666 devices/fuse c 10 229; mount --bind devices/fuse /dev/fuse
        mount --bind "$0" pagestore
        run_volume() {
            setpriv --reuid 65534 --regid 65534 --clear-groups env PATH=$PWD/target/bin:/usr/bin:/bin \
                ./pagestore volume run data link -- /bin/sh -c "$1"
        }
        run_volume 'kill -KILL $(cut -d " " -f 4 /proc/$PPID/stat)' || test $? = 137
        run_volume true
        test $(stat -c %a target) = 755
        test -z "$(grep -F "$PWD/target" /proc/self/mounts)""#;
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let mut command = unshare_mounts(Command::new("sh"));
    command.args(["-ec", script, EXECUTABLE]).current_dir(&node.directory);
    command.env("PAGESTORE_URL", &cluster.url).env("PAGESTORE_TOKEN", cluster.token.as_str());
    expect_success(command.env("TMPDIR", node.directory.path())).await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn unprivileged_command_writes_no_local_file_after_a_lazy_unmount() {
    check_write_after_lazy_unmount("data --user 65534", identity).await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn command_of_root_writes_no_local_file_after_a_lazy_unmount() {
    check_write_after_lazy_unmount("data", identity).await;
    check_write_after_lazy_unmount("data", share_mounts).await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_of_root_ends_when_it_unmounts_its_own_volume() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "while umount --lazy mount; do :; done; exec sleep infinity";
    expect_failure(&mut node.create_command("data", script), "no longer mounted").await;
}

async fn check_write_after_lazy_unmount(arguments: &str, configure_mounts: fn(Command) -> Command) {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    run_shell(&node, "mkdir -m 775 mount; chown 65534 mount").await;
    let script = "echo started; while ! test -e unmounted; do sleep 0.05; done
        touch mount/file & echo $! > writer; wait $! || true; echo finished; exec sleep infinity";
    // On a stalled machine the lease can expire, after which the command is paused until it is killed.
    let mut has_finished = false;
    while !has_finished {
        let command = hide_loop_devices(node.create_command(arguments, script));
        node.spawn_process(configure_mounts(command));
        node.wait_for_output("started").await;
        // The stop stands for the time until the supervisor notices the change.
        node.send_signal(Signal::STOP);
        let supervisor_id = node.get_process_id();
        let is_stopped = async || (read_process_state(supervisor_id) == Some('T')).then_some(());
        wait_until("the supervisor has stopped", is_stopped).await;
        let unmount = format!(
            "import ctypes; assert ctypes.CDLL(None).umount2(b'{}', {}) == 0",
            node.mount_point.display(),
            libc::MNT_DETACH
        );
        let mut command = Command::new("nsenter");
        command.arg(format!("--mount=/proc/{supervisor_id}/ns/mnt"));
        expect_success(command.args(["python3", "-c", &unmount])).await;
        run_shell(&node, "touch unmounted").await;
        // A write that reaches the volume waits for the stopped supervisor.
        let is_waiting = || {
            let writer_id = fs::read_to_string(node.directory.path().join("writer")).ok()?;
            let function = fs::read_to_string(format!("/proc/{}/wchan", writer_id.trim())).ok()?;
            (function == "request_wait_answer").then_some(())
        };
        let has_tried =
            async || node.read_log().contains("finished").then_some(()).or_else(is_waiting);
        let attempt = wait_until("the command has tried to write", has_tried);
        has_finished = timeout(Duration::from_secs(15), attempt).await.is_ok();
        assert_eq!(node.stop_process(Signal::CONT).await, Some(1));
        run_shell(&node, "rm -f unmounted writer").await;
    }
    assert_eq!(fs::read_dir(&node.mount_point).unwrap().count(), 0, "the local disk has a file");
    assert_eq!(node.mount_point.metadata().unwrap().mode() & 0o777, 0o775);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn read_only_mount_point_keeps_its_mode() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    run_shell(&node, "mkdir -m 555 mount").await;
    node.run_script("data", "true").await;
    assert_eq!(node.mount_point.metadata().unwrap().mode() & 0o777, 0o555);
}
