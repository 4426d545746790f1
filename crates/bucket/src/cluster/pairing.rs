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

use pagestore_types::{compute_checksum, envelope::FormatLevel};

use super::{Result, VerificationError};
use crate::{Bucket, BucketConfig};

const PAIRING_PREFIX: &str = "pairings/";

/// The configured combination of a main bucket and a separate log bucket.
pub(crate) struct BucketPairing {
    main_name: String,
    log_name: String,
    key: String,
    confirmed_id: Option<String>,
}

impl BucketPairing {
    /// Returns `None` if `config` has no separate log bucket.
    pub fn from_config(config: &BucketConfig) -> Option<Self> {
        let (main_name, log_name) = (config.s3_bucket.clone(), config.s3_log_bucket.clone()?);
        let (main_urls, log_urls) =
            (config.s3_endpoints.join(","), config.s3_log_endpoints.join(","));
        // Shared URLs may change, because that applies to both buckets.
        let url_checksum = match log_urls.is_empty() || log_urls == main_urls {
            true => 0,
            false => compute_checksum(format!("{main_urls} {log_urls}").as_bytes()),
        };
        let key = format!("{PAIRING_PREFIX}{main_name}/{log_name}/{url_checksum:08x}");
        Some(Self { main_name, log_name, key, confirmed_id: config.s3_confirm_pairing.clone() })
    }

    /// Returns the bucket names in `recorded_key` if either is also configured.
    fn match_bucket_names<'a>(&self, recorded_key: &'a str) -> Option<(&'a str, &'a str)> {
        let (main_name, rest) = recorded_key.strip_prefix(PAIRING_PREFIX)?.split_once('/')?;
        let (log_name, _) = rest.split_once('/')?;
        (main_name == self.main_name || log_name == self.log_name).then_some((main_name, log_name))
    }
}

impl Bucket {
    /// Returns the first store of the main bucket and the first store of the log bucket.
    fn iter_first_stores(&self) -> impl Iterator<Item = Self> {
        (self.split_into_stores())
            .filter(|(position, _)| [0, position.main_store_count].contains(&position.index))
            .map(|(_, store)| store)
    }

    /// Fails if one configured bucket may be a copy while the other is the original. Otherwise it
    /// records their combination, and deletes every other that has one of their names.
    pub(super) async fn verify_pairing(&self, required_level: FormatLevel) -> Result<()> {
        let Some(pairing) = self.get_pairing() else { return Ok(()) };
        let (mut replaced_records, mut has_record) = (BTreeSet::new(), false);
        for store in self.iter_first_stores() {
            for key in store.list(PAIRING_PREFIX).await?.into_iter().map(|object| object.key) {
                has_record = true;
                if key != pairing.key
                    && pairing.match_bucket_names(&key).is_some()
                    && let Some(object) = store.get(&key).await?
                {
                    replaced_records.insert((key, compute_checksum(&object.content)));
                }
            }
        }
        let id_input = (replaced_records.iter())
            .fold(pairing.key.clone(), |input, (key, checksum)| {
                format!("{input} {key} {checksum}")
            });
        let pairing_id = format!("pairing-{:08x}", compute_checksum(id_input.as_bytes()));
        let mut keys: Vec<_> = replaced_records.into_iter().map(|(key, _)| key).collect();
        keys.dedup();
        if pairing.confirmed_id.as_ref() != Some(&pairing_id) {
            if let Some(names) = keys.iter().find_map(|key| pairing.match_bucket_names(key)) {
                let (main_name, log_name) = (names.0.to_owned(), names.1.to_owned());
                return Err(VerificationError::UnconfirmedPairing {
                    main_name,
                    log_name,
                    pairing_id,
                });
            }
            if !has_record && required_level == FormatLevel::V1 {
                return Err(VerificationError::UnrecordedPairing { pairing_id });
            }
        }
        for store in self.iter_first_stores() {
            if !keys.is_empty() || store.get(&pairing.key).await?.is_none() {
                store.put(&pairing.key, pairing_id.clone().into_bytes()).await?;
            }
            store.delete(&keys).await?;
        }
        Ok(())
    }
}
