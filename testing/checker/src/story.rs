//! One key's operations, made ready to replay: retries joined into writes, pages into reads,
//! names turned into numbers.

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::excuses::Excuses;
use crate::listing::whole_number;
use crate::reading::Shown;
use crate::retries::{early_edits, retries};
use crate::saves::saves;
use crate::{
    Anomaly, AnomalyKind, Change, Contents, FinalCopy, History, Key, Listing, Operation,
    OperationId, Outcome, Request, Setup, Time, Verdict,
};

pub(crate) type LineId = usize;
pub(crate) type WriteId = usize;
pub(crate) type ViewId = usize;

/// How many owners confirmed a write, or zero if it was degraded. A read *needs* some strength:
/// N - R + 1 if it is not degraded, and zero if it is a final copy.
pub(crate) type Strength = u8;

/// What a degraded read needs, and the quantity that an add reports: no owner that has caught up lacks the write.
pub(crate) const ALL_OWNERS: Strength = Strength::MAX - 1;
/// What a degraded add's report needs: nor does any fallback hold what the write removed.
pub(crate) const EVERYWHERE: Strength = Strength::MAX;

/// When the final copies are taken.
pub(crate) const FINAL_COPIES: Time = Time::MAX - 1;

pub(crate) struct Story<'h> {
    pub key: &'h Key,
    /// Of lines, and of the values that are text.
    pub names: Vec<&'h str>,
    pub writes: Vec<Edit>,
    pub views: Vec<View<'h>>,
    numbers: HashMap<&'h str, LineId>,
}

/// A write, with all its attempts.
pub(crate) struct Edit {
    pub id: OperationId,
    pub start: Time,
    pub context: Option<Source>,
    /// If the store reads a context for it: by when.
    pub reads_until: Option<Time>,
    pub steps: Vec<Step>,
    /// The quantity that it answered with, if it did.
    pub reported: Option<u64>,
    pub saves: Vec<Save>,
    pub retries: Vec<Retry>,
}

/// An attempt after the first, which may make a copy of what the write adds and sets.
pub(crate) struct Retry {
    pub start: Time,
    /// When, and for which reads, that copy is known to be merged with an earlier attempt's.
    pub merges: Vec<Save>,
}

/// Where a context came from, and when.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    View(ViewId),
    Updated(WriteId, Time),
}

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Add(LineId, u64),
    Set(LineId, Value),
    Lower(LineId, u64),
    Remove(LineId),
    Clear,
}

/// What a set leaves on a line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Value {
    Number(u64),
    /// Its place among the story's names.
    Text(usize),
}

impl Value {
    pub fn number(self) -> Option<u64> {
        match self {
            Self::Number(number) => Some(number),
            Self::Text(_) => None,
        }
    }

    pub fn is_quantity(self) -> bool {
        matches!(self, Self::Number(1..))
    }
}

/// From when a write binds the reads that need no more than some strength.
#[derive(Clone, Copy)]
pub(crate) struct Save {
    pub at: Time,
    pub strength: Strength,
    /// From when P1 no longer covers it.
    pub excused: Option<Time>,
}

/// Something a client was shown.
#[derive(Clone)]
pub(crate) struct View<'h> {
    pub by: Viewer<'h>,
    pub start: Time,
    pub end: Time,
    pub needs: Strength,
    pub extent: Extent,
    /// Sorted, each line once.
    pub shown: Vec<(LineId, u64)>,
    /// The lines that hold more than a quantity, sorted. None if the view does not tell.
    pub listed: Option<Vec<Listed>>,
    pub after: Vec<WriteId>,
}

/// All that one line holds.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Listed {
    pub line: LineId,
    values: Vec<Value>,
    added: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Viewer<'h> {
    Read(OperationId),
    FinalCopy(&'h str),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    Whole,
    /// One moment, but not every line.
    Page,
    /// Every line, but not at one moment.
    AllPages,
    /// One line, as far as the nodes that saved an add to it know, or as a lowering read it.
    Report(LineId),
}

impl View<'_> {
    pub fn quantity(&self, line: LineId) -> u64 {
        self.shown
            .binary_search_by_key(&line, |&(line, _)| line)
            .map_or(0, |i| self.shown[i].1)
    }

    pub fn of(&self, line: LineId) -> Shown<'_> {
        let Some(listed) = &self.listed else {
            return Shown::Quantity(self.quantity(line));
        };
        match listed
            .binary_search_by_key(&line, |it| it.line)
            .map(|index| &listed[index])
        {
            Ok(Listed { values, added, .. }) => Shown::Everything {
                values,
                added: *added,
            },
            Err(_) => Shown::OnlyQuantity(self.quantity(line)),
        }
    }

    /// The lines on which it shows anything.
    pub fn lines(&self) -> impl Iterator<Item = LineId> {
        self.shown
            .iter()
            .map(|&(line, _)| line)
            .chain(self.listed.iter().flatten().map(|it| it.line))
    }
}

impl<'h> Story<'h> {
    pub fn new(
        key: &'h Key,
        mut operations: Vec<&'h Operation>,
        copies: &[&'h FinalCopy],
        history: &History,
        excuses: &Excuses,
        verdict: &mut Verdict,
    ) -> Self {
        let (names, writes, views, numbers) = Default::default();
        let mut story = Self {
            key,
            names,
            writes,
            views,
            numbers,
        };
        operations.sort_by_key(|operation| (operation.start, operation.id));
        let early_edits = early_edits(&operations, history);
        let mut links = Links::default();
        for operation in operations {
            if story
                .add(operation, &history.setup, excuses, &mut links)
                .is_none()
            {
                let detail = "it ends too soon, or uses what no earlier answer on this key gave";
                story.report(
                    verdict,
                    AnomalyKind::BadRecord,
                    Some(operation.id),
                    detail.into(),
                );
            }
        }
        for (write, attempts) in story.writes.iter_mut().zip(&links.attempts) {
            write.retries = retries(attempts, &early_edits, history, excuses);
            for attempt in attempts {
                let saves = saves(attempt, write.start, history, excuses);
                verdict.coverage.excused_writes +=
                    u64::from(saves.first().is_some_and(|it| it.excused.is_some()));
                write.saves.extend(saves);
            }
            write.count_retries(verdict);
        }
        story.add_copies(copies, verdict);
        story
    }

    pub fn text(&self, value: Value) -> String {
        match value {
            Value::Number(number) => number.to_string(),
            Value::Text(name) => format!("{:?}", self.names[name]),
        }
    }

    /// The moments from which one promise or another no longer binds.
    pub fn excuse_times(&self) -> BTreeSet<Time> {
        let merges = self
            .writes
            .iter()
            .flat_map(|write| &write.retries)
            .flat_map(|retry| &retry.merges);
        self.writes
            .iter()
            .flat_map(|write| &write.saves)
            .chain(merges)
            .filter_map(|save| save.excused)
            .collect()
    }

    fn add(
        &mut self,
        operation: &'h Operation,
        setup: &Setup,
        excuses: &Excuses,
        links: &mut Links<'h>,
    ) -> Option<()> {
        let &Operation { id, start, end, .. } = operation;
        (start < end).then_some(())?;
        match (&operation.request, &operation.outcome) {
            (_, Outcome::Rejected | Outcome::CartFull | Outcome::NotANumber | Outcome::NotSent) => {
            }
            (
                Request::Read(read),
                Outcome::Shown {
                    contents,
                    listing,
                    degraded,
                    more,
                },
            ) => {
                let mut after = Vec::new();
                for &token in read.after.iter().filter(|_| !degraded) {
                    let Source::Updated(write, _) = links.answer(token, start)? else {
                        return None;
                    };
                    after.push(write);
                }
                let paged = *more || read.page.is_some();
                let view = View {
                    by: Viewer::Read(id),
                    start,
                    end,
                    needs: if *degraded {
                        ALL_OWNERS
                    } else {
                        setup.n.saturating_sub(read.r) + 1
                    },
                    extent: if paged { Extent::Page } else { Extent::Whole },
                    shown: self.number_all(contents),
                    listed: listing.as_ref().map(|listing| self.number_listed(listing)),
                    after,
                };
                let previous = match read.page {
                    Some(page) => Some(links.answer(page, start)?),
                    None => None,
                };
                links
                    .answers
                    .insert(id, (Source::View(self.views.len()), end));
                if let Some(Source::View(previous)) = previous {
                    links.previous_page.insert(self.views.len(), previous);
                }
                self.views.push(view);
                if paged && !more {
                    self.join_pages(links);
                }
            }
            (Request::Read(_), _) => {}
            (Request::Write(request), outcome) => {
                let retried = request
                    .idempotency_key
                    .and_then(|key| links.retried.get(&key));
                let write = retried.copied().unwrap_or(self.writes.len());
                if retried.is_none() {
                    let context = match request.context {
                        Some(context) => Some(links.answer(context, start)?),
                        None => None,
                    };
                    let steps = self.steps(&request.changes);
                    let reads_until = request
                        .reads_first
                        .then(|| excuses.may_read_until(operation));
                    let (reported, (saves, retries)) = (operation.reported, Default::default());
                    self.writes.push(Edit {
                        id,
                        start,
                        context,
                        reads_until,
                        steps,
                        reported,
                        saves,
                        retries,
                    });
                    links.attempts.push(Vec::new());
                    links
                        .retried
                        .extend(request.idempotency_key.map(|key| (key, write)));
                }
                links.attempts[write].push(operation);
                if matches!(outcome, Outcome::Saved { .. }) {
                    links.answers.insert(id, (Source::Updated(write, end), end));
                }
                if let Some(quantity) = operation.reported {
                    self.add_report(operation, write, quantity)?;
                }
            }
        }
        Some(())
    }

    fn add_report(&mut self, operation: &Operation, write: WriteId, quantity: u64) -> Option<()> {
        let Outcome::Saved { degraded } = operation.outcome else {
            return None;
        };
        let (line, quantity) = match self.writes[write].steps[..] {
            [Step::Add(line, _)] => (line, quantity),
            [Step::Lower(line, by)] => (line, quantity + by),
            _ => return None,
        };
        self.views.push(View {
            by: Viewer::Read(operation.id),
            start: operation.start,
            end: operation.end,
            needs: if degraded { EVERYWHERE } else { ALL_OWNERS },
            extent: Extent::Report(line),
            shown: vec![(line, quantity)],
            listed: None,
            after: Vec::new(),
        });
        Some(())
    }

    /// Adds one view for the last page and all those before it.
    fn join_pages(&mut self, links: &Links) {
        let mut page = self.views.len() - 1;
        let mut all = View {
            extent: Extent::AllPages,
            ..self.views[page].clone()
        };
        while let Some(&previous) = links.previous_page.get(&page) {
            let view = &self.views[previous];
            all.start = view.start;
            all.needs = all.needs.max(view.needs);
            all.after.retain(|write| view.after.contains(write));
            all.shown.extend(&view.shown);
            page = previous;
        }
        sum_repeats(&mut all.shown);
        self.views.push(all);
    }

    fn add_copies(&mut self, copies: &[&'h FinalCopy], verdict: &mut Verdict) {
        let first = self.views.len();
        for copy in copies {
            let shown = self.number_all(&copy.contents);
            let listed = copy
                .listing
                .as_ref()
                .map(|listing| self.number_listed(listing));
            if self.views[first..]
                .iter()
                .any(|view| view.shown == shown && view.listed == listed)
            {
                continue;
            }
            if let Some(other) = self.views.get(first) {
                let differing = (shown.iter().chain(&other.shown))
                    .find(|line| !(shown.contains(line) && other.shown.contains(line)));
                let name = differing.map_or("their values", |&(line, _)| self.names[line]);
                let detail = format!("{} and {} differ on {name}", copies[0].node, copy.node);
                self.report(verdict, AnomalyKind::Diverged, None, detail);
            }
            self.views.push(View {
                by: Viewer::FinalCopy(&copy.node),
                start: FINAL_COPIES,
                end: Time::MAX,
                needs: 0,
                extent: Extent::Whole,
                shown,
                listed,
                after: Vec::new(),
            });
        }
    }

    fn steps(&mut self, changes: &'h [Change]) -> Vec<Step> {
        let mut steps = Vec::new();
        for change in changes {
            match change {
                Change::Add(item, units) => steps.push(Step::Add(self.number(item), *units)),
                Change::Lower(item, by) => steps.push(Step::Lower(self.number(item), *by)),
                Change::Set(item, 0) | Change::Remove(item) => {
                    steps.push(Step::Remove(self.number(item)))
                }
                Change::Set(item, units) => {
                    steps.push(Step::Set(self.number(item), Value::Number(*units)))
                }
                Change::Assign(field, value) => {
                    steps.push(Step::Set(self.number(field), self.value(value)))
                }
                Change::Clear | Change::Delete => steps.push(Step::Clear),
                Change::Expire(_) => unreachable!("a cart with deadlines has no story"),
                Change::Put(value) => steps.extend([Step::Clear, Step::Add(self.number(value), 1)]),
            }
        }
        steps
    }

    fn number(&mut self, name: &'h str) -> LineId {
        *self.numbers.entry(name).or_insert_with(|| {
            self.names.push(name);
            self.names.len() - 1
        })
    }

    fn value(&mut self, text: &'h str) -> Value {
        whole_number(text).map_or_else(|| Value::Text(self.number(text)), Value::Number)
    }

    fn number_listed(&mut self, listing: &'h Listing) -> Vec<Listed> {
        let concurrent = listing
            .concurrent
            .iter()
            .map(|it| (&it.field, &it.values[..], it.added));
        let alone = listing
            .values
            .iter()
            .map(|(field, value)| (field, std::slice::from_ref(value), 0));
        let mut listed = Vec::new();
        for (field, values, added) in concurrent.chain(alone) {
            let mut values = Vec::from_iter(values.iter().map(|value| self.value(value)));
            values.sort_unstable();
            listed.push(Listed {
                line: self.number(field),
                values,
                added,
            });
        }
        // The sort is stable, so a field's whole listing is kept rather than the value that it shows.
        listed.sort_by_key(|it| it.line);
        listed.dedup_by_key(|it| it.line);
        listed
    }

    fn number_all(&mut self, contents: &'h Contents) -> Vec<(LineId, u64)> {
        let present = contents.iter().filter(|(_, units)| *units > 0);
        let mut shown = present
            .map(|(name, units)| (self.number(name), *units))
            .collect();
        sum_repeats(&mut shown);
        shown
    }

    fn report(
        &self,
        verdict: &mut Verdict,
        kind: AnomalyKind,
        operation: Option<OperationId>,
        detail: String,
    ) {
        verdict.anomalies.push(Anomaly {
            kind,
            key: self.key.clone(),
            operation,
            detail,
        });
    }
}

impl Edit {
    fn count_retries(&self, to: &mut Verdict) {
        let must_merge = |retry: &Retry| retry.merges.iter().any(|merge| merge.excused.is_none());
        if !self.retries.iter().all(must_merge) {
            to.coverage.retries_excused += 1;
        } else if !self.retries.is_empty() {
            to.coverage.retries_held_to_once += 1;
        }
    }
}

/// How operations refer to each other.
#[derive(Default)]
struct Links<'h> {
    answers: HashMap<OperationId, (Source, Time)>,
    previous_page: HashMap<ViewId, ViewId>,
    retried: HashMap<u64, WriteId>,
    attempts: Vec<Vec<&'h Operation>>,
}

impl Links<'_> {
    fn answer(&self, id: OperationId, by: Time) -> Option<Source> {
        self.answers
            .get(&id)
            .filter(|(_, end)| *end <= by)
            .map(|&(source, _)| source)
    }
}

fn sum_repeats(shown: &mut Vec<(LineId, u64)>) {
    shown.sort_unstable();
    shown.dedup_by(|next, kept| {
        let same = next.0 == kept.0;
        kept.1 += if same { next.1 } else { 0 };
        same
    });
}
