//! The `pagestore` executable: the three node types, a local cluster, the benchmark and the
//! administration commands.

mod commands;
mod connection;
mod logging;
mod options;
mod output;
#[cfg(test)]
mod reference;
mod values;

use std::{io, process::ExitCode};

use clap::FromArgMatches;
use pagestore_http_api::HttpError;
use pagestore_node::LogQueue;
use pagestore_types::ApiError;

use crate::commands::Cli;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

// SAFETY: jemalloc declares this symbol weakly, as a pointer to a NUL-terminated string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &u8 = &pagestore_server::ALLOCATOR_OPTIONS.to_bytes_with_nul()[0];

fn main() -> ExitCode {
    let definition = Cli::build_definition();
    let parse_result = options::parse_arguments(&definition, std::env::args_os().collect())
        .and_then(|matches| Ok(Cli::from_arg_matches(&matches)?));
    let is_json = parse_result.as_ref().is_ok_and(Cli::is_json_requested);
    let result = parse_result.and_then(Cli::run_command);
    let exit_code = result.unwrap_or_else(|error| report_error(&error, is_json));
    LogQueue::flush_before_exit();
    exit_code
}

fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    if let Some(usage_error) = error.downcast_ref::<clap::Error>() {
        usage_error.exit();
    }
    // The reader of standard output has what it needs, as in `pagestore db list | head`.
    if error
        .downcast_ref()
        .is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe)
    {
        return ExitCode::FAILURE;
    }
    if is_json {
        let api_error = error.downcast_ref::<ApiError>().cloned();
        let api_error =
            api_error.unwrap_or_else(|| ApiError::invalid_argument(format!("{error:#}")));
        LogQueue::write_line(&serde_json::json!(HttpError::from(api_error)).to_string());
    } else {
        LogQueue::write_line(&format!("error: {}", format_error_chain(error)));
    }
    ExitCode::FAILURE
}

/// Joins the causes of `error`, except those that an outer message already includes.
fn format_error_chain(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}
