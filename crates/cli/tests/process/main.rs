//! Tests that run the real executable. They form one binary, because linking dominates their cost.

mod access_control;
mod backups;
mod bad_input;
mod commands;
mod credential_reload;
mod data_directories;
mod deployment;
mod dev;
mod documentation;
mod durability;
mod formats;
mod http_api;
mod operator_options;
mod power_loss;
mod recovery;
mod stall_probe;
mod status_page;
mod store_identity;
mod streamed_commits;
mod support;
mod thread_limit;
mod thread_priorities;
mod transfer;
mod upgrade;
mod volumes;
