//! Judges each write that is refused because its cart is full. The history checker sees to it that such a write never appears.
//!
//! - A read made then can have shown the cart so full that the write would pass the limit.
//! - The write is no retry of one that an owner had stored, or that fallbacks had while every node was in reach.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cartwheel_causal::{Change, Field, Row};
use cartwheel_checker::{FaultKind, OperationId, SECOND, Time};
use cartwheel_protocol::{Edit, Refusal, Reply, Request};
use cartwheel_ring::Key;

use super::{Cluster, Host};

/// As the contract says, and not as the code under test does.
const LINE_BYTES: usize = 24;
/// How long after a fault a write on fallbacks may still be unknown to its owners.
const NEWS_OF_A_HEAL: Time = 2 * SECOND;

/// Every write to a cart that a node has been given, except those that were refused as too large.
#[derive(Default)]
pub(super) struct CartWrites(BTreeMap<Key, BTreeMap<OperationId, CartWrite>>);

struct CartWrite {
    changes: Vec<Change>,
    idempotency_key: Option<Bytes>,
    /// The cart's owners, as its coordinator knew them.
    owners: Vec<Host>,
    /// The earlier writes of which no replica could show anything when this one was sent.
    gone: BTreeSet<OperationId>,
    /// An earlier attempt at it that had been saved on the same owners by then.
    retries: Option<OperationId>,
    /// The same, if that attempt was degraded.
    retries_degraded: Option<OperationId>,
    saved: Option<SavedWrite>,
}

struct SavedWrite {
    /// The dots that it made.
    dots: Row,
    degraded: bool,
}

impl Cluster {
    pub(super) fn note_cart_write(
        &mut self,
        id: OperationId,
        coordinator: Host,
        request: &Request,
    ) {
        let Request::Write(write) = request else {
            return;
        };
        let Edit::Cart(changes) = &write.edit else {
            return;
        };
        // Only a small limit is within reach of many writes, so other runs are spared this work.
        if !self.shape.audit
            || self.shape.max_cart_bytes >= cartwheel_protocol::DEFAULT_MAX_CART_BYTES
        {
            return;
        }
        let owners = self.owners_at(coordinator, &write.key);
        let rows: Vec<Row> = self
            .hosts()
            .map(|host| self.ledger.row(host, &write.key))
            .collect();
        let has_ended = |dots: &Row| {
            let is_live_in = |row: &Row| dots.without(&row.without(&row.ended())) != *dots;
            owners
                .iter()
                .all(|owner| dots.without(&rows[*owner]).is_empty())
                && !rows.iter().any(is_live_in)
        };
        // A keyed write may have a twin with other dots.
        let is_gone = |earlier: &CartWrite| {
            earlier.idempotency_key.is_none()
                && earlier
                    .saved
                    .as_ref()
                    .is_some_and(|saved| has_ended(&saved.dots))
        };
        let is_saved_attempt = |earlier: &CartWrite, degraded: bool| {
            write.idempotency_key.is_some()
                && (&earlier.idempotency_key, &earlier.owners) == (&write.idempotency_key, &owners)
                && earlier
                    .saved
                    .as_ref()
                    .is_some_and(|saved| saved.degraded == degraded)
        };
        let writes = self.cart_writes.0.entry(write.key.clone()).or_default();
        let gone = writes
            .iter()
            .filter(|(_, earlier)| is_gone(earlier))
            .map(|(id, _)| *id)
            .collect();
        let [retries, retries_degraded] = [false, true].map(|degraded| {
            let mut earlier = writes.iter();
            earlier.find_map(|(id, earlier)| is_saved_attempt(earlier, degraded).then_some(*id))
        });
        let (changes, idempotency_key) = (changes.clone(), write.idempotency_key.clone());
        writes.insert(
            id,
            CartWrite {
                changes,
                idempotency_key,
                owners,
                gone,
                retries,
                retries_degraded,
                saved: None,
            },
        );
    }

    /// Panics if the write was refused as too large without cause.
    pub(super) fn judge_cart_write(&mut self, id: OperationId, key: &Key, reply: &Reply) {
        let writes = self
            .cart_writes
            .0
            .get_mut(key)
            .filter(|writes| writes.contains_key(&id));
        let is_refused = matches!(reply, Reply::Refused(Refusal::CartFull { .. }));
        let Some(writes) = writes else {
            return assert!(
                !is_refused || !self.shape.audit,
                "#{id} was refused as too large, under the default limit"
            );
        };
        if let (Reply::Saved(saved), Some(write)) = (reply, writes.get_mut(&id)) {
            let dots = saved.token.without(&saved.token.ended());
            write.saved = Some(SavedWrite {
                dots,
                degraded: saved.degraded,
            });
        }
        if !is_refused {
            return;
        }
        let write = writes.remove(&id).expect("it was noted");
        // A lost disk can bring back what was gone, and can take a record with it.
        let has_lost_a_disk = self
            .history
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::DiskLost { .. }));

        let may_show = writes
            .iter()
            .filter(|(id, _)| has_lost_a_disk || !write.gone.contains(id));
        let most = size_of_lines(
            may_show
                .flat_map(|(_, other)| &other.changes)
                .chain(&write.changes),
        );
        assert!(
            most > self.shape.max_cart_bytes,
            "write #{id} was refused, but its cart would have had {most} bytes at most"
        );
        let began = self.operation(id).start;
        let is_whole =
            (self.history.faults.iter()).all(|it| it.end.saturating_add(NEWS_OF_A_HEAL) < began);
        let retries = write
            .retries
            .or(write.retries_degraded.filter(|_| is_whole));
        if let Some(saved) = retries.filter(|_| !has_lost_a_disk) {
            panic!(
                "write #{id} was refused as too large, though it retries the saved write #{saved}"
            );
        }
    }
}

/// The size of a cart in which everything that these changes make is live.
fn size_of_lines<'a>(changes: impl Iterator<Item = &'a Change>) -> usize {
    let mut lines = BTreeMap::<&Field, Vec<&Bytes>>::new();
    for change in changes {
        // A lowering that goes below zero keeps its line, even once the adds have gone.
        if let Change::Add { field, .. }
        | Change::Lower {
            field, owed: 1.., ..
        } = change
        {
            lines.entry(field).or_default();
        } else if let Change::Set { field, value } = change {
            lines.entry(field).or_default().push(value);
        }
    }
    let size = |(field, values): (&Field, Vec<&Bytes>)| {
        LINE_BYTES + field.len() + values.into_iter().map(Bytes::len).sum::<usize>()
    };
    lines.into_iter().map(size).sum()
}
