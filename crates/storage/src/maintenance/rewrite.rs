//! The compaction jobs that replace a file by all or part of its content, in the same position.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_layer_store::{
    BlockProvider, ChunkMerger, FileMap, Layer, LayerStore, Priority, ScanProvider, Uploader,
};
use pagestore_layers::{BlockSource, CommitTable, LayerFileWriter, PageUse, RunPosition};
use pagestore_manifest::LayerDescriptor;
use pagestore_types::{CommitInfo, ErrorCode, Lsn, Operation};

use crate::Result;

/// What pruning does to the records of one page.
enum PageEdit {
    Keep,
    Remove,
    Replace(Bytes),
}

/// The files that replace `input`, or its part in `lsn_range`.
struct Replacement<'a> {
    input: &'a LayerDescriptor,
    lsn_range: (Lsn, Lsn),
    /// Goes into the first file, and is empty afterwards.
    commit_table: CommitTable,
    run_position: RunPosition,
    file: LayerFileWriter,
}

/// Writes what `layer` has above the first through the second of `lsn_range`. For an image both
/// are its LSN.
pub(super) async fn rewrite_layer(
    store: &LayerStore,
    layer: &Arc<Layer>,
    lsn_range: (Lsn, Lsn),
    uploader: &mut Uploader<'_>,
) -> Result<()> {
    let mut provider = ScanProvider::new(store, Priority::Compaction);
    let mut output = start_replacement(layer, lsn_range, &mut provider, uploader).await?;
    let is_in_range =
        |lsn| lsn <= lsn_range.1 && (lsn > lsn_range.0 || layer.descriptor.is_image());
    let mut merger = ChunkMerger::new(provider, std::slice::from_ref(layer));
    while let Some(chunk) = merger.read_chunk().await? {
        for (lsn, operation) in chunk.iter_operations().filter(|&(lsn, _)| is_in_range(lsn)) {
            output.file.push(chunk.page, lsn, operation);
        }
    }
    end_replacement_file(store, &mut output, uploader).await
}

/// Writes what the retained versions need of `layer`. Returns `false`, and writes
/// nothing, if that is all of it.
pub(super) async fn prune_layer(
    store: &LayerStore,
    map: &FileMap,
    layer: &Arc<Layer>,
    uploader: &mut Uploader<'_>,
) -> Result<bool> {
    let input = &layer.descriptor;
    let mut provider = ScanProvider::new(store, Priority::Compaction);
    if !has_page_edit(map, &mut provider, layer).await? {
        return Ok(false);
    }
    let lsn_range = (input.start_lsn, input.end_lsn);
    let mut output = start_replacement(layer, lsn_range, &mut provider, uploader).await?;
    // A recovery without a manifest must not take it for the history of its LSN range.
    output.run_position = RunPosition::Continued;
    let chunk_provider = ScanProvider::new(store, Priority::Compaction);
    let mut merger = ChunkMerger::new(chunk_provider, std::slice::from_ref(layer));
    let mut next_chunk = merger.read_chunk().await?;
    while let Some(page) = next_chunk.as_ref().map(|chunk| chunk.page) {
        // Images can be much larger than the records that they replace.
        let is_full =
            output.file.get_byte_count() as u64 >= store.config.compaction.target_layer_bytes;
        if is_full && !input.is_image() {
            end_replacement_file(store, &mut output, uploader).await?;
        }
        let edit = find_page_edit(map, &mut provider, layer, page).await?;
        if let PageEdit::Replace(data) = &edit {
            let lsn = input.end_lsn.min(map.oldest_lsn);
            match input.is_image() {
                true => _ = output.file.push_page(page, lsn, data),
                false => output.file.push(page, lsn, Operation::Image { data }),
            }
        }
        while let Some(chunk) = next_chunk.take_if(|chunk| chunk.page == page) {
            for (lsn, operation) in chunk.iter_operations() {
                if lsn > map.oldest_lsn || matches!(edit, PageEdit::Keep) {
                    output.file.push(page, lsn, operation);
                }
            }
            next_chunk = merger.read_chunk().await?;
        }
    }
    end_replacement_file(store, &mut output, uploader).await.map(|()| true)
}

async fn start_replacement<'a>(
    layer: &'a Arc<Layer>,
    lsn_range @ (start_lsn, end_lsn): (Lsn, Lsn),
    provider: &mut ScanProvider<'_>,
    uploader: &Uploader<'_>,
) -> Result<Replacement<'a>> {
    let (input, mut commit_table) = (&layer.descriptor, CommitTable::default());
    if let Some(range) = &input.commits {
        let commits: Vec<CommitInfo> =
            provider.resolve(|source| source.list_commits(layer)).await?;
        let [start, end] =
            [start_lsn, end_lsn].map(|lsn| commits.partition_point(|it| it.lsn <= lsn));
        commit_table.extend(&commits[start.max(1) - 1..end], range.max_durability_delay_us);
    }
    let run_position = provider.resolve(|source| {
        Some(match source.get_summary(layer)?.run_position {
            Some(RunPosition::Continued) => RunPosition::Continued,
            _ => RunPosition::Last,
        })
    });
    let (run_position, file) = (run_position.await?, uploader.create_file_writer());
    Ok(Replacement { input, lsn_range, commit_table, run_position, file })
}

async fn end_replacement_file(
    store: &LayerStore,
    output: &mut Replacement<'_>,
    uploader: &mut Uploader<'_>,
) -> Result<()> {
    let (input, commit_table) = (output.input, std::mem::take(&mut output.commit_table));
    let mut file = std::mem::replace(&mut output.file, uploader.create_file_writer());
    if file.get_byte_count() == 0 && commit_table.commits.is_empty() && !input.is_image() {
        return Ok(());
    }
    file.set_run_position(output.run_position.clone());
    let (database_id, name) = (store.database_id, uploader.allocate_name());
    let (mut descriptor, content) =
        file.finish(database_id, name, input.kind, output.lsn_range, &commit_table);
    if input.is_image() {
        (descriptor.first_page, descriptor.last_page) = (input.first_page, input.last_page);
    }
    uploader.push(descriptor, content).await
}

async fn has_page_edit(
    map: &FileMap,
    provider: &mut ScanProvider<'_>,
    layer: &Arc<Layer>,
) -> Result<bool> {
    let mut entries = provider.resolve(|source| source.list_index_entries(layer)).await?;
    entries.dedup_by_key(|entry| entry.get_page());
    for entry in entries {
        let edit = find_page_edit(map, provider, layer, entry.get_page()).await?;
        if !matches!(edit, PageEdit::Keep) {
            return Ok(true);
        }
        pagestore_platform::yield_after_time_slice().await;
    }
    Ok(false)
}

/// A page that damage makes unreadable keeps its records, so that a restored object repairs it.
async fn find_page_edit(
    map: &FileMap,
    provider: &mut ScanProvider<'_>,
    layer: &Arc<Layer>,
    page: u64,
) -> Result<PageEdit> {
    let search = provider.resolve(|source| {
        Some(match map.find_page_use(source, layer, page)? {
            PageUse::Needed => PageEdit::Keep,
            PageUse::Unused => PageEdit::Remove,
            PageUse::Replaceable(data) => PageEdit::Replace(data),
        })
    });
    match search.await {
        Err(error) if error.code == ErrorCode::DataCorrupt => Ok(PageEdit::Keep),
        result => result,
    }
}
