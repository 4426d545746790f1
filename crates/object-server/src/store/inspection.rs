//! Maps keys to files for tools that read a data directory without an object server.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use super::{buffer::BLOCK_SIZE, directory::OBJECTS_DIRECTORY, header::Header};

/// The location of the content of one object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObjectFile {
    pub bucket: String,
    pub key: String,
    pub path: PathBuf,
    pub content_offset: u64,
    pub byte_count: u64,
}

/// Lists the objects in `data_directory`, sorted by bucket and key. It takes no lock and changes
/// nothing. Files without a valid header are skipped, and an interrupted write is listed.
pub fn list_stored_objects(data_directory: &Path) -> io::Result<Vec<StoredObjectFile>> {
    let mut headers = Vec::new();
    for entry in fs::read_dir(data_directory.join(OBJECTS_DIRECTORY))? {
        let path = entry?.path();
        let mut block = [0; BLOCK_SIZE];
        match File::open(&path).and_then(|mut file| file.read_exact(&mut block)) {
            Ok(()) => headers.extend(Header::decode(&block).ok().flatten().map(|it| (it, path))),
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {}
                _ => return Err(error),
            },
        }
    }
    headers.sort_by_key(|((_, header), _)| header.sequence);
    let mut objects = BTreeMap::new();
    for ((qualified_key, header), path) in headers {
        let (bucket, key) = qualified_key.split_once('/').unwrap_or(("", &qualified_key));
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        let (content_offset, byte_count) = (BLOCK_SIZE as u64, header.metadata.byte_count);
        objects.insert(
            qualified_key,
            StoredObjectFile { bucket, key, path, content_offset, byte_count },
        );
    }
    Ok(objects.into_values().collect())
}
