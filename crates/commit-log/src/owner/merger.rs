//! The task that merges packs, which bounds the requests of a recovery and the size of the log.
//!
//! It changes only the ledger. The next checkpoint publishes the result and deletes the sources,
//! so a long merge never delays a trim.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagestore_types::DatabaseId;
use tokio::time::{Instant, timeout_at};

use super::{
    ledger::{CheckpointDemand, ErasureRequests, PackInfo},
    rewrite::rewrite_runs,
    shared::SharedState,
};
use crate::{
    LogConfig, LogError,
    format::{ObjectName, Run},
    packing::{PackPlan, TARGET_RUN_BYTES, plan_packs},
    run_table::RunTable,
};

/// A pack is sparse if it is more than this many times the size of its uncovered runs.
const MAX_SPACE_AMPLIFICATION: u64 = 4;

/// Less garbage than this in a pack does not justify a rewrite.
const MIN_RECLAIMED_BYTES: u64 = 256 << 10;

/// A bulk pack that is more than this many times the size of its uncovered runs gets only a fifth of
/// the grace period. The last commits of a few databases would otherwise retain a whole bulk load.
const EARLY_SPACE_AMPLIFICATION: u64 = 16;

/// A pack of this age is rewritten if any of its runs is covered. A database that flushes rarely would
/// otherwise keep the deleted or expired data of others in the log.
const ERASURE_AGE: Duration = Duration::from_secs(90);
/// The same after a request for one of its databases. It bounds the rewrites that frequent requests cause.
const REQUESTED_ERASURE_AGE: Duration = Duration::from_secs(10);
/// A request also applies to the packs of a checkpoint or merge that was running, so it is kept this long.
const ERASURE_REQUEST_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct PackUsage {
    info: PackInfo,
    live_bytes: u64,
    run_count: u64,
    erasure_age: Duration,
    /// A caller waits for the erasure of a database that the pack can have.
    is_awaited: bool,
}

impl PackUsage {
    fn is_sparse(&self) -> bool {
        self.info.byte_count > self.live_bytes * MAX_SPACE_AMPLIFICATION
            && self.info.byte_count >= self.live_bytes + MIN_RECLAIMED_BYTES
    }

    /// Returns `None` if no run is covered, or if the pack cannot be read.
    fn get_erasure_time(&self) -> Option<Instant> {
        let time = self.info.earliest_merge_time? + self.erasure_age;
        (self.live_bytes < self.info.run_bytes).then_some(time)
    }

    fn is_erasure_awaited(&self) -> bool {
        self.is_awaited && self.get_erasure_time().is_some()
    }

    fn is_mergeable(&self, now: Instant, grace_period: Duration) -> bool {
        let is_early =
            self.is_sparse() && self.info.byte_count > self.live_bytes * EARLY_SPACE_AMPLIFICATION;
        let advance = if is_early { grace_period * 4 / 5 } else { Duration::ZERO };
        self.info.earliest_merge_time.is_some_and(|time| time <= now + advance)
    }

    /// Concatenating runs that are already large saves recovery few requests per copied byte.
    fn has_small_runs(&self) -> bool {
        self.live_bytes / self.run_count < TARGET_RUN_BYTES / 2
    }
}

pub(super) async fn run_merger(shared: Arc<SharedState>) {
    let mut next_check_time = None;
    loop {
        let wakeup = shared.merger_wakeup.notified();
        let wait_until_due = async {
            match next_check_time {
                Some(deadline) => _ = timeout_at(deadline, wakeup).await,
                None => wakeup.await,
            }
        };
        if shared.stopped.run_until_cancelled(wait_until_due).await.is_none() {
            return;
        }
        let mut waiters = std::mem::take(&mut shared.ledger.lock().erasure_waiters);
        waiters.retain(|waiter| !waiter.merged.is_closed());
        let awaited_ids = BTreeSet::from_iter(waiters.iter().map(|waiter| waiter.database_id));
        let snapshot = {
            let runs = shared.lock_runs();
            let mut ledger = shared.ledger.lock();
            ledger
                .erasure_requests
                .retain(|_, (_, time)| time.elapsed() < ERASURE_REQUEST_DURATION);
            Arc::new((runs.clone(), ledger.packs.clone(), ledger.erasure_requests.clone()))
        };
        let (config, now) = (shared.config.clone(), Instant::now());
        let analysis = shared.analyze_snapshot(&snapshot, move |(runs, packs, requests)| {
            plan_merge(runs, measure_packs(runs, packs, requests, &awaited_ids), now, &config)
        });
        let (Ok(plan), Ok(())) = (analysis.await, shared.drop_snapshot(snapshot).await) else {
            return;
        };
        next_check_time = plan.next_check_time;
        if let Some(group) = plan.group
            && !merge_packs(&shared, plan.packs, group).await
        {
            // The next checkpoint wakes this task.
            shared.ledger.lock().erasure_waiters.append(&mut waiters);
        }
        waiters.into_iter().for_each(|waiter| _ = waiter.merged.send(()));
    }
}

struct MergePlan {
    packs: Vec<PackPlan>,
    /// The group of the new packs, or `None` if no merge is due.
    group: Option<u64>,
    /// The next time at which the last pack becomes mergeable, or the erasure of one is due.
    next_check_time: Option<Instant>,
}

fn plan_merge(
    runs: &RunTable,
    usages: BTreeMap<u64, PackUsage>,
    now: Instant,
    config: &LogConfig,
) -> MergePlan {
    let merge_times = usages.values().filter_map(|usage| usage.info.earliest_merge_time);
    let erasure_times = usages.values().filter_map(PackUsage::get_erasure_time);
    let sources = select_packs(&usages, now, config);
    let group = sources.iter().map(|sequence| usages[sequence].info.group).max();
    let is_selected = |run: &Run| run.get_pack_sequence().is_some_and(|id| sources.contains(&id));
    MergePlan {
        packs: group
            .map_or(Vec::new(), |_| plan_packs(runs, is_selected, config.rewritten_pack_bytes)),
        group,
        next_check_time: erasure_times.chain(merge_times.max()).filter(|&time| time > now).min(),
    }
}

/// Returns whether every pack has been written.
async fn merge_packs(shared: &Arc<SharedState>, plans: Vec<PackPlan>, group: u64) -> bool {
    let mut result = rewrite_runs(shared, plans, group).await;
    if matches!(result, Err(LogError::Corrupt { .. })) {
        // A pack is also missing if another process has sealed and trimmed the log.
        match shared.stopped.run_until_cancelled(shared.ensure_header_open()).await {
            None | Some(Err(LogError::Closed(_))) => return false,
            // Without the header the cause is unknown, so the next merge reads the pack again.
            Some(Err(error)) => result = Err(error),
            Some(Ok(())) => {}
        }
    }
    let mut ledger = shared.ledger.lock();
    ledger.request_checkpoint(CheckpointDemand::AfterInterval);
    let has_succeeded = result.is_ok();
    match result {
        Ok(_) | Err(LogError::Closed(_)) => {}
        Err(LogError::Corrupt { key, reason }) => {
            // A pack that the ledger has dropped was covered and deleted during the merge.
            if let Some(ObjectName::Pack(sequence)) = ObjectName::parse(&key)
                && let Some(info) = ledger.packs.get_mut(&sequence)
            {
                tracing::error!(key, reason, "a pack of the commit log is corrupt");
                info.earliest_merge_time = None;
            }
        }
        Err(error) => {
            tracing::warn!(log_id = %shared.log_id, %error, "a merge of log packs failed")
        }
    }
    has_succeeded
}

fn measure_packs(
    runs: &RunTable,
    packs: &BTreeMap<u64, PackInfo>,
    requests: &ErasureRequests,
    awaited_ids: &BTreeSet<DatabaseId>,
) -> BTreeMap<u64, PackUsage> {
    let mut usages = BTreeMap::new();
    for run in runs.iter_runs() {
        let Some(sequence) = run.get_pack_sequence() else { continue };
        let create_usage = || {
            let info @ PackInfo { id_bounds: (first_id, last_id), .. } = packs[&sequence];
            let mut requests = requests.range(first_id..).take_while(|&(&id, _)| id <= last_id);
            let is_requested = requests.any(|(_, &(group, _))| info.group <= group);
            let erasure_age = if is_requested { REQUESTED_ERASURE_AGE } else { ERASURE_AGE };
            let is_awaited = awaited_ids.range(first_id..).next().is_some_and(|&id| id <= last_id);
            PackUsage { info, live_bytes: 0, run_count: 0, erasure_age, is_awaited }
        };
        let usage = usages.entry(sequence).or_insert_with(create_usage);
        usage.live_bytes += run.get_byte_count();
        usage.run_count += 1;
    }
    usages
}

/// Selects the sparse packs, those whose erasure is due, and the oldest group that is no larger than
/// all newer groups together, with those groups.
///
/// Each group that remains is larger than all newer ones together. The number of groups, and the
/// number of times that a byte is copied, are therefore logarithmic in the uncovered bytes.
fn select_packs(
    usages: &BTreeMap<u64, PackUsage>,
    now: Instant,
    config: &LogConfig,
) -> BTreeSet<u64> {
    let candidates =
        || usages.iter().filter(|(_, usage)| usage.is_mergeable(now, config.bulk_grace_period));
    let mut group_bytes = BTreeMap::<u64, u64>::new();
    for (_, usage) in candidates().filter(|(_, usage)| usage.has_small_runs()) {
        *group_bytes.entry(usage.info.group).or_default() += usage.live_bytes;
    }
    let (mut first_merged_group, mut newer_bytes) = (u64::MAX, 0);
    for (newer_count, (&group, &live_bytes)) in group_bytes.iter().rev().enumerate() {
        if live_bytes <= newer_bytes && newer_count + 1 >= config.min_merge_width {
            first_merged_group = group;
        }
        newer_bytes += live_bytes;
    }
    candidates()
        .filter(|(_, usage)| {
            usage.is_sparse()
                || usage.get_erasure_time().is_some_and(|time| time <= now)
                || (usage.has_small_runs() && usage.info.group >= first_merged_group)
        })
        .chain(usages.iter().filter(|(_, usage)| usage.is_erasure_awaited()))
        .map(|(&sequence, _)| sequence)
        .collect()
}
