//! The active controller's list of the nodes that send heartbeats.
//!
//! Invariant: a node leaves the list only if a page server has outlived it. The list therefore always
//! has the page servers that ran last, in whatever order a cluster is stopped.

use std::{collections::BTreeMap, time::Duration};

use pagestore_bucket::{Bucket, BucketError};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    identity::StoreIdentity,
    record::{ListedWitness, WitnessId, WitnessRecord},
};

/// A node leaves the list once a page server has sent a heartbeat this much later than it.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// Bounds the error of a store's age, and the age of a disk copy that still counts as a witness.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// While a controller is active, the `use_time` of the record is less than this old.
pub const MAX_USE_TIME_AGE: Duration = Duration::from_secs(REFRESH_INTERVAL.as_secs() + 1);

/// The list during one term of a controller.
#[derive(Default)]
pub struct WitnessRegistry {
    /// With the time of the last heartbeat.
    witnesses: Mutex<BTreeMap<WitnessId, (ListedWitness, Instant)>>,
    change_signal: Notify,
}

impl WitnessRegistry {
    pub fn record_heartbeat(&self, witness: ListedWitness) {
        let (mut witnesses, now) = (self.witnesses.lock(), Instant::now());
        let is_unchanged = witnesses.get(&witness.id).is_some_and(|(known, _)| {
            known.process == witness.process
                && known.file_time.is_some() == witness.file_time.is_some()
                && known.file_time <= witness.file_time
        });
        let previous_count = witnesses.len();
        if witness.process.is_some() {
            witnesses.retain(|_, (_, time)| now - *time < MAX_SILENCE);
        }
        witnesses.insert(witness.id.clone(), (witness, now));
        if !is_unchanged || witnesses.len() != previous_count {
            self.change_signal.notify_one();
        }
    }

    /// Waits until the stored record lacks `id`, a node that has stopped, so that no start waits for it.
    /// Without another running page server it stays listed, and this returns at once.
    pub async fn wait_until_unlisted(
        &self,
        id: &WitnessId,
        bucket: &Bucket,
    ) -> Result<(), BucketError> {
        let has_other_server = || {
            self.witnesses.lock().values().any(|(witness, time)| {
                witness.id != *id && witness.process.is_some() && time.elapsed() < MAX_SILENCE
            })
        };
        while has_other_server()
            && WitnessRecord::read(bucket).await?.witnesses.iter().any(|it| it.id == *id)
        {
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Keeps the witness record current. It never returns. `has_lease` is checked between the read and
    /// the conditional write, so a replaced controller cannot overwrite its successor's list.
    pub async fn store_changes(&self, identity: &StoreIdentity, has_lease: impl Fn() -> bool) {
        let StoreIdentity { bucket, environment, .. } = identity;
        let (mut is_first_read, mut stored_time) = (true, None);
        loop {
            let mut is_skipped = false;
            let edit = |record: &mut WitnessRecord| {
                is_skipped = !has_lease();
                if is_skipped {
                    return;
                }
                let mut witnesses = self.witnesses.lock();
                if std::mem::take(&mut is_first_read) {
                    for witness in &record.witnesses {
                        witnesses
                            .entry(witness.id.clone())
                            .or_insert((witness.clone(), Instant::now()));
                    }
                }
                if record.get_binding_veto().is_some() {
                    return;
                }
                // The record has been lost, or nodes of release 0.3.0 have started this run.
                if record.lineage.get_run_id().is_none() {
                    record.lineage = *identity.lineage.lock();
                }
                if record.lineage.get_run_id().is_none() {
                    record.lineage.start_run(environment.generate_u64());
                }
                record.witnesses = witnesses.values().map(|(witness, _)| witness.clone()).collect();
                record.veto = None;
                // An earlier record may be in an older copy that has just replaced the store, and must show
                // its age. No request reaches that copy by the next write.
                if record.use_time.is_none() || record.use_time >= stored_time {
                    record.use_time = Some(environment.get_wall_time());
                }
            };
            match WitnessRecord::update(bucket, environment, edit).await {
                Ok(_) if is_skipped => sleep(RETRY_DELAY).await,
                Ok(record) => {
                    stored_time = record.use_time;
                    _ = timeout(REFRESH_INTERVAL, self.change_signal.notified()).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot store the witness record");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
