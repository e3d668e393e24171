//! A new or wiped owner waits for the partition's previous owners, and for no other member.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cartwheel_checker::Read;
use cartwheel_protocol::Status;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Item, Kind, Shape, add, cart, millis, seconds};

use crate::{cart_bound_for, three};

/// Five nodes in each data center, with one or two replicas there.
fn fifteen(replicas_per_dc: usize) -> Cluster {
    let (r, w) = (replicas_per_dc + 1, 2 * replicas_per_dc);
    Cluster::settled(
        Shape {
            nodes_per_dc: 5,
            partitions: 64,
            replicas_per_dc,
            r,
            w,
            ..Shape::default()
        },
        0,
    )
}

fn carts(count: usize) -> impl Iterator<Item = Key> {
    (0..count).map(|number| cart(&number.to_string()))
}

fn status(cluster: &Cluster, host: Host) -> Status {
    cluster.node(host).unwrap().status()
}

/// A strict read from all N owners, which is refused unless each of them votes.
fn read_from_all(cluster: &mut Cluster, via: Host, key: &Key) -> String {
    let r = cluster.layout().replicas() as u8;
    let read = cluster.read_with(
        via,
        key,
        Read {
            r,
            strict: true,
            ..Read::default()
        },
    );
    cluster.says(read)
}

fn stranger_beside(cluster: &Cluster, owner: Host, key: &Key) -> Host {
    cluster
        .strangers(key)
        .into_iter()
        .find(|host| cluster.dc(*host) == cluster.dc(owner))
        .unwrap()
}

/// Starts a joiner that cannot reach `absent` either.
fn join_without(cluster: &mut Cluster, dc: usize, absent: Host) -> Host {
    let joiner = cluster.join(dc);
    cluster.isolate(&[absent]);
    joiner
}

#[track_caller]
fn assert_votes_nowhere(cluster: &Cluster, host: Host) {
    let Status {
        owned_partitions,
        catching_up,
        ..
    } = status(cluster, host);
    assert!(
        owned_partitions > 0 && catching_up == owned_partitions,
        "{catching_up} of {owned_partitions}"
    );
}

/// Records the sender and receiver of every message of one kind.
fn record(cluster: &mut Cluster, kind: Kind) -> Rc<RefCell<Vec<(Host, Host)>>> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let writer = seen.clone();
    cluster.watch(move |item| {
        writer
            .borrow_mut()
            .extend(item.is(kind).then_some((item.from, item.to)))
    });
    seen
}

#[test]
fn wiped_owners_vote_while_a_stranger_in_their_data_center_is_dead() {
    for (replicas_per_dc, wiped) in [(1, 1), (2, 1), (1, 2), (2, 3)] {
        let (key, mut cluster) = (cart("k"), fifteen(replicas_per_dc));
        let owners = cluster.owners(&key);
        cluster.save(owners[0], &key, add("mug", 1));
        cluster.run_for(seconds(1));
        cluster.crash(stranger_beside(&cluster, owners[0], &key));
        for &owner in &owners[..wiped] {
            cluster.wipe(owner);
            cluster.start(owner);
        }
        cluster.run_for(seconds(15));
        assert_eq!(
            read_from_all(&mut cluster, owners[0], &key),
            "1 mug",
            "{wiped} of {}",
            owners.len()
        );
        cluster.finish();
    }
}

/// Kills one node, and lets another join beside it. Returns what a read from all owners says of each cart that the
/// joiner has taken from the dead node, or else of each in which the dead node has had no part.
fn join_beside(dead: Host, replicas_per_dc: usize, from_the_dead: bool) -> BTreeSet<String> {
    let mut cluster = fifteen(replicas_per_dc);
    let via = 1;
    let before: Vec<_> = carts(100).map(|key| (cluster.owners(&key), key)).collect();
    before
        .iter()
        .for_each(|(_, key)| _ = cluster.save(via, key, add("mug", 1)));
    cluster.crash(dead);
    let joiner = cluster.join(cluster.dc(dead));
    cluster.run_for(seconds(15));

    let mut answers = BTreeSet::new();
    for (old, key) in &before {
        let new = cluster.owners_at(via, key);
        if new.contains(&joiner) && !new.contains(&dead) && old.contains(&dead) == from_the_dead {
            answers.insert(read_from_all(&mut cluster, via, key));
        }
    }
    cluster.finish();
    answers
}

/// The same for each member of the first data center, since the joiner takes nothing from some of them.
fn join_beside_the_dead(replicas_per_dc: usize, from_the_dead: bool) -> BTreeSet<String> {
    (0..15)
        .step_by(3)
        .flat_map(|dead| join_beside(dead, replicas_per_dc, from_the_dead))
        .collect()
}

#[test]
fn a_joiner_votes_while_a_stranger_in_its_data_center_is_dead() {
    for replicas_per_dc in [1, 2] {
        assert_eq!(
            Vec::from_iter(join_beside_the_dead(replicas_per_dc, false)),
            ["1 mug"]
        );
    }
}

#[test]
fn a_joiner_does_not_vote_while_its_predecessor_is_dead() {
    for replicas_per_dc in [1, 2] {
        assert_eq!(
            Vec::from_iter(join_beside_the_dead(replicas_per_dc, true)),
            ["refused"]
        );
    }
}

/// Each joiner takes over from one that never voted. The first owner has heard of none of them.
#[test]
fn the_last_of_several_joiners_waits_for_the_first_owner_and_for_no_stranger() {
    let (mut cluster, [a, b, _]) = three();
    carts(100).for_each(|key| _ = cluster.save(b, &key, add("mug", 1)));
    cluster.isolate(&[a]);
    let joiners = [(); 4].map(|()| {
        let joiner = join_without(&mut cluster, 0, a);
        cluster.run_for(seconds(5));
        joiner
    });
    for joiner in joiners {
        assert_votes_nowhere(&cluster, joiner);
    }

    let stranger = cluster.join(1);
    cluster.run_for(seconds(1));
    let untouched: Vec<_> = carts(100)
        .filter(|key| !cluster.owners_at(b, key).contains(&stranger))
        .collect();
    cluster.crash(stranger);
    cluster.mend_all();
    cluster.run_for(seconds(15));
    assert!(!untouched.is_empty());
    untouched
        .iter()
        .for_each(|key| assert_eq!(read_from_all(&mut cluster, b, key), "1 mug"));
    assert_eq!(cluster.counters().get("reads_with_caretakers"), 0);
    assert_eq!(cluster.counters().get("reads_with_caretakers"), 0);
    cluster.finish();
}

#[test]
fn owners_that_have_restarted_do_not_vouch_for_there_being_no_previous_owner() {
    let (mut cluster, [a, b, c]) = three();
    cluster.isolate(&[a]);
    let joiner = join_without(&mut cluster, 0, a);
    cluster.run_for(seconds(5));
    cluster.restart(b);
    cluster.restart(c);
    cluster.run_for(seconds(15));
    assert_votes_nowhere(&cluster, joiner);
    cluster.finish();
}

#[test]
fn a_voter_that_has_lost_count_of_the_previous_owners_names_none() {
    let (mut cluster, [a, b, _]) = three();
    carts(200).for_each(|key| _ = cluster.save(b, &key, add("mug", 1)));
    cluster.isolate(&[a]);
    // The leavers stay members, because they cannot hand their rows over.
    cluster.hold(|item| item.hands_off());
    for _ in 0..24 {
        let joiner = join_without(&mut cluster, 0, a);
        cluster.run_for(seconds(4));
        assert_votes_nowhere(&cluster, joiner);
        cluster.leave(joiner, b);
        cluster.run_for(seconds(1));
    }
    assert!(
        cluster
            .node(b)
            .unwrap()
            .counters()
            .previous_owner_lists_overflowed
            > 0
    );
    cluster.finish();
}

#[test]
fn a_previous_owner_that_dies_long_after_its_move_holds_nobody_up() {
    let (mut cluster, [a, b, _]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.save(b, &key, add("mug", 1));
    let joiner = cluster.join(0);
    cluster.settle();
    cluster.run_for(2 * cluster.shape().repair_interval);
    cluster.crash(a);
    cluster.wipe(joiner);
    cluster.start(joiner);
    cluster.run_for(seconds(15));
    assert_eq!(read_from_all(&mut cluster, b, &key), "1 mug");
    cluster.finish();
}

/// The write is on a and b. The joiner takes it from a and votes, and then it and b both lose their copies.
#[test]
fn a_voter_remembers_a_previous_owner_until_it_has_that_owners_writes() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.run_for(millis(100));
    let old = cluster.snapshot(b);
    cluster.hold(move |item| item.hands_off() || (item.to == c && item.carries_rows()));
    cluster.save(a, &key, add("mug", 1));
    let joiner = cluster.join(0);
    cluster.run_for(seconds(5) + 2 * cluster.shape().repair_interval);
    assert_eq!(status(&cluster, joiner).catching_up, 0);

    cluster.cut(&[a], &[b]);
    cluster.roll_back(old);
    cluster.wipe(joiner);
    cluster.start(b);
    cluster.start(joiner);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.shows(joiner, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_voter_remembers_a_leaver_that_nobody_has_replaced() {
    let shape = Shape {
        nodes_per_dc: 2,
        replicas_per_dc: 2,
        r: 3,
        w: 4,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let [leaver, stayer] =
        Vec::from_iter(cluster.hosts().filter(|host| cluster.dc(*host) == 0))[..]
    else {
        panic!()
    };
    cluster.isolate(&[leaver]);
    cluster.leave(leaver, stayer);
    cluster.run_for(seconds(5) + 2 * cluster.shape().repair_interval);
    // This leaves only the other data centers' owners to remember the leaver.
    cluster.restart(stayer);
    let joiner = join_without(&mut cluster, 0, leaver);
    cluster.run_for(seconds(15));
    assert_votes_nowhere(&cluster, joiner);
    cluster.finish();
}

/// All three owners are replaced and then restored, while c is cut off. It votes throughout, and knows of no previous
/// owner. So the write that it missed must not be left on the three that never voted.
#[test]
fn previous_owners_keep_their_rows_until_their_successors_vote() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.isolate(&[c]);
    cluster.save(a, &key, add("mug", 1));
    let joiners = [0, 1, 2].map(|dc| join_without(&mut cluster, dc, c));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.owners_at(a, &key), joiners);

    cluster.hold(|item| item.hands_off());
    cluster.crash(a);
    cluster.crash(b);
    joiners
        .into_iter()
        .for_each(|joiner| assert!(cluster.leave(joiner, joiners[0])));
    cluster.run_for(seconds(5));
    cluster.mend_all();
    cluster.run_for(seconds(15));
    assert_eq!(cluster.owners_at(c, &key), [a, b, c]);
    cluster.start(a);
    cluster.start(b);
    cluster.run_for(seconds(15));
    assert_eq!(read_from_all(&mut cluster, a, &key), "1 mug");
    cluster.finish();
}

#[test]
fn a_joiner_copies_from_its_predecessors_and_asks_no_stranger() {
    join_beside_slow_predecessors(false);
    join_beside_slow_predecessors(true);
}

fn join_beside_slow_predecessors(is_first_answer_prompt: bool) {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 16,
            partitions: 64,
            ..Shape::default()
        },
        0,
    );
    let before: Vec<_> = carts(600).map(|key| (cluster.owners(&key), key)).collect();
    before
        .iter()
        .for_each(|(_, key)| _ = cluster.save(0, key, add("mug", 1)));
    cluster.run_for(seconds(3));
    cluster.settle();
    let seen = Rc::new(RefCell::new(Vec::new()));
    let (writer, joiner) = (seen.clone(), cluster.hosts().len());
    cluster.watch(move |item| {
        writer
            .borrow_mut()
            .extend((item.from == joiner).then(|| item.clone()))
    });
    assert_eq!(cluster.join(0), joiner);
    // The predecessors are slow to answer, so they do not win merely by being nearer.
    let nearby: Vec<_> = cluster
        .hosts()
        .filter(|host| cluster.dc(*host) == 0)
        .collect();
    let answered = RefCell::new(BTreeSet::new());
    cluster.hold(move |item| {
        let is_first = || item.to == joiner && answered.borrow_mut().insert(item.from);
        item.is(Kind::Compared)
            && nearby.contains(&item.from)
            && !(is_first_answer_prompt && is_first())
    });
    cluster.run_for(seconds(1));
    cluster.release();
    cluster.settle();

    let taken = before
        .iter()
        .filter(|(_, key)| cluster.owners(key).contains(&joiner));
    let concerned: BTreeSet<_> = taken.flat_map(|(old, _)| old.iter().copied()).collect();
    let sent = |is_wanted: fn(&cartwheel_sim::Item) -> bool| {
        seen.borrow()
            .iter()
            .filter(|item| is_wanted(item))
            .map(|item| item.to)
            .collect::<BTreeSet<_>>()
    };
    assert_eq!(sent(|it| it.is(Kind::Compare)), concerned);
    assert_eq!(
        Vec::from_iter(BTreeSet::from_iter(
            sent(|it| it.pulls_rows())
                .into_iter()
                .map(|to| cluster.dc(to))
        )),
        [0]
    );
    cluster.finish();
}

#[test]
fn one_owner_of_each_partition_takes_the_census_of_a_founding_a_few_members_at_a_time() {
    let shape = Shape {
        nodes_per_dc: 30,
        partitions: 128,
        ..Shape::default()
    };
    let mut cluster = Cluster::new(shape, 0);
    let comparisons = record(&mut cluster, Kind::Compare);
    let (mut pairs, mut most_at_once) = (BTreeSet::new(), 0);
    for _ in 0..100 {
        cluster.run_for(millis(200));
        let mut by_sender = BTreeMap::<Host, usize>::new();
        for (from, to) in comparisons.take() {
            *by_sender.entry(from).or_default() += 1;
            pairs.insert((from, to));
        }
        most_at_once = by_sender.into_values().fold(most_at_once, usize::max);
    }
    assert!(
        cluster
            .hosts()
            .all(|host| status(&cluster, host).catching_up == 0)
    );
    assert!(pairs.len() < 90 * 90 / 2, "{} pairs", pairs.len());
    assert!(most_at_once < 45, "{most_at_once} comparisons at once");
    cluster.finish();
}

/// The member list changes every four seconds, and the copy takes longer than that.
#[test]
fn a_wiped_owner_catches_up_under_writes_while_members_come_and_go() {
    let (mut cluster, wiped) = (
        Cluster::settled(
            Shape {
                partitions: 32,
                ..Shape::default()
            },
            0,
        ),
        0,
    );
    let keys: Vec<_> = carts(600).collect();
    keys.iter()
        .for_each(|key| _ = cluster.save(1, key, add("mug", 1)));
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.hold(move |item| item.to == wiped && item.answers_pull());

    let mut writes = keys.iter().cycle();
    let mut joiner = None;
    for change in 0..8 {
        joiner = match joiner {
            None => Some(cluster.join(1)),
            Some(leaver) => cluster.leave(leaver, 1).then_some(None).unwrap(),
        };
        for key in writes.by_ref().take(200) {
            cluster.begin(2, key, add("pen", 1));
            cluster.run_for(millis(20));
        }
        if change == 3 {
            assert!(status(&cluster, wiped).catching_up > 0);
            cluster.release();
        }
    }
    assert_eq!(status(&cluster, wiped).catching_up, 0);
    cluster.finish();
}

/// Nine nodes and a cart that three mirrors will take over. One member that owns it neither before nor after is dead.
fn before_three_mirrors_join() -> (Cluster, Key) {
    let shape = Shape {
        partitions: 64,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    cluster.save(cluster.owners(&key)[0], &key, add("mug", 1));
    cluster.crash(*cluster.strangers(&key).last().unwrap());
    (cluster, key)
}

#[test]
fn mirrors_that_join_together_vote_although_a_stranger_is_dead() {
    let (mut cluster, key) = before_three_mirrors_join();
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(joiners[0], &key), "1 mug");
    assert_eq!(cluster.counters().get("reads_with_caretakers"), 0);
    cluster.finish();
}

/// A real move takes hours, and the member list does not stand still for it.
#[test]
fn mirrors_that_join_together_vote_although_members_change_during_their_move() {
    let (mut cluster, key) = before_three_mirrors_join();
    cluster.hold(|item| item.answers_pull());
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(10));
    for dc in 0..3 {
        let passer_by = cluster.join(dc);
        cluster.run_for(seconds(3));
        cluster.crash(passer_by);
        cluster.remove(passer_by, joiners[0]);
        cluster.run_for(seconds(3));
    }
    cluster.release();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(joiners[0], &key), "1 mug");
    assert_eq!(cluster.counters().get("reads_with_caretakers"), 0);
    cluster.finish();
}

#[test]
fn mirrors_that_join_together_do_not_vote_while_a_predecessor_is_dead() {
    let (mut cluster, key) = before_three_mirrors_join();
    cluster.crash(cluster.owners(&key)[1]);
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(30));
    assert_eq!(read_from_all(&mut cluster, joiners[0], &key), "refused");
    cluster.finish();
}

/// The dead member owns the cart neither before nor after.
#[test]
fn new_owners_vote_although_their_guides_have_restarted_and_a_stranger_is_dead() {
    let shape = Shape {
        partitions: 64,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    let guides = cluster.owners(&key);
    cluster.save(guides[0], &key, add("mug", 1));
    cluster.crash(*cluster.strangers(&key).last().unwrap());
    cluster.hold(|item| item.answers_pull());
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(10));
    guides.into_iter().for_each(|guide| cluster.restart(guide));
    cluster.take_held();
    cluster.release();
    cluster.run_for(seconds(120));
    let shown = cluster.shows(joiners[0], &key);
    assert_eq!(shown, "1 mug", "the new owners do not vote");
}

/// The dead member owns the cart neither before nor after.
#[test]
fn new_owners_vote_although_they_and_their_guides_have_restarted_and_a_stranger_is_dead() {
    let shape = Shape {
        partitions: 64,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    let guides = cluster.owners(&key);
    cluster.save(guides[0], &key, add("mug", 1));
    cluster.crash(*cluster.strangers(&key).last().unwrap());
    cluster.hold(|item| item.answers_pull());
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(10));
    guides
        .into_iter()
        .chain(joiners)
        .for_each(|host| cluster.restart(host));
    cluster.take_held();
    cluster.release();
    cluster.run_for(seconds(120));
    let shown = cluster.shows(joiners[0], &key);
    assert_eq!(shown, "1 mug", "the new owners do not vote");
}

/// The member that does not come back is in the joiner's data center, and owns the cart neither before nor after.
/// `meanwhile` happens while only the cart's old and new owners are down too.
pub fn cut_the_power_in_a_join(meanwhile: fn(&mut Cluster, &Key)) {
    let shape = Shape {
        partitions: 64,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["a4"]);
    let owners = cluster.owners(&key);
    let predecessor = owners[0];
    let dead = crate::neighbours(&cluster, predecessor)[0];
    cluster.save(predecessor, &key, add("mug", 1));
    cluster.hold(|item| item.answers_pull());
    let joiner = cluster.join(0);
    cluster.run_for(seconds(10));
    cluster.hosts().for_each(|host| cluster.crash(host));
    cluster.take_held();
    cluster.release();
    let (late, early): (Vec<_>, Vec<_>) = cluster
        .hosts()
        .filter(|it| *it != dead)
        .partition(|it| *it == joiner || owners.contains(it));
    early.into_iter().for_each(|host| cluster.start(host));
    meanwhile(&mut cluster, &key);
    late.into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(joiner, &key), "1 mug", "the join hangs");
    cluster.finish();
}

#[test]
fn a_join_ends_after_a_power_cut_although_a_stranger_stays_dead() {
    cut_the_power_in_a_join(|_, _| {});
}

/// Under their ring of two, one is the only owner and the other a spare. The first may turn out to be an owner in earnest, and
/// then has nothing to hand over.
#[test]
fn reads_find_the_writes_that_two_joiners_took_while_they_knew_only_each_other() {
    let (mut cluster, [a, b, c]) = three();
    let new = [cluster.join(0), cluster.join(0)];
    // Repair and handoffs are slow, so only the holders' word can lead a read to the writes.
    let is_paced = |it: &Item| it.is_background();
    cluster.hold(move |it| new.contains(&it.from) != new.contains(&it.to));
    cluster.run_for(millis(10));
    let keys = Vec::from_iter((0..16).map(|it| cart(&format!("k{it}"))));
    let writes = Vec::from_iter((keys.iter()).map(|key| cluster.begin(new[0], key, add("mug", 1))));
    cluster.run_for(millis(30));
    assert_eq!(cluster.node(new[0]).unwrap().members().present().count(), 2);
    cluster.take_held();
    cluster.hold(is_paced);
    for write in writes {
        cluster.wait(write);
        assert!(cluster.says(write).starts_with("saved"));
    }
    for key in &keys {
        for host in [a, b, c] {
            assert_ne!(
                cluster.shows(host, key),
                "nothing",
                "a read missed a saved write"
            );
        }
    }
    cluster.finish();
}
