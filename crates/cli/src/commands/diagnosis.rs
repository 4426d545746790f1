//! `pagestore db show`, which explains a slow or stuck database.

use std::time::Duration;

use anyhow::Result;
use pagestore_client::Database;
use pagestore_http_api::models::{DatabaseDetails, DatabaseSummary};
use pagestore_types::{ApiError, DatabaseDiagnostics, DatabaseStatus};
use serde::Serialize;
use tokio::time::timeout;

use crate::output::{Output, format_bytes, format_table, format_variant, print_line};

/// A stuck owner must not delay the rest of the explanation by the whole request timeout.
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    details: DatabaseDetails,
    /// Null without the admin token.
    diagnostics: Option<DatabaseDiagnostics>,
}

/// Prints what is known, and then fails if the owner could not confirm the status.
///
/// The status needs the object store. The diagnostics are the owner's local state, so they are
/// available during an outage too.
pub async fn show_database(database: &Database, output: Output) -> Result<()> {
    let info = database.get_info();
    if output.json {
        let details = DatabaseDetails::fetch(database).await?;
        let report = Report { details, diagnostics: database.describe().await.ok() };
        return print_line(serde_json::to_string_pretty(&report)?);
    }
    let (status, diagnostics) = tokio::join!(
        timeout(OWNER_TIMEOUT, database.get_status()),
        timeout(OWNER_TIMEOUT, database.describe())
    );
    let status = status.unwrap_or_else(|_| {
        Err(ApiError::unavailable(format!(
            "{} did not confirm the status within {OWNER_TIMEOUT:?}; it or the object store is \
             unreachable",
            info.server.id
        )))
    });
    let diagnostics = diagnostics.ok().and_then(Result::ok);
    print_line(format_diagnosis(&info.clone().into(), status.as_ref().ok(), diagnostics.as_ref()))?;
    Ok(status.map(drop)?)
}

fn format_diagnosis(
    summary: &DatabaseSummary,
    status: Option<&DatabaseStatus>,
    diagnostics: Option<&DatabaseDiagnostics>,
) -> String {
    let mut rows = vec![
        ("name", summary.name.to_string()),
        ("id", summary.id.to_string()),
        ("state", format_variant(&summary.state)),
        ("server", summary.server.to_string()),
        ("protected", summary.is_protected.to_string()),
        ("pinned", summary.is_pinned.to_string()),
        ("page size", summary.page_size.to_string()),
    ];
    let status = status.or(diagnostics.map(|diagnostics| &diagnostics.status));
    rows.extend(status.map(list_status).unwrap_or_default());
    rows.extend(diagnostics.map(list_diagnostics).unwrap_or_default());
    format_table(rows.into_iter().map(|(label, value)| [label.to_owned(), value]))
}

fn list_status(status: &DatabaseStatus) -> Vec<(&'static str, String)> {
    vec![
        ("page count", status.page_count.to_string()),
        ("retention", format_retention(status.retention_s)),
        ("generation", status.generation.to_string()),
        ("writer epoch", status.writer_epoch.to_string()),
        ("oldest LSN", status.oldest_lsn.to_string()),
        ("durable LSN", status.durable_lsn.to_string()),
    ]
}

fn list_diagnostics(diagnostics: &DatabaseDiagnostics) -> Vec<(&'static str, String)> {
    let gate_holders = diagnostics.gate_holders.iter();
    let gate_holders = gate_holders.map(|(holder, count)| format!("{holder} ({count})"));
    vec![
        ("attachment", explain_state(&diagnostics.state)),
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
