//! The databases that are in their grace period.

use std::{ops::Bound, sync::Arc};

use imbl::{OrdMap, OrdSet};
use pagestore_protocol::control::DatabaseSelector;
use pagestore_types::{DatabaseId, DatabaseName, Timestamp};

use super::DeletedRecord;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct DeletedDatabases {
    records: OrdMap<DatabaseId, Arc<DeletedRecord>>,
    by_name: OrdSet<(DatabaseName, Timestamp, DatabaseId)>,
    by_purge_time: OrdSet<(Timestamp, DatabaseId)>,
}

impl DeletedDatabases {
    pub(super) fn insert_record(&mut self, record: Arc<DeletedRecord>) {
        let DeletedRecord { id, ref deletion, .. } = *record;
        self.remove_record(id);
        self.by_name.insert((deletion.name.clone(), deletion.deletion_time, id));
        self.by_purge_time.insert((deletion.purge_time, id));
        self.records.insert(id, record);
    }

    pub(super) fn remove_record(&mut self, id: DatabaseId) {
        if let Some(DeletedRecord { deletion, .. }) = self.records.remove(&id).as_deref() {
            self.by_name.remove(&(deletion.name.clone(), deletion.deletion_time, id));
            self.by_purge_time.remove(&(deletion.purge_time, id));
        }
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn get_record(&self, id: DatabaseId) -> Option<&Arc<DeletedRecord>> {
        self.records.get(&id)
    }

    /// A name alone selects its most recently deleted database.
    pub fn select_record(&self, selector: &DatabaseSelector) -> Option<&Arc<DeletedRecord>> {
        let id = selector.id.or_else(|| {
            let last_key = (selector.name.clone()?, Timestamp(u64::MAX), DatabaseId(u128::MAX));
            self.by_name.get_prev(&last_key).map(|&(_, _, id)| id)
        })?;
        self.get_record(id).filter(|record| {
            selector.name.as_ref().is_none_or(|name| *name == record.deletion.name)
        })
    }

    /// Yields the records whose ids are above `cursor`, in id order.
    pub fn iter_records_after(
        &self,
        cursor: Option<DatabaseId>,
    ) -> impl Iterator<Item = &Arc<DeletedRecord>> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        self.records.range((start, Bound::Unbounded)).map(|(_, record)| record)
    }

    pub fn iter_expired_ids(&self, now: Timestamp) -> impl Iterator<Item = DatabaseId> {
        self.by_purge_time.iter().take_while(move |(time, _)| *time <= now).map(|&(_, id)| id)
    }
}
