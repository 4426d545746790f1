//! The client against a scripted cluster, on a simulated network with a paused clock.

mod administration;
mod congestion;
mod mock_cluster;
mod name_resolution;
mod overload;
mod routing;
mod streaming;
mod tokens;
mod writing;
