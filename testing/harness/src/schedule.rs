//! A whole run: a cluster, shoppers, and one trouble after another.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cartwheel_checker::{Verdict, check};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::{Cluster, Damage, OldDisk, Recorder, Spec, Stretch, Workload, now, write_report};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    Kill,
    Pause,
    KillDatacenter,
    /// All but two nodes.
    KillMost,
    /// Likewise, but the others fall silent rather than reset their connections.
    PauseMost,
    KillAll,
    CutDatacenter,
    /// Two random sides, across data centers.
    Split,
    /// Two data centers lose each other, and both keep the third.
    CutPartly,
    CutOneWay,
    Flap,
    /// The links between two random sides take seconds. No write may be refused for that, or for the next two.
    SlowLinks,
    /// Likewise around one node, which then has nobody prompt in reach.
    SlowUplink,
    /// One node gets a tenth of its processor.
    SlowProcessor,
    FullDisk,
    FailingDisk,
    FlipBits,
    TruncateFile,
    DeleteFile,
    EmptyDisk,
    OldDisk,
    /// An old disk, in a node that comes back able to reach only its own data center.
    OldDiskCutOff,
    /// One node joins as another leaves.
    Churn,
    /// The same on each side of a split, so that the two disagree about the ring.
    ChurnInSplit,
    /// The same, and every member is killed during the moves.
    ChurnAndCrash,
    /// The node whose disk the other troubles strike dies and is removed, and another joins. So
    /// this one happens once, and last.
    Replace,
}

pub struct Run {
    pub spec: Spec,
    pub workload: Workload,
    /// Shuffled anew for each round.
    pub troubles: Vec<Trouble>,
    pub rounds: usize,
    /// How long each trouble lasts, and how long the cluster then has before the next.
    pub hold: Duration,
    pub rest: Duration,
}

impl Run {
    /// Leaves a report in `out`, also when the cluster breaks down on the way.
    pub fn run(&self, out: &Path) -> Result<Verdict> {
        let mut nemesis = Nemesis::start(self)?;
        let recorder = Recorder::start(nemesis.cluster.targets(), self.workload.clone());
        let mut stretches = Vec::new();
        let ran = self.each_trouble(&mut nemesis, &recorder, &mut stretches);
        let (mut cluster, operations) = (nemesis.cluster, recorder.stop());
        let (history, ended) = match ran.and_then(|()| cluster.conclude(operations.clone())) {
            Ok(history) => (history, Ok(())),
            Err(error) => (cluster.history(operations), Err(error)),
        };
        let verdict = check(&history);
        write_report(out, &history, &stretches, &verdict, ended.as_ref().err())?;
        cluster.save_logs(&out.join("logs"))?;
        ended.with_context(|| format!("the run broke down; see {}\n{verdict}", out.display()))?;
        Ok(verdict)
    }

    fn each_trouble(
        &self,
        nemesis: &mut Nemesis,
        recorder: &Recorder,
        log: &mut Vec<Stretch>,
    ) -> Result<()> {
        let mut schedule = Vec::new();
        for _ in 0..self.rounds {
            let mut round = self.troubles.clone();
            round.shuffle(&mut nemesis.rng);
            schedule.extend(
                round
                    .into_iter()
                    .filter(|&trouble| trouble != Trouble::Replace),
            );
        }
        schedule.extend(
            self.troubles
                .iter()
                .find(|&&trouble| trouble == Trouble::Replace),
        );
        for trouble in schedule {
            nemesis.rest(self.rest);
            let start = now();
            let caused = nemesis.cause(trouble, recorder);
            let detail = caused.as_deref().unwrap_or("broke down").into();
            log.push(Stretch {
                start,
                end: now(),
                name: format!("{trouble:?}"),
                detail,
            });
            caused.with_context(|| format!("during {trouble:?}"))?;
        }
        nemesis.rest(self.rest);
        Ok(())
    }
}

struct Nemesis {
    cluster: Cluster,
    rng: StdRng,
    hold: Duration,
    /// Only this node ever loses data. With two, P1 would excuse most of what we want to check.
    unlucky: String,
    old_disk: Option<OldDisk>,
    small_disk: Option<String>,
}

impl Nemesis {
    fn start(run: &Run) -> Result<Self> {
        let mut cluster = Cluster::plan(run.spec.clone())?;
        let mut rng = StdRng::seed_from_u64(run.workload.seed);
        let mut names = cluster.names();
        names.shuffle(&mut rng);
        let small_disk = cluster
            .mount_small_disk(&names[1])?
            .then(|| names[1].clone());
        cluster.restart_all(&names)?;
        cluster.settle()?;
        Ok(Self {
            cluster,
            rng,
            hold: run.hold,
            unlucky: names[0].clone(),
            old_disk: None,
            small_disk,
        })
    }

    /// Does no harm for a while, and notes when the cluster has settled: by then retries must count once.
    fn rest(&mut self, length: Duration) {
        let end = Instant::now() + length;
        while Instant::now() < end {
            self.cluster.note_if_settled();
            sleep(Duration::from_millis(500).min(end.saturating_duration_since(Instant::now())));
        }
    }

    /// Causes a trouble and undoes it. Returns whom it struck.
    fn cause(&mut self, trouble: Trouble, recorder: &Recorder) -> Result<String> {
        let mut nodes = self.cluster.names();
        nodes.shuffle(&mut self.rng);
        let mut datacenters = self.cluster.spec.datacenters.clone();
        datacenters.shuffle(&mut self.rng);
        let near = self.cluster.names_in(&datacenters[0]);
        let far = self.cluster.names_in(&datacenters[datacenters.len() - 1]);
        let (one, some) = (
            &nodes[0],
            &nodes[..self.rng.random_range(1..=nodes.len() / 2)],
        );
        match trouble {
            Trouble::Kill => self.outage(&nodes[..1]),
            Trouble::KillDatacenter => self.outage(&near),
            Trouble::KillMost => self.outage(&nodes[2..]),
            Trouble::KillAll => self.outage(&nodes),
            Trouble::Pause => self.for_a_while(one, |c| c.pause(one), |c| c.resume(one)),
            Trouble::PauseMost => {
                let each = |act: fn(&mut Cluster, &str) -> Result<()>| {
                    let most = &nodes[2..];
                    move |cluster: &mut Cluster| most.iter().try_for_each(|name| act(cluster, name))
                };
                self.for_a_while(
                    &nodes[2..].join(" "),
                    each(Cluster::pause),
                    each(Cluster::resume),
                )
            }
            Trouble::CutDatacenter => {
                self.for_a_while(&datacenters[0], |c| c.cut_off(&near), Cluster::heal)
            }
            Trouble::Split => self.for_a_while(&some.join(" "), |c| c.cut_off(some), Cluster::heal),
            Trouble::CutPartly => {
                let cut = |c: &mut Cluster| {
                    c.cut_one_way(&near, &far)
                        .and_then(|()| c.cut_one_way(&far, &near))
                };
                self.for_a_while(&[&near[..], &far].concat().join(" "), cut, Cluster::heal)
            }
            Trouble::CutOneWay => {
                let others = self.cluster.names_except(some);
                self.for_a_while(
                    &some.join(" "),
                    |c| c.cut_one_way(some, &others),
                    Cluster::heal,
                )
            }
            Trouble::Flap => self.flap(&near),
            Trouble::SlowLinks => self.slow_down(some),
            Trouble::SlowUplink => self.slow_down(&nodes[..1]),
            Trouble::SlowProcessor => self.cluster.starve(one, self.hold).map(|()| one.clone()),
            Trouble::FullDisk if let Some(node) = self.small_disk.clone() => {
                self.for_a_while(&node, |c| c.fill_disk(&node), |c| c.mend_disk(&node))
            }
            Trouble::FullDisk | Trouble::FailingDisk => {
                self.for_a_while(one, |c| c.fail_disk(one), |c| c.mend_disk(one))
            }
            Trouble::FlipBits => self.damage(Damage::FlipBits),
            Trouble::TruncateFile => self.damage(Damage::Truncate),
            Trouble::DeleteFile => self.damage(Damage::Delete),
            Trouble::EmptyDisk => self.swap_disk(|nemesis| nemesis.cluster.wipe(&nemesis.unlucky)),
            Trouble::OldDisk => self.roll_back(false),
            Trouble::OldDiskCutOff => self.roll_back(true),
            Trouble::Churn => {
                let swap = self.swap_node(&near, recorder)?;
                self.finish_moves(recorder).map(|()| swap)
            }
            Trouble::ChurnInSplit => {
                self.cluster.cut_off(&near)?;
                let swaps = [
                    self.swap_node(&near, recorder)?,
                    self.swap_node(&far, recorder)?,
                ];
                sleep(self.hold);
                self.cluster.heal()?;
                self.finish_moves(recorder).map(|()| swaps.join("; "))
            }
            Trouble::ChurnAndCrash => {
                let swap = self.swap_node(&near, recorder)?;
                sleep(self.hold.mul_f64(self.rng.random()));
                self.outage(&self.cluster.names())?;
                self.finish_moves(recorder).map(|()| swap)
            }
            Trouble::Replace => {
                let dead = self.unlucky.clone();
                self.cluster.kill(&dead)?;
                sleep(self.hold);
                self.cluster.remove(&dead)?;
                let joiner = self.cluster.join(&self.cluster.node(&dead).dc.clone())?;
                self.finish_moves(recorder)
                    .map(|()| format!("{dead} is removed, {joiner} joins"))
            }
        }
    }

    fn for_a_while(
        &mut self,
        whom: &str,
        begin: impl FnOnce(&mut Cluster) -> Result<()>,
        end: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<String> {
        begin(&mut self.cluster)?;
        sleep(self.hold);
        end(&mut self.cluster)?;
        Ok(whom.into())
    }

    fn outage(&mut self, names: &[String]) -> Result<String> {
        self.for_a_while(
            &names.join(" "),
            |c| c.kill_all(names),
            |c| c.restart_all(names),
        )
    }

    fn slow_down(&mut self, names: &[String]) -> Result<String> {
        let delay = Duration::from_millis(self.rng.random_range(300..=1500));
        let whom = format!("{}, by {delay:?}", names.join(" "));
        self.for_a_while(&whom, |c| c.slow_down(names, delay), Cluster::heal)
    }

    fn flap(&mut self, names: &[String]) -> Result<String> {
        for _ in 0..4 {
            self.cluster.cut_off(names)?;
            sleep(self.hold.mul_f64(self.rng.random_range(0.0..0.25)));
            self.cluster.heal()?;
            sleep(self.hold.mul_f64(self.rng.random_range(0.0..0.25)));
        }
        Ok(names.join(" "))
    }

    fn damage(&mut self, damage: Damage) -> Result<String> {
        let mut file = String::new();
        let node = self.swap_disk(|nemesis| {
            let path = nemesis
                .cluster
                .damage(&nemesis.unlucky, damage, &mut nemesis.rng)?;
            file = path.file_name().unwrap_or_default().display().to_string();
            Ok(())
        })?;
        Ok(format!("{node}: {file}"))
    }

    fn roll_back(&mut self, cut_off: bool) -> Result<String> {
        if self.old_disk.is_none() {
            self.swap_disk(|_| Ok(()))?;
            sleep(self.hold);
        }
        if cut_off {
            let dc = self.cluster.node(&self.unlucky).dc.clone();
            self.cluster.cut_off(&self.cluster.names_in(&dc))?;
        }
        let node = self.swap_disk(|n| {
            n.cluster
                .roll_back(n.old_disk.as_ref().context("no old disk")?)
        })?;
        if cut_off {
            sleep(self.hold);
            self.cluster.heal()?;
        }
        Ok(node)
    }

    /// Restarts the unlucky node at once, so that it is back before anyone has missed it.
    fn swap_disk(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<String> {
        self.cluster.kill(&self.unlucky)?;
        if self.old_disk.is_none() {
            self.old_disk = Some(self.cluster.copy_disk(&self.unlucky)?);
        }
        change(self)?;
        self.cluster.restart(&self.unlucky)?;
        Ok(self.unlucky.clone())
    }

    /// Starts a new node in a data center, and asks one of the old ones to leave.
    fn swap_node(&mut self, dc: &[String], recorder: &Recorder) -> Result<String> {
        let needed =
            |name: &String| *name == self.unlucky || Some(name) == self.small_disk.as_ref();
        let leaver = dc.iter().find(|name| !needed(name));
        let joiner = self.cluster.join(&self.cluster.node(&dc[0]).dc.clone())?;
        recorder.retarget(self.cluster.targets());
        let Some(leaver) = leaver else {
            return Ok(format!("{joiner} joins"));
        };
        self.cluster.leave(leaver)?;
        Ok(format!("{joiner} joins, {leaver} leaves"))
    }

    fn finish_moves(&mut self, recorder: &Recorder) -> Result<()> {
        self.cluster.settle()?;
        recorder.retarget(self.cluster.targets());
        Ok(())
    }
}
