//! What a graft passes on about retried writes, so that they count once in the receiving cart too, and are sold under one id.
//!
//! Two merges may each see one twin of a write. So a graft must not end the twin that it leaves out: the receiving cart would
//! learn from their receipts that both are one, and end both. It sends their alias instead.

use super::{derived_actor, images, number_in, units_in};
use crate::labels::{Kind, Label};
use crate::moves::among;
use crate::row::DEAD;
use crate::{Carts, Row, Span, Stamp};

/// The dots of the tickets that `max` gives to these units of a graft.
pub(crate) fn ticket_for(units: Span) -> Span {
    let actor = derived_actor("cartwheel ticket", &[], units.lane.actor().lane(0).0, None);
    Span {
        lane: actor.lane(units.lane.number()),
        ..units
    }
}

impl Carts<'_> {
    /// The dots that stand in the shopper's cart for those that one write took in one field of the guest's. If they are units
    /// there, their tickets follow. There are none unless what is `sent` brings some of them, or a copy in their place.
    pub fn images_in(&self, sent: &Row, dots: Span) -> Vec<Span> {
        let label = self.guest.contents_among(dots);
        let images = label.map_or_else(Vec::new, |it| with_tickets(self.source, it, dots));
        let is_brought = |it: &Span| sent.runs_within(*it).any(|run| run.state != DEAD);
        match images.first().is_some_and(is_brought) {
            true => images,
            false => Vec::new(),
        }
    }
}

impl Row {
    fn contents_among(&self, dots: Span) -> Option<Label<'_>> {
        let labels = self.runs_within(dots);
        (labels.filter_map(|run| self.labels.get(run.state))).find(|it| it.kind.is_contents())
    }

    /// This graft without the ends of the twins that it leaves out, and the aliases that take their place. Concurrent sets of one
    /// number count as twins, which they may yet prove to be.
    pub(crate) fn sparing_twins(&self, guest: &Self, source: &[u8]) -> (Self, Self) {
        let mut groups = Vec::new();
        for alias in guest.aliases() {
            let label = alias.iter().find_map(|it| guest.contents_among(*it));
            groups.extend(label.map(|label| (label, alias.to_vec())));
        }
        let sets = guest.live_runs().filter(|it| units_in(it.0).is_some());
        let mut sets = Vec::from_iter(sets.filter(|it| it.0.kind == Kind::Assignment));
        let number = |label: Label<'_>| (label.field.to_vec(), number_in(label));
        sets.sort_by_cached_key(|it| number(it.0));
        for equal in sets.chunk_by(|a, b| number(a.0) == number(b.0)) {
            let dots = equal.iter().flat_map(|it| it.1.dots());
            groups.push((equal[0].0, dots.map(|it| it.span()).collect()));
        }
        let live = Self::killing(self.live_spans());
        let aliases = groups.into_iter().filter(|it| it.1.len() > 1);
        let aliases = aliases.filter_map(|(label, twins)| {
            let twins = Vec::from_iter(twins.iter().map(|it| with_tickets(source, label, *it)));
            let is_sent = twins.iter().flatten().any(|it| live.has_seen_any(*it));
            is_sent.then(|| Self::aliasing(&Vec::from_iter(twins.iter().map(Vec::as_slice))))
        });
        let aliases = Self::merge_all(&mut Vec::from_iter(aliases));
        let spared = among(&self.dead(), &Self::killing(aliases.aliased_spans()));
        (self.without(&spared), aliases)
    }

    /// This graft, with the [names](Stamp::name) that its writes have in the guest's cart. Whoever saves it fills in the times.
    pub(crate) fn named_as_in(self, guest: &Self, source: &[u8]) -> Self {
        let named = guest.live_stamps().filter_map(|(_, dots, stamp)| {
            let stamp = Stamp {
                name: Some(stamp?.name?),
                ..Stamp::default()
            };
            let dots = Self::killing(images(source, guest.contents_among(dots)?, dots));
            Some(among(&self, &dots).stamping(|_, _, _| Some(stamp)))
        });
        Self::merge_all(&mut Vec::from_iter(named)).merge(&self)
    }
}

fn with_tickets(source: &[u8], label: Label, dots: Span) -> Vec<Span> {
    let mut spans = images(source, label, dots);
    if label.kind == Kind::Units || number_in(label) > Some(0) {
        spans.extend(Vec::from_iter(spans.iter().copied().map(ticket_for)));
    }
    spans
}
