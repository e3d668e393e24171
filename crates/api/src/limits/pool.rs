//! The accounts of one pool of memory: what each credential holds, and who is served next.
//!
//! A credential may hold at most seven times what it leaves free (the dynamic threshold of Choudhury and Hahne, 1998).
//! So a lone one gets most of the pool, and the next still finds room at once. Of those that must wait, the one that
//! holds least is served first.
//!
//! Within a credential the oldest, the newest and the smallest request take turns: the first so that nobody waits for
//! ever, and the others so that a thousand stalled connections are no wall to a good one that shares their token.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;

use super::Credential;

const HELD_FOR_EACH_FREE: usize = 7;

/// The lowest goes first. The second number settles ties.
type Rank = [u64; 2];

/// The place of a request that waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// Tickets are numbered in the order of their issue.
    pub number: u64,
    /// The number of its connection's first ticket. A connection that keeps coming back is not the newest.
    pub first_number: u64,
    pub credential: Credential,
    pub bytes: usize,
}

impl Ticket {
    /// Its rank among the oldest, the newest and the smallest.
    fn ranks(self) -> [Rank; 3] {
        [
            [self.number, 0],
            [!self.first_number, !self.number],
            [self.bytes as u64, self.number],
        ]
    }
}

/// One pool.
#[derive(Default)]
pub struct Accounts {
    pub capacity: usize,
    pub used: usize,
    /// Since the last look, a connection that holds little was denied more.
    pub was_short: bool,
    pub wakers: BTreeMap<Ticket, Waker>,
    shares: BTreeMap<Credential, Share>,
    tickets_issued: u64,
    tickets_served: u64,
}

/// One credential's part of a pool.
#[derive(Default)]
struct Share {
    held: usize,
    /// Its tickets, sorted by each of their ranks.
    orders: [BTreeSet<(Rank, Ticket)>; 3],
    next_order: usize,
    last_served: u64,
}

impl Accounts {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            ..Self::default()
        }
    }

    pub fn held_by(&self, credential: Credential) -> usize {
        self.shares.get(&credential).map_or(0, |share| share.held)
    }

    /// Whether a request that is not waiting may have so much now. It may not pass its own credential's that wait.
    pub fn can_grant(&self, credential: Credential, bytes: usize) -> bool {
        self.shares
            .get(&credential)
            .is_none_or(|share| share.orders[0].is_empty())
            && self.has_room(credential, bytes)
    }

    /// A request larger than the pool gets the pool to itself. An operator's first is served even from a full pool.
    fn has_room(&self, credential: Credential, bytes: usize) -> bool {
        let left = self.capacity.checked_sub(self.used.saturating_add(bytes));
        match self.held_by(credential) {
            0 => left.is_some() || self.used == 0 || credential.is_operator(),
            held => left.is_some_and(|left| held + bytes <= HELD_FOR_EACH_FREE * left),
        }
    }

    /// Records that a credential holds `after` bytes where it held `before`, whether or not there is room.
    pub fn exchange(&mut self, credential: Credential, before: usize, after: usize) {
        let share = self.shares.entry(credential).or_default();
        share.held = share.held + after - before;
        self.used = self.used + after - before;
        self.wake_next();
    }

    pub fn join(
        &mut self,
        credential: Credential,
        first_number: Option<u64>,
        bytes: usize,
    ) -> Ticket {
        self.tickets_issued += 1;
        let number = self.tickets_issued;
        let ticket = Ticket {
            number,
            first_number: first_number.unwrap_or(number),
            credential,
            bytes,
        };
        for (order, rank) in self
            .shares
            .entry(credential)
            .or_default()
            .orders
            .iter_mut()
            .zip(ticket.ranks())
        {
            order.insert((rank, ticket));
        }
        self.wakers.insert(ticket, Waker::noop().clone());
        ticket
    }

    pub fn leave(&mut self, ticket: Ticket) {
        for (order, rank) in self
            .shares
            .entry(ticket.credential)
            .or_default()
            .orders
            .iter_mut()
            .zip(ticket.ranks())
        {
            order.remove(&(rank, ticket));
        }
        self.wakers.remove(&ticket);
        self.wake_next();
    }

    /// If it is this ticket's turn and there is room, passes the turn on. The caller must then take its bytes and leave.
    pub fn try_serve(&mut self, ticket: Ticket) -> bool {
        let is_served = self.next() == Some(ticket);
        if is_served {
            self.tickets_served += 1;
            let share = self.shares.entry(ticket.credential).or_default();
            share.last_served = self.tickets_served;
            if share.orders[0].len() > 1 {
                share.next_order = (share.next_order + 1) % share.orders.len();
            }
        }
        is_served
    }

    /// If anyone has been short of this pool since the last call, gives the credential that holds most of it.
    pub fn take_shortage(&mut self) -> Option<Credential> {
        self.shares
            .retain(|_, share| share.held > 0 || !share.orders[0].is_empty());
        let is_short = std::mem::take(&mut self.was_short) || !self.wakers.is_empty();
        self.shares
            .iter()
            .max_by_key(|(_, share)| share.held)
            .filter(|_| is_short)
            .map(|(most, _)| *most)
    }

    /// The ticket whose turn it is, once there is room for it. No other ticket passes it meanwhile.
    fn next(&self) -> Option<Ticket> {
        let heads = self
            .shares
            .values()
            .filter_map(|share| Some((share, share.orders[share.next_order].first()?.1)));
        let (_, ticket) = heads.min_by_key(|(share, ticket)| {
            (
                share.held,
                !ticket.credential.is_operator(),
                share.last_served,
            )
        })?;
        self.has_room(ticket.credential, ticket.bytes)
            .then_some(ticket)
    }

    fn wake_next(&self) {
        if !self.wakers.is_empty() {
            self.next()
                .and_then(|ticket| self.wakers.get(&ticket))
                .into_iter()
                .for_each(Waker::wake_by_ref);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: Credential = Credential(4);
    const WRITER: Credential = Credential(6);
    const OPERATOR: Credential = Credential(5);

    #[test]
    fn credentials_take_turns_and_so_do_the_oldest_newest_and_smallest_of_each() {
        let mut pool = Accounts::new(10);
        let requests = [
            (READER, 9),
            (READER, 9),
            (READER, 1),
            (READER, 9),
            (WRITER, 9),
            (WRITER, 9),
            (READER, 9),
        ];
        let tickets = requests.map(|(credential, bytes)| pool.join(credential, None, bytes));
        let mut order = String::new();
        while let Some(at) = tickets.iter().position(|ticket| pool.try_serve(*ticket)) {
            order += &"abcdXYe"[at..=at];
            pool.leave(tickets[at]);
        }
        assert_eq!((order.as_str(), pool.wakers.len()), ("aXeYcbd", 0));
    }

    #[test]
    fn a_connection_that_comes_back_is_not_the_newest() {
        let mut pool = Accounts::new(10);
        let [first, _, newest] = [(); 3].map(|()| pool.join(READER, None, 9));
        assert!(pool.try_serve(first));
        pool.leave(first);
        pool.join(READER, Some(first.first_number), 9);
        assert_eq!(pool.next(), Some(newest));
    }

    #[test]
    fn each_credential_leaves_room_for_the_next_and_an_operator_is_served_from_a_full_pool() {
        let mut pool = Accounts::new(640);
        for credential in [READER, WRITER] {
            while pool.can_grant(credential, 1) {
                pool.exchange(credential, 0, 1);
            }
        }
        assert_eq!(
            [READER, WRITER].map(|credential| pool.held_by(credential)),
            [560, 70]
        );
        assert_eq!(pool.take_shortage(), None);

        let [_, writer, operator] =
            [READER, WRITER, OPERATOR].map(|credential| pool.join(credential, None, 50));
        assert_eq!(
            (pool.next(), pool.take_shortage()),
            (Some(operator), Some(READER))
        );
        pool.leave(operator);
        pool.exchange(READER, 560, 300);
        assert_eq!(pool.next(), Some(writer));
    }
}
