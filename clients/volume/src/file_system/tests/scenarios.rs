//! Sizes, races and damage that the random requests do not reach.

use std::{collections::BTreeSet, sync::Arc};

use nix::errno::Errno;

use super::{
    consistency::check_consistency,
    harness::{REGULAR_FILE, TestVolume},
};
use crate::file_system::{
    Abort, MAX_ALLOCATION_SIZE, MIN_COMMIT_LIMIT,
    format::{EXTENT_SIZE, InodeNumber, MAX_FILE_SIZE, PAGE_SIZE, ROOT_INODE, SLOTS_PER_EXTENT},
};

fn allocate_file(volume: &mut TestVolume, name: &str, size: u64) -> InodeNumber {
    let number = volume.create_file(name);
    for start in (0..size).step_by(MAX_ALLOCATION_SIZE as usize) {
        volume.execute(|it| it.allocate_range(number, start..start + MAX_ALLOCATION_SIZE)).unwrap();
    }
    number
}

/// Returns the size at which a new file gets `ENOSPC`.
fn fill_volume(volume: &mut TestVolume, name: &str) -> u64 {
    let (number, mut size) = (volume.create_file(name), 0);
    loop {
        match volume.execute(|it| it.write_file(number, size, &[1; PAGE_SIZE])) {
            Err(Errno::ENOSPC) => return size,
            result => size += result.map(|()| PAGE_SIZE as u64).unwrap(),
        }
    }
}

#[test]
fn each_commit_of_a_large_group_fits_the_lowest_limit_and_is_consistent() {
    let mut volume = TestVolume::create(4096);
    volume.history = Some(Vec::new());
    let numbers: Vec<_> = (0..6).map(|index| volume.create_file(&index.to_string())).collect();
    let data: Vec<u8> = (0..256 << 10).map(|_| rand::random()).collect();
    let offsets = (0..4 << 20).step_by(data.len());
    for offset in offsets.clone() {
        numbers.iter().for_each(|&number| volume.write_file(number, offset, &data));
    }
    volume.sync_changes();
    assert!(volume.max_commit_bytes as u64 <= MIN_COMMIT_LIMIT);
    let group_count = volume.history.as_ref().unwrap().len() as u64;
    assert!(volume.version.lsn.0 > 3 * group_count, "{group_count} groups");
    let mut volume = volume.reopen();
    for (number, offset) in numbers.iter().flat_map(|&it| offsets.clone().map(move |at| (it, at))) {
        assert!(volume.read_file(number, offset, data.len() as u64) == data);
    }
}

#[test]
fn full_volume_works_again_after_a_deletion_or_a_higher_limit() {
    let mut volume = TestVolume::create(256);
    volume.file_system.set_size_limit(Some(20 << 20));
    // The superblock, the inode table, the root directory and the file's index take an extent each.
    let expected_size = (20 << 20) - 4 * EXTENT_SIZE;
    assert_eq!(fill_volume(&mut volume, "first"), expected_size);
    volume.remove_file("first");
    assert_eq!(fill_volume(&mut volume, "second"), expected_size);
    volume.file_system.set_size_limit(Some(21 << 20));
    assert_eq!(fill_volume(&mut volume, "third"), 1 << 20);
    volume.sync_changes();
    check_consistency(&volume.version);
}

#[test]
fn deleting_a_large_file_takes_a_small_commit_and_frees_it_after_a_crash() {
    let (mut volume, size) = (TestVolume::create(4096), (SLOTS_PER_EXTENT + 200) * EXTENT_SIZE);
    let number = allocate_file(&mut volume, "large", size);
    volume.write_file(number, size - 4, b"last");
    volume.sync_changes();
    let page_count = volume.version.page_count;

    volume = volume.reopen();
    volume.remove_file("large");
    volume.sync_changes();
    assert!(volume.committed_bytes < 1000 && volume.fetched_page_count <= 3);

    volume = volume.reopen();
    volume.reclaim_all_space();
    volume.sync_changes();
    check_consistency(&volume.version);
    assert_eq!(volume.count_used_extents(), 3);

    let number = allocate_file(&mut volume, "other", size);
    assert_eq!(volume.read_file(number, size - 4, 4), [0; 4]);
    volume.sync_changes();
    check_consistency(&volume.version);
    assert_eq!(volume.version.page_count, page_count);
}

#[test]
fn listing_returns_each_lasting_entry_once_while_the_directory_changes() {
    let mut volume = TestVolume::create(4096);
    let mut expected_names: BTreeSet<_> = (0..5000).map(|index| format!("{index:040}")).collect();
    expected_names.iter().for_each(|name| _ = volume.create_file(name));
    let mut cursor = 0;
    while let entries = volume.execute(|it| it.list_directory(ROOT_INODE, cursor)).unwrap()
        && !entries.is_empty()
    {
        for entry in entries.into_iter().take(30) {
            let name = String::from_utf8(entry.name).unwrap();
            cursor = entry.next_cursor;
            if !name.starts_with("new") {
                assert!(expected_names.remove(&name));
                volume.remove_file(&name);
                (0..2).for_each(|index| _ = volume.create_file(&format!("new{index}{name}")));
            }
        }
    }
    assert_eq!(expected_names.len(), 0);
    volume.sync_changes();
    check_consistency(&volume.version);

    volume = volume.reopen();
    let name = format!("new0{:040}", 1);
    assert!(volume.execute(|it| it.find_entry(ROOT_INODE, name.as_bytes())).unwrap().is_some());
    assert!(volume.fetched_page_count <= 12, "{} pages", volume.fetched_page_count);
    assert_eq!(volume.list_directory(ROOT_INODE).len(), 10_000);
}

#[test]
fn fetch_that_a_write_has_overtaken_is_ignored() {
    let mut volume = TestVolume::create(16);
    let number = volume.create_file("file");
    volume.write_file(number, 0, &[1; PAGE_SIZE]);
    volume.sync_changes();

    volume = TestVolume::open(volume.version, 16);
    let pages = volume.execute(|it| it.list_file_pages(number, 0..1)).unwrap();
    let (old_fetch, old_contents) = volume.begin_fetch(&pages).unwrap();
    volume.write_file(number, 0, &[2; PAGE_SIZE]);
    volume.sync_changes();
    // This evicts the page, so that a second fetch is in flight when the first ends.
    volume.write_file(number, EXTENT_SIZE, &[3; 32 * PAGE_SIZE]);
    volume.sync_changes();
    let (new_fetch, new_contents) = volume.begin_fetch(&pages).unwrap();
    volume.file_system.cache.end_fetch(old_fetch, old_contents);
    volume.file_system.cache.end_fetch(new_fetch, new_contents);
    assert_eq!(volume.read_file(number, 0, 1), [2]);
}

#[test]
fn commits_omit_zeros_and_unchanged_bytes() {
    let mut volume = TestVolume::create(4096);
    let (number, mut data) = (volume.create_file("file"), vec![0; 1 << 20]);
    let mut measure_write = |data: &[u8]| {
        volume.write_file(number, 0, data);
        volume.sync_changes();
        std::mem::take(&mut volume.committed_bytes)
    };
    assert!(measure_write(&data) < 1000);
    data.fill(1);
    assert!(measure_write(&data) > data.len());
    data[500_000] = 2;
    assert!(measure_write(&data) < 30);
}

#[test]
fn bulk_write_waits_for_a_commit_while_other_files_do_not() {
    let mut volume = TestVolume::create(4096);
    let [table, log] = ["table", "log"].map(|name| allocate_file(&mut volume, name, 4 << 20));
    let mut write_data = |number, offset, size| {
        volume.file_system.execute(0, |it| it.write_file(number, offset, &vec![1; size]))
    };
    assert_eq!(write_data(table, 0, 2 << 20), Ok(()));
    assert_eq!(write_data(table, 2 << 20, 1), Err(Abort::NeedsCommit));
    assert_eq!(write_data(log, 0, PAGE_SIZE), Ok(()));
}

#[test]
fn requests_beyond_the_limits_are_refused() {
    let mut volume = TestVolume::create(256);
    let number = volume.create_file(&"n".repeat(255));
    let result = volume.execute(|it| it.create_file(ROOT_INODE, &[b'n'; 256], REGULAR_FILE));
    assert_eq!(result, Err(Errno::ENAMETOOLONG));
    volume.write_file(number, MAX_FILE_SIZE - 1, b"a");
    for offset in [MAX_FILE_SIZE, u64::MAX] {
        assert_eq!(volume.execute(|it| it.write_file(number, offset, b"a")), Err(Errno::EFBIG));
    }
    assert_eq!(volume.execute(|it| it.resize_file(number, u64::MAX)), Err(Errno::EFBIG));
}

#[test]
fn damage_to_any_metadata_page_is_reported() {
    let mut volume = TestVolume::create(256);
    let number = volume.create_file("file");
    volume.write_file(number, 2 << 20, b"data");
    volume.sync_changes();
    let read_file = |version| {
        TestVolume::open(version, 256).complete_step(|file_system| {
            file_system.execute(0, |transaction| {
                let number = transaction.find_entry(ROOT_INODE, b"file")?.unwrap();
                transaction.read_file(number, 2 << 20..3 << 20).map(drop)
            })
        })
    };
    // The superblock, the inode table, the root directory and the file's index.
    for page in [0, 8, 16, 24] {
        let expected = Err(Abort::Damaged(format!("metadata page {page} has a wrong checksum")));
        let mut version = volume.version.clone();
        Arc::make_mut(version.pages.get_mut(&page).unwrap())[4000] ^= 1;
        assert_eq!(read_file(version.clone()), expected);
        version.pages.remove(&page);
        assert_eq!(read_file(version), expected);
    }
    volume.version.page_count = 32;
    let expected = Err(Abort::Damaged("it uses 40 pages, but page_count is 32".to_owned()));
    assert_eq!(read_file(volume.version), expected);
}

#[test]
fn large_writes_and_scans_evict_no_other_pages() {
    const CHUNK_SIZE: u64 = 256 << 10;
    const CHUNK_COUNT: u64 = 256;
    let mut volume = TestVolume::create(2048);
    let [hot_file, streamed_file] = ["hot", "streamed"].map(|name| volume.create_file(name));
    volume.write_file(hot_file, 0, &[1; PAGE_SIZE]);
    let create_chunk = |index: u64| vec![index as u8; CHUNK_SIZE as usize];
    for index in 0..CHUNK_COUNT {
        volume.write_file(streamed_file, index * CHUNK_SIZE, &create_chunk(index));
    }
    volume.sync_changes();
    for index in 0..CHUNK_COUNT {
        let offset = index * CHUNK_SIZE;
        assert_eq!(volume.read_file(streamed_file, offset, CHUNK_SIZE), create_chunk(index));
        volume.execute(|it| it.release_range(streamed_file, offset..offset + CHUNK_SIZE)).unwrap();
    }
    let fetched_page_count = volume.fetched_page_count;
    assert_eq!(volume.read_file(hot_file, 0, 1), [1]);
    assert_eq!(volume.fetched_page_count, fetched_page_count);
}
