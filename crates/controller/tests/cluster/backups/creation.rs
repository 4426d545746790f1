//! Which databases a backup has.

use std::time::Duration;

use futures::future::join_all;
use pagestore_backup::BackupState;
use pagestore_manifest::get_manifest_key;
use pagestore_types::{DatabaseId, ErrorCode};
use tokio::time::sleep;

use super::*;
use crate::{
    binding::copy_store,
    branches::{add_value, create_branch},
};

async fn rename_database(cluster: &Cluster, id: DatabaseId, name: &str) {
    cluster.client.rename_database(id, parse_name(name)).await.unwrap();
}

async fn create_empty_databases(cluster: &Cluster, count: usize) {
    let create_database = async |index| {
        let name = parse_name(&format!("m-{index}"));
        cluster.client.create_database(name, Default::default()).await.unwrap();
    };
    join_all((0..count).map(create_database)).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_a_database_that_is_undeleted_while_it_runs() {
    for is_deleted_beforehand in [false, true] {
        let (cluster, backups) = (Cluster::start(1).await, Backups::new());
        let counter = cluster.create_counter("orders", 0).await;
        cluster.create_counter("users", 0).await;
        if is_deleted_beforehand {
            cluster.client.delete_database(counter.id).await.unwrap();
        }
        let stall = stall_slow_command(&cluster, RequestKind::Get, "/manifest");
        let report = run_during_stall(stall, backups.create_backup(&cluster), async {
            if !is_deleted_beforehand {
                cluster.client.delete_database(counter.id).await.unwrap();
            }
            cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
        });
        let report = report.await;
        assert_eq!(list_names(&report), ["orders", "users"]);
        assert_eq!(report.databases[0].lsn.0, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_gives_a_swapped_name_to_the_branch() {
    // The replaced database is deleted before its manifest is read, or afterwards.
    for key in ["/manifest", ".delta"] {
        let (cluster, backups) = (Cluster::start(1).await, Backups::new());
        let counter = cluster.create_counter("orders", 0).await;
        let stall = stall_slow_command(&cluster, RequestKind::Get, key);
        let report = run_during_stall(stall, backups.create_backup(&cluster), async {
            let branch = create_branch(&cluster, counter.id, "repaired", None).await;
            rename_database(&cluster, counter.id, "replaced").await;
            rename_database(&cluster, branch.get_id(), "orders").await;
            cluster.client.delete_database(counter.id).await.unwrap();
        });
        let report = report.await;
        let current = cluster.client.get_database(parse_name("orders")).await.unwrap();
        assert_eq!(list_names(&report), ["orders"]);
        assert_eq!(report.databases[0].id, current.id);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_has_each_database_once_during_renames() {
    let cluster = Cluster::start(1).await;
    create_empty_databases(&cluster, 3000).await;
    let id = cluster.create_counter("a", 0).await.id;
    let rename_repeatedly = async {
        loop {
            rename_database(&cluster, id, "z").await;
            rename_database(&cluster, id, "a").await;
        }
    };
    // Several renames fall between two pages.
    cluster.network.set_response_delay(CONTROLLER, Duration::from_millis(20));
    let list_repeatedly = async {
        for _ in 0..20 {
            let databases = cluster.client.list_all_databases(false).await.unwrap();
            assert_eq!(databases.iter().filter(|info| info.id == id).count(), 1);
            assert_eq!(databases.len(), 3001);
        }
    };
    tokio::select! {
        biased;
        () = list_repeatedly => {}
        never = rename_repeatedly => never,
    }
}

#[tokio::test(start_paused = true)]
async fn many_concurrent_listings_all_finish() {
    let cluster = Cluster::start(1).await;
    create_empty_databases(&cluster, 1001).await;
    let listings = join_all((0..200).map(|_| cluster.client.list_all_databases(false)));
    for result in tokio::time::timeout(Duration::from_secs(10), listings).await.unwrap() {
        assert_eq!(result.unwrap().len(), 1001);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_complete_although_short_lived_databases_disappear_in_every_pass() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    cluster.create_counter("orders", 0).await;
    cluster.store.set_extra_latency(SLOW_COMMAND, Duration::from_secs(1));
    let replace_repeatedly = async {
        let mut previous_id = None;
        for index in 0.. {
            let id = cluster.create_counter(&format!("temporary-{index}"), 0).await.id;
            if let Some(id) = previous_id.replace(id) {
                cluster.client.purge_database(id).await.unwrap();
            }
        }
    };
    let mut report = tokio::select! {
        biased;
        report = backups.create_backup(&cluster) => report,
        () = replace_repeatedly => unreachable!(),
    };
    // A request takes effect at a random time within its latency. The single read that copies a
    // database without commits can therefore precede the purge.
    report.databases.retain(|it| it.lsn.0 > 0 || !it.name.as_str().starts_with("temporary"));
    assert_eq!(list_names(&report), ["orders"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_refuses_the_bucket_of_another_cluster() {
    let (former, backups) = (Cluster::start(1).await, Backups::new());
    let client = start_other_cluster(MemoryStore::new()).await;
    let mixed =
        pagestore_backup::Cluster { client: client.client.clone(), bucket: former.store.connect() };
    let error = backups.store.create_backup(&mixed, false, &Job::default()).await.unwrap_err();
    assert!(error.message.contains("not that of the cluster"), "{error}");
    assert_eq!(backups.objects.list_keys(""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_commit_from_a_cluster_on_a_copy_of_the_bucket() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    let mut counter = cluster.create_counter("orders", 0).await;
    let copy = start_other_cluster(copy_store(&cluster.store)).await;
    let database = copy.client.open_database(counter.id).await.unwrap();
    add_value(&database, [0], 100, 1).await;
    database.flush().await.unwrap();
    counter.increment().await.unwrap();

    let mixed =
        pagestore_backup::Cluster { client: cluster.client.clone(), bucket: copy.store.connect() };
    let report = backups.store.create_backup(&mixed, false, &Job::default()).await.unwrap();
    assert_eq!(report.backup.state, BackupState::Partial);
    assert!(report.failures[0].message.contains("may be a copy"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_through_an_older_copy_of_the_bucket_reports_no_damage() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    let bucket = copy_store(&cluster.store).connect();
    cluster.create_counter("orders", 0).await;
    let mixed = pagestore_backup::Cluster { client: cluster.client.clone(), bucket };
    let report = backups.store.create_backup(&mixed, false, &Job::default()).await.unwrap();
    assert!(report.failures.iter().map(|it| it.is_retryable).eq([true]), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_is_damage_only_if_the_store_of_the_owner_lacks_it() {
    for is_layer in [false, true] {
        let (cluster, backups) = (Cluster::start(1).await, Backups::new());
        let counter = cluster.create_counter("orders", 0).await;
        counter.database.flush().await.unwrap();
        let manifest = cluster.get_manifest(counter.id).await;
        let key = match is_layer {
            true => manifest.layers.inline[0].get_key(counter.id),
            false => get_manifest_key(counter.id),
        };
        let bucket = copy_store(&cluster.store).connect();
        let mixed = pagestore_backup::Cluster { client: cluster.client.clone(), bucket };
        for (bucket, expected_code) in
            [(&mixed.bucket, "unavailable"), (&cluster.bucket, "data_corrupt")]
        {
            bucket.delete(std::slice::from_ref(&key)).await.unwrap();
            let report = backups.store.create_backup(&mixed, true, &Job::default()).await.unwrap();
            let [failure] = &report.failures[..] else { panic!("{report:?}") };
            assert!(failure.message.starts_with(expected_code), "{failure:?}");
            assert!(failure.message.contains(&key), "{failure:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unavailable_databases_do_not_stop_a_backup_of_the_others() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    let counters = cluster.create_counters(100, 0).await;
    let stall_manifest =
        |counter: &Counter| stall_slow_command(&cluster, RequestKind::Get, &counter.id.to_string());
    let _stalls: Vec<_> = counters[..80].iter().map(stall_manifest).collect();
    let report = backups.try_create(&cluster).await.unwrap();
    assert_eq!((report.databases.len(), report.failures.len()), (20, 80));
}

#[tokio::test(start_paused = true)]
async fn an_outage_ends_a_backup_and_leaves_it_resumable() {
    let (cluster, backups) = (Cluster::start(1).await, Backups::new());
    create_empty_databases(&cluster, 300).await;
    let stall = stall_slow_command(&cluster, RequestKind::Get, "/manifest");
    assert_eq!(get_error_code(backups.try_create(&cluster).await), Some(ErrorCode::Unavailable));
    let unfinished = backups.store.list_backups().await.unwrap().remove(0);
    drop(stall);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(backups.create_backup(&cluster).await.backup.id, unfinished.id);
}
