//! A context leaves out what has ended on every owner's disk, and nothing else.

use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_protocol::{Read, Reply, Request};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, add, cart, remove, seconds, set};

use crate::known_issues::{A, B, C};
use crate::sharing::{cluster_of, on_one_node};

fn clear(seen: OperationId) -> Write {
    Write {
        changes: vec![Change::Clear],
        ..remove(seen, "")
    }
}

fn context_bytes(cluster: &mut Cluster, key: &Key) -> usize {
    match cluster.ask_unrecorded(B, Request::Read(Read::of(key.clone()).into())) {
        Some(Reply::Found(found)) => found.context().encode().len(),
        other => panic!("the read got {other:?}"),
    }
}

/// Restarts A, and writes twice to each of forty lines through it. So each line has a lane of the new actor.
fn week(cluster: &mut Cluster, key: &Key, write: fn(OperationId, &str) -> Write) {
    cluster.restart(A);
    cluster.settle();
    for line in (0..40).chain(0..40) {
        let seen = cluster.read(A, key);
        cluster.save(A, key, write(seen, &format!("item{line}")));
    }
    cluster.run_for(seconds(5));
}

#[test]
fn a_context_does_not_grow_with_the_restarts_of_a_cart_that_is_cleared() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let mut contexts = Vec::new();
    let sizes = [(); 5].map(|()| {
        contexts.push(cluster.read(A, &key));
        cluster.save(A, &key, clear(contexts[contexts.len() - 1]));
        week(&mut cluster, &key, |_, item| add(item, 1));
        context_bytes(&mut cluster, &key)
    });
    assert!(sizes[4] <= sizes[0] + 2, "{sizes:?}");

    let shown = cluster.shows(B, &key);
    for old in contexts {
        cluster.save(C, &key, clear(old));
    }
    assert_eq!(cluster.shows(B, &key), shown);
    cluster.finish();
}

#[test]
fn a_context_does_not_grow_with_the_restarts_of_a_list_that_is_only_set() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let sizes = [(); 5].map(|()| {
        week(&mut cluster, &key, |seen, item| set(seen, item, 2));
        cluster.read(B, &key);
        cluster.run_for(seconds(10));
        context_bytes(&mut cluster, &key)
    });
    assert!(sizes[4] <= sizes[0] + 2, "{sizes:?}");

    let seen = cluster.read(B, &key);
    cluster.save(B, &key, clear(seen));
    cluster.finish();
    assert_eq!(cluster.stored(C, &key).last_field(), None, "a name is left");
}

/// C misses the clear, and gets only the edit that follows it.
#[test]
fn a_context_keeps_the_dead_dots_that_one_owner_lacks() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    week(&mut cluster, &key, |_, item| add(item, 1));
    cluster.isolate(&[C]);
    let seen = cluster.read(A, &key);
    cluster.save(A, &key, clear(seen));
    cluster.run_for(seconds(10));
    let seen = cluster.read(A, &key);
    cluster.save(C, &key, on_one_node(set(seen, "item0", 7)));
    assert!(cluster.shows(C, &key).starts_with("7 item0,"));
    cluster.finish();
}

/// The cart is never at rest once C is cut off, as a hot one never is.
#[test]
fn a_busy_context_leaves_out_the_finished_actors_that_every_owner_has_dead() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let size_after_weeks = |cluster: &mut Cluster, weeks| {
        for _ in 0..weeks {
            let seen = cluster.read(A, &key);
            cluster.save(A, &key, clear(seen));
            week(cluster, &key, |_, item| add(item, 1));
        }
        for _ in 0..3 {
            cluster.save(A, &key, add("item0", 1));
            cluster.run_for(seconds(5));
        }
        let cuts = cluster.isolate(&[C]);
        cluster.save(A, &key, add("item0", 1));
        let size = context_bytes(cluster, &key);
        cuts.into_iter().for_each(|it| cluster.mend(it));
        size
    };
    let sizes = [4, 3].map(|weeks| size_after_weeks(&mut cluster, weeks));
    assert!(sizes[1] <= sizes[0] + 8, "{sizes:?}");

    // C misses this clear, and must get its ends with the edit that follows.
    cluster.settle();
    cluster.isolate(&[C]);
    let seen = cluster.read(A, &key);
    cluster.save(A, &key, clear(seen));
    for _ in 0..3 {
        cluster.save(A, &key, add("pen", 1));
        cluster.run_for(seconds(5));
    }
    let seen = cluster.read(A, &key);
    cluster.save(C, &key, on_one_node(clear(seen)));
    assert_eq!(cluster.stored(C, &key).lines().count(), 0);
    cluster.finish();
}
