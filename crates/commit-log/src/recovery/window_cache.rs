//! Shares the reads of a sealed log's packs among the databases that one process recovers.
//!
//! A pack is sorted by database id, and a failover gives each survivor a range of ids. One read of
//! a window therefore replaces the reads of dozens of small runs.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use crate::{LogError, format::ObjectRange};

/// Windows start at multiples of this offset.
const WINDOW_STRIDE_BYTES: u64 = 256 << 10;
/// Windows overlap by this much, so that one of them contains any range up to this length.
const MAX_RANGE_BYTES: u64 = 64 << 10;
/// The limit for all logs of a process: 40 MiB. No window is evicted, so it also bounds the bytes
/// that are read in vain.
pub(super) const MAX_WINDOW_COUNT: usize = 128;

struct Window {
    content: OnceCell<Bytes>,
    _permit: OwnedSemaphorePermit,
}

pub(crate) struct WindowCache {
    window_permits: Arc<Semaphore>,
    windows: Mutex<BTreeMap<ObjectRange, Arc<Window>>>,
}

impl WindowCache {
    pub(super) fn new(window_permits: Arc<Semaphore>) -> Self {
        Self { window_permits, windows: Mutex::default() }
    }

    /// Returns what `read(range)` would, from a shared window if `range` is short.
    pub async fn read_range<F: Future<Output = Result<Bytes, LogError>>>(
        &self,
        range: ObjectRange,
        read: impl FnOnce(ObjectRange) -> F,
    ) -> Result<Bytes, LogError> {
        let window_range = ObjectRange {
            object: range.object,
            offset: range.offset - range.offset % WINDOW_STRIDE_BYTES,
            length: WINDOW_STRIDE_BYTES + MAX_RANGE_BYTES,
        };
        let window = (range.length <= MAX_RANGE_BYTES).then(|| self.open_window(window_range));
        let Some(window) = window.flatten() else { return read(range).await };
        let content = window.content.get_or_try_init(|| read(window_range)).await?;
        let to_index = |offset: u64| content.len().min((offset - window_range.offset) as usize);
        Ok(content.slice(to_index(range.offset)..to_index(range.get_end())))
    }

    /// Returns `None` if the window is new and [`MAX_WINDOW_COUNT`] windows exist.
    fn open_window(&self, range: ObjectRange) -> Option<Arc<Window>> {
        let mut windows = self.windows.lock();
        if let Some(window) = windows.get(&range) {
            return Some(window.clone());
        }
        let permit = self.window_permits.clone().try_acquire_owned().ok()?;
        let window = Arc::new(Window { content: OnceCell::new(), _permit: permit });
        windows.insert(range, window.clone());
        Some(window)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn short_ranges_share_windows_up_to_the_limit() {
        let pack: Bytes = (0..600_000_u32).map(|index| (index % 251) as u8).collect();
        let get_content = |range: ObjectRange| {
            pack.slice(range.offset as usize..pack.len().min(range.get_end() as usize))
        };
        let (cache, request_count) = (WindowCache::new(Arc::new(Semaphore::new(2))), Cell::new(0));
        for (offset, length, expected_request_count) in [
            (10, 100, 1),
            (WINDOW_STRIDE_BYTES - 1, MAX_RANGE_BYTES, 1),
            (10, MAX_RANGE_BYTES + 1, 2),
            (599_000, 2000, 3),
            (598_000, 100, 3),
            (WINDOW_STRIDE_BYTES, 100, 4),
            (WINDOW_STRIDE_BYTES, 100, 5),
        ] {
            let range = ObjectRange { object: crate::format::ObjectName::Pack(0), offset, length };
            let read = async |range| {
                request_count.set(request_count.get() + 1);
                Ok(get_content(range))
            };
            assert_eq!(cache.read_range(range, read).await.unwrap(), get_content(range));
            assert_eq!(request_count.get(), expected_request_count, "{range:?}");
        }
    }
}
