//! Divides the connections outside the operators' reserve among tenants.
//!
//! Any tenant may use them all. Once none is free, a new connection replaces the first of these:
//! 1. One whose token has expired.
//! 2. One of the tenant that has the most. If only that is active, a first connection spares it if it can.
//! 3. The oldest of a tenant in a lower [`TenantState`], if that is revoked or has had [`MIN_LIFETIME`].
//! 4. If its own tenant has none, the oldest, once that has lasted for [`MIN_LIFETIME`].
//!
//! A tenant that is known to be revoked gets only a free connection. So no set of tokens, revoked or not, locks another tenant out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagestore_protocol::{Principal, Tenant};
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// More tenants than connections take turns of this length.
const MIN_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TenantState {
    Revoked,
    /// The node does not serve its database at present, so its tokens may be revoked.
    Inactive,
    Active,
}

impl TenantState {
    /// `current_generation` is `None` if the node does not have the database.
    pub fn from_generation(token_generation: u64, current_generation: Option<u64>) -> Self {
        match current_generation {
            None => Self::Inactive,
            Some(generation) if token_generation < generation => Self::Revoked,
            Some(_) => Self::Active,
        }
    }
}

/// It must not wait.
pub type TenantLookup = Arc<dyn Fn(Tenant) -> TenantState + Send + Sync>;

pub(crate) struct ConnectionShares {
    max_count: usize,
    get_tenant_state: TenantLookup,
    state: Mutex<State>,
}

struct Connection {
    /// `None` for the admin token, whose connections are never replaced.
    token: Option<(Tenant, Timestamp)>,
    start_time: Instant,
    eviction: CancellationToken,
}

#[derive(Default)]
struct State {
    next_number: u64,
    connections: BTreeMap<u64, Connection>,
    /// The numbers of the connections, by their tenant and by the expiry of their token.
    tenant_numbers: BTreeMap<Tenant, BTreeSet<u64>>,
    expirations: BTreeSet<(Timestamp, u64)>,
}

impl State {
    fn remove_connection(&mut self, number: u64) -> Option<Connection> {
        let connection = self.connections.remove(&number)?;
        if let Some((tenant, expires_at)) = connection.token {
            self.expirations.remove(&(expires_at, number));
            let numbers = self.tenant_numbers.get_mut(&tenant)?;
            numbers.remove(&number);
            if numbers.is_empty() {
                self.tenant_numbers.remove(&tenant);
            }
        }
        Some(connection)
    }

    /// Returns the connection that a new one of `tenant` may replace.
    fn select_victim(
        &self,
        tenant: Tenant,
        now: Timestamp,
        get_state: &TenantLookup,
    ) -> Option<u64> {
        let own_state = Some(get_state(tenant)).filter(|state| *state != TenantState::Revoked)?;
        if let Some(&(_, number)) = self.expirations.first().filter(|(time, _)| *time <= now) {
            return Some(number);
        }
        let own_count = self.tenant_numbers.get(&tenant).map_or(0, BTreeSet::len);
        let candidates = self
            .connections
            .iter()
            .filter_map(|(&number, it)| Some((number, it.token?.0, it.start_time)));
        let find_oldest = |is_selected: &dyn Fn(Tenant) -> bool| {
            // An inactive tenant needs time for the request that attaches its database.
            let is_replaceable = |other, start_time: Instant| {
                start_time.elapsed() >= MIN_LIFETIME || get_state(other) == TenantState::Revoked
            };
            let victim =
                candidates.clone().find(|it| is_selected(it.1) && is_replaceable(it.1, it.2));
            victim.map(|(number, ..)| number)
        };
        let (&largest, numbers) = self.tenant_numbers.iter().max_by_key(|(_, it)| it.len())?;
        // With a difference of one, two tenants would keep replacing each other.
        if numbers.len() > own_count + 1 {
            let is_peer = |other| other != tenant && get_state(other) <= own_state;
            let peer =
                (own_count == 0 && get_state(largest) > own_state).then(|| find_oldest(&is_peer));
            return peer.flatten().or(numbers.last().copied());
        }
        find_oldest(&|other| get_state(other) < own_state).or_else(|| {
            let (number, _, start_time) = candidates.clone().next()?;
            (own_count == 0 && start_time.elapsed() >= MIN_LIFETIME).then_some(number)
        })
    }
}

impl ConnectionShares {
    pub fn new(max_count: usize, get_tenant_state: TenantLookup) -> Self {
        Self { max_count, get_tenant_state, state: Mutex::default() }
    }

    /// The caller must close the connection once `eviction` is cancelled. Without `has_slot`, the node is full
    /// although a share may be free.
    pub fn try_acquire(
        &self,
        principal: Principal,
        has_slot: bool,
        now: Timestamp,
        eviction: &CancellationToken,
    ) -> Option<ConnectionPermit<'_>> {
        let token = principal.get_tenant().zip(match principal {
            Principal::Admin { .. } => None,
            Principal::Database(grant) => Some(grant.expires_at),
            Principal::Prefix { expires_at, .. } => Some(expires_at),
        });
        let mut state = self.state.lock();
        if !has_slot || state.connections.len() >= self.max_count {
            let number = state.select_victim(token?.0, now, &self.get_tenant_state)?;
            state.remove_connection(number)?.eviction.cancel();
        }
        let number = state.next_number;
        state.next_number += 1;
        state.connections.insert(
            number,
            Connection { token, start_time: Instant::now(), eviction: eviction.clone() },
        );
        if let Some((tenant, expires_at)) = token {
            state.tenant_numbers.entry(tenant).or_default().insert(number);
            state.expirations.insert((expires_at, number));
        }
        Some(ConnectionPermit { shares: self, number })
    }
}

pub(crate) struct ConnectionPermit<'a> {
    shares: &'a ConnectionShares,
    number: u64,
}

impl Drop for ConnectionPermit<'_> {
    fn drop(&mut self) {
        self.shares.state.lock().remove_connection(self.number);
    }
}
