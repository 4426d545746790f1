//! Recovery of a log in which every damaged segment has an intact copy.

use pagestore_recovery::Outcome;

use super::Snapshot;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_segment_with_an_intact_copy_is_repaired_without_a_loss() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    for _ in 2..=4 {
        counter.increment().await.unwrap();
    }
    let mut open = Snapshot::default();
    open.capture_state(&cluster);
    let mut sealed = open.clone();
    assert_eq!(sealed.run_recovery(false).await.unwrap(), []);
    let mut segments = sealed.objects.iter().filter(|(key, _)| key.ends_with(".segment")).rev();
    let seal_size = segments.next().unwrap().1.len();
    let (key, content) = segments.nth(1).unwrap();
    for (intact, size) in
        [(&sealed, None), (&sealed, Some(seal_size)), (&open, Some(seal_size)), (&open, Some(0))]
    {
        let mut snapshot = intact.clone();
        snapshot.objects.remove(key);
        snapshot.objects.extend(size.map(|size| (key.clone(), content.slice(..size))));
        let findings = snapshot.run_recovery(false).await.unwrap();
        assert!(
            findings.iter().map(|it| (it.outcome, &it.key)).eq([(Outcome::Repaired, key)]),
            "{findings:?}"
        );
        assert_eq!(snapshot.read_version(counter.id).await, Ok(4));
    }
}
