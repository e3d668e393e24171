//! How nodes send in a cluster with an [`Uplink`](crate::Uplink), where it is packets that count.
//!
//! A **turn** is a run of events that a node handles without a break. As in the server, the messages that one turn
//! sends to one peer share packets. A stream must be dialled, is acknowledged, and backs off when it meets a full queue.

use std::time::Duration;

use cartwheel_protocol::Traffic;

use super::{Cluster, ENVELOPE_BYTES, Host, Packet, RETRANSMISSION, may_be_datagram};
use crate::cluster::links::Window;
use crate::cluster::uplinks::Burst;
use crate::seconds;

/// A node that is never idle still ends its turn after this many events.
const LONGEST_TURN: usize = 128;
/// What each message but the first adds to a datagram, beside itself.
const LENGTH_BYTES: usize = 2;

const SEGMENT_BYTES: usize = 1448;
const MOST_SEGMENTS_AT_ONCE: usize = 64;
/// What TCP's header has beyond UDP's.
const ACKNOWLEDGEMENT_BYTES: usize = 24;
/// The wait after a loss doubles this many times at most.
const MOST_DOUBLINGS: u32 = 6;
/// TCP's handshake and then the transport's own take two round trips, and about this much each way.
const HANDSHAKE_PACKETS: usize = 3;
const HANDSHAKE_BYTES: usize = 200;
const REDIAL_AFTER: Duration = seconds(1);

/// What one node has to send when its turn ends.
#[derive(Default)]
pub(in crate::cluster) struct Outbox {
    messages: Vec<Packet>,
    events_in_turn: usize,
}

impl Outbox {
    pub(super) fn push(&mut self, packet: Packet) {
        self.messages.push(packet);
    }
}

impl Cluster {
    /// Call after each of a node's events. Sends what has gathered, unless the node has another event waiting.
    pub(in crate::cluster) fn end_turn_if_idle(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        let outbox = &mut machine.outbox;
        if outbox.messages.is_empty() {
            return;
        }
        outbox.events_in_turn += 1;
        let is_idle = machine
            .process
            .as_ref()
            .is_none_or(|process| process.inbox.is_empty());
        if !is_idle && outbox.events_in_turn < LONGEST_TURN {
            return;
        }
        outbox.events_in_turn = 0;
        let mut messages = std::mem::take(&mut outbox.messages);
        messages.sort_by_key(|packet| (packet.to, packet.traffic as u8));
        let mut rest = messages.drain(..).peekable();
        while let Some(&Packet { to, traffic, .. }) = rest.peek() {
            let together = std::iter::from_fn(|| {
                rest.next_if(|next| next.to == to && next.traffic == traffic)
            });
            self.send_together(host, to, traffic, together);
        }
        drop(rest);
        self.machines[host].outbox.messages = messages;
    }

    fn send_together(
        &mut self,
        from: Host,
        to: Host,
        traffic: Traffic,
        messages: impl Iterator<Item = Packet>,
    ) {
        let limit = self.datagram_limit(from, to);
        let (mut datagram, mut bytes, mut needs_stream) = (Vec::new(), 0, false);
        for packet in messages {
            let size = packet.bytes.len();
            if !may_be_datagram(traffic) || ENVELOPE_BYTES + size > limit {
                needs_stream |= self.queue_on_stream(packet);
                continue;
            }
            if bytes + LENGTH_BYTES + size > limit && !datagram.is_empty() {
                self.send_datagram(from, to, bytes, datagram.drain(..));
            }
            bytes = if datagram.is_empty() {
                ENVELOPE_BYTES + size
            } else {
                bytes + LENGTH_BYTES + size
            };
            datagram.push(packet);
        }
        if !datagram.is_empty() {
            self.send_datagram(from, to, bytes, datagram);
        }
        if needs_stream {
            self.wake_stream(from, to, traffic);
        }
    }

    /// The next step of a stream that has `waiting` bytes to send. The window is empty if that step is to dial, or
    /// to wait after a loss.
    pub(super) fn queue_window_on_uplinks(
        &mut self,
        from: Host,
        to: Host,
        traffic: Traffic,
        waiting: usize,
    ) -> Window {
        if !self.stream(from, to, traffic).is_dialled {
            return Window {
                bytes: 0,
                sent_at: self.now + self.dial(from, to, traffic),
            };
        }
        let room = self
            .room_in_uplinks(from, to, SEGMENT_BYTES)
            .clamp(1, MOST_SEGMENTS_AT_ONCE);
        let bytes = waiting.min(room * SEGMENT_BYTES);
        let segments = bytes.div_ceil(SEGMENT_BYTES);
        let Some(wait) = self.cross_uplinks(from, to, Burst::new(segments, bytes)) else {
            let stream = self.stream(from, to, traffic);
            let wait = RETRANSMISSION * (1 << stream.losses_in_a_row.min(MOST_DOUBLINGS));
            stream.losses_in_a_row += 1;
            return Window {
                bytes: 0,
                sent_at: self.now + wait,
            };
        };
        self.stream(from, to, traffic).losses_in_a_row = 0;
        // A later acknowledgement makes up for one that is lost.
        let acknowledgements = segments.div_ceil(2);
        self.cross_uplinks(
            to,
            from,
            Burst::new(acknowledgements, acknowledgements * ACKNOWLEDGEMENT_BYTES),
        );
        Window {
            bytes,
            sent_at: self.now + wait,
        }
    }

    /// Returns how long the stream must wait, whether it has been opened or must be dialled again.
    fn dial(&mut self, from: Host, to: Host, traffic: Traffic) -> Duration {
        self.uplinks.counts.dials += 1;
        if self.node(to).is_none() {
            self.cross_uplinks(from, to, Burst::new(1, ACKNOWLEDGEMENT_BYTES));
            let stream = self.stream(from, to, traffic);
            stream.queue.clear();
            (stream.queued_bytes, stream.sent_bytes) = (0, 0);
            return REDIAL_AFTER;
        }
        let handshake = Burst::new(HANDSHAKE_PACKETS, HANDSHAKE_BYTES);
        let Some(there) = self.cross_uplinks(from, to, handshake) else {
            return REDIAL_AFTER;
        };
        let Some(back) = self.cross_uplinks(to, from, handshake) else {
            return REDIAL_AFTER;
        };
        self.stream(from, to, traffic).is_dialled = true;
        2 * (there + back + 2 * self.distance(from, to))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cpu, Shape, Uplink, cart, millis};
    use cartwheel_checker::{Read, Request};

    /// How many packets a node sends for twenty reads of different carts that arrive at the same moment.
    fn packets_for_twenty_reads(per_event: Duration) -> u64 {
        let uplink = Uplink {
            nodes_per_machine: 1,
            packets_per_second: 1 << 20,
            bytes_per_second: 1 << 30,
            queue: millis(100),
        };
        let cpu = Cpu {
            per_event,
            ..Cpu::default()
        };
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                uplink: Some(uplink),
                // Each read then has its own messages, and shares no ballot.
                reads: cartwheel_protocol::Reads::Local,
                cpu,
                ..Shape::default()
            },
            0,
        );
        let before = cluster.wire_counts().sent_by[0];
        for number in 0..20 {
            let read = Read {
                r: 3,
                ..Read::default()
            };
            cluster.submit(0, &cart(&number.to_string()), Request::Read(read));
        }
        cluster.run_for(millis(5));
        let packets = cluster.wire_counts().sent_by[0] - before;
        cluster.finish();
        packets
    }

    #[test]
    fn the_messages_that_one_turn_sends_to_a_peer_share_packets() {
        // A node that takes no time ends its turn after every event, and sends each read to two peers.
        assert!(packets_for_twenty_reads(Duration::ZERO) >= 40);
        let shared = packets_for_twenty_reads(Duration::from_micros(10));
        assert!((4..=10).contains(&shared), "{shared} packets");
    }
}
