//! The contents of a [`MemoryStore`](super::MemoryStore).

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Bound,
};

use bytes::Bytes;

use crate::{
    ListedObject, ObjectVersion, StoredObject,
    backend::{ListCursor, ListPage, ListRequest},
};

#[derive(Default)]
pub(super) struct ObjectMap(BTreeMap<String, StoredObject>);

impl ObjectMap {
    pub fn get(&self, key: &str) -> Option<&StoredObject> {
        self.0.get(key)
    }

    /// As on S3, equal content has an equal version, so tests are exposed to the ABA problem.
    pub fn insert(&mut self, key: &str, content: Bytes) -> ObjectVersion {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(&content);
        let version = ObjectVersion(format!("{hash:016x}").into());
        self.0.insert(key.to_owned(), StoredObject { content, version: version.clone() });
        version
    }

    pub fn remove(&mut self, key: &str) {
        self.0.remove(key);
    }

    pub fn scan_prefix<'a>(
        &'a self,
        prefix: &'a str,
        start_key: Option<&str>,
    ) -> impl Iterator<Item = (&'a String, &'a StoredObject)> + use<'a> {
        self.0
            .range::<str, _>((Bound::Included(start_key.unwrap_or(prefix)), Bound::Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// The page token is the first key of the next page.
    pub fn list_page(&self, request: ListRequest<'_>) -> ListPage {
        let mut page = ListPage::default();
        let start_key = request.cursor.map(|cursor| match cursor {
            ListCursor::Token(key) => key.clone(),
            ListCursor::AfterKey(key) => format!("{key}\0"),
        });
        for (key, object) in self.scan_prefix(request.prefix, start_key.as_deref()) {
            let directory = (key[request.prefix.len()..].find('/'))
                .filter(|_| request.is_delimited)
                .map(|index| &key[..request.prefix.len() + index]);
            if directory.is_some() && directory == page.directories.last().map(String::as_str) {
                continue;
            }
            if page.objects.len() + page.directories.len() == request.page_size {
                page.next_cursor = Some(ListCursor::Token(key.clone()));
                break;
            }
            let byte_count = object.content.len() as u64;
            match directory {
                Some(directory) => page.directories.push(directory.to_owned()),
                None => page.objects.push(ListedObject { key: key.clone(), byte_count }),
            }
        }
        page
    }
}
