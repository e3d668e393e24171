//! The quantity that an add reports, as `HINCRBY` does, is a read.

use cartwheel_checker::Write;
use cartwheel_sim::{add, cart, millis, remove, seconds};

use crate::{nine, three};

#[test]
fn an_old_disk_has_no_say_in_the_quantity_that_an_add_reports() {
    let key = cart("k");
    let (mut cluster, [a, _, old]) = nine(&key);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 40)
        },
    );
    let before_the_remove = cluster.snapshot(old);
    let seen = cluster.read(a, &key);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..remove(seen, "mug")
        },
    );
    cluster.run_for(seconds(3));

    let side: Vec<_> = cluster
        .hosts()
        .filter(|host| cluster.dc(*host) == cluster.dc(old))
        .collect();
    cluster.isolate(&side);
    cluster.roll_back(before_the_remove);
    cluster.start(old);
    // Whether it coordinates or only confirms.
    for coordinator in side {
        let added = cluster.save(
            coordinator,
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        assert_eq!(cluster.operation(added).reported, None);
    }
    cluster.finish();
}

#[test]
fn an_add_reports_what_the_owners_that_confirmed_it_know() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.hold(move |packet| packet.to == c && crate::may_bring_rows(packet));
    cluster.save(a, &key, add("mug", 3));
    let seen = cluster.read(b, &key);
    cluster.save(b, &key, remove(seen, "mug"));
    cluster.save(b, &key, add("mug", 5));
    let added = cluster.save(c, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(6));
    cluster.finish();
}

/// Found on real nodes whose clocks all stepped at once. The owners were still checking with their peers, and the others were not.
#[test]
fn an_add_waits_for_stalled_owners_rather_than_report_only_itself() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let [coordinator, _] = crate::neighbours(&cluster, owners[0]);
    cluster.save(
        owners[0],
        &key,
        Write {
            w: 3,
            ..add("mug", 1000)
        },
    );
    owners.iter().for_each(|owner| cluster.pause(*owner));
    // These make the coordinator call all three down.
    for _ in 0..20 {
        cluster.begin(coordinator, &key, add("pen", 1));
        cluster.run_for(millis(25));
    }
    let added = cluster.begin(coordinator, &key, add("mug", 1));
    cluster.run_for(millis(300));
    owners.iter().for_each(|owner| cluster.resume(*owner));
    cluster.wait(added);
    assert_eq!(cluster.operation(added).reported, Some(1001));
    cluster.finish();
}
