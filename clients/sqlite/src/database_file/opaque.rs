//! Files without a readable header, such as those of SQLCipher. See `journal/sqlite-encrypted-files.md`.

use pagestore_session::Snapshot;
use pagestore_transfer::opaque_file::{self, TRAILER_BYTES, decode_padding_bytes, encode_trailer};

use super::DatabaseFile;
use crate::{
    error::{Error, Result},
    header::{self, DEFAULT_PAGE_SIZE, HEADER_BYTES},
    interface::Connection,
    virtual_file::VirtualFile,
};

/// Returns whether the schema cookie must stay as it is. SQLite3 Multiple Ciphers authenticates a readable header.
pub(super) fn has_opaque_schema(connection: Connection, header: &[u8]) -> bool {
    opaque_file::is_opaque(header)
        || (opaque_file::has_cipher_space(header) && connection.has_vfs_shim())
}

impl DatabaseFile {
    /// Returns the size of the padding in the last of `page_count` pages, which is 0 without a trailer.
    pub(super) fn read_padding_bytes(&mut self, page_count: u64) -> Result<u64> {
        let page_size = self.get_reader()?.database.get_page_size();
        let mut trailer = [0; TRAILER_BYTES];
        self.read_page(page_count - 1, page_size - TRAILER_BYTES, &mut trailer)?;
        let stored_size = page_count.saturating_mul(page_size as u64);
        Ok(decode_padding_bytes(&trailer, stored_size, page_size as u64).unwrap_or(0))
    }

    /// Like [`Self::read_padding_bytes`], for a file whose `first_page` has a readable header.
    pub(super) fn derive_padding_bytes(first_page: &[u8], snapshot: Snapshot) -> u64 {
        let page_size = first_page.len() as u64;
        let stored_size = snapshot.page_count.saturating_mul(page_size);
        opaque_file::derive_padding_bytes(first_page, stored_size, page_size).unwrap_or(0)
    }

    /// SQLite3 Multiple Ciphers follows the read of the change counter with one of the whole page, and
    /// ignores the error of that. This reads the page while an error still counts.
    pub(super) fn copy_first_page_for_shim(&mut self) -> Result<()> {
        if self.connection.has_vfs_shim() {
            let mut copy = vec![0; HEADER_BYTES];
            self.read_bytes(&mut copy, 0)?;
            let page_size = header::find_plaintext_page_size(&copy).unwrap_or(DEFAULT_PAGE_SIZE);
            copy.resize(page_size.min(self.get_size()) as usize, 0);
            self.read_bytes(&mut copy, 0)?;
            self.first_page_copy = Some(copy);
        }
        Ok(())
    }

    /// Makes the last page of the transaction state the size of the file. Returns the size of the padding.
    pub(super) fn write_trailer(&mut self) -> Result<u64> {
        let (size, page_size) =
            (self.get_size(), self.get_reader()?.database.get_page_size() as u64);
        let stored_size = size.next_multiple_of(page_size);
        let padding_bytes = stored_size - size;
        if self.read_padding_bytes(stored_size / page_size)? != padding_bytes {
            // Without padding, this replaces an earlier trailer in a free page that SQLite has not written.
            self.write_at(&encode_trailer(size), stored_size - TRAILER_BYTES as u64)?;
        }
        Ok(padding_bytes)
    }

    /// A backup copies the WAL flag of its source, with which SQLite would not open the file again.
    pub(super) fn refuse_opaque_backup(&self) -> Result<()> {
        if self.is_backup_destination() { Err(Error::OpaqueBackup) } else { Ok(()) }
    }
}
