//! What follows from a workload before it runs: its databases, and the rate of each stream on each.

use std::ops::Range;

use rand::Rng;

use crate::{
    random::{Purpose, Seed},
    records::RecordShape,
    shard::Shard,
    workload::{InitialState, Stream, Workload},
};

/// A workload with its names resolved and its initial draws made.
pub(crate) struct Plan {
    pub workload: Workload,
    pub shard: Shard,
    /// The slots of all groups, in the order of the groups.
    pub slots: Vec<Slot>,
    pub groups: Vec<GroupPlan>,
    pub streams: Vec<StreamPlan>,
    pub initial_record_shape: RecordShape,
}

/// One member of a group. Deletes and creates make it hold different databases over time.
pub(crate) struct Slot {
    pub group_index: usize,
    pub index_in_group: u32,
    pub initial_page_count: u32,
    pub initial_state: InitialState,
    pub server_index: usize,
}

pub(crate) struct GroupPlan {
    pub slot_indexes: Range<usize>,
    /// The slots that this shard drives.
    pub own_slot_indexes: Vec<usize>,
    pub stream_indexes: Vec<usize>,
}

pub(crate) struct StreamPlan {
    /// The position of this stream in its group's `stream_indexes`.
    pub index_in_group: usize,
    /// `None` for a read stream.
    pub record_shape: Option<RecordShape>,
    /// Arrivals per second for each active rank, from the first.
    rates_by_rank: Vec<f64>,
}

impl Plan {
    pub fn new(workload: Workload) -> Self {
        Self::for_shard(workload, Shard::default())
    }

    pub fn for_shard(workload: Workload, shard: Shard) -> Self {
        let mut slots = Vec::new();
        let mut groups = Vec::new();
        let mut generator = Seed::new(workload.seed, Purpose::PageCount).create_generator();
        for (group_index, group) in workload.groups.iter().enumerate() {
            let first_slot = slots.len();
            for index_in_group in 0..group.database_count {
                let next_server = slots.len() % workload.cluster.server_count;
                slots.push(Slot {
                    group_index,
                    index_in_group,
                    initial_page_count: draw_log_uniform(&mut generator, group.page_count),
                    initial_state: group.initial_state,
                    server_index: group.server_index.unwrap_or(next_server),
                });
            }
            let slot_indexes = first_slot..slots.len();
            let own_slot_indexes = shard.select_slots(slot_indexes.clone());
            groups.push(GroupPlan { slot_indexes, own_slot_indexes, stream_indexes: Vec::new() });
        }

        let mut streams = Vec::new();
        for (stream_index, stream) in workload.streams.iter().enumerate() {
            let group_index = workload.find_group(&stream.group).expect("the workload is valid");
            let stream_indexes = &mut groups[group_index].stream_indexes;
            streams.push(StreamPlan {
                index_in_group: stream_indexes.len(),
                record_shape: stream.record_bytes.as_ref().map(|sizes| {
                    let weights = stream.record_ops.unwrap_or_default();
                    RecordShape::new(sizes, weights, &workload)
                }),
                rates_by_rank: compute_rates(stream, workload.groups[group_index].database_count),
            });
            stream_indexes.push(stream_index);
        }
        let initial_record_shape = RecordShape::for_full_pages(&workload);
        Self { workload, shard, slots, groups, streams, initial_record_shape }
    }

    pub fn create_seed(&self, purpose: Purpose) -> Seed {
        Seed::new(self.workload.seed, purpose)
    }

    /// Lists the slots that this shard drives.
    pub fn list_own_slots(&self) -> impl Iterator<Item = usize> {
        self.groups.iter().flat_map(|group| group.own_slot_indexes.iter().copied())
    }

    /// Lists the streams that arrive at a slot.
    pub fn list_streams(&self, slot_index: usize) -> &[usize] {
        &self.groups[self.slots[slot_index].group_index].stream_indexes
    }

    /// Returns the arrivals per second of a stream on a slot after `shift_count` shifts.
    pub fn get_rate(&self, stream_index: usize, slot_index: usize, shift_count: u64) -> f64 {
        let slot = &self.slots[slot_index];
        let rank = self
            .create_seed(Purpose::DatabaseRanks)
            .derive(slot.group_index as u64)
            .derive(self.workload.streams[stream_index].permutation_id as u64)
            .derive(shift_count)
            .permute(slot.index_in_group, self.workload.groups[slot.group_index].database_count);
        self.streams[stream_index].rates_by_rank.get(rank as usize).copied().unwrap_or(0.0)
    }

    /// Returns the name of a slot in reports, such as `large[3]`.
    pub fn format_slot(&self, slot_index: usize) -> String {
        let slot = &self.slots[slot_index];
        format!("{}[{}]", self.workload.groups[slot.group_index].name, slot.index_in_group)
    }
}

fn draw_log_uniform(generator: &mut impl Rng, [min, max]: [u32; 2]) -> u32 {
    let exponent = generator.random_range(f64::from(min).ln()..(f64::from(max) + 1.0).ln());
    (exponent.exp() as u32).clamp(min, max)
}

fn compute_rates(stream: &Stream, database_count: u32) -> Vec<f64> {
    let ranks = 1..=database_count.min(stream.active_database_count.unwrap_or(u32::MAX));
    let weights: Vec<f64> = ranks.map(|rank| f64::from(rank).powf(-stream.database_zipf)).collect();
    let total_weight: f64 = weights.iter().sum();
    weights.iter().map(|weight| stream.rate_per_s * weight / total_weight).collect()
}
