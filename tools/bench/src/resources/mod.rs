//! Samples what a long run could leak: the memory and descriptors of each node, and the objects.

mod objects;

use std::collections::{BTreeMap, HashMap, HashSet};

use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_client::Client;
use pagestore_controller::measure_call_records;
use pagestore_local_cluster::{LocalCluster, Role};
use serde::{Deserialize, Serialize};

use self::objects::{ObjectClassifier, StoreContent};
pub use self::objects::{ObjectKind, ObjectTotals};
use crate::{
    cluster::usage::read_process_usage, context::RunContext, measurements::convert_to_mib,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeResources {
    pub resident_mib: f64,
    pub descriptor_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResourceSample {
    pub time_s: f64,
    /// The running nodes, by id.
    pub nodes: BTreeMap<String, NodeResources>,
    pub objects: BTreeMap<ObjectKind, ObjectTotals>,
    /// Of the purged databases that still have a layer, the longest time since the last sample at
    /// which one was in the catalog.
    pub reclaim_delay_s: f64,
}

/// Samples every `interval_s` through `duration_s`. A failed listing gives no sample.
pub async fn sample_resources(
    context: &RunContext,
    cluster: &LocalCluster,
    client: &Client,
    interval_s: f64,
) -> Vec<ResourceSample> {
    let secrets = cluster.get_secrets();
    let config = BucketConfig {
        s3_ca_file: cluster.get_ca_file().map(Into::into),
        ..BucketConfig::new(
            cluster.get_node(Role::ObjectServer, 0).get_url(),
            &secrets.access_key_id,
            &secrets.secret_access_key,
        )
    };
    let bucket = Bucket::connect(&config).expect("the nodes have started with this configuration");
    let mut classifier = ObjectClassifier::default();
    let mut samples = Vec::new();
    for index in 1..=(context.plan.workload.duration_s / interval_s) as u32 {
        let time_s = f64::from(index) * interval_s;
        context.clock.sleep_until(time_s).await;
        let nodes = cluster.get_nodes().iter().filter_map(|node| {
            let usage = read_process_usage(node.get_pid()?)?;
            let resident_mib = convert_to_mib(usage.resident_bytes);
            let resources =
                NodeResources { resident_mib, descriptor_count: usage.descriptor_count };
            Some((node.get_id().to_owned(), resources))
        });
        let nodes = nodes.collect();
        let Some(content) = read_store_content(context, &bucket, client).await else { continue };
        let (objects, reclaim_delay_s) = classifier.classify_objects(time_s, &content);
        samples.push(ResourceSample { time_s, nodes, objects, reclaim_delay_s });
    }
    samples
}

async fn read_store_content(
    context: &RunContext,
    bucket: &Bucket,
    client: &Client,
) -> Option<StoreContent> {
    let (mut objects, mut call_records) = (bucket.list("").await.ok()?, HashMap::new());
    for object in objects.iter_mut().filter(|object| object.key.starts_with("catalog/")) {
        // Since the listing, the head can have changed, and a chunk can have been deleted.
        if let Some(stored) = bucket.get(&object.key).await.ok()? {
            object.byte_count = stored.content.len() as u64;
            let share = measure_call_records(&stored.content).unwrap_or_default();
            call_records.insert(object.key.clone(), share);
        }
    }
    // In this order, the listings have every unpurged database whose objects are listed.
    let databases = client.list_all_databases(false).await.ok()?;
    let deleted_databases = client.list_all_deleted_databases().await.ok()?;
    let mut live_ids = HashSet::from_iter(databases.iter().map(|info| info.id));
    live_ids.extend(deleted_databases.iter().map(|database| database.id));
    // The layers of a purged database stay for as long as a descendant needs them.
    let parent_ids = context.parent_ids.lock();
    let list_lineage = |&id| std::iter::successors(Some(id), |id| parent_ids.get(id).copied());
    let ancestor_ids = live_ids.iter().flat_map(list_lineage).collect();
    Some(StoreContent { objects, call_records, live_ids, ancestor_ids })
}
