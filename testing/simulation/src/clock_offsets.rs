//! How far the injected jumps have moved the wall clock of each host. The store's clock never jumps.

use std::{collections::BTreeMap, time::Duration};

use crate::cluster::{Host, Role};

struct ClockOffset {
    role: Role,
    current_ms: i64,
    max_ms: i64,
}

#[derive(Default)]
pub(crate) struct ClockOffsets(BTreeMap<String, ClockOffset>);

impl ClockOffsets {
    pub fn record_jump(&mut self, host: &Host, shift_ms: i64) {
        let initial_offset = ClockOffset { role: host.role, current_ms: 0, max_ms: 0 };
        let offset = self.0.entry(host.name.clone()).or_insert(initial_offset);
        offset.current_ms += shift_ms;
        offset.max_ms = offset.max_ms.max(offset.current_ms);
    }

    pub fn get_offset_ms(&self, host: &Host) -> i64 {
        self.0.get(&host.name).map_or(0, |offset| offset.current_ms)
    }

    /// Returns how far any controller's clock has ever been ahead.
    pub fn get_max_controller_offset_ms(&self) -> i64 {
        let offsets = self.0.values().filter(|offset| offset.role == Role::Controller);
        offsets.map(|offset| offset.max_ms).fold(0, i64::max)
    }

    /// Returns by how much a hold can outlast its duration. It can have started by the latest clock that a
    /// server or controller has ever had, and ends by the earliest one that they have now.
    pub fn compute_max_hold_extension(&self) -> Duration {
        let offsets = self.0.values().filter(|offset| offset.role != Role::LogServer);
        let max_ms = offsets.clone().map(|offset| offset.max_ms).fold(0, i64::max);
        let min_ms = offsets.map(|offset| offset.current_ms).fold(0, i64::min);
        Duration::from_millis(max_ms.abs_diff(min_ms))
    }
}
