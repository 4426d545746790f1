//! Divides a workload among generator processes that do not communicate.
//!
//! The arrivals on each slot are independent, so shards that own disjoint slots and start at the
//! same time send exactly the load of one process.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::random::{Purpose, Seed};

/// One of `count` generator processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Shard {
    /// The first shard samples the nodes, and performs or observes the actions on them.
    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }

    /// Lists this shard's part of the slots of a group. The slots are shuffled, because round
    /// robin would repeat their placement and send each shard's traffic to one server.
    pub(crate) fn select_slots(self, group_slots: Range<usize>) -> Vec<usize> {
        let seed = Seed::new(0, Purpose::Shards);
        let (first_slot, slot_count) = (group_slots.start, group_slots.len() as u32);
        let is_owned = |&slot_index: &usize| {
            let position = seed.permute((slot_index - first_slot) as u32, slot_count);
            (first_slot + position as usize) % self.count == self.index
        };
        group_slots.filter(is_owned).collect()
    }

    /// The shards that own slots of a group take turns with its actions.
    pub(crate) fn performs_action(self, group_slots: Range<usize>, action_index: usize) -> bool {
        let owner_count = group_slots.len().min(self.count);
        (group_slots.start + action_index % owner_count) % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text.split_once('/'))
            .and_then(|(index, count)| {
                Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
            })
            .filter(|shard| shard.index < shard.count)
            .ok_or_else(|| "expected INDEX/COUNT, with INDEX from 0 to COUNT - 1".to_owned())
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_slot_has_one_shard_and_each_action_one_shard_that_has_a_slot() {
        let shards = Vec::from_iter((0..4).map(|index| Shard { index, count: 4 }));
        for group_slots in [0..100, 7..8, 10..13] {
            let select = |shard: &Shard| shard.select_slots(group_slots.clone());
            let mut slots = Vec::from_iter(shards.iter().flat_map(select));
            slots.sort_unstable();
            assert!(slots.into_iter().eq(group_slots.clone()));
            for action_index in 0..8 {
                let performs =
                    |shard: &&Shard| shard.performs_action(group_slots.clone(), action_index);
                let [performer] = Vec::from_iter(shards.iter().filter(performs))[..] else {
                    panic!("action {action_index} on {group_slots:?} needs one performer");
                };
                assert!(!select(performer).is_empty());
            }
        }
    }
}
