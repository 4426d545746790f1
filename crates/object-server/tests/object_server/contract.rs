//! The contract of `Bucket`, checked against every kind of store.
//!
//! To include a third-party S3 server, set `PAGESTORE_TEST_S3_ENDPOINT`,
//! `PAGESTORE_TEST_S3_ACCESS_KEY_ID` and `PAGESTORE_TEST_S3_SECRET_ACCESS_KEY`, create the bucket
//! `pagestore`, and pass `--ignored`.

use std::time::Duration;

use crate::support::{TestServer, expect_written, generate_content};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use pagestore_bucket::{
    Bucket, BucketConfig, BucketError, ListedObject, MemoryStore, WriteOutcome,
};
use pagestore_platform::Environment;
use pagestore_store_identity::create_cluster;
use tokio::time::{Instant, sleep, timeout};

/// Runs each check with a bucket and a key prefix that no other check uses.
macro_rules! define_contract_tests {
    ($($check:ident),* $(,)?) => {$(
        mod $check {
            use super::*;

            #[tokio::test]
            async fn memory_store() {
                $check(&MemoryStore::new().connect(), "test/").await;
            }

            #[tokio::test]
            async fn object_server() {
                let server = TestServer::start().await;
                $check(&server.connect(), "test/").await;
            }

            #[tokio::test]
            #[ignore = "needs a third-party S3 server"]
            async fn third_party_server() {
                let (bucket, prefix) = (connect_to_third_party(), format!("{}/", rand::random::<u64>()));
                $check(&bucket, &prefix).await;
                bucket.delete(&list_keys(&bucket, &prefix).await).await.unwrap();
            }
        }
    )*};
}

define_contract_tests!(
    reads_what_was_written,
    clamps_ranges_to_the_object,
    enforces_preconditions,
    selects_one_of_concurrent_writers,
    keeps_an_object_whose_replacement_is_cancelled,
    lists_and_deletes_more_than_one_page,
    lists_by_prefix_and_directory,
    preserves_special_characters_in_keys,
    passes_the_startup_check,
);

fn connect_to_third_party() -> Bucket {
    let [endpoint, access_key_id, secret] = ["ENDPOINT", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"]
        .map(|suffix| format!("PAGESTORE_TEST_S3_{suffix}"))
        .map(|name| std::env::var(&name).unwrap_or_else(|_| panic!("{name} is not set")));
    Bucket::connect(&BucketConfig::new(endpoint, &access_key_id, &secret)).unwrap()
}

async fn list_keys(bucket: &Bucket, prefix: &str) -> Vec<String> {
    bucket.list(prefix).await.unwrap().into_iter().map(|object| object.key).collect()
}

async fn reads_what_was_written(bucket: &Bucket, prefix: &str) {
    let key = format!("{prefix}object");
    assert_eq!(bucket.get(&key).await, Ok(None));
    for size in [0, 1, 1024, 1025, 4096, 70_001, 2 << 20, (2 << 20) + 1, 3 << 20, 17] {
        let content = generate_content(size);
        let chunks = vec![content.slice(..size / 3), Bytes::new(), content.slice(size / 3..)];
        bucket.put(&key, chunks).await.unwrap();
        assert!(bucket.get(&key).await.unwrap().unwrap().content == content, "size {size}");
    }
}

async fn clamps_ranges_to_the_object(bucket: &Bucket, prefix: &str) {
    for size in [100, 10_000, 3_000_001] {
        let (key, content) = (format!("{prefix}{size}"), generate_content(size));
        let error = bucket.get_range(&key, 0..1).await.unwrap_err();
        assert_eq!(error, BucketError::NotFound { key: key.clone() });
        bucket.put(&key, content.clone()).await.unwrap();
        for (start, end) in [(0, 1), (7, 7), (7, size - 3), (size - 1, size + 9), (size, size + 1)]
        {
            let actual = bucket.get_range(&key, start as u64..end as u64).await.unwrap();
            assert!(actual == content[start..end.min(size)], "{start}..{end} of {size}");
        }
    }
}

async fn enforces_preconditions(bucket: &Bucket, prefix: &str) {
    let key = format!("{prefix}manifest");
    let first_version = expect_written(bucket.create(&key, "first").await);
    assert_eq!(expect_written(bucket.create(&key, "first").await), first_version);
    let current = bucket.get(&key).await.unwrap();
    assert_eq!(current.as_ref().unwrap().version, first_version);
    assert_eq!(bucket.create(&key, "other").await, Ok(WriteOutcome::Conflict(current)));

    let second_version = expect_written(bucket.replace(&key, &first_version, "second").await);
    assert_eq!(
        expect_written(bucket.replace(&key, &first_version, "second").await),
        second_version
    );
    let current = bucket.get(&key).await.unwrap();
    assert_eq!(current.as_ref().unwrap().content, "second");
    let outcome = bucket.replace(&key, &first_version, "third").await;
    assert_eq!(outcome, Ok(WriteOutcome::Conflict(current)));
}

async fn selects_one_of_concurrent_writers(bucket: &Bucket, prefix: &str) {
    let key = &format!("{prefix}contended");
    for round in 0..10 {
        let current = &bucket.get(key).await.unwrap();
        let contents: Vec<Bytes> = (0..16).map(|index| format!("{round} {index}").into()).collect();
        let outcomes = join_all(contents.iter().cloned().map(|content| async move {
            match current {
                None => bucket.create(key, content).await.unwrap(),
                Some(object) => bucket.replace(key, &object.version, content).await.unwrap(),
            }
        }))
        .await;
        let winners: Vec<_> = (contents.into_iter().zip(outcomes))
            .filter_map(|(content, it)| matches!(it, WriteOutcome::Written(_)).then_some(content))
            .collect();
        assert_eq!(winners, [bucket.get(key).await.unwrap().unwrap().content]);
    }
}

/// A cancelled write closes its connection, as the crash of a node does.
async fn keeps_an_object_whose_replacement_is_cancelled(bucket: &Bucket, prefix: &str) {
    const ROUND_COUNT: u32 = 20;
    join_all((0..32).map(|index| async move {
        let (previous_content, next_content) = (generate_content(3000), generate_content(3001));
        let key = format!("{prefix}{index}");
        for round in 0..ROUND_COUNT {
            let start_time = Instant::now();
            bucket.put(&key, previous_content.clone()).await.unwrap();
            let delay = start_time.elapsed() * round / ROUND_COUNT;
            let _ = timeout(delay, bucket.put(&key, next_content.clone())).await;
            sleep(Duration::from_millis(100)).await;
            let object = bucket.get(&key).await.unwrap();
            let content = object.expect("a cancelled write has removed the object").content;
            assert!(content == previous_content || content == next_content, "key {key}");
        }
    }))
    .await;
}

async fn lists_and_deletes_more_than_one_page(bucket: &Bucket, prefix: &str) {
    let names: Vec<_> = (0..1003).map(|index| format!("{index:04}")).collect();
    let mut keys: Vec<_> = names.iter().map(|name| format!("{prefix}{name}/object")).collect();
    let writes = stream::iter(&keys).map(|key| bucket.put(key, "x")).buffer_unordered(16);
    writes.try_collect::<()>().await.unwrap();
    assert_eq!(list_keys(bucket, prefix).await, keys);
    assert_eq!(bucket.list_directories(prefix).await.unwrap(), names);

    let kept_key = std::mem::replace(&mut keys[500], format!("{prefix}missing"));
    bucket.delete(&keys).await.unwrap();
    bucket.delete(&[]).await.unwrap();
    assert_eq!(list_keys(bucket, prefix).await, [kept_key]);
}

async fn lists_by_prefix_and_directory(bucket: &Bucket, prefix: &str) {
    for name in ["a-b/1", "a/1", "a/2/3", "a0/1", "ab", "b/1"] {
        bucket.put(&format!("{prefix}{name}"), name).await.unwrap();
    }
    let expected = [("a/1", 3), ("a/2/3", 5)]
        .map(|(name, byte_count)| ListedObject { key: format!("{prefix}{name}"), byte_count });
    assert_eq!(bucket.list(&format!("{prefix}a/")).await.unwrap(), expected);
    assert_eq!(bucket.list(&format!("{prefix}a")).await.unwrap().len(), 5);
    assert_eq!(bucket.list(&format!("{prefix}c/")).await.unwrap(), []);
    assert_eq!(bucket.list_directories(prefix).await.unwrap(), ["a", "a-b", "a0", "b"]);
}

async fn preserves_special_characters_in_keys(bucket: &Bucket, prefix: &str) {
    let directory = format!("{prefix}a b+c&d=e/");
    let keys = ["%41", "<x>'\"", "?#", "é~*"].map(|name| format!("{directory}{name}"));
    for key in &keys {
        bucket.put(key, key.clone().into_bytes()).await.unwrap();
        assert_eq!(bucket.get(key).await.unwrap().unwrap().content, key.as_bytes());
    }
    assert_eq!(list_keys(bucket, &directory).await, keys);
    bucket.delete(&keys).await.unwrap();
    assert_eq!(bucket.list(prefix).await.unwrap(), []);
}

async fn passes_the_startup_check(bucket: &Bucket, _prefix: &str) {
    let environment = Environment::system();
    let results = join_all((0..4).map(|_| create_cluster(bucket, &environment))).await;
    let expected = create_cluster(bucket, &environment).await.unwrap();
    assert!(results.into_iter().all(|result| result.unwrap() == expected));
}
