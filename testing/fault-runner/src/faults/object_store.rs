//! Faults of the object store.

use std::time::Duration;

use anyhow::Result;
use pagestore_bucket::WriteOutcome;
use pagestore_object_server::{FaultAction, FaultRule, Faults};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::sleep;

use crate::{
    FaultKind, Recorder, history::Event, observation::connect_to_object_server, testbed::Testbed,
};

const MAX_CORRUPTED_OBJECT_COUNT: usize = 16;
/// A request that starts this long after a repair may still join a download from before it.
const REPAIR_DELAY: Duration = Duration::from_secs(1);

pub(super) async fn degrade_store(
    testbed: &Testbed,
    kind: FaultKind,
    duration: Duration,
    random: &mut StdRng,
) -> Result<()> {
    let mut faults = Faults { stall_ms: random.random_range(100..5000), ..Faults::default() };
    match kind {
        FaultKind::ObjectStoreOutage => faults.outage = true,
        FaultKind::ObjectStoreSlowness => {
            faults.latency_ms = random.random_range(10.0..300.0);
            faults.rules = vec![FaultRule::new(FaultAction::Stall, 0.02)];
        }
        _ => {
            let actions = [
                FaultAction::Conflict,
                FaultAction::InternalError,
                FaultAction::SlowDown,
                FaultAction::LostResponse,
                FaultAction::TruncatedBody,
            ];
            faults.rules =
                actions.map(|action| FaultRule::new(action, random.random_range(0.0..0.2))).into();
        }
    }
    let object_server = connect_to_object_server(&testbed.cluster);
    object_server.set_faults(&faults).await?;
    sleep(duration).await;
    Ok(object_server.set_faults(&Faults::default()).await?)
}

/// Flips one bit in each of several layer and log objects, and repairs them after `duration`. The
/// writes are conditional, so they never bring back an object that has been deleted.
pub(super) async fn corrupt_objects(
    testbed: &Testbed,
    recorder: &Recorder,
    duration: Duration,
    random: &mut StdRng,
) -> Result<bool> {
    let bucket = &testbed.bucket;
    let mut objects =
        bucket.list(if random.random_bool(0.7) { "databases/" } else { "logs/" }).await?;
    objects.retain(|object| !object.key.ends_with("/manifest") && !object.key.ends_with("/header"));
    let start_us = recorder.get_time_us();
    let mut repairs = Vec::new();
    for object in objects.choose_multiple(random, MAX_CORRUPTED_OBJECT_COUNT) {
        let Some(original) = bucket.get(&object.key).await? else { continue };
        let mut content = original.content.to_vec();
        let index = random.random_range(0..content.len());
        content[index] ^= 1 << random.random_range(0..8);
        let outcome =
            bucket.replace(&object.key, &original.version, bytes::Bytes::from(content)).await?;
        if let WriteOutcome::Written(version) = outcome {
            repairs.push((object.key.clone(), version, original.content));
        }
    }
    sleep(duration).await;
    for (key, version, content) in &repairs {
        // A conflict means that the object has been deleted.
        let _ = bucket.replace(key, version, content.clone()).await?;
    }
    sleep(REPAIR_DELAY).await;
    for (key, ..) in &repairs {
        let interval = recorder.end_interval(start_us);
        recorder.record_event(&Event::Corruption { interval, key: key.clone() });
    }
    Ok(!repairs.is_empty())
}
