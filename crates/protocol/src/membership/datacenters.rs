//! Which orders to add or retire a data center a node takes, and how the members agree on each [step](cartwheel_ring::Step).
//!
//! While a change can go on, each member that is ready says so once a second, under its member list, to one **teller** in each data
//! center. A teller that has heard enough under its own list announces the next step. Several may, since they announce the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_ring::{Change, Member, NodeId, Role, Step, Verb};

use super::View;
use crate::store::Digest;
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::timing::leases::UNCONFIRMED_TERM;
use crate::{Settings, Time};

const INTERVAL: Duration = millis(1000);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WrongChange {
    #[error("no data center is called {0:?}; `cartwheel status` lists them")]
    Unknown(String),
    #[error("{0} is a data center of this cluster already")]
    Exists(String),
    #[error("{0} is the last data center, so its data would have nowhere to go")]
    Last(String),
    #[error("a cluster can have 16 data centers, and 32 copies of a key")]
    TooMany,
    #[error(
        "data center {0} is still being added or retired, and only one can be at a time; `cartwheel status` says what it waits for"
    )]
    Busy(String),
    #[error(
        "the quorums follow the data centers only from their defaults; set r = {0} and w = {1} in every cluster file, and restart the nodes"
    )]
    Quorums(usize, usize),
    #[error(
        "this node is not in touch with most of the cluster, so nothing was changed; ask another"
    )]
    OutOfTouch,
    #[error("the data centers have changed since this order was signed; give the order again")]
    Outdated,
    #[error(
        "the admission key must sign this order, and this node does not have it; run `cartwheel datacenter` with \
         --admission-key, or with the key's file named in CARTWHEEL_ADMISSION_KEY"
    )]
    Unsigned,
    #[error("the order was not signed by this cluster's admission key")]
    Forged,
}

/// The change that an operator asks for, or `None` if it is under way already.
pub(crate) fn draft_change(
    view: &View,
    settings: &Settings,
    away: &BTreeSet<NodeId>,
    (verb, dc): (Verb, &str),
) -> Result<Option<Change>, WrongChange> {
    let (datacenters, name) = (view.datacenters(), dc.to_owned());
    let smallest = datacenters.counted().map(|it| view.size_of_dc(it)).min();
    let change = Change {
        number: datacenters.next_number(),
        verb,
        dc: name.clone(),
        step: Step::Ordered,
        nodes: smallest.unwrap_or(0).div_ceil(2) as u32,
    };
    let (terms, index) = (datacenters.terms(), datacenters.index_of(dc));
    let is_elsewhere = |it: &&NodeId| Some(view.dc_of(**it)) != index;
    let is_in_touch = 2 * away.iter().filter(is_elsewhere).count()
        < view.present().iter().filter(is_elsewhere).count();
    Err(
        match (datacenters.change(), verb, datacenters.role_of(dc)) {
            (Some(it), Verb::Add, _)
                if it.dc == dc && it.verb == verb && !datacenters.is_cancelled() =>
            {
                return Ok(None);
            }
            (Some(it), Verb::Retire, _) if it.dc == dc => {
                return Ok((it.verb == Verb::Add && !datacenters.is_cancelled()).then_some(change));
            }
            (Some(other), ..) => WrongChange::Busy(other.dc.clone()),
            (None, Verb::Add, Role::Counted) => WrongChange::Exists(name),
            (None, Verb::Retire, Role::Idle) => WrongChange::Unknown(name),
            (None, Verb::Add, _) if !datacenters.allows(&change) => WrongChange::TooMany,
            (None, Verb::Retire, _) if !datacenters.allows(&change) => WrongChange::Last(name),
            _ if (settings.r, settings.w) != (terms.r, terms.w) => {
                WrongChange::Quorums(terms.r, terms.w)
            }
            _ if !view.founded || !is_in_touch => WrongChange::OutOfTouch,
            _ => return Ok(Some(change)),
        },
    )
}

/// One node's part in the steps.
#[derive(Default)]
pub(crate) struct Steps {
    next_word: Time,
    /// The members that have said that they are ready, under which list, and when they last did.
    ready: (Digest, BTreeMap<NodeId, Time>),
}

impl Steps {
    /// Whether the node is to say that it is ready, if it is. By then no lease or acknowledgement from the last step counts.
    pub fn is_due(&mut self, view: &View, now: Time) -> bool {
        let rest = ACKNOWLEDGEMENT_LIFE.max(UNCONFIRMED_TERM);
        if now < self.next_word || view.stepped_at.is_none_or(|it| now - it < rest) {
            return false;
        }
        self.next_word = now + INTERVAL;
        view.datacenters().next_step(view.members()).is_some()
    }

    pub fn tellers(view: &View, away: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let here = || {
            view.present()
                .iter()
                .copied()
                .filter(|it| !away.contains(it))
        };
        (0..view.count_dcs())
            .filter_map(|dc| here().find(|it| view.dc_of(*it) == dc))
            .collect()
    }

    /// Gives the record to announce, once there is one.
    pub fn hear(&mut self, view: &View, from: NodeId, list: Digest, now: Time) -> Option<Member> {
        if self.ready.0 != view.digest() {
            self.ready = (view.digest(), BTreeMap::new());
        }
        let (members, datacenters, ready) = (view.members(), view.datacenters(), &mut self.ready.1);
        // One that has stopped saying so may have restarted on an older disk.
        let is_fresh = |said: Time| now - said < 3 * INTERVAL;
        let is_news = list == view.digest()
            && view.is_present(from)
            && !ready.insert(from, now).is_some_and(is_fresh);
        if !is_news
            || !datacenters.are_enough(members, |it| ready.get(&it).copied().is_some_and(is_fresh))
        {
            return None;
        }
        let change = datacenters.next_step(members)?;
        let listed = members.get(NodeId::of(&change.name()))?;
        Some(change.record(listed.orders.dismissal.clone()))
    }
}
