//! A change is dropped, counts twice, or counts in part.

use cartwheel_checker::{Change, Read, Request};
use cartwheel_sim::{Cluster, Shape, cart, millis, remove, seconds, set};

use super::{
    A, B, C, add_once, answer_to, cluster_of, in_the_end, on_every_owner, read_strictly, shape,
};
use crate::{cart_bound_for, may_bring_rows};

/// The removal was saved on two disks that both survive, so the mug must stay removed.
#[test]
#[should_panic = "a removed item is back for good"]
fn a_retry_does_not_bring_back_a_removed_item_when_the_disk_with_the_first_record_is_lost() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    cluster.hold(|packet| packet.from == A && matches!(packet.kind, "store" | "deliver"));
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

/// No node fails, and nothing is cut. Only the records are slow to follow the rows. The strict read may be refused.
#[test]
#[should_panic = "a retry counts twice"]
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
    cluster.hold(|packet| packet.kind == "deliver");
    let successors = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(20));
    cluster.save(successors[0], &key, add_once("mug"));
    let shown = read_strictly(&mut cluster, successors[1], &key, 2);
    assert_ne!(shown, "2 mug", "a retry counts twice");
}

/// Nothing fails. The client gives up at once, and tries again in another data center.
#[test]
#[should_panic = "a retry counts twice"]
fn a_strict_read_does_not_count_attempts_that_race_twice() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.begin(C, &key, add_once("mug"));
    // C's witness is that much farther away, so both have their dots at the same moment.
    cluster.run_for(millis(8));
    cluster.begin(A, &key, add_once("mug"));
    let strict = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    let mut reads = Vec::new();
    for _ in 0..50 {
        reads.extend(
            [A, B, C].map(|host| cluster.submit(host, &key, Request::Read(strict.clone()))),
        );
        cluster.run_for(millis(1));
    }
    for read in reads {
        cluster.wait(read);
        assert_ne!(cluster.says(read), "2 mug", "a retry counts twice");
    }
}

/// "Remove the mug, add a pen" reaches one replica. A client who reads it there edits another line, and that write
/// repeats the mug's death without the pen. The replica's disk is then lost, so the request stays half done.
#[test]
#[should_panic = "half of a request was applied"]
fn a_request_with_two_changes_is_not_seen_in_part() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let seen = cluster.read(A, &key);
    let mut swap = remove(seen, "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.store_only_on_coordinator(A, &key, swap);
    cluster.hold(|packet| packet.from == A && may_bring_rows(packet));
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
