//! The manifest of an owned database, and the settings that it stores.

pub(crate) mod limits;
pub(crate) mod manifest_update;
pub(crate) mod revocation;
pub(crate) mod usage;
