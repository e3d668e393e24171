//! Three owners of one key, and clients that keep a record. The store takes every liberty that the promises leave.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_checker::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::Flaw;
use crate::row::{ENTRIES_PER_ATTEMPT, Entry, Row};

/// How long the store may go on reading for a client that has hung up.
const HANG_UP: Time = 10;

/// An idempotency key and one attempt with it. Repair does not carry these.
type Record = (u64, u64);

/// A write away from its owners.
#[derive(Clone)]
struct Parcel {
    row: Row,
    record: Record,
}

/// An operation under way: a write's delta or what a read has gathered, and the owners still to visit.
struct Flight {
    id: usize,
    row: Row,
    /// A write's updated context, or the entries on a read's earlier pages.
    updated: Option<Row>,
    record: Record,
    to_visit: Vec<usize>,
    /// What the owners that it has visited hold, for a write.
    known: Row,
}

pub struct Toy {
    rng: SmallRng,
    flaw: Option<Flaw>,
    key: Key,
    /// How often things go wrong.
    trouble: f64,
    /// Whether clients use Redis's stock commands too, and with them values that are no quantities.
    has_redis: bool,
    /// Whether clients take amounts off.
    lowers: bool,
    owners: [Row; 3],
    /// What some owner held a while ago.
    old_disk: Row,
    /// Writes that have yet to read, and whose clients have hung up.
    abandoned: Vec<usize>,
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
    /// What each lowering that has read for itself will answer with.
    results: BTreeMap<usize, u64>,
    counter: u64,
    history: History,
}

impl Toy {
    pub fn run(seed: u64, flaw: Option<Flaw>, lowers: bool) -> History {
        let mut toy = Toy {
            rng: SmallRng::seed_from_u64(seed),
            flaw,
            key: if seed.is_multiple_of(3) {
                Key::Object("k".into())
            } else {
                Key::Cart("k".into())
            },
            trouble: [0.0, 0.02, 0.1, 0.3][seed as usize % 4],
            has_redis: seed % 7 < 2 && !seed.is_multiple_of(3),
            lowers,
            owners: Default::default(),
            old_disk: Row::default(),
            abandoned: Vec::new(),
            records: Default::default(),
            attempts: BTreeMap::new(),
            flights: Vec::new(),
            hints: Vec::new(),
            strays: Vec::new(),
            contexts: Vec::new(),
            sent: Vec::new(),
            tokens: BTreeMap::new(),
            results: BTreeMap::new(),
            counter: 0,
            history: History::default(),
        };
        toy.history.setup = Setup {
            recovery: 0,
            hang_up: HANG_UP,
            clock_error: Some(0),
            may_show_second_copies: true,
            ..Setup::default()
        };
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
        match flaw {
            Some(Flaw::LoweringEndsAWholeTwin) => all.end_twins_whole(),
            Some(Flaw::LoweringPartsTwins) => all.part_lowered_twins(),
            _ => {}
        }
        all.hide_twins(&BTreeSet::new());
        let (contents, listing) = toy.show(&all);
        toy.history.copies.push(FinalCopy {
            key: toy.key,
            node: "0".into(),
            contents,
            listing,
        });
        toy.history
    }

    /// Not every read has a listing.
    fn show(&mut self, row: &Row) -> (Contents, Option<Listing>) {
        let (contents, listing) = row.show(self.flaw);
        (
            contents,
            Some(listing).filter(|_| matches!(self.key, Key::Cart(_)) && self.rng.random()),
        )
    }

    /// Serves as the clock, and as names for units.
    fn tick(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn launch(
        &mut self,
        request: Request,
        visits: u8,
        row: Row,
        updated: Option<Row>,
        record: Record,
    ) {
        let (id, start) = (self.history.operations.len(), self.tick());
        let (coordinator, key, outcome) = (String::new(), self.key.clone(), Outcome::Unanswered);
        let operation = Operation {
            id: id as u64,
            coordinator,
            key,
            start,
            end: 0,
            request,
            outcome,
            reported: None,
            got_nil: false,
        };
        self.history.operations.push(operation);
        let to_visit = self.any_owners(visits);
        self.flights.push(Flight {
            id,
            row,
            updated,
            record,
            to_visit,
            known: Row::default(),
        });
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
        let after = self
            .tokens
            .keys()
            .rev()
            .take(self.rng.random_range(0..3))
            .copied()
            .collect();
        let first_page = (
            Read {
                r: self.quorum(),
                after,
                ..Read::default()
            },
            Row::default(),
        );
        let (read, earlier) = page.unwrap_or(first_page);
        self.launch(
            Request::Read(read.clone()),
            read.r,
            Row::default(),
            Some(earlier),
            (0, 0),
        );
    }

    fn start_write(&mut self) {
        let recent = &self.sent[self.sent.len().saturating_sub(4)..];
        if let Some(write) = recent
            .choose(&mut self.rng)
            .cloned()
            .filter(|_| self.rng.random_bool(0.15))
        {
            return self.attempt(write);
        }
        if self.has_redis && self.rng.random_bool(0.2) {
            return self.start_stock_write();
        }
        let age = if self.rng.random_bool(0.1) {
            usize::MAX
        } else {
            2
        };
        let recent = &self.contexts[self.contexts.len().saturating_sub(age)..];
        let context = recent
            .choose(&mut self.rng)
            .cloned()
            .filter(|_| self.rng.random_bool(0.7));
        let count = if matches!(self.key, Key::Cart(_)) {
            self.rng.random_range(1..4)
        } else {
            1
        };
        let mut changes: Vec<_> = (0..count)
            .map(|_| self.pick_change(context.as_ref().map(|c| &c.1)))
            .collect();
        if let Some((id, row)) = &context
            && matches!(
                self.history.operations[*id as usize].request,
                Request::Read(_)
            )
            && let Some(lowering) = self.pick_lowering(row)
        {
            changes[self.rng.random_range(0..count)] = lowering;
        }
        let context = context.map(|(id, _)| id);
        let write = Write {
            w: self.quorum(),
            context,
            reads_first: false,
            idempotency_key: Some(self.tick()),
            changes,
        };
        self.sent.push(write.clone());
        self.attempt(write);
    }

    fn start_stock_write(&mut self) {
        let cart = self.owners[0].clone();
        let change = match self
            .pick_lowering(&cart)
            .unwrap_or_else(|| self.pick_change(Some(&cart)))
        {
            Change::Remove(_) if self.rng.random() => Change::Clear,
            change => change,
        };
        if matches!(change, Change::Add(..)) {
            let changes = vec![Change::Add("mug".into(), 1)];
            let idempotency_key = Some(self.tick());
            return self.attempt(Write {
                w: 2,
                idempotency_key,
                changes,
                ..Write::default()
            });
        }
        let write = Write {
            w: 2,
            reads_first: true,
            changes: vec![change],
            ..Write::default()
        };
        let id = self.history.operations.len();
        self.launch(Request::Write(write), 2, Row::default(), None, (0, 0));
        if self.rng.random() {
            let flight = self.flights.pop().expect("it was just launched");
            self.history.operations[flight.id].end = self.tick();
            return self.abandoned.push(id);
        }
        let Parcel { row, record } = self.read_and_work_out(id);
        let flight = self.flights.last_mut().expect("it was just launched");
        (flight.row, flight.record) = (row, record);
    }

    fn read_and_work_out(&mut self, id: usize) -> Parcel {
        let Request::Write(write) = self.history.operations[id].request.clone() else {
            unreachable!()
        };
        let mut context = self.owners[self.rng.random_range(0..3)].clone();
        context.hide_twins(&BTreeSet::new());
        if let [Change::Lower(item, by)] = &write.changes[..] {
            let result = context
                .number(item)
                .and_then(|number| u64::try_from(number - *by as i64).ok());
            self.results.extend(result.map(|result| (id, result)));
        }
        let attempt = if self.history.operations[id].end == 0 {
            self.counter
        } else {
            self.tick()
        };
        Parcel {
            row: self.work_out(&write.changes, Some(context), attempt).0,
            record: (attempt, attempt),
        }
    }

    fn resume_abandoned_write(&mut self) {
        let Some(id) = self.abandoned.pop_if(|_| self.rng.random_bool(0.3)) else {
            return;
        };
        let is_late = self.counter + 1 >= self.history.operations[id].end + HANG_UP;
        if !is_late || self.flaw == Some(Flaw::AbandonedWriteReadsLate) {
            let parcel = self.read_and_work_out(id);
            self.owners[self.rng.random_range(0..3)].merge(&parcel.row);
        }
    }

    /// The issuer hands a retry the first attempt's entries, if it has the record and is within reach.
    fn attempt(&mut self, write: Write) {
        let key = write.idempotency_key.expect("every write has one");
        let issuer = &self.records[self.rng.random_range(0..3)];
        let known = issuer
            .iter()
            .find(|record| record.0 == key && !self.rng.random_bool(self.trouble));
        let attempt = known.map(|record| record.1).unwrap_or_else(|| {
            let context = self
                .contexts
                .iter()
                .find(|(id, _)| Some(*id) == write.context);
            let attempt = self.counter + 1;
            let worked_out =
                self.work_out(&write.changes, context.map(|(_, row)| row.clone()), attempt);
            self.attempts.insert(attempt, worked_out);
            attempt
        });
        let (delta, updated) = self.attempts[&attempt].clone();
        let visits = if self.flaw == Some(Flaw::ConfirmsEarly) {
            1
        } else {
            write.w
        };
        self.launch(
            Request::Write(write),
            visits,
            delta,
            updated,
            (key, attempt),
        );
    }

    /// Gives an owner a record. Returns the aliases that it writes because of it.
    fn record(&mut self, owner: usize, (key, attempt): Record) -> Row {
        self.records[owner].insert((key, attempt));
        let others = self.records[owner]
            .iter()
            .filter(|other| other.0 == key && other.1 != attempt);
        let pairs: BTreeSet<_> = others
            .map(|other| (attempt.min(other.1), attempt.max(other.1)))
            .collect();
        let mut row = Row::default();
        match self.flaw {
            Some(Flaw::RetriesDouble) => {}
            Some(Flaw::TwinSurvivesRemoval) => row.hiders = pairs,
            Some(Flaw::OneTwinIsKilled) => {
                row.dead = pairs
                    .iter()
                    .flat_map(|(_, later)| self.attempts[later].0.live.keys().copied())
                    .collect();
            }
            _ => row.aliases = pairs,
        }
        self.owners[owner].merge(&row);
        row
    }

    /// A read's second round. Returns the aliases of the attempts that it has seen.
    fn share_records(&mut self, read: &Row) -> Row {
        let is_seen = |unit| read.live.contains_key(unit) || read.dead.contains(unit);
        let attempts = self.records.iter().flatten().copied();
        let attempts = attempts.chain(self.hints.iter().map(|hint| hint.record));
        let seen = attempts.filter(|(_, attempt)| {
            self.attempts
                .get(attempt)
                .is_some_and(|it| it.0.live.keys().any(is_seen))
        });
        let mut aliases = Row::default();
        for record in BTreeSet::from_iter(seen) {
            // This store takes a record on two owners for settled, though its alias may be on one.
            let holders = self.records.iter().filter(|it| it.contains(&record));
            if self.flaw == Some(Flaw::AnswersBeforeTheAliasIsStored) && holders.count() > 1 {
                continue;
            }
            (0..3).for_each(|owner| aliases.merge(&self.record(owner, record)));
        }
        aliases
    }

    fn deliver_records(&mut self) {
        if self.flaw == Some(Flaw::RecordsStayWhereTheyAre) {
            return;
        }
        let on_owners = self.records.iter().flatten().copied();
        for record in
            BTreeSet::from_iter(on_owners.chain(self.hints.iter().map(|hint| hint.record)))
        {
            (0..3).for_each(|owner| _ = self.record(owner, record));
        }
    }

    fn everything(&self) -> Row {
        let mut all = Row::default();
        self.owners
            .iter()
            .chain(self.hints.iter().map(|hint| &hint.row))
            .for_each(|row| all.merge(row));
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

    /// Now and then, some of an item that a cart shows. Seldom more than it shows.
    fn pick_lowering(&mut self, cart: &Row) -> Option<Change> {
        if !self.lowers || matches!(self.key, Key::Object(_)) || self.rng.random_bool(0.4) {
            return None;
        }
        let (item, quantity) = cart.show(None).0.choose(&mut self.rng)?.clone();
        let most = if self.rng.random_bool(0.05) {
            4
        } else {
            quantity.min(2)
        };
        Some(Change::Lower(item, self.rng.random_range(1..=most)))
    }

    /// How much a lowering takes, or else the number that it sets. None if the item is no number.
    fn lower(&self, view: &Row, item: &str, by: u64, attempt: u64) -> Option<Result<u64, i64>> {
        let result = view.number(item)? - by as i64;
        let (own, seen): (Vec<_>, Vec<_>) = (view.units(Some(item)).into_iter())
            .partition(|unit| unit / ENTRIES_PER_ATTEMPT == attempt);
        let own_units = own.iter().filter(|unit| view.live[unit].assigned.is_none());
        let has_nothing_to_take =
            seen.is_empty() && (result == 0 || own_units.count() < by as usize);
        if result < 0
            || has_nothing_to_take
            || view.has_text(item)
            || self.flaw == Some(Flaw::LoweringIsASet)
        {
            return Some(Err(result));
        }
        Some(Ok(match self.flaw {
            Some(Flaw::LoweringTakesTooMuch) => by + 1,
            Some(Flaw::LoweringTakesTooLittle) => by - 1,
            _ => by,
        }))
    }

    fn pick_change(&mut self, context: Option<&Row>) -> Change {
        let seen: Vec<_> = context
            .iter()
            .flat_map(|row| row.live.values().map(|it| it.name.clone()))
            .collect();
        let name = match self.rng.random_range(0..4) {
            0 => "mug".into(),
            2 if self.has_redis => "mug".into(),
            1 if !seen.is_empty() => seen[self.rng.random_range(0..seen.len())].clone(),
            _ => format!("u{}", self.tick()),
        };
        match (&self.key, context.map(|_| self.rng.random_range(0..8))) {
            (Key::Object(_), Some(0 | 1)) => Change::Delete,
            (Key::Object(_), _) => Change::Put(name),
            (_, Some(0)) => Change::Clear,
            (_, Some(1 | 2)) => Change::Remove(name),
            (_, Some(3 | 4)) if self.has_redis => Change::Assign(
                name,
                ["0", "3", "red", "blue"][self.rng.random_range(0..4)].into(),
            ),
            (_, Some(3..6)) => Change::Set(name, self.rng.random_range(0..5)),
            _ => Change::Add(name, self.rng.random_range(1..4)),
        }
    }

    /// The delta, and the updated context if there was a context.
    fn work_out(
        &mut self,
        changes: &[Change],
        context: Option<Row>,
        attempt: u64,
    ) -> (Row, Option<Row>) {
        let mut numbers = attempt * ENTRIES_PER_ATTEMPT..;
        let mut view = context.clone().unwrap_or_default();
        let mut delta = Row::default();
        match self.flaw {
            Some(Flaw::ForgetsAncestors) => view.superseded.clear(),
            Some(Flaw::SetArrivesWithoutItsValue) => delta.dead = view.dead.clone(),
            _ => delta.dead = view.removed(),
        }
        if self.flaw == Some(Flaw::ReplacesUnseen) && context.is_some() {
            view.merge(&self.owners[0]);
        }
        for change in changes {
            let mut step = Row::default();
            let (name, added, assigned) = match change {
                Change::Expire(_) => unreachable!("the toy has no clocks"),
                Change::Add(item, units) => (&item[..], *units, None),
                Change::Lower(item, by) => match self.lower(&view, item, *by, attempt) {
                    None => ("", 0, None),
                    Some(Ok(by)) => {
                        let (own, seen): (Vec<_>, Vec<_>) = (view.units(Some(item)).into_iter())
                            .partition(|unit| unit / ENTRIES_PER_ATTEMPT == attempt);
                        let lowest = seen
                            .iter()
                            .filter(|_| self.flaw == Some(Flaw::LoweringsCountAsOne));
                        let units = own
                            .iter()
                            .chain(lowest)
                            .filter(|unit| view.live[unit].assigned.is_none());
                        step.dead.extend(units.take(by as usize));
                        let tickets = (step.dead.len() as u64..by).zip(&mut numbers);
                        step.tickets
                            .extend(tickets.map(|(_, ticket)| (ticket, seen.clone())));
                        ("", 0, None)
                    }
                    Some(Err(result)) => {
                        step.dead.extend(view.seen(Some(item)));
                        (&item[..], 0, Some(result.to_string()))
                    }
                },
                Change::Set(item, 0) | Change::Remove(item) => {
                    step.dead.extend(view.seen(Some(item)));
                    ("", 0, None)
                }
                Change::Assign(item, value)
                    if value == "0" && self.flaw == Some(Flaw::ZeroIsNotStored) =>
                {
                    step.dead.extend(view.seen(Some(item)));
                    ("", 0, None)
                }
                Change::Assign(item, value) => {
                    step.dead.extend(view.seen(Some(item)));
                    (&item[..], 0, Some(value.clone()))
                }
                Change::Set(item, value) if self.flaw == Some(Flaw::SetIsADifference) => {
                    let units = view.units(Some(item));
                    step.dead.extend(units.iter().rev().skip(*value as usize));
                    (&item[..], value.saturating_sub(units.len() as u64), None)
                }
                Change::Set(item, value) => {
                    if self.flaw != Some(Flaw::SetKeepsWhatItSaw) {
                        step.dead.extend(view.seen(Some(item)));
                    }
                    (&item[..], 0, Some(value.to_string()))
                }
                Change::Clear | Change::Delete => {
                    step.dead.extend(view.seen(None));
                    ("", 0, None)
                }
                Change::Put(value) => {
                    step.dead.extend(view.seen(None));
                    (&value[..], 1, None)
                }
            };
            if assigned.is_some() {
                step.superseded = step.dead.iter().map(|&unit| (unit, name.into())).collect();
            }
            let entries = (0..added).map(|_| None).chain(assigned.map(Some));
            let entries = entries.map(|assigned| Entry {
                name: name.into(),
                assigned,
            });
            step.live.extend(
                entries
                    .zip(&mut numbers)
                    .map(|(entry, number)| (number, entry)),
            );
            view.merge(&step);
            delta.merge(&step);
        }
        (delta, context.map(|_| view))
    }

    fn advance(&mut self) {
        if self.flights.is_empty() {
            return;
        }
        let mut flight = self
            .flights
            .swap_remove(self.rng.random_range(0..self.flights.len()));
        let request = self.history.operations[flight.id].request.clone();
        if let Some(owner) = flight
            .to_visit
            .pop_if(|_| !self.rng.random_bool(self.trouble))
        {
            match request {
                Request::Read(_) => flight.row.merge(&self.owners[owner]),
                Request::Write(write) => {
                    self.owners[owner].merge(&flight.row);
                    let mut with_aliases = self.record(owner, flight.record);
                    flight.known.merge(&self.owners[owner]);
                    with_aliases.merge(&flight.row);
                    if with_aliases != flight.row
                        && self.flaw != Some(Flaw::AnswersBeforeTheAliasIsStored)
                    {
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
            Request::Write(write) => self.finish_write(flight, &write),
        };
        (
            self.history.operations[id].end,
            self.history.operations[id].outcome,
        ) = (end, outcome);
    }

    fn finish_read(
        &mut self,
        Flight {
            id,
            mut row,
            updated,
            to_visit,
            ..
        }: Flight,
        read: Read,
    ) -> Outcome {
        if to_visit.len() == usize::from(read.r) {
            match self.flaw {
                Some(Flaw::OldDiskAnswersReads) => row = self.old_disk.clone(),
                _ => row = self.owners[self.rng.random_range(0..3)].clone(),
            }
        }
        let mut with_tokens = row.clone();
        read.after
            .iter()
            .for_each(|token| with_tokens.merge(&self.tokens[token]));
        let degraded = (!to_visit.is_empty() && self.flaw != Some(Flaw::HidesDegraded))
            || (with_tokens != row && self.flaw != Some(Flaw::IgnoresTokens));
        let shares_records = match self.flaw {
            Some(Flaw::ReadsShareNoRecords) => false,
            Some(Flaw::SettlesBeforeRecordsAreDelivered) => self.history.settled.is_empty(),
            _ => true,
        };
        if !degraded && shares_records {
            row.merge(&self.share_records(&row));
        }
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
                self.start_read(Some((
                    Read {
                        page: Some(id as u64),
                        ..read
                    },
                    earlier,
                )));
                more = true;
            }
        }
        if more && self.flaw == Some(Flaw::PageIsEmpty) && degraded {
            row.live.clear();
        }
        let (contents, listing) = self.show(&row);
        self.contexts.push((id as u64, row));
        Outcome::Shown {
            contents,
            listing,
            degraded,
            more,
        }
    }

    fn finish_write(
        &mut self,
        Flight {
            id,
            row,
            updated,
            record,
            to_visit,
            mut known,
        }: Flight,
        write: &Write,
    ) -> Outcome {
        let degraded = !to_visit.is_empty();
        if degraded && self.rng.random_bool(0.6) {
            self.strays.push(Parcel { row, record });
            return Outcome::Unanswered;
        }
        if degraded {
            // No read of the toy's can reach its hints.
            let kind = FaultKind::Cut {
                from: vec!["fallback".into()],
                to: Vec::from_iter((0..3).map(|owner| owner.to_string())),
            };
            let (start, end) = (self.history.operations[id].start, u64::MAX);
            self.history.faults.push(Fault { start, end, kind });
            self.hints.push(Parcel {
                row: row.clone(),
                record,
            });
        }
        if let Some(mut updated) = updated {
            updated.merge(&Row {
                dead: self.owners[self.rng.random_range(0..3)].removed(),
                ..Row::default()
            });
            self.contexts.push((id as u64, updated));
        }
        if write.reads_first {
            self.history.operations[id].reported = self.results.remove(&id);
            // Redis's replies have no way to say.
            return Outcome::Saved { degraded: true };
        }
        if let [Change::Add(item, _)] = &write.changes[..] {
            if self.flaw == Some(Flaw::OldDiskAnswersAdds) {
                known = self.old_disk.clone();
            }
            known.merge(&row);
            known.hide_twins(&BTreeSet::new());
            let quantity = known
                .show(self.flaw)
                .0
                .into_iter()
                .find(|line| line.0 == *item)
                .map(|line| line.1);
            self.history.operations[id].reported = quantity;
        }
        self.tokens.insert(id as u64, row);
        Outcome::Saved { degraded }
    }

    fn background(&mut self) {
        let (to, from) = (self.rng.random_range(0..3), self.rng.random_range(0..3));
        self.resume_abandoned_write();
        if self.old_disk.live.is_empty() && self.rng.random_bool(0.3) {
            self.old_disk = self.owners[from].clone();
        }
        if self.flaw == Some(Flaw::DropsTombstones) {
            (self.owners[to].dead, self.owners[to].superseded) = Default::default();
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
            let kind = FaultKind::DiskLost {
                node: owner.to_string(),
                since: 0,
                until: None,
            };
            self.history.faults.push(Fault {
                start: now,
                end: now,
                kind,
            });
        }
        self.owners.iter().for_each(|row| left.merge(row));
        owners
            .iter()
            .for_each(|&owner| self.owners[owner] = left.clone());
    }
}
