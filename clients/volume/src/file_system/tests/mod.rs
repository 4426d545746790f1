//! Tests of the file system on a database in memory.

mod consistency;
mod harness;
mod model;
mod random_requests;
mod scenarios;
mod stored_format;
