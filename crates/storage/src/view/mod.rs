//! The readable state of one database.

pub(crate) mod epoch_history;
pub(crate) mod lsn_waiters;
pub(crate) mod page_listing;
pub(crate) mod read;
