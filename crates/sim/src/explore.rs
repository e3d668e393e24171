//! Exhaustive search of small stories, on whole nodes.
//!
//! A story is run a message at a time. Before each message of the kinds that it watches, anything on its
//! list of disturbances may happen, or the message may be lost, doubled or kept for later. *Every* run
//! with up to a given number of such departures is tried, then healed and checked like any other. Nodes
//! cannot be copied, so each run starts from the beginning; determinism makes that the same thing.

use std::collections::VecDeque;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cartwheel_ring::Key;

use crate::search::reason;
use crate::{Cluster, Host, Packet, Shape, add, cart, millis, seconds};

/// A story that is still sending after this many messages is only retrying.
const LONGEST: usize = 40;
/// One that sends nothing for this long is over.
const QUIET: Duration = seconds(1);

type Disturbance = (&'static str, fn(&mut Cluster, &Cast));

pub struct Story {
    pub name: &'static str,
    watches: &'static [&'static str],
    /// What has happened before anything is watched, and what then sets the story going.
    scene: fn(&mut Cluster, &Cast),
    begin: fn(&mut Cluster, &Cast),
    disturbances: &'static [Disturbance],
}

/// The smallest cluster with stand-ins: two data centers, each with one home of the key and one other.
struct Cast {
    key: Key,
    home: Host,
    far_home: Host,
    other: Host,
    far_other: Host,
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

#[derive(Clone, Copy)]
enum Departure {
    Lose,
    /// Arrives now, and again after the story unless it is woken sooner.
    Double,
    /// Arrives after the story unless it is woken sooner.
    Keep,
    Wake,
    Disturb(Disturbance),
}

/// Each departure, with the number of the message that it comes before.
type Script = Vec<(usize, Departure)>;

impl Story {
    /// Tries every script of up to `departures`, and returns how many there were, or one that fails.
    pub fn explore(&self, departures: usize, threads: usize) -> Result<u64, String> {
        let runs = AtomicU64::new(0);
        let firsts = Mutex::new(self.try_script(&Script::new(), &runs)?);
        let work = || -> Result<(), String> {
            let mut scripts = Vec::new();
            while let Some(script) =
                scripts.pop().or_else(|| firsts.lock().expect("runs catch their panics").pop())
            {
                let longer = self.try_script(&script, &runs)?;
                scripts.extend(longer.into_iter().filter(|script| script.len() <= departures));
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("runs catch their panics"))
        })?;
        Ok(runs.into_inner())
    }

    /// Returns the scripts that go on from this one with one more departure.
    fn try_script(&self, script: &Script, runs: &AtomicU64) -> Result<Vec<Script>, String> {
        runs.fetch_add(1, Ordering::Relaxed);
        let options = catch_unwind(AssertUnwindSafe(|| self.run(script)))
            .map_err(|panic| format!("{}, with {script:?}: {}", self.name, reason(&*panic)))?;
        Ok(options.into_iter().map(|option| script.iter().copied().chain([option]).collect()).collect())
    }

    /// Returns the departures that were possible after the script's last.
    fn run(&self, script: &Script) -> Vec<(usize, Departure)> {
        let shape = Shape { datacenters: 2, nodes_per_dc: 2, partitions: 1, r: 1, ..Shape::default() };
        let (mut cluster, key) = (Cluster::settled(shape, 0), cart("k"));
        let (homes, others) = (cluster.homes(&key), cluster.strangers(&key));
        let beside = |home| {
            *others.iter().find(|other| cluster.dc(**other) == cluster.dc(home)).expect("there are two")
        };
        let cast = Cast {
            home: homes[0],
            far_home: homes[1],
            other: beside(homes[0]),
            far_other: beside(homes[1]),
            key,
        };
        (self.scene)(&mut cluster, &cast);

        let watches = self.watches;
        cluster.hold(move |packet| watches.contains(&packet.kind));
        (self.begin)(&mut cluster, &cast);
        let (mut script, mut kept, mut options) =
            (script.iter().peekable(), Vec::<Packet>::new(), Vec::new());
        let mut waiting = VecDeque::new();
        for step in 0..LONGEST {
            if waiting.is_empty() && !cluster.run_until(QUIET, |cluster| !cluster.held().is_empty()) {
                break;
            }
            waiting.extend(cluster.take_held());
            let mut packet = waiting.pop_front();
            while let Some((_, departure)) = script.next_if(|(at, _)| *at == step) {
                match departure {
                    Departure::Lose => packet = None,
                    Departure::Double => {
                        kept.extend(packet.take().inspect(|packet| cluster.deliver(packet.clone())))
                    }
                    Departure::Keep => kept.extend(packet.take()),
                    Departure::Wake => cluster.deliver(kept.remove(0)),
                    Departure::Disturb((_, disturb)) => disturb(&mut cluster, &cast),
                }
            }
            if script.peek().is_none() && packet.is_some() {
                let wake = (!kept.is_empty()).then_some(Departure::Wake);
                let disturbances = self.disturbances.iter().copied().map(Departure::Disturb);
                let all = [Departure::Lose, Departure::Double, Departure::Keep]
                    .into_iter()
                    .chain(wake)
                    .chain(disturbances);
                options.extend(all.map(|departure| (step, departure)));
            }
            packet.into_iter().for_each(|packet| cluster.deliver(packet));
        }

        cluster.release();
        waiting.into_iter().chain(kept).for_each(|packet| cluster.deliver(packet));
        cluster.finish();
        // A dot that is wrongly thought free does no harm until it is issued.
        for host in cluster.hosts().filter(|host| cluster.is_awake(*host)).collect::<Vec<_>>() {
            cluster.save(host, &cast.key, add("mug", 1));
        }
        cluster.finish();
        options
    }
}

impl fmt::Debug for Departure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Lose => "lost",
            Self::Double => "doubled",
            Self::Keep => "kept for later",
            Self::Wake => "the oldest kept message arrives",
            Self::Disturb((name, _)) => name,
        })
    }
}
