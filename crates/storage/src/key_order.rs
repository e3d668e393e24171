//! The keys of a write buffer, in order.
//!
//! They lie in one list, as sorted runs whose lengths are the powers of two that add up to the list's length. A new
//! key goes at the end, and runs of equal length are then merged, like the carries in a binary counter. That reads
//! and writes memory only in sequence, which is far cheaper than an insert into a tree. A scan pays instead: it
//! searches each of ten to twenty runs.

use std::cmp::Ordering;
use std::ops::Range;

use itertools::Itertools;

/// The longest run, which bounds the time that one insert can spend merging. A longer list has several of these.
const MAX_RUN: usize = 1 << 15;

/// Where a key lies among a buffer's bytes.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct Span {
    start: usize,
    length: u32,
}

impl Span {
    pub fn append(all: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let length = bytes
            .len()
            .try_into()
            .expect("the log takes no key of 4 GiB");
        all.extend_from_slice(bytes);
        Self {
            start: all.len() - bytes.len(),
            length,
        }
    }

    pub fn of(self, all: &[u8]) -> &[u8] {
        &all[self.start..][..self.length as usize]
    }

    pub fn end(self) -> usize {
        self.start + self.length as usize
    }
}

/// A key's first twelve bytes, padded with zeros. They settle nearly every comparison without a cache miss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(4))]
struct Head {
    first: u64,
    next: u32,
}

impl Head {
    fn of(key: &[u8]) -> Self {
        let (mut padded, length) = ([0; 16], key.len().min(12));
        padded[..length].copy_from_slice(&key[..length]);
        let number = u128::from_be_bytes(padded);
        Self {
            first: (number >> 64) as u64,
            next: (number >> 32) as u32,
        }
    }
}

#[derive(Clone, Copy)]
struct Key {
    head: Head,
    span: Span,
}

impl Key {
    fn compare(&self, other: &Self, bytes: &[u8]) -> Ordering {
        self.head
            .cmp(&other.head)
            .then_with(|| self.span.of(bytes).cmp(other.span.of(bytes)))
    }
}

/// A set of keys. Each method takes the `bytes` that the keys' spans refer to.
#[derive(Clone, Default)]
pub struct KeyOrder {
    keys: Vec<Key>,
}

impl KeyOrder {
    /// The key must be new.
    pub fn insert(&mut self, span: Span, bytes: &[u8]) {
        self.keys.push(Key {
            head: Head::of(span.of(bytes)),
            span,
        });
        let last_run = start_of_last_run(self.keys.len());
        // The standard library's stable sort finds the runs that are there, and only merges them.
        self.keys[last_run..].sort_by(|a, b| a.compare(b, bytes));
    }

    pub fn all(&self, bytes: &[u8]) -> impl Iterator<Item = Span> {
        merged(self.runs(), bytes)
    }

    pub fn range<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = Span> {
        let [from, until] = [range.start, range.end].map(|bound| {
            let head = Head::of(bound);
            move |key: &Key| {
                key.head
                    .cmp(&head)
                    .then_with(|| key.span.of(bytes).cmp(bound))
                    .is_lt()
            }
        });
        let runs = self.runs().map(move |run| {
            run[run.partition_point(from)..]
                .iter()
                .take_while(move |key| until(key))
        });
        merged(runs, bytes)
    }

    fn runs(&self) -> impl Iterator<Item = &[Key]> {
        let mut rest = &self.keys[..];
        std::iter::from_fn(move || {
            let run;
            (rest, run) = rest.split_at(start_of_last_run(rest.len()));
            (!run.is_empty()).then_some(run)
        })
    }
}

/// In a list of so many keys.
fn start_of_last_run(count: usize) -> usize {
    count.saturating_sub(1 << (count | MAX_RUN).trailing_zeros())
}

fn merged<'a>(
    runs: impl Iterator<Item = impl IntoIterator<Item = &'a Key>>,
    bytes: &[u8],
) -> impl Iterator<Item = Span> {
    runs.kmerge_by(|a, b| a.compare(b, bytes).is_lt())
        .map(|key| key.span)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The keys are made of few letters, zero among them, so that many have equal heads or differ only by padding.
    #[test]
    fn keys_come_in_order_whatever_their_number() {
        let mut random = StdRng::seed_from_u64(1);
        let mut random_key = || {
            let length = random.random_range(0..24);
            Vec::from_iter((0..length).map(|_| random.random_range(0..2u8) * 255))
        };
        let (mut order, mut bytes, mut model) = (KeyOrder::default(), Vec::new(), BTreeSet::new());
        while model.len() < 3 * MAX_RUN + 100 {
            let key = random_key();
            if !model.insert(key.clone()) {
                continue;
            }
            order.insert(Span::append(&mut bytes, &key), &bytes);
            if model.len() < 300 || model.len() % (MAX_RUN / 2) < 2 {
                let mut bounds = [random_key(), random_key()];
                bounds.sort();
                let [from, until] = bounds;
                let found = order
                    .range(&from[..]..&until[..], &bytes)
                    .map(|key| key.of(&bytes));
                assert!(found.eq(model.range(from.clone()..until.clone())));
                assert!(order.all(&bytes).map(|key| key.of(&bytes)).eq(&model));
            }
        }
    }
}
