//! The stored form of manifests and layer lists.

mod legacy;
#[cfg(test)]
mod tests;

use pagestore_types::implement_tagged_format;

use crate::{LayerList, Manifest};

implement_tagged_format!(Manifest, b"PSMF", version: 6, level: format_level);
implement_tagged_format!(LayerList, b"PSLL", version: 3, level: format_level);
