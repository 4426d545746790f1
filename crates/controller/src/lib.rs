//! The controller: the catalog of databases, and every decision about where they are served.
//!
//! It is off the data path, and no promise about data depends on it: a wrong suspicion or two
//! active controllers cost time only. `docs/controller.md` describes the design.
//!
//! A `node` is a standby until `catalog` elects it. It then has one `leader`, whose methods are
//! spread over these modules:
//!
//! | Role | Modules |
//! |---|---|
//! | Answer a message, and record its intent in the catalog | `requests`, `databases`, `servers` |
//! | Execute one database's intent | `operations`, `moves`, `warm_up`, `deletion` |
//! | Start moves without a request | `migration`, `routes`, `logs`, `rebalance` |
//! | Choose servers | `placement`, `failover`, `health` |
//! | Place the ensembles of commit logs | `log_servers` |

mod catalog;
mod config;
mod databases;
mod deletion;
mod failover;
mod health;
mod leader;
mod links;
mod log_servers;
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
mod request_record;
mod requests;
mod routes;
mod servers;
mod warm_up;

pub use catalog::{CatalogError, describe_catalog_object};
pub use config::{ControllerConfig, ControllerOptions};
pub use node::{
    Controller, ControllerError, ControllerServices, LocalCatalog, RouterContext, start,
};
pub use process::run;
