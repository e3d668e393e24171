//! A write that a voter did not send makes reads dear only until a voter has pulled it.

use cartwheel_checker::{Read, Request};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, millis, seconds};

use crate::holders::plainly;
use crate::{beside, neighbours, nine};

/// Cuts off an owner's data center. Gives another data center's owner, that one and its stand-ins.
fn in_a_cut(key: &Key) -> (Cluster, Host, Host, [Host; 2]) {
    let (mut cluster, [far, _, owner]) = nine(key);
    let stand_ins = neighbours(&cluster, owner);
    cluster.isolate(&[owner, stand_ins[0], stand_ins[1]]);
    cluster.save(owner, key, add("mug", 1));
    cluster.run_for(seconds(10));
    (cluster, far, owner, stand_ins)
}

/// The owner is out of reach for a while, and the stand-ins save a write without it.
fn save_without(cluster: &mut Cluster, owner: Host, stand_ins: [Host; 2], key: &Key) {
    let cut = cluster.isolate(&[owner]);
    for entry in stand_ins {
        cluster.submit(entry, key, Request::Read(plainly(3)));
    }
    cluster.run_for(seconds(5));
    cluster.save(stand_ins[0], key, add("pen", 1));
    cut.into_iter().for_each(|it| cluster.mend(it));
}

/// The owner goes on saving writes to another cart.
fn go_on(cluster: &mut Cluster, owner: Host, key: &Key) {
    for _ in 0..100 {
        cluster.begin(owner, &beside(key, 1), add("hat", 1));
        cluster.run_for(millis(100));
    }
}

/// Heals the cut, with hints still to be handed over. Says what a read shows, and how many holders it has asked.
fn read_in_the_rejoin(cluster: &mut Cluster, far: Host, key: &Key) -> (String, u64) {
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    let before = cluster.counters().get("holders_asked");
    let read = cluster.read_with(
        far,
        key,
        Read {
            strict: true,
            ..plainly(2)
        },
    );
    (
        cluster.says(read),
        cluster.counters().get("holders_asked") - before,
    )
}

#[test]
fn reads_stop_asking_holders_once_an_owner_has_pulled_what_it_did_not_send() {
    for do_writes_go_on in [true, false] {
        let key = cart("k");
        let (mut cluster, far, owner, stand_ins) = in_a_cut(&key);
        save_without(&mut cluster, owner, stand_ins, &key);
        match do_writes_go_on {
            true => go_on(&mut cluster, owner, &key),
            false => cluster.run_for(seconds(10)),
        }
        let shown = read_in_the_rejoin(&mut cluster, far, &key);
        assert_eq!(shown, ("1 mug, 1 pen".into(), 0));
    }
}

#[test]
fn an_owner_that_has_yet_to_pull_a_write_backs_no_holder_of_it() {
    let key = cart("k");
    let (mut cluster, far, owner, stand_ins) = in_a_cut(&key);
    cluster.hold(move |item| item.to == owner && item.may_bring_rows());
    save_without(&mut cluster, owner, stand_ins, &key);
    cluster.run_for(seconds(10));
    assert!(!cluster.row_on_disk(owner, &key).has_line(b"pen"));
    assert_eq!(
        read_in_the_rejoin(&mut cluster, far, &key).0,
        "1 mug, 1 pen"
    );
}
