//! The arguments, errors, signals and exit codes of the commands.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::fd::AsRawFd,
    path::Path,
    time::Duration,
};

use pagestore_client::{ChangeQuery, Client, ClientConfig, DatabaseName, Lsn};
use rustix::{
    process::{Signal, kill_process},
    thread::{CapabilitySet, remove_capability_from_bounding_set},
};
use serde_json::json;
use tokio::{process::Command, time::sleep};

use super::support::{ComputeNode, get_durable_lsn, hide_loop_devices, start_cluster};
use crate::support::{EXECUTABLE, TestCluster, expect_failure, expect_success, wait_until};

/// The size of a volume with little content.
const PAGE_COUNT: u64 = 2048;
const INSTANCE_PAGE: u64 = 1;
/// The bytes between the instance record and the checksum.
const INSTANCE_PAGE_PADDING: Range<usize> = 24..8184;

async fn overwrite_page(cluster: &TestCluster, name: &str, page: u64, offset: u32) {
    let writer = cluster
        .call(
            &format!("POST /v1/databases/{name}/writers"),
            json!({"token": format!("{:x}", rand::random::<u64>())}),
        )
        .await;
    let lsn = get_durable_lsn(cluster, name).await;
    let commit = json!({
        "epoch": writer["epoch"], "previous_lsn": lsn, "lsn": lsn + 1, "page_count": PAGE_COUNT,
        "records": [{"op": "add", "page": page, "offset": offset, "value": 1}],
    });
    cluster.call(&format!("POST /v1/databases/{name}/commits"), commit).await;
}

#[tokio::test]
async fn creating_a_volume_is_repeatable_and_overwrites_nothing() {
    let cluster = TestCluster::start(1).await;
    let first = cluster.run_json_command("volume create data").await;
    assert_eq!(first["retention_s"], 86_400);
    cluster.run_command("cluster defaults --retention 7d").await;
    assert_eq!(cluster.run_json_command("volume create data").await, first);
    assert_eq!(cluster.run_json_command("volume create second").await["retention_s"], 604_800);
    let unlimited = cluster.run_json_command("volume create third --retention unlimited").await;
    assert_eq!(unlimited["retention_s"], json!(null));

    cluster.run_command("db create other").await;
    overwrite_page(&cluster, "other", 0, 0).await;
    let epoch = cluster.get_writer_epoch("other").await;
    expect_failure(&mut cluster.create_command("volume create other"), "is not a volume").await;
    assert_eq!(cluster.get_writer_epoch("other").await, epoch);
}

#[tokio::test]
async fn prefix_token_creates_a_volume_with_the_default_retention() {
    let cluster = TestCluster::start(1).await;
    cluster.run_command("cluster defaults --retention 7d").await;
    let token = cluster.run_command("token issue tenant- --create --write").await;
    for _ in 0..2 {
        let mut command = cluster.create_command("volume create tenant-data");
        expect_success(command.env("PAGESTORE_TOKEN", token.trim())).await;
    }
    assert_eq!(cluster.run_json_command("db show tenant-data").await["retention_s"], 604_800);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn refused_start_fences_nobody() {
    let cluster = start_cluster().await;
    let (mut running_node, node) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    running_node.mount_volume("data").await;
    cluster.run_command("db create empty").await;
    cluster.run_command("db create small --page-size 512").await;
    cluster.run_command("db create other").await;
    overwrite_page(&cluster, "other", 0, 0).await;
    let epochs = [cluster.get_writer_epoch("data").await, cluster.get_writer_epoch("other").await];
    for (arguments, expected_text) in [
        ("absent", "absent"),
        ("empty", "not a volume: it is empty"),
        ("small", "not a volume: page_size is 512"),
        ("other", "not a volume: page 0 is not a superblock"),
        ("other --lsn 1", "not a volume"),
        ("data --lsn 1000000", "is above durable_lsn"),
        ("data --time 2001-01-01T00:00:00Z", "before the earliest version"),
        ("data --user absent", "user absent does not exist"),
        ("data --cache-size 1MiB", "the minimum is 16 MiB"),
    ] {
        expect_failure(&mut node.create_command(arguments, "true"), expected_text).await;
    }
    expect_failure(&mut running_node.create_command("data", "true"), "is mounted there").await;

    let script = "mount -t tmpfs tmpfs /dev && exec \"$0\" volume run data \"$1\" -- true";
    let mut without_device = Command::new("unshare");
    without_device.args(["--mount", "sh", "-c", script, EXECUTABLE]).arg(&node.mount_point);
    without_device.env("PAGESTORE_URL", &cluster.url).env("PAGESTORE_TOKEN", &cluster.token);
    expect_failure(&mut without_device, "cannot open /dev/fuse").await;

    let script = format!("exec {EXECUTABLE} volume run data inner -- true");
    let mut below_tracer = node.create_command(
        "data --lsn 1",
        &format!("export PAGESTORE_TOKEN={}; {script}", cluster.token),
    );
    expect_failure(&mut below_tracer, "cannot trace the command").await;

    fs::write(node.mount_point.join("local"), "content").unwrap();
    expect_failure(&mut node.create_command("data", "true"), "Directory not empty").await;
    assert_eq!(cluster.get_writer_epoch("data").await, epochs[0]);
    assert_eq!(cluster.get_writer_epoch("other").await, epochs[1]);
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn damaged_volume_is_refused_until_it_is_rewound() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    node.run_script("data", "echo content | dd of=mount/file bs=1M seek=2").await;
    let valid_lsn = get_durable_lsn(&cluster, "data").await;
    let client = Client::new(ClientConfig::new(&cluster.url, cluster.token.as_str())).unwrap();
    let database = client.open_database("data".parse::<DatabaseName>().unwrap()).await.unwrap();
    for (page, offset, expected_text) in [
        (0, 16, "format version 2, which needs a later release"),
        (0, 20, "damaged: metadata page 0 has a wrong checksum"),
        (8, 200, "damaged: metadata page 8 has a wrong checksum"),
        // The index of the file is first read while the command runs.
        (24, 0, "damaged: metadata page 24 has a wrong checksum"),
    ] {
        overwrite_page(&cluster, "data", page, offset).await;
        let damaged_lsn = get_durable_lsn(&cluster, "data").await;
        let script = "cat mount/file || echo other > mount/file || sleep infinity";
        expect_failure(&mut node.create_command("data", script), expected_text).await;
        let final_lsn = get_durable_lsn(&cluster, "data").await;
        // An instance stores its record before it starts the command.
        assert_eq!(final_lsn, damaged_lsn + u64::from(page == 24));
        let query = ChangeQuery { after_lsn: Lsn(damaged_lsn), ..ChangeQuery::default() };
        let changes = database.query_changes(query).await.unwrap();
        assert_eq!(changes.pages, Some(Vec::from_iter((page == 24).then_some(INSTANCE_PAGE))));
        assert_eq!((changes.min_page_count, changes.page_count), (PAGE_COUNT, PAGE_COUNT));
        let read_page = async |lsn| database.read_page(INSTANCE_PAGE, Lsn(lsn)).await.unwrap();
        let (old_page, new_page) = (read_page(damaged_lsn).await, read_page(final_lsn).await);
        assert_eq!(old_page[INSTANCE_PAGE_PADDING], new_page[INSTANCE_PAGE_PADDING]);
        cluster.run_command(&format!("db rewind data --lsn {valid_lsn}")).await;
        assert_eq!(node.run_script("data", "tail -c 8 mount/file").await, "content\n");
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_gets_signals_and_its_user_but_no_token() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let script = "touch mount/file; stat -c %U mount mount/file; echo ${PAGESTORE_TOKEN-unset}";
    assert_eq!(node.run_script("data --user nobody", script).await, "nobody\nnobody\nunset\n");

    let script = "trap 'echo reloaded' HUP; trap 'echo unsynced > mount/file; exit 7' TERM; \
                  echo started; while true; do sleep 0.05; done";
    node.spawn_process(node.create_command("data", script));
    node.wait_for_output("started").await;
    node.send_signal(Signal::HUP);
    node.wait_for_output("reloaded").await;
    assert_eq!(node.stop_process(Signal::TERM).await, Some(7));
    assert_eq!(node.read_log(), "started\nreloaded\n");
    assert_eq!(fs::read_dir(&node.mount_point).unwrap().count(), 0);
    assert_eq!(node.run_script("data", "cat mount/file").await, "unsynced\n");

    node.mount_volume("data").await;
    assert_eq!(node.stop_process(Signal::TERM).await, Some(128 + libc::SIGTERM));
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn lock_file_of_postgresql_is_removed_beside_many_directories() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "cd mount; for index in $(seq 500); do echo a/$index/main; done > ../names; \
                  xargs mkdir -p < ../names; \
                  sed 's,.*,&/PG_VERSION &/postmaster.pid,' ../names | xargs touch";
    node.run_script("data", script).await;
    assert_eq!(node.run_script("data", "find mount -name postmaster.pid | wc -l").await, "0\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn fence_or_kill_ends_every_process_of_an_idle_instance() {
    let cluster = start_cluster().await;
    let (mut first, second) = (ComputeNode::new(&cluster), ComputeNode::new(&cluster));
    for is_killed in [false, true] {
        let script = "(setsid sleep infinity & echo $! > id); echo started; sleep infinity";
        first.spawn_process(first.create_command("data", script));
        first.wait_for_output("started").await;
        if is_killed {
            first.stop_process(Signal::KILL).await;
        } else {
            second.run_script("data", "true").await;
            assert_eq!(first.wait_for_exit().await, Some(1));
            assert!(first.read_log().contains("this instance is fenced"));
        }
        let daemon_id = fs::read_to_string(first.directory.path().join("id")).unwrap();
        let daemon_path = Path::new("/proc").join(daemon_id.trim());
        wait_until("the daemon has ended", async || (!daemon_path.exists()).then_some(())).await;
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn command_ignores_a_hangup_only_if_the_supervisor_was_started_so() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    for (handler, expected_code) in [(libc::SIG_IGN, 0), (libc::SIG_DFL, 128 + libc::SIGHUP)] {
        let mut command = node.create_command("data", "kill -HUP $$");
        let set_handler = move || {
            // SAFETY: this installs no function.
            unsafe { libc::signal(libc::SIGHUP, handler) };
            Ok(())
        };
        // SAFETY: `set_handler` only makes a system call.
        unsafe { command.pre_exec(set_handler) };
        assert_eq!(command.status().await.unwrap().code(), Some(expected_code));
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn start_is_refused_if_the_command_could_become_a_user_that_cannot_be_paused() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let create_command = |capabilities: CapabilitySet| {
        let mut command = node.create_command("data", "true");
        let drop_capabilities =
            move || Ok(capabilities.iter().try_for_each(remove_capability_from_bounding_set)?);
        // SAFETY: `drop_capabilities` only makes system calls.
        unsafe { command.pre_exec(drop_capabilities) };
        command
    };
    expect_failure(&mut create_command(CapabilitySet::KILL), "needs CAP_KILL").await;
    expect_success(&mut create_command(CapabilitySet::KILL | CapabilitySet::SETUID)).await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
#[should_panic = "the signal has arrived twice"]
async fn signal_to_the_process_group_reaches_the_command_once() {
    // The stop keeps the two signals from coalescing.
    let program = r#"
import os, signal
supervisor_id = int(open(f"/proc/{os.getppid()}/stat").read().split()[3])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for _ in range(5):
    while "State:\tT" not in open(f"/proc/{supervisor_id}/status").read():
        os.kill(supervisor_id, signal.SIGSTOP)
    os.killpg(supervisor_id, signal.SIGUSR1)
    signal.sigwait([signal.SIGUSR1])
    os.kill(supervisor_id, signal.SIGCONT)
    if signal.sigtimedwait([signal.SIGUSR1], 10):
        print("repeated")
        break
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    let mut command = hide_loop_devices(node.create_command("data", &node.write_program(program)));
    command.process_group(0);
    node.spawn_process(command);
    assert_eq!(wait_for_stopping_command(&mut node).await, Some(0));
    assert!(!node.read_log().contains("repeated"), "the signal has arrived twice");
}

/// Returns the exit code of a command that stops and resumes its supervisor.
async fn wait_for_stopping_command(node: &mut ComputeNode<'_>) -> Option<i32> {
    let supervisor_id = node.get_process_id();
    // If the lease expires during a stop, the paused command cannot resume the supervisor.
    let resume_supervisor = async {
        loop {
            sleep(Duration::from_secs(5)).await;
            _ = kill_process(supervisor_id, Signal::CONT);
        }
    };
    tokio::select! {
        exit_code = node.wait_for_exit() => exit_code,
        never = resume_supervisor => never,
    }
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn key_of_the_terminal_reaches_the_command_once() {
    // The supervisor is stopped, so that the two signals do not coalesce. It forwards `SIGUSR1` last.
    let program = r#"
import os, signal, sys
supervisor_id = int(open(f"/proc/{os.getppid()}/stat").read().split()[3])
terminal, has_own_group = int(sys.argv[1]), sys.argv[2] == "own"
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGQUIT, signal.SIGUSR1])
if has_own_group:
    # This helper stays in the job's group.
    if os.fork() == 0:
        signal.pause()
    os.setpgid(0, 0)
for key, number in [(b"\x03", signal.SIGINT), (b"\x1c", signal.SIGQUIT)]:
    while not has_own_group and "State:\tT" not in open(f"/proc/{supervisor_id}/status").read():
        os.kill(supervisor_id, signal.SIGSTOP)
    os.write(terminal, key)
    signal.sigwait([number])
    os.kill(supervisor_id, signal.SIGCONT)
    for _ in range(3):
        os.kill(supervisor_id, signal.SIGUSR1)
        signal.sigwait([signal.SIGUSR1])
    assert number not in signal.sigpending(), "the signal has arrived twice"
    os.kill(supervisor_id, number)
    signal.sigwait([number])
"#;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    for (arguments, group) in [("data", "job"), ("data --no-trace", "job"), ("data", "own")] {
        let terminal = File::options().read(true).write(true).open("/dev/ptmx").unwrap();
        let descriptor = terminal.as_raw_fd();
        let script = format!("{} {descriptor} {group}", node.write_program(program));
        let mut command = hide_loop_devices(node.create_command(arguments, &script));
        let enter_terminal = move || {
            // SAFETY: the only pointer argument is that of an integer, which the kernel reads.
            let result = unsafe {
                libc::setsid();
                libc::fcntl(descriptor, libc::F_SETFD, 0);
                libc::ioctl(descriptor, libc::TIOCSPTLCK, &0);
                let peer = libc::ioctl(descriptor, libc::TIOCGPTPEER, libc::O_RDWR);
                libc::ioctl(peer, libc::TIOCSCTTY, 0)
            };
            if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
        };
        // SAFETY: `enter_terminal` only makes system calls.
        unsafe { command.pre_exec(enter_terminal) };
        node.spawn_process(command);
        assert_eq!(wait_for_stopping_command(&mut node).await, Some(0), "{arguments}, {group}");
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn unprivileged_owner_can_undo_any_chmod_of_the_root_directory() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    for mode in ["600", "300", "0"] {
        node.run_script("data", &format!("chmod {mode} mount")).await;
        let script = "stat -c %a mount; chmod 700 mount; touch mount/file; sync -f mount";
        let mut command = node.create_command("data", script);
        let capabilities = CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
        let drop_capabilities =
            move || Ok(capabilities.iter().try_for_each(remove_capability_from_bounding_set)?);
        // SAFETY: `drop_capabilities` only makes system calls.
        unsafe { command.pre_exec(drop_capabilities) };
        assert_eq!(expect_success(&mut command).await.stdout, format!("{mode}\n").as_bytes());
    }
}
