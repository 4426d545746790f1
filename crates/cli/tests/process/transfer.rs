//! Import, export, restore and verify. A test that needs an event in the middle of a transfer calls
//! the library with a [`HookedSource`].

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use pagestore_client::{
    Client, ClientConfig, CreateOptions, Database, DatabaseName, ErrorCode, Lsn, Operation,
    PageSize, RecordBatchBuilder,
};
use pagestore_transfer::{HeldVersion, PageFile, PageSource, export_to_stream, load_database};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rusqlite::Connection;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{process::Command, sync::OnceCell};

use crate::{
    formats::{connect_to_bucket, read_object},
    support::{TestCluster, expect_failure, expect_success, wait_until},
};

const MIB: usize = 1 << 20;

/// A cluster, and the working directory of the commands.
struct Fixture {
    cluster: TestCluster,
    client: Client,
    directory: TempDir,
}

impl Fixture {
    async fn start(server_count: usize) -> Self {
        let cluster = TestCluster::start(server_count).await;
        let client = Client::new(ClientConfig::new(&cluster.url, cluster.token.as_str())).unwrap();
        Self { cluster, client, directory: tempfile::tempdir().unwrap() }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = self.cluster.create_command(&format!("db {arguments}"));
        command.current_dir(&self.directory);
        command
    }

    async fn run_command(&self, arguments: &str) -> Value {
        let output = expect_success(self.create_command(arguments).arg("--json")).await;
        serde_json::from_slice(&output.stdout).unwrap()
    }

    async fn expect_failure(&self, arguments: &str, expected_text: &str) {
        expect_failure(&mut self.create_command(arguments), expected_text).await;
    }

    async fn export_content(&self, arguments: &str) -> Vec<u8> {
        expect_success(&mut self.create_command(&format!("export {arguments} -"))).await.stdout
    }

    async fn list_names(&self, arguments: &str) -> Vec<String> {
        let listing = self.run_command(&format!("list {arguments}")).await;
        let databases = listing["databases"].as_array().unwrap();
        databases.iter().map(|database| database["name"].as_str().unwrap().to_owned()).collect()
    }

    async fn open_database(&self, name: &str) -> Database {
        self.client.open_database(name.parse::<DatabaseName>().unwrap()).await.unwrap()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Writes random bytes, except for zeros in the second and the last quarter.
    fn create_file(&self, name: &str, byte_count: usize) -> Vec<u8> {
        let mut content = vec![0; byte_count];
        let mut random = SmallRng::seed_from_u64(byte_count as u64);
        random.fill_bytes(&mut content[..byte_count / 4]);
        random.fill_bytes(&mut content[byte_count / 2..byte_count / 4 * 3]);
        fs::write(self.get_path(name), &content).unwrap();
        content
    }

    /// Starts an import of `name`, and abandons it once exactly the first 2 MiB are durable.
    async fn abandon_import(&self, name: &str, options: CreateOptions) {
        let file = PageFile::open(&self.get_path(name), None).await.unwrap();
        let source = HookedSource::new(file, 256, || Box::pin(std::future::pending()));
        let import = load_database(&self.client, name.parse().unwrap(), options, &source, &|_| {});
        let is_half_loaded = async || {
            let info = self.client.list_all_databases(true).await.unwrap().pop()?;
            let status = self.client.open_database_from_info(info).get_status().await.unwrap();
            (status.page_count == 256).then_some(())
        };
        tokio::select! {
            result = import => panic!("the import ended: {result:?}"),
            () = wait_until("256 pages are durable", is_half_loaded) => {}
        }
    }
}

/// Runs `hook` once, before any page at or above `first_page` is read.
#[derive(Clone)]
struct HookedSource<Source> {
    source: Source,
    first_page: u64,
    hook: Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>,
    hook_result: Arc<OnceCell<()>>,
}

impl<Source> HookedSource<Source> {
    fn new(
        source: Source,
        first_page: u64,
        hook: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Self {
        Self { source, first_page, hook: Arc::new(hook), hook_result: Arc::default() }
    }
}

impl<Source: PageSource> PageSource for HookedSource<Source> {
    fn get_page_size(&self) -> PageSize {
        self.source.get_page_size()
    }

    fn get_page_count(&self) -> u64 {
        self.source.get_page_count()
    }

    fn get_identity(&self) -> String {
        self.source.get_identity()
    }

    async fn read_pages(&self, pages: &[u64]) -> pagestore_transfer::Result<Bytes> {
        if pages.last() >= Some(&self.first_page) {
            self.hook_result.get_or_init(|| (self.hook)()).await;
        }
        self.source.read_pages(pages).await
    }

    async fn check_unchanged(&self) -> pagestore_transfer::Result<()> {
        self.source.check_unchanged().await
    }
}

fn create_sqlite_file(path: &Path, pragmas: &str) -> Connection {
    let connection = Connection::open(path).unwrap();
    let statements = "CREATE TABLE items (value); INSERT INTO items VALUES (randomblob(200000))";
    connection
        .execute_batch(&format!("PRAGMA synchronous = OFF; {pragmas}; {statements}"))
        .unwrap();
    connection
}

/// Replaces the database with one page of `byte`, and returns the LSN.
async fn overwrite_database(database: &Database, byte: u8) -> Lsn {
    let mut records = RecordBatchBuilder::default();
    records.push(0, Operation::Image { data: &vec![byte; database.get_page_size().as_usize()] });
    let writer = database.open_writer().await.unwrap();
    writer.submit(writer.get_submitted_lsn().next(), 1, records.finish()).unwrap().await.unwrap()
}

#[tokio::test]
async fn cold_verification_detects_a_damaged_page_that_is_cached() {
    let fixture = Fixture::start(1).await;
    let content = fixture.create_file("pages", MIB / 2);
    fixture.run_command("import pages").await;
    fixture.open_database("pages").await.compact().await.unwrap();
    fixture.run_command("verify pages pages").await;
    let bucket = connect_to_bucket(&fixture.cluster);
    let mut objects = bucket.list("databases/").await.unwrap();
    objects.retain(|object| object.key.ends_with(".image"));
    assert_eq!(objects.len(), 1);
    let mut image = read_object(&bucket, &objects[0].key).await;
    let offset = image.windows(32).position(|window| window == &content[100..132]).unwrap();
    image[offset] ^= 1;
    bucket.put(&objects[0].key, image).await.unwrap();
    fixture.expect_failure("verify pages --cold", &objects[0].key).await;
}

#[tokio::test]
async fn import_then_export_is_byte_identical_for_every_page_size() {
    let fixture = Fixture::start(1).await;
    for page_size in (9..=16).map(|exponent| 1 << exponent) {
        let (raw_name, sqlite_name) = (format!("raw-{page_size}"), format!("sqlite-{page_size}"));
        fixture.create_file(&raw_name, 2 * MIB + 3 * page_size);
        let pragma = format!("PRAGMA page_size = {page_size}");
        create_sqlite_file(&fixture.get_path(&sqlite_name), &pragma);
        for (name, flag) in
            [(raw_name, format!("--page-size {page_size}")), (sqlite_name, "".into())]
        {
            let report = fixture.run_command(&format!("import {name} {flag}")).await;
            assert_eq!(report["page_size"], page_size);
            fixture.run_command(&format!("export {name} output --overwrite")).await;
            let expected = fs::read(fixture.get_path(&name)).unwrap();
            assert!(fs::read(fixture.get_path("output")).unwrap() == expected, "{name}");
            let report = fixture.run_command(&format!("verify {name} {name} --cold")).await;
            assert_eq!(report["blake3"], blake3::hash(&expected).to_string());
        }
    }
    fixture.create_file("empty", 0);
    fixture.run_command("import renamed empty").await;
    assert!(fixture.export_content("renamed").await.is_empty());
}

#[tokio::test]
async fn unfinished_import_is_invisible_and_resumes_after_a_server_kill() {
    let fixture = Fixture::start(1).await;
    let content = fixture.create_file("input", 4 * MIB);
    let options = CreateOptions { is_protected: true, ..CreateOptions::default() };
    fixture.abandon_import("input", options).await;
    assert_eq!(fixture.list_names("").await, [""; 0]);
    assert_eq!(fixture.list_names("--all").await, ["input"]);
    fixture.expect_failure("read input 0", "database_not_found").await;
    fixture.expect_failure("export input output", "database_not_found").await;
    fixture.expect_failure("create input", "unfinished import").await;
    let server = fixture.cluster.processes.get_server(0);
    server.kill().await.unwrap();
    server.start().await.unwrap();

    let report = fixture.run_command("import input --protected").await;
    assert_eq!((&report["first_page"], &report["page_count"]), (&json!(256), &json!(512)));
    assert!(fixture.export_content("input").await == content);
    fixture.expect_failure("delete input", "protect").await;
    fixture.expect_failure("read input 0 --lsn 2", "lsn_expired").await;

    // Repeating a finished import neither fences the writer nor changes a page.
    let database = fixture.open_database("input").await;
    overwrite_database(&database, 7).await;
    let status = database.get_status().await.unwrap();
    assert_eq!(fixture.run_command("import input").await["outcome"], "already_loaded");
    assert_eq!(database.get_status().await.unwrap(), status);
}

#[tokio::test]
async fn id_of_an_unfinished_import_yields_no_partial_copy() {
    let fixture = Fixture::start(1).await;
    fixture.create_file("input", 4 * MIB);
    fixture.abandon_import("input", CreateOptions::default()).await;
    let id = fixture.client.list_all_databases(true).await.unwrap()[0].id;
    for command in [
        "export input output",
        "restore input copy",
        "branch input copy",
        "verify input",
        "rewind input --lsn 1",
    ] {
        fixture.expect_failure(&format!("{command} --id {id}"), "unfinished import").await;
    }
    let rewind = format!("POST /v1/databases/input/rewind?id={id}");
    fixture
        .cluster
        .send(&rewind, &json!({"lsn": 1}))
        .await
        .expect_error(ErrorCode::DatabaseNotFound);
    assert_eq!(fixture.list_names("--all").await, ["input"]);
}

/// Creates the database `notes` with `content` in pages of 4,096 bytes.
async fn create_notes_database(fixture: &Fixture, content: &[u8]) {
    fixture.run_command("create notes --page-size 4096").await;
    let mut records = RecordBatchBuilder::default();
    (0..)
        .zip(content.chunks(4096))
        .for_each(|(page, data)| records.push(page, Operation::Image { data }));
    let writer = fixture.open_database("notes").await.open_writer().await.unwrap();
    writer.submit(Lsn(1), content.len() as u64 / 4096, records.finish()).unwrap().await.unwrap();
}

#[tokio::test]
async fn verify_accepts_an_export_whose_sqlite_page_size_differs_from_the_stored_one() {
    let fixture = Fixture::start(1).await;
    create_sqlite_file(&fixture.get_path("input"), "PRAGMA page_size = 16384");
    create_notes_database(&fixture, &fs::read(fixture.get_path("input")).unwrap()).await;
    fixture.run_command("verify notes input").await;
}

#[tokio::test]
async fn verify_pads_an_sqlite_file_that_ends_within_a_stored_page() {
    let fixture = Fixture::start(1).await;
    create_sqlite_file(&fixture.get_path("input"), "PRAGMA page_size = 4096")
        .execute_batch("PRAGMA page_size = 512; VACUUM")
        .unwrap();
    let mut content = fs::read(fixture.get_path("input")).unwrap();
    let file_size = content.len();
    assert_ne!(file_size % 4096, 0);
    content.resize(file_size.next_multiple_of(4096), 0);
    create_notes_database(&fixture, &content).await;
    let report = fixture.run_command("verify notes input").await;
    assert_eq!(report["blake3"], blake3::hash(&content).to_string());

    fs::write(fixture.get_path("partial"), &content[..file_size + 1]).unwrap();
    fixture.expect_failure("verify notes partial", "not a multiple").await;
    fs::write(fixture.get_path("truncated"), &content[..file_size - 512]).unwrap();
    fixture.expect_failure("verify notes truncated", "is truncated").await;
    fixture.create_file("opaque", file_size);
    fixture.expect_failure("verify notes opaque", "differs from the file").await;
    fixture.create_file("raw", file_size + 1);
    fixture.expect_failure("verify notes raw", "not a multiple").await;

    fixture.run_command("delete notes").await;
    content[file_size] = 1;
    create_notes_database(&fixture, &content).await;
    let expected_text = format!("page {} at offset {}", file_size / 4096, file_size % 4096);
    fixture.expect_failure("verify notes input", &expected_text).await;
}

#[tokio::test]
async fn repeated_import_or_restore_refuses_settings_that_the_database_lacks() {
    let fixture = Fixture::start(1).await;
    fixture.create_file("input", 8192);
    for (command, name) in [("import input", "input"), ("restore input copy", "copy")] {
        fixture.run_command(&format!("{command} --retention 1h")).await;
        fixture.expect_failure(&format!("{command} --retention 2h"), "with retention_s 3600").await;
        let protected_command = format!("{command} --protected");
        fixture.expect_failure(&protected_command, "exists without deletion protection").await;
        fixture.run_command(&format!("update {name} --protected true")).await;
        assert_eq!(fixture.run_command(&protected_command).await["outcome"], "already_loaded");
    }
}

#[tokio::test]
async fn import_never_mixes_two_versions_of_a_file() {
    let fixture = Fixture::start(1).await;
    let mut content = fixture.create_file("input", 4 * MIB);
    let options = CreateOptions { is_protected: true, ..CreateOptions::default() };
    fixture.abandon_import("input", options).await;
    content[0] ^= 1;
    let path = fixture.get_path("input");
    fs::write(&path, &content).unwrap();
    fixture.expect_failure("import input", "unfinished import of the file").await;
    fixture.run_command("delete input").await;

    let source = HookedSource::new(PageFile::open(&path, None).await.unwrap(), 256, move || {
        fs::write(&path, vec![1; 4 * MIB]).unwrap();
        Box::pin(async {})
    });
    let (name, options) = ("input".parse().unwrap(), CreateOptions::default());
    let error = load_database(&fixture.client, name, options, &source, &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("changed while it was being read"), "{error}");
    assert_eq!(fixture.list_names("").await, [""; 0]);
}

/// Maps `path` and dirties every page, after which a store changes none of the file's metadata.
fn map_file(path: &Path) -> memmap2::MmapMut {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    // SAFETY: the file is in the test's own directory, and nothing else writes to it.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    mapping.fill(1);
    mapping
}

#[tokio::test]
async fn import_detects_a_change_through_a_shared_mapping() {
    let fixture = Fixture::start(1).await;
    fixture.create_file("input", 4 * MIB);
    let path = fixture.get_path("input");
    let mapping = Arc::new(Mutex::new(map_file(&path)));
    fixture.abandon_import("input", CreateOptions::default()).await;
    mapping.lock().unwrap().fill(2);
    fixture.expect_failure("import input", "unfinished import of the file").await;

    for (name, range) in [("start", 0..1), ("end", 4 * MIB - 1..4 * MIB), ("all", 0..4 * MIB)] {
        let (file, mapping) = (PageFile::open(&path, None).await.unwrap(), mapping.clone());
        let source = HookedSource::new(file, 256, move || {
            mapping.lock().unwrap()[range.clone()].fill(3);
            Box::pin(async {})
        });
        let (name, options) = (name.parse().unwrap(), CreateOptions::default());
        let result = load_database(&fixture.client, name, options, &source, &|_| {}).await;
        let error = result.unwrap_err();
        assert!(error.to_string().contains("changed while it was being read"), "{error}");
    }
    assert_eq!(fixture.list_names("").await, [""; 0]);

    fixture.run_command("import finished input").await;
    mapping.lock().unwrap()[0] = 4;
    fixture.expect_failure("import finished input", "was not imported from this source").await;
}

#[tokio::test]
async fn transfers_lose_no_commit_of_an_open_wal_connection() {
    let fixture = Fixture::start(1).await;
    let path = fixture.get_path("live");
    let connection = create_sqlite_file(&path, "PRAGMA journal_mode = WAL");
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    fixture.run_command("import live").await;
    fixture.expect_failure("export live live --overwrite", "in use by an SQLite connection").await;

    let file = PageFile::open(&path, None).await.unwrap();
    connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    let (name, options) = ("copy".parse().unwrap(), CreateOptions::default());
    let error = load_database(&fixture.client, name, options, &file, &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("changed while it was being read"), "{error}");
}

#[tokio::test]
async fn point_before_the_first_commit_is_refused_and_names_the_earliest_version() {
    let fixture = Fixture::start(1).await;
    let backup = fixture.create_file("backup", 8192);
    fixture.run_command("create source").await;
    let early_time = "--time 2020-01-01T00:00:00Z";
    fixture.expect_failure(&format!("restore source copy {early_time}"), "has no commit").await;
    fixture.expect_failure("export source backup --overwrite", "has no pages").await;

    let writer = fixture.open_database("source").await.open_writer().await.unwrap();
    for lsn in [1000, 1001, 1 << 40] {
        writer.submit(Lsn(lsn), 1, Vec::new()).unwrap().await.unwrap();
    }
    let imported_lsn = fixture.run_command("import backup").await["lsn"].as_u64().unwrap();
    for (name, lsn) in [("source", 1000), ("backup", imported_lsn)] {
        let time = fixture.run_command(&format!("version {name} --lsn {lsn}")).await["time"].take();
        let expected_text = format!("lsn {lsn} and time {}", time.as_str().unwrap());
        for point in [early_time.to_owned(), format!("--lsn {}", lsn - 1)] {
            for command in
                ["export _ backup --overwrite", "export _ -", "restore _ copy", "verify _"]
            {
                let command = format!("{} {point}", command.replace('_', name));
                fixture.expect_failure(&command, &expected_text).await;
            }
        }
    }
    assert!(fs::read(fixture.get_path("backup")).unwrap() == backup);
    assert_eq!(fixture.list_names("--all").await, ["backup", "source"]);
}

#[tokio::test]
async fn argument_that_names_another_target_is_never_ignored() {
    let fixture = Fixture::start(1).await;
    fixture.run_command("create kept").await;
    let reply =
        fixture.cluster.send("DELETE /v1/databases/kept", &json!({"id": "0".repeat(32)})).await;
    reply.expect_invalid_argument("unknown field `id`");

    let description = json!({
        "controller_url": fixture.cluster.url, "admin_token": fixture.cluster.token, "nodes": []
    });
    fs::write(fixture.get_path("cluster.json"), description.to_string()).unwrap();
    let command = format!("delete kept --data-dir . --url {}/other", fixture.cluster.url);
    fixture.expect_failure(&command, "give only one of them").await;
    assert_eq!(fixture.list_names("").await, ["kept"]);
}

#[tokio::test]
async fn sqlite_file_with_a_pending_wal_or_journal_is_refused() {
    let fixture = Fixture::start(1).await;
    let connection = create_sqlite_file(&fixture.get_path("a"), "PRAGMA journal_mode = WAL");
    std::os::unix::fs::symlink("a", fixture.get_path("link")).unwrap();
    fixture.expect_failure("import a", "a-wal").await;
    fixture.expect_failure("import link", "a-wal").await;
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE); BEGIN IMMEDIATE").unwrap();
    fixture.expect_failure("import a", "locked by an SQLite writer").await;
    connection.execute_batch("ROLLBACK").unwrap();
    fixture.run_command("import a").await;

    // The small cache makes the open transaction write to the file. The copy is what a crash leaves.
    let connection = create_sqlite_file(&fixture.get_path("b"), "PRAGMA journal_mode = PERSIST");
    fixture.run_command("import b").await;
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    fixture.expect_failure("import other b", "locked by an SQLite writer").await;
    let update =
        "ROLLBACK; PRAGMA cache_size = 1; BEGIN; UPDATE items SET value = randomblob(200000)";
    connection.execute_batch(update).unwrap();
    fixture.expect_failure("import other b", "locked by an SQLite writer").await;
    fs::copy(fixture.get_path("b"), fixture.get_path("c")).unwrap();
    fs::copy(fixture.get_path("b-journal"), fixture.get_path("c-journal")).unwrap();
    fixture.expect_failure("import c", "c-journal").await;
    fixture.expect_failure("export a c --overwrite", "c-journal").await;
    assert_eq!(fixture.list_names("--all").await, ["a", "b"]);

    Connection::open(fixture.get_path("c")).unwrap().execute_batch("PRAGMA quick_check").unwrap();
    fixture.run_command("import c").await;
    assert!(fixture.export_content("c").await == fixture.export_content("b").await);
}

#[tokio::test]
async fn sqlite_cannot_commit_to_a_file_that_is_being_imported() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    let connection = create_sqlite_file(&path, "PRAGMA busy_timeout = 0");
    let file = PageFile::open(&path, None).await.unwrap();
    let error = connection.execute_batch("DELETE FROM items").unwrap_err();
    assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::DatabaseBusy));
    file.check_unchanged().await.unwrap();
}

#[tokio::test]
async fn export_survives_garbage_collection_and_a_move() {
    let fixture = Fixture::start(2).await;
    let content = fixture.create_file("input", 4 * MIB);
    fixture.run_command("import input --retention 0 --server server-0").await;
    let database = fixture.open_database("input").await;
    let version = HeldVersion::acquire(&database, None).await.unwrap();
    let (client, hook_database) = (fixture.client.clone(), database.clone());
    let source = HookedSource::new(version.clone(), 128, move || {
        let (client, database) = (client.clone(), hook_database.clone());
        Box::pin(async move {
            overwrite_database(&database, 1).await;
            database.compact().await.unwrap();
            client.move_database(database.get_id(), "server-1".parse().unwrap()).await.unwrap();
            overwrite_database(&database, 2).await;
            database.compact().await.unwrap();
            database.evict().await.unwrap();
        })
    });
    assert!(export_to_stream(&source, Vec::new(), &|_| {}).await.unwrap() == content);

    // Only the hold kept the version.
    let lsn = version.get_commit().lsn;
    let error = database.expire_versions(lsn.next()).await.unwrap_err();
    assert!(error.message.contains("above the held LSN"), "{error}");
    version.release().await;
    wait_until("the version has expired", async || {
        database.compact().await.unwrap();
        database.read_page(0, lsn).await.err().filter(|error| error.code == ErrorCode::LsnExpired)
    })
    .await;
    fixture.expect_failure(&format!("export input output --lsn {lsn}"), "lsn_expired").await;
}

#[tokio::test]
async fn restore_and_export_select_a_version_by_lsn_or_time() {
    let fixture = Fixture::start(1).await;
    let content = fixture.create_file("input", 3 * MIB);
    let lsn = fixture.run_command("import input").await["lsn"].take();
    let time = fixture.run_command("version input").await["time"].take();
    overwrite_database(&fixture.open_database("input").await, 7).await;
    for (name, flag, expected) in [
        ("by-lsn", format!("--lsn {lsn}"), &content),
        ("by-time", format!("--time {}", time.as_str().unwrap()), &content),
        ("latest", String::new(), &vec![7; 8192]),
    ] {
        assert!(fixture.export_content(&format!("input {flag}")).await == *expected, "{name}");
        fixture.run_command(&format!("restore input {name} {flag}")).await;
        assert!(fixture.export_content(name).await == *expected, "{name}");
    }
    fixture.expect_failure("restore input by-lsn", "already_exists").await;
    fixture.expect_failure("restore input input", "already_exists").await;
    fixture.expect_failure("restore input future --lsn 1000", "above durable_lsn").await;
}

#[tokio::test]
async fn directory_import_continues_after_a_refused_file() {
    let fixture = Fixture::start(2).await;
    for index in 0..12 {
        fixture.create_file(&format!("{index:02}.db"), index * 8192);
    }
    create_sqlite_file(&fixture.get_path("12.db"), "PRAGMA journal_mode = PERSIST");
    fixture.create_file(".hidden", 1);
    fixture.create_file("00 invalid", 8192);
    fs::create_dir(fixture.get_path("subdirectory")).unwrap();
    fixture.expect_failure("import tenant- .", "1 of 14 files failed").await;
    let expected_names: Vec<_> = (0..13).map(|index| format!("tenant-{index:02}.db")).collect();
    assert_eq!(fixture.list_names("--all").await, expected_names);
    fixture.run_command("verify tenant-11.db 11.db").await;

    fs::rename(fixture.get_path("00 invalid"), fixture.get_path("13.db")).unwrap();
    let report = fixture.run_command("import tenant- .").await;
    let outcomes = [12, 13].map(|index| &report["databases"][index]["outcome"]);
    assert_eq!(outcomes, ["already_loaded", "loaded"]);
}

#[tokio::test]
async fn unsuitable_files_are_refused_without_any_change() {
    let fixture = Fixture::start(1).await;
    fixture.create_file("partial", 8193);
    create_sqlite_file(&fixture.get_path("sqlite"), "PRAGMA page_size = 1024");
    fs::write(fixture.get_path("short"), &fs::read(fixture.get_path("sqlite")).unwrap()[..2048])
        .unwrap();
    fixture.expect_failure("import partial", "8193 bytes, which is not a multiple").await;
    fixture.expect_failure("import sqlite --page-size 512", "SQLite page size 1024").await;
    fixture.expect_failure("import short", "is truncated").await;
    fixture.expect_failure("import missing", "cannot open missing").await;
    assert_eq!(fixture.list_names("--all").await, [""; 0]);

    fixture.run_command("import sqlite").await;
    fixture.expect_failure("export sqlite partial", "partial already exists").await;
    fixture.expect_failure("export sqlite . --overwrite", "not a regular file").await;
    fixture.expect_failure("export sqlite missing/output", "cannot write missing/output").await;
    assert_eq!(fs::read(fixture.get_path("partial")).unwrap().len(), 8193);
}

#[tokio::test]
async fn verify_reports_a_difference_and_a_corrupt_object() {
    let fixture = Fixture::start(1).await;
    let mut content = fixture.create_file("input", 2 * MIB);
    fixture.run_command("import input").await;
    content[130 * 8192 + 5] ^= 1;
    fs::write(fixture.get_path("changed"), &content).unwrap();
    fixture.expect_failure("verify input changed", "page 130 at offset 5").await;
    fixture.create_file("short", 8192);
    fixture.expect_failure("verify input short", "it has 256 pages").await;

    fixture.cluster.corrupt_layer_object().await;
    fixture.cluster.processes.get_server(0).start().await.unwrap();
    fixture.expect_failure("verify input", "data_corrupt").await;
    fixture.expect_failure("export input output", "data_corrupt").await;
    assert_eq!(fs::read_dir(&fixture.directory).unwrap().count(), 3, "an output file remains");
}

/// Creates a database of 512-byte pages in which each of `pages` starts with `hello`.
async fn create_sparse_database(fixture: &Fixture, name: &str, page_count: u64, pages: &[u64]) {
    fixture.run_command(&format!("create {name} --page-size 512")).await;
    let database = fixture.open_database(name).await;
    let writer = database.open_writer().await.unwrap();
    // The last page stays in a memory layer.
    for pages in pages.chunks(pages.len() - 1) {
        database.flush().await.unwrap();
        let mut records = RecordBatchBuilder::default();
        pages
            .iter()
            .for_each(|&page| records.push(page, Operation::Write { offset: 0, data: b"hello" }));
        let lsn = writer.get_submitted_lsn().next();
        writer.submit(lsn, page_count, records.finish()).unwrap().await.unwrap();
    }
}

#[tokio::test]
async fn restore_export_and_verify_skip_the_pages_that_were_never_written() {
    let fixture = Fixture::start(1).await;
    let pages = Vec::from_iter((0..10_000).map(|index| index * 100_003));
    create_sparse_database(&fixture, "sparse", 1 << 31, &pages).await;
    assert_eq!(fixture.run_command("restore sparse copy").await["page_count"], 1_u64 << 31);
    assert_eq!(fixture.run_command("verify copy --no-hash").await["blake3"], Value::Null);
    fixture.run_command("export copy output").await;

    let file = fs::File::open(fixture.get_path("output")).unwrap();
    let metadata = file.metadata().unwrap();
    assert!(metadata.len() == 1 << 40 && metadata.blocks() * 512 < 1 << 31);
    for page in pages {
        let mut content = [1; 6];
        file.read_exact_at(&mut content, page * 512).unwrap();
        assert_eq!(&content, b"hello\0");
    }
}

#[tokio::test]
async fn unwritten_pages_are_exported_hashed_and_compared_as_zeros() {
    let (fixture, pages) = (Fixture::start(1).await, [3, 4, 5000, 9001]);
    create_sparse_database(&fixture, "sparse", 10_000, &pages).await;
    let mut content = vec![0; 10_000 * 512];
    for page in pages {
        content[page as usize * 512..][..5].copy_from_slice(b"hello");
    }
    assert!(fixture.export_content("sparse").await == content);
    fs::write(fixture.get_path("expected"), &content).unwrap();
    let report = fixture.run_command("verify sparse expected").await;
    assert_eq!(report["blake3"], blake3::hash(&content).to_string());

    content[7000 * 512 + 9] = 1;
    fs::write(fixture.get_path("expected"), &content).unwrap();
    fixture.expect_failure("verify sparse expected", "page 7000 at offset 9").await;
}
