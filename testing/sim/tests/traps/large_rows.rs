//! Short requests that could cost a node far more than their own size.

use std::cell::RefCell;
use std::time::Duration;

use cartwheel_causal::{Actor, Census, Change, Row, Span, details_of};
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_protocol::{Edit, Read, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, seconds};

use crate::looks::add;
use crate::merge_races::{Door, Errand};
use crate::merges::{read, save, shown, write};
use crate::three;

const READS: u64 = 50;
const CARTS: usize = 40;
/// So many make the 16 MiB that an entry takes on at once.
const AT_ONCE: usize = 16;

fn writing(number: usize, change: Change, expires_in: Option<Duration>) -> Write {
    Write {
        expires_in,
        ..Write::of(cart(&number.to_string()), Edit::Cart(vec![change]))
    }
}

fn large_carts(expires_in: Option<Duration>) -> (Cluster, [Host; 3]) {
    let (mut cluster, hosts) = three();
    for number in 0..CARTS {
        let (field, value) = (b"note"[..].into(), vec![b'x'; 1_000_000].into());
        let filling = writing(number, Change::Set { field, value }, expires_in);
        write(&mut cluster, hosts[0], filling);
    }
    (cluster, hosts)
}

#[test]
fn adds_to_many_large_carts_go_a_few_at_a_time_and_a_small_cart_passes_them() {
    for expires_in in [None, Some(seconds(3600))] {
        let (mut cluster, [a, b, _]) = large_carts(None);
        cluster.run_for(seconds(5));
        cluster.hold(|item| item.confirms_disk());
        for number in 0..=CARTS {
            let adding = writing(number, add(b"mug"), expires_in);
            cluster.begin_unrecorded(a, Request::Write(adding.into()));
        }
        cluster.run_for(seconds(1) / 2);
        let has_it = |it: &usize| {
            cluster
                .row_on_disk(b, &cart(&it.to_string()))
                .has_line(b"mug")
        };
        let begun = Vec::from_iter((0..=CARTS).filter(has_it));
        assert_eq!((begun.len(), begun.last()), (AT_ONCE + 1, Some(&CARTS)));

        cluster.release();
        cluster.run_for(seconds(5));
        let replies = std::iter::from_fn(|| cluster.take_unrecorded());
        let saved = replies.filter(|(_, it)| matches!(it, Reply::Saved(it) if !it.degraded));
        assert_eq!(saved.count(), CARTS + 1);
        for number in 0..=CARTS {
            let found = read(&mut cluster, b, &number.to_string());
            assert_eq!(found.decoded.quantity(b"mug"), 1);
        }
    }
}

#[test]
fn writes_to_large_carts_that_cannot_be_saved_are_refused_in_time_and_hold_up_no_other() {
    let (mut cluster, [a, _, c]) = large_carts(None);
    cluster.isolate(&[c]);
    cluster.run_for(seconds(15));
    for number in 1..CARTS {
        let adding = Write {
            w: Some(3),
            ..writing(
                number,
                add(b"mug"),
                (number % 2 == 0).then(|| seconds(3600)),
            )
        };
        cluster.begin_unrecorded(a, Request::Write(adding.into()));
    }
    cluster.run_for(seconds(1) / 10);
    let began = cluster.now();
    write(&mut cluster, a, writing(0, add(b"mug"), None));
    assert!(cluster.now() - began < seconds(1) / 2);
    cluster.run_for(began + seconds(19) / 10 - cluster.now());
    let replies = std::iter::from_fn(|| cluster.take_unrecorded());
    let refused = replies.filter(|(_, it)| matches!(it, Reply::Refused(_)));
    assert_eq!(refused.count(), CARTS - 1);
}

#[test]
fn a_sweep_gets_room_for_each_large_cart_and_destroys_them_all() {
    let (mut cluster, [a, b, c]) = large_carts(Some(seconds(30)));
    let is_whole = |cluster: &Cluster, host, number: usize| {
        (cluster.row_on_disk(host, &cart(&number.to_string()))).has_line(b"note")
    };
    // All are then due at once.
    cluster.cut(&[c], &[a, b]);
    cluster.run_for(seconds(60));
    cluster.mend_all();
    cluster.run_for(seconds(120));
    assert!(cluster.counters().get("large_rows_met") >= CARTS as u64);
    assert!(!(0..CARTS).any(|it| [a, b, c].iter().any(|host| is_whole(&cluster, *host, it))));
}

/// Each look at a waiting read used to decode and merge all its copies, which kept a busy node from answering anything.
#[test]
fn a_read_that_waits_for_a_token_merges_its_copies_once() {
    let (mut cluster, [a, b, c]) = three();
    write(&mut cluster, a, writing(0, add(b"mug"), None));
    cluster.run_for(seconds(1));
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    write(&mut cluster, b, writing(0, add(b"pen"), None));
    cluster.pause(c);
    let (lane, start, end) = (Actor::from_random(u64::MAX).lane(0), 0, 1);
    let read = Read {
        after: Row::killing([Span { lane, start, end }]),
        ..Read::of(cart("0"))
    };
    for _ in 0..READS {
        cluster.begin_unrecorded(a, Request::Read(read.clone().into()));
    }
    cluster.run_for(seconds(1) / 2);
    Census::take();
    cluster.run_for(seconds(1) / 2);
    let decodes = Census::take().decodes;
    assert!(cluster.take_unrecorded().is_none(), "a read has not waited");
    assert!(decodes < READS, "{decodes} decodes");
}

#[test]
fn checkouts_of_a_large_cart_wait_for_the_first_and_do_not_each_copy_it() {
    let (mut cluster, hosts) = three();
    let (field, value) = (details_of(b"mug"), vec![b'x'; 500_000].into());
    for change in [add(b"mug"), Change::Set { field, value }] {
        write(&mut cluster, hosts[0], writing(0, change, None));
    }
    let checkouts = [1, 2, 3, 4, 5, 6].map(|it| Checkout::of_all(Read::of(cart("0")), [it; 16]));
    let shared = &RefCell::new(&mut cluster);
    let doors = [0, 1, 2, 0, 1, 2].map(|it| Door::new(shared, hosts[it]));
    let mut errands = Vec::new();
    for ((checkout, door), random) in checkouts.iter().zip(&doors).zip(1..) {
        let mut errand = Errand::new(checkout.run(door, random));
        errand.advance(2);
        errands.push(errand);
    }
    let taken = errands.into_iter().map(|it| it.finish().unwrap().found);
    let mugs = Vec::from_iter(taken.map(|it| (it.decoded.quantity(b"mug"), it.degraded)));
    assert_eq!(mugs, [1, 0, 0, 0, 0, 0].map(|it| (it, false)));
    let kept = cluster.row_on_disk(hosts[0], &cart("0")).taken_bytes();
    assert!(kept < 600_000, "the checkouts have left {kept} bytes");
}

#[test]
fn a_checkouts_record_does_not_repeat_all_that_its_cart_has_removed() {
    let (mut cluster, [a, ..]) = three();
    for line in (0..50_u8).chain(0..50) {
        write(&mut cluster, a, writing(0, add(&[line]), None));
    }
    let seen = read(&mut cluster, a, "0");
    save(&mut cluster, a, cart("0"), Some(&seen), Change::Clear);
    write(&mut cluster, a, writing(0, add(b"mug"), None));
    let checkout = Checkout::of_all(Read::of(cart("0")), [1; 16]);
    for attempt in [1, 2] {
        let shared = &RefCell::new(&mut cluster);
        let taken = Errand::new(checkout.run(&Door::new(shared, a), attempt)).finish();
        let found = taken.unwrap().found;
        assert_eq!((found.decoded.quantity(b"mug"), found.degraded), (1, false));
        assert!(found.decoded.dead().is_empty());
    }
    assert_eq!(shown(&mut cluster, a, "0"), "");
}
