//! The small print: when the faults let the store refuse a write, lose it or apply it twice.

use crate::{Fault, FaultKind, History, Operation, Outcome, Request, SECOND, Setup, Time};

/// How long an idempotency key is promised to be remembered.
const RETRY_WINDOW: Time = 120 * SECOND;

pub(crate) struct Excuses<'h> {
    setup: &'h Setup,
    faults: &'h [Fault],
    /// In order of time.
    losses: Vec<Loss<'h>>,
    repaired: Vec<Time>,
}

struct Loss<'h> {
    at: Time,
    node: &'h str,
    since: Time,
}

impl<'h> Excuses<'h> {
    pub fn new(history: &'h History) -> Self {
        let mut losses: Vec<_> = (history.faults.iter())
            .filter_map(|fault| match &fault.kind {
                FaultKind::DiskLost { node, since } => Some(Loss { at: fault.start, node, since: *since }),
                _ => None,
            })
            .collect();
        losses.sort_by_key(|loss| loss.at);
        let mut repaired = history.repaired.clone();
        repaired.sort_unstable();
        Self { setup: &history.setup, faults: &history.faults, losses, repaired }
    }

    pub fn loss_times(&self) -> impl Iterator<Item = Time> {
        self.losses.iter().map(|loss| loss.at)
    }

    /// P1: when a write, first sent at `start` and saved on `w` nodes at `end`, may have lost its
    /// last copy. We cannot know which nodes held it, so we assume the worst.
    pub fn may_be_lost_at(&self, start: Time, end: Time, w: u8) -> Option<Time> {
        // Catching up only looks far enough to find writes saved at the configured W.
        let copies = if w < self.setup.w { 1 } else { usize::from(w) };
        let mut marks = self.repaired.iter().filter(|&&mark| mark > end).peekable();
        let mut on_all_owners = false;
        let (mut holders, mut owners) = (Vec::new(), Vec::new());
        for loss in self.losses.iter().filter(|loss| loss.at >= start) {
            while marks.next_if(|&&mark| mark < loss.at).is_some() {
                on_all_owners = true;
                owners.clear();
            }
            if !on_all_owners && loss.since <= end {
                insert(&mut holders, loss.node);
            }
            // However recent its old disk, an owner may lose what a fallback has since let go of.
            insert(&mut owners, loss.node);
            if holders.len() >= copies || owners.len() >= usize::from(self.setup.n) {
                return Some(loss.at);
            }
        }
        None
    }

    /// P2: the nodes that could be reached and could write, all through this operation.
    pub fn reachable(&self, operation: &Operation) -> Vec<&'h str> {
        let coordinator = &operation.coordinator;
        let mut nodes: Vec<&str> = self.setup.nodes.iter().map(String::as_str).collect();
        for fault in self.faults {
            let begun = fault.start <= operation.end;
            let over = fault.end.saturating_add(self.setup.recovery) < operation.start;
            let absent = match &fault.kind {
                FaultKind::Joining(node) if !over => node,
                FaultKind::Leaving(node) if begun => node,
                _ if !begun || over => continue,
                FaultKind::Down(node) | FaultKind::Paused(node) => node,
                FaultKind::DiskFailing(node) | FaultKind::DiskLost { node, .. } => {
                    nodes.retain(|other| other != node);
                    continue;
                }
                FaultKind::Cut { from, to } => {
                    for (near, far) in [(from, to), (to, from)] {
                        if near.contains(coordinator) {
                            nodes.retain(|n| n == coordinator || !far.iter().any(|f| f == n));
                        }
                    }
                    continue;
                }
                FaultKind::Joining(_) | FaultKind::Leaving(_) => continue,
            };
            if absent == coordinator {
                return Vec::new();
            }
            nodes.retain(|other| other != absent);
        }
        nodes
    }

    /// Whether these attempts at one write, in order of time, met anything worse than the crash or
    /// pause of one node, so that a retry may have reached nobody who had heard of the first.
    pub fn may_double(&self, attempts: &[&Operation]) -> bool {
        let start = attempts[0].start;
        let end = attempts.iter().map(|attempt| self.at_rest(attempt)).max().unwrap_or(start);
        let (mut troubled, mut cut, mut forgetful) = (Vec::new(), false, false);
        for fault in self.faults {
            if fault.start > end || fault.end.saturating_add(self.setup.recovery) < start {
                continue;
            }
            match &fault.kind {
                FaultKind::Down(node) | FaultKind::Paused(node) => insert(&mut troubled, node),
                FaultKind::Cut { .. } => cut = true,
                _ => return true,
            }
            forgetful |= matches!(fault.kind, FaultKind::Down(_));
        }
        let surely_heard = !forgetful && self.quorums_met(attempts);
        end.saturating_sub(start) > RETRY_WINDOW || ((cut || troubled.len() > 1) && !surely_heard)
    }

    /// Whether some owner must have saved both a first attempt and, after it, the only retry.
    fn quorums_met(&self, attempts: &[&Operation]) -> bool {
        let owners = |attempt: &Operation| match (&attempt.request, &attempt.outcome) {
            (Request::Write(write), Outcome::Saved { degraded: false }) => write.w,
            _ => 0,
        };
        matches!(attempts, [first, retry] if first.end <= retry.start && owners(first) + owners(retry) > self.setup.n)
    }

    /// An attempt that the client gave up on goes ahead when its paused coordinator wakes.
    fn at_rest(&self, attempt: &Operation) -> Time {
        if attempt.outcome != Outcome::Unanswered {
            return attempt.end;
        }
        let pauses = self.faults.iter().filter(|fault| {
            matches!(&fault.kind, FaultKind::Paused(node) if *node == attempt.coordinator)
                && fault.start <= attempt.end
        });
        let awake = pauses.map(|pause| pause.end).fold(attempt.end, Time::max);
        awake.saturating_add(self.setup.recovery)
    }
}

fn insert<'h>(set: &mut Vec<&'h str>, node: &'h str) {
    if !set.contains(&node) {
        set.push(node);
    }
}
