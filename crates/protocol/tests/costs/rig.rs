//! Six nodes, two in each data center, driven as the server drives one. Nothing fails unless a test says so.

use std::collections::{BTreeMap, VecDeque};
use std::ops::AddAssign;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::Census;
use cartwheel_disk::{Batch, Disk, DiskError, Edit, TryError, Visitor};
use cartwheel_protocol::{
    Destination, Message, Node, Output, Reply, Request, Settings, Ticket, Time, Traffic,
};
use cartwheel_ring::{Awaits, ClusterHasher, Layout, Member, NodeId, SLOTS};

pub const TURN: Duration = Duration::from_millis(2);
const ONE_WAY: Duration = Duration::from_millis(10);
pub const NODES: usize = 6;
const DATACENTERS: [&str; 3] = ["east", "central", "west"];
/// The wall clock as the nodes start.
const WALL: Duration = Duration::from_secs(1_800_000_000);

/// What the nodes have spent, all together.
#[derive(Clone, Copy, Default)]
pub struct Spent(pub [u64; 6]);

impl Spent {
    pub const NAMES: [&str; 6] = [
        "allocations",
        "decodes",
        "encodes",
        "messages",
        "bytes sent",
        "bytes logged",
    ];
}

impl AddAssign for Spent {
    fn add_assign(&mut self, other: Self) {
        (self.0.iter_mut().zip(other.0)).for_each(|(sum, more)| *sum += more);
    }
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<BTreeMap<Bytes, Bytes>>>);

impl Disk for Memory {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        Ok(self.get(key)?)
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        Ok(self.scan(from, until, visit)?)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.lock().unwrap().get(key).cloned())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        use std::ops::Bound::{Excluded, Included};
        let entries = self.0.lock().unwrap();
        let mut range = entries.range::<[u8], _>((Included(from), Excluded(until)));
        _ = range.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}

impl Memory {
    /// Says how many bytes that was.
    fn commit(&self, batch: Batch) -> usize {
        let (mut entries, mut bytes) = (self.0.lock().unwrap(), 0);
        for edit in batch.edits {
            match edit {
                Edit::Put { key, value } => {
                    bytes += key.len() + value.len();
                    entries.insert(key, value);
                }
                Edit::Delete { key } => {
                    bytes += key.len();
                    entries.remove(&key);
                }
                Edit::DeleteRange { from, until } => {
                    entries.retain(|key, _| *key < from || *key >= until)
                }
            }
        }
        bytes
    }
}

struct Sent {
    arrives: Time,
    from: NodeId,
    traffic: Traffic,
    bytes: Vec<u8>,
}

struct Machine {
    node: Node,
    disk: Memory,
    is_syncing: bool,
    inbox: VecDeque<Sent>,
    requests: Vec<(Ticket, Request)>,
}

pub struct Rig {
    machines: Vec<Machine>,
    now: Time,
    tickets: u64,
    /// A data center.
    pub cut_off: Option<usize>,
    pub replies: Vec<(Ticket, Reply)>,
    pub spent: Spent,
}

impl Rig {
    pub fn settled() -> Self {
        let layout = Layout {
            datacenters: DATACENTERS.map(String::from).into(),
            replicas_per_dc: 1,
            partitions: SLOTS,
            hasher: ClusterHasher::new([7; 16]),
        };
        let machine = |host: usize| {
            let (dc, seed) = (DATACENTERS[host % 3], host as u64);
            let name = format!("{dc}-{host}");
            let me = Member {
                peer_addr: name.clone(),
                ..Member::new(&name, dc)
            };
            let settings = Settings {
                seeds: (0..3).zip(0..).collect(),
                expects_new_cluster: true,
                awaits: Awaits::at_first(true),
                ..Settings::new(me, layout.clone())
            };
            let disk = Memory::default();
            let mut node = Node::new(settings, Box::new(disk.clone()), seed, Time::default());
            node.set_wall_clock(Time::default(), WALL);
            Machine {
                node,
                disk,
                is_syncing: false,
                inbox: VecDeque::new(),
                requests: Vec::new(),
            }
        };
        let mut rig = Self {
            machines: (0..NODES).map(machine).collect(),
            now: Time::default(),
            tickets: 0,
            cut_off: None,
            replies: Vec::new(),
            spent: Spent::default(),
        };
        rig.run_for(Duration::from_secs(10));
        let votes = rig
            .machines
            .iter()
            .map(|it| it.node.voting_partitions().count());
        assert_eq!(votes.sum::<usize>(), 3 * usize::from(SLOTS));
        rig
    }

    /// Through the key's owner in that data center.
    pub fn submit(&mut self, dc: usize, request: Request) -> Ticket {
        let node = &self.machines[0].node;
        let owners = node
            .ring()
            .owners(node.layout().partition_of(request.key().unwrap()));
        let mut hosts = (dc..NODES).step_by(3);
        let host = hosts
            .find(|it| owners.contains(&self.machines[*it].node.id()))
            .unwrap();
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.machines[host].requests.push((ticket, request));
        ticket
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TURN;
            (0..self.machines.len()).for_each(|host| self.turn(host));
        }
    }

    fn turn(&mut self, host: usize) {
        let (now, machine) = (self.now, &mut self.machines[host]);
        let (mut outputs, mut batch) = (Vec::with_capacity(4096), None);
        let mut messages = 0;
        Census::take();
        let heap = allocation_counter::measure(|| {
            messages = machine.take_events(now);
            outputs.extend(std::iter::from_fn(|| machine.node.poll_output()));
            batch = machine.node.take_batch();
        });
        let census = Census::take();
        machine.is_syncing = batch.is_some();
        let logged = batch.map_or(0, |batch| machine.disk.commit(batch));
        let sent: usize = outputs.into_iter().map(|it| self.carry_out(host, it)).sum();
        let (allocations, sent, logged) = (heap.count_total, sent as u64, logged as u64);
        self.spent += Spent([
            allocations,
            census.decodes,
            census.encodes,
            messages,
            sent,
            logged,
        ]);
    }

    /// Says how many bytes it sent.
    fn carry_out(&mut self, host: usize, output: Output) -> usize {
        let mut bytes = Vec::new();
        match output {
            Output::Send {
                to,
                traffic,
                message,
            } => {
                let host_of = |id| {
                    self.machines
                        .iter()
                        .position(|it| it.node.id() == id)
                        .unwrap()
                };
                let to = match to {
                    Destination::Seed(seed) => seed,
                    Destination::Member(id) => host_of(id),
                    Destination::Process(member) => host_of(member.id()),
                };
                message.encode(&mut bytes);
                if (self.cut_off == Some(host % 3)) == (self.cut_off == Some(to % 3)) {
                    let (arrives, from) = (self.now + ONE_WAY, self.machines[host].node.id());
                    let bytes = bytes.clone();
                    self.machines[to].inbox.push_back(Sent {
                        arrives,
                        from,
                        traffic,
                        bytes,
                    });
                }
            }
            Output::Reply { ticket, reply } => self.replies.push((ticket, reply)),
            _ => {}
        }
        bytes.len()
    }
}

impl Machine {
    /// Says how many messages from other nodes it worked on.
    fn take_events(&mut self, now: Time) -> u64 {
        let (node, mut messages) = (&mut self.node, 0);
        if self.is_syncing {
            node.batch_synced(now);
        }
        while let Some(sent) = self.inbox.pop_front_if(|it| it.arrives <= now) {
            node.receive(
                now,
                sent.from,
                sent.traffic,
                Message::decode(&sent.bytes).unwrap(),
            );
        }
        while node.has_work() {
            messages += node.work_through_frame(now) as u64;
        }
        node.tick(now);
        node.requests(now, self.requests.drain(..));
        messages
    }
}
