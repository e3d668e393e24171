//! An edit spreads no removal but in the lines that it replaces, so it takes no half of another's request anywhere.

mod causes;
mod unshared;

use cartwheel_checker::{Change, OperationId, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, remove, seconds, set};

use crate::sharing::show_from_memory;
use crate::{neighbours, nine};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

fn swapping(seen: OperationId, old: &str, new: &str) -> Write {
    let mut swap = remove(seen, old);
    swap.changes.push(Change::Add(new.into(), 1));
    swap
}

/// A alone has a write, and shows it to a degraded read before its disk is lost. Returns that read.
fn show_and_lose(cluster: &mut Cluster, key: &Key, write: Write, shown: &str) -> OperationId {
    cluster.store_only_on_coordinator(A, key, write);
    let seen = cluster.read(A, key);
    assert_eq!(cluster.says(seen), format!("{shown} (degraded)"));
    cluster.wipe(A);
    cluster.mend_all();
    seen
}

/// What the cart holds once all its owners agree.
fn in_the_end(cluster: &mut Cluster, key: &Key) -> String {
    cluster.finish();
    let read = Read {
        r: 3,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(B, key, read);
    cluster.says(read)
}

#[test]
fn an_edit_after_a_degraded_read_does_not_spread_half_of_a_request() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    let seen = show_and_lose(&mut cluster, &key, swap, "1 pen");
    cluster.save(B, &key, set(seen, "hat", 1));
    let left = in_the_end(&mut cluster, &key);
    assert_eq!(left, "1 hat, 1 mug", "half of a request was applied");
}

/// The swap is on A alone. C is out of A's reach, and B is full, so the read can share it with nobody.
#[test]
fn a_read_beside_a_full_owner_is_degraded_if_an_edit_could_outlive_the_request_that_it_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let swap = swapping(cluster.read(A, &key), "mug", "pen");
    cluster.store_only_on_coordinator(A, &key, swap);
    cluster.run_short_of_room(B);
    cluster.mend_all();
    cluster.isolate(&[C]);
    let seen = cluster.read(A, &key);
    let shown = cluster.says(seen);
    cluster.kill(A);
    cluster.mend_all();
    cluster.mend_disk(B);
    cluster.run_for(seconds(10));
    cluster.save(B, &key, set(seen, "pen", 7));
    let later = cluster.shows(B, &key);
    assert!(
        shown == "1 pen (degraded)" || later == "7 pen",
        "{shown}, and then {later}"
    );
}

/// Every step but the last has its quorum. C misses the swap, and gets the edit, whose context says that the mug is gone.
#[test]
fn a_degraded_read_does_not_show_half_of_a_request_that_a_later_edit_has_spread() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.save(A, &key, swap);
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 pen");
    cluster.save(C, &key, set(seen, "hat", 1));
    cluster.isolate(&[C]);
    let shown = cluster.shows(C, &key);
    assert_eq!(
        shown, "1 hat, 1 mug (degraded)",
        "half of a request is shown"
    );
}

/// If the edit took along the removal that came with the pen, C would show that removal without the ink.
#[test]
fn an_edit_of_one_line_of_a_request_does_not_spread_its_removal_without_the_rest() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = swapping(cluster.read(A, &key), "mug", "pen");
    swap.changes.push(Change::Add("ink".into(), 1));
    let seen = show_and_lose(&mut cluster, &key, swap, "1 ink, 1 pen");
    cluster.save(B, &key, set(seen, "pen", 7));
    let left = in_the_end(&mut cluster, &key);
    assert_eq!(left, "1 mug, 7 pen", "half of a request was applied");
}

/// The updated context of an edit has its issuer's dead dots, and none of the other lines. So an edit that replaces all that its
/// context has is still no clear.
#[test]
fn an_edit_of_every_line_in_its_context_does_not_spread_half_of_a_request() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let of_nothing = cluster.read(A, &key);
    cluster.save(A, &key, on_every_owner("mug"));
    let swap = swapping(cluster.read(A, &key), "mug", "pen");
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.save(A, &key, swap);
    let updated = cluster.save(A, &key, set(of_nothing, "hat", 1));
    cluster.isolate(&[C]);
    let on_c = Write {
        w: 1,
        ..set(updated, "hat", 2)
    };
    cluster.save(C, &key, on_c);
    let shown = cluster.shows(C, &key);
    assert_eq!(
        shown, "2 hat, 1 mug (degraded)",
        "half of a request is shown"
    );
}

/// The fallback has seen neither the mug nor the pen, so it cannot tell whether the edit replaces the dot that it says is gone.
#[test]
fn a_fallback_does_not_spread_half_of_a_request() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.save(a, &key, on_every_owner("mug"));
    let swap = swapping(cluster.read(a, &key), "mug", "pen");
    let [one, other] = neighbours(&cluster, c);
    cluster.isolate(&[c, one, other]);
    cluster.run_for(seconds(5));
    cluster.save(a, &key, swap);
    let seen = cluster.read(a, &key);
    assert_eq!(cluster.says(seen), "1 pen");
    cluster.save(c, &key, set(seen, "hat", 1));
    cluster.run_for(seconds(5));
    for host in [c, one, other] {
        assert_eq!(cluster.shows(host, &key), "1 hat, 1 mug (degraded)");
    }
    assert_eq!(in_the_end(&mut cluster, &key), "1 hat, 1 pen");
}

/// B alone keeps the first mug, and A alone knew that it had been replaced. The removal of the second goes through C, which
/// has seen neither. So does the read that it builds on, if there is an edit in between.
#[test]
fn a_removal_ends_the_older_versions_of_its_line_where_they_turn_up_later() {
    // Until a node has called the roll, a write that needs it may be late.
    remove_a_line_with_older_versions(|cluster| cluster.run_for(seconds(2)));
}

fn remove_a_line_with_older_versions(after_a_start: impl Fn(&mut Cluster)) {
    for has_edit_between in [false, true] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let on_c = |write| Write { w: 1, ..write };
        cluster.hold(|item| item.to == C && item.may_bring_write());
        cluster.save(A, &key, add("mug", 1));
        let swap = swapping(cluster.read(A, &key), "mug", "mug");
        // Or C would pull the first mug while the read waits.
        cluster.cut(&[B], &[C]);
        let mut seen = show_and_lose(&mut cluster, &key, swap, "1 mug");
        cluster.isolate(&[C]);
        assert!(cluster.stored(C, &key).is_empty());
        if has_edit_between {
            cluster.save(C, &key, on_c(set(seen, "mug", 5)));
            seen = cluster.read(C, &key);
            assert_eq!(cluster.says(seen), "5 mug (degraded)");
            cluster.wipe(C);
            cluster.mend_all();
            cluster.start(A);
            after_a_start(&mut cluster);
            cluster.save(B, &key, remove(seen, "mug"));
        } else {
            cluster.save(C, &key, on_c(remove(seen, "mug")));
        }
        assert_eq!(in_the_end(&mut cluster, &key), "nothing");
    }
}

/// No read is degraded, and the cart has had four removals. The fallbacks get edits of 151 lines, and count a line again for
/// each later context, so they hold hundreds of burials.
#[test]
fn an_edit_after_a_quorum_read_and_a_power_cut_does_not_spread_half_of_a_request() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let a = cluster.owners(&key)[0];
    let mut filling = on_every_owner("mug");
    let lines = (0..153).map(|line| Change::Add(format!("line {line}"), 1));
    filling.changes.extend(lines);
    cluster.save(a, &key, filling);
    let mut edits = Vec::new();
    for shopper in 0..3 {
        let line = |number| format!("line {}", 51 * shopper + number);
        let removal = remove(cluster.read(a, &key), &line(0));
        cluster.save(a, &key, Write { w: 3, ..removal });
        let mut edit = remove(cluster.read(a, &key), &line(1));
        (edit.changes).extend((2..51).map(|number| Change::Remove(line(number))));
        edits.push(edit);
    }
    let mut swap = remove(cluster.read(a, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    let seen = show_from_memory(&mut cluster, &key, [swap]);
    assert!(cluster.says(seen).ends_with("1 pen"));

    let cut_off = &cluster.strangers(&key)[..2];
    cluster.isolate(cut_off);
    for edit in [set(seen, "hat", 1)].into_iter().chain(edits) {
        cluster.save(cut_off[0], &key, edit);
    }
    let left = in_the_end(&mut cluster, &key);
    assert!(
        left.contains("mug") != left.contains("pen"),
        "half of a request stays for good: {left}"
    );
}

#[test]
fn a_fallback_with_many_burials_gets_the_row_from_an_owner() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let owners = cluster.owners(&key);
    cluster.save(owners[0], &key, on_every_owner("mug"));
    let removal = remove(cluster.read(owners[0], &key), "mug");
    cluster.save(owners[0], &key, removal);
    let mut edit = set(cluster.read(owners[0], &key), "hat", 1);
    (edit.changes).extend((0..30).map(|line| Change::Remove(format!("line {line}"))));
    cluster.isolate(&owners[1..]);
    cluster.save(owners[0], &key, edit);
    cluster.run_for(seconds(1));

    let strangers = cluster.strangers(&key).into_iter();
    let copies = Vec::from_iter(strangers.map(|host| cluster.stored(host, &key)));
    assert!(copies.iter().any(|copy| copy.has_line(b"hat")));
    assert!(copies.iter().all(|copy| copy.burial_count() == 0));
    cluster.finish();
}

/// The swap is saved on nodes that are cut off. Its shopper takes its updated context to the other side.
#[test]
fn only_a_degraded_read_shows_an_edit_before_the_degraded_write_that_gave_its_context() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, _] = cluster.owners(&key).try_into().unwrap();
    let cut_off = &cluster.strangers(&key)[..2];
    cluster.save(a, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(a, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.isolate(cut_off);
    let updated = cluster.save(cut_off[0], &key, swap);
    cluster.save(a, &key, set(updated, "pen", 7));
    assert_eq!(cluster.shows(b, &key), "1 mug, 7 pen (degraded)");
    assert_eq!(
        crate::known_issues::read_strictly(&mut cluster, b, &key, 3),
        "refused"
    );
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "7 pen");
}

#[test]
fn an_edit_whose_cause_is_lost_for_good_degrades_no_read() {
    let (key, mut cluster) = (cart("k"), crate::known_issues::cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.isolate(&[C]);
    cluster.save(C, &key, Write { w: 1, ..swap });
    let seen = cluster.read(C, &key);
    cluster.crash(C);
    cluster.wipe(C);
    cluster.save(A, &key, set(seen, "pen", 7));
    assert!(cluster.stored(A, &key).lacks_a_cause().is_some());
    assert_eq!(cluster.shows(B, &key), "1 mug, 7 pen");
}

#[test]
fn a_retried_put_does_not_show_beside_an_edit_that_knows_it_to_be_replaced() {
    retry_a_replaced_put(true);
}

#[test]
fn nor_beside_one_whose_context_came_from_the_put_that_replaced_it() {
    retry_a_replaced_put(false);
}

fn retry_a_replaced_put(reads_again: bool) {
    let (key, mut cluster) = (cartwheel_sim::object("k"), cluster_of(1));
    let put = |value: &str, seen, w| Write {
        w,
        idempotency_key: (value == "old").then_some(1),
        ..cartwheel_sim::put(seen, value)
    };
    cluster.isolate(&[C]);
    cluster.save(A, &key, put("old", None, 2));
    let seen = cluster.read(A, &key);
    let mut seen = cluster.save(A, &key, put("new", Some(seen), 2));
    if reads_again {
        seen = cluster.read(A, &key);
    }
    cluster.save(C, &key, put("newer", Some(seen), 1));
    assert!(!cluster.shows(C, &key).contains("old"));
    cluster.save(C, &key, put("old", None, 1));
    assert!(
        !cluster.shows(C, &key).contains("old"),
        "the replaced value is back"
    );
}

mod known_issues {
    #[test]
    #[should_panic = "were healthy"]
    fn a_removal_that_needs_a_node_which_has_just_started_on_an_empty_disk_is_saved_in_time() {
        super::remove_a_line_with_older_versions(|_| {});
    }
}
