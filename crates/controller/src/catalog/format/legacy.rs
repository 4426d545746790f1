//! The positional versions of the catalog's objects: a decoder for each.
//!
//! Postcard stores neither the names of fields nor those of variants. Before a type that is shared with
//! [`Change`] gains a field, give it a definition here, like [`DatabaseV1`]. The fixtures detect an omission.

use std::sync::Arc;

use pagestore_protocol::control::RestoredSettings;
use pagestore_types::{
    DatabaseDefaults, DatabaseId, DatabaseLimits, DatabaseName, ErrorCode, LogId, PageSize,
    ServerId, Timestamp, Zone,
    envelope::{FormatError, FormatLevel, LegacyFormat, decode_body},
};
use serde::{Deserialize, Serialize};

use super::{
    Change, Chunk, ChunkName, ChunkReference, DatabaseCounters, DatabaseRecord, DeletedRecord,
    EndedLogState, Head, NamingRequest, Operation, ServerRecord,
};

/// At level 2, an `AbandonCreation` of this id is a `SetReservedName` whose message is `<id> <name>`.
const RESERVATION_ID: DatabaseId = DatabaseId(0);

impl LegacyFormat for Head {
    fn decode_legacy_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        let omit_checksums = |names: Vec<ChunkName>| {
            Vec::from_iter(names.into_iter().map(|name| ChunkReference { name, checksum: None }))
        };
        let fields = match version {
            1 => decode_body(body).map(|(version, term, leader, names, tail)| {
                ((None, version, term, leader, omit_checksums(names), tail), FormatLevel::V1)
            }),
            2 => decode_body(body).map(|fields| (fields, FormatLevel::V2)),
            3 => decode_body(body),
            _ => return None,
        };
        Some(fields.map(|((cluster_id, version, term, leader, chunks, tail), required_level)| {
            let tail = convert_changes(tail);
            Self { cluster_id, version, term, leader, chunks, tail, required_level }
        }))
    }
}

impl LegacyFormat for Chunk {
    fn decode_legacy_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        let fields = match version {
            1 => decode_body(body).map(|changes| (None, changes)),
            2 => decode_body(body),
            _ => return None,
        };
        Some(fields.map(|(identity, changes)| {
            let changes = convert_changes(changes);
            Self { format_level: FormatLevel::V3, identity, changes }
        }))
    }
}

fn convert_changes(changes: Vec<LegacyChange>) -> Vec<Change> {
    changes.into_iter().map(Change::from).collect()
}

#[derive(Serialize, Deserialize)]
enum LegacyChange {
    PutDatabase(#[serde(with = "DatabaseV1")] DatabaseRecord),
    RemoveDatabase(DatabaseId),
    FinishPurge(DatabaseId),
    PutServer(ServerRecord),
    RemoveServer(ServerId),
    PutEndedLog(LogId, EndedLogState),
    SetRebalancePaused(bool),
    // Level 2 adds:
    RequireFormatLevel(FormatLevel),
    SetServerFilling(ServerId, bool),
    PutDatabaseWithCounters(#[serde(with = "DatabaseV1")] DatabaseRecord, DatabaseCounters),
    PutDeletedDatabase(Arc<DeletedRecord>),
    AbandonCreation(DatabaseId, ErrorCode, String),
    SetDefaults(#[serde(with = "DefaultsV2")] DatabaseDefaults),
    // Level 3 adds:
    PutNamingRequest(NamingRequest, DatabaseId),
    PutUndeletedId(DatabaseId, DatabaseId),
    SetServerZone(ServerId, Option<Zone>),
    SetRebalanceTime(DatabaseId, Option<Timestamp>),
    SetReservedName(DatabaseId, Option<DatabaseName>),
    SetDefaultRetentionVersion(u64),
    PutCompletedCall(u128, Option<DatabaseId>),
    PutRefusedCall(u128, ErrorCode, String),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DatabaseRecord")]
struct DatabaseV1 {
    id: DatabaseId,
    name: DatabaseName,
    page_size: PageSize,
    server: ServerId,
    home_server: Option<ServerId>,
    operation: Option<Operation>,
    is_protected: bool,
    is_pinned: bool,
    is_importing: bool,
    import_key: Option<String>,
    #[serde(skip)]
    counters: DatabaseCounters,
    #[serde(skip)]
    restored_settings: Option<Box<RestoredSettings>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DatabaseDefaults")]
struct DefaultsV2 {
    retention_s: Option<u64>,
    #[serde(with = "pagestore_types::LegacyLimits")]
    limits: DatabaseLimits,
}

/// Implements the conversion. The listed variants have the same fields in both types.
macro_rules! implement_conversion {
    ($($variant:ident($($field:ident),*),)*) => {
        impl From<LegacyChange> for Change {
            fn from(change: LegacyChange) -> Self {
                if let LegacyChange::AbandonCreation(RESERVATION_ID, _, message) = &change
                    && let Some((id, name)) = message.split_once(' ')
                    && let Ok(id) = id.parse()
                {
                    return Self::SetReservedName(id, name.parse().ok());
                }
                match change {
                    LegacyChange::PutDatabase(record) => Self::PutDatabase(Arc::new(record)),
                    LegacyChange::PutDatabaseWithCounters(record, counters) => {
                        Self::PutDatabase(Arc::new(DatabaseRecord { counters, ..record }))
                    }
                    $(LegacyChange::$variant($($field),*) => Self::$variant($($field),*),)*
                }
            }
        }
    };
}

implement_conversion! {
    RemoveDatabase(id),
    FinishPurge(id),
    PutServer(record),
    RemoveServer(id),
    PutEndedLog(id, state),
    SetRebalancePaused(is_paused),
    RequireFormatLevel(level),
    SetServerFilling(id, is_filling),
    PutDeletedDatabase(record),
    AbandonCreation(id, code, message),
    SetDefaults(defaults),
    PutNamingRequest(request, id),
    PutUndeletedId(id, new_id),
    SetServerZone(id, zone),
    SetRebalanceTime(id, time),
    SetReservedName(id, name),
    SetDefaultRetentionVersion(version),
    PutCompletedCall(digest, id),
    PutRefusedCall(digest, code, message),
}

/// Returns a head or a chunk as release 0.1.0 would have written it.
#[cfg(test)]
pub(crate) fn convert_to_version_1(content: &[u8]) -> bytes::Bytes {
    use pagestore_types::envelope::{StoredFormat, encode_envelope};

    let select_changes = |changes: Vec<Change>| {
        Vec::from_iter(changes.into_iter().filter_map(|change| match change {
            Change::PutDatabase(record) => {
                Some(LegacyChange::PutDatabase(Arc::unwrap_or_clone(record)))
            }
            _ => None,
        }))
    };
    match Head::decode(content) {
        Ok(Head { version, term, leader, chunks, tail, .. }) => {
            let names = Vec::from_iter(chunks.iter().map(|reference| reference.name));
            encode_envelope(Head::MAGIC, 1, &(version, term, leader, names, select_changes(tail)))
        }
        Err(_) => encode_envelope(
            Chunk::MAGIC,
            1,
            &select_changes(Chunk::decode(content).unwrap().changes),
        ),
    }
}
