//! This node's pulls from one source.
//!
//! There is one round at a time. Rows that the source puts off are
//! noted beside the cursors, and fetched one at a time, so that no other row waits for them.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::fetches::{Claims, Fetches, Load, Wanted};
use super::forerunners::Detour;
use super::items::{Forerunner, News, Notice, Release, RepairItem, Rows};
use super::line::Line;
use super::round::Round;
use super::{Order, Turn};
use crate::Time;
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::store::{LargeRows, RowId};
use crate::timing::background::PULL_INTERVAL;

/// Syncs have one for each purpose. Any more have been given up.
const MAX_ORDERS: usize = 8;

#[derive(Default)]
pub(super) struct Puller {
    /// One that came after the round began.
    notice: Option<(Id, Notice)>,
    /// The notice waits while there is one.
    pub forerunner: Option<(Box<Forerunner>, Option<Detour>)>,
    /// It then passes over these. That has been so since the time given.
    pub left_to_walks: PartitionSet,
    pub awaits_walks_since: Option<Time>,
    pub last_reply: Time,
    /// When the last round began that brought what a notice named.
    pub pulled_to: Time,
    orders: VecDeque<Order>,
    /// The last order to end.
    pub fulfilled: Option<Fulfilled>,
    /// Notices and orders take turns.
    was_ordered: bool,
    round: Option<Round>,
    /// It leaves once this batch is on disk.
    release: Option<(Option<u64>, Id, Release)>,
    straggler: Option<Straggler>,
    last_straggler: Option<RowId>,
    stragglers_rest_until: Time,
    /// The partitions that the last round had no cursor for.
    pub without_cursor: Vec<Partition>,
}

pub(super) struct Fulfilled {
    pub order: Id,
    /// The partitions that it brought, and those that must be walked first.
    pub pulled: PartitionSet,
    pub without_cursor: Vec<Partition>,
}

/// The fetch of a row that was put off.
struct Straggler {
    row: RowId,
    /// It has been put off again since this began.
    is_outdated: bool,
    fetches: Fetches,
}

impl Puller {
    pub fn is_idle(&self) -> bool {
        self.notice.is_none()
            && self.orders.is_empty()
            && self.round.is_none()
            && self.release.is_none()
            && self.straggler.is_none()
    }

    pub fn is_behind(&self) -> bool {
        self.round.as_ref().is_some_and(Round::is_behind)
    }

    pub fn commits_left(&self) -> Option<u64> {
        self.round.as_ref()?.commits_left()
    }

    pub fn has_found_rows(&self) -> bool {
        self.round.as_ref().is_some_and(|it| it.has_found_rows)
    }

    pub fn is_far_behind(&self) -> bool {
        self.round.as_ref().is_some_and(Round::is_far_behind)
    }

    pub fn hasten(&mut self, by: Duration) {
        self.round.iter_mut().for_each(|it| it.hasten(by));
    }

    pub fn loads(&mut self) -> impl Iterator<Item = &mut Load> {
        let of_page = self.round.as_mut().and_then(Round::fetches);
        let of_straggler = self.straggler.as_mut().map(|it| &mut it.fetches);
        (of_page.into_iter().chain(of_straggler)).map(|it| &mut it.load)
    }

    /// Nothing is confirmed under any member list but the one that its notice was checked against.
    pub fn follow_ring(&mut self, turn: &mut Turn, line: &mut Line) {
        let of_release = self.release.take().map(|(_, id, _)| id);
        for id in (self
            .round
            .take()
            .filter(|it| !it.is_ordered())
            .map(|it| it.id)
            .into_iter())
        .chain(of_release)
        {
            line.reply(turn.channel, RepairItem::Release(id, Release::default()));
        }
        self.straggler
            .take_if(|it| !turn.is_keeper(it.row.partition));
    }

    pub fn order(&mut self, order: Order) {
        if self.orders.len() == MAX_ORDERS {
            self.orders.pop_front();
        }
        self.orders.push_back(order);
    }

    pub fn is_under_way(&self, order: Id) -> bool {
        self.orders.iter().any(|it| it.id == order)
            || self.round.as_ref().is_some_and(|it| it.id == order)
    }

    pub fn noticed(&mut self, id: Id, mut notice: Notice) {
        self.forerunner = notice.forerunner.take().map(|it| (it, None));
        self.left_to_walks = PartitionSet::default();
        (self.awaits_walks_since).take_if(|_| self.forerunner.is_none());
        self.notice = Some((id, notice));
    }

    pub fn advance(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) {
        if self.round.is_none() {
            self.round = match self.notice.take_if(|_| {
                self.forerunner.is_none() && (self.was_ordered || self.orders.is_empty())
            }) {
                Some((id, notice)) => Some(Round::noticed(turn, id, &notice, &self.left_to_walks)),
                None => self.orders.pop_front().map(|it| Round::ordered(turn, it)),
            };
        }
        if let Some(mut round) = (self.round).take_if(|it| it.advance(turn, line, claims)) {
            self.was_ordered = round.is_ordered();
            if round.is_ordered() {
                self.fulfilled = Some(Fulfilled {
                    order: round.id,
                    pulled: round.pulled,
                    without_cursor: round.without_cursor,
                });
            } else {
                if !round.pulled.is_empty() {
                    self.pulled_to = round.began;
                }
                self.without_cursor = std::mem::take(&mut round.without_cursor);
                self.release = Some((
                    turn.store.awaited_batch(),
                    round.id,
                    round.release(turn, line),
                ));
            }
        }
        let is_durable = |batch: Option<u64>| batch.is_none_or(|it| turn.store.is_durable(it));
        if let Some((_, id, release)) = self.release.take_if(|(batch, ..)| is_durable(*batch)) {
            let disk = turn.store.head().map(|head| (turn.run, head));
            line.reply(
                turn.channel,
                RepairItem::Release(id, Release { disk, ..release }),
            );
        }
        self.fetch_stragglers(turn, line, claims);
    }

    fn fetch_stragglers(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) {
        if let Some(done) = self.straggler.take_if(|it| it.fetches.is_done()) {
            match done.is_outdated {
                true => self.stragglers_rest_until = turn.now + PULL_INTERVAL,
                false => turn.store.set_put_off(line.peer, done.row, false),
            }
        }
        if self.straggler.is_none() && turn.now >= self.stragglers_rest_until {
            // They take turns, so that one which is always put off starves no other.
            let all = || (turn.store.put_off(line.peer)).filter(|it| turn.is_keeper(it.partition));
            let next = all().find(|row| Some(*row) > self.last_straggler);
            self.last_straggler = next.or_else(|| all().next());
            self.straggler = self.last_straggler.map(Straggler::new);
        }
        if let Some(straggler) = &mut self.straggler
            && !turn.pacer.is_in_arrears()
            && !turn.links.is_in_arrears(turn.view.dc_of(line.peer))
        {
            straggler.fetches.advance(turn, line, claims);
        }
    }

    pub fn withdraw(&mut self, notice: Id) {
        if let Some(round) = self.round.as_mut().filter(|it| it.id == notice) {
            round.give_up();
        }
    }

    pub fn take_news(&mut self, turn: &mut Turn, line: &Line, id: Id, news: News) {
        self.last_reply = turn.now;
        if let Some(round) = &mut self.round {
            round.take_news(turn, line, id, news);
        }
    }

    pub fn take_rows(
        &mut self,
        turn: &mut Turn,
        line: &mut Line,
        claims: &mut Claims,
        id: Id,
        rows: Rows,
    ) {
        self.last_reply = turn.now;
        if let Some(straggler) = self.straggler.as_mut().filter(|it| it.fetches.awaits(id)) {
            let put_off = straggler.fetches.receive(turn, line, claims, id, rows);
            straggler.is_outdated |= !put_off.is_ok_and(|it| it.is_empty());
        } else if let Some(round) = &mut self.round
            && let Some(fetches) = round.fetches().filter(|it| it.awaits(id))
        {
            let Ok(put_off) = fetches.receive(turn, line, claims, id, rows) else {
                return round.give_up();
            };
            put_off
                .into_iter()
                .for_each(|row| self.put_off(turn, line.peer, row));
        }
    }

    pub fn put_off(&mut self, turn: &mut Turn, source: NodeId, row: RowId) {
        turn.counters.large_rows_put_off += 1;
        turn.store.set_put_off(source, row, true);
        (self.straggler.iter_mut()).for_each(|it| it.is_outdated |= it.row == row);
    }
}

impl Straggler {
    fn new(row: RowId) -> Self {
        let (mut fetches, listed, from) = (Fetches::new(LargeRows::Take), None, None);
        fetches.wanted.push_back(Wanted { row, listed, from });
        Self {
            row,
            is_outdated: false,
            fetches,
        }
    }
}
