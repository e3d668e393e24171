//! Just enough of RocksDB's table format to check a file, and to read a damaged one.
//!
//! RocksDB reaches a block through the index, and the index through the footer, so one bad byte at
//! the end of a file hides all of it. We need neither up to the first bad block. A data block shows
//! where it ends to whoever walks through it, and its checksum then tells whether it was one.
//!
//! ```text
//! file     data block ... | filter, index and other blocks | footer
//! block    contents, plain or LZ4 | compression u8 | checksum u32
//! contents entry ... | restart offset u32 ... | hash index | restart count and flags u32
//! entry    shared, unshared and value lengths (varints) | rest of the key | value
//! key      our key | kind u8 | sequence number u56
//! ```

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Buf;
use xxhash_rust::xxh3::xxh3_64;

use crate::sectors;

/// The last version whose checksums can be verified without the footer.
pub const FORMAT_VERSION: i32 = 5;
pub const RESTART_INTERVAL: usize = 16;

const TRAILER_BYTES: usize = 5;
const FOOTER_BYTES: usize = 53;
const XXH3: u8 = 4;
const PLAIN: u8 = 0;
const LZ4: u8 = 4;
const DELETE: u8 = 0;
const PUT: u8 = 1;

/// Only data blocks have a hash index, which is how we tell them from the rest. RocksDB leaves it
/// out of those near 64 KiB and over, but no index block of such a size will pass for entries.
const HAS_HASH_INDEX: u32 = 1 << 31;
const LARGE_BLOCK_BYTES: usize = 32 << 10;

pub struct Entry {
    pub key: Vec<u8>,
    /// Higher is newer.
    pub sequence: u64,
    /// `None` for a deleted key.
    pub value: Option<Vec<u8>>,
}

/// A data block that passed its checksum.
pub struct Block<'a> {
    contents: Cow<'a, [u8]>,
    /// Its size in the file.
    pub bytes: usize,
}

impl<'a> Block<'a> {
    /// The block that `bytes` start with, if they start with a whole one.
    pub fn at(bytes: &'a [u8]) -> Option<Self> {
        // Plain contents begin with a zero, the first key's shared length; LZ4's with their size.
        if *bytes.first()? == 0 {
            let contents = verified(bytes, data_length(bytes)?, PLAIN)?;
            return Some(Self {
                contents: contents.into(),
                bytes: contents.len() + TRAILER_BYTES,
            });
        }
        let mut stream = bytes;
        let size = varint(&mut stream)?;
        let stream_length = lz4_length(stream, size)?;
        let stored = verified(bytes, bytes.len() - stream.len() + stream_length, LZ4)?;
        let contents = lz4_flex::decompress(&stream[..stream_length], size).ok()?;
        (data_length(&contents)? == size).then(|| Self {
            contents: contents.into(),
            bytes: stored.len() + TRAILER_BYTES,
        })
    }

    pub fn entries(&self) -> Vec<Entry> {
        let mut entries = Vec::new();
        walk(&self.contents, |key, value| {
            let (key, suffix) = key.split_last_chunk()?;
            let value = (suffix[0] == PUT).then(|| value.to_vec());
            entries.push(Entry {
                key: key.to_vec(),
                sequence: u64::from_le_bytes(*suffix) >> 8,
                value,
            });
            Some(())
        });
        entries
    }
}

/// Where the data blocks of a file of `size` bytes end. `None` if the blocks that say so are bad.
pub fn data_end(path: &Path, size: usize) -> io::Result<Option<usize>> {
    find_data_end(size, |place| sectors::read_from_device(path, place))
}

/// The same for a file that has been read.
pub fn data_end_in(file: &[u8]) -> Option<usize> {
    find_data_end(file.len(), |place| Ok(file[place].to_vec())).ok()?
}

fn find_data_end(
    size: usize,
    read: impl Fn(Range<usize>) -> io::Result<Vec<u8>>,
) -> io::Result<Option<usize>> {
    let field = |handle: Option<&[u8]>, name: &[u8]| -> io::Result<Option<Vec<u8>>> {
        let Some(place) = handle
            .and_then(block_place)
            .filter(|place| place.end <= size)
        else {
            return Ok(None);
        };
        let block = read(place.clone())?;
        let mut found = None;
        walk(
            verified(&block, place.len() - TRAILER_BYTES, PLAIN).unwrap_or_default(),
            |key, value| {
                found = found
                    .take()
                    .or_else(|| (key == name).then(|| value.to_vec()));
                Some(())
            },
        );
        Ok(found)
    };
    let footer = read(size.saturating_sub(FOOTER_BYTES)..size)?;
    let meta_index = footer
        .strip_prefix(&[XXH3])
        .filter(|_| footer.len() == FOOTER_BYTES);
    let properties = field(meta_index, b"rocksdb.properties")?;
    let data_size = field(properties.as_deref(), b"rocksdb.data.size")?;
    Ok(data_size.and_then(|bytes| varint(&mut &bytes[..])))
}

/// The places of the data blocks, as far as the two levels of the index can be read.
pub fn indexed_places(file: &[u8]) -> Vec<Range<usize>> {
    let top = || {
        let mut handles = file.last_chunk::<FOOTER_BYTES>()?.strip_prefix(&[XXH3])?;
        let _meta_index = (varint(&mut handles)?, varint(&mut handles)?);
        places_in(file, block_place(handles)?)
    };
    let parts = top().into_iter().flatten();
    parts
        .filter_map(|it| places_in(file, it))
        .flatten()
        .collect()
}

/// What a block of the index points to. Each of its entries has a whole key, and a place with no length before it.
fn places_in(file: &[u8], place: Range<usize>) -> Option<Vec<Range<usize>>> {
    let (length, block) = (place.len() - TRAILER_BYTES, file.get(place)?);
    let contents = match verified(block, length, LZ4) {
        Some(mut stream) => {
            let size = varint(&mut stream)?;
            lz4_length(stream, size)?;
            lz4_flex::decompress(stream, size).ok()?
        }
        None => verified(block, length, PLAIN)?.to_vec(),
    };
    let (count, mut rest) = (u32::from_le_bytes(*contents.last_chunk()?), &contents[..]);
    let entry = |_| {
        varint(&mut rest).filter(|shared| *shared == 0)?;
        let key_length = varint(&mut rest)?;
        rest.split_off(..key_length)?;
        let place = block_place(rest)?;
        varint(&mut rest).and(varint(&mut rest)).and(Some(place))
    };
    (0..count).map(entry).collect()
}

/// Whether a file of `size` bytes shows that its `sound` bytes of data blocks are all that it had.
pub fn is_whole(path: &Path, size: usize, sound: usize) -> bool {
    data_end(path, size).is_ok_and(|end| end == Some(sound))
}

fn block_place(mut handle: &[u8]) -> Option<Range<usize>> {
    let start = varint(&mut handle)?;
    Some(start..start + varint(&mut handle)? + TRAILER_BYTES)
}

/// The first `length` bytes, if the trailer after them agrees.
fn verified(bytes: &[u8], length: usize, compression: u8) -> Option<&[u8]> {
    let (stored, mut trailer) = bytes.split_at_checked(length)?;
    let checksum = || xxh3_64(stored) as u32 ^ u32::from(compression).wrapping_mul(0x6b90_83d9);
    (trailer.try_get_u8().ok()? == compression && trailer.try_get_u32_le().ok()? == checksum())
        .then_some(stored)
}

/// Visits the entries that `bytes` start with, and returns what follows them.
fn walk(mut bytes: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>) -> Option<&[u8]> {
    let mut key = Vec::new();
    // The first restart offset is zero, and no entry starts with four zeros.
    while !bytes.starts_with(&[0; 4]) {
        let (shared, unshared, value_length) = (
            varint(&mut bytes)?,
            varint(&mut bytes)?,
            varint(&mut bytes)?,
        );
        let (rest_of_key, value) = (
            bytes.split_off(..unshared)?,
            bytes.split_off(..value_length)?,
        );
        key.truncate(key.get(..shared)?.len());
        key.extend_from_slice(rest_of_key);
        visit(&key, value)?;
    }
    Some(bytes)
}

/// The length of the plain contents that `bytes` start with, if they are shaped like a data block.
fn data_length(bytes: &[u8]) -> Option<usize> {
    let mut count = 0_usize;
    let after_entries = walk(bytes, |key, _| {
        count += 1;
        matches!(key.last_chunk::<8>()?[0], PUT | DELETE).then_some(())
    })?;
    let restarts = (count > 0).then(|| count.div_ceil(RESTART_INTERVAL))?;
    let rest = after_entries.get(4 * restarts..)?;
    let start_of_rest = bytes.len() - rest.len();

    let hash_index_ends = |buckets: &usize| {
        let mut end = rest.get(*buckets..).unwrap_or_default();
        end.try_get_u16_le() == Ok(*buckets as u16)
            && end.try_get_u32_le() == Ok(restarts as u32 | HAS_HASH_INDEX)
    };
    if start_of_rest >= LARGE_BLOCK_BYTES && rest.starts_with(&(restarts as u32).to_le_bytes()) {
        return Some(start_of_rest + 4);
    }
    // A hash index has a bucket of one byte for each key, and up to as many spare.
    (count..=2 * count)
        .find(hash_index_ends)
        .map(|buckets| start_of_rest + buckets + 2 + 4)
}

/// The length of the LZ4 stream that `bytes` start with, given the size of what it holds.
fn lz4_length(bytes: &[u8], size: usize) -> Option<usize> {
    let (mut rest, mut produced) = (bytes, 0);
    let run = |rest: &mut &[u8], nibble: u8| {
        let (mut length, mut more) = (usize::from(nibble), nibble == 15);
        while more {
            let byte = rest.try_get_u8().ok()?;
            (length, more) = (length + usize::from(byte), byte == 255);
        }
        Some(length)
    };
    loop {
        let token = rest.try_get_u8().ok()?;
        let literals = run(&mut rest, token >> 4)?;
        produced += rest.split_off(..literals)?.len();
        if produced >= size {
            return (produced == size).then_some(bytes.len() - rest.len());
        }
        rest.try_get_u16_le()
            .ok()
            .filter(|&distance| (1..=produced).contains(&distance.into()))?;
        produced += run(&mut rest, token & 15)? + 4;
    }
}

/// Up to 42 bits, which is more than any length or offset here needs.
fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let length = bytes.iter().take(6).position(|byte| byte & 0x80 == 0)? + 1;
    Some(
        bytes
            .split_off(..length)?
            .iter()
            .rev()
            .fold(0, |value, byte| value << 7 | usize::from(byte & 0x7f)),
    )
}
