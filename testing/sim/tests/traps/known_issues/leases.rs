//! Stale reads under `--reads local`. Each story is told with quorum reads first, which must get it right.

use cartwheel_checker::{OperationId, Read, Request};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Revert, Shape, add, cart, millis, remove, seconds};

use super::{A, B, C, answer_to, on_every_owner, shape};
use crate::may_bring_rows;

/// The story gives what its last read showed. The cart had only a pen before the write that the read must reflect.
fn assert_fresh(story: impl Fn(&Key, Reads) -> String) {
    assert_ne!(story(&cart("k"), Reads::Quorum), "1 pen");
    assert_ne!(
        story(&cart("k"), Reads::Local),
        "1 pen",
        "a read under a lease is stale"
    );
}

fn with_a_pen(key: &Key, reads: Reads, nodes_per_dc: usize) -> Cluster {
    let mut cluster = Cluster::settled(
        Shape {
            reads,
            ..shape(nodes_per_dc)
        },
        0,
    );
    cluster.save(cluster.owners(key)[0], key, on_every_owner("pen"));
    cluster
}

/// Three nodes that have all been serving reads.
fn serving(key: &Key, reads: Reads) -> Cluster {
    let mut cluster = with_a_pen(key, reads, 1);
    cluster.hosts().for_each(|host| _ = cluster.read(host, key));
    cluster.run_for(seconds(7));
    cluster
}

/// Nothing is put back to a snapshot, and no message is lost. Every peer is in reach when the machine resumes.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_was_suspended_with_its_clock_shows_no_removed_item() {
    assert_fresh(|key, reads| {
        let mut cluster = serving(key, reads);
        let since = cluster.now();
        cluster.pause(C);
        cluster.save(A, &cart("other"), add("hat", 1));
        cluster.run_for(seconds(3));
        let seen = cluster.read(A, key);
        assert_eq!(
            answer_to(&mut cluster, A, key, remove(seen, "pen")),
            "saved"
        );
        cluster.run_for(seconds(3));
        cluster.resume_with_stopped_clock(C, since);
        cluster.shows(C, key)
    });
}

/// The clock is right throughout. The snapshot is too young for the node to see a pause.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_is_put_back_by_less_than_a_term_shows_the_write_that_it_confirmed() {
    assert_fresh(|key, reads| {
        let at_snapshot = || {
            let mut cluster = serving(key, reads);
            assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(C)));
            cluster
        };
        let mut cluster = at_snapshot();
        assert_eq!(answer_to(&mut cluster, A, key, add("mug", 1)), "saved");
        cluster.run_for(millis(50));
        cluster.revert(C, at_snapshot(), Revert::ClockRunsOn);
        cluster.shows(C, key)
    });
}

/// Each step takes up to 125 ms off the grantor's term, which has a margin of 160 ms.
#[test]
#[should_panic = "a read under a lease is stale"]
fn several_steps_of_the_grantors_clock_do_not_end_a_lease_before_the_holder_stops_using_it() {
    assert_fresh(|key, reads| {
        let mut cluster = serving(key, reads);
        cluster.cut(&[A], &[C]);
        cluster.cut(&[C], &[A]);
        cluster.run_for(seconds(4));
        cluster.hold(|packet| packet.to == C && may_bring_rows(packet));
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

fn read_after(cluster: &mut Cluster, write: OperationId, holder: Host, key: &Key) -> String {
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    cluster.shows(holder, key)
}

/// The coordinator loses both owners at once, so it has no way to have the lease revoked.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_write_whose_coordinator_loses_holder_and_grantor_together_is_read_at_the_holder() {
    assert_fresh(|key, reads| {
        let mut cluster = serving(key, reads);
        cluster.cut(&[A], &[C]);
        cluster.hold(|packet| packet.to == C && may_bring_rows(packet));
        let write = cluster.begin(A, key, add("mug", 1));
        let b_has_it = |cluster: &Cluster| cluster.stored(B, key).quantity(b"mug") > 0;
        assert!(cluster.run_until(seconds(1), b_has_it));
        cluster.cut(&[A], &[B]);
        read_after(&mut cluster, write, C, key)
    });
}
