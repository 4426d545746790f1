//! Loads the layers that the owner's reads use into the caches of a follower.
//!
//! Unless it is the destination of a move, a follower takes only space that nothing else needs.

use std::sync::Arc;

use futures::{StreamExt, stream};
use pagestore_layer_store::{Layer, Priority};
use pagestore_manifest::LayerId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Follower, State};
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
        if state.warming.is_pass_due && !std::mem::replace(&mut state.warming.has_task, true) {
            let task = self.clone().run_warming();
            _ = self.store.spawn(&self.store.scope, Priority::Prefetch, "warming", task);
        }
    }

    /// Returns the hot layers with the number of their hint, or ends the task.
    fn start_pass(&self) -> Option<(Vec<Arc<Layer>>, u64)> {
        let (layer_ids, hint_number) = {
            let State { warming, pending_changes, source, .. } = &mut *self.state.lock();
            // The hint may name layers of a pending manifest, which starts the task again.
            warming.has_task = pending_changes.is_empty()
                && source.is_ok()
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
            let load_layer = |layer| self.load_layer(layer);
            stream::iter(layers).for_each_concurrent(MAX_CONCURRENT_DOWNLOADS, load_layer).await;
            let State { warming, source, .. } = &mut *self.state.lock();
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

    async fn load_layer(&self, layer: Arc<Layer>) {
        let (is_fed, is_for_move) = {
            let state = self.state.lock();
            (state.source.is_ok(), state.warming.is_for_move)
        };
        if is_fed && (layer.needs_standby_load() || (is_for_move && layer.needs_load())) {
            layer.start_load(Priority::Prefetch).wait_until_finished().await;
        }
    }
}
