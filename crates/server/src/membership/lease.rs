//! Bounds the time for which a server that is cut off serves reads.
//!
//! Its databases can fail over and be deleted, and their tokens be revoked, without it noticing. So it
//! serves reads only while an accepted heartbeat or a check of its log has recently confirmed it, or
//! every controller has answered that it is not active, and no other has announced itself. No commit and no report of a durable LSN
//! depends on this lease.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_commit_log::CommitLog;
use pagestore_protocol::{Authenticator, ControllerLink};
use pagestore_types::{ApiError, ErrorCode, ProcessId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

/// Counts from the start of the request that has confirmed the process.
const LEASE_DURATION: Duration = Duration::from_secs(30);
/// The log is checked once heartbeats have not renewed the lease for this long.
const RENEWAL_AGE: Duration = Duration::from_secs(10);
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A standby announces itself several times within this period.
const ANNOUNCEMENT_VALIDITY: Duration = Duration::from_secs(60);
/// The sender of an announcement waits twice as long for the reply.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct OwnershipLease {
    start_time: Instant,
    /// The lease lasts until this long after `start_time`.
    deadline_ms: AtomicU64,
    /// From the last accepted heartbeat.
    catalog_version: AtomicU64,
    /// The controllers that may not be among the configured ones.
    unlisted_controllers: Mutex<BTreeMap<ProcessId, Announcement>>,
    pub announcement_signal: Notify,
}

struct Announcement {
    time: Instant,
    address: Option<String>,
    /// The controller runs on another store, such as a copy, so it cannot take over.
    is_foreign: bool,
}

impl OwnershipLease {
    /// Without a controller nothing fails over, and the lease has no end.
    pub fn new(has_controllers: bool) -> Arc<Self> {
        let deadline_ms =
            if has_controllers { LEASE_DURATION.as_millis() as u64 } else { u64::MAX };
        Arc::new(Self {
            start_time: Instant::now(),
            deadline_ms: deadline_ms.into(),
            catalog_version: 0.into(),
            unlisted_controllers: Mutex::default(),
            announcement_signal: Notify::new(),
        })
    }

    /// Records the success of a confirmation that began at `request_time`.
    pub fn renew_lease(&self, request_time: Instant) {
        let deadline = request_time + LEASE_DURATION - self.start_time;
        self.deadline_ms.fetch_max(deadline.as_millis() as u64, Relaxed);
    }

    /// While the store is unreachable, the last result of the controller's verification stays.
    pub async fn record_controller(
        &self,
        process_id: ProcessId,
        address: Option<String>,
        authenticator: &Authenticator,
    ) {
        let time = Instant::now();
        let announcement = Announcement { time, address, is_foreign: false };
        self.unlisted_controllers.lock().entry(process_id).or_insert(announcement).time = time;
        self.announcement_signal.notify_one();
        let verification = authenticator.verify_peer(Some(process_id));
        let is_foreign = match timeout(VERIFICATION_TIMEOUT, verification).await {
            Ok(Ok(())) => false,
            Ok(Err(error)) if error.code == ErrorCode::PermissionDenied => true,
            _ => return,
        };
        self.set_foreign(process_id, is_foreign);
    }

    pub fn get_catalog_version(&self) -> u64 {
        self.catalog_version.load(Relaxed)
    }

    pub fn set_foreign(&self, process_id: ProcessId, is_foreign: bool) {
        if let Some(announcement) = self.unlisted_controllers.lock().get_mut(&process_id) {
            announcement.is_foreign = is_foreign;
        }
    }

    /// Also removes the earlier processes at their addresses, which have ended.
    pub fn remove_configured_controllers(&self, link: &ControllerLink) {
        let mut controllers = self.unlisted_controllers.lock();
        let configured =
            controllers.extract_if(.., |&process_id, _| link.has_controller(process_id));
        for (_, Announcement { time, address, .. }) in Vec::from_iter(configured) {
            controllers
                .retain(|_, it| address.is_none() || it.address != address || it.time > time);
        }
    }

    /// Records that a controller has accepted the heartbeat of `request_time`.
    pub fn record_accepted_heartbeat(&self, request_time: Instant, catalog_version: u64) {
        self.renew_lease(request_time);
        self.catalog_version.store(catalog_version, Relaxed);
        self.unlisted_controllers.lock().retain(|_, it| it.time.elapsed() < ANNOUNCEMENT_VALIDITY);
    }

    /// Renews a valid lease if no controller can be active, as in an outage of the store. Nothing fails
    /// over then.
    pub fn record_unaccepted_heartbeat(&self, request_time: Instant, link: &ControllerLink) {
        if link.have_all_answered()
            && self
                .unlisted_controllers
                .lock()
                .iter()
                .all(|(&id, it)| it.is_foreign || link.has_controller(id))
            && self.is_valid_at(request_time)
        {
            self.renew_lease(request_time);
        }
    }

    /// Accounts for a `duration` that the monotonic clock has not counted.
    pub fn shorten_lease(&self, duration: Duration) {
        _ = self.deadline_ms.fetch_update(Relaxed, Relaxed, |deadline_ms| {
            (deadline_ms < u64::MAX)
                .then(|| deadline_ms.saturating_sub(duration.as_millis() as u64))
        });
    }

    #[inline]
    pub fn is_valid_at(&self, time: Instant) -> bool {
        time - self.start_time < Duration::from_millis(self.deadline_ms.load(Relaxed))
    }

    #[inline]
    pub fn check_lease(&self, now: Instant) -> Result<(), ApiError> {
        if self.is_valid_at(now) {
            return Ok(());
        }
        Err(ApiError::unavailable(format!(
            "neither a controller nor the commit log has confirmed this server for {LEASE_DURATION:?}"
        )))
    }

    pub async fn renew_from_log(&self, log: &CommitLog) {
        let request_time = Instant::now();
        if log.confirm_ownership().await.is_ok() {
            self.renew_lease(request_time);
        }
    }

    /// Never returns.
    pub async fn run_renewals(self: Arc<Self>, log: CommitLog) {
        loop {
            sleep(RENEWAL_CHECK_INTERVAL).await;
            if !self.is_valid_at(Instant::now() + (LEASE_DURATION - RENEWAL_AGE)) {
                self.renew_from_log(&log).await;
            }
        }
    }
}
