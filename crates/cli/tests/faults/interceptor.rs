//! Observes, blocks and denies the system calls of a node from outside its process, through seccomp's
//! user notifications. It needs Linux 5.8 and no privileges.

use std::{
    ffi::CStr,
    fs::File,
    io, mem,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::fs::FileExt,
    },
    sync::{Arc, Mutex},
    thread,
};

use pagestore_local_cluster::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    CreateDirectory,
    Rename,
    Remove,
    /// `io_uring_enter`, which always fails with `EPERM`.
    EnterRing,
}

/// The number and kind of each intercepted call, and the index of its path argument.
const CALLS: &[(libc::c_long, CallKind, usize)] = &[
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, CallKind::CreateDirectory, 0),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, CallKind::Rename, 0),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, CallKind::Remove, 0),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, CallKind::Remove, 0),
    (libc::SYS_mkdirat, CallKind::CreateDirectory, 1),
    (libc::SYS_renameat2, CallKind::Rename, 1),
    (libc::SYS_unlinkat, CallKind::Remove, 1),
    (libc::SYS_io_uring_enter, CallKind::EnterRing, 0),
];

#[derive(Default)]
struct State {
    /// The calls that have started, with their paths.
    calls: Vec<(CallKind, String)>,
    /// The ids of the blocked calls, while the file system is frozen.
    blocked_ids: Option<Vec<u64>>,
}

pub struct Interceptor {
    listener: OwnedFd,
    state: Mutex<State>,
}

impl Interceptor {
    /// Stops `node`, and starts it again with its system calls intercepted.
    pub async fn restart_node(node: &Node) -> Arc<Self> {
        node.stop().await.unwrap();
        // A filter applies to the thread that installs it, and to the processes that it starts.
        let start_process = || {
            let interceptor =
                Arc::new(Self { listener: install_filter(), state: Mutex::default() });
            let supervisor = interceptor.clone();
            thread::spawn(move || supervisor.receive_calls());
            node.spawn_process().unwrap();
            interceptor
        };
        let interceptor = thread::scope(|scope| scope.spawn(start_process).join().unwrap());
        node.wait_until_healthy().await.unwrap();
        interceptor
    }

    /// Blocks every change to a directory in the kernel, as `fsfreeze` does.
    pub fn freeze_file_system(&self) {
        self.state.lock().unwrap().blocked_ids = Some(Vec::new());
    }

    pub fn thaw_file_system(&self) {
        let blocked_ids = self.state.lock().unwrap().blocked_ids.take();
        blocked_ids.into_iter().flatten().for_each(|id| self.finish_call(id, None));
    }

    /// Returns the calls that have started since the last call of this function.
    pub fn take_calls(&self) -> Vec<(CallKind, String)> {
        mem::take(&mut self.state.lock().unwrap().calls)
    }

    fn receive_calls(&self) {
        loop {
            // SAFETY: the structure is plain data, which the kernel requires to be zero.
            let mut call: libc::seccomp_notif = unsafe { mem::zeroed() };
            let request = libc::SECCOMP_IOCTL_NOTIF_RECV;
            // SAFETY: `call` has the type that `request` writes.
            if unsafe { libc::ioctl(self.listener.as_raw_fd(), request, &raw mut call) } != 0 {
                // A signal has interrupted this call or the intercepted one.
                continue;
            }
            let &(_, kind, path_index) =
                CALLS.iter().find(|entry| entry.0 == libc::c_long::from(call.data.nr)).unwrap();
            let path = read_string(call.pid, call.data.args[path_index]).unwrap_or_default();
            let mut state = self.state.lock().unwrap();
            state.calls.push((kind, path));
            match &mut state.blocked_ids {
                _ if kind == CallKind::EnterRing => self.finish_call(call.id, Some(libc::EPERM)),
                Some(blocked_ids) => blocked_ids.push(call.id),
                None => self.finish_call(call.id, None),
            }
        }
    }

    /// Fails a call with `error_number`, or lets the kernel execute it.
    fn finish_call(&self, id: u64, error_number: Option<i32>) {
        let flags = error_number.map_or(libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32, |_| 0);
        let error = -error_number.unwrap_or(0);
        let mut response = libc::seccomp_notif_resp { id, val: 0, error, flags };
        let request = libc::SECCOMP_IOCTL_NOTIF_SEND;
        // SAFETY: `response` has the type that `request` reads. It fails if the caller has exited.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), request, &raw mut response) };
    }
}

fn read_string(pid: u32, address: u64) -> Option<String> {
    let mut buffer = [0; 512];
    File::open(format!("/proc/{pid}/mem")).ok()?.read_at(&mut buffer, address).ok()?;
    Some(CStr::from_bytes_until_nul(&buffer).ok()?.to_string_lossy().into_owned())
}

/// Returns the descriptor that is notified of the calling thread's [`CALLS`].
fn install_filter() -> OwnedFd {
    let create_instruction =
        |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = vec![create_instruction(libc::BPF_LD | libc::BPF_ABS, 0, 0)];
    for &(number, ..) in CALLS {
        instructions.push(create_instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, number as u32));
        instructions.push(create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF));
    }
    instructions.push(create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: `program` outlives the call, which returns a new descriptor or a negative number.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
        let descriptor = libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program);
        assert!(descriptor >= 0, "cannot install the filter: {}", io::Error::last_os_error());
        OwnedFd::from_raw_fd(descriptor as i32)
    }
}
