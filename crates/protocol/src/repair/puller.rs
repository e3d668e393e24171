//! This node's pulls from one source.
//!
//! A pull reads the source's log a page at a time, fetches the rows that differ, and moves its cursors past the page. Rows that the
//! source puts off are noted beside the cursors, and fetched one at a time, so that no other row waits for them.

use std::collections::VecDeque;

use cartwheel_disk::Urgency;
use cartwheel_ring::Partition;

use super::Turn;
use super::fetches::{Claims, Fetches, Load, Wanted};
use super::items::{News, Notice, Pull, Release, RepairItem, Rows, Standing};
use super::line::Line;
use crate::Time;
use crate::message::Id;
use crate::pacing::pacer::cost;
use crate::readiness::Readiness;
use crate::store::{Commit, Hold, LargeRows, RowId, StoreUnavailable, by_commit};
use crate::timing::background::{IN_FLIGHT, PULL_INTERVAL};

/// What is set aside for a page before its size is known, unless the last was full.
const LIKELY_PAGE_BYTES: usize = 256;
/// With so many rows put off, no further page is asked for.
const MAX_PUT_OFF: usize = 1024;

#[derive(Default)]
pub(super) struct Puller {
    /// One that came after the round began.
    notice: Option<(Id, Notice)>,
    round: Option<Round>,
    /// It leaves once this batch is on disk.
    release: Option<(Option<u64>, Id, Release)>,
    straggler: Option<Straggler>,
    last_straggler: Option<RowId>,
    stragglers_rest_until: Time,
    /// The partitions that the last round had no cursor for.
    pub without_cursor: Vec<Partition>,
}

/// One pull, up to the head of the source's log.
struct Round {
    notice: Id,
    named: Vec<Partition>,
    /// Those of them that are being pulled.
    partitions: Vec<Partition>,
    /// The batch that was filling when it began.
    since: u64,
    stage: Stage,
}

enum Stage {
    Ready { is_behind: bool },
    Asked { id: Id, set_aside: i64 },
    Paging(Box<Page>),
}

struct Page {
    through: Option<Commit>,
    is_last: bool,
    uncompared: Vec<Wanted>,
    hold: Hold,
    /// What differs near the head is usually a write that is still on its way to one end.
    fetch_at: Time,
    fetches: Fetches,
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
            && self.round.is_none()
            && self.release.is_none()
            && self.straggler.is_none()
    }

    pub fn is_behind(&self) -> bool {
        self.round.as_ref().is_some_and(|round| match &round.stage {
            Stage::Ready { is_behind } => *is_behind,
            Stage::Asked { set_aside, .. } => *set_aside != LIKELY_PAGE_BYTES as i64,
            Stage::Paging(_) => true,
        })
    }

    pub fn loads(&mut self) -> impl Iterator<Item = &mut Load> {
        let of_page = self.round.as_mut().and_then(Round::fetches);
        let of_straggler = self.straggler.as_mut().map(|it| &mut it.fetches);
        (of_page.into_iter().chain(of_straggler)).map(|it| &mut it.load)
    }

    /// Nothing is confirmed under any member list but the one that its notice was checked against.
    pub fn follow_ring(&mut self, turn: &mut Turn, line: &mut Line) {
        let of_release = self.release.take().map(|(_, id, _)| id);
        for id in (self.round.take().map(|it| it.notice).into_iter()).chain(of_release) {
            line.reply(turn.channel, RepairItem::Release(id, Release::default()));
        }
        self.straggler.take_if(|it| !turn.keeps(it.row.partition));
    }

    pub fn noticed(&mut self, id: Id, notice: Notice) {
        self.notice = Some((id, notice));
    }

    pub fn advance(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) {
        if self.round.is_none()
            && let Some((id, notice)) = self.notice.take()
        {
            self.round = Some(Round::new(turn, id, &notice));
            self.without_cursor.clear();
        }
        let without_cursor = &mut self.without_cursor;
        if let Some(round) =
            (self.round).take_if(|it| it.advance(turn, line, claims, without_cursor))
        {
            let release = round.release(turn, line);
            self.release = Some((turn.store.awaited_batch(), round.notice, release));
        }
        let is_durable = |batch: Option<u64>| batch.is_none_or(|it| turn.store.is_durable(it));
        if let Some((_, id, release)) = self.release.take_if(|(batch, ..)| is_durable(*batch)) {
            line.reply(turn.channel, RepairItem::Release(id, release));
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
            let all = || (turn.store.put_off(line.peer)).filter(|it| turn.keeps(it.partition));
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

    pub fn take_news(&mut self, turn: &mut Turn, line: &Line, id: Id, news: News) {
        if let Some(round) = &mut self.round
            && let Stage::Asked {
                id: asked,
                set_aside,
            } = round.stage
            && asked == id
        {
            line.refund(turn, set_aside);
            round.take_news(turn, line, news);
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
        if let Some(straggler) = self.straggler.as_mut().filter(|it| it.fetches.awaits(id)) {
            let put_off = straggler.fetches.receive(turn, line, claims, id, rows);
            straggler.is_outdated |= !put_off.is_ok_and(|it| it.is_empty());
        } else if let Some(round) = &mut self.round
            && let Some(fetches) = round.fetches().filter(|it| it.awaits(id))
        {
            let Ok(put_off) = fetches.receive(turn, line, claims, id, rows) else {
                return round.partitions.clear();
            };
            for row in put_off {
                turn.counters.large_rows_put_off += 1;
                turn.store.set_put_off(line.peer, row, true);
                (self.straggler.iter_mut()).for_each(|it| it.is_outdated |= it.row == row);
            }
        }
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

impl Round {
    /// Only a node that takes itself for a keeper, by the source's ring, pulls. Otherwise two groups could each confirm a
    /// partition to the other, and both let go.
    fn new(turn: &Turn, id: Id, notice: &Notice) -> Self {
        let named = notice.partitions.partitions();
        let named = Vec::from_iter(named.take_while(|it| turn.partitions.has(*it)));
        let owners = named.iter().map(|it| turn.view.ring().owners(*it).digest());
        let is_same_ring = notice.members == turn.view.digest()
            || notice.owners == owners.fold(0, u32::wrapping_add);
        let is_pulled = |it: &Partition| is_same_ring && turn.keeps(*it);
        Self {
            notice: id,
            partitions: named.iter().copied().filter(is_pulled).collect(),
            named,
            since: turn.store.filling_batch(),
            stage: Stage::Ready { is_behind: false },
        }
    }

    fn fetches(&mut self) -> Option<&mut Fetches> {
        match &mut self.stage {
            Stage::Paging(page) => Some(&mut page.fetches),
            _ => None,
        }
    }

    /// Says whether it is over.
    fn advance(
        &mut self,
        turn: &mut Turn,
        line: &mut Line,
        claims: &mut Claims,
        without_cursor: &mut Vec<Partition>,
    ) -> bool {
        let mut is_over = false;
        if let Stage::Paging(page) = &mut self.stage {
            if !page.advance(turn, line, claims) {
                return false;
            }
            for &partition in &self.partitions {
                let cursor = turn.store.cursor(line.peer, partition);
                if let Some((cursor, through)) = cursor.zip(page.through)
                    && cursor.place < through.place
                {
                    (turn.store).set_cursor(line.peer, partition, through, self.since);
                }
            }
            is_over = page.is_last;
            self.stage = Stage::Ready { is_behind: true };
        }
        let Stage::Ready { is_behind } = self.stage else {
            return false;
        };
        let cursor = |partition: Partition| turn.store.cursor(line.peer, partition);
        without_cursor.extend(self.partitions.extract_if(.., |it| cursor(*it).is_none()));
        if is_over || self.partitions.is_empty() {
            turn.counters.pulls += u64::from(is_over);
            return true;
        }
        if turn.store.put_off(line.peer).count() >= MAX_PUT_OFF
            || is_behind && !turn.pacer.has_credit()
        {
            return false;
        }
        let cursors =
            by_commit((self.partitions.iter()).filter_map(|it| Some((*it, cursor(*it)?))));
        let most_bytes = line.largest_load(turn);
        let set_aside = if is_behind {
            most_bytes
        } else {
            LIKELY_PAGE_BYTES
        } as i64;
        let pull = Pull {
            cursors,
            most_bytes,
        };
        if let Some(id) = line.ask(turn, set_aside, |id| RepairItem::Pull(id, pull)) {
            self.stage = Stage::Asked { id, set_aside };
        }
        false
    }

    fn take_news(&mut self, turn: &mut Turn, line: &Line, news: News) {
        // A sync may have given another cursor meanwhile, so this goes by what was asked.
        for (commit, steps) in &news.unknown {
            let unknown = Vec::from_iter(steps.partitions());
            for partition in
                (self.partitions).extract_if(.., |it| unknown.binary_search(it).is_ok())
            {
                if turn.store.cursor(line.peer, partition) == Some(*commit) {
                    turn.counters.cursors_unknown += 1;
                    turn.store.forget_cursor(line.peer, partition);
                }
            }
        }
        let mut uncompared = Vec::new();
        for (partition, rows) in news.changed {
            if self.partitions.binary_search(&partition).is_ok() {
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
            turn.pacer.spend(cost::SCANNED * uncompared.len() as i64);
        }
        self.stage = Stage::Paging(Box::new(Page {
            through: news.through,
            is_last: news.is_last,
            uncompared,
            hold: Hold::new(Urgency::Background),
            fetch_at: turn.now + IN_FLIGHT * u32::from(news.is_last),
            fetches: Fetches::new(LargeRows::PassOver),
        }));
    }

    fn release(&self, turn: &Turn, line: &Line) -> Release {
        let standing = |partition: &Partition| match turn.partitions.of(*partition) {
            _ if self.partitions.binary_search(partition).is_err() => Standing::Behind,
            state if state.readiness < Readiness::Quorum => Standing::Kept,
            _ => Standing::KeptByVoter,
        };
        let all = Vec::from_iter(self.named.iter().map(standing));
        let runs = all.chunk_by(|a, b| a == b);
        Release {
            standings: runs.map(|run| (run[0], run.len() as u16)).collect(),
            except: turn.store.put_off(line.peer).collect(),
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
