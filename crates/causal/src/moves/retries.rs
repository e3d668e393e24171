//! Returning to the guest what a merge's retry took, because the first attempt was out of its sight.

use super::{Move, Moves};
use crate::{Row, Stamp};

/// A write is surely later than a merge if its clock says so by this many milliseconds.
const MARGIN: u64 = 20;

impl Moves<'_> {
    /// The guest's delta that ends what was written after a request's first attempt and moved by another, and puts it back.
    /// The next correction then takes it from the shopper. In any doubt it stays hers.
    pub fn returning(&self) -> Option<Row> {
        let mut late = Vec::new();
        for retry in self.all().filter(|it| it.notes.request != 0) {
            let attempts = self
                .all()
                .filter(|it| it.notes.request == retry.notes.request);
            let first = attempts.min_by_key(|it| it.made)?;
            if first.made < retry.made && !self.was_emptied(retry) {
                late.push(self.written_between(first, retry));
            }
        }
        let late = self.guest.and_twins(&Row::merge_all(&mut late));
        (!late.is_empty()).then(|| self.guest.putting_back(&late).merge(&late))
    }

    fn written_between(&self, first: &Move, retry: &Move) -> Row {
        let more = retry.dots.without(&self.guest.and_twins(&first.dots));
        let more = super::among(self.guest, &more).stamped_as_in(self.guest);
        let is_later = |it: Stamp| it.made.0 > first.made.0.saturating_add(MARGIN);
        let (was_edited, lowerings) = (
            self.guest.edited_since(retry.made),
            self.guest.of_kinds(|it| it.takes()),
        );
        let for_good = super::among(&retry.brought, &self.guest.dead());
        let stays = |field| {
            was_edited(field)
                || [&lowerings, &for_good]
                    .iter()
                    .any(|it| !it.labels.states_of(field).is_empty())
        };
        let late = (more.live_stamps()).filter(|it| it.2.is_some_and(is_later) && !stays(it.0));
        Row::killing(late.map(|it| it.1))
    }
}
