//! A Bloom filter of the pages in a layer file.
//!
//! Most deltas of a large database lack any given page. The filter says so with one memory access,
//! where the index takes a cache lookup and a search, and perhaps a disk read.

use serde::{Deserialize, Serialize};

/// At 16 bits per page, about one in 200 absent pages passes.
const PAGES_PER_WORD: usize = 4;
const MAX_PAGE_COUNT: usize = 1 << 16;

/// Each page sets four bits of one little-endian word. An empty filter passes every page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageFilter(Vec<[u8; 8]>);

impl PageFilter {
    /// Returns a filter of the sorted, distinct `pages`, unless they fill most of their range or
    /// are too many.
    pub(crate) fn new(pages: &[u64]) -> Self {
        let range_length = pages.last().zip(pages.first()).map_or(0, |(last, first)| last - first);
        if pages.len() > MAX_PAGE_COUNT || pages.len() as u64 >= range_length / 4 * 3 {
            return Self::default();
        }
        let mut filter = Self(vec![[0; 8]; pages.len().div_ceil(PAGES_PER_WORD)]);
        for &page in pages {
            let (index, mask) = filter.locate_page(page);
            filter.0[index] = (u64::from_le_bytes(filter.0[index]) | mask).to_le_bytes();
        }
        filter
    }

    #[inline]
    fn locate_page(&self, page: u64) -> (usize, u64) {
        let product = u128::from(page.wrapping_add(1)) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mask = [8, 14, 20, 26].iter().fold(0, |mask, shift| mask | 1 << (hash >> shift & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, mask)
    }

    #[inline]
    pub fn may_contain(&self, page: u64) -> bool {
        let (index, mask) = self.locate_page(page);
        self.0.get(index).is_none_or(|&word| u64::from_le_bytes(word) & mask == mask)
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        size_of_val(&*self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_every_present_page_and_few_others() {
        for stride in [2, 7, 1 << 20] {
            let pages: Vec<u64> = (0..5000).map(|index| index * stride).collect();
            let filter = PageFilter::new(&pages);
            assert!(pages.iter().all(|&page| filter.may_contain(page)));
            assert!(pages.iter().filter(|&&page| filter.may_contain(page + 1)).count() < 100);
        }
    }
}
