//! The salts of the keys that sign tokens.
//!
//! Each acceptance by an operator starts a salt. A vetoed store may lack revocations, so a veto that an
//! acceptance overrules ends all earlier salts, and with them every earlier database token and prefix
//! token. The veto may arrive before the acceptance, or from a node that starts at any later time.

use std::collections::BTreeMap;

use pagestore_bucket::{Bucket, BucketError};
use pagestore_platform::Environment;
use pagestore_types::Timestamp;

use crate::{
    error::Result,
    keys::TOKEN_SALT_PREFIX,
    marker::{ClusterMarker, Store},
    record::{Lineage, WitnessRecord, get_first_store},
};

const VETO_SUFFIX: &str = "-vetoed";

/// By the time of each acceptance, whether it has overruled a veto.
pub(crate) struct Acceptances(BTreeMap<u64, bool>);

impl Acceptances {
    async fn read_all(bucket: &Bucket) -> Result<Self, BucketError> {
        let mut acceptances = BTreeMap::new();
        for object in get_first_store(bucket).list(TOKEN_SALT_PREFIX).await? {
            let name = object.key.trim_start_matches(TOKEN_SALT_PREFIX);
            if let Ok(time) = u64::from_str_radix(name.trim_end_matches(VETO_SUFFIX), 16) {
                *acceptances.entry(time).or_default() |= name.ends_with(VETO_SUFFIX);
            }
        }
        Ok(Self(acceptances))
    }

    /// Omits those that have not reached the witness record with `lineage`, unless that was lost.
    pub async fn read(bucket: &Bucket, lineage: &Lineage) -> Result<Self, BucketError> {
        let (mut acceptances, last_time) =
            (Self::read_all(bucket).await?, lineage.get_acceptance_time());
        acceptances.0.retain(|&time, _| last_time == 0 || time <= last_time);
        Ok(acceptances)
    }

    /// Returns the salts whose tokens are valid, the latest first.
    pub fn list_salts(&self) -> Vec<String> {
        let mut salts = Vec::new();
        for (time, &has_veto) in self.0.iter().rev() {
            salts.push(format!("{time:016x}"));
            if has_veto {
                return salts;
            }
        }
        salts.push(String::new());
        salts
    }
}

/// Returns whether any acceptance has ended tokens, which the cluster marker must show.
pub(crate) async fn has_ended_salt(bucket: &Bucket) -> Result<bool, BucketError> {
    Ok(Acceptances::read_all(bucket).await?.0.into_values().any(|has_veto| has_veto))
}

/// The content depends only on the key, so a repeated or delayed write changes nothing.
async fn store_acceptance(
    bucket: &Bucket,
    environment: &Environment,
    time: u64,
    has_veto: bool,
) -> Result<()> {
    if has_veto {
        let edit = |marker| ClusterMarker { has_ended_tokens: true, ..marker };
        Store::list_all(bucket, environment)[0].update_marker(edit).await?;
    }
    let suffix = if has_veto { VETO_SUFFIX } else { "" };
    Ok(get_first_store(bucket).put(&format!("{TOKEN_SALT_PREFIX}{time:016x}{suffix}"), "").await?)
}

/// Records that an operator has accepted the loss of objects, so that no node vetoes the store for it.
/// The same write of the witness record applies `edit`.
pub(crate) async fn accept_losses(
    bucket: &Bucket,
    environment: &Environment,
    edit: impl Fn(&mut WitnessRecord),
) -> Result<()> {
    let mut record = WitnessRecord::read(bucket).await?;
    loop {
        let has_veto = record.veto.is_some();
        let previous_time = Acceptances::read_all(bucket).await?.0.into_keys().next_back();
        let min_time = Timestamp(previous_time.map_or(0, |time| time + 1));
        record.accept_losses(environment.get_wall_time().max(min_time));
        let time = record.lineage.get_acceptance_time();
        store_acceptance(bucket, environment, time, has_veto).await?;
        let mut is_accepted = false;
        let accept = |current: &mut WitnessRecord| {
            is_accepted = has_veto || current.veto.is_none();
            if is_accepted {
                current.accept_losses(Timestamp(time));
                edit(current);
            }
        };
        record = WitnessRecord::update(bucket, environment, accept).await?;
        if is_accepted {
            return Ok(());
        }
    }
}

/// Ends the tokens from before the acceptance that has overruled a veto with `vetoing_lineage`. Returns
/// false if they have ended already.
pub(crate) async fn record_overruled_veto(
    bucket: &Bucket,
    environment: &Environment,
    vetoing_lineage: &Lineage,
    lineage: &Lineage,
) -> Result<bool> {
    let mut acceptances = Acceptances::read(bucket, lineage).await?.0;
    acceptances.retain(|&time, _| time > vetoing_lineage.get_acceptance_time());
    match acceptances.keys().next().filter(|_| acceptances.values().all(|has_veto| !has_veto)) {
        Some(&time) => store_acceptance(bucket, environment, time, true).await.map(|()| true),
        None => Ok(false),
    }
}

/// Returns whether the last acceptance has ended all earlier tokens, and is later than `since`.
pub async fn have_tokens_ended(
    bucket: &Bucket,
    since: Option<Timestamp>,
) -> Result<bool, BucketError> {
    let lineage = WitnessRecord::read(bucket).await?.lineage;
    let acceptances = Acceptances::read(bucket, &lineage).await?.0;
    let last = acceptances.last_key_value();
    Ok(last.is_some_and(|(&time, &has_veto)| has_veto && since < Some(Timestamp(time))))
}
