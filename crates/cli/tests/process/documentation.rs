//! The documentation refers only to tests that exist.

use std::{fs, path::Path};

use crate::support::list_files;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn guarantees_name_existing_tests() {
    let mut paths = list_files(&Path::new(ROOT).join("crates"));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "rs"));
    let source: String = paths.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
    let document = fs::read_to_string(format!("{ROOT}/docs/guarantees.md")).unwrap();
    let code_spans = document.split('`').skip(1).step_by(2);
    // Test names have at least four words; field names have fewer.
    let mut test_names: Vec<_> = code_spans.filter(|span| span.matches('_').count() >= 3).collect();
    assert!(!test_names.is_empty());
    test_names.retain(|name| !source.contains(&format!("fn {name}(")));
    assert_eq!(test_names, [""; 0], "docs/guarantees.md names tests that do not exist");
}
