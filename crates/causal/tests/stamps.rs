//! Stamps merge, encode and end with their dots.

use cartwheel_causal::{Assignment, Change, Context, Lane, Row, Span, Stamp, Taking, Timestamp};
use fastrand::Rng;

fn span(lane: u64, start: u64, end: u64) -> Span {
    let lane = Lane(lane << 12);
    Span { lane, start, end }
}

fn add(field: &[u8], span: Span, made: u64, born: Option<u64>, is_amended: bool) -> Row {
    let (made, born) = (Timestamp(made), born.map(Timestamp));
    Row::live(field, span).stamping(|_, _, _| {
        Some(Stamp {
            made,
            born,
            is_amended,
            name: None,
        })
    })
}

fn any_row(random: &mut Rng) -> Row {
    let times = [0, 1, 2, 1 << 40, 1 << 63, u64::MAX];
    let mut parts = Vec::new();
    for _ in 0..random.usize(..8) {
        let start = random.u64(..8);
        let span = span(random.u64(1..4), start, start + random.u64(1..4));
        let (made, born) = (
            random.choice(times).unwrap(),
            random.choice(times).filter(|_| random.u8(..4) > 0),
        );
        parts.push(match random.u8(..6) {
            0 => Row::killing([span]),
            1 => Row::live(b"mug", span),
            _ => add(b"mug", span, made, born, random.u8(..4) == 0).stamping(|_, _, it| {
                Some(Stamp {
                    name: random.u64(..3).try_into().ok(),
                    ..it?
                })
            }),
        });
    }
    Row::merge_all(&mut parts)
}

#[test]
fn merges_commute_and_repeat_harmlessly_and_covers_and_beyond_agree_with_them() {
    let mut random = Rng::with_seed(0);
    for _ in 0..20_000 {
        let [a, b, c] = [(); 3].map(|()| any_row(&mut random));
        let both = a.merge(&b);
        assert_eq!(both, b.merge(&a).merge(&b));
        assert_eq!(both.merge(&c), a.merge(&b.merge(&c)));
        assert_eq!(a.covers(&b), both == a, "{a:?} {b:?}");
        assert_eq!(a.merge(&both.beyond(&a)), both);
        let thinned = both.clone().thinning_stamps();
        assert_eq!(thinned.merge(&both), thinned);
    }
}

#[test]
fn a_row_has_one_form_and_no_bytes_cause_a_panic() {
    let mut random = Rng::with_seed(0);
    for _ in 0..100_000 {
        let row = any_row(&mut random);
        let mut bytes = row.encode();
        assert_eq!(Row::decode(&bytes), Ok(row));
        if let Some(place) = random.choice(0..bytes.len()) {
            bytes[place] = random.u8(..) >> random.u8(..8);
            assert!(
                Row::decode(&bytes).map_or(true, |it| it.encode() == bytes),
                "{bytes:?}"
            );
        }
    }
}

#[test]
fn no_context_token_or_deleted_row_has_a_stamp() {
    let (plain, stamped) = (
        Row::live(b"mug", span(1, 0, 2)),
        add(b"mug", span(1, 0, 2), 7, Some(5), false),
    );
    assert_eq!(Context::of(&stamped), Context::of(&plain));
    assert_eq!(stamped.nameless(), plain.nameless());
    assert_eq!(stamped.merge(&plain.seen()), plain.seen());
}

#[test]
fn a_busy_line_keeps_few_stamps_of_which_its_first_and_last_are_exact() {
    for (adds_in_a_cart, most) in [(1000, 3), (5, 16)] {
        let row = (0..1000).fold(Row::default(), |row, made| {
            let born = Some(made / adds_in_a_cart * adds_in_a_cart);
            row.merge(&add(b"mug", span(1, made, made + 1), made, born, false))
                .thinning_stamps()
        });
        let times = Vec::from_iter(row.live_stamps().map(|(.., it)| it.unwrap().made.0));
        assert!(
            times.len() <= most && matches!(times[..], [0, .., 999]),
            "{times:?}"
        );
    }
}

#[test]
fn two_writes_with_the_same_dots_keep_their_own_stamps() {
    let [mug, pen] = [(b"mug", 1), (b"pen", 2)]
        .map(|(field, time)| add(field, span(1, 0, 1), time, Some(time), false));
    let (both, _) = mug.merge_keeping_both(&pen);
    let mut times = Vec::from_iter(
        both.live_stamps()
            .map(|(field, _, it)| (field, it.unwrap().made.0)),
    );
    times.sort_unstable();
    assert_eq!(times, [(&b"mug"[..], 1), (b"pen", 2)]);
}

#[test]
fn thinning_leaves_a_line_the_write_that_names_it() {
    let mut random = Rng::with_seed(0);
    for _ in 0..20_000 {
        let mut adds = Vec::from_iter((0..random.u64(4..9)).map(|place| {
            let born = random.choice([None, Some(0), Some(1)]).unwrap();
            add(
                b"mug",
                span(1, place, place + 1),
                random.u64(1..4),
                born,
                false,
            )
            .stamping(|_, _, it| {
                let name = random.u64(..4).try_into().ok();
                Some(Stamp { name, ..it? })
            })
        }));
        let row = Row::merge_all(&mut adds);
        let id = |row: &Row| {
            let (_, dot, name) = row.oldest_writes()[&b"mug"[..]];
            name.ok_or(dot)
        };
        assert_eq!(id(&row.clone().thinning_stamps()), id(&row), "{row:?}");
    }
}

#[test]
fn so_it_does_behind_units_that_a_checkout_hides() {
    let click = |place: u64| {
        add(b"mug", span(1, place, place + 1), place, Some(0), false).stamping(|_, _, it| {
            let name = (1 + place).try_into().ok();
            Some(Stamp { name, ..it? })
        })
    };
    let sold = click(0).merge(&click(1));
    let Change::Set { field, value } = Taking::recording(&[1; 16], &sold, Timestamp(2)) else {
        panic!("a record is a value");
    };
    let (timestamp, value) = (Timestamp(2), &value[..]);
    let record = Row::assigning(&field, Assignment { timestamp, value }, span(2, 0, 1));
    let cart = (2..9).fold(sold.merge(&record), |cart, place| {
        cart.merge(&click(place)).thinning_stamps()
    });
    assert_eq!(
        cart.hiding_moves().oldest_writes()[&b"mug"[..]].2,
        3.try_into().ok()
    );
}
