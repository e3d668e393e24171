//! A merge that missed a write is corrected by the sweep, and nothing else takes a moved line from the shopper.

use cartwheel_causal::{Attempt, Change, Row, Step};
use cartwheel_protocol::{Deadline, Edit, Evidence, Found, Kind, Read, Reply, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::{neighbours, nine};

const GUEST: &str = "a guest's name";
const ADA: &str = "ada";

pub fn read(cluster: &mut Cluster, host: Host, key: &str) -> Found {
    let read = Read {
        evidence: Evidence::Clocks,
        ..Read::of(cart(key))
    };
    match cluster.ask_unrecorded(host, Request::Read(read)) {
        Some(Reply::Found(found)) => found,
        other => panic!("the read got {other:?}"),
    }
}

pub fn shown(cluster: &mut Cluster, host: Host, key: &str) -> String {
    let row = read(cluster, host, key).decoded;
    let lines = (row.items()).map(|(item, units)| format!("{units} {}", item.escape_ascii()));
    Vec::from_iter(lines).join(", ")
}

pub fn save(cluster: &mut Cluster, host: Host, key: Key, seen: Option<&Found>, change: Change) {
    let write = Write {
        context: seen.map(Found::context),
        has_old_context: seen.is_some(),
        ..Write::of(key, Edit::Cart(vec![change]))
    };
    let reply = cluster.ask_unrecorded(host, Request::Write(write));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
}

fn edit_guest(cluster: &mut Cluster, host: Host, change: Change) {
    let seen = read(cluster, host, GUEST);
    save(cluster, host, cart(GUEST), Some(&seen), change);
}

fn remove_hat() -> Change {
    let field = b"hat"[..].into();
    Change::Remove { field }
}

fn merge(cluster: &mut Cluster, host: Host) {
    let last = all_but_the_last_write_of_a_merge(cluster, host);
    save(cluster, host, cart(GUEST), None, last);
}

fn all_but_the_last_write_of_a_merge(cluster: &mut Cluster, host: Host) -> Change {
    all_but_the_last_write(cluster, host, [GUEST, ADA], 7 << 40)
}

pub fn all_but_the_last_write(
    cluster: &mut Cluster,
    host: Host,
    [from, to]: [&str; 2],
    random: u64,
) -> Change {
    all_but_the_last_write_under(cluster, host, [from, to], None, random)
}

fn log_in(cluster: &mut Cluster, host: Host) {
    let random = (host as u64 + 1) << 40;
    let last = all_but_the_last_write_under(cluster, host, [GUEST, ADA], Some(b"login"), random);
    save(cluster, host, cart(GUEST), None, last);
}

fn all_but_the_last_write_under(
    cluster: &mut Cluster,
    host: Host,
    [from, to]: [&str; 2],
    key: Option<&[u8]>,
    random: u64,
) -> Change {
    let mut attempt = Attempt::new(cart(to).as_bytes(), cart(from).as_bytes(), key, random);
    loop {
        let Found {
            decoded, moment, ..
        } = read(cluster, host, from);
        attempt.has_missed_an_owner |= moment.misses_an_owner;
        let (guest, now) = (
            moment.revealing_moves(&decoded),
            moment.clocks.unwrap().latest,
        );
        let mut save =
            |key, delta: Row| save(cluster, host, cart(key), None, Change::Graft(delta.into()));
        match attempt.next(&guest, moment.hidden(), now) {
            Step::Claim(claim) => save(from, claim),
            Step::Yield => panic!("there is no rival"),
            Step::Move { graft, clearing } => {
                save(to, graft);
                return Change::Graft(clearing.into());
            }
        }
    }
}

/// The guest has a hat and two mugs, and the data center of the last of these owners is cut off.
fn guest_and_a_cut() -> (Cluster, [Host; 3]) {
    let (mut cluster, [a, b, c]) = nine(&cart(GUEST));
    for (item, quantity) in [(b"hat", 1), (b"mug", 2)] {
        let field = item[..].into();
        save(
            &mut cluster,
            a,
            cart(GUEST),
            None,
            Change::Add { field, quantity },
        );
    }
    cluster.run_for(seconds(10));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    (cluster, [a, b, c])
}

/// Heals the cluster, and gives the shopper's cart once no disk has anything left of the guest.
fn in_the_end(cluster: &mut Cluster) -> String {
    cluster.heal();
    cluster.settle();
    cluster.run_for(seconds(60));
    for host in cluster.hosts() {
        let left = cluster.bytes_in_entries_with(host, GUEST.as_bytes());
        assert_eq!(left, 0, "the move was never closed");
    }
    shown(cluster, 0, ADA)
}

#[test]
fn a_merge_on_either_side_of_a_long_cut_follows_a_removal_on_the_other() {
    for is_on_small_side in [true, false] {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        let (merger, remover) = if is_on_small_side { (c, a) } else { (a, c) };
        edit_guest(&mut cluster, remover, remove_hat());
        merge(&mut cluster, merger);
        cluster.run_for(seconds(120));
        assert_eq!(shown(&mut cluster, merger, ADA), "1 hat, 2 mug");
        assert_eq!(shown(&mut cluster, merger, GUEST), "");
        for host in cluster.hosts() {
            cluster.crash(host);
            cluster.restart(host);
        }
        assert_eq!(in_the_end(&mut cluster), "2 mug");
    }
}

#[test]
fn clearing_the_guests_cart_after_a_merge_takes_nothing_from_the_shopper() {
    for has_old_context in [true, false] {
        let (mut cluster, [a, ..]) = guest_and_a_cut();
        let before = read(&mut cluster, a, GUEST);
        merge(&mut cluster, a);
        let after = read(&mut cluster, a, GUEST);
        let seen = if has_old_context { before } else { after };
        save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
        cluster.run_for(seconds(10));
        assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug");
    }
}

#[test]
fn a_guests_deadline_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    let seen = read(&mut cluster, a, GUEST);
    let deadline = Deadline::after(seconds(10), seen.moment.clocks);
    save(
        &mut cluster,
        a,
        cart(GUEST),
        Some(&seen),
        seen.moment.assigning(deadline),
    );
    merge(&mut cluster, c);
    cluster.run_for(seconds(30));
    assert_eq!(shown(&mut cluster, a, GUEST), "");
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug");
}

#[test]
fn a_merge_makes_no_removal_wait_for_a_look() {
    let (mut cluster, [a, ..]) = guest_and_a_cut();
    merge(&mut cluster, a);
    cluster.run_for(seconds(5));
    let seen = read(&mut cluster, a, ADA);
    save(&mut cluster, a, cart(ADA), Some(&seen), remove_hat());
    assert_eq!(cluster.node(a).unwrap().counters().looks, 0);
}

/// Every owner is in reach of the merge, and the next guest at that browser checks out meanwhile.
#[test]
fn a_merge_follows_a_removal_that_fallbacks_kept_for_long() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.mend_all();
    let seen = read(&mut cluster, a, GUEST);
    let fallbacks = neighbours(&cluster, c);
    cluster.isolate(&fallbacks);
    save(
        &mut cluster,
        fallbacks[0],
        cart(GUEST),
        Some(&seen),
        remove_hat(),
    );
    merge(&mut cluster, a);
    edit_guest(&mut cluster, a, Change::Clear);
    cluster.run_for(seconds(120));
    assert_eq!(in_the_end(&mut cluster), "2 mug");
}

#[test]
fn a_merge_follows_a_removal_whose_third_copy_comes_after_it() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.mend_all();
    let seen = read(&mut cluster, a, GUEST);
    let last = all_but_the_last_write_of_a_merge(&mut cluster, c);
    // No sweep may come first.
    cluster.hold(move |item| {
        (item.from == a && item.to == c && item.carries_write()) || item.perhaps().asks_for_read()
    });
    save(&mut cluster, a, cart(GUEST), Some(&seen), remove_hat());
    save(&mut cluster, c, cart(GUEST), None, last);
    let late = cluster.take_held();
    cluster.hold_if_any(|item| item.perhaps().asks_for_read());
    cluster.deliver(late.into_iter().next().unwrap());
    cluster.run_for(millis(200));
    cluster.release();
    assert_eq!(in_the_end(&mut cluster), "2 mug");
}

/// Another tab shows the guest's cart during the login, so its context has the merge's claim.
#[test]
fn clearing_with_a_context_from_during_the_merge_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, ..]) = guest_and_a_cut();
    let last = all_but_the_last_write_of_a_merge(&mut cluster, a);
    let seen = read(&mut cluster, a, GUEST);
    save(&mut cluster, a, cart(GUEST), None, last);
    save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug");
}

/// The clear's context is from beyond the cut, so it is the first to tell the merge's side that the hat is gone. That removal may
/// have been the shop's first step in emptying the cart.
#[test]
fn a_removal_takes_nothing_back_once_the_rest_has_been_cleared() {
    assert_eq!(remove_merge_and_clear(), "1 hat, 2 mug");
}

fn remove_merge_and_clear() -> String {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    edit_guest(&mut cluster, c, remove_hat());
    let seen = read(&mut cluster, c, GUEST);
    merge(&mut cluster, a);
    save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
    in_the_end(&mut cluster)
}

/// The clear is on two fallbacks before the one owner that is left has it.
#[test]
fn clearing_through_other_fallbacks_than_the_merges_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, b, c]) = guest_and_a_cut();
    cluster.mend_all();
    let [far, _] = neighbours(&cluster, c);
    let seen = read(&mut cluster, a, GUEST);
    [b, c].into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(10));
    merge(&mut cluster, a);
    save(&mut cluster, far, cart(GUEST), Some(&seen), Change::Clear);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug");
}

fn assert_nothing_is_lost(cluster: &mut Cluster) {
    let left = in_the_end(cluster);
    assert_eq!(left, "1 hat, 2 mug", "the shopper has lost a line");
}

#[test]
fn clearing_beyond_a_cut_after_a_merge_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    merge(&mut cluster, a);
    edit_guest(&mut cluster, c, Change::Clear);
    assert_nothing_is_lost(&mut cluster);
}

#[test]
fn clearing_while_the_owners_with_the_merge_are_paused_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, b, c]) = guest_and_a_cut();
    cluster.run_for(seconds(5));
    let seen = read(&mut cluster, a, GUEST);
    merge(&mut cluster, a);
    [a, b].into_iter().for_each(|host| cluster.pause(host));
    cluster.mend_all();
    save(&mut cluster, c, cart(GUEST), Some(&seen), Change::Clear);
    [a, b].into_iter().for_each(|host| cluster.resume(host));
    assert_nothing_is_lost(&mut cluster);
}

/// The next guest at that browser sees an empty cart.
#[test]
fn an_edit_of_a_guests_cart_that_expired_beyond_a_cut_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    merge(&mut cluster, c);
    let seen = read(&mut cluster, a, GUEST);
    let deadline = Deadline::after(seconds(10), seen.moment.clocks);
    edit_guest(&mut cluster, a, seen.moment.assigning(deadline));
    cluster.run_for(seconds(30));
    assert_eq!(shown(&mut cluster, a, GUEST), "");
    edit_guest(&mut cluster, a, remove_hat());
    assert_nothing_is_lost(&mut cluster);
}

fn add_pen(cluster: &mut Cluster, host: Host) {
    let (field, quantity) = (b"pen"[..].into(), 1);
    save(
        cluster,
        host,
        cart(GUEST),
        None,
        Change::Add { field, quantity },
    );
}

/// The pen stays live in the guest's row, so only the write itself can say that it emptied the cart.
#[test]
fn clearing_beyond_a_cut_takes_nothing_from_a_merge_that_saw_more() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    add_pen(&mut cluster, a);
    merge(&mut cluster, a);
    edit_guest(&mut cluster, c, Change::Clear);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug, 1 pen");
}

#[test]
fn clearing_with_w_1_before_the_merge_has_arrived_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.mend_all();
    let seen = read(&mut cluster, c, GUEST);
    add_pen(&mut cluster, a);
    let last = all_but_the_last_write_of_a_merge(&mut cluster, a);
    for (host, context, change) in [(a, None, last), (c, Some(seen.context()), Change::Clear)] {
        let write = Write {
            w: Some(1),
            context,
            ..Write::of(cart(GUEST), Edit::Cart(vec![change]))
        };
        let reply = cluster.ask_unrecorded(host, Request::Write(write));
        assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
    }
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug, 1 pen");
}

/// The shop sends each removal with the context that it had before the login.
fn empty_line_by_line(pause: std::time::Duration) {
    let (mut cluster, [a, ..]) = guest_and_a_cut();
    cluster.run_for(seconds(10));
    let seen = read(&mut cluster, a, GUEST);
    merge(&mut cluster, a);
    for item in [b"hat", b"mug"] {
        let field = item[..].into();
        save(
            &mut cluster,
            a,
            cart(GUEST),
            Some(&seen),
            Change::Remove { field },
        );
        cluster.run_for(pause);
    }
    assert_nothing_is_lost(&mut cluster);
}

#[test]
fn emptying_a_guests_cart_line_by_line_takes_nothing_from_the_shopper() {
    empty_line_by_line(seconds(2));
}

#[test]
fn emptying_a_guests_cart_slowly_takes_nothing_from_the_shopper() {
    empty_line_by_line(seconds(40));
}

#[test]
fn removing_a_merged_line_that_was_below_zero_gives_the_shopper_nothing() {
    let (mut cluster, [a, ..]) = nine(&cart(GUEST));
    let add = |item: &[u8], quantity| Change::Add {
        field: item.into(),
        quantity,
    };
    let owe_a_hat = Change::Lower {
        field: b"hat"[..].into(),
        quantity: 1,
        owed: 1,
        folding: None,
    };
    save(&mut cluster, a, cart(GUEST), None, add(b"mug", 2));
    edit_guest(&mut cluster, a, owe_a_hat);
    let seen = read(&mut cluster, a, GUEST);
    save(&mut cluster, a, cart(GUEST), None, add(b"hat", 4));
    merge(&mut cluster, a);
    assert_eq!(shown(&mut cluster, a, ADA), "3 hat, 2 mug");
    save(&mut cluster, a, cart(GUEST), Some(&seen), remove_hat());
    let left = in_the_end(&mut cluster);
    assert_eq!(left, "3 hat, 2 mug", "a removal gave the shopper a unit");
}

#[test]
fn an_edit_with_a_context_from_before_a_merge_takes_nothing_from_the_shopper() {
    let set_hats = Change::assigning_number(b"hat"[..].into(), 7);
    for (change, left) in [(remove_hat(), ""), (set_hats, "7 hat")] {
        for pause in [0, 20] {
            let (mut cluster, [a, b, _]) = guest_and_a_cut();
            let seen = read(&mut cluster, a, GUEST);
            merge(&mut cluster, a);
            cluster.run_for(seconds(pause));
            let [entry, _] = neighbours(&cluster, b);
            save(
                &mut cluster,
                entry,
                cart(GUEST),
                Some(&seen),
                change.clone(),
            );
            cluster.run_for(seconds(20));
            assert_eq!(shown(&mut cluster, a, GUEST), left);
            edit_guest(&mut cluster, a, Change::Clear);
            assert_nothing_is_lost(&mut cluster);
        }
    }
}

/// The home stores the removal, and then hears of the merge. It takes a second more to hear that it has to be spared.
#[test]
fn a_removal_through_a_home_that_lacks_the_merge_takes_nothing_from_the_shopper() {
    for place in 0..3 {
        let (mut cluster, mut owners) = guest_and_a_cut();
        cluster.mend_all();
        owners.rotate_left(place);
        let [a, _, c] = owners;
        let seen = read(&mut cluster, a, GUEST);
        let last = all_but_the_last_write_of_a_merge(&mut cluster, a);
        cluster.hold(move |item| item.to == c && item.carries_rows());
        save(&mut cluster, a, cart(GUEST), None, last);
        let write = Write {
            context: Some(seen.context()),
            has_old_context: true,
            ..Write::of(cart(GUEST), Edit::Cart(vec![remove_hat()]))
        };
        let late = cluster.take_held();
        cluster.hold(|item| item.is(Kind::Again));
        cluster.begin_unrecorded(c, Request::Write(write));
        cluster.run_for(millis(50));
        late.into_iter().for_each(|it| cluster.deliver(it));
        cluster.run_for(seconds(1));
        cluster.release();
        assert_nothing_is_lost(&mut cluster);
    }
}

/// The removal's first home, or its third copy, is beyond a cut that has just begun, and gets it as that heals.
#[test]
fn a_merge_follows_a_removal_that_has_waited_out_a_short_cut() {
    for is_home_cut_off in [true, false] {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        cluster.mend_all();
        let seen = read(&mut cluster, a, GUEST);
        let [d, e] = neighbours(&cluster, c);
        cluster.isolate(&[c, d, e][usize::from(is_home_cut_off)..]);
        save(&mut cluster, d, cart(GUEST), Some(&seen), remove_hat());
        merge(&mut cluster, a);
        assert_eq!(in_the_end(&mut cluster), "2 mug");
    }
}

#[test]
fn a_removal_beyond_a_cut_is_followed_only_if_it_came_before_the_login() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    merge(&mut cluster, a);
    edit_guest(&mut cluster, c, remove_hat());
    assert_nothing_is_lost(&mut cluster);
}

#[test]
fn a_removal_on_the_large_side_takes_nothing_from_an_earlier_login_on_the_small() {
    log_in_on_the_small_side_and_tidy_up(seconds(10));
}

fn log_in_on_the_small_side_and_tidy_up(after: std::time::Duration) {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.run_for(after);
    merge(&mut cluster, c);
    edit_guest(&mut cluster, a, remove_hat());
    assert_nothing_is_lost(&mut cluster);
}

#[test]
fn a_removal_with_w_1_before_the_merge_has_arrived_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.mend_all();
    let seen = read(&mut cluster, c, GUEST);
    let last = all_but_the_last_write_of_a_merge(&mut cluster, a);
    cluster.hold(move |item| item.to == c && item.carries_rows());
    save(&mut cluster, a, cart(GUEST), None, last);
    let write = Write {
        w: Some(1),
        context: Some(seen.context()),
        has_old_context: true,
        ..Write::of(cart(GUEST), Edit::Cart(vec![remove_hat()]))
    };
    let reply = cluster.ask_unrecorded(c, Request::Write(write));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
    cluster.release();
    assert_nothing_is_lost(&mut cluster);
}

/// The guest had its hat from another merge, and a busy sweep corrects that one late.
#[test]
fn a_merge_in_a_cut_follows_the_correction_of_a_merge_into_its_guest() {
    correct_the_guest(seconds(20));
}

fn correct_the_guest(after_the_heal: std::time::Duration) {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    let lines = read(&mut cluster, a, GUEST).decoded;
    let taking = lines.only_fields([&b"hat"[..]].into_iter()).seen();
    merge(&mut cluster, c);
    cluster.run_for(seconds(60));
    cluster.heal();
    cluster.run_for(after_the_heal);
    save(
        &mut cluster,
        a,
        cart(GUEST),
        None,
        Change::Graft(taking.into()),
    );
    assert_eq!(
        in_the_end(&mut cluster),
        "2 mug",
        "a removed line came back"
    );
}

#[test]
fn clearing_a_guest_whose_item_has_no_name_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, ..]) = nine(&cart(GUEST));
    let (field, quantity) = (Default::default(), 2);
    save(
        &mut cluster,
        a,
        cart(GUEST),
        None,
        Change::Add { field, quantity },
    );
    let seen = read(&mut cluster, a, GUEST);
    add_pen(&mut cluster, a);
    merge(&mut cluster, a);
    save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
    assert_eq!(in_the_end(&mut cluster), "2 , 1 pen");
}

#[test]
fn a_quantity_that_is_set_between_the_logins_on_two_sides_replaces_the_old() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.run_for(seconds(10));
    merge(&mut cluster, c);
    let three_mugs = Change::assigning_number(b"mug"[..].into(), 3);
    edit_guest(&mut cluster, a, three_mugs);
    log_in(&mut cluster, a);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 3 mug");
}

#[test]
fn a_removal_through_a_node_that_has_yet_to_notice_a_cut_takes_nothing_from_the_shopper() {
    log_in_on_the_small_side_and_tidy_up(seconds(0));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the pen is in the wrong cart"]
    fn a_merges_retry_beyond_a_cut_leaves_only_later_lines_to_the_guest() {
        for (is_later, ends) in [
            (true, ["1 hat, 2 mug", "1 pen"]),
            (false, ["1 hat, 2 mug, 1 pen", ""]),
        ] {
            let (mut cluster, [a, _, c]) = guest_and_a_cut();
            cluster.run_for(seconds(10));
            if is_later {
                log_in(&mut cluster, a);
                cluster.run_for(seconds(1));
            }
            add_pen(&mut cluster, c);
            [c, a]
                .into_iter()
                .for_each(|host| log_in(&mut cluster, host));
            cluster.heal();
            cluster.settle();
            cluster.run_for(seconds(60));
            assert_eq!(
                [ADA, GUEST].map(|key| shown(&mut cluster, a, key)),
                ends,
                "the pen is in the wrong cart"
            );
        }
    }

    #[test]
    #[should_panic = "a removed line came back"]
    fn a_merge_in_a_cut_follows_a_correction_that_is_a_minute_late() {
        correct_the_guest(seconds(60));
    }

    #[test]
    #[should_panic = "a removed line came back"]
    fn a_checkout_beyond_a_cut_is_followed_if_it_came_before_the_login() {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        edit_guest(&mut cluster, c, Change::Clear);
        merge(&mut cluster, a);
        assert_eq!(in_the_end(&mut cluster), "", "a removed line came back");
    }

    /// The hat is removed before the login, and the shop tidies up after it.
    #[test]
    #[should_panic = "a removed line came back"]
    fn a_merge_follows_a_removal_that_a_later_clear_repeats() {
        let left = remove_merge_and_clear();
        assert_eq!(left, "2 mug", "a removed line came back");
    }

    #[test]
    #[should_panic = "the pen shows twice"]
    fn no_read_after_a_heal_shows_a_retried_add_that_both_sides_merged_twice() {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        for host in [a, c] {
            let (field, quantity) = (b"pen"[..].into(), 1);
            let write = Write {
                idempotency_key: Some("pen".into()),
                ..Write::of(
                    cart(GUEST),
                    Edit::Cart(vec![Change::Add { field, quantity }]),
                )
            };
            cluster.ask_unrecorded(host, Request::Write(write));
            log_in(&mut cluster, host);
        }
        cluster.heal();
        for _ in 0..500 {
            let found = read(&mut cluster, a, ADA);
            assert!(found.decoded.quantity(b"pen") < 2, "the pen shows twice");
            cluster.run_for(millis(10));
        }
    }
}
