//! One pull, up to the head of the source's log, or to its [goal](super::goal).
//!
//! It reads the log a page at a time, fetches the rows that differ, and moves its cursors past the page. Hints for which it has no
//! cursor are then listed, and fetched in the same way.

use std::collections::{BTreeSet, VecDeque};

use cartwheel_disk::Urgency;
use cartwheel_ring::Partition;

use super::fetches::{Claims, Fetches, Wanted};
use super::goal::Goal;
use super::items::{List, News, Notice, Pull, Release, RepairItem, Standing};
use super::line::Line;
use super::{Order, Turn};
use crate::Time;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::steps::Steps;
use crate::store::{Commit, Hold, LargeRows, RowId, StoreUnavailable, by_commit};
use crate::timing::background::IN_FLIGHT;

/// What is set aside for a page before its size is known, unless the last was full.
const LIKELY_PAGE_BYTES: usize = 256;
/// With so many rows put off, no further page is asked for.
const MAX_PUT_OFF: usize = 1024;

pub(super) struct Round {
    /// Of its notice or its order.
    pub id: Id,
    /// For an order, the life of the source's disk, and a commit that its log must have.
    run: Option<Id>,
    commit: Option<Commit>,
    named: Vec<Partition>,
    hinted: Vec<Partition>,
    /// Each that this node keeps is in one of these four.
    by_log: Vec<Partition>,
    to_list: BTreeSet<Partition>,
    pub without_cursor: Vec<Partition>,
    pub pulled: Vec<Partition>,
    /// Where the list of the first goes on, and the head of the log when that began.
    listed: Option<(u32, Option<Commit>)>,
    /// The batch that was filling when it began.
    since: u64,
    /// The last page was not the end.
    is_behind: bool,
    goal: Option<Goal>,
    stage: Stage,
}

enum Stage {
    Ready,
    Asked {
        id: Id,
        set_aside: i64,
        is_for_goal: bool,
    },
    Paging(Box<Page>),
}

struct Page {
    through: Option<Commit>,
    is_last: bool,
    rest: Option<(Partition, u32)>,
    /// The partitions whose cursors the source did not know.
    unknown: BTreeSet<Partition>,
    uncompared: Vec<Wanted>,
    hold: Hold,
    /// What differs near the head is usually a write that is still on its way to one end.
    fetch_at: Time,
    fetches: Fetches,
}

impl Round {
    /// Only a node that takes itself for a keeper, by the source's ring, pulls. Otherwise two groups could each confirm a
    /// partition to the other, and both let go.
    pub fn noticed(turn: &Turn, id: Id, notice: &Notice) -> Self {
        let list =
            |it: &Steps| Vec::from_iter(it.partitions().take_while(|it| turn.partitions.has(*it)));
        let mut named = [&notice.owned, &notice.moving, &notice.hinted]
            .map(list)
            .concat();
        named.sort();
        let owners = named.iter().map(|it| turn.view.ring().owners(*it).digest());
        let is_same_ring = notice.members == turn.view.digest()
            || notice.owners == owners.fold(0, u32::wrapping_add);
        let is_pulled = |it: &Partition| is_same_ring && turn.keeps(*it);
        let by_log = named.iter().copied().filter(is_pulled).collect();
        Self {
            named,
            hinted: list(&notice.hinted),
            ..Self::new(turn, id, by_log)
        }
    }

    pub fn ordered(turn: &Turn, mut order: Order) -> Self {
        order
            .partitions
            .retain(|it| turn.partitions.of(*it).is_owner);
        Self {
            run: Some(order.run),
            commit: order.commit,
            ..Self::new(turn, order.id, order.partitions)
        }
    }

    pub fn is_ordered(&self) -> bool {
        self.run.is_some()
    }

    fn new(turn: &Turn, id: Id, by_log: Vec<Partition>) -> Self {
        Self {
            id,
            run: None,
            commit: None,
            named: Vec::new(),
            hinted: Vec::new(),
            by_log,
            to_list: BTreeSet::new(),
            without_cursor: Vec::new(),
            pulled: Vec::new(),
            listed: None,
            since: turn.store.filling_batch(),
            is_behind: false,
            goal: None,
            stage: Stage::Ready,
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind || matches!(self.stage, Stage::Paging(_))
    }

    pub fn fetches(&mut self) -> Option<&mut Fetches> {
        match &mut self.stage {
            Stage::Paging(page) => Some(&mut page.fetches),
            _ => None,
        }
    }

    /// No cursor is to pass the present page.
    pub fn give_up(&mut self) {
        (self.by_log, self.to_list) = Default::default();
    }

    /// Says whether it is over.
    pub fn advance(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) -> bool {
        if let Stage::Paging(page) = &mut self.stage
            && page.advance(turn, line, claims)
            && let Stage::Paging(page) = std::mem::replace(&mut self.stage, Stage::Ready)
        {
            match self.by_log.is_empty() {
                true => self.pass_list(turn, line, &page),
                false => self.pass_log(turn, line, &page),
            }
        }
        // The rest takes time for each partition.
        let is_over = self.by_log.is_empty() && self.to_list.is_empty();
        if !matches!(self.stage, Stage::Ready)
            || (self.is_behind && !is_over && !(turn.pacer.has_credit() && line.may_ask(turn)))
        {
            return false;
        }
        let cursor = |partition: Partition| turn.store.cursor(line.peer, partition);
        for partition in self.by_log.extract_if(.., |it| cursor(*it).is_none()) {
            // Only an owner syncs trees, and only with a member.
            let can_sync =
                turn.partitions.of(partition).is_owner && turn.view.is_present(line.peer);
            match can_sync && self.hinted.binary_search(&partition).is_err() {
                true => self.without_cursor.push(partition),
                false => _ = self.to_list.insert(partition),
            }
        }
        if self.by_log.is_empty() && self.to_list.is_empty() {
            turn.counters.pulls += u64::from(!self.pulled.is_empty());
            self.pulled.sort();
            return true;
        }
        if turn.store.put_off(line.peer).count() < MAX_PUT_OFF {
            self.ask(turn, line);
        }
        false
    }

    fn ask(&mut self, turn: &mut Turn, line: &mut Line) {
        let most_bytes = line.largest_load(turn);
        let is_for_goal = self.is_behind && self.goal.is_none() && !self.by_log.is_empty();
        let set_aside = if self.is_behind && !is_for_goal {
            most_bytes
        } else {
            LIKELY_PAGE_BYTES
        } as i64;
        let asked = if self.by_log.is_empty() {
            let list = List {
                partitions: Steps::to(&Vec::from_iter(self.to_list.iter().copied())),
                from: self.listed.map_or(0, |(from, _)| from),
                most_bytes,
            };
            line.ask(turn, set_aside, |id| RepairItem::List(id, list))
        } else {
            let cursor = |it: &Partition| Some((*it, turn.store.cursor(line.peer, *it)?));
            let mut cursors = Vec::from_iter(self.commit.map(|it| (it, Steps::default())));
            if !is_for_goal {
                cursors.extend(by_commit(self.by_log.iter().filter_map(cursor)));
            }
            let pull = Pull {
                cursors,
                is_ditto: false,
                most_bytes,
            };
            line.ask(turn, set_aside, |id| RepairItem::Pull(id, pull))
        };
        if let Some(id) = asked {
            self.stage = Stage::Asked {
                id,
                set_aside,
                is_for_goal,
            };
        }
    }

    fn pass_log(&mut self, turn: &mut Turn, line: &Line, page: &Page) {
        if let Some(goal) = &mut self.goal {
            goal.note_fetched(&page.fetches.answered);
        }
        self.by_log.retain(|&partition| {
            let cursor = turn.store.cursor(line.peer, partition);
            let Some((cursor, through)) = cursor
                .zip(page.through)
                .filter(|_| !page.unknown.contains(&partition))
            else {
                return true;
            };
            if cursor.place < through.place {
                (turn.store).set_cursor(line.peer, partition, through, self.since);
            }
            self.pulled.extend(page.is_last.then_some(partition));
            !page.is_last
        });
    }

    fn pass_list(&mut self, turn: &mut Turn, line: &Line, page: &Page) {
        let mut began = self.listed.take().map_or(page.through, |(_, head)| head);
        while let Some(&partition) = self.to_list.first() {
            if let Some((rest, from)) = page.rest.filter(|(rest, _)| *rest <= partition) {
                self.listed = (rest == partition).then_some((from, began));
                return;
            }
            if let Some(head) = std::mem::replace(&mut began, page.through) {
                (turn.store).set_cursor(line.peer, partition, head, self.since);
            }
            self.pulled.extend(self.to_list.pop_first());
        }
    }

    pub fn take_news(&mut self, turn: &mut Turn, line: &Line, answered: Id, news: News) {
        let (set_aside, is_for_goal) = match self.stage {
            Stage::Asked {
                id,
                set_aside,
                is_for_goal,
            } if id == answered => (set_aside, is_for_goal),
            _ => return,
        };
        line.refund(turn, set_aside);
        let lacks_commit = (news.unknown.iter()).any(|(it, _)| Some(*it) == self.commit);
        if lacks_commit || self.run.is_some_and(|run| run != news.run) {
            self.give_up();
        }
        if is_for_goal {
            (self.goal, self.stage) = (Some(Goal::of(&news)), Stage::Ready);
            return;
        }
        self.is_behind = !news.is_last;
        let goal = self.goal.as_ref().filter(|_| !self.by_log.is_empty());
        let is_last = news.is_last || goal.is_some_and(|it| it.is_reached_by(&news));
        let goal = goal.filter(|it| it.is_beyond(&news));
        let mut unknown = BTreeSet::new();
        for (commit, steps) in &news.unknown {
            for partition in steps.partitions() {
                unknown.insert(partition);
                // Unless a sync has given another meanwhile.
                if turn.store.cursor(line.peer, partition) == Some(*commit) {
                    turn.counters.cursors_unknown +=
                        u64::from(self.hinted.binary_search(&partition).is_err());
                    turn.store.forget_cursor(line.peer, partition);
                }
            }
        }
        let mut uncompared = Vec::new();
        for (partition, rows) in news.changed {
            if self.by_log.binary_search(&partition).is_ok() || self.to_list.contains(&partition) {
                uncompared.extend(rows.into_iter().map(|(hash, digest)| Wanted {
                    row: RowId { partition, hash },
                    listed: Some(digest),
                    from: None,
                }));
            }
        }
        turn.counters.keys_pulled += uncompared.len() as u64;
        // The last page's rows are in memory, and keeping up with the writes is no work that could be left for later.
        if !news.is_last {
            turn.pacer.spend_on_log(uncompared.len());
        }
        uncompared.retain(|it| !goal.is_some_and(|goal| goal.has_fetched(it.row)));
        self.stage = Stage::Paging(Box::new(Page {
            through: news.through,
            is_last,
            rest: news.rest,
            unknown,
            uncompared,
            hold: Hold::new(Urgency::Background),
            fetch_at: turn.now
                + IN_FLIGHT
                    * u32::from(news.is_last && !self.by_log.is_empty() && !self.is_ordered()),
            fetches: Fetches::new(LargeRows::PassOver),
        }));
    }

    pub fn release(&self, turn: &Turn, line: &Line) -> Release {
        let standing = |partition: &Partition| match turn.partitions.of(*partition) {
            _ if self.pulled.binary_search(partition).is_err() => Standing::Behind,
            state if state.readiness < Readiness::Quorum => Standing::Kept,
            _ if turn.partitions.pairs.has_promised(*partition) => Standing::Kept,
            _ => Standing::KeptByVoter,
        };
        let all = Vec::from_iter(self.named.iter().map(standing));
        let runs = all.chunk_by(|a, b| a == b);
        Release {
            standings: runs.map(|run| (run[0], run.len() as u16)).collect(),
            except: turn.store.put_off(line.peer).collect(),
            disk: None,
        }
    }
}

impl Page {
    /// Says whether this node has all of it.
    fn advance(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) -> bool {
        let (uncompared, wanted) = (&mut self.uncompared, &mut self.fetches.wanted);
        _ = turn.attempt(&mut self.hold, |turn| compare(turn, uncompared, wanted));
        if turn.now >= self.fetch_at {
            self.fetches.advance(turn, line, claims);
        }
        self.uncompared.is_empty() && self.fetches.is_done()
    }
}

/// Leaves the rows that are cold.
fn compare(
    turn: &mut Turn,
    listed: &mut Vec<Wanted>,
    differing: &mut VecDeque<Wanted>,
) -> Result<(), StoreUnavailable> {
    listed.retain(|wanted| {
        if wanted.has_been_here(turn) {
            return false;
        }
        let own = turn.digest(wanted.row);
        differing.extend(
            own.is_ok_and(|it| Some(it) != wanted.listed)
                .then_some(*wanted),
        );
        own.is_err()
    });
    listed.is_empty().then_some(()).ok_or(StoreUnavailable)
}
