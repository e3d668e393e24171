//! The smallest allocations of dots and handoffs, and what may disturb them.

use cartwheel_ring::Key;

use crate::{Cluster, Host, Kind, Meaning, add, cart, millis, seconds};

pub(super) type Disturbance = (&'static str, fn(&mut Cluster, &Cast));

pub struct Story {
    pub name: &'static str,
    pub(super) watches: &'static [Kind],
    /// The kinds that it sends only after a mishap.
    pub(super) watches_if_any: &'static [Kind],
    /// As `watches`, for items of the channel.
    pub(super) watches_items: &'static [Meaning],
    /// What has happened before anything is watched, and what then sets the story going.
    pub(super) scene: fn(&mut Cluster, &Cast),
    pub(super) begin: fn(&mut Cluster, &Cast),
    pub(super) disturbances: &'static [Disturbance],
}

/// The smallest cluster with fallbacks: two data centers, each with one owner of the key and one other.
pub(super) struct Cast {
    pub(super) key: Key,
    owner: Host,
    far_owner: Host,
    other: Host,
    far_other: Host,
}

impl Cast {
    pub(super) fn of(cluster: &Cluster) -> Self {
        let key = cart("k");
        let owners = cluster.owners(&key);
        // Hosts alternate between the data centers.
        let beside = |owner| (owner + 2) % 4;
        Self {
            owner: owners[0],
            far_owner: owners[1],
            other: beside(owners[0]),
            far_other: beside(owners[1]),
            key,
        }
    }
}

pub const STORIES: [Story; 3] = [
    Story {
        name: "dots come too late, are declined, and are buried",
        watches: &[
            Kind::Number,
            Kind::Dots,
            Kind::Decline,
            Kind::Save,
            Kind::Store,
        ],
        watches_if_any: &[],
        watches_items: &[],
        scene: |cluster, cast| {
            cluster.pause(cast.owner);
            cluster.begin(cast.other, &cast.key, add("mug", 1));
            cluster.run_for(millis(120));
        },
        begin: |cluster, cast| {
            cluster.resume(cast.owner);
            cluster.begin(cast.other, &cast.key, add("mug", 2));
        },
        disturbances: &[
            ("the issuer restarts", |cluster, cast| {
                restart(cluster, cast.owner)
            }),
            ("the issuer is wiped", |cluster, cast| {
                wipe(cluster, cast.owner)
            }),
            ("the issuer leaves", |cluster, cast| {
                _ = cluster.leave(cast.owner, cast.owner)
            }),
            ("the coordinator restarts", |cluster, cast| {
                restart(cluster, cast.other)
            }),
            ("the coordinator adds", |cluster, cast| {
                _ = cluster.begin(cast.other, &cast.key, add("mug", 1))
            }),
            ("the issuer adds", |cluster, cast| {
                _ = cluster.begin(cast.owner, &cast.key, add("mug", 1))
            }),
        ],
    },
    Story {
        name: "two fallbacks hand a hint to the owners",
        watches: &[],
        watches_if_any: &[],
        watches_items: &[Meaning::HandsOff, Meaning::Releases],
        scene: |cluster, cast| {
            cluster.isolate(&[cast.owner, cast.far_owner]);
            cluster.save(cast.other, &cast.key, add("mug", 1));
            // Or the write itself would reach the owners when they are back.
            cluster.restart(cast.other);
            cluster.run_for(seconds(2));
        },
        begin: |cluster, _| cluster.mend_all(),
        disturbances: HANDOFF_DISTURBANCES,
    },
    Story {
        name: "a leaving owner hands over to its successor",
        watches: &[Kind::Records],
        watches_if_any: &[],
        watches_items: &[Meaning::HandsOff, Meaning::Releases, Meaning::AnswersPull],
        scene: |cluster, cast| _ = cluster.save(cast.owner, &cast.key, add("mug", 1)),
        begin: |cluster, cast| _ = cluster.leave(cast.far_owner, cast.far_owner),
        disturbances: HANDOFF_DISTURBANCES,
    },
];

const HANDOFF_DISTURBANCES: &[Disturbance] = &[
    ("a write that the owners miss", |cluster, cast| {
        let cut = cluster.cut(&[cast.other], &[cast.owner, cast.far_owner]);
        cluster.begin(cast.other, &cast.key, add("pen", 1));
        cluster.run_for(millis(250));
        cluster.mend(cut);
    }),
    ("an owner restarts", |cluster, cast| {
        restart(cluster, cast.owner)
    }),
    ("an owner is wiped", |cluster, cast| {
        wipe(cluster, cast.owner)
    }),
    ("a fallback restarts", |cluster, cast| {
        restart(cluster, cast.other)
    }),
    ("the far fallback is wiped", |cluster, cast| {
        wipe(cluster, cast.far_other)
    }),
    ("an owner leaves", |cluster, cast| {
        _ = cluster.leave(cast.owner, cast.owner)
    }),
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
