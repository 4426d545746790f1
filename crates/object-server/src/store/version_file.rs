//! The file that keeps earlier releases from opening the directory of a finalized cluster.
//!
//! Those releases read the header of every numbered file, and exit if it has a later version. Release 0.4.0
//! must not serve such a directory, because it cannot tell it from an older copy once the write sequence
//! has passed the clock.

use std::{io, path::Path};

use super::{
    directory::{FileId, OBJECTS_DIRECTORY, replace_file},
    header::{HEADER_SIZE, MAGIC},
};

/// No object gets this number.
pub(super) const VERSION_FILE_ID: FileId = FileId(u64::MAX);
const DIRECTORY_VERSION: u16 = 2;

fn encode_content() -> Vec<u8> {
    let mut content = [&MAGIC[..], &DIRECTORY_VERSION.to_le_bytes()].concat();
    content.resize(HEADER_SIZE, 0);
    content
}

/// Returns whether `root` has the file. Fails if a later release has written it.
pub(super) fn check_version_file(root: &Path) -> io::Result<bool> {
    let content =
        match std::fs::read(root.join(OBJECTS_DIRECTORY).join(VERSION_FILE_ID.format_name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            content => content?,
        };
    let version = content.strip_prefix(&MAGIC).and_then(|rest| rest.first_chunk().copied());
    match version.map(u16::from_le_bytes) {
        Some(version) if version > DIRECTORY_VERSION => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "format version {version} is not supported; this release reads version {DIRECTORY_VERSION}"
            ),
        )),
        // A damaged file is written again.
        version => Ok(version == Some(DIRECTORY_VERSION)),
    }
}

pub(super) fn create_version_file(root: &Path) -> io::Result<()> {
    replace_file(&root.join(OBJECTS_DIRECTORY), &VERSION_FILE_ID.format_name(), &encode_content())
}
