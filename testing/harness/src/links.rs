//! Delay, loss and cuts between nodes, each noted for the checker.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use cartwheel_checker::FaultKind;
use cartwheel_launcher::{Route, Shaping};

use crate::Cluster;

/// The links between data centers. The default has no delay and no loss.
#[derive(Clone, Copy, Debug, Default)]
pub struct Links {
    /// The round trips between data centers, in this order: first and second, second and third, first and third.
    pub round_trips_ms: [u64; 3],
    pub jitter_ms: u64,
    pub loss: f64,
}

impl Links {
    pub const REGIONAL: Self = Self {
        round_trips_ms: [12, 20, 28],
        jitter_ms: 2,
        loss: 0.001,
    };
    /// On the other links a write reaches every owner before it is answered, so not even R = 1 reads stale.
    pub const ONE_SLOW: Self = Self {
        round_trips_ms: [12, 20, 120],
        ..Self::REGIONAL
    };
    pub const CONTINENTAL: Self = Self {
        round_trips_ms: [40, 60, 80],
        jitter_ms: 2,
        loss: 0.001,
    };

    /// The shaping of each direction between two data centers, leaving out those with no delay and no loss.
    fn routes(&self, datacenters: &[String]) -> BTreeMap<Route, Shaping> {
        let mut routes = BTreeMap::new();
        for (a, from) in datacenters.iter().enumerate() {
            for (b, to) in datacenters.iter().enumerate().filter(|&(b, _)| b != a) {
                let delay_ms = (self.round_trip_ms(a, b) / 2) as f64;
                if delay_ms > 0.0 || self.loss > 0.0 {
                    let shaping = Shaping {
                        delay_ms,
                        jitter_ms: (self.jitter_ms / 2) as f64,
                        loss: self.loss,
                    };
                    routes.insert(Route::new(from, to), shaping);
                }
            }
        }
        routes
    }

    fn round_trip_ms(&self, a: usize, b: usize) -> u64 {
        match (a.min(b), a.max(b)) {
            (0, 1) => self.round_trips_ms[0],
            (1, 2) => self.round_trips_ms[1],
            _ => self.round_trips_ms[2],
        }
    }
}

impl Cluster {
    pub fn set_links(&mut self, links: Links) -> Result<()> {
        self.launcher.network.between_datacenters = links.routes(&self.spec.datacenters);
        self.shape_all()
    }

    /// Drops what `from` sends to `to`, and not the reverse. A node that starts while cut can send
    /// for a moment, until it has been told.
    pub fn cut_one_way(&mut self, from: &[impl AsRef<str>], to: &[impl AsRef<str>]) -> Result<()> {
        self.note_cut(owned(from), owned(to));
        self.shape_all()
    }

    /// Cuts both ways between these nodes and all the others.
    pub fn cut_off(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let others = self.names_except(names);
        self.note_cut(owned(names), others.clone());
        self.note_cut(others, owned(names));
        self.shape_all()
    }

    /// Cuts each group off from all other nodes, in place of the cuts so far. A link that is cut in both never works meanwhile.
    pub fn cut_off_only(&mut self, groups: &[Vec<String>]) -> Result<()> {
        self.launcher.network.cuts.clear();
        self.end(|kind| matches!(kind, FaultKind::Cut { .. }));
        for group in groups {
            let others = self.names_except(group);
            self.note_cut(group.clone(), others.clone());
            self.note_cut(others, group.clone());
        }
        self.shape_all()
    }

    /// Delays all that passes between these nodes and the others, by this much each way.
    pub fn slow_down(&mut self, names: &[impl AsRef<str>], delay: Duration) -> Result<()> {
        let (near, far) = (owned(names), self.names_except(names));
        for (from, to) in [(near.clone(), far.clone()), (far, near)] {
            let shaping = Shaping {
                delay_ms: delay.as_millis() as f64,
                ..Shaping::default()
            };
            self.launcher
                .network
                .between_nodes
                .extend(routes(&from, &to).map(|route| (route, shaping)));
            self.begin(FaultKind::SlowLink { from, to });
        }
        self.shape_all()
    }

    /// Ends every cut, and all slowing down.
    pub fn heal(&mut self) -> Result<()> {
        self.launcher.network.cuts.clear();
        self.launcher.network.between_nodes.clear();
        self.shape_all()?;
        self.end(|kind| matches!(kind, FaultKind::Cut { .. } | FaultKind::SlowLink { .. }));
        Ok(())
    }

    /// Cuts a new node off from whatever an old one is cut off from.
    pub(crate) fn share_cuts(&mut self, old: &str, new: &str) -> Result<()> {
        let cuts = || self.network.cuts.iter();
        let to: Vec<_> = cuts()
            .filter(|cut| cut.from == old)
            .map(|cut| cut.to.clone())
            .collect();
        let from: Vec<_> = cuts()
            .filter(|cut| cut.to == old)
            .map(|cut| cut.from.clone())
            .collect();
        if to.is_empty() && from.is_empty() {
            return Ok(());
        }
        self.note_cut(vec![new.into()], to);
        self.note_cut(from, vec![new.into()]);
        self.shape_all()
    }

    fn note_cut(&mut self, from: Vec<String>, to: Vec<String>) {
        self.launcher.network.cuts.extend(routes(&from, &to));
        self.begin(FaultKind::Cut { from, to });
    }
}

/// The route from each of these nodes to each of those.
fn routes(from: &[String], to: &[String]) -> impl Iterator<Item = Route> {
    from.iter()
        .flat_map(move |from| to.iter().map(move |to| Route::new(from, to)))
}

fn owned(names: &[impl AsRef<str>]) -> Vec<String> {
    names.iter().map(|name| name.as_ref().into()).collect()
}
