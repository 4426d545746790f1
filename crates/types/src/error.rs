//! The errors that clients see, identical in the binary protocol and the HTTP API.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Lsn, PageSize, ServerId};

/// A page server and the `host:port` at which clients reach it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerAddress {
    pub id: ServerId,
    pub address: String,
}

/// A failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// With `unavailable`: the server to try next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<Box<ServerAddress>>,
    /// With the `owner` of a refused lookup by id: the page size, which never changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page_size: Option<PageSize>,
    /// With `writer_fenced`: the last LSN that became durable before the refused epoch ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub final_lsn: Option<Lsn>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            retry_after_ms: None,
            owner: None,
            page_size: None,
            final_lsn: None,
        }
    }

    pub fn is_retryable(&self) -> bool {
        self.code.is_retryable()
    }

    #[must_use]
    pub fn with_owner(mut self, owner: Option<ServerAddress>) -> Self {
        self.owner = owner.map(Box::new);
        self
    }

    #[must_use]
    pub fn with_retry_after_ms(mut self, retry_after_ms: u32) -> Self {
        self.retry_after_ms = Some(retry_after_ms);
        self
    }
}

macro_rules! define_error_codes {
    ($($(#[$documentation:meta])* $variant:ident, $name:ident, $status:literal;)*) => {
        /// Classifies an [`ApiError`] by what the caller should do next.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $($(#[$documentation])* $variant,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub const fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => stringify!($name),)*
                }
            }

            pub const fn get_http_status(self) -> u16 {
                match self {
                    $(Self::$variant => $status,)*
                }
            }
        }

        impl ApiError {
            $(
                $(#[$documentation])*
                pub fn $name(message: impl Into<String>) -> Self {
                    Self::new(ErrorCode::$variant, message)
                }
            )*
        }
    };
}

define_error_codes! {
    /// The database is stopping, moving, attaching or elsewhere, or storage is unreachable.
    Unavailable, unavailable, 503;
    /// The requested LSN did not become durable within the timeout.
    LsnNotDurable, lsn_not_durable, 503;
    /// Backpressure or a rate limit.
    Throttled, throttled, 429;
    /// No database has this name or id.
    DatabaseNotFound, database_not_found, 404;
    /// The page number is not below the page count at the requested LSN.
    PageOutOfRange, page_out_of_range, 404;
    /// The requested LSN is below `oldest_lsn`.
    LsnExpired, lsn_expired, 410;
    /// A later writer epoch has been opened.
    WriterFenced, writer_fenced, 409;
    /// `previous_lsn` is not the end of the log.
    LsnConflict, lsn_conflict, 409;
    /// The name is bound to a database with other settings.
    AlreadyExists, already_exists, 409;
    /// A field has an invalid value.
    InvalidArgument, invalid_argument, 400;
    /// The request exceeds a size limit.
    TooLarge, too_large, 413;
    /// The token is missing, invalid or expired.
    Unauthenticated, unauthenticated, 401;
    /// The token does not allow this request.
    PermissionDenied, permission_denied, 403;
    /// An object in storage fails its checksum.
    DataCorrupt, data_corrupt, 500;
}

impl ErrorCode {
    pub const fn is_retryable(self) -> bool {
        matches!(self, Self::Unavailable | Self::LsnNotDurable | Self::Throttled)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serialized_code_equals_displayed_code() {
        for code in ErrorCode::ALL {
            assert_eq!(serde_json::to_value(code).unwrap(), code.as_str());
        }
    }
}
