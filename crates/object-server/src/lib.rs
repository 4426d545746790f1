//! A durable object store on a local directory, served over the subset of S3 that pagestore uses.
//!
//! A request passes through `server` (connections), `service` (authentication and faults), `s3`
//! (the protocol) and `store` (the files). Each connection has its own thread, so all of these
//! make blocking system calls. See `docs/operations/object-server.md`.

mod admin_client;
mod bandwidth;
mod body;
mod config;
mod connection_slots;
mod continuity;
mod faults;
mod metrics;
mod request_log;
mod run;
mod s3;
mod server;
mod service;
mod store;

pub use admin_client::{AdminClient, AdminError};
pub use config::ObjectServerConfig;
pub use faults::{FaultAction, FaultRule, Faults};
pub use metrics::Statistics;
pub use request_log::RequestLogEntry;
pub use run::run;
pub use s3::{Credentials, OperationKind};
pub use server::{ObjectServer, StartError};
pub use store::{StoredObjectFile, list_stored_objects};
