//! Named points at which a test can suspend or fail production code.
//!
//! Invariants:
//! - `is_any_armed` equals `!armed.is_empty()` whenever the registry's mutex is free.
//! - Releasing a failpoint resumes every caller that it holds, so dropping its handle, as a failing
//!   test does, leaves no thread stuck.

use std::{
    fmt,
    sync::{
        Arc, Condvar,
        atomic::{AtomicBool, AtomicI64, Ordering},
    },
};

use pagestore_types::DatabaseId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::sync::Mutex;

/// What a caller does when it reaches an armed failpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailpointAction {
    /// Awaits the release. The caller can be cancelled.
    Pause,
    /// Occupies its thread with a CPU loop until the release.
    Spin,
    /// Blocks its thread in a system call until the release.
    Block,
    /// Returns [`InjectedFailure`].
    Fail,
    /// Panics, as a defect in the caller would.
    Panic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("injected failure at failpoint {name}")]
pub struct InjectedFailure {
    pub name: &'static str,
}

/// The failpoints of one [`Environment`](crate::Environment). Clones share one registry.
#[derive(Clone, Default)]
pub struct Failpoints {
    registry: Arc<Registry>,
}

#[derive(Default)]
struct Registry {
    is_any_armed: AtomicBool,
    clock_offset_us: AtomicI64,
    armed: Mutex<Vec<Arc<ArmedFailpoint>>>,
}

struct ArmedFailpoint {
    name: String,
    database_id: Option<DatabaseId>,
    action: FailpointAction,
    hit_count: watch::Sender<u64>,
    is_released: watch::Sender<bool>,
    /// Orders a blocked thread's check of `is_released` with the notification of `release_signal`.
    release_mutex: Mutex<()>,
    release_signal: Condvar,
}

impl Failpoints {
    /// Arms the failpoint `name` for `database_id`, or for every caller if that is `None`.
    pub fn arm(
        &self,
        name: &str,
        database_id: Option<DatabaseId>,
        action: FailpointAction,
    ) -> FailpointHandle {
        let failpoint = Arc::new(ArmedFailpoint {
            name: name.to_owned(),
            database_id,
            action,
            hit_count: watch::Sender::new(0),
            is_released: watch::Sender::new(false),
            release_mutex: Mutex::new(()),
            release_signal: Condvar::new(),
        });
        let mut armed = self.registry.armed.lock();
        armed.push(Arc::clone(&failpoint));
        self.registry.is_any_armed.store(true, Ordering::Relaxed);
        FailpointHandle { registry: Arc::clone(&self.registry), failpoint }
    }

    /// Makes the environment's wall clock differ from that of its host by `offset_ms`.
    pub fn shift_clock(&self, offset_ms: i64) {
        self.registry.clock_offset_us.store(offset_ms.saturating_mul(1000), Ordering::Relaxed);
    }

    pub(crate) fn get_clock_offset_us(&self) -> i64 {
        self.registry.clock_offset_us.load(Ordering::Relaxed)
    }

    /// Performs the action of the failpoint `name`. Costs one relaxed load when none is armed.
    pub async fn reach(
        &self,
        name: &'static str,
        database_id: Option<DatabaseId>,
    ) -> Result<(), InjectedFailure> {
        if !self.registry.is_any_armed.load(Ordering::Relaxed) {
            return Ok(());
        }
        // Boxed, so that the rare path adds little to the size of every calling future.
        Box::pin(self.perform_action(name, database_id)).await
    }

    /// Returns whether [`Self::reach`] would perform an action.
    pub fn is_armed(&self, name: &'static str, database_id: Option<DatabaseId>) -> bool {
        self.registry.is_any_armed.load(Ordering::Relaxed)
            && self.find_armed(name, database_id).is_some()
    }

    fn find_armed(
        &self,
        name: &str,
        database_id: Option<DatabaseId>,
    ) -> Option<Arc<ArmedFailpoint>> {
        let is_match = |failpoint: &&Arc<ArmedFailpoint>| {
            failpoint.name == name
                && (failpoint.database_id.is_none() || failpoint.database_id == database_id)
        };
        self.registry.armed.lock().iter().find(is_match).cloned()
    }

    async fn perform_action(
        &self,
        name: &'static str,
        database_id: Option<DatabaseId>,
    ) -> Result<(), InjectedFailure> {
        let Some(failpoint) = self.find_armed(name, database_id) else { return Ok(()) };
        failpoint.hit_count.send_modify(|hit_count| *hit_count += 1);
        match failpoint.action {
            FailpointAction::Fail => return Err(InjectedFailure { name }),
            FailpointAction::Panic => panic!("{}", InjectedFailure { name }),
            FailpointAction::Pause => {
                // The wait cannot fail, because `failpoint` owns the sender.
                let _ = failpoint.is_released.subscribe().wait_for(|released| *released).await;
            }
            FailpointAction::Spin => {
                while !*failpoint.is_released.borrow() {
                    std::hint::spin_loop();
                }
            }
            FailpointAction::Block => {
                let lock = failpoint.release_mutex.lock();
                drop(
                    failpoint
                        .release_signal
                        .wait_while(lock, |()| !*failpoint.is_released.borrow()),
                );
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Failpoints {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let armed = self.registry.armed.lock();
        formatter.debug_list().entries(armed.iter().map(|failpoint| &failpoint.name)).finish()
    }
}

/// An armed failpoint. Dropping the handle releases it.
#[must_use = "the failpoint is released when the handle is dropped"]
pub struct FailpointHandle {
    registry: Arc<Registry>,
    failpoint: Arc<ArmedFailpoint>,
}

impl FailpointHandle {
    /// Waits until at least one caller has reached the failpoint.
    pub async fn wait_until_reached(&self) {
        // The wait cannot fail, because `self.failpoint` owns the sender.
        let _ = self.failpoint.hit_count.subscribe().wait_for(|hit_count| *hit_count > 0).await;
    }

    pub fn get_hit_count(&self) -> u64 {
        *self.failpoint.hit_count.borrow()
    }

    /// Disarms the failpoint and resumes every caller that it holds.
    pub fn release(&self) {
        let mut armed = self.registry.armed.lock();
        armed.retain(|failpoint| !Arc::ptr_eq(failpoint, &self.failpoint));
        self.registry.is_any_armed.store(!armed.is_empty(), Ordering::Relaxed);
        drop(armed);

        let _lock = self.failpoint.release_mutex.lock();
        self.failpoint.is_released.send_replace(true);
        self.failpoint.release_signal.notify_all();
    }
}

impl Drop for FailpointHandle {
    fn drop(&mut self) {
        self.release();
    }
}
