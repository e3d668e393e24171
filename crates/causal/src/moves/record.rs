//! One move, as the guest's row stores it.

use super::{MOVES_FIELD, Moves, among, shortfall};
use crate::encoding::{Malformed, put, take};
use crate::graft::{becomes_units, derived_actor, images};
use crate::labels::Kind;
use crate::{Assignment, Dot, Dots, Row, Span, Timestamp};

/// Stored in front of a move, which is thus never a whole number.
const TAG: u8 = b'm';

/// What one merge has moved.
pub(crate) struct Move {
    /// The keys of the two carts.
    pub(super) guest: Vec<u8>,
    pub(super) cart: Vec<u8>,
    /// About when the merge was made. That decides only when the move is closed.
    pub(super) made: Timestamp,
    /// The guest's dots, as dead.
    pub(super) dots: Row,
    /// Those of the open moves that the merge knew of, and the [shadows](crate::emptied) that it knew of.
    pub(super) earlier: Row,
    /// The dots that are live in the graft, [`without_values`].
    pub(super) brought: Row,
    /// The same of those that are dead in it.
    pub(super) dropped: Row,
    pub(super) notes: Notes,
}

/// How a merge was made. Version 0.2.0 writes none of this, and ignores it.
#[derive(Default)]
pub(crate) struct Notes {
    /// It moved only some items, and later removals have dates. So the end of all that it moved is no sign of an emptying.
    pub is_partial: bool,
    /// It has missed an owner of the guest's cart, and so perhaps the correction of a merge into that.
    pub has_missed_an_owner: bool,
    /// It was not degraded.
    pub is_on_majority: bool,
    /// It moves nothing, and only [keeps the others open](Moves::prolonging).
    pub prolongs: bool,
    /// Its lines stay with the guest too, where they show. Only an earlier removal takes back what they have brought.
    pub stays: bool,
    /// The units of its graft that `max` left unsent, as dead.
    pub unsent: Row,
}

/// `move = tag (length key){2} (length row){4} (flags unsent)?`. Its time is that of the assignment.
impl Move {
    /// The move of `lines` from the cart with the key `guest`, by a merge that knows of `earlier` ones.
    pub fn new(guest: &[u8], cart: &[u8], lines: &Row, earlier: &Moves, made: Timestamp) -> Self {
        let graft = lines.graft(guest);
        let all = (lines.live_runs()).flat_map(|(label, span)| {
            images(guest, label, span)
                .into_iter()
                .map(move |it| (label, it))
        });
        let dropped =
            without_values(all.map(|(label, span)| (label.field, becomes_units(label), span)));
        let brought =
            (graft.live_runs()).map(|(it, span)| (it.field, it.kind == Kind::Units, span));
        Self {
            guest: guest.into(),
            cart: cart.into(),
            made,
            dots: lines.seen(),
            earlier: earlier.dots(false).merge(&earlier.guest.shadows()),
            brought: without_values(brought),
            dropped: among(&dropped, &graft.dead()),
            notes: Notes::default(),
        }
    }

    pub fn with(self, notes: Notes) -> Self {
        Self { notes, ..self }
    }

    /// A further move between the same carts, which has moved nothing.
    pub(super) fn sequel(&self, brought: Row) -> Self {
        Self {
            guest: self.guest.clone(),
            cart: self.cart.clone(),
            made: self.made,
            dots: Row::default(),
            earlier: self.earlier.shadows(),
            brought,
            dropped: Row::default(),
            notes: Notes::default(),
        }
    }

    /// For each unit that is `taken` back and was never sent, one of its line that was, as dead.
    pub(super) fn sent_in_place_of(&self, taken: &Row) -> Row {
        let unsent = among(&among(&self.brought, &self.notes.unsent), taken);
        let sent = self.brought.without(&self.notes.unsent).without(taken);
        Row::killing(unsent.items().flat_map(|(field, count)| {
            let units = Dots::from_iter(sent.only_fields([field].into_iter()).live_spans());
            Vec::from_iter(units.lowest(count).spans())
        }))
    }

    /// Any node may save this.
    pub(super) fn at_its_own_dot(&self) -> Row {
        let actor = derived_actor(shortfall::AGAIN, &self.encode(), 1, Some(self.made.0));
        self.at(Dot {
            lane: actor.lane(0),
            counter: 0,
        }
        .span())
    }

    /// The same move, if its graft drops only some of the dots that it could.
    pub fn dropping_only(self, dots: &Row) -> Self {
        let dropped = among(&self.dropped, dots);
        Self { dropped, ..self }
    }

    /// The row that has this move at a dot.
    pub fn at(&self, dot: Span) -> Row {
        let (timestamp, value) = (self.made, &self.encode()[..]);
        Row::assigning(MOVES_FIELD, Assignment { timestamp, value }, dot)
    }

    fn encode(&self) -> Vec<u8> {
        let rows = [&self.dots, &self.earlier, &self.brought, &self.dropped].map(Row::encode);
        let mut value = vec![TAG];
        for part in [&self.guest, &self.cart].into_iter().chain(&rows) {
            put(&mut value, part.len() as u64);
            value.extend(part);
        }
        self.notes.encode(&mut value);
        value
    }

    pub(super) fn decode(stored: Assignment) -> Result<Self, Malformed> {
        let mut rest = stored.value.strip_prefix(&[TAG]).ok_or(Malformed)?;
        let mut part = || {
            let length = take(&mut rest)?.try_into().or(Err(Malformed))?;
            rest.split_off(..length).ok_or(Malformed)
        };
        Ok(Self {
            guest: part()?.into(),
            cart: part()?.into(),
            made: stored.timestamp,
            dots: Row::decode(part()?)?,
            earlier: Row::decode(part()?)?,
            brought: Row::decode(part()?)?,
            dropped: Row::decode(part()?)?,
            notes: Notes::decode(rest).unwrap_or_default(),
        })
    }
}

impl Notes {
    fn encode(&self, out: &mut Vec<u8>) {
        let flags = [
            self.is_partial,
            self.has_missed_an_owner,
            self.prolongs,
            self.is_on_majority,
            self.stays,
        ];
        out.push((0..).zip(flags).map(|(bit, it)| u8::from(it) << bit).sum());
        out.extend(self.unsent.encode());
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (flags, unsent) = bytes.split_first()?;
        let [
            is_partial,
            has_missed_an_owner,
            prolongs,
            is_on_majority,
            stays,
        ] = [0, 1, 2, 3, 4].map(|bit| flags >> bit & 1 == 1);
        Some(Self {
            is_partial,
            has_missed_an_owner,
            is_on_majority,
            prolongs,
            stays,
            unsent: Row::decode(unsent).ok()?,
        })
    }
}

/// A row with each span in its field: live if it is units, and otherwise superseded.
fn without_values<'a>(runs: impl Iterator<Item = (&'a [u8], bool, Span)>) -> Row {
    let row = |(field, is_units, span)| match is_units {
        true => Row::live(field, span),
        false => Row::superseding(field, span),
    };
    Row::merge_all(&mut Vec::from_iter(runs.map(row)))
}
