//! One page of the feed: asking the members, and choosing among what they name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_protocol::{Fate, Node};
use cartwheel_ring::{Awaits, Incarnation, Key, Layout, Members, NodeId, Phase, Ring};
use cartwheel_runtime::{Stopped, clock};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use tokio::sync::{SemaphorePermit, mpsc};
use tokio::time::{Instant, timeout_at};

use super::cursor::{Progress, Standing, short_name};
use super::losses::{self, Doubts, Losses, Tally};
use super::{Answer, Aside, Change, Cursor, Feed, Question, Shard, Start};

const MEMBERS_PER_PAGE: usize = 48;
/// A member that takes longer is left to a later page.
const PATIENCE: Duration = Duration::from_secs(1);
/// One that takes longer for a new reader counts as having a gap.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub(crate) enum Trouble {
    #[error(
        "changes after this cursor are gone, because it is too old or the nodes that had them were replaced; \
         get a new cursor, and then list /v1/carts for what was missed"
    )]
    TooFarBehind,
    #[error("too few nodes have answered to begin a feed; try again shortly")]
    CannotBegin,
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// What the members have said for one page.
pub(crate) struct Gathered<'a> {
    cursor: Cursor,
    answers: BTreeMap<NodeId, Answer>,
    roster: Roster,
    _turn: SemaphorePermit<'a>,
}

/// The carts to read, and the cursor that follows them.
pub(crate) struct Page {
    pub carts: Vec<Named>,
    pub cursor: Cursor,
    pub is_caught_up: bool,
    /// It has met only carts that cannot be read.
    pub is_stuck: bool,
    /// No list has more that a next page could give.
    pub has_asked_all: bool,
}

pub(crate) struct Named {
    pub key: Key,
    /// How its copies have become empty.
    pub ends: Vec<Fate>,
    /// When the last of its changes on this page was listed.
    pub time: Timestamp,
}

/// The members, as this node knows them.
#[derive(Default)]
struct Roster {
    /// Those with the same partitions are side by side, so a page names a cart once.
    present: Vec<NodeId>,
    away: BTreeSet<NodeId>,
    /// The holders of names that others had before.
    successors: BTreeMap<NodeId, Incarnation>,
    /// They own nothing any more.
    leaving: BTreeSet<NodeId>,
    /// Those that the cursor still has, each with its data center.
    gone: BTreeMap<NodeId, (String, Tally)>,
    tallies: BTreeMap<String, Tally>,
    doubts: Doubts,
}

impl Roster {
    fn of(node: &Node, known: &[NodeId]) -> Self {
        let mut roster = Self {
            tallies: losses::tallies(node.members()),
            ..Self::default()
        };
        for (id, member) in node.members().all() {
            if member.phase.is_gone() {
                if known.binary_search(&id).is_ok() {
                    roster
                        .gone
                        .insert(id, (member.dc.clone(), Tally::of_departure(member)));
                }
                continue;
            }
            let owns_nothing = member.phase == Phase::Leaving && member.awaits == Awaits::NOBODY;
            roster.leaving.extend(owns_nothing.then_some(id));
            roster.away.extend((!node.is_reachable(id)).then_some(id));
            roster.present.push(id);
            (roster.successors)
                .extend((member.incarnation.generation > 0).then_some((id, member.incarnation)));
        }
        (roster.present).sort_by_cached_key(|id| (node.ring().number_of(*id), *id));
        roster
    }

    fn generation(&self, member: NodeId) -> Option<u32> {
        Some(self.successors.get(&member).map_or(0, |it| it.generation))
    }

    fn in_reach(&self) -> impl Iterator<Item = NodeId> {
        self.present
            .iter()
            .copied()
            .filter(|id| !self.away.contains(id))
    }

    fn behind(&self, cursor: &Cursor) -> impl Iterator<Item = NodeId> {
        self.in_reach().filter(|id| {
            cursor
                .lists
                .get(id)
                .is_none_or(|it| it.standing == Standing::Behind)
        })
    }

    fn groups(&self) -> usize {
        self.present.len().div_ceil(MEMBERS_PER_PAGE).max(1)
    }

    fn begin_round(&mut self, cursor: &mut Cursor, heads: &BTreeMap<NodeId, Answer>) {
        self.away
            .extend(self.present.iter().filter(|id| !heads.contains_key(id)));
        for (member, progress) in &mut cursor.lists {
            let is_finishing =
                self.leaving.contains(member) && progress.standing != Standing::Finished;
            if heads
                .get(member)
                .is_some_and(|it| it.reached != progress.position || is_finishing)
            {
                progress.standing = Standing::Behind;
            }
        }
    }

    fn end_round(&self, cursor: &mut Cursor) {
        cursor.read_until = cursor.round_began.take();
        cursor.tallies.clone_from(&self.tallies);
        cursor.departed.clear();
        cursor.arrived.clear();
        for (member, progress) in &mut cursor.lists {
            progress.has_gap = self.doubts.gaps.contains(member);
        }
        cursor.incomplete.clone_from(&self.doubts.incomplete);
    }
}

impl Feed {
    async fn roster(&self, cursor: &Cursor) -> Result<Roster, Stopped> {
        let known = Vec::from_iter(cursor.lists.keys().copied());
        self.handle
            .with_node(move |node, _| Roster::of(node, &known))
            .await
    }

    /// Asks every member in reach only where its list ends.
    async fn heads(
        &self,
        roster: &Roster,
        shard: Shard,
        patience: Duration,
    ) -> BTreeMap<NodeId, Answer> {
        let (from, limit) = (Start::Now, 1);
        let questions = roster
            .in_reach()
            .map(|id| (id, Question { from, shard, limit }));
        self.call(questions.collect(), Aside::Question, patience)
            .await
    }

    /// Begins a round, unless one is under way.
    async fn members_to_ask(&self, cursor: &mut Cursor, roster: &mut Roster) -> Vec<NodeId> {
        let begins = cursor.round_began.is_none();
        cursor.round_began.get_or_insert_with(clock::timestamp);
        if begins && roster.groups() > 1 {
            let heads = self.heads(roster, cursor.shard, PATIENCE).await;
            roster.begin_round(cursor, &heads);
            let behind = Vec::from_iter(roster.behind(cursor));
            if (1..=MEMBERS_PER_PAGE).contains(&behind.len()) {
                return behind;
            }
        }
        let group = usize::from(cursor.turn) % roster.groups();
        cursor.turn = group as u16 + 1;
        let group = roster
            .present
            .chunks(MEMBERS_PER_PAGE)
            .nth(group)
            .unwrap_or_default();
        group
            .iter()
            .copied()
            .filter(|id| !roster.away.contains(id))
            .collect()
    }

    /// A cursor for the changes from now on.
    pub(crate) async fn begin(&self, shard: Shard) -> Result<Cursor, Trouble> {
        let _turn = self.pages.acquire().await;
        let mut cursor = Cursor::new(shard);
        let roster = self.roster(&cursor).await?;
        cursor.round_began = Some(clock::timestamp());
        roster.end_round(&mut cursor);
        for (member, answer) in self.heads(&roster, shard, FIRST_PATIENCE).await {
            let progress = Progress {
                position: answer.reached,
                standing: Standing::Drained,
                has_gap: false,
                generation: roster.generation(member),
            };
            cursor.lists.insert(member, progress);
        }
        let silent = (roster.present.into_iter()).filter(|id| !cursor.lists.contains_key(id));
        let (gaps, away) = (BTreeSet::from_iter(silent), BTreeSet::new());
        match self
            .judge(&cursor, gaps, away, Losses::cost_a_change)
            .await?
        {
            true => Err(Trouble::CannotBegin),
            false => Ok(cursor),
        }
    }

    /// Asks for about `limit` carts that have changed after the cursor.
    pub(crate) async fn gather(
        &self,
        mut cursor: Cursor,
        limit: usize,
    ) -> Result<Gathered<'_>, Trouble> {
        let turn = self.pages.acquire().await.or(Err(Stopped))?;
        let mut roster = self.roster(&cursor).await?;
        let departed_before = cursor.departed.len();
        for (member, (dc, tally)) in &roster.gone {
            cursor
                .tallies
                .entry(dc.clone())
                .and_modify(|it| it.add(*tally));
            let standing = cursor.lists.remove(member).map(|it| it.standing);
            (cursor.departed).extend((standing != Some(Standing::Finished)).then_some(member));
            // Its heir may have been drained before it inherited.
            cursor
                .round_began
                .take_if(|_| standing == Some(Standing::Behind));
        }
        for (member, holder) in &roster.successors {
            cursor.follow_name(*member, *holder);
        }
        let asked = self.members_to_ask(&mut cursor, &mut roster).await;

        let replicas = self
            .handle
            .replicas()
            .load(std::sync::atomic::Ordering::Relaxed);
        let share = limit * replicas / asked.len().max(1);
        let question = |id| Question {
            from: (cursor.lists.get(id)).map_or(Start::Beginning, |it| Start::After(it.position)),
            shard: cursor.shard,
            limit: 2 * share + 16,
        };
        let questions = Vec::from_iter(asked.iter().map(|id| (*id, question(id))));
        let answers = self.call(questions, Aside::Question, PATIENCE).await;
        (roster.away).extend(asked.iter().filter(|id| !answers.contains_key(id)));

        let mut is_worse = cursor.departed.len() > departed_before
            || cursor.tallies != roster.tallies
            || !(cursor.departed.is_empty() || self.heirs_have_all(&cursor));
        for (member, answer) in &answers {
            if answer.changes.iter().any(|it| it.fate == Fate::Unlisted) {
                is_worse |= cursor.incomplete.insert(short_name(*member));
            }
        }
        let gaps = answers.iter().filter(|it| it.1.has_gap);
        let mut gaps = BTreeSet::from_iter(gaps.map(|it| *it.0));
        is_worse |= !gaps.is_empty();
        gaps.extend(cursor.lists.iter().filter(|it| it.1.has_gap).map(|it| it.0));
        let away = || roster.away.clone();
        if is_worse && (self.judge(&cursor, gaps.clone(), away(), Losses::cost_a_change)).await? {
            return Err(Trouble::TooFarBehind);
        }
        let is_in_doubt = is_worse
            || !(gaps.is_empty() && cursor.incomplete.is_empty() && cursor.departed.is_empty());
        if is_in_doubt && !roster.away.is_empty() {
            roster.doubts = self.judge(&cursor, gaps, away(), Losses::doubts).await?;
        }
        Ok(Gathered {
            cursor,
            answers,
            roster,
            _turn: turn,
        })
    }

    fn heirs_have_all(&self, cursor: &Cursor) -> bool {
        let age = |it: Timestamp| Duration::from_millis(clock::timestamp().0.saturating_sub(it.0));
        cursor
            .read_until
            .is_some_and(|it| age(it) < self.retention())
    }

    async fn judge<T: Send + 'static>(
        &self,
        cursor: &Cursor,
        gaps: BTreeSet<NodeId>,
        away: BTreeSet<NodeId>,
        question: fn(Losses, &Layout, &Members, &Ring) -> T,
    ) -> Result<T, Stopped> {
        let losses = Losses {
            heirs_have_all: self.heirs_have_all(cursor),
            cursor: cursor.clone(),
            gaps,
            away,
        };
        let judge =
            move |node: &mut Node, _| question(losses, node.layout(), node.members(), node.ring());
        self.handle.with_node(judge).await
    }

    pub(super) async fn call<T>(
        &self,
        questions: Vec<(NodeId, T)>,
        aside: fn(u64, T) -> Aside,
        patience: Duration,
    ) -> BTreeMap<NodeId, Answer> {
        let (call, count, deadline) = (rand::random(), questions.len(), Instant::now() + patience);
        let (sender, mut heard) = mpsc::channel(count + 1);
        {
            let mut calls = self.calls.lock().unwrap();
            calls.retain(|_, it| !it.is_closed());
            calls.insert(call, sender);
        }
        for (member, question) in questions {
            self.send(member, &aside(call, question));
        }
        let mut answers = BTreeMap::new();
        while answers.len() < count
            && let Ok(Some((member, answer))) = timeout_at(deadline, heard.recv()).await
        {
            answers.insert(member, answer);
        }
        answers
    }
}

impl Gathered<'_> {
    /// If not, this node is cut off, and another can read more.
    pub fn reaches_most(&self) -> bool {
        2 * self.roster.away.len() < self.roster.present.len()
    }

    /// The `limit` carts that changed first, of those that the reader `wants`. A list waits at its first cart that is `unreadable`, and the others go on.
    pub fn page(
        &self,
        limit: usize,
        wants: impl Fn(&Key) -> bool,
        unreadable: &HashSet<Key>,
    ) -> Page {
        let mut waiting = BTreeSet::new();
        let (mut carts, mut places) = (Vec::<Named>::new(), HashMap::<&Key, usize>::default());
        let mut taken = vec![0; self.answers.len()];
        let lists = (self.answers.values().enumerate())
            .map(|(list, it)| it.changes.iter().zip(0..).map(move |it| (it, list)));
        for ((change, number), list) in lists.kmerge_by(|a, b| a.0.0.time < b.0.0.time) {
            let Change {
                key, fate, time, ..
            } = change;
            if number == taken[list] && (*fate == Fate::Unlisted || !wants(key)) {
                taken[list] += 1;
            } else if number == taken[list] && unreadable.contains(key) {
                waiting.extend(self.answers.keys().nth(list).copied());
            } else if number == taken[list] && (carts.len() < limit || places.contains_key(key)) {
                taken[list] += 1;
                let place = *places.entry(key).or_insert(carts.len());
                if place == carts.len() {
                    carts.push(Named {
                        key: key.clone(),
                        ends: Vec::new(),
                        time: *time,
                    });
                }
                carts[place].time = carts[place].time.max(*time);
                carts[place]
                    .ends
                    .extend((*fate != Fate::Written).then(|| fate.clone()));
            }
        }

        let (mut cursor, roster) = (self.cursor.clone(), &self.roster);
        for ((member, answer), taken) in self.answers.iter().zip(taken) {
            let (position, standing) = match answer.changes.split_at(taken) {
                (_, []) if !answer.is_drained => (answer.reached, Standing::Behind),
                (_, []) if roster.leaving.contains(member) => (answer.reached, Standing::Finished),
                (_, []) => (answer.reached, Standing::Drained),
                ([], _) => (answer.began, Standing::Behind),
                ([.., last], _) => (last.position, Standing::Behind),
            };
            // Busy members that are asked in turns are never all drained at once.
            let was_drained = roster.groups() > 1
                && cursor
                    .lists
                    .get(member)
                    .is_some_and(|it| it.standing != Standing::Behind);
            let standing = match standing {
                Standing::Behind if was_drained && !answer.has_gap => Standing::Drained,
                standing => standing,
            };
            let progress = Progress {
                position,
                standing,
                has_gap: answer.has_gap || cursor.lists.get(member).is_some_and(|it| it.has_gap),
                generation: roster
                    .generation(*member)
                    .max(cursor.lists.get(member).and_then(|it| it.generation)),
            };
            if cursor.lists.insert(*member, progress).is_none() {
                cursor.arrived.push(*member);
            }
        }
        let is_caught_up = roster.behind(&cursor).next().is_none() && !self.answers.is_empty();
        if is_caught_up {
            roster.end_round(&mut cursor);
        }
        Page {
            is_stuck: !waiting.is_empty() && carts.is_empty(),
            has_asked_all: roster.groups() == 1
                && roster.behind(&cursor).all(|it| waiting.contains(&it)),
            carts,
            cursor,
            is_caught_up,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::cursor::Position;
    use super::*;

    const LAST: u64 = MEMBERS_PER_PAGE as u64;

    /// Those of drained members. The last has lost its list.
    fn answers(members: impl Iterator<Item = u64>) -> BTreeMap<NodeId, Answer> {
        let answer = |has_gap: bool| {
            let head = Position {
                place: 0,
                name: has_gap.into(),
                taken: u8::MAX,
            };
            Answer {
                has_gap,
                began: head,
                changes: Vec::new(),
                reached: head,
                is_drained: true,
            }
        };
        members.map(|id| (NodeId(id), answer(id == LAST))).collect()
    }

    #[test]
    fn a_reader_has_not_caught_up_and_keeps_its_gaps_until_every_group_is_drained() {
        let (pages, mut cursor) = (
            tokio::sync::Semaphore::new(1),
            Cursor::new(Shard { number: 0, of: 1 }),
        );
        let roster = || Roster {
            present: (0..=LAST).map(NodeId).collect(),
            ..Roster::default()
        };
        let (position, standing) = (answers(0..1)[&NodeId(0)].reached, Standing::Drained);
        for id in 0..=LAST {
            cursor.lists.insert(
                NodeId(id),
                Progress {
                    position,
                    standing,
                    has_gap: id == 0,
                    generation: None,
                },
            );
        }
        let page = |cursor, answers| {
            Gathered {
                cursor,
                answers,
                roster: roster(),
                _turn: pages.try_acquire().unwrap(),
            }
            .page(1, |_| true, &HashSet::default())
        };
        roster().begin_round(&mut cursor, &answers(0..=LAST));
        let first = page(cursor, answers(0..LAST));
        assert!(!first.is_caught_up && first.cursor.lists[&NodeId(0)].has_gap);
        assert!(page(first.cursor, answers(LAST..=LAST)).is_caught_up);
    }
}
