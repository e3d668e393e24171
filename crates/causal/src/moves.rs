//! Where a guest's lines went, and taking back those that the guest had removed out of the merge's sight.
//!
//! A merge that ended the guest's dots could never learn of a removal that it had missed, since that ends the same dots. So it
//! leaves them live, and saves a **move** beside them: these dots went to that cart, as those dots. Reads [hide](Row::hiding_moves)
//! moved dots and contexts omit them, so only a writer who did not know of the move can still change them.
//!
//! ```text
//! west    0..2 "mug"   2..3 "hat"   move of 0..3 to ada        the guest shows nothing
//! east    0..2 "mug"   2..3 dead
//! both    0..2 "mug"   2..3 dead    move of 0..3 to ada        ada's hat is taken back
//! ```
//!
//! **A guest that has been emptied gives nothing back.** A shop may clear the guest's cart after the login, and no node can tell that
//! from a clear that came first. So once the row [shows an emptying](Moves::was_emptied) that a merge did not know of, the shopper keeps
//! every line of that merge which has ended, whatever ended it.
//!
//! **Nor does an edit that comes after the merge**, with a context from before it. A replica that has the move stores such a write only
//! together with the dots that [spare](Moves::sparing) the shopper's units. One that may meet no such replica saves its [date](dates).
//!
//! A [`Correction`] leaves the shopper what a graft of those dots would bring now. It depends on nothing
//! but the guest's row, so any node may make it any number of times. Once no earlier write can still turn up the moves are
//! [closed](Moves::closing). Dead dots in the guest's row keep the rest of the books:
//!
//! | Dead there | Means |
//! |---|---|
//! | A dot of the graft | It is the shopper's for good: it was spared, its move is closed, or a later merge found the guest emptied |
//! | A [`stub`] of such a dot | It is to be taken back from that cart, or has been |

mod dates;
mod doubles;
mod record;
mod shortfall;

pub(crate) use dates::date;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use self::record::{Move, Notes};
use crate::dots::Dots;
use crate::graft::{derived_actor, images, images_among};
use crate::labels::{Kind, Label};
use crate::{Dot, Row, Span, Timestamp, details_of, is_item};

/// The reserved field whose values are the moves. A read shows them, and the dots that they name, as superseded in it.
pub const MOVES_FIELD: &[u8] = b"\xffm";
/// The two kinds of [`stub`].
const CHOSEN: &str = "cartwheel chosen";
const TAKEN: &str = "cartwheel taken";
/// A merge that finds so many open moves, or so many bytes in their lines, closes them. They are then corrected no further.
const MOST_MOVES: usize = 16;
const MOST_MOVED_BYTES: usize = 256 << 10;
/// For so many milliseconds after a split, a move waits for the corrections of merges into its guest.
const PROLONGATION: u64 = 20_000;
/// A move that the horizon passes by so many milliseconds at once was made in a split, noticed or not.
const HELD_UP_AFTER: u64 = 10_000;
/// A date that is up to so many milliseconds before a merge is taken for that of a removal which the merge missed.
const JUST_BEFORE: u64 = 600_000;

/// The open moves of one guest's row.
pub struct Moves<'a> {
    guest: &'a Row,
    open: Vec<(Span, Move)>,
}

/// Three writes that take some moved units back. Each must be saved before the next is made.
///
/// Which units go may depend on what the row knows. So the choice is saved first, on a majority of the guest's owners, and
/// the row must have been read from a majority. A node that takes over from one that crashed then chooses no others.
/// If two have chosen at once, the next correction makes up for what they took too much.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Correction {
    /// The keys of the two carts.
    pub guest: Vec<u8>,
    pub cart: Vec<u8>,
    /// For the guest's cart.
    pub chosen: Row,
    /// For the shopper's.
    pub taking: Row,
    /// For the guest's again.
    pub taken: Row,
}

impl Row {
    /// Whether a merge has left a move in this row that is not yet closed. Other rows pay one comparison for this.
    #[inline]
    pub fn has_moves(&self) -> bool {
        self.last_field() >= Some(MOVES_FIELD) && self.has_line(MOVES_FIELD)
    }

    /// This row as a client is to see it, without what has been moved to other carts. The result must never be stored.
    #[inline]
    pub fn hiding_moves(&self) -> Cow<'_, Self> {
        if !self.has_moves() {
            return Cow::Borrowed(self);
        }
        let shown = self.merge(&Moves::of(self).hidden().superseded_in(MOVES_FIELD));
        Cow::Owned(shown.merge(&shown.traces().superseded_in(MOVES_FIELD)))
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

    fn of_kinds(&self, is_wanted: impl Fn(Kind) -> bool) -> Self {
        let runs = self.rewrite(|run| is_wanted(self.labels.kind(run.state)?).then_some(run));
        self.with_runs_of(runs)
    }

    fn with_runs_of(&self, runs: Self) -> Self {
        Self {
            aliases: self.aliases.clone(),
            ..runs
        }
    }
}

impl<'a> Moves<'a> {
    pub fn of(guest: &'a Row) -> Self {
        let stored = guest.assignments(MOVES_FIELD);
        let open = stored.filter_map(|(dot, stored)| Some((dot, Move::decode(stored).ok()?)));
        Self {
            guest,
            open: open.collect(),
        }
    }

    /// The move at a dot, with no units noted as [unsent](Notes::unsent). It must not have been saved yet.
    pub(crate) fn with_nothing_unsent(self, dot: Span) -> Option<Row> {
        let (_, mut record) = self.open.into_iter().find(|it| it.0 == dot)?;
        record.notes.unsent = Row::default();
        Some(record.at(dot))
    }

    fn all(&self) -> impl Iterator<Item = &Move> + Clone {
        self.open.iter().map(|(_, it)| it)
    }

    /// The guest's dots that have left it, or those that [stay](Notes::stays).
    fn dots(&self, stay: bool) -> Row {
        union(
            self.all()
                .filter(|it| it.notes.stays == stay)
                .map(|it| &it.dots),
        )
    }

    /// When the last of them was made. They may be closed once the row has every write that was saved by then.
    pub fn last_made(&self) -> Option<Timestamp> {
        self.all().map(|it| it.made).max()
    }

    /// The moves' own dots, those that they name, and the lowerings that saw nothing else.
    pub(crate) fn hidden(&self) -> Row {
        if self.open.is_empty() {
            return Row::default();
        }
        let moved = self.guest.and_twins(&self.dots(false));
        let lowerings = self.guest.merge(&moved).idle_lowerings();
        moved
            .merge(&lowerings)
            .merge(&Row::killing(self.open.iter().map(|(dot, _)| *dot)))
    }

    /// The delta that saves the moves again, with their lines.
    pub(crate) fn repeating(&self) -> Row {
        among(self.guest, &self.hidden().merge(&self.dots(true))).merge(&self.kept())
    }

    /// What a delta lacks, if it is to take nothing from a shopper: the grafts of the moved dots that it ends, as dead.
    pub fn sparing(&self, delta: &Row) -> Row {
        let ends = self.guest.and_twins(&delta.ended());
        let spared = (self.all().filter(|it| !delta.was_emptied_of(&it.dots)))
            .flat_map(|it| images_among(&it.guest, &among(&it.dots, &ends), &it.brought));
        Row::killing(spared).without(&delta.dead().merge(&self.guest.dead()))
    }

    /// Whether the guest's cart has been emptied by writes that this merge did not know of. One write says so with its shadows.
    /// Several that each removed a line, and saw none of the others, leave nothing of what went to that shopper.
    fn was_emptied(&self, of: &Move) -> bool {
        let to_cart = self.all().filter(|it| it.cart == of.cart);
        let left = among(self.guest, &union(to_cart.map(|it| &it.dots)));
        let is_replaced = |it: Label| is_item(it.field) && it.kind == Kind::Superseded;
        let has_a_line = (left.lines()).any(|it| is_item(it.field) && it.sum() != Some(0))
            || left.labels.iter().any(is_replaced);
        !(has_a_line || of.notes.is_partial)
            || self.guest.was_emptied_of(&of.dots)
            // An emptying may have seen only the twin of a moved dot, and their alias does not outlast them.
            || !of.earlier.covers(&self.guest.shadows())
    }

    /// The dots of grafts that stay although the guest's have ended, as dead.
    fn kept(&self) -> Row {
        let kept = self.all().map(|it| {
            let lost_a_line = self.guest.lost_a_line_since(it.made);
            let keeps_all = self.was_emptied(it) || (it.notes.stays && lost_a_line);
            let was_edited = self.guest.edited_since(it.made);
            let fields = || it.brought.labels.iter().map(|it| it.field);
            let mut staying =
                (it.brought).only_fields(fields().filter(|it| keeps_all || was_edited(it)));
            let replaced = || {
                let dots = among(&it.dots, &self.guest.ended()).without(&self.guest.dead());
                Row::killing(images_among(&it.guest, &dots, &it.brought))
            };
            if it.notes.stays {
                staying = staying.merge(&replaced());
            } else if lost_a_line && (it.notes.has_missed_an_owner || !it.notes.is_on_majority) {
                // That date names no line. It is not of one that was set, or that has a date of its own from just before the merge.
                let is_dated = self
                    .guest
                    .edited_since(Timestamp(it.made.0.saturating_sub(JUST_BEFORE)));
                let undated = it.brought.only_fields(fields().filter(|it| !is_dated(it)));
                staying = staying.merge(&undated.without(&replaced()));
            }
            let live = self.guest.live_runs().take_while(|_| !staying.is_empty());
            let live = live.flat_map(|(label, span)| images(&it.guest, label, span));
            staying.seen().without(&Row::killing(live))
        });
        Row::merge_all(&mut Vec::from_iter(kept))
    }

    /// Whether the next merge that moves anything will close them.
    pub fn are_too_many(&self) -> bool {
        self.open.len() >= MOST_MOVES || self.repeating().cart_bytes() > MOST_MOVED_BYTES
    }

    /// The delta that ends the moves and their lines. Whatever has not been taken back by then is the shopper's for good.
    pub fn closing(&self) -> Row {
        union(self.all().flat_map(|it| [&it.brought, &it.dropped])).merge(&self.hidden())
    }

    /// What to save in place of the [closing](Self::closing), when the `horizon` first passes a move from a split.
    /// The guest may have had its lines from another merge, whose correction has only now fallen due.
    pub fn prolonging(&self, horizon: Timestamp) -> Option<Row> {
        let was_held_up = |it: &Move| it.made.0.saturating_add(HELD_UP_AFTER) < horizon.0;
        let is_relevant =
            |it: &&Move| it.notes.has_missed_an_owner || was_held_up(it) || it.notes.prolongs;
        let last = self.all().filter(is_relevant).max_by_key(|it| it.made);
        let last = last.filter(|it| !it.notes.prolongs)?;
        let mut record = last.sequel(Row::default());
        (record.made, record.notes.prolongs) =
            (Timestamp(horizon.0.saturating_add(PROLONGATION)), true);
        Some(record.at_its_own_dot())
    }

    /// One for each cart that has something which it should not.
    pub fn corrections(&self) -> Vec<Correction> {
        let carts = BTreeSet::from_iter(self.all().map(|it| &it.cart[..]));
        let corrections = carts.into_iter().filter_map(|cart| self.correction(cart));
        corrections.collect()
    }

    /// The one for the cart with this key.
    pub fn correction(&self, cart: &[u8]) -> Option<Correction> {
        let moves = Vec::from_iter(self.all().filter(|it| it.cart == cart));
        let (guest, dead) = (&moves.first()?.guest, self.guest.dead());
        let given = given_but_for(CHOSEN, &moves, &dead);
        let unfinished = given_but_for(TAKEN, &moves, &dead).without(&given).seen();
        let moved = union(moves.iter().map(|it| &it.dots));
        let due @ [at_once, in_turn] = &self.due(guest, &moves, &moved);
        let surplus = self.surplus(&moves, &moved, &at_once.merge(in_turn), &given);
        let taking = surplus.merge(&unfinished);
        let again = shortfall::units(self.guest, &moves, due, &given.without(&taking));
        let stubs = |kind| stubs(kind, cart, &taking);
        (!taking.is_empty() || !again.is_empty()).then(|| Correction {
            guest: guest.clone(),
            cart: cart.into(),
            chosen: stubs(CHOSEN),
            taking: (moves
                .iter()
                .map(|it| it.sent_in_place_of(&it.brought.without(&given).merge(&taking))))
            .fold(taking.merge(&again), |all, it| all.merge(&it)),
            taken: stubs(TAKEN).merge(&shortfall::record(&again, &moves)),
        })
    }

    /// The part of what some moves have `given` one cart that it should not have, as dead.
    fn surplus(&self, moves: &[&Move], moved: &Row, due: &Row, given: &Row) -> Row {
        let grafted = moves.iter().flat_map(|it| [&it.brought, &it.dropped]);
        let for_good = among(
            &Row::merge_all(&mut Vec::from_iter(grafted.cloned())),
            &self.guest.dead().merge(&self.kept()),
        );
        let surplus = given.without(due).without(&for_good);
        let unremoved = self.dots(true).without(&self.guest.dead());
        let surplus = surplus.without(&Row::killing(images_among(
            &moves[0].guest,
            &unremoved,
            &surplus,
        )));
        if surplus.is_empty() {
            return surplus;
        }
        // The shopper may lack what is hers, if a twin or a larger set was brought instead. That then stands in for it.
        let lacking = due.merge(&for_good).without(given);
        let stand_ins = surplus.lines().flat_map(|line| {
            let count = lacking.quantity(line.field) + self.lowered_twice(line.field, moved);
            let units = surplus.only_fields([line.field].into_iter());
            Vec::from_iter(Dots::from_iter(units.live_spans()).lowest(count).spans())
        });
        let values = lacking
            .labels
            .iter()
            .filter(|it| it.kind == Kind::Superseded);
        let values = given.only_fields(values.map(|it| it.field)).ended();
        let surplus = surplus.without(&Row::killing(stand_ins)).without(&values);

        // A line that keeps a unit keeps its price.
        let left = given.without(&surplus);
        let details = left.lines().map(|line| details_of(line.field));
        let lost = Vec::from_iter(details.filter(|it| left.labels.states_of(it).is_empty()));
        surplus
            .without(&given.only_fields(lost.iter().map(|it| &it[..])))
            .seen()
    }

    /// What grafts of the moved dots would bring, had they known all that the row knows now: one of them all, and one for each move in turn.
    fn due(&self, source: &[u8], moves: &[&Move], moved: &Row) -> [Row; 2] {
        let live = self.guest.of_kinds(|kind| kind != Kind::Superseded);
        let lines = live.without(&live.of_kinds(Kind::is_contents).without(moved));
        let lines = lines.without(&self.doubles(moves, moved));
        let graft = |left_out: &Row| {
            let graft = live.with_runs_of(lines.without(left_out)).graft(source);
            graft.without(&graft.dead())
        };
        // Concurrent sets never add up. But a set does add to one that had been moved before it was.
        let sets = lines.of_kinds(|kind| kind == Kind::Assignment);
        let mut fields_by_order = BTreeMap::<Dots, Vec<&[u8]>>::new();
        let each =
            (sets.live_runs()).flat_map(|(label, run)| run.dots().map(move |it| (label, it)));
        for (label, Dot { lane, counter }) in each {
            let span = Span {
                lane,
                start: counter,
                end: counter + 1,
            };
            let before = moves.iter().filter(|it| it.dots.has_seen_any(span));
            let after = moves.iter().filter(|it| it.earlier.has_seen_any(span));
            let others = union((before.map(|it| &it.earlier)).chain(after.map(|it| &it.dots)));
            let others = Dots::from_iter(others.without(&Row::killing([span])).spans());
            if !others.is_empty() {
                fields_by_order.entry(others).or_default().push(label.field);
            }
        }
        let mut parts = Vec::from_iter(fields_by_order.into_iter().map(|(others, fields)| {
            graft(&among(&sets, &Row::killing(others.spans()))).only_fields(fields.into_iter())
        }));
        // A graft brings a zero only if its line has nothing else, and another move may have brought more of that line.
        parts.extend(moves.iter().map(|it| {
            let alone = graft(&lines.without(&it.dots));
            let zeros = alone.lines().filter(|line| line.sum() == Some(0));
            alone.only_fields(zeros.map(|line| line.field))
        }));
        [graft(&Row::default()), Row::merge_all(&mut parts)]
    }

    /// A lowering may have seen both moved units and others. This is how much is taken from each, and is owed only once.
    fn lowered_twice(&self, field: &[u8], moved: &Row) -> u64 {
        let line = self.guest.only_fields([field].into_iter());
        let line = line.of_kinds(|kind| kind != Kind::Superseded);
        let tickets = line.of_kinds(|kind| !kind.is_contents()).without(moved);
        let others = line.of_kinds(Kind::is_contents).without(moved);
        let lowered_without = |left_out: &Row| {
            let part = line.without(left_out);
            let quantity = |part| line.with_runs_of(part).quantity(field);
            quantity(part.without(&tickets)).saturating_sub(quantity(part))
        };
        let owed_by_moved = lowered_without(&Row::default()).saturating_sub(lowered_without(moved));
        lowered_without(&others).saturating_sub(owed_by_moved)
    }
}

/// What some moves to one cart have brought, and none has dropped, less what has a stub of this kind.
fn given_but_for(kind: &str, moves: &[&Move], dead: &Row) -> Row {
    let dead = Dots::from_iter(dead.spans());
    let mut gone = Vec::new();
    for it in moves {
        gone.extend(it.dropped.spans());
        for span @ Span { lane, .. } in it.brought.spans() {
            gone.extend(
                (dead.within(stub(kind, &it.cart, span))).map(|stub| Span { lane, ..stub }),
            );
        }
    }
    let mut brought = Vec::from_iter(moves.iter().map(|it| it.brought.clone()));
    Row::merge_all(&mut brought).without(&Row::killing(gone))
}

/// The dots that say how far these have been taken back from a cart. Two carts can have the same dots of a graft.
fn stub(kind: &str, cart: &[u8], span: Span) -> Span {
    let actor = derived_actor(kind, cart, span.lane.actor().lane(0).0, None);
    Span {
        lane: actor.lane(span.lane.number()),
        ..span
    }
}

pub(crate) fn stubs(kind: &str, cart: &[u8], dots: &Row) -> Row {
    Row::killing(dots.spans().map(|span| stub(kind, cart, span)))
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
