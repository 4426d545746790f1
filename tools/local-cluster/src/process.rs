//! One child process.
//!
//! Invariants:
//! - A child never outlives its [`Process`] or the launcher, even a launcher killed by SIGKILL.
//!   The parent-death signal follows the *thread* that forked, so each child has its own thread.
//! - That thread reaps the child as soon as it exits, so scripts never see a zombie.
//! - A signal never reaches a reused pid: signalling and reaping exclude each other.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Command, ExitStatus},
    sync::mpsc,
    thread::{self, JoinHandle},
};

use rustix::{
    io::{Errno, retry_on_intr},
    process::{self as system, Pid, Signal, WaitId, WaitIdOptions},
};
use tokio::sync::watch;

use crate::PreExecHook;

/// Makes the kernel kill the calling process when its parent ends, also after `exec`. Fails with
/// `ESRCH` if the parent is not `launcher_pid`, which means that the launcher has already ended.
/// It is async-signal-safe.
pub fn bind_to_launcher(launcher_pid: u32) -> io::Result<()> {
    system::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != launcher_pid {
        return Err(Errno::SRCH.into());
    }
    Ok(())
}

pub(crate) struct Process {
    pid: Pid,
    exit_status: watch::Receiver<Option<ExitStatus>>,
    reaper_thread: Option<JoinHandle<()>>,
}

impl Process {
    pub(crate) fn spawn(mut command: Command, hook: Option<PreExecHook>) -> io::Result<Self> {
        let launcher_pid = std::process::id();
        let prepare_child = move || {
            bind_to_launcher(launcher_pid)?;
            hook.as_ref().map_or(Ok(()), |hook| hook.0())
        };
        // SAFETY: `prepare_child` makes two system calls and runs a hook whose constructor
        // requires async-signal safety.
        unsafe { command.pre_exec(prepare_child) };
        Self::spawn_self_binding(command)
    }

    /// Spawns a child that calls [`bind_to_launcher`] itself. If `command` has no `pre_exec`
    /// closure, this uses `posix_spawn`, whose cost is independent of the launcher's memory.
    pub(crate) fn spawn_self_binding(mut command: Command) -> io::Result<Self> {
        // In its own process group, a child does not receive the terminal's SIGINT, so the
        // launcher decides the shutdown order.
        command.process_group(0);
        let (pid_sender, pid_receiver) = mpsc::sync_channel(1);
        let (status_sender, exit_status) = watch::channel(None);
        let reaper_thread = thread::Builder::new().name("reaper".into()).spawn(move || {
            let mut child = match command.spawn() {
                Ok(child) => child,
                Err(error) => return drop(pid_sender.send(Err(error))),
            };
            let pid = Pid::from_child(&child);
            drop(pid_sender.send(Ok(pid)));
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = retry_on_intr(|| system::waitid(WaitId::Pid(pid), options));
            status_sender.send_modify(|status| *status = Some(child.wait().unwrap_or_default()));
        })?;
        let pid = pid_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { pid, exit_status, reaper_thread: Some(reaper_thread) })
    }

    pub(crate) fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    pub(crate) fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit_status.borrow()
    }

    /// Does nothing if the process has exited. For SIGSTOP it waits until every thread has stopped:
    /// until one of them is scheduled to handle the signal, the others keep serving requests.
    pub(crate) fn send_signal(&self, signal: Signal) -> io::Result<()> {
        // The borrow holds the lock under which the child is reaped.
        let exit_status = self.exit_status.borrow();
        if exit_status.is_some() {
            return Ok(());
        }
        system::kill_process(self.pid, signal)?;
        if signal == Signal::STOP {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| system::waitid(WaitId::Pid(self.pid), options))?;
        }
        Ok(())
    }

    pub(crate) fn wait_for_exit(&self) -> impl Future<Output = ExitStatus> + use<> {
        let mut receiver = self.exit_status.clone();
        async move {
            let status = receiver.wait_for(Option::is_some).await.ok().and_then(|status| *status);
            status.expect("the reaper thread publishes the exit status before it ends")
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.send_signal(Signal::KILL), self.reaper_thread.take())
        {
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn sigstop_returns_after_the_child_has_stopped() {
        let mut command = Command::new("sleep");
        command.arg("600");
        let process = Process::spawn(command, None).unwrap();
        for _ in 0..100 {
            process.send_signal(Signal::STOP).unwrap();
            let status = std::fs::read_to_string(format!("/proc/{}/status", process.get_pid()));
            assert!(status.unwrap().contains("State:\tT"));
            process.send_signal(Signal::CONT).unwrap();
        }
    }

    #[tokio::test]
    async fn child_survives_the_spawning_thread_and_dies_with_its_handle() {
        let mut command = Command::new("sleep");
        command.arg("600");
        let process = thread::spawn(|| Process::spawn(command, None)).join().unwrap().unwrap();
        assert_eq!(process.get_exit_status(), None);
        let exit = process.wait_for_exit();
        drop(process);
        assert_eq!(exit.await.signal(), Some(Signal::KILL.as_raw()));
    }

    #[test]
    fn failed_hook_fails_the_spawn() {
        // SAFETY: the hook only constructs an error from an integer.
        let hook = unsafe { PreExecHook::new(|| Err(Errno::PERM.into())) };
        let error = Process::spawn(Command::new("true"), Some(hook)).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    }
}
