//! Between the channel and the roles: what a packet brings, and what leaves when a turn ends.

use cartwheel_channel::{Packet, Reverted, Track, Way};
use cartwheel_ring::NodeId;

use super::Node;
use crate::item::Item;
use crate::local::ReplyTo;
use crate::message::Body;
use crate::serve::{Company, State};
use crate::{Destination, Message, Output, Time, Traffic, serve};

/// Work that has come on the channel.
#[derive(Debug, Clone)]
pub struct Work {
    pub from: NodeId,
    pub traffic: Traffic,
    pub message: Message,
}

impl Node {
    /// The next piece of work that packets have brought. Give it to [`Node::work`] before taking any output, since the
    /// sender is then told that it has been taken. Work that is left for a later turn makes the peers slow down.
    pub fn take_work(&mut self, now: Time) -> Option<Work> {
        if self.work.is_empty() && self.local.peers.channel.has_deliveries() {
            self.begin(now);
            while self.gate.lets_frames_in() && self.work.is_empty() && self.take_frame() {}
            self.finish();
        }
        let may_do = self.may_do(&self.work.front()?.message.body);
        self.work.pop_front_if(|_| may_do)
    }

    /// A roll waits for no check, or nodes that wake together would each wait for the other's.
    fn may_do(&self, work: &Body) -> bool {
        let is_roll = matches!(
            work,
            Body::Serve(
                serve::Item::Request(_, serve::Request::Roll)
                    | serve::Item::Reply(_, serve::Reply::Present { .. })
            )
        );
        self.gate.is_open() || (is_roll && self.gate.lets_frames_in())
    }

    pub fn work(&mut self, now: Time, work: Work) {
        self.begin(now);
        self.route_work(work);
        self.finish();
    }

    fn route_work(
        &mut self,
        Work {
            from: node,
            traffic,
            message,
        }: Work,
    ) {
        match self.may_do(&message.body) {
            true => self.route(ReplyTo { node, traffic }, message.body),
            false => self.hold_message(ReplyTo { node, traffic }, message.body),
        }
        self.let_go_of_failed_disk();
    }

    pub fn has_work(&self) -> bool {
        self.gate.is_open() && (!self.work.is_empty() || self.local.peers.channel.has_deliveries())
    }

    /// Takes and does all the work of one frame, which is the least that a turn may do. Says how many pieces that was.
    pub fn work_through_frame(&mut self, now: Time) -> usize {
        let (mut next, mut pieces) = (self.take_work(now), 0);
        self.begin(now);
        while let Some(work) = next {
            self.route_work(work);
            pieces += 1;
            next = self.work.pop_front_if(|_| self.gate.is_open());
        }
        self.finish();
        pieces
    }

    /// Ends the session with a peer, which then says again whatever still matters. Call it if any of its work was dropped.
    pub fn hang_up(&mut self, now: Time, peer: NodeId) {
        self.begin(now);
        self.local.peers.hang_up(peer);
        self.finish();
    }

    /// The members that short writes here are waiting for: they have yet to hear that this node holds them, and are not silent.
    pub fn awaited_members(&self) -> impl Iterator<Item = NodeId> {
        (self.serve.untold())
            .filter(|it| self.local.peers.link(*it) != crate::serve::Standing::Silent)
    }

    /// Says whether there was one.
    fn take_frame(&mut self) -> bool {
        let Some(delivery) = self.local.peers.channel.take(self.local.now) else {
            return false;
        };
        let from = delivery.from;
        let traffic = match delivery.track {
            Track::Quick => Traffic::Request,
            Track::Medium => Traffic::Ordered,
            Track::Bulk => Traffic::Bulk,
            Track::Background | Track::Giant | Track::Sync => Traffic::Background,
        };
        let work = |traffic, body: Body| Work {
            from,
            traffic,
            message: Message::new(body),
        };
        let decode = |bytes: &[u8]| Some((Item::decode(bytes)?, bytes.len()));
        for (item, bytes) in delivery.items().filter_map(decode) {
            let item = match item {
                Item::Piece(piece) => match self
                    .unfinished
                    .add(from, &piece)
                    .and_then(|it| Item::decode(&it))
                {
                    Some(whole) => whole,
                    None => continue,
                },
                item => item,
            };
            match item {
                Item::Piece(_) => {}
                Item::Repair(item) => self.receive_repair(from, item, bytes),
                Item::Started => self.background.hear_of_start(&mut self.local),
                Item::State(state) => self.take_state(from, state, Company::default()),
                Item::Partitions(label, list) => {
                    (self.peers_lists).add(&self.local.peers.channel, from, label, list)
                }
                Item::Outline(outline) => match self.peers_lists.fill(from, outline) {
                    Some((state, company)) => self.take_state(from, state, company),
                    None => {
                        self.local.peers.hang_up(from);
                        break;
                    }
                },
                Item::Company(company) => self.local.peers.hear_of_company(&company),
                Item::Serve(item) => self.work.push_back(work(traffic, Body::Serve(item))),
                Item::Lease(message) => self.work.push_back(work(traffic, Body::Lease(message))),
                Item::Sync(message) => self
                    .work
                    .push_back(work(Traffic::Background, Body::Background(message))),
            }
        }
        true
    }

    fn take_state(&mut self, from: NodeId, state: State, company: Company) {
        // What it said under its last state must not be read under this one.
        if (self.local.peers.run(from)).is_some_and(|run| run != state.run) {
            self.work.retain(|it| !it.message.body.is_reply());
        }
        self.local.peers.take_state(from, state, company)
    }

    pub(super) fn receive_packet(&mut self, from: NodeId, packet: Packet) {
        let (local, way) = (&mut self.local, packet.way());
        let round_trip = match local.peers.channel.receive(local.now, from, packet) {
            Ok(round_trip) => round_trip,
            Err(Reverted) => return self.found_reverted(from),
        };
        local.peers.note_message(from, round_trip);
        local.peers.follow_channel();
        if let Some(took) = round_trip {
            (local.detector).received(from, local.view.dc_of(from), true, local.now);
            if way == Way::Datagram {
                local.detector.timed(from, took, local.now);
            }
        }
    }

    pub(super) fn flush_channel(&mut self) {
        let local = &mut self.local;
        if local
            .peers
            .channel
            .next_flush()
            .is_some_and(|at| at <= local.now)
        {
            let emit = |to, packet: Packet| {
                if packet.wants_answer() {
                    local.detector.asked(to, local.view.dc_of(to), local.now);
                }
                local.outputs.push_back(Output::Send {
                    to: Destination::Member(to),
                    traffic: traffic(packet.way()),
                    message: Message::new(packet),
                });
            };
            (local.peers.channel).flush(local.now, || local.entropy.u64(..), emit);
            local.peers.follow_channel();
        }
        if let Some(at) = local.peers.channel.next_flush() {
            self.next_tick = (self.next_tick).min(local.real_now + (at - local.now));
        }
    }
}

fn traffic(way: Way) -> Traffic {
    match way {
        Way::Datagram => Traffic::Request,
        Way::Stream | Way::Medium => Traffic::Ordered,
        Way::Bulk | Way::Spare => Traffic::Bulk,
        Way::Background | Way::Giant | Way::Sync => Traffic::Background,
    }
}
