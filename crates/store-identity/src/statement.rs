//! The objects through which waiting nodes publish their verdicts, and running nodes answer them.
//!
//! A statement is an empty object `witnesses/{waiter id}/{number}~{verdict}~{node}` in every store, so
//! one listing returns those of all nodes. An answer is the object `witnesses/{waiter id}/confirmed`.
//!
//! Invariants:
//! - A waiter id is valid only while every listing has the waiter's previous statement. Everything that
//!   a [`Waiter`] has observed is therefore about the same stores.
//! - A statement counts only if its number has risen recently, so one in a copy of a store does not.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::try_join_all;
use pagestore_bucket::{Bucket, BucketError};
use pagestore_platform::Environment;
use pagestore_types::ProcessId;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ConfirmationError, VerificationError},
    keys::{PROCESS_MARKER_PREFIX, STATEMENT_PREFIX},
    record::{WitnessId, WitnessRecord},
    token_salt::accept_losses,
    verdict::{Verdict, VerdictSummary},
};

const ANSWER_NAME: &str = "confirmed";
/// Several times the longest interval between two statements of a node.
const STATEMENT_VALIDITY: Duration = Duration::from_secs(10);
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the writes of one node when hundreds start at once.
const MAX_ANSWERS_PER_ROUND: usize = 8;
/// An object that outlives this many rounds belongs to a process that has ended.
const ROUNDS_PER_SWEEP: u64 = 30;

struct Statement {
    waiter_id: ProcessId,
    number: u64,
    verdict: Verdict,
    /// `None` for a controller.
    node: Option<WitnessId>,
}

impl Statement {
    fn format_key(&self) -> String {
        let Self { waiter_id, number, verdict, node } = self;
        let node = match node {
            Some(WitnessId::Server(id)) => format!("server~{id}"),
            Some(WitnessId::LogServer(id)) => format!("log-server~{id}"),
            None => "controller~".to_owned(),
        };
        format!("{STATEMENT_PREFIX}{waiter_id}/{number}~{verdict:?}~{node}")
    }

    fn parse_key(key: &str) -> Option<Self> {
        let fields = Vec::from_iter(key.strip_prefix(STATEMENT_PREFIX)?.split(['/', '~']));
        let [waiter_id, number, verdict, role, id] = fields[..] else { return None };
        Some(Self {
            waiter_id: waiter_id.parse().ok()?,
            number: number.parse().ok()?,
            verdict: Verdict::ALL.into_iter().find(|it| format!("{it:?}") == verdict)?,
            node: match role {
                "server" => Some(WitnessId::Server(id.parse().ok()?)),
                "log-server" => Some(WitnessId::LogServer(id.parse().ok()?)),
                _ => None,
            },
        })
    }
}

fn format_answer_key(waiter_id: ProcessId) -> String {
    format!("{STATEMENT_PREFIX}{waiter_id}/{ANSWER_NAME}")
}

/// One node's wait for a confirmation of one set of stores.
pub(crate) struct Waiter {
    pub id: ProcessId,
    bucket: Bucket,
    node: Option<WitnessId>,
    statement_count: u64,
    /// The statements that may be stored, the latest one last.
    own_keys: Vec<String>,
    /// The last statement of each waiter, and when it was seen to replace an earlier one.
    statements: BTreeMap<ProcessId, (Statement, Option<Instant>)>,
    /// Since when `statements` is collected.
    pub observation_start_time: Instant,
    /// A running node has found a statement of this waiter in its own stores.
    pub is_answered: bool,
}

impl Waiter {
    pub fn new(id: ProcessId, bucket: Bucket, node: Option<WitnessId>) -> Self {
        let (own_keys, statements) = Default::default();
        Self {
            id,
            bucket,
            node,
            statement_count: 0,
            own_keys,
            statements,
            observation_start_time: Instant::now(),
            is_answered: false,
        }
    }

    /// Replaces this node's statement, and reads those of all nodes. After an error the waiter is invalid.
    pub async fn exchange_statements(&mut self, verdict: Verdict) -> Result<(), ConfirmationError> {
        self.statement_count += 1;
        let (number, node) = (self.statement_count, self.node.clone());
        let key = Statement { waiter_id: self.id, number, verdict, node }.format_key();
        let obsolete_keys =
            Vec::from_iter(self.own_keys.drain(..self.own_keys.len().saturating_sub(1)));
        self.own_keys.push(key.clone());
        futures::try_join!(
            put_in_all_stores(&self.bucket, &key),
            delete_from_all_stores(&self.bucket, &obsolete_keys)
        )?;
        let keys = self.list_own_stores(&self.bucket).await?;
        self.is_answered |= keys.contains(&format_answer_key(self.id));

        let mut statements =
            Vec::from_iter(keys.iter().filter_map(|key| Statement::parse_key(key)));
        statements.sort_by_key(|statement| statement.number);
        let observe_statement = |statement: Statement| {
            let change_time =
                self.statements.get(&statement.waiter_id).and_then(|(known, time)| {
                    if statement.number > known.number { Some(Instant::now()) } else { *time }
                });
            (statement.waiter_id, (statement, change_time))
        };
        self.statements = statements.into_iter().map(observe_statement).collect();
        Ok(())
    }

    /// Fails unless `bucket` still leads to the stores that have this waiter's statements.
    pub async fn list_own_stores(
        &self,
        bucket: &Bucket,
    ) -> Result<BTreeSet<String>, ConfirmationError> {
        let (keys, _) = list_statement_keys(bucket).await?;
        match self.own_keys.iter().find(|key| !keys.contains(*key)) {
            Some(key) => {
                Err(ConfirmationError::Unconfirmed(format!("the object store has lost {key:?}")))
            }
            None => Ok(keys),
        }
    }

    /// Returns the current verdict of `node`, or `None` if that is not waiting.
    pub fn find_verdict(&self, node: &WitnessId) -> Option<Verdict> {
        let is_current = |(statement, time): &&(Statement, Option<Instant>)| {
            statement.node.as_ref() == Some(node)
                && time.is_some_and(|it| it.elapsed() < STATEMENT_VALIDITY)
        };
        let latest = self.statements.values().filter(is_current).max_by_key(|(_, time)| *time);
        latest.map(|(statement, _)| statement.verdict)
    }

    pub fn summarize_verdicts(&self, record: &WitnessRecord) -> VerdictSummary {
        let nodes = self.statements.values().filter_map(|(statement, _)| statement.node.as_ref());
        let verdicts =
            BTreeMap::from_iter(nodes.filter_map(|id| Some((id, self.find_verdict(id)?))));
        let has_objection = verdicts.iter().any(|(&id, verdict)| match verdict {
            Verdict::Confirms | Verdict::OtherLocation => false,
            Verdict::Vetoes => true,
            Verdict::NoFile | Verdict::OutdatedFile | Verdict::Inconclusive => {
                record.witnesses.iter().any(|it| it.id == *id && it.file_time.is_some())
            }
        });
        VerdictSummary {
            waiting_node_count: verdicts.len(),
            has_objection: has_objection || record.veto.is_some(),
        }
    }

    /// Counts only statements that are made from now on.
    pub fn forget_statements(&mut self) {
        self.statements.clear();
        self.observation_start_time = Instant::now();
    }

    /// Returns the key by which a peer verifies [`Self::id`] in a handshake.
    pub fn get_marker_key(&self) -> String {
        format!("{PROCESS_MARKER_PREFIX}{}", self.id)
    }

    pub async fn delete_objects(mut self) -> Result<(), BucketError> {
        self.own_keys.extend([format_answer_key(self.id), self.get_marker_key()]);
        delete_from_all_stores(&self.bucket, &self.own_keys).await
    }
}

/// A confirmed node's side of the exchange.
#[derive(Default)]
pub(crate) struct Responder {
    round_count: u64,
    /// The keys at the last sweep.
    swept_keys: BTreeSet<String>,
}

impl Responder {
    /// Answers nodes that wait in all stores of `bucket`, which must be bound to its cluster.
    pub async fn answer_waiters(&mut self, bucket: &Bucket) -> Result<(), BucketError> {
        let (keys, all_keys) = list_statement_keys(bucket).await?;
        let statements = keys.iter().filter_map(|key| Statement::parse_key(key));
        let answer_keys = BTreeSet::from_iter(statements.map(|it| format_answer_key(it.waiter_id)));
        let missing_keys = answer_keys.difference(&keys).take(MAX_ANSWERS_PER_ROUND);
        try_join_all(missing_keys.map(|key| put_in_all_stores(bucket, key))).await?;

        if self.round_count.is_multiple_of(ROUNDS_PER_SWEEP) {
            let obsolete_keys = Vec::from_iter(all_keys.intersection(&self.swept_keys).cloned());
            delete_from_all_stores(bucket, &obsolete_keys).await?;
            self.swept_keys = all_keys;
        }
        self.round_count += 1;
        Ok(())
    }
}

/// Returns a log server that still waits for a confirmation after [`STATEMENT_VALIDITY`].
pub async fn find_waiting_log_server(bucket: &Bucket) -> Result<Option<WitnessId>, BucketError> {
    let find_log_server = |key: &String| {
        Statement::parse_key(key)?.node.filter(|id| matches!(id, WitnessId::LogServer(_)))
    };
    let (initial_keys, _) = list_statement_keys(bucket).await?;
    let (deadline, mut keys) = (Instant::now() + STATEMENT_VALIDITY, initial_keys.clone());
    while keys.iter().find_map(find_log_server).is_some() && Instant::now() < deadline {
        sleep(ANSWER_POLL_INTERVAL).await;
        (keys, _) = list_statement_keys(bucket).await?;
    }
    // A statement that has not been replaced belongs to an ended process.
    Ok(keys.difference(&initial_keys).find_map(find_log_server))
}

/// Confirms the stores for waiting log servers, whose segments a recovery needs while no controller may run.
/// The operator must have accepted the loss of whatever the stores lack, since they confirm all other nodes.
pub async fn confirm_waiting_log_servers(
    bucket: &Bucket,
    environment: &Environment,
) -> Result<(), VerificationError> {
    let (deadline, mut is_accepted) = (Instant::now() + STATEMENT_VALIDITY, false);
    loop {
        let (keys, _) = list_statement_keys(bucket).await?;
        let statements = keys.iter().filter_map(|key| Statement::parse_key(key));
        let log_servers = statements.filter(|it| matches!(it.node, Some(WitnessId::LogServer(_))));
        let answer_keys =
            BTreeSet::from_iter(log_servers.map(|it| format_answer_key(it.waiter_id)));
        // A confirmed node deletes its statements. Those that stay belong to ended processes.
        if answer_keys.is_empty() || Instant::now() >= deadline {
            return Ok(());
        }
        if !std::mem::replace(&mut is_accepted, true) {
            accept_losses(bucket, environment, |_| {}).await?;
        }
        try_join_all(answer_keys.difference(&keys).map(|key| put_in_all_stores(bucket, key)))
            .await?;
        sleep(ANSWER_POLL_INTERVAL).await;
    }
}

/// Returns the keys that every store has, and those that any has.
async fn list_statement_keys(
    bucket: &Bucket,
) -> Result<(BTreeSet<String>, BTreeSet<String>), BucketError> {
    let listings = bucket.split_into_stores().map(|(_, store)| async move {
        let objects = store.list(STATEMENT_PREFIX).await?;
        Ok::<_, BucketError>(BTreeSet::from_iter(objects.into_iter().map(|object| object.key)))
    });
    let listings = try_join_all(listings).await?;
    let all_keys = listings.iter().flatten().cloned().collect();
    Ok((
        listings.into_iter().reduce(|first, second| &first & &second).unwrap_or_default(),
        all_keys,
    ))
}

pub(crate) async fn put_in_all_stores(bucket: &Bucket, key: &str) -> Result<(), BucketError> {
    let writes =
        bucket.split_into_stores().map(|(_, store)| async move { store.put(key, "").await });
    try_join_all(writes).await.map(drop)
}

async fn delete_from_all_stores(bucket: &Bucket, keys: &[String]) -> Result<(), BucketError> {
    let deletions =
        bucket.split_into_stores().map(|(_, store)| async move { store.delete(keys).await });
    try_join_all(deletions).await.map(drop)
}
