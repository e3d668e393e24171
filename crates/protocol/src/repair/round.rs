//! One pull, up to the head of the source's log, or to its [goal](super::goal).
//!
//! It reads the log a page at a time, fetches the rows that differ, and moves its cursors past the page. Hints for which it has no
//! cursor are then listed, and fetched in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_disk::Urgency;
use cartwheel_ring::Partition;

use super::fetches::{Claims, Fetches, Wanted};
use super::goal::Goal;
use super::items::{List, News, Notice, Pull, Release, RepairItem, Standing};
use super::line::Line;
use super::{Order, Turn};
use crate::Time;
use crate::message::Id;
use crate::pacing::pacer::time;
use crate::partition_set::PartitionSet;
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
    named: PartitionSet,
    hinted: PartitionSet,
    /// Each that this node keeps is in one of these four.
    by_log: PartitionSet,
    to_list: PartitionSet,
    pub without_cursor: Vec<Partition>,
    pub pulled: PartitionSet,
    /// Where the list of the first goes on, and the head of the log when that began.
    listed: Option<(u32, Option<Commit>)>,
    /// The batch that was filling when it began.
    since: u64,
    pub began: Time,
    /// Some page has had one that differs.
    pub has_found_rows: bool,
    /// The last page was not the end.
    is_behind: bool,
    goal: Option<Goal>,
    /// The end of the last page of the log that it has all of.
    passed: Option<Commit>,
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
    unknown: PartitionSet,
    uncompared: Vec<Wanted>,
    hold: Hold,
    /// What differs near the head is usually a write that is still on its way to one end.
    fetch_at: Time,
    fetches: Fetches,
}

impl Round {
    /// Only a node that takes itself for a keeper, by the source's ring, pulls. Otherwise two groups could each confirm a
    /// partition to the other, and both let go.
    pub fn noticed(turn: &Turn, id: Id, notice: &Notice, passed_over: &PartitionSet) -> Self {
        let (mut named, hinted) = (turn.set_of(&notice.owned), turn.set_of(&notice.hinted));
        named |= &turn.set_of(&notice.moving);
        named |= &hinted;
        let ring = turn.view.ring();
        let owners = |it| ring.owners_of(ring.owner_set(it)).digest();
        let is_same_ring = notice.members == turn.view.digest()
            || notice.owners == named.iter().map(owners).fold(0, u32::wrapping_add);
        let by_log = named.only(|it| is_same_ring && turn.keeps(it));
        Self {
            named,
            hinted,
            ..Self::new(turn, id, &by_log - passed_over)
        }
    }

    pub fn ordered(turn: &Turn, order: Order) -> Self {
        let owned = order.partitions.only(|it| turn.partitions.of(it).is_owner);
        Self {
            run: Some(order.run),
            commit: order.commit,
            ..Self::new(turn, order.id, owned)
        }
    }

    pub fn is_ordered(&self) -> bool {
        self.run.is_some()
    }

    fn new(turn: &Turn, id: Id, by_log: PartitionSet) -> Self {
        Self {
            id,
            run: None,
            commit: None,
            named: PartitionSet::default(),
            hinted: PartitionSet::default(),
            by_log,
            to_list: PartitionSet::default(),
            without_cursor: Vec::new(),
            pulled: PartitionSet::default(),
            listed: None,
            since: turn.store.filling_batch(),
            began: turn.now,
            has_found_rows: false,
            is_behind: false,
            goal: None,
            passed: None,
            stage: Stage::Ready,
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind || matches!(self.stage, Stage::Paging(_))
    }

    pub fn commits_left(&self) -> Option<u64> {
        self.goal.as_ref()?.commits_after(self.passed?)
    }

    pub fn fetches(&mut self) -> Option<&mut Fetches> {
        match &mut self.stage {
            Stage::Paging(page) => Some(&mut page.fetches),
            _ => None,
        }
    }

    /// Shortens the wait for writes that are on their way.
    pub fn hasten(&mut self, by: Duration) {
        if let Stage::Paging(page) = &mut self.stage {
            page.fetch_at = page.fetch_at.saturating_sub(by);
        }
    }

    /// Whether it has taken more than a page.
    pub fn is_far_behind(&self) -> bool {
        self.is_behind || self.goal.is_some()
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

        self.has_found_rows |= self.fetches().is_some_and(|it| !it.is_done());

        let is_over = self.by_log.is_empty() && self.to_list.is_empty();
        if !matches!(self.stage, Stage::Ready)
            || (self.is_behind && !is_over && !(turn.pacer.has_credit() && line.may_ask(turn)))
        {
            return false;
        }
        let mut lacking = self.by_log.clone();
        (turn.store.cursors(line.peer, &self.by_log)).for_each(|(_, it)| lacking -= &it);
        self.by_log -= &lacking;
        for partition in lacking.iter() {
            // Only an owner syncs trees, and only with a member.
            let can_sync =
                turn.partitions.of(partition).is_owner && turn.view.is_present(line.peer);
            match can_sync && !self.hinted.contains(&partition) {
                true => self.without_cursor.push(partition),
                false => self.to_list.insert(partition),
            }
        }
        if self.by_log.is_empty() && self.to_list.is_empty() {
            turn.counters.pulls += u64::from(!self.pulled.is_empty());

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
                partitions: self.to_list.steps(),
                from: self.listed.map_or(0, |(from, _)| from),
                most_bytes,
            };
            line.ask(turn, set_aside, |id| RepairItem::List(id, list))
        } else {
            let mut cursors = Vec::from_iter(self.commit.map(|it| (it, Steps::default())));
            if !is_for_goal {
                cursors.extend(by_commit(turn.store.cursors(line.peer, &self.by_log)));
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
        let Some(through) = page.through else {
            return;
        };
        self.passed = Some(through);
        let known = &self.by_log - &page.unknown;
        for (cursor, partitions) in Vec::from_iter(turn.store.cursors(line.peer, &known)) {
            if page.is_last {
                self.pulled |= &partitions;
                self.by_log -= &partitions;
            }
            if cursor.place < through.place {
                (turn.store).set_cursors(line.peer, partitions, through, self.since);
            }
        }
    }

    fn pass_list(&mut self, turn: &mut Turn, line: &Line, page: &Page) {
        let (first, began) = (
            self.to_list.first(),
            self.listed.take().map_or(page.through, |(_, head)| head),
        );
        let head_of = |partition| {
            if Some(partition) == first {
                began
            } else {
                page.through
            }
        };
        let done = (self.to_list).only(|it| page.rest.is_none_or(|(rest, _)| it < rest));
        self.to_list -= &done;
        self.pulled |= &done;
        let rest = page
            .rest
            .filter(|(rest, _)| Some(*rest) == self.to_list.first());
        self.listed = rest.map(|(rest, from)| (from, head_of(rest)));
        for head in [began, page.through].into_iter().flatten() {
            let partitions = done.only(|it| head_of(it) == Some(head));
            (turn.store).set_cursors(line.peer, partitions, head, self.since);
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
        let mut unknown = PartitionSet::default();
        for (commit, steps) in &news.unknown {
            let named = turn.set_of(steps);
            unknown |= &named;
            // Unless a sync has given another meanwhile.
            let stale = turn
                .store
                .cursors(line.peer, &named)
                .find(|(it, _)| it == commit);
            if let Some((_, stale)) = stale {
                turn.counters.cursors_unknown += (&stale - &self.hinted).len() as u64;
                turn.store.forget_cursors(line.peer, &stale);
            }
        }
        let mut uncompared = Vec::new();
        for (partition, rows) in news.changed {
            if self.by_log.contains(&partition) || self.to_list.contains(&partition) {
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
            _ if !self.pulled.contains(partition) => Standing::Behind,
            state if state.readiness < Readiness::Quorum => Standing::Kept,
            _ if turn.partitions.pairs.has_promised(*partition) => Standing::Kept,
            _ => Standing::KeptByVoter,
        };
        let all = Vec::from_iter(self.named.iter().map(|it| standing(&it)));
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

/// Leaves the rows that are cold, and those that it has no time for.
fn compare(
    turn: &mut Turn,
    listed: &mut Vec<Wanted>,
    differing: &mut VecDeque<Wanted>,
) -> Result<(), StoreUnavailable> {
    let mut outcome = Ok(());
    listed.retain(|wanted| {
        if !turn.pacer.has_time() {
            return true;
        } else if wanted.has_been_here(turn) {
            return false;
        }
        let own = turn.store.digest(wanted.row);
        turn.pacer.take_time(time::LOOKUP);
        differing.extend(
            own.is_ok_and(|it| Some(it) != wanted.listed)
                .then_some(*wanted),
        );
        outcome = outcome.and(own.map(drop));
        own.is_err()
    });
    outcome
}
