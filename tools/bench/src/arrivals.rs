//! The arrival times of one stream on one slot.
//!
//! A Poisson process whose arrivals each draw a database is the same as independent Poisson
//! processes, one per database, at its share of the rate. The second form needs no coordination
//! between threads. Bursts and permutation shifts make each rate piecewise constant.

use rand::Rng;
use rand_distr::Exp1;

use crate::{
    plan::Plan,
    random::{Generator, Purpose},
};

/// Moves a time past an interval boundary, whatever the rounding error of that boundary.
const BOUNDARY_MARGIN_S: f64 = 1e-9;

/// A time range in which the rate is constant.
#[derive(Clone, Copy)]
struct Interval {
    end_s: f64,
    rate_per_s: f64,
}

pub(crate) struct ArrivalProcess {
    pub stream_index: usize,
    pub slot_index: usize,
    generator: Generator,
    time_s: f64,
    interval: Interval,
}

impl ArrivalProcess {
    pub fn new(plan: &Plan, stream_index: usize, slot_index: usize) -> Self {
        let seed = plan.create_seed(Purpose::ArrivalTimes);
        let time_s = plan.workload.streams[stream_index].start_s;
        Self {
            stream_index,
            slot_index,
            generator: seed
                .derive(stream_index as u64)
                .derive(slot_index as u64)
                .create_generator(),
            time_s,
            interval: Interval { end_s: time_s, rate_per_s: 0.0 },
        }
    }

    /// Draws the time of the next arrival. Returns `None` after the last one.
    #[inline]
    pub fn draw_next_time(&mut self, plan: &Plan) -> Option<f64> {
        let mut remaining_count: f64 = self.generator.sample(Exp1);
        loop {
            let expected_count = self.get_expected_count_in_interval();
            if remaining_count < expected_count {
                self.time_s += remaining_count / self.interval.rate_per_s;
                return Some(self.time_s);
            }
            remaining_count -= expected_count;
            self.enter_next_interval(plan)?;
        }
    }

    /// Returns the expected number of arrivals in the rest of the run.
    pub fn compute_expected_count(mut self, plan: &Plan) -> f64 {
        let mut expected_count = self.get_expected_count_in_interval();
        while self.enter_next_interval(plan).is_some() {
            expected_count += self.get_expected_count_in_interval();
        }
        expected_count
    }

    fn get_expected_count_in_interval(&self) -> f64 {
        (self.interval.end_s - self.time_s) * self.interval.rate_per_s
    }

    fn enter_next_interval(&mut self, plan: &Plan) -> Option<()> {
        let stream = &plan.workload.streams[self.stream_index];
        let time_s = self.interval.end_s + BOUNDARY_MARGIN_S;
        let mut end_s = plan.workload.get_stream_end(stream);
        if time_s >= end_s {
            return None;
        }
        let shift_count = stream.get_shift_count(time_s);
        let mut rate_per_s = plan.get_rate(self.stream_index, self.slot_index, shift_count);
        if let Some(interval_s) = stream.shift_interval_s {
            end_s = end_s.min((shift_count + 1) as f64 * interval_s);
        }
        if let Some([on_s, off_s]) = stream.burst_s {
            let phase_s = (time_s - stream.start_s) % (on_s + off_s);
            let phase_end_s = if phase_s < on_s { on_s } else { on_s + off_s };
            end_s = end_s.min(time_s + (phase_end_s - phase_s));
            rate_per_s *= f64::from(phase_s < on_s);
        }
        self.time_s = time_s;
        self.interval = Interval { end_s: end_s.max(time_s), rate_per_s };
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::parse_test_workload;

    /// Returns the arrival times of a stream with these keys, for each of the ten slots.
    fn list_arrivals(keys: &str) -> Vec<Vec<f64>> {
        let stream =
            "[[stream]]\nname = 's'\ngroup = 'main'\noperation = 'read'\nrate_per_s = 5000";
        let plan = Plan::new(parse_test_workload(&format!("{stream}\n{keys}")).unwrap());
        let list_times = |slot_index| {
            let mut process = ArrivalProcess::new(&plan, 0, slot_index);
            std::iter::from_fn(|| process.draw_next_time(&plan)).collect()
        };
        (0..plan.slots.len()).map(list_times).collect()
    }

    #[track_caller]
    fn assert_poisson_count(count: usize, expected_count: f64) {
        let deviation = (count as f64 - expected_count).abs();
        assert!(deviation <= 4.0 * expected_count.sqrt(), "{count} is not near {expected_count}");
    }

    #[test]
    fn active_ranks_share_the_rate_by_their_zipf_weights() {
        let arrivals = list_arrivals("database_zipf = 1\nactive_database_count = 3");
        let mut counts: Vec<usize> = arrivals.iter().map(Vec::len).collect();
        counts.sort_unstable_by(|a, b| b.cmp(a));
        for (count, weight) in counts.into_iter().zip([6.0, 3.0, 2.0, 0.0, 0.0]) {
            assert_poisson_count(count, 50_000.0 * weight / 11.0);
        }
    }

    #[test]
    fn bursts_repeat_from_the_start_of_the_stream_to_its_end() {
        let times = list_arrivals("start_s = 1.5\nend_s = 8\nburst_s = [1, 2]").concat();
        let bursts = [1.5..2.5, 4.5..5.5, 7.5..8.0];
        assert!(times.iter().all(|time| bursts.iter().any(|burst| burst.contains(time))));
        assert_poisson_count(times.len(), 2.5 * 5000.0);
    }

    #[test]
    fn a_shift_changes_the_active_database_and_keeps_the_rate() {
        let arrivals = list_arrivals("active_database_count = 1\nshift_interval_s = 0.1");
        let active_pairs: BTreeSet<(u64, usize)> = (arrivals.iter().enumerate())
            .flat_map(|(slot, times)| times.iter().map(move |time| ((time / 0.1) as u64, slot)))
            .collect();
        assert_eq!(active_pairs.len(), 100, "each interval has one active database");
        assert!(arrivals.iter().all(|times| !times.is_empty()));
        assert_poisson_count(arrivals.concat().len(), 50_000.0);
    }
}
