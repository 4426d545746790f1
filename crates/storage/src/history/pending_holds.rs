//! The version holds that have been sent but may not be stored, as in an outage of the store.
//!
//! They restrain the retention like stored ones. One stays after its request was cancelled or has failed
//! retryably, since otherwise its version could expire between the outage and the client's next attempt.
//! A release stores them. An attachment that ends without one loses them, so the next one expires
//! nothing until their clients have had the time to send them again. The same follows a time without an
//! attachment in which a stored hold needed its renewal.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagestore_layer_store::LayerStore;
use pagestore_manifest::{HOLD_RESEND_PERIOD, Manifest, SUSPENSION_HOLD_ID, VersionHold};
use pagestore_types::{ApiError, Lsn, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Result,
    context::DatabaseContext,
    metadata::{
        manifest_update::ManifestWriter,
        tokens::{TokenValidity, is_database_token},
    },
    services::expiry_clock::ExpiryClock,
    view::read::create_expired_error,
};

/// It exceeds a client's delay between attempts in a move of ordinary length.
const MIN_EXPIRY_DELAY: Duration = Duration::from_secs(1);
/// The limit for database tokens. The admin token has as many again, which they cannot take.
const MAX_VERSION_HOLD_COUNT: usize = 64;
const MAX_VERSION_HOLD_DURATION: Duration = Duration::from_secs(24 * 3600);
/// The id under which the unstored holds above the limit are merged.
const EXCESS_HOLD_ID: u64 = 0x5d1c_8e47_b2a9_f036;
/// No client can end a merged hold, so it only outlasts the timeout and the repetition of its requests.
const MAX_EXCESS_HOLD_DURATION: Duration = Duration::from_secs(120);
/// The resolution of the store's clock, by which the cluster time of a server can shift.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);

/// The union of the unfinished requests of one token for one hold id. The order of their arrival does
/// not tell which one is outdated, so none replaces another.
struct PendingHold {
    hold: VersionHold,
    token: Option<TokenValidity>,
    first_request_number: u64,
    last_request_number: u64,
    request_count: u64,
    /// Set while the hold only awaits the repetition of a request that has arrived before the attach.
    resend_deadline: Option<Instant>,
}

#[derive(Default)]
struct State {
    holds: Vec<PendingHold>,
    last_request_number: u64,
    /// The requests that have arrived before this attachment, and have not reached it yet.
    early_requests: Vec<(HoldRequest, Option<TokenValidity>)>,
}

#[derive(Clone, Copy)]
pub(crate) struct HoldRequest {
    hold_id: u64,
    number: u64,
    /// The `first_request_number` of the entry that counts this request.
    entry_number: Option<u64>,
}

/// The hold of a `token` ends with it.
pub(crate) fn create_hold(
    id: u64,
    lsn: Lsn,
    duration: Duration,
    token: Option<TokenValidity>,
    start_time: Timestamp,
) -> Result<VersionHold> {
    if duration > MAX_VERSION_HOLD_DURATION {
        return Err(ApiError::invalid_argument(format!(
            "the hold duration {duration:?} exceeds the limit of {MAX_VERSION_HOLD_DURATION:?}"
        )));
    }
    let end_time = start_time.saturating_add(duration);
    let expiration_time = token.map_or(end_time, |it| it.expiration_time.min(end_time));
    Ok(VersionHold { id, lsn, expiration_time })
}

/// Returns the holds that clients renew.
fn iter_client_holds(manifest: &Manifest) -> impl Iterator<Item = &VersionHold> {
    (manifest.version_holds.iter())
        .filter(|hold| !manifest.is_reserved_hold(hold.id) && hold.lsn >= manifest.oldest_lsn)
}

/// Returns whether a hold in the released `manifest` has ended, or ends before its client can have found
/// the new attachment. Its renewal may have been sent in time, to a server that could not accept it.
pub(crate) fn may_have_missed_renewal(manifest: &Manifest, now: Timestamp) -> bool {
    let resend_end_time = now.saturating_add(HOLD_RESEND_PERIOD);
    iter_client_holds(manifest).any(|hold| hold.expiration_time <= resend_end_time)
}

pub(crate) fn get_max_hold_count(token: Option<TokenValidity>) -> usize {
    if is_database_token(token) { MAX_VERSION_HOLD_COUNT } else { 2 * MAX_VERSION_HOLD_COUNT }
}

/// Returns the form in which a hold above the limit is merged with those of all tokens that end together.
pub(crate) fn convert_to_excess_hold(
    hold: VersionHold,
    token: Option<TokenValidity>,
    now: Timestamp,
) -> (VersionHold, Option<TokenValidity>) {
    let expiration_time = hold.expiration_time.min(now.saturating_add(MAX_EXCESS_HOLD_DURATION));
    let token = token.map(|it| TokenValidity { expiration_time: Timestamp(u64::MAX), ..it });
    (VersionHold { id: EXCESS_HOLD_ID, expiration_time, ..hold }, token)
}

/// Replaces the hold with the same id. After an error, `manifest` has lost no unexpired hold.
pub(super) fn insert_hold(
    manifest: &mut Manifest,
    hold: VersionHold,
    token: Option<TokenValidity>,
    now: Timestamp,
) -> Result<()> {
    if hold.lsn < manifest.oldest_lsn {
        return Err(create_expired_error(hold.lsn, manifest.oldest_lsn));
    }
    let is_kept = |other: &VersionHold| other.id != hold.id && other.expiration_time > now;
    let max_count = get_max_hold_count(token);
    let others =
        manifest.version_holds.iter().filter(|it| is_kept(it) && !manifest.is_reserved_hold(it.id));
    if others.count() >= max_count {
        let message = format!("the database has the limit of {max_count} version holds");
        return Err(ApiError::throttled(message));
    }
    manifest.retain_holds(is_kept);
    manifest.version_holds.push(hold);
    if let Some(token) = token {
        manifest.hold_token_generations.extend(token.generation.map(|it| (hold.id, it)));
        manifest.hold_signing_key_ids.extend(token.signing_key_id.map(|id| (hold.id, id)));
    }
    Ok(())
}

pub(crate) fn merge_holds(hold: VersionHold, other: VersionHold) -> VersionHold {
    let expiration_time = hold.expiration_time.max(other.expiration_time);
    VersionHold { lsn: hold.lsn.min(other.lsn), expiration_time, ..hold }
}

/// The source of a move refuses the holds that arrive after its shutdown has begun. So the destination
/// expires history by the time of that start until their clients have had time to reach it.
struct ExpiryDelay {
    handover_time: Timestamp,
    end_time: Instant,
}

/// The holds of one database that the manifest may lack.
pub(crate) struct PendingHolds {
    store: Arc<LayerStore>,
    manifest: Arc<ManifestWriter>,
    state: Mutex<State>,
    expiry_clock: Arc<ExpiryClock>,
    resend_deadline: OnceLock<Instant>,
    resend_end_time: OnceLock<Timestamp>,
    /// By this time, the hold that continues the previous attachment's suspension has ended.
    stored_deadline: OnceLock<Instant>,
    expiry_delay: OnceLock<ExpiryDelay>,
}

impl PendingHolds {
    pub(crate) fn new(context: &DatabaseContext, manifest: &Arc<ManifestWriter>) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            manifest: manifest.clone(),
            state: Mutex::default(),
            expiry_clock: context.services.expiry_clock.clone(),
            resend_deadline: OnceLock::new(),
            resend_end_time: OnceLock::new(),
            stored_deadline: OnceLock::new(),
            expiry_delay: OnceLock::new(),
        })
    }

    fn is_hold_acceptable(&self, manifest: &Manifest, entry: &PendingHold, now: Timestamp) -> bool {
        entry.hold.expiration_time > now
            && entry.hold.lsn >= manifest.oldest_lsn
            && !manifest.is_reserved_hold(entry.hold.id)
            && self.manifest.check_token(manifest, entry.token).is_ok()
    }

    /// Makes `hold` pending, unless the request `is_release`.
    pub(crate) fn register_hold_request(
        &self,
        hold: VersionHold,
        token: Option<TokenValidity>,
        is_release: bool,
        now: Timestamp,
    ) -> HoldRequest {
        let manifest = &self.manifest.peek_committed().stored.manifest;
        let State { holds, last_request_number, .. } = &mut *self.state.lock();
        *last_request_number += 1;
        let number = *last_request_number;
        let mut request = HoldRequest { hold_id: hold.id, number, entry_number: None };
        holds.retain(|entry| self.is_hold_acceptable(manifest, entry, now));
        let mut new_entry = PendingHold {
            hold,
            token,
            first_request_number: number,
            last_request_number: number,
            request_count: 1,
            resend_deadline: None,
        };
        if is_release || !self.is_hold_acceptable(manifest, &new_entry, now) {
            return request;
        }
        let is_same = |left: &PendingHold, right: &PendingHold| {
            left.hold.id == right.hold.id && left.token == right.token
        };
        holds.retain(|it| it.resend_deadline.is_none() || !is_same(it, &new_entry));
        // Holds whose end is not stored yet count too, so this one may well be within the limit.
        if holds.len() >= get_max_hold_count(token)
            && !holds.iter().any(|it| is_same(it, &new_entry))
        {
            (new_entry.hold, new_entry.token) = convert_to_excess_hold(hold, token, now);
        }
        if let Some(entry) = holds.iter_mut().find(|it| is_same(it, &new_entry)) {
            (entry.hold, entry.last_request_number) =
                (merge_holds(entry.hold, new_entry.hold), number);
            entry.request_count += 1;
            request.entry_number = Some(entry.first_request_number);
        } else {
            holds.push(new_entry);
            request.entry_number = Some(number);
        }
        request
    }

    pub(crate) fn register_early_request(
        &self,
        mut hold: VersionHold,
        token: Option<TokenValidity>,
    ) {
        // An expired version among the merged ones must not void the others.
        if hold.id == EXCESS_HOLD_ID {
            hold.lsn = hold.lsn.max(self.manifest.peek_committed().stored.manifest.oldest_lsn);
        }
        let now = self.store.process.environment.get_cluster_time().earliest;
        let request = self.register_hold_request(hold, token, false, now);
        self.state.lock().early_requests.push((request, token));
    }

    /// Shortens the early hold of a request that has reached this attachment, and may be a delayed
    /// duplicate, to the time in which its client sends it again with a fencing number.
    pub(crate) fn finish_early_request(&self, hold_id: u64, token: Option<TokenValidity>) {
        let now = self.store.process.environment.get_cluster_time().earliest;
        let State { holds, early_requests, .. } = &mut *self.state.lock();
        let is_same = |it: &mut (HoldRequest, _)| it.0.hold_id == hold_id && it.1 == token;
        let Some((request, _)) = early_requests.extract_if(.., is_same).next() else { return };
        match holds.iter_mut().find(|it| request.entry_number == Some(it.first_request_number)) {
            Some(entry) if entry.request_count > 1 => entry.request_count -= 1,
            Some(PendingHold { hold, resend_deadline, .. }) => {
                hold.expiration_time =
                    hold.expiration_time.min(now.saturating_add(HOLD_RESEND_PERIOD));
                *resend_deadline = Some(Instant::now() + HOLD_RESEND_PERIOD + MAX_CLOCK_ERROR);
            }
            None => {}
        }
    }

    /// Returns when the last hold ends that only awaits the repetition of its request.
    pub(crate) fn find_early_hold_end(&self) -> Option<Instant> {
        self.state.lock().holds.iter().filter_map(|entry| entry.resend_deadline).max()
    }

    /// Returns the lowest LSN that a hold which is not stored may need, or `Lsn::MAX`. `now` is the time of
    /// the [`ExpiryClock`].
    pub(crate) fn get_pending_held_lsn(&self, manifest: &Manifest, now: Timestamp) -> Lsn {
        // An interruption during the suspension prolongs it.
        let is_prolonged = self.resend_end_time.get().is_some_and(|&end_time| now < end_time)
            && self.expiry_clock.get_delay_end().is_some();
        if is_prolonged || self.resend_deadline.get().is_some_and(|&end| Instant::now() < end) {
            return manifest.oldest_lsn;
        }
        self.get_lowest_requested_lsn(manifest, now)
    }

    /// Returns the lowest LSN of the pending holds that this attachment has received, or `Lsn::MAX`.
    pub(crate) fn get_lowest_requested_lsn(&self, manifest: &Manifest, now: Timestamp) -> Lsn {
        let state = self.state.lock();
        let entries = state.holds.iter().filter(|it| self.is_hold_acceptable(manifest, it, now));
        entries.map(|entry| entry.hold.lsn).min().unwrap_or(Lsn::MAX)
    }

    /// Returns whether a client has a stored or pending hold, or may be about to send one again.
    pub(crate) fn has_client_hold(&self) -> bool {
        let manifest = &self.manifest.peek_committed().stored.manifest;
        let now = self.store.process.environment.get_cluster_time().earliest;
        iter_client_holds(manifest).any(|hold| hold.expiration_time > now)
            || self.get_lowest_requested_lsn(manifest, now) < Lsn::MAX
            || self.get_suspension_end().is_some()
    }

    /// Adds the pending holds to the `manifest` of a release. None weakens a stored hold.
    pub(crate) fn store_pending_holds(&self, manifest: &mut Manifest) {
        let now = self.store.process.environment.get_cluster_time().earliest;
        self.store_resend_period(manifest, now);
        for entry in &self.state.lock().holds {
            if !self.is_hold_acceptable(manifest, entry, now) {
                continue;
            }
            let is_same =
                |it: &&mut VersionHold| it.id == entry.hold.id && it.expiration_time > now;
            match manifest.version_holds.iter_mut().find(is_same) {
                Some(stored) => *stored = merge_holds(*stored, entry.hold),
                // Its request would also have been refused at the limit on holds.
                None => _ = insert_hold(manifest, entry.hold, entry.token, now),
            }
        }
    }

    /// Continues the suspension or the delay in the next attachment.
    fn store_resend_period(&self, manifest: &mut Manifest, now: Timestamp) {
        let deadline =
            self.resend_deadline.get().max(self.expiry_delay.get().map(|it| &it.end_time));
        if let Some(duration) = deadline.and_then(|end| end.checked_duration_since(Instant::now()))
        {
            manifest.suspend_expiry(now.saturating_add(duration));
        }
    }

    /// Suspends the expiry of history, because the previous attachment may have lost pending holds.
    pub(crate) fn start_hold_resend_period(&self) {
        self.resend_deadline.get_or_init(|| Instant::now() + HOLD_RESEND_PERIOD);
        let now = self.store.process.environment.get_cluster_time().earliest;
        self.resend_end_time.get_or_init(|| now.saturating_add(HOLD_RESEND_PERIOD));
    }

    /// A client's delay between attempts grows with the duration of their failure, so this one does too.
    pub(crate) fn delay_expiry_after_move(&self, handover_time: Timestamp) {
        let now = self.store.process.environment.get_cluster_time().latest;
        let gap = Duration::from_micros(now.0.saturating_sub(handover_time.0));
        let end_time = Instant::now() + (gap + MIN_EXPIRY_DELAY).min(HOLD_RESEND_PERIOD);
        _ = self.expiry_delay.set(ExpiryDelay { handover_time, end_time });
    }

    /// Returns the time by which the retention expires history.
    pub(crate) fn get_expiry_time(&self) -> Timestamp {
        let now = self.expiry_clock.get_time();
        let delay = self.expiry_delay.get().filter(|delay| Instant::now() < delay.end_time);
        delay.map_or(now, |delay| delay.handover_time.min(now))
    }

    /// Records the end of a suspension that the manifest has.
    pub(crate) fn load_resend_period(&self) {
        let manifest = &self.manifest.peek_committed().stored.manifest;
        let now = self.store.process.environment.get_cluster_time().earliest;
        // A wrong clock can have stored a longer one.
        let duration = (manifest.version_holds.iter())
            .find(|hold| hold.id == SUSPENSION_HOLD_ID && hold.expiration_time > now)
            .map(|hold| Duration::from_micros(hold.expiration_time.0 - now.0))
            .filter(|&duration| duration <= HOLD_RESEND_PERIOD + 2 * MAX_CLOCK_ERROR);
        if let Some(duration) = duration {
            _ = self.stored_deadline.set(Instant::now() + duration + MAX_CLOCK_ERROR);
        }
    }

    /// Returns the end of the last suspension or delay, if that is ahead and the database has a retention.
    pub(crate) fn get_suspension_end(&self) -> Option<Instant> {
        let delay_end = self.expiry_delay.get().map(|delay| &delay.end_time);
        let &deadline =
            self.resend_deadline.get().max(self.stored_deadline.get()).max(delay_end)?;
        let has_retention =
            self.manifest.peek_committed().stored.manifest.settings.retention_s.is_some();
        (has_retention && Instant::now() < deadline).then_some(deadline)
    }

    /// A stored request supersedes those that arrived before it. A refused one withdraws only itself.
    pub(crate) fn finish_request(&self, request: HoldRequest, is_stored: bool) {
        self.state.lock().holds.retain_mut(|entry| {
            entry.request_count -=
                u64::from(request.entry_number == Some(entry.first_request_number));
            let is_superseded = is_stored
                && entry.hold.id == request.hold_id
                && entry.last_request_number <= request.number;
            entry.request_count > 0 && !is_superseded
        });
    }
}
