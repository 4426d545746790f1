//! Record content as a pure function of a seed, so that verification can regenerate a log instead
//! of keeping it.

use pagestore_types::Operation;
use rand::{Rng, RngCore, distr::weighted::WeightedIndex};

use crate::{
    random::{Generator, Seed},
    workload::{OperationWeights, Workload},
};

/// An upper bound on the encoded size of a record without its data.
const RECORD_HEADER_BYTES: f64 = 16.0;

/// The distribution of one stream's records.
pub(crate) struct RecordShape {
    sizes: Vec<usize>,
    mean_size: f64,
    size_distribution: WeightedIndex<f64>,
    /// Draws 0 for a write, 1 for a copy and 2 for an add.
    operation_distribution: WeightedIndex<f64>,
    compressible_fraction: f64,
    page_bytes: usize,
}

impl RecordShape {
    pub fn new(sizes: &[(usize, f64)], weights: OperationWeights, workload: &Workload) -> Self {
        let total_weight: f64 = sizes.iter().map(|&(_, weight)| weight).sum();
        Self {
            mean_size: sizes
                .iter()
                .map(|&(size, weight)| size as f64 * weight / total_weight)
                .sum(),
            sizes: sizes.iter().map(|&(size, _)| size).collect(),
            size_distribution: WeightedIndex::new(sizes.iter().map(|&(_, weight)| weight))
                .expect("record_bytes is valid"),
            operation_distribution: WeightedIndex::new([weights.write, weights.copy, weights.add])
                .expect("record_ops is valid"),
            compressible_fraction: workload.compressible_fraction,
            page_bytes: workload.page_size.as_usize(),
        }
    }

    pub fn for_full_pages(workload: &Workload) -> Self {
        Self::new(&[(workload.page_size.as_usize(), 1.0)], OperationWeights::default(), workload)
    }

    /// Estimates the encoded size of `record_count` records.
    pub fn estimate_batch_bytes(&self, record_count: usize) -> usize {
        ((self.mean_size + RECORD_HEADER_BYTES) * record_count as f64) as usize
    }

    /// Generates the operation that `seed` stands for. Its data borrows from `buffer`.
    #[inline]
    pub fn generate_operation<'a>(&self, seed: Seed, buffer: &'a mut [u8]) -> Operation<'a> {
        let generator = &mut seed.create_generator();
        let size = self.sizes[generator.sample(&self.size_distribution)];
        match generator.sample(&self.operation_distribution) {
            0 => {
                let data = &mut buffer[..size];
                self.fill_data(generator, data);
                if size == self.page_bytes {
                    return Operation::Image { data };
                }
                Operation::Write { offset: self.draw_offset(generator, size), data }
            }
            1 => Operation::Copy {
                source: self.draw_offset(generator, size),
                destination: self.draw_offset(generator, size),
                length: size as u32,
            },
            _ => Operation::Add {
                offset: self.draw_offset(generator, size_of::<u64>()),
                value: generator.next_u64(),
            },
        }
    }

    #[inline]
    fn fill_data(&self, generator: &mut Generator, data: &mut [u8]) {
        let repeated_count = (data.len() as f64 * self.compressible_fraction + 0.5) as usize;
        let (repeated_part, random_part) = data.split_at_mut(repeated_count);
        repeated_part.fill(generator.random_range(1..=u8::MAX));
        generator.fill_bytes(random_part);
    }

    #[inline]
    fn draw_offset(&self, generator: &mut Generator, length: usize) -> u32 {
        generator.random_range(0..=(self.page_bytes - length) as u32)
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::PageSize;

    use super::*;
    use crate::{random::Purpose, workload::parse_test_workload};

    #[test]
    fn operations_are_valid_and_follow_the_weights() {
        let weights = OperationWeights { write: 2.0, copy: 1.0, add: 1.0 };
        let workload = Workload { page_size: PageSize::MIN, ..parse_test_workload("").unwrap() };
        let shape = RecordShape::new(&[(100, 1.0), (512, 1.0)], weights, &workload);
        let mut counts = [0; 4];
        for index in 0..4000 {
            let mut buffer = [0; 512];
            let seed = Seed::new(1, Purpose::RecordContent).derive(index);
            let operation = shape.generate_operation(seed, &mut buffer);
            assert_eq!(operation.validate(PageSize::MIN), Ok(()));
            match operation {
                Operation::Image { .. } => counts[0] += 1,
                Operation::Write { data, .. } => {
                    assert!(data[..25].iter().all(|&byte| byte == data[0] && byte != 0));
                    assert!(data[25..30].iter().any(|&byte| byte != data[0]));
                    counts[1] += 1;
                }
                Operation::Copy { .. } => counts[2] += 1,
                Operation::Add { .. } => counts[3] += 1,
                Operation::Discard => panic!("no weight selects a discard"),
            }
        }
        assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
    }
}
