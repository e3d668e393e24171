//! The moves that merges of release 0.3.0 leave in a guest's row.
//!
//! Such a merge leaves the guest's dots live, and saves a **move** beside them: these dots went to that cart, as those dots. Reads
//! [hide](Row::hiding_moves) moved dots, and contexts omit them. If one of them ends while its move is open, a node of that release
//! takes its graft back from the shopper, unless the graft's dots are dead in the guest's row.
//!
//! This release takes nothing back. It [closes](Moves::closing) any move that it finds, and its own merges leave none open.

mod dates;

use std::borrow::Cow;

use crate::encoding::{Malformed, take};
use crate::graft::images_among;
use crate::{Row, Span};

/// The reserved field whose values are the moves. A read shows them, and the dots that they name, as superseded in it.
pub const MOVES_FIELD: &[u8] = b"\xffm";
/// Stored in front of a move, which is thus never a whole number.
const TAG: u8 = b'm';
/// The flag of a move whose lines stay with the guest too, where they show.
const STAYS: u8 = 1 << 4;

/// The open moves of one guest's row.
pub struct Moves<'a> {
    guest: &'a Row,
    open: Vec<Move>,
}

/// What one merge has moved. Each row is a set of dots.
struct Move {
    dot: Span,
    /// The key of the guest's cart.
    guest: Vec<u8>,
    /// The guest's dots.
    dots: Row,
    /// The dots that are live in their graft, and those that are dead in it.
    brought: Row,
    dropped: Row,
    stays: bool,
}

impl Row {
    /// Whether a merge has left a move in this row that is not yet closed. Other rows pay one comparison for this.
    #[inline]
    pub fn has_moves(&self) -> bool {
        self.last_field() >= Some(MOVES_FIELD) && self.has_line(MOVES_FIELD)
    }

    /// Whether it has a move, or a [checkout's record](crate::Taking) that hides its lines in the same way.
    #[inline]
    pub fn hides_lines(&self) -> bool {
        self.has_moves() || self.has_hiding_takings()
    }

    /// This row as a client is to see it, without what has been moved to other carts or checked out. The result must never be stored.
    #[inline]
    pub fn hiding_moves(&self) -> Cow<'_, Self> {
        match self.hides_lines() {
            true => {
                Cow::Owned(self.hiding(&Moves::of(self).hidden().merge(&self.hidden_by_takings())))
            }
            false => Cow::Borrowed(self),
        }
    }

    /// This row as a merge is to see it, without what checkouts have taken or reserved.
    #[must_use]
    pub fn hiding_takings(self) -> Self {
        match self.has_hiding_takings() {
            true => self.hiding(&self.hidden_by_takings().merge(&self.reserved_by_takings())),
            false => self,
        }
    }

    fn hiding(&self, dots: &Self) -> Self {
        let shown = self.merge(&dots.superseded_in(MOVES_FIELD));
        shown.merge(&shown.traces().superseded_in(MOVES_FIELD))
    }

    /// The dots that [`Self::hiding_moves`] has hidden in this row, as dead.
    #[inline]
    pub fn hidden_by_moves(&self) -> Option<Self> {
        (self.last_field() >= Some(MOVES_FIELD)).then(|| {
            let part = self.only_fields([MOVES_FIELD].into_iter());
            part.seen().without(&part.dead())
        })
    }

    /// Some dots and their twins in this row, as dead.
    #[must_use]
    pub fn and_twins(&self, dots: &Self) -> Self {
        Self::killing(self.with_twins(&dots.spans().collect()).spans())
    }

    /// Some dots, their twins in this row, and its lowerings that saw nothing else, as dead.
    pub(crate) fn ending_of(&self, dots: &Self) -> Self {
        let ended = self.and_twins(dots);
        ended.merge(&self.merge(&ended).idle_lowerings())
    }
}

impl<'a> Moves<'a> {
    pub fn of(guest: &'a Row) -> Self {
        let stored = guest.assignments(MOVES_FIELD);
        let open = stored.filter_map(|(dot, stored)| Move::decode(dot, stored.value).ok());
        Self {
            guest,
            open: open.collect(),
        }
    }

    /// The moves' own dots, those that have left the guest, and the lowerings that saw nothing else.
    pub(crate) fn hidden(&self) -> Row {
        if self.open.is_empty() {
            return Row::default();
        }
        let leaving = self.open.iter().filter(|it| !it.stays);
        (self.guest.ending_of(&union(leaving.map(|it| &it.dots))))
            .merge(&Row::killing(self.open.iter().map(|it| it.dot)))
    }

    /// What a delta lacks, if release 0.3.0 is to take nothing from a shopper for it: the grafts of the moved dots that it ends, as dead.
    pub fn sparing(&self, delta: &Row) -> Row {
        let ends = self.guest.and_twins(&delta.ended());
        let followed = self
            .open
            .iter()
            .filter(|it| !delta.was_emptied_of(&it.dots));
        let spared =
            followed.flat_map(|it| images_among(&it.guest, &among(&it.dots, &ends), &it.brought));
        Row::killing(spared).without(&delta.dead().merge(&self.guest.dead()))
    }

    /// The delta that ends the moves and their lines, which are then the shopper's for good.
    pub fn closing(&self) -> Row {
        union(self.open.iter().flat_map(|it| [&it.brought, &it.dropped])).merge(&self.hidden())
    }
}

impl Move {
    /// `move = tag (length key){2} (length row){4} flags?`, and perhaps more. The second key and the second row are of no use now.
    fn decode(dot: Span, stored: &[u8]) -> Result<Self, Malformed> {
        let mut rest = stored.strip_prefix(&[TAG]).ok_or(Malformed)?;
        let mut parts = [&[][..]; 6];
        for part in &mut parts {
            let length = take(&mut rest)?.try_into().or(Err(Malformed))?;
            *part = rest.split_off(..length).ok_or(Malformed)?;
        }
        let [guest, _, dots, _, brought, dropped] = parts;
        Ok(Self {
            dot,
            guest: guest.into(),
            dots: Row::decode(dots)?,
            brought: Row::decode(brought)?,
            dropped: Row::decode(dropped)?,
            stays: rest.first().is_some_and(|flags| flags & STAYS != 0),
        })
    }
}

fn union<'a>(rows: impl Iterator<Item = &'a Row>) -> Row {
    Row::merge_all(&mut Vec::from_iter(rows.map(Row::seen)))
}

/// The part of a row that is among some dots.
pub(crate) fn among(row: &Row, dots: &Row) -> Row {
    row.without(&row.without(dots))
}

/// Whether two sets of dots have one in common.
pub(crate) fn meet(one: &Row, other: &Row) -> bool {
    one.without(other).runs != one.runs
}
