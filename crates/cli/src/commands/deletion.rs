//! `pagestore db delete`, `pagestore db undelete` and `pagestore db list --deleted`.

use anyhow::Result;
use pagestore_client::{
    Client, DatabaseId, DatabaseName, DeletedDatabaseList, DeletionMode, ErrorCode,
};
use pagestore_http_api::models::{
    DatabaseDetails, DatabaseSummary, DeletedDatabaseListing, Deletion,
};

use super::arguments::DatabaseArgument;
use crate::output::{Confirmation, Output, ask_for_confirmation, format_table};

#[derive(clap::Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    /// Erase the database at once. With --id, it may be one that is in its grace period
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl DeleteArguments {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (name, mut selector) = (&self.database.name, self.database.to_selector());
        let (mode, action) = match self.purge {
            true => (DeletionMode::Purge, "permanently erases"),
            false => (DeletionMode::Recoverable, "deletes"),
        };
        if self.confirmation.is_required() {
            // The confirmation is for this id, even if the name is reused while the prompt is open.
            let id = self.find_database_id(client).await?;
            selector.id = Some(id);
            ask_for_confirmation(
                &format!("This {action} {name} (id {id}) with all its history."),
                name.as_str(),
            )?;
        }
        let deletion = client.delete_database_with_mode(selector, mode).await?;
        output.print(&deletion.into(), |deletion| format_deletion(name, deletion))
    }

    /// For a purge, this also finds a deleted database.
    async fn find_database_id(&self, client: &Client) -> Result<DatabaseId> {
        let DatabaseArgument { name, id } = &self.database;
        let error = match client.get_catalog_entry(self.database.to_selector()).await {
            Err(error) if error.code == ErrorCode::DatabaseNotFound && self.purge => error,
            result => return Ok(result?.id),
        };
        let found = (client.list_all_deleted_databases().await?.into_iter())
            .rfind(|deleted| deleted.name == *name && id.is_none_or(|id| id == deleted.id));
        Ok(found.ok_or(error)?.id)
    }
}

fn format_deletion(name: &DatabaseName, deletion: &Deletion) -> String {
    let branches: Vec<_> = deletion.remaining_branches.iter().map(DatabaseName::as_str).collect();
    match &deletion.purge_time {
        Some(time) => format!("Deleted {name}. It can be undeleted until {time}."),
        None if branches.is_empty() => format!("Deleted {name} permanently."),
        None => format!(
            "Deleted {name} permanently. These branches still have its data: {}.",
            branches.join(", ")
        ),
    }
}

#[derive(clap::Args)]
pub struct UndeleteArguments {
    /// The name that the database had
    name: DatabaseName,
    /// The name of the restored database [default: NAME]
    new_name: Option<DatabaseName>,
    /// The id that it had [default: the most recently deleted database of that name]
    #[arg(long)]
    id: Option<DatabaseId>,
}

impl UndeleteArguments {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let info = client.undelete_database(self.name, self.id, self.new_name).await?;
        output.print(&DatabaseDetails::fetch(client, info).await?, |details| {
            let (DatabaseSummary { name, id, .. }, lsn) = (&details.summary, details.durable_lsn);
            format!("Restored {name} at LSN {lsn}. Its new id is {id}, so it needs new tokens.")
        })
    }
}

pub async fn list_deleted_databases(client: &Client, output: Output) -> Result<()> {
    let databases = client.list_all_deleted_databases().await?;
    let listing =
        DeletedDatabaseListing::from(DeletedDatabaseList { databases, next_cursor: None });
    output.print(&listing, |listing| {
        let header = ["NAME", "ID", "DELETION TIME", "PURGE TIME"].map(String::from);
        let rows = listing.databases.iter().map(|it| {
            [
                it.name.to_string(),
                it.id.to_string(),
                it.deletion_time.clone(),
                it.purge_time.clone(),
            ]
        });
        format_table([header].into_iter().chain(rows))
    })
}
