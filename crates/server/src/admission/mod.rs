//! Admission control: decides whether a request runs, waits or is refused.
//!
//! Nothing here does I/O or depends on a socket or a task. The caller supplies the time, and sends the
//! refusals.

mod buffer_account;
mod poll_quota;
mod read_queue;
mod resources;
mod shedding;
mod time_slice;

pub(crate) use self::{
    buffer_account::BufferAccount,
    poll_quota::PollQuota,
    read_queue::{QueuedRead, ReadQueue, ReadStage},
    resources::FrontEndResources,
    time_slice::{
        BLOCK_COST_BYTES, Bottleneck, INPUT_QUANTUM_BYTES, PAGE_POLL_COST_BYTES, TimeSlice,
    },
};
