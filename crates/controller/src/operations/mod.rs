//! One attempt at the pending creation, move or deletion of a database.
//!
//! A database has at most one operation. A delete replaces a move; a move waits for the operation
//! before it. An attempt that succeeds has finished the operation or replaced it by another.

mod branch;
mod deletion;
mod intent;
mod moves;
mod reassignment;
mod warm_up;

use std::sync::{Arc, atomic::AtomicBool};

use pagestore_manifest::{Manifest, create_manifest};
use pagestore_types::ApiError;

pub(crate) use self::intent::{begin_delete_of_tombstone, begin_move, run_move, wait_until_idle};
use crate::{
    budget::StoreBudget,
    catalog::{DatabaseRecord, Operation, Transaction},
    fleet::Fleet,
    term::Term,
};

pub(crate) struct Attempt {
    pub term: Arc<Term>,
    pub fleet: Arc<Fleet>,
    pub record: Arc<DatabaseRecord>,
    /// The number of earlier attempts at the same operation, all of which have failed.
    pub failure_count: u32,
    /// The operation is a move for which neither a client nor an operator's request for this database waits.
    pub is_background_move: bool,
    /// Set once a move needs nothing more from its source.
    pub is_released: Arc<AtomicBool>,
    /// Set once lookups may name the destination of a move.
    pub is_routable: Arc<AtomicBool>,
    /// Set if a move cannot seal the log of its source.
    pub has_seal_failed: Arc<AtomicBool>,
    /// A deletion has sealed the log and waits for leases, so earlier damage no longer blocks it.
    pub awaits_leases: Arc<AtomicBool>,
    /// Paces the attach. All attempts that have waited for a seal would otherwise attach at once.
    pub attach_budget: Option<Arc<StoreBudget>>,
}

impl Attempt {
    pub async fn run_operation(self) -> Result<(), ApiError> {
        match &self.record.operation {
            Some(Operation::Create { retention_s }) => self.create_database(*retention_s).await,
            Some(Operation::Move { destination, reason }) => {
                self.move_database(destination, *reason).await
            }
            Some(Operation::Delete) => self.delete_database().await,
            Some(Operation::RecoverableDelete { grace_period_s }) => {
                self.delete_recoverably(*grace_period_s).await
            }
            Some(Operation::Branch { parent_id, version }) => {
                self.create_branch(*parent_id, *version).await
            }
            Some(Operation::Undelete { deleted_id }) => self.undelete_database(*deleted_id).await,
            None => Ok(()),
        }
    }

    async fn create_database(&self, retention_s: Option<u64>) -> Result<(), ApiError> {
        let Self { term, record, .. } = self;
        term.reach_failpoint("create.before_manifest", record.id).await?;
        let successor = term.catalog.get_state().get_route(record);
        let mut manifest = Manifest::new(record.id, record.page_size, retention_s, Some(successor));
        if let Some(settings) = &record.restored_settings {
            manifest.set_restored_settings(settings.retention_s, settings.limits);
        }
        // The id is random, so a conflict means that an earlier attempt succeeded.
        create_manifest(&term.bucket, manifest).await?;
        term.reach_failpoint("create.before_catalog", record.id).await?;
        self.transact_if_pending(|transaction| {
            transaction.edit_database(record.id, |record| {
                (record.operation, record.restored_settings) = (None, None);
            });
        })
        .await
    }

    /// Runs `body` as a transaction, unless another operation has replaced this one.
    async fn transact_if_pending(
        &self,
        body: impl FnOnce(&mut Transaction),
    ) -> Result<(), ApiError> {
        let transaction = self.term.catalog.transact(|transaction| {
            let current = transaction.databases.get(&self.record.id);
            if current.is_some_and(|current| current.operation == self.record.operation) {
                body(transaction);
            }
            Ok(())
        });
        transaction.await
    }
}
