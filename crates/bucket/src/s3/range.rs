//! HTTP allows status 200 and the whole object as the answer to a range. The S3 library accepts
//! only status 206.

use http::{
    HeaderValue, StatusCode,
    header::{CONTENT_LENGTH, CONTENT_RANGE},
    response::Parts,
};

use super::inspection::get_header;

#[derive(Debug, thiserror::Error)]
#[error("the store has ignored the Range header")]
pub(crate) struct RangeIgnored;

/// Turns a response with status 200 into the one that a store with strict ranges gives to `range`.
/// Fails if the body has more than the range, because it may be far larger.
pub(super) fn normalize_range_response(
    range: &HeaderValue,
    response: &mut Parts,
) -> Result<(), RangeIgnored> {
    if response.status != StatusCode::OK {
        return Ok(());
    }
    // The library compares `Content-Range` with the request.
    if !response.headers.contains_key(CONTENT_RANGE) {
        let (first, last) = parse_range(range).ok_or(RangeIgnored)?;
        let length = get_header(&response.headers, CONTENT_LENGTH.as_str());
        let size: u64 = length.and_then(|text| text.parse().ok()).ok_or(RangeIgnored)?;
        if first >= size {
            response.status = StatusCode::RANGE_NOT_SATISFIABLE;
            return Ok(());
        }
        if first > 0 || last < size - 1 {
            return Err(RangeIgnored);
        }
        let content_range = format!("bytes 0-{}/{size}", size - 1);
        response.headers.insert(CONTENT_RANGE, content_range.try_into().expect("it is ASCII"));
    }
    response.status = StatusCode::PARTIAL_CONTENT;
    Ok(())
}

/// Returns the offsets of the first and the last byte.
fn parse_range(range: &HeaderValue) -> Option<(u64, u64)> {
    let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    first.parse().ok().zip(last.parse().ok())
}
