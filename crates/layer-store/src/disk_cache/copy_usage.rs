//! Estimates how useful each local copy of a layer is. See `journal/disk-block-cache.md`.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use super::evictable_layer::EvictableLayer;

/// The count of a copy's disk reads is halved at each multiple of this.
const HALF_LIFE_S: u32 = 2;

pub(crate) struct CopyUsage {
    layer: Weak<dyn EvictableLayer>,
    byte_count: AtomicU64,
    read_count: AtomicU32,
    last_read_s: AtomicU32,
}

/// A copy that eviction may select.
pub(crate) struct Candidate {
    pub layer: Arc<dyn EvictableLayer>,
    pub byte_count: u64,
    /// The expected time until the next read. That of a partial copy is scaled to the size of its layer.
    pub read_interval_s: f32,
}

impl Candidate {
    pub fn is_partial(&self) -> bool {
        self.byte_count < self.layer.get_byte_count()
    }

    pub fn start_eviction(self) {
        match self.is_partial() {
            true => self.layer.drop_block_file(),
            false => self.layer.start_eviction(),
        }
    }
}

impl CopyUsage {
    pub fn new(layer: Weak<dyn EvictableLayer>, byte_count: u64, clock_s: u32) -> Arc<Self> {
        Arc::new(Self {
            layer,
            byte_count: byte_count.into(),
            read_count: 0.into(),
            last_read_s: clock_s.into(),
        })
    }

    /// Returns the previous length.
    pub fn replace_length(&self, byte_count: u64) -> u64 {
        self.byte_count.swap(byte_count, Relaxed)
    }

    /// Concurrent reads may count as one.
    pub fn record_read(&self, clock_s: u32) {
        self.read_count.store(self.get_decayed_count(clock_s).saturating_add(1), Relaxed);
        self.last_read_s.store(clock_s, Relaxed);
    }

    fn get_decayed_count(&self, clock_s: u32) -> u32 {
        let period_count =
            (clock_s / HALF_LIFE_S).saturating_sub(self.last_read_s.load(Relaxed) / HALF_LIFE_S);
        self.read_count.load(Relaxed).unbounded_shr(period_count)
    }

    /// The idle time orders the copies, except those in current use, whose rate of disk reads does.
    pub fn create_candidate(&self, clock_s: u32) -> Option<Candidate> {
        let (layer, byte_count) = (self.layer.upgrade()?, self.byte_count.load(Relaxed));
        let (last_use_s, fraction) = match byte_count < layer.get_byte_count() {
            true => {
                (self.last_read_s.load(Relaxed), byte_count as f32 / layer.get_byte_count() as f32)
            }
            false => (layer.get_last_access_s(), 1.0),
        };
        // On average, the count covers one and a half periods.
        let reads_per_s = self.get_decayed_count(clock_s) as f32 / (1.5 * HALF_LIFE_S as f32);
        let read_interval_s = match clock_s.saturating_sub(last_use_s) {
            0 | 1 => 1.0 / reads_per_s.max(1.0),
            idle_s => idle_s as f32,
        };
        Some(Candidate { layer, byte_count, read_interval_s: read_interval_s * fraction })
    }
}

/// Describes the copies that an addition to a full disk would evict.
#[derive(Clone, Copy)]
pub(crate) struct VictimEstimate {
    pub read_interval_s: f32,
    /// The mean size of their layers.
    pub layer_bytes: u64,
}

impl VictimEstimate {
    pub const INITIAL: Self = Self { read_interval_s: 1.0, layer_bytes: 0 };

    /// Describes the end of the least useful eighth of `candidates`, which are in eviction order. Of
    /// equally useful copies, the very first have by chance been idle for four times their interval.
    pub fn new(candidates: &[Candidate]) -> Option<Self> {
        let mut remaining_bytes = candidates.iter().map(|it| it.byte_count).sum::<u64>() / 8;
        let index = candidates.iter().position(|candidate| {
            remaining_bytes = remaining_bytes.saturating_sub(candidate.byte_count);
            remaining_bytes == 0
        })?;
        let total_bytes: u64 =
            candidates[..=index].iter().map(|it| it.layer.get_byte_count()).sum();
        let layer_bytes = total_bytes / (index as u64 + 1);
        Some(Self { read_interval_s: candidates[index].read_interval_s, layer_bytes })
    }
}
