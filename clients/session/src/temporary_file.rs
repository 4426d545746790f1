//! Scratch storage, for example for the pages that a transaction has written.

use std::{fs::File, os::unix::fs::FileExt, process};

use crate::error::{Error, Result};

const MAX_MEMORY_BYTES: u64 = 8 << 20;

/// Starts in memory, and moves to an unnamed file in `TMPDIR` when it outgrows
/// [`MAX_MEMORY_BYTES`]. It is never synced.
pub enum TemporaryFile {
    Memory(Vec<u8>),
    Disk { file: ProcessFile, size: u64 },
}

/// A file that only the process which has created it may use. A forked child shares the descriptor,
/// and rolls the transaction back when it closes the inherited connection.
pub struct ProcessFile {
    file: File,
    process_id: u32,
}

impl ProcessFile {
    fn get_file(&self) -> Result<&File> {
        (self.process_id == process::id()).then_some(&self.file).ok_or(Error::InheritedConnection)
    }
}

impl Default for TemporaryFile {
    fn default() -> Self {
        Self::Memory(Vec::new())
    }
}

impl TemporaryFile {
    pub fn get_size(&self) -> u64 {
        match self {
            Self::Memory(content) => content.len() as u64,
            Self::Disk { size, .. } => *size,
        }
    }

    /// Fills `buffer`, which must end within the file.
    pub fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()> {
        match self {
            Self::Memory(content) => {
                buffer.copy_from_slice(&content[offset as usize..][..buffer.len()]);
            }
            Self::Disk { file, .. } => file.get_file()?.read_exact_at(buffer, offset)?,
        }
        Ok(())
    }

    pub fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()> {
        let end = offset + data.len() as u64;
        match self {
            Self::Memory(content) if end <= MAX_MEMORY_BYTES => {
                content.resize(content.len().max(end as usize), 0);
                content[offset as usize..end as usize].copy_from_slice(data);
            }
            Self::Memory(content) => {
                let file = tempfile::tempfile()?;
                file.write_all_at(content, 0)?;
                let file = ProcessFile { file, process_id: process::id() };
                *self = Self::Disk { file, size: content.len() as u64 };
                self.write_at(data, offset)?;
            }
            Self::Disk { file, size } => {
                file.get_file()?.write_all_at(data, offset)?;
                *size = end.max(*size);
            }
        }
        Ok(())
    }

    pub fn truncate(&mut self, new_size: u64) -> Result<()> {
        match self {
            Self::Memory(content) => content.truncate(new_size as usize),
            Self::Disk { file, size } => {
                *size = new_size.min(*size);
                file.get_file()?.set_len(*size)?;
            }
        }
        Ok(())
    }
}
