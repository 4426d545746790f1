//! Samples what a long run could leak: the memory and descriptors of each node, and the objects.

use std::collections::{BTreeMap, HashMap, HashSet};

use pagestore_bucket::{Bucket, BucketConfig, ListedObject};
use pagestore_client::{Client, DatabaseId};
use pagestore_local_cluster::{LocalCluster, Role};
use serde::{Deserialize, Serialize};

use crate::{
    cluster::usage::read_process_usage, context::RunContext, measurements::convert_to_mib,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObjectKind {
    /// A layer file or a layer list.
    Layer,
    /// The manifest of a database in the catalog.
    Manifest,
    /// A segment, pack or checkpoint of a commit log.
    Log,
    /// The catalog and the cluster marker.
    Catalog,
    Tombstone,
    LogHeader,
    /// The only object of a log beside its header.
    FinalSeal,
}

impl ObjectKind {
    /// Returns whether objects of this kind are never deleted, because they fence late writers.
    pub fn is_permanent(self) -> bool {
        matches!(self, Self::Tombstone | Self::LogHeader | Self::FinalSeal)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectTotals {
    pub count: u64,
    pub size_mib: f64,
}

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
    /// Of the deleted databases that still have a layer, the longest time since the last sample at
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
        // The catalog is listed second, so it has every live database whose objects are listed.
        let Ok(objects) = bucket.list("").await else { continue };
        let Ok(databases) = client.list_all_databases(false).await else { continue };
        // The layers of a purged database stay for as long as a descendant needs them.
        let parent_ids = context.parent_ids.lock();
        let list_lineage = |id| std::iter::successors(Some(id), |id| parent_ids.get(id).copied());
        let live_ids = databases.iter().map(|info| info.id).collect();
        classifier.ancestor_ids = databases.iter().flat_map(|info| list_lineage(info.id)).collect();
        let (objects, reclaim_delay_s) = classifier.classify_objects(time_s, &objects, &live_ids);
        samples.push(ResourceSample { time_s, nodes, objects, reclaim_delay_s });
    }
    samples
}

#[derive(Default)]
struct ObjectClassifier {
    previous_time_s: f64,
    /// The databases from which a live one descends.
    ancestor_ids: HashSet<DatabaseId>,
    /// For each deleted database that has had a layer, the time of the sample before the first one
    /// at which it was not in the catalog.
    last_live_times_s: HashMap<DatabaseId, f64>,
}

impl ObjectClassifier {
    /// Returns the `objects` and the `reclaim_delay_s` of a sample.
    fn classify_objects(
        &mut self,
        time_s: f64,
        objects: &[ListedObject],
        live_ids: &HashSet<DatabaseId>,
    ) -> (BTreeMap<ObjectKind, ObjectTotals>, f64) {
        let mut totals = BTreeMap::<_, ObjectTotals>::new();
        let mut add_object = |kind, object: &ListedObject| {
            let total = totals.entry(kind).or_default();
            total.count += 1;
            total.size_mib += convert_to_mib(object.byte_count);
        };
        let parse_deleted_id = |id: &str| id.parse().ok().filter(|id| !live_ids.contains(id));
        let mut objects_by_log = BTreeMap::<_, Vec<_>>::new();
        let mut oldest_live_time_s = time_s;
        for object in objects {
            match Vec::from_iter(object.key.split('/'))[..] {
                ["databases", id, "manifest"] if parse_deleted_id(id).is_some() => {
                    add_object(ObjectKind::Tombstone, object);
                }
                ["databases", _, "manifest"] => add_object(ObjectKind::Manifest, object),
                ["databases", id, ..] => {
                    add_object(ObjectKind::Layer, object);
                    if let Some(id) =
                        parse_deleted_id(id).filter(|id| !self.ancestor_ids.contains(id))
                    {
                        let entry = self.last_live_times_s.entry(id);
                        oldest_live_time_s =
                            entry.or_insert(self.previous_time_s).min(oldest_live_time_s);
                    }
                }
                ["logs", _, "header"] => add_object(ObjectKind::LogHeader, object),
                ["logs", log_id, ..] => objects_by_log.entry(log_id).or_default().push(object),
                _ => add_object(ObjectKind::Catalog, object),
            }
        }
        for objects in objects_by_log.into_values() {
            let kind = if objects.len() == 1 { ObjectKind::FinalSeal } else { ObjectKind::Log };
            objects.into_iter().for_each(|object| add_object(kind, object));
        }
        self.previous_time_s = time_s;
        (totals, time_s - oldest_live_time_s)
    }
}

#[cfg(test)]
mod tests {
    use super::{ObjectKind::*, *};

    #[test]
    fn permanent_objects_are_counted_apart_and_a_deleted_layer_ages() {
        let (live_id, deleted_id) = (DatabaseId(1), DatabaseId(2));
        let objects = [
            "catalog/head",
            &format!("databases/{live_id}/manifest"),
            &format!("databases/{live_id}/layers/a.delta"),
            &format!("databases/{deleted_id}/manifest"),
            "logs/a/header",
            "logs/a/1.segment",
            "logs/b/header",
            "logs/b/1.segment",
            "logs/b/1.pack",
            &format!("databases/{deleted_id}/layers/a.delta"),
        ]
        .map(|key| ListedObject { key: key.to_owned(), byte_count: 1 });
        let mut classifier = ObjectClassifier::default();
        let mut classify = |time_s, object_count: usize| {
            classifier.classify_objects(time_s, &objects[..object_count], &[live_id].into())
        };
        assert_eq!(classify(10.0, 9).1, 0.0);
        assert_eq!(classify(20.0, 10).1, 10.0);
        let (totals, reclaim_delay_s) = classify(30.0, 10);
        assert_eq!(reclaim_delay_s, 20.0);
        assert_eq!(
            Vec::from_iter(totals.into_iter().map(|(kind, total)| (kind, total.count))),
            [
                (Layer, 2),
                (Manifest, 1),
                (Log, 2),
                (Catalog, 1),
                (Tombstone, 1),
                (LogHeader, 2),
                (FinalSeal, 1)
            ]
        );
    }
}
