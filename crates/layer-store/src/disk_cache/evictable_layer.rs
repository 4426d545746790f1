//! What the policies of the disk cache need of a layer. No read goes through this interface.

use std::{path::Path, sync::Arc};

/// The path of a local file that no read uses. Dropping it unlinks that path.
pub(crate) type UnusedFile = Box<dyn AsRef<Path> + Send + Sync>;

pub(crate) trait EvictableLayer: Send + Sync {
    fn get_byte_count(&self) -> u64;

    /// Returns the clock of the disk cache at the creation of the handle.
    fn get_creation_s(&self) -> u32;

    fn get_last_access_s(&self) -> u32;

    /// Returns whether the layer is history that nobody is reading.
    fn is_obsolete(&self, clock_s: u32) -> bool;

    fn has_local_file(&self) -> bool;

    /// Evicts the local file, and returns it unless a read is using it.
    fn take_unused_file(&self) -> Option<UnusedFile>;

    fn drop_block_file(&self);

    /// Evicts the layer in a task of its own attachment, so that a stuck one delays no other.
    fn start_eviction(self: Arc<Self>);

    /// Moves a new layer from its buffer to the caches.
    fn end_write_delay(self: Arc<Self>);
}
