//! Merges concurrent object storage reads of neighboring blocks, which a scan of a layer that has
//! no local file produces.
//!
//! Invariants:
//! - The first reader in a window reads only its own block, so a point read costs no more. If others
//!   arrive while it waits for its permit, it joins them instead.
//! - Readers that arrive while another is in the window share one read of the whole window.
//! - A window is freed with its last reader, and a layer has at most `MAX_WINDOW_COUNT`.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Result;

const WINDOW_BYTES: u64 = 256 * 1024;
const MAX_WINDOW_COUNT: usize = 64;

pub(super) struct Window {
    pub range: Range<u64>,
    pub content: OnceCell<Result<Bytes>>,
}

pub(super) enum WindowRole {
    /// The caller reads its own block, and holds this until it has finished.
    First(Option<Arc<Window>>),
    Follower(Arc<Window>),
}

impl WindowRole {
    /// Returns the window if another reader has entered it.
    pub fn get_shared_window(&self) -> Option<&Window> {
        match self {
            Self::First(window) => {
                window.as_ref().filter(|it| Arc::strong_count(it) > 1).map(Arc::as_ref)
            }
            Self::Follower(window) => Some(window),
        }
    }
}

#[derive(Default)]
pub(super) struct SharedWindows(Mutex<Vec<Weak<Window>>>);

impl SharedWindows {
    /// Registers a read of `range` in an object of `byte_count` bytes.
    pub fn enter_window(&self, range: &Range<u64>, byte_count: u64) -> WindowRole {
        let start = range.start - range.start % WINDOW_BYTES;
        let window_range = start..byte_count.min(start + WINDOW_BYTES);
        if range.end > window_range.end {
            return WindowRole::First(None);
        }
        let mut windows = self.0.lock();
        windows.retain(|window| window.strong_count() > 0);
        let mut live_windows = windows.iter().filter_map(Weak::upgrade);
        if let Some(window) = live_windows.find(|window| window.range == window_range) {
            return WindowRole::Follower(window);
        }
        WindowRole::First((windows.len() < MAX_WINDOW_COUNT).then(|| {
            let window = Arc::new(Window { range: window_range, content: OnceCell::new() });
            windows.push(Arc::downgrade(&window));
            window
        }))
    }
}
