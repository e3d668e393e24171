//! The smallest leases and handoffs, and what may disturb them.

use cartwheel_ring::Key;

use crate::{Cluster, Host, add, cart, millis, seconds};

pub(super) type Disturbance = (&'static str, fn(&mut Cluster, &Cast));

pub struct Story {
    pub name: &'static str,
    pub(super) watches: &'static [&'static str],
    /// What has happened before anything is watched, and what then sets the story going.
    pub(super) scene: fn(&mut Cluster, &Cast),
    pub(super) begin: fn(&mut Cluster, &Cast),
    pub(super) disturbances: &'static [Disturbance],
}

/// The smallest cluster with stand-ins: two data centers, each with one home of the key and one other.
pub(super) struct Cast {
    pub(super) key: Key,
    home: Host,
    far_home: Host,
    other: Host,
    far_other: Host,
}

impl Cast {
    pub(super) fn of(cluster: &Cluster) -> Self {
        let key = cart("k");
        let homes = cluster.homes(&key);
        // Hosts alternate between the data centers.
        let beside = |home| (home + 2) % 4;
        Self { home: homes[0], far_home: homes[1], other: beside(homes[0]), far_other: beside(homes[1]), key }
    }
}

pub const STORIES: [Story; 3] = [
    Story {
        name: "a lease comes too late, is returned, and is leased again",
        watches: &["lease", "leased", "return", "store"],
        scene: |cluster, cast| {
            cluster.pause(cast.home);
            cluster.begin(cast.other, &cast.key, add("mug", 1));
            cluster.run_for(millis(120));
        },
        begin: |cluster, cast| {
            cluster.resume(cast.home);
            cluster.begin(cast.other, &cast.key, add("mug", 2));
        },
        disturbances: &[
            ("the issuer restarts", |cluster, cast| restart(cluster, cast.home)),
            ("the issuer is wiped", |cluster, cast| wipe(cluster, cast.home)),
            ("the issuer leaves", |cluster, cast| _ = cluster.leave(cast.home, cast.home)),
            ("the coordinator restarts", |cluster, cast| restart(cluster, cast.other)),
            ("the coordinator adds", |cluster, cast| _ = cluster.begin(cast.other, &cast.key, add("mug", 1))),
            ("the issuer adds", |cluster, cast| _ = cluster.begin(cast.home, &cast.key, add("mug", 1))),
        ],
    },
    Story {
        name: "two stand-ins hand a hint to the homes",
        watches: &["offer", "give", "handed"],
        scene: |cluster, cast| {
            cluster.isolate(&[cast.home, cast.far_home]);
            cluster.save(cast.other, &cast.key, add("mug", 1));
            cluster.run_for(seconds(2));
        },
        begin: |cluster, _| cluster.mend_all(),
        disturbances: HANDOFF_DISTURBANCES,
    },
    Story {
        name: "a leaving home hands over to its successor",
        watches: &["records", "survey", "offer", "give", "handed", "fetched"],
        scene: |cluster, cast| _ = cluster.save(cast.home, &cast.key, add("mug", 1)),
        begin: |cluster, cast| _ = cluster.leave(cast.far_home, cast.far_home),
        disturbances: HANDOFF_DISTURBANCES,
    },
];

const HANDOFF_DISTURBANCES: &[Disturbance] = &[
    ("a write that the homes miss", |cluster, cast| {
        let cut = cluster.cut(&[cast.other], &[cast.home, cast.far_home]);
        cluster.begin(cast.other, &cast.key, add("pen", 1));
        cluster.run_for(millis(250));
        cluster.mend(cut);
    }),
    ("a home restarts", |cluster, cast| restart(cluster, cast.home)),
    ("a home is wiped", |cluster, cast| wipe(cluster, cast.home)),
    ("a stand-in restarts", |cluster, cast| restart(cluster, cast.other)),
    ("the far stand-in is wiped", |cluster, cast| wipe(cluster, cast.far_other)),
    ("a home leaves", |cluster, cast| _ = cluster.leave(cast.home, cast.home)),
    ("a node joins", |cluster, _| _ = cluster.join(1)),
];

/// Unless it has left by now.
fn restart(cluster: &mut Cluster, host: Host) {
    if cluster.node(host).is_some() {
        cluster.restart(host);
    }
}

fn wipe(cluster: &mut Cluster, host: Host) {
    if cluster.node(host).is_some() {
        cluster.wipe(host);
        cluster.start(host);
    }
}
