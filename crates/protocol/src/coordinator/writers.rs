//! The clients who share one write: what each asked for, what that comes to together, and each one's answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Change, Dot, Item, Need, Row, apply, needs};
use cartwheel_ring::{Domain, Key};
use smallvec::SmallVec;

use super::convoy::{Convoys, FULL_WEIGHT};
use crate::local::Local;
use crate::replica::ReceiptId;
use crate::store::{Digest, Parcel};
use crate::{Edit, Saved, Ticket, Write};

pub(super) type WriteConvoys = Convoys<Destination, Writer>;

/// So many new units weigh as much as a byte, which keeps a convoy's sum of them within a [`Need`].
const UNITS_PER_BYTE: usize = u32::MAX as usize / FULL_WEIGHT;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Destination {
    pub key: Key,
    pub w: usize,
}

/// One client's write, in the terms that carts and objects share.
pub(super) struct Writer {
    pub ticket: Ticket,
    changes: Vec<Change>,
    value: Option<Bytes>,
    context: Option<Row>,
    pub report: bool,
    /// Until it has claimed its dots, if it may be a retry.
    pub receipt: Option<(ReceiptId, Digest)>,
    /// The dots that it has yet to get.
    needs: Vec<Need>,
    /// The dots that it has got, and then its whole delta.
    row: Row,
    /// Added to the updated context, so that a client who only ever writes gathers no gaps.
    issuers_dead: Option<Arc<Row>>,
    may_have_twin: bool,
}

impl Writer {
    pub fn start(local: &Local, convoys: &mut WriteConvoys, ticket: Ticket, write: Write) {
        let Write { key, edit, context, w, idempotency_key, report } = write;
        let receipt = idempotency_key.map(|name| {
            let request =
                postcard::to_stdvec(&(&edit, &context)).expect("a request can be written to memory");
            let hasher = &local.settings.layout.hasher;
            (ReceiptId::new(hasher, &key, &name), Digest(hasher.hash64(Domain::Request, [&request[..]])))
        });
        let (changes, value) = match edit {
            Edit::Cart(changes) => (changes, None),
            Edit::Put(value) => {
                (vec![Change::Clear, Change::Add { item: Item::new(), quantity: 1 }], Some(value))
            }
            Edit::Delete => (vec![Change::Clear], None),
        };
        let (needs, row) = (needs(context.as_ref().unwrap_or(&Row::default()), &changes), Row::default());
        // A write with no new dots is the same delta at every attempt, so it needs no claim either.
        let receipt = receipt.filter(|_| !needs.is_empty());
        let writer = Self {
            ticket,
            changes,
            value,
            context,
            report,
            receipt,
            needs,
            row,
            issuers_dead: None,
            may_have_twin: false,
        };
        writer.join(local, convoys, Destination { key, w: w.unwrap_or(local.settings.w) });
    }

    pub fn join(self, local: &Local, convoys: &mut WriteConvoys, destination: Destination) {
        let weight = self.weight();
        convoys.join(local.now, destination, self, weight);
    }

    pub fn needs_dots(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn has_context(&self) -> bool {
        self.context.is_some()
    }

    /// Roughly the bytes that it adds to a convoy's messages. Contexts mostly repeat each other.
    fn weight(&self) -> usize {
        let names = self.changes.iter().map(|change| match change {
            Change::Add { item, .. } | Change::Set { item, .. } => item.len(),
            Change::Remove { .. } | Change::Clear => 0,
        });
        let units = self.needs.iter().map(|need| (need.units as usize).div_ceil(UNITS_PER_BYTE));
        names.chain(units).sum::<usize>()
            + self.value.as_ref().map_or(0, Bytes::len)
            + self.context.as_ref().map_or(0, Row::run_count)
    }

    /// Takes the dots that all attempts at this write are to use.
    pub fn agreed(&mut self, dots: Row, is_sure: bool) {
        (self.row, self.may_have_twin) = (dots, !is_sure);
    }

    pub fn dots(&self) -> &Row {
        &self.row
    }

    pub fn saved(self, known: Option<&Arc<Row>>, degraded: bool) -> Saved {
        let update = |old: Row| match &self.issuers_dead {
            Some(dead) => old.merge(&self.row).merge(dead),
            None => old.merge(&self.row),
        };
        Saved {
            token: self.row.nameless(),
            context: self.context.map(update),
            known: known.filter(|_| self.report).cloned(),
            degraded: degraded || self.may_have_twin,
        }
    }
}

/// What to lease: each item once, so that a line's adds share a run.
pub(super) fn needs_of(writers: &[Writer]) -> Vec<Need> {
    let mut needs: Vec<Need> = writers.iter().flat_map(|writer| writer.needs.iter().cloned()).collect();
    needs.sort_unstable_by(|a, b| a.item.cmp(&b.item));
    needs.dedup_by(|next, sum| (next.item == sum.item).then(|| sum.units += next.units).is_some());
    needs
}

/// Gives each writer its part of a lease.
pub(super) fn deal(writers: &mut [Writer], dots: Row, dead: Row) {
    let dead = (!dead.is_empty()).then(|| Arc::new(dead.dead()));
    let hands =
        dots.deal(writers.iter().filter(|writer| writer.needs_dots()).map(|writer| &writer.needs[..]));
    for (writer, hand) in writers.iter_mut().filter(|writer| writer.needs_dots()).zip(hands) {
        (writer.row, writer.needs, writer.issuers_dead) = (hand, Vec::new(), dead.clone());
    }
}

/// Turns each writer's dots into its delta, and returns the merge of them all, also as a parcel.
pub(super) fn pack(key: &Key, writers: &mut [Writer]) -> (Parcel, Row) {
    let mut values = BTreeMap::new();
    for writer in &mut *writers {
        values.extend(
            writer.value.take().and_then(|value| writer.row.live_dots(Dot::FIRST).zip([value]).next()),
        );
        if let Some(context) = &writer.context {
            writer.row = apply(context, &writer.changes, &writer.row);
        }
    }
    let delta =
        Row::merge_all(&mut writers.iter().map(|writer| writer.row.clone()).collect::<SmallVec<[_; 1]>>());
    // One writer may have replaced the very version that another is retrying.
    let live = delta.live_dots(Dot::FIRST).take(values.len());
    let values = live.filter_map(|dot| values.remove_entry(&dot)).collect();
    (Parcel { key: key.clone(), row: delta.encode().into(), values }, delta)
}
