//! Mutations of the corpus without coverage feedback.

use pagestore_fuzz::{check_input, list_valid_inputs};
use proptest::{collection::vec, prelude::*, sample::Index};

#[test]
fn valid_inputs_are_accepted() {
    for (index, input) in list_valid_inputs().iter().enumerate() {
        assert!(check_input(input), "corpus entry {index}");
    }
}

#[test]
fn no_changed_byte_or_truncation_panics() {
    for mut input in list_valid_inputs() {
        for offset in 1..input.len() {
            check_input(&input[..offset]);
            let original = input[offset];
            for value in [0, 1, 0x7f, 0xff, original.wrapping_add(1), original.wrapping_sub(1)] {
                input[offset] = value;
                check_input(&input);
            }
            input[offset] = original;
        }
    }
}

/// Small numbers, arbitrary bytes, and `u64::MAX` as a varint.
fn generate_replacement() -> impl Strategy<Value = Vec<u8>> {
    let max_varint = [[0xff; 9].as_slice(), &[1]].concat();
    prop_oneof![vec(0..32_u8, 1), vec(any::<u8>(), 0..3), Just(max_varint)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_combination_of_edits_panics(
        mut input in prop::sample::select(list_valid_inputs()),
        edits in vec((any::<Index>(), generate_replacement()), 1..5),
    ) {
        for (position, replacement) in edits {
            let offset = 1 + position.index(input.len() - 1);
            input.splice(offset..=offset, replacement);
        }
        check_input(&input);
    }
}
