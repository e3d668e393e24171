//! Which of the blocks in a damaged table are the table's own.
//!
//! A client's value may hold a block, checksum and all, and that shows once the block around it is damaged. So a block is believed
//! only for its place. It must be one of an unbroken **chain** that begins with the file, or where the index says that a block
//! does, or that ends where the data does.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::table_file::{Block, data_end_in, indexed_places};

/// The places of the sound data blocks of a `file`, in order.
pub fn sound_blocks(file: &[u8]) -> Vec<Range<usize>> {
    let data_end = data_end_in(file);
    let indexed = indexed_places(file).into_iter();
    let mut borders = BTreeSet::from_iter(indexed.flat_map(|it| [it.start, it.end]));
    borders.extend(data_end.into_iter().chain([0, file.len()]));
    let borders = Vec::from_iter(borders.range(..=file.len()).copied());

    let mut blocks = Vec::new();
    for &[start, end] in borders.array_windows() {
        let first = chain(file, start..end);
        let mut next = first.last().map_or(start, |it| it.end) + 1;
        blocks.extend(first);
        // A file may have been cut short just behind a value, so its end vouches for nothing.
        while next < end && end < file.len() {
            let later = chain(file, next..end);
            next = later.last().map_or(next + 1, |it| it.end);
            if next == end {
                blocks.extend(later);
            }
        }
    }
    blocks
}

/// The blocks that follow each other from the start of `within`.
fn chain(file: &[u8], within: Range<usize>) -> Vec<Range<usize>> {
    let at = |start: usize| Some(start..start + Block::at(&file[start..within.end])?.bytes);
    std::iter::successors(at(within.start), |last| at(last.end)).collect()
}
