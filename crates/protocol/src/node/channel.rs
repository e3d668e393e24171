//! Between the channel and the roles: what a packet brings, and what leaves when a turn ends.

use cartwheel_channel::{Event, Packet, Reverted, Way};
use cartwheel_ring::NodeId;

use super::Node;
use crate::health::Wait;
use crate::item::Item;
use crate::{Destination, Message, Output, Traffic, chains};

impl Node {
    pub(super) fn receive_packet(&mut self, from: NodeId, packet: Packet) {
        let (local, way) = (&mut self.local, packet.way());
        let round_trip = match local.channel.receive(local.now, from, packet) {
            Ok(round_trip) => round_trip,
            Err(Reverted) => return self.found_reverted(from),
        };
        self.follow_channel();
        if let Some(took) = round_trip {
            let local = &mut self.local;
            (local.detector).received(from, local.view.dc_of(from), true, local.now);
            if way == Way::Datagram {
                local.detector.answered_by_datagram(from);
                local.detector.timed(from, Wait::Network, took, local.now);
            }
            chains::answered(local, from, took);
        }
        while let Some(delivery) = self.local.channel.take(self.local.now) {
            for bytes in delivery.items() {
                match Item::decode(bytes) {
                    Some(Item::Started) => self.background.hear_of_start(&mut self.local),
                    Some(Item::Repair(item)) => {
                        self.receive_repair(delivery.from, item, bytes.len())
                    }
                    None => {}
                }
            }
        }
    }

    pub(super) fn flush_channel(&mut self) {
        let local = &mut self.local;
        if local.channel.next_flush().is_some_and(|at| at <= local.now) {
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
            (local.channel).flush(local.now, || local.entropy.u64(..), emit);
            self.follow_channel();
        }
        if let Some(at) = self.local.channel.next_flush() {
            self.next_tick = (self.next_tick).min(self.local.real_now + (at - self.local.now));
        }
    }

    fn follow_channel(&mut self) {
        while let Some((peer, event)) = self.local.channel.poll_event() {
            match event {
                Event::Acknowledged | Event::Ended => chains::follow(&mut self.local, peer),
                Event::Judged(_) => {}
            }
        }
    }
}

fn traffic(way: Way) -> Traffic {
    match way {
        Way::Datagram => Traffic::Request,
        Way::Stream => Traffic::Ordered,
        Way::Bulk => Traffic::Bulk,
        Way::Background | Way::Giant => Traffic::Background,
    }
}
