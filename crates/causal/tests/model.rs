//! Rows against the naive thing they stand for: a map from each dot to its state.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_causal::{
    Allocation, Assignment, Change, Context, Dot, Lane, Need, Outlines, Plan, Row, Signer, Span,
    Timestamp,
};
use proptest::prelude::*;

const ITEMS: [&[u8]; 3] = [b"hat", b"mug", b"pen"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Live = 1,
    Superseded = 2,
    Dead = 3,
}

/// Each seen dot, and how far it has come.
type Naive = BTreeMap<Dot, Stage>;

/// A dot stands for one thing for good, so here the dot decides it.
fn item_of(dot: Dot) -> &'static [u8] {
    if is_in_adds(dot) {
        return b"mug";
    }
    ITEMS[(dot.lane.0 + dot.counter / 3) as usize % ITEMS.len()]
}

/// The number that it assigns, unless it is a unit.
fn number_of(dot: Dot) -> Option<u64> {
    (dot.counter % 5 == 4 && !is_in_adds(dot)).then_some(dot.counter + dot.lane.0 % 7)
}

fn is_in_adds(dot: Dot) -> bool {
    ADDS.iter().any(|add| add.lane == dot.lane)
}

fn span_of(dot: Dot) -> Span {
    Span {
        lane: dot.lane,
        start: dot.counter,
        end: dot.counter + 1,
    }
}

fn row_of(naive: &Naive) -> Row {
    naive.iter().fold(Row::default(), |row, (&dot, stage)| {
        let live = match number_of(dot).map(|number| number.to_string()) {
            Some(value) => Row::assigning(
                item_of(dot),
                Assignment {
                    timestamp: Timestamp(1),
                    value: value.as_bytes(),
                },
                span_of(dot),
            ),
            None => Row::live(item_of(dot), span_of(dot)),
        };
        row.merge(&match stage {
            Stage::Live => live,
            Stage::Superseded => {
                let spare = span_of(Dot {
                    lane: Lane(9),
                    counter: 0,
                });
                let allocation = Allocation {
                    spans: [spare].into(),
                    timestamp: Timestamp(1),
                };
                let set = Plan::of([Change::assigning_number(item_of(dot).into(), 1)]);
                set.delta(Some(&Context::of(&live)), &allocation)
                    .without(&Row::killing([spare]))
            }
            Stage::Dead => Row::killing([span_of(dot)]),
        })
    })
}

fn merge(a: &Naive, b: &Naive) -> Naive {
    let mut merged = a.clone();
    for (dot, stage) in b {
        merged
            .entry(*dot)
            .and_modify(|known| *known = *stage.max(known))
            .or_insert(*stage);
    }
    merged
}

/// Adds of three mugs each, any of which may be twins. They are in lanes of their own, and some touch.
const ADDS: [Span; 4] = [
    Span {
        lane: Lane(3),
        start: 0,
        end: 3,
    },
    Span {
        lane: Lane(3),
        start: 3,
        end: 6,
    },
    Span {
        lane: Lane(4),
        start: 7,
        end: 10,
    },
    Span {
        lane: Lane(5),
        start: 0,
        end: 3,
    },
];

/// Some of what there is to know about [`ADDS`].
#[derive(Debug, Clone)]
struct Twins {
    dots: Naive,
    pairs: Vec<(Span, Span)>,
}

fn twins() -> impl Strategy<Value = Twins> {
    let add = || prop::sample::select(&ADDS);
    let unit = prop::sample::select(Vec::from_iter(ADDS.into_iter().flat_map(Span::dots)));
    let dots = prop::collection::btree_map(unit, stage(8), 0..12);
    (dots, prop::collection::vec((add(), add()), 0..3))
        .prop_map(|(dots, pairs)| Twins { dots, pairs })
}

impl Twins {
    fn row(&self) -> Row {
        self.pairs.iter().fold(row_of(&self.dots), |row, (a, b)| {
            row.merge(&Row::aliasing(&[&[*a], &[*b]]))
        })
    }

    fn merge(&self, other: &Self) -> Self {
        Self {
            dots: merge(&self.dots, &other.dots),
            pairs: [&self.pairs[..], &other.pairs].concat(),
        }
    }

    /// The mugs that count. Each is the set of its dots that have been seen, all of which are live.
    fn mugs(&self) -> BTreeSet<BTreeSet<Dot>> {
        let same_mug = |dot: &Dot| {
            let mut same = BTreeSet::from([*dot]);
            let pairs = || self.pairs.iter().flat_map(|(a, b)| a.dots().zip(b.dots()));
            while let Some((a, b)) = pairs().find(|(a, b)| same.contains(a) != same.contains(b)) {
                same.extend([a, b]);
            }
            same.retain(|dot| self.dots.contains_key(dot));
            same
        };
        self.dots
            .keys()
            .map(same_mug)
            .filter(|mug| mug.iter().all(|dot| self.dots[dot] == Stage::Live))
            .collect()
    }
}

/// A row with some aliases among the units of one item, of single dots and of longer spans.
fn row_with_aliases() -> impl Strategy<Value = Row> {
    let unit = || {
        dot().prop_filter("a mug", |dot| {
            item_of(*dot) == b"mug" && number_of(*dot).is_none()
        })
    };
    let mostly_live = prop::collection::btree_map(dot(), stage(8), 0..20);
    (
        mostly_live,
        prop::collection::vec((unit(), unit()), 0..3),
        twins(),
    )
        .prop_map(|(naive, pairs, twins)| {
            let alias = |(a, b): &(Dot, Dot)| Row::aliasing(&[&[span_of(*a)], &[span_of(*b)]]);
            pairs
                .iter()
                .map(alias)
                .fold(row_of(&naive), |row, alias| row.merge(&alias))
                .merge(&twins.row())
        })
}

fn stage(live_odds: u32) -> impl Strategy<Value = Stage> {
    prop_oneof![live_odds => Just(Stage::Live), 1 => Just(Stage::Superseded), 1 => Just(Stage::Dead)]
}

fn dot() -> impl Strategy<Value = Dot> {
    (prop::sample::select(&[0, 1, 1 << 60]), 0..12u64).prop_map(|(lane, counter)| Dot {
        lane: Lane(lane),
        counter,
    })
}

fn naive() -> impl Strategy<Value = Naive> {
    prop::collection::btree_map(dot(), stage(1), 0..30)
}

proptest! {
    #[test]
    fn a_merge_takes_the_further_state_of_each_dot(a in naive(), b in naive()) {
        let (merged, expected) = (row_of(&a).merge(&row_of(&b)), merge(&a, &b));
        let live = || expected.iter().filter(|(_, stage)| **stage == Stage::Live).map(|(dot, _)| *dot);
        prop_assert!(merged.live_dots(Dot::FIRST).eq(live()));
        prop_assert_eq!(merged.weight(), expected.values().map(|stage| *stage as u64).sum::<u64>());
        for item in ITEMS {
            let line = || live().filter(|dot| item_of(*dot) == item).map(number_of);
            let units = line().filter(Option::is_none).count() as u64;
            prop_assert_eq!(merged.quantity(item), line().flatten().max().unwrap_or(0) + units);
        }
        // The same state by three routes is the same bytes.
        prop_assert_eq!(merged.encode(), row_of(&expected).encode());
        prop_assert_eq!(merged.encode(), row_of(&b).merge(&row_of(&a)).merge(&row_of(&b)).encode());
    }

    #[test]
    fn a_row_covers_what_would_not_change_it(a in naive(), b in naive()) {
        prop_assert_eq!(row_of(&a).covers(&row_of(&b).nameless()), merge(&a, &b) == a);
        prop_assert!(row_of(&merge(&a, &b)).covers(&row_of(&b).nameless()));
    }

    #[test]
    fn a_row_lacks_only_what_another_has_beyond_it(a in row_with_aliases(), b in row_with_aliases(), c in naive(), d in naive()) {
        let (c, d) = (row_of(&c), row_of(&d));
        prop_assert!(c.beyond(&c).is_empty());
        for (merged, row) in [(a.merge(&b), a), (c.merge(&d), c)] {
            let lack = Row::decode(&merged.beyond(&row).encode()).unwrap();
            prop_assert_eq!(row.merge(&lack), row.merge(&merged));
        }
    }

    /// Whether a twin that has ended is superseded or dead may depend on the order, until the two rows meet.
    #[test]
    fn rows_with_aliases_come_to_the_same_in_any_order(a in row_with_aliases(), b in row_with_aliases(), c in row_with_aliases()) {
        let (left, right) = (a.merge(&b).merge(&c), a.merge(&b.merge(&c)));
        prop_assert_eq!(a.merge(&b), b.merge(&a));
        prop_assert_eq!(left.ended(), right.ended());
        prop_assert!(left.lines().eq(right.lines()) && left.aliased_spans().eq(right.aliased_spans()));
        prop_assert!([&a, &b, &c].iter().all(|row| left.covers(&row.nameless()) && left.merge(row) == left));
        prop_assert_eq!(a.covers(&b.nameless()), a.merge(&b) == a);
        prop_assert_eq!(a.merge(&b).weight() > a.weight(), a.merge(&b) != a);
    }

    #[test]
    fn aliases_pair_dot_with_dot(a in twins(), b in twins(), c in twins()) {
        let (row, mugs) = (a.row().merge(&b.row()).merge(&c.row()), a.merge(&b).merge(&c).mugs());
        prop_assert_eq!(row.quantity(b"mug"), mugs.len() as u64);
        prop_assert_eq!(BTreeSet::from_iter(row.live_dots(Dot::FIRST)), mugs.into_iter().flatten().collect());
    }

    #[test]
    fn a_lowering_takes_its_amount_from_every_twin_that_it_saw(seen in twins(), by in 1..4u32) {
        let (row, mugs) = (seen.row(), seen.mugs());
        if mugs.len() > by as usize {
            let plan = Plan::of([row.lowering(&Plan::default(), b"mug", by).unwrap().change]);
            let span = |(need, lane): (Need, u64)| Span { lane: Lane(lane), start: 0, end: need.dots.into() };
            let spans = plan.needs().zip(1 << 40..).map(span).collect();
            let delta = plan.delta(None, &Allocation { spans, ..Allocation::default() });
            let last_twins = mugs.iter().filter_map(|twins| twins.iter().max());
            let mut replica = Vec::from_iter(last_twins.map(|dot| Row::live(b"mug", span_of(*dot))));
            for row in [row, Row::merge_all(&mut replica)] {
                prop_assert_eq!(row.merge(&delta).quantity(b"mug"), mugs.len() as u64 - u64::from(by));
            }
        }
    }

    #[test]
    fn outlines_keep_every_dot_and_no_name(a in naive(), b in row_with_aliases()) {
        let rows = vec![row_of(&a), Row::default(), b];
        let nameless = Outlines(rows.iter().map(Row::nameless).collect());
        prop_assert_eq!(Outlines::decode(&Outlines(rows).encode()), Ok(nameless));
    }

    #[test]
    fn a_page_keeps_every_dead_dot_and_its_own_live_ones(a in naive(), from in dot(), until in dot()) {
        let mut expected = a.clone();
        expected.retain(|dot, stage| *stage == Stage::Dead || (from..until).contains(dot));
        prop_assert_eq!(row_of(&a).page(from, Some(until)), row_of(&expected));
    }

    #[test]
    fn a_rows_values_are_those_of_its_lines(a in naive(), b in row_with_aliases()) {
        for row in [row_of(&a), b] {
            prop_assert!(row.values().eq(row.lines().map(|it| (it.field, it.value()))));
        }
    }

    #[test]
    fn a_row_survives_encoding(row in row_with_aliases()) {
        prop_assert_eq!(Row::decode(&row.encode()), Ok(row));
    }

    #[test]
    fn only_the_one_form_of_a_row_decodes(row in row_with_aliases(), at in any::<prop::sample::Index>(), byte in any::<u8>()) {
        let mut bytes = row.encode();
        bytes.push(byte);
        let at = at.index(bytes.len());
        bytes.swap_remove(at);
        if let Ok(row) = Row::decode(&bytes) {
            prop_assert_eq!(row.merge(&row).encode(), bytes);
        }
    }

    #[test]
    fn a_signature_verifies_only_as_it_was_made(a in naive(), at in any::<prop::sample::Index>()) {
        let (signer, context) = (Signer::new([1; 32]), Context::of(&row_of(&a)));
        let mut signed = signer.sign_context(b"ann", &context).into_bytes();
        prop_assert_eq!(signer.verify_context(b"ann", &signed), Ok(context));
        prop_assert!(signer.verify_context(b"bob", &signed).is_err());
        prop_assert!(signer.verify_token(b"ann", &signed).is_err());
        prop_assert!(Signer::new([2; 32]).verify_context(b"ann", &signed).is_err());
        let changed = at.get_mut(&mut signed);
        *changed = if *changed == b'A' { b'B' } else { b'A' };
        prop_assert!(signer.verify_context(b"ann", &signed).is_err());
    }
}
