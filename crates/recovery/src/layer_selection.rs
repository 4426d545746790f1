//! Chooses, among the layer objects of a database without a manifest, a set that is provably its
//! history. It is for the databases that [`crate::flush_chain`]
//! cannot recover: those with files of version 1, or without a usable copy of the manifest.
//!
//! The objects include the output of jobs that never finished, and inputs that were about to be
//! deleted. These facts separate them:
//! - A delta with a commit table states its LSN range. One without belongs to a run of several
//!   files, and nothing but the manifest shows whether that run is complete.
//! - A delta that is not the last of its run is incomplete by itself. Version 1 does not state that,
//!   so there only an intact log shows whether the newest flush has finished.
//! - A log drops commits only after their flush has finished. The commits that it still has are
//!   therefore replayed, and not taken from a delta.
//! - A merge deletes its inputs only after it has finished, so inputs are preferred to its output.
//! - A delta is otherwise deleted only below an image of its pages. An image does not state its
//!   page range, so it is used only if it has the first and the last page.
//! - The files of a second partition can all be lost. A delta that does not state that it is a whole
//!   flush therefore counts only if it has the last page, or if the database is too small to be split.

use std::{cmp::Reverse, collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use pagestore_layers::RunPosition;
use pagestore_manifest::LayerDescriptor;
use pagestore_types::{CommitInfo, Lsn, PageSize};

pub(crate) struct StoredLayer {
    /// For an image, it has the range of the stored pages.
    pub descriptor: LayerDescriptor,
    pub commits: Vec<CommitInfo>,
    pub run_position: Option<RunPosition>,
}

impl StoredLayer {
    /// Returns whether this image was pruned. Its pages are then right only for the versions from an
    /// `oldest_lsn` on that it does not state.
    pub fn is_pruned_image(&self) -> bool {
        self.descriptor.is_image() && self.run_position == Some(RunPosition::Continued)
    }
}

#[derive(Debug)]
pub(crate) struct Selection {
    pub layers: Vec<Arc<LayerDescriptor>>,
    pub oldest_lsn: Lsn,
    pub flushed: CommitInfo,
    /// The last LSN of the layers and the log together.
    pub last_lsn: Lsn,
}

/// `logged_lsns` are those from and to which the log leads. The error is for the operator.
pub(crate) fn select_layers(
    layers: &[StoredLayer],
    logged_lsns: Option<RangeInclusive<Lsn>>,
) -> Result<Selection, String> {
    let (images, deltas): (Vec<_>, Vec<_>) =
        layers.iter().map(|layer| &layer.descriptor).partition(|layer| layer.is_image());
    if let Some(delta) = deltas.iter().find(|delta| delta.commits.is_none()) {
        return Err(format!(
            "layer {} is one of several files of a flush or a merge, whose number is unknown",
            delta.name
        ));
    }
    check_no_streamed_commit(layers)?;
    if let Some(image) = images.iter().find(|it| it.first_page > 0 || it.stored_page_count == 0) {
        return Err(format!("layer {} may be the image of a second partition", image.name));
    }
    let commits = merge_commit_tables(layers)?;
    let last_stored_lsn = layers.iter().map(|layer| layer.descriptor.end_lsn).max();
    let flushed_lsns = logged_lsns
        .filter(|lsns| Some(*lsns.end()) >= last_stored_lsn)
        .or(last_stored_lsn.map(|lsn| lsn..=lsn))
        .filter(|lsns| *lsns.end() > Lsn::ZERO)
        .ok_or("no layer and no log has a commit of the database")?;

    let last_deltas = index_by_end_lsn(deltas.clone());
    let select_through = |flushed_lsn: Lsn| {
        let mut chain: Vec<_> = std::iter::successors(last_deltas.get(&flushed_lsn), |delta| {
            last_deltas.get(&delta.start_lsn)
        })
        .map(|&delta| Arc::new(delta.clone()))
        .collect();
        chain.reverse();
        let mut oldest_lsn = chain.first().map_or(flushed_lsn, |delta| delta.start_lsn);
        if oldest_lsn > Lsn::ZERO {
            let is_base = |image: &&&LayerDescriptor| {
                (oldest_lsn..=flushed_lsn).contains(&image.end_lsn)
                    && !layers
                        .iter()
                        .any(|it| it.descriptor.name == image.name && it.is_pruned_image())
                    && (commits.get(&image.end_lsn))
                        .is_some_and(|commit| has_last_page(image, commit.page_count))
            };
            let &image = images.iter().filter(is_base).min_by_key(|image| image.end_lsn)?;
            oldest_lsn = image.end_lsn;
            chain.push(Arc::new(LayerDescriptor {
                first_page: 0,
                last_page: u64::MAX,
                ..image.clone()
            }));
        }
        let flushed = commits.get(&flushed_lsn).copied().unwrap_or_default();
        Some(Selection { layers: chain, oldest_lsn, flushed, last_lsn: *flushed_lsns.end() })
    };
    (std::iter::once(Lsn::ZERO).chain(last_deltas.keys().copied()))
        .filter(|lsn| flushed_lsns.contains(lsn))
        .find_map(select_through)
        .ok_or_else(|| {
            format!(
                "no deltas lead to LSN {} from LSN 0 or from an image that provably has every page",
                flushed_lsns.start()
            )
        })
}

impl Selection {
    /// Fails unless each selected delta provably has every record of its LSN range. The files of other
    /// partitions may be lost, and a merge is the last file of its run also if it covers only the first.
    pub fn check_single_partition(
        &self,
        layers: &[StoredLayer],
        page_size: PageSize,
        min_target_layer_bytes: u64,
    ) -> Result<(), String> {
        let selected = Vec::from_iter(layers.iter().filter(|layer| {
            self.layers.iter().any(|selected| selected.name == layer.descriptor.name)
        }));
        // No file is ended early, and no partition is started, below this size.
        let min_split_bytes = min_target_layer_bytes / 2;
        let is_database_small = (selected.iter().flat_map(|layer| &layer.commits))
            .all(|commit| commit.page_count.saturating_mul(page_size.into()) < min_split_bytes);
        let is_whole = |StoredLayer { descriptor, commits, run_position }: &StoredLayer| {
            let page_count = commits.iter().skip(1).map(|it| it.page_count).max().unwrap_or(0);
            matches!(run_position, Some(RunPosition::LastOfFlush { files }) if files.len() == 1)
                || has_last_page(descriptor, page_count)
                || is_database_small
                    && descriptor.byte_count < min_target_layer_bytes
                    // The boundary of a partition can outlast the shrink that made the database small.
                    && selected.iter().any(|layer| has_last_page(&layer.descriptor, page_count))
        };
        selected.iter().find(|layer| !is_whole(layer)).map_or(Ok(()), |layer| {
            Err(format!(
                "layer {} lacks the last page, so it may cover only a first partition unless every \
                 server had a larger target_layer_size than min_target_layer_size {min_target_layer_bytes}",
                layer.descriptor.name
            ))
        })
    }

    /// Fails unless each selected delta is provably the only file of its run.
    pub fn check_runs_complete(
        &self,
        layers: &[StoredLayer],
        are_logs_intact: bool,
    ) -> Result<(), String> {
        let is_unproven = |StoredLayer { descriptor, run_position, .. }: &&StoredLayer| {
            let is_last_of_run = run_position.as_ref().map(|it| *it != RunPosition::Continued);
            !is_last_of_run.unwrap_or(are_logs_intact || descriptor.end_lsn < self.flushed.lsn)
                && !descriptor.is_image()
                && self.layers.iter().any(|selected| selected.name == descriptor.name)
        };
        layers.iter().find(is_unproven).map_or(Ok(()), |layer| {
            Err(format!(
                "layer {} may be the first of several files of a flush or a merge, and no other exists",
                layer.descriptor.name
            ))
        })
    }
}

pub(crate) fn check_no_streamed_commit(layers: &[StoredLayer]) -> Result<(), String> {
    let mut names = layers.iter().map(|layer| layer.descriptor.name);
    names.find(|name| name.is_provisional()).map_or(Ok(()), |name| {
        Err(format!(
            "layer {name} is from a streamed commit, and only the manifest shows whether that finished"
        ))
    })
}

/// Fails unless all tables are parts of one history.
pub(crate) fn merge_commit_tables(
    layers: &[StoredLayer],
) -> Result<BTreeMap<Lsn, CommitInfo>, String> {
    let all_commits = layers.iter().flat_map(|layer| &layer.commits);
    let commits: BTreeMap<_, _> = all_commits.map(|commit| (commit.lsn, *commit)).collect();
    for StoredLayer { descriptor, commits: table, .. } in layers {
        let merged = commits.range(descriptor.start_lsn..).map(|(_, commit)| commit);
        if !merged.take(table.len()).eq(table) {
            return Err(format!("layer {} and another have different commits", descriptor.name));
        }
    }
    Ok(commits)
}

/// Returns, for each end LSN, the delta from which deltas lead back furthest. Among equals it
/// returns the shortest.
fn index_by_end_lsn(mut deltas: Vec<&LayerDescriptor>) -> BTreeMap<Lsn, &LayerDescriptor> {
    deltas.retain(|delta| delta.start_lsn < delta.end_lsn);
    deltas.sort_by_key(|delta| (delta.end_lsn, Reverse(delta.start_lsn)));
    let (mut first_lsns, mut last_deltas) = (BTreeMap::new(), BTreeMap::new());
    for delta in deltas {
        let first_lsn = first_lsns.get(&delta.start_lsn).copied().unwrap_or(delta.start_lsn);
        if first_lsns.get(&delta.end_lsn).is_none_or(|&other_lsn| first_lsn < other_lsn) {
            first_lsns.insert(delta.end_lsn, first_lsn);
            last_deltas.insert(delta.end_lsn, delta);
        }
    }
    last_deltas
}

fn has_last_page(layer: &LayerDescriptor, page_count: u64) -> bool {
    page_count.saturating_sub(1) <= layer.last_page
}

#[cfg(test)]
mod tests {
    use pagestore_layers::{CommitTable, LayerFileWriter, rebuild_descriptor};
    use pagestore_manifest::{LayerId, LayerKind, Manifest, ObjectName};
    use pagestore_types::{DatabaseId, Generation, LogId, Operation, Timestamp};

    use super::*;
    use crate::image_base::rebuild_from_images;

    const DELTA: LayerKind = LayerKind::Delta { partition_start: 0 };

    /// The database has three pages at every LSN.
    fn create_layer(kind: LayerKind, pages: &[u64], lsns: &[u64]) -> StoredLayer {
        let (start_lsn, end_lsn) = (Lsn(lsns[0]), Lsn(lsns[lsns.len() - 1]));
        let mut file = LayerFileWriter::new(PageSize::MIN, false);
        pages
            .iter()
            .for_each(|&page| file.push(page, end_lsn, Operation::Image { data: &[1; 512] }));
        let create_commit = |&lsn| CommitInfo { lsn: Lsn(lsn), time: Timestamp(0), page_count: 3 };
        let commits: Vec<_> = lsns.iter().filter(|_| lsns.len() > 1).map(create_commit).collect();
        let id = LayerId { log_id: LogId(1), sequence: start_lsn.0 * 10 + end_lsn.0 };
        let name = ObjectName { generation: Generation(1), id };
        let table = CommitTable { commits: commits.clone(), max_durability_delay_us: 0 };
        let (descriptor, content) =
            file.finish(DatabaseId(1), name, kind, (start_lsn, end_lsn), &table);
        assert_eq!(
            rebuild_descriptor(&content.list_pieces().concat(), kind).unwrap().0,
            descriptor
        );
        StoredLayer { descriptor, commits, run_position: Some(RunPosition::Last) }
    }

    fn create_delta(lsns: &[u64]) -> StoredLayer {
        create_layer(DELTA, &[0, 2], lsns)
    }

    /// Returns the sequence numbers of the selected layers, and the oldest and the flushed LSN.
    fn select_sequences(
        layers: &[StoredLayer],
        log: Option<[u64; 2]>,
    ) -> Option<(Vec<u64>, u64, u64)> {
        let selection =
            select_layers(layers, log.map(|[start, end]| Lsn(start)..=Lsn(end))).ok()?;
        let sequences = selection.layers.iter().map(|layer| layer.name.id.sequence).collect();
        Some((sequences, selection.oldest_lsn.0, selection.flushed.lsn.0))
    }

    #[test]
    fn a_merge_output_is_used_only_if_an_input_is_gone() {
        let layers = [create_delta(&[0, 1]), create_delta(&[1, 2]), create_delta(&[0, 1, 2])];
        assert_eq!(select_sequences(&layers, None), Some((vec![1, 12], 0, 2)));
        assert_eq!(select_sequences(&layers[1..], None), Some((vec![2], 0, 2)));
    }

    #[test]
    fn commits_that_the_log_has_are_replayed() {
        let layers = [create_delta(&[0, 1, 2]), create_delta(&[2, 3])];
        assert_eq!(select_sequences(&layers, Some([1, 5])), Some((vec![2], 0, 2)));
        assert_eq!(select_sequences(&layers, Some([0, 5])), Some((vec![], 0, 0)));
        assert_eq!(select_sequences(&layers, Some([0, 2])), Some((vec![2, 23], 0, 3)));
        assert_eq!(select_sequences(&layers, Some([4, 5])), None);
    }

    #[test]
    fn an_image_is_the_base_only_if_it_has_every_page() {
        let create_image = |pages, lsn| create_layer(LayerKind::Image, pages, &[lsn]);
        let select_with = |image| select_sequences(&[create_delta(&[2, 3, 4]), image], None);
        assert_eq!(select_with(create_image(&[0, 2], 3)), Some((vec![24, 33], 3, 4)));
        assert_eq!(select_with(create_image(&[0], 2)), None);
        assert_eq!(select_with(create_image(&[0], 3)), None);
        assert_eq!(select_with(create_image(&[0, 2], 1)), None);
    }

    #[test]
    fn a_pruned_image_is_no_base() {
        let empty = Manifest::new(DatabaseId(1), PageSize::MIN, None, None);
        for (position, is_base) in [(RunPosition::Last, true), (RunPosition::Continued, false)] {
            let mut layers = [create_layer(LayerKind::Image, &[0, 2], &[2]), create_delta(&[2, 3])];
            layers[0].run_position = Some(position);
            layers[1].run_position = Some(RunPosition::LastOfFlush { files: [(23, DELTA)].into() });
            let is_rebuilt = rebuild_from_images(&empty, &layers, None).is_ok();
            assert_eq!([select_layers(&layers, None).is_ok(), is_rebuilt], [is_base; 2]);
        }
    }

    #[test]
    fn the_deltas_of_a_first_partition_are_not_taken_for_the_whole_database() {
        let layers =
            [create_layer(DELTA, &[0], &[0, 2]), create_layer(LayerKind::Image, &[2], &[2])];
        assert_eq!(select_sequences(&layers, None), None);
        let check_layers = |layers, target_bytes| {
            let selection = select_layers(layers, None).unwrap();
            selection.check_single_partition(layers, PageSize::MIN, target_bytes)
        };
        assert!(check_layers(&layers[..1], u64::MAX).is_err());
        let split = [create_delta(&[0, 2]), create_layer(DELTA, &[0], &[2, 4])];
        assert!(check_layers(&split, 2048).is_err());
        assert_eq!(check_layers(&split, 4096), Ok(()));
        let middle = [create_layer(DELTA, &[0], &[0, 2]), create_delta(&[2, 4])];
        assert!(check_layers(&middle, 2048).is_err());
        let whole_delta = [create_delta(&[0, 2])];
        assert_eq!(check_layers(&whole_delta, 0), Ok(()));
    }

    #[test]
    fn a_streamed_commit_that_may_not_have_finished_is_refused() {
        let mut streamed = create_delta(&[2, 3]);
        streamed.descriptor.name = streamed.descriptor.name.into_provisional();
        assert_eq!(select_sequences(&[create_delta(&[0, 2]), streamed], None), None);
    }

    #[test]
    fn a_gap_a_fork_or_a_run_of_several_files_is_refused() {
        for other in [create_delta(&[3, 4]), create_delta(&[0, 3]), create_layer(DELTA, &[9], &[2])]
        {
            assert_eq!(select_sequences(&[create_delta(&[0, 2]), other], None), None);
        }
        assert_eq!(select_sequences(&[], None), None);
    }
}
