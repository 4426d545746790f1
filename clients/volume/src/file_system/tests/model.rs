//! A reference file system that shares no logic with the real one.

use std::{collections::BTreeMap, rc::Rc};

use nix::errno::Errno;

use super::harness::TestVolume;
use crate::file_system::format::{InodeNumber, ROOT_INODE};

/// Differs from the page size on purpose.
const CHUNK_SIZE: u64 = 10_000;

pub type Location = (InodeNumber, String);

#[derive(Clone, Default)]
pub struct ModelFile {
    pub size: u64,
    /// A chunk stays after a truncation, so that the comparison finds content that has reappeared.
    chunks: BTreeMap<u64, Rc<Vec<u8>>>,
}

impl ModelFile {
    pub fn write_data(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let chunk = self.chunks.entry(offset / CHUNK_SIZE);
            let chunk = Rc::make_mut(chunk.or_insert_with(|| vec![0; CHUNK_SIZE as usize].into()));
            let destination = &mut chunk[(offset % CHUNK_SIZE) as usize..];
            let length = data.len().min(destination.len());
            destination[..length].copy_from_slice(&data[..length]);
            (offset, data) = (offset + length as u64, &data[length..]);
            self.size = self.size.max(offset);
        }
    }

    pub fn set_size(&mut self, size: u64) {
        self.size = size;
        for (index, chunk) in self.chunks.range_mut(size / CHUNK_SIZE..) {
            Rc::make_mut(chunk)[size.saturating_sub(index * CHUNK_SIZE) as usize..].fill(0);
        }
    }

    pub fn assert_equal(&self, volume: &mut TestVolume, number: InodeNumber) {
        assert_eq!(volume.execute(|it| it.read_inode(number)).unwrap().size, self.size);
        for (index, chunk) in &self.chunks {
            let offset = index * CHUNK_SIZE;
            let expected = &chunk[..self.size.saturating_sub(offset).min(CHUNK_SIZE) as usize];
            let actual = volume.read_file(number, offset, CHUNK_SIZE);
            assert!(actual == expected, "inode {number} differs after offset {offset}");
        }
    }
}

#[derive(Clone)]
pub struct Model {
    pub directories: BTreeMap<InodeNumber, BTreeMap<String, InodeNumber>>,
    /// It includes deleted files that are still open.
    pub files: BTreeMap<InodeNumber, ModelFile>,
}

impl Model {
    pub fn new() -> Self {
        Self { directories: [(ROOT_INODE, BTreeMap::new())].into(), files: BTreeMap::new() }
    }

    pub fn find_entry(&self, (parent, name): &Location) -> Option<InodeNumber> {
        self.directories[parent].get(name).copied()
    }

    pub fn has_link(&self, number: InodeNumber) -> bool {
        self.directories.values().flat_map(BTreeMap::values).any(|&entry| entry == number)
    }

    pub fn insert_entry(&mut self, location: &Location, number: InodeNumber) -> Result<(), Errno> {
        if self.find_entry(location).is_some() {
            return Err(Errno::EEXIST);
        }
        self.directories.get_mut(&location.0).unwrap().insert(location.1.clone(), number);
        Ok(())
    }

    pub fn remove_file(&mut self, location: &Location, is_directory: bool) -> Result<(), Errno> {
        let number = self.find_entry(location).ok_or(Errno::ENOENT)?;
        match self.directories.get(&number) {
            None if is_directory => return Err(Errno::ENOTDIR),
            Some(_) if !is_directory => return Err(Errno::EISDIR),
            Some(entries) if !entries.is_empty() => return Err(Errno::ENOTEMPTY),
            _ => self.directories.remove(&number),
        };
        self.directories.get_mut(&location.0).unwrap().remove(&location.1);
        Ok(())
    }

    pub fn rename_file(
        &mut self,
        source: &Location,
        destination: &Location,
        may_replace: bool,
    ) -> Result<(), Errno> {
        let number = self.find_entry(source).ok_or(Errno::ENOENT)?;
        match self.find_entry(destination) {
            _ if self.contains_inode(number, destination.0) => return Err(Errno::EINVAL),
            Some(_) if !may_replace => return Err(Errno::EEXIST),
            Some(other) if other == number => return Ok(()),
            Some(_) => self.remove_file(destination, self.directories.contains_key(&number))?,
            None => {}
        }
        self.directories.get_mut(&source.0).unwrap().remove(&source.1);
        self.insert_entry(destination, number)
    }

    /// Compares everything that has a name.
    pub fn assert_equal(&self, volume: &mut TestVolume) {
        for (&number, entries) in &self.directories {
            assert_eq!(volume.list_directory(number), *entries);
        }
        for (&number, file) in self.files.iter().filter(|(number, _)| self.has_link(**number)) {
            file.assert_equal(volume, number);
        }
    }

    fn contains_inode(&self, subtree: InodeNumber, number: InodeNumber) -> bool {
        let mut children = self.directories.get(&subtree).into_iter().flat_map(BTreeMap::values);
        subtree == number || children.any(|&child| self.contains_inode(child, number))
    }
}
