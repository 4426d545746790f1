//! System calls on a mounted volume.

use std::{
    fs::{self, File, Permissions},
    io::{ErrorKind, Write},
    os::unix::{
        fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink},
        net::UnixListener,
    },
    thread,
    time::{Duration, UNIX_EPOCH},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::{
    fs::{AtFlags, FallocateFlags, StatxFlags, fallocate, statvfs, statx},
    io::Errno,
    process::Signal,
};
use tokio::time::timeout;

use super::support::{ComputeNode, start_cluster};
use crate::support::{HANG_TIMEOUT, wait_until};

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn names_and_attributes_survive_a_remount() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume("data").await;
    let root = node.mount_point.clone();
    fs::create_dir_all(root.join("old/directory")).unwrap();
    (0..2000).for_each(|index| fs::write(root.join(format!("old/directory/{index}")), "").unwrap());
    fs::rename(root.join("old/directory"), root.join("directory")).unwrap();
    fs::remove_dir(root.join("old")).unwrap();
    symlink("directory/7", root.join("symbolic")).unwrap();
    fs::hard_link(root.join("directory/7"), root.join("hard")).unwrap();
    drop(UnixListener::bind(root.join("socket")).unwrap());
    let time = UNIX_EPOCH - Duration::new(5, 6);
    let mut file = File::create(root.join("symbolic")).unwrap();
    file.write_all(b"content").unwrap();
    file.set_modified(time).unwrap();
    file.set_permissions(Permissions::from_mode(0o640)).unwrap();
    drop(file);
    node.stop_process(Signal::TERM).await;

    node.mount_volume("data").await;
    assert_eq!(fs::read_dir(root.join("directory")).unwrap().count(), 2000);
    assert_eq!(fs::read(root.join("hard")).unwrap(), b"content");
    let metadata = fs::metadata(root.join("symbolic")).unwrap();
    assert_eq!((metadata.nlink(), metadata.mode()), (2, libc::S_IFREG | 0o640));
    assert_eq!(metadata.modified().unwrap(), time);
    let error = fs::remove_dir(root.join("directory")).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty);
    fs::remove_dir_all(root.join("directory")).unwrap();
    node.stop_process(Signal::TERM).await;
    let output = node.run_script("data --user nobody", "ls -aF mount; ! cat mount/hard").await;
    assert_eq!(output, "./\n../\nhard\nsocket=\nsymbolic@\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn concurrent_direct_io_beyond_the_cache_size_reads_its_writes() {
    const FILE_SIZE: usize = 8 << 20;
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    for arguments in ["data --cache-size 16MiB", "data --cache-size 16MiB --lsn 1"] {
        node.mount_volume(arguments).await;
        let exercise_file = |seed: u64| {
            let mut options = File::options();
            options.read(true).write(true).create_new(true).custom_flags(libc::O_DIRECT);
            let file = options.open(node.mount_point.join(seed.to_string())).unwrap();
            let (mut random, mut expected) = (StdRng::seed_from_u64(seed), vec![0; FILE_SIZE]);
            random.fill(&mut expected[..]);
            file.write_all_at(&expected, 0).unwrap();
            for index in 0..600 {
                let start = random.random_range(0..FILE_SIZE);
                let range = start..FILE_SIZE.min(start + random.random_range(1..100_000));
                if index % 2 == 0 {
                    random.fill(&mut expected[range.clone()]);
                    file.write_all_at(&expected[range], start as u64).unwrap();
                } else {
                    let range = if index % 200 == 199 { 0..FILE_SIZE } else { range };
                    let mut actual = vec![0; range.len()];
                    file.read_exact_at(&mut actual, range.start as u64).unwrap();
                    assert!(actual == expected[range], "seed {seed}, request {index}");
                }
            }
        };
        thread::scope(|scope| (0..6).for_each(|seed| _ = scope.spawn(move || exercise_file(seed))));
        node.stop_process(Signal::TERM).await;
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn full_volume_refuses_writes_but_no_sync() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume("data").await;
    let (path, chunk) = (node.mount_point.join("file"), vec![1; 1 << 20]);
    let fill_volume = || {
        let mut file = File::create(&path).unwrap();
        let error = std::iter::repeat_with(|| file.write_all(&chunk)).find_map(Result::err);
        assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
        file.sync_all().unwrap();
        assert_eq!(file.metadata().unwrap().len() >> 20, 19);
        file
    };
    // The writes usually begin before the volume has polled the new limit.
    cluster.run_command("db update data --max-size 20MiB").await;
    drop(fill_volume());
    fs::remove_file(&path).unwrap();
    let file = fill_volume();

    fs::remove_file(&path).unwrap();
    assert_eq!(fs::write(&path, "a").unwrap_err().kind(), ErrorKind::StorageFull);
    let result = fallocate(&file, FallocateFlags::empty(), 0, 30 << 20);
    assert_eq!(result, Err(Errno::NOSPC));
    cluster.run_command("db update data --max-size 40MiB").await;
    wait_until("the new limit applies", async || {
        let status = statvfs(&path).unwrap();
        (status.f_bavail * status.f_frsize == 20 << 20).then_some(())
    })
    .await;
    fallocate(&file, FallocateFlags::empty(), 0, 30 << 20).unwrap();
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn failed_fallocate_leaves_the_size_unchanged() {
    let cluster = start_cluster().await;
    cluster.run_command("db update data --max-size 32MiB").await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume("data").await;
    let path = node.mount_point.join("journal");
    let mut file = File::options().append(true).create(true).open(&path).unwrap();
    // An open, deleted file prevents the check in advance, so that the steps begin.
    let mut deleted_files = Vec::new();
    for record in ["first;", "second;"] {
        assert_eq!(fallocate(&file, FallocateFlags::empty(), 0, 100 << 20), Err(Errno::NOSPC));
        file.write_all(record.as_bytes()).unwrap();
        deleted_files.push(File::create(node.mount_point.join("deleted")).unwrap());
        fs::remove_file(node.mount_point.join("deleted")).unwrap();
    }
    drop((file, deleted_files));
    node.stop_process(Signal::TERM).await;
    assert_eq!(
        node.run_script("data", "stat -c %s mount/journal; head -c 13 mount/journal").await,
        "13\nfirst;second;"
    );
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn fallocate_refuses_an_oversized_file_and_ends_at_a_fatal_signal() {
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    let script = "! timeout 100 fallocate -l 200T mount/file 2>&1; ! timeout 0.3 fallocate -l 100T mount/file; stat -c %s mount/file";
    let output = timeout(HANG_TIMEOUT, node.run_script("data", script)).await.unwrap();
    assert_eq!(output, "fallocate: fallocate failed: File too large\n0\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn block_count_falls_after_a_truncation() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    // The kernel caches the attributes of a past version without a limit.
    node.mount_volume("data --lsn 1").await;
    let mut file = File::create(node.mount_point.join("file")).unwrap();
    file.write_all(&vec![1; 2 << 20]).unwrap();
    file.set_len(0).unwrap();
    wait_until("st_blocks is 0", async || (file.metadata().unwrap().blocks() == 0).then_some(()))
        .await;
}

#[tokio::test]
#[ignore = "needs root, /dev/fuse and Python"]
async fn handle_of_a_deleted_file_opens_no_other_file() {
    let program = r#"
import ctypes, errno, itertools, os, struct, time
libc, root = ctypes.CDLL(None, use_errno=True), os.open("mount", os.O_RDONLY)
open("mount/deleted", "w").close()
number = os.stat("mount/deleted").st_ino
handle = ctypes.create_string_buffer(struct.pack("II", 128, 0) + bytes(128))
assert libc.name_to_handle_at(root, b"deleted", handle, ctypes.byref(ctypes.c_int()), 0) == 0
os.close(libc.open_by_handle_at(root, handle, os.O_RDONLY))
os.unlink("mount/deleted")
for index in itertools.count():
    time.sleep(0.05)
    if os.fstat(os.open(f"mount/{index}", os.O_CREAT)).st_ino == number:
        break
print(libc.open_by_handle_at(root, handle, os.O_RDONLY), errno.errorcode.get(ctypes.get_errno()))
"#;
    let cluster = start_cluster().await;
    let node = ComputeNode::new(&cluster);
    assert_eq!(node.run_script("data", &node.write_program(program)).await, "-1 ESTALE\n");
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn open_file_can_be_linked_again_after_the_removal_of_a_link() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume("data").await;
    let (path, alias) = (node.mount_point.join("file"), node.mount_point.join("alias"));
    fs::write(&path, "").unwrap();
    for index in 0..300 {
        fs::hard_link(&path, &alias).unwrap_or_else(|error| panic!("link {index}: {error}"));
        // The guard looks the file up while the removal waits for its commit.
        let file = File::options().read(true).write(true).open(&alias).unwrap();
        fs::remove_file(&alias).unwrap();
        if index % 10 == 0 {
            assert_eq!(file.metadata().unwrap().nlink(), 1);
        }
    }
}

#[tokio::test]
#[ignore = "needs root and /dev/fuse"]
async fn stat_beside_the_removal_of_a_link_fails_no_link() {
    let cluster = start_cluster().await;
    let mut node = ComputeNode::new(&cluster);
    node.mount_volume("data").await;
    let [path, alias, other] = ["file", "alias", "other"].map(|name| node.mount_point.join(name));
    let file = File::create(&path).unwrap();
    let read_link_count = || {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        statx(&file, "", flags, StatxFlags::NLINK).unwrap().stx_nlink
    };
    for index in 0..40 {
        fs::hard_link(&path, &alias).unwrap_or_else(|error| panic!("link {index}: {error}"));
        fs::write(&other, "").unwrap();
        thread::scope(|scope| {
            // The removal returns only after its commit, but the next `stat` shows it at once.
            let removal = scope.spawn(|| match index % 2 {
                0 => fs::remove_file(&alias).unwrap(),
                _ => fs::rename(&other, &alias).and_then(|()| fs::remove_file(&alias)).unwrap(),
            });
            while read_link_count() == 2 && !removal.is_finished() {}
        });
    }
    assert_eq!(read_link_count(), 1);
}
