//! Delay, loss and cuts between nodes, through `PUT /v1/admin/links`.

use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_checker::FaultKind;
use serde_json::{Value, json};

use crate::Cluster;

/// The links between data centers. The default has no delay and no loss.
#[derive(Clone, Copy, Debug, Default)]
pub struct Links {
    /// From the first data center to the second, the second to the third, and the first to the third.
    pub round_trips_ms: [u64; 3],
    pub jitter_ms: u64,
    pub loss: f64,
}

impl Links {
    pub const REGIONAL: Self = Self { round_trips_ms: [12, 20, 28], jitter_ms: 2, loss: 0.001 };
    pub const CONTINENTAL: Self = Self { round_trips_ms: [40, 60, 80], jitter_ms: 2, loss: 0.001 };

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
        self.spec.links = links;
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

    /// Delays all that passes between these nodes and the others, by this much each way.
    pub fn slow_down(&mut self, names: &[impl AsRef<str>], delay: Duration) -> Result<()> {
        let (near, far) = (owned(names), self.names_except(names));
        for (from, to) in [(near.clone(), far.clone()), (far, near)] {
            let pairs = from.iter().flat_map(|sender| to.iter().map(|to| (sender.clone(), to.clone())));
            self.slow_links.extend(pairs.map(|pair| (pair, delay.as_millis() as u64)));
            self.begin(FaultKind::SlowLink { from, to });
        }
        self.shape_all()
    }

    /// Ends every cut, and all slowing down.
    pub fn heal(&mut self) -> Result<()> {
        self.cuts.clear();
        self.slow_links.clear();
        self.shape_all()?;
        self.end(|kind| matches!(kind, FaultKind::Cut { .. } | FaultKind::SlowLink { .. }));
        Ok(())
    }

    /// Cuts a new node off from whatever an old one is cut off from.
    pub(crate) fn share_cuts(&mut self, old: &str, new: &str) -> Result<()> {
        let to: Vec<_> = self.cuts.iter().filter(|(from, _)| from == old).map(|(_, to)| to.clone()).collect();
        let from: Vec<_> =
            self.cuts.iter().filter(|(_, to)| to == old).map(|(from, _)| from.clone()).collect();
        if !to.is_empty() || !from.is_empty() {
            self.note_cut(vec![new.into()], to);
            self.note_cut(from, vec![new.into()]);
        }
        self.shape_all()
    }

    fn note_cut(&mut self, from: Vec<String>, to: Vec<String>) {
        for sender in &from {
            self.cuts.extend(to.iter().map(|receiver| (sender.clone(), receiver.clone())));
        }
        self.begin(FaultKind::Cut { from, to });
    }

    fn shape_all(&self) -> Result<()> {
        for node in self.nodes.iter().filter(|node| node.is_running()) {
            // One that was asked to leave may be gone at any moment.
            self.shape(&node.name).or_else(|error| if node.member { Err(error) } else { Ok(()) })?;
        }
        Ok(())
    }

    /// The delay and loss between a node and the other data centers. It must have them from its first packet,
    /// or it and its peers learn round trips that are too short, and take every later reply for a late one.
    pub(crate) fn delays(&self, name: &str) -> Vec<Value> {
        let (shaping, datacenters) = (self.spec.links, &self.spec.datacenters);
        let own = datacenters.iter().position(|dc| *dc == self.node(name).dc).unwrap_or(0);
        let mut links = Vec::new();
        for (other, dc) in datacenters.iter().enumerate().filter(|(other, _)| *other != own) {
            let delay_ms = shaping.round_trip_ms(own, other) / 2;
            if delay_ms > 0 || shaping.loss > 0.0 {
                links.push(link(dc, delay_ms, shaping.jitter_ms / 2, shaping.loss, false));
            }
        }
        links
    }

    /// Tells one node how to treat what it sends.
    pub(crate) fn shape(&self, name: &str) -> Result<()> {
        let mut links = self.delays(name);
        links.extend(
            self.cuts.iter().filter(|(from, _)| from == name).map(|(_, to)| link(to, 0, 0, 0.0, true)),
        );
        let slow = self.slow_links.iter().filter(|(pair, _)| pair.0 == name && !self.cuts.contains(*pair));
        links.extend(slow.map(|((_, to), &delay_ms)| link(to, delay_ms, 0, 0.0, false)));
        let answer = self.client(name).send_json("PUT", "/v1/admin/links", &[], &json!({"links": links}))?;
        answer.json().map(drop).with_context(|| format!("cannot shape the links of {name}"))
    }
}

fn link(to: &str, delay_ms: u64, jitter_ms: u64, loss: f64, cut: bool) -> Value {
    json!({"to": to, "delay_ms": delay_ms, "jitter_ms": jitter_ms, "loss": loss, "cut": cut})
}

fn owned(names: &[impl AsRef<str>]) -> Vec<String> {
    names.iter().map(|name| name.as_ref().into()).collect()
}
