//! Owners that were removed or replaced, and run on together.

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::Node;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, millis, remove, seconds};

use crate::neighbours;

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// The ledger is off, so that a story runs on to what a shopper would see.
fn shape(nodes_per_dc: usize) -> Shape {
    Shape {
        nodes_per_dc,
        audit: false,
        ..Shape::default()
    }
}

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(shape(nodes_per_dc), 0)
}

fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = Read {
        r,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(host, key, read);
    cluster.says(read)
}

/// Two owners are cut off together, and replaced. The cut then heals.
#[test]
fn two_replaced_owners_that_are_in_reach_hide_no_write() {
    let (key, mut cluster) = (
        cart("k"),
        Cluster::settled(
            Shape {
                partitions: 32,
                ..shape(1)
            },
            0,
        ),
    );
    cluster.save(B, &key, on_every_owner("pen"));
    cluster.isolate(&[A, C]);
    let successors = [A, C].map(|host| cluster.replace(host));
    cluster.cut(&[A, C], &successors);
    cluster.cut(&successors, &[A, C]);
    cluster.run_for(seconds(20));
    let seen = cluster.read(B, &key);
    assert_eq!(
        answer_to(&mut cluster, B, &key, remove(seen, "pen")),
        "saved"
    );
    // Pings are lost, as they may be. Every other message from here on is a chance to tell the two.
    cluster.hold_if_any(|item| item.pings());
    cluster.mend_all();
    // A few round trips are allowed, since no news can come sooner.
    for _ in 0..10 {
        read_strictly(&mut cluster, A, &key, 3);
    }
    let is_unaware = |node: &Node| node.departure().is_none() && node.rival().is_none();
    assert!(!cluster.node(A).is_some_and(is_unaware), "it was not told");
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The reader's coordinator is a member in good standing.
#[test]
fn a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let [member, _] = neighbours(&cluster, a);
    cluster.save(b, &key, on_every_owner("pen"));
    let is_cut_off = move |host| [a, c, member].contains(&host);
    cluster.hold(move |item| is_cut_off(item.to) != is_cut_off(item.from));
    [a, c]
        .into_iter()
        .for_each(|host| _ = cluster.replace(host));
    cluster.run_for(seconds(20));
    let seen = cluster.read(b, &key);
    assert_eq!(
        answer_to(&mut cluster, b, &key, remove(seen, "pen")),
        "saved"
    );
    let shown = read_strictly(&mut cluster, member, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The read has their votes, and waits for the rest of the cluster to back them. The heal brings both that and the news.
#[test]
fn a_read_that_is_under_way_at_a_heal_does_not_keep_the_votes_of_replaced_owners() {
    std::thread::scope(|threads| {
        for first in 0..4 {
            threads.spawn(move || {
                (first..200)
                    .step_by(4)
                    .for_each(read_replaced_owners_across_a_heal)
            });
        }
    });
}

fn read_replaced_owners_across_a_heal(seed: u64) {
    for lead in (0..400).step_by(20) {
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape(3), seed));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let [member, _] = neighbours(&cluster, a);
        cluster.save(b, &key, on_every_owner("pen"));
        let is_cut_off = move |host| [a, c, member].contains(&host);
        cluster.hold(move |item| is_cut_off(item.to) != is_cut_off(item.from));
        for host in [a, c] {
            cluster.replace(host);
        }
        cluster.run_for(seconds(20));
        let seen = cluster.read(b, &key);
        cluster.save(b, &key, remove(seen, "pen"));
        cluster.run_for(millis(3 * lead));
        let strictly = Read {
            r: 2,
            strict: true,
            ..Read::default()
        };
        let read = cluster.submit(member, &key, Request::Read(strictly));
        cluster.run_for(millis(lead));
        cluster.take_held();
        cluster.release();
        cluster.wait(read);
        assert_ne!(cluster.says(read), "1 pen", "{lead} ms before the heal");
    }
}

/// Nobody has used the small side, so only its own pings can tell it that it is one.
#[test]
fn a_member_that_is_cut_off_with_two_removed_owners_flags_its_reads_from_the_first_write_on() {
    (0..3).for_each(|reader| read_beside_removed_owners(cluster_of(3), reader));
}

/// A small cluster calls every member after one lost ping, and so finds the third owner down. A large one has only the lost ping.
#[test]
fn a_small_side_of_a_large_cluster_flags_its_reads_of_removed_owners() {
    for nodes_per_dc in 9..15 {
        let mut cluster = cluster_of(nodes_per_dc);
        cluster.run_for(seconds(3));
        // A node's first read of a partition would be flagged without that doubt.
        let key = cart("k");
        cluster.read(beside_the_second_owner(&cluster, &key), &key);
        cluster.run_for(seconds(1));
        read_beside_removed_owners(cluster, 0);
    }
}

/// Twenty-two of 45, among which lie most of some members' seats.
#[test]
fn no_member_of_a_side_of_just_under_half_gives_a_stale_strict_read() {
    read_on_a_side_of_just_under_half(0);
}

fn read_on_a_side_of_just_under_half(flaps: usize) {
    let (key, mut cluster) = (cart("k"), cluster_of(15));
    let far = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    for _ in 0..flaps {
        cluster.isolate(&far);
        for host in cluster.hosts() {
            cluster.begin(host, &cart(&host.to_string()), add("pen", 1));
        }
        cluster.run_for(seconds(3));
        cluster.mend_all();
        cluster.run_for(seconds(2));
    }
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(b, &key, on_every_owner("pen"));
    let beside = |owner| {
        Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| *it != owner && cluster.dc(*it) == cluster.dc(owner)),
        )
    };
    let members = [&beside(a)[..6], &beside(c)].concat();
    let side = [&members[..], &[a, c]].concat();
    cluster.isolate(&side);
    cluster.run_for(seconds(5));
    let successors = [a, c].map(|host| cluster.replace(host));
    cluster.cut(&side, &successors);
    cluster.cut(&successors, &side);
    cluster.run_for(seconds(8));
    let seen = cluster.read(b, &key);
    let is_saved = |_| answer_to(&mut cluster, b, &key, remove(seen, "pen")) == "saved";
    assert!((0..200).any(is_saved));
    for member in members {
        let shown = read_strictly(&mut cluster, member, &key, 2);
        assert!(shown.starts_with("refused"), "a small side showed {shown}");
    }
}

/// A data center and five more are down. They are five seats of some member.
#[test]
fn every_member_of_a_side_of_just_over_half_reads_strictly_and_writes_in_full() {
    let (key, mut cluster) = (cart("k"), cluster_of(15));
    let [a, b, _] = cluster.owners(&key).try_into().unwrap();
    cluster.save(b, &key, on_every_owner("pen"));
    let mut doomed = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| *it != a && cluster.dc(*it) == 0),
    );
    doomed.sort_by_key(|it| cluster.node(*it).unwrap().id());
    doomed.truncate(5);
    doomed.extend(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    doomed.iter().for_each(|it| cluster.crash(*it));
    cluster.run_for(seconds(10));
    for member in cluster.hosts().filter(|it| !doomed.contains(it)) {
        assert_eq!(read_strictly(&mut cluster, member, &key, 2), "1 pen");
        let other = crate::beside(&key, member);
        assert_eq!(
            answer_to(&mut cluster, member, &other, add("mug", 1)),
            "saved"
        );
    }
}

fn beside_the_second_owner(cluster: &Cluster, key: &Key) -> Host {
    let owner = cluster.owners(key)[1];
    let is_neighbour = |it: &Host| *it != owner && cluster.dc(*it) == cluster.dc(owner);
    cluster.hosts().find(is_neighbour).unwrap()
}

fn read_beside_removed_owners(mut cluster: Cluster, reader: usize) {
    let key = cart("k");
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let member = beside_the_second_owner(&cluster, &key);
    cluster.save(b, &key, on_every_owner("pen"));
    cluster.isolate(&[a, c, member]);
    [a, c]
        .into_iter()
        .for_each(|host| _ = cluster.remove_alive(host, b));
    let seen = cluster.read(b, &key);
    let is_saved = |_| answer_to(&mut cluster, b, &key, remove(seen, "pen")) == "saved";
    assert!((0..200).any(is_saved));
    let shown = cluster.shows([member, a, c][reader], &key);
    assert_eq!(shown, "1 pen (degraded)");
}

/// Their writes are missed by every other node's reads.
#[test]
fn two_removed_owners_on_a_small_side_flag_the_writes_that_they_confirm() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.save(b, &key, on_every_owner("pen"));
    cluster.isolate(&[a, c]);
    [a, c]
        .into_iter()
        .for_each(|host| _ = cluster.remove_alive(host, b));
    cluster.run_for(seconds(20));
    let answer = answer_to(&mut cluster, a, &key, add("mug", 1));
    assert_eq!(read_strictly(&mut cluster, b, &key, 2), "1 pen");
    assert_ne!(answer, "saved", "the write is not flagged");
}

/// They miss no owner, but they are a small side all the same.
#[test]
fn three_removed_owners_that_are_cut_off_together_give_no_stale_strict_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let owners = cluster.owners(&key);
    let [member, _] = neighbours(&cluster, owners[0]);
    cluster.save(member, &key, on_every_owner("pen"));
    cluster.isolate(&owners);
    for &host in &owners {
        cluster.remove_alive(host, member);
    }
    cluster.run_for(seconds(20));
    let answer = answer_to(&mut cluster, member, &key, add("mug", 1));
    assert_eq!(answer, "saved");
    let shown = read_strictly(&mut cluster, owners[0], &key, 3);
    assert_ne!(shown, "1 pen", "a strict read missed a saved write");
}

/// Two new machines hear only each other as they take their names. From then on they reach all but the old ones and one member.
#[test]
fn reads_find_the_writes_that_a_node_held_while_it_took_its_name() {
    let mut cluster = Cluster::settled(shape(3), 0);
    let is_cut_off = |host| [A, B, 6].contains(&host);
    let is_cut = move |it: &Item| is_cut_off(it.from) != is_cut_off(it.to);
    cluster.hold(is_cut);
    cluster.run_for(seconds(4));
    let new = [A, B].map(|host| cluster.replace(host));
    cluster.run_for(millis(2400));
    cluster.hold(move |it| is_cut(it) || new.contains(&it.from) != new.contains(&it.to));
    let keys = Vec::from_iter((0..16).map(|it| cart(&format!("k{it}"))));
    let writes = Vec::from_iter((keys.iter()).map(|key| cluster.begin(new[0], key, add("mug", 1))));
    cluster.run_for(millis(400));
    cluster.take_held();
    cluster.hold(is_cut);
    for write in writes {
        cluster.wait(write);
        assert!(cluster.says(write).starts_with("saved"));
    }
    cluster.run_for(seconds(3));
    for key in &keys {
        let shown = cluster.shows(C, key);
        assert_ne!(shown, "nothing", "a read missed a saved write");
    }
}

/// One attempt is stored by two replaced owners and a member that is cut off with them, and the other by the present owners.
/// It takes a race at the heal, so the story is told with several seeds.
#[test]
fn a_read_does_not_count_a_retry_twice_just_after_replaced_owners_are_back() {
    for seed in 0..16 {
        let (key, mut cluster) = (cart("k0"), Cluster::settled(shape(3), seed));
        let [a, b, _] = cluster.owners(&key).try_into().unwrap();
        let [member, _, reader] = cluster.strangers(&key)[3..].try_into().unwrap();
        let is_cut_off = move |host| [a, b, member].contains(&host);
        cluster.hold(move |item| is_cut_off(item.to) != is_cut_off(item.from));
        [a, b].into_iter().for_each(|it| _ = cluster.replace(it));
        cluster.run_for(seconds(5));
        let add_once = || Write {
            idempotency_key: Some(1),
            ..add("mug", 1)
        };
        cluster.save(a, &key, add_once());
        cluster.save(C, &key, add_once());
        cluster.run_for(seconds(5));
        cluster.take_held();
        cluster.release();
        let reads = Vec::from_iter((0..200).map(|_| {
            let quorum = Read {
                r: 2,
                ..Read::default()
            };
            let read = cluster.submit(reader, &key, Request::Read(quorum));
            cluster.run_for(millis(10));
            read
        }));
        for read in reads {
            cluster.wait(read);
            assert_ne!(cluster.says(read), "2 mug", "a retry counts twice");
        }
    }
}

/// The cart has too many records for its row to travel before they are settled.
#[test]
fn the_records_of_a_small_side_settle_after_the_heal_although_an_owner_stays_down() {
    let unwatched = Shape {
        audit: false,
        ..shape(3)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let fallback = cluster.strangers(&key)[0];
    cluster.crash(c);
    cluster.isolate(&[a, fallback]);
    cluster.run_for(seconds(10));
    for number in 0..8300 {
        let write = Write {
            idempotency_key: Some(number),
            ..add("mug", 1)
        };
        cluster.begin(a, &key, write);
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(5));
    cluster.mend_all();
    cluster.run_for(seconds(15));
    assert_eq!(read_strictly(&mut cluster, b, &key, 2), "8300 mug");
}

/// The first attempt is saved before its side knows of the cut, so its record is settled, on just the two owners that are then replaced.
/// It takes a race at the heal, so the story is told with several seeds.
#[test]
fn a_read_does_not_count_a_retry_twice_whose_first_record_was_settled_on_two_replaced_owners() {
    let add_once = || Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    for seed in 0..16 {
        let (key, mut cluster) = (cart("k0"), Cluster::settled(shape(3), seed));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let [member, _, reader] = cluster.strangers(&key)[3..].try_into().unwrap();
        let is_cut_off = move |host| [a, b, member].contains(&host);
        cluster.hold(move |item| is_cut_off(item.to) != is_cut_off(item.from));
        cluster.save(member, &key, add_once());
        [a, b].into_iter().for_each(|it| _ = cluster.replace(it));
        cluster.run_for(seconds(5));
        cluster.save(c, &key, add_once());
        cluster.run_for(seconds(5));
        cluster.take_held();
        cluster.release();
        let reads = Vec::from_iter((0..200).map(|_| {
            let quorum = Read {
                r: 2,
                ..Read::default()
            };
            let read = cluster.submit(reader, &key, Request::Read(quorum));
            cluster.run_for(millis(10));
            read
        }));
        for read in reads {
            cluster.wait(read);
            assert_ne!(cluster.says(read), "2 mug", "a retry counts twice");
        }
    }
}

/// The same with no fallback, and for longer than a client may retry.
#[test]
fn two_replaced_owners_hand_off_no_row_without_the_records_that_only_they_have() {
    let (key, mut cluster) = (cart("k0"), Cluster::settled(shape(3), 0));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let add_once = || Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    let is_cut_off = move |host| [a, b].contains(&host);
    cluster.hold(move |it| it.carries_write() && !is_cut_off(it.to));
    cluster.save(a, &key, add_once());
    cluster.hold(move |it| is_cut_off(it.to) != is_cut_off(it.from) && it.may_bring_write());
    cluster.run_for(seconds(2));
    cluster.hold(move |it| is_cut_off(it.to) != is_cut_off(it.from));
    [a, b].into_iter().for_each(|it| _ = cluster.replace(it));
    cluster.run_for(seconds(5));
    cluster.save(c, &key, add_once());
    cluster.run_for(seconds(130));
    let retry_alone = cluster.stored(c, &key);
    cluster.take_held();
    cluster.release();
    assert!(cluster.run_until(seconds(60), |it| it.stored(c, &key) != retry_alone));
    assert_eq!(cluster.shows(c, &key), "1 mug", "a retry counts twice");
    cluster.finish();
}

/// The two were most of the cluster when they saved the first attempt.
#[test]
fn two_replaced_owners_hand_on_the_records_that_they_had_settled_as_a_majority() {
    let (key, mut cluster) = (cart("k0"), Cluster::settled(shape(1), 0));
    let add_once = || Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    };
    let is_cut_off = |host| [A, B].contains(&host);
    cluster.hold(move |it| is_cut_off(it.to) != is_cut_off(it.from));
    crate::sharing::notice_the_cut(&mut cluster, A, &key);
    cluster.save(A, &key, add_once());
    cluster.run_for(seconds(5));
    [A, B].into_iter().for_each(|it| _ = cluster.replace(it));
    cluster.run_for(seconds(5));
    cluster.save(C, &key, add_once());
    cluster.run_for(seconds(130));
    let retry_alone = cluster.stored(C, &key);
    cluster.take_held();
    cluster.release();
    assert!(cluster.run_until(seconds(60), |it| it.stored(C, &key) != retry_alone));
    assert_eq!(cluster.shows(C, &key), "1 mug", "a retry counts twice");
    cluster.finish();
}

mod known_issues {
    #[test]
    #[should_panic = "a small side showed 1 pen"]
    fn no_strained_member_of_a_small_side_gives_a_stale_strict_read() {
        super::read_on_a_side_of_just_under_half(14);
    }
}
