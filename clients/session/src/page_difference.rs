//! Encodes the change of one page as records.

use std::ops::Range;

use pagestore_client::Operation;

/// Pages are compared in words. A record's header is about as long, so a shorter gap between two
/// records would save nothing.
const WORD_BYTES: usize = 8;

/// Returns the operations that turn `old` into `new`: none if they are equal, and an image if more
/// than half of the page differs. An image also shortens the server's replay of the page.
pub fn compute_operations<'a>(old: &[u8], new: &'a [u8]) -> Vec<Operation<'a>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let words = old.as_chunks::<WORD_BYTES>().0.iter().zip(new.as_chunks::<WORD_BYTES>().0);
    for (index, _) in words.enumerate().filter(|(_, (old, new))| old != new) {
        let (start, end) = (index * WORD_BYTES, (index + 1) * WORD_BYTES);
        match ranges.last_mut() {
            Some(range) if start - range.end <= WORD_BYTES => range.end = end,
            _ => ranges.push(start..end),
        }
    }
    if ranges.iter().map(|range| range.len() + WORD_BYTES).sum::<usize>() > new.len() / 2 {
        return vec![Operation::Image { data: new }];
    }
    let create_write =
        |range: Range<usize>| Operation::Write { offset: range.start as u32, data: &new[range] };
    ranges.into_iter().map(create_write).collect()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn operations_reproduce_the_new_page() {
        let mut random = StdRng::seed_from_u64(1);
        for changed_byte_count in 0..200 {
            let mut page: [u8; 512] = random.random();
            let mut expected = page;
            for _ in 0..changed_byte_count {
                expected[random.random_range(0..512)] = random.random();
            }
            let operations = compute_operations(&page, &expected);
            assert!(operations.len() <= changed_byte_count);
            operations.iter().for_each(|operation| operation.apply(&mut page));
            assert_eq!(page, expected);
        }
    }
}
