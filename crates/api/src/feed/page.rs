//! One page of the feed: asking the members, and choosing among what they name.
//!
//! Every owner lists a change, so a list that is lost or out of reach costs nothing. A reader has missed changes only if some
//! partition has no owner left whose list it can read without a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_protocol::{Fate, Node};
use cartwheel_ring::{Awaits, Key, NodeId, Partition, Phase};
use cartwheel_runtime::Stopped;
use foldhash::HashMap;
use itertools::Itertools;
use tokio::sync::{SemaphorePermit, mpsc};
use tokio::time::{Instant, timeout_at};

use super::cursor::{Progress, Standing};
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
}

pub(crate) struct Named {
    pub key: Key,
    /// Some copy has become empty. If none has and a read finds it so, a later page says why.
    pub has_ended: bool,
    /// What it held, if its last end was an expiry.
    pub expired: Option<Row>,
}

/// The members, as this node knows them.
#[derive(Default)]
struct Roster {
    /// Those with the same partitions are side by side, so a page names a cart once.
    present: Vec<NodeId>,
    away: BTreeSet<NodeId>,
    /// They own nothing any more.
    leaving: BTreeSet<NodeId>,
    gone: BTreeSet<NodeId>,
}

impl Roster {
    fn of(node: &Node) -> Self {
        let mut roster = Self::default();
        for (id, member) in node.members().all() {
            if member.phase.is_gone() {
                roster.gone.insert(id);
                continue;
            }
            let owns_nothing = member.phase == Phase::Leaving && member.awaits == Awaits::NOBODY;
            roster.leaving.extend(owns_nothing.then_some(id));
            roster.away.extend((!node.is_reachable(id)).then_some(id));
            roster.present.push(id);
        }
        (roster.present).sort_by_cached_key(|id| (node.ring().number_of(*id), *id));
        roster
    }
}

impl Feed {
    /// A cursor for the changes from now on.
    pub(crate) async fn begin(&self, shard: Shard) -> Result<Cursor, Trouble> {
        let _turn = self.pages.acquire().await;
        let roster = self.handle.with_node(|node, _| Roster::of(node)).await?;
        let (from, limit, mut cursor) = (Start::Now, 1, Cursor::new(shard));
        let asked = roster.present.iter().filter(|id| !roster.away.contains(id));
        let questions = Vec::from_iter(asked.map(|id| (*id, Question { from, shard, limit })));
        for (member, answer) in self.ask(questions, FIRST_PATIENCE).await {
            let progress = Progress {
                position: answer.reached,
                standing: Standing::Drained,
                has_gap: false,
            };
            cursor.lists.insert(member, progress);
        }
        let silent = (roster.present.into_iter()).filter(|id| !cursor.lists.contains_key(id));
        let (gaps, away) = (BTreeSet::from_iter(silent), BTreeSet::new());
        match self.has_missed(&cursor, gaps, away).await? {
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
        let mut roster = self.handle.with_node(|node, _| Roster::of(node)).await?;
        let groups = roster.present.len().div_ceil(MEMBERS_PER_PAGE).max(1);
        let group = usize::from(cursor.turn) % groups;
        cursor.turn = group as u16 + 1;
        let asked = roster.present.chunks(MEMBERS_PER_PAGE).nth(group);
        let mut asked = asked.unwrap_or_default().to_vec();
        asked.retain(|id| !roster.away.contains(id));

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
        let answers = self.ask(questions, PATIENCE).await;
        (roster.away).extend(asked.iter().filter(|id| !answers.contains_key(id)));

        let departed_before = cursor.departed.len();
        for (member, progress) in cursor
            .lists
            .extract_if(.., |id, _| roster.gone.contains(id))
        {
            (cursor.departed).extend((progress.standing != Standing::Finished).then_some(member));
        }
        let gaps = answers.iter().filter(|it| it.1.has_gap);
        let mut gaps = BTreeSet::from_iter(gaps.map(|it| *it.0));
        if !gaps.is_empty() || cursor.departed.len() > departed_before {
            gaps.extend(cursor.lists.iter().filter(|it| it.1.has_gap).map(|it| it.0));
            if self.has_missed(&cursor, gaps, roster.away.clone()).await? {
                return Err(Trouble::TooFarBehind);
            }
        }
        Ok(Gathered {
            cursor,
            answers,
            roster,
            _turn: turn,
        })
    }

    async fn has_missed(
        &self,
        cursor: &Cursor,
        gaps: BTreeSet<NodeId>,
        mut away: BTreeSet<NodeId>,
    ) -> Result<bool, Stopped> {
        let cursor = cursor.clone();
        let judge = move |node: &mut Node, _| {
            let members = node.members().present().map(|(id, it)| (id, &it.dc));
            let is_whole = |id: &NodeId| !gaps.contains(id) && !away.contains(id);
            away.extend(cursor.newcomers_without_a_past(members, is_whole));
            let (shard, departed) = (cursor.shard, cursor.departed);
            let (layout, datacenters) = (node.layout(), node.ring().datacenters());
            // Nothing says any more what those owned, so it may have been anything in their data centers.
            let departures = (departed.iter())
                .filter_map(|id| datacenters.index_of(&node.members().get(*id)?.dc))
                .counts();
            let is_lost = |partition: Partition| {
                let (mut has_gap, mut has_list) = (!departed.is_empty(), false);
                for dc in 0..datacenters.names().len() {
                    let owners = || node.ring().owners_in(dc, partition);
                    let whole = owners().filter(|it| !gaps.contains(it) && !away.contains(it));
                    has_list |= whole.count() > departures.get(&dc).copied().unwrap_or(0);
                    has_gap |= owners().any(|it| gaps.contains(&it));
                }
                has_gap && !has_list
            };
            (layout.all_partitions().filter(|it| shard.has(*it))).any(is_lost)
        };
        self.handle.with_node(judge).await
    }

    async fn ask(
        &self,
        questions: Vec<(NodeId, Question)>,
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
            self.send(member, &Aside::Question(call, question));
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
    /// The `limit` carts that changed first.
    pub fn page(&self, limit: usize) -> Page {
        let (mut carts, mut places) = (Vec::<Named>::new(), HashMap::<&Key, usize>::default());
        let mut taken = vec![0; self.answers.len()];
        let lists = (self.answers.values().enumerate())
            .map(|(list, it)| it.changes.iter().zip(0..).map(move |it| (it, list)));
        for ((change, number), list) in lists.kmerge_by(|a, b| a.0.0.time < b.0.0.time) {
            let Change { key, fate, .. } = change;
            if number == taken[list] && (carts.len() < limit || places.contains_key(key)) {
                taken[list] += 1;
                let place = *places.entry(key).or_insert(carts.len());
                if place == carts.len() {
                    carts.push(Named::new(key));
                }
                carts[place].take_in(fate);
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
            let progress = Progress {
                position,
                standing,
                has_gap: answer.has_gap || cursor.lists.get(member).is_some_and(|it| it.has_gap),
            };
            if cursor.lists.insert(*member, progress).is_none() {
                cursor.arrived.push(*member);
            }
        }
        let is_drained =
            |id| (cursor.lists.get(id)).is_some_and(|it| it.standing != Standing::Behind);
        let is_caught_up = (roster.present.iter())
            .all(|id| is_drained(id) || roster.away.contains(id))
            && !self.answers.is_empty();
        if is_caught_up {
            cursor.departed.clear();
            cursor.arrived.clear();
            cursor.lists.values_mut().for_each(|it| it.has_gap = false);
        }
        Page {
            carts,
            cursor,
            is_caught_up,
        }
    }
}

impl Named {
    fn new(key: &Key) -> Self {
        Self {
            key: key.clone(),
            has_ended: false,
            expired: None,
        }
    }

    fn take_in(&mut self, fate: &Fate) {
        self.expired = match fate {
            Fate::Written => return,
            Fate::Emptied => None,
            Fate::Expired(copy) => {
                let copies = Row::decode(copy).into_iter().chain(self.expired.take());
                copies.reduce(|a, b| a.merge(&b))
            }
        };
        self.has_ended = true;
    }
}
