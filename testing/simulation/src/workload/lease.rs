//! Checks that no server, such as a former owner that is cut off, serves a deleted database or a revoked token.

use std::time::Duration;

use futures::future::join_all;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request};
use pagestore_types::{ErrorCode, Lsn, ReadTarget, Secret};
use tokio::{task::spawn_local, time::Instant};

use super::{CLIENT_HOSTS, TrackedDatabase};
use crate::{
    cluster::get_server_id,
    context::Context,
    report::{Violation, ensure},
};

const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Below format level 5, no manifest records its former owners, so their leases can outlast the finalization.
pub(super) fn are_former_owners_recorded(context: &Context) -> bool {
    context.scenario.finalization_delay.is_none()
        || context.unrecorded_lease_end.get().is_some_and(|time| time <= Instant::now())
}

/// Reads `database` from every server with `token`. Call it as soon as `call`, which must end those reads,
/// has returned.
pub(super) fn spawn_lease_check(database: &TrackedDatabase, token: Secret, call: &'static str) {
    let (context, subject) = (database.context.clone(), database.to_string());
    if !are_former_owners_recorded(&context) {
        return;
    }
    // A former owner lacks the commits of its successor, but it can answer for LSN 0.
    let requests = [Lsn::ZERO, Lsn(database.get_knowledge().durable_lsn)].map(|lsn| {
        Request::ReadPages(ReadRequest {
            database_id: database.info.id,
            lsn,
            not_modified_since: None,
            timeout_ms: 0,
            pages: [0].into_iter().collect(),
            deadline_ms: None,
            target: ReadTarget::Owner,
        })
    });
    let (_, port) = database.info.server.address.split_once(':').expect("an address has a port");
    let indexes = 0..context.scenario.server_count;
    let addresses = Vec::from_iter(indexes.map(|index| format!("{}:{port}", get_server_id(index))));
    spawn_local(async move {
        let checks = addresses
            .iter()
            .map(|address| check_refusals(&context, address, &token, &requests, call));
        for result in join_all(checks).await {
            context.recorder.check_result(&subject, result);
        }
    });
}

/// It bypasses the routes of a client, which would learn of the failover from a controller.
async fn check_refusals(
    context: &Context,
    address: &str,
    token: &Secret,
    requests: &[Request],
    call: &str,
) -> Result<(), Violation> {
    let environment = Environment::simulated(&context.network, CLIENT_HOSTS[0]);
    let Ok(connection) = Connection::connect(&environment, address, token).await else {
        return Ok(());
    };
    for request in requests {
        let result = connection.send(request, Instant::now() + READ_TIMEOUT).await;
        // These two errors are answers from the content of the database.
        let refusal = result.err().filter(|error| {
            !matches!(error.code, ErrorCode::PageOutOfRange | ErrorCode::LsnExpired)
        });
        ensure!(refusal.is_some(), "I9: {address} serves a read after the {call} has returned");
        if refusal.is_some_and(|error| error.message.contains("has confirmed this server")) {
            context.recorder.add_to_count("lease expired", 1);
        }
    }
    Ok(())
}
