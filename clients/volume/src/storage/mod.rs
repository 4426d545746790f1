//! Connects a file system to its database.

mod backend;
mod creation;
mod overlay;
mod read_ahead;
mod volume;

pub use backend::{Backend, VolumeOptions};
pub use creation::create_volume;
pub use volume::{RequestResult, Volume, convert_to_nanoseconds};
