//! Reads a data directory at start-up. Corrupt or missing content never prevents the start, because
//! a sealer may need this log server's answer, even if that answer is that it has lost its data.

use std::io;

use pagestore_types::{
    ClusterId, DiskId, Incarnation, ServerId,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    JournalDisk, LogServerError,
    format::{
        DiskState, FileNumber, IncarnationRecord, JOURNAL_FILE_BYTES, STATE_FILE_NAMES,
        scan_journal_file,
    },
    replicas::Replicas,
    sectors::{BLANK_FILE, find_last_damage},
};

/// Keeps the usual state file within one block. A header that names an incarnation from further
/// back finds this disk reported as lost.
const MAX_INCARNATION_COUNT: usize = 256;

/// Returns the newest intact state. Without one, the directory gets `new_disk_id`.
pub(crate) async fn recover_state(
    disk: &dyn JournalDisk,
    cluster_id: ClusterId,
    server_id: &ServerId,
    new_disk_id: DiskId,
) -> Result<DiskState, LogServerError> {
    let state = read_newest_state(disk).await?.unwrap_or_else(|| DiskState {
        version: 0,
        cluster_id,
        server_id: server_id.clone(),
        disk_id: new_disk_id,
        is_draining: false,
        incarnations: Vec::new(),
        watermarks: Vec::new(),
        writable_files: Default::default(),
    });
    if state.cluster_id != cluster_id || state.server_id != *server_id {
        let DiskState { server_id: id, cluster_id, .. } = state;
        return Err(LogServerError::ForeignDirectory { id, cluster_id });
    }
    Ok(state)
}

/// Forgets all incarnations if `known_version`, which earlier processes have reported to other nodes,
/// shows that `state` is an old copy.
pub(crate) fn invalidate_old_copy(state: &mut DiskState, known_version: u64) {
    if known_version > state.version {
        tracing::warn!(state.version, expected = known_version, "data_dir is an old copy");
        state.incarnations.clear();
        // Versions must not repeat, and the parity still selects the older file.
        state.version += (known_version + 1 - state.version).next_multiple_of(2);
    }
}

async fn read_newest_state(disk: &dyn JournalDisk) -> Result<Option<DiskState>, LogServerError> {
    let mut states = Vec::new();
    for name in STATE_FILE_NAMES {
        let content = read_file_or_nothing(disk, name).await?;
        match DiskState::decode(DiskState::find_envelope(&content).unwrap_or_default()) {
            Ok(state) => states.push(state),
            Err(error @ FormatError::UnsupportedVersion { .. }) => {
                return Err(LogServerError::NewerFormat(error));
            }
            Err(_) if content.is_empty() => {}
            Err(error) => tracing::warn!(name, %error, "ignoring a torn or corrupt state file"),
        }
    }
    Ok(states.into_iter().max_by_key(|state| state.version))
}

/// Indexes every intact record, one file at a time. It records in `state` whether the last segments
/// of the previous process may be lost, and adds `incarnation`.
pub(crate) async fn recover_replicas(
    disk: &dyn JournalDisk,
    state: &mut DiskState,
    incarnation: Incarnation,
) -> Result<Replicas, LogServerError> {
    let mut replicas = Replicas::default();
    for &(log_id, end) in &state.watermarks {
        replicas.add_recovered_log(log_id, end);
    }
    let names = disk.list_files().await.map_err(LogServerError::wrap_system("list data_dir"))?;
    let mut damage = (state.writable_files.keys().map(|number| number.get_name()))
        .find(|name| !names.contains(name))
        .map(|name| format!("{name} is missing"));
    for number in names.iter().filter_map(|name| FileNumber::parse_name(name)) {
        let content = read_file_or_nothing(disk, &number.get_name()).await?;
        if content == *BLANK_FILE {
            replicas.files.add_spare_file(number, None);
            continue;
        }
        let damaged_offset = find_last_damage(number, &content);
        if let Some((offset, &start)) = damaged_offset.zip(state.writable_files.get(&number))
            && offset >= start
        {
            damage = Some(match offset < content.len() {
                true => format!("{} is corrupt at offset {offset}", number.get_name()),
                false => format!("{} is truncated to {} bytes", number.get_name(), content.len()),
            });
        }
        let records =
            scan_journal_file(&content[..content.len().min(JOURNAL_FILE_BYTES)], state.disk_id);
        for record in &records {
            replicas.add_recovered_log(record.log_id, record.position + 1);
        }
        let is_reusable = content.len() == JOURNAL_FILE_BYTES && damaged_offset.is_none();
        replicas.files.add_recovered_file(number, &records, is_reusable);
    }
    if let Some((previous, damage)) = state.incarnations.last_mut().zip(damage) {
        tracing::warn!(damage, "the last segments of the previous process may be lost");
        previous.damage = Some(damage);
    }
    state.incarnations.push(IncarnationRecord { incarnation, damage: None });
    state.incarnations.drain(..state.incarnations.len().saturating_sub(MAX_INCARNATION_COUNT));
    Ok(replicas)
}

/// Returns no bytes for a missing file. Any other error may be temporary, such as a wrong file
/// owner, so it stops the start before the file can be overwritten.
async fn read_file_or_nothing(
    disk: &dyn JournalDisk,
    name: &str,
) -> Result<bytes::Bytes, LogServerError> {
    match disk.read_file(name).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(bytes::Bytes::new()),
        result => result.map_err(LogServerError::wrap_system(format!("read {name} in data_dir"))),
    }
}
