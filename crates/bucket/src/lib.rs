//! The object storage client.
//!
//! [`Bucket`] turns single requests to a store into logical operations with timeouts, retries and
//! unambiguous conditional writes. The store is an S3 endpoint in production and a [`MemoryStore`]
//! in tests.

mod altered_upload;
mod backend;
mod bucket;
mod config;
mod error;
mod limiter;
mod listing;
mod memory;
mod object;
mod probe;
mod request_context;
mod retry;
mod routing;
mod s3;
mod sending;
mod single_request;
mod statistics;
mod store_state;
mod upload_timeout;

pub use backend::{LOG_PREFIX, RequestError, RequestKind};
pub use bucket::{Bucket, StoreVerifier};
pub use config::{BucketConfig, BucketPairing, ConfigError, CredentialSource};
pub use error::{BucketError, Result};
pub use limiter::{LimitStatistics, RequestPriority};
pub use memory::{
    Interception, InterceptionHandle, LoggedRequest, MemoryCapacity, MemoryFaults, MemoryStore,
    RequestFilter,
};
pub use object::{ListedObject, ObjectVersion, Payload, StoredObject, WriteOutcome};
pub use probe::{ProbeError, StoreDefect, probe_store};
pub use request_context::{CLUSTER_ID_HEADER, WRITE_SEQUENCE_HEADER};
pub use retry::{RetryPolicy, RetrySeries};
pub use routing::StorePosition;
pub use statistics::{BucketStatistics, RequestStatistics};
pub use store_state::StoreState;
