//! What a read leaves out to be quick at a heal costs no right answer.

use cartwheel_checker::{Change, Request};
use cartwheel_sim::{add, cart, millis, remove, seconds, set};

use crate::sharing::{on_one_node, read_strictly, strict};
use crate::{neighbours, nine};

/// Only the reads that are under way when a holder's word comes may pass it over. No owner of the large side gets the mug.
#[test]
fn reads_through_a_node_go_on_showing_a_holders_write_once_one_has() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let holders = neighbours(&cluster, c);
    cluster.isolate(&holders);
    cluster.save(holders[0], &key, add("mug", 1));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(12));
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    let reads = Vec::from_iter((0..500).map(|_| {
        cluster.run_for(millis(4));
        cluster.submit(a, &key, Request::Read(strict(2)))
    }));
    reads.iter().for_each(|read| _ = cluster.wait(*read));
    let (fresh, stale): (Vec<_>, Vec<_>) =
        (reads.into_iter()).partition(|read| cluster.says(*read) == "1 mug, 1 pen");
    let first = fresh.iter().map(|read| cluster.operation(*read).end).min();
    let first = first.expect("no read has shown the mug within 2 s");
    for read in stale {
        let began = cluster.operation(read).start;
        assert!(began <= first, "a later read says {}", cluster.says(read));
    }
}

/// The swap is on the reader's disk and the third owner's, so the read does not send it to the second.
#[test]
fn an_edit_stays_behind_a_request_that_its_read_took_for_settled() {
    for lost in [0, 2] {
        let key = cart("k");
        let (mut cluster, owners @ [a, b, c]) = nine(&key);
        cluster.save(a, &key, add("mug", 1));
        cluster.run_for(seconds(5));
        let mut swap = remove(cluster.read(a, &key), "mug");
        swap.changes.push(Change::Add("pen".into(), 1));
        cluster.hold(move |item| item.to == b && item.from != b && item.may_bring_write());
        cluster.save(a, &key, on_one_node(swap));
        cluster.run_for(seconds(8));
        assert_eq!(cluster.stored(c, &key).quantity(b"pen"), 1);

        let seen = cluster.read(a, &key);
        assert_eq!(cluster.says(seen), "1 pen");
        assert_eq!(cluster.counters().get("reads_shared"), 0);
        cluster.wipe(owners[lost]);
        cluster.save(b, &key, set(seen, "pen", 7));
        let shown = read_strictly(&mut cluster, b, &key, 2);
        assert_eq!(shown, "7 pen", "the edit shows beside the mug");
    }
}
