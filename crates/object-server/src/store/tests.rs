//! Recovery from the states that a crash can leave, and the reuse of files.

use std::{fs, path::PathBuf};

use futures::{TryStreamExt, executor::block_on};
use tempfile::TempDir;

use super::{buffer::BLOCK_SIZE, *};

const LARGE_SIZE: usize = MAX_SMALL_TRANSFER_SIZE as usize + 1;

pub(crate) fn open_store(directory: &TempDir) -> Store {
    Store::open(directory.path(), 1).unwrap()
}

pub(crate) fn put_object(store: &Store, key: &str, content: &[u8]) -> Version {
    let mut upload = store.start_upload(content.len() as u64).unwrap();
    block_on(upload.append_chunk(content)).unwrap();
    let upload = block_on(upload.finish_content()).unwrap();
    store.commit_upload(key.to_owned(), upload, Precondition::None).unwrap()
}

fn delete_object(store: &Store, key: &str) {
    store.delete_objects(&[key.to_owned()]).unwrap();
}

fn read_content(store: &Store, object: Arc<Object>) -> Vec<u8> {
    let range = 0..object.metadata.byte_count;
    block_on(store.read_object(object, range).try_collect::<Vec<_>>()).unwrap().concat()
}

pub(super) fn get_object(store: &Store, key: &str) -> Option<Vec<u8>> {
    store.find_object(key).map(|object| read_content(store, object))
}

fn list_nonempty_files(directory: &TempDir) -> Vec<PathBuf> {
    (fs::read_dir(directory.path().join("objects")).unwrap())
        .map(|entry| entry.unwrap().path())
        // The pool renames its new, empty files meanwhile.
        .filter(|path| path.extension().is_none() && path.metadata().unwrap().len() > 0)
        .collect()
}

fn find_file(directory: &TempDir, key: &str) -> PathBuf {
    list_stored_objects(directory.path())
        .unwrap()
        .into_iter()
        .find(|it| it.key == key)
        .unwrap()
        .path
}

fn modify_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    modify(&mut content);
    fs::write(path, content).unwrap();
}

/// Writes `content` to "key", and leaves the state of a crash before the previous header is erased
/// and the inventory is updated. `damage` modifies the new file.
fn crash_during_put(
    store: Store,
    directory: &TempDir,
    content: &[u8],
    damage: impl FnOnce(&mut Vec<u8>),
) {
    let previous_path = store.find_object("key").map(|_| find_file(directory, "key"));
    let paths = previous_path.into_iter().chain([directory.path().join("inventory")]);
    let saved_files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    put_object(&store, "key", content);
    drop(store);
    modify_file(&find_file(directory, "key"), damage);
    saved_files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
}

/// Returns content that ends with its own CRC-32C, as a manifest does.
fn create_envelope(byte: u8) -> Vec<u8> {
    [&[byte; 100][..], &compute_checksum(&[byte; 100]).to_le_bytes()].concat()
}

#[test]
fn random_history_survives_restarts() {
    let directory = TempDir::new().unwrap();
    let mut expected: [Option<(Version, Vec<u8>)>; 6] = Default::default();
    for _ in 0..8 {
        let store = open_store(&directory);
        assert_eq!(list_nonempty_files(&directory).len(), expected.iter().flatten().count());
        for _ in 0..40 {
            let index = rand::random_range(0..expected.len());
            let key = format!("../{index}");
            let version = store.find_object(&key).map(|object| object.metadata.version);
            assert!(version.zip(get_object(&store, &key)) == expected[index]);
            expected[index] = if rand::random_bool(0.3) {
                delete_object(&store, &key);
                None
            } else {
                let mut content = vec![0; (LARGE_SIZE * 2) >> rand::random_range(0..24)];
                rand::fill(&mut content[..]);
                Some((put_object(&store, &key, &content), content))
            };
        }
        let stored_bytes: u64 =
            expected.iter().flatten().map(|(_, content)| content.len() as u64).sum();
        assert_eq!(store.get_usage().stored_bytes, stored_bytes);
    }
}

#[test]
fn interrupted_replacement_keeps_one_complete_version() {
    type Damage = fn(&mut Vec<u8>);
    let cases: [(Damage, u8); 4] = [
        (|_| {}, 2),
        (|file| file[BLOCK_SIZE + 5000] = 0, 1),
        (|file| file.truncate(2 * BLOCK_SIZE), 1),
        (|file| file[..BLOCK_SIZE].fill(0), 1),
    ];
    for (damage, expected_byte) in cases {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory);
        put_object(&store, "key", &[1; 9000]);
        crash_during_put(store, &directory, &[2; 9000], damage);

        let store = open_store(&directory);
        assert_eq!(get_object(&store, "key"), Some(vec![expected_byte; 9000]));
        delete_object(&store, "key");
        drop(store);
        assert_eq!(get_object(&open_store(&directory), "key"), None);
    }
}

#[test]
fn former_content_of_a_reused_file_is_not_taken_for_a_new_object() {
    for (previous, has_digest) in [(Some(1), true), (Some(1), false), (None, true)] {
        let (directory, previous) = (TempDir::new().unwrap(), previous.map(create_envelope));
        let store = open_store(&directory);
        previous.iter().for_each(|content| _ = put_object(&store, "key", content));
        crash_during_put(store, &directory, &create_envelope(2), |file| {
            file[BLOCK_SIZE..][..104].copy_from_slice(&create_envelope(3));
            let (key, header) = Header::decode(file).unwrap().unwrap();
            let content_digest = header.content_digest.filter(|_| has_digest);
            Header { content_digest, ..header }.encode(&key, file);
        });
        let store = open_store(&directory);
        assert_eq!(get_object(&store, "key"), previous);
        assert_eq!(store.get_usage().damaged_object_count, 0);
    }
}

#[test]
fn damaged_file_of_the_last_acknowledged_write_is_reported() {
    type Damage = fn(&Path, &[u8]);
    let cases: [(Damage, usize); 6] = [
        (|path, _| modify_file(path, |file| file.truncate(2 * BLOCK_SIZE + 1)), BLOCK_SIZE),
        (|path, _| modify_file(path, |file| file.truncate(600)), 0),
        (|path, _| modify_file(path, Vec::clear), 0),
        (|path, _| modify_file(path, |file| file.fill(0)), 0),
        (|path, _| fs::remove_file(path).unwrap(), 0),
        (|path, previous_file| fs::write(path, previous_file).unwrap(), 0),
    ];
    for (damage, remaining_bytes) in cases {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory);
        put_object(&store, "key", &[1; 9000]);
        let previous_file = fs::read(find_file(&directory, "key")).unwrap();
        put_object(&store, "key", &[2; 9000]);
        drop(store);
        damage(&find_file(&directory, "key"), &previous_file);
        for _ in 0..2 {
            let store = open_store(&directory);
            assert_eq!(get_object(&store, "key"), Some(vec![2; remaining_bytes]));
            assert_eq!(store.get_usage().damaged_object_count, 1);
        }
        delete_object(&open_store(&directory), "key");
        assert_eq!(get_object(&open_store(&directory), "key"), None);
    }
}

#[test]
fn no_damaged_file_makes_an_object_absent_outdated_or_another() {
    let directory = TempDir::new().unwrap();
    let read_files = || {
        let entries = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let paths = entries.filter(|path| path.is_file()).chain(list_nonempty_files(&directory));
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect::<Vec<_>>()
    };
    let [older_files, files] = [0, 2].map(|offset| {
        let store = open_store(&directory);
        put_object(&store, "first", &create_envelope(offset));
        put_object(&store, "second", &create_envelope(offset + 1));
        drop(store);
        read_files()
    });
    for (content, path) in &files {
        let other_contents = files.iter().chain(&older_files).map(|(other, _)| &other[..]);
        let replacements = other_contents.chain([&[][..], &content[..content.len() / 2]]);
        for (index, replacement) in replacements.map(Some).chain([None]).enumerate() {
            read_files().iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
            files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
            replacement.map_or_else(|| fs::remove_file(path), |new| fs::write(path, new)).unwrap();
            let Ok(store) = Store::open(directory.path(), 1) else {
                assert_ne!(replacement, Some(&content[..]));
                continue;
            };
            for (key, expected) in [("first", create_envelope(2)), ("second", create_envelope(3))] {
                // An empty object fails the checksum of whoever reads it.
                let is_right_or_empty = |actual: Vec<u8>| actual == expected || actual.is_empty();
                assert!(
                    get_object(&store, key).is_some_and(is_right_or_empty),
                    "{path:?}, {index}"
                );
            }
        }
    }
}

#[test]
fn deletion_by_a_release_without_an_inventory_is_not_damage() {
    let directory = TempDir::new().unwrap();
    put_object(&open_store(&directory), "key", &[1]);
    fs::File::create(directory.path().join("lock")).unwrap();
    fs::remove_file(find_file(&directory, "key")).unwrap();
    assert_eq!(get_object(&open_store(&directory), "key"), None);
}

#[test]
fn write_sequence_survives_the_deletion_of_the_last_write() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    put_object(&store, "key", &[1]);
    delete_object(&store, "key");
    drop(store);
    assert_eq!(open_store(&directory).get_write_sequence(), 1);
}

#[test]
fn damaged_content_of_an_acknowledged_object_is_not_dropped() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    put_object(&store, "earlier", &[1, 1]);
    put_object(&store, "later", &[2]);
    drop(store);
    modify_file(&find_file(&directory, "earlier"), |file| file[BLOCK_SIZE] = 9);
    assert_eq!(get_object(&open_store(&directory), "earlier"), Some(vec![9, 1]));
}

/// `e2fsck` gives a copy of a block to each file that claims it.
#[test]
fn partial_copy_of_a_file_does_not_replace_it() {
    type Damage = fn(&mut Vec<u8>);
    let damages: [Damage; 2] =
        [|file| file.truncate(2 * BLOCK_SIZE), |file| file[2 * BLOCK_SIZE] ^= 1];
    for (size, damage) in
        [9000, LARGE_SIZE].into_iter().flat_map(|size| damages.map(|it| (size, it)))
    {
        for damages_copy in [false, true] {
            let directory = TempDir::new().unwrap();
            put_object(&open_store(&directory), "key", &vec![1; size]);
            let path = find_file(&directory, "key");
            let copy_path = path.with_file_name("000000000000ffff");
            fs::copy(&path, &copy_path).unwrap();
            modify_file(if damages_copy { &copy_path } else { &path }, damage);
            for _ in 0..2 {
                let content = get_object(&open_store(&directory), "key");
                assert!(content == Some(vec![1; size]), "size {size}, damages_copy {damages_copy}");
                assert_eq!(list_nonempty_files(&directory).len(), 1);
            }
        }
    }
}

#[test]
fn refuses_a_damaged_header_or_a_newer_format() {
    for (offset, expected) in [(0, "checksum"), (60, "checksum"), (4, "format version 3")] {
        let directory = TempDir::new().unwrap();
        put_object(&open_store(&directory), "key", &[1]);
        let path = find_file(&directory, "key");
        modify_file(&path, |file| file[offset] ^= 2);
        let message = Store::open(directory.path(), 1).err().unwrap().to_string();
        assert!(
            message.contains(expected) && message.contains(path.to_str().unwrap()),
            "{message}"
        );
    }
}

#[test]
fn refuses_a_directory_that_is_in_use() {
    let directory = TempDir::new().unwrap();
    let _store = open_store(&directory);
    let error = Store::open(directory.path(), 1).err().unwrap();
    assert_eq!(error.to_string(), "another object server is using it");
}

#[test]
fn file_is_reused_only_after_its_last_reader() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    put_object(&store, "first", &[1; 9000]);
    let (path, object) = (find_file(&directory, "first"), store.find_object("first").unwrap());
    delete_object(&store, "first");
    put_object(&store, "second", &[2; 9000]);
    assert_eq!(read_content(&store, object), [1; 9000]);
    put_object(&store, "third", &[3; 8500]);
    assert_eq!(find_file(&directory, "third"), path);
}

#[test]
fn reused_file_keeps_nothing_of_the_deleted_object() {
    let small_limit = MAX_SMALL_TRANSFER_SIZE as usize;
    for size in [20_000, 400_000, small_limit - 100_000, small_limit, 2 * LARGE_SIZE] {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory);
        put_object(&store, "deleted", &vec![1; size + size / 5]);
        let path = find_file(&directory, "deleted");
        delete_object(&store, "deleted");
        put_object(&store, "key", &vec![2; size]);
        assert_eq!(find_file(&directory, "key"), path);
        assert!(!fs::read(path).unwrap()[BLOCK_SIZE..].contains(&1), "size {size}");
        drop(store);
        assert_eq!(get_object(&open_store(&directory), "key"), Some(vec![2; size]));
    }
}

#[test]
fn start_removes_what_an_earlier_release_has_left_after_an_object() {
    let directory = TempDir::new().unwrap();
    put_object(&open_store(&directory), "key", &[2; 20_000]);
    let path = find_file(&directory, "key");
    modify_file(&path, |file| file.extend([1; BLOCK_SIZE]));
    assert_eq!(get_object(&open_store(&directory), "key"), Some(vec![2; 20_000]));
    assert!(!fs::read(path).unwrap()[BLOCK_SIZE..].contains(&1));
}

#[test]
fn abandoned_upload_creates_nothing() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let mut upload = store.start_upload(LARGE_SIZE as u64).unwrap();
    block_on(upload.append_chunk(&vec![1; LARGE_SIZE - 1])).unwrap();
    drop(upload);
    drop(store);
    assert_eq!(open_store(&directory).get_usage().object_count, 0);
    assert!(list_nonempty_files(&directory).is_empty());
}

/// S3 answers `If-Match` on an absent key with 404, and on another version with 412.
#[test]
fn version_precondition_distinguishes_an_absent_key_from_another_version() {
    let check_version = |current| Precondition::Version(Version(1)).check_version(current);
    assert!(matches!(check_version(None), Err(CommitError::NotFound)));
    assert!(matches!(check_version(Some(Version(2))), Err(CommitError::PreconditionFailed)));
}

#[test]
fn write_sequence_is_never_a_skipped_one() {
    for is_file_ignored in [false, true] {
        let directory = TempDir::new().unwrap();
        open_store(&directory).skip_sequences(100);
        let path = directory.path().join("skipped-sequences");
        let content = fs::read(&path).unwrap();
        if is_file_ignored {
            fs::remove_file(&path).unwrap();
        }
        put_object(&open_store(&directory), "key", &[1]);
        fs::write(&path, content).unwrap();
        let store = open_store(&directory);
        assert!(!store.is_sequence_skipped(store.get_write_sequence()));
        assert_eq!(store.is_sequence_skipped(50), !is_file_ignored);
    }
}

#[test]
fn directory_without_a_marker_opens_after_a_crash_during_the_creation_of_a_file() {
    let directory = tempfile::tempdir().unwrap();
    put_object(&open_store(&directory), "key", &[1]);
    fs::remove_file(directory.path().join("pagestore-object-server.marker")).unwrap();
    fs::write(directory.path().join("objects/00000000000000ff.new"), "").unwrap();
    assert_eq!(get_object(&open_store(&directory), "key").unwrap(), [1]);
}
