//! What each line of one cart may hold, going by the commands that were sent to it.
//!
//! `HSET`, `HDEL` and `DEL` are edits: each reads at some moment before its answer, and removes what it saw. So:
//!
//! - A write is surely live once it is saved, if no edit of its line has run since it was sent.
//! - It is surely dead once an edit is saved that was sent after it was saved.
//! - Anything else that was sent may be there or not.
//!
//! A line shows its units and the largest of its sets. With no race the bounds meet, and one edit with no race
//! brings them together again.

use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;

use crate::check::Tick;
use crate::workload::LARGEST_SET;

/// Which saved writes a command must reflect.
#[derive(Clone, Copy, PartialEq)]
pub enum Standard {
    /// Those that were not degraded.
    Firm,
    All,
}

#[derive(Clone, Copy)]
pub enum Action {
    Look,
    Add(u32),
    Set(u32),
    Remove,
}

impl Action {
    pub fn is_edit(self) -> bool {
        matches!(self, Self::Set(_) | Self::Remove)
    }

    fn amount(self) -> Amount {
        let (units, values) = match self {
            Self::Add(units) => (units, 0),
            Self::Set(value) => (0, value),
            Self::Look | Self::Remove => (0, 0),
        };
        Amount { units, values }
    }
}

/// The sums of some adds and of some sets.
#[derive(Clone, Copy, Default)]
struct Amount {
    units: u32,
    values: u32,
}

impl Amount {
    fn with(self, other: Self, combine: fn(u32, u32) -> u32) -> Self {
        Self {
            units: combine(self.units, other.units),
            values: combine(self.values, other.values),
        }
    }
}

/// What the writes of one standard prove about a line.
#[derive(Clone, Copy, Default)]
struct Proven {
    saved: Amount,
    dead: Amount,
    live: u32,
}

/// An edit that finds something already gone need not remove it again. So what it saw is dead to all readers only once
/// each edit that may have gone before it is owed to them too.
#[derive(Clone, Copy, Default)]
struct Account {
    proven: Proven,
    /// Edits that were sent, and are not owed.
    open_edits: u32,
    /// What will be dead once the `awaited` edits, which were open at `claimed`, are owed.
    claim: Amount,
    claimed: Tick,
    awaited: u32,
}

impl Account {
    fn close_edit(&mut self, sent: Tick, now: Tick, saw: Amount) {
        self.open_edits -= 1;
        self.awaited -= u32::from(sent < self.claimed);
        if self.awaited == 0 {
            self.proven.dead = self.proven.dead.with(self.claim, u32::max);
            (self.claim, self.claimed, self.awaited) = (saw, now, self.open_edits);
        }
        if self.open_edits == 0 {
            self.proven.dead = self.proven.dead.with(saw, u32::max);
        }
    }
}

#[derive(Clone, Default)]
struct Line {
    sent: Amount,
    /// By standard.
    accounts: [Account; 2],
    running_edits: u32,
    /// When an edit last began or ended.
    last_edit: Tick,
}

/// One sending of a command.
pub struct Attempt {
    pub action: Action,
    slots: Range<usize>,
    sent: Tick,
    /// For each of its slots and each standard, as it was sent.
    before: SmallVec<[[Proven; 2]; 1]>,
    /// What it wrote is live unless an edit ran after this. None if one ran beside it.
    safe_from: Option<Tick>,
}

pub struct Cart {
    lines: Box<[Line]>,
    now: Tick,
}

impl Cart {
    pub fn new(slots: u8) -> Self {
        Self {
            lines: vec![Line::default(); slots.into()].into(),
            now: 0,
        }
    }

    pub fn slots(&self) -> Range<usize> {
        0..self.lines.len()
    }

    pub fn begin(&mut self, action: Action, slots: Range<usize>) -> Attempt {
        self.now += 1;
        let lines = &mut self.lines[slots.clone()];
        let is_quiet = lines.iter().all(|line| line.running_edits == 0);
        let proven = |line: &Line| line.accounts.map(|it| it.proven);
        let before = lines.iter().map(proven).collect();
        for line in lines {
            line.sent = line.sent.with(action.amount(), u32::saturating_add);
            if action.is_edit() {
                line.running_edits += 1;
                line.last_edit = self.now;
                for account in &mut line.accounts {
                    account.open_edits += 1;
                    account.proven.live = 0;
                }
            }
        }
        Attempt {
            action,
            slots,
            sent: self.now,
            before,
            safe_from: is_quiet.then_some(self.now),
        }
    }

    /// What an attempt that has yet to `end` may have found in each of its slots, apart from what it wrote itself.
    pub fn bounds(
        &self,
        attempt: &Attempt,
        standard: Option<Standard>,
    ) -> impl Iterator<Item = RangeInclusive<u32>> {
        let lines = self.lines[attempt.slots.clone()].iter();
        lines.zip(&attempt.before).map(move |(line, before)| {
            let proven = standard.map_or_else(Proven::default, |it| before[it as usize]);
            let is_undisturbed = line.last_edit <= attempt.sent;
            let floor = if is_undisturbed { proven.live } else { 0 };
            let others = line.sent.with(attempt.action.amount(), u32::saturating_sub);
            let most = others.with(proven.dead, u32::saturating_sub);
            floor..=most.units + most.values.min(LARGEST_SET)
        })
    }

    /// Whether no edit can have removed what this attempt wrote.
    pub fn is_live(&self, attempt: &Attempt) -> bool {
        let mut lines = self.lines[attempt.slots.clone()].iter();
        (attempt.safe_from).is_some_and(|from| lines.all(|line| line.last_edit <= from))
    }

    /// Call once the attempt can read no more.
    pub fn end(&mut self, attempt: &mut Attempt) {
        if !attempt.action.is_edit() {
            return;
        }
        self.now += 1;
        for line in &mut self.lines[attempt.slots.clone()] {
            let was_alone = attempt.safe_from.is_some() && line.last_edit == attempt.sent;
            attempt.safe_from = was_alone.then_some(self.now);
            line.running_edits -= 1;
            line.last_edit = self.now;
        }
    }

    /// From now on, commands held to `standard` must reflect this attempt. Its own read was held to `read`.
    pub fn owe(&mut self, attempt: &Attempt, read: Option<Standard>, standard: Standard) {
        self.now += 1;
        let (is_live, amount) = (self.is_live(attempt), attempt.action.amount());
        let lines = &mut self.lines[attempt.slots.clone()];
        for (line, before) in lines.iter_mut().zip(&attempt.before) {
            let account = &mut line.accounts[standard as usize];
            account.proven.saved = account.proven.saved.with(amount, u32::saturating_add);
            if is_live {
                account.proven.live += amount.units + amount.values;
            }
            if attempt.action.is_edit() {
                let saw = read.map_or_else(Amount::default, |it| before[it as usize].saved);
                account.close_edit(attempt.sent, self.now, saw);
            }
        }
    }
}
