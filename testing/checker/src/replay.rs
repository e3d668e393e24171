//! Walks one key's story in order of time, and holds each view to its bounds.
//!
//! What is due for a view is fixed when it starts. What it may show is fixed when it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};

use crate::context::{Context, Effect, Sight};
use crate::line::{AssignmentId, Level, Line, Origin, Owed};
use crate::lowering::Basis;
use crate::reading::{Evidence, Reading, Shown, read};
use crate::story::{
    ALL_OWNERS, Extent, LineId, Save, Source, Step, Story, Strength, Value, View, ViewId, Viewer,
    WriteId,
};
use crate::units::Due;
use crate::{Anomaly, AnomalyKind, Key, Time};

/// How many of a line's latest burials, and of their descendants, to search. Any number is sound.
const BURIALS: usize = 8;
const DESCENDANTS: usize = 256;

/// Ends sort before starts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Saved(WriteId, Strength),
    Merged(WriteId, usize, Strength),
    ViewEnds(ViewId),
    ViewStarts(ViewId),
    WriteStarts(WriteId),
    RetryStarts(WriteId, usize),
}

#[derive(Default)]
pub(crate) struct Findings {
    pub anomalies: Vec<Anomaly>,
    pub quantities: u64,
    pub exact_quantities: u64,
}

#[derive(Default)]
struct Progress {
    /// In order of line.
    effects: Vec<(LineId, Effect)>,
    retries: Vec<RetryProgress>,
    /// Each time it was confirmed more strongly than before.
    saves: Vec<(Time, Strength)>,
    /// Writes to an object whose context covered this one.
    children: Vec<WriteId>,
}

impl Progress {
    fn is_due(&self, view: &View) -> bool {
        self.saves
            .iter()
            .any(|&(at, strength)| at <= view.start && strength >= view.needs)
    }
}

/// The copy that one retry may have made.
#[derive(Default)]
struct RetryProgress {
    assignments: Vec<(LineId, AssignmentId)>,
    merged: Option<Strength>,
    has_given_back: bool,
}

/// A context that some write will use.
#[derive(Default)]
struct Wanted {
    uses: usize,
    /// Lines that such writes name, whether or not the read showed them.
    named: Vec<LineId>,
    context: Context,
    /// The writes that it is known to reflect.
    parents: Vec<WriteId>,
}

pub(crate) struct Replay<'s> {
    story: &'s Story<'s>,
    /// Only views that end in this stretch are judged, and disks lost by its start are allowed for.
    stretch: RangeInclusive<Time>,
    /// The strengths that views need, and for each of them what is due on each line.
    needs: Vec<Strength>,
    levels: Vec<Vec<Level>>,
    /// What will be due in the end, from the writes that have started.
    eventual: Vec<Due>,
    lines: Vec<Line>,
    /// Lines that a view might be wrong to leave out.
    open: BTreeSet<LineId>,
    /// Lines that a view with no listing may leave out, though its context covers them.
    hideable: BTreeSet<LineId>,
    writes: Vec<Progress>,
    started_views: HashMap<ViewId, BTreeMap<LineId, Owed>>,
    wanted: HashMap<Source, Wanted>,
    /// When each line was last shown in full, and whether it has been reported.
    last_shown: Vec<Time>,
    reported: HashSet<(LineId, bool)>,
    /// The lines that have been reported only as read stale, which they may have seemed because of a later add.
    called_stale: HashSet<LineId>,
    findings: Findings,
}

impl<'s> Replay<'s> {
    pub fn run(story: &'s Story, stretch: RangeInclusive<Time>) -> Findings {
        let mut needs: Vec<_> = story.views.iter().map(|view| view.needs).collect();
        needs.sort_unstable();
        needs.dedup();
        let lines = story.names.len();
        let mut replay = Self {
            story,
            stretch,
            levels: vec![vec![Level::default(); lines]; needs.len()],
            needs,
            eventual: vec![Due::default(); lines],
            lines: (0..lines).map(|_| Line::default()).collect(),
            open: BTreeSet::new(),
            hideable: hideable_lines(story),
            writes: story.writes.iter().map(|_| Progress::default()).collect(),
            started_views: HashMap::default(),
            wanted: wanted_contexts(story),
            last_shown: vec![0; lines],
            reported: HashSet::default(),
            called_stale: HashSet::default(),
            findings: Findings::default(),
        };
        for (at, event) in replay.events() {
            match event {
                Event::WriteStarts(write) => replay.start_write(write),
                Event::Saved(write, strength) => replay.save(write, strength, at),
                Event::RetryStarts(write, _) => replay.start_retry(write),
                Event::Merged(write, retry, strength) => replay.merge(write, retry, strength),
                Event::ViewStarts(view) => replay.start_view(view),
                Event::ViewEnds(view) => replay.end_view(view),
            }
        }
        replay.findings
    }

    fn events(&self) -> Vec<(Time, Event)> {
        let mut events = Vec::new();
        for (id, write) in self.story.writes.iter().enumerate() {
            events.push((write.start, Event::WriteStarts(id)));
            events.extend(
                self.binding(&write.saves)
                    .map(|it| (it.at, Event::Saved(id, it.strength))),
            );
            for (number, retry) in write.retries.iter().enumerate() {
                events.push((retry.start, Event::RetryStarts(id, number)));
                let merges = self.binding(&retry.merges);
                events.extend(merges.map(|it| (it.at, Event::Merged(id, number, it.strength))));
            }
        }
        for (id, view) in self.story.views.iter().enumerate() {
            events.extend([
                (view.start, Event::ViewStarts(id)),
                (view.end, Event::ViewEnds(id)),
            ]);
        }
        events.sort_unstable();
        events
    }

    /// The confirmations that still bind the store.
    fn binding<'a>(&self, saves: &'a [Save]) -> impl Iterator<Item = &'a Save> + use<'a> {
        let from = *self.stretch.start();
        saves
            .iter()
            .filter(move |save| save.excused.is_none_or(|at| at > from))
    }

    fn is_ever_saved(&self, write: WriteId) -> bool {
        self.binding(&self.story.writes[write].saves)
            .next()
            .is_some()
    }

    fn start_write(&mut self, write: WriteId) {
        let edit = &self.story.writes[write];
        let mut context = edit
            .context
            .map_or_else(Context::default, |s| self.take(s, write));
        if let Some(until) = edit.reads_until {
            context = self.unknown_context(until);
            if let (&[Step::Lower(line, by)], Some(result)) = (&edit.steps[..], edit.reported) {
                context.lines.entry(line).or_default().basis =
                    Some(self.unknown_basis(line, result + by, until));
            }
        }
        for (line, change) in context.net_changes(&edit.steps) {
            let effect = self.lines[line].start(
                write,
                edit.start,
                &change,
                context.lines.entry(line).or_default(),
            );
            if let Some(assignment) = effect.assignment {
                self.levels
                    .iter_mut()
                    .for_each(|level| _ = level[line].standing.insert(assignment));
            }
            if self.is_ever_saved(write) {
                self.eventual[line].include(&effect);
                self.open.insert(line);
            }
            self.writes[write].effects.push((line, effect));
        }
        for save in &edit.saves {
            if let Some(wanted) = self.wanted.get_mut(&Source::Updated(write, save.at)) {
                wanted.context = context.clone();
                // An updated context knows of other people's removals, so what it would show is not known.
                wanted
                    .context
                    .lines
                    .values_mut()
                    .for_each(|sight| sight.basis = None);
                wanted.parents = vec![write];
            }
        }
    }

    /// A context that the store reads for itself may cover anything that is written before `until`.
    fn unknown_context(&self, until: Time) -> Context {
        let mut added: BTreeMap<LineId, u64> = BTreeMap::new();
        for step in self
            .story
            .writes
            .iter()
            .take_while(|it| it.start < until)
            .flat_map(|it| &it.steps)
        {
            match *step {
                Step::Add(line, units) => *added.entry(line).or_default() += units,
                Step::Set(line, _) | Step::Lower(line, _) => _ = added.entry(line).or_default(),
                Step::Remove(_) | Step::Clear => {}
            }
        }
        let sight =
            |(line, added): (LineId, u64)| (line, self.lines[line].unknown_sight(until, added));
        Context {
            lines: added.into_iter().map(sight).collect(),
        }
    }

    /// A line that showed `quantity` in a read that the store made for itself, at some time up to `until`.
    fn unknown_basis(&self, line: LineId, quantity: u64, until: Time) -> Basis {
        let (mut may_be_assigned, mut spare) = (false, 0);
        for write in self.story.writes.iter().take_while(|it| it.start < until) {
            for step in &write.steps {
                match *step {
                    Step::Add(other, units) if other == line => {
                        spare += units * write.retries.len() as u64
                    }
                    Step::Set(other, _) if other == line => may_be_assigned = true,
                    // One whose result is a number is a set only if the line had been assigned already.
                    Step::Lower(other, _) if other == line => {
                        may_be_assigned |= write.reported.is_none()
                    }
                    _ => {}
                }
            }
        }
        Basis {
            quantity,
            fewest_units: if may_be_assigned {
                0
            } else {
                quantity.saturating_sub(spare)
            },
            may_be_assigned,
            may_hold_text: may_be_assigned,
            dead: 0,
            needs: 0,
        }
    }

    fn start_retry(&mut self, write: WriteId) {
        let progress = &mut self.writes[write];
        let mut retry = RetryProgress::default();
        for &(
            line,
            Effect {
                adds,
                assignment,
                taking,
                reaches,
                ..
            },
        ) in &progress.effects
        {
            self.lines[line].units.start_retry(adds);
            if let Some(taking) = taking {
                self.lines[line].start_twin_lowering(write, reaches, taking.amount);
            }
            let Some(original) = assignment else { continue };
            let copy = self.lines[line].copy(original);
            self.levels
                .iter_mut()
                .for_each(|level| _ = level[line].standing.insert(copy));
            retry.assignments.push((line, copy));
        }
        progress.retries.push(retry);
    }

    fn merge(&mut self, write: WriteId, retry: usize, strength: Strength) {
        let Progress {
            effects, retries, ..
        } = &mut self.writes[write];
        let RetryProgress {
            assignments,
            merged,
            has_given_back,
        } = &mut retries[retry];
        // Only the final copies are held to this. A read need not bring together twins that it does not show.
        if strength == 0 && !std::mem::replace(has_given_back, true) {
            for level in &mut self.levels {
                for (line, effect) in effects.iter() {
                    level[*line].due.merged_takings += effect.taking.map_or(0, |it| it.amount);
                }
            }
        }
        for (&need, level) in self.needs.iter().zip(&mut self.levels) {
            if need <= strength && *merged < Some(need) {
                effects
                    .iter()
                    .for_each(|(line, effect)| level[*line].due.merged += effect.adds);
                assignments
                    .iter()
                    .for_each(|(line, copy)| _ = level[*line].standing.remove(copy));
            }
        }
        *merged = (*merged).max(Some(strength));
    }

    /// The context that `write` carries.
    fn take(&mut self, source: Source, write: WriteId) -> Context {
        let Some(wanted) = self.wanted.get_mut(&source) else {
            return Context::default();
        };
        if matches!(self.story.key, Key::Object(_)) {
            wanted
                .parents
                .iter()
                .for_each(|&parent| self.writes[parent].children.push(write));
        }
        wanted.uses -= 1;
        let mut context = match wanted.uses {
            0 => std::mem::take(&mut wanted.context),
            _ => wanted.context.clone(),
        };
        if matches!(
            (source, self.story.key),
            (Source::Updated(..), Key::Object(_))
        ) {
            context.lines.retain(|_, sight| sight.live > 0);
        }
        context
    }

    fn save(&mut self, write: WriteId, strength: Strength, at: Time) {
        let progress = &mut self.writes[write];
        let before = progress.saves.last().map(|&(_, strength)| strength);
        if before >= Some(strength) {
            return;
        }
        progress.saves.push((at, strength));
        for (&need, level) in self.needs.iter().zip(&mut self.levels) {
            if need <= strength && before < Some(need) {
                for (line, effect) in &progress.effects {
                    let Level { due, standing } = &mut level[*line];
                    due.include_with(
                        effect,
                        effect.taking.is_some_and(|it| need <= it.basis.needs),
                    );
                    effect
                        .replaces
                        .iter()
                        .for_each(|assignment| _ = standing.remove(assignment));
                }
            }
        }
    }

    fn is_due(&self, write: WriteId, view: &View) -> bool {
        self.writes[write].is_due(view)
    }

    fn start_view(&mut self, id: ViewId) {
        let view = &self.story.views[id];
        let level = &self.levels[self.needs.partition_point(|&need| need < view.needs)];
        let wanted = self.wanted.get(&Source::View(id));
        let mut lines: Vec<LineId> = view.lines().collect();
        if matches!(view.extent, Extent::Whole | Extent::AllPages) {
            lines.extend(
                self.open
                    .iter()
                    .chain(wanted.iter().flat_map(|wanted| &wanted.named)),
            );
            lines.extend(self.hideable.iter().filter(|_| view.listed.is_none()));
        }
        let owed = |line: LineId| {
            let mut owed = self.lines[line].owed(&level[line]);
            for other in self.levels.iter().filter(|_| wanted.is_some()) {
                owed.note_replaced(&level[line], &other[line]);
            }
            (line, owed)
        };
        let lines = lines.into_iter().map(owed).collect();
        self.started_views.insert(id, lines);
    }

    fn end_view(&mut self, id: ViewId) {
        let view = &self.story.views[id];
        let mut lines = self.started_views.remove(&id).unwrap_or_default();
        let timely: HashMap<LineId, Due> =
            lines.iter().map(|(&line, owed)| (line, owed.due)).collect();
        let witnessed = self.witnessed(view);
        for &write in witnessed.iter().filter(|&&write| !self.is_due(write, view)) {
            for (line, effect) in &self.writes[write].effects {
                lines
                    .entry(*line)
                    .or_insert_with(|| self.lines[*line].nothing_owed())
                    .include(effect);
            }
        }

        let mut sights = BTreeMap::new();
        for (line, owed) in lines {
            if matches!(view.extent, Extent::Report(only) if only != line) {
                continue;
            }
            let evidence = ViewEvidence {
                replay: self,
                view,
                witnessed: &witnessed,
                line,
            };
            let mut reading = read(&self.lines[line], &owed, view.of(line), &evidence);
            if matches!(view.extent, Extent::Page | Extent::Report(_)) {
                reading.allowed = vec![0..=reading.greatest()];
            }
            if self.stretch.contains(&view.end) {
                self.judge(view, line, &reading);
            }
            let Some(due) = timely.get(&line) else {
                continue;
            };
            if let (Extent::Whole, ..ALL_OWNERS, Viewer::Read(_)) =
                (view.extent, view.needs, view.by)
            {
                self.learn(view, line, due, &owed, &reading);
            }
            let sight = match view.extent {
                Extent::Whole => {
                    let ahead = self.lines[line].lowered_ahead(due);
                    let seen = reading.sight.seen;
                    Sight {
                        basis: self.basis(view, line, due, &reading),
                        live: reading.sight.live + ahead,
                        seen: seen.saturating_sub(ahead).max(seen.min(due.added)),
                        is_lowered: self.lines[line].units.lowered > 0,
                        ..reading.sight
                    }
                }
                _ => {
                    let (shown, spare) = (
                        view.quantity(line),
                        self.lines[line].units.spare - due.merged,
                    );
                    Sight {
                        live: shown,
                        seen: shown.saturating_sub(spare),
                        ..Sight::default()
                    }
                }
            };
            sights.insert(
                line,
                Sight {
                    reaches: view.end,
                    ..sight
                },
            );
        }

        if let Some(wanted) = self.wanted.get_mut(&Source::View(id)) {
            wanted.context = Context { lines: sights };
            wanted.parents = witnessed;
            // A page need not cover what its tokens named.
            wanted.parents.retain(|write| !view.after.contains(write));
        }
    }

    /// What a lowering of a line would work from. `due` is what was due as the view started.
    fn basis(&self, view: &View, line: LineId, due: &Due, reading: &Reading) -> Option<Basis> {
        let sight = &reading.sight;
        let may_be_assigned = !sight.may_hold.is_empty() || sight.may_hold_before > 0;
        Some(Basis {
            quantity: Some(view.quantity(line)).filter(|quantity| *quantity > 0)?,
            fewest_units: reading.fewest_live,
            may_be_assigned,
            may_hold_text: !matches!(view.of(line), Shown::OnlyQuantity(_))
                && self.lines[line].was_ever_set_to_text(),
            dead: due.dead,
            needs: view.needs,
        })
    }

    /// The writes that a view must reflect because it was asked to, or because it shows their units.
    fn witnessed(&self, view: &View) -> Vec<WriteId> {
        let mut writes = view.after.clone();
        if view.extent != Extent::AllPages {
            writes.extend(
                view.lines()
                    .filter_map(|line| match self.lines[line].origin {
                        Origin::Only(write) => Some(write),
                        _ => None,
                    }),
            );
        }
        writes.sort_unstable();
        writes.dedup();
        writes
    }

    fn learn(&mut self, view: &View, line: LineId, due: &Due, owed: &Owed, reading: &Reading) {
        if self.reported.contains(&(line, true)) || self.reported.contains(&(line, false)) {
            return; // Believing a wrong answer would make the right ones look wrong.
        }
        let dead = self.lines[line]
            .units
            .learn(due, reading.fewest_live, reading.sight.live);
        let is_due = |write: WriteId| self.writes[write].is_due(view);
        let replaced = self.lines[line].learn(owed, reading, is_due);
        for (_, level) in self
            .needs
            .iter()
            .zip(&mut self.levels)
            .filter(|(other, _)| **other <= view.needs)
        {
            let Level { due, standing } = &mut level[line];
            due.dead = due.dead.max(dead);
            replaced
                .iter()
                .for_each(|assignment| _ = standing.remove(assignment));
        }
        if view.of(line).is_anything() || self.hideable.contains(&line) {
            self.open.insert(line);
        } else if self.lines[line]
            .may_end_empty(&self.eventual[line], |write| self.is_ever_saved(write))
        {
            self.open.remove(&line);
        }
    }

    fn judge(&mut self, view: &View, line: LineId, reading: &Reading) {
        let shown = view.of(line);
        if !matches!(view.extent, Extent::Report(_)) {
            self.findings.quantities += 1;
            self.findings.exact_quantities += u64::from(reading.least() == reading.greatest());
        }
        if !reading.allows(shown.number()) {
            self.report(view, line, reading);
        } else if shown.is_anything() {
            self.last_shown[line] = view.start;
        }
    }

    /// P4: a write buries its ancestors' victims too, even if those ancestors never arrive.
    fn has_descendant(&self, write: WriteId, wanted: impl Fn(WriteId) -> bool) -> bool {
        let mut found = vec![write];
        for next in 0..DESCENDANTS {
            let Some(&write) = found.get(next) else { break };
            if wanted(write) {
                return true;
            }
            for child in &self.writes[write].children {
                if found.len() < DESCENDANTS && !found.contains(child) {
                    found.push(*child);
                }
            }
        }
        false
    }

    /// Reports each line once for showing too little, and once for showing too much.
    fn report(&mut self, view: &View, id: LineId, reading: &Reading) {
        let (line, shown) = (&self.lines[id], view.of(id).number());
        let short = shown < reading.least() && reading.unexpected.is_none();
        let (operation, who) = match view.by {
            Viewer::Read(id) => (Some(id), "the read"),
            Viewer::FinalCopy(node) => (None, node),
        };
        let is_gone_for_good = short && operation.is_none() && self.called_stale.remove(&id);
        if !self.reported.insert((id, short)) && !is_gone_for_good {
            return;
        }
        let name = self.story.names[id];
        let mut detail = match (view.of(id), reading.unexpected) {
            (_, Some(value)) => format!("{who} lists {} for {name:?}", self.story.text(value)),
            _ if reading.allowed.is_empty() => {
                format!("{who} lacks a value that {name:?} must hold")
            }
            (Shown::Everything { .. }, _) => {
                format!(
                    "{who} lists {shown} added to {name:?}, outside {:?}",
                    reading.allowed
                )
            }
            _ => format!(
                "{who} shows {shown} of {name:?}, outside {:?}",
                reading.allowed
            ),
        };
        if let Origin::Only(write) = line.origin {
            detail += &format!("; operation {} added it", self.story.writes[write].id);
        }
        let kind = if short {
            self.name_the_shortfall(view, id, &mut detail)
        } else if let Some(value) = reading.unexpected {
            if line.may_ever_show(value) {
                AnomalyKind::Revived
            } else {
                AnomalyKind::NeverWritten
            }
        } else if matches!(line.origin, Origin::Nobody) {
            AnomalyKind::NeverWritten
        } else if shown > line.units.added + line.largest_value {
            AnomalyKind::CountedTwice
        } else if shown < reading.greatest() {
            AnomalyKind::Miscounted
        } else {
            if let Some(&(write, _)) = line.units.burials.last() {
                detail += &format!("; operation {} removed it", self.story.writes[write].id);
            }
            AnomalyKind::Revived
        };
        if kind == AnomalyKind::StaleRead {
            self.called_stale.insert(id);
        }
        let key = self.story.key.clone();
        self.findings.anomalies.push(Anomaly {
            kind,
            key,
            operation,
            detail,
        });
    }

    fn name_the_shortfall(&self, view: &View, line: LineId, detail: &mut String) -> AnomalyKind {
        let mut later = self
            .story
            .views
            .iter()
            .filter(|other| other.start >= view.end);
        let comes_back = later.any(|other| other.quantity(line) > view.quantity(line));
        if comes_back && matches!(view.by, Viewer::Read(_)) {
            return AnomalyKind::StaleRead;
        }
        let added = match self.lines[line].origin {
            Origin::Only(write) => self.story.writes[write].start,
            _ => 0,
        };
        let since = self.last_shown[line].max(added);
        let suspect = self.story.writes.iter().find(|write| {
            let reaches = |step: &Step| match *step {
                Step::Clear => write.context.is_some() || write.reads_until.is_some(),
                Step::Set(other, _) | Step::Lower(other, _) | Step::Remove(other) => other == line,
                Step::Add(..) => false,
            };
            since < write.reads_until.map_or(write.start, |_| Time::MAX)
                && write.start < view.end
                && write.steps.iter().any(reaches)
        });
        let Some(suspect) = suspect else {
            return AnomalyKind::LostWrite;
        };
        *detail += &format!("; operation {} may have taken it", suspect.id);
        AnomalyKind::ReplacedUnseen
    }
}

/// What the replay knows, as it bears on one line of one view.
struct ViewEvidence<'a> {
    replay: &'a Replay<'a>,
    view: &'a View<'a>,
    witnessed: &'a [WriteId],
    line: LineId,
}

impl Evidence for ViewEvidence<'_> {
    fn is_reflected(&self, write: WriteId) -> bool {
        self.replay.is_due(write, self.view) || self.witnessed.binary_search(&write).is_ok()
    }

    fn effect(&self, write: WriteId) -> &Effect {
        let effects = &self.replay.writes[write].effects;
        &effects[effects.partition_point(|(line, _)| *line < self.line)].1
    }

    fn buried(&self, mut beyond: u64) -> u64 {
        let (units, shown) = (
            &self.replay.lines[self.line].units,
            self.view.of(self.line).number(),
        );
        for &(write, buried) in units.burials.iter().rev().take(BURIALS) {
            let matters = buried > beyond && units.added.saturating_sub(buried) < shown;
            if matters
                && self
                    .replay
                    .has_descendant(write, |write| self.is_reflected(write))
            {
                beyond = buried;
            }
        }
        beyond
    }
}

fn hideable_lines(story: &Story) -> BTreeSet<LineId> {
    let hideable = |step: &Step| match *step {
        Step::Set(line, Value::Number(0) | Value::Text(_)) | Step::Lower(line, _) => Some(line),
        _ => None,
    };
    story
        .writes
        .iter()
        .flat_map(|write| &write.steps)
        .filter_map(hideable)
        .collect()
}

fn wanted_contexts(story: &Story) -> HashMap<Source, Wanted> {
    let mut wanted: HashMap<Source, Wanted> = HashMap::default();
    // The read that each write's context goes back to.
    let mut roots: Vec<Option<Source>> = Vec::with_capacity(story.writes.len());
    for write in &story.writes {
        let root = match write.context {
            Some(Source::Updated(parent, _)) => roots[parent],
            read => read,
        };
        roots.push(root);
        if let Some(source) = write.context {
            wanted.entry(source).or_default().uses += 1;
        }
        if let (Some(root), Key::Cart(_)) = (root, story.key) {
            let named = write.steps.iter().filter_map(|step| match *step {
                Step::Add(line, _)
                | Step::Set(line, _)
                | Step::Lower(line, _)
                | Step::Remove(line) => Some(line),
                Step::Clear => None,
            });
            wanted.entry(root).or_default().named.extend(named);
        }
    }
    wanted
}
