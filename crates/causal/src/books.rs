//! A line's tickets and accounts, as one row has them: what they take, and the one account that can stand for them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use crate::account::{self, Account, Entry, Joined};
use crate::dots::Dots;
use crate::excuses::Fates;
use crate::labels::{Kind, Label};
use crate::matching::{Demand, Matching, assigned_units};
use crate::row::{Run, Stage, State};
use crate::{Row, Span, whole_number};

/// An account has at most this many entries that saw the line's assignments and only live dots. See [`Books::join_oldest`].
const MOST_ENTRIES: usize = 10;
/// An account remembers this many spans of what is spent in each run of superseded dots. Each `set` beside a lowering can leave a
/// gap in such a run. Any other gap costs the row a run too.
const MOST_SPENT_SPANS: usize = 2;

/// The live dots of one field. Of twins only the first is here, whichever of them the row has.
pub(crate) struct Books<'a> {
    row: &'a Row,
    units: Dots,
    /// The dots of assignments, each with the units that it stands for.
    assignments: Vec<(Dots, u64)>,
    tickets: Dots,
    /// Those of them that take no added unit, whichever assignment is counted (`excuses.rs`).
    excused: Dots,
    accounts: Dots,
    superseded: Dots,
    /// What the accounts say, as they say it.
    entries: Vec<Entry>,
    pub spent: Dots,
}

/// What a lowering writes beside its tickets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Folding {
    /// The last entry is where its own tickets belong.
    account: Account,
    /// The accounts that it replaces, and the tickets and units that have used each other up.
    pub(crate) superseded: Dots,
}

impl Folding {
    pub(crate) fn account(&self, tickets: Span) -> Vec<u8> {
        let mut account = self.account.clone();
        if let Some(own) = account.entries.last_mut() {
            own.tickets = own.tickets.or(&Dots::from_iter([tickets]));
        }
        account::encode(&account)
    }
}

impl<'a> Books<'a> {
    /// `runs` are the row's runs in one field.
    pub fn of(row: &'a Row, runs: impl IntoIterator<Item = Run>) -> Self {
        let (mut units, mut tickets, mut accounts) = (Vec::new(), Vec::new(), Vec::new());
        let (mut assignments, mut entries, mut spent) = (Vec::new(), Vec::new(), Vec::new());
        let mut superseded = Vec::new();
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
                    let account = label.account();
                    entries.extend(account.entries);
                    spent.extend(account.spent.spans());
                }
                Kind::Superseded => superseded.push(span),
                Kind::Owed => {}
            }
        }
        for Entry {
            tickets,
            seen,
            joined,
        } in &mut entries
        {
            *tickets = row.first_twins(std::mem::take(tickets));
            *seen = row.first_twins(std::mem::take(seen));
            if let Some(Joined { assignments, .. }) = joined {
                *assignments = row.with_twins(assignments);
            }
        }
        if accounts.len() > 1 || entries.iter().any(|it| it.joined.is_some()) {
            // A ticket that two accounts list must be in one and the same entry for its excuse, its unit and the next account.
            entries = tidy(&row.dots_from(Stage::Superseded), entries);
        }
        let mut books = Self {
            row,
            units: row.first_twins(units.into_iter().collect()),
            assignments,
            tickets: row.first_twins(tickets.into_iter().collect()),
            excused: Dots::default(),
            accounts: accounts.into_iter().collect(),
            superseded: superseded.into_iter().collect(),
            entries,
            spent: row.with_twins(&spent.into_iter().collect()),
        };
        books.excused = books.excused_beside(&books.assigned());
        books
    }

    fn fates(&self) -> Fates<'_> {
        let ended = self.row.dots_from(Stage::Superseded);
        // Lowerings supersede units too, but only with the tickets that took them. That excuses no other ticket.
        let dead = self.row.dots_from(Stage::Dead);
        let gone = match self.has_unseen_assignment() {
            true => ended.without(&self.spent).or(&dead),
            false => dead,
        };
        Fates {
            ended,
            gone,
            tickets: &self.tickets,
            units: &self.units,
            assignments: &self.assignments,
        }
    }

    /// Whether the line has been set since some joined entry's lowerings, or beside them.
    fn has_unseen_assignment(&self) -> bool {
        let mut joined = self.entries.iter().filter(|it| it.joined.is_some());
        let missed = |it: &Entry, dots: &Dots| !dots.without(&it.seen).is_empty();
        joined.any(|it| self.assignments.iter().any(|(dots, _)| missed(it, dots)))
    }

    /// The tickets that are excused, if this assignment is counted.
    fn excused_beside(&self, counted: &Dots) -> Dots {
        if self.entries.iter().all(|it| it.joined.is_none()) {
            return Dots::default();
        }
        self.fates().excuses(&self.entries, counted).tickets
    }

    /// The added units that tickets take, and how much more they would take from each of these assignments. Concurrent
    /// assignments never add up, so a ticket takes from every one that it saw.
    pub fn taken(&self, assignments: impl Iterator<Item = Span>) -> (Dots, Vec<u64>) {
        let live = self.live();
        let entries = tidy(
            &Dots::default(),
            self.entries.iter().map(|entry| Entry {
                tickets: entry.tickets.and(&self.tickets),
                seen: entry.seen.and(&live),
                joined: None,
            }),
        );
        let units = self.matching(&entries, &self.excused, &[], 0).taken;
        let mut known = BTreeMap::new();
        let mut rest_of = |dots: &Dots| {
            let case = (witnesses(&entries, dots), self.excused_beside(dots));
            *known
                .entry(case)
                .or_insert_with_key(|(witnesses, excused)| {
                    let all = self.matching(&entries, excused, witnesses, u64::MAX).taken;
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

    fn assigned(&self) -> Dots {
        let dots = self.assignments.iter().flat_map(|(dots, _)| dots.spans());
        dots.collect()
    }

    /// The units and assignments.
    fn live(&self) -> Dots {
        self.assigned().or(&self.units)
    }

    /// The entries that are marked in `witnesses` may also take from an assignment of `number`.
    fn matching(
        &self,
        entries: &[Entry],
        excused: &Dots,
        witnesses: &[bool],
        number: u64,
    ) -> Matching {
        let (assigned, tickets) = (assigned_units(0..number), self.tickets.without(excused));
        let demand = |(place, entry): (usize, &Entry)| {
            let units = entry.seen.and(&self.units);
            Demand {
                tickets: entry.tickets.and(&tickets).count(),
                units: match witnesses.get(place) {
                    Some(true) => units.or(&assigned),
                    _ => units,
                },
            }
        };
        Matching::of(entries.iter().enumerate().map(demand).collect())
    }

    /// The account of a lowering that has read this row, and takes `count` tickets. The row shows the `hidden` dots as
    /// superseded, but they may come back.
    pub fn folding(&self, count: u64, hidden: &Dots) -> Folding {
        let (fates, live) = (self.fates(), self.live());
        let ended = fates.ended.without(hidden);
        // Readers count the excuses anew. If lowerings ended the excused tickets, concurrent ones could choose others.
        let (entries, spent) = (
            tidy(&fates.ended, self.entries.iter().cloned()),
            ended.without(&fates.gone),
        );
        // Each assignment has excuses of its own, and may be the one that is shown.
        let counted = self.assignments.iter().map(|(dots, _)| dots.clone());
        let counted = BTreeSet::from_iter(counted.chain([self.assigned()]));
        let involved = counted
            .iter()
            .flat_map(|it| fates.excuses(&entries, it).involved);
        let involved = BTreeSet::from_iter(involved);
        let mut entries = tidy(
            &fates.ended,
            entries.into_iter().enumerate().map(|(place, entry)| {
                let forgotten = if involved.contains(&place) {
                    &spent
                } else {
                    &ended
                };
                Entry {
                    tickets: entry.tickets.without(forgotten),
                    seen: entry.seen.without(forgotten),
                    ..entry
                }
            }),
        );

        // An entry may name units that are hidden or have not reached this row, and then nobody here can tell that it has used them up.
        let is_whole = |entry: &Entry| entry.seen.without(&live).is_empty();
        let whole = Vec::from_iter(entries.extract_if(.., |entry| is_whole(entry)));
        let (spent, mut rest) = self.part_exhausted(whole);
        let mut used_up = Dots::from_iter(spent.iter().flat_map(|entry| entry.seen.spans()));
        if used_up.meets(&self.assigned()) {
            // An assignment stays, since it tells a joined entry elsewhere that the line was set.
            rest.push(Entry {
                tickets: spent.iter().flat_map(|it| it.tickets.spans()).collect(),
                seen: std::mem::take(&mut used_up),
                joined: None,
            });
        }
        let mut entries = tidy(
            &fates.ended,
            entries.into_iter().chain(rest).map(|entry| Entry {
                seen: entry.seen.without(&used_up),
                ..entry
            }),
        );

        let mut own = Entry {
            tickets: Dots::default(),
            seen: live.without(&used_up),
            joined: None,
        };
        for place in (0..entries.len()).rev() {
            // If its tickets can take all that the entry did not see, the entry's gain nothing by joining them.
            let news = own.seen.without(&entries[place].seen);
            let tickets = count.saturating_add(own.tickets.and(&self.tickets).count());
            if is_whole(&entries[place])
                && entries[place].joined.is_none()
                && news.count() <= tickets
                && news.without(&self.units).is_empty()
            {
                own.tickets = own.tickets.or(&entries.remove(place).tickets);
            }
        }
        entries = self.join_oldest(entries, &own.seen, &fates);
        entries.push(own);

        let listed =
            |entries: &[Entry]| Dots::from_iter(entries.iter().flat_map(|it| it.tickets.spans()));
        let dropped = listed(&self.entries).without(&listed(&entries));
        let superseded = dropped.without(&fates.ended).or(&used_up);
        // Every twin is named, for a replica that has only another one, and not yet the alias.
        for entry in &mut entries {
            entry.seen = self.row.with_twins(&entry.seen);
        }
        let superseded = self.row.with_twins(&superseded).or(&self.accounts);
        let spent = (self.spent.or(&superseded)).without(&self.row.dots_from(Stage::Dead));
        Folding {
            account: Account {
                spent: spent.last_within_each(&spent.or(&self.superseded), MOST_SPENT_SPANS),
                entries,
            },
            superseded,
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
                let in_this_case = self
                    .matching(&exhausted, &self.excused, &witnesses, number)
                    .exhausted();
                (stays.iter_mut().zip(in_this_case)).for_each(|(stays, it)| *stays &= it);
            }
            if !stays.contains(&false) {
                return (exhausted, others);
            }
            let mut stays = stays.into_iter();
            others.extend(exhausted.extract_if(.., |_| stays.next() == Some(false)));
        }
    }

    /// Makes room for one more entry, which has seen `live`, by letting the tickets of the oldest take what any of them saw.
    ///
    /// This is the only step that forgets something. It changes nothing that this row shows, since entries that have
    /// tickets to spare are joined only with each other. Those that missed an assignment, or name dots that are not live, stay
    /// as they are. No later lowering adds to them.
    fn join_oldest(&self, entries: Vec<Entry>, live: &Dots, fates: &Fates) -> Vec<Entry> {
        let assignments = self.assigned().and(live);
        let is_current = |entry: &Entry| {
            entry.seen.without(live).is_empty() && assignments.without(&entry.seen).is_empty()
        };
        let current = entries.iter().filter(|entry| is_current(entry)).count();
        let mut surplus = (current + 1).saturating_sub(MOST_ENTRIES);
        if surplus == 0 {
            return entries;
        }
        let joined = Joined {
            number: fates.number_in(&assignments),
            assignments: assignments.clone(),
        };
        let (exhausted, others) = self.part_exhausted(entries);
        let mut kept = Vec::<Entry>::new();
        for alike in [exhausted, tidy(&fates.ended, others)] {
            let mut oldest = None;
            for entry in alike {
                let place = is_current(&entry).then(|| *oldest.get_or_insert(kept.len()));
                match place
                    .and_then(|it| kept.get_mut(it))
                    .filter(|_| surplus > 0)
                {
                    Some(first) => {
                        first.tickets = first.tickets.or(&entry.tickets);
                        first.seen = first.seen.or(&entry.seen);
                        first.joined = Some(joined.clone());
                        surplus -= 1;
                    }
                    None => kept.push(entry),
                }
            }
        }
        kept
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

/// Puts the entries first that saw least of what has not `ended`, and joins those that saw the same, unless only one is marked as joined.
/// Concurrent accounts list the same earlier tickets, and each is left only in the first entry that has it.
fn tidy(ended: &Dots, entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
    let mut by_sight = BTreeMap::<_, (Vec<Span>, Option<Joined>)>::new();
    for Entry {
        tickets,
        seen,
        joined,
    } in entries
    {
        let count = seen.without(ended).count();
        let same = by_sight.entry((count, seen, joined.is_some())).or_default();
        same.0.extend(tickets.spans());
        same.1 = same.1.take().max(joined);
    }
    let mut listed = Dots::default();
    let entry = |((_, seen, _), (tickets, joined))| {
        let tickets = Dots::from_iter(tickets).without(&listed);
        listed = listed.or(&tickets);
        (!tickets.is_empty()).then_some(Entry {
            tickets,
            seen,
            joined,
        })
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
    pub(crate) fn dots_from(&self, stage: Stage) -> Dots {
        let runs = self.runs.iter().filter(|it| self.stage(it.state) >= stage);
        runs.map(|run| run.span).collect()
    }

    /// The dots that a reader of this row may end, if they are not just the row's own.
    ///
    /// A removal that ended a ticket and not all the units that it saw could raise the quantity. So a ticket is left out
    /// unless an account shows that the row has seen them all, and so is an account that has other tickets. A ticket that
    /// has not arrived is put in if an account shows that, since its account will be gone when it does. A row that has
    /// another line's write under the dots of some units has not seen those units.
    ///
    /// An account that is left out takes with it what is superseded in its line, since the accounts that it replaced must
    /// not end without it. Beside an assignment it takes only what is spent, since a removal must pass on what a `set` replaced.
    /// Units that are left out in this way count as not seen. What has moved is [left out under its old dots](Self::sparing_old_dots) too.
    pub(crate) fn for_context(&self) -> Option<Self> {
        if !self.labels.has(Kind::Tickets) && !self.labels.has(Kind::Account) {
            return None;
        }
        let known = self.with_twins(&self.dots_from(Stage::Live));
        let lacks = |field: &[u8], entry: &Entry| {
            !entry.seen.without(&known).is_empty() || self.has_in_another_field(field, &entry.seen)
        };
        let labels = self
            .labels
            .iter()
            .filter(|it| it.entries().iter().any(|entry| lacks(it.field, entry)));
        let mut spared = Dots::default();
        let lines = BTreeSet::from_iter(labels.map(|label| label.field));
        for field in &lines {
            let books = self.books(field);
            spared = spared.or(&match books.assignments.is_empty() {
                true => books.superseded,
                false => books.superseded.and(&books.spent),
            });
        }
        let (mut ahead, mut tickets, mut whole) =
            (Vec::from_iter(spared.spans()), Vec::new(), Vec::new());
        let mut parts = Vec::new();
        for (label, span) in self.live_runs() {
            tickets.extend((label.kind == Kind::Tickets).then_some(span));
            for entry in label.entries() {
                if lacks(label.field, &entry) || entry.seen.meets(&spared) {
                    ahead.push(span);
                } else {
                    whole.extend(entry.tickets.spans());
                    let awaited = entry.tickets.without(&known);
                    let live = |span| Self::live_as(label.field, Kind::Tickets, &[], span);
                    parts.extend(awaited.spans().map(live));
                }
            }
        }
        let whole = self.with_twins(&whole.into_iter().collect());
        ahead.extend(Dots::from_iter(tickets).without(&whole).spans());
        if ahead.is_empty() && parts.is_empty() {
            return None;
        }
        let ahead = Dots::from_iter(ahead);
        let (old, burials) = self.sparing_old_dots(&lines, &ahead);
        parts.push(self.without(&Self::killing(ahead.or(&old).spans())));
        Some(Self {
            burials: self.burials.merge(&burials),
            ..Self::merge_all(&mut parts)
        })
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

    /// The excused tickets of every line (`excuses.rs`), as dead.
    #[must_use]
    pub fn excused_tickets(&self) -> Self {
        let has_joined = |label: &Label| label.entries().iter().any(|it| it.joined.is_some());
        let fields = BTreeSet::from_iter(self.labels.iter().filter(has_joined).map(|it| it.field));
        let excused = fields.into_iter().map(|field| self.books(field).excused);
        let excused = excused.fold(Dots::default(), |all, it| all.or(&it));
        Self::killing(self.with_twins(&excused).spans())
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
