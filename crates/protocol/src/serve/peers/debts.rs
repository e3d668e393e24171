//! The replies that one peer owes this node, and what their age says of it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::serve::Tag;
use crate::timing::serve::{
    LATE_READ, LATE_WORK, LONG_ROUND_TRIP, PATIENCE, QUEUE_MEMORY, SLOWNESS_MEMORY,
};

/// How a peer is doing, best first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    #[default]
    Prompt,
    /// A guess, which only decides where work goes.
    Late,
    /// It answers, but has left a write unconfirmed for so long that no other waits for it.
    Stuck,
    /// Only this excuses it from being told or asked.
    Silent,
}

/// A kind of work. A peer can be late with one and prompt with the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    Reading,
    Numbering,
    Storing,
    /// Its delay says nothing of the peer: it waits for other nodes, or is large.
    Untimed,
}

const TIMED: [Duty; 3] = [Duty::Reading, Duty::Numbering, Duty::Storing];

/// There is one for each request under way, so whatever bounds those bounds this.
#[derive(Default)]
pub(super) struct Debts {
    /// By duty, oldest first.
    owed: [VecDeque<(Tag, Time)>; 4],
    /// By duty, as last judged.
    standings: [Standing; 4],
    /// How long the last write took, and when it was confirmed. A slow disk would otherwise look well whenever it was idle.
    last_store: (Duration, Time),
    /// The same for a read.
    last_answer: (Duration, Time),
    /// It is late with reads, but [answering](Self::is_answering), as last judged.
    pub is_only_busy: bool,
}

impl Debts {
    pub fn add(&mut self, duty: Duty, tag: Tag, now: Time) {
        self.owed[duty as usize].push_back((tag, now));
    }

    /// Says whether there was such a debt.
    pub fn settle(&mut self, duty: Duty, tag: Tag, now: Time) -> bool {
        let owed = &mut self.owed[duty as usize];
        let place = owed.iter().position(|(owed, _)| *owed == tag);
        let Some((_, asked)) = place.and_then(|place| owed.remove(place)) else {
            return false;
        };
        if duty == Duty::Storing {
            self.last_store = (now - asked, now);
        } else if duty == Duty::Reading {
            self.last_answer = (now - asked, now);
        }
        true
    }

    pub fn has_stored_since(&self, since: Time) -> bool {
        self.last_store.1 >= since
    }

    /// How long it has owed a write, or took over its last, unless that was long ago.
    pub fn stores_in(&self, now: Time) -> Duration {
        self.delay(Duty::Storing, now)
    }

    fn delay(&self, duty: Duty, now: Time) -> Duration {
        let oldest = self.owed[duty as usize].front();
        let is_remembered = duty == Duty::Storing && now - self.last_store.1 < SLOWNESS_MEMORY;
        (oldest.map_or(Duration::ZERO, |(_, asked)| now - *asked))
            .max(self.last_store.0 * u32::from(is_remembered))
    }

    /// How long its last answer to a read took, unless that was long ago.
    pub fn answers_in(&self, now: Time) -> Duration {
        let (took, at) = self.last_answer;
        took * u32::from(now - at < QUEUE_MEMORY)
    }

    /// Whether its answers to reads keep coming, or are not due yet at its present pace, and none has been left behind for long.
    fn is_answering(&self, now: Time) -> bool {
        let oldest = self.owed[Duty::Reading as usize].front();
        let delay = oldest.map_or(Duration::ZERO, |(_, asked)| now - *asked);
        (now - self.last_answer.1 < LATE_READ || delay < self.answers_in(now) + LATE_READ / 2)
            && delay < LONG_ROUND_TRIP
    }

    pub fn is_overdue_with_a_read(&self, now: Time) -> bool {
        let oldest = self.owed[Duty::Reading as usize].front();
        oldest.is_some_and(|(_, asked)| now - *asked >= LONG_ROUND_TRIP)
    }

    pub fn owes(&self, duty: Duty) -> bool {
        !self.owed[duty as usize].is_empty()
    }

    pub fn are_timed(&self) -> bool {
        TIMED.iter().any(|duty| self.owes(*duty))
    }

    pub fn is_empty(&self) -> bool {
        self.owed.iter().all(VecDeque::is_empty)
    }

    pub fn standing(&self, duty: Duty) -> Standing {
        self.standings[duty as usize]
    }

    pub fn is_prompt(&self) -> bool {
        self.standings == [Standing::Prompt; 4]
    }

    /// The peer has been silent, which says nothing of how fast it works.
    pub fn excuse(&mut self, now: Time) {
        self.owed
            .iter_mut()
            .flatten()
            .for_each(|(_, asked)| *asked = now);
        self.judge(Duration::ZERO, now);
    }

    /// Says whether any standing has changed.
    pub fn judge(&mut self, round_trip: Duration, now: Time) -> bool {
        let before = self.standings;
        for duty in TIMED {
            let delay = self.delay(duty, now).saturating_sub(round_trip);
            self.standings[duty as usize] = match duty {
                Duty::Storing if delay >= PATIENCE => Standing::Stuck,
                Duty::Reading if delay >= LATE_READ => Standing::Late,
                _ if delay >= LATE_WORK => Standing::Late,
                _ => Standing::Prompt,
            };
        }
        let is_only_busy = self.standing(Duty::Reading) == Standing::Late && self.is_answering(now);
        std::mem::replace(&mut self.is_only_busy, is_only_busy) != is_only_busy
            || self.standings != before
    }
}
