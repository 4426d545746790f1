//! Binds a separate log bucket to its main bucket.
//!
//! A copy of a bucket has the same content as the original, so only the configuration can show
//! that a process combines a copy of one bucket with the original of the other. Both buckets record
//! the accepted combination as an object. A new one that may share exactly one bucket with a
//! recorded one needs the operator's confirmation, and replaces it, because the former location of
//! a moved bucket is an outdated copy. Release 0.1.0 recorded none, so the first combination of its
//! cluster needs the confirmation too.
//!
//! A confirmation id is valid once: it covers the records that it replaces, and each record
//! contains its own id. An id that remains in a configuration file thus cannot undo a later move.

use std::collections::BTreeSet;

use pagestore_bucket::{Bucket, BucketPairing};
use pagestore_types::{compute_checksum, envelope::FormatLevel};

use crate::error::{Result, VerificationError};

const PAIRING_PREFIX: &str = "pairings/";

fn format_key(pairing: &BucketPairing) -> String {
    let BucketPairing { main_name, log_name, url_checksum, .. } = pairing;
    format!("{PAIRING_PREFIX}{main_name}/{log_name}/{url_checksum:08x}")
}

/// Returns the bucket names in `recorded_key` if either is also configured.
fn match_bucket_names<'a>(
    pairing: &BucketPairing,
    recorded_key: &'a str,
) -> Option<(&'a str, &'a str)> {
    let (main_name, rest) = recorded_key.strip_prefix(PAIRING_PREFIX)?.split_once('/')?;
    let (log_name, _) = rest.split_once('/')?;
    (main_name == pairing.main_name || log_name == pairing.log_name)
        .then_some((main_name, log_name))
}

/// Returns the first store of the main bucket and the first store of the log bucket.
fn iter_first_stores(bucket: &Bucket) -> impl Iterator<Item = Bucket> {
    (bucket.split_into_stores())
        .filter(|(position, _)| [0, position.main_store_count].contains(&position.index))
        .map(|(_, store)| store)
}

/// Fails if one configured bucket may be a copy while the other is the original. Otherwise it
/// records their combination, and deletes every other that has one of their names.
pub(crate) async fn verify_pairing(bucket: &Bucket, required_level: FormatLevel) -> Result<()> {
    let Some(pairing) = bucket.get_pairing() else { return Ok(()) };
    let own_key = format_key(pairing);
    let (mut replaced_records, mut has_record) = (BTreeSet::new(), false);
    for store in iter_first_stores(bucket) {
        for key in store.list(PAIRING_PREFIX).await?.into_iter().map(|object| object.key) {
            has_record = true;
            if key != own_key
                && match_bucket_names(pairing, &key).is_some()
                && let Some(object) = store.get(&key).await?
            {
                replaced_records.insert((key, compute_checksum(&object.content)));
            }
        }
    }
    let id_input = (replaced_records.iter())
        .fold(own_key.clone(), |input, (key, checksum)| format!("{input} {key} {checksum}"));
    let pairing_id = format!("pairing-{:08x}", compute_checksum(id_input.as_bytes()));
    let mut keys: Vec<_> = replaced_records.into_iter().map(|(key, _)| key).collect();
    keys.dedup();
    if pairing.confirmed_id.as_ref() != Some(&pairing_id) {
        if let Some(names) = keys.iter().find_map(|key| match_bucket_names(pairing, key)) {
            let (main_name, log_name) = (names.0.to_owned(), names.1.to_owned());
            return Err(VerificationError::UnconfirmedPairing { main_name, log_name, pairing_id });
        }
        if !has_record && required_level == FormatLevel::V1 {
            return Err(VerificationError::UnrecordedPairing { pairing_id });
        }
    }
    for store in iter_first_stores(bucket) {
        if !keys.is_empty() || store.get(&own_key).await?.is_none() {
            store.put(&own_key, pairing_id.clone().into_bytes()).await?;
        }
        store.delete(&keys).await?;
    }
    Ok(())
}
