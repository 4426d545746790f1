//! Records: their encoding, validation and replay.
//!
//! The same encoding is used on the wire, in commit logs and in layers, so ingest copies bytes
//! and never converts them.

use std::ops::Range;

use crate::{
    ApiError, PageSize,
    varint::{read_varint, write_varint},
};

const IMAGE_TAG: u8 = 0;
const WRITE_TAG: u8 = 1;
const COPY_TAG: u8 = 2;
const ADD_TAG: u8 = 3;
const DISCARD_TAG: u8 = 4;
/// With it no record is shorter than 4 bytes, which bounds the index memory per byte of records.
const DISCARD_PADDING: &[u8] = &[0; 2];

/// A change to one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub page: u64,
    pub operation: Operation<'a>,
}

/// What a record does to its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// Replaces the page.
    Image { data: &'a [u8] },
    /// Overwrites the bytes at `offset`.
    Write { offset: u32, data: &'a [u8] },
    /// Copies `length` bytes within the page. The ranges may overlap.
    Copy { source: u32, destination: u32, length: u32 },
    /// Adds `value` to the little-endian 64-bit integer at `offset`, wrapping on overflow.
    Add { offset: u32, value: u64 },
    /// Makes the page zeros, which take no space once its earlier versions have expired.
    Discard,
}

/// Why a record cannot be decoded or applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("the encoding is truncated or has an integer out of range")]
    Malformed,
    #[error("operation tag {0} is unknown")]
    UnknownTag(u8),
    #[error("image data has {length} bytes; page_size is {page_size}")]
    WrongImageSize { length: usize, page_size: PageSize },
    #[error("{field} {offset} plus length {length} exceeds page_size {page_size}")]
    OutsidePage { field: &'static str, offset: u32, length: usize, page_size: PageSize },
    #[error("page {page} is not below page_count {page_count}")]
    PageOutOfRange { page: u64, page_count: u64 },
}

impl Record<'static> {
    /// The limit for one range of [`Self::create_discards`].
    pub const MAX_DISCARDED_PAGE_COUNT: u64 = 1 << 20;

    /// Returns the records that discard `pages`, one for each page.
    pub fn create_discards(pages: Range<u64>) -> Result<impl Iterator<Item = Self>, ApiError> {
        let (Range { start, end }, limit) = (pages.clone(), Self::MAX_DISCARDED_PAGE_COUNT);
        match end.checked_sub(start) {
            None => Err(ApiError::invalid_argument(format!(
                "end_page {end} is below the first discarded page {start}"
            ))),
            Some(page_count) if page_count > limit => Err(ApiError::too_large(format!(
                "the discarded range has {page_count} pages; the limit is {limit}"
            ))),
            Some(_) => Ok(pages.map(|page| Record { page, operation: Operation::Discard })),
        }
    }
}

impl<'a> Record<'a> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.page);
        self.operation.encode(output);
    }

    /// Removes one record from the front of `input`.
    #[inline]
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, RecordError> {
        let page = read_varint(input).ok_or(RecordError::Malformed)?;
        Ok(Self { page, operation: Operation::decode(input)? })
    }

    /// Removes the record `index` of a commit from the front of `input`, and validates it.
    #[inline]
    pub fn decode_valid(
        input: &mut &'a [u8],
        index: usize,
        page_size: PageSize,
        page_count: u64,
    ) -> Result<Self, ApiError> {
        Self::decode(input)
            .and_then(|record| record.validate(page_size, page_count).map(|()| record))
            .map_err(|error| ApiError::invalid_argument(format!("records[{index}]: {error}")))
    }

    #[inline]
    fn validate(&self, page_size: PageSize, page_count: u64) -> Result<(), RecordError> {
        if self.page >= page_count {
            return Err(RecordError::PageOutOfRange { page: self.page, page_count });
        }
        self.operation.validate(page_size)
    }
}

impl<'a> Operation<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Image { data } => {
                output.push(IMAGE_TAG);
                write_data(output, data);
            }
            Self::Write { offset, data } => {
                output.push(WRITE_TAG);
                write_varint(output, offset.into());
                write_data(output, data);
            }
            Self::Copy { source, destination, length } => {
                output.push(COPY_TAG);
                for field in [source, destination, length] {
                    write_varint(output, field.into());
                }
            }
            Self::Add { offset, value } => {
                output.push(ADD_TAG);
                write_varint(output, offset.into());
                output.extend_from_slice(&value.to_le_bytes());
            }
            Self::Discard => {
                output.push(DISCARD_TAG);
                output.extend_from_slice(DISCARD_PADDING);
            }
        }
    }

    /// Removes one operation from the front of `input`.
    #[inline]
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, RecordError> {
        match *input.split_off_first().ok_or(RecordError::Malformed)? {
            IMAGE_TAG => Ok(Self::Image { data: read_data(input)? }),
            WRITE_TAG => Ok(Self::Write { offset: read_u32(input)?, data: read_data(input)? }),
            COPY_TAG => Ok(Self::Copy {
                source: read_u32(input)?,
                destination: read_u32(input)?,
                length: read_u32(input)?,
            }),
            ADD_TAG => {
                let offset = read_u32(input)?;
                let (value, rest) = input.split_first_chunk().ok_or(RecordError::Malformed)?;
                *input = rest;
                Ok(Self::Add { offset, value: u64::from_le_bytes(*value) })
            }
            DISCARD_TAG => {
                *input = input.strip_prefix(DISCARD_PADDING).ok_or(RecordError::Malformed)?;
                Ok(Self::Discard)
            }
            tag => Err(RecordError::UnknownTag(tag)),
        }
    }

    /// Checks that [`Self::apply`] stays within a page of `page_size` bytes.
    #[inline]
    pub fn validate(&self, page_size: PageSize) -> Result<(), RecordError> {
        let check_range = |field, offset: u32, length: usize| {
            if offset as usize + length <= page_size.as_usize() {
                return Ok(());
            }
            Err(RecordError::OutsidePage { field, offset, length, page_size })
        };
        match *self {
            Self::Image { data } if data.len() == page_size.as_usize() => Ok(()),
            Self::Image { data } => {
                Err(RecordError::WrongImageSize { length: data.len(), page_size })
            }
            Self::Write { offset, data } => check_range("offset", offset, data.len()),
            Self::Copy { source, destination, length } => {
                check_range("source", source, length as usize)?;
                check_range("destination", destination, length as usize)
            }
            Self::Add { offset, .. } => check_range("offset", offset, size_of::<u64>()),
            Self::Discard => Ok(()),
        }
    }

    /// Returns the new page if this valid operation replaces all of it.
    #[inline]
    pub fn as_image(&self, page_size: PageSize) -> Option<&'a [u8]> {
        match *self {
            Self::Image { data } => Some(data),
            Self::Write { data, .. } if data.len() == page_size.as_usize() => Some(data),
            _ => None,
        }
    }

    /// Applies the operation to `page`.
    ///
    /// # Panics
    /// If the operation does not pass [`Self::validate`] for the length of `page`.
    #[inline]
    pub fn apply(&self, page: &mut [u8]) {
        match *self {
            Self::Image { data } => page.copy_from_slice(data),
            Self::Write { offset, data } => {
                page[offset as usize..][..data.len()].copy_from_slice(data);
            }
            Self::Copy { source, destination, length } => {
                let source = source as usize;
                page.copy_within(source..source + length as usize, destination as usize);
            }
            Self::Add { offset, value } => {
                let integer = page[offset as usize..].first_chunk_mut().expect("offset is valid");
                *integer = u64::from_le_bytes(*integer).wrapping_add(value).to_le_bytes();
            }
            Self::Discard => page.fill(0),
        }
    }
}

#[inline]
fn write_data(output: &mut Vec<u8>, data: &[u8]) {
    write_varint(output, data.len() as u64);
    output.extend_from_slice(data);
}

#[inline]
fn read_data<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], RecordError> {
    let length = read_u32(input)? as usize;
    input.split_off(..length).ok_or(RecordError::Malformed)
}

#[inline]
fn read_u32(input: &mut &[u8]) -> Result<u32, RecordError> {
    read_varint(input).and_then(|value| value.try_into().ok()).ok_or(RecordError::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_round_trip_and_apply() {
        let mut page = [0; 512];
        for operation in [
            Operation::Discard,
            Operation::Image { data: &[1; 512] },
            Operation::Write { offset: 0, data: &[0xff, 2, 3] },
            Operation::Copy { source: 0, destination: 1, length: 3 },
            Operation::Add { offset: 0, value: 1 },
        ] {
            let record = Record { page: u64::MAX - 1, operation };
            let mut encoded = Vec::new();
            record.encode(&mut encoded);
            assert_eq!(Record::decode(&mut encoded.as_slice()), Ok(record));
            operation.apply(&mut page);
        }
        assert_eq!(page[..5], [0, 0, 3, 3, 1]);
    }

    #[test]
    fn validation_rejects_ranges_outside_the_page() {
        for operation in [
            Operation::Image { data: &[0; 511] },
            Operation::Write { offset: 511, data: &[0; 2] },
            Operation::Copy { source: 1, destination: 0, length: 512 },
            Operation::Copy { source: 0, destination: u32::MAX, length: 1 },
            Operation::Add { offset: 505, value: 0 },
        ] {
            assert!(operation.validate(PageSize::MIN).is_err(), "{operation:?}");
        }
    }
}
