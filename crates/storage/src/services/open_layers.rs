//! The open memory layers of all databases, ordered so that choosing the next flush needs no pass
//! over the databases.
//!
//! Invariant: the index has exactly the existing [`OpenPeriod`]s. Its lock is taken last, and a commit
//! takes it only when it opens a layer or doubles its size.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A time, and a number that distinguishes equal times.
type TimeOrder = BTreeMap<(Instant, u64), DatabaseId>;

#[derive(Default)]
pub(crate) struct OpenLayers {
    byte_count: AtomicU64,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    by_deadline: TimeOrder,
    /// By size class and start time.
    by_size: BTreeMap<u64, TimeOrder>,
    next_number: u64,
}

/// Rounds down to a power of two.
fn get_size_class(byte_count: u64) -> u64 {
    byte_count.checked_ilog2().map_or(0, |exponent| 1 << exponent)
}

impl OpenLayers {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Relaxed)
    }

    pub fn count_layers(&self) -> usize {
        self.index.lock().by_deadline.len()
    }

    pub fn list_overdue_databases(&self, now: Instant) -> Vec<DatabaseId> {
        self.index.lock().by_deadline.range(..=(now, u64::MAX)).map(|(_, &id)| id).collect()
    }

    /// Returns databases whose open layers have at least `byte_count` bytes, the best to flush first.
    ///
    /// The product of size and age decides: flushing a large layer frees much memory for one file,
    /// and an old one is unlikely to grow into a large one soon.
    pub fn select_databases(&self, mut byte_count: u64, now: Instant) -> Vec<DatabaseId> {
        let (index, mut selected) = (self.index.lock(), Vec::new());
        let mut classes: Vec<_> = index
            .by_size
            .range(1..)
            .map(|(&size, layers)| (size, layers.iter().peekable()))
            .collect();
        while byte_count > 0 {
            let candidates = classes.iter_mut().filter_map(|(size, layers)| {
                let &(&(start_time, _), _) = layers.peek()?;
                Some((u128::from(*size) * (now - start_time).as_micros(), *size, layers))
            });
            let Some((_, size, layers)) = candidates.max_by_key(|candidate| candidate.0) else {
                break;
            };
            selected.extend(layers.next().map(|(_, &id)| id));
            byte_count = byte_count.saturating_sub(size);
        }
        selected
    }
}

/// Exists from the first entry that a database applies after a freeze until its next freeze.
pub(crate) struct OpenPeriod {
    layers: Arc<OpenLayers>,
    database_id: DatabaseId,
    number: u64,
    start_time: Instant,
    deadline: Instant,
    byte_count: u64,
}

impl OpenPeriod {
    pub fn start(layers: &Arc<OpenLayers>, database_id: DatabaseId, deadline: Instant) -> Self {
        let mut index = layers.index.lock();
        let number = index.next_number;
        index.next_number += 1;
        index.by_deadline.insert((deadline, number), database_id);
        Self {
            layers: layers.clone(),
            database_id,
            number,
            start_time: Instant::now(),
            deadline,
            byte_count: 0,
        }
    }

    /// Records the size of the open layer, which never shrinks. That of a replayed layer includes its padding.
    pub fn set_byte_count(&mut self, byte_count: u64) {
        let byte_count = byte_count.max(self.byte_count);
        self.layers.byte_count.fetch_add(byte_count - self.byte_count, Relaxed);
        let (old_class, class) = (get_size_class(self.byte_count), get_size_class(byte_count));
        self.byte_count = byte_count;
        if class != old_class {
            let (by_size, key) =
                (&mut self.layers.index.lock().by_size, (self.start_time, self.number));
            by_size.entry(old_class).or_default().remove(&key);
            by_size.entry(class).or_default().insert(key, self.database_id);
        }
    }
}

impl Drop for OpenPeriod {
    fn drop(&mut self) {
        self.layers.byte_count.fetch_sub(self.byte_count, Relaxed);
        let mut index = self.layers.index.lock();
        index.by_deadline.remove(&(self.deadline, self.number));
        let layers = index.by_size.entry(get_size_class(self.byte_count)).or_default();
        layers.remove(&(self.start_time, self.number));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn layers_are_selected_by_size_times_age_and_by_deadline() {
        let (layers, mut periods) = (Arc::<OpenLayers>::default(), Vec::new());
        for (id, byte_count) in [(0, 1024), (1, 8192), (2, 1024), (3, 16_384)] {
            let deadline = Instant::now() + Duration::from_secs(3);
            let mut period = OpenPeriod::start(&layers, DatabaseId(id), deadline);
            period.set_byte_count(100);
            period.set_byte_count(byte_count);
            periods.push(period);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let now = Instant::now();
        assert_eq!(layers.select_databases(25_000, now), [1, 3, 0].map(DatabaseId));
        assert_eq!(layers.list_overdue_databases(now), [0, 1].map(DatabaseId));
        periods.remove(1);
        assert_eq!(layers.get_byte_count(), 18_432);
        assert_eq!(layers.select_databases(u64::MAX, now), [3, 0, 2].map(DatabaseId));
        assert_eq!(layers.list_overdue_databases(now), [DatabaseId(0)]);
    }
}
