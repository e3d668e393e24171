//! Large clusters as they are deployed: many nodes share one machine, and so share its link to the other machines.
//!
//! The link carries a limited number of packets and of bytes a second, each way, and drops what would wait too long.
//! Packets between two nodes of one machine are counted, but do not use the link.

use std::time::Duration;

use cartwheel_protocol::Time;

use super::{Cluster, Cpu, Host};

/// What IP and UDP add to a packet.
const HEADER_BYTES: u64 = 28;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// How nodes are grouped into machines, and what each machine's link carries in each direction.
#[derive(Debug, Clone, Copy)]
pub struct Uplink {
    pub nodes_per_machine: usize,
    pub packets_per_second: u64,
    pub bytes_per_second: u64,
    /// A packet that would wait longer than this is dropped.
    pub queue: Duration,
}

impl Uplink {
    /// How long the link is busy with some packets, in nanoseconds. The tighter of its two limits decides.
    fn nanos_for(self, Burst { packets, bytes }: Burst) -> u64 {
        let by_packets = packets * NANOS_PER_SECOND / self.packets_per_second;
        by_packets.max(bytes * NANOS_PER_SECOND / self.bytes_per_second)
    }
}

/// Packets that are sent back to back, and get through or are dropped together.
#[derive(Debug, Clone, Copy)]
pub(super) struct Burst {
    packets: u64,
    /// Headers included.
    bytes: u64,
}

impl Burst {
    pub fn new(packets: usize, payload_bytes: usize) -> Self {
        Self {
            packets: packets as u64,
            bytes: payload_bytes as u64 + packets as u64 * HEADER_BYTES,
        }
    }
}

/// What has been on the wire so far.
#[derive(Debug, Clone, Default)]
pub struct WireCounts {
    pub packets: u64,
    /// Headers included.
    pub bytes: u64,
    /// Packets that met a full queue.
    pub dropped: u64,
    /// Attempts to open a stream.
    pub dials: u64,
    /// By host.
    pub sent_by: Vec<u64>,
    /// By host. A packet counts if it was on its way to a running node, even if a full queue then dropped it.
    pub sent_to: Vec<u64>,
}

/// When each direction of one machine's link will have sent all that is queued, in nanoseconds.
#[derive(Clone, Copy, Default)]
struct Queues {
    outward: u64,
    inward: u64,
}

/// The state of every machine's link.
#[derive(Default)]
pub(super) struct Uplinks {
    /// By machine.
    queues: Vec<Queues>,
    pub counts: WireCounts,
}

impl Uplinks {
    /// Makes room for one more host, which may be the first on its machine.
    pub fn add_host(&mut self, machine: usize) {
        self.queues
            .resize(self.queues.len().max(machine + 1), Queues::default());
        self.counts.sent_by.push(0);
        self.counts.sent_to.push(0);
    }
}

impl Cluster {
    /// The number of the machine that a host is on. Without an [`Uplink`], each host has one to itself.
    pub fn machine_of(&self, host: Host) -> usize {
        let datacenters = self.shape.datacenters;
        match self.shape.uplink {
            Some(uplink) => {
                host / datacenters / uplink.nodes_per_machine * datacenters + self.dc(host)
            }
            None => host,
        }
    }

    /// Only a cluster with an [`Uplink`] counts its packets.
    pub fn wire_counts(&self) -> &WireCounts {
        &self.uplinks.counts
    }

    /// Gives every machine other links and processors, from now on. The nodes stay on their machines.
    pub(crate) fn refit(&mut self, uplink: Uplink, cpu: Cpu) {
        assert_eq!(
            self.shape.uplink.map(|old| old.nodes_per_machine),
            Some(uplink.nodes_per_machine)
        );
        (self.shape.uplink, self.shape.cpu) = (Some(uplink), cpu);
        self.machines
            .iter_mut()
            .for_each(|machine| machine.cpu = cpu);
    }

    /// Sends packets through the sender's link and the receiver's. Returns how long they wait, or `None` if a full
    /// queue drops them.
    ///
    /// Both queues are entered at once, and the longer wait counts. That saves an event for every packet, and is exact
    /// when only one of the two links is busy.
    pub(super) fn cross_uplinks(&mut self, from: Host, to: Host, burst: Burst) -> Option<Duration> {
        let Some(uplink) = self.shape.uplink else {
            return Some(Duration::ZERO);
        };
        let (sender, receiver) = (self.machine_of(from), self.machine_of(to));
        let is_heard = self.node(to).is_some() && !self.network.is_cut(from, to);
        let Uplinks { queues, counts } = &mut self.uplinks;
        counts.packets += burst.packets;
        counts.bytes += burst.bytes;
        counts.sent_by[from] += burst.packets;
        counts.sent_to[to] += if is_heard { burst.packets } else { 0 };
        if sender == receiver {
            return Some(Duration::ZERO);
        }

        let now = nanos(self.now);
        let mut enter = |free_at: &mut u64| {
            if free_at.saturating_sub(now) > uplink.queue.as_nanos() as u64 {
                counts.dropped += burst.packets;
                return None;
            }
            *free_at = (*free_at).max(now) + uplink.nanos_for(burst);
            Some(*free_at - now)
        };
        let outward = enter(&mut queues[sender].outward)?;
        let inward = if is_heard {
            enter(&mut queues[receiver].inward)?
        } else {
            0
        };
        Some(Duration::from_micros(outward.max(inward) / 1000))
    }

    /// How many packets of this size would fill half of the room that is left in the fuller of two links' queues.
    pub(super) fn room_in_uplinks(&self, from: Host, to: Host, packet_bytes: usize) -> usize {
        let (sender, receiver) = (self.machine_of(from), self.machine_of(to));
        let Some(uplink) = self.shape.uplink.filter(|_| sender != receiver) else {
            return usize::MAX;
        };
        let free_at = self.uplinks.queues[sender]
            .outward
            .max(self.uplinks.queues[receiver].inward);
        let room = (uplink.queue.as_nanos() as u64)
            .saturating_sub(free_at.saturating_sub(nanos(self.now)));
        (room / 2 / uplink.nanos_for(Burst::new(1, packet_bytes)).max(1)) as usize
    }
}

fn nanos(time: Time) -> u64 {
    time.as_micros() * 1000
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Shape, millis};

    /// Two machines of two nodes in each data center. Hosts 0 and 3 share one, and 1, 2 and 6 are each on another.
    fn cluster() -> Cluster {
        let uplink = Uplink {
            nodes_per_machine: 2,
            packets_per_second: 1000,
            bytes_per_second: 100_000,
            queue: millis(10),
        };
        let mut cluster = Cluster::unstarted(
            Shape {
                nodes_per_dc: 4,
                uplink: Some(uplink),
                ..Shape::default()
            },
            0,
        );
        cluster.hosts().for_each(|host| cluster.start(host));
        cluster.uplinks.queues.fill(Queues::default());
        cluster
    }

    #[test]
    fn the_nodes_of_a_machine_share_its_link_in_each_direction() {
        let (mut cluster, small) = (cluster(), Burst::new(1, 10));
        assert_eq!(cluster.cross_uplinks(0, 1, small), Some(millis(1)));
        assert_eq!(
            cluster.cross_uplinks(3, 2, small),
            Some(millis(2)),
            "it waits behind its neighbour's packet"
        );
        assert_eq!(
            cluster.cross_uplinks(6, 1, small),
            Some(millis(2)),
            "it waits at the receiver"
        );
        assert_eq!(
            cluster.cross_uplinks(1, 0, small),
            Some(millis(1)),
            "the other direction is free"
        );
        assert_eq!(
            cluster.cross_uplinks(0, 3, small),
            Some(Duration::ZERO),
            "neighbours need no link"
        );
    }

    #[test]
    fn a_full_queue_drops_packets_and_bytes_fill_it_too() {
        let mut cluster = cluster();
        assert_eq!(
            cluster.cross_uplinks(0, 1, Burst::new(1, 1072)),
            Some(millis(11))
        );
        assert_eq!(cluster.cross_uplinks(0, 2, Burst::new(1, 10)), None);
        assert_eq!(cluster.cross_uplinks(2, 1, Burst::new(1, 10)), None);
        assert_eq!(cluster.wire_counts().dropped, 2);
    }
}
