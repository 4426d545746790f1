//! `pagestore cluster`: operations on the cluster as a whole.

use std::process::ExitCode;

use anyhow::Result;
use bytesize::ByteSize;
use pagestore_bucket::Bucket;
use pagestore_recovery::{ClusterRecovery, Finding, Outcome};
use pagestore_store_identity::{WitnessRecord, have_tokens_ended};
use pagestore_types::ClusterId;
use serde::Serialize;

use super::{
    NodeOptions,
    controller::ControllerArguments,
    limits::{DefaultsOptions, update_defaults},
    store::{
        AcceptStoreOptions, InitOptions, accept_store, describe_token_effect, initialize_cluster,
    },
};
use crate::{
    connection::ConnectionOptions,
    output::{Confirmation, Output, ask_for_confirmation},
};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster in the empty bucket of a running controller. Repeating it changes nothing
    Init(InitOptions),
    /// Confirm an object store that the nodes cannot confirm, such as a restored one, and print its age
    AcceptStore(AcceptStoreOptions),
    /// Show or change the retention of new databases, and the limits of all that have none of their own
    Defaults(DefaultsOptions),
    /// End a rolling upgrade: new formats are written, and a rollback is no longer possible
    Finalize(FinalizeOptions),
    /// Recover what is left of a stopped cluster whose object storage is damaged, and report what
    /// may be lost. It takes the options or the configuration file of a controller
    Recover(Box<RecoverOptions>),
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

#[derive(clap::Args)]
pub struct RecoverOptions {
    /// Report what would be done, and repair nothing
    #[arg(long)]
    dry_run: bool,
    /// The id of the cluster, if its marker is lost and the other objects do not show it
    #[arg(long, value_name = "ID")]
    cluster_id: Option<ClusterId>,
    /// The smallest --target-layer-size that any server has had. Without that option it was at least
    /// 1MiB. A larger value than the true one can give a rebuilt database outdated pages
    #[arg(long, value_name = "SIZE", default_value = "16KiB")]
    min_target_layer_size: ByteSize,
    /// Confirm the store for waiting log servers, and discard newer log entries. If it is an older copy, the commits that it lacks are lost
    #[arg(long)]
    accept_store: bool,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    controller: NodeOptions<ControllerArguments>,
}

#[derive(Serialize)]
struct RecoveryReport {
    is_dry_run: bool,
    findings: Vec<Finding>,
    /// With `--accept-store`: a node has vetoed the store, so its acceptance ends all earlier tokens.
    #[serde(skip_serializing_if = "Option::is_none")]
    has_veto: Option<bool>,
}

impl ClusterCommand {
    pub fn is_json_requested(&self) -> bool {
        match self {
            Self::Init(options) => options.output.json,
            Self::AcceptStore(options) => options.output.json,
            Self::Defaults(options) => options.output.json,
            Self::Finalize(options) => options.output.json,
            Self::Recover(options) => options.output.json,
        }
    }

    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init(options) => initialize_cluster(options).await.map(|()| ExitCode::SUCCESS),
            Self::AcceptStore(options) => accept_store(options).await.map(|()| ExitCode::SUCCESS),
            Self::Defaults(options) => update_defaults(options).await.map(|()| ExitCode::SUCCESS),
            Self::Finalize(options) => finalize_cluster(options).await.map(|()| ExitCode::SUCCESS),
            Self::Recover(options) => recover_cluster(*options).await,
        }
    }
}

/// Hides the options that `recover` accepts only so that it can read a controller's configuration.
pub fn hide_unused_options(command: clap::Command) -> clap::Command {
    command.mut_args(|option| {
        let is_used = option.get_help_heading().is_some_and(|heading| heading != "Backup bucket")
            || [
                "accept_store",
                "cluster_id",
                "config",
                "dry_run",
                "json",
                "min_target_layer_size",
                "yes",
            ]
            .contains(&option.get_id().as_str());
        if is_used { option } else { option.hide(true) }
    })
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

async fn recover_cluster(options: RecoverOptions) -> Result<ExitCode> {
    let RecoverOptions {
        dry_run: is_dry_run,
        cluster_id,
        min_target_layer_size,
        accept_store: accepts_store,
        confirmation,
        output,
        controller,
    } = options;
    let controller = controller.start_logging()?.options;
    let bucket = Bucket::connect(&controller.bucket)?;
    let environment = controller.security.create_environment()?;
    let admin_token = controller.security.load_authenticator()?.get_admin_token().get_secret();
    if !is_dry_run && confirmation.is_required() {
        let warning = "What is missing now is accepted as lost. --dry-run shows what that is.";
        ask_for_confirmation(warning, "recover")?;
    }
    let recovery = ClusterRecovery::new(bucket.clone(), environment, admin_token, is_dry_run)
        .with_min_target_layer_bytes(min_target_layer_size.0)
        .with_store_acceptance(accepts_store);
    let findings = recovery.recover_cluster(cluster_id).await?;
    let has_veto = if accepts_store { Some(has_veto(&bucket).await?) } else { None };
    let report = RecoveryReport { is_dry_run, findings, has_veto };
    output.print(&report, |report| match has_veto.map(describe_token_effect) {
        Some(tokens) => format!("{}\n{tokens}", report.format_text()),
        None => report.format_text(),
    })?;
    recovery.remove_stored_findings().await?;
    let is_recovered = report.count_findings(Outcome::NotRecovered) == 0;
    Ok(if is_recovered { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// It includes a veto that this run or an interrupted one has overruled.
async fn has_veto(bucket: &Bucket) -> Result<bool> {
    let record = WitnessRecord::read(bucket).await?;
    Ok(record.veto.is_some() || have_tokens_ended(bucket, record.use_time).await?)
}

impl RecoveryReport {
    fn count_findings(&self, outcome: Outcome) -> usize {
        self.findings.iter().filter(|finding| finding.outcome == outcome).count()
    }

    fn format_text(&self) -> String {
        if self.findings.is_empty() {
            return "No damage was found.".to_owned();
        }
        let counts = [Outcome::Repaired, Outcome::PossibleLoss, Outcome::NotRecovered]
            .map(|outcome| format!("{}: {}", get_label(outcome), self.count_findings(outcome)));
        let findings: String = self.findings.iter().map(format_finding).collect();
        let note = if self.is_dry_run { " This was a dry run; nothing was repaired." } else { "" };
        format!("{findings}\nTotal {}.{note}", counts.join(", "))
    }
}

fn get_label(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Repaired => "repaired",
        Outcome::PossibleLoss => "possible loss",
        Outcome::NotRecovered => "not recovered",
    }
}

fn format_finding(finding: &Finding) -> String {
    let Finding { outcome, key, problem, detail, database_id, database_name, .. } = finding;
    let database = database_name.as_ref().map(|name| format!(", database {name}"));
    let database = database.or(database_id.map(|id| format!(", database id {id}")));
    let (label, database) = (get_label(*outcome), database.unwrap_or_default());
    format!("{key}: {problem}\n  {label}{database}: {detail}\n")
}
