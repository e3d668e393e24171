//! A round of settling ends only when every owner that is here has what was saved before it began.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, millis};

use crate::{neighbours, nine};

/// Asks again and again, as an export does. Gives the number of peers that `host` waits for in the end.
fn awaited_after_a_while(cluster: &mut Cluster, host: Host) -> usize {
    let mut awaited = 0;
    for step in 0..100 {
        awaited = cluster.peers_awaited(host, millis(101 * step));
        cluster.run_for(millis(100));
    }
    awaited
}

fn save_apart(cluster: &mut Cluster, side: &[Host], key: &Key) {
    cluster.isolate(side);
    let saved = cluster.save(side[0], key, add("mug", 1));
    assert_eq!(cluster.says(saved), "saved (degraded)");
}

#[test]
fn a_fallback_waits_until_the_owners_that_are_here_have_its_hints() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_apart(&mut cluster, &fallbacks, &key);
    cluster.crash(c);
    cluster.mend_all();
    // It owns nothing together with the owner beside it, so only its hint makes it wait for that one.
    cluster.isolate(&[a]);
    let without_two = awaited_after_a_while(&mut cluster, fallbacks[0]);
    cluster.mend_all();
    assert_eq!(awaited_after_a_while(&mut cluster, fallbacks[0]), 1);
    assert_eq!(
        without_two, 2,
        "it did not wait for an owner that lacked its hint"
    );
    assert!([a, b].iter().all(|it| cluster.holders(&key).contains(it)));
}

#[test]
fn an_owner_waits_until_it_has_what_only_another_owner_and_a_dead_fallback_had() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallback = neighbours(&cluster, a)[0];
    save_apart(&mut cluster, &[a, fallback], &key);
    cluster.crash(fallback);
    cluster.mend_all();
    for step in 0.. {
        assert!(step < 1000, "the round did not end");
        // The dead one owns other partitions together with this one.
        if cluster.peers_awaited(b, millis(11 * step)) <= 1 {
            break;
        }
        cluster.run_for(millis(10));
    }
    assert!(cluster.holders(&key).contains(&b));
}
