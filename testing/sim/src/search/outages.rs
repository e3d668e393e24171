//! Outages that last long enough for pairs to form, one after another, with restarts in them.
//!
//! Only the seeds from [`FIRST_OUTAGE_SEED`](super::FIRST_OUTAGE_SEED) on have these.

use std::time::Duration;

use super::World;
use crate::{Host, millis, seconds};

impl World {
    /// The next may begin before the last has ended, or just as its pairs are parting.
    pub(super) fn plan_outages(&mut self, length: Duration) {
        let mut begins = Duration::ZERO;
        while begins < length {
            let (dc, lasts) = (self.rng.usize(..3), millis(self.rng.u64(5000..15_000)));
            self.after(begins, move |world| world.cut_off(dc, lasts));
            begins += lasts + self.any_time_in(seconds(2));
            begins -= millis(500);
        }
    }

    /// It often comes back to one of the others first, so that writes can reach it and only one of a pair.
    fn cut_off(&mut self, dc: usize, lasts: Duration) {
        self.cluster.count_fault("outage");
        let [away, one, other] = [0, 1, 2].map(|it| self.datacenter((dc + it) % 3));
        self.keep_apart(&away, &[&one[..], &other].concat(), lasts);
        self.after(lasts, move |world| {
            let (later, rest) = if world.rng.bool() {
                (one, other)
            } else {
                (other, one)
            };
            let lasts = world.any_time_in(seconds(6));
            for side in [away, rest] {
                if world.rng.bool() {
                    world.keep_apart(&later, &side, lasts);
                }
            }
        });
    }

    fn keep_apart(&mut self, one: &[Host], other: &[Host], lasts: Duration) {
        let cuts = [self.cluster.cut(one, other), self.cluster.cut(other, one)];
        self.after(lasts, move |world| {
            cuts.into_iter().for_each(|cut| world.cluster.mend(cut));
            world.flurry();
        });
    }

    fn datacenter(&self, dc: usize) -> Vec<Host> {
        Vec::from_iter((self.cluster.hosts()).filter(|it| self.cluster.dc(*it) == dc))
    }

    pub(super) fn kill(&mut self, host: Host) {
        self.cluster.kill(host);
        self.start_later(host);
    }

    pub(super) fn kill_all(&mut self, _: Host) {
        for host in self.cluster.hosts() {
            if self.cluster.node(host).is_some() {
                self.kill(host);
            }
        }
    }
}
