//! The bounded list of writer epochs that a database remembers.
//!
//! Writers that take turns start an epoch per commit, so the recent ones can cover only a second. Of
//! the older ones, the list keeps what clients can still ask for:
//! - The last epoch of each writer, which tells it whether its last commit is stored.
//! - The first and the last epoch of each attachment. Those in between are consecutive numbers, so
//!   each is known to be part of the history, which confirms a reader's version.
//!
//! Invariants:
//! - Epochs ascend, and each ends at the `start_lsn` of the next entry.
//! - Where epochs are omitted, the one before them is repeated with its final LSN.
//! - Omitted epochs have the same attachment as the entries on both sides of them.

use std::{collections::BTreeSet, ops::RangeInclusive};

use pagestore_types::{Lsn, WriterEpoch, WriterEpochStart};

const RECENT_EPOCH_COUNT: usize = 1024;
/// A flush stores this many of the recent epochs, and a release all.
const FLUSHED_RECENT_EPOCH_COUNT: usize = 32;
const MAX_OLD_EPOCH_COUNT: usize = 96;
/// Leaves room for many appends between two trims.
const MAX_ENTRY_COUNT: usize = RECENT_EPOCH_COUNT + 4 * MAX_OLD_EPOCH_COUNT;

pub(crate) fn get_last_epoch(epochs: &[WriterEpochStart]) -> WriterEpoch {
    epochs.last().map_or(WriterEpoch::ZERO, |start| start.epoch)
}

/// Appends `start` to `epochs` unless they have it already.
pub(crate) fn record_writer_epoch(epochs: &mut Vec<WriterEpochStart>, start: WriterEpochStart) {
    if get_last_epoch(epochs) < start.epoch {
        epochs.push(start);
        if epochs.len() > MAX_ENTRY_COUNT {
            *epochs = trim_epochs(epochs, RECENT_EPOCH_COUNT);
        }
    }
}

pub(crate) fn select_flushed_epochs(epochs: &[WriterEpochStart]) -> Vec<WriterEpochStart> {
    trim_epochs(epochs, FLUSHED_RECENT_EPOCH_COUNT)
}

fn trim_epochs(entries: &[WriterEpochStart], recent_count: usize) -> Vec<WriterEpochStart> {
    let epochs = Vec::from_iter(entries.chunk_by(|a, b| a.epoch == b.epoch));
    let starts_attachment = |index: usize| {
        index == 0
            || matches!(epochs[index - 1], [previous] if previous.epoch.next() != epochs[index][0].epoch)
    };
    let mut writer_ids = BTreeSet::new();
    let is_kept = |&index: &usize| {
        writer_ids.insert(epochs[index][0].token.get_writer_id())
            || index + recent_count >= epochs.len()
            || starts_attachment(index)
            || starts_attachment(index + 1)
    };
    let kept_indexes: BTreeSet<_> =
        (0..epochs.len()).rev().filter(is_kept).take(recent_count + MAX_OLD_EPOCH_COUNT).collect();
    let mut trimmed = Vec::new();
    for &index in &kept_indexes {
        trimmed.extend_from_slice(epochs[index]);
        if let [[start], [next, ..], ..] = epochs[index..]
            && !kept_indexes.contains(&(index + 1))
        {
            trimmed.push(WriterEpochStart { start_lsn: next.start_lsn, ..*start });
        }
    }
    trimmed
}

/// Returns the first and the last LSN during `epoch`, if they are remembered. The last LSN of the
/// current epoch is `durable_lsn`.
pub(crate) fn find_epoch_lsns(
    epochs: &[WriterEpochStart],
    durable_lsn: Lsn,
    epoch: WriterEpoch,
) -> Option<RangeInclusive<Lsn>> {
    if epoch == WriterEpoch::ZERO {
        return Some(Lsn::ZERO..=Lsn::ZERO);
    }
    let index = epochs.partition_point(|start| start.epoch < epoch);
    let start = epochs.get(index).filter(|start| start.epoch == epoch)?;
    Some(start.start_lsn..=epochs.get(index + 1).map_or(durable_lsn, |next| next.start_lsn))
}

/// Returns whether `lsn` was durable during `epoch`, as far as that is remembered.
pub(crate) fn has_version(
    epochs: &[WriterEpochStart],
    durable_lsn: Lsn,
    lsn: Lsn,
    epoch: WriterEpoch,
) -> bool {
    let final_lsn = match epochs.split_at(epochs.partition_point(|start| start.epoch < epoch)) {
        ([.., a, b], [next, ..]) if a.epoch == b.epoch && epoch < next.epoch => {
            Some(next.start_lsn)
        }
        _ => find_epoch_lsns(epochs, durable_lsn, epoch).map(|lsns| *lsns.end()),
    };
    Some(lsn) <= final_lsn
}

pub(crate) fn may_have_forgotten(epochs: &[WriterEpochStart], epoch: WriterEpoch) -> bool {
    epochs.len() >= FLUSHED_RECENT_EPOCH_COUNT && epoch < epochs[0].epoch
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pagestore_types::WriterToken;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn a_trimmed_list_confirms_the_same_versions_and_the_last_epoch_of_each_writer() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut all, mut trimmed, mut last_epochs) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut epoch, mut lsn) = (WriterEpoch::ZERO, Lsn::ZERO);
        for index in 0..20_000 {
            epoch.0 += if index % 3000 == 0 { 50 } else { 1 };
            // One writer stops after every 1,000 epochs.
            let writer_id = random.random_range(index / 1000..24);
            let token = WriterToken::new(writer_id, index);
            all.push(WriterEpochStart { epoch, start_lsn: lsn, token });
            record_writer_epoch(&mut trimmed, all[all.len() - 1]);
            last_epochs.insert(writer_id, epoch);
            lsn.0 += random.random_range(0..3);
            if index % 7000 == 0 {
                trimmed = select_flushed_epochs(&trimmed);
            }
            assert!(trimmed.len() <= MAX_ENTRY_COUNT);
        }
        for epoch in (1..epoch.0 + 10).map(WriterEpoch) {
            let [expected, actual] = [&all, &trimmed].map(|list| find_epoch_lsns(list, lsn, epoch));
            if actual.is_some() || last_epochs.values().any(|last| *last == epoch) {
                assert_eq!(actual, expected, "epoch {epoch}");
            }
            let final_lsn = expected.as_ref().map_or(Lsn::ZERO, |lsns| *lsns.end());
            assert_eq!(
                has_version(&trimmed, lsn, final_lsn, epoch),
                expected.is_some(),
                "epoch {epoch}"
            );
        }
    }
}
