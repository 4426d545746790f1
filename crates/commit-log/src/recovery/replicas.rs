//! Fences the log servers of a log and reads its tail from them.
//!
//! An acknowledged segment was synced by two members, and a fenced or restarted member acknowledges
//! nothing more. The answers therefore include every acknowledged segment in two cases:
//! - Two members are still the processes that the header names. One of them has synced it.
//! - All three have answered, and at most one has lost data. A restarted member cannot know whether
//!   its disk is an old copy, so its lack of a segment proves nothing by itself.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use pagestore_log_protocol::{
    MemberConnection, MemberError, MemberRequest, MemberResponse, MemberResult, ReplicaSummary,
    Standing, find_current_address,
};
use pagestore_platform::Environment;
use pagestore_protocol::SharedSecret;
use pagestore_types::{
    ApiError, ENSEMBLE_SIZE, EnsembleMembers, ErrorCode, LogId, LogMember, QUORUM_SIZE,
};
use tokio::time::{sleep, timeout};

use super::{LogRecovery, stored_segments::decode_intact_segment};
use crate::{
    LogError,
    format::{Container, ContainerKind, ObjectName},
};

/// A member reads the header from object storage before it answers.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the third answer is awaited once two suffice. It is needed only if one of those two was
/// resumed from a memory snapshot, which keeps its incarnation.
const THIRD_ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// After this long, a read is also sent to the next member that has the segment.
const READ_HEDGE_DELAY: Duration = Duration::from_millis(250);

pub(super) struct ReplicaSegment {
    pub content: Bytes,
    pub container: Container,
}

struct MemberClient<'a> {
    environment: &'a Environment,
    token: &'a SharedSecret,
    member: &'a LogMember,
    address: String,
    /// `None` after a call has failed or was cancelled.
    connection: Option<MemberConnection>,
}

impl MemberClient<'_> {
    /// Also tries the address at which the member has restarted, if that is another.
    async fn send_fence(&mut self, bucket: &Bucket, log_id: LogId) -> MemberResult {
        let request = MemberRequest::Fence { log_id, member: self.member.clone() };
        let result = self.send_request(request.clone(), FENCE_TIMEOUT).await;
        if let Err(MemberError::Failed(_)) = result {
            self.address = find_current_address(bucket, self.member).await;
            if self.address != self.member.address {
                return self.send_request(request, FENCE_TIMEOUT).await;
            }
        }
        result
    }

    fn describe_failure(&self, result: MemberResult) -> String {
        let cause =
            result.map_or_else(|error| error.to_string(), |_| "unexpected response".to_owned());
        format!("log server {} at {} has not answered: {cause}", self.member.id, self.address)
    }

    async fn send_request(
        &mut self,
        request: MemberRequest,
        request_timeout: Duration,
    ) -> MemberResult {
        let call = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => {
                    MemberConnection::connect(
                        self.environment,
                        &self.address,
                        &self.token.get_secret(),
                    )
                    .await?
                }
            };
            let response = connection.call(&request).await?;
            self.connection = Some(connection);
            Ok(response)
        };
        let result = timeout(request_timeout, call).await;
        result
            .map_err(|_| ApiError::unavailable(format!("no response within {request_timeout:?}")))?
    }
}

struct Replica<'a> {
    client: MemberClient<'a>,
    summary: ReplicaSummary,
    damaged_positions: BTreeSet<u64>,
}

impl Replica<'_> {
    fn has_segment(&self, position: u64) -> bool {
        self.summary.ranges.iter().any(|range| range.contains(&position))
            && !self.damaged_positions.contains(&position)
    }

    /// Returns one or more verified segments, starting at `position`.
    async fn read_segments(
        &mut self,
        log_id: LogId,
        position: u64,
    ) -> Result<Vec<ReplicaSegment>, String> {
        let request = MemberRequest::Read { log_id, position };
        let segments: Vec<_> = match self.client.send_request(request, READ_TIMEOUT).await {
            Ok(MemberResponse::Segments(contents)) => (contents.iter().zip(position..))
                .map_while(|(content, position)| decode_segment(log_id, position, content))
                .collect(),
            Err(MemberError::Failed(error)) if error.code == ErrorCode::DataCorrupt => Vec::new(),
            result => return Err(self.client.describe_failure(result)),
        };
        if segments.is_empty() {
            let reason = format!("its segment at position {position} is damaged");
            self.damaged_positions.insert(position);
            self.summary.standing = Standing::DataLost { reason };
            return Err(self.describe_standing());
        }
        Ok(segments)
    }

    fn describe_standing(&self) -> String {
        let id = &self.client.member.id;
        match &self.summary.standing {
            Standing::Unchanged => format!("log server {id} is intact"),
            Standing::Restarted => format!("log server {id} has restarted"),
            Standing::DataLost { reason } => format!("log server {id} has lost data: {reason}"),
        }
    }
}

/// The members that have answered a fence.
pub(super) struct FencedReplicas<'a> {
    log_id: LogId,
    replicas: Vec<Replica<'a>>,
    /// Why the other members have not.
    failures: Vec<String>,
}

impl<'a> FencedReplicas<'a> {
    /// Fails if the answer of a member that cannot be reached is needed.
    pub async fn fence_members(
        recovery: &'a LogRecovery,
        log_id: LogId,
        members: &'a EnsembleMembers,
    ) -> Result<Self, LogError> {
        let mut answers = Self::send_fences(recovery, log_id, members)?;
        let mut fenced = Self { log_id, replicas: Vec::new(), failures: Vec::new() };
        loop {
            let answer = match fenced.has_all_acknowledged_segments() {
                true => timeout(THIRD_ANSWER_TIMEOUT, answers.next()).await.ok().flatten(),
                false => answers.next().await,
            };
            match answer {
                Some((Ok(MemberResponse::Fenced(summary)), client)) => {
                    let damaged_positions = BTreeSet::new();
                    fenced.replicas.push(Replica { client, summary, damaged_positions });
                }
                Some((Err(MemberError::Fenced), _)) => return Err(LogError::Changed(log_id)),
                Some((result, client)) => fenced.failures.push(client.describe_failure(result)),
                None => return fenced.ensure_no_answer_is_missing().map(|()| fenced),
            }
        }
    }

    /// Fences `members` for a log whose ensemble is unknown. Fails if those that do not answer can have
    /// all copies of an acknowledged segment.
    pub async fn fence_any_members(
        recovery: &'a LogRecovery,
        log_id: LogId,
        members: &'a [LogMember],
    ) -> Result<Self, LogError> {
        let mut fenced = Self { log_id, replicas: Vec::new(), failures: Vec::new() };
        if members.is_empty() {
            return Ok(fenced);
        }
        let mut answers = Self::send_fences(recovery, log_id, members)?;
        while let Some((result, client)) = answers.next().await {
            match result {
                Ok(MemberResponse::Fenced(summary)) => {
                    let damaged_positions = BTreeSet::new();
                    fenced.replicas.push(Replica { client, summary, damaged_positions });
                }
                // It has seen the log sealed, and has erased its segments.
                Err(MemberError::Fenced) => {}
                result => fenced.failures.push(client.describe_failure(result)),
            }
        }
        if fenced.failures.len() >= QUORUM_SIZE {
            let reason = format!(
                "its header is lost, so any log server may have its last commits: {}; start them, \
                 or remove the object log-servers/<id> of each one that is gone for good",
                fenced.failures.join("; ")
            );
            return Err(LogError::ReplicasUnavailable { log_id, reason });
        }
        Ok(fenced)
    }

    fn send_fences(
        recovery: &'a LogRecovery,
        log_id: LogId,
        members: &'a [LogMember],
    ) -> Result<FuturesUnordered<impl Future<Output = (MemberResult, MemberClient<'a>)>>, LogError>
    {
        let token = recovery.token.as_ref().ok_or_else(|| {
            let reason = "this process has no admin token for the log servers".to_owned();
            LogError::ReplicasUnavailable { log_id, reason }
        })?;
        let answers = FuturesUnordered::new();
        for member in members {
            let environment = &recovery.environment;
            let address = member.address.clone();
            let mut client = MemberClient { environment, token, member, address, connection: None };
            answers
                .push(async move { (client.send_fence(&recovery.bucket, log_id).await, client) });
        }
        Ok(answers)
    }

    /// Returns the lowest position from `position` that any member has.
    pub fn find_stored_position(&self, position: u64) -> Option<u64> {
        let ranges = self.replicas.iter().flat_map(|replica| &replica.summary.ranges);
        ranges.filter(|range| range.end > position).map(|range| range.start.max(position)).min()
    }

    /// Returns consecutive segments from `position`, or none if no member has that position intact.
    pub async fn read_segments(&mut self, position: u64) -> Result<Vec<ReplicaSegment>, LogError> {
        let (log_id, mut reads, mut failures) = (self.log_id, FuturesUnordered::new(), Vec::new());
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if replica.has_segment(position) {
                let delay = READ_HEDGE_DELAY * reads.len() as u32;
                reads.push(async move {
                    sleep(delay).await;
                    (index, replica.read_segments(log_id, position).await)
                });
            }
        }
        while let Some((index, result)) = reads.next().await {
            match result {
                Ok(segments) => {
                    drop(reads);
                    self.replicas.swap(0, index);
                    return Ok(segments);
                }
                Err(failure) => failures.push(failure),
            }
        }
        drop(reads);
        if self.replicas.iter().any(|replica| replica.has_segment(position)) {
            return Err(LogError::ReplicasUnavailable { log_id, reason: failures.join("; ") });
        }
        Ok(Vec::new())
    }

    /// Returns the position after the last segment that any member has.
    pub fn get_highest_end(&self) -> u64 {
        let ranges = self.replicas.iter().flat_map(|replica| &replica.summary.ranges);
        ranges.map(|range| range.end).max().unwrap_or(0)
    }

    /// Succeeds only if the segment at `end`, which no member has, was never acknowledged.
    pub async fn verify_end(&mut self, end: u64) -> Result<(), LogError> {
        let mut is_proven_durable = false;
        if self.get_highest_end() > end {
            let last_segments = self.read_segments(self.get_highest_end() - 1).await?;
            is_proven_durable = last_segments.iter().any(|last| {
                matches!(last.container.kind, ContainerKind::Segment { durable_position, .. } if durable_position > end)
            });
        }
        self.ensure_no_answer_is_missing()?;
        if is_proven_durable || !self.has_all_acknowledged_segments() {
            let reason = format!(
                "it may have been acknowledged, and no log server has it: {}",
                self.describe_answers()
            );
            return Err(LogError::corrupt(ObjectName::Segment(end).get_key(self.log_id), reason));
        }
        Ok(())
    }

    fn ensure_no_answer_is_missing(&self) -> Result<(), LogError> {
        if self.replicas.len() == ENSEMBLE_SIZE || self.has_all_acknowledged_segments() {
            return Ok(());
        }
        Err(LogError::ReplicasUnavailable { log_id: self.log_id, reason: self.describe_answers() })
    }

    /// Returns whether a quorum are still the processes that the header names.
    pub fn has_unchanged_quorum(&self) -> bool {
        let is_unchanged = |replica: &&Replica| replica.summary.standing == Standing::Unchanged;
        self.replicas.iter().filter(is_unchanged).count() >= QUORUM_SIZE
    }

    fn has_all_acknowledged_segments(&self) -> bool {
        let standings = self.replicas.iter().map(|replica| &replica.summary.standing);
        let lost_count = standings.filter(|next| matches!(next, Standing::DataLost { .. })).count();
        self.has_unchanged_quorum()
            || (self.replicas.len() == ENSEMBLE_SIZE && lost_count < QUORUM_SIZE)
    }

    fn describe_answers(&self) -> String {
        let standings = self.replicas.iter().map(Replica::describe_standing);
        self.failures.iter().cloned().chain(standings).collect::<Vec<_>>().join("; ")
    }
}

/// Verifies the runs too, because another member may have an intact copy.
fn decode_segment(log_id: LogId, position: u64, content: &Bytes) -> Option<ReplicaSegment> {
    let container = decode_intact_segment(log_id, ObjectName::Segment(position), content)?;
    Some(ReplicaSegment { content: content.clone(), container })
}
