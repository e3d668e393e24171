//! Random histories of one cart on three owners and two fallbacks, with the real rules. Each request reaches two nodes.
//!
//! An add may be overlapped: a read, or further adds, come between its first round and its amendment.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_causal::{Allocation, Change, Context, Lane, Plan, Row, Span, Taking, Timestamp};
use fastrand::Rng;

use super::records::Record;
use super::stamping::lines;
use super::tests::context_of;
use super::timeline::{Timeline, falls_due, times_due};
use super::{
    Belief, Calm, Clocks, Deadline, Moment, Renewal, Review, Tracing, Vouching, cleared, complete,
    delta, doubts, ends_first, flags, outline, prepare, stamp_at_home, stamped, with_followers,
    with_signs,
};

const SEEDS: u64 = 2000;
/// From this seed on, every removal is a checkout, which leaves its lines live and hides them.
const FIRST_WITH_CHECKOUTS: u64 = 1 << 32;
/// From this one on, a deadline is worked out by its home wherever a read vouches for that.
const FIRST_WITH_VOUCHING: u64 = 1 << 33;
const OWNERS: usize = 3;
const NODES: usize = 5;
const ALL: &[usize] = &[0, 1, 2, 3, 4];
/// Milliseconds between two requests.
const STEP: u64 = 2000;

/// A request's home, and the other node that it reaches.
type Pair = [usize; 2];
/// Each line is named by the time of its add.
type Lines = BTreeSet<u64>;

#[derive(Default)]
struct World {
    rows: [Row; NODES],
    now: u64,
    counters: [u64; NODES],
    /// The second rounds that have yet to be made.
    amendments: Vec<(Pair, Row)>,
    /// These stay so, even if a checkout then turns up.
    shown_as_expired: Lines,
    checks_out: bool,
    vouches: bool,

    log: Vec<String>,
}

impl World {
    fn of(seed: u64) -> Self {
        Self {
            checks_out: seed & FIRST_WITH_CHECKOUTS != 0,
            vouches: seed >= FIRST_WITH_VOUCHING,
            ..Self::default()
        }
    }

    fn begin(&mut self, what: std::fmt::Arguments) -> u64 {
        self.now += STEP;
        self.log.push(format!("{}: {what}", self.now));
        self.now
    }

    fn store(&mut self, nodes: Pair, delta: &Row) {
        for node in nodes {
            let row = &mut self.rows[node];
            *row = (row.merge(&with_followers(row, delta.clone()))).thinning_stamps();
        }
    }

    /// Makes a write's first round.
    fn write(&mut self, nodes: Pair, context: Option<&Context>, changes: Vec<Change>) {
        self.write_with(nodes, context, changes, None);
    }

    /// Gives a deadline, as `EXPIRE` does after this read.
    fn give(&mut self, nodes: Pair, read: &Read, until: u64) {
        let (home, now) = (&self.rows[nodes[0]], Timestamp(self.now));
        let lifetime = Duration::from_millis(until.saturating_sub(self.now));
        let stamp = stamp_at_home(home, &Row::default(), now, is_degraded(nodes));
        if self.vouches
            && let Some(vouching) = Vouching::of(&read.shown, &read.moment, lifetime)
            && let Some(mut renewal) = Renewal::of(home, stamp, lifetime, false, true)
        {
            renewal.list_traces(home);
            vouching.apply(&mut renewal);
            self.log.push("vouched for".into());
            if !self.write_with(nodes, None, vec![renewal.assigning()], Some(&renewal)) {
                return;
            }
            self.amend(&mut Rng::with_seed(0));
            let mut read = self.read(nodes);
            read.moment.may_lack_the_cart = is_degraded(nodes);
            let change = read.moment.assigning(Deadline::At(Timestamp(until)));
            return self.write(nodes, Some(&read.context), vec![change]);
        }
        let change = read.moment.assigning(Deadline::At(Timestamp(until)));
        self.write(nodes, Some(&read.context), vec![change]);
    }

    /// Says whether the `renewal` needs a read after all.
    fn write_with(
        &mut self,
        nodes: Pair,
        context: Option<&Context>,
        changes: Vec<Change>,
        renewal: Option<&Renewal>,
    ) -> bool {
        let (mut plan, now) = (Plan::of(changes), Timestamp(self.now));
        context.iter().for_each(|it| prepare(&mut plan, it));
        let spans = plan.needs().map(|need| {
            let (lane, start) = (Lane((nodes[0] as u64 + 1) << 12), self.counters[nodes[0]]);
            let end = start + u64::from(need.dots);
            self.counters[nodes[0]] = end;
            Span { lane, start, end }
        });
        let (spans, timestamp) = (spans.collect(), now);
        let allocation = Allocation { spans, timestamp };
        let ends_first = &context.map(|it| ends_first(&plan, it)).unwrap_or_default();
        let [home, replica] = nodes.map(|it| &self.rows[it]);
        let stamp = stamp_at_home(home, ends_first, now, is_degraded(nodes));
        let given = complete(&mut plan, context, &allocation, Some(stamp));
        let delta = with_signs(delta(&plan, context, now, &allocation), context);
        let delta = renewal
            .iter()
            .fold(delta, |delta, it| delta.merge(&it.ending()));
        let delta = &stamped(delta, stamp, |_| true);

        let actor = Lane((nodes[0] as u64 + 1) << 12).actor();
        let tracing = Tracing::of(home, delta, plan.ends_a_line(context), now, || {
            home.next_trace(actor)
        });
        let sent = &(tracing.iter()).fold(delta.clone(), |sent, it| sent.merge(&it.1));
        let is_doubted = doubts(home, sent, Belief::of(home, delta).at_home(), || now)
            || doubts(replica, sent, Belief::of(home, delta), || now);
        let before = &outline(home).merge(&outline(replica));
        let amendment = tracing.and_then(|it| it.0.amendment(before, delta, now));
        let outlines = (before, &amendment.unwrap_or_default());
        let review = Review {
            has_met_no_lag: false,
            delta: &delta.hiding_moves(),
            stamp: Some(stamp),
            renewal,
            given,
            ends_first,
            cleared: &context.map(|it| cleared(&plan, it)).unwrap_or_default(),
            empties: false,
            outlines: is_doubted.then_some(outlines),
            clock: now,
            began: now,
            at_entry: now,
        };
        let mut correction = review.correction();
        if is_degraded(nodes) {
            correction.ended = correction.ended.merge(&flags(delta, context, &allocation));
        }
        self.store(nodes, sent);
        let amended = stamped(delta.clone(), correction.stamp.unwrap_or(stamp), |_| true);
        (self.amendments).push((nodes, amended.merge(&correction.ended)));
        correction.needs_a_read
    }

    fn amend(&mut self, random: &mut Rng) {
        random.shuffle(&mut self.amendments);
        while let Some((nodes, delta)) = self.amendments.pop() {
            self.store(nodes, &delta);
        }
    }

    fn add(&mut self, nodes: Pair) -> u64 {
        let line = self.begin(format_args!("add {nodes:?}"));
        let (field, quantity) = (line.to_string().as_bytes().into(), 1);
        self.write(nodes, None, vec![Change::Add { field, quantity }]);
        line
    }

    /// Removes some lines of a read, or clears the cart. Gives the lines.
    fn remove(&mut self, nodes: Pair, read: &Read, clears: bool, random: &mut Rng) -> Lines {
        let mut lines = read.lines.clone();
        lines.retain(|_| clears || random.u8(..5) > 0);
        self.take_out(nodes, read, lines, clears)
    }

    fn take_out(&mut self, nodes: Pair, read: &Read, lines: Lines, clears: bool) -> Lines {
        self.begin(format_args!("remove {nodes:?} {lines:?}, clear: {clears}"));
        let remove = |line: &u64| Change::Remove {
            field: line.to_string().as_bytes().into(),
        };
        let mut changes = match clears {
            true => vec![Change::Clear],
            false => lines.iter().map(remove).collect(),
        };
        if self.checks_out {
            let fields = Vec::from_iter(lines.iter().map(u64::to_string));
            let taken = read.shown.only_fields(fields.iter().map(String::as_bytes));
            let (request, now) = (u128::from(self.now).to_be_bytes(), Timestamp(self.now));
            changes.push(Taking::recording(&request, &taken, now));
        }
        self.write(nodes, Some(&read.context), changes);
        lines
    }

    /// Gives the deadline, and what its writer read.
    fn expire(&mut self, nodes: Pair, random: &mut Rng) -> (u64, Read) {
        let steps = [3, 10, 30, 1000][random.usize(..4)];
        let until = self.begin(format_args!("expire {nodes:?} in {steps}")) + steps * STEP;
        let mut read = self.read(nodes);
        read.moment.may_lack_the_cart = is_degraded(nodes);
        self.give(nodes, &read, until);
        (until, read)
    }

    fn merged(&self, nodes: &[usize]) -> Row {
        (nodes.iter()).fold(Row::default(), |all, it| all.merge(&self.rows[*it]))
    }

    /// As a coordinator does, it saves a lapse before it shows an expiry.
    fn read(&mut self, nodes: Pair) -> Read {
        let row = self.merged(&nodes);
        let lapse = Timeline::at(&row, Timestamp(self.now)).missing_lapse();
        if let Some(lapse) = lapse.filter(|_| !is_degraded(nodes)) {
            self.store(nodes, &row);
            self.write(nodes, None, vec![lapse.assigning()]);
        }
        let read = self.view(&nodes);
        if !is_degraded(nodes) {
            (self.shown_as_expired).extend(lines_of(&row).difference(&read.lines));
        }
        read
    }

    fn view(&self, nodes: &[usize]) -> Read {
        let (row, now) = (self.merged(nodes), Timestamp(self.now));
        check_if_calm(&row, now);
        let timeline = Timeline::at(&row, now);
        let mut moment = timeline.moment(Some(Clocks {
            earliest: now,
            latest: now,
            agree: true,
        }));
        moment.list_traces(&row);
        moment.settle_by(&Vec::from_iter(
            nodes.iter().map(|it| self.rows[*it].clone()),
        ));
        let shown = timeline.shown();
        Read {
            lines: lines_of(&shown),
            context: context_of(&shown, &moment),
            moment,
            shown,
        }
    }

    fn sync(&mut self, nodes: Pair) {
        self.log.push(format!("sync {nodes:?}"));
        self.rows[nodes[0]] = self.merged(&nodes);
    }
}

/// Holds what is said of a calm cart against its timeline. Says whether it is one.
pub(super) fn check_if_calm(row: &Row, now: Timestamp) -> bool {
    let Some(calm) = Calm::of(row, now) else {
        return false;
    };
    let timeline = Timeline::at(row, now);
    let (whole, deferred) = (
        timeline.moment(None),
        Moment::of_a_calm_cart(&row.clone().into(), calm),
    );
    let plainly = |it: &Moment| {
        (
            it.next_end,
            it.hidden.clone(),
            it.hidden_bytes,
            it.assigning(Deadline::Never),
        )
    };
    assert_eq!((&timeline.shown(), timeline.last_end()), (row, None));
    assert_eq!(plainly(&deferred), plainly(&whole));
    assert_eq!(
        stamp_at_home(row, &Row::default(), now, false),
        timeline.stamp(now, |_| true)
    );
    assert_eq!(falls_due(row), times_due(row));
    true
}

#[test]
fn a_cart_is_calm_until_its_deadline_passes() {
    let mut world = World::default();
    world.add([0, 1]);
    world.renew_on(ALL);
    let is_calm = |now| check_if_calm(&world.merged(ALL), Timestamp(now));
    assert!(is_calm(1000 * STEP) && !is_calm(1000 * STEP + 1));
}

struct Read {
    lines: Lines,
    context: Context,
    moment: Moment,
    shown: Row,
}

fn lines_of(row: &Row) -> Lines {
    let number = |(item, _)| str::from_utf8(item).unwrap().parse::<u64>().unwrap();
    row.hiding_moves().items().map(number).collect()
}

fn is_degraded(nodes: Pair) -> bool {
    nodes.iter().any(|it| *it >= OWNERS)
}

fn two_of(nodes: &[usize], random: &mut Rng) -> Pair {
    let mut nodes = nodes.to_vec();
    random.shuffle(&mut nodes);
    [nodes[0], nodes[1]]
}

/// What Redis would hold.
#[derive(Default)]
struct Redis {
    lines: Lines,
    until: Option<u64>,
}

impl Redis {
    fn at(&mut self, now: u64) -> &mut Self {
        if self.lines.is_empty() || self.until.is_some_and(|until| until < now) {
            *self = Self::default();
        }
        self
    }

    /// Says whether the two are still alike.
    fn check(&mut self, read: &Read, world: &World, seed: u64, overlaps: Overlaps) -> bool {
        let (shown, expected, log) = (&read.lines, &self.at(world.now).lines, &world.log);
        assert!(
            shown.is_superset(expected),
            "an add is lost: seed {seed} shows {shown:?} for {expected:?}: {log:?}"
        );
        assert!(
            shown == expected || overlaps == Overlaps::Unrepaired,
            "a line has outlived its cart: seed {seed} shows {shown:?} for {expected:?}: {log:?}"
        );
        shown == expected
    }
}

/// Whether three adds in ten are overlapped by another, and whether the owners then mend each other's copies.
#[derive(Clone, Copy, PartialEq)]
enum Overlaps {
    None,
    Repaired,
    Unrepaired,
}

/// One owner misses each request, and may be the home of the next.
fn against_redis(seed: u64, overlaps: Overlaps) {
    let (mut world, mut redis) = (World::of(seed), Redis::default());
    let (random, mut reads) = (&mut Rng::with_seed(seed), Vec::new());
    for _ in 0..50 {
        let nodes = two_of(&[0, 1, 2], random);
        match random.u8(..19) {
            0..6 => {
                let line = world.add(nodes);
                redis.at(line).lines.insert(line);
                if overlaps != Overlaps::None && random.u8(..10) < 3 {
                    world.log.push("meanwhile".into());
                    let line = world.add(two_of(&[0, 1, 2], random));
                    redis.at(line).lines.insert(line);
                    world.amend(random);
                    if overlaps == Overlaps::Repaired {
                        [[0, 1], [0, 2], [1, 0], [2, 0]]
                            .into_iter()
                            .for_each(|it| world.sync(it));
                    }
                } else if random.bool() {
                    world.read(nodes);
                }
            }
            6..9 => {
                let is_fresh = reads.is_empty() || random.bool();
                reads.extend(is_fresh.then(|| world.read(two_of(&[0, 1, 2], random))));
                let age = if is_fresh { 0 } else { random.usize(..3) };
                let read = &reads[reads.len().saturating_sub(1 + age)];
                let lines = world.remove(nodes, read, is_fresh && random.bool(), random);
                redis.at(world.now).lines.retain(|it| !lines.contains(it));
            }
            9..12 => {
                let (until, read) = world.expire(nodes, random);
                if !redis.check(&read, &world, seed, overlaps) {
                    // A line that was late to expire has been given a deadline, which Redis has no cart for.
                    return;
                }
                redis.at(world.now).until = Some(until);
            }
            12..15 => {
                world.begin(format_args!("read {nodes:?}"));
                let read = world.read(nodes);
                redis.check(&read, &world, seed, overlaps);
                reads.push(read);
            }
            15..17 => world.now += STEP * random.u64(..12),
            _ => world.sync(nodes),
        }
        world.amend(random);
    }
}

#[test]
fn an_owner_that_lags_changes_no_answer() {
    (0..SEEDS).for_each(|seed| against_redis(seed, Overlaps::None));
}

#[test]
fn adds_that_overlap_through_an_owner_that_lags_lose_no_line() {
    (0..SEEDS).for_each(|seed| against_redis(seed, Overlaps::Unrepaired));
}

#[test]
fn adds_that_overlap_through_owners_that_lag_expire_with_their_cart() {
    (0..SEEDS).for_each(|seed| against_redis(seed, Overlaps::Repaired));
}

/// A deadline, as its client knows it.
struct Given {
    at: u64,
    until: u64,
    saw: Lines,
}

/// One cut, with an owner and the fallbacks on its small side. Each side keeps itself in step.
fn across_a_cut(seed: u64) {
    let (mut world, random) = (World::of(seed), &mut Rng::with_seed(seed));
    let sides: [&[usize]; 2] = [&[0, 1], &[2, 3, 4]];
    let (mut kept, mut deadlines, mut checkouts) = (Lines::new(), Vec::new(), Vec::new());
    let cut = random.u8(1..5);
    for step in 0..cut + random.u8(3..14) {
        let side = sides[usize::from(step >= cut && random.bool())];
        let nodes = two_of(side, random);
        match random.u8(..8) {
            0..3 => _ = kept.insert(world.add(nodes)),
            3..5 => {
                let (until, read) = world.expire(nodes, random);
                let (at, saw) = (world.now, read.lines);
                deadlines.push(Given { at, until, saw });
            }
            _ => {
                let read = world.read(nodes);
                let (clears, held) = (random.bool(), lines_of(&world.merged(&nodes)));
                let lines = world.remove(nodes, &read, clears, random);
                // As on one Redis, a clear also ends the lines that its side took to have expired.
                kept.retain(|it| !(clears && held.contains(it) && !lines.contains(it)));
                if !lines.is_empty() && lines == read.lines && lines.is_superset(&kept) {
                    checkouts.push(world.now);
                }
                kept.retain(|it| !lines.contains(it));
            }
        }
        world.amend(random);
        let in_step = if step < cut { &[0, 1, 2, 3, 4] } else { side };
        if step < cut || random.bool() {
            let row = world.rows[nodes[0]].clone();
            (in_step.iter()).for_each(|it| world.rows[*it] = world.rows[*it].merge(&row));
        }
    }

    world.now += 2000 * STEP;
    let (expired, log) = (&world.shown_as_expired, &world.log);
    for line in kept.difference(&world.view(&[0, 1, 2, 3, 4]).lines) {
        let takes_it = |Given { at, until, saw }: &Given| {
            let was_dropped = checkouts.iter().any(|it| at < it && it < line);
            !was_dropped && (line <= until || saw.contains(line))
        };
        assert!(
            deadlines.iter().any(takes_it) || expired.contains(line),
            "seed {seed} loses {line}, cut at {cut}: {log:?}"
        );
    }
}

#[test]
fn no_deadline_from_before_a_checkout_takes_a_later_add_on_either_side_of_a_cut() {
    (0..SEEDS).for_each(across_a_cut);
}

/// A longer search found these.
#[test]
fn no_history_of_one_cut_loses_an_add_to_a_dropped_deadline() {
    [3446, 81482, 142955].into_iter().for_each(across_a_cut);
}

/// Any two nodes may take a request.
fn through_any_nodes(seed: u64) {
    let (mut world, random) = (World::of(seed), &mut Rng::with_seed(seed));
    // The lines whose nodes knew that their cart had been emptied, and that no deadline has followed.
    let (mut afresh, mut reads) = (Lines::new(), Vec::new());
    for _ in 0..random.u8(8..45) {
        let any = two_of(&[0, 1, 2, 3, 4], random);
        let nodes = [[0, 1], [1, 0], [2, 3], [2, 4], [3, 4], any][random.usize(..6)];
        match random.u8(..21) {
            0..8 => {
                // A home that has never known a birth leaves it to readers, who may find a cart elsewhere.
                let knows_a_birth =
                    lines(&world.rows[nodes[0]].hiding_moves()).any(|it| it.1.born.is_some());
                let judges = if knows_a_birth {
                    &nodes[..]
                } else {
                    &[0, 1, 2, 3, 4]
                };
                let is_emptied =
                    [judges, &nodes].map(|it| lines_of(&world.merged(it)).len()) == [0, 0];
                afresh.extend(Some(world.add(nodes)).filter(|_| is_emptied));
            }
            8..11 if !reads.is_empty() => {
                let read = &reads[reads.len().saturating_sub(random.usize(1..4))];
                let lines = world.remove(nodes, read, false, random);
                afresh.retain(|it| !lines.contains(it));
            }
            11..13 => {
                world.expire(nodes, random);
                afresh.clear();
            }
            13..15 => world.now += STEP * random.u64(..12),
            15..17 => world.sync(any),
            _ => reads.push(world.read(nodes)),
        }
        world.amend(random);
    }
    world.now += 2000 * STEP;
    let (shown, log) = (world.view(&[0, 1, 2, 3, 4]).lines, &world.log);
    assert!(
        shown.is_superset(&afresh),
        "seed {seed} loses one of {afresh:?}: {log:?}"
    );
}

#[test]
fn an_add_whose_nodes_know_of_a_checkout_takes_no_earlier_deadline() {
    (0..SEEDS).for_each(through_any_nodes);
}

#[test]
fn checkouts_are_to_deadlines_what_removals_are() {
    for seed in FIRST_WITH_CHECKOUTS..FIRST_WITH_CHECKOUTS + SEEDS / 4 {
        against_redis(seed, Overlaps::None);
        against_redis(seed, Overlaps::Repaired);
        across_a_cut(seed);
        through_any_nodes(seed);
        split_against_redis(seed, false);
    }
}

#[test]
fn renewals_that_a_read_vouches_for_are_as_those_that_are_worked_out_from_it() {
    for first in [0, FIRST_WITH_CHECKOUTS].map(|it| it + FIRST_WITH_VOUCHING) {
        for seed in first..first + SEEDS / 2 {
            against_redis(seed, Overlaps::None);
            against_redis(seed, Overlaps::Repaired);
            across_a_cut(seed);
            through_any_nodes(seed);
            split_against_redis(seed, false);
            split_against_redis(seed, true);
            split_with(seed, false, true, true);
            edits_on_both_sides(seed, 18, None);
        }
    }
}

/// No deadline passes before the heal. With `any`, a request may reach any two nodes.
fn split_against_redis(seed: u64, any: bool) {
    split_with(seed, any, false, false);
}

/// With `is_one_sided`, only the small side takes requests in the split. With `is_exact`, no line may be late either.
fn split_with(seed: u64, any: bool, is_one_sided: bool, is_exact: bool) {
    let (mut world, mut redis, random) =
        (World::of(seed), Redis::default(), &mut Rng::with_seed(seed));
    let sides: [&[usize]; 2] = [&[0, 1], &[2, 3, 4]];
    // The unused draw keeps each seed's history.
    let (cut, _, mut ends, mut reads) =
        (random.u8(1..5), random.u8(1..9), vec![], Vec::<Read>::new());
    for step in 0..cut + random.u8(3..16) {
        let side = if any && random.bool() {
            &[0, 1, 2][..]
        } else if any {
            &[0, 1, 2, 3, 4]
        } else {
            sides[usize::from(step >= cut && (is_one_sided || random.bool()))]
        };
        let nodes = two_of(side, random);
        match random.u8(..9) {
            0..3 => {
                let line = world.add(nodes);
                redis.at(line).lines.insert(line);
            }
            3..5 => {
                let until = 1_000_000 * random.u64(1..5);
                world.begin(format_args!("expire {nodes:?} at {until}"));
                let mut read = world.read(nodes);
                read.moment.may_lack_the_cart = is_degraded(nodes);
                world.give(nodes, &read, until);
                redis.at(world.now).until = Some(until);
                ends.push(until);
            }
            5 => reads.push(world.read(nodes)),
            _ => {
                let is_fresh = reads.is_empty() || random.u8(..4) > 0;
                reads.extend(is_fresh.then(|| world.read(nodes)));
                let lines = world.remove(
                    nodes,
                    reads.last().unwrap(),
                    is_fresh && random.bool(),
                    random,
                );
                redis.at(world.now).lines.retain(|it| !lines.contains(it));
            }
        }
        redis.at(world.now);
        world.amend(random);
        if step < cut || random.u8(..4) == 0 {
            world.log.push("in step".into());
            let row = world.rows[nodes[0]].clone();
            (if step < cut {
                &[0, 1, 2, 3, 4][..]
            } else {
                side
            })
            .iter()
            .for_each(|it| world.rows[*it] = world.rows[*it].merge(&row));
        }
    }
    ends.sort_unstable();
    let mut is_late = false;
    for end in ends {
        world.now = end + 1;
        let (shown, log) = (world.view(&[0, 1, 2, 3, 4]).lines, &world.log);
        let expected = &redis.at(world.now).lines;
        assert!(
            shown.is_superset(expected),
            "an add is lost: seed {seed} shows {shown:?} for {expected:?}: {log:?}"
        );
        is_late |= shown != *expected;
    }
    assert!(
        !(is_exact && is_late),
        "a line has outlived its cart: seed {seed} {:?}",
        world.log
    );
}

#[test]
fn a_cart_that_only_the_small_side_edits_expires_as_on_one_redis() {
    (0..SEEDS).for_each(|seed| split_with(seed, false, true, true));
}

#[test]
fn a_split_loses_no_add_that_one_redis_keeps() {
    (0..SEEDS).for_each(|seed| split_against_redis(seed, false));
}

/// A longer search found these.
#[test]
fn a_deadline_whose_read_has_the_shadows_of_a_checkout_and_not_its_record_takes_no_later_add() {
    for seed in [12660, 43704, 76863, 139116] {
        split_against_redis(FIRST_WITH_CHECKOUTS + seed, true);
    }
}

#[test]
fn links_that_change_with_each_request_lose_no_add_that_one_redis_keeps() {
    (0..SEEDS).for_each(|seed| split_against_redis(seed, true));
}

/// What one side has done since the cut: the values that it has made and ended, after each request.
type Course = Vec<(Lines, Lines)>;

/// Both sides add, set, remove and check out. The deadline must hold just if the cart is empty in no order of their requests.
/// A side that is `unaware` has never heard of the deadline.
fn edits_on_both_sides(seed: u64, most_requests: u8, unaware: Option<usize>) {
    let (mut world, random) = (World::of(seed), &mut Rng::with_seed(seed));
    let sides: [&[usize]; 2] = [&[0, 1], &[2, 3, 4]];
    let old = Lines::from_iter((0..random.u8(1..4)).map(|_| {
        let line = world.add([0, 1]);
        world.spread(ALL);
        line
    }));
    world.renew_on(unaware.map_or(ALL, |it| sides[1 - it]));
    // It must then hold if only that side removes lines.
    let only_adds = unaware.filter(|_| random.bool()).map(|it| 1 - it);
    let mut courses: [Course; 2] = [0, 1].map(|_| vec![(old.clone(), Lines::new())]);
    let mut set = [Lines::new(), Lines::new()];
    // For each value, its line and its dot.
    let mut values = Vec::from_iter(old.iter().map(|it| (*it, *it, world.dot_of(0, *it))));
    for _ in 0..random.u8(2..most_requests) {
        let side = usize::from(random.bool());
        let nodes = two_of(sides[side], random);
        let (mut made, mut ended) = courses[side].last().unwrap().clone();
        let read = world.read(nodes);
        let line = (random.choice(&read.lines).copied()).filter(|_| only_adds != Some(side));
        let mut new = None;
        let gone = match (random.u8(..7), line) {
            (0..3, _) | (_, None) => {
                new = Some(world.add(nodes));
                Lines::new()
            }
            (3, Some(line)) => {
                world.begin(format_args!("set {nodes:?} {line}"));
                let change = Change::assigning_number(line.to_string().as_bytes().into(), 5);
                world.write(nodes, Some(&read.context), vec![change]);
                set[side].insert(line);
                new = Some(line);
                [line].into()
            }
            (_, Some(line)) => world.take_out(nodes, &read, [line].into(), false),
        };
        let was_read = |it: &&(u64, u64, Span)| gone.contains(&it.1) && read.shown.has_seen(it.2);
        ended.extend(values.iter().filter(was_read).map(|it| it.0));
        if let Some(line) = new {
            made.insert(world.now);
            values.push((world.now, line, world.dot_of(nodes[0], line)));
        }
        courses[side].push((made, ended));
        world.amend(random);
        let row = world.merged(sides[side]);
        sides[side]
            .iter()
            .for_each(|it| world.rows[*it] = row.clone());
    }
    let [ours, theirs] = &courses;
    let may_have_been_empty =
        (ours.iter()).any(|a| (theirs.iter()).any(|b| (&a.0 | &b.0).is_subset(&(&a.1 | &b.1))));
    let kept = world.view(ALL).lines;
    world.now = 2000 * STEP;
    let (shown, log) = (world.view(ALL).lines, &world.log);
    if may_have_been_empty {
        assert_eq!(shown, kept, "an add is lost: seed {seed} {log:?}");
    } else if only_adds.is_some()
        || (unaware.is_none() && most_requests <= 18 && set[0].is_disjoint(&set[1]))
    {
        // Two sides' values for one line might have been attempts at one write.
        assert!(
            shown.is_empty(),
            "a line has outlived its cart: seed {seed} {log:?}"
        );
    }
}

#[test]
fn a_cart_that_both_sides_edit_keeps_its_deadline_unless_it_may_have_been_empty() {
    for first in [0, FIRST_WITH_CHECKOUTS] {
        (first..first + SEEDS).for_each(|seed| edits_on_both_sides(seed, 18, None));
    }
}

#[test]
fn so_does_one_that_is_edited_on_a_side_that_has_not_heard_of_the_deadline() {
    for first in [0, FIRST_WITH_CHECKOUTS] {
        for seed in first..first + SEEDS {
            edits_on_both_sides(seed, 30, Some(usize::from(seed % 2 == 0)));
        }
    }
}

#[test]
fn more_edits_than_a_cart_remembers_lose_no_add() {
    (0..SEEDS / 4).for_each(|seed| edits_on_both_sides(seed, 120, None));
}

impl World {
    /// That of the latest value in a line.
    fn dot_of(&self, node: usize, line: u64) -> Span {
        let line = self.rows[node].only_fields([line.to_string().as_bytes()].into_iter());
        lines(&line).max_by_key(|it| it.1.made).unwrap().0
    }

    /// Gives a deadline that is far off, and has the other nodes of the `side` hear of it.
    fn renew_on(&mut self, side: &[usize]) {
        let nodes = [side[0], side[1]];
        self.begin(format_args!("expire {nodes:?}"));
        let mut read = self.read(nodes);
        read.moment.may_lack_the_cart = is_degraded(nodes);
        self.give(nodes, &read, 1000 * STEP);
        self.spread(side);
    }

    fn spread(&mut self, side: &[usize]) {
        self.amend(&mut Rng::with_seed(0));
        side.iter().for_each(|it| self.sync([*it, side[0]]));
    }
}

#[test]
fn renewals_of_an_empty_cart_beyond_a_cut_leave_the_next_cart_its_deadline() {
    for renewals in 0..4 {
        let mut world = World::default();
        world.add([0, 1]);
        world.renew_on(ALL);
        let read = world.read([0, 1]);
        world.remove([0, 1], &read, true, &mut Rng::with_seed(0));
        world.spread(ALL);

        (0..renewals).for_each(|_| world.renew_on(&[2, 3, 4]));
        let line = world.add([0, 1]);
        world.renew_on(&[0, 1]);

        world.now = 1000 * STEP;
        assert_eq!(world.view(ALL).lines, Lines::from([line]), "{renewals}");
        world.now += 1;
        assert_eq!(world.view(ALL).lines, Lines::new(), "{renewals}");
    }
}

const QUORUMS: [Pair; 6] = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]];

/// A renewal reads a cart of one line. Before it is saved, a second line is added, and so many are removed, oldest first.
/// The digits of `choice` say which owners each write reaches.
fn renewal_across_a_swap(choice: usize, removals: u32, has_a_deadline: bool) -> World {
    let nodes = |write: u32| QUORUMS[choice / 6_usize.pow(write) % 6];
    let (mut world, random) = (World::default(), &mut Rng::with_seed(0));
    let first = world.add([0, 1]);
    if has_a_deadline {
        world.renew_on(ALL);
    }
    world.spread(ALL);
    world.begin(format_args!("a renewal reads"));
    let renewal = world.read([0, 1]);
    let second = world.add(nodes(0));
    world.amend(random);
    for (write, line) in (2..2 + removals).zip([first, second]) {
        world.begin(format_args!("remove {:?} {line}", nodes(write)));
        let (read, field) = (world.read(nodes(write)), line.to_string().as_bytes().into());
        world.write(
            nodes(write),
            Some(&read.context),
            vec![Change::Remove { field }],
        );
        world.amend(random);
    }
    world.begin(format_args!("it is saved {:?}", nodes(1)));
    let change = renewal
        .moment
        .assigning(Deadline::At(Timestamp(2000 * STEP)));
    world.write(nodes(1), Some(&renewal.context), vec![change]);
    world.amend(random);
    world
}

#[test]
fn a_renewal_holds_although_the_only_line_that_it_saw_is_swapped_for_another() {
    for (choice, has_a_deadline) in (0..6_usize.pow(3)).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = renewal_across_a_swap(choice, 1, has_a_deadline);
        world.now = 2000 * STEP;
        assert_eq!(world.view(ALL).lines.len(), 1, "{:?}", world.log);
        world.now += 1;
        assert_eq!(world.view(ALL).lines.len(), 0, "{:?}", world.log);
    }
}

#[test]
fn a_renewal_whose_cart_is_emptied_before_it_is_saved_takes_no_later_add_beyond_a_cut() {
    for (choice, has_a_deadline) in (0..6_usize.pow(4)).flat_map(|it| [(it, false), (it, true)]) {
        for owner in 0..OWNERS {
            let mut world = renewal_across_a_swap(choice, 2, has_a_deadline);
            let line = world.add([owner, OWNERS]);
            world.amend(&mut Rng::with_seed(0));
            world.now = 3000 * STEP;
            assert_eq!(
                world.view(ALL).lines,
                Lines::from([line]),
                "{:?}",
                world.log
            );
        }
    }
}
