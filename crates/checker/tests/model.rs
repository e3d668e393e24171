//! The checker against a toy store that keeps every unit in a set. The toy does everything the
//! promises allow, and must never raise an alarm. With one flaw at a time, it must.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_checker::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ConfirmsEarly,
    HidesDegraded,
    IgnoresTokens,
    ForgetsAncestors,
    ReplacesUnseen,
    SetNeedsItsAdd,
    RetriesDouble,
    DropsTombstones,
}

#[derive(Clone, Default, PartialEq)]
struct Row {
    live: BTreeMap<u64, String>,
    dead: BTreeSet<u64>,
}

impl Row {
    fn merge(&mut self, other: &Row) {
        self.live.extend(other.live.clone());
        self.dead.extend(&other.dead);
        self.live.retain(|unit, _| !self.dead.contains(unit));
    }

    fn units(&self, item: Option<&str>) -> Vec<u64> {
        let of_item = |name: &str| item.is_none_or(|item| item == name);
        self.live.iter().filter(|(_, name)| of_item(name)).map(|(&unit, _)| unit).collect()
    }

    fn contents(&self) -> Contents {
        self.live.values().map(|name| (name.clone(), 1)).collect()
    }
}

/// An operation under way: a write's delta or what a read has gathered, and the owners still to visit.
struct Flight {
    id: usize,
    row: Row,
    updated: Option<Row>,
    to_visit: Vec<usize>,
}

struct Toy {
    rng: SmallRng,
    flaw: Option<Flaw>,
    key: Key,
    /// How often things go wrong.
    trouble: f64,
    owners: [Row; 3],
    flights: Vec<Flight>,
    /// Deltas that fallbacks hold, and deltas that may never arrive.
    hints: Vec<Row>,
    strays: Vec<Row>,
    contexts: Vec<(OperationId, Row)>,
    sent: Vec<(Write, Row, Option<Row>)>,
    tokens: BTreeMap<OperationId, Row>,
    counter: u64,
    history: History,
}

impl Toy {
    fn run(seed: u64, flaw: Option<Flaw>) -> History {
        let mut toy = Toy {
            rng: SmallRng::seed_from_u64(seed),
            flaw,
            key: if seed.is_multiple_of(3) { Key::Object("k".into()) } else { Key::Cart("k".into()) },
            trouble: [0.0, 0.02, 0.1, 0.3][seed as usize % 4],
            owners: Default::default(),
            flights: Vec::new(),
            hints: Vec::new(),
            strays: Vec::new(),
            contexts: Vec::new(),
            sent: Vec::new(),
            tokens: BTreeMap::new(),
            counter: 0,
            history: History::default(),
        };
        toy.history.setup.recovery = 0;
        let clients = 1 + seed as usize % 5;
        for _ in 0..150 {
            match toy.rng.random_range(0..10) {
                0..2 if toy.flights.len() < clients => toy.start_read(None),
                2..5 if toy.flights.len() < clients => toy.start_write(),
                5 => toy.background(),
                _ => toy.advance(),
            }
        }
        while !toy.flights.is_empty() {
            toy.advance();
        }
        let mut all = Row::default();
        toy.owners.iter().chain(&toy.hints).for_each(|row| all.merge(row));
        toy.history.copies.push(FinalCopy { key: toy.key, node: "0".into(), contents: all.contents() });
        toy.history
    }

    /// Serves as the clock, and as names for units.
    fn tick(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn launch(&mut self, request: Request, visits: u8, row: Row, updated: Option<Row>) {
        let (id, start) = (self.history.operations.len(), self.tick());
        let (coordinator, key, outcome) = (String::new(), self.key.clone(), Outcome::Unanswered);
        let operation = Operation { id: id as u64, coordinator, key, start, end: 0, request, outcome };
        self.history.operations.push(operation);
        let mut to_visit = vec![0, 1, 2];
        to_visit.shuffle(&mut self.rng);
        to_visit.truncate(visits.into());
        self.flights.push(Flight { id, row, updated, to_visit });
    }

    fn quorum(&mut self) -> u8 {
        [1, 2, 2, 2, 2, 3][self.rng.random_range(0..6)]
    }

    /// A later page is given the last unit of the page before.
    fn start_read(&mut self, page: Option<(Read, u64)>) {
        let after = self.tokens.keys().rev().take(self.rng.random_range(0..3)).copied().collect();
        let (read, cursor) = page.unwrap_or((Read { r: self.quorum(), after, ..Read::default() }, 0));
        let cursor = Row { dead: BTreeSet::from([cursor]), ..Row::default() };
        self.launch(Request::Read(read.clone()), read.r, Row::default(), Some(cursor));
    }

    fn start_write(&mut self) {
        if let Some((write, delta, updated)) = self.sent.last().cloned().filter(|_| self.rng.random_bool(0.1))
        {
            let context =
                self.contexts.iter().find(|(id, _)| Some(*id) == write.context).map(|c| c.1.clone());
            let twin = self.rng.random_bool(self.trouble);
            if twin && self.flaw != Some(Flaw::RetriesDouble) {
                let (now, kind) = (self.tick(), FaultKind::DiskFailing("any".into()));
                self.history.faults.push(Fault { start: now, end: now + 100, kind });
            }
            let (delta, updated) =
                if twin { self.work_out(&write.changes, context) } else { (delta, updated) };
            return self.launch(Request::Write(write.clone()), write.w, delta, updated);
        }
        let age = if self.rng.random_bool(0.1) { usize::MAX } else { 2 };
        let recent = &self.contexts[self.contexts.len().saturating_sub(age)..];
        let context = recent.choose(&mut self.rng).cloned().filter(|_| self.rng.random_bool(0.7));
        let count = if matches!(self.key, Key::Cart(_)) { self.rng.random_range(1..4) } else { 1 };
        let changes: Vec<_> = (0..count).map(|_| self.pick_change(context.as_ref().map(|c| &c.1))).collect();
        let (id, context) = context.unzip();
        let (delta, updated) = self.work_out(&changes, context);
        let write = Write { w: self.quorum(), context: id, idempotency_key: Some(self.tick()), changes };
        self.sent.push((write.clone(), delta.clone(), updated.clone()));
        let visits = if self.flaw == Some(Flaw::ConfirmsEarly) { 1 } else { write.w };
        self.launch(Request::Write(write), visits, delta, updated);
    }

    fn pick_change(&mut self, context: Option<&Row>) -> Change {
        let seen: Vec<_> = context.iter().flat_map(|row| row.live.values().cloned()).collect();
        let name = match self.rng.random_range(0..4) {
            0 => "mug".into(),
            1 if !seen.is_empty() => seen[self.rng.random_range(0..seen.len())].clone(),
            _ => format!("u{}", self.tick()),
        };
        match (&self.key, context.map(|_| self.rng.random_range(0..8))) {
            (Key::Object(_), Some(0 | 1)) => Change::Delete,
            (Key::Object(_), _) => Change::Put(name),
            (_, Some(0)) => Change::Clear,
            (_, Some(1 | 2)) => Change::Remove(name),
            (_, Some(3..6)) => Change::Set(name, self.rng.random_range(0..5)),
            _ => Change::Add(name, self.rng.random_range(1..4)),
        }
    }

    /// The delta, and the updated context if there was a context.
    fn work_out(&mut self, changes: &[Change], context: Option<Row>) -> (Row, Option<Row>) {
        let mut view = context.clone().unwrap_or_default();
        let mut delta = Row::default();
        if self.flaw != Some(Flaw::ForgetsAncestors) {
            delta.dead = view.dead.clone();
        }
        if self.flaw == Some(Flaw::ReplacesUnseen) && context.is_some() {
            view.merge(&self.owners[0]);
        }
        for change in changes {
            let (item, target, name, more) = match change {
                Change::Add(item, units) => (Some(&item[..]), None, &item[..], *units),
                Change::Set(item, units) => (Some(&item[..]), Some(*units as usize), &item[..], 0),
                Change::Remove(item) => (Some(&item[..]), Some(0), "", 0),
                Change::Clear | Change::Delete => (None, Some(0), "", 0),
                Change::Put(value) => (None, Some(0), &value[..], 1),
            };
            let (mut step, units) = (Row::default(), view.units(item));
            if let Some(target) = target {
                let (gone, kept) = units.split_at(units.len().saturating_sub(target));
                step.dead.extend(gone);
                if self.flaw != Some(Flaw::SetNeedsItsAdd) {
                    step.live.extend(kept.iter().map(|&unit| (unit, name.into())));
                }
            }
            let raise = target.map_or(0, |target| target.saturating_sub(units.len())) as u64;
            step.live.extend((0..more + raise).map(|_| (self.tick(), name.into())));
            view.merge(&step);
            delta.merge(&step);
        }
        (delta, context.map(|_| view))
    }

    fn advance(&mut self) {
        if self.flights.is_empty() {
            return;
        }
        let mut flight = self.flights.swap_remove(self.rng.random_range(0..self.flights.len()));
        let request = self.history.operations[flight.id].request.clone();
        if let Some(owner) = flight.to_visit.pop_if(|_| !self.rng.random_bool(self.trouble)) {
            match request {
                Request::Read(_) => flight.row.merge(&self.owners[owner]),
                Request::Write(_) => self.owners[owner].merge(&flight.row),
            }
            return self.flights.push(flight);
        }
        let (id, end) = (flight.id, self.tick());
        let outcome = match request {
            Request::Read(read) => self.finish_read(flight, read),
            Request::Write(_) => self.finish_write(flight),
        };
        (self.history.operations[id].end, self.history.operations[id].outcome) = (end, outcome);
    }

    fn finish_read(&mut self, Flight { id, mut row, updated, to_visit }: Flight, read: Read) -> Outcome {
        let mut with_tokens = row.clone();
        read.after.iter().for_each(|token| with_tokens.merge(&self.tokens[token]));
        let degraded = (!to_visit.is_empty() && self.flaw != Some(Flaw::HidesDegraded))
            || (with_tokens != row && self.flaw != Some(Flaw::IgnoresTokens));
        let mut more = false;
        if matches!(self.key, Key::Object(_)) {
            let cursor = updated.and_then(|row| row.dead.first().copied()).unwrap_or(0);
            row.live.retain(|&unit, _| unit > cursor);
            if let Some(&last) = row.live.keys().nth(2).filter(|_| row.live.len() > 3) {
                row.live.retain(|&unit, _| unit <= last);
                self.start_read(Some((Read { page: Some(id as u64), ..read }, last)));
                more = true;
            }
        }
        let contents = row.contents();
        self.contexts.push((id as u64, row));
        Outcome::Shown { contents, degraded, more }
    }

    fn finish_write(&mut self, Flight { id, row, updated, to_visit }: Flight) -> Outcome {
        let degraded = !to_visit.is_empty();
        if degraded && self.rng.random_bool(0.6) {
            self.strays.push(row);
            return Outcome::Unanswered;
        }
        if degraded {
            self.hints.push(row.clone());
        }
        if let Some(mut updated) = updated {
            updated.merge(&Row { live: BTreeMap::new(), ..self.owners[self.rng.random_range(0..3)].clone() });
            self.contexts.push((id as u64, updated));
        }
        self.tokens.insert(id as u64, row);
        Outcome::Saved { degraded }
    }

    fn background(&mut self) {
        let (to, from) = (self.rng.random_range(0..3), self.rng.random_range(0..3));
        if self.flaw == Some(Flaw::DropsTombstones) {
            self.owners[to].dead.clear();
        }
        if self.flights.is_empty() && self.rng.random_bool(self.trouble) {
            return self.wipe(&[to, from]);
        }
        let sources =
            [self.owners.get(from), self.hints.choose(&mut self.rng), self.strays.choose(&mut self.rng)];
        if let Some(row) = sources[self.rng.random_range(0..3)].cloned() {
            self.owners[to].merge(&row);
        }
    }

    /// Empties owners, which then catch up from whatever is left.
    fn wipe(&mut self, owners: &[usize]) {
        let (now, mut left) = (self.tick(), Row::default());
        for &owner in owners {
            self.owners[owner] = Row::default();
            let kind = FaultKind::DiskLost { node: owner.to_string(), since: 0 };
            self.history.faults.push(Fault { start: now, end: now, kind });
        }
        self.owners.iter().for_each(|row| left.merge(row));
        owners.iter().for_each(|&owner| self.owners[owner] = left.clone());
    }
}

#[test]
fn a_store_that_keeps_its_promises_raises_no_alarm() {
    let seeds = std::env::var("SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    let (mut quantities, mut exact) = (0, 0);
    for seed in 0..seeds {
        let history = Toy::run(seed, None);
        let verdict = check(&history);
        assert!(verdict.passed(), "seed {seed}: {verdict}\n{history:#?}");
        quantities += verdict.coverage.quantities;
        exact += verdict.coverage.exact_quantities;
    }
    println!("{exact} of {quantities} quantities were checked exactly");
    assert!(exact > quantities / 2);
}

#[test]
fn every_flaw_raises_one() {
    use Flaw::*;
    let flaws = [ConfirmsEarly, HidesDegraded, IgnoresTokens, ForgetsAncestors, ReplacesUnseen];
    for flaw in flaws.into_iter().chain([SetNeedsItsAdd, RetriesDouble, DropsTombstones]) {
        let caught = (0..1000).filter(|&seed| !check(&Toy::run(seed, Some(flaw))).passed()).count();
        println!("{flaw:?} was caught in {caught} of 1,000 histories");
        assert!(caught >= 5, "{flaw:?}");
    }
}
