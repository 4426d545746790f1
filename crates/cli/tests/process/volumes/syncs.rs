//! A kill directly after a sync loses nothing.

use std::{
    fs::{self, File},
    time::Duration,
};

use rustix::process::Signal;
use tokio::{process::Command, time::timeout};

use super::support::{ComputeNode, has_kernel_syncs, hide_loop_devices, start_cluster};
use crate::support::{expect_success, wait_until};

/// Writes its first argument to a file, executes the second, and kills the supervisor.
const PROGRAM: &str = r#"
import ctypes, mmap, os, signal, sys, threading, time
libc, content = ctypes.CDLL(None), sys.argv[1].encode()
supervisor_id = int(open(f"/proc/{os.getppid()}/stat").read().split()[3])
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
open_log = lambda flags: os.open("mount/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT | flags)

def call_syncfs_with_signal():
    """The signal arrives before the guard has seen the call."""
    guard_stop = threading.Event()
    def send_signals():
        guard_stop.wait()
        time.sleep(0.2)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)
        time.sleep(0.2)
        os.kill(os.getppid(), signal.SIGCONT)
    signal.signal(signal.SIGALRM, lambda *_: None)
    threading.Thread(target=send_signals).start()
    os.kill(os.getppid(), signal.SIGSTOP)
    guard_stop.set()
    assert libc.syncfs(file) == 0

os.write(file, content)
exec(sys.argv[2])
os.kill(supervisor_id, signal.SIGKILL)
signal.pause()
"#;

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn each_kind_of_sync_makes_all_earlier_writes_durable() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    fs::write(node.directory.path().join("program.py"), PROGRAM).unwrap();
    let statements = [
        "os.write(open_log(os.O_DSYNC), content)",
        "os.write(open_log(os.O_SYNC | os.O_DIRECT), content)",
        "os.fsync(open_log(0))",
        "os.fdatasync(open_log(0))",
        "os.fsync(os.open(\"mount\", 0))",
        "libc.syncfs(file)",
        "libc.sync()",
        "call_syncfs_with_signal()",
        "os.system(\"setsid sync --file-system mount\")",
        "os.pwrite(file, bytes(1), 0); view = mmap.mmap(file, 1); view[:] = content; libc.syncfs(file)",
    ];
    for (index, statement) in statements.iter().enumerate() {
        let script = format!("exec python3 program.py {index} '{statement}'");
        node.spawn_process(hide_loop_devices(node.create_command("data", &script)));
        assert_eq!(node.wait_for_exit().await, None, "{statement}");
        assert_eq!(
            node.run_script("data", "cat mount/file").await,
            index.to_string(),
            "{statement}"
        );
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn changes_of_a_process_outside_the_command_are_durable_after_its_syncfs() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let [first, second] = ["first", "second"].map(|name| node.mount_point.join(name));
    let changes: [(&dyn Fn() -> std::io::Result<()>, &str); 6] = [
        (&|| fs::write(&first, ""), "first 0"),
        (&|| fs::write(&first, "abc"), "first 3"),
        (&|| File::options().write(true).open(&first)?.set_len(1), "first 1"),
        (&|| fs::rename(&first, &second), "second 1"),
        (&|| fs::remove_file(&second), ""),
        (&|| fs::create_dir(&first), "first 0"),
    ];
    for (apply_change, expected) in changes {
        node.mount_volume("data").await;
        apply_change().unwrap();
        rustix::fs::syncfs(File::open(&node.mount_point).unwrap()).unwrap();
        node.stop_process(Signal::KILL).await;
        assert_eq!(
            node.run_script("data", "find mount -mindepth 1 -printf '%f %s'").await,
            expected
        );
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn changes_of_an_untraced_command_are_durable_after_its_sync() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    fs::write(node.directory.path().join("program.py"), PROGRAM).unwrap();
    let script = "grep -x 'TracerPid:.0' /proc/$$/status; exec python3 program.py 1 'libc.sync()'";
    node.spawn_process(hide_loop_devices(node.create_command("data --no-trace", script)));
    assert_eq!(node.wait_for_exit().await, None);
    let output = expect_success(&mut node.create_command("data", "cat mount/file")).await;
    assert_eq!(output.stdout, b"1");
    assert!(String::from_utf8(output.stderr).unwrap().contains("waiting for the lease"));
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn syncfs_outside_the_command_waits_for_the_changes_of_the_command() {
    if !has_kernel_syncs() {
        return eprintln!("Skipped: it needs Linux 6.18 and loop devices.");
    }
    check_syncfs_outside_the_command(|command| command).await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
#[should_panic = "syncfs has returned although no commit was possible"]
async fn syncfs_outside_the_command_waits_without_loop_devices_too() {
    check_syncfs_outside_the_command(hide_loop_devices).await;
}

async fn check_syncfs_outside_the_command(adjust_command: fn(Command) -> Command) {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    // The first write caches all pages that the second one needs.
    let script = "exec 3> mount/file; trap 'echo second >&3; echo written' USR1; echo first >&3; \
                  sync mount/file; echo started; while true; do sleep 0.05; done";
    node.spawn_process(adjust_command(node.create_command("data", script)));
    node.wait_for_output("started").await;
    cluster.kill_all_nodes().await;
    node.send_signal(Signal::USR1);
    node.wait_for_output("written").await;
    let mut syncfs = Command::new("nsenter");
    syncfs.args(["--mount", "--target", &node.get_process_id().to_string(), "sync"]);
    syncfs.arg("--file-system").arg(&node.mount_point).kill_on_drop(true);
    let result = timeout(Duration::from_secs(30), syncfs.status()).await;
    assert!(result.as_ref().map_or(true, |it| it.as_ref().unwrap().success()), "{result:?}");
    assert!(result.is_err(), "syncfs has returned although no commit was possible");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn inherited_child_of_the_supervisor_is_no_part_of_the_command() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    // As a job that a container's first process has inherited, it is an untraced descendant.
    let script = r#"supervisor_id=$$
        (until [ -e started ]; do sleep 0.05; done
         echo content > mount/file
         if [ "$1" = kill ]; then kill -KILL $supervisor_id; exit; fi
         touch written
         while kill -0 $supervisor_id; do sleep 0.05; done
         touch survived) &
        exec "$0" volume run data mount -- sh -c 'touch started; until [ -e written ]; do sleep 0.05; done'"#;
    let directory = node.directory.path().to_owned();
    for (action, exit_code) in [("kill", None), ("survive", Some(0))] {
        let mut command = Command::new("sh");
        command.args(["-c", script, crate::support::EXECUTABLE, action]).current_dir(&directory);
        command.env("PAGESTORE_URL", &cluster.url).env("PAGESTORE_TOKEN", &cluster.token);
        node.spawn_process(command);
        assert_eq!(node.wait_for_exit().await, exit_code);
        assert_eq!(
            node.run_script("data", "cat mount/file; rm mount/file started").await,
            "content\n"
        );
    }
    let has_survived = async || directory.join("survived").exists().then_some(());
    wait_until("the job has outlived the instance", has_survived).await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn write_by_a_worker_of_io_uring_waits_for_no_commit() {
    // It submits one write with `IOSQE_ASYNC`, and waits for its completion.
    let program = r#"
import ctypes, mmap, os, struct, time
call = lambda *arguments: ctypes.CDLL(None).syscall(*map(ctypes.c_long, arguments))
parameters, data = (ctypes.c_uint32 * 30)(), ctypes.create_string_buffer(b"content")
ring, file = call(425, 1, ctypes.addressof(parameters)), os.open("mount/file", os.O_WRONLY)
if ring < 0:
    exit(print("started, but io_uring is not available"))
queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
struct.pack_into("BBHiQQI", entries, 0, 23, 16, 0, file, 0, ctypes.addressof(data), 7)
struct.pack_into("I", queue, parameters[11], 1)
print("started")
while not os.path.exists("write"):
    time.sleep(0.05)
os.pwrite(file, os.urandom(8192), 0)
os.fsync(file)
while call(426, ring, 1, 1, 1, 0, 0) < 0:
    pass
print("written:", struct.unpack_from("i", queue, parameters[25] + 8)[0])
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let script = format!("echo old > mount/file; sync mount; {}", node.write_program(program));
    node.spawn_process(hide_loop_devices(node.create_command("data", &script)));
    node.wait_for_output("started").await;
    if node.read_log().contains("not available") {
        return;
    }
    // The volume keeps its lease, but one commit uses up this limit for hours.
    cluster.run_command("db update data --max-ingest-bytes-per-s 1B").await;
    fs::write(node.directory.path().join("write"), "").unwrap();
    node.wait_for_output("written: 7").await;
}
