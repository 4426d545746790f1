//! The fields of PostgreSQL's `pg_control` that a timeline switch needs.

use crc_fast::crc32_iscsi;

use super::settings_file::{CLUSTER_DIRECTORY, read_file_prefix};
use crate::file_system::{
    Outcome, Transaction,
    format::{InodeNumber, decode_value},
};

const FILE_NAME: &[u8] = b"pg_control";
// These are offsets of u32 fields in `ControlFileData`.
const STATE_OFFSET: usize = 16;
const CHECKPOINT_TIMELINE_OFFSET: usize = 48;
const PREVIOUS_TIMELINE_OFFSET: usize = 52;
const MIN_RECOVERY_TIMELINE_OFFSET: usize = 144;
const WAL_LEVEL_OFFSET: usize = 172;
const FIELD_SIZE: usize = size_of::<u32>();

const SHUT_DOWN_STATE: u32 = 1;
const IN_PRODUCTION_STATE: u32 = 6;
const MINIMAL_WAL_LEVEL: u32 = 0;

pub struct ControlFile {
    number: InodeNumber,
    /// Without the checksum.
    content: Vec<u8>,
}

impl ControlFile {
    /// Returns `None` unless `data_directory` has a valid one.
    pub fn read(
        transaction: &mut Transaction<'_>,
        data_directory: InodeNumber,
    ) -> Outcome<Option<Self>> {
        let Some(directory) = transaction.find_entry(data_directory, CLUSTER_DIRECTORY)? else {
            return Ok(None);
        };
        let content = read_file_prefix(transaction, directory, FILE_NAME)?;
        // The offset of the checksum depends on the version of PostgreSQL.
        let mut offsets = (WAL_LEVEL_OFFSET + FIELD_SIZE..content.len()).step_by(FIELD_SIZE);
        let Some(size) = offsets
            .find(|&it| content[it..].starts_with(&crc32_iscsi(&content[..it]).to_le_bytes()))
        else {
            return Ok(None);
        };
        let number = transaction.find_entry(directory, FILE_NAME)?;
        Ok(number.map(|number| Self { number, content: content[..size].to_vec() }))
    }

    fn get_field(&self, offset: usize) -> u32 {
        decode_value(&self.content[offset..])
    }

    pub fn get_timeline(&self) -> u32 {
        // After a promotion, the first checkpoint of the new timeline can be missing.
        self.get_field(CHECKPOINT_TIMELINE_OFFSET).max(self.get_field(MIN_RECOVERY_TIMELINE_OFFSET))
    }

    pub fn has_minimal_wal_level(&self) -> bool {
        self.get_field(WAL_LEVEL_OFFSET) == MINIMAL_WAL_LEVEL
    }

    /// The checkpoint that starts a timeline leaves the state of a shutdown for a moment. An archive recovery from
    /// that state records a recovery point that PostgreSQL rejects after a crash. This makes the change with which
    /// PostgreSQL ends that moment.
    pub fn complete_earlier_switch(mut self, transaction: &mut Transaction<'_>) -> Outcome<()> {
        if self.get_field(STATE_OFFSET) != SHUT_DOWN_STATE
            || self.get_field(PREVIOUS_TIMELINE_OFFSET)
                == self.get_field(CHECKPOINT_TIMELINE_OFFSET)
        {
            return Ok(());
        }
        self.content[STATE_OFFSET..][..FIELD_SIZE]
            .copy_from_slice(&IN_PRODUCTION_STATE.to_le_bytes());
        self.content.extend(crc32_iscsi(&self.content).to_le_bytes());
        transaction.write_file(self.number, 0, &self.content)
    }
}
