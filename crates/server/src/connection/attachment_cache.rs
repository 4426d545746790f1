//! The replicas that one connection has used, so that a request does not touch the engine's
//! shared registry or a shared reference count.

use std::sync::Arc;

use pagestore_platform::PrefetchList;
use pagestore_protocol::Principal;
use pagestore_storage::{Attachment, Replica, StorageEngine};
use pagestore_types::{DatabaseId, ReadTarget};
use rustc_hash::FxHashMap;

const MAX_ENTRY_COUNT: usize = 4096;

pub(super) struct AttachmentCache {
    principal: Principal,
    /// The entry that was used last is not in `entries`. Most connections have only one database.
    latest_entry: Option<(DatabaseId, Replica)>,
    /// What a read of that entry touches.
    prefetch_list: PrefetchList,
    entries: FxHashMap<DatabaseId, Replica>,
}

impl AttachmentCache {
    pub fn new(principal: Principal) -> Self {
        let (latest_entry, prefetch_list, entries) = Default::default();
        Self { principal, latest_entry, prefetch_list, entries }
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
        let is_latest = (self.latest_entry.as_ref())
            .is_some_and(|(id, replica)| *id == database_id && replica.serves_reads(target));
        if !is_latest {
            let replica = self.entries.remove(&database_id).filter(|it| it.serves_reads(target));
            let replica = replica.or_else(|| engine.get_replica(database_id, target))?;
            if self.entries.len() > MAX_ENTRY_COUNT {
                self.entries.clear();
            }
            let previous_entry = self.latest_entry.replace((database_id, replica));
            // A connection that alternates between databases needs no prefetch of its previous one.
            match previous_entry {
                Some(_) => self.prefetch_list.clear(),
                None => self.update_prefetch_list(),
            }
            self.entries.extend(previous_entry.filter(|(id, _)| *id != database_id));
        }
        let (_, replica) = self.latest_entry.as_ref()?;
        self.principal
            .check_revocation(|| replica.get_token_generation())
            .is_ok()
            .then_some(replica)
    }

    #[inline]
    pub fn get_latest_replica(&self) -> Option<&(DatabaseId, Replica)> {
        self.latest_entry.as_ref()
    }

    /// Drops the references that would keep stopped attachments in memory.
    pub fn remove_inactive(&mut self) {
        let is_active = |replica: &Replica| match replica {
            Replica::Owner(attachment) => attachment.is_active(),
            Replica::Follower(_) => replica.check_lease().is_ok(),
        };
        self.latest_entry.take_if(|(_, replica)| !is_active(replica));
        self.entries.retain(|_, replica| is_active(replica));
        // The directory of a database grows.
        self.update_prefetch_list();
    }

    #[inline]
    pub fn prefetch_latest_replica(&self) {
        self.prefetch_list.prefetch_lines();
    }

    fn update_prefetch_list(&mut self) {
        self.prefetch_list.clear();
        if let Some((_, replica)) = &self.latest_entry {
            replica.list_read_lines(&mut self.prefetch_list);
        }
    }
}
