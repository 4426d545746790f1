//! A standby that misses a rotation of the admin token.

use std::time::Duration;

use pagestore_protocol::Authenticator;
use pagestore_types::{Lsn, compute_checksum};
use tokio::time::{sleep, timeout};

use crate::harness::*;

const NEW_TOKEN: &str = "admin-token-after-the-rotation";

fn replace_tokens(authenticator: &Authenticator, tokens: &[&str]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, tokens.join("\n")).unwrap();
    authenticator.reload(file.path()).unwrap();
}

/// Gives `tokens` to the leader and the server. Also returns the authenticator of the standby.
async fn start_with_outdated_standby(tokens: &[&str]) -> (Cluster, Authenticator) {
    let mut cluster = Cluster::new();
    let [leader, server, standby] = [ADMIN_TOKEN; 3].map(|it| Authenticator::parse(it).unwrap());
    cluster.start_controller_with_authenticator(CONTROLLER, leader.clone()).await.unwrap();
    cluster.start_server_with(0, |options| options.authenticator = Some(server.clone()));
    sleep(Duration::from_secs(5)).await;
    cluster.start_controller_with_authenticator(STANDBY, standby.clone()).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    for authenticator in [leader, server] {
        replace_tokens(&authenticator, tokens);
    }
    (cluster, standby)
}

async fn check_standby_stays_inactive(cluster: &mut Cluster) {
    cluster.terminate_controller(CONTROLLER).await;
    sleep(Duration::from_secs(30)).await;
    assert!(!cluster.get_controller(STANDBY).is_active(), "the outdated standby has taken over");
}

#[tokio::test(start_paused = true)]
async fn a_standby_whose_token_was_just_removed_takes_over_only_with_the_new_one() {
    let (mut cluster, standby) = start_with_outdated_standby(&[NEW_TOKEN]).await;
    check_standby_stays_inactive(&mut cluster).await;
    replace_tokens(&standby, &[NEW_TOKEN]);
    create_client(&cluster.network, NEW_TOKEN).get_cluster().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_standby_with_a_removed_token_does_not_take_over_a_stopped_cluster() {
    let (mut cluster, _) = start_with_outdated_standby(&[NEW_TOKEN]).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill_server(0).await;
    check_standby_stays_inactive(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_gets_the_new_token_late_takes_over_at_once() {
    let (mut cluster, standby) = start_with_outdated_standby(&[NEW_TOKEN]).await;
    sleep(Duration::from_secs(5)).await;
    replace_tokens(&standby, &[NEW_TOKEN]);
    cluster.terminate_controller(CONTROLLER).await;
    let takeover = cluster.get_controller(STANDBY).wait_until_active();
    timeout(Duration::from_millis(500), takeover).await.unwrap();
}

/// The servers still accept the token of the standby, but it refuses theirs.
#[tokio::test(start_paused = true)]
async fn a_standby_without_the_first_token_of_an_unfinished_rotation_does_not_take_over() {
    let (mut cluster, _) = start_with_outdated_standby(&[NEW_TOKEN, ADMIN_TOKEN]).await;
    sleep(Duration::from_secs(5)).await;
    check_standby_stays_inactive(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_one_step_from_the_servers_in_a_rotation_takes_over_at_once() {
    let steps: [&[&str]; 4] =
        [&[ADMIN_TOKEN], &[ADMIN_TOKEN, NEW_TOKEN], &[NEW_TOKEN, ADMIN_TOKEN], &[NEW_TOKEN]];
    for (server_step, standby_step) in [(0, 1), (1, 0), (1, 2), (2, 1), (2, 3), (3, 2)] {
        let (mut cluster, standby) = start_with_outdated_standby(steps[server_step]).await;
        replace_tokens(&standby, steps[standby_step]);
        cluster.terminate_controller(CONTROLLER).await;
        let takeover = cluster.get_controller(STANDBY).wait_until_active();
        timeout(Duration::from_millis(500), takeover).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_token_whose_signing_key_is_removed_is_listed_as_revoking() {
    let (mut cluster, authenticator) = (Cluster::new(), Authenticator::parse(ADMIN_TOKEN).unwrap());
    cluster.start_controller_with_authenticator(CONTROLLER, authenticator.clone()).await.unwrap();
    let old_id = crate::tokens::issue_prefix_token(&cluster, 600).await.info.id;
    replace_tokens(&authenticator, &[NEW_TOKEN, ADMIN_TOKEN]);
    crate::tokens::issue_prefix_token(&cluster, 600).await;
    let client = create_client(&cluster.network, NEW_TOKEN);
    let list_revoking_ids = async || {
        let tokens = client.list_prefix_tokens().await.unwrap();
        Vec::from_iter(tokens.iter().filter(|it| it.is_revoking).map(|it| it.id))
    };
    assert_eq!(list_revoking_ids().await.len(), 0);
    replace_tokens(&authenticator, &[NEW_TOKEN]);
    assert_eq!(list_revoking_ids().await, [old_id]);
    client.revoke_prefix_token(old_id).await.unwrap();
    assert_eq!(client.list_prefix_tokens().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_an_admin_token_ends_only_its_holds_and_write_locks() {
    for is_moved in [false, true] {
        let (mut cluster, keys) = (Cluster::new(), Authenticator::parse(ADMIN_TOKEN).unwrap());
        replace_tokens(&keys, &[NEW_TOKEN, ADMIN_TOKEN]);
        cluster.start_controller_with_authenticator(CONTROLLER, keys.clone()).await.unwrap();
        for index in 0..2 {
            cluster.start_server_with(index, |it| it.authenticator = Some(keys.clone()));
        }
        sleep(Duration::from_secs(5)).await;
        let (client, duration) =
            (create_client(&cluster.network, NEW_TOKEN), Duration::from_secs(60));
        let mut databases = Vec::new();
        for (name, holder) in [("old", &cluster.client), ("new", &client)] {
            let Counter { id, database, .. } = Counter::create(holder, name, 0).await;
            database.hold_version(1, Lsn(1), 60 * duration).await.unwrap();
            assert!(database.reserve_commit(1, Lsn(1), duration).await.unwrap().is_granted);
            if is_moved {
                client.move_database(id, get_server_id(1)).await.unwrap();
            }
            databases.push(client.open_database(id).await.unwrap());
        }
        replace_tokens(&keys, &[NEW_TOKEN]);
        let mut outcomes = Vec::new();
        for database in databases {
            let has_lock = !database.reserve_commit(2, Lsn(1), duration).await.unwrap().is_granted;
            database.compact().await.unwrap();
            let holds = cluster.get_manifest(database.get_id()).await.version_holds;
            outcomes.push((has_lock, holds.iter().any(|hold| hold.id == 1)));
        }
        assert_eq!(outcomes, [(false, false), (true, true)], "is_moved {is_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_an_admin_token_ends_its_holds_from_before_an_undelete() {
    let (mut cluster, keys) = (Cluster::new(), Authenticator::parse(ADMIN_TOKEN).unwrap());
    replace_tokens(&keys, &[NEW_TOKEN, ADMIN_TOKEN]);
    cluster.start_controller_with_authenticator(CONTROLLER, keys.clone()).await.unwrap();
    cluster.start_server_with(0, |it| it.authenticator = Some(keys.clone()));
    sleep(Duration::from_secs(5)).await;
    let client = create_client(&cluster.network, NEW_TOKEN);
    let id = cluster.create_counter("orders", 0).await.id;
    for (hold_id, holder) in [(1, &cluster.client), (2, &client)] {
        let database = holder.open_database(id).await.unwrap();
        database.hold_version(hold_id, Lsn(1), Duration::from_secs(3600)).await.unwrap();
    }
    client.delete_database(id).await.unwrap();
    let id = client.undelete_database(parse_name("orders"), None, None).await.unwrap().id;
    replace_tokens(&keys, &[NEW_TOKEN]);
    client.open_database(id).await.unwrap().compact().await.unwrap();
    let holds = cluster.get_manifest(id).await.version_holds;
    assert_eq!([1, 2].map(|id| holds.iter().any(|hold| hold.id == id)), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_prefix_token_without_a_stored_key_id_is_listed_as_revoking_after_a_rotation() {
    for tokens_at_upgrade in [&[ADMIN_TOKEN][..], &[NEW_TOKEN, ADMIN_TOKEN]] {
        let mut cluster = Cluster::start(0).await;
        crate::tokens::issue_prefix_token(&cluster, 600).await;
        cluster.terminate_controller(CONTROLLER).await;
        // A field with an unknown name is ignored, which gives the record of release 0.4.0.
        let mut head = cluster.store.get_object("catalog/head").unwrap().to_vec();
        let offset = head.windows(14).position(|bytes| bytes == b"signing_key_id").unwrap();
        head[offset] = b'x';
        let (content, checksum) = head.split_last_chunk_mut().unwrap();
        *checksum = compute_checksum(content).to_le_bytes();
        cluster.store.set_object("catalog/head", head);

        let keys = Authenticator::parse(&tokens_at_upgrade.join("\n")).unwrap();
        cluster.start_controller_with_authenticator(CONTROLLER, keys.clone()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let client = create_client(&cluster.network, NEW_TOKEN);
        replace_tokens(&keys, &[NEW_TOKEN, ADMIN_TOKEN]);
        assert!(!client.list_prefix_tokens().await.unwrap()[0].is_revoking);
        replace_tokens(&keys, &[NEW_TOKEN]);
        assert!(client.list_prefix_tokens().await.unwrap()[0].is_revoking);
    }
}
