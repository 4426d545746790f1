//! The manifest of an owned database, and the settings that it stores.

pub(crate) mod limits;
pub(crate) mod manifest_update;
pub(crate) mod ownership;
pub(crate) mod settings;
pub(crate) mod tokens;
pub(crate) mod usage;
