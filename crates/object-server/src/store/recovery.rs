//! Rebuilds the index from the headers of the files, and removes all files that hold no object.
//!
//! A file that may have been torn by a crash is verified, and removed if it fails. An acknowledged
//! object never disappears: whatever is left of it is served, so that the damage reaches the
//! checksums of the client.

use std::{collections::BTreeMap, fs, io, panic::resume_unwind, thread};

use crc_fast::{CrcAlgorithm, Digest};
use pagestore_types::compute_checksum;

use super::{
    Metadata,
    buffer::{BLOCK_SIZE, read_range},
    directory::{Directory, FileId},
    header::Header,
    inventory::Inventory,
    scheduler::MAX_SMALL_TRANSFER_SIZE,
    upload::compute_file_size,
};

const SCAN_THREAD_COUNT: usize = 16;

pub(super) struct ObjectFile {
    pub id: FileId,
    pub capacity: u64,
    pub header: Header,
}

/// The CRC-32C of every byte string that ends with its own CRC-32C, as stored metadata does.
const CRC_RESIDUE: u32 = 0x4867_4bc7;

pub(super) struct RecoveredObject {
    /// `byte_count` covers only the content that is left.
    pub metadata: Metadata,
    pub file: Option<ObjectFile>,
    pub is_damaged: bool,
}

pub(super) struct RecoveredState {
    pub objects: Vec<(String, RecoveredObject)>,
    pub inventory: Inventory,
    pub next_file_id: FileId,
}

pub(super) fn recover_directory(directory: &Directory) -> io::Result<RecoveredState> {
    let (inventory, mut entries) = Inventory::load(directory.open_inventory_file()?)?;
    let ids = directory.recover_file_ids()?;
    let files = remove_copies(directory, scan_files(directory, &ids)?)?;
    let mut files = select_current_files(directory, files, &mut entries)?;
    directory.sync_entries()?;

    for (key, file) in &files {
        if entries.get(key).is_none_or(|entry| entry.sequence < file.header.sequence) {
            inventory.record_entry(key, &file.header);
            entries.insert(key.clone(), file.header);
        }
    }
    inventory.sync_entries(entries.values().map(|entry| entry.sequence + 1).max().unwrap_or(0))?;
    let objects = entries.into_iter().map(|(key, entry)| {
        let object = recover_object(&key, entry.metadata, files.remove(&key));
        (key, object)
    });
    let next_file_id = ids.iter().max().map_or(FileId(0), |id| FileId(id.0 + 1));
    Ok(RecoveredState { objects: objects.collect(), inventory, next_file_id })
}

/// Keeps the most complete of the files that have the same header. The check of a file system gives
/// a copy of a block to each file that claims it.
fn remove_copies(
    directory: &Directory,
    files: Vec<(String, ObjectFile)>,
) -> io::Result<Vec<(String, ObjectFile)>> {
    let mut unique_files = BTreeMap::new();
    for (key, mut file) in files {
        let write = (key, file.header.metadata.version.0);
        if let Some(mut other) = unique_files.remove(&write) {
            let rank_file = |file| has_whole_content(directory, file).map(|it| (it, file.capacity));
            if rank_file(&other)? > rank_file(&file)? {
                std::mem::swap(&mut file, &mut other);
            }
            directory.remove_file(other.id)?;
        }
        unique_files.insert(write, file);
    }
    Ok(unique_files.into_iter().map(|((key, _), file)| (key, file)).collect())
}

/// Keeps the last complete file of each key, and removes the others.
fn select_current_files(
    directory: &Directory,
    mut files: Vec<(String, ObjectFile)>,
    entries: &mut BTreeMap<String, Header>,
) -> io::Result<BTreeMap<String, ObjectFile>> {
    files.sort_by_key(|(_, file)| file.header.sequence);
    let lowest_pending_sequence =
        files.iter().map(|(_, file)| file.header.lowest_pending_sequence).max().unwrap_or(0);
    let mut current_files = BTreeMap::new();
    for (key, file) in files {
        let Header { sequence, content_checksum, content_digest, .. } = file.header;
        // A replacement is acknowledged only after the previous header has been erased.
        let has_previous_version = current_files.contains_key(&key);
        let was_complete = sequence < lowest_pending_sequence
            || entries.get(&key).is_some_and(|entry| entry.sequence >= sequence);
        // Without a digest, such content cannot be told from the former content of a reused file.
        let is_unverifiable = content_digest.is_none() && content_checksum == CRC_RESIDUE;
        let is_usable = match has_previous_version {
            true => !is_unverifiable && verify_and_sync(directory, &file)?,
            false => was_complete || verify_and_sync(directory, &file)?,
        };
        if !is_usable {
            tracing::warn!(key, "removing a write that was interrupted before its acknowledgement");
            entries.remove(&key);
            directory.remove_file(file.id)?;
        } else if let Some(replaced) = current_files.insert(key, file) {
            directory.remove_file(replaced.id)?;
        }
    }
    Ok(current_files)
}

/// Returns what `file` still has of the acknowledged version `expected`.
fn recover_object(key: &str, expected: Metadata, file: Option<ObjectFile>) -> RecoveredObject {
    let block_count = (file.as_ref())
        .filter(|file| file.header.metadata.version == expected.version)
        .map_or(0, |file| file.capacity / BLOCK_SIZE as u64);
    let byte_count = expected.byte_count.min(block_count.saturating_sub(1) * BLOCK_SIZE as u64);
    let is_damaged = byte_count < expected.byte_count;
    if is_damaged {
        tracing::error!(
            key,
            stored_bytes = expected.byte_count,
            remaining_bytes = byte_count,
            "the file of an acknowledged object is truncated, missing or out of date"
        );
    }
    RecoveredObject { metadata: Metadata { byte_count, ..expected }, file, is_damaged }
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
    let mut capacity = file.metadata()?.len();
    let first_block = match capacity < BLOCK_SIZE as u64 {
        true => fs::read(directory.get_file_path(id))?.into(),
        false => read_range(&file, 0, BLOCK_SIZE)?,
    };
    if first_block.iter().any(|byte| *byte != 0)
        && let Some((key, header)) = Header::decode(&first_block)?
    {
        // Earlier releases left the rest of the file's previous object there. A full disk must still open.
        let file_size = compute_file_size(header.metadata.byte_count);
        if capacity > file_size && file.set_len(file_size).is_ok() {
            capacity = file_size;
        }
        return Ok(Some((key, ObjectFile { id, capacity, header })));
    }
    directory.remove_file(id).map(|()| None)
}

/// Returns whether the content is complete. If so, it is made durable, because a killed process
/// may have left it in a volatile cache.
fn verify_and_sync(directory: &Directory, object_file: &ObjectFile) -> io::Result<bool> {
    // The content of a large object is durable before its header is written.
    let is_large = object_file.header.metadata.byte_count > MAX_SMALL_TRANSFER_SIZE;
    if !is_large && !has_whole_content(directory, object_file)? {
        return Ok(false);
    }
    directory.open_file(object_file.id)?.sync_data().map(|()| true)
}

/// Compares the content with the length and the checksums that its header has.
fn has_whole_content(directory: &Directory, object_file: &ObjectFile) -> io::Result<bool> {
    let Header { metadata, content_checksum, content_digest, .. } = object_file.header;
    if object_file.capacity < compute_file_size(metadata.byte_count) {
        return Ok(false);
    }
    let file = directory.open_file(object_file.id)?;
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    for offset in (0..metadata.byte_count).step_by(MAX_SMALL_TRANSFER_SIZE as usize) {
        let length = MAX_SMALL_TRANSFER_SIZE.min(metadata.byte_count - offset);
        let piece = read_range(&file, BLOCK_SIZE as u64 + offset, length as usize)?;
        if length == metadata.byte_count && compute_checksum(&piece) != content_checksum {
            return Ok(false);
        }
        digest.update(&piece);
    }
    Ok(content_digest.is_none_or(|expected| expected == digest.finalize()))
}
