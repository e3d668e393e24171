//! Fetching the labels for the stripped copies of a large cart that a read has found.
//!
//! The holder of each copy that calls for new labels is asked for them, nearest first, a load at a time. The last
//! load brings the holder's row as it is at that moment. That covers the copy which the quorum counted, so the
//! answer is as fresh as the quorum's; and it is one row, so it has all of a write or none.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Field, LabelSet, Row};
use cartwheel_ring::{Key, NodeId};

use crate::local::Local;
use crate::membership::Wait;
use crate::message::{Id, ReplicaRequest};
use crate::store::{LabelsLoad, LabelsWanted, LoadSize};
use crate::timing::large_carts::{
    ASK_ANOTHER_HOLDER_AFTER, GIVE_UP_AFTER, PAUSE_BETWEEN_OWN_LOADS, PAUSE_PER_RUN,
};
use crate::{Pieces, Time, Traffic};

/// The most, and the least, that the size of a cart is guessed to be, for each byte of it that has come.
const GUESS_FACTORS: std::ops::RangeInclusive<f64> = 1.5..=64.0;

/// A stripped row, and the node that it came from.
#[derive(Clone)]
pub(super) struct HeldCopy {
    pub holder: NodeId,
    pub row: Arc<Row>,
}

/// How far a gather has got.
pub(super) enum Gathered {
    NotYet,
    All(Pieces),
    /// It has more than it was given room for, and the whole would be about so many bytes.
    TooLarge {
        bytes: usize,
    },
    /// The only holder of some copy fell silent, or no longer has what it had.
    HolderLost,
}

/// The progress of one or several reads in fetching labels.
pub(super) struct Gather {
    key: Key,
    /// Every field, if absent.
    fields: Option<Vec<Field>>,
    /// Those that `row` has yet to cover. The last one's holder is being asked.
    copies: Vec<HeldCopy>,
    /// The merge of the rows whose labels have all come.
    row: Row,
    loads: Vec<LabelSet>,
    /// Which labels are in `loads`, and the memory that they take.
    have: LabelSet,
    bytes: usize,
    size: LoadSize,
    asked: Option<Asked>,
    not_before: Time,
    /// Whether the holder being asked has turned out to have an older row than it had.
    has_holder_regressed: bool,
}

/// A request that has no reply yet.
struct Asked {
    id: Id,
    first: Time,
    again: Time,
}

impl Gather {
    pub fn new(local: &Local, key: Key, fields: Option<Vec<Field>>, mut copies: Vec<HeldCopy>) -> Self {
        copies.sort_by_key(|copy| std::cmp::Reverse(local.remoteness(copy.holder)));
        Self {
            key,
            fields,
            copies,
            row: Row::default(),
            loads: Vec::new(),
            have: LabelSet::default(),
            bytes: 0,
            size: LoadSize::default(),
            asked: None,
            not_before: local.now,
            has_holder_regressed: false,
        }
    }

    pub fn awaits(&self, id: Id) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.id == id)
    }

    /// Takes in the reply to the request that it [awaits](Self::awaits).
    pub fn pulled(&mut self, local: &mut Local, load: LabelsLoad) {
        let Some(copy) = self.copies.last() else { return };
        self.asked = None;
        self.size.received(&load.labels, &copy.row);
        self.have = self.have.union(&load.labels.nameless());
        self.bytes += Pieces::bytes_of(&load.labels);
        local.counters.gathered_label_bytes += load.labels.label_bytes() as u64;
        self.loads.push(load.labels);
        match load.row {
            Some(row) if row.covers(&copy.row) => self.row = self.row.merge(&row),
            Some(_) => self.has_holder_regressed = true,
            None => {
                // A request to itself is answered within the event, which would then last until the cart's end.
                let pause = if copy.holder == local.me { PAUSE_BETWEEN_OWN_LOADS } else { Duration::ZERO };
                let runs = copy.row.missing_labels().run_count();
                self.not_before = local.now + pause.max(PAUSE_PER_RUN * runs as u32);
            }
        }
    }

    pub fn advance(&mut self, local: &mut Local, max_bytes: usize) -> Gathered {
        let is_due = self.asked.as_ref().map_or(self.not_before, |asked| asked.again) <= local.now;
        if !is_due {
            return Gathered::NotYet;
        }
        if self.is_holder_failing(local) {
            if !self.has_another_holder() {
                return Gathered::HolderLost;
            }
            self.copies.pop();
            self.asked = None;
            self.has_holder_regressed = false;
        }
        let passed = self.row.labels_passed();
        while let Some(copy) =
            self.copies.pop_if(|copy| copy.row.missing_labels().without(&passed).is_empty())
        {
            self.row = self.row.merge(&copy.row);
        }
        match self.copies.last() {
            None => {
                Gathered::All(Pieces::new(std::mem::take(&mut self.row), std::mem::take(&mut self.loads)))
            }
            Some(copy) if self.bytes > max_bytes => Gathered::TooLarge { bytes: self.guess_bytes(&copy.row) },
            Some(copy) => {
                self.ask(local, copy.holder, &passed);
                Gathered::NotYet
            }
        }
    }

    fn is_holder_failing(&self, local: &Local) -> bool {
        let (Some(asked), Some(copy)) = (&self.asked, self.copies.last()) else {
            return self.has_holder_regressed;
        };
        let waited = local.now - asked.first;
        let is_doubtful = waited >= ASK_ANOTHER_HOLDER_AFTER;
        waited >= GIVE_UP_AFTER
            || !local.liveness.is_reachable(copy.holder, local.now)
            || (self.has_another_holder() && (is_doubtful || local.is_suspect(copy.holder)))
    }

    /// Whether the answer can do without the copy whose holder is being asked.
    fn has_another_holder(&self) -> bool {
        self.copies
            .split_last()
            .is_some_and(|(copy, others)| others.iter().any(|other| other.row.covers(&copy.row)))
    }

    fn ask(&mut self, local: &mut Local, holder: NodeId, passed: &LabelSet) {
        let (id, first, traffic) = match &self.asked {
            Some(asked) => (asked.id, asked.first, Traffic::Hedge),
            None => (local.new_id(), local.now, Traffic::Request),
        };
        let patience = local.liveness.patience(holder, Wait::Network).max((local.now - first) / 2);
        self.asked = Some(Asked { id, first, again: local.now + patience });
        let wanted = LabelsWanted {
            key: self.key.clone(),
            fields: self.fields.clone(),
            have: self.have.union(passed),
            room: self.size.bytes(LoadSize::usual(&local.settings)),
        };
        local.ask(holder, traffic, ReplicaRequest::Labels { id, wanted });
    }

    /// Nobody knows a cart's size, so this goes by the share of its dots that have their labels.
    fn guess_bytes(&self, row: &Row) -> usize {
        let dots = |labels: &LabelSet| labels.live.spans().map(|span| span.units() as f64).sum::<f64>();
        let factor = dots(&row.missing_labels()) / dots(&self.have).max(1.0);
        let most = if self.fields.is_some() { 4.0 } else { *GUESS_FACTORS.end() };
        (self.bytes as f64 * factor.clamp(*GUESS_FACTORS.start(), most)) as usize
    }
}
