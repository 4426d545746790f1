//! The documentation refers only to tests and commands that exist.

use std::{fs, path::Path, process::Command};

use crate::support::list_files;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn guarantees_name_existing_tests() {
    let directories = ["clients", "crates", "testing", "tools"];
    let mut paths = directories.map(|name| list_files(&Path::new(ROOT).join(name))).concat();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "rs"));
    let source: String = paths.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
    let document = fs::read_to_string(format!("{ROOT}/docs/reference/guarantees.md")).unwrap();
    let code_spans = document.split('`').skip(1).step_by(2);
    // Test names have at least four words; field names have fewer.
    let mut test_names: Vec<_> = code_spans.filter(|span| span.matches('_').count() >= 3).collect();
    assert!(!test_names.is_empty());
    test_names.retain(|name| !source.contains(&format!("fn {name}(")));
    assert_eq!(test_names, [""; 0], "docs/reference/guarantees.md names tests that do not exist");
}

#[test]
fn cargo_run_in_the_workspace_selects_pagestore() {
    let arguments = ["metadata", "--no-deps", "--format-version=1"];
    let output = Command::new(env!("CARGO")).args(arguments).current_dir(ROOT).output().unwrap();
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = metadata["packages"].as_array().unwrap().iter();
    let names: Vec<_> = packages.filter_map(|package| package["default_run"].as_str()).collect();
    assert_eq!(names, ["pagestore"]);
}
