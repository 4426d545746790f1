//! Connects a file system to its database.

mod backend;
mod creation;
mod identity;
mod lease;
mod overlay;
mod read_ahead;
mod temporary_directory;
mod volume;

pub use backend::{Backend, VolumeOptions};
pub use creation::create_volume;
pub use identity::VolumeIdentity;
pub use lease::{CACHE_TIMEOUT, InstanceLock, get_boot_time};
pub use temporary_directory::TemporaryDirectory;
pub use volume::{RequestResult, SyncCallback, Volume, convert_to_nanoseconds};
