//! The open bugs of `docs/known-issues.md`. Each story asks for the right answer, and is expected to fail.
//!
//! Each names the words of its last assertion, so a story that goes wrong sooner fails in earnest. So does one whose bug has
//! been fixed: take off its `should_panic`, move it to the other stories, and delete its entry from the documents.

mod bounds;
mod busy_carts;
mod changes;
mod leases;
mod leaves;
mod load;
mod receipts;
mod refusals;
mod replaced;
mod reverts;
mod stale_reads;
mod unavoidable;
mod untimely_reverts;

use cartwheel_checker::{Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, seconds};

pub use self::load::{begin_read, taking, time_of, unwatched};
pub use self::refusals::{assert_saved_in_time, write_as_peers_return};

pub const A: Host = 0;
pub const B: Host = 1;
pub const C: Host = 2;

/// The ledger is off, so that a story runs on to what a shopper would see.
pub fn shape(nodes_per_dc: usize) -> Shape {
    Shape {
        nodes_per_dc,
        audit: false,
        ..Shape::default()
    }
}

pub fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(shape(nodes_per_dc), 0)
}

/// Room for exactly the three lines that [`fill`] adds.
fn with_small_carts(nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        max_cart_bytes: 3 * (24 + 3),
        ..shape(nodes_per_dc)
    };
    Cluster::settled(shape, 0)
}

fn fill(cluster: &mut Cluster, key: &Key) {
    for item in ["hat", "mug", "pen"] {
        cluster.save(cluster.owners(key)[0], key, on_every_owner(item));
    }
}

pub fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

pub fn add_once(item: &str) -> Write {
    Write {
        idempotency_key: Some(1),
        ..add(item, 1)
    }
}

pub fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

pub fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = Read {
        r,
        strict: true,
        ..Read::default()
    };
    let read = cluster.read_with(host, key, read);
    cluster.says(read)
}

/// What the cart holds once all its owners agree.
pub fn in_the_end(cluster: &mut Cluster, key: &Key) -> String {
    cluster.heal();
    cluster.run_for(seconds(5));
    cluster.settle();
    let shown = read_strictly(cluster, cluster.owners(key)[1], key, 3);
    assert_ne!(shown, "refused");
    shown
}

/// The cart has a pen, whose dot its first owner issued. Calling it again gives the snapshot to go back to.
fn at_snapshot(key: &Key, nodes_per_dc: usize) -> Cluster {
    let mut cluster = cluster_of(nodes_per_dc);
    let owner = cluster.owners(key)[0];
    cluster.save(owner, key, on_every_owner("pen"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(owner)));
    cluster
}

/// A cluster of one node, whose cart has a pen. Calling it again gives the snapshot to go back to.
fn only_member(key: &Key) -> Cluster {
    let shape = Shape {
        datacenters: 1,
        r: 1,
        w: 1,
        ..shape(1)
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.save(A, key, add_alone("pen"));
    cluster.run_for(seconds(1));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.can_snapshot_machine(A)));
    cluster
}

pub fn add_alone(item: &str) -> Write {
    Write {
        w: 1,
        ..add(item, 1)
    }
}
