//! Telling the far side of a cut which removals are saved, so that it need not keep them as [burials](crate::burials).
//!
//! An edit whose context has crossed a cut buries all that context's dead dots, since any may be half of a request that was never
//! saved. The far side cannot tell, so its burials would grow with each such edit, in ever smaller pieces.
//!
//! A dot that is dead on W disks will be dead everywhere, whatever else happens. A home that has found so **attests** it, with a dead
//! dot that has the same counter and lane number under the **attester** of its actor. Those travel in contexts like any dead dots.
//! An owner that has many burials takes the attested ones for dead, and they join into one run for each lane.
//!
//! ```text
//! lane 7f3a        0..9 dead   9..10 "pen"
//! its attester's   0..7 dead                     the removal of 7..9 may yet be lost
//! ```

use crate::dots::Dots;
use crate::{Actor, Lane, Row, Span};

/// So an attester is as unlikely to be another actor as if it had been drawn.
const STRIDE: u64 = 0x2545_f491_4f6c_dd1d;

impl Actor {
    pub(crate) fn attester(self) -> Self {
        self.stepped(STRIDE)
    }

    /// The actor whose attester this would be.
    fn attested(self) -> Self {
        self.stepped(STRIDE.wrapping_neg())
    }
}

impl Lane {
    /// Whether its dots are only ever dead, whichever row has them. Those of an attester are too.
    fn is_for_markers(self) -> bool {
        self.shadowed().is_some() || self.holds_a_time()
    }
}

fn attestation(span: Span) -> Span {
    let lane = span.lane.actor().attester().lane(span.lane.number());
    Span { lane, ..span }
}

impl Dots {
    /// It can tell only if it has a dot of the actor that is attested.
    fn is_an_attester(&self, actor: Actor) -> bool {
        self.has_any_of(actor.attested())
    }

    fn is_a_marker(&self, span: Span) -> bool {
        span.lane.is_for_markers() || self.is_an_attester(span.lane.actor())
    }

    /// Those of a context's dead dots that no field can have. It finds none unless the cart has attestations.
    pub(crate) fn markers_beside_attestations(&self) -> Self {
        let mut actors = self.spans().map(|it| it.lane.actor());
        match actors.any(|it| self.is_an_attester(it)) {
            true => self.spans().filter(|it| self.is_a_marker(*it)).collect(),
            false => Self::default(),
        }
    }

    /// Those that have their attestations among the `known` dead dots.
    fn attested_by(&self, known: &Self) -> Self {
        let issued = self.spans().filter(|it| !it.lane.is_for_markers());
        let parts = issued.flat_map(|span| {
            let lane = span.lane;
            (known.within(attestation(span))).map(move |it| Span { lane, ..it })
        });
        parts.collect()
    }
}

impl Row {
    /// Its dead dots that contexts carry, and that have no attestation.
    #[must_use]
    pub fn unattested(&self) -> Self {
        let dead = Dots::from_iter(self.dead().spans());
        let carried = self.dead().without(&self.sealed());
        let carried = Dots::from_iter(carried.spans().filter(|it| !dead.is_a_marker(*it)));
        Self::of_dead(&carried.without(&carried.attested_by(&dead)))
    }

    /// The attestations of these [unattested](Self::unattested) dots. They must be dead on W disks.
    #[must_use]
    pub fn attestations(&self) -> Self {
        Self::killing(self.spans().map(attestation))
    }

    /// The dots that it buries and that are attested, as dead.
    #[must_use]
    pub fn attested_burials(&self) -> Self {
        let buried = self.burials.dots();
        let known = buried.or(&self.dead().spans().collect());
        Self::of_dead(&buried.attested_by(&known))
    }

    pub(crate) fn is_an_attester(&self, actor: Actor) -> bool {
        !self.runs_of(actor.attested()).is_empty()
    }
}
