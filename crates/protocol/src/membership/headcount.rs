//! Asking every member, when the [panel](super::panel) of a large cluster may not be a fair sample of it.
//!
//! Its seats can lie mostly on the small side of a cut, or mostly on dead machines. So a node counts heads if its panel has lost
//! the majority, or if much of the cluster is away and some of that is news. The seats then go to members that have answered, and
//! stand only for those. A data center that is silent as a whole is not asked, so an outage alone starts no count.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::NodeId;

use super::panel::SEATS_PER_DC;
use super::ping;
use crate::Time;
use crate::local::Local;
use crate::time::millis;
use crate::timing::health::UNREACHABLE_SILENCE;

/// How many are asked at a beat while reads wait for the result, and otherwise.
const PACE: [usize; 2] = [50, 10];
/// After a count, for each member.
const REST: Duration = millis(10);
/// The rest after a data center has come back is so much longer. Its members look absent until each has answered, and all nodes would count at once.
const REJOIN: Duration = millis(4000);
/// Much is away if so many of the last eight random pings were missed.
const MANY_MISSED: u32 = 3;
/// One member of a large cluster is always down.
const NEWS: usize = 2;

#[derive(Default)]
pub(super) struct Headcount {
    /// Those that did not answer the last count, and have not since.
    pub away: BTreeSet<NodeId>,
    /// Some have, so others may too if they are asked.
    have_some_returned: bool,
    /// One bit for each of the last random pings.
    missed: u8,
    /// While one is under way: those that are yet to be asked, and when the last was.
    unasked: Option<(Vec<NodeId>, Time)>,
    rests_until: Time,
    /// How many data centers were cut off at the last beat.
    cut_off: usize,
}

impl Headcount {
    pub fn note_random_ping(&mut self, was_missed: bool) {
        self.missed = self.missed << 1 | u8::from(was_missed);
    }
}

impl Local {
    /// Call at each beat.
    pub fn count_heads(&mut self) {
        let mut away = std::mem::take(&mut self.panel.headcount.away);
        let before = away.len();
        away.retain(|it| self.view.is_present(*it) && self.detector.is_awaited(*it));
        let mut has_changed = away.len() < before;
        self.panel.headcount.have_some_returned |= has_changed;
        self.panel.headcount.away = away;
        let dcs = self.view.datacenters().counted();
        let cut_off = dcs.filter(|it| self.detector.is_cut_off(*it)).count();
        let count = &mut self.panel.headcount;
        if std::mem::replace(&mut count.cut_off, cut_off) > cut_off {
            count.rests_until = self.now + REJOIN + REST * self.view.present().len() as u32;
            count.unasked = None;
        }
        if count.unasked.is_none() && self.is_count_due() {
            let mut members = Vec::from_iter(self.countable());
            self.rng.shuffle(&mut members);
            self.panel.headcount.unasked = Some((members, self.now));
        }
        if let Some((mut unasked, mut last_asked)) = self.panel.headcount.unasked.take() {
            let pace = PACE[usize::from(self.is_most_of_panel_up())];
            for node in unasked.split_off(unasked.len().saturating_sub(pace)) {
                last_asked = self.now;
                ping(self, node);
            }
            let has_not_answered = |it: &NodeId| {
                self.detector.is_awaited(*it)
                    && self.detector.silence(*it, self.now) >= self.now - last_asked
            };
            let away = BTreeSet::from_iter(self.countable().filter(has_not_answered));
            let is_over = away.iter().all(|it| self.is_down(*it))
                || self.now - last_asked >= UNREACHABLE_SILENCE;
            let count = &mut self.panel.headcount;
            if unasked.is_empty() && is_over {
                count.rests_until = self.now + REST * self.view.present().len() as u32;
                (count.away, count.have_some_returned, has_changed) = (away, false, true);
            } else {
                count.unasked = Some((unasked, last_asked));
            }
        }
        if has_changed {
            self.panel.follow_count(&self.view, self.me);
            self.peers.note_change();
        }
    }

    /// Whether a count may be about to give the panel its majority back.
    pub(super) fn awaits_count(&self) -> bool {
        self.panel.headcount.unasked.is_some() || self.is_count_due()
    }

    fn is_count_due(&self) -> bool {
        let (panel, count) = (&self.panel, &self.panel.headcount);
        let mut dcs = self.view.datacenters().counted();
        if self.now < count.rests_until
            || !dcs.any(|dc| self.view.size_of_dc(dc) > SEATS_PER_DC)
            || self.peers.is_congested()
            || self.peers.is_strained()
        {
            return false;
        }
        let is_news = |it: &NodeId| !count.away.contains(it) && self.is_countable(*it);
        let down = panel.members().filter(|it| self.is_down(*it));
        let mut news = BTreeSet::from_iter(down.filter(is_news));
        let has_news_of_a_seat = !news.is_empty();
        news.extend(
            self.detector
                .unreachable(self.now)
                .filter(is_news)
                .take(NEWS),
        );
        let counted = || self.view.datacenters().counted();
        let may_be_most = 2 * counted().filter(|it| self.is_heard(*it)).count() > counted().count();
        may_be_most
            && match self.is_most_of_panel_up() {
                true => news.len() >= NEWS && count.missed.count_ones() >= MANY_MISSED,
                false => has_news_of_a_seat || count.have_some_returned && !count.away.is_empty(),
            }
    }

    fn is_heard(&self, dc: usize) -> bool {
        dc == self.dc || !(self.detector).is_silent(dc, self.view.size_of_dc(dc), self.now)
    }

    /// Whether it is another member of a data center that has more members than seats, and is not silent.
    fn is_countable(&self, node: NodeId) -> bool {
        let dc = self.view.dc_of(node);
        node != self.me && self.view.size_of_dc(dc) > SEATS_PER_DC && self.is_heard(dc)
    }

    fn countable(&self) -> impl Iterator<Item = NodeId> {
        (self.view.present().iter().copied()).filter(|it| self.is_countable(*it))
    }
}
