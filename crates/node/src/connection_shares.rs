//! Divides the connections outside the operators' reserve among tenants.
//!
//! Any tenant may use them all. Once none is free, a new connection replaces one whose token has expired,
//! or else one of the tenant that has the most. So no token, revoked or not, locks another tenant out.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_protocol::{Principal, Tenant};
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub(crate) struct ConnectionShares {
    max_count: usize,
    state: Mutex<State>,
}

struct Connection {
    /// `None` for the admin token, whose connections are never replaced.
    token: Option<(Tenant, Timestamp)>,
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
    fn select_victim(&self, tenant: Tenant, now: Timestamp) -> Option<u64> {
        if let Some(&(_, number)) = self.expirations.first().filter(|(time, _)| *time <= now) {
            return Some(number);
        }
        let own_count = self.tenant_numbers.get(&tenant).map_or(0, BTreeSet::len);
        let numbers = self.tenant_numbers.values().max_by_key(|numbers| numbers.len())?;
        // With a difference of one, two tenants would keep replacing each other.
        numbers.last().copied().filter(|_| numbers.len() > own_count + 1)
    }
}

impl ConnectionShares {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, state: Mutex::default() }
    }

    /// The caller must close the connection once `eviction` is cancelled.
    pub fn try_acquire(
        &self,
        principal: Principal,
        now: Timestamp,
        eviction: &CancellationToken,
    ) -> Option<ConnectionPermit<'_>> {
        let token = principal.get_tenant().zip(match principal {
            Principal::Admin { .. } => None,
            Principal::Database(grant) => Some(grant.expires_at),
            Principal::Prefix { expires_at, .. } => Some(expires_at),
        });
        let mut state = self.state.lock();
        if state.connections.len() >= self.max_count {
            let number = state.select_victim(token?.0, now)?;
            state.remove_connection(number)?.eviction.cancel();
        }
        let number = state.next_number;
        state.next_number += 1;
        state.connections.insert(number, Connection { token, eviction: eviction.clone() });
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
