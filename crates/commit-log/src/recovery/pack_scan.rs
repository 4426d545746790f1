//! Replaces a damaged checkpoint by the indexes of the packs, for a salvage. A checkpoint is the only
//! reference to up to an hour of commits of every small database.

use pagestore_bucket::Bucket;
use pagestore_types::{LogId, Lsn};

use super::{
    final_checkpoint::FIRST_SALVAGE_NUMBER, listing::LogListing, salvage::DamageList,
    sealed_log::read_container,
};
use crate::{
    LogError,
    format::{ObjectName, Run},
    run_table::RunTable,
};

/// Returns `later_runs`, preceded by the runs of all packs that do not end after them.
///
/// Merges make the order of the packs differ from that of the log, so the runs are sorted by their last
/// LSN. They can overlap, and include covered commits and bulk data that was never acknowledged.
pub(super) async fn prepend_pack_runs(
    bucket: &Bucket,
    log_id: LogId,
    later_runs: &RunTable,
    damage: &mut DamageList,
) -> Result<RunTable, LogError> {
    let precedes_later_runs = |run: &Run| {
        let mut lsns = later_runs.iter_stream_runs(run.stream).map(|later| later.bounds.max_lsn);
        lsns.find(|&lsn| lsn > Lsn::ZERO).is_none_or(|lsn| run.bounds.max_lsn <= lsn)
    };
    let mut runs = Vec::new();
    for &sequence in LogListing::read(bucket, log_id).await?.packs.range(..FIRST_SALVAGE_NUMBER) {
        let pack = read_container(bucket, log_id, ObjectName::Pack(sequence)).await;
        let pack_runs =
            damage.record_corruption(pack)?.flatten().into_iter().flat_map(|it| it.runs);
        runs.extend(pack_runs.filter(precedes_later_runs));
    }
    runs.sort_by_key(|run| run.bounds.max_lsn);
    runs.extend(later_runs.iter_runs().cloned());
    let mut table = RunTable::default();
    table.append_runs(runs);
    Ok(table)
}
