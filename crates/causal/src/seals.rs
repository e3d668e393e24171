//! Keeping the dead dots of finished actors out of the contexts of a cart that is never at rest, and so has no [spent](crate::spent) ones.
//!
//! An owner counts each actor's dead dots, with their shadows and signs. Once every owner has that row on disk, it stores the count
//! as the actor's **seal**: one dead run, in a lane that is derived from the actor. Rows travel whole, so one that has a seal has all
//! those dots dead. If it has no more of that actor's, they are all spent.
//!
//! A context has no seals, since a clear would take them to copies that lack what they count.

use std::collections::BTreeMap;

use crate::row::DEAD;
use crate::{Actor, Lane, Row, Span, Weight};

const SEAL_LANE: u16 = Actor::LANES - 2;
/// So the actor of a seal is as unlikely to be another as if it had been drawn.
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;
/// Seals that would spare contexts fewer runs than this are not worth a write.
const LEAST_RUNS_SPARED: usize = 16;

/// An actor's dead dots, which are in so many runs.
#[derive(Default)]
struct Count {
    dots: u64,
    runs: usize,
}

fn seal(actor: Actor, count: &Count) -> Span {
    Span {
        lane: actor.stepped(STRIDE).lane(SEAL_LANE),
        start: 0,
        end: count.dots,
    }
}

/// The actor that a lane counts towards. Contexts have no traces anyway, and times are nobody's.
fn actor_of(lane: Lane) -> Option<Actor> {
    (!lane.holds_traces() && !lane.holds_a_time()).then(|| lane.shadowed().unwrap_or(lane).actor())
}

impl Row {
    /// Other actors use that lane number too, so the row must have the actor that is sealed.
    #[inline]
    pub(crate) fn is_a_seal(&self, lane: Lane) -> bool {
        lane.number() == SEAL_LANE && lane.shadowed().is_none() && {
            let actor = lane.actor().stepped(STRIDE.wrapping_neg());
            let shadows = actor.lane(0).shadow().actor();
            [actor, shadows]
                .iter()
                .any(|it| !self.runs_of(*it).is_empty())
        }
    }

    fn counts_of_dead(&self) -> BTreeMap<Actor, Count> {
        let mut counts = BTreeMap::<_, Count>::new();
        for run in self.runs.iter().filter(|it| it.state == DEAD) {
            if let Some(actor) = actor_of(run.span.lane).filter(|_| !self.is_a_seal(run.span.lane))
            {
                let count = counts.entry(actor).or_default();
                count.dots = count.dots.saturating_add(run.span.units());
                count.runs += 1;
            }
        }
        counts
    }

    fn has_just(&self, seal: Span) -> bool {
        let mut runs = self.runs_within(Span {
            end: Span::LIMIT,
            ..seal
        });
        runs.next()
            .is_some_and(|it| (it.span, it.state) == (seal, DEAD))
    }

    /// The seals that it may get, once every owner has it on disk.
    #[must_use]
    pub fn seals_to_be(&self) -> Self {
        let counts = self.counts_of_dead();
        let seals = counts.iter().map(|(actor, count)| seal(*actor, count));
        Self::killing(seals.filter(|it| it.is_valid()))
    }

    /// Those of an `earlier` row's [seals](Self::seals_to_be) that it lacks and that still fit it, if they are worth storing.
    #[must_use]
    pub fn seals_due(&self, earlier: &Self) -> Self {
        let counts = self.counts_of_dead();
        let seals = counts.iter().map(|(actor, it)| (seal(*actor, it), it.runs));
        let due = Vec::from_iter(seals.filter(|it| earlier.has_just(it.0) && !self.has_just(it.0)));
        match due.iter().map(|it| it.1).sum::<usize>() >= LEAST_RUNS_SPARED {
            true => Self::killing(due.iter().map(|it| it.0)),
            false => Self::default(),
        }
    }

    /// What contexts leave out: the seals, and the dead dots of the actors whose seals fit, with their attestations.
    #[must_use]
    pub fn sealed(&self) -> Self {
        if !self.runs.iter().any(|it| self.is_a_seal(it.span.lane)) {
            return Self::default();
        }
        let counts = self.counts_of_dead();
        let fitting = (counts.iter()).filter(|(actor, count)| self.has_just(seal(**actor, count)));
        let mut actors = Vec::from_iter(fitting.flat_map(|(it, _)| {
            Weight::ALL
                .map(|weight| it.attester(weight))
                .into_iter()
                .chain([*it])
        }));
        actors.sort_unstable();
        self.rewrite(|run| {
            let lane = run.span.lane;
            let is_sealed = self.is_a_seal(lane)
                || actor_of(lane).is_some_and(|it| actors.binary_search(&it).is_ok());
            (run.state == DEAD && is_sealed).then_some(run)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dead(actor: u64, lanes: impl IntoIterator<Item = u16>, end: u64) -> Row {
        let actor = Actor::from_random(actor << 40);
        let span = |it| Span {
            lane: actor.lane(it),
            start: 0,
            end,
        };
        Row::killing(lanes.into_iter().map(span))
    }

    #[test]
    fn a_seal_fits_until_another_dot_of_its_actor_ends() {
        let row = dead(1, 0..20, 5);
        let seals = row.seals_due(&row.seals_to_be());
        let sealed = row.merge(&seals);
        assert_eq!((seals.run_count(), sealed.sealed()), (1, sealed.clone()));
        assert!(sealed.seals_due(&sealed.seals_to_be()).is_empty());

        let later = dead(1, [3], 6);
        assert_eq!(sealed.merge(&later).sealed(), seals);
        assert!(row.merge(&later).seals_due(&row.seals_to_be()).is_empty());
    }

    /// A merge of carts gives that lane to a quantity which was set at that counter.
    #[test]
    fn real_dots_in_the_lane_of_seals_are_not_left_out() {
        assert!(
            dead(1, [SEAL_LANE], 5)
                .merge(&dead(2, 0..20, 5))
                .sealed()
                .is_empty()
        );
    }
}
