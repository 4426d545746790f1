//! Rebuilds the index from the headers of the files, and removes all files that hold no object.
//!
//! Only a file whose sequence number may still have been pending can be torn by a crash. Its
//! content is verified. Other content is served as it is, so that damage reaches the checksums of
//! the client and an acknowledged object does not silently disappear.

use std::{collections::BTreeMap, io, panic::resume_unwind, thread};

use pagestore_types::compute_checksum;

use super::{
    buffer::{BLOCK_SIZE, read_range},
    directory::{Directory, FileId},
    header::Header,
    scheduler::MAX_SMALL_TRANSFER_SIZE,
    upload::compute_file_size,
};

const SCAN_THREAD_COUNT: usize = 16;

pub(super) struct ObjectFile {
    pub id: FileId,
    pub capacity: u64,
    pub header: Header,
}

pub(super) struct RecoveredState {
    pub objects: BTreeMap<String, ObjectFile>,
    pub next_file_id: FileId,
    pub next_sequence: u64,
}

pub(super) fn recover_directory(directory: &Directory) -> io::Result<RecoveredState> {
    let ids = directory.list_files()?;
    let mut files = scan_files(directory, &ids)?;
    files.sort_by_key(|(_, file)| file.header.sequence);
    let next_sequence = files.last().map_or(0, |(_, file)| file.header.sequence + 1);
    let lowest_pending_sequence =
        files.iter().map(|(_, file)| file.header.lowest_pending_sequence).max().unwrap_or(0);

    let mut objects = BTreeMap::new();
    for (key, file) in files {
        if file.header.sequence >= lowest_pending_sequence && !verify_and_sync(directory, &file)? {
            tracing::warn!(key, "removing an incomplete write");
            directory.remove_file(file.id)?;
        } else if let Some(replaced) = objects.insert(key, file) {
            directory.remove_file(replaced.id)?;
        }
    }
    directory.sync_entries()?;
    let next_file_id = ids.iter().max().map_or(FileId(0), |id| FileId(id.0 + 1));
    Ok(RecoveredState { objects, next_file_id, next_sequence })
}

fn scan_files(directory: &Directory, ids: &[FileId]) -> io::Result<Vec<(String, ObjectFile)>> {
    let scan_chunk = |ids: &[FileId]| -> io::Result<Vec<_>> {
        let scan_one = |&id| {
            scan_file(directory, id).map_err(|error| {
                let path = directory.get_file_path(id);
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            })
        };
        ids.iter().map(scan_one).filter_map(Result::transpose).collect()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (ids.chunks(ids.len().div_ceil(SCAN_THREAD_COUNT).max(1)))
            .map(|chunk| scope.spawn(move || scan_chunk(chunk)))
            .collect();
        let mut files = Vec::new();
        for thread in threads {
            files.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(files)
    })
}

/// Reads the header of a file, or removes the file if it has none.
fn scan_file(directory: &Directory, id: FileId) -> io::Result<Option<(String, ObjectFile)>> {
    let file = directory.open_file(id)?;
    let capacity = file.metadata()?.len();
    if capacity >= BLOCK_SIZE as u64
        && let Some((key, header)) = Header::decode(&read_range(&file, 0, BLOCK_SIZE)?)?
    {
        return Ok(Some((key, ObjectFile { id, capacity, header })));
    }
    directory.remove_file(id).map(|()| None)
}

/// Returns whether the content is complete. If so, it is made durable, because a killed process
/// may have left it in a volatile cache.
fn verify_and_sync(directory: &Directory, object_file: &ObjectFile) -> io::Result<bool> {
    let file = directory.open_file(object_file.id)?;
    let Header { metadata, content_checksum, .. } = object_file.header;
    if metadata.byte_count <= MAX_SMALL_TRANSFER_SIZE {
        if object_file.capacity < compute_file_size(metadata.byte_count) {
            return Ok(false);
        }
        let content = read_range(&file, BLOCK_SIZE as u64, metadata.byte_count as usize)?;
        if compute_checksum(&content) != content_checksum {
            return Ok(false);
        }
    }
    file.sync_data().map(|()| true)
}
