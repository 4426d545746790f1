//! Power losses on ext4 without a journal, which orders no writes that a program does not sync.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_object_server::{ObjectServer, ObjectServerConfig};
use pagestore_platform::Environment;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;

use crate::support::{TestCluster, list_files, wait_until};

/// An image file that is mounted through a loop device.
struct LoopDisk {
    directory: TempDir,
}

impl LoopDisk {
    fn create(byte_count: u64) -> Self {
        let disk = Self { directory: tempfile::tempdir().unwrap() };
        fs::create_dir(disk.get_mount_point()).unwrap();
        File::create(disk.directory.path().join("image")).unwrap().set_len(byte_count).unwrap();
        // With uninitialized block groups and no journal, e2fsck also drops synced files.
        disk.run_program("mkfs.ext4 -q -T default -O ^has_journal,^metadata_csum,^uninit_bg image");
        disk.run_program("mount -o loop image mount");
        disk
    }

    fn get_mount_point(&self) -> PathBuf {
        self.directory.path().join("mount")
    }

    fn create_command(&self, line: &str) -> Command {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command
            .args(words)
            .current_dir(&self.directory)
            .env("PATH", "/usr/sbin:/sbin:/usr/bin:/bin");
        command
    }

    fn run_program(&self, line: &str) {
        let output = self.create_command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    }

    /// Keeps the writes that have reached the device, and checks the file system as a boot does.
    fn lose_power(&self) {
        self.run_program("cp --sparse=always image copy");
        self.run_program("umount --lazy mount");
        self.run_program("mv copy image");
        let output = self.create_command("e2fsck -f -y image").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        self.run_program("mount -o loop image mount");
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        let _ = self.create_command("umount --lazy mount").output();
    }
}

fn generate_content(byte_count: usize, seed: u64) -> Vec<u8> {
    let mut content = vec![0; byte_count];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

async fn start_object_server(data_directory: &Path) -> (ObjectServer, Bucket) {
    let config = ObjectServerConfig::new(data_directory.to_owned(), "key", "secret");
    let server = ObjectServer::start(config, &Environment::system()).await.unwrap();
    let config = BucketConfig::new(format!("http://{}", server.get_address()), "key", "secret");
    (server, Bucket::connect(&config).unwrap())
}

/// The stored objects get the blocks that the files of the deleted ones have released.
async fn check_objects_after_power_loss(deleted: (u64, usize), stored: (u64, usize)) {
    let disk = LoopDisk::create(512 << 20);
    let data_directory = disk.get_mount_point().join("data");
    let (server, bucket) = start_object_server(&data_directory).await;
    let keys: Vec<_> = (0..deleted.0).map(|index| format!("deleted/{index}")).collect();
    for key in &keys {
        bucket.put(key, generate_content(deleted.1, 0)).await.unwrap();
    }
    bucket.delete(&keys).await.unwrap();
    let has_content = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 4096);
    wait_until("the spare files are truncated", async || {
        (!list_files(&data_directory.join("objects")).iter().any(has_content)).then_some(())
    })
    .await;
    for index in 0..stored.0 {
        bucket.put(&format!("stored/{index}"), generate_content(stored.1, index)).await.unwrap();
    }
    server.shut_down().await;

    disk.lose_power();
    let (server, bucket) = start_object_server(&data_directory).await;
    for index in 0..stored.0 {
        let content = bucket.get(&format!("stored/{index}")).await.unwrap().unwrap().content;
        assert!(content == generate_content(stored.1, index), "object {index} is damaged");
    }
    assert_eq!(bucket.list("").await.unwrap().len() as u64, stored.0);
    server.shut_down().await;
}

#[tokio::test]
#[ignore = "needs root and a loop device"]
async fn small_objects_in_the_blocks_of_deleted_ones_survive() {
    check_objects_after_power_loss((200, 20 << 10), (150, 100 << 10)).await;
}

#[tokio::test]
#[ignore = "needs root and a loop device"]
async fn large_objects_in_the_blocks_of_deleted_ones_survive() {
    check_objects_after_power_loss((128, 2044 << 10), (24, 4092 << 10)).await;
}

#[tokio::test]
#[ignore = "needs root and a loop device"]
async fn an_export_that_has_replaced_a_file_survives() {
    let (cluster, disk) = (TestCluster::start(1).await, LoopDisk::create(64 << 20));
    let (path, content) = (disk.get_mount_point().join("orders"), generate_content(81_920, 0));
    fs::write(&path, &content).unwrap();
    cluster.run_command(&format!("db import orders {}", path.display())).await;
    fs::write(&path, generate_content(81_920, 1)).unwrap();
    // Otherwise the sync of the directory also writes the new inode, which shares its block.
    for index in 0..40 {
        File::create(path.with_extension(index.to_string())).unwrap();
    }
    rustix::fs::syncfs(File::open(&path).unwrap()).unwrap();
    cluster.run_command(&format!("db export orders {} --overwrite", path.display())).await;
    disk.lose_power();
    assert!(fs::read(&path).is_ok_and(|actual| actual == content), "the exported file is lost");
}
