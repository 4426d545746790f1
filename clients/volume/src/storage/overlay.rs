//! The changes to a past version, in a sparse temporary file that ends with the process.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

use pagestore_session::Page;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::TemporaryDirectory;
use crate::file_system::{ZERO_PAGE, format::PAGE_SIZE};

#[derive(Clone, Copy)]
enum Location {
    Zeros,
    File,
}

pub struct Overlay {
    file: File,
    base_page_count: u64,
    locations: Mutex<FxHashMap<u64, Location>>,
}

impl Overlay {
    pub fn create(directory: &TemporaryDirectory, base_page_count: u64) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory.get_path()?)?;
        Ok(Self { file, base_page_count, locations: Mutex::default() })
    }

    /// Returns `None` if the past version has the page's content. A concurrent write can tear the
    /// result, but that write has also cancelled the fetch.
    pub fn read_page(&self, page: u64) -> io::Result<Option<Page>> {
        let location = self.locations.lock().get(&page).copied();
        let mut content = ZERO_PAGE.clone();
        match location {
            None if page < self.base_page_count => return Ok(None),
            None | Some(Location::Zeros) => {}
            Some(Location::File) => {
                self.file.read_exact_at(Arc::make_mut(&mut content), page * PAGE_SIZE as u64)?;
            }
        }
        Ok(Some(content))
    }

    pub fn write_page(&self, page: u64, content: &Page) -> io::Result<()> {
        let location = if *content == *ZERO_PAGE {
            Location::Zeros
        } else {
            self.file.write_all_at(content, page * PAGE_SIZE as u64)?;
            Location::File
        };
        self.locations.lock().insert(page, location);
        Ok(())
    }
}
