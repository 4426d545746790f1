//! Divides the objects of a store into the kinds whose growth is judged separately.

use std::collections::{BTreeMap, HashMap, HashSet};

use pagestore_bucket::ListedObject;
use pagestore_client::DatabaseId;
use pagestore_controller::CallRecordShare;
use serde::{Deserialize, Serialize};

use crate::measurements::convert_to_mib;

/// The controller deletes the 16 earlier copies of the catalog's head after it has stored the next one.
const MAX_BACKUP_HEAD_COUNT: usize = 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObjectKind {
    /// A layer file or a layer list.
    Layer,
    /// The manifest of a database in the catalog.
    Manifest,
    /// A segment, pack or checkpoint of a commit log.
    Log,
    /// The catalog, the cluster marker, and each obsolete object of the catalog's backup.
    Catalog,
    /// The copies of the catalog's current chunks and of its latest heads.
    CatalogBackup,
    /// The catalog's records of recent calls, and the chunks that only they make necessary.
    CallRecord,
    /// The stored heartbeat of a log that has not ended, and the one object of the latency probes.
    Heartbeat,
    /// Any other key, such as the marker of a process, or the stored heartbeat of an ended log.
    Other,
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

    /// Returns whether this kind has a constant upper bound, below which it may grow.
    pub fn is_bounded(self) -> bool {
        matches!(self, Self::CatalogBackup | Self::CallRecord | Self::Heartbeat)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectTotals {
    pub count: u64,
    pub size_mib: f64,
}

#[derive(Default)]
pub struct StoreContent {
    /// In the order of their keys.
    pub objects: Vec<ListedObject>,
    /// By the key of the catalog's head or of a chunk.
    pub call_records: HashMap<String, CallRecordShare>,
    /// The databases in the catalog, including those that can be undeleted.
    pub live_ids: HashSet<DatabaseId>,
    /// The databases from which one of those descends.
    pub ancestor_ids: HashSet<DatabaseId>,
}

#[derive(Default)]
pub struct ObjectClassifier {
    previous_time_s: f64,
    /// For each purged database that has had a layer, the time of the sample before the first one
    /// at which it was not in the catalog.
    last_live_times_s: HashMap<DatabaseId, f64>,
}

impl ObjectClassifier {
    /// Returns the `objects` and the `reclaim_delay_s` of a sample.
    pub fn classify_objects(
        &mut self,
        time_s: f64,
        content: &StoreContent,
    ) -> (BTreeMap<ObjectKind, ObjectTotals>, f64) {
        let mut totals = BTreeMap::<_, ObjectTotals>::new();
        let mut add_totals = |kind, count, byte_count| {
            let total = totals.entry(kind).or_default();
            total.count += count;
            total.size_mib += convert_to_mib(byte_count);
        };
        let parse_purged_id =
            |id: &str| id.parse().ok().filter(|id| !content.live_ids.contains(id));
        let (mut objects_by_log, mut heartbeats) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let (mut oldest_live_time_s, mut backup_head_count) = (time_s, 0);
        for object in content.objects.iter().rev() {
            let kind = match Vec::from_iter(object.key.split('/'))[..] {
                ["databases", id, "manifest"] if parse_purged_id(id).is_some() => {
                    ObjectKind::Tombstone
                }
                ["databases", _, "manifest"] => ObjectKind::Manifest,
                ["databases", id, ..] => {
                    if let Some(id) =
                        parse_purged_id(id).filter(|id| !content.ancestor_ids.contains(id))
                    {
                        let entry = self.last_live_times_s.entry(id);
                        oldest_live_time_s =
                            entry.or_insert(self.previous_time_s).min(oldest_live_time_s);
                    }
                    ObjectKind::Layer
                }
                ["logs", "heartbeats", "probe"] => ObjectKind::Heartbeat,
                ["logs", "heartbeats", log_id] => {
                    heartbeats.push((log_id, object));
                    continue;
                }
                ["logs", _, "header"] => ObjectKind::LogHeader,
                ["logs", log_id, ..] => {
                    objects_by_log.entry(log_id).or_default().push(object);
                    continue;
                }
                ["catalog", ..] => {
                    let share = content.call_records.get(&object.key).copied().unwrap_or_default();
                    let count = u64::from(share.is_additional_chunk);
                    add_totals(ObjectKind::CallRecord, count, share.byte_count);
                    add_totals(
                        ObjectKind::Catalog,
                        1 - count,
                        object.byte_count - share.byte_count,
                    );
                    continue;
                }
                ["catalog-backup", "heads", _] if backup_head_count < MAX_BACKUP_HEAD_COUNT => {
                    backup_head_count += 1;
                    ObjectKind::CatalogBackup
                }
                ["catalog-backup", "chunks", name]
                    if content.call_records.contains_key(&format!("catalog/chunks/{name}")) =>
                {
                    ObjectKind::CatalogBackup
                }
                ["catalog-backup", ..] | ["cluster"] => ObjectKind::Catalog,
                _ => ObjectKind::Other,
            };
            add_totals(kind, 1, object.byte_count);
        }
        for (log_id, object) in heartbeats {
            let has_ended = objects_by_log.get(log_id).is_none_or(|objects| objects.len() == 1);
            let kind = if has_ended { ObjectKind::Other } else { ObjectKind::Heartbeat };
            add_totals(kind, 1, object.byte_count);
        }
        for objects in objects_by_log.into_values() {
            let kind = if objects.len() == 1 { ObjectKind::FinalSeal } else { ObjectKind::Log };
            objects.into_iter().for_each(|object| add_totals(kind, 1, object.byte_count));
        }
        self.previous_time_s = time_s;
        (totals, time_s - oldest_live_time_s)
    }
}

#[cfg(test)]
mod tests {
    use super::{ObjectKind::*, *};

    fn create_objects(keys: &[&str]) -> Vec<ListedObject> {
        let create_object = |&key: &&str| ListedObject { key: key.to_owned(), byte_count: 2 << 20 };
        keys.iter().map(create_object).collect()
    }

    #[test]
    fn permanent_objects_are_counted_apart_and_a_deleted_layer_ages() {
        let (live_id, deleted_id) = (DatabaseId(1), DatabaseId(2));
        let keys = [
            "cluster",
            &format!("databases/{live_id}/manifest"),
            &format!("databases/{live_id}/layers/a.delta"),
            &format!("databases/{deleted_id}/manifest"),
            "logs/a/header",
            "logs/a/1.segment",
            "logs/b/header",
            "logs/b/1.segment",
            "logs/b/1.pack",
            &format!("databases/{deleted_id}/layers/a.delta"),
        ];
        let mut classifier = ObjectClassifier::default();
        let mut classify = |time_s, object_count: usize| {
            let (objects, live_ids) = (create_objects(&keys[..object_count]), [live_id].into());
            let content = StoreContent { objects, live_ids, ..StoreContent::default() };
            classifier.classify_objects(time_s, &content)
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

    #[test]
    fn stored_heartbeat_is_judged_only_after_the_end_of_its_log() {
        let objects = create_objects(&[
            "logs/ended/1.segment",
            "logs/heartbeats/ended",
            "logs/heartbeats/live",
            "logs/heartbeats/probe",
            "logs/live/1.segment",
            "logs/live/2.segment",
        ]);
        let content = StoreContent { objects, ..StoreContent::default() };
        let (totals, _) = ObjectClassifier::default().classify_objects(10.0, &content);
        assert_eq!([Heartbeat, Other].map(|kind| totals[&kind].count), [2, 1]);
    }

    #[test]
    fn catalog_has_each_obsolete_copy_but_no_call_record_or_object_of_a_process() {
        let head_keys = Vec::from_iter((10..28).map(|it| format!("catalog-backup/heads/{it}")));
        let mut keys = Vec::from_iter(head_keys.iter().map(String::as_str));
        keys.extend(["catalog-backup/chunks/1", "catalog-backup/chunks/2", "catalog/chunks/2"]);
        keys.extend(["catalog/chunks/3", "catalog/head", "cluster", "logs/heartbeats/a"]);
        keys.extend(["process-list", "processes/a", "witness-record"]);
        let describe_share = |(key, is_additional_chunk): (&str, _)| {
            (key.to_owned(), CallRecordShare { byte_count: 1 << 20, is_additional_chunk })
        };
        let shares =
            [("catalog/chunks/2", true), ("catalog/chunks/3", false), ("catalog/head", false)];
        let (objects, call_records) = (create_objects(&keys), shares.map(describe_share).into());
        let content = StoreContent { objects, call_records, ..StoreContent::default() };
        let (totals, _) = ObjectClassifier::default().classify_objects(10.0, &content);
        assert_eq!(
            Vec::from_iter(totals.into_iter().map(|(kind, it)| (kind, it.count, it.size_mib))),
            [(Catalog, 5, 9.0), (CatalogBackup, 18, 36.0), (CallRecord, 1, 3.0), (Other, 4, 8.0)]
        );
    }
}
