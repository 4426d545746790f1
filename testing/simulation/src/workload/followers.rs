//! Reads from every server directly. A client would use a follower only while the owner fails.

use std::{collections::BTreeMap, time::Duration};

use pagestore_client::LimitsUpdate;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request, Response};
use pagestore_types::{Lsn, ReadTarget, Receipt};
use tokio::time::Instant;

use super::{CLIENT_HOSTS, TrackedDatabase};
use crate::{
    cluster::{ADMIN_TOKEN, get_server_id},
    model::Existence,
    report::Violation,
};

const READ_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn run_replica_reader(database: &TrackedDatabase) -> Result<(), Violation> {
    let (context, random) = (&database.context, &database.context.random);
    let environment = Environment::simulated(&context.network, random.choose_one(&CLIENT_HOSTS));
    let (_, port) = database.info.server.address.split_once(':').expect("an address has a port");
    let (handle, mut connections) = (database.open_handle(), BTreeMap::<_, Connection>::new());
    while database.get_knowledge().existence != Existence::Deleted {
        random.sleep_for(1..=200).await;
        if random.generate_bool(0.005) {
            let follower_count = Some(random.choose_one(&[None, Some(0), Some(2), Some(4)]));
            let update = LimitsUpdate { follower_count, ..Default::default() };
            if let Err(error) = handle.update_limits(update).await {
                database.check_error("update_limits", &error)?;
            }
        }
        let index = random.generate_in_range(0..context.scenario.server_count);
        if connections.get(&index).is_none_or(Connection::is_closed) {
            let address = format!("{}:{port}", get_server_id(index));
            let result = Connection::connect(&environment, &address, &ADMIN_TOKEN.into()).await;
            let Ok(connection) = result else { continue };
            connections.insert(index, connection);
        }
        read_replica(database, &connections[&index]).await?;
    }
    Ok(())
}

/// The receipt is forged, so a commit that is not durable must stay unreadable.
async fn read_replica(
    database: &TrackedDatabase,
    connection: &Connection,
) -> Result<(), Violation> {
    let (random, durable_lsn) = (&database.context.random, database.get_knowledge().durable_lsn);
    let (past_lsn, future_lsn) =
        (random.generate_in_range(0..=durable_lsn), durable_lsn + random.generate_in_range(1..=4));
    let lsn = random.choose_one(&[past_lsn, durable_lsn, future_lsn]);
    let page = {
        let model = database.get_model();
        let commit = model.history.get_commits().iter().rfind(|commit| commit.lsn <= lsn);
        let record = commit.and_then(|commit| random.choose_element(&commit.records));
        let any_page = random.generate_in_range(0..model.history.get_page_count(lsn).max(1));
        random.choose_one(&[any_page, record.map_or(any_page, |record| record.page)])
    };
    let request = Request::ReadPages(ReadRequest {
        database_id: database.info.id,
        lsn: Lsn(lsn),
        not_modified_since: None,
        timeout_ms: random.choose_one(&[0, 100]),
        pages: [page].into_iter().collect(),
        deadline_ms: None,
        target: ReadTarget::AnyReplica(Receipt { lsn: Lsn(lsn), tag: random.generate_u64() }),
    });
    // Clients take no refusal of a follower for an answer.
    if let Ok(Response::Pages(pages)) =
        connection.send(&request, Instant::now() + READ_TIMEOUT).await
    {
        let address = connection.get_address();
        database
            .record_event("replica read verified", format_args!("{page} at {lsn} on {address}"));
        database.get_model().check_page(page, lsn, Some(&pages.content))?;
    }
    Ok(())
}
