//! `pagestore inspect`: prints a stored object without a running cluster.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use pagestore_manifest::{LayerList, Manifest, ManifestCopy};
use pagestore_object_server::{StoredObjectFile, list_stored_objects};
use pagestore_store_identity::{ClusterMarker, WitnessRecord};
use pagestore_types::envelope::{FormatError, StoredFormat};
use serde::Serialize;

use crate::output::{format_bytes, format_table, print_line};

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
    let content = match &options.object_dir {
        None => fs::read(&name),
        Some(directory) => {
            let mut objects = list_stored_objects(directory)
                .with_context(|| format!("cannot read --object-dir {}", directory.display()))?;
            objects.retain(|object| object.key.starts_with(&name));
            ensure!(!objects.is_empty(), "no key in {} starts with {name:?}", directory.display());
            let Some(object) = objects.iter().find(|object| object.key == name) else {
                let rows =
                    objects.into_iter().map(|object| [object.key, format_bytes(object.byte_count)]);
                return print_line(format_table(rows));
            };
            read_object(object)
        }
    };
    let content = content.with_context(|| format!("cannot read {name}"))?.into();
    print_line(describe_object(&content).with_context(|| format!("cannot decode {name}"))?)
}

fn read_object(object: &StoredObjectFile) -> io::Result<Vec<u8>> {
    let mut file = File::open(&object.path)?;
    file.seek(SeekFrom::Start(object.content_offset))?;
    let mut content = Vec::new();
    file.take(object.byte_count).read_to_end(&mut content)?;
    Ok(content)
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
        Some(&ManifestCopy::MAGIC) => {
            convert_to_json(ManifestCopy::decode(content).map(|copy| copy.manifest))
        }
        Some(&LayerList::MAGIC) => convert_to_json(LayerList::decode(content)),
        Some(&ClusterMarker::MAGIC) => convert_to_json(ClusterMarker::decode(content)),
        Some(&WitnessRecord::MAGIC) => convert_to_json(WitnessRecord::decode(content)),
        // A layer has its magic at the end.
        _ => convert_to_json(pagestore_layers::describe_layer_file(content))
            .context("it has the magic of no other format, and is not a valid layer"),
    }
}

fn convert_to_json(description: Result<impl Serialize, FormatError>) -> Result<String> {
    Ok(serde_json::to_string_pretty(&description?)?)
}
