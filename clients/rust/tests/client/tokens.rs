//! A client with a valid token makes progress, whatever tokens it has had.

use std::time::Duration;

use pagestore_client::*;
use tokio::time::{Instant, sleep};

use crate::mock_cluster::{DATABASE_ID, MockCluster, READ_PREFIX_TOKEN_ID};

#[derive(Clone, Copy, Debug)]
enum TokenKind {
    Database,
    Prefix,
}

const KIND_PAIRS: [(TokenKind, TokenKind); 4] = [
    (TokenKind::Prefix, TokenKind::Prefix),
    (TokenKind::Prefix, TokenKind::Database),
    (TokenKind::Database, TokenKind::Prefix),
    (TokenKind::Database, TokenKind::Database),
];

struct Fixture {
    cluster: MockCluster,
    client: Client,
    start_time: Timestamp,
}

impl Fixture {
    /// Opens the database with a token that expires after 60 s.
    async fn start(kind: TokenKind) -> (Self, Database) {
        let cluster = MockCluster::start(1).await;
        let config = cluster.create_config();
        let start_time = config.environment.get_wall_time();
        let fixture = Self { cluster, client: Client::new(config).unwrap(), start_time };
        fixture.set_token(kind, 60);
        let database = fixture.client.open_database(DATABASE_ID).await.unwrap();
        database.connect().await.unwrap();
        (fixture, database)
    }

    fn compute_time(&self, elapsed_s: u64) -> Timestamp {
        Timestamp(self.start_time.0 + elapsed_s * 1_000_000)
    }

    fn set_token(&self, kind: TokenKind, expiration_s: u64) {
        let (authenticator, time) = (&self.cluster.authenticator, self.compute_time(expiration_s));
        self.client.set_token(match kind {
            TokenKind::Database => {
                authenticator.issue_token(DatabaseGrant::new(DATABASE_ID, Access::Write, time))
            }
            TokenKind::Prefix => authenticator.issue_prefix_token(1, time),
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_of_any_kind_resumes_a_writer_whose_token_has_expired() {
    for (old_kind, new_kind) in KIND_PAIRS {
        let (fixture, database) = Fixture::start(old_kind).await;
        let writer = database.open_writer().await.unwrap();
        sleep(Duration::from_secs(61)).await;
        let error = writer.submit(Lsn(1), 1, vec![]).unwrap().await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unauthenticated);
        fixture.set_token(new_kind, 600);
        assert_eq!(writer.wait_until_durable(Lsn(1)).await, Ok(()), "{old_kind:?} {new_kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_exchange_of_a_valid_prefix_token_is_repeated() {
    let (fixture, database) = Fixture::start(TokenKind::Prefix).await;
    let writer = database.open_writer().await.unwrap();
    fixture.set_token(TokenKind::Prefix, 600);
    fixture.cluster.lock_model().active_controller = "none";
    sleep(Duration::from_secs(61)).await;
    assert_eq!(database.get_status().await.unwrap_err().code, ErrorCode::Unavailable);
    let commit = writer.submit(Lsn(1), 1, vec![]).unwrap();
    let start_controller = async {
        sleep(Duration::from_secs(3)).await;
        fixture.cluster.lock_model().active_controller = "controller-b";
    };
    let (lsn, status, ()) = tokio::join!(commit, database.get_status(), start_controller);
    assert_eq!((lsn, status.err()), (Ok(Lsn(1)), None));
}

#[tokio::test(start_paused = true)]
async fn an_open_database_gets_the_rights_of_a_new_prefix_token() {
    let (fixture, _) = Fixture::start(TokenKind::Prefix).await;
    let (authenticator, time) = (&fixture.cluster.authenticator, fixture.compute_time(600));
    fixture.client.set_token(authenticator.issue_prefix_token(READ_PREFIX_TOKEN_ID, time));
    let database = fixture.client.open_database(DATABASE_ID).await.unwrap();
    assert_eq!(database.open_writer().await.unwrap_err().code, ErrorCode::PermissionDenied);
    fixture.set_token(TokenKind::Prefix, 600);
    database.open_writer().await.unwrap();
}

fn start_hold_renewal(database: Database) {
    let (duration, interval) = (Duration::from_secs(600), Duration::from_secs(50));
    tokio::spawn(async move { database.renew_hold(1, Lsn::ZERO, duration, interval).await });
}

#[tokio::test(start_paused = true)]
async fn a_hold_is_renewed_with_a_new_token_at_once() {
    for (old_kind, new_kind) in KIND_PAIRS {
        let (fixture, database) = Fixture::start(old_kind).await;
        start_hold_renewal(database);
        sleep(Duration::from_secs(5)).await;
        fixture.set_token(new_kind, 600);
        sleep(Duration::from_secs(1)).await;
        let holds = fixture.cluster.lock_model().holds.clone();
        let expiration_times = Vec::from_iter(holds.iter().map(|(_, time)| *time));
        assert_eq!(
            expiration_times,
            [Some(fixture.compute_time(600))],
            "{old_kind:?} {new_kind:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_renewal_of_a_hold_is_repeated_at_once() {
    let (fixture, database) = Fixture::start(TokenKind::Database).await;
    fixture.set_token(TokenKind::Database, 600);
    fixture.cluster.lock_model().is_moving = true;
    start_hold_renewal(database);
    sleep(Duration::from_secs(75)).await;
    fixture.cluster.lock_model().is_moving = false;
    let recovery_time = Instant::now();
    sleep(Duration::from_secs(60)).await;
    assert!(fixture.cluster.lock_model().holds[0].0 - recovery_time < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn successive_handles_of_a_prefix_token_share_a_connection() {
    let (fixture, _) = Fixture::start(TokenKind::Prefix).await;
    for _ in 0..10 {
        fixture.client.open_database(DATABASE_ID).await.unwrap().get_status().await.unwrap();
    }
    assert_eq!(fixture.cluster.lock_model().connection_counts["server-a"], 1);
}
