//! The commands by which an operator vouches for the object store.

use std::time::Duration;

use anyhow::Result;

use crate::{
    connection::ConnectionOptions,
    output::{Confirmation, Output, ask_for_confirmation},
};

#[derive(clap::Args)]
pub struct InitOptions {
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn initialize_cluster(options: InitOptions) -> Result<()> {
    let result = options.connection.connect().await?.initialize_cluster().await?;
    options.output.print(&result, |result| match result.is_created {
        true => format!("Created cluster {}.", result.cluster_id),
        false => format!("Cluster {} already exists.", result.cluster_id),
    })
}

#[derive(clap::Args)]
pub struct AcceptStoreOptions {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub(super) fn describe_token_effect(has_veto: bool) -> &'static str {
    match has_veto {
        true => {
            "A node has vetoed the store, which may lack revocations. So the acceptance revokes all earlier \
             database tokens and prefix tokens. Issue new ones."
        }
        false => {
            "No node has vetoed the store so far, so it is unknown whether it lacks a revocation. If a node \
             finds at its start that it is an older copy, all earlier database tokens and prefix tokens end. \
             To revoke them in any case, rotate the admin token."
        }
    }
}

pub async fn accept_store(options: AcceptStoreOptions) -> Result<()> {
    let client = options.connection.connect().await?;
    let description = client.describe_store().await?;
    let age = match description.last_use_time.zip(description.age_s) {
        Some((time, age_s)) => format!(
            "Its age is {}: a controller last used it at {}.",
            humantime::format_duration(Duration::from_secs(age_s)),
            humantime::format_rfc3339_seconds(time.into())
        ),
        None => "Its age is unknown.".to_owned(),
    };
    if !description.was_confirmed && options.confirmation.is_required() {
        let reason = description.reason.as_deref().unwrap_or("no node has confirmed it yet");
        let tokens = describe_token_effect(description.has_veto);
        ask_for_confirmation(
            &format!(
                "The store is not confirmed: {reason}.\n{age} Commits that it lacks will be lost.\n{tokens}"
            ),
            "accept",
        )?;
    }
    let description = client.accept_store(&description).await?;
    let tokens = describe_token_effect(description.has_veto);
    options.output.print(&description, |description| match description.was_confirmed {
        true => format!("The store is already confirmed. {age}"),
        false => {
            format!("Accepted the store of cluster {}. {age}\n{tokens}", description.cluster_id)
        }
    })
}
