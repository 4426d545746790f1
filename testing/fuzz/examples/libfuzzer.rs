//! The coverage-guided fuzzer. It writes its first inputs to the directory in its first argument.

#![no_main]

use std::{fs, path::PathBuf};

use pagestore_fuzz::{check_input, list_valid_inputs};

fn write_corpus() {
    let directory =
        PathBuf::from(std::env::args_os().nth(1).expect("a corpus directory is required"));
    // The argument can also be the file of one failing input.
    if fs::create_dir_all(&directory).is_ok() {
        for (index, input) in list_valid_inputs().iter().enumerate() {
            fs::write(directory.join(format!("valid-{index}")), input).expect("it is writable");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_corpus(), |input: &[u8]| {
    check_input(input);
});
