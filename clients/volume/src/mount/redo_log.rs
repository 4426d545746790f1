//! Finds and changes the paths of tables in InnoDB's redo log, in the format of MariaDB 10.8 and later.
//!
//! After its header, the file is a ring of groups, which InnoDB calls mini-transactions. A group has records,
//! a byte that alternates between 1 and 0 with each pass of the ring, a nonce if the log is encrypted, and a
//! CRC-32C of all but that byte. The records with paths come first, and are not encrypted.

use std::ops::Range;

use crc_fast::crc32_iscsi;

use crate::{
    file_system::format::InodeNumber,
    storage::{RequestResult, Volume},
};

const HEADER_SIZE: u64 = 12288;
const CHECKPOINT_OFFSETS: [usize; 2] = [4096, 8192];
const NONCE_SIZE: usize = 8;
const CHECKSUM_SIZE: usize = 4;
/// Exceeds the size of any group.
const READ_SIZE: usize = 2 << 20;

pub struct RedoLog<'a> {
    volume: &'a Volume,
    number: InodeNumber,
    ring_size: u64,
    nonce_size: usize,
    /// That of the next group, in bytes since the start of the ring's first pass.
    position: u64,
    /// Has the bytes from `position` on, from `buffer_offset` on.
    buffer: Vec<u8>,
    buffer_offset: usize,
}

pub struct Group {
    position: u64,
    /// Without the checksum.
    pub content: Vec<u8>,
    records_size: usize,
}

/// Returns the value and the size of the variable-length integer at the start of `bytes`.
fn decode_integer(bytes: &[u8]) -> Option<(usize, usize)> {
    let (&first_byte, remainder) = bytes.split_first()?;
    let extra_size = first_byte.leading_ones() as usize;
    let base = [0, 0x80, 0x4080, 0x20_4080, 0x1020_4080].get(extra_size)?;
    let high_bits = usize::from(first_byte & 0x7f >> extra_size);
    let value = remainder
        .get(..extra_size)?
        .iter()
        .fold(high_bits, |it, &byte| it << 8 | usize::from(byte));
    Some((base + value, 1 + extra_size))
}

/// Returns the body of the record at `offset`, which follows its type and length.
fn find_record_body(bytes: &[u8], offset: usize) -> Option<Range<usize>> {
    let (length, length_size) = match bytes.get(offset)? & 0xf {
        0 => decode_integer(&bytes[offset + 1..]).map(|(value, size)| (value + 15, size))?,
        length => (length.into(), 0),
    };
    Some(offset + 1 + length_size..offset + 1 + length)
}

impl Group {
    fn compute_checksum(&self) -> [u8; CHECKSUM_SIZE] {
        let (records, trailer) = self.content.split_at(self.records_size);
        crc32_iscsi(&[records, &trailer[1..]].concat()).to_be_bytes()
    }

    /// Returns the range of each path in `content`.
    pub fn list_paths(&self) -> Vec<Range<usize>> {
        let (mut paths, mut offset) = (Vec::new(), 0);
        while self.content[offset] >= 0x80
            && let Some(body) = find_record_body(&self.content, offset)
        {
            // The ids of a tablespace and of a page precede one path, or two for a rename.
            let bytes = &self.content[body.clone()];
            let skip_integer = |start| Some(start + decode_integer(&bytes[start..])?.1);
            if let Some(mut start) = skip_integer(0).and_then(skip_integer) {
                for path in bytes[start..].split(|&byte| byte == 0) {
                    let range = body.start + start..body.start + start + path.len();
                    paths.extend(path.ends_with(b".ibd").then_some(range));
                    start += path.len() + 1;
                }
            }
            offset = body.end;
        }
        paths
    }
}

impl<'a> RedoLog<'a> {
    /// Starts at the last checkpoint, like crash recovery. Returns `None` for another format, such as that of
    /// later releases with encrypted paths.
    pub async fn open(
        volume: &'a Volume,
        number: InodeNumber,
        file_size: u64,
    ) -> RequestResult<Option<Self>> {
        if file_size <= HEADER_SIZE {
            return Ok(None);
        }
        let header = volume.execute(|it| it.read_file(number, 0..HEADER_SIZE)).await?.to_vec();
        let nonce_size = match header[..4] {
            [b'P', b'h', b'y', b's'] => 0,
            [0xd0, b'h', b'y', b's'] => NONCE_SIZE,
            _ => return Ok(None),
        };
        let read_lsn = |offset: usize| u64::from_be_bytes(header[offset..].as_chunks().0[0]);
        let is_valid = |&offset: &usize| {
            crc32_iscsi(&header[offset..offset + 60]).to_be_bytes()
                == header[offset + 60..offset + 64]
        };
        let checkpoint_lsn = CHECKPOINT_OFFSETS.into_iter().filter(is_valid).map(read_lsn).max();
        Ok(checkpoint_lsn.and_then(|lsn| lsn.checked_sub(read_lsn(8))).map(|position| Self {
            volume,
            number,
            ring_size: file_size - HEADER_SIZE,
            nonce_size,
            position,
            buffer: Vec::new(),
            buffer_offset: 0,
        }))
    }

    /// Returns `None` at the end of the log.
    pub async fn read_group(&mut self) -> RequestResult<Option<Group>> {
        if let Some(group) = self.take_group() {
            return Ok(Some(group));
        }
        (self.buffer, self.buffer_offset) = (Vec::new(), 0);
        while self.buffer.len() < READ_SIZE.min(self.ring_size as usize) {
            let start = self.get_file_offset(self.position + self.buffer.len() as u64);
            let range = start..start + (READ_SIZE - self.buffer.len()) as u64;
            let content =
                self.volume.execute(|it| it.read_file(self.number, range.clone())).await?;
            self.buffer.extend(content.to_vec());
        }
        Ok(self.take_group())
    }

    /// Changes the byte at `index` of `group` and its checksum in one transaction.
    pub async fn replace_byte(
        &self,
        group: &mut Group,
        index: usize,
        byte: u8,
    ) -> RequestResult<()> {
        group.content[index] = byte;
        let changes = Vec::from_iter(
            (group.content.len()..).zip(group.compute_checksum()).chain([(index, byte)]),
        );
        let write_bytes = self.volume.execute(|transaction| {
            changes.iter().try_for_each(|&(index, byte)| {
                let offset = self.get_file_offset(group.position + index as u64);
                transaction.write_file(self.number, offset, &[byte])
            })
        });
        write_bytes.await
    }

    fn get_file_offset(&self, position: u64) -> u64 {
        HEADER_SIZE + position % self.ring_size
    }

    /// Returns `None` unless the buffer has a whole and valid group.
    fn take_group(&mut self) -> Option<Group> {
        let (bytes, mut records_size) = (&self.buffer[self.buffer_offset..], 0);
        while *bytes.get(records_size)? > 1 {
            records_size = find_record_body(bytes, records_size)?.end;
        }
        let (content, remainder) = bytes.split_at_checked(records_size + 1 + self.nonce_size)?;
        let group = Group { position: self.position, content: content.to_vec(), records_size };
        let pass_index = (self.position + records_size as u64) / self.ring_size;
        if records_size == 0
            || u64::from(content[records_size]) == pass_index % 2
            || !remainder.starts_with(&group.compute_checksum())
        {
            return None;
        }
        self.position += (content.len() + CHECKSUM_SIZE) as u64;
        self.buffer_offset += content.len() + CHECKSUM_SIZE;
        Some(group)
    }
}
