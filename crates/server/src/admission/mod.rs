//! Admission control: decides whether a request runs, waits or is refused.
//!
//! Nothing here does I/O or depends on a socket or a task. The caller supplies the time, and sends the
//! refusals.

mod buffer_account;
mod poll_quota;
mod read_queue;
mod resources;
mod shedding;
mod turn;

pub(crate) use self::{
    buffer_account::BufferAccount,
    poll_quota::PollQuota,
    read_queue::{QueuedRead, ReadQueue, ReadStage},
    resources::FrontEndResources,
    turn::{
        Bottleneck, INPUT_QUANTUM_BYTES, MAX_FIRST_TURN_DURATION, MIN_TURN_COST,
        PAGE_POLL_COST_BYTES, PAGES_PER_CLOCK_READ, Turn,
    },
};
