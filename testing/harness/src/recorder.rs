//! Shoppers that keep a record of all they send and get back. They need only addresses, so they
//! serve as well against machines far away.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_checker::{FinalCopy, Key, Operation, Outcome, Time};

use crate::answers::contents;
use crate::shopper::Shopper;
use crate::{Client, now, wait_for};

/// A node, and its HTTP address.
#[derive(Clone, Debug)]
pub struct Target {
    pub name: String,
    pub addr: SocketAddr,
    pub redis_addr: Option<SocketAddr>,
}

impl std::str::FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, addr) = text.split_once('=').context("write it as NAME=IP:PORT")?;
        let addr = std::net::ToSocketAddrs::to_socket_addrs(addr)?
            .next()
            .context("no such host")?;
        Ok(Self {
            name: name.into(),
            addr,
            redis_addr: None,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// How many shoppers; each has one request in flight
    #[arg(long, default_value_t = Self::default().shoppers)]
    pub shoppers: usize,
    /// How many operations a second they try for, between them
    #[arg(long, default_value_t = Self::default().rate)]
    pub rate: u32,
    /// Decides what the shoppers do and, in a run, the faults
    #[arg(long, default_value_t = Self::default().seed)]
    pub seed: u64,
    // Gains a test of convoys: without it, only 7 of 366,000 requests shared one. Off because shoppers do not behave
    // so. Turn it on after a change to convoys. See journal/fault-runs.md.
    /// Have them all ask about one key at the same instant, again and again, so that requests share convoys
    #[arg(long)]
    pub rush: bool,
    /// The share of them that use the Redis protocol
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub redis: f64,
    // Gains fewer writes whose outcome is unknown (not measured). Off because real clients give up. Turn it on to check
    // what slow writes do in the end. See journal/switches.md.
    /// Have them wait for every write that they will not send again, even a Redis command that reads first
    #[arg(long)]
    pub patient: bool,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            shoppers: 27,
            rate: 400,
            seed: 1,
            rush: false,
            redis: 0.0,
            patient: false,
        }
    }
}

/// What the shoppers have been told so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub saved_writes: u64,
    /// Those that were not degraded.
    pub fresh_reads: u64,
}

/// What the shoppers have in common.
pub(crate) struct Shop {
    pub workload: Workload,
    /// Also names this run's keys, so that they start empty.
    pub opened: Time,
    pub n: u8,
    pub targets: Mutex<Vec<Target>>,
    pub closed: AtomicBool,
    pub progress: Mutex<Progress>,
    next_id: AtomicU64,
}

impl Shop {
    pub fn next_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn count(&self, outcome: &Outcome) {
        let mut progress = self.progress.lock().expect("a shopper panicked");
        progress.saved_writes += u64::from(matches!(outcome, Outcome::Saved { .. }));
        progress.fresh_reads += u64::from(matches!(
            outcome,
            Outcome::Shown {
                degraded: false,
                ..
            }
        ));
    }
}

/// Dropping it stops the shoppers too.
pub struct Recorder {
    shop: Arc<Shop>,
    shoppers: Vec<JoinHandle<Vec<Operation>>>,
}

impl Recorder {
    /// The cluster must be up, with N at least 2.
    pub fn start(targets: Vec<Target>, workload: Workload) -> Self {
        let owners = |target: &Target| Client::new(target.addr).replicas("carts/any").ok();
        let n = targets
            .iter()
            .find_map(owners)
            .map_or(2, |owners| owners.len().max(2) as u8);
        let (targets, (closed, progress, next_id)) = (Mutex::new(targets), Default::default());
        let shop = Arc::new(Shop {
            workload,
            opened: now(),
            n,
            targets,
            closed,
            progress,
            next_id,
        });
        let spawn = |number| {
            let shopper = Shopper::new(shop.clone(), number);
            std::thread::spawn(move || shopper.run())
        };
        let shoppers = (0..shop.workload.shoppers).map(spawn).collect();
        Self { shop, shoppers }
    }

    /// For when members come and go.
    pub fn retarget(&self, targets: Vec<Target>) {
        *self.shop.targets.lock().expect("a shopper panicked") = targets;
    }

    pub fn progress(&self) -> Progress {
        *self.shop.progress.lock().expect("a shopper panicked")
    }

    /// Lets the requests in flight end, and returns the record in order of time.
    pub fn stop(mut self) -> Vec<Operation> {
        self.shop.closed.store(true, Ordering::Relaxed);
        let records = self
            .shoppers
            .drain(..)
            .map(|shopper| shopper.join().expect("a shopper panicked"));
        let mut operations: Vec<_> = records.flatten().collect();
        operations.sort_by_key(|operation| operation.start);
        operations
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.shop.closed.store(true, Ordering::Relaxed);
    }
}

/// Each owner's copy of each key in a record, taken without repairing anything. Owners get until the
/// limit to agree; after that their differences are left for the checker to report.
pub fn final_copies(
    client: &Client,
    operations: &[Operation],
    limit: Duration,
) -> Result<Vec<FinalCopy>> {
    // Each key costs a round trip between data centers, and a long record has thousands.
    const COPIERS: usize = 32;
    let addr = client.addr;
    let keys: BTreeSet<&Key> = operations.iter().map(|operation| &operation.key).collect();
    let keys = Vec::from_iter(keys);
    std::thread::scope(|scope| {
        let shares = keys.chunks(keys.len().div_ceil(COPIERS).max(1));
        let copy = |share| scope.spawn(move || agreed_copies(&mut Client::new(addr), share, limit));
        let copiers: Vec<_> = shares.map(copy).collect();
        let copies = copiers
            .into_iter()
            .map(|copier| copier.join().expect("a copier panicked"));
        Ok(copies.collect::<Result<Vec<_>>>()?.concat())
    })
}

fn agreed_copies(client: &mut Client, keys: &[&Key], limit: Duration) -> Result<Vec<FinalCopy>> {
    let mut differing = keys.to_vec();
    _ = wait_for("owners to agree", limit, || {
        let agree = |copies: Vec<FinalCopy>| {
            copies
                .iter()
                .all(|copy| copy.contents == copies[0].contents)
        };
        differing.retain(|key| !copies_of(client, key).is_ok_and(agree));
        ensure!(differing.is_empty());
        Ok(())
    });
    let mut copies = Vec::new();
    for key in keys {
        copies.extend(wait_for("every owner to answer", limit, || {
            copies_of(client, key)
        })?);
    }
    Ok(copies)
}

fn copies_of(client: &mut Client, key: &Key) -> Result<Vec<FinalCopy>> {
    let copy = |(node, copy)| {
        let contents =
            contents(key, &copy).with_context(|| format!("{node} shows no copy of {key}"))?;
        Ok(FinalCopy {
            key: key.clone(),
            node,
            contents,
            listing: None,
        })
    };
    client
        .replicas(&key.to_string())?
        .into_iter()
        .map(copy)
        .collect()
}
