//! A relay's part: it makes one read for all the [entries](super::relayed) that have asked since its last.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::ballots::Ballots;
use super::expiring::own_ticket;
use super::readers::Asker;
use crate::local::Local;
use crate::serve::{Census, Item, MOST_RELAYS, Order, Proxy, Relayed, Reply, Tag};
use crate::time::millis;
use crate::{Map, Ticket, Time};

/// Between two reads of one cart. It is a third of the time that they take, so owners that slow down are asked less.
const SHORTEST_PAUSE: Duration = millis(10);
const LONGEST_PAUSE: Duration = millis(300);
const READS_IN_A_ROUND_TRIP: u32 = 3;
/// Further entries read by themselves.
const MAX_WAITING: usize = 1 << 13;

#[derive(Default)]
pub(super) struct Relaying {
    census: Census,
    lines: Map<Order, Line>,
    reading: Map<Ticket, (Order, Vec<Principal>)>,
    waiting: usize,
}

#[derive(Default)]
struct Line {
    gathering: Vec<Principal>,
    /// When each left, oldest first. These times are on the clock that never runs slow.
    under_way: Vec<(Ticket, Time)>,
    last_took: Duration,
    last_left: Time,
}

/// An entry's request.
struct Principal {
    entry: NodeId,
    tag: Tag,
    came: Time,
    /// Those in the entry's reach, which must be in this node's throughout.
    holders: Vec<NodeId>,
    is_crowded: bool,
}

impl Relaying {
    pub fn ask(&mut self, local: &mut Local, entry: NodeId, tag: Tag, proxy: Proxy) {
        let (key, r) = (&proxy.order.key, proxy.order.r);
        let partition = local.partition_of(key);
        local.peers.follow_partition(partition);
        let peers = &local.peers;
        let is_able = self.waiting < MAX_WAITING
            && proxy.usual_r == local.settings.r
            && r.is_none_or(|r| (1..=local.view.replicas()).contains(&r))
            && peers.knows_holders(partition)
            && (proxy.holders.iter()).all(|(it, _)| peers.knows_as_much_of(it, partition));
        if !is_able {
            return local.peers.reply(entry, tag, Reply::Unable);
        }
        let in_reach = proxy.holders.iter().filter(|(_, is_in_reach)| *is_in_reach);
        let principal = Principal {
            entry,
            tag,
            came: local.now,
            holders: in_reach.map(|(it, _)| it.node).collect(),
            is_crowded: self.census.count(local.now, key, entry, MOST_RELAYS as u32),
        };
        self.waiting += 1;
        let line = self.lines.entry(proxy.order).or_default();
        line.gathering.push(principal);
    }

    pub fn begin_reads(&mut self, local: &mut Local, ballots: &mut Ballots) {
        self.lines.retain(|order, line| {
            let oldest =
                (line.under_way.first()).map_or(Duration::ZERO, |it| local.real_now - it.1);
            let pause = (oldest.max(line.last_took) / READS_IN_A_ROUND_TRIP)
                .clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            if !line.gathering.is_empty() && local.real_now - line.last_left >= pause {
                let (ticket, principals) = (own_ticket(local), std::mem::take(&mut line.gathering));
                self.reading.insert(ticket, (order.clone(), principals));
                line.under_way.push((ticket, local.real_now));
                line.last_left = local.real_now;
                ballots.join(Asker::Client(ticket), order.read());
            }
            !(line.under_way.is_empty() && line.gathering.is_empty())
                || local.real_now - line.last_left < line.last_took + pause
        });
    }

    /// Each counts as one request, so that a hot cart keeps none of this node's clients out.
    pub fn carts(&self) -> usize {
        self.lines.len()
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reading.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<crate::Reply>) {
        let (order, principals) = self.reading.remove(&ticket).expect("it is awaited");
        let line = self.lines.get_mut(&order).expect("it has a read");
        for (_, left) in line.under_way.extract_if(.., |it| it.0 == ticket) {
            line.last_took = local.real_now - left;
        }
        self.waiting -= principals.len();
        let (relayed, key) = (
            reply.and_then(Relayed::of),
            local.store.nameless(&order.key),
        );
        let peers = &mut local.peers;
        for it in principals {
            let was_in_reach = |node: &NodeId| {
                !peers.is_absent(*node) && peers.silence_ended(*node).is_none_or(|at| at < it.came)
            };
            let reply = (relayed.clone()).filter(|_| it.holders.iter().all(was_in_reach));
            peers.reply(
                it.entry,
                it.tag,
                reply.map_or(Reply::Unable, Reply::Relayed),
            );
            if it.is_crowded {
                peers.send(it.entry, Item::Crowded(key.clone()));
            }
        }
    }
}
