//! Reads a data directory at start-up. Corrupt or missing content never prevents the start, because
//! a sealer may need this log server's answer, even if that answer is that it has lost its data.

use std::io;

use pagestore_log_protocol::LogServerRecord;
use pagestore_types::{
    ClusterId, DiskId, Incarnation, ServerId,
    envelope::{FormatError, StoredFormat},
};

use crate::{
    JournalDisk, LogServerError,
    format::{DiskState, FileNumber, JOURNAL_FILE_BYTES, STATE_FILE_NAMES, scan_journal_file},
    replicas::Replicas,
};

/// Keeps the usual state file within one block. A header that names an incarnation from further
/// back finds this disk reported as lost.
const MAX_INCARNATION_COUNT: usize = 256;

/// Returns the newest intact state with `incarnation` added. Without one, the directory gets
/// `new_disk_id`.
pub(crate) async fn recover_state(
    disk: &dyn JournalDisk,
    record: Option<LogServerRecord>,
    cluster_id: ClusterId,
    server_id: &ServerId,
    new_disk_id: DiskId,
    incarnation: Incarnation,
) -> Result<DiskState, LogServerError> {
    let mut state = read_newest_state(disk).await?.unwrap_or_else(|| DiskState {
        version: 0,
        cluster_id,
        server_id: server_id.clone(),
        disk_id: new_disk_id,
        is_draining: false,
        incarnations: Vec::new(),
        watermarks: Vec::new(),
    });
    if state.cluster_id != cluster_id || state.server_id != *server_id {
        let DiskState { server_id: id, cluster_id, .. } = state;
        return Err(LogServerError::ForeignDirectory { id, cluster_id });
    }
    if let Some(LogServerRecord { member, state_version }) = record
        && member.disk_id == state.disk_id
        && state_version > state.version
    {
        tracing::warn!(state.version, expected = state_version, "data_dir is an old copy");
        state.incarnations.clear();
        // Versions must not repeat, and the parity still selects the older file.
        state.version += (state_version + 1 - state.version).next_multiple_of(2);
    }
    state.incarnations.push(incarnation);
    state.incarnations.drain(..state.incarnations.len().saturating_sub(MAX_INCARNATION_COUNT));
    Ok(state)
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

/// Indexes every intact record, one file at a time.
pub(crate) async fn recover_replicas(
    disk: &dyn JournalDisk,
    state: &DiskState,
) -> Result<Replicas, LogServerError> {
    let mut replicas = Replicas::default();
    for &(log_id, end) in &state.watermarks {
        replicas.add_recovered_log(log_id, end);
    }
    let names = disk.list_files().await.map_err(LogServerError::wrap_system("list data_dir"))?;
    for number in names.iter().filter_map(|name| FileNumber::parse_name(name)) {
        let content = read_file_or_nothing(disk, &number.get_name()).await?;
        let records = scan_journal_file(&content, state.disk_id);
        for record in &records {
            replicas.add_recovered_log(record.log_id, record.position + 1);
        }
        replicas.files.add_recovered_file(number, &records, content.len() == JOURNAL_FILE_BYTES);
    }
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
