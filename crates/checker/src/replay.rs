//! Walks one key's story in order of time, and holds each view to its bounds.
//!
//! What is due for a view is fixed when it starts. What it may show is fixed when it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};

use crate::context::{Context, Sight};
use crate::line::{Due, Effect, Line, Origin, Start};
use crate::story::{Extent, LineId, Source, Step, Story, Strength, View, ViewId, Viewer, WriteId};
use crate::{Anomaly, AnomalyKind, Key, Time};

/// How many of a line's latest burials, and of their descendants, to search. Any number is sound.
const BURIALS: usize = 8;
const DESCENDANTS: usize = 256;

/// Ends sort before starts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Saved(WriteId, Strength),
    ViewEnds(ViewId),
    ViewStarts(ViewId),
    WriteStarts(WriteId),
}

#[derive(Default)]
pub(crate) struct Findings {
    pub anomalies: Vec<Anomaly>,
    pub quantities: u64,
    pub exact_quantities: u64,
}

#[derive(Default)]
struct Progress {
    effects: Vec<(LineId, Effect)>,
    /// Each time it was confirmed more strongly than before.
    saves: Vec<(Time, Strength)>,
    /// Writes to an object whose context covered this one.
    children: Vec<WriteId>,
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
    due: Vec<Vec<Due>>,
    /// What will be due in the end, from the writes that have started.
    eventual: Vec<Due>,
    lines: Vec<Line>,
    /// Lines that a view might be wrong to leave out.
    open: BTreeSet<LineId>,
    writes: Vec<Progress>,
    started_views: HashMap<ViewId, BTreeMap<LineId, Due>>,
    wanted: HashMap<Source, Wanted>,
    /// When each line was last shown in full, and whether it has been reported.
    last_shown: Vec<Time>,
    reported: HashSet<(LineId, bool)>,
    findings: Findings,
}

impl<'s> Replay<'s> {
    pub fn run(story: &'s Story, stretch: RangeInclusive<Time>) -> Findings {
        let mut needs: Vec<_> = story.views.iter().filter_map(|view| view.needs).collect();
        needs.sort_unstable();
        needs.dedup();
        let lines = story.names.len();
        let mut replay = Self {
            story,
            stretch,
            due: vec![vec![Due::default(); lines]; needs.len()],
            needs,
            eventual: vec![Due::default(); lines],
            lines: (0..lines).map(|_| Line::default()).collect(),
            open: BTreeSet::new(),
            writes: story.writes.iter().map(|_| Progress::default()).collect(),
            started_views: HashMap::default(),
            wanted: wanted_contexts(story),
            last_shown: vec![0; lines],
            reported: HashSet::default(),
            findings: Findings::default(),
        };
        for (at, event) in replay.events() {
            match event {
                Event::WriteStarts(write) => replay.start_write(write),
                Event::Saved(write, strength) => replay.save(write, strength, at),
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
            events.extend(self.saves(id).map(|(at, strength)| (at, Event::Saved(id, strength))));
        }
        for (id, view) in self.story.views.iter().enumerate() {
            events.extend([(view.start, Event::ViewStarts(id)), (view.end, Event::ViewEnds(id))]);
        }
        events.sort_unstable();
        events
    }

    /// The confirmations of a write that still bind the store.
    fn saves(&self, write: WriteId) -> impl Iterator<Item = (Time, Strength)> {
        (self.story.writes[write].saves.iter())
            .filter(|save| save.excused.is_none_or(|at| at > *self.stretch.start()))
            .map(|save| (save.at, save.strength))
    }

    fn start_write(&mut self, write: WriteId) {
        let edit = &self.story.writes[write];
        let mut context = edit.context.map_or_else(Context::default, |s| self.take(s, write));
        let start = Start { write, at: edit.start, context_at: context.at, times: edit.times };
        let ever_saved = self.saves(write).next().is_some();
        for (line, mut effect) in context.apply(&edit.steps) {
            self.lines[line].start(&start, &mut effect, context.lines.entry(line).or_default());
            self.writes[write].effects.push((line, effect));
            if ever_saved {
                self.eventual[line].include(&effect);
                self.open.insert(line);
            }
        }
        for save in &edit.saves {
            if let Some(wanted) = self.wanted.get_mut(&Source::Updated(write, save.at)) {
                wanted.context = Context { at: save.at, ..context.clone() };
                wanted.parents = vec![write];
            }
        }
    }

    /// The context that `write` carries.
    fn take(&mut self, source: Source, write: WriteId) -> Context {
        let Some(wanted) = self.wanted.get_mut(&source) else { return Context::default() };
        if matches!(self.story.key, Key::Object(_)) {
            wanted.parents.iter().for_each(|&parent| self.writes[parent].children.push(write));
        }
        wanted.uses -= 1;
        let mut context = match wanted.uses {
            0 => std::mem::take(&mut wanted.context),
            _ => wanted.context.clone(),
        };
        if matches!(source, Source::Updated(..)) {
            if matches!(self.story.key, Key::Object(_)) {
                context.lines.retain(|_, sight| sight.live > 0);
            }
            for (&line, sight) in &mut context.lines {
                sight.doubt = sight.live.min(self.lines[line].removed - sight.allowed_for);
                sight.version = sight.version.filter(|_| sight.doubt == 0);
            }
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
        for (&need, due) in self.needs.iter().zip(&mut self.due) {
            if need <= strength && before < Some(need) {
                progress.effects.iter().for_each(|(line, effect)| due[*line].include(effect));
            }
        }
    }

    fn is_due(&self, write: WriteId, view: &View) -> bool {
        let saves = &self.writes[write].saves;
        view.needs.is_some_and(|need| saves.iter().any(|&(at, s)| at <= view.start && s >= need))
    }

    fn start_view(&mut self, id: ViewId) {
        let view = &self.story.views[id];
        let level = view.needs.and_then(|need| self.needs.binary_search(&need).ok());
        let named = self.wanted.get(&Source::View(id)).map_or(&[][..], |wanted| &wanted.named);
        let mut lines: Vec<LineId> = view.shown.iter().map(|&(line, _)| line).collect();
        if view.extent != Extent::Page && level.is_some() {
            lines.extend(self.open.iter().chain(named));
        }
        let due = |line: LineId| level.map_or_else(Due::default, |level| self.due[level][line]);
        let lines = lines.into_iter().map(|line| (line, due(line))).collect();
        self.started_views.insert(id, lines);
    }

    fn end_view(&mut self, id: ViewId) {
        let view = &self.story.views[id];
        let timely = self.started_views.remove(&id).unwrap_or_default();
        let witnessed = self.witnessed(view);
        if self.stretch.contains(&view.end) {
            self.judge(view, timely.clone(), &witnessed);
        }
        if let Some(wanted) = self.wanted.get_mut(&Source::View(id)) {
            let sight = |(&line, due): (&LineId, &Due)| {
                let live = view.quantity(line);
                match view.extent {
                    Extent::Whole => (line, self.lines[line].sight(due, live)),
                    _ => (line, Sight { live, seen: live, ..Sight::default() }),
                }
            };
            wanted.context = Context { at: view.end, lines: timely.iter().map(sight).collect() };
            wanted.parents = witnessed;
            // A page need not cover what its tokens named.
            wanted.parents.retain(|write| !view.after.contains(write));
        }
        if let (Extent::Whole, Some(need), Viewer::Read(_)) = (view.extent, view.needs, view.by) {
            for (&line, due) in &timely {
                self.learn(line, due, view.quantity(line), need);
            }
        }
    }

    /// The writes that a view must reflect because it was asked to, or because it shows their units.
    fn witnessed(&self, view: &View) -> Vec<WriteId> {
        let mut writes = view.after.clone();
        if view.extent != Extent::AllPages {
            writes.extend(view.shown.iter().filter_map(|&(line, _)| match self.lines[line].origin {
                Origin::Only(write) => Some(write),
                _ => None,
            }));
        }
        writes.sort_unstable();
        writes.dedup();
        writes
    }

    fn learn(&mut self, line: LineId, due: &Due, shown: u64, need: Strength) {
        if self.reported.contains(&(line, true)) || self.reported.contains(&(line, false)) {
            return; // Believing a wrong answer would make the right ones look wrong.
        }
        let dead = self.lines[line].learn(due, shown);
        for (_, due) in self.needs.iter().zip(&mut self.due).filter(|(other, _)| **other <= need) {
            due[line].dead = due[line].dead.max(dead);
        }
        let ever_saved = |write| self.saves(write).next().is_some();
        if shown > 0 {
            self.open.insert(line);
        } else if self.lines[line].least(&self.eventual[line], ever_saved) == 0 {
            self.open.remove(&line);
        }
    }

    fn judge(&mut self, view: &View, mut lines: BTreeMap<LineId, Due>, witnessed: &[WriteId]) {
        for &write in witnessed.iter().filter(|&&write| !self.is_due(write, view)) {
            for (line, effect) in &self.writes[write].effects {
                lines.entry(*line).or_default().include(effect);
            }
        }
        for (id, due) in lines {
            let reflected = |write| self.is_due(write, view) || witnessed.binary_search(&write).is_ok();
            let (line, shown) = (&self.lines[id], view.quantity(id));
            let least = if view.extent == Extent::Page { 0 } else { line.least(&due, reflected) };
            let mut greatest = line.greatest(&due);
            for &(write, buried) in line.burials.iter().rev().take(BURIALS) {
                let left = line.added.saturating_sub(buried);
                if left < shown.min(greatest) && self.has_descendant(write, reflected) {
                    greatest = left;
                }
            }
            self.findings.quantities += 1;
            self.findings.exact_quantities += u64::from(least == greatest);
            if (least..=greatest).contains(&shown) {
                if shown > 0 {
                    self.last_shown[id] = view.start;
                }
            } else {
                self.report(view, id, least..=greatest);
            }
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
    fn report(&mut self, view: &View, id: LineId, bounds: RangeInclusive<u64>) {
        let (line, shown) = (&self.lines[id], view.quantity(id));
        let short = shown < *bounds.start();
        let (operation, who) = match view.by {
            Viewer::Read(id) => (Some(id), "the read"),
            Viewer::FinalCopy(node) => (None, node),
        };
        if !self.reported.insert((id, short)) {
            return;
        }
        let name = self.story.names[id];
        let mut detail = format!("{who} shows {shown} of {name:?}, outside {bounds:?}");
        if let Origin::Only(write) = line.origin {
            detail += &format!("; operation {} added it", self.story.writes[write].id);
        }
        let kind = if short {
            self.name_the_shortfall(view, id, &mut detail)
        } else if line.added == 0 {
            AnomalyKind::NeverWritten
        } else if shown > line.added {
            AnomalyKind::CountedTwice
        } else {
            if let Some(&(write, _)) = line.burials.last() {
                detail += &format!("; operation {} removed it", self.story.writes[write].id);
            }
            AnomalyKind::Revived
        };
        let key = self.story.key.clone();
        self.findings.anomalies.push(Anomaly { kind, key, operation, detail });
    }

    fn name_the_shortfall(&self, view: &View, line: LineId, detail: &mut String) -> AnomalyKind {
        let mut later = self.story.views.iter().filter(|other| other.start >= view.end);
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
                Step::Clear => write.context.is_some(),
                Step::Set(other, _) => other == line,
                Step::Add(..) => false,
            };
            since < write.start && write.start < view.end && write.steps.iter().any(reaches)
        });
        let Some(suspect) = suspect else { return AnomalyKind::LostWrite };
        *detail += &format!("; operation {} may have taken it", suspect.id);
        AnomalyKind::ReplacedUnseen
    }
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
                Step::Add(line, _) | Step::Set(line, _) => Some(line),
                Step::Clear => None,
            });
            wanted.entry(root).or_default().named.extend(named);
        }
    }
    wanted
}
