//! Loads memory into the CPU's cache ahead of its use.

const CACHE_LINE_BYTES: usize = 64;
const MAX_LINE_COUNT: usize = 15;

/// The cache lines that some work is expected to touch. Following pointers to them would wait for one
/// load at a time, and a prefetch overlaps the loads. An address is only a hint, and may be dangling.
#[derive(Default)]
pub struct PrefetchList {
    addresses: [usize; MAX_LINE_COUNT],
    line_count: usize,
}

impl PrefetchList {
    #[inline]
    pub fn clear(&mut self) {
        self.line_count = 0;
    }

    /// Adds the line at `pointer`, unless the list has it or is full.
    #[inline]
    pub fn add_line<T: ?Sized>(&mut self, pointer: *const T) {
        self.add_address(pointer.addr());
    }

    /// Adds the lines of `value` that fit.
    #[inline]
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        iter_lines(value).for_each(|address| self.add_address(address));
    }

    #[inline]
    fn add_address(&mut self, address: usize) {
        let address = address - address % CACHE_LINE_BYTES;
        if !self.addresses[..self.line_count].contains(&address)
            && let Some(slot) = self.addresses.get_mut(self.line_count)
        {
            (*slot, self.line_count) = (address, self.line_count + 1);
        }
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        self.addresses[..self.line_count].iter().copied().for_each(prefetch_line);
    }
}

#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    iter_lines(value).for_each(prefetch_line);
}

#[inline]
pub fn prefetch_address<T: ?Sized>(pointer: *const T) {
    prefetch_line(pointer.addr());
}

#[inline]
fn iter_lines<T: ?Sized>(value: &T) -> impl Iterator<Item = usize> {
    let start = std::ptr::from_ref(value).addr();
    (start - start % CACHE_LINE_BYTES..start + size_of_val(value)).step_by(CACHE_LINE_BYTES)
}

#[inline]
fn prefetch_line(_address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch neither faults nor changes memory, whatever its address is.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(_address));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_covers_each_line_of_a_value_until_it_is_full() {
        #[repr(align(64))]
        struct Lines([u8; 4096]);
        let (lines, mut list) = (Lines([0; 4096]), PrefetchList::default());
        let start = lines.0.as_ptr().addr();
        list.add_value(&lines.0[63..129]);
        list.add_line(&lines.0[70]);
        assert_eq!(list.addresses[..list.line_count], [start, start + 64, start + 128]);
        list.add_value(&lines);
        assert_eq!(list.line_count, MAX_LINE_COUNT);
    }
}
