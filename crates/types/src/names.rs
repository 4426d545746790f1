//! Names that operators choose. They are safe in URLs, object keys, paths and metric labels.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::ApiError;

const MAX_NAME_BYTES: usize = 128;

fn validate_name(label: &str, name: &str) -> Result<(), ApiError> {
    if name.len() > MAX_NAME_BYTES {
        return Err(ApiError::invalid_argument(format!(
            "{label} has {} bytes; the limit is {MAX_NAME_BYTES}",
            name.len()
        )));
    }
    let has_valid_start = name.starts_with(|c: char| c.is_ascii_alphanumeric());
    if has_valid_start && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"._-".contains(&c)) {
        return Ok(());
    }
    Err(ApiError::invalid_argument(format!(
        "{label} {name:?} must start with an ASCII letter or digit, and contain only ASCII \
         letters, digits, '.', '_' and '-'"
    )))
}

macro_rules! define_name {
    ($(#[$documentation:meta])* $name:ident, $label:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = ApiError;

            fn from_str(name: &str) -> Result<Self, ApiError> {
                validate_name($label, name).map(|()| Self(name.into()))
            }
        }

        impl TryFrom<String> for $name {
            type Error = ApiError;

            fn try_from(name: String) -> Result<Self, ApiError> {
                name.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }
    };
}

define_name! {
    /// The name of a database. It can be reused after the database is deleted.
    DatabaseName, "database name"
}

define_name! {
    /// The name of a page server or a log server. It stays the same across restarts.
    ServerId, "server id"
}

define_name! {
    /// The name of a failure domain, such as an availability zone or a rack.
    Zone, "zone"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_path_safe_names() {
        assert!("orders-2.db".parse::<DatabaseName>().is_ok());
        for name in ["", "..", "-a", "a/b", "a b", "é", &"a".repeat(129)] {
            assert!(name.parse::<DatabaseName>().is_err(), "{name:?}");
        }
    }
}
