//! Deciding between two processes that want one name.
//!
//! No record can say which of two disks is the right one: a node that was replaced, and a node whose replacement was a
//! mistake, come back with the very same bytes. It does not matter, because whichever holds the name catches up before
//! it votes, and the other hands over its rows. So the name stays with its listed holder if that answers, and
//! passes to the challenger if it stays silent.
//!
//! Only an answer to one of the contest's own questions counts. Any other message in the name may have been on its way
//! since before the holder stopped, or come from a third process.

use std::time::Duration;

use cartwheel_ring::Member;

use crate::Time;
use crate::timing::identity::{ASK_AGAIN_AFTER, HOLDER_SILENCE};

/// How a contest ends for the challenger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    TakeName,
    GiveUp,
}

/// A challenger's questions to the holder of its name.
///
/// Time is counted in questions asked, so a pause of the challenger is not held against the holder.
pub(crate) struct Contest {
    /// The holder's [`Member::process_mark`].
    holder: u64,
    /// How long the holder must be silent to lose the name.
    patience: Duration,
    /// For how much longer an answer does not end the contest. A holder that is shutting down still answers for a moment.
    grace: Duration,
    silence: Duration,
    has_given_up: bool,
    began: Time,
    next_ask: Time,
}

impl Contest {
    /// For a process that has taken a name so many times since it started.
    pub fn new(holder: &Member, takeovers: u32, now: Time) -> Self {
        Self {
            holder: holder.process_mark(),
            patience: HOLDER_SILENCE.pause(takeovers),
            grace: HOLDER_SILENCE.first,
            silence: Duration::ZERO,
            has_given_up: false,
            began: now,
            next_ask: now,
        }
    }

    /// For a disk that has lost the name before. Its supervisor may start it again and again, and it must not evict
    /// the holder at every pause of a few seconds.
    pub fn after_a_loss(holder: &Member, now: Time) -> Self {
        Self {
            grace: Duration::ZERO,
            ..Self::new(holder, u32::MAX, now)
        }
    }

    pub fn is_with(&self, holder: &Member) -> bool {
        self.holder == holder.process_mark()
    }

    /// `asked` is the time of the question, which the answer repeats.
    pub fn holder_answered(&mut self, asked: Time) {
        if !(self.began..self.next_ask).contains(&asked) {
            return;
        }
        self.silence = Duration::ZERO;
        self.has_given_up |= self.grace.is_zero();
    }

    pub fn verdict(&self) -> Option<Verdict> {
        if self.has_given_up {
            Some(Verdict::GiveUp)
        } else {
            (self.silence > self.patience).then_some(Verdict::TakeName)
        }
    }

    /// Says whether the holder is due another question, which then counts as asked.
    pub fn take_question(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_ask;
        if is_due {
            self.next_ask = now + ASK_AGAIN_AFTER;
            self.silence += ASK_AGAIN_AFTER;
            self.grace = self.grace.saturating_sub(ASK_AGAIN_AFTER);
        }
        is_due
    }

    pub fn next_ask(&self) -> Time {
        self.next_ask
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    /// The verdict, and the second in which it comes, if the holder answers every question for so long.
    fn outcome(mut contest: Contest, answers_for: Duration) -> (Verdict, u64) {
        loop {
            let now = contest.next_ask();
            let elapsed = now - Time::default();
            if contest.take_question(now) && elapsed < answers_for {
                contest.holder_answered(now);
            }
            if let Some(verdict) = contest.verdict() {
                return (verdict, elapsed.as_secs());
            }
        }
    }

    #[test]
    fn a_name_passes_only_from_a_holder_that_stays_silent() {
        use Verdict::{GiveUp, TakeName};
        let (holder, start) = (Member::new("east-1", "east"), Time::default());
        let after_takeovers = |takeovers| Contest::new(&holder, takeovers, start);
        let after_a_loss = || Contest::after_a_loss(&holder, start);
        let cases = [
            (
                "the holder is dead",
                after_takeovers(0),
                Duration::ZERO,
                (TakeName, 2),
            ),
            (
                "the holder is alive",
                after_takeovers(0),
                Duration::MAX,
                (GiveUp, 2),
            ),
            (
                "the holder is shutting down",
                after_takeovers(0),
                millis(1000),
                (TakeName, 3),
            ),
            (
                "two processes that cannot reach each other",
                after_takeovers(2),
                Duration::ZERO,
                (TakeName, 10),
            ),
            (
                "a replaced disk, and its successor is alive",
                after_a_loss(),
                Duration::MAX,
                (GiveUp, 0),
            ),
            (
                "a replaced disk, and its successor is dead",
                after_a_loss(),
                Duration::ZERO,
                (TakeName, 40),
            ),
        ];
        for (story, contest, answers_for, expected) in cases {
            assert_eq!(outcome(contest, answers_for), expected, "{story}");
        }
    }
}
