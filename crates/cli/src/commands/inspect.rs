//! `pagestore inspect`: prints a stored object without a running cluster.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use pagestore_manifest::{LayerList, Manifest};
use pagestore_types::envelope::{FormatError, StoredFormat};
use serde::Serialize;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct InspectOptions {
    /// A file; or with --object-dir a key, or a prefix of the keys to list
    #[arg(value_name = "FILE|KEY", required_unless_present = "object_dir")]
    name: Option<String>,
    /// The data directory of an object server, which may be running or not
    #[arg(long, value_name = "DIR")]
    object_dir: Option<PathBuf>,
}

pub fn inspect_object(options: InspectOptions) -> Result<()> {
    let name = options.name.unwrap_or_default();
    let content = fs::read(&name).with_context(|| format!("cannot read {name}"))?;
    let description =
        describe_object(&content.into()).with_context(|| format!("cannot decode {name}"))?;
    print_line(description)
}

fn describe_object(content: &Bytes) -> Result<String> {
    if pagestore_commit_log::is_log_object(content) {
        return convert_to_json(pagestore_commit_log::describe_object(content));
    }
    if let Some(description) = pagestore_controller::describe_catalog_object(content) {
        return convert_to_json(description);
    }
    match content.first_chunk() {
        Some(&Manifest::MAGIC) => convert_to_json(Manifest::decode(content)),
        Some(&LayerList::MAGIC) => convert_to_json(LayerList::decode(content)),
        // A layer has its magic at the end.
        _ => convert_to_json(pagestore_layers::describe_layer_file(content))
            .context("it has the magic of no other format, and is not a valid layer"),
    }
}

fn convert_to_json(description: Result<impl Serialize, FormatError>) -> Result<String> {
    Ok(serde_json::to_string_pretty(&description?)?)
}
