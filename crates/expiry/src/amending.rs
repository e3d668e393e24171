//! Correcting a write that made no read, before it is answered.
//!
//! Its home stamped it from one copy and one clock. A replica whose copy [`doubts`] that sends an [`outline`] of the
//! copy with its confirmation, and every confirmation has the replica's clock. So the entry learns what a read would have shown,
//! with no further round. Only if that contradicts the write is it stored again, [corrected](Review::correction).

use cartwheel_causal::{Dot, Row, Sign, Span, Stamp, Timestamp, makes_a_key};
use serde::{Deserialize, Serialize};

use super::readings::SKEW;
use super::records::{FIELDS, Lapse, Lifetime, Record, is_involved, later, may_have_expired};
use super::stamping::{Renewal, latest_birth, lines};
use super::steps::Step;
use super::timeline::{Timeline, common};
use super::{DEADLINE, Deadline, Given};

/// What a home tells its replicas of its own copy, for them to check.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Belief {
    has_a_deadline: bool,
    /// A line that the write leaves, of the cart that it joins if it makes any. In a long row it is the latest.
    beside: Option<Dot>,
}

impl Belief {
    /// What the home checks its own copy against. It needs no telling of its own deadlines.
    #[must_use]
    pub fn at_home(self) -> Self {
        Self {
            has_a_deadline: false,
            ..self
        }
    }

    pub fn of(copy: &Row, delta: &Row) -> Self {
        let (copy, delta) = (&*copy.hiding_moves(), &*delta.hiding_moves());
        let own = lines(delta).next().map(|(_, it)| it);
        let is_left = |dots: Span, it: Stamp| {
            own.is_none_or(|own| own.born == it.born.or(Some(it.made))) && !delta.has_seen(dots)
        };
        // A busy cart's oldest lines are being removed elsewhere all the time. Any that came before the write would satisfy its review.
        let mut latest = None;
        if copy.run_count() > Row::FEW_RUNS {
            for (dot, it) in copy.stamped_dots().rev() {
                let rank = (own.is_none_or(|own| it.made < own.made), it.made);
                if latest.is_none_or(|(_, best)| best < rank)
                    && is_left(dot.span(), it)
                    && copy.field_of(dot).is_some_and(makes_a_key)
                {
                    latest = Some((dot, rank));
                }
            }
        }
        let first = || Some(lines(copy).find(|it| is_left(it.0, it.1))?.0.first());
        Self {
            has_a_deadline: copy.has_line(DEADLINE),
            beside: latest.map(|(dot, _)| dot).or_else(first),
        }
    }
}

/// Whether a delta may stand otherwise to a deadline than its `home` took it to. `copy` has yet to merge it.
pub fn doubts(copy: &Row, delta: &Row, home: Belief, clock: impl FnOnce() -> Timestamp) -> bool {
    // The cart may have been emptied, though neither copy alone shows that, and have a deadline which neither has.
    let has_gone = |line: Dot| {
        let is_hidden = || copy.hiding_moves().ended().has_seen_any(line.span());
        copy.is_dead(line) || (copy.hides_lines() && is_hidden())
    };
    if home.beside.is_some_and(has_gone) {
        return true;
    }
    let elsewhere = home.has_a_deadline;
    if !elsewhere && !is_involved(copy) && !is_involved(delta) {
        return false;
    }
    if Lifetime::all_in(delta).any(|(_, it)| it.drops_to_list(delta, copy).is_some()) {
        return true;
    }
    let ends_a_merge = delta.has_moves();
    let (copy, delta) = (&*copy.hiding_moves(), &*delta.hiding_moves());
    if Step::may_lack(copy, delta) {
        return true;
    }
    let (birth, own) = (
        latest_birth(lines(copy)),
        Lifetime::all_in(delta).map(|(_, it)| it),
    );
    let own = own.min_by_key(|it| it.until);
    let others = Lifetime::all_in(copy).filter(|(dots, _)| !delta.has_seen(*dots));
    let mut others = others.map(|(_, it)| it).peekable();
    let mut made = lines(delta).peekable();
    match own {
        Some(own) if birth.is_none() && made.peek().is_none() => !own.is_blank(),
        Some(own) if !common(&own.covered, &copy.ended()).is_empty() => true,
        Some(own) if !own.is_blank() && birth.is_some_and(|born| !own.was_given_to(born)) => true,
        _ if others.peek().is_none() && !elsewhere => false,
        _ if may_have_expired(copy, clock()) => true,
        Some(own) => others.any(|it| it.outlasts(&own)),
        // An emptying has left a deadline. A clear does that whenever its entry or its context says that it may have passed.
        None if ends_a_merge || !delta.dead().shadows().is_empty() => true,
        None if made.peek().is_some() => {
            let is_one_cart = lines(copy).all(|(_, it)| it.born == birth);
            let joined = match is_one_cart {
                true => birth,
                false => Timeline::at(copy, Timestamp(0)).joined(|_| true),
            };
            made.any(|(_, it)| it.born != joined)
        }
        None => home.beside.is_none() || lines(copy).all(|(span, _)| delta.has_seen(span)),
    }
}

/// Whether a delta has a line that its own deadline is not for. It then holds several writes, of which each took itself for the cart's
/// first, and each is to be reviewed beside the others.
pub fn is_of_two_carts(delta: &Row) -> bool {
    let leaves_a_line = |own: Lifetime| {
        !own.is_blank() && lines(delta).any(|(_, it)| !own.was_given_to(it.born.unwrap_or(it.made)))
    };
    is_involved(delta) && Lifetime::all_in(delta).any(|(_, it)| leaves_a_line(it))
}

/// All that expiry needs of a copy: its records, and its lines' dots and stamps under one name.
pub fn outline(copy: &Row) -> Row {
    const NAME: &[u8] = b"-";
    let copy = copy.hiding_moves();
    Row::merge_all(&mut [
        Row::live_in(NAME, lines(&copy)),
        copy.dead(),
        copy.hidden_by_moves().unwrap_or_default(),
        copy.ended().superseded_in(NAME),
        copy.only_fields(FIELDS.into_iter()).without(&copy.ended()),
    ])
}

/// A delta as `copy` is to merge it. If it amends a birth, so it does for the lines that have copied that birth meanwhile.
pub fn with_followers(copy: &Row, delta: Row) -> Row {
    let Some((dots, new)) = lines(&delta).find(|(_, it)| it.is_amended) else {
        return delta;
    };
    let dots = Row::killing([dots]);
    let is_changed = |it: &Stamp| !it.is_amended && it.born != new.born;
    let old = lines(copy).find(|(span, it)| dots.has_seen_any(*span) && is_changed(it));
    // A clock that was behind its cart's birth does not tell which lines came later.
    let Some((_, old)) = old.filter(|(_, it)| it.born <= Some(it.made)) else {
        return delta;
    };
    let born = old.born.or(Some(old.made));
    // Its birth was right, and it was only confirmed too late. Later writes may have been in time.
    let passed_meanwhile =
        |it: Lifetime| (it.until.time()).is_some_and(|end| (old.made..new.made).contains(&end));
    if Lifetime::all_dated_in(copy).any(|(_, it)| passed_meanwhile(it)) {
        return delta;
    }
    let follows = |it: &Stamp| it.born == born && old.made <= it.made && !it.is_amended;
    let followers = lines(copy).filter(|(_, it)| follows(it));
    let followers = common(copy, &Row::killing(followers.map(|(span, _)| span))).without(&delta);
    // A later birth wins a merge anyway, and leaves a saved expiry as it is.
    let (born, is_amended) = (new.born, new.born < born);
    let followers = (followers.stamped_as_in(copy)).stamping(|_, _, it| {
        Some(Stamp {
            born,
            is_amended,
            ..it?
        })
    });
    delta.merge(&followers)
}

/// A write that has been saved once, and what its replicas have said.
pub struct Review<'a> {
    pub delta: &'a Row,
    /// Unless it came from a read, or from an earlier attempt.
    pub stamp: Option<Stamp>,
    pub renewal: Option<&'a Renewal>,
    pub given: Option<Given>,
    /// The dots that it ends before it makes a line.
    pub ends_first: &'a Row,
    /// The deadlines that it has seen, if it clears the cart. It has spared them if one may have passed.
    pub cleared: &'a Row,
    /// It ends a merge that moved all that the cart had when that began.
    pub empties: bool,
    /// It is an edit whose home had all that its read found. Whatever else the replicas have is concurrent, so its step may stand.
    pub has_met_no_lag: bool,
    /// The merge of the replicas' outlines from before the write, if any had a doubt, and one of the home's from any time.
    pub outlines: Option<(&'a Row, &'a Row)>,
    /// The latest of their clocks.
    pub clock: Timestamp,
    /// The earliest that the write can have begun, if that clock is right.
    pub began: Timestamp,
    /// The time by the entry's own clock.
    pub at_entry: Timestamp,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Correction {
    pub stamp: Option<Stamp>,
    /// Records to end, and signs, as dead. Any addendum or amended step is among them.
    pub ended: Row,
    /// Only a read can tell what the write's [`Renewal`] should have done.
    pub needs_a_read: bool,
}

impl Review<'_> {
    pub fn correction(&self) -> Correction {
        let mut correction = self.without_signs();
        if let Some((before, homes)) = self.outlines {
            let signs = self.signs(&correction.ended, &before.merge(homes));
            correction.ended = correction.ended.merge(&signs);
            let after = before.merge(homes).merge(self.delta);
            let steps = match after.merge(&correction.ended).has_line(DEADLINE) {
                // The step is that of a removal which has shared its delta.
                true if self.renewal.is_some() || self.delta.ended().is_empty() => Row::default(),
                true if self.has_met_no_lag => Row::default(),
                true => Step::amendments_in(homes, before),
                false => Step::dots_in(&after),
            };
            correction.ended = correction.ended.merge(&steps);
        }
        correction
    }

    fn signs(&self, dropped: &Row, copies: &Row) -> Row {
        let addendum = self.given.and_then(|it| it.addendum(self.delta, copies));
        let mut signs = Vec::from_iter(addendum.map(|it| it.at_its_own_dot()));
        if self.renewal.is_none() {
            // A deadline whose lines have all ended was given to a cart that may have been emptied meanwhile. If that cart has
            // another line, it counts as given now, and the removal of that line will find it.
            let ended = copies.ended();
            let has_its_cart = |own: &Lifetime| {
                Timeline::at(copies, self.clock).has_line(|(dots, line)| {
                    line.born.is_some_and(|born| own.was_given_to(born))
                        && !own.hidden.has_seen_any(dots)
                        && !self.delta.has_seen_any(dots)
                })
            };
            // The write that saves an expiry repeats the deadlines which have passed.
            let lapsed = Lapse::all_in(self.delta)
                .map(|(_, it)| Deadline::At(it.time))
                .max();
            let is_late = |it: &Lifetime| {
                lapsed < Some(it.until)
                    && !it.covered.is_empty()
                    && it.covered.without(&ended).is_empty()
                    && !has_its_cart(it)
            };
            let late = Lifetime::all_in(self.delta).filter(|(_, it)| is_late(it));
            let late = Row::killing(late.map(|(dots, _)| dots));
            signs.extend([Sign::Drop.on(dropped), Sign::Flag.on(&late)]);
        }
        // A fast clock makes a deadline seem to have passed, and such a one is never ended.
        if later(self.at_entry, SKEW) < self.clock {
            let removed = self.ends_first.merge(self.cleared);
            signs.extend([Sign::Flag.on(&removed), Sign::Drop.on(self.cleared)]);
        }
        Row::merge_all(&mut signs)
    }

    fn without_signs(&self) -> Correction {
        let is_slow = self
            .stamp
            .is_some_and(|it| later(it.made, SKEW) < self.began);
        if !is_slow && self.outlines.is_none() {
            return Correction::default();
        }
        let nothing = Row::default();
        let (before, homes) = self.outlines.unwrap_or((&nothing, &nothing));
        let others = before.merge(homes).merge(&self.delta.seen());
        let cart = Timeline::at(&others, self.clock);
        let own = self.stamp.filter(|_| lines(self.delta).next().is_some());
        let mut correction = Correction {
            stamp: own.filter(|_| is_slow).map(|own| Stamp {
                made: self.clock,
                born: own
                    .born
                    .map(|born| if born < own.made { born } else { self.clock }),
                is_amended: true,
                ..own
            }),
            ..Correction::default()
        };
        if let Some(renewal) = self.renewal {
            let is_void = is_slow || self.came_too_late(renewal, before);
            if is_void {
                correction.ended = Row::killing(self.delta.assignments(DEADLINE).map(|it| it.0));
            }
            let has_no_deadline = |(_, line): (Span, Stamp)| {
                let born = line.born.unwrap_or(line.made);
                !renewal.lifetime.was_given_to(born)
                    && !cart.would_take(Stamp {
                        born: Some(born),
                        ..line
                    })
            };
            correction.needs_a_read = is_void
                || cart.has_line(has_no_deadline)
                || (own.is_none() && !cart.has_line(|_| true))
                || Lifetime::all_in(&others).any(|(_, it)| it.outlasts(&renewal.lifetime));
        } else if !self.delta.has_line(DEADLINE) {
            // Another attempt at it was stored in time, and may have been answered.
            let was_in_time = |own: Stamp| {
                !is_slow
                    && cart.last_end() > Some(later(own.made, SKEW))
                    && lines(self.delta).all(|(dots, _)| before.has_seen(dots))
            };
            // Or its lines have since been all that kept the deadline.
            let keeps_it = |(dots, it)| self.delta.has_seen_any(dots) && cart.would_take(it);
            if own.is_some_and(|own| was_in_time(own) || lines(before).any(keeps_it)) {
                return correction;
            }
            self.join(&cart, own, &mut correction);
            correction.stamp = correction
                .stamp
                .or_else(|| self.stamp_of_a_set(own?, before, homes));
            let spared = common(&cart.yet_to_pass(), self.cleared);
            correction.ended = correction.ended.merge(&spared);
            if self.empties {
                correction.ended = correction.ended.merge(&cart.older_than_every_line());
            }
        }
        correction
    }

    /// A value stays in the cart of the one that it replaces, even if its home had missed that cart.
    fn stamp_of_a_set(&self, own: Stamp, before: &Row, homes: &Row) -> Option<Stamp> {
        let replaced = self.delta.ended().without(self.ends_first);
        if replaced.is_empty() {
            return None;
        }
        let then = before.merge(&homes.merge(&self.delta.seen()).without(&replaced));
        let then = Timeline::at(&then, self.clock);
        let right = then.stamp(self.clock.max(own.made), |(_, it)| it.born != own.born);
        (then.would_take(right) && !then.would_take(own)).then_some(Stamp {
            is_amended: true,
            ..right
        })
    }

    /// Whether a shorter deadline, which the home had missed, has replaced those that it renewed, and had passed by then.
    fn came_too_late(&self, renewal: &Renewal, before: &Row) -> bool {
        let then = Timeline::at(before, renewal.lifetime.born_before);
        then.last_end()
            .is_some_and(|end| end >= renewal.lifetime.since)
            && renewal.running.without(&before.ended()).is_empty()
            && !self.delta.live_spans().any(|span| before.has_seen(span))
    }

    /// Puts the write's lines in the right cart, and ends the deadlines of one that has been emptied.
    fn join(&self, cart: &Timeline, own: Option<Stamp>, correction: &mut Correction) {
        let Some(own) = own else {
            if !self.ends_first.is_empty() && lines(self.delta).next().is_none() {
                correction.ended = cart.dropped_with(|_| true);
            }
            return;
        };
        // A later write may have copied this one's birth, and so is no sign that it was right.
        let counts = |(span, it): (Span, Stamp)| {
            it.born != own.born || it.made < own.made || cart.names(span)
        };
        let ended_later = self.delta.ended().without(self.ends_first);
        let replaces_a_line = ended_later.spans().any(|it| it.lane.shadowed().is_none());
        let is_overdue = cart.last_end() >= Some(own.made);
        if replaces_a_line && !is_overdue {
            return;
        }
        let right = cart.stamp(self.clock.max(own.made), counts);
        // The cart that it joined had been emptied, and may have a deadline that is out of sight.
        let is_gone = own.born.is_some_and(|born| born < own.made)
            && (right.born >= Some(right.made)
                || (right.born > own.born
                    && !cart.has_line(|it| it.1.born == own.born && counts(it))));
        let is_wrong = is_overdue || cart.would_take(own) != cart.would_take(right) || is_gone;
        if is_wrong {
            correction.stamp = Some(Stamp {
                is_amended: true,
                ..right
            });
        }
        if is_wrong || !self.ends_first.is_empty() {
            correction.ended = cart.dropped_with(counts).without(&self.given_since());
        }
    }

    /// The deadlines whose writers have seen this write's lines, as dead. They came after it, so no emptying before it drops them.
    fn given_since(&self) -> Row {
        let copies = self.outlines.into_iter().flat_map(<[&Row; 2]>::from);
        let has_seen_it =
            |it: &Lifetime| lines(self.delta).any(|(dots, _)| it.covered.has_seen(dots));
        let later = copies
            .flat_map(Lifetime::all_in)
            .filter(|(_, it)| has_seen_it(it));
        Row::killing(later.map(|(dots, _)| dots))
    }
}

impl Lifetime {
    /// Whether the `other` was meant to shorten this one. Of two that were given at once, the longer counts.
    fn outlasts(&self, other: &Self) -> bool {
        let end = other.until.time().map(|end| Deadline::At(later(end, SKEW)));
        self.given <= other.given && end.is_some_and(|end| self.until > end)
    }
}
