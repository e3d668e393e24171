//! `CLUSTER`: this data center, described as a Redis Cluster of masters.
//!
//! The map is only advice, since any node serves any key. But clients reject one with a gap, and wait
//! on one that names a dead node, so every slot goes to the first live member with a claim to it.

use std::fmt::Write;
use std::time::Duration;

use cartwheel_commands::Reply;
use cartwheel_protocol::Node;
use cartwheel_ring::{Member, NodeId, SLOTS, slot_of};
use cartwheel_runtime::{Handle, Stopped};

use super::commands::{Args, Parsed, Work, is, unknown_subcommand};
use crate::check::Checker;
use crate::options::split;
use crate::store::{Failure, Store};

const ROLL_CALL_LOOK: Duration = Duration::from_millis(4);

/// A map with a range for every slot.
pub const MAP_GUESS_BYTES: usize = 80 * SLOTS as usize;

#[derive(Debug, Clone, Copy)]
pub enum Question {
    Slots,
    Shards,
    Nodes,
    Info,
    MyId,
    KeySlot(u16),
}

impl Question {
    pub fn parse(_: &Checker, args: Args) -> Parsed {
        Ok(Work::Cluster(match args {
            [what] if is(what, "slots") => Self::Slots,
            [what] if is(what, "shards") => Self::Shards,
            [what] if is(what, "nodes") => Self::Nodes,
            [what] if is(what, "info") => Self::Info,
            [what] if is(what, "myid") => Self::MyId,
            [what, key] if is(what, "keyslot") => Self::KeySlot(slot_of(key)),
            _ => {
                return unknown_subcommand(
                    args[0],
                    "CLUSTER",
                    "SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT",
                );
            }
        }))
    }

    pub async fn run(self, store: &Store, reply: &mut Reply) -> Result<(), Failure> {
        let map = async || (store.slot_map.get(&store.handle).await).or(Err(Failure::ReadStopped));
        match self {
            Self::Slots => slots(&*map().await?, reply),
            Self::Shards => shards(&map().await?.masters, reply),
            Self::Nodes => _ = reply.text(&nodes(&map().await?.masters)),
            Self::Info => {
                let can_read = store.can_read().await.or(Err(Failure::ReadStopped))?;
                reply.text(&info(&*map().await?, can_read));
            }
            Self::MyId => _ = reply.optional(map().await?.masters.first().map(|me| &me.id)),
            Self::KeySlot(slot) => _ = reply.integer(slot),
        }
        Ok(())
    }
}

/// The address at which a member serves one protocol, if it does.
pub type AddressOf = fn(&Member) -> Option<String>;

pub struct Master {
    id: String,
    pub address: String,
    host: String,
    port: u16,
    /// First and last slots.
    ranges: Vec<(u16, u16)>,
}

impl Master {
    fn of(member: &Member, address_of: AddressOf) -> Option<Self> {
        let address = address_of(member)?;
        let (host, port) = split(&address)?;
        let id = blake3::hash(member.name.as_bytes()).to_hex()[..40].to_owned();
        Some(Self {
            id,
            host: host.to_owned(),
            port,
            address,
            ranges: Vec::new(),
        })
    }
}

pub struct SlotMap {
    /// The live members of this data center that speak the protocol, this node first.
    masters: Vec<Master>,
    can_save_writes: bool,
}

impl SlotMap {
    pub async fn draw(handle: &Handle, address_of: AddressOf) -> Result<Self, Stopped> {
        let call = handle.with_node(Node::call_roll).await?;
        let look = move |node: &mut Node, _| {
            Some(Self {
                masters: deal_slots(node, node.present_at(call)?, address_of),
                can_save_writes: node.can_save_writes(),
            })
        };
        loop {
            match handle.with_node(look).await? {
                Some(map) => return Ok(map),
                None => tokio::time::sleep(ROLL_CALL_LOOK).await,
            }
        }
    }

    /// The first and last slots of each range, in order.
    pub fn ranges(&self) -> Vec<((u16, u16), &Master)> {
        let of_each = (self.masters.iter())
            .flat_map(|master| master.ranges.iter().map(move |range| (*range, master)));
        let mut ranges = Vec::from_iter(of_each);
        ranges.sort_unstable_by_key(|(range, _)| *range);
        ranges
    }
}

fn deal_slots(node: &Node, mut live: Vec<NodeId>, address_of: AddressOf) -> Vec<Master> {
    live.retain(|id| *id == node.id() || !node.has_closed_ports(*id));
    let master = |id| Some((id, Master::of(node.members().get(id)?, address_of)?));
    let (ids, mut masters): (Vec<_>, Vec<_>) = live.into_iter().filter_map(master).unzip();
    // A node that is stopping keeps slots only if nobody else can have them.
    let first = usize::from(ids.len() > 1 && node.has_closed_ports(ids[0]));
    let places: foldhash::HashMap<_, _> = ids.into_iter().zip(0..).skip(first).collect();

    let dc = node
        .members()
        .get(node.id())
        .and_then(|me| node.ring().datacenters().index_of(&me.dc));
    let Some(dc) = dc.filter(|_| !masters.is_empty()) else {
        return masters;
    };
    for slot in 0..SLOTS {
        let partition = node.layout().partition_of_slot(slot);
        let place = |id| places.get(&id).copied();
        let owner = node.ring().owners_in(dc, partition).find_map(place);
        let place = owner
            .or_else(|| node.ring().preference_list(dc, partition).find_map(place))
            .unwrap_or(first);
        let ranges = &mut masters[place].ranges;
        match ranges.last_mut() {
            Some((_, last)) if *last + 1 == slot => *last = slot,
            _ => ranges.push((slot, slot)),
        }
    }
    masters
}

fn slots(map: &SlotMap, reply: &mut Reply) {
    let ranges = map.ranges();
    reply.array(ranges.len());
    for ((first, last), Master { id, host, port, .. }) in ranges {
        reply
            .array(3)
            .integer(first)
            .integer(last)
            .array(3)
            .bulk(host)
            .integer(*port)
            .bulk(id);
    }
}

fn shards(masters: &[Master], reply: &mut Reply) {
    reply.array(masters.len());
    for Master {
        id,
        host,
        port,
        ranges,
        ..
    } in masters
    {
        reply.map(2).bulk("slots").array(2 * ranges.len());
        ranges
            .iter()
            .for_each(|(first, last)| _ = reply.integer(*first).integer(*last));
        reply
            .bulk("nodes")
            .array(1)
            .map(7)
            .bulk("id")
            .bulk(id)
            .bulk("port")
            .integer(*port);
        reply
            .bulk("ip")
            .bulk(host)
            .bulk("endpoint")
            .bulk(host)
            .bulk("role")
            .bulk("master");
        reply
            .bulk("replication-offset")
            .integer(0)
            .bulk("health")
            .bulk("online");
    }
}

fn nodes(masters: &[Master]) -> String {
    let mut text = String::new();
    for (
        place,
        Master {
            id,
            host,
            port,
            ranges,
            ..
        },
    ) in masters.iter().enumerate()
    {
        let myself = if place == 0 { "myself," } else { "" };
        let _ = write!(
            text,
            "{id} {host}:{port}@0 {myself}master - 0 0 1 connected"
        );
        for (first, last) in ranges {
            let _ = if first == last {
                write!(text, " {first}")
            } else {
                write!(text, " {first}-{last}")
            };
        }
        text.push('\n');
    }
    text
}

fn info(map: &SlotMap, can_read: bool) -> String {
    let reads = if can_read && map.can_save_writes {
        "ok"
    } else {
        "fail"
    };
    let size = map.masters.len();
    // Clients turn away from a node that has failed. With no other to go to, they would lose its stale reads too.
    let state = if map.can_save_writes || size <= 1 {
        "ok"
    } else {
        "fail"
    };
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{size}\r\n\
         cluster_size:{size}\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\ncluster_reads:{reads}\r\n"
    )
}
