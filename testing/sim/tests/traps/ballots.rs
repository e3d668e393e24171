//! Reads of many keys share a ballot, and each gets the answer that it would have got alone.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Change, Read, Request, Write};
use cartwheel_protocol::{Level, Reply};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, millis, remove, seconds};

use crate::{nine, three};

fn everywhere(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

/// Each has a mug.
fn carts(cluster: &mut Cluster, host: Host, count: usize) -> Vec<Key> {
    let keys = Vec::from_iter((0..count).map(|it| cart(&format!("k{it}"))));
    write_all(cluster, host, &keys, everywhere("mug"));
    keys
}

fn write_all(cluster: &mut Cluster, host: Host, keys: &[Key], write: Write) {
    let writes = Vec::from_iter(keys.iter().map(|it| cluster.begin(host, it, write.clone())));
    writes.into_iter().for_each(|it| _ = cluster.wait(it));
}

/// All at once.
fn read_all(cluster: &mut Cluster, host: Host, keys: &[Key]) -> Vec<String> {
    let read = Request::Read(Read {
        r: 2,
        ..Read::default()
    });
    let reads = Vec::from_iter(keys.iter().map(|it| cluster.submit(host, it, read.clone())));
    reads.iter().for_each(|it| _ = cluster.wait(*it));
    reads.into_iter().map(|it| cluster.says(it)).collect()
}

fn most_keys_asked(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let most = Rc::new(Cell::new(0));
    let seen = most.clone();
    cluster.watch(move |item| seen.set(seen.get().max(item.keys_asked())));
    most
}

#[test]
fn hundreds_of_reads_take_few_questions_and_find_what_their_entry_lacks() {
    let (mut cluster, [a, b, _]) = three();
    let keys = carts(&mut cluster, a, 200);
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    write_all(&mut cluster, b, &keys[100..], add("pen", 1));
    let questions = cluster.count(|item| item.asks_for_read());
    let shown = read_all(&mut cluster, a, &keys);
    assert_eq!(shown[..100], ["1 mug"; 100]);
    assert_eq!(shown[100..], ["1 mug, 1 pen"; 100]);
    assert!(questions.get() < 20, "{} questions", questions.get());
    cluster.release();
    cluster.finish();
}

#[test]
fn a_read_that_only_shows_finds_what_its_entry_lacks() {
    let (mut cluster, [a, b, _]) = three();
    let keys = carts(&mut cluster, a, 50);
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    write_all(&mut cluster, b, &keys, add("pen", 1));
    for key in &keys {
        let read = cartwheel_protocol::Read {
            only_shows: true,
            ..cartwheel_protocol::Read::of(key.clone())
        };
        cluster.begin_unrecorded(a, cartwheel_protocol::Request::Read(read.into()));
    }
    cluster.run_for(millis(50));
    for _ in &keys {
        let Some((_, Reply::Found(found))) = cluster.take_unrecorded() else {
            panic!("a read was not answered");
        };
        assert_eq!(found.decoded.quantity(b"pen"), 1);
    }
}

#[test]
fn an_entry_that_owns_nothing_gets_a_large_cart_apart_from_the_small_ones() {
    let large = cart("{k}large");
    let (mut cluster, [a, ..]) = nine(&large);
    let mut keys = Vec::from_iter((0..20).map(|it| cart(&format!("{{k}}{it}"))));
    write_all(&mut cluster, a, &keys, everywhere("mug"));
    let mut lines = everywhere("mug");
    (lines.changes).extend((0..200).map(|it| Change::Add(format!("{it:0100}"), 1)));
    cluster.save(a, &large, lines);
    keys.push(large.clone());
    let (stranger, most) = (cluster.strangers(&large)[0], most_keys_asked(&mut cluster));
    let mut shown = read_all(&mut cluster, stranger, &keys);
    assert_eq!(shown.pop().unwrap().matches(", ").count(), 200);
    assert_eq!(shown, ["1 mug"; 20]);
    assert!(most.get() > 10);
    cluster.finish();
}

#[test]
fn a_side_that_is_cut_off_degrades_its_ballots_whole() {
    let (mut cluster, [a, ..]) = three();
    let keys = carts(&mut cluster, a, 100);
    cluster.isolate(&[a]);
    for longest in [seconds(2), millis(5)] {
        let began = cluster.now();
        let shown = read_all(&mut cluster, a, &keys);
        assert_eq!(shown, ["1 mug (degraded)"; 100]);
        assert!(cluster.now() - began < longest);
    }
    cluster.finish();
}

/// The pens are on B and C, and B comes back on an empty disk. It votes in some partitions before others.
#[test]
fn a_voter_that_has_caught_up_in_some_partitions_speaks_for_no_others() {
    let (mut cluster, [a, b, c]) = three();
    let keys = carts(&mut cluster, a, 100);
    cluster.hold(move |item| item.to == a && item.carries_rows());
    write_all(&mut cluster, c, &keys, add("pen", 1));
    cluster.wipe(b);
    cluster.start(b);
    let began = cluster.now();
    while cluster.now() - began < seconds(8) {
        assert_eq!(read_all(&mut cluster, a, &keys), ["1 mug, 1 pen"; 100]);
        cluster.run_for(millis(30));
    }
}

#[test]
fn below_level_13_each_question_has_one_key() {
    let shape = Shape {
        nodes_per_dc: 1,
        level: Level::V12,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let keys = carts(&mut cluster, 0, 50);
    let most = most_keys_asked(&mut cluster);
    assert_eq!(read_all(&mut cluster, 0, &keys), ["1 mug"; 50]);
    assert_eq!(most.get(), 1);
    cluster.finish();
}

/// Each side swaps one line for another, and the owners hear nothing of that but through reads. `dress` is given each write and a number.
fn read_after_a_heal(dress: fn(u64, Write) -> Write) {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.save(a, &key, everywhere("mug"));
    cluster.save(a, &key, everywhere("cup"));
    let seen = cluster.read(a, &key);
    let side = [&crate::neighbours(&cluster, c)[..], &[c]].concat();
    cluster.isolate(&side);
    for host in [a, c] {
        cluster.save(host, &key, add("ink", 1));
    }
    cluster.run_for(seconds(10));
    for (host, old, new) in [(a, "mug", "pen"), (c, "cup", "hat")] {
        let mut swap = remove(seen, old);
        swap.changes.push(Change::Add(new.into(), 1));
        cluster.save(host, &key, dress(host as u64, swap));
    }
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    let began = cluster.now();
    assert_eq!(cluster.shows(c, &key), "1 hat, 2 ink, 1 pen");
    let took = cluster.now() - began;
    assert!(took < millis(35), "it took {took:?}");
    cluster.release();
    cluster.finish();
}

#[test]
fn a_cart_that_both_sides_have_edited_is_read_in_one_round_after_a_heal() {
    read_after_a_heal(|_, write| write);
}

#[test]
fn a_cart_with_receipts_from_both_sides_is_read_in_one_round_after_a_heal() {
    read_after_a_heal(crate::sharing::keyed);
}

#[test]
fn holders_are_asked_in_place_of_a_backer_that_hangs_and_not_of_one_that_is_late() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.isolate(&[&crate::neighbours(&cluster, c)[..], &[c]].concat());
    cluster.save(c, &key, add("mug", 1));
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.hold(move |item| item.from == c && item.answers_read());
    let asked = cluster.counters().get("holders_asked");
    let read = Request::Read(Read {
        r: 2,
        ..Read::default()
    });
    let read = cluster.submit(a, &key, read);
    cluster.run_for(millis(300));
    assert_eq!(cluster.counters().get("holders_asked"), asked);
    cluster.run_for(millis(300));
    assert!(cluster.counters().get("holders_asked") > asked);
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
    cluster.finish();
}

#[test]
fn an_entry_that_lacks_a_whole_request_has_it_once_it_has_shown_it() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = three();
    cluster.save(a, &key, everywhere("mug"));
    let mut swap = remove(cluster.read(b, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    cluster.save(b, &key, swap);
    assert_eq!(cluster.shows(a, &key), "1 pen");
    assert_eq!(cluster.counters().get("reads_shared"), 0);
    cluster.run_for(millis(20));
    assert_eq!(cluster.stored(a, &key), cluster.stored(b, &key));
    cluster.release();
    cluster.finish();
}

#[test]
fn a_question_does_not_overtake_a_long_delta() {
    read_behind_a_delta(40, 100);
}

#[test]
fn a_question_does_not_overtake_a_delta_that_only_just_fits_a_datagram() {
    (400..600)
        .step_by(8)
        .for_each(|it| read_behind_a_delta(2, it));
}

fn read_behind_a_delta(lines: usize, name: usize) {
    let key = cart("k");
    let (mut cluster, [a, ..]) = three();
    cluster.save(a, &key, everywhere("mug"));
    let mut swap = remove(cluster.read(a, &key), "mug");
    (swap.changes).extend((0..lines).map(|it| Change::Add(format!("{it:0name$}"), 1)));
    let stalling = SlowLink {
        stream_bytes_per_second: Some(10_000),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[a], stalling);
    let write = cluster.begin(a, &key, swap);
    while cluster.stored(a, &key).quantity(b"mug") > 0 {
        cluster.run_for(millis(1));
    }
    assert_eq!(cluster.shows(a, &key).matches(", ").count(), lines - 1);
    assert_eq!(cluster.counters().get("reads_shared"), 0);
    cluster.wait(write);
    cluster.finish();
}

/// With six owners and quorums of two, both sides of a cut give reads that are not degraded.
#[test]
fn a_removal_takes_the_twin_of_an_add_whose_receipt_is_on_two_of_six_owners() {
    let shape = Shape {
        nodes_per_dc: 2,
        replicas_per_dc: 2,
        r: 2,
        w: 2,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.isolate(&[0, 1]);
    for host in [0, 2] {
        cluster.save(host, &key, crate::sharing::add_once("pen"));
    }
    let seen = cluster.read(0, &key);
    cluster.save(2, &key, remove(seen, "pen"));
    assert_eq!(cluster.shows(2, &key), "nothing");
    cluster.finish();
}

/// A cart of several datagrams, and a node that has no copy of it and has just read it.
fn a_long_cart() -> (Cluster, Key, [Host; 2]) {
    let key = cart("k");
    let (mut cluster, [owner, ..]) = nine(&key);
    let mut lines = everywhere("mug");
    let name = |it: u64| format!("{:x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (lines.changes).extend((1..200).map(|it| Change::Add(name(it), 1)));
    cluster.save(owner, &key, lines);
    let stranger = cluster.strangers(&key)[0];
    assert_eq!(cluster.shows(stranger, &key).matches(", ").count(), 199);
    (cluster, key, [owner, stranger])
}

#[test]
fn a_long_row_that_is_read_again_comes_as_what_has_changed() {
    let (mut cluster, key, [owner, stranger]) = a_long_cart();
    let whole = cluster.count_if_any(|item| item.answers_read() && item.bytes() > 500);
    for mugs in 2..10 {
        cluster.save(owner, &key, everywhere("mug"));
        for _ in 0..2 {
            let shown = cluster.shows(stranger, &key);
            assert!(shown.ends_with(&format!(", {mugs} mug")), "{shown}");
        }
    }
    assert_eq!(whole.get(), 0);
    assert!(cluster.counters().get("rows_patched") >= 32);
    cluster.finish();
}

/// The second answers say only that the row is as it was in the first.
#[test]
fn a_patch_that_overtakes_its_base_has_the_row_asked_for_whole() {
    let (mut cluster, key, [owner, stranger]) = a_long_cart();
    cluster.save(owner, &key, everywhere("mug"));
    let is_first = Rc::new(Cell::new(true));
    let holds = is_first.clone();
    cluster.hold(move |item| holds.get() && item.to == stranger && item.answers_read());
    let first = cluster.submit(stranger, &key, Request::Read(crate::sharing::strict(2)));
    cluster.run_for(millis(24));
    is_first.set(false);
    assert!(cluster.shows(stranger, &key).ends_with(", 2 mug"));
    cluster.release();
    cluster.wait(first);
    assert!(cluster.says(first).ends_with(", 2 mug"));
    cluster.finish();
}

#[test]
fn a_busy_carts_ballots_are_the_fewer_the_longer_its_row_is() {
    let questions = |lines: usize| {
        let (key, (mut cluster, [a, ..])) = (cart("k"), three());
        let mut write = everywhere("mug");
        (write.changes).extend((0..lines).map(|it| Change::Add(format!("{it:0100}"), 1)));
        cluster.save(a, &key, write);
        let questions = cluster.count(|item| item.asks_for_read());
        for _ in 0..100 {
            for _ in 0..5 {
                let read = cartwheel_protocol::Read::of(key.clone());
                cluster.begin_unrecorded(a, cartwheel_protocol::Request::Read(read.into()));
            }
            cluster.run_for(millis(1));
        }
        cluster.run_for(millis(50));
        let replies = std::iter::from_fn(|| cluster.take_unrecorded());
        let found = replies.filter(|(_, it)| matches!(it, Reply::Found(_)));
        assert_eq!(found.count(), 500);
        questions.get()
    };
    let [short, long] = [5, 200].map(questions);
    assert!(short > 50 && long < 20, "{short} and {long} questions");
}
