//! Sets, sorted sets, lists and counters on copies that do not see each other's writes.

use std::collections::BTreeSet;

use cartwheel_causal::{Actor, Allocation, Change, Context, Plan, Row, Timestamp};
use cartwheel_commands::{
    Basis, Command, Contents, Edit, End, Footing, Image, Job, ListEdit, NewDeadline, Pop,
    ScoreConditions, SetEdit, SetString, SortedEdit, Step, StringEdit, elements, fields, members,
    numbered_position, scored_members,
};
use cartwheel_expiry::Moment;
use fastrand::Rng;

/// Runs a command on one node's copy, and gives its delta.
fn run(row: &mut Row, node: usize, time: usize, step: Step) -> Row {
    let timestamp = Timestamp(time as u64);
    let basis = Basis {
        row,
        moment: &Moment::default(),
        footing: Footing::Quorum,
        own_clock: timestamp,
        seed: Rng::with_seed((3 * time + node) as u64).u64(..),
        max_reply_bytes: usize::MAX,
    };
    let plan = Plan::of(Job::of(Command::of(step)).run(basis).unwrap().changes);
    write(row, node, timestamp, &plan)
}

fn write(row: &mut Row, node: usize, timestamp: Timestamp, plan: &Plan) -> Row {
    let (needs, actor) = (
        Vec::from_iter(plan.needs()),
        Actor::from_random((node as u64 + 1) << 32),
    );
    let spans = row.next_dots(actor, &Vec::from_iter(&needs)).unwrap();
    let delta = plan.delta(Some(&Context::of(row)), &Allocation { spans, timestamp });
    *row = row.merge(&delta);
    delta
}

fn sorted(edit: SortedEdit) -> Step {
    Step::Edit(Edit::Sorted(edit))
}

fn zadd(score: f64, is_absent: bool) -> Step {
    sorted(SortedEdit::Add {
        members: vec![(fields::scored_member(b"mug"), score)],
        conditions: ScoreConditions {
            is_absent,
            ..ScoreConditions::default()
        },
        counts_changes: false,
    })
}

fn zincrby(by: f64) -> Step {
    let (member, conditions) = (fields::scored_member(b"mug"), ScoreConditions::default());
    sorted(SortedEdit::Increment {
        member,
        by,
        conditions,
    })
}

fn zrem() -> Step {
    sorted(SortedEdit::Remove(vec![fields::scored_member(b"mug")]))
}

fn incrbyfloat(by: f64) -> Step {
    Step::Edit(Edit::String(StringEdit::CountFraction(
        by.to_string().into(),
    )))
}

fn set(number: f64) -> Step {
    Step::SetString(SetString {
        stored: fields::stored_string(number.to_string().as_bytes()),
        only_if_exists: None,
        shows_old_value: false,
        deadline: NewDeadline::None,
    })
}

fn list(edit: ListEdit) -> Step {
    Step::Edit(Edit::List(edit))
}

fn push(end: End, element: u8) -> Step {
    list(ListEdit::Push {
        end,
        elements: vec![vec![element].into()],
        only_if_exists: false,
    })
}

fn lrem(element: u8) -> Step {
    list(ListEdit::Remove {
        count: 0,
        element: vec![element].into(),
    })
}

/// A copy, and what it should show: the writes that it knows of, less those that it knows to be ended. A write is known by its time.
#[derive(Clone, Default)]
struct Copy {
    row: Row,
    known: BTreeSet<usize>,
    ended: BTreeSet<usize>,
}

impl Copy {
    fn live(&self) -> BTreeSet<usize> {
        &self.known - &self.ended
    }
}

/// `write` chooses a command, and notes in the copy what that adds and ends.
fn histories(
    mut write: impl FnMut(&mut Copy, usize, &mut Rng) -> Step,
    check: impl Fn(&Copy) -> bool,
) {
    for seed in 0..1000 {
        let (random, mut copies) = (&mut Rng::with_seed(seed), <[Copy; 3]>::default());
        for time in 1..60 {
            let (node, other) = (random.usize(..3), copies[random.usize(..3)].clone());
            let copy = &mut copies[node];
            if random.u8(..3) == 0 {
                copy.row = copy.row.merge(&other.row);
                copy.known.extend(other.known);
                copy.ended.extend(other.ended);
            } else {
                let step = write(copy, time, random);
                run(&mut copy.row, node, time, step);
            }
            assert!(
                check(copy),
                "seed {seed}: {:?} should show {:?}",
                copy.row,
                copy.live()
            );
        }
    }
}

/// Sums of these are exact, and they have digits in several places.
fn amount(time: usize) -> f64 {
    Rng::with_seed(time as u64).i64(-1 << 40..1 << 40) as f64 / 4.0
}

fn check_sums(
    add: fn(f64) -> Step,
    assign: fn(f64) -> Step,
    remove: Step,
    shown: fn(&Row) -> Option<f64>,
) {
    let assigns = |time: &usize| time.is_multiple_of(5);
    histories(
        |copy, time, random| {
            let removes = random.u8(..6) == 0;
            if removes || assigns(&time) {
                copy.ended = copy.known.clone();
            }
            if removes {
                return remove.clone();
            }
            copy.known.insert(time);
            (if assigns(&time) { assign } else { add })(amount(time))
        },
        |copy| {
            let (mut assigned, added): (Vec<_>, Vec<_>) =
                copy.live().into_iter().partition(assigns);
            let counted = added.into_iter().chain(assigned.pop());
            shown(&copy.row) == counted.map(amount).reduce(|a, b| a + b)
        },
    );
}

fn score(row: &Row) -> Option<f64> {
    scored_members(row).first().map(|it| it.1)
}

#[test]
fn a_score_is_the_latest_given_plus_the_increments_that_nothing_saw() {
    check_sums(zincrby, |score| zadd(score, false), zrem(), score);
}

#[test]
fn so_is_a_counter() {
    check_sums(incrbyfloat, set, Step::TakeString, |row| {
        cartwheel_commands::float(&row.string()?)
    });
}

#[test]
fn a_member_stays_while_no_removal_has_seen_one_of_its_adds() {
    histories(
        |copy, time, random| {
            let mug = vec![fields::member(b"mug")];
            if random.bool() {
                copy.known.insert(time);
                return Step::Edit(Edit::Set(SetEdit::Add(mug)));
            }
            copy.ended = copy.known.clone();
            Step::Edit(Edit::Set(SetEdit::Remove(mug)))
        },
        |copy| members(&copy.row).len() == copy.live().len().min(1),
    );
}

#[test]
fn a_list_has_each_element_that_no_trim_or_removal_saw() {
    let shown = |row: &Row| Vec::from_iter(elements(row).iter().map(|it| usize::from(it[0])));
    histories(
        |copy, time, random| {
            let (all, end) = (shown(&copy.row), [End::Left, End::Right][random.usize(..2)]);
            match (random.u8(..6), random.choice(&all)) {
                (0, _) => {
                    copy.ended.extend(all.iter().skip(4));
                    list(ListEdit::Trim(0, 3))
                }
                (1, Some(element)) => {
                    copy.ended.insert(*element);
                    lrem(*element as u8)
                }
                (2..4, Some(pivot)) => {
                    copy.known.insert(time);
                    list(ListEdit::Insert {
                        side: end,
                        pivot: [*pivot as u8].into(),
                        element: vec![time as u8].into(),
                    })
                }
                _ => {
                    copy.known.insert(time);
                    push(end, time as u8)
                }
            }
        },
        |copy| {
            let mut all = shown(&copy.row);
            all.sort_unstable();
            all == Vec::from_iter(copy.live())
        },
    );
}

#[test]
fn pushes_on_two_sides_end_in_the_order_of_their_times() {
    let mut sides = <[Row; 2]>::default();
    for (time, side) in [0, 0, 1, 0, 1].into_iter().enumerate() {
        run(&mut sides[side], side, time, push(End::Left, time as u8));
    }
    assert_eq!(
        elements(&sides[0].merge(&sides[1])).concat(),
        [4, 3, 2, 1, 0]
    );
}

#[test]
fn an_add_with_nx_that_finds_its_member_outlives_a_removal_and_yields_to_a_score() {
    for (other, expected) in [(zrem(), 1.0), (zadd(5.0, false), 5.0), (zincrby(2.0), 3.0)] {
        let mut east = Row::default();
        let mut west = run(&mut east, 0, 1, zadd(1.0, false));
        run(&mut east, 0, 2, other);
        run(&mut west, 1, 3, zadd(9.0, true));
        assert_eq!(score(&east.merge(&west)), Some(expected));
    }
}

#[test]
fn a_removal_lasts_though_it_found_nothing_after_one_that_was_never_saved() {
    for (add, remove) in [
        (zincrby(7.0), zrem()),
        (incrbyfloat(7.0), Step::TakeString),
        (push(End::Left, 7), lrem(7)),
        (push(End::Left, 7), list(ListEdit::Trim(1, 0))),
        (push(End::Left, 7), list(ListEdit::Pop(End::Left, Pop::One))),
        (zincrby(7.0), sorted(SortedEdit::Pop(End::Left, Pop::One))),
        (
            Step::Edit(Edit::Set(SetEdit::Add(vec![fields::member(b"mug")]))),
            Step::Edit(Edit::Set(SetEdit::Pop(Pop::One))),
        ),
    ] {
        let mut lost = Row::default();
        let saved = run(&mut lost, 0, 1, add);
        run(&mut lost, 0, 2, remove.clone());
        let retry = run(&mut lost, 0, 3, remove);
        assert!(!saved.merge(&retry).has_contents(), "{saved:?}");
    }
}

#[test]
fn adds_with_nx_on_both_sides_leave_the_latest_score() {
    // The last is by a clock that is behind the one that gave the first score.
    for time_of_five in [20, 10, 5] {
        let mut east = Row::default();
        let mut west = run(&mut east, 0, 10, zadd(1.0, false));
        run(&mut east, 0, time_of_five, zadd(5.0, false));
        for time in [30, 40] {
            run(&mut east, 0, time, zadd(9.0, true));
            run(&mut west, 1, time + 1, zadd(9.0, true));
            assert_eq!(score(&east.merge(&west)), Some(5.0));
        }
    }
}

#[test]
fn an_add_with_nx_moves_no_score_ahead_of_a_concurrent_one_or_behind_it() {
    for keeper in [0, 1] {
        let mut sides = <[Row; 2]>::default();
        run(&mut sides[0], 0, 1, zadd(2.0, false));
        run(&mut sides[1], 1, 2, zadd(5.0, false));
        run(&mut sides[keeper], keeper, 3, zadd(9.0, true));
        assert_eq!(score(&sides[0].merge(&sides[1])), Some(5.0));
    }
}

fn written(node: usize, values: &[u8]) -> Row {
    let sets = values.iter().zip(0..).map(|(value, place)| Change::Set {
        field: numbered_position(place, &[*value]),
        value: fields::stored_string(&[*value]),
    });
    write(&mut Row::default(), node, Timestamp(1), &Plan::of(sets))
}

#[test]
fn two_lists_that_are_written_whole_hide_nothing_of_each_other() {
    let merged = |other| elements(&written(0, &[1, 2, 3]).merge(&written(1, other))).concat();
    assert_eq!(merged(&[1, 2, 3]), [1, 2, 3]);
    let both = merged(&[8, 9]).into_iter().partition(|it| *it < 8);
    assert_eq!(both, (vec![1, 2, 3], vec![8, 9]));
}

#[test]
fn two_renames_onto_one_key_leave_both_lists_and_no_list_twice() {
    let pushed = |node, values: &[u8]| {
        let mut row = Row::default();
        for value in values {
            run(&mut row, node, 1, push(End::Right, *value));
        }
        row
    };
    let renamed = |node, source: &Row| {
        let step = Step::Become {
            image: Image::of(source),
            only_if_absent: false,
        };
        run(&mut Row::default(), node, 2, step)
    };
    for make in [pushed, written] {
        let (long, short) = (make(0, &[1, 2, 3]), make(1, &[9]));
        let merged = |other| elements(&renamed(0, &long).merge(&renamed(1, other))).concat();
        assert_eq!(merged(&long), [1, 2, 3]);
        let both = merged(&short).into_iter().partition(|it| *it < 9);
        assert_eq!(both, (vec![1, 2, 3], vec![9]));
    }
}

#[test]
fn a_member_that_an_add_with_nx_saves_from_a_removal_keeps_what_was_added_to_its_score() {
    for first in [zadd(3.0, false), zincrby(3.0)] {
        let mut east = Row::default();
        run(&mut east, 0, 1, first);
        run(&mut east, 0, 2, zincrby(4.0));
        let [mut west, mut south] = [east.clone(), east.clone()];
        run(&mut east, 0, 3, zadd(9.0, true));
        run(&mut west, 1, 3, zrem());
        run(&mut south, 2, 3, zincrby(1.0));
        assert_eq!(score(&east.merge(&south)), Some(8.0));

        let mut healed = east.merge(&west);
        assert_eq!(score(&healed), Some(7.0));
        let later = [
            (zadd(9.0, true), 7.0),
            (zincrby(1.0), 8.0),
            (zadd(2.0, false), 2.0),
        ];
        for ((step, right), time) in later.into_iter().zip(4..) {
            run(&mut healed, 0, time, step);
            assert_eq!(score(&healed), Some(right));
        }
        for by in [-7.0, -4.0, 1.0] {
            let [mut one, mut other] = [east.merge(&west), east.merge(&west)];
            run(&mut one, 0, 4, zincrby(by));
            run(&mut other, 1, 4, zincrby(10.0));
            assert_eq!(score(&one), Some(7.0 + by));
            assert_eq!(score(&one.merge(&other)), Some(17.0 + by));
        }
    }
}
