//! Nothing takes a moved line from the shopper. A write that a merge missed counts as later, unless the merge has its token.

use cartwheel_causal::{
    Assignment, Attempt, Change, MOVES_FIELD, Row, Span, Step, Terms, Timestamp,
};
use cartwheel_protocol::errands::merge::{Merge, last_write};
use cartwheel_protocol::{Deadline, Edit, Evidence, Found, Read, Reply, Request, Saved, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::merge_races::run;
use crate::{neighbours, nine};

const GUEST: &str = "a guest's name";
const ADA: &str = "ada";

pub fn read(cluster: &mut Cluster, host: Host, key: &str) -> Found {
    let read = Read {
        evidence: Evidence::Clocks,
        ..Read::of(cart(key))
    };
    match cluster.ask_unrecorded(host, Request::Read(read.into())) {
        Some(Reply::Found(found)) => *found,
        other => panic!("the read got {other:?}"),
    }
}

pub fn shown(cluster: &mut Cluster, host: Host, key: &str) -> String {
    let row = read(cluster, host, key).decoded;
    let lines = (row.items()).map(|(item, units)| format!("{units} {}", item.escape_ascii()));
    Vec::from_iter(lines).join(", ")
}

pub fn write(cluster: &mut Cluster, host: Host, write: Write) -> Saved {
    match cluster.ask_unrecorded(host, Request::Write(write.into())) {
        Some(Reply::Saved(saved)) => *saved,
        other => panic!("the write got {other:?}"),
    }
}

fn edit(key: Key, seen: Option<&Found>, change: Change) -> Write {
    Write {
        context: seen.map(Found::context),
        has_old_context: seen.is_some(),
        ..Write::of(key, Edit::Cart(vec![change]))
    }
}

pub fn save(cluster: &mut Cluster, host: Host, key: Key, seen: Option<&Found>, change: Change) {
    write(cluster, host, edit(key, seen, change));
}

/// Gives the write's token.
fn edit_guest_as_of(cluster: &mut Cluster, host: Host, seen: &Found, change: Change) -> Row {
    write(cluster, host, edit(cart(GUEST), Some(seen), change)).token
}

fn edit_guest(cluster: &mut Cluster, host: Host, change: Change) -> Row {
    let seen = read(cluster, host, GUEST);
    edit_guest_as_of(cluster, host, &seen, change)
}

/// A story's ending if its merge gets no token, and if it gets the one that the story offers.
fn without_and_with_the_token(story: impl Fn(&dyn Fn(Row) -> Row) -> String) -> [String; 2] {
    [story(&|_| Row::default()), story(&|token| token)]
}

fn login_after(after: Row) -> Merge {
    Merge {
        cart: cart(ADA),
        guest: cart(GUEST),
        w: None,
        strict: false,
        idempotency_key: None,
        terms: Terms::default(),
        after,
        lifetime: None,
    }
}

fn merge_after(cluster: &mut Cluster, host: Host, token: Row) {
    run(cluster, host, &login_after(token)).expect("the merge failed");
}

fn remove_hat() -> Change {
    let field = b"hat"[..].into();
    Change::Remove { field }
}

fn merge(cluster: &mut Cluster, host: Host) {
    let last = all_but_the_last_write_of_a_merge(cluster, host);
    write(cluster, host, last);
}

fn all_but_the_last_write_of_a_merge(cluster: &mut Cluster, host: Host) -> Write {
    all_but_the_last_write(cluster, host, [GUEST, ADA], 7 << 40)
}

pub fn all_but_the_last_write(
    cluster: &mut Cluster,
    host: Host,
    [from, to]: [&str; 2],
    random: u64,
) -> Write {
    all_but_the_last_write_under(cluster, host, [from, to], None, random)
}

fn log_in(cluster: &mut Cluster, host: Host) {
    let random = (host as u64 + 1) << 40;
    let last = all_but_the_last_write_under(cluster, host, [GUEST, ADA], Some(b"login"), random);
    write(cluster, host, last);
}

fn all_but_the_last_write_under(
    cluster: &mut Cluster,
    host: Host,
    [from, to]: [&str; 2],
    key: Option<&[u8]>,
    random: u64,
) -> Write {
    let mut attempt = Attempt::new(cart(to).as_bytes(), cart(from).as_bytes(), key, random);
    loop {
        let Found {
            decoded, moment, ..
        } = read(cluster, host, from);
        let guest = moment.revealing_moves(&decoded);
        let mut save =
            |key, delta: Row| save(cluster, host, cart(key), None, Change::Graft(delta.into()));
        match attempt.next(&guest, moment.hidden()) {
            Step::Claim(claim) => save(from, claim),
            Step::Yield => panic!("there is no rival"),
            Step::Move { graft, clearing } => {
                save(to, graft);
                return last_write(cart(from), &decoded, clearing);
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
        assert_eq!(left, 0, "the guest has left its name");
    }
    shown(cluster, 0, ADA)
}

#[test]
fn a_merge_on_either_side_of_a_long_cut_follows_a_removal_on_the_other_only_with_its_token() {
    for is_on_small_side in [true, false] {
        let ends = without_and_with_the_token(|pass| {
            let (mut cluster, [a, _, c]) = guest_and_a_cut();
            let (merger, remover) = if is_on_small_side { (c, a) } else { (a, c) };
            let token = edit_guest(&mut cluster, remover, remove_hat());
            merge_after(&mut cluster, merger, pass(token));
            cluster.run_for(seconds(120));
            let at_once = shown(&mut cluster, merger, ADA);
            for host in cluster.hosts() {
                cluster.crash(host);
                cluster.restart(host);
            }
            assert_eq!(in_the_end(&mut cluster), at_once);
            assert_eq!(shown(&mut cluster, merger, GUEST), "");
            at_once
        });
        assert_eq!(ends, ["1 hat, 2 mug", "2 mug"]);
    }
}

#[test]
fn a_merge_that_cannot_read_the_write_of_its_token_is_degraded_or_refused() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    let three_mugs = Change::assigning_number(b"mug"[..].into(), 3);
    let mut login = login_after(edit_guest(&mut cluster, c, three_mugs));
    login.strict = true;
    assert!(run(&mut cluster, a, &login).is_none());
    assert_eq!(shown(&mut cluster, a, ADA), "");
    login.strict = false;
    assert!(run(&mut cluster, a, &login).unwrap().degraded);
    assert_eq!(shown(&mut cluster, a, ADA), "1 hat");
    cluster.heal();
    cluster.settle();
    assert!(!run(&mut cluster, a, &login).unwrap().degraded);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 3 mug");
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
fn a_merge_follows_a_removal_that_fallbacks_kept_for_long_only_with_its_token() {
    let ends = without_and_with_the_token(|pass| {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        cluster.mend_all();
        let seen = read(&mut cluster, a, GUEST);
        let fallbacks = neighbours(&cluster, c);
        cluster.isolate(&fallbacks);
        let token = edit_guest_as_of(&mut cluster, fallbacks[0], &seen, remove_hat());
        merge_after(&mut cluster, a, pass(token));
        edit_guest(&mut cluster, a, Change::Clear);
        cluster.run_for(seconds(120));
        in_the_end(&mut cluster)
    });
    assert_eq!(ends, ["1 hat, 2 mug", "2 mug"]);
}

/// The merge has read by then, so no client could have given it the token.
#[test]
fn a_removal_between_a_merges_last_two_writes_counts_as_later() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    cluster.mend_all();
    let seen = read(&mut cluster, a, GUEST);
    let last = all_but_the_last_write_of_a_merge(&mut cluster, c);
    cluster.hold(move |item| item.from == a && item.to == c && item.carries_write());
    edit_guest_as_of(&mut cluster, a, &seen, remove_hat());
    write(&mut cluster, c, last);
    cluster.release();
    assert_nothing_is_lost(&mut cluster);
}

/// Another tab shows the guest's cart during the login, so its context has the merge's claim.
#[test]
fn clearing_with_a_context_from_during_the_merge_takes_nothing_from_the_shopper() {
    let (mut cluster, [a, ..]) = guest_and_a_cut();
    let last = all_but_the_last_write_of_a_merge(&mut cluster, a);
    let seen = read(&mut cluster, a, GUEST);
    write(&mut cluster, a, last);
    save(&mut cluster, a, cart(GUEST), Some(&seen), Change::Clear);
    assert_eq!(in_the_end(&mut cluster), "1 hat, 2 mug");
}

/// The clear's context is from beyond the cut, so it is the first to tell the merge's side that the hat is gone. That removal may
/// have been the shop's first step in emptying the cart.
#[test]
fn a_removal_that_a_later_clear_repeats_is_followed_only_with_its_token() {
    assert_eq!(remove_merge_and_clear(), ["1 hat, 2 mug", "2 mug"]);
}

fn remove_merge_and_clear() -> [String; 2] {
    without_and_with_the_token(|pass| {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        let token = edit_guest(&mut cluster, c, remove_hat());
        let seen = read(&mut cluster, c, GUEST);
        merge_after(&mut cluster, a, pass(token));
        edit_guest_as_of(&mut cluster, a, &seen, Change::Clear);
        in_the_end(&mut cluster)
    })
}

#[test]
fn a_checkout_beyond_a_cut_is_followed_only_with_its_token() {
    assert_eq!(check_out_beyond_a_cut_and_merge(), ["1 hat, 2 mug", ""]);
}

fn check_out_beyond_a_cut_and_merge() -> [String; 2] {
    without_and_with_the_token(|pass| {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        let token = edit_guest(&mut cluster, c, Change::Clear);
        merge_after(&mut cluster, a, pass(token));
        in_the_end(&mut cluster)
    })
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
    let clear = Write {
        context: Some(seen.context()),
        ..Write::of(cart(GUEST), Edit::Cart(vec![Change::Clear]))
    };
    for (host, it) in [(a, last), (c, clear)] {
        write(&mut cluster, host, Write { w: Some(1), ..it });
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

/// The home stores the removal, and then hears of the merge.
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
        write(&mut cluster, a, last);
        let write = Write {
            context: Some(seen.context()),
            has_old_context: true,
            ..Write::of(cart(GUEST), Edit::Cart(vec![remove_hat()]))
        };
        let late = cluster.take_held();
        cluster.begin_unrecorded(c, Request::Write(write.into()));
        cluster.run_for(millis(50));
        late.into_iter().for_each(|it| cluster.deliver(it));
        cluster.run_for(seconds(1));
        cluster.release();
        assert_nothing_is_lost(&mut cluster);
    }
}

/// The removal's first home, or its third copy, is beyond a cut that has just begun, and gets it as that heals.
#[test]
fn a_merge_with_the_token_follows_a_removal_that_has_waited_out_a_short_cut() {
    for is_home_cut_off in [true, false] {
        let ends = without_and_with_the_token(|pass| {
            let (mut cluster, [a, _, c]) = guest_and_a_cut();
            cluster.mend_all();
            let seen = read(&mut cluster, a, GUEST);
            let [d, e] = neighbours(&cluster, c);
            cluster.isolate(&[c, d, e][usize::from(is_home_cut_off)..]);
            let token = edit_guest_as_of(&mut cluster, d, &seen, remove_hat());
            merge_after(&mut cluster, a, pass(token));
            in_the_end(&mut cluster)
        });
        assert_eq!(ends, ["1 hat, 2 mug", "2 mug"]);
    }
}

#[test]
fn a_removal_beyond_a_cut_after_the_login_takes_nothing_from_the_shopper() {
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
    write(&mut cluster, a, last);
    let write = Write {
        w: Some(1),
        context: Some(seen.context()),
        has_old_context: true,
        ..Write::of(cart(GUEST), Edit::Cart(vec![remove_hat()]))
    };
    let reply = cluster.ask_unrecorded(c, Request::Write(write.into()));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
    cluster.release();
    assert_nothing_is_lost(&mut cluster);
}

/// Saves a merge as release 0.3.0 does, which leaves its move open. Gives the graft.
fn merge_as_before(cluster: &mut Cluster, host: Host) -> Row {
    let (lines, keys) = (read(cluster, host, GUEST).decoded, [GUEST, ADA].map(cart));
    let graft = lines.graft(keys[0].as_bytes());
    let rows = [lines.seen(), Row::default(), graft.clone(), Row::default()].map(|it| it.encode());
    let mut value = vec![b'm'];
    for part in (keys.iter().map(Key::as_bytes)).chain(rows.iter().map(Vec::as_slice)) {
        value.push(i8::try_from(part.len()).unwrap().cast_unsigned());
        value.extend(part);
    }
    let (timestamp, value) = (Timestamp(1), &value[..]);
    let dot = Span::named_after(value);
    let record = Row::assigning(MOVES_FIELD, Assignment { timestamp, value }, dot);
    for (key, delta) in [(ADA, graft.clone()), (GUEST, record)] {
        save(cluster, host, cart(key), None, Change::Graft(delta.into()));
    }
    graft
}

/// A node of that release takes a graft back if the guest's line ends, unless the graft's dots are dead in the guest's row.
#[test]
fn an_edit_spares_the_shoppers_lines_while_an_old_move_is_open() {
    let (mut cluster, [a, ..]) = guest_and_a_cut();
    let seen = read(&mut cluster, a, GUEST);
    // No sweep may come first.
    cluster.hold_if_any(|item| item.perhaps().asks_for_read());
    let hat = merge_as_before(&mut cluster, a).only_fields([&b"hat"[..]].into_iter());
    let saved = write(
        &mut cluster,
        a,
        edit(cart(GUEST), Some(&seen), remove_hat()),
    );
    assert!(saved.delta.dead().covers(&hat.seen()));
}

#[test]
fn an_old_move_hides_its_lines_and_is_closed_with_nothing_taken_back() {
    let (mut cluster, [a, _, c]) = guest_and_a_cut();
    edit_guest(&mut cluster, c, remove_hat());
    let graft = merge_as_before(&mut cluster, a);
    let guest = read(&mut cluster, a, GUEST);
    assert_eq!(guest.decoded.items().count(), 0);
    assert!(!guest.context().has_field(MOVES_FIELD));
    // It waits for no heal.
    cluster.run_for(seconds(10));
    assert!(read(&mut cluster, a, GUEST).decoded.covers(&graft.seen()));
    assert_nothing_is_lost(&mut cluster);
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

/// The login is sent through both sides.
#[test]
fn a_quantity_that_is_set_beyond_a_cut_replaces_the_old_only_with_its_token() {
    let ends = without_and_with_the_token(|pass| {
        let (mut cluster, [a, _, c]) = guest_and_a_cut();
        cluster.run_for(seconds(10));
        let three_mugs = Change::assigning_number(b"mug"[..].into(), 3);
        let token = edit_guest(&mut cluster, a, three_mugs);
        merge_after(&mut cluster, c, pass(token));
        log_in(&mut cluster, a);
        in_the_end(&mut cluster)
    });
    assert_eq!(ends, ["1 hat, 5 mug", "1 hat, 3 mug"]);
}

#[test]
fn a_removal_through_a_node_that_has_yet_to_notice_a_cut_takes_nothing_from_the_shopper() {
    log_in_on_the_small_side_and_tidy_up(seconds(0));
}

#[test]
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
        cluster.ask_unrecorded(host, Request::Write(write.into()));
        merge_after(&mut cluster, host, Row::default());
    }
    cluster.heal();
    for _ in 0..500 {
        let found = read(&mut cluster, a, ADA);
        assert!(found.decoded.quantity(b"pen") < 2, "the pen shows twice");
        cluster.run_for(millis(10));
    }
    assert_eq!(shown(&mut cluster, c, ADA), "1 hat, 2 mug, 1 pen");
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
    fn a_checkout_beyond_a_cut_is_followed_if_it_came_before_the_login() {
        let [left, _] = check_out_beyond_a_cut_and_merge();
        assert_eq!(left, "", "a removed line came back");
    }

    /// The hat is removed before the login, and the shop tidies up after it.
    #[test]
    #[should_panic = "a removed line came back"]
    fn a_merge_follows_a_removal_that_a_later_clear_repeats() {
        let [left, _] = remove_merge_and_clear();
        assert_eq!(left, "2 mug", "a removed line came back");
    }
}
