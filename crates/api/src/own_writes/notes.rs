//! The dots of a connection's older writes, in some thirty bytes a key. They tell whether a read has those writes.

use std::collections::VecDeque;

use cartwheel_causal::Row;
use cartwheel_ring::Key;

/// Which writes to look for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    All,
    /// Those that even a read which is not degraded may miss.
    Degraded,
}

#[derive(Default)]
pub struct Notes {
    /// The oldest first.
    pages: VecDeque<Page>,
    bytes: usize,
}

/// The keys that were folded together.
struct Page {
    is_degraded: bool,
    /// The hashes of their names, in order. No client can choose two that are equal.
    hashes: Box<[u64]>,
    /// Where the dots of each begin, and where the last ones end.
    bounds: Box<[u32]>,
    /// Encoded rows.
    dots: Box<[u8]>,
}

impl Notes {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the dots of some keys, each with its [hash](Key::table_hash).
    pub fn add(&mut self, mut keys: Vec<(u64, Row)>, is_degraded: bool) {
        if keys.is_empty() {
            return;
        }
        keys.sort_unstable_by_key(|(hash, _)| *hash);
        let (mut bounds, mut dots) = (vec![0], Vec::new());
        for (_, row) in &keys {
            dots.extend_from_slice(&row.encode());
            bounds.push(dots.len() as u32);
        }
        let page = Page {
            is_degraded,
            hashes: keys.iter().map(|(hash, _)| *hash).collect(),
            bounds: bounds.into(),
            dots: dots.into(),
        };
        self.bytes += page.bytes();
        self.pages.push_back(page);
    }

    /// Drops the oldest, and those of degraded writes last.
    pub fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes {
            let degraded = self.pages.iter().filter(|page| page.is_degraded);
            // Those of an outage that is long over must leave room for others.
            let are_most = degraded.map(Page::bytes).sum::<usize>() > bytes / 2;
            let oldest = (self.pages.iter()).position(|page| are_most || !page.is_degraded);
            let page = self.pages.remove(oldest.unwrap_or(0));
            self.bytes -= page.expect("only pages take bytes").bytes();
        }
    }

    pub fn dots_of(&self, key: &Key, among: Among) -> impl Iterator<Item = Row> {
        let (hash, pages) = (key.table_hash(), self.pages.iter());
        (pages.filter(move |page| page.is_degraded || among == Among::All))
            .flat_map(move |page| page.dots_of(hash))
    }
}

impl Page {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.hashes)
            + size_of_val(&*self.bounds)
            + self.dots.len()
    }

    fn dots_of(&self, hash: u64) -> impl Iterator<Item = Row> {
        let first = self.hashes.partition_point(|other| *other < hash);
        let places = (first..self.hashes.len()).take_while(move |at| self.hashes[*at] == hash);
        places.map(|at| {
            let encoded = &self.dots[self.bounds[at] as usize..self.bounds[at + 1] as usize];
            Row::decode(encoded).expect("it was encoded here")
        })
    }
}
