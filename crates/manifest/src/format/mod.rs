//! The stored form of manifests and layer lists.

mod legacy;
mod stored_fields;
#[cfg(test)]
mod tests;

use pagestore_types::implement_tagged_format;
pub(crate) use stored_fields::StoredFields;

use crate::{LayerList, Manifest};

implement_tagged_format!(Manifest, b"PSMF", version: 6, level: format_level);
implement_tagged_format!(LayerList, b"PSLL", version: 3, level: format_level);
