//! Valid content for the fuzzer to damage: the stored-format fixtures, and frames.

use std::{collections::BTreeMap, fs, path::Path, sync::LazyLock};

use bytes::Bytes;

use crate::{
    frames::{encode_member_requests, encode_requests, encode_responses},
    metadata::encode_objects,
};

const CRATE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates");
/// The releases of the first and the last format level have the oldest and the newest version of each format.
const RELEASES: [&str; 2] = ["0.1.0", "0.4.0"];
/// The key and the path of each format that those releases' catalogs, databases and logs lack.
const OTHER_OBJECTS: [(&str, &str); 4] = [
    ("metadata/witness-record", "cli/tests/fixtures/0.4.0/objects/witness-record"),
    ("catalog/tagged-head", "controller/fixtures/head-v4"),
    ("catalog/tagged-chunk", "controller/fixtures/chunk-v3"),
    (
        "logs/watermark",
        "cli/tests/fixtures/0.3.0/objects/logs/8c733b9d5096fbbf/000000000009.watermark",
    ),
];

/// Content by object key. The catalog's keys, which repeat, end with their release.
pub(crate) static CORPUS: LazyLock<BTreeMap<String, Bytes>> = LazyLock::new(|| {
    let read_file = |path: &Path| Bytes::from(fs::read(path).expect("the fixtures are readable"));
    let mut corpus = BTreeMap::from([
        ("frames/requests".to_owned(), encode_requests()),
        ("frames/responses".to_owned(), encode_responses()),
        ("frames/member-requests".to_owned(), encode_member_requests()),
    ]);
    corpus.extend(encode_objects().map(|(key, content)| (key.to_owned(), content)));
    for (key, path) in OTHER_OBJECTS {
        corpus.insert(key.to_owned(), read_file(&Path::new(CRATE_DIRECTORY).join(path)));
    }
    for release in RELEASES {
        let directory =
            Path::new(CRATE_DIRECTORY).join(format!("cli/tests/fixtures/{release}/objects"));
        let mut paths =
            Vec::from(["catalog", "databases", "logs"].map(|name| directory.join(name)));
        while let Some(path) = paths.pop() {
            let key = path
                .strip_prefix(&directory)
                .expect("the search starts there")
                .display()
                .to_string();
            // One copy of a manifest stands for all, and a heartbeat is JSON.
            if key.ends_with(".manifest") || key == "logs/heartbeats" {
                continue;
            }
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) if key.starts_with("catalog/") => {
                    corpus.insert(format!("{key}-{release}"), read_file(&path));
                }
                Err(_) => drop(corpus.insert(key, read_file(&path))),
            }
        }
    }
    corpus
});
