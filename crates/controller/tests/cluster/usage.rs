//! The stored bytes of databases that share layers.

use std::{collections::BTreeMap, time::Duration};

use pagestore_bucket::RequestKind;
use pagestore_manifest::get_manifest_key;
use pagestore_types::Lsn;
use tokio::time::sleep;

use crate::{
    branches::{add_value, create_branch, list_layer_keys},
    harness::*,
};

/// Lists one database per page, checks that the sum is that of all layer objects, and returns each size.
async fn check_stored_bytes(cluster: &Cluster) -> BTreeMap<String, u64> {
    sleep(Duration::from_secs(300)).await;
    let (mut sizes, mut cursor) = (BTreeMap::new(), None);
    loop {
        let page = cluster.client.list_usage(cursor, Some(1)).await.unwrap();
        for entry in page.databases {
            assert_eq!(entry.error, None);
            sizes.insert(entry.name.to_string(), entry.usage.unwrap().stored_bytes);
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    let get_size = |key: &String| cluster.store.get_object(key).unwrap().len() as u64;
    let expected: u64 = list_layer_keys(cluster)
        .iter()
        .filter(|key| !key.ends_with(".manifest"))
        .map(get_size)
        .sum();
    assert_eq!(sizes.values().sum::<u64>(), expected, "{sizes:?}");
    sizes
}

#[tokio::test(start_paused = true)]
async fn each_stored_layer_counts_for_exactly_one_live_database() {
    let cluster = Cluster::start(2).await;
    let Counter { id, database, .. } = cluster.create_counter("parent", 0).await;
    let first = create_branch(&cluster, id, "first", None).await;
    add_value(&database, [0], 1, 1).await;
    let second = create_branch(&cluster, id, "second", None).await;
    add_value(&first, [0], 1, 1).await;
    create_branch(&cluster, first.get_id(), "nested", None).await;
    let sizes = check_stored_bytes(&cluster).await;
    assert_eq!((sizes["second"], sizes["nested"]), (0, 0));

    cluster.client.delete_database(id).await.unwrap();
    check_stored_bytes(&cluster).await;
    let info = cluster.client.undelete_database(parse_name("parent"), None, None).await.unwrap();
    assert_eq!(check_stored_bytes(&cluster).await, sizes);

    let parent = cluster.client.open_database_from_info(info);
    parent.expire_versions(Lsn(2)).await.unwrap();
    parent.compact().await.unwrap();
    assert!(check_stored_bytes(&cluster).await["second"] > 0);
    for database in [parent, first, second] {
        cluster.client.purge_database(database.get_id()).await.unwrap();
        check_stored_bytes(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_attached_database_without_inherited_layers_costs_no_read() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await.database.flush().await.unwrap();
    cluster.store.take_requests();
    cluster.client.list_all_usage().await.unwrap();
    let requests = cluster.store.take_requests();
    assert!(
        !requests.iter().any(|it| it.kind == RequestKind::Get && it.key.starts_with("databases/"))
    );
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_manifest_is_an_error_only_for_the_databases_that_may_share_its_layers() {
    let cluster = Cluster::start(1).await;
    let mut parent_ids = Vec::new();
    for name in ["a", "b"] {
        let id = cluster.create_counter("parent", 0).await.id;
        create_branch(&cluster, id, name, None).await;
        cluster.client.purge_database(id).await.unwrap();
        parent_ids.push(id);
    }
    cluster.store.remove_object(&get_manifest_key(parent_ids[0]));
    let entries = cluster.client.list_all_usage().await.unwrap();
    assert!(entries.iter().map(|entry| entry.error.is_some()).eq([true, false]), "{entries:?}");
}

#[tokio::test(start_paused = true)]
async fn the_manifest_reads_of_a_listing_grow_linearly_with_the_branches_of_a_purged_parent() {
    let mut read_counts = Vec::new();
    for branch_count in [20, 80] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("parent", 0).await.id;
        for index in 0..branch_count {
            create_branch(&cluster, id, &format!("branch-{index}"), None).await;
        }
        cluster.client.purge_database(id).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        cluster.store.take_requests();
        let mut page = cluster.client.list_usage(None, Some(10)).await.unwrap();
        while page.next_cursor.is_some() {
            page = cluster.client.list_usage(page.next_cursor, Some(10)).await.unwrap();
        }
        let mut requests = cluster.store.take_requests();
        requests.retain(|it| it.kind == RequestKind::Get && it.key.ends_with("/manifest"));
        read_counts.push(requests.len());
    }
    assert!(
        read_counts[1] <= 5 * read_counts[0],
        "manifest reads grow faster than the branch count: {read_counts:?}"
    );
}
