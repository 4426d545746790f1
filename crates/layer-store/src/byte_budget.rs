//! Byte accounting whose reservations are returned when they are dropped.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use tokio::sync::Notify;

/// Counts the bytes of one resource. Each user enforces its own limit.
#[derive(Debug, Default)]
pub struct ByteBudget {
    used_bytes: AtomicU64,
    released_bytes: AtomicU64,
    /// Notified whenever bytes are returned.
    pub released: Notify,
}

impl ByteBudget {
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns the total of all reservations that have been dropped.
    pub fn get_released_bytes(&self) -> u64 {
        self.released_bytes.load(Ordering::Relaxed)
    }

    pub fn reserve(self: &Arc<Self>, byte_count: u64) -> Reservation {
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Reservation { budget: self.clone(), byte_count }
    }

    /// Reserves `byte_count` bytes unless that takes the total above `limit`.
    pub fn try_reserve(self: &Arc<Self>, byte_count: u64, limit: u64) -> Option<Reservation> {
        let add = |used: u64| used.checked_add(byte_count).filter(|&total| total <= limit);
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        Some(Reservation { budget: self.clone(), byte_count })
    }
}

/// Bytes that count against a server-wide limit until this value is dropped.
#[derive(Debug)]
#[must_use = "the bytes are returned when the reservation is dropped"]
pub struct Reservation {
    budget: Arc<ByteBudget>,
    byte_count: u64,
}

impl Reservation {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Takes over `other`, which must be of the same budget.
    pub fn merge(&mut self, mut other: Self) {
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            self.budget.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
            self.budget.released_bytes.fetch_add(self.byte_count, Ordering::Relaxed);
            self.budget.released.notify_waiters();
        }
    }
}
