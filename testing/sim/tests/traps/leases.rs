//! An owner answers reads alone under a lease, and must never miss a write that a quorum would have shown.

use std::time::Duration;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

pub const A: Host = 0;
pub const B: Host = 1;
pub const C: Host = 2;
/// Their timekeepers, among [`three_owners`].
pub const BESIDE_A: Host = 3;
pub const BESIDE_B: Host = 4;
pub const BESIDE_C: Host = 5;

/// A cluster in which every node has served a read, and so holds its leases. The cart has a pen.
fn leased(key: &Key, shape: Shape) -> Cluster {
    let mut cluster = Cluster::settled(
        Shape {
            reads: Reads::Local,
            ..shape
        },
        0,
    );
    cluster.save(A, key, add("pen", 1));
    cluster.hosts().for_each(|host| _ = cluster.read(host, key));
    cluster.run_for(seconds(7));
    cluster
}

/// A, B and C own the only partition, and each has a neighbour to be its timekeeper.
pub fn three_owners(reads: Reads) -> Shape {
    Shape {
        reads,
        nodes_per_dc: 2,
        partitions: 1,
        ..Shape::default()
    }
}

pub fn three_leased(key: &Key) -> Cluster {
    let cluster = leased(key, three_owners(Reads::Local));
    assert_eq!(cluster.owners(key), [A, B, C]);
    assert_eq!(cluster.node(C).unwrap().status().leased_partitions, 1);
    cluster
}

/// The owners' neighbours go on telling the time, and confirm no write as fallbacks.
pub fn leave_no_fallback(cluster: &mut Cluster, key: &Key) {
    for host in cluster.strangers(key) {
        cluster.hang_disk(host);
    }
}

/// Whether a read was answered sooner than any other data center could have been asked.
fn is_local(cluster: &mut Cluster, host: Host, key: &Key, read: Read) -> bool {
    let began = cluster.now();
    cluster.read_with(host, key, read);
    cluster.now() - began < millis(5)
}

/// For a story's set-up. Such a read may wait its turn to ask the timekeeper.
pub fn reads_under_a_lease(cluster: &mut Cluster, host: Host, key: &Key) -> bool {
    let before = cluster.counters().get("leased_reads");
    cluster.read(host, key);
    cluster.counters().get("leased_reads") > before
}

pub fn reads_locally(cluster: &mut Cluster, host: Host, key: &Key) -> bool {
    is_local(
        cluster,
        host,
        key,
        Read {
            r: 2,
            ..Read::default()
        },
    )
}

/// The first read at a node that has found a member down waits to hear that most of the others are not.
fn let_the_panel_be_asked(cluster: &mut Cluster, key: &Key) {
    for host in [A, B] {
        assert!(reads_under_a_lease(cluster, host, key));
    }
}

#[test]
fn every_coordinator_reads_within_its_data_center_and_sees_a_write_that_has_just_been_answered() {
    let key = cart("k");
    let mut cluster = leased(&key, Shape::default());
    for (count, host) in (1..).zip(cluster.hosts()) {
        cluster.save((host + 4) % 9, &key, add("mug", 1));
        let began = cluster.now();
        assert_eq!(cluster.shows(host, &key), format!("{count} mug, 1 pen"));
        assert!(cluster.now() - began < millis(5));
    }
    cluster.finish();
}

#[test]
fn a_strict_read_and_a_read_of_every_owner_use_no_lease() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    assert!(reads_locally(&mut cluster, C, &key));
    assert!(!is_local(
        &mut cluster,
        C,
        &key,
        Read {
            r: 2,
            strict: true,
            ..Read::default()
        }
    ));
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    let read = cluster.read_with(
        C,
        &key,
        Read {
            r: 3,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_read_of_three_needs_two_leases() {
    let key = cart("k");
    let mut cluster = leased(
        &key,
        Shape {
            nodes_per_dc: 2,
            replicas_per_dc: 2,
            r: 3,
            w: 4,
            ..Shape::default()
        },
    );
    let of_three = || Read {
        r: 3,
        ..Read::default()
    };
    assert!(is_local(&mut cluster, A, &key, of_three()));
    cluster.hold(|item| {
        item.to == A && (item.answers_read() || (item.grants_lease() && item.from != B))
    });
    cluster.run_for(seconds(1));
    let before = cluster.counters().get("leased_reads");
    cluster.submit(A, &key, Request::Read(of_three()));
    cluster.run_for(millis(100));
    assert_eq!(cluster.counters().get("leased_reads"), before);
    cluster.finish();
}

/// The holder goes on renewing its leases, and never gets the write.
#[test]
fn a_write_that_cannot_reach_a_holder_waits_its_leases_out() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hold(|item| item.to == C && item.may_bring_write());
    let write = cluster.save(A, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

/// The holder has the first write, so its grantors go on renewing until the second tells them not to.
#[test]
fn the_next_write_has_the_leases_of_a_late_holder_revoked_and_waits_them_out() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hold(|item| item.from == C && item.confirms_disk());
    cluster.save(A, &cart("other"), add("hat", 1));
    assert!(reads_under_a_lease(&mut cluster, C, &key));
    cluster.hold(|item| item.to == C && item.may_bring_write());
    let began = cluster.now();
    let write = cluster.save(A, &key, add("mug", 1));
    assert!(cluster.now() - began < millis(620));
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

/// A short write would make holders of the other two owners, and their reads would ask each other until the third was back.
#[test]
fn a_write_whose_home_dies_with_its_leases_is_still_full() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.crash(C);
    let write = cluster.save(BESIDE_C, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.counters().get("episodes"), 0);
    let_the_panel_be_asked(&mut cluster, &key);
    assert!(reads_locally(&mut cluster, A, &key) && reads_locally(&mut cluster, B, &key));
    cluster.finish();
}

/// Its reads of other carts keep it asking, but nothing brings it this one.
#[test]
fn a_holder_that_gets_a_new_lease_uses_it_only_after_it_has_synced() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hold(|item| item.to == C && item.may_bring_write());
    let epochs = cluster.counters().get("lease_epochs");
    cluster.save(A, &key, add("mug", 1));
    cluster.run_for(seconds(5));
    assert!(cluster.counters().get("lease_epochs") > epochs);
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.release();
    cluster.run_for(seconds(2));
    assert!(reads_locally(&mut cluster, C, &key));
    cluster.finish();
}

#[test]
fn a_holder_that_was_paused_does_not_use_the_lease_that_it_had() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.pause(C);
    cluster.hold(|item| item.to == C && (item.may_bring_write() || item.perhaps().grants_lease()));
    cluster.save(A, &key, add("mug", 1));
    cluster.resume(C);
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_grant_that_arrives_late_is_good_only_for_a_term_from_when_it_was_asked_for() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hold(|item| item.to == C && (item.may_bring_write() || item.grants_lease()));
    cluster.run_for(millis(150));
    cluster.save(A, &key, add("mug", 1));
    let grants = cluster
        .take_held()
        .into_iter()
        .filter(|item| item.grants_lease());
    grants.for_each(|grant| cluster.deliver(grant));
    cluster.run_for(millis(1));
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    cluster.finish();
}

#[test]
fn a_dead_holder_delays_writes_once_and_the_others_go_on_reading_locally() {
    write_beside_a_dead_holder(millis(1120));
}

fn write_beside_a_dead_holder(first_limit: Duration) {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.crash(C);
    for limit in [first_limit, millis(50)] {
        let began = cluster.now();
        let write = cluster.save(A, &key, add("mug", 1));
        assert_eq!(cluster.says(write), "saved");
        assert!(cluster.now() - began < limit, "the write is late");
        let_the_panel_be_asked(&mut cluster, &key);
        assert!(reads_locally(&mut cluster, A, &key) && reads_locally(&mut cluster, B, &key));
        cluster.run_for(millis(200));
    }
    cluster.finish();
}

#[test]
fn a_holder_whose_acknowledgements_stay_lost_delays_writes_ever_more_seldom() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hold(|item| item.from == C && item.confirms_disk());
    let mut delayed = 0;
    for _ in 0..240 {
        let began = cluster.now();
        cluster.save(A, &key, add("mug", 1));
        delayed += usize::from(cluster.now() - began > millis(100));
        cluster.read(C, &key);
        cluster.run_for(millis(500));
    }
    // Each of the two grantors waits twice as long after each revocation, so it makes seven in this time.
    assert!(delayed <= 14, "{delayed} writes were delayed");
    cluster.finish();
}

/// The old process lives on, and neither B's data center nor its own has heard of the new one. The new one's acknowledgement says nothing of the old one's lease.
#[test]
fn a_write_waits_for_the_very_process_that_holds_the_lease() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    let successor = cluster.hosts().end;
    cluster.hold(move |item| {
        let is_unaware = [B, BESIDE_B, BESIDE_C]
            .iter()
            .any(|it| [item.to, item.from].contains(it));
        let is_old = item.to == C || item.from == C;
        let is_new = item.to == successor || item.from == successor;
        (is_old && !is_unaware) || (is_unaware && (is_new || item.carries_news_of_members()))
    });
    assert_eq!(cluster.replace(C), successor);
    cluster.run_for(seconds(5));
    assert!(reads_under_a_lease(&mut cluster, C, &key));
    cluster.save(A, &key, add("mug", 1));
    assert_ne!(cluster.shows(C, &key), "1 pen");
    cluster.finish();
}

#[test]
fn a_node_that_serves_no_reads_gives_up_its_leases_and_writes_stop_waiting_for_it() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.run_for(seconds(29));
    cluster.crash(C);
    let began = cluster.now();
    cluster.save(A, &key, add("mug", 1));
    assert!(cluster.now() - began < millis(50));
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the write is late"]
    fn a_dead_holder_delays_a_write_by_under_700_ms() {
        write_beside_a_dead_holder(millis(700));
    }
}
