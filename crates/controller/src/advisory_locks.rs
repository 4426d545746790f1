//! Advisory locks on names, with which clients take turns before a database exists. They end with the
//! term, so correctness must not depend on them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_protocol::{Tenant, TenantBudget, TenantPermit};
use pagestore_types::{ApiError, DatabaseName};
use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_TENANT_LOCK_COUNT: usize = 4096;
const MAX_TOTAL_LOCK_COUNT: usize = 1 << 17;
/// The least time between two removals of the expired locks.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

struct NameLock {
    holder_id: u64,
    end_time: Instant,
    /// `None` for the admin token.
    permit: Option<TenantPermit>,
}

#[derive(Default)]
struct State {
    locks: BTreeMap<DatabaseName, NameLock>,
    sweep_time: Option<Instant>,
}

pub(crate) struct AdvisoryLocks {
    state: Mutex<State>,
    budget: Arc<TenantBudget>,
}

impl Default for AdvisoryLocks {
    fn default() -> Self {
        let budget = TenantBudget::new("name locks", MAX_TENANT_LOCK_COUNT, MAX_TOTAL_LOCK_COUNT);
        Self { state: Mutex::default(), budget }
    }
}

impl AdvisoryLocks {
    /// Returns whether `holder_id` has the lock for `duration` from now on.
    pub fn lock_name(
        &self,
        name: &DatabaseName,
        (tenant, holder_id): (Option<Tenant>, u64),
        duration: Duration,
    ) -> Result<bool, ApiError> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.sweep_time.is_none_or(|time| now >= time + SWEEP_INTERVAL) {
            state.locks.retain(|_, lock| lock.end_time > now);
            state.sweep_time = Some(now);
        }
        if state.locks.get(name).is_some_and(|it| it.holder_id != holder_id && it.end_time > now) {
            return Ok(false);
        }
        let previous_permit = state.locks.remove(name).and_then(|lock| lock.permit);
        if !duration.is_zero() {
            let permit = match previous_permit.filter(|permit| Some(permit.tenant) == tenant) {
                None => tenant.map(|tenant| self.budget.try_acquire(tenant, 1)).transpose()?,
                permit => permit,
            };
            let lock = NameLock { holder_id, end_time: now + duration, permit };
            state.locks.insert(name.clone(), lock);
        }
        Ok(true)
    }

    pub fn release_locks(&self, tenant: Tenant) {
        let locks = &mut self.state.lock().locks;
        locks.retain(|_, lock| lock.permit.as_ref().is_none_or(|permit| permit.tenant != tenant));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lock_excludes_other_holders_until_its_release_or_expiration() {
        let (locks, name) = (AdvisoryLocks::default(), "items".parse().unwrap());
        let lock_name = |id, duration_s| {
            locks.lock_name(&name, (None, id), Duration::from_secs(duration_s)).unwrap()
        };
        assert!(lock_name(1, 3) && !lock_name(2, 0) && !lock_name(2, 3));
        assert!(lock_name(1, 0) && lock_name(2, 3) && !lock_name(1, 3));
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(lock_name(1, 3));
    }
}
