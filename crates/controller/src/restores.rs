//! The condition on which a database from a backup is published.
//!
//! A restore that writes to a replica or a copy of the bucket, even for a moment, finds its own writes
//! there. Only a node knows that its store is the current one.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_manifest::{
    LayerCatalog, Manifest, ManifestError, RESTORED_GENERATION, get_layer_prefix, get_manifest_key,
};
use pagestore_protocol::control::DatabaseSelector;
use pagestore_types::ApiError;

use crate::term::Term;

/// Fails if `selector` is an unfinished import for which the store lacks a write of its restore.
pub(crate) async fn ensure_restored(
    term: &Term,
    selector: &DatabaseSelector,
) -> Result<(), ApiError> {
    let record = term.catalog.get_state().select_database(selector).cloned().ok();
    let Some(record) = record.filter(|it| it.is_importing && !it.is_being_deleted()) else {
        return Ok(());
    };
    let manifest = term.read_manifest(record.id).await?;
    if manifest.owner.generation < RESTORED_GENERATION {
        return Err(ApiError::permission_denied(format!(
            "the bucket is not that of the cluster, which lacks the restored manifest of database \
             {}; check s3_endpoints and s3_bucket",
            record.name
        )));
    }
    let Some(key) = find_missing_write(term, &manifest).await? else { return Ok(()) };
    // A server may have attached and compacted the import meanwhile.
    if term.read_manifest(record.id).await?.version != manifest.version {
        return Err(ApiError::unavailable(format!("the manifest of {} has changed", record.name)));
    }
    Err(ApiError::data_corrupt(format!(
        "the write of object {key} is missing, and may have reached a copy of the store; repeat the \
         restore, and if that fails, first delete the unfinished import with id {}",
        record.id
    )))
}

/// Returns the key of an object that `manifest` needs.
async fn find_missing_write(term: &Term, manifest: &Manifest) -> Result<Option<String>, ApiError> {
    let id = manifest.database_id;
    // An origin keeps its layers only for the branches that it names.
    if let Some(origin_id) = manifest.origin_id
        && !term.read_manifest(origin_id).await?.branch_ids.contains(&id)
    {
        return Ok(Some(get_manifest_key(origin_id)));
    }
    let catalog = match LayerCatalog::load(&term.bucket, manifest).await {
        Err(ManifestError::MissingLayerList { key }) => return Ok(Some(key)),
        result => result?,
    };
    let mut keys_by_owner = BTreeMap::<_, BTreeSet<_>>::new();
    for layer in catalog.iter_layers(manifest) {
        keys_by_owner.entry(layer.get_database_id(id)).or_default().insert(layer.get_key(id));
    }
    for (owner_id, mut keys) in keys_by_owner {
        for object in term.bucket.list(&get_layer_prefix(owner_id)).await? {
            keys.remove(&object.key);
        }
        if let Some(key) = keys.pop_first() {
            return Ok(Some(key));
        }
    }
    Ok(None)
}
