//! Copies whole databases between files and a cluster. `docs/guides/import-export.md` describes its use.
//!
//! A [`PageSource`] is a fixed sequence of pages: a [`PageFile`] or a [`HeldVersion`].
//!
//! | Operation | Source | Function |
//! |---|---|---|
//! | import | [`PageFile`] | [`load_database`] |
//! | restore | [`HeldVersion`] | [`load_database`] |
//! | export | [`HeldVersion`] | [`export_to_file`], [`export_to_stream`] |
//! | verify | [`HeldVersion`], and optionally a [`PageFile`] | [`verify_pages`], [`verify_stored_pages`] |
//!
//! Memory use is constant, plus 32 bytes for each MiB of a file. Dropping a future cancels its
//! operation.

mod cold_verification;
mod error;
mod export;
mod held_version;
mod load;
pub mod opaque_file;
mod page_file;
mod source;
mod sqlite_file;
mod verify;

pub use cold_verification::verify_stored_pages;
pub use error::{Result, TransferError};
pub use export::{export_to_file, export_to_stream};
pub use held_version::HeldVersion;
pub use load::{LoadOutcome, LoadReport, load_database};
pub use page_file::{PageFile, list_page_files};
pub use source::{PageSource, Progress};
pub use sqlite_file::find_pending_log;
pub use verify::verify_pages;
