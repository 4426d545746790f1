//! The attachments that one connection has used, so that a request does not touch the engine's
//! shared registry or a shared reference count.

use std::{collections::hash_map::Entry, sync::Arc};

use pagestore_protocol::Principal;
use pagestore_storage::{Attachment, StorageEngine};
use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;

use crate::token_lifetime::check_revocation;

const MAX_ENTRY_COUNT: usize = 4096;

pub(super) struct AttachmentCache {
    principal: Principal,
    entries: FxHashMap<DatabaseId, Arc<Attachment>>,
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
        if self.entries.len() > MAX_ENTRY_COUNT {
            self.entries.clear();
        }
        let attachment = match self.entries.entry(database_id) {
            Entry::Occupied(entry) if entry.get().view.is_readable() => entry.into_mut(),
            entry => {
                let attachment =
                    engine.get_attachment(database_id).filter(|it| it.view.is_readable())?;
                entry.insert_entry(attachment).into_mut()
            }
        };
        check_revocation(&self.principal, attachment).is_ok().then_some(attachment)
    }

    /// Drops the references that would keep stopped attachments in memory.
    pub fn remove_inactive(&mut self) {
        self.entries.retain(|_, attachment| attachment.is_active());
    }
}
