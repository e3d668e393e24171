//! Exhaustive search of small stories, on whole nodes.
//!
//! A story is run a message at a time. Before each message of the kinds that it watches, anything on its
//! list of disturbances may happen, or the message may be lost, doubled or kept for later. *Every* run
//! with up to a given number of such departures is tried, then healed and checked like any other. Nodes
//! cannot be copied, so each run starts from the beginning; determinism makes that the same thing.

mod stories;

use std::collections::VecDeque;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stories::{Cast, Disturbance};
pub use stories::{STORIES, Story};

use crate::search::reason;
use crate::{Cluster, Item, Shape, add, seconds};

/// A story that is still sending after this many messages is only retrying.
const LONGEST: usize = 40;
/// One that sends nothing for this long is over.
const QUIET: Duration = seconds(2);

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
            while let Some(script) = scripts
                .pop()
                .or_else(|| firsts.lock().expect("runs catch their panics").pop())
            {
                let longer = self.try_script(&script, &runs)?;
                scripts.extend(
                    longer
                        .into_iter()
                        .filter(|script| script.len() <= departures),
                );
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers
                .into_iter()
                .try_for_each(|worker| worker.join().expect("runs catch their panics"))
        })?;
        Ok(runs.into_inner())
    }

    /// Returns the scripts that go on from this one with one more departure.
    fn try_script(&self, script: &Script, runs: &AtomicU64) -> Result<Vec<Script>, String> {
        runs.fetch_add(1, Ordering::Relaxed);
        let options = catch_unwind(AssertUnwindSafe(|| self.run(script)))
            .map_err(|panic| format!("{}, with {script:?}: {}", self.name, reason(&*panic)))?;
        Ok(options
            .into_iter()
            .map(|option| script.iter().copied().chain([option]).collect())
            .collect())
    }

    /// Returns the departures that were possible after the script's last.
    fn run(&self, script: &Script) -> Vec<(usize, Departure)> {
        let shape = Shape {
            datacenters: 2,
            nodes_per_dc: 2,
            partitions: 1,
            r: 1,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        let cast = Cast::of(&cluster);
        (self.scene)(&mut cluster, &cast);

        let (watches, if_any, items) = (self.watches, self.watches_if_any, self.watches_items);
        // A departure may keep a kind from being sent, but the story as it is written must have them all.
        let is_watched = move |item: &Item| {
            watches.iter().any(|kind| item.is(*kind))
                || if_any.contains(&item.kind())
                || items.iter().any(|it| item.means(*it))
        };
        if script.is_empty() {
            cluster.hold(is_watched);
        } else {
            cluster.hold_if_any(is_watched);
        }
        (self.begin)(&mut cluster, &cast);
        let (mut script, mut kept, mut options) =
            (script.iter().peekable(), Vec::<Item>::new(), Vec::new());
        let mut waiting = VecDeque::new();
        for step in 0..LONGEST {
            if waiting.is_empty() && !cluster.run_until(QUIET, |cluster| !cluster.held().is_empty())
            {
                break;
            }
            waiting.extend(cluster.take_held());
            let mut item = waiting.pop_front();
            while let Some((_, departure)) = script.next_if(|(at, _)| *at == step) {
                match departure {
                    Departure::Lose => item = None,
                    Departure::Double => {
                        kept.extend(item.take().inspect(|item| cluster.deliver(item.clone())))
                    }
                    Departure::Keep => kept.extend(item.take()),
                    Departure::Wake => cluster.deliver(kept.remove(0)),
                    Departure::Disturb((_, disturb)) => disturb(&mut cluster, &cast),
                }
            }
            if script.peek().is_none() && item.is_some() {
                let wake = (!kept.is_empty()).then_some(Departure::Wake);
                let disturbances = self.disturbances.iter().copied().map(Departure::Disturb);
                let all = [Departure::Lose, Departure::Double, Departure::Keep]
                    .into_iter()
                    .chain(wake)
                    .chain(disturbances);
                options.extend(all.map(|departure| (step, departure)));
            }
            item.into_iter().for_each(|item| cluster.deliver(item));
        }

        cluster.release();
        waiting
            .into_iter()
            .chain(kept)
            .for_each(|item| cluster.deliver(item));
        cluster.finish();
        // A dot that is wrongly thought free does no harm until it is issued.
        for host in cluster
            .hosts()
            .filter(|host| cluster.is_awake(*host))
            .collect::<Vec<_>>()
        {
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
