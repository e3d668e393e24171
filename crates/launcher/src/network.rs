//! Delay, loss and cuts between nodes. Each node applies them to what it sends.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::Node;

/// One direction between two nodes, or between two data centers.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub from: String,
    pub to: String,
}

impl Route {
    pub fn new(from: &str, to: &str) -> Self {
        Self {
            from: from.into(),
            to: to.into(),
        }
    }
}

/// What happens to the packets on a [`Route`].
#[derive(Clone, Copy, Default, Serialize)]
pub struct Shaping {
    pub delay_ms: f64,
    /// A random extra delay of up to this much.
    pub jitter_ms: f64,
    /// The share of packets lost, from 0 to 1.
    pub loss: f64,
}

/// How the links should behave. Running nodes learn of a change at [`Launcher::shape_all`](crate::Launcher::shape_all).
#[derive(Default)]
pub struct Network {
    pub between_datacenters: BTreeMap<Route, Shaping>,
    /// Routes between nodes that override those between their data centers.
    pub between_nodes: BTreeMap<Route, Shaping>,
    /// Routes between nodes that drop everything. These override both of the above.
    pub cuts: BTreeSet<Route>,
}

/// One entry of `PUT /v1/admin/links`.
#[derive(Serialize)]
pub(crate) struct Link<'a> {
    to: &'a str,
    #[serde(flatten)]
    shaping: Shaping,
    cut: bool,
}

impl Network {
    /// The links from a node to the other data centers.
    pub(crate) fn datacenter_links(&self, node: &Node) -> Vec<Link<'_>> {
        let routes = self
            .between_datacenters
            .iter()
            .filter(|(route, _)| route.from == node.dc);
        routes
            .map(|(route, &shaping)| Link {
                to: &route.to,
                shaping,
                cut: false,
            })
            .collect()
    }

    /// Every link from a node that is not plain.
    pub(crate) fn all_links(&self, node: &Node) -> Vec<Link<'_>> {
        let mut links = self.datacenter_links(node);
        for route in self.cuts.iter().filter(|route| route.from == node.name) {
            links.push(Link {
                to: &route.to,
                shaping: Shaping::default(),
                cut: true,
            });
        }
        for (route, &shaping) in &self.between_nodes {
            if route.from == node.name && !self.cuts.contains(route) {
                links.push(Link {
                    to: &route.to,
                    shaping,
                    cut: false,
                });
            }
        }
        links
    }
}
