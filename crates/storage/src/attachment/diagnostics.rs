//! Reports the state of an attachment to operators and to the controller.

use std::{
    cmp::Reverse,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagestore_layer_store::{FileMap, Priority};
use pagestore_types::{DatabaseDiagnostics, DatabaseLoad, LayerDiagnostics};

use super::Attachment;

fn describe_layers(map: &FileMap, has_open_layer: bool) -> Vec<LayerDiagnostics> {
    let mut files: Vec<_> = map.iter_files().collect();
    files.sort_by_key(|layer| Reverse(layer.descriptor.end_lsn));
    files.truncate(DatabaseDiagnostics::MAX_LAYER_COUNT.saturating_sub(map.memory_layers.len()));
    let files = files.into_iter().rev().map(|layer| LayerDiagnostics {
        name: layer.descriptor.get_file_name(),
        kind: layer.descriptor.get_extension().to_owned(),
        first_page: layer.descriptor.first_page,
        last_page: layer.descriptor.last_stored_page.max(layer.descriptor.first_page),
        start_lsn: layer.descriptor.start_lsn,
        end_lsn: layer.descriptor.end_lsn,
        byte_count: layer.descriptor.byte_count,
        is_local: layer.is_local(),
    });
    let memory_layers = map.memory_layers.iter().enumerate().map(|(index, layer)| {
        let content = layer.lock_content();
        let is_open = has_open_layer && index + 1 == map.memory_layers.len();
        LayerDiagnostics {
            name: format!("memory-{}", layer.id.sequence),
            kind: if is_open { "open" } else { "frozen" }.to_owned(),
            first_page: 0,
            last_page: content.get_last_commit().page_count.saturating_sub(1),
            start_lsn: layer.start_lsn,
            end_lsn: content.get_last_commit().lsn,
            byte_count: content.get_byte_count(),
            is_local: true,
        }
    });
    files.chain(memory_layers).collect()
}

const READS_PER_RATE_UPDATE: u64 = 16;

impl Attachment {
    pub fn get_load(&self) -> DatabaseLoad {
        DatabaseLoad {
            read_count: self.read_count.get(),
            ingested_bytes: self.ingested_bytes.get(),
            stored_bytes: self.map.load().as_ref().map_or(0, |map| map.get_stored_bytes()),
        }
    }

    /// Updates the read rate by which the cache values new blocks. `interval` is the time since the last call.
    pub(crate) fn sample_rates(self: &Arc<Self>, interval: Duration) {
        let total_count = self.read_count.get();
        let read_count = total_count - self.sampled_read_count.swap(total_count, Ordering::Relaxed);
        let page_count = self.durable.borrow().commit.page_count.max(1);
        let rate = read_count as f32 / interval.as_secs_f32() / page_count as f32;
        self.store.set_page_reads_per_s(rate.max(self.store.get_page_reads_per_s() / 2.0));

        let (total_bytes, page_bytes) =
            (self.ingested_bytes.get(), self.get_page_size().as_usize());
        let (earlier_bytes, earlier_page_count) =
            std::mem::replace(&mut *self.sampled_ingest.lock(), (total_bytes, page_count));
        // Appended pages overwrite nothing.
        let overwritten_count = (total_bytes - earlier_bytes) as f32 / page_bytes as f32
            - page_count.saturating_sub(earlier_page_count) as f32;
        if self
            .store
            .record_overwrite_rate(overwritten_count / interval.as_secs_f32() / page_count as f32)
        {
            let task = self.clone().load_maintained_versions();
            self.spawn_task(&self.scopes.maintenance, Priority::Compaction, "cache fill", task);
        }
    }

    /// Raises the read rate before the next sample, which is at most a second away.
    /// The cache would otherwise evict the first pages
    /// that it fetches for a database which has just become busy.
    pub(crate) fn raise_read_rate(&self) {
        let read_count =
            self.read_count.get().saturating_sub(self.sampled_read_count.load(Ordering::Relaxed));
        if read_count.is_multiple_of(READS_PER_RATE_UPDATE) {
            let page_count = self.durable.borrow().commit.page_count.max(1);
            let rate = read_count as f32 / page_count as f32;
            self.store.set_page_reads_per_s(rate.max(self.store.get_page_reads_per_s()));
        }
    }

    /// Describes the local state. It makes no request and waits for no task.
    pub fn describe(&self) -> DatabaseDiagnostics {
        let (admitted_lsn, unflushed_bytes, is_throttled) = {
            let admission = self.admission.lock();
            let is_throttled = self.find_throttling_cause(&admission, 0).is_some();
            (admission.last_lsn, admission.memory.get_byte_count(), is_throttled)
        };
        let state = match (self.is_active(), self.is_shutdown_finished()) {
            (true, _) if is_throttled => "throttled",
            (true, _) => "active",
            (false, false) => "stopping",
            (false, true) => "stopped",
        };
        let has_open_layer = self.applied.try_lock().is_none_or(|state| state.open_layer.is_some());
        let gate_holders = self.store.scope.get_gate().list_holders();
        let durable = self.durable.borrow().clone();
        let map = self.map.load_full();
        let local_layers =
            map.iter().flat_map(|map| map.iter_files()).filter(|layer| layer.is_local());
        DatabaseDiagnostics {
            status: self.create_status(&durable),
            state: state.to_owned(),
            admitted_lsn,
            flushed_lsn: self.manifest.load().stored.manifest.flushed.lsn,
            unflushed_bytes,
            stored_bytes: self.get_load().stored_bytes,
            local_bytes: local_layers.map(|layer| layer.descriptor.byte_count).sum(),
            read_depth: map.as_ref().map_or(0, |map| map.get_read_depth()),
            last_error: self.last_error.lock().clone(),
            server_shortages: Vec::new(),
            gate_holders: gate_holders
                .into_iter()
                .map(|(name, count)| (name.to_owned(), count))
                .collect(),
            layer_count: map
                .as_ref()
                .map_or(0, |map| map.iter_files().len() + map.memory_layers.len()),
            layers: map.as_ref().map_or_else(Vec::new, |map| describe_layers(map, has_open_layer)),
        }
    }
}
