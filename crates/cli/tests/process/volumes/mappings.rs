//! Changes of shared mappings, which reach the volume only through the kernel's writeback.

use std::time::Duration;

use rustix::{
    fs::{CWD, FileType, Mode, OFlags},
    io::Errno,
    process::Signal,
    thread::{CapabilitySet, remove_capability_from_bounding_set},
};
use tokio::{process::Command, time::sleep};

use super::support::{
    ComputeNode, disable_system_call, get_durable_lsn, has_kernel_syncs, hide_loop_devices,
    limit_descriptors, start_cluster,
};
use crate::support::expect_success;
use crate::support::{expect_failure, wait_until};

/// Stores its first argument in a mapping, executes the second, and kills the supervisor.
const SYNC_PROGRAM: &str = r#"
import ctypes, mmap, os, signal, sys
libc = ctypes.CDLL(None)
supervisor_id = int(open(f"/proc/{os.getppid()}/stat").read().split()[3])
open_log = lambda flags: os.open("mount/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT | flags)
file = os.open("mount/new", os.O_RDWR | os.O_CREAT)
os.write(file, b"-")
view = mmap.mmap(file, 1)
# The path of the mapping ceases to exist.
os.system("ln -f mount/new mount/file && rm mount/new")
os.fsync(file)
view[:] = sys.argv[1].encode()
exec(sys.argv[2])
os.kill(supervisor_id, signal.SIGKILL)
signal.pause()
"#;

/// Changes a mapped hole of a full volume, and executes its argument.
const FULL_VOLUME_PROGRAM: &str = r#"
import ctypes, errno, mmap, os, subprocess, sys, time
libc, root = ctypes.CDLL(None, use_errno=True), os.open("mount", os.O_RDONLY)
file = os.open("mount/file", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.ftruncate(file, 7)
os.system("head -c 20M /dev/zero > mount/filler 2> /dev/null")
with mmap.mmap(file, 7) as view:
    view[:] = b"content"
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
assert os.pread(file, 7, 0) == b"content"
exec(sys.argv[1])
"#;

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn each_kind_of_sync_makes_the_changes_of_all_mappings_durable() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let program = node.write_program(SYNC_PROGRAM);
    let mut cases = vec![
        ("", "os.fsync(os.open(\"mount\", 0))"),
        ("", "os.fdatasync(open_log(0))"),
        ("", "os.write(open_log(os.O_DSYNC), bytes(1))"),
        ("", "os.write(open_log(os.O_DSYNC | os.O_DIRECT), bytes(1))"),
        ("", "libc.syncfs(file)"),
        ("", "libc.sync()"),
    ];
    cases.extend(has_kernel_syncs().then_some(("--no-trace", "libc.syncfs(file)")));
    for (index, (options, statement)) in cases.into_iter().enumerate() {
        let script = format!("{program} {index} '{statement}'");
        let command = node.create_command(&format!("data {options}"), &script);
        node.spawn_process(if options.is_empty() { hide_loop_devices(command) } else { command });
        assert_eq!(node.wait_for_exit().await, None, "{statement}");
        assert_eq!(
            node.run_script("data", "cat mount/file").await,
            index.to_string(),
            "{statement}"
        );
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn sync_covers_more_mapped_files_than_one_process_can_keep_open() {
    let program = r#"
import contextlib, glob, mmap, os, signal
supervisor_id = int(open(f"/proc/{os.getppid()}/stat").read().split()[3])
for process_index in range(5):
    reader, writer = os.pipe()
    if os.fork() == 0:
        views = []
        for index in range(40):
            with open(f"mount/{process_index}-{index}", "w+b", buffering=0) as file:
                file.write(b"0")
                views.append(mmap.mmap(file.fileno(), 1))
        for view in views:
            view[:] = b"1"
        os.write(writer, b"1")
        signal.pause()
    os.read(reader, 1)
os.fsync(os.open("mount", 0))
# A file that the guard had to open for each sync would delay it by several requests.
paths = set()
for link in glob.glob(f"/proc/{os.getppid()}/task/*/fd/*"):
    with contextlib.suppress(FileNotFoundError):
        paths.add(os.readlink(link))
assert sum('###/' in path for path in paths) == 200, paths
os.kill(supervisor_id, signal.SIGKILL)
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.spawn_process(limit_descriptors(
        node.create_command("data", &node.write_program(program)),
        128,
    ));
    assert_eq!(node.wait_for_exit().await, None);
    assert_eq!(node.run_script("data", "cat mount/*").await, "1".repeat(200));
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn change_of_a_mapping_is_committed_without_a_sync() {
    // The kernel's own writeback skips a file that has been dirty for less than 30 s.
    let program = r#"
import mmap, os, signal
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"old")
os.fsync(file)
view = mmap.mmap(file, 3)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("started")
signal.sigwait([signal.SIGUSR1])
view[:] = b"new"
signal.pause()
"#;
    let cluster = start_cluster().await;
    let (mut node, reader) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    node.spawn_process(node.create_command("data", &node.write_program(program)));
    node.wait_for_output("started").await;
    node.send_signal(Signal::USR1);
    for _ in 0..20 {
        let arguments = format!("data --lsn {}", get_durable_lsn(&cluster, "data").await);
        if reader.run_script(&arguments, "cat mount/file").await == "new" {
            return;
        }
        sleep(Duration::from_millis(200)).await;
    }
    panic!("the change is not durable");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn change_of_a_mapping_on_a_full_volume_is_stored_later_or_reported() {
    let cluster = start_cluster().await;
    cluster.run_command("db update data --max-size 16MiB").await;
    let node = ComputeNode::new(&cluster);
    let program = node.write_program(FULL_VOLUME_PROGRAM);
    let mut cases = vec![
        ("os.unlink(\"mount/filler\"); os.fsync(root)", "content"),
        ("os.ftruncate(file, 3); os.ftruncate(file, 4); os.unlink(\"mount/filler\")", "con\0"),
        ("os.unlink(\"mount/filler\"); os.pwrite(file, b\"C\", 0)", "Content"),
        ("os.ftruncate(file, 0); os.fsync(root)", ""),
        (
            "sync = subprocess.Popen(\"sync\"); time.sleep(0.5); assert sync.poll() is None; \
             os.unlink(\"mount/filler\"); assert sync.wait() == 0",
            "content",
        ),
    ];
    if cfg!(target_arch = "x86_64") {
        let statement = "assert [libc.fsync(root), libc.syncfs(root), ctypes.get_errno()] == [-1, -1, errno.ENOSPC]; \
                         os.unlink(\"mount/filler\"); assert libc.syncfs(root) == 0";
        cases.push((statement, "content"));
    }
    for (statement, expected_content) in cases {
        node.run_script("data", &format!("{program} '{statement}'")).await;
        assert_eq!(node.run_script("data", "cat mount/file; rm mount/*").await, expected_content);
    }
    let mut command = node.create_command("data", &format!("{program} pass"));
    expect_failure(&mut command, "cannot store the changes of a mapped file: No space left").await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn sync_opens_no_path_of_a_mapping() {
    let program = r#"
import ctypes, mmap, os
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"content")
view = mmap.mmap(file, 7)
os.unlink("mount/file")
os.symlink("../fifo", "mount/file (deleted)")
print("synced", ctypes.CDLL(None).syncfs(file))
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let path = node.directory.path().join("fifo");
    rustix::fs::mknodat(CWD, &path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    node.spawn_process(node.create_command("data", &node.write_program(program)));
    wait_until("the sync has returned", async || {
        let result = rustix::fs::open(&path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty());
        assert_eq!(result.err(), Some(Errno::NXIO), "the FIFO has a reader");
        node.read_log().contains("synced 0").then_some(())
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn open_file_that_the_guard_has_no_permission_for_fails_no_sync() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    node.run_script("data", "chmod 777 mount").await;
    let program = "import os, sys
os.chdir('mount')
os.setuid(int(sys.argv[1]))
file = os.open('-'.join(sys.argv[1:]), os.O_RDWR | os.O_CREAT, int(sys.argv[2], 8))
os.fsync(file)";
    let script = node.write_program(program);
    for arguments in ["0 0", "1 600", "1 0"] {
        let mut command = node.create_command("data", &format!("{script} {arguments}"));
        let capabilities = CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
        let drop_capabilities =
            move || Ok(capabilities.iter().try_for_each(remove_capability_from_bounding_set)?);
        // SAFETY: `drop_capabilities` only makes system calls.
        unsafe { command.pre_exec(drop_capabilities) };
        expect_success(&mut command).await;
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn guard_breaks_no_file_lease() {
    // `SIGIO` reports a broken lease, and ends the process.
    let program = r#"
import fcntl, os, sys
root = os.open("mount", os.O_RDONLY)
def check_lease(path, flags, lease_type):
    file = os.open(path, flags)
    fcntl.fcntl(file, fcntl.F_SETLEASE, lease_type)
    os.fsync(root)
    assert fcntl.fcntl(file, fcntl.F_GETLEASE) == lease_type
    os.close(file)
for index in range(20):
    path = f"mount/{sys.argv[1]}-{index}"
    check_lease(path, os.O_RDWR | os.O_CREAT, fcntl.F_WRLCK)
    check_lease(path, os.O_RDWR, fcntl.F_WRLCK)
    check_lease(path, os.O_RDONLY, fcntl.F_RDLCK)
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let script = node.write_program(program);
    node.run_script("data", &format!("{script} traced")).await;
    node.run_script("data --no-trace", &format!("{script} untraced")).await;
    node.mount_volume("data").await;
    let mut command = Command::new("sh");
    expect_success(command.args(["-c", &format!("{script} outside")]).current_dir(&node.directory))
        .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn open_by_the_guard_changes_no_link_count() {
    // This shows the last reply that the kernel has received, as a concurrent `fstat` can.
    let program = r#"
import os, subprocess
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
os.fsync(file)
subprocess.run(["stat", "--cached=always", "--format=%h", "-"], stdin=file)
"#;
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    assert_eq!(node.run_script("data", &node.write_program(program)).await, "1\n");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn guard_closes_a_deleted_file_while_a_writeback_waits_for_a_commit() {
    // Under `--no-trace`, the reply to a writeback waits for its commit.
    let program = r#"
import contextlib, glob, mmap, os, time
def count_guard_files():
    paths = set()
    for link in glob.glob(f"/proc/{os.getppid()}/task/*/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            paths.add(os.readlink(link))
    return sum('###/' in path for path in paths)
mapped, deleted = (os.open(f"mount/{name}", os.O_RDWR | os.O_CREAT) for name in "ab")
os.write(mapped, b"old")
view = mmap.mmap(mapped, 3)
os.unlink("mount/b")
print("started")
while not os.path.exists("write"):
    time.sleep(0.05)
os.pwrite(mapped, os.urandom(8192), 0)
view[:] = b"new"
time.sleep(1)
assert count_guard_files() == 2
os.close(deleted)
while count_guard_files() > 1:
    time.sleep(0.05)
print("closed")
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let command = node.create_command("data --no-trace", &node.write_program(program));
    node.spawn_process(hide_loop_devices(command));
    node.wait_for_output("started").await;
    // The volume keeps its lease, but one commit uses up this limit for hours.
    cluster.run_command("db update data --max-ingest-bytes-per-s 1B").await;
    std::fs::write(node.directory.path().join("write"), "").unwrap();
    node.wait_for_output("closed").await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn open_by_the_guard_changes_no_link_count_after_the_removal_of_a_link() {
    let program = r#"
import os, subprocess
reference = os.open("mount/file", os.O_WRONLY | os.O_CREAT)
os.link("mount/file", "mount/alias")
os.unlink("mount/alias")
file = os.open("mount/file", os.O_RDWR)
os.fsync(file)
subprocess.run(["stat", "--cached=always", "--format=%h", "-"], stdin=file)
"#;
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let link_count = node.run_script("data", &node.write_program(program)).await;
    assert_eq!(link_count, "1\n", "the kernel has a wrong link count");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn sync_covers_a_mapping_of_a_descriptor_that_the_command_has_sent_to_another_process() {
    let receive = "socket.recv_fds(connection, 1, 1)[1][0]";
    check_outside_mapping("socket.send_fds(connection, [b'-'], [file])", receive).await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the change of the mapping is lost"]
async fn sync_covers_a_mapping_of_a_descriptor_that_a_debugger_has_taken() {
    let receive = format!(
        "ctypes.CDLL(None).syscall({}, os.pidfd_open(int(connection.recv(16))), 100, 0)",
        libc::SYS_pidfd_getfd
    );
    let send = "os.dup2(file, 100); connection.send(b'%d' % os.getpid())";
    check_outside_mapping(send, &receive).await;
}

/// The command runs the statement `send`, and another process maps the descriptor of the expression `receive`.
async fn check_outside_mapping(send: &str, receive: &str) {
    let sender = format!(
        r#"
import os, signal, socket
supervisor_id = int(open(f"/proc/{{os.getppid()}}/stat").read().split()[3])
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"0")
listener = socket.create_server("socket", family=socket.AF_UNIX)
print("listening")
connection, _ = listener.accept()
{send}
connection.recv(1)
os.fsync(os.open("mount", 0))
os.kill(supervisor_id, signal.SIGKILL)
signal.pause()
"#
    );
    let receiver = format!(
        r#"
import ctypes, mmap, os, socket
connection = socket.socket(socket.AF_UNIX)
connection.connect("socket")
view = mmap.mmap({receive}, 1)
view[:] = b"1"
connection.send(b"-")
connection.recv(1)
"#
    );
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.spawn_process(node.create_command("data", &node.write_program(&sender)));
    node.wait_for_output("listening").await;
    expect_success(Command::new("python3").args(["-c", &receiver]).current_dir(&node.directory))
        .await;
    assert_eq!(node.wait_for_exit().await, None);
    let content = node.run_script("data", "cat mount/file").await;
    assert_eq!(content, "1", "the change of the mapping is lost");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn sync_writes_back_no_file_that_is_open_but_not_mapped() {
    let program = r#"
import mmap, os, socket, tempfile
files = [os.open(f"mount/{index}", os.O_RDWR | os.O_CREAT) for index in range(100)]
local_file = tempfile.TemporaryFile(buffering=0)
for file in files[0], local_file.fileno():
    os.write(file, b"0")
views = [mmap.mmap(files[0], 1, mmap.MAP_PRIVATE), mmap.mmap(local_file.fileno(), 1), mmap.mmap(-1, 1)]
sockets = socket.socketpair()
sockets[0].sendmsg([b"message"])
os.fsync(files[0])
print("synced")
views.append(mmap.mmap(files[0], 1))
os.fsync(files[1])
"#;
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let command = node.create_command("data --user 65534", &node.write_program(program));
    // Each writeback then fails its sync.
    let mut command = disable_system_call(command, libc::SYS_sync_file_range);
    // SAFETY: the closure only makes a system call. A container lacks this capability.
    unsafe {
        command.pre_exec(|| Ok(remove_capability_from_bounding_set(CapabilitySet::SYS_PTRACE)?))
    };
    let output = command.output().await.unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.stdout, b"synced\n", "{errors}");
    assert!(errors.contains("Input/output error"), "{errors}");
}
