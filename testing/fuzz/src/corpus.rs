//! Valid content for the fuzzer to damage: the stored-format fixtures, and frames.

use std::{collections::BTreeMap, fs, path::Path, sync::LazyLock};

use bytes::Bytes;

use crate::frames::{encode_requests, encode_responses};

const FIXTURE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/cli/tests/fixtures/0.1.0/objects");
const TAGGED_HEAD: &[u8] = include_bytes!("../../../crates/controller/fixtures/head-v4");

/// Content by object key.
pub(crate) static CORPUS: LazyLock<BTreeMap<String, Bytes>> = LazyLock::new(|| {
    let mut corpus = BTreeMap::from([
        ("frames/requests".to_owned(), encode_requests()),
        ("frames/responses".to_owned(), encode_responses()),
        ("catalog/tagged-head".to_owned(), Bytes::from_static(TAGGED_HEAD)),
    ]);
    let mut paths = vec![Path::new(FIXTURE_DIRECTORY).to_owned()];
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.flatten().map(|entry| entry.path()));
        } else {
            let key = path.strip_prefix(FIXTURE_DIRECTORY).expect("the search starts there");
            let content = fs::read(&path).expect("the fixtures are readable");
            corpus.insert(key.display().to_string(), content.into());
        }
    }
    corpus
});
