//! Advisory locks on names, with which clients take turns before a database exists. They end with the
//! term, so correctness must not depend on them.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::DatabaseName;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
struct State {
    /// The holder's id and the expiration time.
    locks: BTreeMap<DatabaseName, (u64, Instant)>,
    /// The size of `locks` above which the expired ones are removed.
    sweep_threshold: usize,
}

#[derive(Default)]
pub(crate) struct AdvisoryLocks(Mutex<State>);

impl AdvisoryLocks {
    /// Returns whether `holder_id` has the lock for `duration` from now on.
    pub fn lock_name(&self, name: &DatabaseName, holder_id: u64, duration: Duration) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if state.locks.get(name).is_some_and(|&(id, end_time)| id != holder_id && end_time > now) {
            return false;
        }
        state.locks.insert(name.clone(), (holder_id, now + duration));
        if state.locks.len() > state.sweep_threshold {
            state.locks.retain(|_, (_, end_time)| *end_time > now);
            state.sweep_threshold = 2 * state.locks.len();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lock_excludes_other_holders_until_its_release_or_expiration() {
        let (locks, name) = (AdvisoryLocks::default(), "items".parse().unwrap());
        let lock_name =
            |id, duration_s| locks.lock_name(&name, id, Duration::from_secs(duration_s));
        assert!(lock_name(1, 3) && !lock_name(2, 0) && !lock_name(2, 3));
        assert!(lock_name(1, 0) && lock_name(2, 3) && !lock_name(1, 3));
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(lock_name(1, 3));
    }
}
