//! The replicas that one connection has used, so that a request does not touch the engine's
//! shared registry or a shared reference count.

use std::{collections::hash_map::Entry, sync::Arc};

use pagestore_protocol::Principal;
use pagestore_storage::{Attachment, Replica, StorageEngine};
use pagestore_types::{DatabaseId, ReadTarget};
use rustc_hash::FxHashMap;

const MAX_ENTRY_COUNT: usize = 4096;

pub(super) struct AttachmentCache {
    principal: Principal,
    entries: FxHashMap<DatabaseId, Replica>,
}

impl AttachmentCache {
    pub fn new(principal: Principal) -> Self {
        Self { principal, entries: FxHashMap::default() }
    }

    /// Returns the attachment of `database_id` if it serves reads and has not revoked the token.
    #[inline]
    pub fn get_readable(
        &mut self,
        engine: &StorageEngine,
        database_id: DatabaseId,
    ) -> Option<&Arc<Attachment>> {
        self.get_replica(engine, database_id, ReadTarget::Owner)?.get_attachment()
    }

    /// Like [`Self::get_readable`], for a page read, which a follower may answer too.
    #[inline]
    pub fn get_replica(
        &mut self,
        engine: &StorageEngine,
        database_id: DatabaseId,
        target: ReadTarget,
    ) -> Option<&Replica> {
        if self.entries.len() > MAX_ENTRY_COUNT {
            self.entries.clear();
        }
        let replica = match self.entries.entry(database_id) {
            Entry::Occupied(entry) if entry.get().serves_reads(target) => entry.into_mut(),
            entry => entry.insert_entry(engine.get_replica(database_id, target)?).into_mut(),
        };
        self.principal
            .check_revocation(|| replica.get_token_generation())
            .is_ok()
            .then_some(replica)
    }

    /// Drops the references that would keep stopped attachments in memory.
    pub fn remove_inactive(&mut self) {
        self.entries.retain(|_, replica| match replica {
            Replica::Owner(attachment) => attachment.is_active(),
            Replica::Follower(_) => replica.check_lease().is_ok(),
        });
    }
}
