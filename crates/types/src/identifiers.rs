//! Random identifiers, written as fixed-width lowercase hexadecimal in text formats.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::ApiError;

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty), $label:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl $name {
            const DIGIT_COUNT: usize = size_of::<$integer>() * 2;
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:01$x}", self.0, Self::DIGIT_COUNT)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ApiError;

            fn from_str(text: &str) -> Result<Self, ApiError> {
                match <$integer>::from_str_radix(text, 16) {
                    Ok(value) if text.len() == Self::DIGIT_COUNT && !text.starts_with('+') => {
                        Ok(Self(value))
                    }
                    _ => Err(ApiError::invalid_argument(format!(
                        "{} {text:.80?} must be {} hexadecimal digits",
                        $label,
                        Self::DIGIT_COUNT
                    ))),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.to_le_bytes().serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    let text = String::deserialize(deserializer)?;
                    text.parse().map_err(|error: ApiError| de::Error::custom(error.message))
                } else {
                    Deserialize::deserialize(deserializer).map(<$integer>::from_le_bytes).map(Self)
                }
            }
        }
    };
}

define_identifier! {
    /// Identifies one database. Unlike its name, it is never reused.
    DatabaseId(u128), "database id"
}

define_identifier! {
    /// Identifies the commit log of one server process. It is never reused, because a log header
    /// is written with create-if-absent and never deleted.
    LogId(u64), "log id"
}

define_identifier! {
    /// Identifies one node process, and the marker by which it proves which store it uses.
    ProcessId(u64), "process id"
}

/// A page server process has one commit log, and the same id.
impl From<LogId> for ProcessId {
    fn from(log_id: LogId) -> Self {
        Self(log_id.0)
    }
}

define_identifier! {
    /// Identifies the cluster that owns a bucket.
    ClusterId(u128), "cluster id"
}

define_identifier! {
    /// Makes `open_writer` idempotent: repeating the call with the same token opens no new epoch.
    WriterToken(u128), "writer token"
}

impl WriterToken {
    /// A server remembers the last epoch of each `writer_id` for longer than the earlier ones.
    pub fn new(writer_id: u64, nonce: u64) -> Self {
        Self(u128::from(writer_id) << 64 | u128::from(nonce))
    }

    pub fn get_writer_id(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

define_identifier! {
    /// Identifies one attempt to send a commit as a stream. The client chooses it at random.
    StreamId(u128), "stream id"
}

define_identifier! {
    /// Identifies the data directory of a log server. An emptied directory gets a new one.
    DiskId(u64), "disk id"
}

define_identifier! {
    /// Identifies one log server process. It is random, since a counter on the disk could be rolled back.
    Incarnation(u64), "incarnation"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_is_fixed_width() {
        assert_eq!(LogId(0xab).to_string(), "00000000000000ab");
        assert_eq!("00000000000000ab".parse(), Ok(LogId(0xab)));
        assert!("ab".parse::<LogId>().is_err());
        assert!("+0000000000000ab".parse::<LogId>().is_err());
        assert_eq!(serde_json::to_string(&LogId(1)).unwrap(), "\"0000000000000001\"");
    }
}
