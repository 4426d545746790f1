//! No process of a fenced instance runs once its successor has started.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    process::Stdio,
    thread,
    time::Duration,
};

use pagestore_client::{Client, ClientConfig, DatabaseName, Lsn};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tokio::{
    io::AsyncReadExt,
    process::Command,
    time::{sleep, timeout},
};

use super::support::{
    ComputeNode, get_durable_lsn, hide_loop_devices, limit_descriptors, read_process_state,
    start_cluster,
};
use crate::support::{HANG_TIMEOUT, expect_success, wait_until};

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

/// Returns the number of pipes whose end kills a process or a group.
fn count_kill_pipes(guard_id: Pid) -> usize {
    let list_paths = |path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let read_inode = |path| {
        let text = fs::read_to_string(path).ok()?;
        let read_field = |name| Some(text.split_once(name)?.1.lines().next()?.to_owned());
        let flags = i32::from_str_radix(&read_field("flags:\t")?, 8).ok()?;
        read_field("ino:\t").filter(|_| flags & libc::O_ASYNC != 0)
    };
    let threads = list_paths(format!("/proc/{guard_id}/task").into());
    let descriptors = threads.flat_map(|path: PathBuf| list_paths(path.join("fdinfo")));
    descriptors.filter_map(read_inode).collect::<BTreeSet<_>>().len()
}

const DAEMON_SCRIPT: &str = "exec python3 daemon.py";

async fn start_daemon(node: &mut ComputeNode<'_>) -> InstanceProcesses {
    // Otherwise a stopped supervisor would delay the `sync` of concurrent tests.
    start_daemon_with(node, hide_loop_devices(node.create_command("data", DAEMON_SCRIPT))).await
}

async fn start_daemon_with(node: &mut ComputeNode<'_>, command: Command) -> InstanceProcesses {
    fs::write(node.directory.path().join("daemon.py"), DAEMON_PROGRAM).unwrap();
    node.spawn_process(command);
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
async fn untraced_daemon_ends_after_a_kill_of_supervisor_and_guard() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let command = first.create_command("data --no-trace", DAEMON_SCRIPT);
    let processes = start_daemon_with(&mut first, command).await;
    // The guard needs a scan to see the daemon. It has one pipe for the command, and two for the daemon.
    let has_seen_daemon = async || (count_kill_pipes(processes.guard_id) >= 3).then_some(());
    wait_until("the guard has seen the daemon", has_seen_daemon).await;
    first.send_signal(Signal::STOP);
    kill_process(processes.guard_id, Signal::KILL).unwrap();
    first.stop_process(Signal::KILL).await;
    second.run_script("data", "true").await;
    assert!(!processes.is_daemon_running(), "the fenced daemon is running");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the fenced daemon is running"]
async fn untraced_daemon_that_the_guard_has_not_seen_ends_after_a_kill_of_both_processes() {
    // The stop stands for the interval between two scans.
    let script = "kill -STOP $PPID
        while grep -L '^State:.T' /proc/$PPID/task/*/status | grep -q .; do sleep 0.01; done
        exec python3 daemon.py";
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    // On a stalled machine the lease can expire, after which the supervisor resumes the guard.
    for _ in 0..3 {
        let command = hide_loop_devices(first.create_command("data --no-trace", script));
        let processes = start_daemon_with(&mut first, command).await;
        first.send_signal(Signal::STOP);
        kill_process(processes.guard_id, Signal::KILL).unwrap();
        first.stop_process(Signal::KILL).await;
        second.run_script("data", "true").await;
        let is_running = processes.is_daemon_running();
        _ = kill_process(processes.daemon_id, Signal::KILL);
        assert!(!is_running, "the fenced daemon is running");
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn untraced_processes_beyond_the_descriptor_limit_fail_no_sync_and_end_with_the_guard() {
    let program = r#"
import os, signal, time
for _ in range(80):
    if (process_id := os.fork()) == 0:
        os.setsid()
        signal.pause()
    print(process_id, end=" ")
print(os.getppid(), "started")
while not os.path.exists("sync"):
    time.sleep(0.05)
os.fsync(os.open("mount/file", os.O_RDWR | os.O_CREAT))
print("synced")
signal.pause()
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let command = node.create_command("data --no-trace", &node.write_program(program));
    node.spawn_process(limit_descriptors(hide_loop_devices(command), 128));
    node.wait_for_output("started").await;
    let log = node.read_log();
    let words = log.lines().find(|line| line.ends_with("started")).unwrap().split(' ');
    let mut process_ids = Vec::from_iter(words.filter_map(|it| Pid::from_raw(it.parse().ok()?)));
    let guard_id = process_ids.pop().unwrap();
    let has_seen_processes = async || (count_kill_pipes(guard_id) > 2 * 80).then_some(());
    wait_until("the guard has seen all processes", has_seen_processes).await;
    fs::write(node.directory.path().join("sync"), "").unwrap();
    node.wait_for_output("synced").await;
    node.send_signal(Signal::STOP);
    kill_process(guard_id, Signal::KILL).unwrap();
    node.stop_process(Signal::KILL).await;
    let has_ended = |&id: &Pid| matches!(read_process_state(id), None | Some('Z'));
    wait_until("all processes have ended", async || {
        process_ids.iter().all(has_ended).then_some(())
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the paused command has answered"]
async fn sigcont_does_not_resume_a_paused_command_that_the_guard_cannot_trace() {
    // A process has only one tracer. This one resumes its tracee at once, as if there were none.
    let program = r#"
import ctypes, os, signal, sys
PTRACE_CONT, PTRACE_SEIZE, PTRACE_LISTEN, PTRACE_EVENT_STOP = 7, 0x4206, 0x4208, 128
process_id = int(sys.argv[1])
def send_request(request, data):
    return ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, process_id, 0, data)))
while send_request(PTRACE_SEIZE, 0) != 0:
    os.kill(process_id, 0)
print(flush=True)
while os.WIFSTOPPED(status := os.waitpid(process_id, 0)[1]):
    number = os.WSTOPSIG(status)
    if status >> 16 != PTRACE_EVENT_STOP:
        send_request(PTRACE_CONT, number)
    else:
        send_request(PTRACE_CONT if number == signal.SIGTRAP else PTRACE_LISTEN, 0)
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let arguments = format!("data --no-trace {}", node.create_token_option("data").await);
    let script = "mkfifo requests; exec 3<> requests; echo $$ > id; echo started; read line <&3; echo answered";
    node.spawn_process(hide_loop_devices(node.create_command(&arguments, script)));
    node.wait_for_output("started").await;
    let id_text = fs::read_to_string(node.directory.path().join("id")).unwrap();
    let process_id = Pid::from_raw(id_text.trim().parse().unwrap()).unwrap();
    let mut command = Command::new("python3");
    command.args(["-c", program, &id_text]).stdout(Stdio::piped()).kill_on_drop(true);
    let mut tracer = command.spawn().unwrap();
    tracer.stdout.as_mut().unwrap().read_u8().await.unwrap();
    node.cut_off_instance("data").await;
    node.wait_for_output("the command is paused").await;
    fs::write(node.directory.path().join("requests"), "\n").unwrap();
    wait_until("the command has answered", async || {
        _ = kill_process(process_id, Signal::CONT);
        assert!(!node.read_log().contains("answered"), "the paused command has answered");
        None::<()>
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn guard_pauses_the_other_sessions_of_a_job_that_a_signal_has_stopped() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let mut command = hide_loop_devices(first.create_command("data", DAEMON_SCRIPT));
    command.process_group(0);
    let processes = start_daemon_with(&mut first, command).await;
    kill_process_group(first.get_process_id(), Signal::STOP).unwrap();
    second.run_script("data", "true").await;
    wait_until("the daemon is paused", async || (!processes.is_daemon_running()).then_some(()))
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

/// Returns the guard's id and the command's of an instance that has been replaced while its machine was
/// suspended, and that cannot reach the cluster. The kernel has scheduled neither watchdog since. The command
/// answers a line in `requests` with the content that it has read at its start.
async fn replace_suspended_instance(
    first: &mut ComputeNode<'_>,
    second: &ComputeNode<'_>,
) -> [Pid; 2] {
    let script = "rm -f requests; mkfifo requests; exec 3<> requests; echo old > mount/file; content=$(cat mount/file)
        echo $PPID $$ > ids; echo started; while read line <&3; do echo answer: $content; done";
    let arguments = format!("data {}", first.create_token_option("data").await);
    first.spawn_process(hide_loop_devices(first.create_command(&arguments, script)));
    first.wait_for_output("started").await;
    let text = fs::read_to_string(first.directory.path().join("ids")).unwrap();
    let mut ids = text.split_whitespace().map(|it| Pid::from_raw(it.parse().unwrap()).unwrap());
    let [guard_id, command_id] = [ids.next().unwrap(), ids.next().unwrap()];
    first.send_signal(Signal::STOP);
    kill_process(guard_id, Signal::STOP).unwrap();
    first.revoke_token("data").await;
    second.run_script("data", "echo new > mount/file").await;
    [guard_id, command_id]
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
#[should_panic = "the fenced command has answered"]
async fn fenced_instance_gives_no_answer_after_its_machine_resumes() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let [_, command_id] = replace_suspended_instance(&mut first, &second).await;
    fs::write(first.directory.path().join("requests"), "\n").unwrap();
    wait_until("the command is paused", async || {
        assert!(!first.read_log().contains("answer: old"), "the fenced command has answered");
        matches!(read_process_state(command_id), Some('t' | 'T')).then_some(())
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn either_watchdog_pauses_a_fenced_instance_after_its_machine_resumes() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    for is_guard_resumed in [false, true] {
        let [guard_id, command_id] = replace_suspended_instance(&mut first, &second).await;
        let watchdog_id = if is_guard_resumed { guard_id } else { first.get_process_id() };
        kill_process(watchdog_id, Signal::CONT).unwrap();
        let is_paused = async || (read_process_state(command_id) == Some('t')).then_some(());
        wait_until("the command is paused", is_paused).await;
        fs::write(first.directory.path().join("requests"), "\n").unwrap();
        first.create_token_option("data").await;
        assert_eq!(first.stop_process(Signal::CONT).await, Some(1));
        assert!(!first.read_log().contains("answer:"), "the fenced command has answered");
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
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
#[ignore = "needs root, /dev/fuse and Python"]
async fn sigcont_does_not_resume_a_paused_command() {
    // The handler reports any instruction after the signal.
    let program = r#"
import os, signal
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"answered\n"))
print(os.getpid(), "started")
while True:
    signal.pause()
"#;
    let cluster = start_cluster().await;
    let check_pause = async |name: &str, options: &str| {
        cluster.run_command(&format!("volume create {name}")).await;
        let mut node = ComputeNode::new(&cluster);
        let arguments = format!("{name} {options} {}", node.create_token_option(name).await);
        node.spawn_process(node.create_command(&arguments, &node.write_program(program)));
        node.wait_for_output("started").await;
        let process_id =
            Pid::from_raw(node.read_log().split(' ').next().unwrap().parse().unwrap()).unwrap();
        node.cut_off_instance(name).await;
        node.wait_for_output("the command is paused").await;
        let is_held = async || (read_process_state(process_id) == Some('t')).then_some(());
        wait_until("the guard has stopped the command", is_held).await;
        kill_process(process_id, Signal::USR1).unwrap();
        for _ in 0..10 {
            kill_process(process_id, Signal::CONT).unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        assert!(!node.read_log().contains("answered"), "the paused command has answered");
        node.create_token_option(name).await;
        node.wait_for_output("answered").await;
        if !options.is_empty() {
            let read_status = || fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
            let is_untraced = async || read_status().contains("TracerPid:\t0").then_some(());
            wait_until("a debugger can attach", is_untraced).await;
        }
    };
    tokio::join!(check_pause("traced", ""), check_pause("untraced", "--no-trace"));
}

/// Returns operations of a process outside the command, whose answers the kernel has cached.
fn create_cached_reads(node: &ComputeNode<'_>) -> Vec<Box<dyn Fn() -> io::Result<()> + Send>> {
    let path = node.mount_point.join("file");
    fs::write(&path, "old").unwrap();
    let [first, second] = [(); 2].map(|()| File::open(&path).unwrap());
    let writable = File::options().read(true).write(true).open(&path).unwrap();
    fs::write(path.with_extension("sent"), "old").unwrap();
    let sent = File::open(path.with_extension("sent")).unwrap();
    let (directory, metadata_path) = (node.mount_point.clone(), path.clone());
    let reads: Vec<Box<dyn Fn() -> io::Result<()> + Send>> = vec![
        Box::new(move || fs::read(&path).map(drop)),
        Box::new(move || fs::metadata(&metadata_path).map(drop)),
        Box::new(move || {
            fs::read_dir(&directory)?.next().ok_or(io::ErrorKind::NotFound)?.map(drop)
        }),
        Box::new(move || first.read_exact_at(&mut [0; 3], 0)),
        Box::new(move || second.metadata().map(drop)),
        Box::new(move || writable.read_exact_at(&mut [0; 3], 0)),
        Box::new(move || {
            let (_reader, writer) = io::pipe()?;
            Ok(rustix::fs::sendfile(writer, &sent, Some(&mut 0), 3).map(drop)?)
        }),
    ];
    reads.iter().for_each(|read| read().unwrap());
    reads
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn mount_gives_no_answer_to_other_processes_after_a_successor_has_committed() {
    let cluster = start_cluster().await;
    for is_cut_off in [false, true] {
        let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
        first.mount_volume(&format!("data {}", first.create_token_option("data").await)).await;
        let reads = create_cached_reads(&first);
        if is_cut_off {
            first.cut_off_instance("data").await;
        } else {
            first.stop_process(Signal::TERM).await;
        }
        second.run_script("data", "echo new > mount/file").await;
        let readers: Vec<_> = reads.into_iter().map(thread::spawn).collect();
        if is_cut_off {
            sleep(Duration::from_secs(1)).await;
            first.create_token_option("data").await;
            assert_eq!(first.wait_for_exit().await, Some(1));
        }
        let answers: Vec<bool> = readers.into_iter().map(|it| it.join().unwrap().is_ok()).collect();
        assert_eq!(answers, [false; 7], "is_cut_off: {is_cut_off}");
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn mappings_of_the_command_give_no_answer_to_other_processes_after_the_lease() {
    let program = r#"
import mmap, os, signal, time
print("started")
while not os.path.exists("map"):
    time.sleep(0.05)
views = [mmap.mmap(os.open(path, os.O_RDWR), 3) for path in ["mount/file", "mount/file.sent"]]
print("mapped", [view[:] for view in views])
signal.pause()
"#;
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let arguments = format!("data {}", first.create_token_option("data").await);
    first.spawn_process(first.create_command(&arguments, &first.write_program(program)));
    first.wait_for_output("started").await;
    let reads = create_cached_reads(&first);
    fs::write(first.directory.path().join("map"), "").unwrap();
    first.wait_for_output("mapped").await;
    first.cut_off_instance("data").await;
    second.run_script("data", "echo new > mount/file").await;
    let readers: Vec<_> = reads.into_iter().map(thread::spawn).collect();
    sleep(Duration::from_secs(1)).await;
    first.create_token_option("data").await;
    assert_eq!(first.wait_for_exit().await, Some(1));
    let answers: Vec<bool> = readers.into_iter().map(|it| it.join().unwrap().is_ok()).collect();
    assert_eq!(answers, [false; 7]);
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the kernel's cache has answered"]
async fn mappings_of_the_command_give_no_answer_while_the_supervisor_is_stopped() {
    let program = r#"
import mmap, os, signal
file = os.open("mount/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"old")
view = mmap.mmap(file, 3)
print("mapped", view[:])
signal.pause()
"#;
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let command = first.create_command("data", &first.write_program(program));
    first.spawn_process(hide_loop_devices(command));
    first.wait_for_output("mapped").await;
    let path = format!("/proc/{}/cwd/mount/file", first.get_process_id());
    let file = File::options().read(true).write(true).open(path).unwrap();
    file.read_exact_at(&mut [0; 3], 0).unwrap();
    first.send_signal(Signal::STOP);
    second.run_script("data", "echo new > mount/file").await;
    let reader = thread::spawn(move || file.read_exact_at(&mut [0; 3], 0));
    // A read that needs a request returns only after the kill.
    _ = timeout(
        HANG_TIMEOUT / 2,
        wait_until("the read has returned", async || reader.is_finished().then_some(())),
    )
    .await;
    first.stop_process(Signal::KILL).await;
    let result = reader.join().unwrap();
    assert!(result.is_err(), "the kernel's cache has answered");
}

/// Returns whether each of [`create_cached_reads`] succeeds after a kill of both processes and a successor's commit.
async fn read_killed_mount() -> Vec<bool> {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    let command = first.create_command("data", DAEMON_SCRIPT);
    let processes = start_daemon_with(&mut first, command).await;
    let reads = create_cached_reads(&first);
    first.send_signal(Signal::STOP);
    kill_process(processes.guard_id, Signal::KILL).unwrap();
    first.stop_process(Signal::KILL).await;
    second.run_script("data", "echo new > mount/file").await;
    reads.iter().map(|read| read().is_ok()).collect()
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn killed_mount_gives_no_answer_after_a_successor_has_committed() {
    assert_eq!(read_killed_mount().await[..5], [false; 5]);
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the kernel's cache has answered"]
async fn killed_mount_gives_no_answer_through_a_writable_descriptor() {
    assert!(!read_killed_mount().await[5], "the kernel's cache has answered");
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the kernel's cache has answered"]
async fn killed_mount_gives_no_answer_through_sendfile() {
    assert!(!read_killed_mount().await[6], "the kernel's cache has answered");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn reads_of_other_processes_wait_for_the_lease_and_do_not_fail() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume(&format!("data {}", node.create_token_option("data").await)).await;
    let reads = create_cached_reads(&node);
    node.cut_off_instance("data").await;
    node.wait_for_output("the command is paused").await;
    let readers: Vec<_> = reads.into_iter().map(thread::spawn).collect();
    sleep(Duration::from_millis(500)).await;
    node.create_token_option("data").await;
    let has_finished = async || readers.iter().all(|it| it.is_finished()).then_some(());
    wait_until("all reads have returned", has_finished).await;
    readers.into_iter().for_each(|it| it.join().unwrap().unwrap());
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
    let lsn = get_durable_lsn(&cluster, "data").await;
    let client = Client::new(ClientConfig::new(&cluster.url, cluster.token.as_str())).unwrap();
    let database = client.open_database("data".parse::<DatabaseName>().unwrap()).await.unwrap();
    database.expire_versions(Lsn(lsn)).await.unwrap();
    assert!(!run_on_other_machine(&second, "data", "true").await, "expired history");
}
