//! Rows against the naive thing they stand for: a map from each dot to its state.

use std::collections::BTreeMap;

use cartwheel_causal::{Change, Dot, Lane, Outlines, Purpose, Row, Sealer, Span, apply};
use proptest::prelude::*;

const ITEMS: [&[u8]; 3] = [b"hat", b"mug", b"pen"];

/// Each seen dot, and whether it is dead.
type Naive = BTreeMap<Dot, bool>;

/// A dot belongs to one item for good, so here the dot decides it.
fn item_of(dot: Dot) -> &'static [u8] {
    ITEMS[(dot.lane.0 + dot.counter / 3) as usize % ITEMS.len()]
}

fn row_of(naive: &Naive) -> Row {
    naive.iter().fold(Row::default(), |row, (&dot, &is_dead)| {
        let live = Row::live(item_of(dot), Span { lane: dot.lane, start: dot.counter, end: dot.counter + 1 });
        row.merge(&if is_dead { apply(&live, &[Change::Clear], &Row::default()) } else { live })
    })
}

fn merge(a: &Naive, b: &Naive) -> Naive {
    let mut merged = a.clone();
    b.iter().for_each(|(dot, is_dead)| *merged.entry(*dot).or_default() |= is_dead);
    merged
}

fn dot() -> impl Strategy<Value = Dot> {
    (prop::sample::select(&[0, 1, 1 << 60]), 0..12u64)
        .prop_map(|(lane, counter)| Dot { lane: Lane(lane), counter })
}

fn naive() -> impl Strategy<Value = Naive> {
    prop::collection::btree_map(dot(), any::<bool>(), 0..30)
}

proptest! {
    #[test]
    fn a_merge_takes_the_further_state_of_each_dot(a in naive(), b in naive()) {
        let (merged, expected) = (row_of(&a).merge(&row_of(&b)), merge(&a, &b));
        let live = || expected.iter().filter(|(_, is_dead)| !**is_dead).map(|(dot, _)| *dot);
        prop_assert!(merged.live_dots(Dot::FIRST).eq(live()));
        prop_assert_eq!(merged.weight() as usize, 2 * expected.len() - live().count());
        for item in ITEMS {
            prop_assert_eq!(merged.quantity(item) as usize, live().filter(|dot| item_of(*dot) == item).count());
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
    fn outlines_keep_every_dot_and_no_name(a in naive(), b in naive()) {
        let rows = vec![row_of(&a), Row::default(), row_of(&b)];
        let nameless = Outlines(rows.iter().map(Row::nameless).collect());
        prop_assert_eq!(Outlines::decode(&Outlines(rows).encode()), Ok(nameless));
    }

    #[test]
    fn a_page_keeps_every_dead_dot_and_its_own_live_ones(a in naive(), from in dot(), until in dot()) {
        let mut expected = a.clone();
        expected.retain(|dot, is_dead| *is_dead || (from..until).contains(dot));
        prop_assert_eq!(row_of(&a).page(from, Some(until)), row_of(&expected));
    }

    #[test]
    fn a_row_survives_encoding(a in naive()) {
        prop_assert_eq!(Row::decode(&row_of(&a).encode()), Ok(row_of(&a)));
    }

    #[test]
    fn only_the_one_form_of_a_row_decodes(a in naive(), at in any::<prop::sample::Index>(), byte in any::<u8>()) {
        let mut bytes = row_of(&a).encode();
        bytes.push(byte);
        let at = at.index(bytes.len());
        bytes.swap_remove(at);
        if let Ok(row) = Row::decode(&bytes) {
            prop_assert_eq!(row.merge(&Row::default()).encode(), bytes);
        }
    }

    #[test]
    fn a_seal_opens_only_as_it_was_made(a in naive(), at in any::<prop::sample::Index>()) {
        let (sealer, row) = (Sealer::new([1; 32]), row_of(&a));
        let mut sealed = sealer.seal(Purpose::Context, b"ann", &row.encode()).into_bytes();
        prop_assert_eq!(sealer.open(Purpose::Context, b"ann", &sealed), Ok(row));
        prop_assert!(sealer.open(Purpose::Context, b"bob", &sealed).is_err());
        prop_assert!(sealer.open(Purpose::Token, b"ann", &sealed).is_err());
        prop_assert!(Sealer::new([2; 32]).open(Purpose::Context, b"ann", &sealed).is_err());
        let changed = at.get_mut(&mut sealed);
        *changed = if *changed == b'A' { b'B' } else { b'A' };
        prop_assert!(sealer.open(Purpose::Context, b"ann", &sealed).is_err());
    }
}
