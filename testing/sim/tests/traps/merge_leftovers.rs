//! Merges with `max` or `plain` that cannot be sure of the shopper's line. Below level 13 they leave the guest's where it is, and it
//! moves with the next.

use cartwheel_causal::{Change, Row, Terms};
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Edit, Found, Level, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, seconds};

use crate::merge_races::run;
use crate::merges::{read, save, shown};
use crate::missed_deadlines::nine_at;
use crate::neighbours;

const GUEST: &str = "guest";
const ADA: &str = "ada";

fn add(cluster: &mut Cluster, host: Host, key: &str, item: &str, quantity: u32) {
    let field = item.as_bytes().into();
    save(
        cluster,
        host,
        cart(key),
        None,
        Change::Add { field, quantity },
    );
}

/// Ada has three mugs. Gives her cart's owners.
fn carts(level: Level, guests_mugs: u32) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners @ [a, ..]) = nine_at(level, &cart(ADA));
    cluster.run_for(seconds(2));
    add(&mut cluster, a, ADA, "mug", 3);
    add(&mut cluster, a, GUEST, "mug", guests_mugs);
    cluster.run_for(seconds(1));
    (cluster, owners)
}

fn max() -> Terms {
    Terms {
        takes_larger: true,
        ..Terms::default()
    }
}

fn plain() -> Terms {
    Terms {
        plain: [b"mug"[..].into()].into(),
        ..Terms::default()
    }
}

fn request([from, to]: [&str; 2], terms: Terms) -> Merge {
    Merge {
        cart: cart(to),
        guest: cart(from),
        w: None,
        strict: false,
        idempotency_key: None,
        after: Row::default(),
        lifetime: None,
        terms,
    }
}

/// Says whether it has left a line.
fn merge(cluster: &mut Cluster, host: Host, keys: [&str; 2], terms: Terms) -> bool {
    let merged = run(cluster, host, &request(keys, terms));
    merged.unwrap().has_left_lines
}

fn check_out(cluster: &mut Cluster, host: Host) {
    let seen = read(cluster, host, ADA);
    clear(cluster, host, &seen, None);
}

fn clear(cluster: &mut Cluster, host: Host, seen: &Found, w: Option<usize>) {
    let write = Write {
        context: Some(seen.context()),
        w,
        ..Write::of(cart(ADA), Edit::Cart(vec![Change::Clear]))
    };
    let reply = cluster.ask_unrecorded(host, Request::Write(write.into()));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
}

fn in_the_end(cluster: &mut Cluster) -> [String; 2] {
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(60));
    [GUEST, ADA].map(|key| shown(cluster, 0, key))
}

#[test]
fn a_line_that_stayed_with_the_guest_moves_although_a_later_removal_was_in_sight() {
    let (mut cluster, [a, _, c]) = carts(Level::V12, 2);
    let ([d, e], seen) = (neighbours(&cluster, c), read(&mut cluster, c, ADA));
    cluster.isolate(&[c, d, e]);
    clear(&mut cluster, c, &seen, Some(1));
    add(&mut cluster, a, ADA, "pen", 1);
    let field = b"pen"[..].into();
    let write = Write {
        context: Some(read(&mut cluster, a, ADA).context()),
        w: Some(1),
        ..Write::of(cart(ADA), Edit::Cart(vec![Change::Remove { field }]))
    };
    cluster.ask_unrecorded(a, Request::Write(write.into()));
    assert!(merge(&mut cluster, a, [GUEST, ADA], plain()));
    in_the_end(&mut cluster);
    merge(&mut cluster, a, [GUEST, ADA], plain());
    assert_eq!(in_the_end(&mut cluster), ["", "2 mug"]);
}

#[test]
fn a_line_that_stayed_with_the_guest_moves_if_the_shoppers_had_gone_beyond_a_cut() {
    for w in [None, Some(1)] {
        let (mut cluster, [a, _, c]) = carts(Level::V12, 2);
        let [d, e] = neighbours(&cluster, c);
        let seen = read(&mut cluster, c, ADA);
        cluster.isolate(&[c, d, e]);
        clear(&mut cluster, c, &seen, w);
        assert!(merge(&mut cluster, a, [GUEST, ADA], max()));
        assert_eq!(in_the_end(&mut cluster), ["2 mug", ""]);
        merge(&mut cluster, a, [GUEST, ADA], max());
        assert_eq!(in_the_end(&mut cluster), ["", "2 mug"], "{w:?}");
    }
}

#[test]
fn a_line_that_stayed_with_the_guest_moves_if_another_merge_has_counted_on_it() {
    for source in [ADA, "later"] {
        let (mut cluster, [a, _, c]) = carts(Level::V12, 3);
        add(&mut cluster, a, "later", "mug", 3);
        cluster.kill(c);
        assert!(merge(&mut cluster, a, [GUEST, ADA], max()));
        in_the_end(&mut cluster);
        assert!(!merge(&mut cluster, a, [source, GUEST], max()));
        check_out(&mut cluster, a);
        merge(&mut cluster, a, [GUEST, ADA], max());
        assert_eq!(in_the_end(&mut cluster), ["", "3 mug"], "{source}");
    }
}

#[test]
fn a_line_that_stayed_with_the_guest_moves_although_the_removal_was_never_confirmed() {
    let (mut cluster, [a, _, c]) = carts(Level::V12, 2);
    let write = Write {
        context: Some(read(&mut cluster, c, ADA).context()),
        ..Write::of(cart(ADA), Edit::Cart(vec![Change::Clear]))
    };
    cluster.isolate(&[c]);
    let reply = cluster.ask_unrecorded(c, Request::Write(write.into()));
    assert!(!matches!(reply, Some(Reply::Saved(_))));
    assert!(merge(&mut cluster, a, [GUEST, ADA], max()));
    assert_eq!(in_the_end(&mut cluster), ["2 mug", ""]);
    merge(&mut cluster, a, [GUEST, ADA], max());
    assert_eq!(in_the_end(&mut cluster), ["", "2 mug"]);
}

#[test]
fn the_next_login_brings_back_nothing_that_was_merged_on_the_small_side() {
    let (mut cluster, [a, _, c]) = carts(Level::NEWEST, 2);
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    merge(&mut cluster, c, [GUEST, ADA], max());
    in_the_end(&mut cluster);
    check_out(&mut cluster, a);
    merge(&mut cluster, a, [GUEST, ADA], max());
    assert_eq!(shown(&mut cluster, a, ADA), "", "bought mugs are back");
}

#[test]
fn a_merge_brings_its_line_at_once_if_the_shoppers_had_gone_beyond_a_cut() {
    for (w, terms) in [(None, max()), (Some(1), max()), (None, plain())] {
        let (mut cluster, [a, _, c]) = carts(Level::NEWEST, 2);
        let [d, e] = neighbours(&cluster, c);
        let seen = read(&mut cluster, c, ADA);
        cluster.isolate(&[c, d, e]);
        clear(&mut cluster, c, &seen, w);
        assert!(!merge(&mut cluster, a, [GUEST, ADA], terms));
        assert_eq!(shown(&mut cluster, a, ADA), "3 mug");
        assert_eq!(in_the_end(&mut cluster), ["", "2 mug"], "{w:?}");
    }
}

#[test]
fn with_an_owner_down_a_strict_merge_is_refused_only_if_it_would_leave_a_line() {
    for (level, is_refused) in [
        (Level::V12, true),
        (Level::V13, false),
        (Level::NEWEST, false),
    ] {
        let (mut cluster, [a, _, c]) = carts(level, 2);
        cluster.kill(c);
        let login = Merge {
            strict: true,
            ..request([GUEST, ADA], max())
        };
        assert_eq!(run(&mut cluster, a, &login).is_none(), is_refused);
        // No claim is left.
        merge(&mut cluster, a, [GUEST, "bob"], max());
        let ends = [ADA, "bob"].map(|key| shown(&mut cluster, a, key));
        assert_eq!(ends, ["3 mug", if is_refused { "2 mug" } else { "" }]);
    }
}

#[test]
fn the_retry_of_a_merge_that_left_a_line_says_so() {
    let (mut cluster, [a, _, c]) = carts(Level::V12, 2);
    cluster.kill(c);
    let login = Merge {
        idempotency_key: Some(b"first".into()),
        ..request([GUEST, ADA], max())
    };
    for _ in 0..2 {
        assert!(run(&mut cluster, a, &login).unwrap().has_left_lines);
    }
    let seen = read(&mut cluster, a, GUEST);
    save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
    assert!(!run(&mut cluster, a, &login).unwrap().has_left_lines);
}
