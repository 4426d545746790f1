//! Writes lost cluster markers again. That accepts the loss of whatever else their stores held, so
//! only an operator's command does it.

use pagestore_bucket::{Bucket, StorePosition};
use pagestore_platform::Environment;
use pagestore_types::{
    ClusterId,
    envelope::{FormatError, FormatLevel},
};

use crate::{
    error::{Result, VerificationError},
    keys::CLUSTER_KEY,
    marker::{ClusterMarker, Store},
    pairing::verify_pairing,
    token_salt::has_ended_salt,
};

/// Replaces each missing or unreadable marker by a copy of another store's. Returns the cluster
/// id and the positions that were written, or `None` if there is no marker to copy.
///
/// `fallback` is used if the only store has no marker. With several stores, nothing else would
/// show that they are in the right order.
pub async fn restore_markers(
    bucket: &Bucket,
    environment: &Environment,
    fallback: Option<(ClusterId, FormatLevel)>,
) -> Result<Option<(ClusterId, Vec<StorePosition>)>> {
    let stores = Store::list_all(bucket, environment);
    let (mut template, mut damaged_stores) = (None, Vec::new());
    for store in &stores {
        match store.read_marker().await {
            Ok(Some((marker, _))) => {
                let expected = template.get_or_insert(marker).cluster_id;
                store.check_cluster_id(marker.cluster_id, expected)?;
            }
            Ok(None) => damaged_stores.push(store),
            Err(VerificationError::InvalidMarker { source, .. })
                if !matches!(source, FormatError::UnsupportedVersion { .. }) =>
            {
                damaged_stores.push(store);
            }
            Err(error) => return Err(error),
        }
    }
    let create_marker = |(cluster_id, format_level)| ClusterMarker {
        cluster_id,
        position: stores[0].position,
        is_complete: true,
        nonce: 0,
        required_level: format_level,
        format_level,
        has_ended_tokens: false,
    };
    let fallback = fallback.filter(|_| stores.len() == 1).map(create_marker);
    let Some(template) = template.or(fallback) else { return Ok(None) };
    verify_pairing(bucket, template.required_level).await?;

    for store in &damaged_stores {
        let has_ended_tokens = has_ended_salt(bucket).await?;
        let position = store.position;
        let marker = ClusterMarker { position, is_complete: true, has_ended_tokens, ..template };
        let content = store.encode_marker(marker);
        // A conflict means that a concurrent recovery has written the marker.
        let _ = match store.bucket.get(CLUSTER_KEY).await? {
            Some(object) => store.bucket.replace(CLUSTER_KEY, &object.version, content).await?,
            None => store.bucket.create(CLUSTER_KEY, content).await?,
        };
    }
    bucket.raise_format_level(template.format_level);
    Ok(Some((template.cluster_id, damaged_stores.iter().map(|store| store.position).collect())))
}
