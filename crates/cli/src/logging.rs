//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use pagestore_node::LogQueue;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogOptions {
    /// The lowest level to log, optionally per module: `info,pagestore_storage=debug`
    #[arg(long, default_value = "info", value_name = "FILTER")]
    log_level: String,
    /// The format of log lines
    #[arg(long, value_enum, default_value_t = LogFormat::Text, value_name = "FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogOptions {
    /// Adds a filter directive that `--log-level` can override.
    pub fn add_default_directive(&mut self, directive: &str) {
        self.log_level = format!("{directive},{}", self.log_level);
    }

    pub fn install_subscriber(&self) -> Result<()> {
        let filter = parse_filter(&self.log_level)
            .with_context(|| format!("--log-level {:?}", self.log_level))?;
        let queue = pagestore_server::retry_during_restart(LogQueue::install);
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(queue.context("cannot start the log thread")?)
            // Internal errors would be written directly to standard error, which can block.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

fn parse_filter(text: &str) -> Result<EnvFilter> {
    // `EnvFilter` takes an unknown level, such as `warning`, for a module, and logs nothing else.
    for directive in text.split(',').filter(|directive| !directive.contains('=')) {
        directive.trim().parse::<LevelFilter>()?;
    }
    Ok(EnvFilter::try_new(text)?)
}
