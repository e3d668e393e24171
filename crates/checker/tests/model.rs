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
    SetsAddUp,
    SmallestSetWins,
    SetSwallowsConcurrentAdds,
    SetKeepsWhatItSaw,
    LosingSetIsDropped,
    SetIsADifference,
    RetriesDouble,
    TwinSurvivesRemoval,
    AnswersBeforeTheAliasIsStored,
    RecordsStayWhereTheyAre,
    SettlesBeforeRecordsAreDelivered,
    OneTwinIsKilled,
    DropsTombstones,
}

/// One unit of a line, or the value that a set gave it.
#[derive(Clone, PartialEq)]
struct Entry {
    name: String,
    assigned: Option<u64>,
}

#[derive(Clone, Default, PartialEq)]
struct Row {
    live: BTreeMap<u64, Entry>,
    dead: BTreeSet<u64>,
    /// Pairs of attempts at one write, whose entries count once and die together.
    aliases: BTreeSet<(u64, u64)>,
    /// A flawed store's aliases, which only hide.
    hiders: BTreeSet<(u64, u64)>,
}

/// An entry's number is its attempt's times this, plus its place in the write.
const ENTRIES_PER_ATTEMPT: u64 = 100;

/// An idempotency key and one attempt with it. Repair does not carry these.
type Record = (u64, u64);

/// A write away from its owners.
#[derive(Clone)]
struct Parcel {
    row: Row,
    record: Record,
}

impl Row {
    fn merge(&mut self, other: &Row) {
        self.live.extend(other.live.clone());
        self.dead.extend(&other.dead);
        self.aliases.extend(&other.aliases);
        self.hiders.extend(&other.hiders);
        let twins = self.dead.iter().filter(|_| !self.aliases.is_empty());
        let twins: Vec<u64> = twins.flat_map(|&unit| twins_of(unit, &self.aliases)).collect();
        self.dead.extend(twins);
        self.live.retain(|unit, _| !self.dead.contains(unit));
    }

    /// Keeps one of each pair of twins, and none of those whose twin was shown already.
    fn hide_twins(&mut self, shown: &BTreeSet<u64>) {
        let pairs = &self.aliases | &self.hiders;
        for unit in Vec::from_iter(self.live.keys().rev().copied()) {
            let is_other =
                |twin: &u64| *twin != unit && (self.live.contains_key(twin) || shown.contains(twin));
            if twins_of(unit, &pairs).iter().any(is_other) {
                self.live.remove(&unit);
            }
        }
    }

    fn units(&self, item: Option<&str>) -> Vec<u64> {
        let of_item = |name: &str| item.is_none_or(|item| item == name);
        self.live.iter().filter(|(_, entry)| of_item(&entry.name)).map(|(&unit, _)| unit).collect()
    }

    fn contents(&self, flaw: Option<Flaw>) -> Contents {
        let names: BTreeSet<&String> = self.live.values().map(|entry| &entry.name).collect();
        names.into_iter().map(|name| (name.clone(), self.quantity(name, flaw))).collect()
    }

    fn quantity(&self, name: &str, flaw: Option<Flaw>) -> u64 {
        let entries = || self.live.values().filter(|entry| entry.name == name);
        let values = entries().filter_map(|entry| entry.assigned);
        let added = entries().filter(|entry| entry.assigned.is_none()).count() as u64;
        match flaw {
            Some(Flaw::SetsAddUp) => values.sum::<u64>() + added,
            Some(Flaw::SmallestSetWins) => values.min().unwrap_or(0) + added,
            Some(Flaw::SetSwallowsConcurrentAdds) => {
                let last_set = self.live.iter().rfind(|(_, it)| it.name == name && it.assigned.is_some());
                let later = self.live.range(last_set.map_or(0, |(&dot, _)| dot + 1)..);
                values.max().unwrap_or(0) + later.filter(|(_, entry)| entry.name == name).count() as u64
            }
            _ => values.max().unwrap_or(0) + added,
        }
    }

    /// Forgets each value that a larger one hides, though a write may remove the larger one alone.
    fn drop_losing_sets(&mut self) {
        let loses = |entry: &Entry| {
            let beats = |other: &Entry| other.name == entry.name && other.assigned > entry.assigned;
            entry.assigned.is_some() && self.live.values().any(beats)
        };
        let dead = self.live.iter().filter(|(_, entry)| loses(entry)).map(|(&dot, _)| dot).collect();
        self.merge(&Row { dead, ..Row::default() });
    }
}

/// The entry itself, and the same entry in every attempt that these pairs lead to.
fn twins_of(unit: u64, pairs: &BTreeSet<(u64, u64)>) -> Vec<u64> {
    let mut attempts = vec![unit / ENTRIES_PER_ATTEMPT];
    while let Some(&(a, b)) = pairs.iter().find(|(a, b)| attempts.contains(a) != attempts.contains(b)) {
        attempts.push(if attempts.contains(&a) { b } else { a });
    }
    attempts.iter().map(|attempt| attempt * ENTRIES_PER_ATTEMPT + unit % ENTRIES_PER_ATTEMPT).collect()
}

/// An operation under way: a write's delta or what a read has gathered, and the owners still to visit.
struct Flight {
    id: usize,
    row: Row,
    /// A write's updated context, or the entries on a read's earlier pages.
    updated: Option<Row>,
    record: Record,
    to_visit: Vec<usize>,
}

struct Toy {
    rng: SmallRng,
    flaw: Option<Flaw>,
    key: Key,
    /// How often things go wrong.
    trouble: f64,
    owners: [Row; 3],
    records: [BTreeSet<Record>; 3],
    flights: Vec<Flight>,
    /// Deltas that fallbacks hold, and deltas that may never arrive.
    hints: Vec<Parcel>,
    strays: Vec<Parcel>,
    contexts: Vec<(OperationId, Row)>,
    sent: Vec<Write>,
    /// Each attempt's delta and updated context.
    attempts: BTreeMap<u64, (Row, Option<Row>)>,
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
            records: Default::default(),
            attempts: BTreeMap::new(),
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
        toy.deliver_records();
        let mut all = toy.everything();
        all.hide_twins(&BTreeSet::new());
        toy.history.copies.push(FinalCopy { key: toy.key, node: "0".into(), contents: all.contents(flaw) });
        toy.history
    }

    /// Serves as the clock, and as names for units.
    fn tick(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn launch(&mut self, request: Request, visits: u8, row: Row, updated: Option<Row>, record: Record) {
        let (id, start) = (self.history.operations.len(), self.tick());
        let (coordinator, key, outcome) = (String::new(), self.key.clone(), Outcome::Unanswered);
        let operation = Operation { id: id as u64, coordinator, key, start, end: 0, request, outcome };
        self.history.operations.push(operation);
        let to_visit = self.any_owners(visits);
        self.flights.push(Flight { id, row, updated, record, to_visit });
    }

    fn any_owners(&mut self, count: u8) -> Vec<usize> {
        let mut owners = vec![0, 1, 2];
        owners.shuffle(&mut self.rng);
        owners.truncate(count.into());
        owners
    }

    fn quorum(&mut self) -> u8 {
        [1, 2, 2, 2, 2, 3][self.rng.random_range(0..6)]
    }

    /// A later page is given the entries on the pages before.
    fn start_read(&mut self, page: Option<(Read, Row)>) {
        let after = self.tokens.keys().rev().take(self.rng.random_range(0..3)).copied().collect();
        let first_page = (Read { r: self.quorum(), after, ..Read::default() }, Row::default());
        let (read, earlier) = page.unwrap_or(first_page);
        self.launch(Request::Read(read.clone()), read.r, Row::default(), Some(earlier), (0, 0));
    }

    fn start_write(&mut self) {
        let recent = &self.sent[self.sent.len().saturating_sub(4)..];
        if let Some(write) = recent.choose(&mut self.rng).cloned().filter(|_| self.rng.random_bool(0.15)) {
            return self.attempt(write);
        }
        let age = if self.rng.random_bool(0.1) { usize::MAX } else { 2 };
        let recent = &self.contexts[self.contexts.len().saturating_sub(age)..];
        let context = recent.choose(&mut self.rng).cloned().filter(|_| self.rng.random_bool(0.7));
        let count = if matches!(self.key, Key::Cart(_)) { self.rng.random_range(1..4) } else { 1 };
        let changes: Vec<_> = (0..count).map(|_| self.pick_change(context.as_ref().map(|c| &c.1))).collect();
        let context = context.map(|(id, _)| id);
        let write = Write { w: self.quorum(), context, idempotency_key: Some(self.tick()), changes };
        self.sent.push(write.clone());
        self.attempt(write);
    }

    /// The issuer hands a retry the first attempt's entries, if it has the record and is within reach.
    fn attempt(&mut self, write: Write) {
        let key = write.idempotency_key.expect("every write has one");
        let issuer = &self.records[self.rng.random_range(0..3)];
        let known = issuer.iter().find(|record| record.0 == key && !self.rng.random_bool(self.trouble));
        let attempt = known.map(|record| record.1).unwrap_or_else(|| {
            let context = self.contexts.iter().find(|(id, _)| Some(*id) == write.context);
            let attempt = self.counter + 1;
            let worked_out = self.work_out(&write.changes, context.map(|(_, row)| row.clone()), attempt);
            self.attempts.insert(attempt, worked_out);
            attempt
        });
        let (delta, updated) = self.attempts[&attempt].clone();
        let visits = if self.flaw == Some(Flaw::ConfirmsEarly) { 1 } else { write.w };
        self.launch(Request::Write(write), visits, delta, updated, (key, attempt));
    }

    /// Gives an owner a record. Returns the aliases that it writes because of it.
    fn record(&mut self, owner: usize, (key, attempt): Record) -> Row {
        self.records[owner].insert((key, attempt));
        let others = self.records[owner].iter().filter(|other| other.0 == key && other.1 != attempt);
        let pairs: BTreeSet<_> = others.map(|other| (attempt.min(other.1), attempt.max(other.1))).collect();
        let mut row = Row::default();
        match self.flaw {
            Some(Flaw::RetriesDouble) => {}
            Some(Flaw::TwinSurvivesRemoval) => row.hiders = pairs,
            Some(Flaw::OneTwinIsKilled) => {
                row.dead =
                    pairs.iter().flat_map(|(_, later)| self.attempts[later].0.live.keys().copied()).collect();
            }
            _ => row.aliases = pairs,
        }
        self.owners[owner].merge(&row);
        row
    }

    fn deliver_records(&mut self) {
        if self.flaw == Some(Flaw::RecordsStayWhereTheyAre) {
            return;
        }
        let on_owners = self.records.iter().flatten().copied();
        for record in BTreeSet::from_iter(on_owners.chain(self.hints.iter().map(|hint| hint.record))) {
            (0..3).for_each(|owner| _ = self.record(owner, record));
        }
    }

    fn everything(&self) -> Row {
        let mut all = Row::default();
        self.owners.iter().chain(self.hints.iter().map(|hint| &hint.row)).for_each(|row| all.merge(row));
        all
    }

    fn settle(&mut self) {
        let from = self.tick();
        if self.flaw != Some(Flaw::SettlesBeforeRecordsAreDelivered) {
            self.deliver_records();
        }
        if self.rng.random() {
            return self.history.settled.push(Settled { from, by: from });
        }
        self.owners = [(); 3].map(|()| self.everything());
        self.history.repaired.push(from);
    }

    fn pick_change(&mut self, context: Option<&Row>) -> Change {
        let seen: Vec<_> =
            context.iter().flat_map(|row| row.live.values().map(|it| it.name.clone())).collect();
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
    fn work_out(&mut self, changes: &[Change], context: Option<Row>, attempt: u64) -> (Row, Option<Row>) {
        let mut numbers = attempt * ENTRIES_PER_ATTEMPT..;
        let mut view = context.clone().unwrap_or_default();
        let mut delta = Row::default();
        if self.flaw != Some(Flaw::ForgetsAncestors) {
            delta.dead = view.dead.clone();
        }
        if self.flaw == Some(Flaw::ReplacesUnseen) && context.is_some() {
            view.merge(&self.owners[0]);
        }
        for change in changes {
            let mut step = Row::default();
            let (name, mut added, mut assigned) = match change {
                Change::Add(item, units) => (&item[..], *units, None),
                Change::Set(item, 0) | Change::Remove(item) => {
                    step.dead.extend(view.units(Some(item)));
                    ("", 0, None)
                }
                Change::Set(item, value) => {
                    if self.flaw != Some(Flaw::SetKeepsWhatItSaw) {
                        step.dead.extend(view.units(Some(item)));
                    }
                    (&item[..], 0, Some(*value))
                }
                Change::Clear | Change::Delete => {
                    step.dead.extend(view.units(None));
                    ("", 0, None)
                }
                Change::Put(value) => {
                    step.dead.extend(view.units(None));
                    (&value[..], 1, None)
                }
            };
            if let Some(value) = assigned.take_if(|_| self.flaw == Some(Flaw::SetIsADifference)) {
                let units = view.units(Some(name));
                step.dead = units.iter().rev().skip(value as usize).copied().collect();
                added = value.saturating_sub(units.len() as u64);
            }
            let entries = (0..added).map(|_| None).chain(assigned.map(Some));
            let entries = entries.map(|assigned| Entry { name: name.into(), assigned });
            step.live.extend(entries.zip(&mut numbers).map(|(entry, number)| (number, entry)));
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
                Request::Write(write) => {
                    self.owners[owner].merge(&flight.row);
                    let mut with_aliases = self.record(owner, flight.record);
                    with_aliases.merge(&flight.row);
                    if with_aliases != flight.row && self.flaw != Some(Flaw::AnswersBeforeTheAliasIsStored) {
                        (flight.row, flight.to_visit) = (with_aliases, self.any_owners(write.w));
                    }
                }
            }
            if self.flaw == Some(Flaw::LosingSetIsDropped) {
                self.owners[owner].drop_losing_sets();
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

    fn finish_read(&mut self, Flight { id, mut row, updated, to_visit, .. }: Flight, read: Read) -> Outcome {
        let mut with_tokens = row.clone();
        read.after.iter().for_each(|token| with_tokens.merge(&self.tokens[token]));
        let degraded = (!to_visit.is_empty() && self.flaw != Some(Flaw::HidesDegraded))
            || (with_tokens != row && self.flaw != Some(Flaw::IgnoresTokens));
        let mut more = false;
        let mut earlier = updated.unwrap_or_default();
        if matches!(self.key, Key::Cart(_)) {
            row.hide_twins(&BTreeSet::new());
        } else {
            let cursor = earlier.live.keys().last().copied().unwrap_or(0);
            row.live.retain(|&unit, _| unit > cursor);
            row.hide_twins(&earlier.live.keys().copied().collect());
            if let Some(&last) = row.live.keys().nth(2).filter(|_| row.live.len() > 3) {
                row.live.retain(|&unit, _| unit <= last);
                earlier.live.extend(row.live.clone());
                self.start_read(Some((Read { page: Some(id as u64), ..read }, earlier)));
                more = true;
            }
        }
        let contents = row.contents(self.flaw);
        self.contexts.push((id as u64, row));
        Outcome::Shown { contents, degraded, more }
    }

    fn finish_write(&mut self, Flight { id, row, updated, record, to_visit }: Flight) -> Outcome {
        let degraded = !to_visit.is_empty();
        if degraded && self.rng.random_bool(0.6) {
            self.strays.push(Parcel { row, record });
            return Outcome::Unanswered;
        }
        if degraded {
            self.hints.push(Parcel { row: row.clone(), record });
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
        if self.rng.random_bool(0.1) {
            return self.settle();
        }
        match (
            self.rng.random_range(0..3),
            self.hints.choose(&mut self.rng),
            self.strays.choose(&mut self.rng),
        ) {
            (0, ..) => {
                let row = self.owners[from].clone();
                self.owners[to].merge(&row);
            }
            (1, Some(hint), _) => self.owners[to].merge(&hint.row),
            (2, _, Some(stray)) => {
                self.owners[to].merge(&stray.row);
                self.record(to, stray.record);
            }
            _ => {}
        }
    }

    /// Empties owners, which then catch up from whatever is left.
    fn wipe(&mut self, owners: &[usize]) {
        let (now, mut left) = (self.tick(), Row::default());
        for &owner in owners {
            (self.owners[owner], self.records[owner]) = Default::default();
            let kind = FaultKind::DiskLost { node: owner.to_string(), since: 0 };
            self.history.faults.push(Fault { start: now, end: now, kind });
        }
        self.owners.iter().for_each(|row| left.merge(row));
        owners.iter().for_each(|&owner| self.owners[owner] = left.clone());
    }
}

fn describe(history: &History) -> String {
    let line =
        |it: &Operation| format!("#{} {}..{} {:?} {:?}\n", it.id, it.start, it.end, it.request, it.outcome);
    let History { faults, repaired, settled, copies, .. } = history;
    String::from_iter(history.operations.iter().map(line))
        + &format!("{faults:?}\n{repaired:?}\n{settled:?}\n{copies:?}")
}

#[test]
fn a_store_that_keeps_its_promises_raises_no_alarm() {
    let seeds = std::env::var("SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    let (mut quantities, mut exact) = (0, 0);
    for seed in 0..seeds {
        let history = Toy::run(seed, None);
        let verdict = check(&history);
        assert!(verdict.passed(), "seed {seed}: {verdict}\n{}", describe(&history));
        quantities += verdict.coverage.quantities;
        exact += verdict.coverage.exact_quantities;
    }
    println!("{exact} of {quantities} quantities were checked exactly");
    assert!(exact > quantities / 2);
}

#[test]
fn every_flaw_raises_one() {
    use Flaw::*;
    let of_sets = [
        SetsAddUp,
        SmallestSetWins,
        SetSwallowsConcurrentAdds,
        SetKeepsWhatItSaw,
        LosingSetIsDropped,
        SetIsADifference,
    ];
    let of_retries = [
        RetriesDouble,
        TwinSurvivesRemoval,
        AnswersBeforeTheAliasIsStored,
        RecordsStayWhereTheyAre,
        SettlesBeforeRecordsAreDelivered,
        OneTwinIsKilled,
    ];
    let flaws = [ConfirmsEarly, HidesDegraded, IgnoresTokens, ForgetsAncestors, ReplacesUnseen];
    for flaw in flaws.into_iter().chain([DropsTombstones]).chain(of_sets).chain(of_retries) {
        let caught = (0..1000).filter(|&seed| !check(&Toy::run(seed, Some(flaw))).passed()).count();
        println!("{flaw:?} was caught in {caught} of 1,000 histories");
        assert!(caught >= 5, "{flaw:?}");
    }
}
