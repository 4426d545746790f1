//! The C interface, with every `unsafe` call into SQLite.

mod call_stack;
mod connection;
mod default_vfs;
mod extension;
pub mod ffi;
mod functions;
mod host;
mod io_methods;
mod local_files;
mod shell;
mod vfs;

pub use connection::{Connection, JournalHandle, NewDatabase, OtherDatabase};
pub use host::get_last_error;
pub use local_files::LocalFileObserver;
