//! Divides the resources of a server among classes of work and databases.
//!
//! A [`Resource`] has a capacity in any unit, such as bytes of memory,
//! nanoseconds of disk time or concurrent requests. Work obtains a [`Permit`] for its cost before it
//! starts, on behalf of a [`Consumer`]: one [`WorkClass`] of one database. While the capacity
//! suffices, that takes one short critical section. Otherwise these rules apply:
//!
//! 1. Classes are served in proportion to their shares, which rise with their backlog.
//! 2. Within a class, the database that holds the least is served first.
//! 3. No consumer grows beyond four times what it leaves free, so a light one finds room at once.
//! 4. Work with a timeout is refused at once if its own consumer has a standing queue. By rule 2,
//!    only consumers above their fair share have one.
//!
//! The resources of memory belong to [`MemoryAccounts`], which bound their sum.
//!
//! A [`RunQueue`] applies the same order to the tasks that wait for a CPU, and a [`WorkQueue`] orders
//! the work of one event loop without a lock. A [`TokenBucket`] limits the rate of one database, whatever is free.
//!
//! The crate starts no task or thread, and is deterministic under tokio's paused clock.

mod consumer;
mod fair_queue;
mod memory_accounts;
mod registry;
mod report;
mod request_admission;
mod resource;
mod run_queue;
mod token_bucket;
mod work_queue;

pub use consumer::{Consumer, WorkClass};
pub use memory_accounts::{AccountBalance, MemoryAccount, MemoryAccounts};
pub use registry::Scheduler;
pub use report::ResourceReport;
pub use request_admission::{RequestAdmission, is_request_admitted};
pub use resource::{Overloaded, Permit, Resource};
pub use run_queue::RunQueue;
pub use token_bucket::TokenBucket;
pub use work_queue::WorkQueue;

/// How long a client's read may wait for one resource. It leaves half of the 100 ms within which an
/// overloaded server answers or refuses a read.
pub const READ_QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(50);
