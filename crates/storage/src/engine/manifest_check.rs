//! Detects a manifest that the store has replaced by an older version while nobody owned it.
//!
//! Only durable commits are ever written to a layer that is not provisional. So no such layer, not
//! even an orphan, can end above the last commit of a current manifest and its log, unless it has an
//! earlier generation: a release that refuses a logged commit skips the generation that may replay it.
//! Nor can a copy of the manifest have a later version.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_bucket::{Bucket, BucketError, ListedObject};
use pagestore_layers::{LayerIdentity, find_last_commit_lsn};
use pagestore_manifest::{
    Manifest, ObjectName, RESTORED_GENERATION, get_manifest_key, parse_copy_version,
};
use pagestore_types::{ApiError, Lsn};

use super::attempt_error::AttemptError;
use crate::view::DatabaseView;

/// Enough for the summary and the last commit block of a layer of the target size.
const TAIL_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_READS: usize = 16;

/// Fails if one of `objects` has a commit above `end_lsn`. `view` was built from `manifest`.
pub(super) async fn check_manifest_is_current(
    bucket: &Bucket,
    manifest: &Manifest,
    view: &DatabaseView,
    end_lsn: Lsn,
    objects: Vec<ListedObject>,
) -> Result<(), AttemptError> {
    let &Manifest { database_id, page_size, .. } = manifest;
    let is_later_copy =
        |object: &&ListedObject| parse_copy_version(&object.key) > Some(manifest.version);
    if let Some(ListedObject { key, .. }) = objects.iter().find(is_later_copy) {
        return Err(AttemptError::Suspect(format!(
            "object {} is out of date: it has version {}, but {key} is a copy of a later one",
            get_manifest_key(database_id),
            manifest.version
        )));
    }
    let listed_names: BTreeSet<_> =
        view.load_map()?.iter_files().map(|layer| layer.descriptor.name).collect();
    let mut candidates: Vec<_> = (objects.into_iter())
        .filter(|object| object.key.ends_with(".delta") || object.key.ends_with(".image"))
        .filter_map(|object| Some((ObjectName::parse(&object.key)?, object)))
        .filter(|(name, _)| !name.is_provisional() && name.generation != RESTORED_GENERATION)
        .filter(|(name, _)| {
            name.generation >= manifest.owner.generation && !listed_names.contains(name)
        })
        .collect();
    if !manifest.branch_ids.is_empty() {
        // Branches can keep thousands of dropped layers, and a later commit would be in the newest files.
        candidates.sort_by_key(|&(name, _)| std::cmp::Reverse(name));
        candidates.truncate(MAX_CONCURRENT_READS);
    }
    let check_object = |(name, ListedObject { key, byte_count, .. })| async move {
        let tail =
            match bucket.get_range(&key, byte_count.saturating_sub(TAIL_BYTES)..byte_count).await {
                Err(BucketError::NotFound { .. }) => return Ok(()),
                result => result.map_err(ApiError::from)?,
            };
        match find_last_commit_lsn(
            &tail,
            byte_count,
            &LayerIdentity { database_id, name, page_size },
            key.ends_with(".image"),
        ) {
            Some(lsn) if lsn > end_lsn => Err(AttemptError::Suspect(format!(
                "object {} or its log is out of date: they end at lsn {end_lsn}, but {key} has lsn {lsn}",
                get_manifest_key(database_id)
            ))),
            _ => Ok(()),
        }
    };
    stream::iter(candidates)
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_READS, check_object)
        .await
}
