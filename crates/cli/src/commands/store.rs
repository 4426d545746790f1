//! The commands by which an operator vouches for the object store.

use anyhow::Result;

use crate::{connection::ConnectionOptions, output::Output};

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
