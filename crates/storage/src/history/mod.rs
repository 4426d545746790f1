//! The past versions of a database: queries, retention, holds and branches.

pub(crate) mod branch;
mod commit_sizes;
pub(crate) mod page_listing;
pub(crate) mod pending_holds;
pub(crate) mod retention;
pub(crate) mod versions;
