//! The disk time that the reads of one ring use.
//!
//! A ring with a few reads in flight writes to no memory that it shares with other reactors. It charges
//! its time to the device only above a threshold, and reports its transfers in batches.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use pagestore_scheduler::{Consumer, Permit, WorkClass};

use super::{cost_model::Transfer, device::Device};

/// A ring that uses at most this fraction of the device's queue is not charged. That is four small
/// reads on a fast disk, and none on a slow one.
const UNCHARGED_CAPACITY_DIVISOR: u64 = 32;
/// A twentieth of the interval of an estimate.
const REPORT_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct RingAccount {
    pub device: Arc<Device>,
    /// The disk time of the reads in flight.
    used_ns: u64,
    /// Its cost is also counted in `Device::ring_time_ns`.
    charge: Permit,
    unreported_transfers: Vec<(Consumer, Transfer)>,
    report_time: Instant,
}

impl RingAccount {
    pub fn new(device: Arc<Device>, now: Instant) -> Self {
        Self {
            charge: device.disk_time.force_acquire(Consumer::for_server(WorkClass::Read), 0),
            device,
            used_ns: 0,
            unreported_transfers: Vec::new(),
            report_time: now,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.used_ns == 0
    }

    /// Returns the time for a read of `byte_count` bytes, unless the ring already uses more than all
    /// rings leave free. One ring thus gets half of the device's queue, and six leave a seventh of it for
    /// other transfers.
    pub fn try_acquire_time(&mut self, byte_count: usize) -> Option<u64> {
        let costs = self.device.load_costs();
        let cost_ns = costs.compute_cost_ns(byte_count);
        let other_ns = self.device.ring_time_ns.load(Relaxed) - self.charge.get_cost();
        if self.used_ns > costs.capacity_ns.saturating_sub(other_ns + self.used_ns + cost_ns) {
            self.device.record_wait();
            return None;
        }
        self.used_ns += cost_ns;
        Some(cost_ns)
    }

    pub fn release_time(&mut self, cost_ns: u64) {
        self.used_ns -= cost_ns;
    }

    /// Shows the time in use to the other users of the device. Call it after each batch.
    pub fn update_charge(&mut self) {
        let uncharged_ns = self.device.load_costs().capacity_ns / UNCHARGED_CAPACITY_DIVISOR;
        let charge_ns = if self.used_ns > uncharged_ns { self.used_ns } else { 0 };
        if charge_ns != self.charge.get_cost() {
            let change_ns = charge_ns.wrapping_sub(self.charge.get_cost());
            self.device.ring_time_ns.fetch_add(change_ns, Relaxed);
            self.charge.set_cost(charge_ns);
        }
    }

    pub fn record_transfer(&mut self, consumer: Consumer, transfer: Transfer, now: Instant) {
        self.unreported_transfers.push((consumer, transfer));
        if now < self.report_time {
            return;
        }
        self.report_time = now + REPORT_INTERVAL;
        self.device.record_transfers(&self.unreported_transfers, now);
        let costs = self.device.load_costs();
        self.device.disk_time.record_uses(self.unreported_transfers.drain(..).map(
            |(consumer, transfer)| {
                (consumer.database_id, costs.compute_cost_ns(transfer.byte_count))
            },
        ));
    }
}

impl Drop for RingAccount {
    fn drop(&mut self) {
        self.device.ring_time_ns.fetch_sub(self.charge.get_cost(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rings_share_the_queue_of_the_device_and_a_light_one_is_not_charged() {
        let device = Device::new(Vec::new());
        let capacity_ns = device.disk_time.get_capacity();
        let mut accounts = [(); 2].map(|()| RingAccount::new(device.clone(), Instant::now()));
        let cost_ns = accounts[0].try_acquire_time(8192).unwrap();
        accounts[0].update_charge();
        assert_eq!(device.disk_time.get_usage(), 0);
        for (account, expected_ns) in accounts.iter_mut().zip([capacity_ns / 2, capacity_ns / 4]) {
            while account.try_acquire_time(8192).is_some() {}
            account.update_charge();
            assert!(account.charge.get_cost().abs_diff(expected_ns) <= cost_ns);
        }
        drop(accounts);
        assert_eq!((device.disk_time.get_usage(), device.ring_time_ns.load(Relaxed)), (0, 0));
    }
}
