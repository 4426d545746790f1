//! Issues and revokes tokens. A revoked token must stay refused, and a later one must work.

use std::{rc::Rc, time::Duration};

use pagestore_client::{Access, Client, Database};
use pagestore_types::{ApiError, ErrorCode, Lsn};

use super::{
    TrackedDatabase, Workload, create_client,
    lease::{are_former_owners_recorded, spawn_lease_check},
};
use crate::{
    model::Existence,
    report::{Violation, ensure},
};

/// An open database whose token has been revoked.
struct RevokedHandle {
    database: Rc<TrackedDatabase>,
    handle: Database,
}

pub(super) async fn run_token_operator(workload: &Workload) -> Result<(), Violation> {
    let (random, client) = (&workload.context.random, create_client(&workload.context));
    let mut revoked_handles = Vec::new();
    loop {
        random.sleep_for(10..=1000).await;
        let mut databases = workload.list_databases();
        databases.retain(|database| database.get_knowledge().existence == Existence::Live);
        if let Some(database) =
            random.choose_element(&databases).filter(|_| random.generate_bool(0.3))
        {
            match use_and_revoke_token(database, &client).await {
                Ok(revoked) => {
                    revoked.check_refusal().await?;
                    revoked_handles.push(revoked);
                }
                // The revocation of a prefix token ends all database tokens.
                Err(error)
                    if error.code == ErrorCode::Unauthenticated
                        && workload.context.scenario.has_prefix_tokens => {}
                Err(error) => database.check_error("token use or revocation", &error)?,
            }
        }
        revoked_handles
            .retain(|revoked| revoked.database.get_knowledge().existence == Existence::Live);
        if let Some(revoked) = random.choose_element(&revoked_handles) {
            revoked.check_refusal().await?;
        }
    }
}

async fn use_and_revoke_token(
    database: &Rc<TrackedDatabase>,
    client: &Client,
) -> Result<RevokedHandle, ApiError> {
    let (id, ttl) = (database.info.id, Duration::from_secs(3650 * 86_400));
    let tenant = create_client(&database.context);
    let issued = client.issue_token(id, Access::Write, ttl).await?;
    tenant.set_token(issued.token.clone());
    let handle = tenant.open_database(id).await?;
    handle.get_status().await?;
    client.revoke_tokens(id).await?;
    spawn_lease_check(database, issued.token, "revocation");
    let mut generations = database.context.ended_token_generations.borrow_mut();
    let generation = generations.entry(id).or_default();
    *generation = issued.grant.token_generation.max(*generation);
    Ok(RevokedHandle { database: database.clone(), handle })
}

impl RevokedHandle {
    async fn check_refusal(&self) -> Result<(), Violation> {
        let Self { database, handle, .. } = self;
        let context = &database.context;
        let must_refuse_reads =
            are_former_owners_recorded(context) || context.scenario.faults.is_empty();
        let (request, result) = match database.context.random.generate_in_range(0..3) {
            0 if must_refuse_reads => {
                let lsn = Lsn(database.get_knowledge().durable_lsn);
                ("read_page", handle.read_page(0, lsn).await.map(drop))
            }
            1 => ("open_writer", handle.open_writer().await.map(drop)),
            _ => ("get_status", handle.get_status().await.map(drop)),
        };
        ensure!(result.is_err(), "{request} of {database} succeeds with a revoked token");
        match result {
            Err(error) if error.code != ErrorCode::Unauthenticated => {
                database.check_error(request, &error)?
            }
            _ => database.record_event("revoked token refused", format_args!("{request}")),
        }
        Ok(())
    }
}
