//! Random search. A seed picks a cluster, its shoppers and its faults; then the run heals and is checked.
//!
//! Each seed allows only some kinds of fault, so that the rare kinds are not always drowned by the
//! common ones, and some runs are mild enough for the checker to excuse nothing.

mod expiry;
mod households;
mod identity;
mod nemesis;
mod outages;
mod report;
mod shoppers;
mod slowness;
mod tasks;

use std::time::Duration;

use cartwheel_checker::Coverage;
use cartwheel_protocol::{Level, OLDEST_PEER_VERSION, Reads, Time};
use fastrand::Rng;

use expiry::Expiring;
use households::Household;
use identity::Snapshots;
use nemesis::Nemesis;
pub(crate) use report::reason;
pub use report::{Failure, Report, search};
use shoppers::Shoppers;
use tasks::Tasks;

use crate::cluster::Agenda;
use crate::{Cluster, Cpu, KnownIssues, Shape, Tally, Weather, any_duration, millis, seconds};

/// Some clusters have run for this long before the first fault.
const LONG_CALM: Duration = seconds(181);

/// Seeds from here on have the default quorums, and households that merge their carts, check them out and let them expire.
pub const FIRST_MERGE_SEED: u64 = 300_000_000_000;

/// Seeds from here on have three owners for each key, and long outages with restarts, lost disks, joins and leaves in them.
pub const FIRST_OUTAGE_SEED: u64 = 400_000_000_000;

/// Seeds from here on put machines back to snapshots at any moment, in mid-request and beside any other faults.
pub const FIRST_REVERT_SEED: u64 = 500_000_000_000;

/// Seeds from here on have clusters of 102 to 150 nodes. Each takes about as long as fifty of the others.
pub const FIRST_LARGE_SEED: u64 = 1_000_000_000_000;

/// Seeds from here on have clusters of the usual size again, with a limit on carts that a few lines reach.
pub const FIRST_FULL_CART_SEED: u64 = 2_000_000_000_000;

/// Seeds from here on have the usual limit again, and also carts with deadlines and one wrong wall clock.
pub const FIRST_EXPIRY_SEED: u64 = 3_000_000_000_000;

/// Seeds from here on also keep carts alive: renewals follow each other through cuts, are made where the cart cannot be seen, and
/// are often for good, so that the final copies show whether they held.
pub const FIRST_RENEWAL_SEED: u64 = 4_000_000_000_000;

/// Seeds from here on also remove lines with contexts that were read seconds before, so that deadlines are given and pass meanwhile.
pub const FIRST_OLD_CONTEXT_SEED: u64 = 4_500_000_000_000;

/// Added to any of those seeds, this begins its run at the last release's level. Half of such runs finish the upgrade among their faults.
pub const UPGRADE_SEEDS: u64 = 10_000_000_000_000;

/// What one seed reached.
pub struct Run {
    pub faults: Tally,
    pub counters: Tally,
    pub coverage: Coverage,
    pub known_issues: KnownIssues,
    pub simulated: Duration,
    pub fingerprint: u64,
    late_writes: Vec<(Duration, String)>,
}

type Action = Box<dyn FnOnce(&mut World)>;

struct World {
    seed: u64,
    /// When the faults and the shopping end.
    end: Time,
    snapshots: Snapshots,
    cluster: Cluster,
    rng: Rng,
    plans: Agenda<Action>,
    shoppers: Shoppers,
    expiring: Expiring,
    households: Vec<Household>,
    tasks: Tasks,
    nemesis: Nemesis,
}

/// Panics if a promise is broken, except by a [known issue](crate::KnownIssue).
pub fn run(seed: u64, trace: bool) -> Run {
    play(World::new(seed, trace))
}

/// The same, but a late write does not end the run.
fn run_past_late_writes(seed: u64) -> Run {
    let mut world = World::new(seed, false);
    world.cluster.late_writes = Some(Vec::new());
    play(world)
}

/// The same, but whatever is slow is mended as the shopping ends.
pub fn run_and_mend(seed: u64) -> Run {
    let mut world = World::new(seed, false);
    world.cluster.late_writes = Some(Vec::new());
    world.run_until(world.end);
    world.cluster.heal();
    play(world)
}

fn play(mut world: World) -> Run {
    world.run_until(world.end);
    if !world.households.is_empty() {
        world.audit_households();
    }
    if world.rng.u8(..8) == 0 {
        world.cluster.heal();
        world.cluster.settle();
        world.retry_after_settling();
    }

    let mut cluster = world.cluster;
    let (coverage, known_issues) = cluster.finish_with_known_issues();
    let (faults, counters) = (cluster.faults().clone(), cluster.counters());
    Run {
        faults,
        counters: counters.0,
        coverage,
        known_issues,
        simulated: cluster.now() - Time::default(),
        fingerprint: cluster.fingerprint(),
        late_writes: cluster.late_writes.take().unwrap_or_default(),
    }
}

fn any_shape(rng: &mut Rng) -> Shape {
    let replicas_per_dc = if rng.u8(..4) == 0 { 2 } else { 1 };
    let (r, w) = match (replicas_per_dc, rng.u8(..8)) {
        (1, 0) => (1, 3),
        (1, 1) => (3, 1),
        (2, 0..4) => (3, 4),
        (2, 4) => (4, 3),
        _ => (2, 2),
    };
    Shape {
        // Now and then, more than a newcomer counts as its neighbours.
        nodes_per_dc: if rng.u8(..32) == 0 {
            8
        } else {
            rng.usize(replicas_per_dc..=3)
        },
        extra_nodes: if rng.u8(..4) == 0 {
            [(); 3].map(|()| rng.usize(..=2))
        } else {
            [0; 3]
        },
        nodes_per_machine: pick(rng, &[1, 1, 2, 8]),
        machines_per_rack: pick(rng, &[None, None, Some(2)]),
        replicas_per_dc,
        partitions: 1 << rng.u8(1..=4),
        r,
        w,
        round_trips: pick(rng, &[[12, 20, 28], [12, 20, 28], [40, 60, 80], [1, 1, 2]]).map(millis),
        cache_bytes: pick(rng, &[0, 1 << 10, 1 << 20]),
        percent_cold: pick(rng, &[0, 20, 50, 100]),
        repair_interval: seconds(pick(rng, &[2, 10])),
        cpu: Cpu {
            per_event: Duration::from_micros(pick(rng, &[0, 5, 50])),
            per_kib: Duration::from_micros(2),
        },
        ..Shape::default()
    }
}

/// The same cluster with over a hundred nodes. Most of them own some partition, and a few own none.
fn enlarged(shape: Shape, rng: &mut Rng) -> Shape {
    Shape {
        nodes_per_dc: rng.usize(34..=50),
        partitions: pick(rng, &[64, 256]),
        ..shape
    }
}

fn pick<T: Clone>(rng: &mut Rng, among: &[T]) -> T {
    among[rng.usize(..among.len())].clone()
}

impl World {
    /// A cluster, with all that is to happen to it planned.
    fn new(whole_seed: u64, trace: bool) -> Self {
        let (is_upgrading, seed) = (whole_seed >= UPGRADE_SEEDS, whole_seed % UPGRADE_SEEDS);
        let mut rng = Rng::with_seed(seed);
        let shape = Shape {
            trace,
            level: match is_upgrading {
                true => Level::of_wire_version(OLDEST_PEER_VERSION),
                false => Level::NEWEST,
            },
            ..any_shape(&mut rng)
        };
        // Not drawn from `rng`, so that the other seeds name the runs that they did before there were leases.
        let shape = Shape {
            reads: if seed % 2 == 1 {
                Reads::Local
            } else {
                Reads::Quorum
            },
            ..shape
        };
        let has_outages = (FIRST_OUTAGE_SEED..FIRST_REVERT_SEED).contains(&seed);
        let has_merges = (FIRST_MERGE_SEED..FIRST_OUTAGE_SEED).contains(&seed);
        let shape = match seed {
            _ if has_merges || has_outages && shape.replicas_per_dc > 1 => Shape {
                replicas_per_dc: 1,
                r: 2,
                w: 2,
                ..shape
            },
            ..FIRST_LARGE_SEED | FIRST_EXPIRY_SEED.. => shape,
            FIRST_LARGE_SEED..FIRST_FULL_CART_SEED => enlarged(shape, &mut rng),
            FIRST_FULL_CART_SEED..FIRST_EXPIRY_SEED => Shape {
                max_cart_bytes: pick(&mut rng, &[60, 120, 300]),
                ..shape
            },
        };
        if trace {
            println!("seed {whole_seed}: {shape:?}");
        }
        let mut cluster = Cluster::new(shape, rng.u64(..));
        // Now and then the trouble starts before the cluster is even founded.
        let is_founded = rng.u8(..16) > 0;
        if is_founded {
            cluster.settle();
            if rng.u8(..48) == 0 {
                cluster.run_for(LONG_CALM);
            }
        }
        // A revert that shows no pause is caught only by peers that have heard from the node since its snapshot, and
        // only in a request that involves one of them. So reads are judged after one only in runs with few nodes and no other fault.
        let is_small = cluster.hosts().len() == 3 && cluster.shape().r == 2;
        let has_any_reverts = (FIRST_REVERT_SEED..FIRST_LARGE_SEED).contains(&seed);
        let has_unseen_reverts = !has_any_reverts
            && !has_outages
            && !has_merges
            && is_founded
            && is_small
            && rng.u8(..8) == 0;
        if rng.bool() && !has_unseen_reverts {
            cluster.set_weather(Weather {
                loss: 0.01 * rng.f64(),
                duplication: 0.05 * rng.f64(),
                straggling: 0.01 * rng.f64(),
            });
        }

        let mut shoppers = Shoppers::new(&mut rng);
        shoppers.keeps_to_usual_quorums = has_unseen_reverts;
        let nemesis = if has_unseen_reverts {
            Nemesis::of_unseen_reverts()
        } else if has_merges {
            Nemesis::beside_merges(&mut rng)
        } else if has_outages {
            Nemesis::in_outages(&mut rng)
        } else if has_any_reverts {
            Nemesis::new(&mut rng, is_founded).with_reverts_at_any_moment()
        } else {
            Nemesis::new(&mut rng, is_founded)
        };
        let length = seconds(rng.u64(4..=16) + 16 * u64::from(has_outages));
        let end = cluster.now() + length;
        let snapshots = Snapshots::default();
        let mut world = World {
            seed: whole_seed,
            end,
            snapshots,
            cluster,
            rng,
            plans: Agenda::default(),
            shoppers,
            expiring: Expiring::default(),
            households: Vec::new(),
            tasks: Tasks::default(),
            nemesis,
        };
        world.plan_faults(length);
        match has_merges {
            true => world.plan_households(length),
            false => world.plan_shopping(length),
        }
        if has_outages {
            world.plan_outages(length);
        }
        if seed >= FIRST_EXPIRY_SEED {
            world.plan_expiry(length);
        }
        if seed >= FIRST_RENEWAL_SEED {
            world.plan_renewals(length);
        }
        if seed >= FIRST_OLD_CONTEXT_SEED {
            world.plan_old_contexts(length);
        }
        if is_upgrading && world.rng.bool() {
            let delay = world.any_time_in(length);
            world.after(delay, |world| {
                world.cluster.count_fault("upgrade finished");
                world.cluster.finish_upgrade();
            });
        }
        world
    }

    fn after(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.plans
            .schedule(self.cluster.now() + delay, Box::new(action));
    }

    /// At some time between a millisecond and `most` from now.
    fn within(&mut self, most: Duration, action: impl FnOnce(&mut Self) + 'static) {
        let delay = any_duration(&mut self.rng, millis(1), most);
        self.after(delay, action);
    }

    fn any_time_in(&mut self, length: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(..length.as_micros() as u64))
    }

    fn run_until(&mut self, end: Time) {
        loop {
            let until = self.plans.next_time().map_or(end, |next| next.min(end));
            if !self.cluster.step(until) {
                let Some((_, action)) = self.plans.pop_until(until) else {
                    return;
                };
                self.cluster.note_joins();
                action(self);
                if self.snapshots.is_reached() {
                    return;
                }
            }
            for id in self.cluster.take_ended() {
                if !self.react_with_deadlines(id) {
                    self.react(id);
                }
            }
            self.run_tasks();
        }
    }
}
