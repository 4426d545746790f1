//! `pagestore cluster`: operations on the cluster as a whole.

use std::process::ExitCode;

use anyhow::Result;

use crate::{
    connection::ConnectionOptions,
    output::{Confirmation, Output, ask_for_confirmation},
};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// End a rolling upgrade: new formats are written, and a rollback is no longer possible
    Finalize(FinalizeOptions),
}

#[derive(clap::Args)]
pub struct FinalizeOptions {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl ClusterCommand {
    pub fn is_json_requested(&self) -> bool {
        match self {
            Self::Finalize(options) => options.output.json,
        }
    }

    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Finalize(options) => finalize_cluster(options).await.map(|()| ExitCode::SUCCESS),
        }
    }
}

async fn finalize_cluster(options: FinalizeOptions) -> Result<()> {
    let client = options.connection.connect().await?;
    if options.confirmation.is_required() {
        ask_for_confirmation("No earlier release can run this cluster afterwards.", "finalize")?;
    }
    options.output.print(&client.finalize_cluster().await?, |result| {
        match (result.previous_format_level.0, result.format_level.0) {
            (previous, level) if previous == level => {
                format!("The cluster is already at format level {level}.")
            }
            (previous, level) => format!("Raised the format level from {previous} to {level}."),
        }
    })
}
