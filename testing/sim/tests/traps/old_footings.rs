//! Carts as release 0.2.0 stored them, with footings and no signs. Each line is named by the time of its add.

use cartwheel_causal::{Lane, Row, Span, Timestamp};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{stamp_at_home, stamped};

/// That of every cart here.
const DEADLINE: u64 = 2_000_000;

fn row_of(hex: &str) -> Row {
    let byte = |it: &[u8]| u8::from_str_radix(str::from_utf8(it).unwrap(), 16).unwrap();
    Row::decode(&Vec::from_iter(hex.as_bytes().chunks(2).map(byte))).unwrap()
}

fn items(row: &Row, now: u64) -> Vec<String> {
    let shown = Timeline::at(row, Timestamp(now)).shown();
    let names = shown.items().map(|it| it.0.escape_ascii().to_string());
    names.collect()
}

/// One side of a cut has given the deadline and added a `line`, after the other's `checkout`.
fn keeps_the_add_only_beside(checkout: &str, side: &str, line: &str) {
    let (checkout, side) = (row_of(checkout), row_of(side));
    assert_eq!(items(&side, DEADLINE + 1), [""; 0]);
    assert_eq!(items(&side.merge(&checkout), DEADLINE + 1), [line]);
}

#[test]
fn an_old_renewal_that_a_checkout_missed_takes_no_later_add() {
    let side = "0918313030303014323030300dff641bf02e42a01f0080897a0500028020010001f02e01f02e00028020010200001213a09c01ff7c11ff7c0a80200110010e8040010401";
    keeps_the_add_only_beside("000280200204", side, "10000");
}

#[test]
fn an_old_first_deadline_from_an_outage_takes_no_add_after_a_checkout() {
    let side = "07143230303014383030300dff6418a01f42a01f0080897a0500028020010001a01f01a01f000100000e13a01f0011e05d068020010e8040010801";
    keeps_the_add_only_beside("000280200104", side, "8000");
}

#[test]
fn an_old_renewal_that_outlived_a_clear_with_a_line_takes_what_is_added_beside_that() {
    let left = row_of(
        "0514363030300dff641ec03e42a01f0080897a0800028020010101010001c03e01c03e000280200100000a13e05dbf3e02802002040108011502",
    );
    let first = Row::killing(left.only_fields([&b"6000"[..]].into_iter()).live_spans());
    let (lane, start, end) = (Lane(1 << 20), 0, 1);
    let stamp = stamp_at_home(&left, &Row::default(), Timestamp(12_000), false);
    let added = stamped(
        Row::live(b"12000", Span { lane, start, end }),
        stamp,
        |_| true,
    );
    let row = left.merge(&added).merge(&first);
    assert_eq!(items(&row, DEADLINE), ["12000"]);
    assert_eq!(items(&row, DEADLINE + 1), [""; 0]);
}
