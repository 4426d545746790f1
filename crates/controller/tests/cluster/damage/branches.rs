//! The same sweep over the objects of databases that share layers.

use pagestore_types::{ApiError, ErrorCode, Lsn};
use tokio::time::{Duration, sleep};

use super::{CLEANUP_DURATION, Objects, Snapshot, list_damages, run_paused};
use crate::{
    branches::{add_value, create_branch},
    harness::{Cluster, parse_name},
};

/// The durable LSN and the value of each database. `deleted` is in its grace period.
const EXPECTED_VERSIONS: [(&str, u64, u64); 4] =
    [("parent", 4, 1021), ("grandchild", 3, 111), ("undeleted", 3, 211), ("deleted", 3, 311)];

/// A purged root has the branch `parent`, which has dropped the layers that its descendants list.
async fn create_snapshot() -> (Snapshot, Vec<Objects>) {
    let (mut snapshot, mut history) = (Snapshot::default(), Vec::new());
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let mut record_objects = || {
        let mut earlier = Snapshot::default();
        earlier.capture_state(&cluster);
        history.push(earlier.objects);
    };
    let (client, root) = (&cluster.client, cluster.create_counter("root", 0).await);
    let parent = create_branch(&cluster, root.id, "parent", None).await;
    add_value(&parent, [0], 10, 1).await;
    add_value(&parent, [0], 10, 1).await;
    parent.flush().await.unwrap();
    record_objects();
    let child = create_branch(&cluster, parent.get_id(), "child", Some(2)).await;
    for (source, name, value) in
        [(&child, "grandchild", 100), (&parent, "undeleted", 200), (&parent, "deleted", 300)]
    {
        let branch = create_branch(&cluster, source.get_id(), name, Some(2)).await;
        add_value(&branch, [0], value, 1).await;
    }
    sleep(Duration::from_secs(2)).await;
    record_objects();
    for name in ["undeleted", "deleted"] {
        client.delete_database(parse_name(name)).await.unwrap();
    }
    record_objects();
    let info = client.undelete_database(parse_name("undeleted"), None, None).await.unwrap();
    client.open_database_from_info(info).get_status().await.unwrap();
    for id in [root.id, child.get_id()] {
        client.purge_database(id).await.unwrap();
    }
    add_value(&parent, [0], 1000, 1).await;
    parent.expire_versions(Lsn(4)).await.unwrap();
    parent.compact().await.unwrap();
    cluster.wait_until_settled().await;
    snapshot.capture_state(&cluster);
    snapshot.disks = Default::default();
    (snapshot, history)
}

/// Starts the cluster without cached files, and panics if any database gives a wrong answer. Returns the errors.
async fn read_databases(snapshot: &mut Snapshot, idle_duration: Duration) -> Vec<ApiError> {
    let mut cluster = snapshot.create_cluster();
    snapshot.start_nodes(&mut cluster).await.unwrap();
    let mut errors = Vec::new();
    for (name, lsn, value) in EXPECTED_VERSIONS {
        if name == "deleted" {
            // The undelete is not part of the captured state.
            sleep(idle_duration).await;
            snapshot.capture_state(&cluster);
            snapshot.disks = Default::default();
        }
        match read_latest_version(&cluster, name).await {
            Ok(version) => assert_eq!(version, (lsn, value), "{name}"),
            Err(error) => errors.push(error),
        }
    }
    errors
}

async fn read_latest_version(cluster: &Cluster, name: &str) -> Result<(u64, u64), ApiError> {
    if name == "deleted" {
        cluster.client.undelete_database(parse_name(name), None, None).await?;
    }
    let database = cluster.client.open_database(parse_name(name)).await?;
    let lsn = database.get_status().await?.durable_lsn;
    Ok((lsn.0, u64::from_le_bytes(*database.read_page(0, lsn).await?.first_chunk().unwrap())))
}

#[test]
fn damaged_object_of_a_branch_or_an_ancestor_gives_the_right_answer_or_a_clear_error() {
    let (intact, history) = run_paused(create_snapshot());
    assert_eq!(run_paused(intact.clone().run_recovery(false)).unwrap(), []);
    let mut failures = Vec::new();
    for (key, original) in intact.objects.iter().filter(|(key, _)| key.starts_with("databases/")) {
        for (damage, content) in list_damages(key, &intact.objects, &history) {
            println!("case: {key}, {damage:?}");
            let mut damaged = intact.clone();
            damaged.objects.remove(key);
            damaged.objects.extend(content.map(|content| (key.clone(), content)));
            let mut check_databases =
                |step, snapshot: &mut Snapshot, idle_duration, may_fail: bool| {
                    let errors = run_paused(read_databases(snapshot, idle_duration));
                    if errors.iter().any(|error| !may_fail || error.code != ErrorCode::DataCorrupt)
                    {
                        failures.push(format!("{key}, {damage:?}, after the {step}: {errors:?}"));
                    }
                    !errors.is_empty()
                };

            let mut restarted = damaged.clone();
            if check_databases("restart", &mut restarted, CLEANUP_DURATION, true)
                || restarted.objects.get(key) == damaged.objects.get(key)
            {
                restarted.objects.insert(key.clone(), original.clone());
            }
            check_databases("restore of the object", &mut restarted, Duration::ZERO, false);

            println!("{:?}", run_paused(damaged.run_recovery(false)).unwrap());
            let is_layer = key.ends_with(".delta") || key.ends_with(".image");
            check_databases("recovery", &mut damaged, CLEANUP_DURATION, is_layer);
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
