//! Tells a read loop which of its connections can make progress.
//!
//! Each connection polls its stream and its futures with a waker of its own. That is all that the loop needs
//! of a transport, so plain TCP, TLS and the simulated network are the same to it.
//!
//! Invariant: a [`Signal`] is cleared before its owner is polled, so no event is lost. A key can be listed
//! for a connection that has left, which only makes its successor poll once more.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::AcqRel},
    },
    task::{Context, Poll, Wake, Waker},
};

use parking_lot::Mutex;

/// The keys whose signals have been set since the loop last took them.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct ReadyList(Mutex<ReadyState>);

#[derive(Default)]
struct ReadyState {
    keys: Vec<usize>,
    /// Set only while the loop is idle. A busy loop must not be woken, because the runtime would then poll
    /// it again without polling the sockets first.
    waker: Option<Waker>,
}

impl ReadyList {
    /// Moves the keys to `keys`, which must be empty.
    #[inline]
    pub fn take_keys(&self, keys: &mut Vec<usize>) {
        debug_assert!(keys.is_empty());
        std::mem::swap(&mut self.0.lock().keys, keys);
    }

    /// Is ready while there are keys.
    #[inline]
    pub fn poll_keys(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.0.lock();
        if !state.keys.is_empty() {
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

/// The waker of one connection. It follows the connection to another loop.
#[derive(Default)]
pub(super) struct Signal {
    is_set: AtomicBool,
    /// The task that has accepted the connection has ended.
    pub is_cancelled: AtomicBool,
    destination: Mutex<Option<(Arc<ReadyList>, usize)>>,
}

impl Signal {
    /// The caller must then clear the signal and poll its owner.
    pub fn set_destination(&self, list: Arc<ReadyList>, key: usize) {
        *self.destination.lock() = Some((list, key));
    }

    /// Returns whether the signal was set.
    #[inline]
    pub fn clear_signal(&self) -> bool {
        self.is_set.swap(false, AcqRel)
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_set.swap(true, AcqRel) {
            return;
        }
        let waker = self.destination.lock().as_ref().and_then(|(list, key)| {
            let mut state = list.0.lock();
            state.keys.push(*key);
            state.waker.take()
        });
        waker.into_iter().for_each(Waker::wake);
    }
}
