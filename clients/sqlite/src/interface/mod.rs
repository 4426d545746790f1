//! The C interface, with every `unsafe` call into SQLite.

mod connection;
mod extension;
pub mod ffi;
mod functions;
mod host;
mod io_methods;
mod vfs;
mod workarounds;

pub use connection::Connection;
pub use host::get_last_error;
pub use workarounds::{
    LocalFileObserver, Nesting, NewDatabase, OtherDatabase, RollbackObserver, ScheduledRollback,
    can_cause_rollback, cancel_exception, raise_after_call,
};
