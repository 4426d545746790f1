//! Checks that the reads of a deleted database end with the lease of its former owner.

use std::time::Duration;

use futures::future::join_all;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request};
use pagestore_types::{ErrorCode, Lsn};
use tokio::{
    task::spawn_local,
    time::{Instant, sleep},
};

use super::{CLIENT_HOSTS, TrackedDatabase};
use crate::{
    cluster::{ADMIN_TOKEN, get_server_id},
    context::Context,
    report::{Violation, ensure},
};

const LEASE_DURATION: Duration = Duration::from_secs(30);
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Call it when the deletion of `database` is acknowledged. The check outlasts the workload.
pub(super) fn spawn_lease_check(database: &TrackedDatabase) {
    let (context, subject) = (database.context.clone(), database.to_string());
    let request = Request::ReadPages(ReadRequest {
        database_id: database.info.id,
        lsn: Lsn(database.get_knowledge().durable_lsn),
        not_modified_since: None,
        timeout_ms: 0,
        pages: [0].into_iter().collect(),
        deadline_ms: None,
        target: pagestore_types::ReadTarget::Owner,
    });
    let (_, port) = database.info.server.address.split_once(':').expect("an address has a port");
    let indexes = 0..context.scenario.server_count;
    let addresses = Vec::from_iter(indexes.map(|index| format!("{}:{port}", get_server_id(index))));
    spawn_local(async move {
        sleep(LEASE_DURATION).await;
        let checks = addresses.iter().map(|address| check_refusal(&context, address, &request));
        for result in join_all(checks).await {
            context.recorder.check_result(&subject, result);
        }
    });
}

/// It bypasses the routes of a client, which would learn of the deletion from a controller.
async fn check_refusal(
    context: &Context,
    address: &str,
    request: &Request,
) -> Result<(), Violation> {
    let environment = Environment::simulated(&context.network, CLIENT_HOSTS[0]);
    let read = async {
        let connection = Connection::connect(&environment, address, &ADMIN_TOKEN.into()).await?;
        connection.send(request, Instant::now() + READ_TIMEOUT).await
    };
    let refusal = read.await.err().filter(|error| error.code != ErrorCode::PageOutOfRange);
    ensure!(refusal.is_some(), "I9: {address} serves a read {LEASE_DURATION:?} after the deletion");
    if refusal.is_some_and(|error| error.message.contains("has confirmed this server")) {
        context.recorder.add_to_count("lease expired", 1);
    }
    Ok(())
}
