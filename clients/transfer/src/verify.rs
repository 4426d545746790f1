//! Reads every written page of a source, and compares the source with a file.

use bytes::Bytes;
use futures::{Stream, TryStreamExt};

use crate::{
    PageFile, PageSource, Progress, Result, TransferError,
    source::{iter_zeros, stream_chunks, stream_extents},
};

/// With `computes_hash`, returns the BLAKE3 hash of all pages, which is also the hash of an export.
/// The hash and `expected_file` take time for the pages that were never written too.
///
/// It fails at the first page that cannot be read, or that differs from `expected_file`.
pub async fn verify_pages(
    source: &impl PageSource,
    expected_file: Option<&PageFile>,
    computes_hash: bool,
    progress: Progress<'_>,
) -> Result<Option<blake3::Hash>> {
    if let Some(file) = expected_file
        && describe_size(source) != describe_size(file)
    {
        let (actual, expected) = (describe_size(source), describe_size(file));
        return Err(TransferError::Mismatch(format!("it has {actual}; the file has {expected}")));
    }
    let page_size = u64::from(source.get_page_size());
    let mut chunks = stream_extents(source);
    let mut expected = expected_file.map(|file| ExpectedContent {
        chunks: stream_chunks(file, 0, |chunk| chunk.content),
        remainder: Bytes::new(),
    });
    let (mut hasher, mut byte_count) = (computes_hash.then(blake3::Hasher::new), 0);
    while let Some(extents) = chunks.try_next().await? {
        for (offset, content) in extents {
            if hasher.is_none() && expected.is_none() {
                progress(offset);
                continue;
            }
            for piece in iter_zeros(offset - byte_count).chain([content]) {
                if let Some(expected) = &mut expected
                    && let Some(index) = expected.find_difference(&piece).await?
                {
                    let offset = byte_count + index as u64;
                    return Err(TransferError::Mismatch(format!(
                        "the first difference is in page {} at offset {}",
                        offset / page_size,
                        offset % page_size
                    )));
                }
                if let Some(hasher) = &mut hasher {
                    hasher.update(&piece);
                }
                byte_count += piece.len() as u64;
                progress(byte_count);
                tokio::task::coop::consume_budget().await;
            }
        }
    }
    source.check_unchanged().await?;
    if let Some(file) = expected_file {
        file.check_unchanged().await?;
    }
    Ok(hasher.map(|hasher| hasher.finalize()))
}

struct ExpectedContent<Chunks> {
    chunks: Chunks,
    /// The part of the last chunk that has not been compared.
    remainder: Bytes,
}

impl<Chunks: Stream<Item = Result<Bytes>> + Unpin> ExpectedContent<Chunks> {
    /// Compares `actual` with the next bytes, and returns the index of the first difference.
    async fn find_difference(&mut self, actual: &[u8]) -> Result<Option<usize>> {
        let mut index = 0;
        while index < actual.len() {
            if self.remainder.is_empty() {
                let Some(content) = self.chunks.try_next().await? else { return Ok(Some(index)) };
                self.remainder = content;
            }
            let expected = self.remainder.split_to(self.remainder.len().min(actual.len() - index));
            if !actual[index..].starts_with(&expected) {
                let byte_pairs = actual[index..].iter().zip(&expected);
                return Ok(Some(index + byte_pairs.take_while(|(a, b)| a == b).count()));
            }
            index += expected.len();
        }
        Ok(None)
    }
}

fn describe_size(source: &impl PageSource) -> String {
    format!("{} pages of {} bytes", source.get_page_count(), source.get_page_size())
}
