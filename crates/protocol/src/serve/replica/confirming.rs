//! Replies that wait: for the disk, then for the [timekeeper](crate::leases::timekeeper) if the node holds leases, and then
//! for the members to hear that it is a holder.

use std::collections::{BTreeMap, VecDeque};

use cartwheel_ring::NodeId;

use crate::Time;
use crate::serve::holdings::Holdings;
use crate::serve::{CopyNews, Places, Reply, Tag, Turn, Version, Word};
use crate::store::StoreUnavailable;
use crate::timing::leases::SLOW_SYNC;

/// With this many waiting for the disk, further requests wait before they are begun.
const MAX_UNSYNCED: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Confirming {
    /// With the batch that each waits for, and since when.
    unsynced: VecDeque<(u64, Time, Waiting)>,
    /// How many of the oldest have been found slow.
    slow: usize,
    /// With the timekeeper's question.
    untimed: VecDeque<(u64, Waiting)>,
    unannounced: BTreeMap<Version, Vec<(NodeId, Tag, Places)>>,
}

struct Waiting {
    to: (NodeId, Tag),
    reply: Reply,
    /// For a short write: the version of the node's state that tells of it.
    holding: Option<Version>,
}

impl Confirming {
    pub fn has_room(&self) -> bool {
        self.unsynced.len() + self.untimed.len() < MAX_UNSYNCED
    }

    pub fn awaiting_time(&self) -> usize {
        self.untimed.len()
    }

    /// Replies once everything changed so far is on disk, and never if that fails. This holds for a
    /// request that changed nothing too: what made it redundant may not be synced yet.
    pub fn defer(
        &mut self,
        turn: &Turn,
        to: (NodeId, Tag),
        reply: Reply,
        holding: Option<Version>,
    ) -> Result<(), StoreUnavailable> {
        if !self.has_room() {
            return Err(StoreUnavailable);
        }
        self.push(turn, to, reply, holding);
        Ok(())
    }

    /// The same, for a request that found room as it began.
    pub fn push(&mut self, turn: &Turn, to: (NodeId, Tag), reply: Reply, holding: Option<Version>) {
        let waiting = Waiting { to, reply, holding };
        (self.unsynced).push_back((turn.store.latest_batch(), turn.now, waiting));
    }

    pub fn advance(&mut self, turn: &mut Turn, holdings: &Holdings) {
        while let Some((.., waiting)) = self
            .unsynced
            .pop_front_if(|(batch, ..)| turn.store.is_durable(*batch))
        {
            self.slow = self.slow.saturating_sub(1);
            self.time(turn, holdings, waiting);
        }
        self.report_slow_syncs(turn, holdings);
        while let Some((_, waiting)) = self.untimed.pop_front_if(|(question, _)| {
            turn.leases.timekeeper.has_settled(*question, turn.real_now)
        }) {
            self.send(turn, holdings, waiting);
        }
        while let Some(first) = self
            .unannounced
            .first_entry()
            .filter(|it| holdings.is_announced(*it.key()))
        {
            for (to, tag, places) in first.remove() {
                let word = Word::of(places, CopyNews::Announced);
                (turn.peers).reply(to, tag, word.into_reply(turn.settings.level));
            }
        }
    }

    /// For a lease it is enough that a write is in memory. So a slow disk neither keeps a write waiting for a lessee nor
    /// hides whom a voter has leased to.
    fn report_slow_syncs(&mut self, turn: &mut Turn, holdings: &Holdings) {
        while let Some((_, since, waiting)) = self.unsynced.get(self.slow)
            && turn.now - *since >= SLOW_SYNC
        {
            self.slow += 1;
            if let Reply::Word(word) = &waiting.reply
                && let CopyNews::Stored(stored) = &word.news
                && !(stored.acknowledgement.lessees.is_empty() && turn.leases.held.is_empty())
            {
                let merged = CopyNews::Merged(stored.acknowledgement.clone());
                self.report(turn, holdings, waiting.to, Word::of(word.places, merged));
            }
        }
    }

    /// Says at once that some loads are in memory.
    pub fn report(&mut self, turn: &mut Turn, holdings: &Holdings, to: (NodeId, Tag), word: Word) {
        let (reply, holding) = (Reply::Word(word), None);
        self.time(turn, holdings, Waiting { to, reply, holding });
    }

    fn time(&mut self, turn: &mut Turn, holdings: &Holdings, waiting: Waiting) {
        let timekeeper = &mut turn.leases.timekeeper;
        let says_it_has_rows = matches!(waiting.reply, Reply::Word(_) | Reply::Fenced(_));
        if says_it_has_rows && timekeeper.is_bound(turn.real_now) {
            self.untimed.push_back((timekeeper.want_answer(), waiting));
        } else {
            self.send(turn, holdings, waiting);
        }
    }

    fn send(
        &mut self,
        turn: &mut Turn,
        holdings: &Holdings,
        Waiting { to, reply, holding }: Waiting,
    ) {
        let Reply::Word(mut word) = reply else {
            return turn.peers.reply(to.0, to.1, reply);
        };
        if let (CopyNews::Stored(stored), Some(version)) = (&mut word.news, holding) {
            stored.is_announced = holdings.is_announced(version);
            if !stored.is_announced {
                (self.unannounced.entry(version).or_default()).push((to.0, to.1, word.places));
            }
        }
        (turn.peers).reply(to.0, to.1, word.into_reply(turn.settings.level));
    }
}
