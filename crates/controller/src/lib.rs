//! The controller: the catalog of databases, and every decision about where they are served.
//!
//! It is off the data path, and no promise about data depends on it: a needless failover or two
//! active controllers cost time only. `docs/internals/controller.md` describes the design.
//!
//! A `node` is a standby until `catalog` elects it. Its `leader` then creates these parts for the
//! term. Each has its own state, and depends only on parts below it in the table.
//!
//! | Job | Modules |
//! |---|---|
//! | Answer a message, and record its intent in the catalog | `requests`, `databases`, `servers`, `finalization` |
//! | Reclaim storage; even out load | `cleanup`; `rebalance` |
//! | Answer lookups and repair routes | `routes` |
//! | Decide which operations run now, and plan failovers and drains | `reconciler` |
//! | Make one attempt at a create, move or delete | `operations` |
//! | Choose a server; pace background work | `placement`; `budget` |
//! | Register, observe and call servers; place the ensembles of commit logs | `fleet`; `log_servers` |
//! | Reach the catalog and the store | `term` |

mod advisory_locks;
mod branches;
mod budget;
mod catalog;
mod cleanup;
mod config;
mod databases;
mod default_limits;
mod deletions;
mod descendants;
mod finalization;
mod fleet;
mod idempotency;
mod keyed_locks;
mod leader;
mod listing;
mod log_servers;
mod maintenance_schedule;
mod metrics;
mod node;
mod operations;
mod placement;
mod prefix_tokens;
mod process;
mod rebalance;
mod reconciler;
mod refusals;
mod rename;
mod rename_table;
mod request_record;
mod requests;
mod restores;
mod routes;
mod servers;
mod setting;
mod startup;
mod term;
mod tokens;
mod usage;

pub use catalog::{
    CallRecordShare, CatalogError, CatalogRecovery, CatalogRepair, CounterFloors, ManifestSummary,
    describe_catalog_object, measure_call_records,
};
pub use config::{ControllerConfig, ControllerOptions};
pub use node::{
    Controller, ControllerError, ControllerServices, LocalCatalog, RouterContext, start,
};
pub use process::run;
