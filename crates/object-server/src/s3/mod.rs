//! The S3 protocol: path-style requests for single-part objects.

mod error;
mod executor;
mod operation;
mod signature;
mod xml;

pub(crate) use error::S3Error;
pub(crate) use executor::Executor;
pub(crate) use operation::Operation;
pub use operation::OperationKind;
pub use signature::Credentials;
