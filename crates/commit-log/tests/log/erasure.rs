//! The erasure of a sealed log that has a damaged object.

use pagestore_commit_log::LogPayload;
use pagestore_manifest::Ownership;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::fixture::*;

/// The commits of the two databases have these distinct LSNs, and therefore distinct bytes.
const ERASED_LSNS: [u64; 3] = [1, 2, 3];
const KEPT_LSNS: [u64; 3] = [4, 5, 6];

fn has_commit(content: &[u8], lsn: u64) -> bool {
    let LogPayload::Commit { commit, .. } = create_small_commit(lsn) else { unreachable!() };
    content.windows(16).any(|window| window == &commit.batches[0].0[..16])
}

fn list_keys_with_commits(fixture: &Fixture, lsns: &[u64]) -> Vec<String> {
    let mut keys = fixture.list_keys("");
    keys.retain(|key| {
        let content = fixture.store.get_object(key).unwrap();
        lsns.iter().any(|&lsn| has_commit(&content, lsn))
    });
    keys
}

#[tokio::test(start_paused = true)]
async fn any_damaged_object_loses_the_runs_of_ended_streams_and_keeps_the_others() {
    let mut damaged_extensions = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let fixture = Fixture::new().await;
        for (erased_lsn, kept_lsn) in ERASED_LSNS.into_iter().zip(KEPT_LSNS) {
            let erased_ticket = fixture.append(FIRST, create_small_commit(erased_lsn));
            fixture.append(SECOND, create_small_commit(kept_lsn)).await.unwrap();
            erased_ticket.await.unwrap();
            if random.random_bool(0.4) {
                advance_until_idle().await;
            }
        }
        let expected = fixture.recover(SECOND, 3).await.unwrap();
        fixture.store_manifest(FIRST, |manifest| manifest.owner.ownership = Ownership::Deleted);
        fixture.store_manifest(SECOND, |_| {});

        let key =
            list_keys_with_commits(&fixture, &ERASED_LSNS).choose(&mut random).unwrap().clone();
        damaged_extensions.insert(key.rsplit('.').next().unwrap().to_owned());
        let content = fixture.store.get_object(&key).unwrap();
        match random.random_range(0..3) {
            0 => fixture.store.set_object(&key, content.slice(..content.len() - 1)),
            1 => fixture.store.corrupt_object(&key, random.random_range(0..40)),
            _ => fixture.store.corrupt_object(&key, random.random_range(0..content.len())),
        }
        let is_readable = fixture.recover(SECOND, 3).await.is_ok();
        let keys_with_kept_commits = list_keys_with_commits(&fixture, &KEPT_LSNS);

        fixture.create_recovery().erase_ended_streams(fixture.log.get_id()).await.unwrap();
        assert_eq!(list_keys_with_commits(&fixture, &ERASED_LSNS), [""; 0], "seed {seed}");
        assert_eq!(
            list_keys_with_commits(&fixture, &KEPT_LSNS),
            keys_with_kept_commits,
            "seed {seed}"
        );
        if is_readable {
            assert_eq!(fixture.recover(SECOND, 3).await.unwrap(), expected, "seed {seed}");
        }
    }
    assert_eq!(Vec::from_iter(damaged_extensions), ["copy", "pack", "segment"]);
}

#[tokio::test(start_paused = true)]
async fn a_pack_with_a_corrupt_index_stays_whole_while_the_checkpoint_is_missing() {
    let fixture = Fixture::new().await;
    fixture.write_commits(SECOND, 1..=3).await;
    advance_until_idle().await;
    let expected = fixture.recover(SECOND, 0).await.unwrap();
    fixture.store_manifest(SECOND, |_| {});
    let checkpoint_key = fixture.list_keys(".checkpoint").remove(0);
    let checkpoint = fixture.store.get_object(&checkpoint_key).unwrap();
    fixture.store.remove_object(&checkpoint_key);
    fixture.store.corrupt_object(&fixture.list_keys(".pack")[0], 20);

    fixture.create_recovery().erase_ended_streams(fixture.log.get_id()).await.unwrap();
    fixture.store.set_object(&checkpoint_key, checkpoint);
    assert_eq!(fixture.recover(SECOND, 0).await.unwrap(), expected);
}
