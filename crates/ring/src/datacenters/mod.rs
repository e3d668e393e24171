//! Which data centers a cluster has, and how one comes or goes while it serves.
//!
//! A read finds a write if it hears more voters than may lack that. So as a data center comes, R rises before more owners may lack
//! a write. As one goes, fewer may lack a write, and the earlier writes are spread, before R falls. `terms` has the numbers.
//!
//! Voters count together only under the same terms. A `change` takes its next step once so few members have yet to take up
//! the last that they make no quorum. So only neighbouring steps are ever in force together, which `model` checks to be safe.

mod change;
#[cfg(test)]
mod model;
mod terms;

use std::cmp::Reverse;

pub use self::change::{Change, Step, Verb};
pub use self::terms::{Extra, Terms, quorums};
use crate::{Layout, Members, NodeId, Phase};

pub const MAX_DATACENTERS: usize = 16;
pub const MAX_REPLICAS: usize = 32;

/// What a data center's nodes are to the keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// They own nothing: the data center is new, or retired.
    Idle,
    /// They are owners, but do not count toward N.
    Spare,
    Counted,
}

/// A pure function of the layout and the member list.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Datacenters {
    /// The layout's, then those that changes name, and then any that only a member does. Retired ones keep their places.
    names: Vec<String>,
    roles: Vec<Role>,
    /// How many of them the layout or a change names.
    known: usize,
    replicas_per_dc: usize,
    terms: Terms,
    mark: u64,
    change: Option<Change>,
    /// The order to retire the very data center that is being added.
    cancellation: Option<Change>,
    last_number: u32,
}

impl Datacenters {
    pub fn new(layout: &Layout, members: &Members) -> Self {
        let mut changes = Vec::from_iter(members.all().filter_map(|(_, it)| Change::of(it)));
        changes.sort_unstable();
        let mut all = Self {
            names: layout.datacenters.clone(),
            roles: vec![Role::Counted; layout.datacenters.len()],
            known: 0,
            replicas_per_dc: layout.replicas_per_dc,
            terms: Terms::at_rest(layout.replicas()),
            mark: 0,
            change: under_way(&changes).cloned(),
            cancellation: None,
            last_number: changes.last().map_or(0, |it| it.number),
        };
        for change in &changes {
            let dc = all.list(&change.dc);
            if change.step == Step::Done && all.allows(change) {
                all.roles[dc] = if change.verb == Verb::Add {
                    Role::Counted
                } else {
                    Role::Idle
                };
            }
        }
        all.known = all.names.len();
        members.present().for_each(|(_, it)| _ = all.list(&it.dc));

        all.change = all.change.take().filter(|it| all.allows(it));
        all.cancellation = (all.change.as_ref())
            .and_then(|change| changes.iter().find(|it| cancels(it, change)).cloned());
        let at_first = all.terms;
        all.terms = all.take_step();
        all.mark = all.terms.mark() ^ at_first.mark();
        all
    }

    fn list(&mut self, name: &str) -> usize {
        self.index_of(name).unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.roles.push(Role::Idle);
            self.names.len() - 1
        })
    }

    /// Gives the data center of the change that is under way its role.
    fn take_step(&mut self) -> Terms {
        let each = self.replicas_per_dc;
        let before = self.counted().count() * each;
        let Some(change) = self.change.as_ref().filter(|it| it.step > Step::Ordered) else {
            return Terms::at_rest(before);
        };
        let (role, terms) = match (change.verb, change.step) {
            (Verb::Add, Step::First) => (Role::Spare, Terms::filling(before, each)),
            (Verb::Add, _) => (Role::Counted, Terms::counted(before + each, each)),
            (Verb::Retire, _) => (Role::Spare, Terms::retiring(before - each, each)),
        };
        let dc = self.index_of(&change.dc).expect("every change's is listed");
        self.roles[dc] = role;
        terms
    }

    /// Whether the change makes sense, given those that are done.
    pub fn allows(&self, change: &Change) -> bool {
        let (count, counts) = (
            self.counted().count(),
            self.role_of(&change.dc) == Role::Counted,
        );
        match change.verb {
            Verb::Add => {
                !counts
                    && count < MAX_DATACENTERS
                    && (count + 1) * self.replicas_per_dc <= MAX_REPLICAS
            }
            Verb::Retire => counts && count > 1,
        }
    }

    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|it| it == name)
    }

    /// Whether the cluster has a data center of this name, or has had.
    pub fn knows(&self, name: &str) -> bool {
        self.index_of(name).is_some_and(|it| it < self.known)
    }

    pub fn role(&self, dc: usize) -> Role {
        self.roles[dc]
    }

    pub fn role_of(&self, name: &str) -> Role {
        self.index_of(name).map_or(Role::Idle, |it| self.role(it))
    }

    /// Those that count toward N.
    pub fn counted(&self) -> impl Iterator<Item = usize> {
        (0..self.roles.len()).filter(|it| self.role(*it) == Role::Counted)
    }

    /// Whether a previous owner there may count toward reads. A spare counts toward writes before it votes, so its predecessor
    /// may lack full writes. Throughout a change, some members may take the data center for a spare.
    ///
    /// That does no harm if every read hears the only other seat, which has every full write.
    pub fn may_have_caretakers(&self, dc: usize) -> bool {
        let is_changing = self.change().is_some_and(|it| it.dc == self.names[dc]);
        let hears_both = (self.terms.seats, self.terms.votes()) == (2, 2);
        self.role(dc) != Role::Idle && (!is_changing || hears_both)
    }

    /// Those that an operator is shown: all but the retired ones that have no nodes left.
    pub fn in_use(&self, members: &Members) -> Vec<String> {
        let is_in_use = |name: &&String| {
            self.role_of(name) != Role::Idle
                || self.change.as_ref().is_some_and(|it| it.dc == **name)
                || members.present().any(|(_, it)| it.dc == **name)
        };
        self.names.iter().filter(is_in_use).cloned().collect()
    }

    pub fn terms(&self) -> Terms {
        self.terms
    }

    /// R and W, which are the cluster file's until a change has been ordered.
    pub fn quorums(&self, configured: (usize, usize)) -> (usize, usize) {
        if self.have_changed() {
            (self.terms.r, self.terms.w)
        } else {
            configured
        }
    }

    /// Rises with each step of each change.
    pub fn stage(&self) -> u64 {
        let (number, step) = (self.change.as_ref())
            .map_or((self.last_number, Step::Done), |it| (it.number, it.step));
        u64::from(number) * Step::ALL.len() as u64 + step as u64
    }

    pub fn have_changed(&self) -> bool {
        self.last_number > 0
    }

    /// Part of every [digest of owners](crate::Owners::digest). It is zero under the terms that the cluster was founded with.
    pub(crate) fn mark(&self) -> u64 {
        self.mark
    }

    /// There is one at a time.
    pub fn change(&self) -> Option<&Change> {
        self.change.as_ref()
    }

    /// Whether the data center that is being added is not wanted after all, and will go as soon as its nodes have.
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_some() && self.change().is_some_and(|it| it.step < Step::Second)
    }

    pub fn next_number(&self) -> u32 {
        self.last_number.saturating_add(1)
    }

    /// What the change will be once enough members are [ready](Self::are_enough). `None` while it waits for nodes to join or go.
    pub fn next_step(&self, members: &Members) -> Option<Change> {
        let change = self.change()?;
        if self.is_cancelled() {
            let is_empty = members.present().all(|(_, it)| it.dc != change.dc);
            return Some(Change {
                step: Step::Done,
                ..self.cancellation.clone()?
            })
            .filter(|_| is_empty);
        }
        let has = |dc: &str, nodes: usize| {
            let active = members
                .present()
                .filter(|(_, it)| it.dc == dc && it.phase == Phase::Active);
            active.count() >= nodes.max(self.replicas_per_dc)
        };
        let has_nodes = match (change.verb, change.step) {
            (Verb::Add, Step::Ordered) => has(&change.dc, change.nodes as usize),
            (Verb::Add, Step::First) => has(&change.dc, 0),
            (Verb::Add, _) => true,
            (Verb::Retire, _) => {
                (self.counted().map(|it| &self.names[it])).all(|it| *it == change.dc || has(it, 0))
            }
        };
        has_nodes.then(|| Change {
            step: Step::ALL[change.step as usize + 1],
            ..change.clone()
        })
    }

    /// Whether the owners that outlast a retiring data center must sync with each other, because fewer of them may lack a write.
    pub fn needs_syncs(&self) -> bool {
        self.change().is_some_and(|it| it.verb == Verb::Retire)
            && self.with_it().mark() != self.without_it().mark()
    }

    /// Whether those that are not ready for the next step are too few to make a quorum under the last. Usually one may be down,
    /// or all of a data center that is retiring.
    ///
    /// A retirement also needs over half of all members. Otherwise the two sides of a split could retire each other.
    pub fn are_enough(&self, members: &Members, is_ready: impl Fn(NodeId) -> bool) -> bool {
        let Some(change) = self.change() else {
            return false;
        };
        let (mut inside, mut outside) = (0, 0);
        for (_, member) in members.present().filter(|(id, _)| !is_ready(*id)) {
            *(if member.dc == change.dc {
                &mut inside
            } else {
                &mut outside
            }) += 1;
        }
        match change.verb {
            Verb::Add => {
                inside + outside < self.without_it().r
                    && (inside == 0 || change.step == Step::Second)
            }
            Verb::Retire => {
                inside.min(self.replicas_per_dc) + outside < self.with_it().r
                    && (outside == 0 || !self.needs_syncs())
                    && 2 * (inside + outside) < members.present().count()
            }
        }
    }

    /// The terms at rest, without the data center that is changing.
    fn without_it(&self) -> Terms {
        let stays = |dc: &usize| self.change().is_none_or(|it| it.dc != self.names[*dc]);
        Terms::at_rest(self.counted().filter(stays).count() * self.replicas_per_dc)
    }

    fn with_it(&self) -> Terms {
        Terms::at_rest(self.without_it().replicas + self.replicas_per_dc)
    }
}

fn cancels(order: &Change, change: &Change) -> bool {
    (change.verb, order.verb) == (Verb::Add, Verb::Retire)
        && order.dc == change.dc
        && order.number > change.number
}

/// Orders that were given to two nodes at once are taken one at a time, and one that is overtaken before it has begun lapses.
fn under_way(changes: &[Change]) -> Option<&Change> {
    let begun = changes.iter().filter(|it| it.step > Step::Ordered);
    let last_begun = begun.map(|it| it.number).max();
    let is_live = |change: &&Change| {
        let is_cancelled = || {
            changes
                .iter()
                .any(|it| it.step == Step::Done && cancels(it, change))
        };
        match change.step {
            Step::Ordered => Some(change.number) > last_begun,
            Step::First | Step::Second => !is_cancelled(),
            Step::Done => false,
        }
    };
    changes
        .iter()
        .filter(is_live)
        .min_by_key(|it| Reverse(it.step))
}
