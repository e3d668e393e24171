//! The small print: when the faults let the store refuse a write, be late with it or lose it.

use std::ops::Range;

use crate::{Fault, FaultKind, History, Operation, Outcome, SECOND, Settled, Setup, Time};

/// A node that comes back behind a slow link cannot be told from one that is still away, until a round trip has
/// been made. This is the longest round trip that the store promises to put up with at a stroke.
pub const SLOWEST_NEWS: Time = 8_800 * (SECOND / 1000);

/// How long the news of a degraded write may take, after a fault has ended or a link has turned slow.
pub const NEWS_OF_A_WRITE: Time = 2 * SECOND;

/// An add that takes so long has met a stall.
const STALL: Time = SECOND / 2;

pub(crate) struct Excuses<'h> {
    setup: &'h Setup,
    faults: &'h [Fault],
    /// In order of time.
    losses: Vec<Loss<'h>>,
    repaired: Vec<Time>,
    settled: &'h [Settled],
    /// See [`Excuses::times_in_reach`].
    in_reach: Vec<Range<Time>>,
    /// When the first and the last operation started.
    first_start: Time,
    last_start: Time,
}

struct Loss<'h> {
    at: Time,
    /// The disk could take writes until then.
    until: Time,
    node: &'h str,
    since: Time,
}

impl<'h> Excuses<'h> {
    pub fn new(history: &'h History) -> Self {
        let mut losses: Vec<_> = (history.faults.iter())
            .filter_map(|fault| match &fault.kind {
                FaultKind::DiskLost { node, since, until } => Some(Loss {
                    until: until.unwrap_or(fault.start),
                    at: fault.start,
                    node,
                    since: *since,
                }),
                _ => None,
            })
            .collect();
        losses.sort_by_key(|loss| loss.at);
        let mut repaired = history.repaired.clone();
        repaired.sort_unstable();
        let starts = || history.operations.iter().map(|operation| operation.start);
        let (first_start, last_start) = (starts().min().unwrap_or(0), starts().max().unwrap_or(0));
        let History {
            setup,
            faults,
            settled,
            ..
        } = history;
        Self {
            setup,
            faults,
            losses,
            repaired,
            settled,
            in_reach: times_in_reach(history),
            first_start,
            last_start,
        }
    }

    /// The times at which any write that is on W nodes has a copy within every coordinator's reach.
    pub fn times_in_reach(&self) -> &[Range<Time>] {
        &self.in_reach
    }

    /// Whether a write that is on W nodes has a copy within the reach of one read, whatever else is cut or slow.
    pub fn is_in_reach_of(&self, read: &Operation, write: &Operation) -> bool {
        let since = read.start.saturating_sub(NEWS_OF_A_WRITE);
        let has_just_slowed = |fault: &Fault| {
            matches!(fault.kind, FaultKind::SlowLink { .. })
                && (since..=read.end).contains(&fault.start)
        };
        let reached = self.unhindered(&read.coordinator, since, read.end, |kind| {
            !kind.is_slowness()
        });
        let strangers = self.cut_off_from(write);
        let may_hide = |node: &&String| {
            !reached.contains(&node.as_str()) && !strangers.contains(&node.as_str())
        };
        // A history that names no nodes says nothing of reach.
        !reached.is_empty()
            && self.setup.nodes.iter().filter(may_hide).count() < self.setup.w.into()
            && !self.faults.iter().any(has_just_slowed)
            && !self.may_owners_change(write.start, read.end)
    }

    /// Nodes that cannot be among the W that saved a write: its coordinator's side of a split heard nothing from them meanwhile.
    fn cut_off_from(&self, write: &Operation) -> Vec<&'h str> {
        let nodes = &self.setup.nodes;
        let beyond = |fault: &'h Fault| match &fault.kind {
            FaultKind::Cut { from, to }
                if fault.start.saturating_add(NEWS_OF_A_WRITE) <= write.start
                    && write.end.saturating_add(NEWS_OF_A_WRITE) <= fault.end
                    && !from.contains(&write.coordinator)
                    && nodes.iter().all(|it| from.contains(it) || to.contains(it)) =>
            {
                &from[..]
            }
            _ => &[],
        };
        self.faults
            .iter()
            .flat_map(beyond)
            .map(String::as_str)
            .collect()
    }

    pub fn first_loss_from(&self, start: Time) -> Option<Time> {
        self.losses
            .iter()
            .map(|loss| loss.at)
            .find(|&at| at >= start)
    }

    pub fn second_loss_from(&self, start: Time) -> Option<Time> {
        let times = self.losses.iter().map(|loss| loss.at);
        times.filter(|&at| at >= start).nth(1)
    }

    /// The latest time at which a write that reads first may make its read. A node makes no such write once it can
    /// see that the client has hung up, whatever held up the read.
    pub fn may_read_until(&self, operation: &Operation) -> Time {
        match operation.outcome {
            Outcome::Unanswered => operation.end.saturating_add(self.setup.hang_up),
            _ => operation.end,
        }
    }

    /// P1: when a write, first sent at `start` and saved on `w` nodes at `end`, may have lost its
    /// last copy. We cannot know which nodes held it, so we assume the worst.
    pub fn may_be_lost_at(&self, start: Time, end: Time, w: u8) -> Option<Time> {
        self.may_be_lost_without(&[], start, end, w)
    }

    /// The same, for the attempt that saved it.
    pub fn may_lose(&self, start: Time, attempt: &Operation, w: u8) -> Option<Time> {
        let lost = self.may_be_lost_at(start, attempt.end, w)?;
        // Repair may pass over a write with fewer copies. A retry may count on the copies of an earlier attempt.
        match w < self.setup.w || start < attempt.start {
            true => Some(lost),
            false => self.may_be_lost_without(&self.cut_off_from(attempt), start, attempt.end, w),
        }
    }

    fn may_be_lost_without(
        &self,
        strangers: &[&str],
        start: Time,
        end: Time,
        w: u8,
    ) -> Option<Time> {
        // Catching up only looks far enough to find writes saved at the configured W.
        let copies = if w < self.setup.w { 1 } else { w };
        self.disks_lost_at(start, end, copies, &self.repaired, strangers)
    }

    /// The same for what repair does not spread, and catching up does not look for.
    pub fn all_disks_lost_at(&self, start: Time, end: Time, w: u8) -> Option<Time> {
        self.disks_lost_at(start, end, w, &[], &[])
    }

    fn disks_lost_at(
        &self,
        start: Time,
        end: Time,
        copies: u8,
        repaired: &[Time],
        strangers: &[&str],
    ) -> Option<Time> {
        let mut marks = repaired.iter().filter(|&&mark| mark >= end).peekable();
        let mut on_all_owners = false;
        let (mut holders, mut owners) = (Vec::new(), Vec::new());
        for loss in self.losses.iter().filter(|loss| loss.until >= start) {
            while marks.next_if(|&&mark| mark < loss.at).is_some() {
                on_all_owners = true;
                owners.clear();
            }
            if !on_all_owners && loss.since <= end && !strangers.contains(&loss.node) {
                insert(&mut holders, loss.node);
            }
            // However recent its old disk, an owner may lose what a fallback has since let go of.
            insert(&mut owners, loss.node);
            if holders.len() >= usize::from(copies) || owners.len() >= usize::from(self.setup.n) {
                return Some(loss.at);
            }
        }
        None
    }

    /// P2: the nodes that a coordinator could reach and that could write, however slowly, all the while.
    pub fn reachable(&self, coordinator: &String, start: Time, end: Time) -> Vec<&'h str> {
        let is_break = |kind: &FaultKind| !kind.is_slowness();
        let known = self.unhindered(
            coordinator,
            start.saturating_sub(SLOWEST_NEWS),
            end,
            is_break,
        );
        let near = self.unhindered(coordinator, start, end, |kind| {
            matches!(kind, FaultKind::SlowLink { .. })
        });
        let mut nodes = self.unhindered(coordinator, start, end, is_break);
        nodes.retain(|node| known.contains(node) || near.contains(node));
        nodes
    }

    /// Those of them that had no reason to be late.
    pub fn prompt(&self, coordinator: &String, start: Time, end: Time) -> Vec<&'h str> {
        self.unhindered(coordinator, start, end, |_| true)
    }

    fn unhindered(
        &self,
        coordinator: &String,
        start: Time,
        end: Time,
        hinders: impl Fn(&FaultKind) -> bool,
    ) -> Vec<&'h str> {
        let mut nodes: Vec<&str> = self.setup.nodes.iter().map(String::as_str).collect();
        for fault in self.faults.iter().filter(|fault| hinders(&fault.kind)) {
            let begun = fault.start <= end;
            let over = fault.end.saturating_add(self.setup.recovery) < start;
            let absent = match &fault.kind {
                FaultKind::Joining(node) if !over => node,
                FaultKind::Leaving(node) if begun => node,
                _ if !begun || over => continue,
                FaultKind::Down(node) | FaultKind::Paused(node) | FaultKind::Slow(node) => node,
                FaultKind::DiskFailing(node)
                | FaultKind::SlowDisk(node)
                | FaultKind::DiskLost { node, .. } => {
                    nodes.retain(|other| other != node);
                    continue;
                }
                FaultKind::Cut { from, to } | FaultKind::SlowLink { from, to } => {
                    for (near, far) in [(from, to), (to, from)] {
                        if near.contains(coordinator) {
                            nodes.retain(|n| n == coordinator || !far.iter().any(|f| f == n));
                        }
                    }
                    continue;
                }
                FaultKind::Joining(_)
                | FaultKind::Leaving(_)
                | FaultKind::Replaced(_)
                | FaultKind::WrongClock(_)
                | FaultKind::RevertedUnwitnessed(_) => continue,
            };
            if absent == coordinator {
                return Vec::new();
            }
            nodes.retain(|other| other != absent);
        }
        nodes
    }

    /// Whether two quorums of a key's owners, so far apart, may have no disk in common whatever their size.
    pub fn may_owners_change(&self, start: Time, end: Time) -> bool {
        self.faults.iter().any(|fault| {
            (fault.kind.changes_owners() || matches!(fault.kind, FaultKind::DiskLost { .. }))
                && fault.start <= end
                && fault.end.saturating_add(self.setup.recovery) >= start
        })
    }

    /// When a degraded read may come to lack a write that reached all the owners between `since` and `until`: a former
    /// owner, cut off, may answer from its own copy, which it keeps until it has handed it off. So may an owner
    /// that was put back to a memory snapshot, and has no witness.
    pub fn may_have_former_owner_at(&self, since: Time, until: Time) -> Option<Time> {
        let ring_changes = self.faults.iter().filter(|fault| {
            fault.kind.changes_owners()
                && (fault.start <= until || matches!(fault.kind, FaultKind::RevertedUnwitnessed(_)))
                && (fault.end.saturating_add(self.setup.recovery) >= since
                    || self.may_have_left_copies(fault, since))
        });
        ring_changes.map(|fault| fault.start).min()
    }

    fn may_have_left_copies(&self, ring_change: &Fault, at: Time) -> bool {
        let mut handed_off = self
            .settled
            .iter()
            .map(|settled| settled.from)
            .chain(self.repaired.iter().copied());
        ring_change.end >= self.first_start
            && !handed_off.any(|time| (ring_change.end..=at).contains(&time))
    }

    /// Whether no fault overlapped the operation, or had just ended.
    pub fn is_calm(&self, operation: &Operation) -> bool {
        self.faults.iter().all(|fault| {
            matches!(fault.kind, FaultKind::WrongClock(_))
                || fault.start > operation.end
                || fault.end.saturating_add(SLOWEST_NEWS) < operation.start
        })
    }

    /// Whether a write may have been saved without any owner that is fit to answer reads. One that has waited for
    /// its owners in vain has met a stall of the machine, which is a fault that nobody records.
    pub fn may_lack_owners(&self, write: &Operation) -> bool {
        !self.is_calm(write) || write.end.saturating_sub(write.start) >= STALL
    }

    /// Whether anything was slow, down or cut off. A fault with no end lasts as long as the history.
    pub fn is_troubled_at(&self, at: Time) -> bool {
        self.faults.iter().any(|fault| {
            let end = if fault.end == Time::MAX {
                self.last_start
            } else {
                fault.end
            };
            (fault.start..=end).contains(&at)
        })
    }
}

/// No link is in trouble then, no processor is slow, and too few nodes are away to hold all of a write or to make up a
/// read quorum that has yet to hear of it.
fn times_in_reach(History { setup, faults, .. }: &History) -> Vec<Range<Time>> {
    let span = |fault: &Fault| fault.start..fault.end.saturating_add(NEWS_OF_A_WRITE);
    let is_in_reach = |at: Time| {
        let mut away = Vec::new();
        for fault in faults.iter().filter(|fault| span(fault).contains(&at)) {
            match &fault.kind {
                FaultKind::Down(node)
                | FaultKind::Paused(node)
                | FaultKind::DiskFailing(node)
                | FaultKind::DiskLost { node, .. } => insert(&mut away, node),
                FaultKind::Cut { .. }
                | FaultKind::SlowLink { .. }
                | FaultKind::Slow(_)
                | FaultKind::Replaced(_)
                | FaultKind::RevertedUnwitnessed(_) => return false,
                FaultKind::SlowDisk(_)
                | FaultKind::Joining(_)
                | FaultKind::Leaving(_)
                | FaultKind::WrongClock(_) => {}
            }
        }
        away.len() < setup.w.min(setup.n.saturating_sub(setup.w) + 1).into()
    };
    let ends = faults.iter().map(span).flat_map(|it| [it.start, it.end]);
    let mut changes = Vec::from_iter(ends.chain([0, Time::MAX]));
    changes.sort_unstable();
    changes.dedup();
    let mut times = Vec::<Range<Time>>::new();
    for pair in changes.windows(2).filter(|pair| is_in_reach(pair[0])) {
        match times.last_mut() {
            Some(last) if last.end == pair[0] => last.end = pair[1],
            _ => times.push(pair[0]..pair[1]),
        }
    }
    times
}

fn insert<'h>(set: &mut Vec<&'h str>, node: &'h str) {
    if !set.contains(&node) {
        set.push(node);
    }
}
