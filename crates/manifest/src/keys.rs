//! The object keys of a database.

use std::fmt;

use pagestore_types::{DatabaseId, Generation};
use serde::{Deserialize, Serialize};

use crate::LayerId;

pub fn get_manifest_key(database_id: DatabaseId) -> String {
    format!("databases/{database_id}/manifest")
}

/// Returns the prefix of every immutable object of a database.
pub fn get_layer_prefix(database_id: DatabaseId) -> String {
    format!("databases/{database_id}/layers/")
}

/// The name of an immutable object without its extension: `<generation>-<log id>-<sequence>`.
///
/// It does not derive from the content, so a rerun of a job never produces an existing name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectName {
    pub generation: Generation,
    pub id: LayerId,
}

/// The generation of the layers that a restore from a backup uploads, and of the manifest that first
/// lists them. The owners of the still empty database have lower ones, and leave those layers alone.
pub const RESTORED_GENERATION: Generation = Generation(1_000_000);

/// Part of the sequence number. No process allocates 2^39 names.
const PROVISIONAL_FLAG: u64 = 1 << 39;

impl ObjectName {
    #[must_use]
    pub fn into_provisional(mut self) -> Self {
        self.id.sequence |= PROVISIONAL_FLAG;
        self
    }

    /// Returns whether the object was written before its records were known to be a whole, durable
    /// commit. Unless a manifest lists it, it proves nothing about the database.
    pub fn is_provisional(self) -> bool {
        self.id.sequence & PROVISIONAL_FLAG != 0
    }

    /// Parses the last component of a key or path, ignoring its extension.
    pub fn parse(key: &str) -> Option<Self> {
        let (stem, _extension) = key.rsplit('/').next()?.split_once('.')?;
        let mut fields = stem.splitn(3, '-');
        let generation = Generation(fields.next()?.parse().ok()?);
        let log_id = fields.next()?.parse().ok()?;
        let sequence = fields.next()?.parse().ok()?;
        Some(Self { generation, id: LayerId { log_id, sequence } })
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.generation, self.id.log_id, self.id.sequence)
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::LogId;

    use super::*;

    #[test]
    fn names_round_trip() {
        let id = LayerId { log_id: LogId(0xabc), sequence: 7 };
        let name = ObjectName { generation: Generation(3), id };
        let key = format!("{}{name}.delta", get_layer_prefix(DatabaseId(1)));
        assert_eq!(ObjectName::parse(&key), Some(name));
        assert_eq!(ObjectName::parse(&get_manifest_key(DatabaseId(1))), None);
    }
}
