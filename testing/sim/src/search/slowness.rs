//! The nemesis's ways of making things slow. Some are never healed, and the cluster must settle all the same.

use std::time::Duration;

use super::{World, pick};
use crate::{
    Bottleneck, Cluster, Cpu, DiskSpeed, Host, SlowLink, any_duration, any_number, millis, seconds,
};

impl World {
    /// Round trips of up to eight seconds, at once or by degrees.
    pub(super) fn delay_links(&mut self, host: Host) {
        let creep = self.any_creep();
        let delay = any_duration(&mut self.rng, millis(250), seconds(4));
        let what = if creep.is_zero() {
            "links delayed"
        } else {
            "links delayed by degrees"
        };
        self.impair(
            host,
            what,
            SlowLink {
                delay,
                creep,
                ..SlowLink::default()
            },
        );
    }

    pub(super) fn throttle_links(&mut self, host: Host) {
        // Or a few values of a mebibyte, sharing the link with twenty streams, would need more than the hour allowed.
        let scale = if self.shoppers.has_large_values() {
            32
        } else {
            1
        };
        let bottleneck = Bottleneck {
            bytes_per_second: scale * any_number(&mut self.rng, 16_000, 1_000_000),
            queue: any_duration(&mut self.rng, millis(20), seconds(2)),
        };
        self.impair(
            host,
            "links throttled",
            SlowLink {
                bottleneck: Some(bottleneck),
                ..SlowLink::default()
            },
        );
    }

    /// At these rates a few dozen rows take as long as a cart of many megabytes would on a poor link.
    pub(super) fn throttle_streams(&mut self, host: Host) {
        let scale = if self.shoppers.has_large_values() {
            500
        } else {
            1
        };
        let stream_bytes_per_second = Some(scale * any_number(&mut self.rng, 100, 3200));
        self.impair(
            host,
            "streams throttled",
            SlowLink {
                stream_bytes_per_second,
                ..SlowLink::default()
            },
        );
    }

    /// The simulator's messages are small and never packed together, so its paths must be narrow to matter.
    pub(super) fn narrow_paths(&mut self, host: Host) {
        let largest_datagram = Some(pick(&mut self.rng, &[260, 260, 300, 548, 1252]));
        self.impair(
            host,
            "small MTU",
            SlowLink {
                largest_datagram,
                ..SlowLink::default()
            },
        );
    }

    pub(super) fn slow_disks(&mut self, host: Host) {
        let speed = DiskSpeed {
            fsync: any_duration(&mut self.rng, millis(50), seconds(6)),
            is_steady: self.rng.bool(),
            creep: self.any_creep(),
            bytes_per_second: any_number(&mut self.rng, 200_000, 100_000_000),
        };
        for host in self.with_company(host) {
            self.cluster.limp_disk(host, speed);
            self.perhaps_later(move |cluster| cluster.mend_disk(host));
        }
    }

    /// As a dying disk does, it may be slow first.
    pub(super) fn hang_disks(&mut self, host: Host) {
        let warning = self.any_creep();
        for host in self.with_company(host) {
            if !warning.is_zero() {
                let speed = DiskSpeed {
                    fsync: millis(900),
                    is_steady: true,
                    creep: warning,
                    ..DiskSpeed::default()
                };
                self.cluster.limp_disk(host, speed);
            }
            self.after(warning, move |world| {
                world.cluster.hang_disk(host);
                world.flurry();
                world.perhaps_later(move |cluster| cluster.mend_disk(host));
            });
        }
    }

    pub(super) fn slow_reads(&mut self, host: Host) {
        let per_read = any_duration(&mut self.rng, millis(2), millis(500));
        for host in self.with_company(host) {
            self.cluster.slow_reads(host, per_read);
            self.perhaps_later(move |cluster| cluster.mend_disk(host));
        }
    }

    pub(super) fn hang_reads(&mut self, host: Host) {
        for host in self.with_company(host) {
            self.cluster.hang_reads(host);
            self.perhaps_later(move |cluster| cluster.mend_disk(host));
        }
    }

    pub(super) fn starve(&mut self, host: Host) {
        let per_event = any_duration(&mut self.rng, Duration::from_micros(500), millis(16));
        self.cluster.starve(
            host,
            Cpu {
                per_event,
                per_kib: per_event / 8,
            },
        );
        self.perhaps_later(move |cluster| cluster.mend_cpu(host));
    }

    /// Between some nodes and the rest: one way, the other, or both.
    fn impair(&mut self, host: Host, what: &'static str, link: SlowLink) {
        self.cluster.count_fault(what);
        let (side, rest) = self.any_sides(host);
        let faults = match self.rng.u8(..4) {
            0 => vec![self.cluster.slow_link(&side, &rest, link)],
            1 => vec![self.cluster.slow_link(&rest, &side, link)],
            _ => self.cluster.slow_links_of(&side, link).into(),
        };
        self.after(link.creep, Self::flurry);
        self.perhaps_later(move |cluster| {
            faults
                .into_iter()
                .for_each(|fault| cluster.mend_link(fault))
        });
    }

    fn any_creep(&mut self) -> Duration {
        if self.rng.bool() {
            Duration::ZERO
        } else {
            any_duration(&mut self.rng, seconds(1), seconds(8))
        }
    }

    /// `host`, and half the time another: one slow owner is no test of a write that needs two of three.
    fn with_company(&mut self, host: Host) -> Vec<Host> {
        let dc = self.cluster.dc(host);
        let other = self
            .any_host(|cluster, other| cluster.dc(other) != dc)
            .filter(|_| self.rng.bool());
        [host].into_iter().chain(other).collect()
    }

    /// Ends a fault after some seconds, if the shopping lasts that long.
    fn perhaps_later(&mut self, end: impl FnOnce(&mut Cluster) + 'static) {
        let delay = any_duration(&mut self.rng, millis(500), seconds(16));
        self.after(delay, |world| {
            end(&mut world.cluster);
            world.flurry();
        });
    }
}
