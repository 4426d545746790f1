//! Tests of the built shared library, loaded into SQLite, against a cluster of real processes.
//!
//! Most use the SQLite that `rusqlite` bundles. Those in `stock` need the system's `sqlite3` and
//! `python3`, so they are ignored by default; `scripts/test` runs them.

mod attachments;
mod commit_outcomes;
mod concurrency;
mod creation;
mod failover;
mod large_transactions;
mod parameters;
mod prefetch;
mod prefix_tokens;
mod random_sql;
mod refusals;
mod renames;
mod replicas;
mod requests;
mod resets;
mod restores;
mod routes;
mod size_limit;
mod stock;
mod support;
mod versions;
mod virtual_tables;
