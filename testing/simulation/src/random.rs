//! The seeded generator behind every choice of a simulation.

use std::{cell::RefCell, ops::RangeInclusive, time::Duration};

use rand::{
    Rng, RngCore, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::SmallRng,
    seq::IndexedRandom,
};

pub(crate) struct Random(RefCell<SmallRng>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(RefCell::new(SmallRng::seed_from_u64(seed)))
    }

    pub fn generate_u64(&self) -> u64 {
        self.0.borrow_mut().next_u64()
    }

    pub fn generate_bool(&self, probability: f64) -> bool {
        self.0.borrow_mut().random_bool(probability)
    }

    pub fn generate_in_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.borrow_mut().random_range(range)
    }

    /// Returns a log-uniform duration, so that short and long ones are both common.
    pub fn generate_duration(&self, range_ms: RangeInclusive<u32>) -> Duration {
        let exponent_range = f64::from(*range_ms.start()).ln()..=f64::from(*range_ms.end()).ln();
        Duration::from_millis(self.generate_in_range(exponent_range).exp().round() as u64)
    }

    pub fn generate_bytes(&self, byte_count: usize) -> Vec<u8> {
        let mut bytes = vec![0; byte_count];
        self.0.borrow_mut().fill_bytes(&mut bytes);
        bytes
    }

    /// Returns a copy of one of `options`, which must not be empty.
    pub fn choose_one<T: Clone>(&self, options: &[T]) -> T {
        options[self.generate_in_range(0..options.len())].clone()
    }

    pub fn choose_element<'a, T>(&self, elements: &'a [T]) -> Option<&'a T> {
        elements.choose(&mut *self.0.borrow_mut())
    }

    pub async fn sleep_for(&self, range_ms: RangeInclusive<u32>) {
        tokio::time::sleep(self.generate_duration(range_ms)).await;
    }
}
