//! Runs one seed on a runtime of its own.

use std::{
    cell::RefCell,
    panic::{self, AssertUnwindSafe},
    sync::Once,
};

use tokio::{runtime::Builder, task::LocalSet};

use crate::{Profile, Report, context::Context, phases::run_phases};

thread_local! {
    /// `Some` while this thread simulates. tokio catches the panics of tasks, so a hook lists them.
    static PANIC_MESSAGES: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

/// Runs the simulation of `seed` on a new thread, so that no thread-local cache links it to an earlier one.
pub fn run_seed(profile: Profile, seed: u64) -> Report {
    let builder = std::thread::Builder::new().stack_size(16 << 20);
    let thread = builder.spawn(move || run_seed_on_this_thread(profile, seed));
    thread.expect("a thread can be started").join().expect("panics are caught")
}

fn run_seed_on_this_thread(profile: Profile, seed: u64) -> Report {
    install_panic_hook();
    PANIC_MESSAGES.set(Some(Vec::new()));
    let mut report =
        panic::catch_unwind(AssertUnwindSafe(|| simulate(profile, seed))).unwrap_or_default();
    if let Some(message) = PANIC_MESSAGES.take().into_iter().flatten().next() {
        report.violation = Some(message);
    }
    report
}

fn simulate(profile: Profile, seed: u64) -> Report {
    let mut builder = Builder::new_current_thread();
    // `watch` channels wake their receivers in an order drawn from tokio's own generator.
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().expect("it needs no resources");
    // Tasks are dropped inside the runtime, where their destructors may spawn.
    let _runtime_context = runtime.enter();
    LocalSet::new().block_on(&runtime, async {
        let context = Context::new(profile, seed);
        tokio::select! {
            biased;
            () = context.recorder.wait_for_violation() => {}
            result = run_phases(&context) => context.recorder.check_result("final check", result),
        }
        context.recorder.take_report()
    })
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANIC_MESSAGES.with_borrow_mut(|messages| match messages {
                Some(messages) => {
                    let backtrace = std::backtrace::Backtrace::capture;
                    tracing::error!(target: "simulation", "{panic}\n{}", backtrace());
                    messages.push(panic.to_string());
                }
                None => previous_hook(panic),
            });
        }));
    });
}
