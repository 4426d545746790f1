//! `pagestore db show`, which explains a slow or stuck database.

use std::{pin::pin, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use pagestore_client::{Client, Database, DatabaseId, DatabaseInfo};
use pagestore_http_api::models::DatabaseDetails;
use pagestore_types::{
    ApiError, DatabaseDiagnostics, DatabaseName, DatabaseStatus, ResourceShortage,
};
use serde::Serialize;
use tokio::time::timeout;

use super::{arguments::DatabaseArgument, limits::format_limits};
use crate::output::{Output, format_bytes, format_table, format_variant, print_line};

/// A stuck node must not delay the rest of the explanation by the whole request timeout.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    details: DatabaseDetails,
    /// Null without the admin token.
    diagnostics: Option<DatabaseDiagnostics>,
}

/// Prints what is known, and then fails if the owner could not confirm the status.
///
/// The catalog entry and the status need the object store. The diagnostics are the owner's local
/// state, so they are available during an outage too.
pub async fn show_database(
    client: &Client,
    argument: &DatabaseArgument,
    output: Output,
) -> Result<()> {
    if output.json {
        return print_report(client, argument).await;
    }
    let database = argument.open_database(client).await?;
    let (info, status, diagnostics) = tokio::join!(
        timeout(REPLY_TIMEOUT, client.get_database(database.get_id())),
        timeout(REPLY_TIMEOUT, database.get_status()),
        timeout(REPLY_TIMEOUT, database.describe_unconfirmed())
    );
    let status = status.unwrap_or_else(|_| Err(create_unconfirmed_error(&database)));
    let (info, diagnostics) =
        (info.ok().and_then(Result::ok), diagnostics.ok().and_then(Result::ok));
    let mut rows = list_entry(&argument.name, &database, info.as_ref());
    rows.extend(status.iter().flat_map(list_status));
    rows.extend(diagnostics.iter().flat_map(list_diagnostics));
    let shortages = diagnostics.iter().flat_map(|diagnostics| &diagnostics.server_shortages);
    let explanations = join_all(shortages.map(|shortage| explain_shortage(client, shortage))).await;
    rows.extend(explanations.into_iter().map(|text| ("server shortage", text)));
    print_line(format_table(rows.into_iter().map(|(label, value)| [label.to_owned(), value])))?;
    Ok(status.map(drop)?)
}

async fn print_report(client: &Client, argument: &DatabaseArgument) -> Result<()> {
    let fetch_report = async {
        let info = client.get_database(argument.to_selector()).await?;
        let details = DatabaseDetails::fetch(client, info.clone()).await?;
        let diagnostics = client.open_database_from_info(info).describe().await.ok();
        Ok::<_, ApiError>(Report { details, diagnostics })
    };
    let fetch_local_state = async {
        let database = argument.open_database(client).await.ok()?;
        Some((database.describe_unconfirmed().await.ok()?, database))
    };
    let mut fetch_report = pin!(fetch_report);
    let (outcome, local_state) = tokio::join!(
        timeout(REPLY_TIMEOUT, &mut fetch_report),
        timeout(REPLY_TIMEOUT, fetch_local_state)
    );
    let is_final = |it: &Result<Report, ApiError>| !it.as_ref().is_err_and(ApiError::is_retryable);
    if !outcome.as_ref().is_ok_and(is_final)
        && let Ok(Some((diagnostics, database))) = local_state
    {
        print_line(serde_json::to_string_pretty(&serde_json::json!({
            "name": argument.name,
            "id": database.get_id(),
            "server": database.get_server().id,
            "page_size": database.get_page_size(),
            "diagnostics": diagnostics,
        }))?)?;
        return Err(create_unconfirmed_error(&database).into());
    }
    let report = match outcome {
        Ok(outcome) => outcome?,
        // With nothing to print yet, as in a failover, the request timeout applies.
        Err(_) => fetch_report.await?,
    };
    print_line(serde_json::to_string_pretty(&report)?)
}

fn create_unconfirmed_error(database: &Database) -> ApiError {
    ApiError::unavailable(format!(
        "{} did not confirm the status within {REPLY_TIMEOUT:?}; it or the object store is unreachable",
        database.get_server().id
    ))
}

fn list_entry(
    name: &DatabaseName,
    database: &Database,
    info: Option<&DatabaseInfo>,
) -> Vec<(&'static str, String)> {
    let format_field =
        |format: fn(&DatabaseInfo) -> String| info.map_or("unknown".to_owned(), format);
    vec![
        ("name", name.to_string()),
        ("id", database.get_id().to_string()),
        ("state", format_field(|info| format_variant(&info.state))),
        ("server", database.get_server().id.to_string()),
        ("protected", format_field(|info| info.is_protected.to_string())),
        ("pinned", format_field(|info| info.is_pinned.to_string())),
        ("page size", u64::from(database.get_page_size()).to_string()),
    ]
}

fn list_status(status: &DatabaseStatus) -> Vec<(&'static str, String)> {
    vec![
        ("page count", status.page_count.to_string()),
        ("retention", format_retention(status.retention_s)),
        ("limits", format_limits(status.limits)),
        ("follower count", status.limits.get_follower_count().to_string()),
        ("generation", status.generation.to_string()),
        ("writer epoch", status.writer_epoch.to_string()),
        ("oldest LSN", status.oldest_lsn.to_string()),
        ("durable LSN", status.durable_lsn.to_string()),
    ]
}

fn format_latency(latency: Option<pagestore_types::LatencySummary>) -> String {
    latency.map_or("no recent request".to_owned(), |latency| {
        let [p50, p99] = [latency.p50_us, latency.p99_us].map(Duration::from_micros);
        format!("p50 {p50:.1?}, p99 {p99:.1?} of {} recent requests", latency.count)
    })
}

fn list_diagnostics(diagnostics: &DatabaseDiagnostics) -> Vec<(&'static str, String)> {
    let gate_holders = diagnostics.gate_holders.iter();
    let gate_holders = gate_holders.map(|(holder, count)| format!("{holder} ({count})"));
    let followers = diagnostics.followers.iter();
    let followers = followers.map(|it| format!("{} ({})", it.server.id, it.state.get_name()));
    vec![
        ("attachment", explain_state(&diagnostics.state)),
        ("read latency", format_latency(diagnostics.read_latency)),
        ("commit latency", format_latency(diagnostics.commit_latency)),
        ("followers", join_items(followers)),
        ("commit lag", explain_commit_lag(diagnostics)),
        ("flushed LSN", diagnostics.flushed_lsn.to_string()),
        (
            "flush lag",
            format!("{} not yet in layer files", format_bytes(diagnostics.unflushed_bytes)),
        ),
        ("layers", summarize_layers(diagnostics)),
        ("read depth", format!("up to {} delta files per read", diagnostics.read_depth)),
        ("stored", format_bytes(diagnostics.stored_bytes)),
        ("on local disk", format_bytes(diagnostics.local_bytes)),
        ("gate holders", join_items(gate_holders)),
        ("last error", join_items(diagnostics.last_error.clone())),
    ]
}

pub fn format_retention(retention_s: Option<u64>) -> String {
    retention_s.map_or("unlimited".to_owned(), |seconds| format!("{seconds} s"))
}

async fn explain_shortage(client: &Client, shortage: &ResourceShortage) -> String {
    let ResourceShortage { resource, saturation_percent, refusals_per_s, heaviest_databases } =
        shortage;
    let find_name =
        async |&id: &DatabaseId| match timeout(REPLY_TIMEOUT, client.get_database(id)).await {
            Ok(Ok(info)) => info.name.to_string(),
            _ => id.to_string(),
        };
    format!(
        "{resource}: {saturation_percent}% saturated, {refusals_per_s} refusals/s; used most by {}",
        join_items(join_all(heaviest_databases.iter().map(find_name)).await)
    )
}

fn explain_state(state: &str) -> String {
    match state {
        "throttled" => "throttled: commits wait until flush or compaction catches up".to_owned(),
        "stopping" => "stopping: shutdown waits for the gate holders".to_owned(),
        state => state.to_owned(),
    }
}

fn explain_commit_lag(diagnostics: &DatabaseDiagnostics) -> String {
    if diagnostics.admitted_lsn <= diagnostics.status.durable_lsn {
        return "none".to_owned();
    }
    format!("commits through LSN {} wait for the object store", diagnostics.admitted_lsn)
}

fn summarize_layers(diagnostics: &DatabaseDiagnostics) -> String {
    let layers = &diagnostics.layers;
    let counts = ["open", "frozen", "delta", "image"]
        .map(|kind| (layers.iter().filter(|layer| layer.kind == kind).count(), kind));
    let older_count = (diagnostics.layer_count.saturating_sub(layers.len()), "older");
    let counts = counts.into_iter().chain([older_count]).filter(|&(count, _)| count > 0);
    join_items(counts.map(|(count, kind)| format!("{count} {kind}")))
}

fn join_items(items: impl IntoIterator<Item = String>) -> String {
    let items: Vec<_> = items.into_iter().collect();
    if items.is_empty() { "none".to_owned() } else { items.join(", ") }
}
