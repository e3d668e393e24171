//! The order in which those who wait for memory are served.
//!
//! First come, first served would put an honest request behind a thousand stalled connections, each of which must
//! be given its memory and be cut off before the next is. So sources take turns, and one source with many
//! connections delays another by one of them. Within a source the oldest, the newest and the smallest take turns:
//! the first so that nobody waits for ever, and the others so that a backlog is no wall. The newest is that of the
//! connection that began waiting last: one that keeps coming back, as for each size that it tries, buries no newcomer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

/// Who a connection is from: its token and its address, hashed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source(pub u64);

/// One request's place.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    source: Source,
    number: u64,
    /// The number of its connection's first ticket.
    pub first_number: u64,
    pub bytes: usize,
}

#[derive(Debug, Clone, Copy, Default)]
enum Pick {
    #[default]
    Oldest,
    Newest,
    Smallest,
}

/// The requests that wait for one pool, each with a `T` by which to wake it.
pub struct FairQueue<T> {
    sources: BTreeMap<Source, Backlog<T>>,
    last_served: Source,
    tickets_issued: u64,
    length: usize,
}

/// One source's requests. It is never empty.
struct Backlog<T> {
    by_age: BTreeMap<u64, (Ticket, T)>,
    by_size: BTreeSet<(usize, u64)>,
    by_first_number: BTreeSet<(u64, u64)>,
    pick: Pick,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { sources: BTreeMap::new(), last_served: Source::default(), tickets_issued: 0, length: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    /// `first_number` is that of any ticket that the same connection has had.
    pub fn join(&mut self, source: Source, first_number: Option<u64>, bytes: usize, value: T) -> Ticket {
        self.tickets_issued += 1;
        self.length += 1;
        let number = self.tickets_issued;
        let ticket = Ticket { source, number, first_number: first_number.unwrap_or(number), bytes };
        let empty = || Backlog {
            by_age: BTreeMap::new(),
            by_size: BTreeSet::new(),
            by_first_number: BTreeSet::new(),
            pick: Pick::default(),
        };
        let backlog = self.sources.entry(source).or_insert_with(empty);
        backlog.by_age.insert(ticket.number, (ticket, value));
        backlog.by_size.insert((bytes, ticket.number));
        backlog.by_first_number.insert((ticket.first_number, number));
        ticket
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut T> {
        self.sources.get_mut(&ticket.source)?.by_age.get_mut(&ticket.number).map(|(_, value)| value)
    }

    /// Whose turn it is. Nobody passes that request, even if it has to wait for the whole pool.
    pub fn next(&self) -> Option<&(Ticket, T)> {
        let later = self.sources.range((Excluded(self.last_served), Unbounded));
        let (_, backlog) = later.chain(&self.sources).next()?;
        match backlog.pick {
            Pick::Oldest => backlog.by_age.values().next(),
            Pick::Newest => backlog.by_age.get(&backlog.by_first_number.last()?.1),
            Pick::Smallest => backlog.by_age.get(&backlog.by_size.first()?.1),
        }
    }

    /// This request has had its turn, and is about to leave.
    pub fn pass_turn(&mut self, ticket: Ticket) {
        self.last_served = ticket.source;
        if let Some(Backlog { pick, .. }) = self.sources.get_mut(&ticket.source) {
            *pick = match pick {
                Pick::Oldest => Pick::Newest,
                Pick::Newest => Pick::Smallest,
                Pick::Smallest => Pick::Oldest,
            };
        }
    }

    pub fn leave(&mut self, ticket: Ticket) {
        let backlog = self.sources.get_mut(&ticket.source).expect("a ticket is handed in once");
        backlog.by_age.remove(&ticket.number);
        backlog.by_size.remove(&(ticket.bytes, ticket.number));
        backlog.by_first_number.remove(&(ticket.first_number, ticket.number));
        self.length -= 1;
        if backlog.by_age.is_empty() {
            self.sources.remove(&ticket.source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_take_turns_and_so_do_the_oldest_newest_and_smallest_of_each() {
        let mut queue = FairQueue::default();
        for (source, bytes, name) in
            [(1, 9, 'a'), (1, 9, 'b'), (1, 1, 'c'), (1, 9, 'd'), (2, 9, 'X'), (2, 9, 'Y'), (1, 9, 'e')]
        {
            queue.join(Source(source), None, bytes, name);
        }
        let mut order = String::new();
        while let Some(&(ticket, name)) = queue.next() {
            order.push(name);
            queue.pass_turn(ticket);
            queue.leave(ticket);
        }
        assert_eq!((order.as_str(), queue.len()), ("aXeYcbd", 0));
    }

    #[test]
    fn a_connection_that_comes_back_is_not_the_newest() {
        let mut queue = FairQueue::default();
        let [first, ..] = ['a', 'b', 'n'].map(|name| queue.join(Source(1), None, 9, name));
        queue.pass_turn(first);
        queue.leave(first);
        queue.join(Source(1), Some(first.first_number), 9, 'a');
        assert_eq!(queue.next().map(|(_, name)| *name), Some('n'));
    }
}
