//! Reads every page of a source, and compares it with a file.

use std::convert::identity;

use futures::TryStreamExt;

use crate::{PageFile, PageSource, Progress, Result, TransferError, source::stream_chunks};

/// Returns the BLAKE3 hash of all pages, which is also the hash of an export.
///
/// It fails at the first page that cannot be read, or that differs from `expected_file`.
pub async fn verify_pages(
    source: &impl PageSource,
    expected_file: Option<&PageFile>,
    progress: Progress<'_>,
) -> Result<blake3::Hash> {
    if let Some(file) = expected_file
        && describe_size(source) != describe_size(file)
    {
        let (actual, expected) = (describe_size(source), describe_size(file));
        return Err(TransferError::Mismatch(format!("it has {actual}; the file has {expected}")));
    }
    let page_size = source.get_page_size().as_usize();
    let mut chunks = stream_chunks(source, 0, identity);
    let mut expected_chunks = expected_file.map(|file| stream_chunks(file, 0, identity));
    let mut hasher = blake3::Hasher::new();
    while let Some(chunk) = chunks.try_next().await? {
        if let Some(expected_chunks) = &mut expected_chunks
            && let Some(expected) = expected_chunks.try_next().await?
            && expected.content != chunk.content
        {
            let byte_pairs = chunk.content.iter().zip(&expected.content);
            let index = byte_pairs.take_while(|(actual, expected)| actual == expected).count();
            let page = chunk.pages.start + (index / page_size) as u64;
            return Err(TransferError::Mismatch(format!(
                "the first difference is in page {page} at offset {}",
                index % page_size
            )));
        }
        progress(hasher.update(&chunk.content).count());
    }
    source.check_unchanged().await?;
    if let Some(file) = expected_file {
        file.check_unchanged().await?;
    }
    Ok(hasher.finalize())
}

fn describe_size(source: &impl PageSource) -> String {
    format!("{} pages of {} bytes", source.get_page_count(), source.get_page_size())
}
