//! Ordered quantities of the data model.

use std::{
    fmt,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::ApiError;

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);

            /// Returns the successor of this value.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter! {
    /// A position in the log of one database. LSN 0 is the empty database.
    Lsn
}

define_counter! {
    /// Counts the attachments of one database. Generation 0 has never been attached.
    Generation
}

impl Generation {
    /// Returns the generation of the manifest with which this one's release refuses logged commits.
    #[must_use]
    pub fn skip_refused_commits(self) -> Self {
        self.next().next()
    }
}

define_counter! {
    /// Identifies a writer. The epochs of a database increase, with gaps, and are below 2^53.
    /// Epoch 0 means that no writer has been opened.
    WriterEpoch
}

define_counter! {
    /// Wall-clock time in microseconds since the Unix epoch. Safety never depends on it.
    Timestamp
}

impl Lsn {
    /// The highest LSN that a commit may have.
    pub const MAX: Self = Self(i64::MAX as u64);
}

impl Timestamp {
    #[must_use]
    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(convert_to_microseconds(duration)))
    }

    #[must_use]
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(convert_to_microseconds(duration)))
    }
}

fn convert_to_microseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(UNIX_EPOCH).map_or(0, convert_to_microseconds))
    }
}

impl From<Timestamp> for SystemTime {
    fn from(timestamp: Timestamp) -> Self {
        UNIX_EPOCH + Duration::from_micros(timestamp.0)
    }
}

/// The page size of a database in bytes: a power of two from 512 to 65,536.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct PageSize(u32);

impl PageSize {
    pub const MIN: Self = Self(512);
    pub const MAX: Self = Self(65_536);
    pub const DEFAULT: Self = Self(8192);

    pub const fn as_usize(self) -> usize {
        self.0 as usize
    }
}

impl Default for PageSize {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl TryFrom<u64> for PageSize {
    type Error = ApiError;

    fn try_from(byte_count: u64) -> Result<Self, ApiError> {
        if byte_count.is_power_of_two()
            && (Self::MIN.into()..=Self::MAX.into()).contains(&byte_count)
        {
            return Ok(Self(byte_count as u32));
        }
        Err(ApiError::invalid_argument(format!(
            "page_size {byte_count} must be a power of two from {} to {}",
            Self::MIN,
            Self::MAX
        )))
    }
}

impl From<PageSize> for u64 {
    fn from(page_size: PageSize) -> Self {
        page_size.0.into()
    }
}

impl fmt::Display for PageSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
