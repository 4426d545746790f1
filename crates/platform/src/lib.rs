//! Every source of nondeterminism in pagestore: wall clock, randomness, network, disk and threads.
//!
//! The other crates reach these only through [`Environment`] and [`Disk`], so the same code runs
//! on the operating system and in a seeded single-threaded simulation.

mod backoff;
mod cluster_clock;
mod cpu_plan;
mod cpu_pool;
mod descriptor_limit;
mod disk;
mod environment;
mod failpoints;
mod network;
mod process;
mod runtimes;
mod simulated;
mod thread_priority;
mod write_fault;

pub use backoff::Backoff;
pub use cluster_clock::{ClockReading, ClockSource, TimeBounds};
pub use cpu_plan::list_allowed_cpus;
pub use cpu_pool::{create_cpu_set, set_affinity};
pub use descriptor_limit::raise_descriptor_limit;
pub use disk::{
    DirectoryEntry, Disk, DiskCaller, DiskFile, DiskOperation, DiskOperationKind, DiskOptions,
    MemoryDisk, OperationGuard, SystemDisk, is_disk_unavailable, shrink_file_gradually,
};
pub use environment::Environment;
pub use failpoints::{FailpointAction, FailpointHandle, Failpoints, InjectedFailure};
pub use network::{AcceptedConnection, Listener, Network, Stream, TcpNetwork};
pub use process::replace_process_image;
pub use runtimes::{RuntimeConfig, Runtimes};
pub use simulated::SimulatedNetwork;
pub use thread_priority::set_idle_thread_priority;
pub use write_fault::WriteFault;
