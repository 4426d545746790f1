//! Writes a node's log to standard error without ever blocking the thread that logs.
//!
//! Invariants:
//! - Only one dedicated thread writes to the descriptor, and it holds no lock while it does.
//! - At most [`MAX_QUEUED_BYTES`] wait for it. Further lines are dropped whole, and counted in a line
//!   of their own once the output works again.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fs::File,
    io::{self, Write},
    mem,
    os::fd::AsFd,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// How long an exit waits for the output. With a server's shutdown it sums to less than 30 s.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a panic, which may abort the process, waits for its message to be written.
const PANIC_FLUSH_TIMEOUT: Duration = Duration::from_millis(20);

static PROCESS_QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

/// Log lines on their way to the output. Each call of `write` must pass whole lines.
#[derive(Default)]
pub struct LogQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    lines: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

impl LogQueue {
    /// Starts the queue of this process, and sends panic messages through it.
    pub fn install() -> io::Result<Arc<Self>> {
        // A duplicate, because a blocked write through `io::stderr` would hold that object's lock.
        let queue = Self::start(File::from(io::stderr().as_fd().try_clone_to_owned()?))?;
        let queue = PROCESS_QUEUE.get_or_init(|| queue);
        std::panic::set_hook(Box::new(|panic| {
            let (thread, backtrace) = (thread::current(), Backtrace::capture());
            let mut message = format!("thread '{}' {panic}\n", thread.name().unwrap_or("unnamed"));
            if backtrace.status() == BacktraceStatus::Captured {
                message += &backtrace.to_string();
            }
            queue.push_lines(message.as_bytes());
            queue.wait_until_written(PANIC_FLUSH_TIMEOUT);
        }));
        Ok(queue.clone())
    }

    /// Writes a line to standard error: through the queue if one is installed, and directly otherwise.
    pub fn write_line(line: &str) {
        match PROCESS_QUEUE.get() {
            Some(queue) => queue.push_lines(format!("{line}\n").as_bytes()),
            None => drop(writeln!(io::stderr(), "{line}")),
        }
    }

    /// Waits a bounded time for the queued lines. Call it before the process exits or is replaced.
    pub fn flush_before_exit() {
        PROCESS_QUEUE.get().inspect(|queue| queue.wait_until_written(FLUSH_TIMEOUT));
    }

    fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let writer = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.write_lines(output))?;
        Ok(queue)
    }

    fn push_lines(&self, lines: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() + lines.len() > MAX_QUEUED_BYTES {
            state.dropped_line_count += 1;
        } else {
            state.lines.extend_from_slice(lines);
            self.changed.notify_all();
        }
    }

    fn wait_until_written(&self, timeout: Duration) {
        let is_pending = |state: &mut QueueState| state.is_writing || !state.lines.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_pending, timeout);
    }

    fn write_lines(&self, mut output: impl Write) {
        let mut state = self.state.lock();
        loop {
            self.changed.wait_while(&mut state, |state| state.lines.is_empty());
            let QueueState { lines, dropped_line_count, .. } =
                mem::replace(&mut *state, QueueState { is_writing: true, ..Default::default() });
            MutexGuard::unlocked(&mut state, || {
                // A failure cannot be reported anywhere.
                let _ = output.write_all(&lines);
                if dropped_line_count > 0 {
                    tracing::warn!(dropped_line_count, "standard error was too slow for the log");
                }
            });
            state.is_writing = false;
            self.changed.notify_all();
        }
    }
}

impl Write for &LogQueue {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.push_lines(lines);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn unread_output_drops_whole_lines_and_keeps_the_order_of_the_others() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let format_line = |index: usize| format!("{index:01023}");
        for index in 0..3 * MAX_QUEUED_BYTES / 1024 {
            queue.push_lines((format_line(index) + "\n").as_bytes());
        }
        queue.wait_until_written(PANIC_FLUSH_TIMEOUT);
        assert!(queue.state.lock().lines.len() <= MAX_QUEUED_BYTES);
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let line_count = MAX_QUEUED_BYTES / 1024;
        assert!(lines.take(line_count).eq((0..line_count).map(format_line)));
    }
}
