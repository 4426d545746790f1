//! The controller: the catalog of databases, and every decision about where they are served.
//!
//! It is off the data path, and no promise about data depends on it: a wrong suspicion or two
//! active controllers cost time only. `docs/controller.md` describes the design.

mod catalog;
mod config;
mod databases;
mod deletion;
mod failover;
mod health;
mod leader;
mod links;
mod logs;
mod metrics;
mod migration;
mod moves;
mod node;
mod operations;
mod pacer;
mod placement;
mod process;
mod rebalance;
mod requests;
mod routes;
mod servers;

pub use catalog::{CatalogError, describe_catalog_object};
pub use config::{ControllerConfig, ControllerOptions};
pub use node::{
    Controller, ControllerError, ControllerServices, LocalCatalog, RouterContext, start,
};
pub use process::run;
