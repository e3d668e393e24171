//! A line's tickets and accounts, as one row has them: what they take, and the one account that can stand for them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use crate::account::{self, Entry};
use crate::dots::Dots;
use crate::labels::Kind;
use crate::matching::{Demand, Matching};
use crate::row::{Run, Stage, State};
use crate::{Lane, Row, Span, whole_number};

/// An account has at most this many entries, unless they saw different assignments. See [`Books::join_oldest`].
pub(crate) const MOST_ENTRIES: usize = 8;
/// Where the units of an assigned number are counted. No actor has this lane.
const ASSIGNED: Lane = Lane(u64::MAX);

/// The live dots of one field. Of twins only the first is here, whichever of them the row has.
pub(crate) struct Books<'a> {
    row: &'a Row,
    units: Dots,
    /// The dots of assignments, each with the units that it stands for.
    assignments: Vec<(Dots, u64)>,
    tickets: Dots,
    accounts: Dots,
    /// What the accounts say, as they say it.
    entries: Vec<Entry>,
}

/// What a lowering writes beside its tickets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Folding {
    /// The entries of its account. The last is where its own tickets belong.
    entries: Vec<Entry>,
    /// The accounts that it replaces, and the tickets and units that have used each other up.
    pub(crate) superseded: Dots,
}

impl Folding {
    pub(crate) fn account(&self, tickets: Span) -> Vec<u8> {
        let mut entries = self.entries.clone();
        if let Some(own) = entries.last_mut() {
            own.tickets = own.tickets.or(&Dots::from_iter([tickets]));
        }
        account::encode(&entries)
    }
}

impl<'a> Books<'a> {
    /// `runs` are the row's runs in one field.
    pub fn of(row: &'a Row, runs: impl IntoIterator<Item = Run>) -> Self {
        let (mut units, mut tickets, mut accounts) = (Vec::new(), Vec::new(), Vec::new());
        let (mut assignments, mut entries) = (Vec::new(), Vec::new());
        for Run { span, state } in runs {
            let Some(label) = row.labels.get(state) else {
                continue;
            };
            match label.kind {
                Kind::Units => units.push(span),
                Kind::Tickets => tickets.push(span),
                Kind::Assignment => {
                    let number = label.assignment().and_then(|it| whole_number(it.value));
                    let dots = row.first_twins(Dots::from_iter([span]));
                    assignments.push((dots, number.unwrap_or(0).max(0).unsigned_abs()));
                }
                Kind::Account => {
                    accounts.push(span);
                    entries.extend(label.entries());
                }
                Kind::Owed | Kind::Superseded => {}
            }
        }
        for Entry { tickets, seen } in &mut entries {
            *tickets = row.first_twins(std::mem::take(tickets));
            *seen = row.first_twins(std::mem::take(seen));
        }
        Self {
            row,
            units: row.first_twins(units.into_iter().collect()),
            assignments,
            tickets: row.first_twins(tickets.into_iter().collect()),
            accounts: accounts.into_iter().collect(),
            entries,
        }
    }

    /// The added units that tickets take, and how much more they would take from each of these assignments. Concurrent
    /// assignments never add up, so a ticket takes from every one that it saw.
    pub fn taken(&self, assignments: impl Iterator<Item = Span>) -> (Dots, Vec<u64>) {
        let live = self.live();
        let entries = tidy(self.entries.iter().map(|entry| Entry {
            tickets: entry.tickets.and(&self.tickets),
            seen: entry.seen.and(&live),
        }));
        let units = self.matching(&entries, &[], 0).taken;
        let mut known = BTreeMap::new();
        let mut rest_of = |dots: &Dots| {
            let witnesses = witnesses(&entries, dots);
            *known.entry(witnesses).or_insert_with_key(|witnesses| {
                let all = self.matching(&entries, witnesses, u64::MAX).taken;
                all.count().saturating_sub(units.count())
            })
        };
        // Equal sets with neighbouring dots share a span, which stands for the one that has lost least.
        let rest = |span| {
            let sets = seen_alike(&entries, self.row.first_twins(Dots::from_iter([span])));
            sets.iter().map(&mut rest_of).min().unwrap_or(0)
        };
        let rest = assignments.map(rest).collect();
        (units, rest)
    }

    /// The units and assignments.
    fn live(&self) -> Dots {
        let assigned = self.assignments.iter().flat_map(|(dots, _)| dots.spans());
        assigned.chain(self.units.spans()).collect()
    }

    /// The entries that are marked in `witnesses` may also take from an assignment of `number`.
    fn matching(&self, entries: &[Entry], witnesses: &[bool], number: u64) -> Matching {
        let (lane, start, end) = (ASSIGNED, 0, number);
        let assigned = Dots::from_iter([Span { lane, start, end }]);
        let demand = |(place, entry): (usize, &Entry)| {
            let units = entry.seen.and(&self.units);
            Demand {
                tickets: entry.tickets.and(&self.tickets).count(),
                units: match witnesses.get(place) {
                    Some(true) => units.or(&assigned),
                    _ => units,
                },
            }
        };
        Matching::of(entries.iter().enumerate().map(demand).collect())
    }

    /// The account of a lowering that has read this row, and takes `count` tickets.
    pub fn folding(&self, count: u64) -> Folding {
        let (ended, live) = (self.row.dots_from(Stage::Superseded), self.live());
        let mut entries = tidy(self.entries.iter().map(|entry| Entry {
            tickets: entry.tickets.without(&ended),
            seen: entry.seen.without(&ended),
        }));

        // An entry may name units that have not reached this row, and then nobody here can tell that it has used them up.
        let is_whole = |entry: &Entry| entry.seen.without(&live).is_empty();
        let whole = Vec::from_iter(entries.extract_if(.., |entry| is_whole(entry)));
        let (spent, rest) = self.part_exhausted(whole);
        let used_up = Dots::from_iter(spent.iter().flat_map(|entry| entry.seen.spans()));
        let mut entries = tidy(entries.into_iter().chain(rest).map(|entry| Entry {
            seen: entry.seen.without(&used_up),
            ..entry
        }));

        let mut own = Entry {
            tickets: Dots::default(),
            seen: live.without(&used_up),
        };
        for place in (0..entries.len()).rev() {
            // If its tickets can take all that the entry did not see, the entry's gain nothing by joining them.
            let news = own.seen.without(&entries[place].seen);
            let tickets = count.saturating_add(own.tickets.and(&self.tickets).count());
            if is_whole(&entries[place])
                && news.count() <= tickets
                && news.without(&self.units).is_empty()
            {
                own.tickets = own.tickets.or(&entries.remove(place).tickets);
            }
        }
        if entries.len() >= MOST_ENTRIES {
            entries = self.join_oldest(entries);
        }
        entries.push(own);

        let listed =
            |entries: &[Entry]| Dots::from_iter(entries.iter().flat_map(|it| it.tickets.spans()));
        let dropped = listed(&self.entries).without(&listed(&entries));
        let superseded = dropped.without(&ended).or(&used_up);
        // Every twin is named, for a replica that has only another one, and not yet the alias.
        for entry in &mut entries {
            entry.seen = self.row.with_twins(&entry.seen);
        }
        Folding {
            entries,
            superseded: self.row.with_twins(&superseded).or(&self.accounts),
        }
    }

    /// Parts the entries that use up all that they saw, whichever assignment is counted, from the others.
    fn part_exhausted(&self, mut exhausted: Vec<Entry>) -> (Vec<Entry>, Vec<Entry>) {
        let mut others = Vec::new();
        loop {
            let mut cases = BTreeMap::from([(Vec::new(), 0)]);
            for (dots, number) in &self.assignments {
                let largest = cases.entry(witnesses(&exhausted, dots)).or_default();
                *largest = (*number).max(*largest);
            }
            let mut stays = vec![true; exhausted.len()];
            for (witnesses, number) in cases {
                let in_this_case = self.matching(&exhausted, &witnesses, number).exhausted();
                (stays.iter_mut().zip(in_this_case)).for_each(|(stays, it)| *stays &= it);
            }
            if !stays.contains(&false) {
                return (exhausted, others);
            }
            let mut stays = stays.into_iter();
            others.extend(exhausted.extract_if(.., |_| stays.next() == Some(false)));
        }
    }

    /// Makes room for one more entry, by letting the tickets of the oldest take what any of them saw.
    ///
    /// This is the only step that forgets something. It changes nothing that this row shows, since entries that have
    /// tickets to spare are joined only with each other.
    fn join_oldest(&self, entries: Vec<Entry>) -> Vec<Entry> {
        let mut surplus = entries.len() + 1 - MOST_ENTRIES;
        let assigned = self.live().without(&self.units);
        let (exhausted, others) = self.part_exhausted(entries);
        let mut joined = Vec::<Entry>::new();
        for alike in [exhausted, tidy(others)] {
            let mut oldest = BTreeMap::new();
            for entry in alike {
                let place = *oldest
                    .entry(entry.seen.and(&assigned))
                    .or_insert(joined.len());
                match joined.get_mut(place).filter(|_| surplus > 0) {
                    Some(Entry { tickets, seen }) => {
                        (*tickets, *seen) = (tickets.or(&entry.tickets), seen.or(&entry.seen));
                        surplus -= 1;
                    }
                    None => joined.push(entry),
                }
            }
        }
        joined
    }
}

/// For each entry, whether it saw an assignment.
fn witnesses(entries: &[Entry], assignment: &Dots) -> Vec<bool> {
    Vec::from_iter(entries.iter().map(|entry| assignment.meets(&entry.seen)))
}

/// Splits dots into parts of which each entry saw all or nothing.
fn seen_alike(entries: &[Entry], dots: Dots) -> Vec<Dots> {
    let mut parts = vec![dots];
    for Entry { seen, .. } in entries {
        for place in 0..parts.len() {
            if parts[place].count() > 1 && parts[place].meets(seen) {
                let unseen = parts[place].without(seen);
                parts[place] = parts[place].and(seen);
                parts.extend((!unseen.is_empty()).then_some(unseen));
            }
        }
    }
    parts
}

/// Puts the entries that saw least first, and joins those that saw the same. Concurrent accounts list the same earlier
/// tickets, and each is left only in the first entry that has it.
fn tidy(entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
    let mut by_sight = BTreeMap::<_, Vec<Span>>::new();
    for Entry { tickets, seen } in entries {
        let same = by_sight.entry((seen.count(), seen)).or_default();
        same.extend(tickets.spans());
    }
    let mut listed = Dots::default();
    let entry = |((_, seen), tickets)| {
        let tickets = Dots::from_iter(tickets).without(&listed);
        listed = listed.or(&tickets);
        (!tickets.is_empty()).then_some(Entry { tickets, seen })
    };
    by_sight.into_iter().filter_map(entry).collect()
}

impl Row {
    pub(crate) fn books(&self, field: &[u8]) -> Books<'_> {
        let states = self.labels.states_of(field);
        let runs = self.runs.iter().filter(|run| states.contains(&run.state));
        Books::of(self, runs.copied())
    }

    /// The dots that have come at least as far as `stage`.
    fn dots_from(&self, stage: Stage) -> Dots {
        let runs = self.runs.iter().filter(|it| self.stage(it.state) >= stage);
        runs.map(|run| run.span).collect()
    }

    /// The dots that a reader of this row may end, if they are not just the row's own.
    ///
    /// A removal that ended a ticket and not all the units that it saw could raise the quantity. So a ticket is left out
    /// unless an account shows that the row has seen them all, and so is an account that has other tickets. A ticket that
    /// has not arrived is put in if an account shows that, since its account will be gone when it does.
    pub(crate) fn for_context(&self) -> Option<Self> {
        if !self.labels.has(Kind::Tickets) && !self.labels.has(Kind::Account) {
            return None;
        }
        let known = self.with_twins(&self.dots_from(Stage::Live));
        let (mut ahead, mut tickets, mut whole) = (Vec::new(), Vec::new(), Vec::new());
        let mut parts = Vec::new();
        for (label, span) in self.live_runs() {
            tickets.extend((label.kind == Kind::Tickets).then_some(span));
            for entry in label.entries() {
                if entry.seen.without(&known).is_empty() {
                    whole.extend(entry.tickets.spans());
                    let awaited = entry.tickets.without(&known);
                    let live = |span| Self::live_as(label.field, Kind::Tickets, &[], span);
                    parts.extend(awaited.spans().map(live));
                } else {
                    ahead.push(span);
                }
            }
        }
        let whole = self.with_twins(&whole.into_iter().collect());
        ahead.extend(Dots::from_iter(tickets).without(&whole).spans());
        if ahead.is_empty() && parts.is_empty() {
            return None;
        }
        parts.push(self.without(&Self::killing(ahead)));
        Some(Self::merge_all(&mut parts))
    }

    /// The lowerings that have nothing left to take from, as dead: each account whose units and assignments have all
    /// ended, and its tickets.
    #[must_use]
    pub fn idle_lowerings(&self) -> Self {
        if !self.labels.has(Kind::Account) {
            return Self::default();
        }
        let ended = self.with_twins(&self.dots_from(Stage::Superseded));
        let mut idle = Vec::new();
        for (label, span) in self.live_runs() {
            let entries = label.entries();
            if !entries.is_empty() && entries.iter().all(|it| it.seen.without(&ended).is_empty()) {
                idle.push(span);
                idle.extend(entries.iter().flat_map(|entry| entry.tickets.spans()));
            }
        }
        Self::killing(self.with_twins(&idle.into_iter().collect()).spans())
    }

    /// This row, with all dead in each field where nothing is live but [idle lowerings](Self::idle_lowerings). They lost
    /// to a removal that did not see them, and would keep the name of the line that it removed.
    #[must_use]
    pub fn burying_idle_lowerings(self) -> Self {
        let is_bare = |places: &Range<usize>| {
            let mut kinds = (places.clone()).filter_map(|it| self.labels.kind(it as State));
            !kinds.clone().any(Kind::is_contents) && kinds.any(|kind| kind == Kind::Account)
        };
        if !self.labels.has(Kind::Account) {
            return self;
        }
        let fields = self.labels.fields(0..self.labels.len());
        let bare = Vec::from_iter(fields.filter(|it| is_bare(&it.1)).map(|it| it.0));
        if bare.is_empty() {
            return self;
        }
        let bare = self.only_fields(bare.into_iter());
        let busy = bare.without(&bare.idle_lowerings());
        let busy = BTreeSet::from_iter(busy.live_runs().map(|(label, _)| label.field));
        let fields = bare.labels.fields(0..bare.labels.len()).map(|it| it.0);
        let over = bare.only_fields(fields.filter(|field| !busy.contains(field)));
        self.merge(&over.seen().merge(&over.idle_lowerings()))
    }

    /// The live tickets and accounts, as dead.
    #[must_use]
    pub fn bookkeeping(&self) -> Self {
        let runs = self
            .live_runs()
            .filter(|(label, _)| !label.kind.is_contents());
        Self::killing(runs.map(|(_, span)| span))
    }
}
