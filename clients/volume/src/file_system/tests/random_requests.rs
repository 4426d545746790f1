//! Compares random requests, and the version at every LSN, with the reference model.
//!
//! `VOLUME_SEED_COUNT` selects more seeds.

use std::collections::BTreeSet;

use nix::errno::Errno;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::{
    consistency::check_consistency,
    harness::{DIRECTORY, REGULAR_FILE, TestVolume},
    model::{Location, Model, ModelFile},
};
use crate::file_system::{
    FileSystem,
    format::{EXTENT_SIZE, InodeNumber, MAX_FILE_SIZE, SLOTS_PER_EXTENT},
};

const REQUEST_COUNT: usize = 400;
const CACHE_PAGE_COUNT: usize = 192;
const MAX_WRITE_SIZE: u64 = 150_000;

struct Run {
    random: StdRng,
    volume: TestVolume,
    model: Model,
    open_files: BTreeSet<InodeNumber>,
    size_limit: Option<u64>,
}

impl Run {
    fn choose_location(&mut self) -> Location {
        let parent = *self.model.directories.keys().choose(&mut self.random).unwrap();
        (parent, "n".repeat(1 + 63 * self.random.random_range(0..5)))
    }

    /// Prefers the offsets at which the extent map gets another level or another index extent.
    fn choose_offset(&mut self) -> u64 {
        let base = match self.random.random_range(0..20) {
            0 => MAX_FILE_SIZE - 4 * MAX_WRITE_SIZE,
            1 => 16 * SLOTS_PER_EXTENT * EXTENT_SIZE - MAX_WRITE_SIZE,
            2 => SLOTS_PER_EXTENT * EXTENT_SIZE - MAX_WRITE_SIZE,
            3..7 => 16 * EXTENT_SIZE - MAX_WRITE_SIZE,
            _ => 0,
        };
        let alignment = [1, 8192, EXTENT_SIZE][self.random.random_range(0..3)];
        (base + self.random.random_range(0..2 * MAX_WRITE_SIZE)) / alignment * alignment
    }

    fn generate_data(&mut self) -> Vec<u8> {
        let max_size = [20, 20_000, MAX_WRITE_SIZE as usize][self.random.random_range(0..3)];
        let mut data = vec![0; self.random.random_range(1..max_size)];
        let random_size = self.random.random_range(0..2 * data.len()).min(data.len());
        self.random.fill(&mut data[..random_size]);
        data
    }

    /// Applies a request to both file systems, and returns the actual and the expected result.
    fn execute_request(&mut self) -> (Result<(), Errno>, Result<(), Errno>) {
        let (location, destination) = (self.choose_location(), self.choose_location());
        let (parent, name) = (location.0, location.1.as_bytes());
        let (offset, data) = (self.choose_offset(), self.generate_data());
        let is_directory = self.random.random_ratio(1, 5);
        let Self { random, volume, model, .. } = self;
        match (random.random_range(0..16), model.files.keys().copied().choose(random)) {
            (0..5, Some(number)) => {
                model.files.get_mut(&number).unwrap().write_data(offset, &data);
                (volume.execute(|it| it.write_file(number, offset, &data)), Ok(()))
            }
            (5..7, Some(number)) => {
                model.files.get_mut(&number).unwrap().set_size(offset);
                (volume.execute(|it| it.resize_file(number, offset)), Ok(()))
            }
            (7, Some(number)) => {
                let (file, end) =
                    (model.files.get_mut(&number).unwrap(), offset + data.len() as u64);
                file.size = file.size.max(end);
                (volume.execute(|it| it.allocate_range(number, offset..end)), Ok(()))
            }
            (8, Some(number)) => (
                volume.execute(|it| it.link_file(parent, name, number)),
                match model.has_link(number) {
                    true => model.insert_entry(&location, number),
                    false => Err(Errno::ENOENT),
                },
            ),
            (9..12, _) => (
                volume.execute(|it| it.remove_file(parent, name, is_directory)),
                model.remove_file(&location, is_directory),
            ),
            (12..14, _) => {
                let (target, may_replace) =
                    ((destination.0, destination.1.as_bytes()), random.random());
                (
                    volume.execute(|it| it.rename_file((parent, name), target, may_replace)),
                    model.rename_file(&location, &destination, may_replace),
                )
            }
            _ => {
                let file = if is_directory { DIRECTORY } else { REGULAR_FILE };
                let result = volume.execute(|it| it.create_file(parent, name, file));
                if let Ok(number) = result {
                    assert!(!model.files.contains_key(&number), "inode {number} is in use");
                    assert!(!model.directories.contains_key(&number), "inode {number} is in use");
                    match is_directory {
                        true => _ = model.directories.insert(number, Default::default()),
                        false => _ = model.files.insert(number, ModelFile::default()),
                    }
                }
                (result.map(drop), model.insert_entry(&location, result.unwrap_or(0)))
            }
        }
    }

    /// Performs one of the events that change nothing that a request can observe.
    fn run_background_event(&mut self) {
        let number = self.model.files.keys().copied().choose(&mut self.random);
        match (self.random.random_range(0..10), number) {
            (0..3, _) => _ = self.volume.advance_commit(),
            (3, _) => _ = self.volume.complete_step(FileSystem::reclaim_space).unwrap(),
            (4..6, Some(number)) if self.open_files.insert(number) => {
                self.volume.execute(|it| it.reference_inode(number)).unwrap();
            }
            (4..6, Some(number)) => {
                self.model.files[&number].assert_equal(&mut self.volume, number);
                self.open_files.remove(&number);
                self.volume.file_system.release_inode(number, 1);
            }
            _ => {}
        }
    }

    fn remove_unreachable_files(&mut self) {
        let mut files = std::mem::take(&mut self.model.files);
        files.retain(|number, _| self.open_files.contains(number) || self.model.has_link(*number));
        self.model.files = files;
    }

    /// Runs requests, checks every LSN, and crashes. Returns the number of `ENOSPC` results.
    fn run_until_crash(&mut self) -> usize {
        self.volume.file_system.set_size_limit(self.size_limit);
        self.volume.history = Some(vec![(self.volume.version.clone(), 0)]);
        let (mut models, mut refusal_count) = (vec![self.model.clone()], 0);
        for request_index in 0..REQUEST_COUNT {
            match self.execute_request() {
                (Err(Errno::ENOSPC), _) => {
                    // The largest request needs three levels of index extents, twice.
                    assert!(self.volume.file_system.get_space_usage().free_extent_count < 10);
                    (self.model, refusal_count) =
                        (models[request_index].clone(), refusal_count + 1);
                }
                (actual, expected) => assert_eq!(actual, expected, "request {request_index}"),
            }
            self.remove_unreachable_files();
            self.volume.request_count += 1;
            self.run_background_event();
            self.remove_unreachable_files();
            models.push(self.model.clone());
            if self.random.random_ratio(1, 100) {
                self.volume.sync_changes();
                self.model.assert_equal(&mut self.volume.reopen());
            }
        }
        self.model.assert_equal(&mut self.volume);

        for (version, request_count) in self.volume.history.take().unwrap() {
            assert!(version.page_count * 8192 <= self.size_limit.unwrap_or(u64::MAX));
            check_consistency(&version);
            self.volume = TestVolume::open(version, CACHE_PAGE_COUNT);
            self.model = models[request_count].clone();
            self.model.assert_equal(&mut self.volume);
        }
        self.open_files.clear();
        self.remove_unreachable_files();
        refusal_count
    }
}

#[test]
fn every_lsn_of_a_volume_is_a_prefix_of_its_requests() {
    let seed_count = std::env::var("VOLUME_SEED_COUNT").map_or(6, |text| text.parse().unwrap());
    let mut refusal_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut run = Run {
            random: StdRng::seed_from_u64(seed),
            volume: TestVolume::create(CACHE_PAGE_COUNT),
            model: Model::new(),
            open_files: BTreeSet::new(),
            size_limit: (seed % 2 == 1).then_some(3 << 20),
        };
        refusal_count += run.run_until_crash() + run.run_until_crash();
    }
    assert!(refusal_count > 0);
}
