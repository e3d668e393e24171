//! A write may not grow a cart beyond its limit, and nothing else is refused for a cart's size.

use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, millis, remove, seconds, set};

use crate::neighbours;

/// Room for exactly three lines with names of three bytes.
const LIMIT: usize = 3 * (24 + 3);
const FULL: &str = "1 hat, 1 mug, 1 pen";

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(
        Shape {
            nodes_per_dc,
            max_cart_bytes: LIMIT,
            ..Shape::default()
        },
        0,
    )
}

fn adding(items: &[&str]) -> Write {
    Write {
        changes: items
            .iter()
            .map(|item| Change::Add((*item).into(), 1))
            .collect(),
        ..add("", 1)
    }
}

fn keyed(write: Write) -> Write {
    Write {
        idempotency_key: Some(7),
        ..write
    }
}

fn clear(seen: OperationId) -> Write {
    Write {
        changes: vec![Change::Clear],
        ..remove(seen, "")
    }
}

/// The cart is full on every owner.
fn fill(cluster: &mut Cluster, key: &Key) {
    cluster.save(
        cluster.owners(key)[0],
        key,
        Write {
            w: 3,
            ..adding(&["hat", "mug", "pen"])
        },
    );
}

fn answer_to(cluster: &mut Cluster, through: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(through, key, write);
    cluster.wait(write);
    cluster.says(write)
}

#[test]
fn a_write_that_would_overfill_a_cart_is_refused_whole_and_leaves_no_gap() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    fill(&mut cluster, &key);
    let owner = cluster.owners(&key)[0];
    let before = cluster.stored(owner, &key);
    for host in cluster.hosts() {
        assert_eq!(
            answer_to(&mut cluster, host, &key, adding(&["mug", "ink"])),
            "cartfull"
        );
        assert_eq!(
            answer_to(&mut cluster, host, &key, keyed(adding(&["mug", "ink"]))),
            "cartfull"
        );
    }
    cluster.run_for(seconds(1));
    assert!(cluster.stored(owner, &key) == before);
    assert_eq!(cluster.counters().get("full_cart_refusals"), 12);
    assert_eq!(cluster.counters().get("refused_writes"), 0);

    cluster
        .hosts()
        .for_each(|host| _ = cluster.save(host, &key, add("mug", 1)));
    assert_eq!(
        cluster.counters().get("size_checks"),
        12,
        "an add to an existing line needs no read"
    );
    cluster.finish();
    assert_eq!(cluster.stored(owner, &key).gaps(), 0);
    assert_eq!(cluster.shows(owner, &key), "1 hat, 7 mug, 1 pen");
}

#[test]
fn an_issuer_that_missed_a_clear_refuses_nothing() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let behind = 2;
    fill(&mut cluster, &key);
    cluster.hold(move |item| item.to == behind && item.may_bring_write());
    let seen = cluster.read(0, &key);
    cluster.save(0, &key, clear(seen));
    cluster.save(behind, &key, add("ink", 1));
    assert_eq!(cluster.counters().get("size_checks"), 1);
    cluster.finish();
    assert_eq!(cluster.shows(0, &key), "1 ink");
}

#[test]
fn a_split_takes_a_cart_past_its_limit_and_it_can_still_be_added_to_edited_and_cleared() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let far_side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|host| cluster.dc(*host) == cluster.dc(c)),
    );
    cluster.isolate(&far_side);
    cluster.run_for(seconds(10));
    cluster.save(a, &key, adding(&["hat", "mug", "pen"]));
    cluster.save(c, &key, adding(&["bag", "cup", "ink"]));
    assert_eq!(answer_to(&mut cluster, a, &key, add("tv", 1)), "cartfull");
    // The small side cannot know that the cart has not been cleared.
    assert_eq!(
        answer_to(&mut cluster, c, &key, add("car", 1)),
        "saved (degraded)"
    );
    cluster.finish();

    cluster.save(c, &key, add("mug", 1));
    let seen = cluster.read(a, &key);
    let seen = cluster.save(a, &key, set(seen, "cup", 1000));
    let swap = vec![Change::Remove("bag".into()), Change::Add("box".into(), 1)];
    let seen = cluster.save(
        a,
        &key,
        Write {
            changes: swap,
            ..clear(seen)
        },
    );
    assert_eq!(answer_to(&mut cluster, a, &key, add("tv", 1)), "cartfull");
    assert_eq!(
        cluster.shows(c, &key),
        "1 box, 1 car, 1000 cup, 1 hat, 1 ink, 2 mug, 1 pen"
    );
    cluster.save(a, &key, clear(seen));
    cluster.save(c, &key, add("tv", 1));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 tv");
}

/// Anything but a new write.
fn may_spread_a_record(item: &Item) -> bool {
    item.perhaps().shares_records() || (!item.carries_write() && item.perhaps().may_bring_rows())
}

/// A keyed add of ink, which is also returned, is stored, and its record is on the owner `holder` alone. The ink is then removed, and the cart filled.
fn full_after_a_write_recorded_on(holder: Host, key: &Key) -> (Cluster, Write) {
    let mut cluster = cluster_of(1);
    // The removal goes by an updated context, since that of a read would take the receipt to every owner.
    let ink = Write {
        context: Some(cluster.read(holder, key)),
        ..keyed(add("ink", 1))
    };
    cluster.hold(|item| item.may_bring_write());
    let alone = Write {
        w: 1,
        ..ink.clone()
    };
    let mut seen = cluster.save(holder, key, alone.clone());
    // Sixteen later ones leave no room for it there.
    for number in 100..116 {
        let later = Write {
            idempotency_key: Some(number),
            context: Some(seen),
            ..alone.clone()
        };
        seen = cluster.save(holder, key, later);
    }
    cluster.run_for(seconds(3));
    cluster.hold_if_any(may_spread_a_record);
    cluster.take_held();
    cluster.save(
        holder,
        key,
        Write {
            w: 3,
            ..clear(seen)
        },
    );
    fill(&mut cluster, key);
    (cluster, ink)
}

#[test]
fn a_retry_at_another_owner_is_not_refused_and_gets_the_recorded_dots() {
    let key = cart("k");
    for holder in 0..3 {
        let (mut cluster, ink) = full_after_a_write_recorded_on(holder, &key);
        cluster.save(0, &key, ink);
        assert_eq!(
            cluster.counters().get("size_checks"),
            u64::from(holder != 0)
        );
        assert_eq!(cluster.counters().get("retries_recognised"), 1);
        cluster.finish();
        assert_eq!(cluster.shows(0, &key), FULL);
    }
}

#[test]
fn a_retry_is_not_refused_while_the_only_owner_with_its_record_is_away() {
    let key = cart("k");
    for away_for in [seconds(0), seconds(20)] {
        let (mut cluster, ink) = full_after_a_write_recorded_on(2, &key);
        cluster.crash(2);
        cluster.run_for(away_for);
        let retry = cluster.begin(0, &key, ink);
        cluster.run_for(seconds(2));
        assert_eq!(cluster.says(retry), "saved");
        assert_eq!(answer_to(&mut cluster, 0, &key, add("tv", 1)), "cartfull");
        cluster.finish();
        assert_eq!(cluster.shows(0, &key), FULL);
    }
}

#[test]
fn a_retry_is_not_refused_while_its_receipt_is_only_on_stand_ins() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let (owner, stand_ins) = (cluster.owners(&key)[0], cluster.strangers(&key));
    fill(&mut cluster, &key);
    let ink = Write {
        context: Some(cluster.read(owner, &key)),
        ..keyed(add("ink", 1))
    };
    cluster.isolate(&stand_ins[..2]);
    crate::sharing::notice_the_cut(&mut cluster, stand_ins[0], &key);
    let seen = cluster.save(stand_ins[0], &key, ink.clone());
    cluster.save(stand_ins[0], &key, remove(seen, "ink"));
    cluster.hold_if_any(move |it| {
        it.perhaps().is_background() || it.carries_rows() && it.from != owner
    });
    cluster.mend_all();
    cluster.run_for(seconds(10));
    cluster.save(owner, &key, ink);
    assert_eq!(cluster.counters().get("retries_recognised"), 1);
}

#[test]
fn a_lost_request_to_an_owner_lets_no_keyed_write_into_a_full_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    fill(&mut cluster, &key);
    cluster.hold(|item| item.asks_for_dots());
    let write = cluster.begin(0, &key, keyed(add("ink", 1)));
    assert!(cluster.run_until(seconds(1), |cluster| !cluster.held().is_empty()));
    cluster.run_for(millis(300));
    cluster.take_held();
    cluster.release();
    cluster.wait(write);
    assert_eq!(cluster.says(write), "cartfull");
    cluster.finish();
}

#[test]
fn a_write_is_accepted_in_time_if_its_cart_cannot_be_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    fill(&mut cluster, &key);
    cluster.hold(|item| item.answers_read());
    let write = cluster.begin(cluster.strangers(&key)[0], &key, add("ink", 1));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.counters().get("size_checks_undecided"), 1);
    cluster.finish();
}

#[test]
fn a_cart_far_over_its_limit_does_not_grow_by_being_slow_to_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let stranger = cluster.strangers(&key)[0];
    cluster.hold(|item| item.answers_read());
    cluster.save(
        stranger,
        &key,
        Write {
            w: 3,
            ..add(&"x".repeat(1 << 20), 1)
        },
    );
    let write = cluster.begin(stranger, &key, add("ink", 1));
    cluster.run_for(millis(1500));
    cluster.release();
    cluster.wait(write);
    assert_eq!(cluster.says(write), "cartfull");
    cluster.finish();
}

/// The first four writes leave at once, and the rest gather into one batch.
#[test]
fn an_issuer_counts_the_earlier_writes_of_a_batch() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let stranger = cluster.strangers(&key)[0];
    cluster.save(
        stranger,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    for item in ["mug", "mug", "mug", "mug", "hat", "pen", "ink", "cup"] {
        cluster.begin(stranger, &key, add(item, 1));
    }
    cluster.run_for(seconds(1));
    assert_eq!(cluster.counters().get("size_checks"), 2);
    cluster.finish();
}

/// Two of these do not fit in a cart of [`cluster_with_real_limit`].
fn large_add(number: u64) -> Write {
    let line = |line| Change::Add(format!("{number} {line:0990}"), 1);
    Write {
        changes: (0..60).map(line).collect(),
        ..add("", 1)
    }
}

const REAL_LIMIT: usize = 100_000;

fn cluster_with_real_limit(nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        max_cart_bytes: REAL_LIMIT,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

#[test]
fn writes_that_are_made_at_once_take_a_cart_only_a_little_past_its_limit() {
    let (key, mut cluster) = (cart("k"), cluster_with_real_limit(2));
    cluster.hold(|item| item.saves_at_home() || item.perhaps().carries_write());
    let strangers = cluster.strangers(&key);
    let begin = |number| cluster.begin(strangers[number as usize % 3], &key, large_add(number));
    let writes = Vec::from_iter((0..60).map(begin));
    cluster.run_for(millis(300));
    cluster.release();
    cluster.finish();
    let answers = Vec::from_iter(writes.iter().map(|write| cluster.says(*write)));
    let refused = answers.iter().filter(|it| *it == "cartfull").count();
    // Each owner is an issuer, and lets in two.
    assert!((54..60).contains(&refused), "{answers:?}");
}

#[test]
fn a_write_is_not_refused_for_others_that_were_promised_room_and_never_came() {
    let (key, mut cluster) = (cart("k"), cluster_with_real_limit(2));
    let owner = cluster.owners(&key)[0];
    let beside_it = |host: &Host| cluster.dc(*host) == cluster.dc(owner);
    let stranger = cluster.strangers(&key).into_iter().find(beside_it).unwrap();
    cluster.hold(move |item| item.saves_at_home() && item.from == stranger);
    for number in 0..2 {
        cluster.begin(stranger, &key, large_add(number));
        cluster.run_for(millis(20));
    }
    cluster.crash(stranger);
    cluster.take_held();
    cluster.save(owner, &key, large_add(2));
    assert!(cluster.counters().get("size_checks_repeated") > 0);
    cluster.finish();
}

#[test]
fn keyed_writes_stop_at_a_ceiling_while_an_owner_is_down_and_their_retries_are_not_refused() {
    let (key, mut cluster) = (cart("k"), cluster_with_real_limit(1));
    cluster.crash(2);
    cluster.run_for(seconds(20));
    for _attempt in 0..2 {
        for number in 0..10 {
            let write = Write {
                idempotency_key: Some(number),
                ..large_add(number)
            };
            let expected = if number < 6 { "saved" } else { "cartfull" };
            assert_eq!(answer_to(&mut cluster, 0, &key, write), expected);
        }
    }
    cluster.finish();
    assert!(cluster.stored(2, &key).cart_bytes() <= 4 * REAL_LIMIT);
}

#[test]
fn over_the_ceiling_a_retry_is_put_to_every_owner_in_reach() {
    for (holder, away) in [(1, 2), (2, 1)] {
        let (key, mut cluster) = (cart("k"), cluster_with_real_limit(1));
        let first = Write {
            w: 1,
            context: Some(cluster.read(holder, &key)),
            ..keyed(large_add(0))
        };
        cluster.hold(|item| item.may_bring_write());
        let seen = cluster.save(holder, &key, first.clone());
        cluster.run_for(seconds(3));
        cluster.hold(may_spread_a_record);
        cluster.take_held();
        cluster.save(holder, &key, clear(seen));
        cluster.crash(away);
        cluster.run_for(seconds(20));
        for number in 1..=6 {
            let write = Write {
                idempotency_key: Some(100 + number),
                ..large_add(number)
            };
            cluster.save(0, &key, write);
        }
        cluster.save(0, &key, Write { w: 2, ..first });
        assert_eq!(cluster.counters().get("retries_recognised"), 1);
        cluster.finish();
    }
}

/// Each write has the same old context, so it replaces nothing. Its values have few bytes or none.
#[test]
fn values_that_replace_nothing_do_not_pile_up_without_end() {
    for value in ["", "7"] {
        let shape = Shape {
            max_cart_bytes: REAL_LIMIT,
            audit: false,
            ..Shape::default()
        };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        let assigning = |seen| Write {
            changes: Vec::from_iter(
                (0..1000).map(|it| Change::Assign(it.to_string(), value.into())),
            ),
            ..remove(seen, "")
        };
        let old = cluster.read(0, &key);
        for number in 0..20 {
            // After a first value for each line, writes are accepted until there is one more for each 24 bytes of the ceiling.
            let expected = if number < 18 { "saved" } else { "cartfull" };
            assert_eq!(answer_to(&mut cluster, 0, &key, assigning(old)), expected);
        }
        cluster.save(0, &key, add("mug", 1));
        let fresh = cluster.read(0, &key);
        cluster.save(0, &key, assigning(fresh));
        cluster.save(0, &key, assigning(old));
        cluster.finish();
    }
}

#[test]
fn a_hot_cart_takes_ordinary_adds_while_large_writes_are_promised_room_and_lost() {
    let (key, mut cluster) = (cart("k"), cluster_with_real_limit(3));
    let (others, lost): (Vec<Host>, Vec<Host>) = cluster
        .hosts()
        .partition(|host| cluster.dc(*host) != 0 || cluster.owners(&key).contains(host));
    let senders = lost.clone();
    cluster.hold(move |item| item.saves_at_home() && senders.contains(&item.from));
    for host in lost {
        cluster.begin(host, &key, large_add(0));
        cluster.run_for(millis(20));
    }
    let mut adds = Vec::new();
    for number in 0..200 {
        for &host in &others {
            let item = format!("{:0100}", (number + host) % 100);
            adds.push((cluster.now(), cluster.begin(host, &key, add(&item, 1))));
        }
        cluster.run_for(millis(20));
        for (began, add) in &adds {
            let is_late = cluster.now() - *began > seconds(2);
            assert!(
                !is_late || cluster.says(*add) == "saved",
                "{}",
                cluster.says(*add)
            );
        }
    }
    cluster.finish();
    assert!(adds.iter().all(|(_, add)| cluster.says(*add) == "saved"));
    assert!(cluster.counters().get("size_checks_repeated") > 0);
}

/// The cart is empty, and two healthy nodes are in reach.
#[test]
fn a_cart_that_was_cleared_across_a_split_refuses_no_add() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    fill(&mut cluster, &key);
    let is_far = |host: &Host| cluster.dc(*host) == cluster.dc(c);
    cluster.isolate(&Vec::from_iter(cluster.hosts().filter(is_far)));
    cluster.run_for(seconds(10));
    let seen = cluster.read(a, &key);
    assert_eq!(answer_to(&mut cluster, a, &key, clear(seen)), "saved");
    let answer = answer_to(&mut cluster, c, &key, add("ink", 1));
    assert_ne!(answer, "cartfull", "an empty cart was called full");
}

/// Every node is in reach, and only hints are slow.
#[test]
fn the_retry_of_a_write_that_was_saved_on_fallbacks_is_not_refused() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let owner = cluster.owners(&key)[0];
    let fallbacks = neighbours(&cluster, owner);
    cluster.isolate(&fallbacks);
    assert_eq!(
        answer_to(&mut cluster, fallbacks[0], &key, keyed(add("ink", 1))),
        "saved (degraded)"
    );
    fill(&mut cluster, &key);
    cluster.hold(move |item| fallbacks.contains(&item.from) && item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(10));
    let retry = answer_to(&mut cluster, owner, &key, keyed(add("ink", 1)));
    assert_ne!(retry, "cartfull", "the retry of a saved write was refused");
}

/// The small side gives a full cart the benefit of the doubt, but not without end.
#[test]
fn a_cart_stops_at_the_ceiling_on_the_small_side_of_a_split_and_then_reaches_every_owner() {
    for is_keyed in [false, true] {
        let (key, mut cluster) = (cart("k"), cluster_with_real_limit(2));
        let [a, _, c] = cluster.owners(&key).try_into().unwrap();
        let is_far = |host: &Host| cluster.dc(*host) == cluster.dc(c);
        cluster.isolate(&Vec::from_iter(cluster.hosts().filter(is_far)));
        cluster.run_for(seconds(10));
        let numbered = |number| Write {
            idempotency_key: is_keyed.then_some(number),
            ..large_add(number)
        };
        for number in 0..10 {
            let expected = ["saved (degraded)", "cartfull"][usize::from(number >= 6)];
            let answer = answer_to(&mut cluster, c, &key, numbered(number));
            assert_eq!(answer, expected, "add {number}");
        }
        if is_keyed {
            cluster.save(c, &key, numbered(5));
        }
        cluster.finish();
        assert_eq!(cluster.stored(a, &key).lines().count(), 6 * 60);
    }
}

/// Each is small, and none is stored before the last has its dots.
#[test]
fn many_small_writes_that_are_made_at_once_are_counted_together() {
    let (key, mut cluster) = (cart("k"), cluster_of(10));
    let home = cluster.owners(&key)[0];
    let entries =
        Vec::from_iter((cluster.hosts()).filter(|it| *it != home && cluster.dc(*it) == 0));
    cluster.hold(|item| item.saves_at_home());
    for entry in entries {
        cluster.begin(entry, &key, add(&format!("{entry:03}"), 1));
    }
    cluster.run_for(millis(5));
    assert_eq!(cluster.held().len(), 3, "the cart has room for three lines");
    cluster.finish();
}

/// No earlier read or write has brought the receipt to the retry's issuer.
#[test]
fn over_the_ceiling_an_absent_owner_hides_no_receipt_of_the_next() {
    for (holder, away) in [(1, 2), (2, 1)] {
        let (key, mut cluster) = (cart("k"), cluster_with_real_limit(1));
        let first = Write {
            w: 1,
            context: Some(cluster.read(holder, &key)),
            ..keyed(large_add(0))
        };
        cluster.isolate(&[holder]);
        cluster.run_for(seconds(20));
        let seen = cluster.save(holder, &key, first.clone());
        cluster.save(
            holder,
            &key,
            Write {
                w: 1,
                ..clear(seen)
            },
        );
        cluster.crash(away);
        cluster.run_for(seconds(20));
        for number in 1..=6 {
            let write = Write {
                w: 1,
                idempotency_key: Some(100 + number),
                ..large_add(number)
            };
            cluster.save(0, &key, write);
        }
        cluster.run_for(seconds(5));
        cluster.hold_if_any(|item| may_spread_a_record(item) && !item.perhaps().shares_records());
        cluster.mend_all();
        cluster.run_for(seconds(5));
        let checks = cluster.counters().get("size_checks");
        cluster.save(0, &key, Write { w: 2, ..first });
        assert!(cluster.counters().get("size_checks") > checks);
        assert_eq!(cluster.counters().get("retries_recognised"), 1);
        cluster.finish();
    }
}
