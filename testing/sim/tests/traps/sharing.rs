//! Dots do not travel ahead of their idempotency records, and a read shows nothing that rests on too few disks.

use std::cell::RefCell;
use std::rc::Rc;

use cartwheel_checker::{Change, OperationId, Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{
    Cluster, Host, Kind, Shape, SlowLink, add, cart, millis, object, put, remove, seconds, set,
};

use crate::cart_bound_for;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

fn shape(nodes_per_dc: usize) -> Shape {
    Shape {
        nodes_per_dc,
        ..Shape::default()
    }
}

pub fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(shape(nodes_per_dc), 0)
}

pub fn keyed(number: u64, write: Write) -> Write {
    Write {
        idempotency_key: Some(number),
        ..write
    }
}

pub fn add_once(item: &str) -> Write {
    keyed(1, add(item, 1))
}

fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

pub fn on_one_node(write: Write) -> Write {
    Write { w: 1, ..write }
}

/// Until `home` has found an owner silent, that owner's copies wait in the channel, and bring their records at the heal.
pub fn notice_the_cut(cluster: &mut Cluster, home: Host, key: &Key) {
    cluster.save(home, &crate::beside(key, 0), add("pen", 1));
    cluster.run_for(seconds(3));
}

fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

pub fn strict(r: u8) -> Read {
    Read {
        r,
        strict: true,
        ..Read::default()
    }
}

pub fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = cluster.read_with(host, key, strict(r));
    cluster.says(read)
}

/// What the cart holds once all its owners agree.
pub fn in_the_end(cluster: &mut Cluster, key: &Key) -> String {
    cluster.finish();
    read_strictly(cluster, cluster.owners(key)[1], key, 3)
}

/// The removal was saved on two disks that both survive, so the mug must stay removed.
#[test]
fn a_retry_does_not_bring_back_a_removed_item_when_the_disk_with_the_first_record_is_lost() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    cluster.hold_if_any(|item| item.from == A && item.carries_write());
    cluster.mend_all();
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 mug");
    cluster.wipe(A);
    cluster.take_held();
    cluster.release();
    assert_eq!(
        answer_to(&mut cluster, B, &key, remove(seen, "mug")),
        "saved"
    );

    cluster.save(C, &key, add_once("mug"));
    assert_eq!(
        in_the_end(&mut cluster, &key),
        "nothing",
        "a removed item is back for good"
    );
}

/// Only the first owner's disk is fast enough to take some writes. A read that is not degraded shows them, since the other owners have
/// them in memory. Then the power fails, and the first comes back on an empty disk. Returns the read.
pub fn show_from_memory(
    cluster: &mut Cluster,
    key: &Key,
    writes: impl IntoIterator<Item = Write>,
) -> OperationId {
    let [a, b, c] = cluster.owners(key).try_into().unwrap();
    for host in [b, c] {
        cluster.slow_disk(host, seconds(3));
    }
    // A power cut may spare the batch that is being written, so these disks are first kept busy.
    cluster.begin(a, key, add("ink", 1));
    cluster.run_for(millis(100));
    cluster.hold(|item| item.carries_write());
    for write in writes {
        cluster.begin(a, key, write);
    }
    cluster.run_for(millis(100));
    let seen = cluster.read(a, key);
    cluster.hosts().for_each(|host| cluster.crash(host));
    cluster.wipe(a);
    cluster.take_held();
    cluster.release();
    cluster.heal();
    cluster.settle();
    seen
}

/// The mug's record was on one disk and in two memories. The removal and the retry are both saved after those are gone.
#[test]
fn a_retry_does_not_bring_back_an_item_whose_record_a_read_had_shared_before_a_power_cut() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let seen = show_from_memory(&mut cluster, &key, [add_once("mug")]);
    assert_eq!(cluster.says(seen), "1 ink, 1 mug");
    cluster.save(B, &key, remove(seen, "mug"));
    cluster.save(C, &key, add_once("mug"));
    let left = in_the_end(&mut cluster, &key);
    assert!(!left.contains("mug"), "a removed item is back for good");
}

/// No read is degraded, but a context has no room for so many records.
#[test]
fn a_retry_does_not_bring_back_an_item_that_a_read_showed_among_many_before_a_power_cut() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let adds = (1..=40).map(|number| Write {
        idempotency_key: Some(number),
        ..add("mug", 1)
    });
    let seen = show_from_memory(&mut cluster, &key, adds.clone());
    assert_eq!(cluster.says(seen), "1 ink, 40 mug");
    cluster.save(B, &key, remove(seen, "mug"));
    for retry in adds {
        cluster.save(C, &key, retry);
    }
    let left = in_the_end(&mut cluster, &key);
    assert!(!left.contains("mug"), "a removed item is back for good");
}

/// The adds have reached every owner, so the read has nothing to share.
#[test]
fn a_read_shows_many_keyed_adds_only_once_they_are_on_a_disk() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster
        .hosts()
        .for_each(|host| cluster.slow_disk(host, millis(400)));
    cluster.begin(A, &key, add("ink", 1));
    cluster.run_for(millis(100));
    adds(40).for_each(|write| _ = cluster.begin(A, &key, write));
    cluster.run_for(millis(150));
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 ink, 40 mug");
    cluster.hosts().for_each(|host| cluster.crash(host));
    cluster.heal();
    cluster.settle();
    cluster.save(B, &key, remove(seen, "mug"));
    adds(40).for_each(|retry| _ = cluster.save(C, &key, retry));
    let left = in_the_end(&mut cluster, &key);
    assert!(!left.contains("mug"), "a removed item is back for good");
}

/// No node fails, and nothing is cut. Only the records are slow to follow the rows. The strict read may be refused.
#[test]
fn a_strict_read_does_not_count_a_retry_twice_on_new_owners() {
    let mut cluster = Cluster::settled(
        Shape {
            partitions: 32,
            ..shape(1)
        },
        0,
    );
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.save(A, &key, add_once("mug"));
    cluster.run_for(seconds(1));
    cluster.hold(|item| item.answers_pull());
    let successors = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(20));
    cluster.save(successors[0], &key, add_once("mug"));
    let shown = read_strictly(&mut cluster, successors[1], &key, 2);
    assert_ne!(shown, "2 mug", "a retry counts twice");
}

/// Nothing fails. The client gives up at once, and tries again in another data center.
#[test]
fn a_strict_read_does_not_count_attempts_that_race_twice() {
    // C's witness is 8 ms farther away, so with that lead both have their dots at the same moment.
    (0..=16).for_each(race_attempts);
}

fn race_attempts(lead: u64) {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.begin(C, &key, add_once("mug"));
    cluster.run_for(millis(lead));
    cluster.begin(A, &key, add_once("mug"));
    let mut reads = Vec::new();
    for _ in 0..50 {
        reads.extend([A, B, C].map(|host| cluster.submit(host, &key, Request::Read(strict(2)))));
        cluster.run_for(millis(1));
    }
    for read in reads {
        cluster.wait(read);
        assert_ne!(cluster.says(read), "2 mug", "a retry counts twice");
    }
}

/// "Remove the mug, add a pen" reaches one replica. A client who reads it there edits another line, and that write
/// must not repeat the mug's death without the pen. The replica's disk is then lost, so the request would stay half done.
#[test]
fn a_request_with_two_changes_is_not_seen_in_part() {
    read_a_swap_that_one_replica_has(|_| ());
}

/// The replica knows that the others have its copy as it was before the request, which says nothing of the request.
#[test]
fn a_request_that_follows_the_last_pull_is_not_seen_in_part() {
    read_a_swap_that_one_replica_has(|cluster| cluster.run_for(seconds(10)));
}

fn read_a_swap_that_one_replica_has(before_the_swap: fn(&mut Cluster)) {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    before_the_swap(&mut cluster);
    let seen = cluster.read(A, &key);
    let mut swap = remove(seen, "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.store_only_on_coordinator(A, &key, swap);
    cluster.hold_if_any(|item| item.from == A && item.may_bring_rows());
    cluster.mend_all();
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 pen");
    cluster.wipe(A);
    cluster.take_held();
    cluster.release();

    cluster.save(B, &key, set(seen, "hat", 1));
    assert_ne!(
        in_the_end(&mut cluster, &key),
        "1 hat",
        "half of a request was applied"
    );
}

/// No read takes part. Repair alone brings the dots to the other owners, and the first disk is then lost.
#[test]
fn a_row_that_is_fetched_brings_its_unsettled_record() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    cluster.hold(|item| item.from == A && item.carries_write());
    cluster.mend_all();
    assert!(cluster.run_until(seconds(60), |cluster| cluster.holders(&key).len() > 1));
    cluster.wipe(A);
    cluster.take_held();
    cluster.release();

    cluster.save(C, &key, add_once("mug"));
    assert_eq!(in_the_end(&mut cluster, &key), "1 mug");
}

/// Each of these adds has its first attempt on A and B, where it is safe, and its retry on C alone. No row or record
/// moves by itself.
pub fn with_retries_on_one_owner(
    key: &Key,
    writes: impl Iterator<Item = Write> + Clone,
) -> Cluster {
    let mut cluster = cluster_of(1);
    cluster.hold(|item| (item.from == C || item.to == C) && item.may_bring_write());
    for write in writes {
        cluster.begin(A, key, write.clone());
        cluster.begin(C, key, on_one_node(write));
        cluster.run_for(millis(2));
    }
    cluster.run_for(seconds(5));
    cluster
}

/// C also lacks more receipts than a read fetches, so another owner must compare its one with those.
fn with_a_retry_on_one_owner_of_a_busy_cart(key: &Key) -> Cluster {
    let mut cluster = with_retries_on_one_owner(key, adds(1));
    // An add of one item would read its quantity, and that read would do the comparing.
    let mut both = add("pen", 1);
    both.changes.extend(add("ink", 1).changes);
    for number in 1..=300 {
        cluster.begin(A, key, keyed(number, both.clone()));
    }
    cluster.run_for(seconds(1));
    cluster
}

pub fn adds(count: u64) -> impl Iterator<Item = Write> + Clone {
    (0..count).map(|number| keyed(number, add("mug", 1)))
}

/// Forty records are more than a first page brings.
#[test]
fn a_read_finds_the_settled_twins_of_the_records_that_it_meets() {
    for (count, reader) in [(1, A), (1, C), (40, A), (40, C)] {
        let key = cart("k");
        let mut cluster = with_retries_on_one_owner(&key, adds(count));
        let shown = read_strictly(&mut cluster, reader, &key, 3);
        assert_eq!(shown, format!("{count} mug"));
        cluster.finish();
    }
}

#[test]
fn a_read_shows_twin_puts_as_one_version_before_their_records_are_delivered() {
    let key = object("k");
    let mut cluster = with_retries_on_one_owner(&key, [keyed(1, put(None, "v"))].into_iter());
    assert_eq!(read_strictly(&mut cluster, A, &key, 3), "1 v");
    cluster.finish();
}

#[test]
fn a_record_is_still_unsettled_after_a_restart() {
    let key = cart("k");
    let mut cluster = with_retries_on_one_owner(&key, adds(1));
    cluster.hold_if_any(|item| item.carries_write());
    cluster.crash(C);
    cluster.take_held();
    cluster.start(C);
    let has_caught_up = |cluster: &Cluster| cluster.node(C).unwrap().status().catching_up == 0;
    assert!(cluster.run_until(seconds(60), has_caught_up));
    assert_eq!(read_strictly(&mut cluster, A, &key, 3), "1 mug");
    cluster.finish();
}

/// Found by random search. The first attempt is on A and B, and the retry on C and on A's successor.
#[test]
fn a_new_owner_that_lacks_its_predecessors_records_settles_none() {
    let key = cart_bound_for(&cluster_of(1), &["a2"]);
    let mut cluster = with_retries_on_one_owner(&key, adds(1));
    cluster.hold(|item| {
        let is_between_old_owners =
            (item.from == C && item.to < C) || item.to == C && item.from < C;
        (is_between_old_owners && item.may_bring_rows())
            || (item.is_background() && item.carries_rows())
    });
    cluster.join(0);
    cluster.run_for(seconds(10));
    assert_eq!(read_strictly(&mut cluster, C, &key, 2), "1 mug");
    cluster.finish();
}

#[test]
fn a_read_that_cannot_share_a_record_is_degraded_and_a_strict_one_waits() {
    let key = cart("k");
    let mut cluster = with_a_retry_on_one_owner_of_a_busy_cart(&key);
    cluster.hold(|item| item.may_bring_rows() || item.shares_records());
    let waiting = cluster.submit(C, &key, Request::Read(strict(2)));
    assert!(cluster.shows(C, &key).ends_with("(degraded)"));
    assert_eq!(cluster.says(waiting), "waiting");
    let mut shares = cluster.take_held();
    shares.retain(|item| item.shares_records());
    shares.into_iter().for_each(|item| cluster.deliver(item));
    cluster.wait(waiting);
    assert_eq!(cluster.says(waiting), "300 ink, 1 mug, 300 pen");
    cluster.finish();
}

/// Each side has more receipts that the other lacks than can go with its row.
#[test]
fn a_row_with_very_many_receipts_waits_for_them() {
    const ADDS: u64 = 8300;
    let unwatched = Shape {
        audit: false,
        ..shape(1)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    cluster.isolate(&[C]);
    for write in adds(ADDS) {
        cluster.begin(A, &key, write.clone());
        cluster.begin(C, &key, on_one_node(write));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(10));
    cluster.hold(|item| item.perhaps().carries_write() || item.answers_pull());
    cluster.mend_all();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.stored(A, &key).quantity(b"mug"), ADDS);
    assert_eq!(
        read_strictly(&mut cluster, A, &key, 3),
        format!("{ADDS} mug")
    );

    cluster.release();
    let counts_twice = |it: &Cluster| it.stored(A, &key).quantity(b"mug") > ADDS;
    for _ in 0..100 {
        cluster.run_for(millis(20));
        assert!(!counts_twice(&cluster), "a row has outrun its receipts");
    }
    cluster.settle();
    let shown = read_strictly(&mut cluster, A, &key, 3);
    assert_eq!(shown, format!("{ADDS} mug"));
}

#[test]
fn reads_pay_nothing_for_settled_records_or_for_an_owner_that_is_only_behind() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.hold(|item| item.to == C && item.may_bring_write());
    let mut swap = add_once("pen");
    swap.context = Some(cluster.read(A, &key));
    swap.changes.push(Change::Remove("mug".into()));
    cluster.save(A, &key, swap);
    assert_eq!(read_strictly(&mut cluster, C, &key, 3), "1 pen");
    assert_eq!(cluster.counters().get("reads_shared"), 0);
    cluster.finish();
}

/// No read sees the request. The editor's updated context takes in its issuer's dead dots, so that it has no gaps.
#[test]
fn an_updated_context_does_not_spread_half_of_a_request_that_only_its_issuer_has() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let seen = cluster.read(A, &key);
    let mut swap = remove(seen, "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(|item| item.from == A && item.may_bring_write());
    cluster.save(A, &key, on_one_node(swap));
    cluster.run_for(seconds(2));
    cluster.take_held();
    cluster.hold_if_any(|item| item.from == A && item.may_bring_rows() && !item.carries_write());
    let seen = cluster.save(A, &key, set(seen, "hat", 1));
    cluster.wipe(A);
    cluster.take_held();
    cluster.release();

    cluster.save(B, &key, set(seen, "hat", 2));
    assert_eq!(in_the_end(&mut cluster, &key), "2 hat, 1 mug");
}

/// A request that has waited two minutes in a stream is refused, so one that is sent again faster than the stream drains never counts.
#[test]
fn reads_that_share_over_a_narrow_stream_are_all_answered() {
    let mut cluster = cluster_of(1);
    let keys = Vec::from_iter((0..3).map(|number| cart(&number.to_string())));
    for key in &keys {
        cluster.save(A, key, on_every_owner("pen"));
    }
    let seen = Vec::from_iter(keys.iter().map(|key| cluster.read(A, key)));
    cluster.hold(|item| item.from == A && item.may_bring_write());
    for (key, seen) in keys.iter().zip(seen) {
        let mut write = on_one_node(remove(seen, "pen"));
        let items = (0..20).map(|number| format!("{number:0100}"));
        write
            .changes
            .extend(items.flat_map(|item| add(&item, 1).changes));
        cluster.save(A, key, write);
    }
    let link = SlowLink {
        delay: millis(100),
        stream_bytes_per_second: Some(40),
        ..SlowLink::default()
    };
    cluster.slow_link(&[A], &[B, C], link);
    cluster.run_for(seconds(2));
    cluster.take_held();
    cluster.release();
    let read = |key| cluster.submit(A, key, Request::Read(strict(2)));
    let reads = Vec::from_iter(keys.iter().map(read));
    let are_answered = |it: &Cluster| reads.iter().all(|read| it.outcome(*read).is_some());
    assert!(
        cluster.run_until(seconds(1200), are_answered),
        "a read is never answered"
    );
    assert!(reads.iter().all(|read| cluster.says(*read) != "refused"));
}

/// The read wants all three owners, and one is down.
#[test]
fn a_degraded_read_finds_twins_among_the_replicas_that_answer_it() {
    let key = cart("k");
    let mut cluster = with_retries_on_one_owner(&key, adds(1));
    cluster.crash(B);
    let of_all = Read {
        r: 3,
        ..Read::default()
    };
    let read = cluster.read_with(C, &key, of_all);
    assert_eq!(cluster.says(read), "1 mug (degraded)");
    cluster.finish();
}

/// A alone has the first attempt at adding a mug and a pen, and B and C have the retry. No disk is lost.
/// Returns the number of pens in a strict read that asks A, before A's rows and records have spread.
fn pens_after_a_retry(is_mug_removed: bool) -> String {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let mut both = add_once("mug");
    both.changes.push(Change::Add("pen".into(), 1));
    cluster.store_only_on_coordinator(A, &key, both.clone());
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 mug, 1 pen (degraded)");
    notice_the_cut(&mut cluster, C, &key);
    cluster.save(C, &key, both);
    if is_mug_removed {
        cluster.save(B, &key, remove(seen, "mug"));
    }
    cluster.hold(|item| item.from == A && item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(2));
    let shown = read_strictly(&mut cluster, A, &key, 2);
    shown.trim_start_matches("1 mug, ").into()
}

/// The removal takes one of the first attempt's dots to B and C, but not its record.
#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_one_of_its_lines_is_removed() {
    assert_eq!(pens_after_a_retry(false), "1 pen");
    let pens = pens_after_a_retry(true);
    assert_ne!(pens, "2 pen", "the retry's other line counts twice");
}

/// The cart takes 5,000 keyed adds a second. B's memory is short, so its confirmations strike no record off.
#[test]
fn an_owner_catches_up_on_a_very_hot_cart_with_keyed_writes() {
    let unwatched = Shape {
        audit: false,
        ..shape(1)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    let mut writes = adds(u64::MAX);
    let mut shop = |cluster: &mut Cluster| {
        for write in writes.by_ref().take(5) {
            cluster.begin(A, &key, write);
        }
        cluster.run_for(millis(1));
    };
    cluster.save(A, &key, on_every_owner("pen"));
    cluster.wipe(B);
    cluster.start(B);
    cluster.settle();
    cluster.crash(C);
    (0..4000).for_each(|_| shop(&mut cluster));
    cluster.wipe(C);
    cluster.start(C);
    let has_caught_up = (0..15_000).any(|turn| {
        shop(&mut cluster);
        turn > 1000 && turn % 100 == 0 && cluster.node(C).unwrap().status().catching_up == 0
    });
    assert!(
        has_caught_up,
        "the owner does not catch up while the cart is hot"
    );
}

/// On a hot cart nearly every read meets a request that is still on its way, and whole rows would swamp the owners.
#[test]
fn a_read_shares_only_what_the_owners_that_it_heard_lack() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    for number in 0..20 {
        cluster.save(A, &key, on_every_owner(&format!("{number:040}")));
    }
    cluster.save(A, &key, on_every_owner("mug"));
    let seen = cluster.read(A, &key);
    let mut swap = remove(seen, "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(|item| item.from == A && item.may_bring_write());
    cluster.save(A, &key, on_one_node(swap));
    let shares = Rc::new(RefCell::new(Vec::new()));
    let sizes = shares.clone();
    cluster.watch(move |item| {
        if item.shares_records() {
            sizes.borrow_mut().push(item.bytes());
        }
    });
    let seen = cluster.read(A, &key);
    assert!(cluster.says(seen).ends_with("1 pen"));
    let shares = shares.take();
    assert!(
        matches!(shares[..], [..200]),
        "{shares:?} bytes were shared"
    );
    cluster.finish();
}

/// One request swaps a mug and a cup for a hat. B shows another removal of the mug, from memory, so it is sent only the rest.
/// It restarts before that arrives, and A then loses its disk.
#[test]
fn an_owner_that_restarts_in_the_middle_of_a_read_is_not_left_with_half_of_a_request() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.save(A, &key, on_every_owner("cup"));
    let seen = cluster.read(A, &key);
    let mut swap = on_one_node(remove(seen, "mug"));
    swap.changes.extend(remove(seen, "cup").changes);
    swap.changes.push(Change::Add("hat".into(), 1));
    cluster.hold(|item| item.may_bring_write() || item.shares_records());
    cluster.save(A, &key, swap);
    cluster.slow_disk(B, millis(300));
    cluster.begin(B, &cart("other"), on_one_node(add("ink", 1)));
    cluster.run_for(millis(20));
    cluster.begin(B, &key, on_one_node(remove(seen, "mug")));
    cluster.run_for(millis(80));
    let is_share = |item: &cartwheel_sim::Item| item.shares_records() && item.to == B;
    cluster.submit(A, &key, Request::Read(strict(2)));
    assert!(cluster.run_until(millis(150), |cluster| cluster.held().iter().any(is_share)));
    let share = cluster.take_held().into_iter().find(is_share).unwrap();
    cluster.crash(B);
    cluster.mend_disk(B);
    cluster.start(B);
    cluster.run_for(millis(100));
    cluster.deliver(share);
    cluster.run_for(seconds(1));
    cluster.wipe(A);
    cluster.take_held();
    cluster.release();
    cluster.heal();
    cluster.run_for(seconds(30));
    let cart = read_strictly(&mut cluster, C, &key, 3);
    assert_ne!(cart, "1 hat, 1 mug", "half of a request was applied");
}

/// C has more receipts than an answer brings, so it is asked again. Its streams are very slow.
#[test]
fn copies_of_a_page_that_is_read_again_do_not_pile_up_in_a_slow_stream() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[C]);
    for write in adds(260) {
        cluster.save(C, &key, on_one_node(write));
    }
    cluster.hold(|item| item.may_bring_rows());
    let link = SlowLink {
        stream_bytes_per_second: Some(100),
        ..SlowLink::default()
    };
    cluster.slow_link(&[C], &[A], link);
    cluster.mend_all();
    cluster.run_for(seconds(5));
    for _ in 0..2 {
        let began = cluster.now();
        let read = cluster.submit(A, &key, Request::Read(strict(3)));
        cluster.run_until(seconds(1000), |it| it.outcome(read).is_some());
        let took = cluster.now() - began;
        println!("{took:?}");
        assert!(took < seconds(300), "a read took {took:?}");
        assert_eq!(cluster.says(read), "260 mug");
    }
}

/// Nothing is held back. With more nodes, the other side's attempt also comes as a hint.
#[test]
fn no_copy_counts_a_retry_twice_in_the_moments_after_a_heal() {
    let mut failed = Vec::new();
    for (nodes_per_dc, seed) in (1..=3).flat_map(|nodes| (0..40).map(move |seed| (nodes, seed))) {
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape(nodes_per_dc), seed));
        let owners = cluster.owners(&key);
        cluster.store_only_on_coordinator(owners[0], &key, add_once("mug"));
        cluster.save(owners[2], &key, add_once("mug"));
        cluster.run_for(millis(4000 + 400 * seed));
        cluster.mend_all();
        let counts_both = |cluster: &Cluster| {
            (cluster.hosts()).any(|host| cluster.stored(host, &key).quantity(b"mug") == 2)
        };
        if cluster.run_until(seconds(12), counts_both) {
            failed.push((nodes_per_dc, seed));
        }
    }
    assert_eq!(failed, [], "a copy counts both attempts");
}

/// The other side has settled the retry's record. The first attempt's is stranded until the owners are heard.
#[test]
fn a_hint_that_comes_before_the_other_owners_are_heard_does_not_count_a_retry_twice() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = crate::nine(&key);
    cluster.isolate(&[a]);
    // It tries each stand-in in turn, until it has found them all silent.
    cluster.save(a, &crate::beside(&key, 1), on_one_node(add("pen", 1)));
    cluster.run_for(seconds(15));
    cluster.save(a, &key, on_one_node(add_once("mug")));
    notice_the_cut(&mut cluster, c, &key);
    cluster.save(c, &key, add_once("mug"));
    cluster.run_for(seconds(20));
    let cut_only_from = |cluster: &mut Cluster, others: &[Host]| {
        cluster.mend_all();
        cluster.cut(&[a], others);
        cluster.cut(others, &[a]);
    };
    // When a data center is heard again, its owner is taken to be in reach for a while.
    let with_retry = Vec::from_iter(cluster.holders(&key).into_iter().filter(|it| *it != a));
    assert!(with_retry.len() > 2, "no stand-in has the retry");
    cut_only_from(&mut cluster, &with_retry);
    cluster.run_for(seconds(20));
    let first_alone = cluster.stored(a, &key);
    cut_only_from(&mut cluster, &[b, c]);
    let has_hints = |it: &Cluster| it.stored(a, &key) != first_alone;
    assert!(cluster.run_until(seconds(30), has_hints));
    cluster.mend_all();
    let counts_both = |it: &Cluster| it.stored(a, &key).quantity(b"mug") == 2;
    assert!(
        !cluster.run_until(seconds(12), counts_both),
        "a copy counts both attempts"
    );
    cluster.finish();
}

/// B and C are a majority, so their record is settled, and repair brings A their row without it. A's own record is still on its way.
#[test]
fn a_degraded_read_just_after_a_heal_does_not_count_a_retry_twice() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    notice_the_cut(&mut cluster, C, &key);
    cluster.save(C, &key, add_once("mug"));
    cluster.run_for(seconds(9));
    cluster.hold(|item| item.perhaps().shares_records() || (item.from == A && item.answers_pull()));
    cluster.mend_all();
    cluster.run_for(seconds(25));
    cluster.isolate(&[A]);
    let shown = cluster.shows(A, &key);
    assert!(shown.ends_with(" mug (degraded)"), "{shown}");
    assert_eq!(
        shown, "1 mug (degraded)",
        "the owner that was cut off counts both attempts"
    );
}

/// C misses the first attempt for the length of the `cut`, and gets it by repair. It then takes the retry, and is read all the while.
fn retry_and_read_under_a_lease(cut: std::time::Duration) -> Cluster {
    let shape = crate::leases::three_owners(cartwheel_protocol::Reads::Local);
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.isolate(&[C, crate::leases::BESIDE_C]);
    // Until C is found silent, its copies wait in the channel, with their records.
    cluster.save(A, &crate::beside(&key, 0), add("pen", 1));
    cluster.run_for(seconds(2));
    cluster.save(A, &key, add_once("mug"));
    cluster.run_for(cut);
    cluster.mend_all();
    for _ in 0..30 {
        cluster.read(C, &key);
        cluster.run_for(seconds(1));
    }
    assert!(cluster.counters().get("leased_reads") > 0);

    cluster.begin(C, &key, add_once("mug"));
    let reads = Vec::from_iter((0..200).map(|_| {
        cluster.run_for(millis(1));
        cluster.submit(C, &key, Request::Read(Read::default()))
    }));
    for read in reads {
        cluster.wait(read);
        assert_eq!(cluster.says(read), "1 mug");
    }
    cluster
}

#[test]
fn a_read_under_a_lease_does_not_count_a_retry_twice_after_a_long_cut() {
    let cluster = retry_and_read_under_a_lease(RETRY_WINDOW_AND_MORE);
    assert_eq!(cluster.counters().get("twins_aliased"), 0);
}

/// The first attempt's receipt came with the repair. So the retry takes the same dots.
#[test]
fn a_read_under_a_lease_does_not_count_a_retry_twice_after_a_short_cut() {
    let cluster = retry_and_read_under_a_lease(seconds(9));
    assert_eq!(cluster.counters().get("twins_aliased"), 0);
}

/// B and C show the first attempt. A then takes the retry, which is answered before anybody has reported its twin, and so is not
/// stored again. A is the last to answer the read, when every owner has the retry's record.
#[test]
fn a_slow_read_does_not_count_a_retry_twice_whose_twin_was_reported_after_its_answer() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold(|item| {
        item.perhaps().is_background()
            || (item.to == A && (item.carries_write() || item.asks_for_read()) && item.from != A)
    });
    cluster.save(B, &key, add_once("mug"));
    let read = cluster.submit(B, &key, Request::Read(strict(3)));
    cluster.run_for(millis(50));
    cluster.save(A, &key, on_one_node(add_once("mug")));
    cluster.run_for(millis(100));
    assert!(cluster.stored(B, &key).aliased_spans().count() > 0);

    let mut held = cluster.take_held().into_iter();
    cluster.deliver(held.rfind(|it| it.asks_for_read()).unwrap());
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug", "a retry counts twice");
}

/// A gets the first attempt by repair, after B and C have settled its record. The retry then finds A cut off again.
#[test]
fn a_degraded_read_does_not_count_a_retry_twice_on_an_owner_that_had_the_first_attempt_by_repair() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[A]);
    notice_the_cut(&mut cluster, C, &key);
    cluster.save(C, &key, add_once("mug"));
    cluster.run_for(seconds(9));
    cluster.mend_all();
    let is_repaired = |cluster: &Cluster| !cluster.stored(A, &key).is_empty();
    assert!(cluster.run_until(seconds(60), is_repaired));
    cluster.isolate(&[A]);
    let retry = Write {
        w: 1,
        ..add_once("mug")
    };
    cluster.save(A, &key, retry);
    let shown = cluster.shows(A, &key);
    assert_eq!(
        shown, "1 mug (degraded)",
        "the owner that is cut off counts both attempts"
    );
}

const RETRY_WINDOW_AND_MORE: std::time::Duration = seconds(125);

fn of_every_owner() -> Read {
    Read {
        r: 3,
        ..Read::default()
    }
}

#[test]
fn a_degraded_read_finds_twins_among_more_records_than_a_page_brings() {
    for reader in [A, C] {
        let key = cart("k");
        let mut cluster = with_retries_on_one_owner(&key, adds(40));
        cluster.crash(B);
        let read = cluster.read_with(reader, &key, of_every_owner());
        assert_eq!(cluster.says(read), "40 mug (degraded)");
        cluster.finish();
    }
}

#[test]
fn a_degraded_read_waits_for_a_slow_replica_to_name_the_twins() {
    let key = cart("k");
    let mut cluster = with_a_retry_on_one_owner_of_a_busy_cart(&key);
    cluster.crash(B);
    let link = SlowLink {
        delay: millis(100),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[C], link);
    cluster.run_for(RETRY_WINDOW_AND_MORE);
    let read = cluster.read_with(C, &key, of_every_owner());
    assert_eq!(cluster.says(read), "300 ink, 1 mug, 300 pen (degraded)");
}

/// A and C each have more receipts that the other lacks than an answer brings, and C cannot be asked again.
fn with_receipts_that_cannot_be_compared() -> (Key, Cluster) {
    let key = cart("k");
    let mut cluster = with_retries_on_one_owner(&key, adds(0));
    cluster.save(A, &key, add_once("mug"));
    for number in 2..302 {
        cluster.begin(A, &key, keyed(number, add("pen", 1)));
        cluster.begin(A, &key, keyed(number + 1000, add("pen", 1)));
        cluster.save(C, &key, on_one_node(keyed(number + 2000, add("pen", 1))));
    }
    cluster.save(C, &key, on_one_node(add_once("mug")));
    cluster.hold(|item| item.perhaps().may_bring_rows() || item.is(Kind::AskForReceipts));
    (key, cluster)
}

/// The first read leaves C's copy out, since half an answer counts as none. The second can ask C, once it has settled for a degraded answer.
#[test]
fn a_read_that_gives_up_its_second_round_finds_the_twins_of_the_records_that_it_has() {
    let (key, mut cluster) = with_receipts_that_cannot_be_compared();
    let read = cluster.read_with(A, &key, of_every_owner());
    assert_eq!(cluster.says(read), "1 mug, 600 pen (degraded)");

    let given_up = |cluster: &Cluster| cluster.counters().get("reads_not_shared");
    let before = given_up(&cluster);
    let read = cluster.submit(A, &key, Request::Read(of_every_owner()));
    assert!(cluster.run_until(seconds(20), |it| given_up(it) > before));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug, 900 pen (degraded)");
}

/// A and C cannot reach each other, and both reach B. A read through B mends A, which is then cut off from B too.
#[test]
fn a_read_repair_brings_the_record_of_an_attempt_that_has_just_been_settled() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold_if_any(|item| item.is_background());
    cluster.cut(&[A], &[C]);
    cluster.cut(&[C], &[A]);
    cluster.save(C, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    assert_eq!(read_strictly(&mut cluster, B, &key, 3), "1 mug");
    assert!(cluster.run_until(seconds(1), |it| !it.stored(A, &key).is_empty()));
    cluster.isolate(&[A]);
    cluster.save(A, &key, on_one_node(add_once("mug")));
    assert_eq!(cluster.shows(A, &key), "1 mug (degraded)");
}

/// Found by random search. Each is told the sum at its own turn, which is worked out from the last one's.
#[test]
fn adds_that_are_saved_together_are_not_told_of_an_earlier_retry_twice() {
    let key = cart("k");
    let mut cluster = with_retries_on_one_owner(&key, [keyed(1, add("mug", 100))].into_iter());
    cluster.release();
    cluster.settle();
    for write in Vec::from_iter((0..50).map(|_| cluster.begin(A, &key, add("mug", 1)))) {
        cluster.wait(write);
        let reported = cluster.operation(write).reported;
        assert!(matches!(reported, Some(101..=150)), "{reported:?}");
    }
}

mod known_issues {
    use super::*;

    /// C has answered with its 300 pens, and with the receipt of the only retry.
    #[test]
    #[should_panic = "the read left out a copy"]
    fn a_degraded_read_has_every_write_of_the_owners_that_answered() {
        let (key, mut cluster) = with_receipts_that_cannot_be_compared();
        let read = cluster.read_with(A, &key, of_every_owner());
        let shown = cluster.says(read);
        assert_eq!(
            shown, "1 mug, 900 pen (degraded)",
            "the read left out a copy"
        );
    }
}
