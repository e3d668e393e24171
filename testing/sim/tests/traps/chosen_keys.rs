//! Keys that a client picked to collide.

use std::collections::HashSet;

use cartwheel_ring::{Key, Space};
use cartwheel_sim::{add, cart, seconds};
use xxhash_rust::xxh3::xxh3_64;

use crate::three;

/// These have one XXH3 hash, as keys were once hashed: eight chosen bytes zero one of its products, which
/// hides the next eight.
fn colliding_key(number: u64) -> Key {
    let blinder = 0x78e5_c0cc_4ee6_79cb_u64.to_le_bytes();
    let name = [
        &b"{t}kkkkkkkkkkkk"[..],
        &blinder,
        &number.to_le_bytes(),
        &[b'k'; 96],
    ]
    .concat();
    Key::new(Space::Cart, &name).unwrap()
}

#[test]
fn keys_that_were_made_to_collide_spread_over_tables_and_trees() {
    let (cluster, _) = three();
    let keys: Vec<_> = (0..1000).map(colliding_key).collect();
    let distinct = |hash: &dyn Fn(&Key) -> u64| keys.iter().map(hash).collect::<HashSet<_>>().len();
    assert_eq!(distinct(&|key| xxh3_64(key.as_bytes())), 1);
    assert_eq!(distinct(&Key::table_hash), keys.len());
    assert_eq!(
        distinct(&|key| cluster.layout().position_of(key).into()),
        keys.len()
    );
}

/// First adds at one moment to two carts of one partition make the same bytes. If their digests were the same
/// too they would cancel in the tree, and a replica with neither would pass for one with both.
#[test]
fn equal_rows_under_such_keys_are_repaired() {
    [false, true].into_iter().for_each(miss_two_equal_rows);
}

fn miss_two_equal_rows(is_wiped: bool) {
    let (mut cluster, [a, _, c]) = three();
    let keys = [colliding_key(1), colliding_key(2)];
    cluster.isolate(&[c]);
    let partition_of = |key: &Key| cluster.layout().partition_of(key);
    let mut others = (0..).map(|number: u32| cart(&number.to_string()));
    let elsewhere = others
        .find(|key| partition_of(key) != partition_of(&keys[0]))
        .unwrap();
    // The two wait for the same step of the witness, and so get the same stamp.
    cluster.begin(a, &elsewhere, add("pen", 1));
    for key in &keys {
        cluster.begin(a, key, add("mug", 1));
    }
    cluster.run_for(seconds(60));
    assert_eq!(cluster.stored(a, &keys[0]), cluster.stored(a, &keys[1]));
    assert!(cluster.stored(c, &keys[0]).is_empty());
    // It then has no cursor in any log, so only the trees can show what it lacks.
    if is_wiped {
        cluster.wipe(c);
        cluster.start(c);
    }
    cluster.finish();
    assert!(keys.iter().all(|key| !cluster.stored(c, key).is_empty()));
}
