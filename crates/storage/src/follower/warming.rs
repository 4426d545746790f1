//! Loads the layers that the owner's reads use into the caches of a follower.
//!
//! Unless it is the destination of a move, a follower takes only space that nothing else needs. It fills
//! free memory at once, and writes files only within the budget of [`super::pacing`].

use std::sync::Arc;

use futures::{StreamExt, stream};
use pagestore_layer_store::{Layer, Priority};
use pagestore_manifest::LayerId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Follower, State, pacing::compute_charged_bytes};
use crate::feed::message::CacheHint;

const MAX_CONCURRENT_DOWNLOADS: usize = 8;
/// The cache values a follower's pages as if they got this part of the owner's reads.
const STANDBY_READ_FRACTION: f32 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct WarmingState {
    /// The most important first.
    layer_ids: Vec<LayerId>,
    loads_new_layers: bool,
    is_for_move: bool,
    owner_page_reads_per_s: f32,
    hint_number: u64,
    pub loaded_hint_number: u64,
    /// A layer has had to wait for the budget of the pacer, and no pass has been completed since.
    pub is_paced: bool,
    /// Something has changed since the last pass over `layer_ids` began.
    is_pass_due: bool,
    has_task: bool,
    has_adopted_files: bool,
}

impl WarmingState {
    pub fn reset_hint_numbers(&mut self) {
        (self.hint_number, self.loaded_hint_number) = (0, 0);
    }

    pub fn replace_layers(&mut self, added: &[Arc<Layer>], removed: &[Arc<Layer>]) {
        if !removed.is_empty() {
            let removed_ids: FxHashSet<_> = removed.iter().map(|layer| layer.get_id()).collect();
            self.layer_ids.retain(|id| !removed_ids.contains(id));
        }
        if self.loads_new_layers && !added.is_empty() {
            self.layer_ids.splice(..0, added.iter().map(|layer| layer.get_id()));
            self.is_pass_due = true;
        }
    }
}

impl Follower {
    pub(super) fn accept_hint(self: &Arc<Self>, state: &mut State, hint: CacheHint) {
        let warming = &mut state.warming;
        if let Some(layer_ids) = hint.layer_ids {
            warming.layer_ids = layer_ids;
        }
        (warming.loads_new_layers, warming.is_for_move) = (hint.loads_new_layers, hint.is_for_move);
        warming.owner_page_reads_per_s = hint.page_reads_per_s;
        (warming.hint_number, warming.is_pass_due) = (hint.number, true);
        self.raise_read_rate(warming);
        self.start_warming(state);
    }

    /// Gives the cached pages the value that they have for a failover or a move.
    pub(super) fn raise_read_rate(&self, warming: &WarmingState) {
        let fraction = if warming.is_for_move { 1.0 } else { STANDBY_READ_FRACTION };
        let rate = warming.owner_page_reads_per_s * fraction;
        self.store.set_page_reads_per_s(rate.max(self.store.get_page_reads_per_s()));
    }

    pub(super) fn start_warming(self: &Arc<Self>, state: &mut State) {
        if !state.warming.is_pass_due {
            return;
        }
        if std::mem::replace(&mut state.warming.has_task, true) {
            self.warming_signal.notify_one();
        } else {
            let task = self.clone().run_warming();
            _ = self.store.spawn(&self.store.scope, Priority::Prefetch, "warming", task);
        }
    }

    /// Returns the hot layers with the number of their hint, or ends the task.
    fn start_pass(&self) -> Option<(Vec<Arc<Layer>>, u64)> {
        let (layer_ids, hint_number) = {
            let State { warming, pending_changes, source, .. } = &mut *self.state.lock();
            // The hint may name layers of a pending manifest, which starts the task again. So does a lease.
            warming.has_task = pending_changes.is_empty()
                && source.is_ok()
                && self.has_lease()
                && std::mem::take(&mut warming.is_pass_due);
            warming.has_task.then(|| (warming.layer_ids.clone(), warming.hint_number))?
        };
        let map = self.view.load_map().ok()?;
        let mut layers: FxHashMap<_, _> = map.iter_files().map(|it| (it.get_id(), it)).collect();
        Some((layer_ids.iter().filter_map(|id| layers.remove(id).cloned()).collect(), hint_number))
    }

    async fn run_warming(self: Arc<Self>) {
        while let Some((layers, hint_number)) = self.start_pass() {
            let is_first =
                !std::mem::replace(&mut self.state.lock().warming.has_adopted_files, true);
            if is_first && let Ok(map) = self.view.load_map() {
                self.store.adopt_spare_directory(&Vec::from_iter(map.iter_files().cloned())).await;
            }
            let load_layer = |layer| self.load_layer_without_pacing(layer);
            stream::iter(&layers).for_each_concurrent(MAX_CONCURRENT_DOWNLOADS, load_layer).await;
            let is_complete = self.write_layer_files(layers).await;
            let State { warming, source, .. } = &mut *self.state.lock();
            if !is_complete || !self.has_lease() {
                warming.is_pass_due = true;
                continue;
            }
            warming.is_paced = false;
            // A new feed has reset the numbers.
            let hint_number = hint_number.min(warming.hint_number);
            let is_first_hint =
                std::mem::replace(&mut warming.loaded_hint_number, hint_number) == 0;
            if (is_first_hint || warming.is_for_move)
                && let Ok(source) = source
            {
                source.report_signal.notify_one();
            }
        }
    }

    /// Loads `layer` if a move waits for it, or if it fits in free memory.
    async fn load_layer_without_pacing(&self, layer: &Arc<Layer>) {
        let (is_fed, is_for_move) = {
            let state = self.state.lock();
            (state.source.is_ok() && self.has_lease(), state.warming.is_for_move)
        };
        if !is_fed {
            return;
        }
        let load = if is_for_move && (layer.needs_load() || layer.needs_standby_load()) {
            layer.start_load(Priority::Prefetch)
        } else if !(layer.needs_load() && layer.fits_block_cache()) {
            return;
        } else if !layer.is_local()
            && self.write_pacer.try_acquire_budget(layer.descriptor.byte_count)
        {
            layer.start_load(Priority::Prefetch)
        } else {
            layer.start_memory_load(Priority::Prefetch)
        };
        load.wait_until_finished().await;
    }

    /// Downloads those of `layers` that no cache has. Returns `false` if it is interrupted.
    async fn write_layer_files(&self, mut layers: Vec<Arc<Layer>>) -> bool {
        let total_bytes: u64 =
            layers.iter().map(|layer| compute_charged_bytes(layer.descriptor.byte_count)).sum();
        let reads_per_s = f64::from(self.state.lock().warming.owner_page_reads_per_s);
        let reads_per_s_and_tib = (reads_per_s * (1u64 << 40) as f64 / total_bytes as f64) as u64;
        layers.retain(|layer| layer.needs_standby_load());
        for layer in layers {
            let byte_count = layer.descriptor.byte_count;
            let mark_paced = async {
                self.state.lock().warming.is_paced = true;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.wait_for_due_pass() => return false,
                () = self.write_pacer.acquire_budget(byte_count, reads_per_s_and_tib) => {}
                () = mark_paced => {}
            }
            if self.state.lock().source.is_err() || !self.has_lease() {
                return false;
            }
            if layer.needs_standby_load() {
                layer.start_load(Priority::Prefetch).wait_until_finished().await;
            }
        }
        true
    }

    async fn wait_for_due_pass(&self) {
        while !self.state.lock().warming.is_pass_due {
            self.warming_signal.notified().await;
        }
    }
}
