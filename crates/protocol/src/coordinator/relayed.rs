//! An entry's plain reads of a crowded cart, which a [relay](super::relaying) makes for it.
//!
//! Otherwise each of hundreds of entries would be sent the row by two owners. A row grows with the delay of its readers' edits, so
//! owners that fell behind would never catch up.
//!
//! The relay's read begins after the entry's, so it finds every full write. It must also know of each holder that the entry knows of.
//! If it finds too few owners, that counts only if the entry does too. In any doubt the entry reads by itself.

use std::time::Duration;

use cartwheel_ring::{Key, NodeId, Space};

use super::ballots::Ballots;
use super::readers::{Asker, Party, Reader};
use super::{Desk, Unwanted};
use crate::local::Local;
use crate::message::Id;
use crate::serve::{self, Item, Life, Order, Proxy, Request, Standing, Tag};
use crate::store::Digest;
use crate::time::millis;
use crate::timing::read::DEGRADE_AFTER;
use crate::timing::serve::{ALARM_AFTER, HEAT_MEMORY, HUNG_PATIENCE, LATE_WORK};
use crate::timing::write::ANSWER_WITHIN;
use crate::{Evidence, Map, Read, Ticket, Time};

/// Further carts are read directly.
const MAX_KEYS: usize = 256;
/// With so many trips under way, or one that is overdue, further readers wait and go together.
const MOST_TRIPS: usize = 8;
const OVERDUE: Duration = ALARM_AFTER;
const LONGEST_HOLD: Duration = millis(1000);

#[derive(Default)]
pub(super) struct RelayedReads {
    /// By their nameless forms.
    crowded: Map<Key, Crowded>,
    lines: Map<Order, Line>,
    /// Of the trips under way.
    orders: Map<Id, Order>,
    readers: usize,
}

#[derive(Default)]
struct Crowded {
    until: Time,
    /// With the member list that they were chosen from.
    relays: Option<(Digest, Option<[NodeId; 2]>)>,
}

#[derive(Default)]
struct Line {
    /// Oldest first.
    trips: Vec<Trip>,
    held: Party,
    held_since: Time,
}

struct Trip {
    id: Id,
    party: Party,
    relay: NodeId,
    life: Life,
    since: Time,
}

impl RelayedReads {
    pub fn note_crowded(&mut self, now: Time, key: Key) {
        self.crowded.retain(|_, it| now < it.until);
        if self.crowded.len() < MAX_KEYS || self.crowded.contains_key(&key) {
            self.crowded.entry(key).or_default().until = now + HEAT_MEMORY;
        }
    }

    fn is_for(&mut self, local: &Local, read: &Read) -> bool {
        if self.crowded.is_empty() {
            return false;
        }
        self.crowded.retain(|_, it| local.now < it.until);
        let wants_more = read.or_any_copy
            || read.is_hurried
            || read.shares_receipts
            || read.with_receipts
            || read.is_for_edit
            || read.evidence != Evidence::None;
        read.key.space() == Space::Cart
            && !wants_more
            && self.crowded.contains_key(&local.store.nameless(&read.key))
    }

    /// Any other read joins the `ballots`.
    pub fn join(&mut self, local: &mut Local, ballots: &mut Ballots, ticket: Ticket, read: Read) {
        if !self.is_for(local, &read) {
            return ballots.join(Asker::Client(ticket), read);
        }
        let order = Order::of(&read);
        let line = self.lines.entry(order.clone()).or_default();
        if line.held.is_empty() {
            line.held_since = local.now;
        }
        line.held
            .push(Reader::of(Asker::Client(ticket), read, None));
        self.readers += 1;
        self.look(local, ballots, &order);
    }

    pub fn readers(&self) -> usize {
        self.readers
    }

    pub fn awaits(&self, id: Id) -> bool {
        !self.orders.is_empty() && self.orders.contains_key(&id)
    }

    pub fn tick(&mut self, local: &mut Local, ballots: &mut Ballots) {
        for order in Vec::from_iter(self.lines.keys().cloned()) {
            self.look(local, ballots, &order);
        }
    }

    /// Ends the trips that have stalled, and whose clients have all gone.
    pub fn abandon(&mut self, local: &mut Local, unwanted: Unwanted) {
        let now = local.now;
        let is_unwanted = |trip: &mut Trip| {
            now - trip.since >= ANSWER_WITHIN
                && trip.party.iter().all(|it| unwanted.includes(it.ticket()))
        };
        let lines = self.lines.values_mut();
        for trip in lines.flat_map(|it| it.trips.extract_if(.., is_unwanted)) {
            self.orders.remove(&trip.id);
            self.readers -= trip.party.len();
            (trip.party.iter().filter_map(Reader::ticket)).for_each(|it| local.abandon(it));
        }
    }

    /// Takes back the trips whose relay is late, and sends the readers who need wait no longer.
    fn look(&mut self, local: &mut Local, ballots: &mut Ballots, order: &Order) {
        let (line, now) = (
            self.lines.get_mut(order).expect("it has readers"),
            local.now,
        );
        let is_lost = |it: &mut Trip| {
            local.peers.life(it.relay) != it.life
                || local.peers.has_been_late_for(it.relay, LATE_WORK)
                || now - it.since >= HUNG_PATIENCE
        };
        let (mut leaving, mut since) = (Party::new(), now);
        for trip in Vec::from_iter(line.trips.extract_if(.., is_lost)) {
            self.orders.remove(&trip.id);
            since = since.min(trip.since);
            leaving.extend(trip.party);
        }
        let waited = (line.trips.first()).map_or(Duration::ZERO, |it| now - it.since);
        let is_overdue = waited >= OVERDUE;
        if is_overdue {
            (line.trips.iter()).for_each(|it| local.peers.probe(it.relay));
        }
        // The relay may soon find them silent. Any sooner, each stall of theirs would be probed by the whole crowd.
        if waited >= DEGRADE_AFTER {
            (local.owners_of(&order.key).iter()).for_each(|it| local.peers.probe(*it));
        }
        if !is_overdue && line.trips.len() < MOST_TRIPS || now - line.held_since >= LONGEST_HOLD {
            leaving.append(&mut line.held);
        }
        if !leaving.is_empty() {
            match (now - since < HUNG_PATIENCE)
                .then(|| send(local, &mut self.crowded, order))
                .flatten()
            {
                Some((relay, id)) => {
                    self.orders.insert(id, order.clone());
                    line.trips.push(Trip {
                        id,
                        party: leaving,
                        relay,
                        life: local.peers.life(relay),
                        since,
                    });
                }
                None => {
                    self.readers -= leaving.len();
                    ballots.rejoin(leaving, |_| {});
                }
            }
        }
        if line.trips.is_empty() && line.held.is_empty() {
            self.lines.remove(order);
        }
    }
}

/// `None` if this node must read by itself.
fn send(local: &mut Local, crowded: &mut Map<Key, Crowded>, order: &Order) -> Option<(NodeId, Id)> {
    let (partition, members) = (local.partition_of(&order.key), local.view.digest());
    let chosen = &mut crowded.get_mut(&local.store.nameless(&order.key))?.relays;
    chosen.take_if(|(it, _)| *it != members);
    let relays = (chosen.get_or_insert_with(|| (members, local.turn().relays(partition)))).1?;
    let peers = &local.peers;
    let is_hopeful =
        |it: &NodeId| !peers.is_absent(*it) && !peers.has_been_late_for(*it, LATE_WORK);
    let relay = (relays.into_iter().filter(is_hopeful)).min_by_key(|it| peers.link(*it))?;
    local.peers.follow_partition(partition);
    let (peers, holders) = (&local.peers, local.peers.holders.of(partition));
    if !peers.knows_holders(partition) || holders.iter().any(|it| peers.lacks_disk(it.node)) {
        return None;
    }
    let is_in_reach = |node| !peers.is_absent(node) || peers.may_be_only_far(node);
    let proxy = Proxy {
        order: order.clone(),
        usual_r: local.settings.r,
        holders: Vec::from_iter(holders.into_iter().map(|it| (it, is_in_reach(it.node)))),
    };
    let id = local.new_id();
    let request = Item::Request(Tag { id, round: 0 }, Request::Proxy(proxy.into()));
    local.peers.send(relay, request);
    Some((relay, id))
}

impl Desk {
    pub(super) fn hear_relay(&mut self, local: &mut Local, id: Id, reply: serve::Reply) {
        let relayed = &mut self.relayed;
        let order = relayed.orders.remove(&id).expect("it is awaited");
        let trips = &mut relayed.lines.get_mut(&order).expect("it has a trip").trips;
        let trip = trips.extract_if(.., |it| it.id == id).next();
        let Trip { party, since, .. } = trip.expect("it is awaited");
        relayed.readers -= party.len();
        relayed.look(local, &mut self.reads, &order);

        let owners = local.owners_of(&order.key);
        let is_in_reach = |it: &&NodeId| match local.now - since < DEGRADE_AFTER {
            true => !local.peers.is_absent(**it),
            false => local.peers.link(**it) == Standing::Prompt,
        };
        let lacks_owners =
            owners.iter().filter(is_in_reach).count() < order.r.unwrap_or(local.settings.r);
        let outcome = match reply {
            serve::Reply::Relayed(it) if it.is_whole() || lacks_owners => it.outcome(),
            _ => None,
        };
        let Some(mut outcome) = outcome else {
            return self.reads.rejoin(party, |_| {});
        };
        if let Ok(found) = &mut outcome {
            found.unheard = found.unheard.max(self.unheard.count(local));
        }
        local.counters.relayed_reads += party.len() as u64;
        self.answer(local, party, outcome, false);
    }
}
