//! The response to a listing. The S3 library fails a whole page for one key that is no valid [`Path`],
//! such as `a//b`. Only another program can have stored such a key, so it is omitted.

use object_store::path::Path;
use serde::Deserialize;

use crate::{
    ListedObject,
    backend::{ListCursor, ListPage, RequestError},
};

/// The document that the library parses in place of the response.
pub(super) const EMPTY_LISTING: &str = "<ListBucketResult/>";

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ListResponse {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<ObjectEntry>,
    #[serde(default)]
    common_prefixes: Vec<DirectoryEntry>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectEntry {
    key: String,
    size: u64,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DirectoryEntry {
    prefix: String,
}

impl ListResponse {
    pub fn into_page(mut self) -> Result<ListPage, RequestError> {
        let next_cursor = match self.next_continuation_token.take().filter(|it| !it.is_empty()) {
            Some(token) => Some(ListCursor::Token(token)),
            None => self.is_truncated.then(|| self.create_cursor_after()).transpose()?,
        };
        let parse_key = |key: String| Path::parse(key).ok().map(String::from);
        let convert_object = |ObjectEntry { key, size }| {
            Some(ListedObject { key: parse_key(key)?, byte_count: size })
        };
        let objects = self.contents.into_iter().filter_map(convert_object).collect();
        let directories = self.common_prefixes.into_iter().filter_map(|it| parse_key(it.prefix));
        Ok(ListPage { objects, directories: directories.collect(), next_cursor })
    }

    /// Continues a truncated listing that has no continuation token, which needs sorted keys.
    fn create_cursor_after(&self) -> Result<ListCursor, RequestError> {
        let last_key = self.contents.last().map(|object| object.key.clone());
        let directory_end =
            self.common_prefixes.last().map(|it| format!("{}{}", it.prefix, char::MAX));
        let key =
            last_key.max(directory_end).filter(|_| self.contents.is_sorted_by_key(|it| &it.key));
        key.map(ListCursor::AfterKey).ok_or_else(|| {
            RequestError::Permanent(
                "the store truncates a listing without a continuation token".into(),
            )
        })
    }
}
