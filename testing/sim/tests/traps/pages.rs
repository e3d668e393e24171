//! An object's page is empty only if no version is live from there on, and the pages show each version once.

use cartwheel_checker::{Change, OperationId, Outcome, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, millis, object, put};

use crate::{may_bring_rows, three};

/// Seven versions, two to a page, of which `lagging` never hears that the first six were deleted. The
/// third owner is down. Also returns the last delete.
fn one_live_version_behind_three_dead_pages(key: &Key) -> (Cluster, [Host; 2], OperationId) {
    let (mut cluster, [current, down, lagging]) = three();
    for number in 1..=7 {
        cluster.save(current, key, Write { w: 3, ..put(None, &format!("large{number}")) });
    }
    cluster.hold(move |packet| packet.to == lagging && may_bring_rows(packet));
    let deletes = [(); 3].map(|()| {
        let page = cluster.read_with(down, key, Read { r: 1, ..Read::default() });
        cluster.save(down, key, Write { changes: vec![Change::Delete], ..put(Some(page), "") })
    });
    cluster.crash(down);
    (cluster, [current, lagging], deletes[2])
}

#[test]
fn a_page_is_not_empty_because_a_replica_filled_its_own_with_dead_versions() {
    let key = object("k");
    let (mut cluster, coordinators, _) = one_live_version_behind_three_dead_pages(&key);
    for coordinator in coordinators {
        assert_eq!(cluster.shows(coordinator, &key), "1 large7");
    }
    cluster.finish();
}

#[test]
fn a_read_that_asks_past_dead_versions_keeps_its_token() {
    let key = object("k");
    let (mut cluster, [_, lagging], delete) = one_live_version_behind_three_dead_pages(&key);
    let read = cluster.read_with(lagging, &key, Read { r: 1, after: vec![delete], ..Read::default() });
    assert_eq!(cluster.says(read), "1 large7");
    cluster.finish();
}

/// Found by random search. The retry's twin may sort before a page that has been read, or after.
#[test]
fn a_version_is_shown_once_wherever_its_twin_turns_up_and_whenever() {
    for seed in 0..12 {
        let shape = Shape { nodes_per_dc: 1, partitions: 1, ..Shape::default() };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let [a, b, c] = [0, 1, 2];
        let keyed = Write { idempotency_key: Some(1), ..put(None, "v") };
        for name in ["large1", "large2"] {
            cluster.save(a, &key, Write { w: 3, ..put(None, name) });
        }
        let cut = cluster.cut(&[c], &[a]);
        cluster.hold(move |packet| packet.to == c && may_bring_rows(packet));
        cluster.save(a, &key, keyed.clone());
        let early_page = cluster.read(b, &key);
        cluster.save(c, &key, Write { w: 1, ..keyed });
        cluster.mend(cut);
        cluster.finish();

        let late_page = cluster.read(b, &key);
        for mut page in [early_page, late_page] {
            let mut shown = cluster.says(page);
            while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
                page = cluster.read_with(b, &key, Read { r: 2, page: Some(page), ..Read::default() });
                shown += &cluster.says(page);
            }
            assert_eq!(shown.matches("1 v").count(), 1, "seed {seed}: {shown}");
        }
    }
}

/// Found by random search. The last page comes from replicas that have one twin, and no word of the other.
#[test]
fn nor_is_it_shown_again_by_replicas_that_have_not_heard_of_its_twin() {
    for seed in 0..12 {
        let shape = Shape { nodes_per_dc: 1, partitions: 1, ..Shape::default() };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let [a, b, c] = [0, 1, 2];
        let keyed = Write { idempotency_key: Some(1), ..put(None, "v") };
        for name in ["large1", "large2", "large3"] {
            cluster.save(a, &key, Write { w: 3, ..put(None, name) });
        }
        cluster.hold(move |packet| packet.from == c);
        cluster.save(c, &key, Write { w: 1, ..keyed.clone() });
        cluster.save(a, &key, keyed);
        cluster.run_for(millis(100));

        let mut page = cluster.read_with(c, &key, Read { r: 1, ..Read::default() });
        let mut shown = cluster.says(page);
        while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
            page = cluster.read_with(b, &key, Read { r: 2, page: Some(page), ..Read::default() });
            shown += &cluster.says(page);
        }
        assert_eq!(shown.matches("1 v").count(), 1, "seed {seed}: {shown}");
        cluster.finish();
    }
}
