//! Replaces the prefix token of the writers, and revokes the former one. The writers must get no
//! refusal from that, and a client that keeps the former token must get nothing else.

use std::time::Duration;

use pagestore_client::{Access, Client, IssuedPrefixToken, PrefixRights};
use pagestore_types::{DatabaseName, ErrorCode};

use super::{CLIENT_HOSTS, Workload, create_client};
use crate::{
    model::Existence,
    report::{Violation, ensure},
};

const TOKEN_TTL: Duration = Duration::from_secs(3650 * 86_400);

pub(super) async fn run_prefix_token_operator(workload: &Workload) -> Result<(), Violation> {
    let (context, client) = (&workload.context, create_client(&workload.context));
    let tenants = CLIENT_HOSTS.map(|_| create_client(context));
    let mut former_token = None;
    loop {
        let issued = issue_token(&client).await?;
        tenants.iter().for_each(|tenant| tenant.set_token(issued.token.clone()));
        context.tenant_clients.send_replace(tenants.to_vec());
        if let Some(former) = former_token.replace(issued) {
            context.random.sleep_for(1..=1000).await;
            use_and_revoke_token(workload, &client, former).await?;
        }
        context.random.sleep_for(10..=4000).await;
    }
}

async fn issue_token(client: &Client) -> Result<IssuedPrefixToken, Violation> {
    let prefix: DatabaseName = "database-".parse().expect("the prefix is valid");
    let rights = PrefixRights { access: Some(Access::Write), ..PrefixRights::default() };
    loop {
        match client.issue_prefix_token(prefix.clone(), rights, TOKEN_TTL).await {
            Ok(issued) => return Ok(issued),
            Err(error) => ensure!(error.is_retryable(), "P4: issue_prefix_token failed: {error}"),
        }
    }
}

async fn use_and_revoke_token(
    workload: &Workload,
    client: &Client,
    issued: IssuedPrefixToken,
) -> Result<(), Violation> {
    let holder = create_client(&workload.context);
    holder.set_token(issued.token);
    let mut handles = Vec::new();
    for database in workload.list_databases() {
        if database.get_knowledge().existence == Existence::Live {
            let handle = holder.open_database_from_info(database.info.clone());
            if let Err(error) = handle.get_status().await {
                database.check_error("get_status with a prefix token", &error)?;
            }
            handles.push((database, handle));
        }
    }
    let mut is_retry = false;
    while let Err(error) = client.revoke_prefix_token(issued.info.id).await {
        // The last step of an earlier call has removed the token.
        if is_retry && error.code == ErrorCode::InvalidArgument {
            break;
        }
        ensure!(error.is_retryable(), "P4: revoke_prefix_token failed: {error}");
        is_retry = true;
    }
    for (database, handle) in handles {
        match handle.open_writer().await {
            Ok(_) => return Err(format!("a revoked prefix token opens a writer of {database}")),
            Err(error) if error.code == ErrorCode::Unauthenticated => {
                database.record_event("revoked prefix token refused", format_args!(""))
            }
            Err(error) => database.check_error("open_writer with a revoked token", &error)?,
        }
    }
    Ok(())
}
