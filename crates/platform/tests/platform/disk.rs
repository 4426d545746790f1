//! The `Disk` contract, checked against every implementation, and what is particular to each.

use std::{
    io::ErrorKind,
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagestore_platform::{
    Disk, DiskCaller, DiskOperationKind, DiskOptions, DiskRead, DiskReader, MemoryDisk,
    OperationGuard, SystemDisk, is_disk_unavailable,
};
use pagestore_scheduler::READ_QUEUE_TIMEOUT;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::{task::JoinSet, time::timeout};

fn create_guard() -> OperationGuard {
    Box::new(())
}

fn generate_content(byte_count: usize) -> Bytes {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

async fn list_names(disk: &dyn Disk, path: &str) -> Vec<String> {
    let entries = disk.list_directory(Path::new(path)).await.unwrap();
    entries.into_iter().map(|entry| entry.name).collect()
}

async fn check_reads(disk: &dyn Disk) {
    let (path, content) = (Path::new("large"), generate_content(700_001));
    disk.write_file(path, vec![vec![7; 900_000].into()], create_guard()).await.unwrap();
    let pieces = [0..10, 10..10, 10..300_000, 300_000..700_001].map(|range| content.slice(range));
    disk.overwrite_file(path, pieces.into(), create_guard()).await.unwrap();
    let file = disk.open_file(path, create_guard()).await.unwrap();
    disk.remove_file(path, create_guard()).await.unwrap();

    // More concurrent reads than an io_uring and its queue hold.
    let mut ranges: Vec<_> = (0..1500).map(|index| index * 449..index * 450 + 8192).collect();
    ranges.extend([0..0, 0..700_001, 511..513, 4096..8192, 700_000..700_001]);
    // A disk refuses a read that has waited for its queue timeout, as on a busy machine.
    while !ranges.is_empty() {
        let (mut reads, start_time) = (JoinSet::new(), Instant::now());
        for range in ranges.drain(..) {
            let (file, expected) = (Arc::clone(&file), content.slice(range.clone()));
            reads.spawn(async move {
                match file.read_range(range.start as u64, range.len(), create_guard()).await {
                    Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                        let max_wait = start_time.elapsed();
                        assert!(max_wait >= READ_QUEUE_TIMEOUT / 2, "refused after {max_wait:?}");
                        Some(range)
                    }
                    actual => {
                        assert!(actual.unwrap() == expected, "wrong content in {range:?}");
                        None
                    }
                }
            });
        }
        let read_count = reads.len();
        let outcomes = timeout(Duration::from_secs(10), reads.join_all()).await;
        ranges
            .extend(outcomes.expect("a read is neither served nor refused").into_iter().flatten());
        assert!(ranges.len() < read_count, "an idle disk has refused all {read_count} reads");
    }

    for (offset, length) in [(699_000, 10_000), (u64::MAX, 2), (0, usize::MAX)] {
        let error = file.read_range(offset, length, create_guard()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
    }
}

async fn check_read_set(disk: &dyn Disk) {
    let (path, content) = (Path::new("blocks"), generate_content(300_000));
    disk.write_file(path, vec![content.clone()], create_guard()).await.unwrap();
    let file = disk.open_file(path, create_guard()).await.unwrap();
    let (mut reads, guard) = (DiskReader::default(), Arc::new(AtomicIsize::new(isize::MAX)));
    // An io_uring accepts only the first two.
    let mut ranges = vec![1..6000, 70_001..78_000, 0..0, 5..200_000, 299_000..400_000];
    for range in ranges.clone() {
        let (offset, length) = (range.start as u64, range.len());
        let guard = create_counting_guard(&guard);
        reads.start_read(DiskRead { file: file.clone(), offset, length, guard }, range);
    }
    std::future::poll_fn(|context| {
        reads.submit_reads(context);
        for (range, result) in reads.take_results() {
            ranges.remove(ranges.iter().position(|it| *it == range).expect("one result per read"));
            let expected = content.get(range).ok_or(ErrorKind::UnexpectedEof);
            assert!(result.as_deref().map_err(|error| error.kind()) == expected);
        }
        if ranges.is_empty() { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
    })
    .await;
    assert_eq!(Arc::strong_count(&guard), 1);
    disk.remove_file(path, create_guard()).await.unwrap();
}

async fn check_extension(disk: &dyn Disk) {
    let (path, content) = (Path::new("growing"), generate_content(20_000));
    let extend_file = || disk.extend_file(path, 4096, vec![content.slice(4096..)], create_guard());
    assert_eq!(extend_file().await.unwrap_err().kind(), ErrorKind::NotFound);
    disk.write_file(path, vec![content.slice(..5000)], create_guard()).await.unwrap();
    let file = disk.open_file(path, create_guard()).await.unwrap();
    extend_file().await.unwrap();
    assert!(file.read_range(0, 20_000, create_guard()).await.unwrap() == content);
    disk.remove_file(path, create_guard()).await.unwrap();
}

async fn check_names(disk: &dyn Disk) {
    let write_file = async |path| {
        let result =
            disk.write_file(Path::new(path), vec![generate_content(10)], create_guard()).await;
        result.map_err(|error| error.kind())
    };
    assert_eq!(write_file("a/b/temporary").await, Err(ErrorKind::NotFound));
    assert_eq!(write_file("../outside").await, Err(ErrorKind::InvalidInput));
    disk.create_directory(Path::new("a/b"), create_guard()).await.unwrap();
    disk.create_directory(Path::new("a"), create_guard()).await.unwrap();
    assert_eq!(write_file("a/b/temporary").await, Ok(()));
    assert_eq!(write_file("a/b/temporary").await, Err(ErrorKind::AlreadyExists));

    let layer = Path::new("a/b/layer");
    disk.rename(Path::new("a/b/temporary"), layer, create_guard()).await.unwrap();
    assert_eq!(write_file("a/other").await, Ok(()));
    disk.rename(Path::new("a/b"), Path::new("a/c"), create_guard()).await.unwrap();
    assert_eq!(list_names(disk, "a").await, ["c", "other"]);
    assert_eq!(list_names(disk, "a/c").await, ["layer"]);

    disk.remove_directory(Path::new("a/c"), create_guard()).await.unwrap();
    let file = disk.open_file(Path::new("a/other"), create_guard()).await.unwrap();
    assert_eq!(file.read_range(0, 10, create_guard()).await.unwrap(), generate_content(10));
    disk.remove_directory(Path::new("a"), create_guard()).await.unwrap();
    assert!(list_names(disk, "").await.is_empty());
}

async fn check_system_disks() {
    for (direct_io, io_uring) in [(true, true), (true, false), (false, true), (false, false)] {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open(directory.path(), DiskOptions { direct_io, io_uring }).unwrap();
        check_reads(&disk).await;
        check_read_set(&disk).await;
        check_extension(&disk).await;
        check_names(&disk).await;
    }
}

#[tokio::test]
async fn system_disk_meets_the_contract_on_a_reactor() {
    check_system_disks().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn system_disk_meets_the_contract_on_a_multi_thread_runtime() {
    check_system_disks().await;
}

#[tokio::test]
async fn memory_disk_meets_the_contract() {
    let disk = MemoryDisk::new();
    check_reads(&disk).await;
    check_extension(&disk).await;
    check_names(&disk).await;
    assert_eq!(disk.get_used_bytes(), 0);
}

#[test]
fn root_can_be_opened_once_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = || SystemDisk::open(directory.path(), DiskOptions::default());
    let disk = open_disk().unwrap();
    assert_eq!(open_disk().err().map(|error| error.kind()), Some(ErrorKind::ResourceBusy));
    drop(disk);
    assert!(open_disk().is_ok());
}

#[tokio::test]
async fn file_truncated_after_opening_gives_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path(), DiskOptions::default()).unwrap();
    let path = Path::new("layer");
    disk.write_file(path, vec![generate_content(16_384)], create_guard()).await.unwrap();
    let file = disk.open_file(path, create_guard()).await.unwrap();
    let writer = std::fs::File::options().write(true).open(directory.path().join(path)).unwrap();
    writer.set_len(5000).unwrap();

    assert!(file.read_range(4000, 4000, create_guard()).await.is_err());
    let tail = file.read_range(4990, 10, create_guard()).await.unwrap();
    assert_eq!(tail, generate_content(5000).slice(4990..));
}

/// A caller that is revoked after `remaining_call_count` system calls.
struct TestCaller {
    remaining_call_count: Arc<AtomicIsize>,
}

impl DiskCaller for TestCaller {
    fn is_revoked(&self) -> bool {
        self.remaining_call_count.fetch_sub(1, Relaxed) <= 0
    }
}

fn create_counting_guard(remaining_call_count: &Arc<AtomicIsize>) -> OperationGuard {
    Box::new(TestCaller { remaining_call_count: remaining_call_count.clone() })
}

#[tokio::test]
async fn revoked_operation_makes_no_further_system_call() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path(), DiskOptions::default()).unwrap();
    let (path, call_count) = (Path::new("layer"), Arc::new(AtomicIsize::new(3)));
    let create_revoked_guard = || create_counting_guard(&call_count);
    // The three calls are `open`, `fallocate` and the write of the first piece.
    let result = disk.write_file(path, vec![vec![1; 1 << 20].into()], create_revoked_guard()).await;
    assert!(is_disk_unavailable(&result.unwrap_err()));
    let file = disk.open_file(path, create_guard()).await.unwrap();
    file.read_range(0, 1, create_revoked_guard()).await.unwrap_err();
    disk.rename(path, Path::new("renamed"), create_revoked_guard()).await.unwrap_err();
    disk.create_directory(Path::new("created"), create_revoked_guard()).await.unwrap_err();
    disk.remove_file(path, create_revoked_guard()).await.unwrap_err();
    assert_eq!(list_names(&disk, "").await, ["layer"]);
    let content = std::fs::read(directory.path().join(path)).unwrap();
    assert_eq!(content.iter().filter(|&&byte| byte == 1).count(), 256 << 10);
}

#[tokio::test]
async fn blocked_call_keeps_its_guard_and_fails_later_calls_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path(), DiskOptions::default()).unwrap();
    // Opening a pipe for reading blocks until it has a writer.
    let pipe_path = directory.path().join("pipe");
    mkfifoat(CWD, &pipe_path, Mode::RWXU).unwrap();
    let call_count = Arc::new(AtomicIsize::new(isize::MAX));
    let result = disk.open_file(Path::new("pipe"), create_counting_guard(&call_count)).await;
    assert_eq!(result.err().unwrap().kind(), ErrorKind::TimedOut);
    assert_eq!(Arc::strong_count(&call_count), 2);
    let mut listing = disk.list_directory(Path::new(""));
    let result = listing.as_mut().poll(&mut Context::from_waker(Waker::noop()));
    assert!(matches!(result, Poll::Ready(Err(error)) if is_disk_unavailable(&error)));

    let _writer = std::fs::File::options().read(true).write(true).open(pipe_path).unwrap();
    while disk.list_directory(Path::new("")).await.is_err() {
        tokio::task::yield_now().await;
    }
    assert_eq!(Arc::strong_count(&call_count), 1);
}

#[test]
fn dropping_a_reactor_releases_the_guards_of_its_reads() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path(), DiskOptions::default()).unwrap();
    let (path, guard) = (Path::new("layer"), Arc::new(AtomicIsize::new(isize::MAX)));
    // The second runtime also shows that a thread does not keep the ring of a dropped runtime.
    for _ in 0..2 {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            disk.write_file(path, vec![generate_content(1 << 20)], create_guard()).await.unwrap();
            let file = disk.open_file(path, create_guard()).await.unwrap();
            disk.remove_file(path, create_guard()).await.unwrap();
            assert_eq!(file.read_range(1, 1, create_guard()).await.unwrap(), [1].as_slice());
            for _ in 0..32 {
                let mut read = pin!(file.read_range(0, 128 << 10, create_counting_guard(&guard)));
                let _ = read.as_mut().poll(&mut Context::from_waker(Waker::noop()));
                tokio::task::yield_now().await;
            }
        });
        drop(runtime);
        assert_eq!(Arc::strong_count(&guard), 1);
    }
}

#[tokio::test]
async fn memory_disk_injects_faults() {
    let (disk, path) = (MemoryDisk::new(), Path::new("layer"));
    disk.set_capacity(Some(15));
    disk.write_file(path, vec![Bytes::from_static(&[0; 10])], create_guard()).await.unwrap();
    let result =
        disk.write_file(Path::new("other"), vec![generate_content(6)], create_guard()).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);

    let snapshot = disk.create_snapshot();
    disk.start_operation_log();
    let file = disk.open_file(path, create_guard()).await.unwrap();
    disk.flip_bit(path, 9).unwrap();
    assert_eq!(file.read_range(0, 2, create_guard()).await.unwrap(), [0, 2].as_slice());
    let old_file = snapshot.open_file(path, create_guard()).await.unwrap();
    assert_eq!(old_file.read_range(0, 2, create_guard()).await.unwrap(), [0, 0].as_slice());
    let kinds: Vec<_> = disk.take_operations().iter().map(|operation| operation.kind).collect();
    assert_eq!(kinds, [DiskOperationKind::OpenFile, DiskOperationKind::ReadRange]);

    disk.truncate_file(path, 4).unwrap();
    assert_eq!(disk.get_used_bytes(), 4);
    disk.set_failing(true);
    assert!(file.read_range(0, 1, create_guard()).await.is_err());
}

#[tokio::test]
async fn removal_shrinks_a_large_file_unless_it_has_another_name() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::open(directory.path(), DiskOptions::default()).unwrap();
    let (first, second) = (Path::new("first"), Path::new("second"));
    disk.write_file(first, vec![generate_content(4 << 20)], create_guard()).await.unwrap();
    std::fs::hard_link(directory.path().join(first), directory.path().join(second)).unwrap();
    let file = std::fs::File::open(directory.path().join(first)).unwrap();
    disk.remove_file(first, create_guard()).await.unwrap();
    assert_eq!(file.metadata().unwrap().len(), 4 << 20);
    disk.remove_file(second, create_guard()).await.unwrap();
    assert_eq!(file.metadata().unwrap().len(), 1 << 20);
}
