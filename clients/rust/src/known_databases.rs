//! The databases that a client has opened, so that it can open them again without a controller.
//!
//! An entry proves nothing: its database may have been moved, deleted or renamed. But an owner that
//! confirms that the id still exists with the same `name_version` also confirms the name.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_platform::sync::Mutex;
use pagestore_protocol::control::{DatabaseInfo, DatabaseSelector, DatabaseState};
use pagestore_types::{DatabaseId, DatabaseName, ServerAddress};

use crate::{followers::directory::FollowerDirectory, servers::ServerStates};

/// About 30 MB.
const MAX_ENTRY_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct KnownDatabases {
    entries: BTreeMap<DatabaseId, DatabaseInfo>,
    ids: BTreeMap<DatabaseName, DatabaseId>,
    /// Sibling clients share it.
    followers: Arc<Mutex<BTreeMap<DatabaseId, Arc<FollowerDirectory>>>>,
    pub servers: Arc<ServerStates>,
}

impl KnownDatabases {
    pub fn insert_database(&mut self, info: &DatabaseInfo) {
        if !matches!(info.state, DatabaseState::Active | DatabaseState::Moving) {
            return;
        }
        // Ids are random, so this evicts a random entry.
        if self.entries.len() >= MAX_ENTRY_COUNT
            && let Some((&id, _)) = self.entries.range(info.id..).chain(&self.entries).next()
            && let Some(evicted) = self.entries.remove(&id)
        {
            self.ids.remove(&evicted.name);
        }
        if let Some(previous_id) = self.ids.insert(info.name.clone(), info.id) {
            self.entries.remove(&previous_id);
        }
        if let Some(renamed) = self.entries.insert(info.id, info.clone()) {
            self.ids.remove(&renamed.name);
        }
    }

    /// Returns a table without entries that has the same followers.
    pub fn create_sibling(&self) -> Self {
        Self { followers: self.followers.clone(), ..Self::default() }
    }

    pub fn get_followers(&self, id: DatabaseId) -> Arc<FollowerDirectory> {
        let mut followers = self.followers.lock();
        if followers.len() >= MAX_ENTRY_COUNT
            && let Some((&other_id, _)) = followers.range(id..).chain(&*followers).next()
            && other_id != id
        {
            followers.remove(&other_id);
        }
        followers.entry(id).or_default().clone()
    }

    pub fn set_server(&mut self, id: DatabaseId, server: &ServerAddress) {
        if let Some(info) = self.entries.get_mut(&id) {
            info.server = server.clone();
        }
    }

    pub fn find_database(&self, selector: &DatabaseSelector) -> Option<DatabaseInfo> {
        let id = match &selector.name {
            Some(name) => *self.ids.get(name)?,
            None => selector.id?,
        };
        self.entries.get(&id).filter(|_| selector.id.is_none_or(|expected| expected == id)).cloned()
    }
}
