//! What a manifest records about one layer file.

use std::ops::Range;

use pagestore_types::{DatabaseId, LogId, Lsn, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{ObjectName, get_layer_prefix};

/// Identifies a layer in the whole cluster: the log of the process that made it, and a counter of
/// that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayerId {
    pub log_id: LogId,
    pub sequence: u64,
}

/// A checksummed byte range of a layer file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LayerKind {
    /// Records of any number of partitions, written by a flush.
    UnpartitionedDelta,
    /// Records of the partition that starts at page `partition_start`.
    Delta { partition_start: u64 },
    /// Every page of its range as of one LSN. A page that it omits is zeros.
    Image,
}

/// The rectangle of pages and LSNs that a layer file covers, and where its metadata is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerDescriptor {
    pub name: ObjectName,
    pub kind: LayerKind,
    pub first_page: u64,
    /// Inclusive.
    pub last_page: u64,
    /// The highest page that has data. Only for an image can it be below `last_page`.
    pub last_stored_page: u64,
    /// The number of distinct pages that have data.
    pub stored_page_count: u64,
    /// Exclusive. For an image it equals `end_lsn`.
    pub start_lsn: Lsn,
    /// Inclusive. Whatever a truncated file holds above it is not part of the layer.
    pub end_lsn: Lsn,
    pub byte_count: u64,
    /// The root of the file's checksum tree, so a file with other content is always detected.
    pub summary: Extent,
    /// Present in the one delta of each LSN range that holds the commit table.
    pub commits: Option<CommitRange>,
    /// Present if another database has written the file.
    pub origin: Option<LayerOrigin>,
}

/// Where an *inherited* layer comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerOrigin {
    /// The database that the key and the summary of the file name.
    pub database_id: DatabaseId,
    /// The file continues above `end_lsn`, with commits that only its origin has.
    pub is_truncated: bool,
}

impl LayerDescriptor {
    pub fn is_image(&self) -> bool {
        self.kind == LayerKind::Image
    }

    #[inline]
    pub fn is_truncated(&self) -> bool {
        self.origin.is_some_and(|origin| origin.is_truncated)
    }

    /// Returns the database that wrote the file, given the database whose manifest lists it.
    #[inline]
    pub fn get_database_id(&self, listing_id: DatabaseId) -> DatabaseId {
        self.origin.map_or(listing_id, |origin| origin.database_id)
    }

    /// Returns the key of the file, given the database whose manifest lists it.
    pub fn get_key(&self, listing_id: DatabaseId) -> String {
        get_layer_prefix(self.get_database_id(listing_id)) + &self.get_file_name()
    }

    pub fn get_extension(&self) -> &'static str {
        if self.is_image() { "image" } else { "delta" }
    }

    pub fn get_file_name(&self) -> String {
        format!("{}.{}", self.name, self.get_extension())
    }
}

impl AsRef<Self> for LayerDescriptor {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Bounds on a commit table, which let most reads and time lookups skip the table itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRange {
    /// The time of the commit at `start_lsn`.
    pub start_time: Timestamp,
    pub end_time: Timestamp,
    /// An upper bound on the delay from a commit's time until it became the durable LSN.
    pub max_durability_delay_us: u64,
    /// The lowest page count at any LSN of the layer, `start_lsn` included.
    pub min_page_count: u64,
    /// The lowest page count to which a commit of the layer shrank the database.
    pub min_shrunk_page_count: Option<u64>,
}
