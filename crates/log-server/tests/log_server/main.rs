//! One log server on the simulated network, clock and disk, driven through its protocol.

mod disk_faults;
mod fixture;
mod protocol;
mod record;
