//! The quantity that an add reports, as `HINCRBY` does, is a read.

use cartwheel_checker::Write;
use cartwheel_sim::{add, cart, remove, seconds};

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
        assert_eq!(cluster.operation(added).reported, Some(1));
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
