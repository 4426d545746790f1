//! The catalog: name bindings, routes, servers and operations in progress.
//!
//! Invariants:
//! - Transactions run one at a time on the *staged* state. One task commits all that have
//!   accumulated with one CAS, and only then publishes them as the *committed* state.
//! - Everything outside a transaction reads the committed state, so no action and no reply rests
//!   on a change that a crash could undo.
//! - A transaction returns, with success or an error, only after a CAS that started after it ran.
//!   Its result is therefore linearizable, even while two controllers are active.

mod audit;
mod backup;
mod call_records;
mod completed_removals;
mod deleted;
mod election;
mod error;
mod format;
mod lease;
mod naming_requests;
mod reader;
mod recovery;
mod replica;
mod state;
mod store;
#[cfg(test)]
mod tests;
mod token_check;
mod token_copies;

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, OnceLock},
    time::Duration,
};

pub use call_records::{CallRecordShare, measure_call_records};
pub(crate) use election::{Candidate, qualify_listen_address, read_host_id};
pub use error::CatalogError;
pub use format::describe_catalog_object;
pub(crate) use format::{
    Change, DatabaseRecord, DeletedRecord, EndedLogState, MoveReason, Operation, ProcessState,
    ServerRecord,
};
use lease::{LEASE_DURATION, LeaseStart};
pub(crate) use naming_requests::NamingRequest;
use pagestore_types::{ApiError, DatabaseId, LogId};
use parking_lot::Mutex;
pub(crate) use reader::list_server_addresses;
pub use recovery::{CatalogRecovery, CatalogRepair, CounterFloors, ManifestSummary};
pub(crate) use state::CatalogState;
pub(crate) use store::CatalogStore;
pub(crate) use token_copies::{delete_token_copies, store_token_copy};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

/// An idle leader rewrites the head at this interval, which tells a standby that it is alive.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// After a commit of this many changes, the next starts at least `BUSY_COMMIT_INTERVAL` later. Each
/// commit rewrites the head and wakes every thread, so larger batches cost much less CPU time.
const BUSY_CHANGE_COUNT: usize = 16;
const BUSY_COMMIT_INTERVAL: Duration = Duration::from_millis(25);
const MAX_STAGED_CHANGE_COUNT: usize = 100_000;

pub(crate) struct Catalog {
    staged: Mutex<Transaction>,
    has_staged_transaction: Notify,
    committed: watch::Sender<Arc<CatalogState>>,
    latest_commit: watch::Sender<CommitRecord>,
    /// A commit that changes a database drops its sender. A failover has thousands of waiters, and
    /// each would otherwise wake up for every commit.
    database_signals: Mutex<BTreeMap<DatabaseId, watch::Sender<()>>>,
    log_end_signal: Notify,
    /// Is set before the first commit.
    backup_progress: OnceLock<watch::Receiver<backup::BackupProgress>>,
}

struct CommitRecord {
    batch_number: u64,
    /// `None` once this controller has begun to resign.
    start_time: Option<LeaseStart>,
    /// 0 before the first commit.
    head_version: u64,
}

impl CommitRecord {
    fn grants_lease(&self) -> bool {
        self.start_time.as_ref().is_some_and(LeaseStart::is_lease_valid)
    }
}

/// The staged state, and the only way to change it.
pub(crate) struct Transaction {
    state: CatalogState,
    /// The changes since the last batch, those of earlier transactions included.
    changes: Vec<Change>,
    batch_number: u64,
}

impl Deref for Transaction {
    type Target = CatalogState;

    fn deref(&self) -> &CatalogState {
        &self.state
    }
}

impl Transaction {
    pub fn push(&mut self, change: Change) {
        self.state.apply(change.clone());
        self.changes.push(change);
    }

    /// Makes the record of a database, if there is one, follow the `name_version` of its manifest.
    pub fn raise_name_version(&mut self, id: DatabaseId, name_version: u64) {
        if self.databases.get(&id).is_some_and(|it| it.counters.name_version < name_version) {
            self.edit_database(id, |record| record.counters.name_version = name_version);
        }
    }

    /// Edits a database that exists.
    pub fn edit_database(&mut self, id: DatabaseId, edit: impl FnOnce(&mut DatabaseRecord)) {
        let mut record = DatabaseRecord::clone(&self.databases[&id]);
        edit(&mut record);
        self.push(Change::PutDatabase(Arc::new(record)));
    }
}

impl Catalog {
    /// `takeover_start_time` must precede the write that began the term: the first lease starts there.
    pub fn new(state: CatalogState, takeover_start_time: LeaseStart) -> Self {
        Self {
            committed: watch::Sender::new(Arc::new(state.clone())),
            staged: Mutex::new(Transaction { state, changes: Vec::new(), batch_number: 1 }),
            has_staged_transaction: Notify::new(),
            latest_commit: watch::Sender::new(CommitRecord {
                batch_number: 0,
                start_time: Some(takeover_start_time),
                head_version: 0,
            }),
            database_signals: Mutex::default(),
            log_end_signal: Notify::new(),
            backup_progress: OnceLock::new(),
        }
    }

    pub fn get_state(&self) -> Arc<CatalogState> {
        self.committed.borrow().clone()
    }

    /// A crash can undo this state, so a reply that rests on it needs a transaction first.
    pub fn get_staged_state(&self) -> CatalogState {
        self.staged.lock().state.clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.committed.subscribe()
    }

    /// Returns the first committed state that satisfies `condition`. It may skip states.
    pub async fn wait_until(
        &self,
        mut condition: impl FnMut(&CatalogState) -> bool,
    ) -> Arc<CatalogState> {
        let mut receiver = self.subscribe();
        receiver.wait_for(|state| condition(state)).await.expect("self holds the sender").clone()
    }

    /// Returns a committed state in which the database has no operation that `is_awaited` accepts.
    pub async fn wait_for_operation(
        &self,
        id: DatabaseId,
        is_awaited: impl Fn(&Operation) -> bool,
    ) -> Arc<CatalogState> {
        loop {
            let mut signal = {
                // The state is read under the lock, so a later commit finds the subscription.
                let mut signals = self.database_signals.lock();
                let state = self.get_state();
                let operation =
                    state.databases.get(&id).and_then(|record| record.operation.as_ref());
                if !operation.is_some_and(&is_awaited) {
                    return state;
                }
                signals.entry(id).or_default().subscribe()
            };
            _ = signal.changed().await;
        }
    }

    pub async fn wait_for_log_end(&self, log_id: LogId) {
        loop {
            let signal = self.log_end_signal.notified();
            if self.get_state().has_log_ended(log_id) {
                return;
            }
            signal.await;
        }
    }

    fn publish_state(&self, state: CatalogState, changes: &[Change]) {
        self.committed.send_replace(Arc::new(state));
        let mut signals = self.database_signals.lock();
        for change in changes {
            match change {
                Change::PutDatabase(record) => _ = signals.remove(&record.id),
                Change::PutDeletedDatabase(record) => _ = signals.remove(&record.id),
                Change::RemoveDatabase(id) | Change::AbandonCreation(id, ..) => {
                    _ = signals.remove(id)
                }
                Change::PutEndedLog(..) => self.log_end_signal.notify_waiters(),
                _ => {}
            }
        }
    }

    /// The head in the store has at least this version.
    pub fn get_head_version(&self) -> u64 {
        self.latest_commit.borrow().head_version
    }

    pub fn has_lease(&self) -> bool {
        self.latest_commit.borrow().grants_lease()
    }

    pub async fn wait_for_lease(&self) {
        _ = self.latest_commit.subscribe().wait_for(CommitRecord::grants_lease).await;
    }

    /// Runs `body` as a transaction and waits until it is durable. The changes that `body` has
    /// pushed take effect even if it returns an error or this future is dropped.
    ///
    /// If the term ends first, this never returns: the end of a term drops all its futures.
    pub async fn transact<T>(
        &self,
        body: impl FnOnce(&mut Transaction) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let (result, batch_number) = {
            let mut staged = self.staged.lock();
            if staged.changes.len() >= MAX_STAGED_CHANGE_COUNT {
                return Err(ApiError::throttled(format!(
                    "{MAX_STAGED_CHANGE_COUNT} catalog changes are waiting for object storage"
                )));
            }
            (body(&mut staged), staged.batch_number)
        };
        self.has_staged_transaction.notify_one();
        let mut receiver = self.latest_commit.subscribe();
        _ = receiver.wait_for(|commit| commit.batch_number >= batch_number).await;
        result
    }

    /// Waits until the backup has every transaction that has returned, so that the loss of the head
    /// cannot undo one. If the term ends first, this never returns.
    pub async fn wait_for_backup(&self) {
        let Some(mut receiver) = self.backup_progress.get().cloned() else { return };
        let version = receiver.borrow().changed_version;
        if receiver.wait_for(|progress| progress.copied_version >= version).await.is_err() {
            std::future::pending().await
        }
    }

    /// Commits transactions until another controller takes over, or until `stop` is cancelled and
    /// this one has resigned.
    pub async fn run_commits(
        &self,
        mut store: CatalogStore,
        stop: &CancellationToken,
    ) -> Result<(), CatalogError> {
        self.backup_progress.get_or_init(|| store.subscribe_to_backups());
        loop {
            let wakeup = timeout(RENEWAL_INTERVAL, self.has_staged_transaction.notified());
            if stop.run_until_cancelled(wakeup).await.is_none() {
                // The standby takes over as soon as the write lands, even if its response is lost.
                self.latest_commit.send_modify(|commit| commit.start_time = None);
                return store.resign().await;
            }
            let (start_time, lease_start) =
                (Instant::now(), store.get_takeover_start_time().read_clocks_again());
            let (state, changes, batch_number) = {
                let mut staged = self.staged.lock();
                staged.batch_number += 1;
                (staged.state.clone(), std::mem::take(&mut staged.changes), staged.batch_number - 1)
            };
            store.commit(changes.clone(), &state).await?;
            if !changes.is_empty() {
                self.publish_state(state, &changes);
            }
            self.latest_commit.send_replace(CommitRecord {
                batch_number,
                start_time: Some(lease_start),
                head_version: store.get_head_version(),
            });
            if changes.len() >= BUSY_CHANGE_COUNT {
                sleep_until(start_time + BUSY_COMMIT_INTERVAL).await;
            }
        }
    }
}
