//! Tests that run the real executable. They form one binary, because linking dominates their cost.

mod access_control;
mod bad_input;
mod commands;
mod deployment;
mod dev;
mod durability;
mod http_api;
mod status_page;
mod support;
