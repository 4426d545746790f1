//! One asynchronous lock per key, which exists only while it is held or awaited.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

pub(crate) struct KeyedLocks<K>(Mutex<LockTable<K>>);

struct LockTable<K> {
    locks: BTreeMap<K, Weak<AsyncMutex<()>>>,
    /// Above this count, the unused locks are removed.
    max_lock_count: usize,
}

impl<K> Default for KeyedLocks<K> {
    fn default() -> Self {
        Self(Mutex::new(LockTable { locks: BTreeMap::new(), max_lock_count: 0 }))
    }
}

impl<K: Ord> KeyedLocks<K> {
    /// The callers with one `key` get its lock in the order of their calls.
    pub async fn lock_key(&self, key: K) -> OwnedMutexGuard<()> {
        let lock = {
            let LockTable { locks, max_lock_count } = &mut *self.0.lock();
            if locks.len() > *max_lock_count {
                locks.retain(|_, lock| lock.strong_count() > 0);
                *max_lock_count = 2 * locks.len();
            }
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}
