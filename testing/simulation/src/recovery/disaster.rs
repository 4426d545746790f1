//! What happens to the store of a stopped cluster: a return to an older copy, or damage to objects.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagestore_bucket::LOG_PREFIX;
use pagestore_commit_log::{LogHeader, describe_object};
use pagestore_manifest::{Manifest, ObjectName, get_layer_prefix, get_manifest_key};
use pagestore_types::{DatabaseId, envelope::StoredFormat};

use crate::{context::Context, model::Knowledge, workload::Workload};

pub(super) type Objects = BTreeMap<String, Bytes>;

pub(super) fn copy_objects(context: &Context, prefix: &str) -> Objects {
    let get_entry = |key: String| context.store.get_object(&key).map(|content| (key, content));
    context.store.list_keys(prefix).into_iter().filter_map(get_entry).collect()
}

pub(crate) fn read_stored_manifest(context: &Context, id: DatabaseId) -> Option<Manifest> {
    Manifest::decode(&context.store.get_object(&get_manifest_key(id))?).ok()
}

/// An atomic copy of the store, and what the clients knew at its time.
pub(super) struct StoreCopy {
    pub objects: Objects,
    pub knowledge: BTreeMap<DatabaseId, Knowledge>,
}

impl StoreCopy {
    pub fn capture(context: &Context, workload: &Workload) -> Self {
        let databases = workload.list_databases();
        let knowledge = databases.iter().map(|it| (it.info.id, it.get_knowledge())).collect();
        Self { objects: copy_objects(context, ""), knowledge }
    }

    pub fn restore_buckets(&self, context: &Context, buckets: Buckets) {
        context.recorder.record_event("store restored", format_args!("{buckets:?}"));
        let is_restored = |key: &str| match buckets {
            Buckets::All => true,
            Buckets::Main => !key.starts_with(LOG_PREFIX),
            Buckets::Logs => key.starts_with(LOG_PREFIX),
        };
        let store = &context.store;
        store
            .list_keys("")
            .iter()
            .filter(|key| is_restored(key))
            .for_each(|key| store.remove_object(key));
        for (key, content) in self.objects.iter().filter(|(key, _)| is_restored(key)) {
            store.set_object(key, content.clone());
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Buckets {
    All,
    Main,
    Logs,
}

/// Returns the flushed LSN of an older manifest, if the other damage is the removal of a layer that can
/// have later commits. Once the log is trimmed, no object may then show that those have existed.
pub(super) fn find_rollback(
    context: &Context,
    id: DatabaseId,
    damaged_keys: &BTreeSet<String>,
) -> Option<u64> {
    let manifest = read_stored_manifest(context, id)?;
    let is_later_layer = |key: &String| {
        context.store.get_object(key).is_none()
            && ObjectName::parse(key)
                .is_some_and(|name| name.generation >= manifest.owner.generation)
    };
    (damaged_keys.contains(&get_manifest_key(id)) && damaged_keys.iter().any(is_later_layer))
        .then_some(manifest.flushed.lsn.0)
}

/// If an unsealed log has lost a segment and every proof of its durability, the store equals that of a crash before
/// those writes. Returns the LSN that each database with commits in that segment or a later one had before them, or 0
/// if they are in a pack. `intact_objects` are the logs before the damage.
pub(super) fn find_lsns_before_lost_segment(
    context: &Context,
    damaged_keys: &BTreeSet<String>,
    intact_objects: &Objects,
) -> Option<BTreeMap<DatabaseId, u64>> {
    let parse_position = |key: &String| -> Option<u64> {
        key.strip_suffix(".segment")?.rsplit_once('/')?.1.parse().ok()
    };
    let (key, position) = damaged_keys.iter().find_map(|key| Some((key, parse_position(key)?)))?;
    let (store, prefix) = (&context.store, key.rsplit_once('/')?.0);
    let header = LogHeader::decode(&store.get_object(&format!("{prefix}/header"))?).ok()?;
    let proof_keys = [
        format!("{prefix}/{position:012}.copy"),
        format!("{prefix}/{:012}.watermark", position + 1),
    ];
    if header.is_sealed()
        || !proof_keys.iter().any(|key| damaged_keys.contains(key))
        || damaged_keys.iter().any(|key| store.get_object(key).is_some())
    {
        return None;
    }
    let mut lsns = BTreeMap::new();
    for (key, content) in intact_objects.iter().filter(|(key, _)| key.starts_with(prefix)) {
        if parse_position(key).is_none_or(|it| it < position) {
            continue;
        }
        let segment = serde_json::to_value(describe_object(content).ok()?).ok()?;
        if segment["kind"]["segment"]["durable_position"].as_u64()? > position {
            return None;
        }
        for run in segment["runs"].as_array()?.iter().filter(|run| run["bounds"]["max_lsn"] != 0) {
            let mut fragments = run["fragments"].as_array()?.iter();
            let lsn = fragments.find_map(|it| it["batch"]["commit"]["previous_lsn"].as_u64());
            lsns.entry(run["stream"]["database_id"].as_str()?.parse().ok()?)
                .or_insert(lsn.unwrap_or(0));
        }
    }
    Some(lsns)
}

/// Damages one or two objects that the database `id` may depend on. Returns their keys.
pub(super) fn damage_objects(
    context: &Context,
    id: DatabaseId,
    older: &Objects,
) -> BTreeSet<String> {
    let Context { random, store, recorder, .. } = context;
    let streams =
        read_stored_manifest(context, id).map(|it| it.owner.list_log_streams()).unwrap_or_default();
    let list_log_keys = |log_id| store.list_keys(&format!("{LOG_PREFIX}{log_id}/"));
    let mut keys = store.list_keys(&get_layer_prefix(id));
    keys.extend(streams.iter().flat_map(|stream| list_log_keys(stream.log_id)));
    keys.extend([get_manifest_key(id), "catalog/head".to_owned()]);
    // Each kind of object is equally likely, however many of it there are.
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for key in &keys {
        let kind = key.rfind(['.', '/']).map(|index| &key[index..]);
        groups.entry(kind).or_default().push(key.clone());
    }
    let groups = Vec::from_iter(groups.into_values());
    let mut damaged_keys = BTreeSet::new();
    if random.generate_bool(0.3) {
        damaged_keys.insert(get_manifest_key(id));
    }
    for _ in damaged_keys.len()..random.choose_one(&[1, 2, 2, 2]) {
        damaged_keys.insert(random.choose_one(&random.choose_one(&groups)));
    }
    for key in &damaged_keys {
        let content = store.get_object(key).unwrap_or_default();
        let older_content =
            older.get(key).filter(|it| **it != content && key.ends_with("/manifest"));
        let (kind, replacement) = match random.generate_in_range(0..4) {
            0 if !content.is_empty() => {
                ("truncated", Some(content.slice(..random.generate_in_range(0..content.len()))))
            }
            1 if older_content.is_some() => ("older", older_content.cloned()),
            _ => ("removed", None),
        };
        recorder.record_event("object damaged", format_args!("{key} is {kind}"));
        match replacement {
            Some(content) => store.set_object(key, content),
            None => store.remove_object(key),
        }
    }
    damaged_keys
}
