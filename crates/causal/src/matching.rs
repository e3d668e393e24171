//! Which units the tickets of a line take: as many as possible, each unit once, and none that its ticket did not see.
//!
//! This is a maximum matching, found on spans and not on single dots. Each group of tickets first takes the lowest free
//! units that it saw. That is all the work unless a group runs short, and another must then give way to it.

use std::collections::VecDeque;
use std::ops::Range;

use crate::dots::Dots;
use crate::{Lane, Span};

/// Some of the units that an assigned number stands for. No actor has their lane.
pub(crate) fn assigned_units(Range { start, end }: Range<u64>) -> Dots {
    let lane = Lane(u64::MAX);
    Dots::from_iter([Span { lane, start, end }])
}

/// Some tickets, any of which may take any of `units`.
pub(crate) struct Demand {
    pub tickets: u64,
    pub units: Dots,
}

pub(crate) struct Matching {
    demands: Vec<Demand>,
    /// The units that each demand takes.
    pub held: Vec<Dots>,
    /// The units that any takes.
    pub taken: Dots,
}

impl Matching {
    /// It is quickest if the demands with the fewest units come first.
    pub fn of(demands: Vec<Demand>) -> Self {
        let mut matching = Self {
            held: Vec::with_capacity(demands.len()),
            taken: Dots::default(),
            demands,
        };
        for Demand { tickets, units } in &matching.demands {
            let held = units.without(&matching.taken).lowest(*tickets);
            matching.taken = matching.taken.or(&held);
            matching.held.push(held);
        }
        let mut may_give_way = Vec::from_iter(0..matching.demands.len());
        for place in 0..matching.demands.len() {
            while matching.lack(place) > 0 && matching.make_room(place, &mut may_give_way) {}
        }
        matching
    }

    /// The same, but no demand is short of a unit that a later one could give up.
    pub fn in_order(demands: Vec<Demand>) -> Self {
        let mut may_give_way = Vec::from_iter(0..demands.len());
        let mut matching = Self {
            held: vec![Dots::default(); demands.len()],
            taken: Dots::default(),
            demands,
        };
        for place in 0..matching.demands.len() {
            while matching.lack(place) > 0 && matching.make_room(place, &mut may_give_way) {}
        }
        matching
    }

    /// How many tickets of a demand have no unit.
    pub fn lack(&self, place: usize) -> u64 {
        self.demands[place].tickets - self.held[place].count()
    }

    fn free(&self, place: usize) -> Dots {
        self.demands[place].units.without(&self.taken)
    }

    /// Looks for a chain of demands from `short`, in which each can take units from the next and the last has free ones.
    /// If there is none, those that it tried will never be part of one, and leave `may_give_way`.
    fn make_room(&mut self, short: usize, may_give_way: &mut Vec<usize>) -> bool {
        let mut untried = may_give_way.clone();
        untried.retain(|place| *place != short);
        // Each demand that was reached, with the index here of the one that would take from it.
        let mut reached = vec![(short, 0)];
        let mut next = VecDeque::from([0]);
        while let Some(index) = next.pop_front() {
            let place = reached[index].0;
            if !self.free(place).is_empty() {
                let back =
                    std::iter::successors(Some(index), |it| (*it > 0).then(|| reached[*it].1));
                self.pass_along(&Vec::from_iter(back.map(|it| reached[it].0)));
                return true;
            }
            let units = &self.demands[place].units;
            for other in untried.extract_if(.., |other| self.held[*other].meets(units)) {
                next.push_back(reached.len());
                reached.push((other, index));
            }
        }
        *may_give_way = untried;
        false
    }

    /// The first demand of `chain` takes free units, and each gives as many to the next.
    fn pass_along(&mut self, chain: &[usize]) {
        let offer = |pair: &[usize]| self.held[pair[0]].and(&self.demands[pair[1]].units);
        let free = self.free(chain[0]);
        let offers = Vec::from_iter(chain.windows(2).map(offer));
        let lack = self.lack(chain[chain.len() - 1]);
        let amount = (offers.iter().chain([&free]).map(Dots::count)).fold(lack, u64::min);
        let free = free.lowest(amount);
        self.taken = self.taken.or(&free);
        self.held[chain[0]] = self.held[chain[0]].or(&free);
        for (pair, offer) in chain.windows(2).zip(offers) {
            let given = offer.lowest(amount);
            self.held[pair[0]] = self.held[pair[0]].without(&given);
            self.held[pair[1]] = self.held[pair[1]].or(&given);
        }
    }

    /// For each demand, whether it is among those that use up all their units between them, whatever the others do.
    pub fn exhausted(&self) -> Vec<bool> {
        let mut is_exhausted = vec![true; self.demands.len()];
        let mut closed = self.taken.clone();
        loop {
            let mut has_changed = false;
            for (place, demand) in self.demands.iter().enumerate().rev() {
                if is_exhausted[place] && !demand.units.without(&closed).is_empty() {
                    closed = closed.without(&self.held[place]);
                    (is_exhausted[place], has_changed) = (false, true);
                }
            }
            if !has_changed {
                return is_exhausted;
            }
        }
    }
}
