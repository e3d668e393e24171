//! Asks the cluster about itself, off the threads that send: its members, its ring and its CPU time.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use cartwheel_admin_client::{Client, Member, Status};
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::check::shop::Glance;
use crate::request::CartId;
use crate::ring::{DataCenter, Node, PARTITIONS, Ring};
use crate::tls::Tls;
use crate::wire::redis::{self, Redis, SlotRange};
use crate::wire::{Undecoded, Wire};

pub const TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_IN_A_FAULT: Duration = Duration::from_secs(10);
const SCRAPING_THREADS: usize = 32;

pub struct Survey {
    token: Option<String>,
    tls: Option<Tls>,
}

impl Survey {
    pub fn new(token: Option<String>, tls: Option<Tls>) -> Self {
        Self { token, tls }
    }

    /// The first view of the cluster, through any one of these nodes, and a client of that one.
    pub fn discover(&self, seeds: &[impl ToString]) -> Result<(Ring, Status, Client)> {
        let mut failure = anyhow!("give the HTTP address of a node with --addr");
        for seed in seeds
            .iter()
            .cycle()
            .take(3 * seeds.len())
            .map(ToString::to_string)
        {
            let host = seed
                .trim_start_matches("http://")
                .trim_start_matches("https://")
                .trim_end_matches('/');
            match self.client(host).status() {
                Ok(status) => {
                    let patient = self.client_within(host, TIMEOUT_IN_A_FAULT);
                    return Ok((self.first_ring(&status)?, status, patient));
                }
                Err(error) => {
                    failure =
                        error.context(format!("no status from {seed}; is the cluster running?"))
                }
            }
        }
        Err(failure)
    }

    fn first_ring(&self, status: &Status) -> Result<Ring> {
        let mut names: Vec<_> = status
            .members
            .iter()
            .map(|member| member.dc.clone())
            .collect();
        names.sort();
        names.dedup();
        let dcs = names
            .into_iter()
            .map(|name| DataCenter {
                name,
                ..DataCenter::default()
            })
            .collect();
        let mut ring = Ring {
            nodes: Vec::new(),
            dcs,
        };
        note_members(&mut ring, status);
        if ring.nodes.is_empty() {
            bail!(
                "no member has a Redis listener, which the ring is read from; start nodes with --redis-addr"
            );
        }
        for dc in 0..ring.dcs.len() {
            _ = (0..5).any(|_| self.refresh_owners(&mut ring, dc).is_some());
        }
        Ok(ring)
    }

    /// Asks a random node of each data center. One that does not answer leaves its part as it was.
    pub fn refresh(&self, ring: &Ring) -> Arc<Ring> {
        let mut ring = ring.clone();
        let any = ring
            .dcs
            .iter()
            .flat_map(|dc| &dc.members)
            .choose(&mut rand::rng());
        if let Some(Ok(status)) =
            any.map(|&node| self.client(&ring.nodes[node].advertised[0]).status())
        {
            note_members(&mut ring, &status);
        }
        for dc in 0..ring.dcs.len() {
            self.refresh_owners(&mut ring, dc);
        }
        Arc::new(ring)
    }

    fn refresh_owners(&self, ring: &mut Ring, dc: usize) -> Option<()> {
        let asked = *ring.dcs[dc].members.choose(&mut rand::rng())?;
        let by_address: BTreeMap<_, _> = ring
            .nodes
            .iter()
            .map(|node| &node.advertised[2])
            .zip(0..)
            .collect();
        let mut owners = vec![asked as u16; PARTITIONS];
        for (partitions, address) in self.slots(&ring.nodes[asked]).ok()? {
            owners.get_mut(partitions)?.fill(*by_address.get(&address)?);
        }
        ring.dcs[dc].owners = owners;
        Some(())
    }

    fn slots(&self, node: &Node) -> Result<Vec<SlotRange>> {
        let stream = TcpStream::connect_timeout(&node.redis, TIMEOUT)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        match &self.tls {
            Some(tls) => self.ask_for_slots(rustls::StreamOwned::new(
                tls.begin(&node.advertised[1])?,
                stream,
            )),
            None => self.ask_for_slots(stream),
        }
    }

    fn ask_for_slots(&self, mut stream: impl Read + Write) -> Result<Vec<SlotRange>> {
        let (mut bytes, mut chunk) = (Vec::new(), vec![0; 1 << 20]);
        Redis {
            token: self.token.clone(),
        }
        .greet(&mut bytes);
        redis::command(&mut bytes, &[b"CLUSTER", b"SLOTS"]);
        stream.write_all(&std::mem::take(&mut bytes))?;
        loop {
            let count = stream.read(&mut chunk)?;
            bytes.extend_from_slice(&chunk[..count]);
            match redis::decode_slots(&bytes) {
                Ok(ranges) => return Ok(ranges),
                Err(Undecoded::Incomplete) if count > 0 => {}
                Err(_) => bail!("the node gave no list of slots"),
            }
        }
    }

    fn client(&self, host: &str) -> Client {
        self.client_within(host, TIMEOUT)
    }

    fn client_within(&self, host: &str, timeout: Duration) -> Client {
        let client = match &self.tls {
            Some(tls) => Client::over_tls(host, &tls.trust, timeout),
            None => Client::new(host, timeout),
        };
        client.with_token(self.token.clone())
    }

    /// The CPU seconds of each member that answers.
    pub fn cpu_seconds(&self, ring: &Ring) -> Vec<(usize, f64)> {
        let scrape = |&node: &usize| {
            let metrics = self
                .client(&ring.nodes[node].advertised[0])
                .metrics()
                .ok()?;
            Some((node, metrics.sum("process_cpu_seconds_total", &[])?))
        };
        ask_members(ring, scrape)
    }

    /// Reads each member's counts of degraded answers, and has it read a cart from all of its `owners`.
    pub fn glances(&self, ring: &Ring, owners: usize) -> Vec<Glance> {
        ask_members(ring, |&node| {
            let client = self.client(&ring.nodes[node].advertised[0]);
            let degraded = client.metrics().ok().and_then(|metrics| {
                let count = |name| metrics.sum(name, &[]).map(|it| it as u64);
                Some([
                    count("cartwheel_degraded_reads_total")?,
                    count("cartwheel_degraded_writes_total")?,
                ])
            });
            // It is strict, so as not to count among the degraded reads itself.
            let cart = CartId::new(rand::random(), 0);
            let probe = format!("/v1/carts/{cart}?r={owners}&strict=true");
            Some(Glance {
                node,
                degraded,
                reaches_all_owners: degraded.is_some() && client.get_text(&probe).is_ok(),
            })
        })
    }
}

fn ask_members<T: Send>(ring: &Ring, scrape: impl Fn(&usize) -> Option<T> + Copy + Sync) -> Vec<T> {
    let members: Vec<usize> = ring
        .dcs
        .iter()
        .flat_map(|dc| &dc.members)
        .copied()
        .collect();
    std::thread::scope(|scope| {
        let groups = members.chunks(members.len().div_ceil(SCRAPING_THREADS).max(1));
        let threads: Vec<_> = groups
            .map(|group| scope.spawn(|| group.iter().filter_map(scrape).collect::<Vec<_>>()))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("scraping does not panic"))
            .collect()
    })
}

fn note_members(ring: &mut Ring, status: &Status) {
    ring.dcs.iter_mut().for_each(|dc| dc.members.clear());
    for member in &status.members {
        if let Some(node) = find_or_add(ring, member) {
            ring.dcs[ring.nodes[node].dc].members.push(node);
        }
    }
}

fn find_or_add(ring: &mut Ring, member: &Member) -> Option<usize> {
    let redis = member.redis_addr.as_ref()?;
    let in_map = member.redis_cluster_addr.as_ref().unwrap_or(redis);
    let advertised = [&member.http_addr, redis, in_map].map(String::clone);
    let known = ring
        .nodes
        .iter()
        .position(|node| node.name == member.name && node.advertised == advertised);
    known.or_else(|| {
        let dc = ring.dcs.iter().position(|dc| dc.name == member.dc)?;
        let (http, redis) = (resolve(&advertised[0]).ok()?, resolve(&advertised[1]).ok()?);
        ring.nodes.push(Node {
            name: member.name.clone(),
            dc,
            http,
            redis,
            advertised,
        });
        Some(ring.nodes.len() - 1)
    })
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address
        .to_socket_addrs()?
        .min_by_key(SocketAddr::is_ipv6)
        .context("the host has no address")
}

/// Adds up the CPU time that nodes use between readings, through joins, deaths and restarts.
pub struct CpuMeter {
    last: BTreeMap<usize, f64>,
    pub seconds: f64,
    /// How many nodes gave the latest reading.
    pub last_read: usize,
}

impl CpuMeter {
    pub fn new(readings: Vec<(usize, f64)>) -> Self {
        Self {
            last_read: readings.len(),
            last: readings.into_iter().collect(),
            seconds: 0.0,
        }
    }

    pub fn add(&mut self, readings: Vec<(usize, f64)>) {
        self.last_read = readings.len();
        for (node, now) in readings {
            // A node that is new, or whose count fell, has started since the last reading.
            self.seconds += now
                - self
                    .last
                    .insert(node, now)
                    .filter(|&last| last <= now)
                    .unwrap_or(0.0);
        }
    }
}
