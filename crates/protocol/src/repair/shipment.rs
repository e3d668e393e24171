//! Fetching most of a partition in [crates](crate::store::Crate), for a [walk](super::walk) that has found this node to lack it.
//!
//! It only saves work. The walk then begins again, and that alone earns a vote. So whatever cuts a shipment short, the rows that it has
//! unloaded stay, and the next walk passes over them.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::Partition;

use super::Turn;
use super::fetches::Load;
use super::walk::Abandoned;
use crate::store::{CRATE_BYTES, Crate, HashRange, LOAD_BYTES, Parcel};

/// With less than this left to fetch, a table would cost more in syncs and files than it saves.
pub(super) const LEAST_BYTES: f64 = (1 << 20) as f64;
/// Two megabytes on the wire, as for a walk's loads.
pub(super) const MAX_REQUESTS: usize = 24;
/// A byte in a crate takes about this share of the time that one takes which is merged.
pub(super) const BYTES_PER_CREDIT: i64 = 8;
/// A request aims at this share of a crate, so that few leave a rest.
const FILL: f64 = 0.9;

pub(super) struct Shipment {
    partition: Partition,
    unasked: BTreeSet<HashRange>,
    /// The source's bytes at each position, by the last crate.
    density: f64,
    /// By their first positions.
    arrived: BTreeMap<u32, Crate>,
    arrived_bytes: usize,
    /// The first position that has yet to be unloaded.
    next: Option<u32>,
    /// It is among the few that may ask.
    pub is_admitted: bool,
    pub is_unloading: bool,
    /// The last first.
    left_over: Vec<Parcel>,
}

impl Shipment {
    pub fn new(partition: Partition, stretch: HashRange, density: f64) -> Self {
        Self {
            partition,
            unasked: [stretch].into(),
            density,
            arrived: BTreeMap::new(),
            arrived_bytes: 0,
            next: Some(stretch.first()),
            is_admitted: false,
            is_unloading: false,
            left_over: Vec::new(),
        }
    }

    /// Whether it has crates in memory, or is yet to get some.
    pub fn is_gathering(&self) -> bool {
        self.next.is_some()
    }

    pub fn is_done(&self) -> bool {
        self.next.is_none() && !self.is_unloading && self.left_over.is_empty()
    }

    /// The stretch to ask for next, and the most bytes. One table's crates may gather while the last's are unloaded.
    pub fn wanted(&self, turn: &Turn, largest_load: usize) -> Option<(HashRange, usize)> {
        let stretch = self.unasked.first().filter(|_| self.is_admitted)?;
        let is_gap = self.arrived.range(stretch.first()..).next().is_some();
        let most_bytes = match largest_load {
            LOAD_BYTES => CRATE_BYTES,
            less => less,
        };
        let positions = FILL * most_bytes as f64 / self.density;
        (is_gap || self.arrived_bytes < turn.store.table_bytes())
            .then(|| (stretch.first_positions(positions as u64), most_bytes))
    }

    pub fn note_asked(&mut self, asked: HashRange) {
        let whole = self.unasked.pop_first().expect("it was the first");
        self.unasked.extend(whole.after(asked.last()));
    }

    pub fn take(&mut self, asked: HashRange, arrived: Option<Crate>) -> Result<(), Abandoned> {
        let Some(arrived) = arrived else {
            (self.unasked, self.arrived, self.next) = Default::default();
            return Ok(());
        };
        if !asked.contains(arrived.last) {
            return Err(Abandoned);
        }
        (self.unasked).extend(asked.after(arrived.last).filter(|_| self.next.is_some()));
        let covered = HashRange::between(asked.first(), arrived.last);
        // Neither a short rest nor one large row tells much.
        let (weight, found) = (
            CRATE_BYTES.min(arrived.bytes.max(LOAD_BYTES)),
            arrived.bytes,
        );
        let found = (found as f64 / covered.width() as f64).min(2.0 * self.density);
        self.density += (found - self.density) * weight as f64 / (2 * CRATE_BYTES) as f64;
        self.arrived_bytes += arrived.bytes;
        self.arrived.insert(asked.first(), arrived);
        Ok(())
    }

    /// Gives the store the first crates, once they make a table or are the last.
    pub fn unload(&mut self, turn: &mut Turn) {
        let is_free = turn.store.can_unload() && self.left_over.is_empty();
        let is_due = self.unasked.is_empty() || self.arrived_bytes >= turn.store.table_bytes();
        let Some(first) = self.next.filter(|_| is_free && is_due) else {
            return;
        };
        let (mut next, mut count, mut bytes) = (self.next, 0, 0);
        while let Some(arrived) = next.and_then(|it| self.arrived.get(&it)) {
            (next, count, bytes) = (
                arrived.last.checked_add(1),
                count + 1,
                bytes + arrived.bytes,
            );
        }
        if next.is_none() || bytes >= turn.store.table_bytes() {
            let crates = (0..count).filter_map(|_| Some(self.arrived.pop_first()?.1));
            let stretch = HashRange::between(first, next.map_or(u32::MAX, |it| it - 1));
            turn.store.unload(self.partition, stretch, crates.collect());
            (self.next, self.is_unloading) = (next, true);
            self.arrived_bytes -= bytes;
        }
    }

    pub fn note_unloaded(&mut self, mut left_over: Vec<Parcel>) {
        left_over.reverse();
        (self.left_over, self.is_unloading) = (left_over, false);
    }

    /// So many of the rows that are left over, to be merged.
    pub fn take_slice(&mut self, most: usize) -> Option<Load> {
        let rest = self.left_over.len().saturating_sub(most);
        let open = |mut parcel: Parcel| {
            let row = parcel.open()?;
            parcel.take_receipts_for_aged(&row);
            Some((parcel, row))
        };
        let rows = Vec::from_iter(self.left_over.drain(rest..).rev().filter_map(open));
        (!rows.is_empty()).then(|| Load {
            rows,
            ..Load::default()
        })
    }
}
