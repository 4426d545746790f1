//! Primitives that let a database shut down completely.
//!
//! A [`TaskScope`] tells tasks to stop, a [`Gate`] proves that they have stopped, and a
//! [`RevocableHandle`] keeps a task that did not stop away from files and objects.

mod gate;
mod revocable_handle;
mod spawner;
mod task_scope;

/// The synchronization types of [`gate`], which the loom model replaces with its own.
mod sync {
    pub(crate) use std::sync::Arc;

    pub(crate) use parking_lot::Mutex;
}

pub use gate::{Gate, GateClosed, GateGuard};
pub use revocable_handle::RevocableHandle;
pub use spawner::{Spawner, TaskError, TaskHandle};
pub use task_scope::TaskScope;
