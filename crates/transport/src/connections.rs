//! The TCP connections of one link: which carries a frame, and who dials it.
//!
//! A connection costs a descriptor and keepalives, so most are dialled by whichever end first has a frame, and end when unused.
//! If both ends dial at once, each keeps to its own connection, and so to its order.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;

use crate::handshake::{Agreement, Upkeep};
use crate::keys::{ConnectionId, Slot};
use crate::parcel::Traffic;
use crate::stream::{Connection, Lifetime, Records, Surroundings, Terms};

#[derive(Default)]
pub(crate) struct Connections {
    /// By slot.
    open: [Option<Connection>; Slot::ALL.len()],
    /// The lowest number that each slot has yet to use. None is used twice, so no nonce is, and a replayed dial is refused.
    next_numbers: [u8; Slot::ALL.len()],
    /// The connection that brought the peer's last frame in the foreground, and in the background.
    last_read: [Option<ConnectionId>; 2],
}

/// What a link lends to make a connection.
pub(crate) struct Makings<'a> {
    pub agreement: &'a Agreement,
    pub addr: SocketAddr,
    pub patience: Duration,
    pub is_narrow: bool,
    pub surroundings: &'a Surroundings,
}

impl Connections {
    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.open.iter().flatten()
    }

    /// Unless it has been dropped.
    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.open[id.slot as usize]
            .as_ref()
            .filter(|it| it.id == id)
    }

    /// The one that carries this end's frames of a class.
    pub fn carrier(&self, traffic: Traffic, is_initiator: bool) -> Option<&Connection> {
        [is_initiator, !is_initiator]
            .into_iter()
            .find_map(|by_initiator| self.open[Slot::of(traffic, by_initiator) as usize].as_ref())
    }

    /// Dials the slot's next connection, or waits for it if the slot is the peer's. There is none once its numbers are spent.
    pub fn start(&mut self, slot: Slot, makings: Makings) -> Option<&Connection> {
        let Makings {
            agreement,
            addr,
            patience,
            is_narrow,
            surroundings,
        } = makings;
        let number = self.next_numbers[slot as usize];
        let id = ConnectionId::new(slot, number)?;
        self.next_numbers[slot as usize] += 1;
        let lifetime = match (agreement.upkeep, slot) {
            (Upkeep::Rigid, _) | (Upkeep::Ready, Slot::ForegroundFromInitiator) => Lifetime::KEPT,
            _ if slot.is_background() => Lifetime::LONG,
            _ => Lifetime::BRIEF,
        };
        let terms = Terms {
            patience,
            is_narrow,
            lifetime,
        };
        let records = Records::new(agreement.id, agreement.keys.clone(), id);
        let dialled = (slot.is_initiators() == agreement.is_initiator).then_some(addr);
        Some(self.open[slot as usize].insert(Connection::start(
            surroundings,
            records,
            dialled,
            terms,
        )))
    }

    /// Takes a connection that the peer has dialled, unless it is a replay. Says whether that ends one which was in use.
    pub fn accept(
        &mut self,
        id: ConnectionId,
        socket: TcpStream,
        makings: Makings,
    ) -> Option<bool> {
        let place = id.slot as usize;
        if id.slot.is_initiators() == makings.agreement.is_initiator {
            return None;
        }
        let mut has_ended_one = false;
        if id.number() >= self.next_numbers[place] {
            has_ended_one = self.open[place].as_ref().is_some_and(Connection::is_in_use);
            self.next_numbers[place] = id.number();
            self.start(id.slot, makings);
        }
        let connection = self.open[place].as_mut().filter(|it| it.id == id)?;
        _ = connection.awaited.take()?.send(socket);
        Some(has_ended_one)
    }

    /// A frame has come by this connection. If the last came by another, the peer has given that up. Says whether it was in use.
    pub fn follow_peer(&mut self, id: ConnectionId) -> bool {
        let last = self.last_read[usize::from(id.slot.is_background())].replace(id);
        let given_up = last
            .filter(|last| *last != id)
            .and_then(|it| self.remove(it));
        given_up.is_some_and(|it| it.is_in_use())
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        self.open[id.slot as usize].take_if(|it| it.id == id)
    }

    pub fn clear(&mut self) {
        self.open = Default::default();
    }

    /// Whether some slot has used all its numbers, and its last connection has ended.
    pub fn are_spent(&self) -> bool {
        let mut slots = self.next_numbers.iter().zip(&self.open);
        slots.any(|(next, open)| *next == ConnectionId::NUMBERS && open.is_none())
    }
}
