//! The holder of one database's reservation, and the requests that wait for it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pagestore_protocol::{Authenticator, DatabaseGrant};
use pagestore_types::Lsn;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub id: u64,
    /// That of the `writer_token` with which it was requested.
    pub writer_id: Option<u64>,
    /// When a move has handed it over, until its `duration` has started here.
    pub adoption_time: Option<Instant>,
    /// A manifest has handed it over, not a message.
    pub is_from_manifest: bool,
    pub previous_lsn: Lsn,
    pub duration: Duration,
    pub expiration_time: Instant,
    /// The holder's requests that have not been answered. A slow log must not end its reservation.
    pub request_count: usize,
    /// Whether `previous_lsn` can still rise, because a former holder's commit may be in flight.
    pub is_starting: bool,
    /// The database token of the holder's last request, and when that expires.
    pub token: Option<(DatabaseGrant, Instant)>,
    /// Identifies the admin token, if the last request had that.
    pub admin_key_id: Option<u32>,
}

impl Holder {
    /// Returns a signal of the removal of the admin token that is, or has signed, the holder's token.
    pub fn watch_key_removal(&self, authenticator: &Authenticator) -> Option<CancellationToken> {
        let removal = match self.token {
            Some((grant, _)) => authenticator.find_key_removal(grant.signing_key_id?),
            None => authenticator.find_admin_token_removal(self.admin_key_id?),
        };
        Some(removal.unwrap_or_else(|| {
            let past_removal = CancellationToken::new();
            past_removal.cancel();
            past_removal
        }))
    }

    pub fn get_remaining_duration(&self) -> Duration {
        match self.request_count {
            0 => self.expiration_time.saturating_duration_since(Instant::now()),
            _ => self.duration,
        }
    }

    pub fn get_end_time(&self) -> Instant {
        self.token.map_or(self.expiration_time, |(_, time)| time.min(self.expiration_time))
    }
}

pub(super) struct Waiter {
    pub holder_id: u64,
    pub writer_id: Option<u64>,
    pub signal: Arc<Notify>,
}

#[derive(Default)]
pub(super) struct Queue {
    pub holder: Option<Holder>,
    /// In order of arrival.
    pub waiters: VecDeque<Waiter>,
    /// While the database is being released, nothing is granted or ended.
    pub release_count: usize,
    /// The highest argument of [`Self::exclude_suspensions`].
    suspended_duration: Duration,
}

impl Queue {
    /// Postpones the expiration by the increase of the process's total `suspended_duration`.
    pub fn exclude_suspensions(&mut self, suspended_duration: Duration) {
        let delay = suspended_duration.saturating_sub(self.suspended_duration);
        self.suspended_duration += delay;
        if let Some(holder) = self.holder.as_mut().filter(|holder| !holder.duration.is_zero()) {
            holder.expiration_time += delay;
            holder.adoption_time = holder.adoption_time.map(|time| time + delay);
        }
    }

    pub fn get_holder(&self, admitted_lsn: Lsn) -> Option<Holder> {
        self.holder.filter(|holder| {
            (holder.is_starting || holder.previous_lsn >= admitted_lsn)
                && (holder.request_count > 0 || holder.get_end_time() > Instant::now())
        })
    }

    pub fn is_unused(&self) -> bool {
        self.get_holder(Lsn::ZERO).is_none() && self.waiters.is_empty() && self.release_count == 0
    }

    /// Ends a reservation whose duration has passed. That of an adopted one counts from `attach_time`.
    ///
    /// The other requests of its writer are refused. A paused process has no use for them, and each
    /// would be granted for the whole duration.
    pub fn expire_holder(&mut self, attach_time: Instant, admitted_lsn: Lsn) {
        let Some(holder) = &mut self.holder else { return };
        if let Some(adoption_time) = holder.adoption_time.take() {
            let end_time = adoption_time.max(attach_time) + holder.duration;
            holder.expiration_time = holder.expiration_time.min(end_time);
        }
        let is_abandoned = !holder.duration.is_zero()
            && holder.previous_lsn >= admitted_lsn
            && holder.request_count == 0
            && holder.expiration_time <= Instant::now();
        if let Some(writer_id) = holder.writer_id.take_if(|_| is_abandoned) {
            self.refuse_waiters(|waiter| waiter.writer_id == Some(writer_id));
        }
    }

    /// Makes `id` the holder, with one more unanswered request, unless another has or awaits that.
    pub fn start_request(&mut self, id: u64, duration: Duration, admitted_lsn: Lsn) -> bool {
        let holder = self.get_holder(admitted_lsn);
        let first_waiter = self.waiters.front().map(|waiter| (waiter.holder_id, waiter.writer_id));
        let first = holder.map(|holder| (holder.id, holder.writer_id)).or(first_waiter);
        if first.is_some_and(|(first_id, _)| first_id != id) {
            return false;
        }
        self.holder = Some(Holder {
            id,
            writer_id: first.and_then(|(_, writer_id)| writer_id),
            adoption_time: None,
            is_from_manifest: false,
            previous_lsn: admitted_lsn,
            duration,
            expiration_time: Instant::now(),
            request_count: holder.map_or(0, |holder| holder.request_count) + 1,
            is_starting: holder.is_none_or(|holder| holder.is_starting),
            token: None,
            admin_key_id: None,
        });
        true
    }

    /// Is called when a request that `start_request` accepted is answered or cancelled.
    pub fn finish_request(&mut self, id: u64, previous_lsn: Lsn) {
        if let Some(holder) = self.holder.as_mut().filter(|holder| holder.id == id) {
            holder.request_count = holder.request_count.saturating_sub(1);
            holder.is_starting &= holder.request_count > 0;
            holder.previous_lsn = holder.previous_lsn.max(previous_lsn);
            holder.expiration_time = Instant::now() + holder.duration;
        }
        self.wake_first_waiter();
    }

    /// Ends the reservation and the waits of `id`. An unanswered request may be opening an epoch,
    /// which would fence the next holder, so the reservation lasts until it is answered.
    pub fn release_reservation(&mut self, id: u64) {
        if let Some(holder) = self.holder.as_mut().filter(|holder| holder.id == id) {
            (holder.duration, holder.expiration_time) = (Duration::ZERO, Instant::now());
        }
        self.refuse_waiters(|waiter| waiter.holder_id == id);
    }

    fn refuse_waiters(&mut self, is_refused: impl Fn(&Waiter) -> bool) {
        self.waiters.retain(|waiter| {
            if is_refused(waiter) {
                waiter.signal.notify_one();
            }
            !is_refused(waiter)
        });
        self.wake_first_waiter();
    }

    pub fn find_waiter(&self, signal: &Arc<Notify>) -> Option<usize> {
        self.waiters.iter().position(|waiter| Arc::ptr_eq(&waiter.signal, signal))
    }

    pub fn remove_waiter(&mut self, signal: &Arc<Notify>) {
        let Some(index) = self.find_waiter(signal) else { return };
        self.waiters.remove(index);
        if index == 0 {
            self.wake_first_waiter();
        }
    }

    pub fn wake_first_waiter(&self) {
        if let Some(waiter) = self.waiters.front() {
            waiter.signal.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const DURATION: Duration = Duration::from_secs(3);

    #[tokio::test(start_paused = true)]
    async fn a_reservation_ends_with_a_commit_or_its_duration_but_not_during_its_request() {
        let mut queue = Queue::default();
        assert!(queue.start_request(1, DURATION, Lsn(5)));
        advance(2 * DURATION).await;
        assert!(!queue.start_request(2, DURATION, Lsn(6)));
        queue.finish_request(1, Lsn(6));
        assert!(!queue.start_request(2, DURATION, Lsn(6)));
        assert!(queue.start_request(2, DURATION, Lsn(7)));
        queue.finish_request(2, Lsn(7));
        advance(DURATION).await;
        assert!(queue.start_request(3, DURATION, Lsn(7)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_release_takes_effect_after_the_request_and_favors_the_first_waiter() {
        let mut queue = Queue::default();
        assert!(queue.start_request(1, DURATION, Lsn(5)));
        queue.waiters.extend([2, 3].map(|holder_id| Waiter {
            holder_id,
            writer_id: None,
            signal: Arc::default(),
        }));
        queue.release_reservation(1);
        assert!(!queue.start_request(2, DURATION, Lsn(5)));
        queue.finish_request(1, Lsn(5));
        for (id, is_expected) in [(1, false), (3, false), (2, true)] {
            assert_eq!(queue.start_request(id, DURATION, Lsn(5)), is_expected, "holder {id}");
        }
    }
}
