//! Volumes of every format version open. A fixture is never changed after its release.
//!
//! A fixture has one line per nonzero run of 32 bytes: the page, the offset and the bytes in hexadecimal.

use std::sync::Arc;

use pagestore_client::Lsn;

use super::{
    consistency::check_consistency,
    harness::{REGULAR_FILE, TIME_NS, TestVolume, Version},
};
use crate::{
    VolumeError,
    file_system::{
        ZERO_PAGE,
        format::{ROOT_INODE, check_format},
    },
};

const VERSION_1: &str = include_str!("fixtures/version-1.txt");

fn parse_fixture(text: &str) -> Version {
    let mut version = Version { lsn: Lsn(1), page_count: 2048, ..Version::default() };
    for line in text.lines() {
        let [page, offset, digits] = line.split(' ').collect::<Vec<_>>().try_into().unwrap();
        let content = version.pages.entry(page.parse().unwrap()).or_insert(ZERO_PAGE.clone());
        let bytes = &mut Arc::make_mut(content)[offset.parse().unwrap()..][..digits.len() / 2];
        for (index, byte) in bytes.iter_mut().enumerate() {
            *byte = u8::from_str_radix(&digits[2 * index..][..2], 16).unwrap();
        }
    }
    version
}

/// The fixture has a directory of several nodes with hard links to a sparse file, a free inode, free
/// extents, and a deleted and a truncated file in the reclaim list.
#[test]
fn volume_of_format_version_1_opens() {
    let version = parse_fixture(VERSION_1);
    check_format(&version.pages[&0]).unwrap();
    check_consistency(&version);
    let mut volume = TestVolume::open(version, 256);
    let root = volume.list_directory(ROOT_INODE);
    assert!(root.keys().eq(["links", "sparse", "truncated"]));

    let inode = volume.execute(|it| it.read_inode(root["sparse"])).unwrap();
    assert_eq!((inode.mode, inode.user_id, inode.group_id), (REGULAR_FILE.mode, 7, 8));
    assert_eq!((inode.link_count, inode.size), (41, (1 << 40) + 3));
    let times = [inode.access_time_ns, inode.modification_time_ns, inode.change_time_ns];
    assert_eq!(times, [1, 2, TIME_NS]);
    assert_eq!(volume.read_file(root["sparse"], 8189, 7), b"\0start\0");
    assert_eq!(volume.read_file(root["sparse"], (1 << 40) - 1, 9), b"\0end");
    for index in 0..40 {
        let name = format!("{index:0200}");
        let entry = volume.execute(|it| it.find_entry(root["links"], name.as_bytes()));
        assert_eq!(entry, Ok(Some(root["sparse"])));
    }

    let used_extent_count = volume.count_used_extents();
    volume.execute(|it| it.resize_file(root["truncated"], 1 << 20)).unwrap();
    assert_eq!(volume.read_file(root["truncated"], 100_000, 3), [0; 3]);
    volume.reclaim_all_space();
    assert_eq!(volume.count_used_extents(), used_extent_count - 2);
    volume.sync_changes();
    check_consistency(&volume.version);
}

#[test]
fn later_format_version_is_refused() {
    let mut first_page = parse_fixture(VERSION_1).pages[&0].to_vec();
    first_page[16] = 2;
    assert!(matches!(check_format(&first_page), Err(VolumeError::UnsupportedVersion(2))));
}
