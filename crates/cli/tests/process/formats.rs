//! Stored data stays readable, and data of an unknown newer format is refused.
//!
//! Each directory in `tests/fixtures` is a small bucket as a release left it after a crash:
//!
//! - `objects/` has one file per key.
//! - `object-server/` is an object server's data directory that holds the `cluster` object.
//! - `answers.json` has the HTTP responses of the cluster that wrote it.
//!
//! A fixture is never edited. `docs/internals/format-versions.md` says how to add one.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_client::{Client, ClientConfig, DatabaseName, Lsn};
use pagestore_local_cluster::{Node, Role};
use pagestore_manifest::{LayerId, LayerList, Manifest, ManifestCopy, ObjectName};
use pagestore_object_server::list_stored_objects;
use pagestore_store_identity::CLUSTER_KEY;
use pagestore_types::{ErrorCode, compute_checksum, envelope::StoredFormat};
use serde_json::{Value, json};

use crate::{
    recovery::create_recovery_command,
    support::{
        PAGE_SIZE, TestCluster, create_command, encode_base64, expect_failure, expect_success,
        list_files, wait_until,
    },
};

const FIXTURES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const DATABASE_NAMES: [&str; 2] = ["crashed", "released"];
const LAST_LSN: u64 = 6;

/// Returns everything that a client can observe of the stored history.
async fn record_answers(cluster: &TestCluster) -> BTreeMap<String, Value> {
    let mut answers = BTreeMap::new();
    for name in DATABASE_NAMES {
        let mut database = cluster.get(&format!("/v1/databases/{name}")).await;
        database
            .as_object_mut()
            .unwrap()
            .retain(|field, _| !["server", "state", "generation"].contains(&&**field));
        answers.insert(name.to_owned(), database);
        for lsn in 1..=LAST_LSN {
            let mut version = cluster.get(&format!("/v1/databases/{name}/version?lsn={lsn}")).await;
            let mut pages = Vec::new();
            for page in 0..version["page_count"].as_u64().unwrap() {
                pages.extend(cluster.read_page(name, page, lsn).await);
            }
            version["checksum"] = compute_checksum(&pages).into();
            answers.insert(format!("{name} at LSN {lsn}"), version);
        }
    }
    let reply = cluster.send_with_retries("GET /v1/databases/deleted", &Value::Null).await;
    reply.expect_error(ErrorCode::DatabaseNotFound);
    answers
}

/// Commits all four record types. LSN 3 drops page 2, and LSN 4 restores it as zeros.
async fn append_commit(cluster: &TestCluster, name: &str, lsn: u64) {
    let epoch = cluster.get_writer_epoch(name).await;
    let records = json!([
        {"op": "image", "page": 1, "data": encode_base64(&[lsn as u8; PAGE_SIZE])},
        {"op": "write", "page": if lsn == 2 { 2 } else { 0 }, "offset": 8 * lsn, "data": encode_base64(b"text")},
        {"op": "copy", "page": 0, "source": 0, "destination": 100 + lsn, "length": 64},
        {"op": "add", "page": 0, "offset": 0, "value": 1},
    ]);
    let page_count = if lsn == 3 { 2 } else { 3 };
    let commit = json!({"epoch": epoch, "previous_lsn": lsn - 1, "lsn": lsn, "page_count": page_count, "records": records});
    cluster.call(&format!("POST /v1/databases/{name}/commits"), commit).await;
}

/// Writes a fixture in the formats of this build.
async fn write_fixture(directory: &Path) {
    let cluster = TestCluster::start_with(2, |config| {
        config.servers[1].extra_arguments.push("--compression=false".to_owned());
        // The last commits must stay in the logs, however slow the machine is.
        for server in &mut config.servers {
            server.extra_arguments.push("--max-unflushed-age=1h".to_owned());
        }
        // The recoverable deletion must outlast the use of the fixture.
        config.controllers[0].extra_arguments.push("--deletion-grace-period=100years".to_owned());
        // The failover of a slow server would move its database, and add a third log.
        config.controllers[0].extra_arguments.push("--failure-timeout=10m".to_owned());
    })
    .await;
    let bucket = connect_to_bucket(&cluster);
    cluster.create_database("deleted", "server-0").await;
    cluster.run_command("db delete deleted --purge").await;
    for (name, server) in DATABASE_NAMES.into_iter().zip(["server-0", "server-1"]) {
        cluster.create_database(name, server).await;
        cluster.run_command(&format!("db update {name} --retention 100years --protected")).await;
        for (lsn, action) in (1..).zip(["flush", "compact", "flush", "flush"]) {
            append_commit(&cluster, name, lsn).await;
            cluster.run_command(&format!("db {action} {name}")).await;
        }
        cluster.call(&format!("POST /v1/databases/{name}/writers"), Value::Null).await;
        append_commit(&cluster, name, 5).await;
    }
    for command in [
        "branch crashed new --lsn 3",
        "rename new renamed",
        "branch renamed recoverable",
        "delete recoverable",
    ] {
        cluster.run_command(&format!("db {command}")).await;
    }
    while bucket.list("catalog/chunks/").await.unwrap().is_empty() {
        for is_paused in [true, false].repeat(20) {
            cluster.call("PATCH /v1/cluster", json!({"is_rebalance_paused": is_paused})).await;
        }
    }
    write_level_3_state(&cluster).await;
    wait_until("the logs of both servers have a checkpoint", async || {
        let objects = bucket.list("logs/").await.unwrap();
        let count_objects =
            |suffix| objects.iter().filter(|object| object.key.ends_with(suffix)).count();
        (count_objects(".checkpoint") == 2 && count_objects(".segment") == 0).then_some(())
    })
    .await;
    for name in DATABASE_NAMES {
        append_commit(&cluster, name, LAST_LSN).await;
    }
    let answers = record_answers(&cluster).await;
    cluster.processes.get_node(Role::Controller, 0).kill().await.unwrap();
    cluster.processes.get_server(0).kill().await.unwrap();
    cluster.processes.get_server(1).stop().await.unwrap();
    create_layer_list(&bucket, answers["crashed"]["id"].as_str().unwrap()).await;

    write_file(&directory.join("answers.json"), format!("{:#}\n", json!(answers)).as_bytes());
    // A catalog head has the checksums of its chunks, whose keys sort before its own.
    let mut replacements = list_port_replacements(&cluster);
    for object in
        bucket.list("").await.unwrap().into_iter().filter(|object| object.key != CLUSTER_KEY)
    {
        let original = read_object(&bucket, &object.key).await;
        let content = replace_in_envelope(original.clone(), &replacements);
        if object.key.contains("/chunks/") && content != original {
            replacements.push([&original, &content].map(|chunk| encode_chunk_checksum(chunk)));
        }
        write_file(&directory.join("objects").join(&object.key), &content);
    }
    let stored_objects = list_stored_objects(cluster.get_object_directory()).unwrap();
    let path = &stored_objects.iter().find(|object| object.key == CLUSTER_KEY).unwrap().path;
    let relative_path = path.strip_prefix(cluster.get_object_directory()).unwrap();
    write_file(&directory.join("object-server").join(relative_path), &fs::read(path).unwrap());
}

/// Stores the hold of a database token, a completed call, a default retention and a reserved name.
async fn write_level_3_state(cluster: &TestCluster) {
    let token = cluster.run_command("db token crashed").await;
    let client = Client::new(ClientConfig::new(&cluster.url, token.trim())).unwrap();
    let database = client.open_database("crashed".parse::<DatabaseName>().unwrap()).await.unwrap();
    database.hold_version(1, Lsn(1), Duration::from_secs(3600)).await.unwrap();
    let request = cluster
        .api
        .http_client
        .patch(format!("{}/v1/cluster/defaults", cluster.url))
        .bearer_auth(&cluster.api.token)
        .header("Idempotency-Key", "fixture")
        .header("Content-Type", "application/json")
        .body(json!({"retention_s": 4_000_000_000_u64}).to_string());
    request.send().await.unwrap().error_for_status().unwrap();
    let update = json!({"name": "branch", "retention_s": null, "request_id": 1});
    cluster.call("PATCH /v1/databases/renamed", update).await;
}

/// Pairs each node address with one whose port is 0, so that a cluster which loads the fixture
/// cannot connect to whatever uses that port later.
fn list_port_replacements(cluster: &TestCluster) -> Vec<[Vec<u8>; 2]> {
    let erase_port = |address: String| {
        let (host, port) = address.split_once(':').unwrap();
        [address.as_str().into(), format!("{host}:{}", "0".repeat(port.len())).into()]
    };
    cluster.processes.get_nodes().iter().map(Node::get_address).map(erase_port).collect()
}

/// Returns the checksum of `chunk` as a catalog head has it: a MessagePack array if all its bytes are
/// below 128, and otherwise a binary value.
fn encode_chunk_checksum(chunk: &[u8]) -> Vec<u8> {
    let checksum = &chunk[chunk.len() - 4..];
    let marker: &[u8] = if checksum.is_ascii() { &[0x94] } else { &[0xc4, 4] };
    [marker, checksum].concat()
}

fn replace_in_envelope(mut content: Vec<u8>, replacements: &[[Vec<u8>; 2]]) -> Vec<u8> {
    if content.starts_with(&ManifestCopy::MAGIC) {
        let manifest = ManifestCopy::decode(&content).unwrap().manifest.encode();
        let manifest = Manifest::decode(&replace_in_envelope(manifest.into(), replacements));
        return ManifestCopy::encode_manifest(&manifest.unwrap()).into();
    }
    if [b"PSMF", b"PSCH", b"PSCC"].iter().any(|magic| content.starts_with(*magic)) {
        let range = 12..content.len() - 4;
        let mut fields =
            lz4_flex::block::decompress_size_prepended(&content[range.clone()]).unwrap();
        for [old, new] in replacements {
            while let Some(start) = fields.windows(old.len()).position(|window| window == old) {
                fields.splice(start..start + old.len(), new.iter().copied());
            }
        }
        content.splice(range, lz4_flex::block::compress_prepend_size(&fields));
        update_checksum(&mut content);
    }
    content
}

fn update_checksum(envelope: &mut [u8]) {
    let (body, checksum) = envelope.split_last_chunk_mut().unwrap();
    *checksum = compute_checksum(body).to_le_bytes();
}

/// Moves the first layer of a manifest into a layer list, which a server does only at 512 layers.
async fn create_layer_list(bucket: &Bucket, database_id: &str) {
    let key = format!("databases/{database_id}/manifest");
    let mut manifest = Manifest::decode(&read_object(bucket, &key).await).unwrap();
    let layer = manifest.layers.inline.remove(0);
    let name = ObjectName { id: LayerId { sequence: 1000, ..layer.name.id }, ..layer.name };
    let list_key = LayerList::get_key(manifest.database_id, name);
    bucket
        .put(
            &list_key,
            LayerList { format_level: manifest.format_level, name, layers: vec![layer] }.encode(),
        )
        .await
        .unwrap();
    manifest.layers.lists.push(name);
    bucket.put(&key, manifest.encode()).await.unwrap();
}

/// Returns a cluster of which only the object server runs, holding the objects of a fixture.
async fn load_fixture(directory: &Path) -> (TestCluster, Bucket) {
    let cluster = TestCluster::start(2).await;
    for node in cluster.processes.get_nodes() {
        node.kill().await.unwrap();
        node.erase_disk().unwrap();
    }
    for (name, path) in list_relative_files(&directory.join("object-server")) {
        write_file(&cluster.get_object_directory().join(name), &fs::read(path).unwrap());
    }
    cluster.processes.get_node(Role::ObjectServer, 0).start().await.unwrap();
    let bucket = connect_to_bucket(&cluster);
    for (key, path) in list_relative_files(&directory.join("objects")) {
        bucket.put(&key, bytes::Bytes::from(fs::read(path).unwrap())).await.unwrap();
    }
    (cluster, bucket)
}

async fn verify_fixture(directory: &Path) {
    let keys: Vec<_> = list_relative_files(&directory.join("objects")).into_keys().collect();
    for kind in [
        "catalog/head",
        "catalog/chunks/",
        "/header",
        ".segment",
        ".checkpoint",
        ".pack",
        "/manifest",
        ".list",
        ".delta",
        ".image",
    ] {
        assert!(keys.iter().any(|key| key.contains(kind)), "no {kind} among {keys:#?}");
    }
    let expected = read_answers(directory);
    let (cluster, _) = load_fixture(directory).await;
    cluster.processes.start_stopped_nodes(true).await.unwrap();
    // A later release may add fields to a response.
    let assert_answers = async || {
        let actual = record_answers(&cluster).await;
        for (question, answer) in &expected {
            for (field, value) in answer.as_object().unwrap() {
                assert_eq!(&actual[question][field], value, "{field} of {question}");
            }
        }
    };
    assert_answers().await;
    // Only a cluster of the previous release waits for the command, since it can be rolled back.
    let expected_level = match directory.file_name().and_then(|name| name.to_str()) {
        Some("0.4.0" | "0.5.0") => 4,
        _ => 5,
    };
    let result = cluster.run_json_command("cluster finalize").await;
    assert_eq!(result, json!({"previous_format_level": expected_level, "format_level": 5}));
    for name in DATABASE_NAMES {
        cluster.run_command(&format!("db compact {name}")).await;
    }
    assert_answers().await;
    append_commit(&cluster, "crashed", LAST_LSN + 1).await;
    // Release 0.1.0 has no branches, and so only its three manifests.
    if keys.iter().filter(|key| key.ends_with("/manifest")).count() > 3 {
        cluster.run_command("db undelete recoverable").await;
        let expected_page = cluster.read_page("crashed", 0, 3).await;
        for name in ["branch", "recoverable"] {
            assert_eq!(cluster.read_page(name, 0, 3).await, expected_page, "{name}");
        }
    }
}

#[tokio::test]
async fn every_committed_fixture_is_readable() {
    let entries: Vec<_> = fs::read_dir(FIXTURES_DIRECTORY).unwrap().collect();
    assert!(!entries.is_empty());
    for entry in entries {
        verify_fixture(&entry.unwrap().path()).await;
    }
}

#[tokio::test]
async fn every_committed_fixture_is_recovered_from_the_loss_of_a_manifest() {
    for entry in fs::read_dir(FIXTURES_DIRECTORY).unwrap() {
        let directory = entry.unwrap().path();
        let (cluster, bucket) = load_fixture(&directory).await;
        let expected = read_answers(&directory);
        let id = expected["crashed"]["id"].as_str().unwrap();
        bucket.delete(&[format!("databases/{id}/manifest")]).await.unwrap();
        expect_success(&mut create_recovery_command(&cluster, "")).await;
        cluster.processes.start_stopped_nodes(true).await.unwrap();
        for (question, answer) in record_answers(&cluster).await {
            assert_eq!(answer["checksum"], expected[&question]["checksum"], "{question}");
        }
    }
}

fn read_answers(directory: &Path) -> BTreeMap<String, Value> {
    serde_json::from_slice(&fs::read(directory.join("answers.json")).unwrap()).unwrap()
}

#[test]
fn a_committed_fixture_has_the_latest_manifest_version() {
    let paths = list_files(Path::new(FIXTURES_DIRECTORY));
    let mut manifests = paths.iter().filter(|path| path.ends_with("manifest"));
    let version = Manifest::FORMAT_VERSION.to_le_bytes();
    assert!(manifests.any(|path| fs::read(path).unwrap()[4..8] == version));
}

/// With `SAVE_FIXTURE=NAME`, the fixture is kept in `tests/fixtures/NAME`.
#[tokio::test]
async fn fixture_written_by_this_build_is_readable() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = select_fixture_directory(FIXTURES_DIRECTORY, temporary_directory.path());
    write_fixture(&directory).await;
    verify_fixture(&directory).await;
}

/// Gives every object whose key contains `pattern` the format version 99 and a valid checksum.
async fn raise_format_version(bucket: &Bucket, pattern: &str) {
    for object in
        bucket.list("").await.unwrap().into_iter().filter(|object| object.key.contains(pattern))
    {
        let mut content = read_object(bucket, &object.key).await;
        content[4..8].copy_from_slice(&99_u32.to_le_bytes());
        update_checksum(&mut content);
        bucket.put(&object.key, bytes::Bytes::from(content)).await.unwrap();
    }
}

const VERSION_ERROR: &str = "format version 99 is not supported";

#[tokio::test]
async fn newer_cluster_or_catalog_format_stops_a_node() {
    for (pattern, role) in [
        (CLUSTER_KEY, Role::Server),
        (CLUSTER_KEY, Role::Controller),
        ("catalog/head", Role::Controller),
    ] {
        let (cluster, bucket) = load_fixture(&Path::new(FIXTURES_DIRECTORY).join("0.1.0")).await;
        raise_format_version(&bucket, pattern).await;
        let node = cluster.processes.get_node(role, 0);
        if node.start().await.is_ok() {
            // A controller reads the catalog only in a confirmed store. It may exit before its reply.
            cluster.create_command("cluster accept-store --timeout 5s").output().await.unwrap();
        }
        assert_eq!(node.wait_for_exit().await.code(), Some(1));
        assert!(node.read_log_tail().contains(VERSION_ERROR), "{}", node.read_log_tail());
    }
}

#[tokio::test]
async fn newer_database_or_log_format_is_refused_and_left_unchanged() {
    for pattern in ["/manifest", ".list", "/header"] {
        let (cluster, bucket) = load_fixture(&Path::new(FIXTURES_DIRECTORY).join("0.1.0")).await;
        raise_format_version(&bucket, pattern).await;
        let mut objects = bucket.list("").await.unwrap();
        objects.retain(|object| object.key.contains(pattern));
        cluster.processes.start_stopped_nodes(true).await.unwrap();
        let reply = cluster.send_with_retries("GET /v1/databases/crashed", &Value::Null).await;
        let error = reply.expect_error(ErrorCode::DataCorrupt);
        assert!(error["message"].as_str().unwrap().contains(VERSION_ERROR), "{error}");
        for object in objects {
            let mut command = create_command(&format!("inspect {} --object-dir", object.key));
            expect_failure(command.arg(cluster.get_object_directory()), VERSION_ERROR).await;
        }
    }
}

pub(crate) fn connect_to_bucket(cluster: &TestCluster) -> Bucket {
    let url = cluster.processes.get_node(Role::ObjectServer, 0).get_url();
    let secrets = cluster.processes.get_secrets();
    Bucket::connect(&BucketConfig::new(url, &secrets.access_key_id, &secrets.secret_access_key))
        .unwrap()
}

pub(crate) async fn read_object(bucket: &Bucket, key: &str) -> Vec<u8> {
    bucket.get(key).await.unwrap().expect(key).content.into()
}

pub(crate) fn write_file(path: &Path, content: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
}

/// Maps the path relative to `directory` of each file under it to the full path.
pub(crate) fn list_relative_files(directory: &Path) -> BTreeMap<String, PathBuf> {
    let get_name = |path: &Path| path.strip_prefix(directory).unwrap().display().to_string();
    list_files(directory).into_iter().map(|path| (get_name(&path), path)).collect()
}

/// Returns the directory in `parent` that `SAVE_FIXTURE` names, or else one in `temporary_directory`.
pub(crate) fn select_fixture_directory(parent: &str, temporary_directory: &Path) -> PathBuf {
    let directory = match std::env::var_os("SAVE_FIXTURE") {
        Some(name) => Path::new(parent).join(name),
        None => temporary_directory.join("fixture"),
    };
    assert!(!directory.exists(), "a fixture is never replaced");
    directory
}
