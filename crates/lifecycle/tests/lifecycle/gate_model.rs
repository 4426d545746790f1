//! Explores the interleavings with up to three preemptions of the gate's real source, compiled
//! against loom's mutex.

#[expect(dead_code, reason = "the model uses part of the gate")]
#[path = "../../src/gate.rs"]
mod gate;

mod sync {
    pub use std::sync::Arc;

    /// loom's mutex with the interface of `parking_lot`.
    #[derive(Default)]
    pub struct Mutex<T>(loom::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub fn lock(&self) -> loom::sync::MutexGuard<'_, T> {
            self.0.lock().unwrap()
        }
    }
}

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use gate::Gate;
use loom::{future::block_on, thread};

/// Races two operations against a shutdown. Returns whether any interleaving lets an operation run
/// after the shutdown has returned. A lost wake-up fails the model as a deadlock.
fn find_late_operation<Guard: 'static>(
    enter: fn(&Gate) -> Option<Guard>,
    shut_down: fn(&Gate),
) -> bool {
    let was_found = Arc::new(AtomicBool::new(false));
    let result = Arc::clone(&was_found);
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(3);
    model.check(move || {
        let gate = Gate::new();
        let is_shut_down = Arc::new(loom::sync::Mutex::new(false));
        let operations = [(); 2].map(|()| {
            let (gate, is_shut_down, was_found) =
                (gate.clone(), Arc::clone(&is_shut_down), Arc::clone(&was_found));
            thread::spawn(move || {
                if let Some(_guard) = enter(&gate) {
                    was_found.fetch_or(*is_shut_down.lock().unwrap(), Ordering::Relaxed);
                }
            })
        });
        shut_down(&gate);
        *is_shut_down.lock().unwrap() = true;
        operations.into_iter().for_each(|operation| operation.join().unwrap());
        assert_eq!(gate.list_holders(), []);
    });
    result.load(Ordering::Relaxed)
}

fn close_then_wait(gate: &Gate) {
    gate.close();
    block_on(gate.wait_until_empty());
}

#[test]
fn no_operation_runs_after_shutdown() {
    assert!(!find_late_operation(|gate| gate.enter("read").ok(), close_then_wait));
}

#[test]
fn model_catches_waiting_before_closing() {
    let wait_then_close = |gate: &Gate| {
        block_on(gate.wait_until_empty());
        gate.close();
    };
    assert!(find_late_operation(|gate| gate.enter("read").ok(), wait_then_close));
}

#[test]
fn model_catches_a_guard_released_before_its_operation() {
    assert!(find_late_operation(|gate| gate.enter("read").ok().map(drop), close_then_wait));
}
