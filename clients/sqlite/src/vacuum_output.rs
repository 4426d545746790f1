//! The local file that `VACUUM INTO 'path'` writes. SQLite opens it with the connection's VFS.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{self, Path, PathBuf},
};

use pagestore_transfer::find_pending_log;
use tempfile::NamedTempFile;

use crate::{
    error::{Error, Result},
    virtual_file::VirtualFile,
};

/// Returns whether `sql` is the statement with which `VACUUM` attaches its output.
pub fn is_vacuum_attachment(sql: &[u8]) -> bool {
    let suffix = str::from_utf8(sql).ok().and_then(|sql| sql.rsplit_once("' AS vacuum_"));
    sql.starts_with(b"ATTACH '")
        && suffix.is_some_and(|(_, suffix)| {
            suffix == "db" || (suffix.len() == 16 && u64::from_str_radix(suffix, 16).is_ok())
        })
}

enum OutputFile {
    /// It gets its name only when it is complete and synced.
    New(NamedTempFile),
    /// An empty file, which the application may have open. It is emptied again after a failure.
    Existing(File),
}

pub struct VacuumOutput {
    path: PathBuf,
    /// `None` after the commit.
    file: Option<OutputFile>,
    size: u64,
}

impl VacuumOutput {
    pub fn create(path: &str) -> Result<Self> {
        let path = path::absolute(path)?;
        // SQLite names the logs after the target of a symbolic link.
        let resolved_path = fs::canonicalize(&path).unwrap_or_else(|_| path.clone());
        if let Some(log_path) = find_pending_log(&resolved_path).map_err(io::Error::other)? {
            return Err(Error::InvalidOption(format!(
                "SQLite would apply {} to the output file; remove it or choose another path",
                log_path.display()
            )));
        }
        let file = match fs::metadata(&path) {
            Ok(entry) if entry.is_file() && entry.len() == 0 => {
                OutputFile::Existing(File::options().read(true).write(true).open(&path)?)
            }
            _ if fs::symlink_metadata(&path).is_ok() => {
                let message = format!("output file {} already exists", path.display());
                return Err(Error::InvalidOption(message));
            }
            _ => OutputFile::New(
                (tempfile::Builder::new().permissions(Permissions::from_mode(0o644)))
                    .tempfile_in(get_directory(&path))?,
            ),
        };
        Ok(Self { path, file: Some(file), size: 0 })
    }

    fn get_file(&self) -> Result<&File> {
        match &self.file {
            Some(OutputFile::New(file)) => Ok(file.as_file()),
            Some(OutputFile::Existing(file)) => Ok(file),
            None => Err(Error::create_internal("I/O after the end of VACUUM INTO")),
        }
    }
}

impl Drop for VacuumOutput {
    fn drop(&mut self) {
        if let Some(OutputFile::Existing(file)) = &self.file {
            // The statement has reported its failure.
            let _ = file.set_len(0);
        }
    }
}

fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

impl VirtualFile for VacuumOutput {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()> {
        Ok(self.get_file()?.read_exact_at(buffer, offset)?)
    }

    fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()> {
        self.get_file()?.write_all_at(data, offset)?;
        self.size = self.size.max(offset + data.len() as u64);
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        self.get_file()?.set_len(size)?;
        self.size = size;
        Ok(())
    }

    fn commit(&mut self) -> Result<()> {
        if let Ok(file) = self.get_file() {
            file.sync_all()?;
        }
        if let Some(OutputFile::New(file)) = self.file.take() {
            file.persist_noclobber(&self.path).map_err(|failure| failure.error)?;
            File::open(get_directory(&self.path))?.sync_all()?;
        }
        Ok(())
    }
}
