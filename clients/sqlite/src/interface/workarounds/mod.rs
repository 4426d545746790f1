//! What the VFS interface does not offer. This code relies on SQLite's source, not on its documentation,
//! so check it against each new version. Prefer a refusal to a further workaround.

mod call_stack;
pub mod default_vfs;
mod exit_code;
mod journal_handle;
mod local_files;
pub mod modules;
mod multiple_ciphers;
mod nesting;
mod other_databases;
mod python;
mod read_only_memory;
pub mod shell;
mod statements;
pub mod super_journal;

pub use exit_code::PendingFailure;
pub use journal_handle::JournalHandle;
pub use local_files::LocalFileObserver;
pub use nesting::{Nesting, can_cause_rollback};
pub use other_databases::{NewDatabase, OtherDatabase};
pub use python::{cancel_exception, fail_exit_of_interpreter, raise_after_call};
