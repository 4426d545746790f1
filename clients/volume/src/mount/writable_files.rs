//! Selects the open files that a sync must write back, in a time that does not depend on the other ones.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::mapping_calls::MappedFiles;
use crate::file_system::format::InodeNumber;

/// The files that are open for reading and writing. The guard can learn of a mapping before or after its file.
#[derive(Default)]
pub struct WritableFiles {
    /// The handles of the files that can have a mapping.
    mapped_handles: FxHashSet<u64>,
    /// The inode and the handle of each other file.
    unmapped_files: BTreeSet<(InodeNumber, u64)>,
    /// None is removed, because the guard can learn of a release after a later open's mapping.
    mapped_inodes: FxHashSet<InodeNumber>,
    may_all_be_mapped: bool,
}

impl WritableFiles {
    /// `is_traced` is whether the guard sees the system calls of the opener.
    pub fn add_file(&mut self, handle: u64, number: InodeNumber, is_traced: bool) {
        if !is_traced || self.may_all_be_mapped || self.mapped_inodes.contains(&number) {
            self.mapped_handles.insert(handle);
        } else {
            self.unmapped_files.insert((number, handle));
        }
    }

    pub fn remove_file(&mut self, handle: u64, number: InodeNumber) {
        self.mapped_handles.remove(&handle);
        self.unmapped_files.remove(&(number, handle));
    }

    pub fn add_mapped_files(&mut self, files: MappedFiles) {
        let (first_number, last_number) = match files {
            MappedFiles::None => return,
            MappedFiles::One(number) => {
                self.mapped_inodes.insert(number);
                (number, number)
            }
            MappedFiles::All => {
                self.may_all_be_mapped = true;
                (0, InodeNumber::MAX)
            }
        };
        let range = (first_number, 0)..=(last_number, u64::MAX);
        self.mapped_handles.extend(self.unmapped_files.extract_if(range, |_| true).map(|it| it.1));
    }

    pub fn list_mapped_handles(&self) -> Vec<u64> {
        self.mapped_handles.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn random_events_select_exactly_the_files_that_can_be_mapped() {
        for seed in 0..200 {
            let (mut random, mut files) = (StdRng::seed_from_u64(seed), WritableFiles::default());
            let (mut open_files, mut mappings) = (BTreeMap::new(), Vec::new());
            for handle in 0..100 {
                let number = random.random_range(1..40);
                match random.random_range(0..200) {
                    0..100 => {
                        let is_traced = random.random_bool(0.9);
                        files.add_file(handle, number, is_traced);
                        open_files.insert(handle, (number, is_traced));
                    }
                    100..170 => {
                        let handle = random.random_range(0..=handle);
                        open_files.remove(&handle).inspect(|it| files.remove_file(handle, it.0));
                    }
                    kind => {
                        mappings.push(if kind == 199 {
                            MappedFiles::All
                        } else {
                            MappedFiles::One(number)
                        });
                        files.add_mapped_files(mappings[mappings.len() - 1]);
                    }
                }
                let mut expected_files = open_files.clone();
                expected_files.retain(|_, &mut (number, is_traced)| {
                    !is_traced
                        || mappings.contains(&MappedFiles::All)
                        || mappings.contains(&MappedFiles::One(number))
                });
                let handles = BTreeSet::from_iter(files.list_mapped_handles());
                assert!(handles.iter().eq(expected_files.keys()), "seed {seed}");
            }
        }
    }
}
