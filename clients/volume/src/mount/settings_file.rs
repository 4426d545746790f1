//! Reads and writes the small files of a PostgreSQL data directory.

use nix::libc::{PATH_MAX, S_IFLNK, S_IFREG};

use crate::file_system::{NewFile, Outcome, Transaction, format::InodeNumber};

/// PostgreSQL reads it last, wherever its other configuration files are. The last value of a setting applies.
pub const SETTINGS_FILE: &str = "postgresql.auto.conf";
/// The directory of a single database has a `PG_VERSION` too, but not this one.
pub const CLUSTER_DIRECTORY: &[u8] = b"global";
pub const LOCK_FILE: &[u8] = b"postmaster.pid";

/// Returns the start of the regular file `name`, or no bytes if `directory` has none.
pub fn read_file_prefix(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
    name: &[u8],
) -> Outcome<Vec<u8>> {
    read_regular_file(transaction, directory, name, 512)
}

/// Returns up to `max_size` bytes of the regular file `name`, or none if `directory` has no such file.
pub fn read_regular_file(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
    name: &[u8],
    max_size: u64,
) -> Outcome<Vec<u8>> {
    if transaction.read_inode(directory)?.is_directory()
        && let Some(number) = transaction.find_entry(directory, name)?
        && transaction.read_inode(number)?.get_file_type() == S_IFREG
    {
        return Ok(transaction.read_file(number, 0..max_size)?.to_vec());
    }
    Ok(Vec::new())
}

/// Returns the content of [`SETTINGS_FILE`]. For a symbolic link, that is a line that includes its target.
pub fn read_settings(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Vec<u8>> {
    let Some(number) = transaction.find_entry(directory, SETTINGS_FILE.as_bytes())? else {
        return Ok(Vec::new());
    };
    let inode = transaction.read_inode(number)?;
    match inode.get_file_type() {
        S_IFREG => Ok(transaction.read_file(number, 0..inode.size)?.to_vec()),
        S_IFLNK => {
            let mut content = b"include_if_exists '".to_vec();
            for byte in transaction.read_file(number, 0..PATH_MAX as u64)?.to_vec() {
                content.extend(b"'\\".contains(&byte).then_some(byte));
                content.push(byte);
            }
            content.push(b'\'');
            Ok(content)
        }
        _ => Ok(Vec::new()),
    }
}

pub fn write_settings(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
    content: &[u8],
) -> Outcome<()> {
    write_data_file(transaction, directory, SETTINGS_FILE.as_bytes(), content)
}

/// Makes `name` a regular file with `content`. A new one belongs to the owner of `directory`. This replaces a
/// symbolic link, whose target can be a file of another instance.
pub fn write_data_file(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
    name: &[u8],
    content: &[u8],
) -> Outcome<()> {
    let number = match transaction.find_entry(directory, name)? {
        Some(number) if transaction.read_inode(number)?.get_file_type() == S_IFREG => number,
        other_entry => {
            if other_entry.is_some() {
                transaction.remove_file(directory, name, false)?;
            }
            let owner = transaction.read_inode(directory)?;
            let mode = S_IFREG as u16 | 0o600;
            let file = NewFile { mode, user_id: owner.user_id, group_id: owner.group_id };
            transaction.create_file(directory, name, file)?
        }
    };
    // The size of a transaction is limited, so only the part from the first difference on is written.
    let old_content = transaction.read_file(number, 0..content.len() as u64)?.to_vec();
    let offset = old_content.iter().zip(content).take_while(|(old, new)| old == new).count();
    transaction.write_file(number, offset as u64, &content[offset..])?;
    transaction.resize_file(number, content.len() as u64)
}
