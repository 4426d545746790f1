//! The resources of the network front end.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize},
};

use pagestore_platform::SocketMemory;
use pagestore_scheduler::{
    MemoryAccount::{Io, Metadata},
    Resource, Scheduler,
};
use pagestore_storage::MemoryPool;

use crate::ServerSettings;

/// The most administrative operations that a server runs at once.
const MAX_CONTROL_OPERATIONS: u64 = 8192;

/// What all connections retain without being charged to `buffer_memory`.
pub(crate) struct AllowancePool {
    pub used_bytes: AtomicUsize,
    pub capacity_bytes: usize,
    /// Whether over half of `buffer_memory` is in use, as of the last charge for a queue or for unsent output.
    pub is_buffer_memory_short: AtomicBool,
}

pub(crate) struct FrontEndResources {
    pub allowances: Arc<AllowancePool>,
    /// What connections retain between their turns: responses that are being fetched or sent, frames
    /// that are arriving, and queued requests.
    pub buffer_memory: Resource,
    /// The state of the reads and queries that wait for an LSN or an attach. They may wait for minutes,
    /// so they must not occupy `buffer_memory`.
    pub wait_memory: Resource,
    pub socket_memory: Arc<SocketMemory>,
    /// Administrative operations use nothing else, so no load of clients refuses them.
    pub control_operations: Resource,
    /// The disk acquires it. Connections only check whether their database waits for it.
    pub disk_time: Option<Resource>,
}

impl FrontEndResources {
    pub fn new(
        scheduler: &Scheduler,
        memory: &MemoryPool,
        settings: &ServerSettings,
        disk_time: Option<Resource>,
    ) -> Self {
        disk_time.iter().for_each(|resource| scheduler.register_resource(resource.clone()));
        let buffer_bytes = settings.buffer_memory_bytes as u64;
        let wait_bytes = settings.wait_memory_bytes as u64;
        // The pool counts its use without a lock, so this resource only sets its capacity aside.
        let allowance_bytes = settings.allowance_memory_bytes as u64;
        memory.accounts.create_resource(Io, "allowance_bytes", allowance_bytes, allowance_bytes);
        // The scheduler does not list it, because its consumers are sockets and not databases.
        let socket_bytes = settings.socket_memory_bytes as u64;
        let sockets =
            memory.accounts.create_resource(Io, "socket_bytes", socket_bytes, socket_bytes);
        Self {
            socket_memory: SocketMemory::new(sockets),
            allowances: Arc::new(AllowancePool {
                is_buffer_memory_short: AtomicBool::new(false),
                used_bytes: AtomicUsize::new(0),
                capacity_bytes: settings.allowance_memory_bytes,
            }),
            disk_time,
            buffer_memory: memory.create_resource(Io, "connection_buffer_bytes", buffer_bytes),
            wait_memory: memory.create_resource(Metadata, "waiting_request_bytes", wait_bytes),
            control_operations: scheduler
                .create_resource("control_operations", MAX_CONTROL_OPERATIONS),
        }
    }
}
