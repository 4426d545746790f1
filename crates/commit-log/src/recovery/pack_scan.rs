//! Replaces a damaged checkpoint by the indexes of the packs, for a salvage. A checkpoint is the only
//! reference to the unflushed commits of every database.

use pagestore_types::{LogId, Lsn};

use super::{LogRecovery, salvage::DamageList, sealed_log::read_container};
use crate::{
    LogError,
    format::{FragmentHeader, ObjectName, Run, decode_fragments},
    run_table::RunTable,
};

/// Returns `later_runs`, preceded by the runs of all `packs` that do not end after them.
pub(super) async fn prepend_pack_runs(
    recovery: &LogRecovery,
    log_id: LogId,
    packs: impl Iterator<Item = &u64>,
    later_runs: &RunTable,
    damage: &mut DamageList,
) -> Result<RunTable, LogError> {
    let precedes_later_runs = |run: &Run| {
        let mut lsns = later_runs.iter_stream_runs(run.stream).map(|later| later.bounds.max_lsn);
        lsns.find(|&lsn| lsn > Lsn::ZERO).is_none_or(|lsn| run.bounds.max_lsn <= lsn)
    };
    let mut runs = read_pack_runs(recovery, log_id, packs, precedes_later_runs, damage).await?;
    runs.extend(later_runs.iter_runs().cloned());
    let mut table = RunTable::default();
    table.append_runs(runs);
    Ok(table)
}

/// Returns the runs of `packs` that `is_selected` accepts.
///
/// Merges make the order of the packs differ from that of the log, so the runs are sorted.
/// They can overlap, and include covered commits and bulk data that was never acknowledged.
pub(super) async fn read_pack_runs(
    recovery: &LogRecovery,
    log_id: LogId,
    packs: impl Iterator<Item = &u64>,
    is_selected: impl Fn(&Run) -> bool,
    damage: &mut DamageList,
) -> Result<Vec<Run>, LogError> {
    let mut runs = Vec::new();
    for &sequence in packs {
        let pack = read_container(&recovery.bucket, log_id, ObjectName::Pack(sequence)).await;
        let pack_runs =
            damage.record_corruption(pack)?.flatten().into_iter().flat_map(|it| it.runs);
        runs.extend(pack_runs.filter(&is_selected).map(|run| Run { content: None, ..run }));
    }
    sort_runs(recovery, log_id, runs, damage).await
}

/// Sorts the runs of each stream by their last LSN, and then by their first fragment.
///
/// An index does not tell the order of the runs that end within one commit, or the LSN of a run that has
/// only writer epochs. Such runs are read, and left out if they are damaged.
async fn sort_runs(
    recovery: &LogRecovery,
    log_id: LogId,
    mut runs: Vec<Run>,
    damage: &mut DamageList,
) -> Result<Vec<Run>, LogError> {
    let get_end = |run: &Run| (run.stream, run.bounds.max_lsn);
    runs.sort_by_key(get_end);
    let mut keyed_runs = Vec::with_capacity(runs.len());
    for group in Vec::from_iter(runs.chunk_by(|left, right| get_end(left) == get_end(right))) {
        for run in group {
            let max_lsn = run.bounds.max_lsn;
            let position = if group.len() == 1 && max_lsn > Lsn::ZERO {
                Some((max_lsn, Lsn::ZERO, 0))
            } else {
                let contents = recovery.fetcher.fetch_runs(log_id, std::slice::from_ref(run)).await;
                let contents = damage.record_corruption(contents)?.into_iter().flatten();
                let mut fragments = contents.flat_map(decode_fragments).map_while(Result::ok);
                fragments.find_map(|fragment| match fragment.header {
                    FragmentHeader::Batch { commit, batch_index, .. } => {
                        Some((max_lsn, commit.previous_lsn, batch_index))
                    }
                    FragmentHeader::WriterEpoch(start) => {
                        (max_lsn == Lsn::ZERO).then_some((start.start_lsn, Lsn::MAX, start.epoch.0))
                    }
                })
            };
            keyed_runs.extend(position.map(|position| ((run.stream, position), run.clone())));
        }
    }
    keyed_runs.sort_by_key(|&(key, _)| key);
    Ok(keyed_runs.into_iter().map(|(_, run)| run).collect())
}
