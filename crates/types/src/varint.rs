//! Unsigned LEB128 integers.

/// Appends `value` to `output`.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Removes one integer from the front of `input`; `None` if it is truncated or exceeds 64 bits.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        if shift == 63 && byte > 1 {
            return None;
        }
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn round_trips(value: u64, shift in 0..64) {
            let mut encoded = Vec::new();
            write_varint(&mut encoded, value >> shift);
            let mut input = encoded.as_slice();
            assert_eq!(read_varint(&mut input), Some(value >> shift));
            assert!(input.is_empty());
        }
    }

    #[test]
    fn rejects_truncation_and_overflow() {
        assert_eq!(read_varint(&mut &[0x80][..]), None);
        assert_eq!(read_varint(&mut &[0xff; 10][..]), None);
    }
}
