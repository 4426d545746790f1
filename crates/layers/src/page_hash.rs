//! The hash function for keys that contain a page number.
//!
//! Clients choose page numbers. With a function that they can compute, they could make all their pages
//! collide, and a table of them would take quadratic time on threads that other databases share.

use std::{collections::HashMap, hash::BuildHasher};

use ahash::{AHasher, RandomState};

pub type PageMap<V> = HashMap<u64, V, PageHashState>;

/// It has no default, so that each table gets a secret seed.
#[derive(Clone, Debug)]
pub struct PageHashState(RandomState);

impl PageHashState {
    pub fn new([first, second, third, fourth]: [u64; 4]) -> Self {
        Self(RandomState::with_seeds(first, second, third, fourth))
    }

    pub fn create_map<V>(&self) -> PageMap<V> {
        HashMap::with_hasher(self.clone())
    }
}

impl BuildHasher for PageHashState {
    type Hasher = AHasher;

    #[inline]
    fn build_hasher(&self) -> AHasher {
        self.0.build_hasher()
    }
}
