//! Tests of the object server, and of the S3 backend of `Bucket` against it.

mod connections;
mod contract;
mod data_loss;
mod faults;
mod gateways;
mod support;
