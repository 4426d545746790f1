//! Divides a fixed amount of memory among a few accounts.
//!
//! Each account has a *guaranteed* capacity. The rest of the memory is *lendable*: the cache uses it
//! until another account borrows it. An account's memory is acquired through its resources, which
//! give each use a fair queue, a part of the guarantee and a maximum.
//!
//! Invariants:
//! - The guarantees, the borrowed bytes and `lendable_bytes` sum to the total.
//! - A resource has borrowed exactly what it uses beyond its guarantee, before the permit exists.
//! - `lendable_bytes` becomes negative only through an *overdraft*: a forced charge, or the first
//!   permit of an empty resource. Until it is repaid, no other permit exceeds a guarantee.
//!
//! Since an empty resource always grants one permit, no use waits for another use's memory forever.
//! So a flush progresses however much the commits that wait for it have borrowed.

use std::sync::{
    Arc,
    atomic::{AtomicI64, AtomicU64, Ordering::SeqCst},
};

use pagestore_types::sync::RwLock;

use crate::{Resource, resource::WeakResource};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryAccount {
    /// Cached pages and blocks. It has no resource, because the cache evicts to fit its capacity.
    Cache,
    /// Commits from their arrival until their flush, and the tail of the commit log.
    Commits,
    /// The layer files and blocks that flushes, compactions, downloads, replays and scans hold.
    Jobs,
    /// Requests, responses and socket buffers. It never borrows, so its backlog cannot shrink the cache.
    Io,
    /// The state of attached databases, connections and waiting requests.
    Metadata,
}

impl MemoryAccount {
    pub const ALL: [Self; 5] = [Self::Cache, Self::Commits, Self::Jobs, Self::Io, Self::Metadata];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Cache => "cache",
            Self::Commits => "commits",
            Self::Jobs => "jobs",
            Self::Io => "io",
            Self::Metadata => "metadata",
        }
    }
}

/// The state of one account, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountBalance {
    pub guaranteed_bytes: u64,
    /// The guarantee and what the account has borrowed. For the cache, all that is still lendable.
    pub capacity_bytes: u64,
    /// The sum of the account's permits.
    pub used_bytes: u64,
}

struct Member {
    account: MemoryAccount,
    guaranteed_bytes: u64,
    resource: WeakResource,
}

struct SharedState {
    min_cache_bytes: u64,
    lendable_bytes: AtomicI64,
    /// Bit `n` is set while member `n` has waiters, which another member's repayment may satisfy.
    waiting_members: AtomicU64,
    members: RwLock<Vec<Member>>,
}

/// The memory accounts of one server. Clones refer to the same accounts.
#[derive(Clone)]
pub struct MemoryAccounts(Arc<SharedState>);

impl MemoryAccounts {
    /// # Panics
    ///
    /// If `min_cache_bytes` exceeds `total_bytes`.
    pub fn new(total_bytes: u64, min_cache_bytes: u64) -> Self {
        assert!(
            min_cache_bytes <= total_bytes,
            "min_cache_bytes {min_cache_bytes} exceeds total_bytes {total_bytes}"
        );
        Self(Arc::new(SharedState {
            min_cache_bytes,
            lendable_bytes: AtomicI64::new((total_bytes - min_cache_bytes) as i64),
            waiting_members: AtomicU64::new(0),
            members: RwLock::default(),
        }))
    }

    /// Creates a resource of `account` that can always use `guaranteed_bytes`, and borrows up to `max_bytes`.
    ///
    /// # Panics
    ///
    /// If the guarantees would exceed the total, or if a resource of [`MemoryAccount::Io`] could borrow.
    pub fn create_resource(
        &self,
        account: MemoryAccount,
        name: &'static str,
        guaranteed_bytes: u64,
        max_bytes: u64,
    ) -> Resource {
        assert!(
            guaranteed_bytes == max_bytes
                || (guaranteed_bytes < max_bytes && account != MemoryAccount::Io),
            "{name} of {account:?} has guaranteed_bytes {guaranteed_bytes} and max_bytes {max_bytes}"
        );
        let lendable_bytes = self.0.lendable_bytes.fetch_sub(guaranteed_bytes as i64, SeqCst);
        assert!(
            guaranteed_bytes as i64 <= lendable_bytes.max(0),
            "the guarantee of {guaranteed_bytes} bytes for {name} exceeds the remaining {lendable_bytes}"
        );
        let mut members = self.0.members.write();
        assert!(members.len() < u64::BITS as usize, "{name} exceeds the number of resources");
        let share = AccountShare {
            accounts: self.clone(),
            waiter_mask: u64::from(guaranteed_bytes < max_bytes) << members.len(),
            guaranteed_bytes,
            borrowed_bytes: 0,
            has_waiters: false,
            has_repaid: false,
        };
        let resource = Resource::new(name, max_bytes).with_account_share(share);
        members.push(Member { account, guaranteed_bytes, resource: resource.downgrade() });
        resource
    }

    /// Returns what the accounts can still borrow. It is zero during an overdraft.
    pub fn get_lendable_bytes(&self) -> u64 {
        self.0.lendable_bytes.load(SeqCst).max(0) as u64
    }

    pub fn get_balance(&self, account: MemoryAccount) -> AccountBalance {
        let mut balance = AccountBalance::default();
        if account == MemoryAccount::Cache {
            balance.guaranteed_bytes = self.0.min_cache_bytes;
            balance.capacity_bytes = self.0.min_cache_bytes + self.get_lendable_bytes();
        }
        for member in self.0.members.read().iter().filter(|member| member.account == account) {
            let used_bytes = member.resource.upgrade().map_or(0, |resource| resource.get_usage());
            balance.guaranteed_bytes += member.guaranteed_bytes;
            balance.capacity_bytes += member.guaranteed_bytes.max(used_bytes);
            balance.used_bytes += used_bytes;
        }
        balance
    }

    /// Offers repaid memory to the members that have waiters. The caller must hold no resource's lock.
    pub(crate) fn grant_waiters(&self) {
        let mut waiting_members = self.0.waiting_members.load(SeqCst);
        while waiting_members != 0 {
            let index = waiting_members.trailing_zeros() as usize;
            waiting_members &= waiting_members - 1;
            let resource = self.0.members.read()[index].resource.upgrade();
            resource.inspect(Resource::grant_waiters);
        }
    }
}

/// The part of an account that backs one resource. The resource's lock protects it.
pub(crate) struct AccountShare {
    accounts: MemoryAccounts,
    /// The member's bit in `waiting_members`, or zero if it never borrows.
    waiter_mask: u64,
    guaranteed_bytes: u64,
    borrowed_bytes: u64,
    has_waiters: bool,
    /// Whether memory has been repaid since the last [`Self::take_repayment`].
    has_repaid: bool,
}

impl AccountShare {
    /// Returns the usage that the guarantee and the lendable memory allow at present.
    pub fn get_max_usage(&self) -> u64 {
        let lendable_bytes = self.accounts.0.lendable_bytes.load(SeqCst);
        self.guaranteed_bytes + self.borrowed_bytes.saturating_add_signed(lendable_bytes)
    }

    /// Borrows what `usage` needs, unless that would be an overdraft.
    pub fn try_cover_usage(&mut self, usage: u64) -> bool {
        let missing_bytes = usage.saturating_sub(self.guaranteed_bytes + self.borrowed_bytes);
        let subtract = |bytes: i64| Some(bytes - missing_bytes as i64).filter(|&rest| rest >= 0);
        let lendable_bytes = &self.accounts.0.lendable_bytes;
        if missing_bytes > 0 && lendable_bytes.fetch_update(SeqCst, SeqCst, subtract).is_err() {
            return false;
        }
        self.borrowed_bytes += missing_bytes;
        true
    }

    /// Borrows or repays, so that exactly `usage` is covered.
    pub fn set_usage(&mut self, usage: u64) {
        let borrowed_bytes = usage.saturating_sub(self.guaranteed_bytes);
        let repaid_bytes = self.borrowed_bytes as i64 - borrowed_bytes as i64;
        if repaid_bytes != 0 {
            self.accounts.0.lendable_bytes.fetch_add(repaid_bytes, SeqCst);
            self.borrowed_bytes = borrowed_bytes;
            self.has_repaid |= repaid_bytes > 0;
        }
    }

    /// A new waiter must be announced before its check for room, so that it misses no repayment.
    pub fn set_has_waiters(&mut self, has_waiters: bool) {
        if std::mem::replace(&mut self.has_waiters, has_waiters) != has_waiters {
            self.accounts.0.waiting_members.fetch_xor(self.waiter_mask, SeqCst);
        }
    }

    /// Returns the accounts if another member may be waiting for memory that this one has repaid.
    pub fn take_repayment(&mut self) -> Option<MemoryAccounts> {
        let is_awaited = std::mem::take(&mut self.has_repaid)
            && self.accounts.0.waiting_members.load(SeqCst) & !self.waiter_mask != 0;
        is_awaited.then(|| self.accounts.clone())
    }
}
