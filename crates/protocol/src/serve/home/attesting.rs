//! A home's part in [attesting](cartwheel_causal::Row::unattested) the removals of a busy cart, while its contexts may cross a cut.
//!
//! A removal asks its replicas which of the home's dead dots they have too. Those that W confirm are saved, and the cart's next
//! removal carries their attestations. So that takes no message and no write of its own.

use cartwheel_causal::{Row, Trace, Weight};
use cartwheel_ring::{Key, NodeId, Owners, Partition};

use crate::serve::{Standing, Turn};
use crate::{Level, Map};

/// A cart has none until one home has saved so many of its removals. Few carts do, and the others leave few burials.
const LEAST_REMOVALS: u64 = 8;
/// With more runs than this in all, what is due is forgotten. A cart's next removal finds it out again.
const MOST_RUNS: usize = 1 << 16;

/// What one removal finds out of some dead dots.
pub(super) struct Inquiry {
    pub dots: Row,
    weight: Weight,
    /// How many answers it needs, and whose count, unless all do.
    needed: usize,
    owners: Option<Owners>,
    /// The replicas that have the removal on disk, each with the dots that were not dead there.
    answers: Vec<(NodeId, Row)>,
}

impl Inquiry {
    /// `row` is the home's, with all that the removal ends.
    pub fn new(turn: &Turn, partition: Partition, row: &Row) -> Self {
        let (owners, w) = (turn.view.ring().owners(partition), turn.settings.w);
        let (weight, needed, owners) = match turn.reaches_most_owners(partition) {
            true => (
                Weight::MostOwners,
                w.max(owners.len() / 2 + 1),
                Some(owners),
            ),
            false => (Weight::AnyDisks, w, None),
        };
        Self {
            dots: row.unattested(weight),
            weight,
            needed,
            owners,
            answers: Vec::new(),
        }
    }

    pub fn hear(&mut self, from: NodeId, not_dead: &Row) {
        let counts = self.owners.as_ref().is_none_or(|it| it.contains(&from));
        if counts && self.answers.iter().all(|(node, _)| *node != from) {
            self.answers.push((from, not_dead.clone()));
        }
    }

    /// It goes by the best answers. A stand-in that is new has few of the dots.
    fn attestations(mut self) -> Option<Row> {
        self.answers.sort_by_cached_key(|(_, it)| it.weight());
        let best = self.answers.get(..self.needed)?.iter();
        let saved = best.fold(self.dots, |dots, (_, not_dead)| dots.without(not_dead));
        Some(saved.attestations(self.weight))
    }
}

/// The attestations that wait for the next removal of their carts.
#[derive(Default)]
pub(super) struct Attestations {
    due: Map<Key, Row>,
    runs: usize,
}

impl Attestations {
    /// Whether a removal with this `trace` takes part.
    pub fn are_wanted(turn: &Turn, partition: Partition, trace: Trace) -> bool {
        let is_silent = |it: &_| turn.peers.link(*it) == Standing::Silent;
        turn.settings.level >= Level::V14
            && trace.place_in_its_lane() >= LEAST_REMOVALS
            && turn.view.ring().owners(partition).iter().any(is_silent)
    }

    pub fn take(&mut self, key: &Key) -> Row {
        let due = self.due.remove(key).unwrap_or_default();
        self.runs -= due.run_count();
        due
    }

    pub fn conclude(&mut self, key: &Key, inquiry: Inquiry) {
        let due = self
            .take(key)
            .merge(&inquiry.attestations().unwrap_or_default());
        if self.runs > MOST_RUNS {
            *self = Self::default();
        }
        if !due.is_empty() {
            self.runs += due.run_count();
            self.due.insert(key.clone(), due);
        }
    }
}
