//! Leases while clocks stop or step, and while a coordinator reaches neither end. Each story is told with quorum reads first, which must get it right.

use std::time::Duration;

use cartwheel_checker::{OperationId, Read, Request, Write};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Revert, Shape, add, cart, millis, remove, seconds};

use crate::lease_faults::leased_only_from_b;
use crate::leases::{
    A, B, BESIDE_A, BESIDE_B, BESIDE_C, C, leave_no_fallback, reads_locally, three_owners,
};
use crate::neighbours;

/// The story gives what its last read showed. The cart had only a pen before the write that the read must reflect.
pub fn assert_fresh(story: impl Fn(&Key, Reads) -> String) {
    assert_ne!(story(&cart("k"), Reads::Quorum), "1 pen");
    assert_ne!(
        story(&cart("k"), Reads::Local),
        "1 pen",
        "a read under a lease is stale"
    );
}

fn with_a_pen(key: &Key, shape: Shape) -> Cluster {
    let mut cluster = Cluster::settled(
        Shape {
            audit: false,
            ..shape
        },
        0,
    );
    cluster.save(
        cluster.owners(key)[0],
        key,
        Write {
            w: 3,
            ..add("pen", 1)
        },
    );
    cluster
}

/// Nodes that have all been serving reads.
fn serving_in(key: &Key, shape: Shape) -> Cluster {
    let mut cluster = with_a_pen(key, shape);
    cluster.hosts().for_each(|host| _ = cluster.read(host, key));
    cluster.run_for(seconds(7));
    cluster
}

fn serving_on(key: &Key, reads: Reads, nodes_per_dc: usize) -> Cluster {
    serving_in(
        key,
        Shape {
            reads,
            nodes_per_dc,
            ..Shape::default()
        },
    )
}

fn serving(key: &Key, reads: Reads) -> Cluster {
    let mut cluster = serving_in(key, three_owners(reads));
    leave_no_fallback(&mut cluster, key);
    cluster
}

fn save(cluster: &mut Cluster, host: Host, key: &Key, write: Write) {
    let write = cluster.save(host, key, write);
    assert_eq!(cluster.says(write), "saved");
}

/// Nothing is put back to a snapshot, and no message is lost. Every peer is in reach when the machine resumes.
fn suspend_a_holder(key: &Key, reads: Reads, nodes_per_dc: usize) -> String {
    let mut cluster = serving_on(key, reads, nodes_per_dc);
    let [a, _, c] = cluster.owners(key).try_into().unwrap();
    let since = cluster.now();
    cluster.pause(c);
    cluster.save(a, &cart("other"), add("hat", 1));
    cluster.run_for(seconds(3));
    let seen = cluster.read(a, key);
    save(&mut cluster, a, key, remove(seen, "pen"));
    cluster.run_for(seconds(3));
    cluster.resume_with_stopped_clock(c, since);
    cluster.shows(c, key)
}

/// The snapshot is too young for the node to see a pause.
fn put_a_holder_back(key: &Key, reads: Reads, nodes_per_dc: usize, revert: Revert) -> String {
    let at_snapshot = || {
        let mut cluster = serving_on(key, reads, nodes_per_dc);
        let c = cluster.owners(key)[2];
        assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(c)));
        cluster
    };
    let mut cluster = at_snapshot();
    let [a, _, c] = cluster.owners(key).try_into().unwrap();
    save(&mut cluster, a, key, add("mug", 1));
    cluster.run_for(millis(50));
    cluster.revert(c, at_snapshot(), revert);
    cluster.shows(c, key)
}

/// Here and in the next story it is alone in its data center, so it has no timekeeper.
#[test]
fn a_holder_that_was_suspended_with_its_clock_shows_no_removed_item() {
    assert_fresh(|key, reads| suspend_a_holder(key, reads, 1));
}

#[test]
fn a_holder_that_is_put_back_by_less_than_a_term_shows_the_write_that_it_confirmed() {
    assert_fresh(|key, reads| put_a_holder_back(key, reads, 1, Revert::ClockRunsOn));
}

#[test]
fn a_holder_with_a_timekeeper_shows_no_removed_item_after_it_was_suspended_with_its_clock() {
    assert_fresh(|key, reads| suspend_a_holder(key, reads, 3));
}

/// Its reads are of its neighbours' clients, and the grants that would end its lease are lost.
#[test]
fn a_holder_that_was_suspended_with_its_clock_lends_its_neighbours_no_vote() {
    assert_fresh(|key, reads| {
        let mut cluster = serving_on(key, reads, 3);
        let [a, _, c] = cluster.owners(key).try_into().unwrap();
        let since = cluster.now();
        cluster.hold(move |item| {
            item.to == c
                && !(item.perhaps().asks_for_read()
                    || item.perhaps().is(Kind::Time)
                    || item.perhaps().is(Kind::Channel)
                    || item.perhaps().answers_ping())
        });
        cluster.pause(c);
        save(&mut cluster, a, key, add("mug", 1));
        cluster.resume_with_stopped_clock(c, since);
        // Its neighbours find it prompt again.
        cluster.run_for(millis(50));
        cluster.shows(neighbours(&cluster, c)[0], key)
    });
}

#[test]
fn a_holder_with_a_timekeeper_shows_the_write_that_it_confirmed_after_it_is_put_back() {
    for revert in [Revert::ClockRunsOn, Revert::ClockGoesBack] {
        assert_fresh(|key, reads| put_a_holder_back(key, reads, 3, revert));
    }
}

/// Nothing that the holder says reaches its data center between the snapshot and the revert.
#[test]
fn a_holder_confirms_no_write_that_its_timekeeper_could_not_know_it_to_have_lost() {
    assert_fresh(|key, reads| {
        let at_snapshot = || {
            let mut cluster = serving_on(key, reads, 3);
            let c = cluster.owners(key)[2];
            assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(c)));
            cluster
        };
        let mut cluster = at_snapshot();
        let [a, _, c] = cluster.owners(key).try_into().unwrap();
        cluster.cut(&[c], &neighbours(&cluster, c));
        cluster.cut(&neighbours(&cluster, c), &[c]);
        save(&mut cluster, a, key, add("mug", 1));
        cluster.mend_all();
        cluster.revert(c, at_snapshot(), Revert::ClockGoesBack);
        cluster.shows(c, key)
    });
}

#[test]
fn a_holder_whose_timekeeper_dies_answers_every_read_and_soon_reads_locally_again() {
    let key = cart("k");
    for which in 0..2 {
        let mut cluster = serving_on(&key, Reads::Local, 3);
        let c = cluster.owners(&key)[2];
        cluster.crash(neighbours(&cluster, c)[which]);
        for _ in 0..30 {
            let began = cluster.now();
            assert_eq!(cluster.shows(c, &key), "1 pen");
            assert!(cluster.now() - began < millis(140));
            cluster.run_for(millis(100));
        }
        assert!(reads_locally(&mut cluster, c, &key));
    }
}

/// Each step is too short to be taken for a pause, and together they are longer than the term's margin of 160 ms.
#[test]
fn several_steps_of_the_grantors_clock_do_not_end_a_lease_before_the_holder_stops_using_it() {
    assert_fresh(|key, reads| {
        let mut cluster = serving(key, reads);
        cluster.cut(&[A], &[C]);
        cluster.cut(&[C], &[A]);
        cluster.run_for(seconds(4));
        cluster.hold_if_any(|item| item.to == C && item.may_bring_rows());
        let write = cluster.begin(A, key, add("mug", 1));
        for _ in 0..4 {
            cluster.run_for(millis(4));
            cluster.jump_clock(B, millis(125));
            cluster.submit(
                B,
                &cart("other"),
                Request::Read(Read {
                    r: 2,
                    ..Read::default()
                }),
            );
        }
        read_after(&mut cluster, write, C, key)
    });
}

/// They come between a renewal and the write, so the coordinator is told too early an end.
#[test]
fn twenty_steps_of_the_grantors_clock_do_not_end_a_lease_early() {
    for phase in 0..4 {
        let key = cart("k");
        let mut cluster = leased_only_from_b(&key);
        // So A finds C silent, and its write has the lease revoked.
        cluster.read_with(
            A,
            &key,
            Read {
                r: 3,
                ..Read::default()
            },
        );
        cluster.run_for(millis(25 * phase));
        cluster.hold_if_any(|item| item.to == C && item.may_bring_rows());
        for _ in 0..20 {
            cluster.jump_clock(B, millis(125));
            let read = Read {
                r: 1,
                ..Read::default()
            };
            cluster.submit(B, &cart("other"), Request::Read(read));
            cluster.run_for(Duration::from_micros(100));
        }
        let write = cluster.begin(A, &key, add("mug", 1));
        assert_eq!(read_after(&mut cluster, write, C, &key), "1 mug, 1 pen");
    }
}

fn read_after(cluster: &mut Cluster, write: OperationId, holder: Host, key: &Key) -> String {
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    cluster.shows(holder, key)
}

/// The coordinator loses both owners at once, so it has no way to have the lease revoked. Its link to the grantor is down for
/// `delay` first.
fn lose_holder_and_grantor(key: &Key, reads: Reads, delay: Duration) -> String {
    let mut cluster = serving(key, reads);
    cluster.cut(&[A], &[C]);
    cluster.hold_if_any(|item| item.to == C && item.may_bring_rows());
    let delaying = (!delay.is_zero()).then(|| cluster.cut(&[A], &[B]));
    let write = cluster.begin(A, key, add("mug", 1));
    if let Some(cut) = delaying {
        cluster.run_for(delay);
        cluster.mend(cut);
    }
    let b_has_it = |cluster: &Cluster| cluster.stored(B, key).quantity(b"mug") > 0;
    assert!(cluster.run_until(seconds(1), b_has_it));
    cluster.cut(&[A], &[B]);
    read_after(&mut cluster, write, C, key)
}

#[test]
fn a_write_whose_coordinator_loses_holder_and_grantor_together_is_read_at_the_holder() {
    assert_fresh(|key, reads| lose_holder_and_grantor(key, reads, Duration::ZERO));
}

#[test]
fn a_write_that_reaches_the_grantor_late_and_then_loses_it_is_read_at_the_holder() {
    assert_fresh(|key, reads| lose_holder_and_grantor(key, reads, millis(1100)));
}

/// It is saved on A and its neighbour, which cannot tell C that they hold it. B has it only in memory, and late.
#[test]
fn a_short_write_waits_out_the_lease_that_a_late_grantor_names() {
    assert_fresh(|key, reads| {
        let mut cluster = serving_in(key, three_owners(reads));
        cluster.cut(&[A, BESIDE_A], &[C]);
        cluster.hang_disk(B);
        cluster.hang_disk(BESIDE_B);
        cluster.hang_disk(BESIDE_C);
        cluster.hold(|item| ![A, BESIDE_A].contains(&item.to) && item.may_bring_write());
        let write = cluster.begin(A, key, add("mug", 1));
        cluster.run_for(millis(1500));
        let first_copy = cluster
            .take_held()
            .into_iter()
            .find(|it| it.to == B && it.carries_write());
        cluster.deliver(first_copy.unwrap());
        let shown = read_after(&mut cluster, write, C, key);
        assert_eq!(cluster.says(write), "saved (degraded)");
        shown
    });
}

/// The holder loses one neighbour at the snapshot, so for one of them it takes another timekeeper at some point of the lost past.
#[test]
fn a_holder_that_is_put_back_across_a_change_of_timekeeper_shows_the_write_that_it_confirmed() {
    for revert in [Revert::ClockRunsOn, Revert::ClockGoesBack] {
        for (which, wait) in (0..2).flat_map(|it| [0, 450, 600, 1500].map(|wait| (it, wait))) {
            assert_fresh(|key, reads| {
                let at_snapshot = || {
                    let mut cluster = serving_on(key, reads, 3);
                    let c = cluster.owners(key)[2];
                    assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(c)));
                    cluster
                };
                let mut cluster = at_snapshot();
                let [a, _, c] = cluster.owners(key).try_into().unwrap();
                let lost = neighbours(&cluster, c)[which];
                cluster.cut(&[c], &[lost]);
                cluster.run_for(millis(wait));
                save(&mut cluster, a, key, add("mug", 1));
                cluster.mend_all();
                cluster.revert(c, at_snapshot(), revert);
                cluster.shows(c, key)
            });
        }
    }
}

/// One question of the lost past never arrived, so the holder's first after the revert could pass for that one, come late.
#[test]
fn a_holder_that_is_put_back_to_before_a_lost_question_shows_the_write_that_it_confirmed() {
    for wait in (0..100).step_by(20) {
        assert_fresh(|key, reads| {
            let at_snapshot = || {
                let mut cluster = serving_on(key, reads, 2);
                let c = cluster.owners(key)[2];
                cluster.run_for(millis(wait));
                assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(c)));
                cluster
            };
            let mut cluster = at_snapshot();
            let [a, _, c] = cluster.owners(key).try_into().unwrap();
            let read = |cluster: &mut Cluster| {
                let read = cluster.submit(c, key, Request::Read(Read::default()));
                cluster.run_for(Duration::from_micros(50));
                read
            };
            let cut = cluster.cut(&[c], &Vec::from_iter(cluster.hosts().filter(|it| *it != c)));
            read(&mut cluster);
            cluster.run_for(millis(2));
            cluster.mend(cut);
            save(&mut cluster, a, key, add("mug", 1));
            cluster.revert(c, at_snapshot(), Revert::ClockGoesBack);
            let [first, ..] = [(); 4].map(|()| read(&mut cluster));
            cluster.wait(first);
            cluster.says(first)
        });
    }
}

/// As when they share a host. Both clocks stand still, and so do those of the rest of the data center.
pub fn suspend_a_data_center(key: &Key, reads: Reads) -> String {
    let mut cluster = serving_on(key, reads, 3);
    let [a, _, c] = cluster.owners(key).try_into().unwrap();
    let [second, third] = neighbours(&cluster, c);
    let since = cluster.now();
    let cuts = cluster.isolate(&[c, second, third]);
    for host in [c, second, third] {
        cluster.pause(host);
    }
    cluster.run_for(seconds(3));
    let seen = cluster.read(a, key);
    save(&mut cluster, a, key, remove(seen, "pen"));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    for host in [c, second, third] {
        cluster.resume_with_stopped_clock(host, since);
    }
    cluster.shows(c, key)
}
