//! The rule by which witnesses confirm a store after all nodes have stopped.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use pagestore_bucket::Bucket;
use pagestore_commit_log::{LogError, LogRecovery, LogState};
use pagestore_types::{Ensemble, LogId, LogMember};

use crate::{
    keys::PROCESS_MARKER_PREFIX,
    record::{WitnessId, WitnessRecord},
    verdict::Verdict,
};

const MAX_NAMED_WITNESS_COUNT: usize = 8;

/// Succeeds if all listed page servers confirm the store, or a majority of the listed log servers that
/// ran until the stop. Otherwise it returns what is missing. It does not consider vetoes.
///
/// The log servers count only with `logs`. That takes a request per page server, so those pass `None`.
pub(crate) async fn check_quorum(
    record: &WitnessRecord,
    find_verdict: impl Fn(&WitnessId) -> Option<Verdict>,
    logs: Option<(&Bucket, &LogRecovery)>,
) -> Result<(), String> {
    let witnesses = record.witnesses.iter().filter(|witness| witness.file_time.is_some());
    let (servers, log_servers): (Vec<_>, Vec<_>) = witnesses
        .map(|witness| (&witness.id, find_verdict(&witness.id)))
        .partition(|(id, _)| matches!(id, WitnessId::Server(_)));
    let [server_count, log_server_count] = [&servers, &log_servers]
        .map(|votes| votes.iter().filter(|vote| vote.1 == Some(Verdict::Confirms)).count());
    let has_majority = log_server_count * 2 > log_servers.len();
    if (server_count > 0 && server_count == servers.len())
        || (has_majority && did_commits_need_log_servers(record, &log_servers, logs).await)
    {
        return Ok(());
    }

    let mut causes: Vec<_> = (servers.iter().chain(&log_servers))
        .filter(|(_, verdict)| *verdict != Some(Verdict::Confirms))
        .map(|(id, verdict)| {
            format!("{id} {}", verdict.map_or("has not started", Verdict::get_description))
        })
        .collect();
    if let omitted_count @ 1.. = causes.len().saturating_sub(MAX_NAMED_WITNESS_COUNT) {
        causes
            .splice(MAX_NAMED_WITNESS_COUNT.., [format!("{omitted_count} more do not confirm it")]);
    }
    if has_majority {
        causes.push("commits may have continued without the log servers".to_owned());
    }
    if causes.is_empty() {
        causes.push(match record.witnesses.is_empty() {
            true => "it lists no witnesses, like a store of an earlier release".to_owned(),
            false => "no listed node could write its sentinel file".to_owned(),
        });
    }
    Err(causes.join(", "))
}

/// Returns whether no commit can have been acknowledged without one of the log servers that confirm the store.
/// Commits continue on other log servers, or in object storage, only after the log's header says so.
async fn did_commits_need_log_servers(
    record: &WitnessRecord,
    votes: &[(&WitnessId, Option<Verdict>)],
    logs: Option<(&Bucket, &LogRecovery)>,
) -> bool {
    let confirms_store = |member: &&LogMember| {
        votes.contains(&(&WitnessId::LogServer(member.id.clone()), Some(Verdict::Confirms)))
    };
    let has_quorum = |ensemble: &Ensemble| {
        ensemble.members.iter().filter(confirms_store).count() * 2 > ensemble.members.len()
    };
    let Some((bucket, logs)) = logs else { return false };
    let listed_ids =
        BTreeSet::from_iter(record.witnesses.iter().filter_map(|it| Some(it.process.as_ref()?.1)));
    // A page server that has started without a controller is not listed. Its marker has the id of its log.
    let Ok(markers) = bucket.list(PROCESS_MARKER_PREFIX).await else { return false };
    let mut log_ids = listed_ids.clone();
    log_ids.extend(
        markers
            .iter()
            .filter_map(|it| it.key.strip_prefix(PROCESS_MARKER_PREFIX)?.parse::<LogId>().ok()),
    );
    let listed_ids = &listed_ids;
    let reads = log_ids.into_iter().map(|log_id| async move {
        match logs.get_header(log_id).await {
            Err(LogError::Corrupt { .. }) if !listed_ids.contains(&log_id) => Ok(None),
            result => result.map(Some),
        }
    });
    try_join_all(reads).await.is_ok_and(|headers| {
        headers.iter().flatten().all(|header| {
            header.state != LogState::Open || header.ensemble.as_ref().is_some_and(has_quorum)
        })
    })
}
