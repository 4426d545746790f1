//! Reports the state of an attachment to operators and to the controller.

use std::cmp::Reverse;

use pagestore_layer_store::FileMap;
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

impl Attachment {
    pub fn get_load(&self) -> DatabaseLoad {
        DatabaseLoad {
            read_count: self.view.get_traffic().read_count.get(),
            follower_read_count: self.view.get_traffic().follower_read_count.get(),
            ingested_bytes: self.view.get_traffic().ingested_bytes.get(),
            stored_bytes: self.view.peek_map().as_ref().map_or(0, |map| map.get_stored_bytes()),
        }
    }

    /// Describes the local state. It makes no request and waits for no task.
    pub fn describe(&self) -> DatabaseDiagnostics {
        let (admitted_lsn, unflushed_bytes) =
            (self.writer.get_admitted_lsn(), self.queue.get_unflushed_bytes());
        let is_throttled = self.backpressure.is_throttled();
        let state = match (self.is_active(), self.is_shutdown_finished()) {
            (true, _) if is_throttled => "throttled",
            (true, _) => "active",
            (false, false) => "stopping",
            (false, true) => "stopped",
        };
        let has_open_layer = self.queue.may_have_open_layer();
        let gate_holders = self.store.scope.get_gate().list_holders();
        let durable = self.view.get_durable_state();
        let map = self.view.load_map().ok();
        let local_layers =
            map.iter().flat_map(|map| map.iter_files()).filter(|layer| layer.is_local());
        DatabaseDiagnostics {
            status: self.versions.create_status(&durable),
            state: state.to_owned(),
            read_latency: self.view.read_latency.compute_summary(),
            commit_latency: self.view.commit_latency.compute_summary(),
            admitted_lsn,
            flushed_lsn: self.manifest.peek_committed().stored.manifest.flushed.lsn,
            unflushed_bytes,
            stored_bytes: self.get_load().stored_bytes,
            local_bytes: local_layers.map(|layer| layer.descriptor.byte_count).sum(),
            read_depth: map.as_ref().map_or(0, |map| map.get_read_depth()),
            last_error: self.tasks.get_last_error(),
            server_shortages: Vec::new(),
            followers: self.feed.list_followers(),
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
