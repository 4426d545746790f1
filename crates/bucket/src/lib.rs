//! The object storage client.
//!
//! [`Bucket`] turns single requests to a store into logical operations with timeouts, retries and
//! unambiguous conditional writes. The store is an S3 endpoint in production and a [`MemoryStore`]
//! in tests.

mod backend;
mod bucket;
mod cluster;
mod config;
mod error;
mod memory;
mod object;
mod retry;
mod routing;
mod s3;
mod statistics;

pub use backend::RequestKind;
pub use bucket::Bucket;
pub use cluster::{
    CLUSTER_KEY, ClusterMarker, StorePosition, VerificationError, create_cluster_at_level,
    verify_cluster, wait_for_cluster,
};
pub use config::{BucketConfig, ConfigError};
pub use error::{BucketError, Result};
pub use memory::{
    Interception, InterceptionHandle, LoggedRequest, MemoryFaults, MemoryStore, RequestFilter,
};
pub use object::{ListedObject, ObjectVersion, Payload, StoredObject, WriteOutcome};
pub use retry::RetryPolicy;
pub use routing::LOG_PREFIX;
pub use statistics::{BucketStatistics, RequestStatistics};
