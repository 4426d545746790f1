//! The sorted in-memory index of all objects.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use super::{Metadata, Object};

pub(crate) struct ListQuery {
    pub prefix: String,
    /// Keys that contain it after `prefix` are grouped into one common prefix, which ends with it.
    pub delimiter: Option<String>,
    /// Lower keys are skipped.
    pub start_key: String,
    pub max_entry_count: usize,
}

#[derive(Default)]
pub(crate) struct ListPage {
    pub objects: Vec<(String, Metadata)>,
    pub common_prefixes: Vec<String>,
    pub next_start_key: Option<String>,
}

#[derive(Default)]
pub(super) struct Index {
    objects: BTreeMap<String, Arc<Object>>,
    stored_bytes: u64,
    damaged_object_count: u64,
}

impl Index {
    /// Returns the number of objects and the sum of their sizes.
    pub fn get_totals(&self) -> (u64, u64) {
        (self.objects.len() as u64, self.stored_bytes)
    }

    pub fn find_object(&self, key: &str) -> Option<Arc<Object>> {
        self.objects.get(key).cloned()
    }

    pub fn insert_object(&mut self, key: String, object: Arc<Object>) {
        self.stored_bytes += object.metadata.byte_count;
        self.damaged_object_count += u64::from(object.is_damaged);
        if let Some(replaced) = self.objects.insert(key, object) {
            self.subtract_from_totals(&replaced);
        }
    }

    pub fn remove_object(&mut self, key: &str) {
        if let Some(removed) = self.objects.remove(key) {
            self.subtract_from_totals(&removed);
        }
    }

    fn subtract_from_totals(&mut self, object: &Object) {
        self.stored_bytes -= object.metadata.byte_count;
        self.damaged_object_count -= u64::from(object.is_damaged);
    }

    pub fn count_damaged_objects(&self) -> u64 {
        self.damaged_object_count
    }

    /// The cost depends on the entries returned, and not on the keys within a common prefix.
    pub fn list_objects(&self, query: &ListQuery) -> ListPage {
        let seek_key =
            |key: &str| self.objects.range::<str, _>((Bound::Included(key), Bound::Unbounded));
        let mut page = ListPage::default();
        let mut cursor = seek_key(query.start_key.as_str().max(&query.prefix));
        while let Some((key, object)) = cursor.next() {
            let Some(suffix) = key.strip_prefix(&query.prefix) else { break };
            if page.objects.len() + page.common_prefixes.len() == query.max_entry_count {
                page.next_start_key = Some(key.clone());
                break;
            }
            let suffix_length = (query.delimiter.as_ref())
                .and_then(|delimiter| Some(suffix.find(delimiter)? + delimiter.len()));
            match suffix_length.map(|length| &key[..query.prefix.len() + length]) {
                None => page.objects.push((key.clone(), object.metadata)),
                Some(common_prefix) => {
                    page.common_prefixes.push(common_prefix.to_owned());
                    let Some(next_key) = compute_prefix_end(common_prefix) else { break };
                    cursor = seek_key(&next_key);
                }
            }
        }
        page
    }
}

/// Returns the lowest string that is greater than all strings that start with `prefix`.
fn compute_prefix_end(prefix: &str) -> Option<String> {
    let mut end = prefix.trim_end_matches(char::MAX).to_owned();
    let successor = (end.pop()?..=char::MAX).nth(1)?;
    end.push(successor);
    Some(end)
}
