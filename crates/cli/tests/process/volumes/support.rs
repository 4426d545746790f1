//! Compute nodes: processes of `pagestore volume run`.

use std::{
    ffi::CStr,
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Stdio,
    ptr::null,
};

use pagestore_local_cluster::NodeConfig;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    time::timeout,
};

use crate::support::{HANG_TIMEOUT, TestCluster, expect_success, wait_until};

/// Starts a cluster with log servers, and the volume `data` on `server-0`.
pub async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with(2, |config| {
        config.log_servers = vec![NodeConfig::default(); 3];
        config.has_backup_bucket = true;
    });
    let cluster = cluster.await;
    cluster.run_command("volume create data --server server-0").await;
    cluster
}

pub async fn get_durable_lsn(cluster: &TestCluster, name: &str) -> u64 {
    cluster.run_json_command(&format!("db version {name}")).await["lsn"].as_u64().unwrap()
}

/// Returns whether the kernel passes the `sync` and `syncfs` of every process to a volume.
pub fn has_kernel_syncs() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version: Vec<u32> = release.split('.').take(2).filter_map(|it| it.parse().ok()).collect();
    version >= vec![6, 18] && Path::new("/dev/loop-control").exists()
}

fn bind_mount(source: &CStr, target: &CStr, flags: libc::c_ulong) -> libc::c_int {
    // SAFETY: the arguments are C strings or null.
    unsafe { libc::mount(source.as_ptr(), target.as_ptr(), null(), flags, null()) }
}

/// Gives `command` a mount namespace of its own.
pub fn unshare_mounts(mut command: Command) -> Command {
    let enter_namespace = || {
        // SAFETY: the call has no pointer argument.
        if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0
            || bind_mount(c"", c"/", libc::MS_REC | libc::MS_SLAVE) != 0
        {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    };
    // SAFETY: `enter_namespace` only makes system calls.
    unsafe { command.pre_exec(enter_namespace) };
    command
}

/// Makes the mounts of the namespace from [`unshare_mounts`] shared, as on a machine with systemd.
pub fn share_mounts(mut command: Command) -> Command {
    let change_propagation = || match bind_mount(c"", c"/", libc::MS_REC | libc::MS_SHARED) {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    };
    // SAFETY: `change_propagation` only makes a system call.
    unsafe { command.pre_exec(change_propagation) };
    command
}

/// Gives `volume run` a mount namespace without loop devices, as in a container. The kernel then passes it
/// no `sync` or `syncfs`.
pub fn hide_loop_devices(command: Command) -> Command {
    let mut command = unshare_mounts(command);
    let hide_control_device = || {
        // It fails on a machine without loop devices.
        bind_mount(c"/dev/null", c"/dev/loop-control", libc::MS_BIND);
        Ok(())
    };
    // SAFETY: `hide_control_device` only makes a system call.
    unsafe { command.pre_exec(hide_control_device) };
    command
}

/// Makes the system call `number` fail, as on a kernel that lacks it.
pub fn disable_system_call(mut command: Command, number: libc::c_long) -> Command {
    let install_filter = move || {
        let encode = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
        let mut instructions = [
            encode(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0, 0),
            encode(libc::BPF_JMP | libc::BPF_JEQ, number as u32, 0, 1),
            encode(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0, 0),
            encode(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let program = libc::sock_fprog { len: 4, filter: instructions.as_mut_ptr() };
        // SAFETY: the kernel only reads `program` and its instructions.
        match unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // SAFETY: `install_filter` only makes a system call.
    unsafe { command.pre_exec(install_filter) };
    command
}

pub fn limit_descriptors(mut command: Command, descriptor_count: u64) -> Command {
    let limit = Rlimit { current: Some(descriptor_count), maximum: Some(descriptor_count) };
    // SAFETY: the closure only makes a system call.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    command
}

/// Returns the letter of a process's state, or `None` if it does not exist.
pub fn read_process_state(process_id: Pid) -> Option<char> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    status.split_once("State:\t")?.1.chars().next()
}

pub struct ComputeNode<'a> {
    cluster: &'a TestCluster,
    pub directory: TempDir,
    pub mount_point: PathBuf,
    process: Option<Child>,
}

impl<'a> ComputeNode<'a> {
    pub fn new(cluster: &'a TestCluster) -> Self {
        let directory = TempDir::new().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
        Self { cluster, mount_point: directory.path().join("mount"), directory, process: None }
    }

    /// Returns the command that runs a shell script in the parent of the mount point, `mount`.
    pub fn create_command(&self, arguments: &str, script: &str) -> Command {
        let mut command = self.cluster.create_command(&format!("volume run {arguments}"));
        command.current_dir(&self.directory).args(["mount", "--", "sh", "-ec", script]);
        command
    }

    /// Writes a Python program into the parent of the mount point, and returns a script that runs it.
    pub fn write_program(&self, program: &str) -> String {
        let path = self.directory.path().join("program.py");
        fs::write(&path, program).unwrap();
        format!("exec /usr/bin/env python3 -u {}", path.display())
    }

    /// Returns the option with which [`Self::cut_off_instance`] affects an instance of `name`.
    pub async fn create_token_option(&self, name: &str) -> String {
        let path = self.directory.path().join("token");
        let token = self.cluster.run_command(&format!("db token {name} --write")).await;
        fs::write(path.with_extension("new"), token).unwrap();
        fs::rename(path.with_extension("new"), &path).unwrap();
        format!("--token-file {}", path.display())
    }

    pub async fn revoke_token(&self, name: &str) {
        self.cluster.run_command(&format!("db revoke-tokens {name}")).await;
    }

    /// Like a partition, this keeps the instance from committing and from noticing a successor.
    pub async fn cut_off_instance(&mut self, name: &str) {
        self.revoke_token(name).await;
        self.wait_for_output("unauthenticated").await;
    }

    /// Returns the standard output of a script that must succeed.
    pub async fn run_script(&self, arguments: &str, script: &str) -> String {
        let output = expect_success(&mut self.create_command(arguments, script)).await;
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn spawn_process(&mut self, mut command: Command) {
        let log_file = fs::File::create(self.directory.path().join("log")).unwrap();
        command.stdout(log_file.try_clone().unwrap()).stderr(log_file);
        self.process = Some(command.spawn().unwrap());
    }

    /// Keeps the volume mounted until the process gets a signal.
    pub async fn mount_volume(&mut self, arguments: &str) {
        self.spawn_process(self.create_command(arguments, "echo mounted; exec sleep infinity"));
        self.wait_for_output("mounted").await;
    }

    pub async fn wait_for_output(&mut self, text: &str) {
        wait_until(&format!("the output has {text:?}"), async || {
            let (status, log) =
                (self.process.as_mut().unwrap().try_wait().unwrap(), self.read_log());
            assert!(status.is_none() || log.contains(text), "{status:?}: {log}");
            log.contains(text).then_some(())
        })
        .await;
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap_or_default()
    }

    pub fn get_process_id(&self) -> Pid {
        Pid::from_raw(self.process.as_ref().unwrap().id().unwrap() as i32).unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_process_id(), signal).unwrap();
    }

    pub async fn wait_for_exit(&mut self) -> Option<i32> {
        timeout(HANG_TIMEOUT, self.process.take().unwrap().wait()).await.unwrap().unwrap().code()
    }

    pub async fn stop_process(&mut self, signal: Signal) -> Option<i32> {
        self.send_signal(signal);
        self.wait_for_exit().await
    }
}

impl Drop for ComputeNode<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("output of the compute node:\n{}", self.read_log());
        }
        self.process = None;
        let mut unmount = std::process::Command::new("umount");
        _ = unmount.arg("--lazy").arg(&self.mount_point).stderr(Stdio::null()).status();
    }
}
