//! The object storage client.
//!
//! [`Bucket`] turns single requests to a store into logical operations with timeouts, retries and
//! unambiguous conditional writes. The store is an S3 endpoint in production and a [`MemoryStore`]
//! in tests.

mod altered_upload;
mod backend;
mod bucket;
mod cluster;
mod config;
mod confirmation;
mod error;
mod evidence;
mod identity;
mod memory;
mod object;
mod refusal;
mod request_context;
mod retry;
mod routing;
mod s3;
mod sentinel;
mod sentinel_file;
mod statistics;
mod store_check;
mod upload_timeout;

pub use backend::RequestKind;
pub use bucket::Bucket;
pub use cluster::{
    CLUSTER_KEY, ClusterMarker, StoreDefect, StorePosition, VerificationError,
    create_cluster_at_level, rejoin_cluster, verify_cluster, wait_for_cluster,
};
pub use config::{BucketConfig, ConfigError, CredentialSource};
pub use error::{BucketError, Result};
pub use memory::{
    Interception, InterceptionHandle, LoggedRequest, MemoryFaults, MemoryStore, RequestFilter,
};
pub use object::{ListedObject, ObjectVersion, Payload, StoredObject, WriteOutcome};
pub use request_context::{
    CLUSTER_ID_HEADER, DIRECTORY_LOCATION_HEADER, RECORDED_SEQUENCE_HEADER, STORE_CONFIRMED_HEADER,
    WRITE_SEQUENCE_HEADER,
};
pub use retry::RetryPolicy;
pub use routing::LOG_PREFIX;
pub use sentinel_file::{RESTORE_ADVICE, read_host_name};
pub use statistics::{BucketStatistics, RequestStatistics};
