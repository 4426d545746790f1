//! `pagestore db log`, `pagestore db branch` and `pagestore db rewind`.

use anyhow::{Context, Result};
use pagestore_client::{Client, DatabaseName, Lsn};
use pagestore_http_api::models::{CommitList, DatabaseDetails, DatabaseSummary};

use super::arguments::{DatabaseArgument, VersionArguments};
use crate::output::{Output, format_bytes, format_table};

#[derive(clap::Args)]
pub struct LogArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    end: VersionArguments,
    /// The maximum number of commits
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: usize,
}

impl LogArguments {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let database = self.database.open_database(client).await?;
        let commits = CommitList::fetch(&database, self.end.to_query(), self.limit).await?;
        output.print(&commits, |list| {
            let rows = list.commits.iter().map(|commit| {
                let (version, size) = (&commit.version, format_bytes(commit.size_bytes));
                [
                    version.lsn.to_string(),
                    version.time.clone(),
                    commit.changed_page_count.map_or("-".to_owned(), |count| count.to_string()),
                    version.page_count.to_string(),
                    size,
                ]
            });
            format_table(
                [["LSN", "TIME", "CHANGED PAGES", "PAGE COUNT", "DATABASE SIZE"].map(String::from)]
                    .into_iter()
                    .chain(rows),
            )
        })
    }
}

#[derive(clap::Args)]
pub struct BranchArguments {
    #[command(flatten)]
    parent: DatabaseArgument,
    /// The name of the branch
    new_name: DatabaseName,
    #[command(flatten)]
    version: VersionArguments,
}

impl BranchArguments {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { parent, new_name, version } = self;
        let info = client.create_branch(parent.to_selector(), new_name, version.to_query()).await?;
        output.print(&DatabaseDetails::fetch(client, info).await?, |details| {
            let (DatabaseSummary { name, id, .. }, lsn) =
                (&details.summary, details.branch_lsn.unwrap_or_default());
            format!("{name} (id {id}) is a branch of {} at LSN {lsn}.", parent.name)
        })
    }
}

#[derive(clap::Args)]
#[command(mut_arg("lsn", |lsn| lsn.required_unless_present("time").help("The version at this LSN")))]
pub struct RewindArguments {
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    version: VersionArguments,
    /// Fail unless this is the durable LSN, so that repeating the command undoes no later commit
    #[arg(long, value_name = "LSN")]
    expected_lsn: Option<u64>,
}

impl RewindArguments {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let version = self.version.to_query().context("--lsn or --time is required")?;
        let info = client.get_published_database(self.database.to_selector()).await?;
        let database = client.open_database_from_info(info.clone());
        let lsn = database.rewind_to_version_if(version, self.expected_lsn.map(Lsn)).await?;
        output.print(&DatabaseDetails::fetch(client, info).await?, |details| {
            let (name, previous_lsn) = (&details.summary.name, lsn.0 - 1);
            format!("Rewound {name} with a commit at LSN {lsn}. A rewind to LSN {previous_lsn} undoes this.")
        })
    }
}
