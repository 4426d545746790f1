//! One fuzz target for the frames of clients and log servers, and the formats of a cluster's bucket.
//!
//! The first byte of an input selects an entry of the corpus, and the rest replaces that entry's
//! content. Checksums are repaired, so that damage reaches the code behind them. Any result is
//! acceptable except a panic, a hang or a huge allocation.

mod checksums;
mod corpus;
mod database;
mod frames;
mod metadata;

use bytes::Bytes;

use crate::{
    checksums::{repair_envelope, repair_log_object},
    corpus::CORPUS,
};

/// Returns one valid input for each entry of the corpus.
pub fn list_valid_inputs() -> Vec<Vec<u8>> {
    (0..).zip(CORPUS.values()).map(|(index, content)| [&[index], &content[..]].concat()).collect()
}

/// Returns whether the decoders accepted `input`.
pub fn check_input(input: &[u8]) -> bool {
    let Some((&index, content)) = input.split_first() else { return false };
    let key = CORPUS.keys().nth(usize::from(index) % CORPUS.len()).expect("the index is in range");
    match key.split('/').next() {
        Some("catalog") => pagestore_controller::describe_catalog_object(&repair_envelope(content))
            .is_some_and(|result| result.is_ok()),
        Some("logs") => pagestore_commit_log::describe_object(&repair_log_object(content)).is_ok(),
        Some("databases") => database::read_database(key, Bytes::copy_from_slice(content)),
        Some("metadata") => metadata::decode_object(key, content),
        _ => frames::decode_frames(content),
    }
}
