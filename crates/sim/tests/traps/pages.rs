//! An object's page is empty only if no version is live from there on.

use cartwheel_checker::{Change, OperationId, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, object, put};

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
