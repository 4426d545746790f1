//! The errors of the catalog.

use pagestore_bucket::BucketError;
use pagestore_store_identity::VerificationError;
use pagestore_types::envelope::FormatError;

#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Marker(#[from] VerificationError),
    #[error(
        "catalog object {key} is damaged: {reason}; stop all controllers and servers, and run \
         `pagestore cluster recover`"
    )]
    Damaged { key: String, reason: String },
    #[error("catalog object {key} was written by a newer release: {source}")]
    Unsupported { key: String, source: FormatError },
    #[error("another controller has written the catalog")]
    Superseded,
}

impl CatalogError {
    pub(crate) fn damaged(key: impl Into<String>, reason: impl ToString) -> Self {
        Self::Damaged { key: key.into(), reason: reason.to_string() }
    }

    pub(crate) fn missing(key: impl Into<String>) -> Self {
        Self::damaged(key, "it does not exist")
    }

    pub(crate) fn from_format_error(key: &str, source: FormatError) -> Self {
        match source.is_unsupported() {
            true => Self::Unsupported { key: key.into(), source },
            false => Self::damaged(key, source),
        }
    }
}
