//! Telling the far side of a cut which removals are saved, so that it need not keep them as [burials](crate::burials).
//!
//! An edit whose context has crossed a cut buries all that context's dead dots, since any may be half of a request that was never
//! saved. The far side cannot tell, so its burials would grow with each such edit, in ever smaller pieces.
//!
//! A dot that is dead on W disks will be dead everywhere, whatever else happens. A home that has found so **attests** it, with a dead
//! dot that has the same counter and lane number under the **attester** of its actor. Those travel in contexts like any dead dots.
//! An owner that has many burials takes the attested ones for dead, and they join into one run for each lane.
//!
//! That must show no half of a request, so no other owner may have such a dot live and lack the rest. An attestation therefore has a
//! [`Weight`], and each weight has its own attester.
//!
//! ```text
//! lane 7f3a        0..9 dead   9..10 "pen"
//! its attester's   0..7 dead                     the removal of 7..9 may yet be lost
//! ```

use crate::dots::Dots;
use crate::{Actor, Lane, Row, Span};

/// Who had a dot dead when it was attested.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weight {
    /// Most of its owners. One that is cut off from them may go by that.
    MostOwners,
    /// Any W disks. Only an owner that has just had the row of another, and reaches most, may go by that.
    AnyDisks,
}

impl Weight {
    pub(crate) const ALL: [Self; 2] = [Self::MostOwners, Self::AnyDisks];

    /// So an attester is as unlikely to be another actor as if it had been drawn.
    fn stride(self) -> u64 {
        match self {
            Self::MostOwners => 0x2545_f491_4f6c_dd1d,
            Self::AnyDisks => 0x94d0_49bb_1331_11eb,
        }
    }

    /// Those that are at least as good.
    fn or_more(self) -> &'static [Self] {
        &Self::ALL[..=self as usize]
    }
}

impl Actor {
    pub(crate) fn attester(self, weight: Weight) -> Self {
        self.stepped(weight.stride())
    }

    /// The actors whose attester this would be.
    fn attested(self) -> [Self; 2] {
        Weight::ALL.map(|it| self.stepped(it.stride().wrapping_neg()))
    }
}

impl Lane {
    /// Whether its dots are only ever dead, whichever row has them. Those of an attester are too.
    fn is_for_markers(self) -> bool {
        self.shadowed().is_some() || self.holds_a_time()
    }
}

fn attestation(span: Span, weight: Weight) -> Span {
    let lane = span.lane.actor().attester(weight).lane(span.lane.number());
    Span { lane, ..span }
}

impl Dots {
    /// It can tell only if it has a dot of the actor that is attested.
    fn is_an_attester(&self, actor: Actor) -> bool {
        actor.attested().iter().any(|it| self.has_any_of(*it))
    }

    /// Tells for each span whether it is a marker's. It looks an actor up once for all its spans in a row.
    fn marker_test(&self) -> impl FnMut(&Span) -> bool {
        let mut last = None;
        move |span| {
            span.lane.is_for_markers() || {
                let actor = span.lane.actor();
                let known = last.filter(|(it, _)| *it == actor);
                (last.insert(known.unwrap_or_else(|| (actor, self.is_an_attester(actor))))).1
            }
        }
    }

    /// Those of a context's dead dots that no field can have. It finds none unless the cart has attestations.
    pub(crate) fn markers_beside_attestations(&self) -> Self {
        let (mut actors, mut last) = (self.spans().map(|it| it.lane.actor()), None);
        match actors.any(|it| last.replace(it) != Some(it) && self.is_an_attester(it)) {
            true => self.spans().filter(self.marker_test()).collect(),
            false => Self::default(),
        }
    }

    /// Those that have their attestations among the `known` dead dots.
    fn attested_by(&self, known: &Self, least: Weight) -> Self {
        let issued = self.spans().filter(|it| !it.lane.is_for_markers());
        let parts = issued.flat_map(|span| {
            let lane = span.lane;
            let found =
                (least.or_more().iter()).flat_map(move |it| known.within(attestation(span, *it)));
            found.map(move |it| Span { lane, ..it })
        });
        parts.collect()
    }
}

impl Row {
    /// Its dead dots that contexts carry, and that have no attestation of this weight or more.
    #[must_use]
    pub fn unattested(&self, least: Weight) -> Self {
        let dead = Dots::from_iter(self.dead().spans());
        let carried = self.dead().without(&self.sealed());
        let mut is_a_marker = dead.marker_test();
        let carried = Dots::from_iter(carried.spans().filter(|it| !is_a_marker(it)));
        Self::of_dead(&carried.without(&carried.attested_by(&dead, least)))
    }

    /// The attestations of these [unattested](Self::unattested) dots.
    #[must_use]
    pub fn attestations(&self, weight: Weight) -> Self {
        Self::killing(self.spans().map(|it| attestation(it, weight)))
    }

    /// The dots that it buries and that are attested, as dead.
    #[must_use]
    pub fn attested_burials(&self, least: Weight) -> Self {
        let buried = self.burials.dots();
        let known = buried.or(&self.dead().spans().collect());
        Self::of_dead(&buried.attested_by(&known, least))
    }

    pub(crate) fn is_an_attester(&self, actor: Actor) -> bool {
        (actor.attested().iter()).any(|it| !self.runs_of(*it).is_empty())
    }
}
