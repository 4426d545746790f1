//! Tests of the disk, the executor and the network.

mod disk;
mod executor;
mod network;
