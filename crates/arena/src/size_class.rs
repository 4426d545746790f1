//! The sizes of extents.

use crate::SLAB_BYTES;

pub(crate) const MIN_EXTENT_BYTES: usize = 64;
/// With at most four sizes between two powers of two, a multiple of the buffer alignment is rounded to another.
const BUFFER_STEP_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct SizeClass {
    pub extent_bytes: usize,
    /// The number of extents in a slab.
    pub extent_count: usize,
    pub is_cached: bool,
}

pub(crate) struct SizeClasses {
    pub classes: Box<[SizeClass]>,
    /// The class index of a buffer and of a cached extent, by length in units of [`MIN_EXTENT_BYTES`].
    indexes: Box<[[u8; 2]]>,
}

impl SizeClasses {
    /// Each class in use wastes up to a slab, so a small arena has fewer.
    pub fn new(slab_count: usize) -> Self {
        let cached_step_count = (slab_count / 256).next_power_of_two().clamp(2, 16);
        let mut classes = Vec::new();
        let mut indexes = vec![[0; 2]; SLAB_BYTES / MIN_EXTENT_BYTES + 1];
        for (is_cached, step_count) in [(false, BUFFER_STEP_COUNT), (true, cached_step_count)] {
            let mut extent_bytes = 0;
            for (unit_count, index) in indexes.iter_mut().enumerate() {
                let length = unit_count.max(1) * MIN_EXTENT_BYTES;
                if length > extent_bytes {
                    let step_bytes = length.next_power_of_two() / 2 / step_count;
                    let step_bytes = step_bytes.max(MIN_EXTENT_BYTES);
                    let extent_count = SLAB_BYTES / length.next_multiple_of(step_bytes);
                    extent_bytes = SLAB_BYTES / extent_count / step_bytes * step_bytes;
                    classes.push(SizeClass { extent_bytes, extent_count, is_cached });
                }
                index[usize::from(is_cached)] =
                    (classes.len() - 1).try_into().expect("there are at most 256 classes");
            }
        }
        Self { classes: classes.into(), indexes: indexes.into() }
    }

    /// Returns `None` if `length` exceeds a slab.
    #[inline]
    pub fn find_class_index(&self, length: usize, is_cached: bool) -> Option<usize> {
        Some(self.indexes.get(length.div_ceil(MIN_EXTENT_BYTES))?[usize::from(is_cached)].into())
    }
}
