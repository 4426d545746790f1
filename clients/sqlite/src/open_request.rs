//! Decides what a file name means, once its connection is known.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use pagestore_client::ErrorCode;

use crate::{
    connection_state::ConnectionState,
    database_file::DatabaseFile,
    error::{Error, Result},
    interface::Connection,
    options::OpenOptions,
    vacuum_output::{VacuumOutput, is_vacuum_attachment},
    virtual_file::VirtualFile,
};

/// The most pages that SQLite can count, at the smallest page size.
const UNKNOWN_FILE_SIZE: u64 = 512 * i32::MAX as u64;

/// Returns the full path name of a file. SQLite gives files with equal paths one cache if
/// `cache=shared` is set, whatever their other parameters and credentials, so no two are equal.
pub fn create_unique_path(name: &str) -> String {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);
    format!("{name}~{}", NEXT_NUMBER.fetch_add(1, Relaxed))
}

/// Returns whether a driver has passed a URI on as a file name. SQLAlchemy drops its parameters,
/// and makes the rest an absolute path.
pub fn is_unparsed_uri(path: &str) -> bool {
    let file_name = path.rsplit('/').next().unwrap_or(path);
    path.contains("vfs=pagestore") || (file_name.starts_with("file:") && !Path::new(path).exists())
}

/// The arguments of `xOpen` for a database. It reads as zeros.
pub struct OpenRequest {
    pub unique_path: String,
    pub parameters: Vec<(String, String)>,
    pub is_immutable: bool,
    pub is_read_only: bool,
    pub may_create: bool,
}

impl OpenRequest {
    pub fn open_file(&self, connection: Connection) -> Result<Box<dyn VirtualFile>> {
        let name = self.unique_path.rsplit_once('~').map_or(&*self.unique_path, |(name, _)| name);
        // `ATTACH` and `VACUUM INTO` use the connection's VFS even if they mean a local file.
        let is_ambiguous = !connection.is_main_database()
            && !self.parameters.iter().any(|(key, _)| OpenOptions::is_own_parameter(key));
        if is_unparsed_uri(name) {
            return Err(Error::UnparsedUri);
        }
        if is_ambiguous
            && connection.list_running_statements().any(|(sql, _)| is_vacuum_attachment(sql))
        {
            return Ok(Box::new(VacuumOutput::create(name)?));
        }
        if is_ambiguous && (name.contains('/') || Path::new(name).is_file()) {
            return Err(Error::AmbiguousName {
                name: name.to_owned(),
                cause: "names a local file",
            });
        }
        let options = OpenOptions {
            is_immutable: self.is_immutable,
            is_read_only: self.is_read_only,
            may_create: self.may_create && !is_ambiguous,
            ..OpenOptions::parse(name, &self.parameters)?
        };
        if !connection.is_main_database() {
            // Its credentials must be known before they can be inherited.
            connection.check_main_database()?;
            if !self.is_read_only && connection.ignores_keys() && connection.may_attach_with_key() {
                return Err(Error::IgnoredKey);
            }
        }
        let state = ConnectionState::get_or_create(connection, &self.unique_path);
        match DatabaseFile::open(options, &self.unique_path, connection, state) {
            Err(error) if is_ambiguous && error.has_code(ErrorCode::DatabaseNotFound) => {
                Err(Error::AmbiguousName { name: name.to_owned(), cause: "does not exist" })
            }
            result => Ok(Box::new(result?)),
        }
    }
}

impl VirtualFile for OpenRequest {
    /// SQLite asks for the size of an immutable file only at this stage. It later uses the page
    /// count in the header, provided that it is within that size.
    fn get_size(&self) -> u64 {
        if self.is_immutable { UNKNOWN_FILE_SIZE } else { 0 }
    }

    fn read_at(&mut self, buffer: &mut [u8], _offset: u64) -> Result<()> {
        buffer.fill(0);
        Ok(())
    }

    fn write_at(&mut self, _data: &[u8], _offset: u64) -> Result<()> {
        self.begin_read()
    }

    fn truncate(&mut self, _size: u64) -> Result<()> {
        self.begin_read()
    }

    fn begin_read(&mut self) -> Result<()> {
        Err(Error::create_internal("SQLite has not sent SQLITE_FCNTL_PDB"))
    }
}
