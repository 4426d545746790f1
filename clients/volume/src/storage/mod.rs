//! Connects a file system to its database.

mod backend;
mod creation;
mod lease;
mod overlay;
mod read_ahead;
mod volume;

pub use backend::{Backend, VolumeOptions};
pub use creation::create_volume;
pub use lease::{InstanceLock, get_boot_time, remove_instance_lock};
pub use volume::{RequestResult, Volume, convert_to_nanoseconds};
