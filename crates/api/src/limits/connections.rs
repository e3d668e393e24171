//! The table of open connections, and who must go when it is full.
//!
//! A connection is a *stranger* until it shows a token. Every client starts as one, so strangers cannot be
//! refused when there are too many: the attackers would then keep everyone out. The oldest is closed instead,
//! which is seldom a client, since a client shows its token at once. Strangers have places, bytes and a deadline
//! of their own, and nothing that they do touches a connection that has authenticated.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::task::AbortHandle;

use super::idle::looks_in;
use super::{Client, Limits, Rejection, Slot};
use crate::auth::{Credentials, Proof};

const MAX_STRANGERS: usize = 2048;
/// A stranger may send this much and stay light: enough for a TLS handshake and an ordinary request's head.
const LIGHT_STRANGER_BYTES: usize = 8 << 10;
/// No connection keeps more than this of what a stranger sends: the longest HTTP head, and a little over.
const HEAVIEST_STRANGER_BYTES: usize = 288 << 10;
/// For all heavy strangers together. Only a heavy one is closed to make room here, so it takes a flood of
/// connections, and not just of bytes, to close a light one.
const MAX_HEAVY_BYTES: usize = 16 << 20;
/// File descriptors kept from clients, for the storage engine's 4,096 files and the streams of 600 peers.
const RESERVED_DESCRIPTORS: usize = 8192;

/// Which listener a connection came to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Redis,
}

/// Every place for an authenticated connection is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TooManyConnections;

/// How many connections there may be.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    /// Authenticated ones, to each listener.
    for_each_listener: usize,
    /// Of all kinds.
    descriptors: usize,
}

impl Capacity {
    pub fn new(for_each_listener: usize, descriptor_limit: usize) -> Self {
        let reserved = RESERVED_DESCRIPTORS.min(descriptor_limit / 2);
        Self { for_each_listener, descriptors: descriptor_limit - reserved }
    }

    /// For both listeners together. Some descriptors are left over, so that a health check can always get in.
    pub fn authenticated(self) -> usize {
        let for_strangers = (self.descriptors / 8).min(MAX_STRANGERS);
        (self.descriptors - for_strangers).min(2 * self.for_each_listener)
    }
}

/// How many connections of each kind there are.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counts {
    pub http: usize,
    pub redis: usize,
    pub strangers: usize,
    /// What the heavy ones have sent.
    pub strangers_bytes: usize,
}

/// The open connections of both listeners.
pub struct Connections {
    pub capacity: Capacity,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Ids rise, so the first of any of these is the oldest.
    entries: BTreeMap<u64, Entry>,
    strangers: BTreeSet<u64>,
    heavy_strangers: BTreeSet<u64>,
    heavy_bytes: usize,
    /// For each [`Protocol`].
    authenticated: [usize; 2],
    ids_issued: u64,
}

struct Entry {
    client: Arc<Client>,
    protocol: Protocol,
    standing: Standing,
    task: Option<AbortHandle>,
}

#[derive(Clone, Copy)]
enum Standing {
    Stranger { looks: u32, bytes: usize },
    Authenticated(Option<Proof>),
}

const NEW_STRANGER: Standing = Standing::Stranger { looks: 0, bytes: 0 };

impl Connections {
    pub fn new(capacity: Capacity) -> Self {
        Self { capacity, table: Mutex::default() }
    }

    pub fn counts(&self) -> Counts {
        let table = self.table.lock().unwrap();
        let [http, redis] = table.authenticated;
        Counts { http, redis, strangers: table.strangers.len(), strangers_bytes: table.heavy_bytes }
    }
}

impl Table {
    fn insert(&mut self, entry: Entry) {
        let id = entry.client.id;
        entry.client.is_stranger.store(matches!(entry.standing, Standing::Stranger { .. }), Relaxed);
        match entry.standing {
            Standing::Authenticated(_) => self.authenticated[entry.protocol as usize] += 1,
            Standing::Stranger { bytes, .. } => {
                self.strangers.insert(id);
                if bytes > LIGHT_STRANGER_BYTES {
                    self.heavy_strangers.insert(id);
                    self.heavy_bytes += bytes;
                }
            }
        }
        self.entries.insert(id, entry);
    }

    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        match entry.standing {
            Standing::Authenticated(_) => self.authenticated[entry.protocol as usize] -= 1,
            Standing::Stranger { bytes, .. } => {
                self.strangers.remove(&id);
                if self.heavy_strangers.remove(&id) {
                    self.heavy_bytes -= bytes;
                }
            }
        }
        Some(entry)
    }

    fn set_standing(&mut self, id: u64, standing: Standing) {
        if let Some(entry) = self.remove(id) {
            self.insert(Entry { standing, ..entry });
        }
    }

    fn has_place_for(&self, protocol: Protocol, capacity: Capacity) -> bool {
        self.authenticated[protocol as usize] < capacity.for_each_listener
            && self.authenticated.iter().sum::<usize>() < capacity.authenticated()
    }

    /// The stranger to close, if there are too many or they have sent too much.
    fn surplus_stranger(&self, capacity: Capacity) -> Option<u64> {
        if self.heavy_bytes > MAX_HEAVY_BYTES {
            return self.heavy_strangers.first().copied();
        }
        let is_crowded = self.strangers.len() > MAX_STRANGERS || self.entries.len() > capacity.descriptors;
        self.strangers.first().copied().filter(|_| is_crowded)
    }
}

impl Limits {
    /// Takes in a new connection. On a node with no tokens nobody is a stranger.
    pub fn accept(
        self: &Arc<Self>,
        protocol: Protocol,
        address: IpAddr,
        is_stranger: bool,
    ) -> Result<Slot, TooManyConnections> {
        let mut table = self.table();
        if !is_stranger {
            self.ensure_place(&table, protocol)?;
        }
        table.ids_issued += 1;
        let client = Arc::new(Client::new(self.clone(), table.ids_issued, address, is_stranger));
        let standing = if is_stranger { NEW_STRANGER } else { Standing::Authenticated(None) };
        table.insert(Entry { client: client.clone(), protocol, standing, task: None });
        self.evict_strangers(&mut table);
        Ok(Slot { client })
    }

    /// Names the task to end if the connection must be closed.
    pub fn attach(&self, client: &Client, task: AbortHandle) {
        match self.table().entries.get_mut(&client.id) {
            Some(entry) => entry.task = Some(task),
            None => task.abort(),
        }
    }

    pub fn connections_to(&self, protocol: Protocol) -> usize {
        self.table().authenticated[protocol as usize]
    }

    pub(super) fn forget(&self, id: u64) {
        self.table().remove(id);
    }

    pub(super) fn authenticate(&self, id: u64, proof: Option<Proof>) -> Result<(), TooManyConnections> {
        let mut table = self.table();
        let protocol = table.entries.get(&id).ok_or(TooManyConnections)?.protocol;
        self.ensure_place(&table, protocol)?;
        table.set_standing(id, Standing::Authenticated(proof));
        Ok(())
    }

    pub(super) fn charge_stranger(&self, id: u64, more: usize) {
        let mut table = self.table();
        if let Some(Standing::Stranger { looks, bytes }) = table.entries.get(&id).map(|entry| entry.standing)
        {
            let bytes = (bytes + more).min(HEAVIEST_STRANGER_BYTES);
            table.set_standing(id, Standing::Stranger { looks, bytes });
            self.evict_strangers(&mut table);
        }
    }

    pub(super) fn is_near_deadline(&self, id: u64) -> bool {
        let standing = self.table().entries.get(&id).map(|entry| entry.standing);
        matches!(standing, Some(Standing::Stranger { looks, .. }) if 2 * looks >= looks_in(self.timeout))
    }

    /// A stranger's deadline runs whatever it sends. So does that of a client whose token has been revoked.
    pub(super) fn look_at_connections(&self, credentials: &Credentials) {
        let shortages = self.budget.take_shortages();
        let mut table = self.table();
        let mut overdue = Vec::new();
        let mut revoked = Vec::new();
        for (id, Entry { client, standing, .. }) in &mut table.entries {
            let mut reason = client.timer.advance(client.look(&shortages), self.timeout);
            match standing {
                Standing::Authenticated(proof) if credentials.role_of(*proof).is_none() => revoked.push(*id),
                Standing::Authenticated(_) => {}
                Standing::Stranger { looks, .. } => {
                    *looks += 1;
                    reason = reason.or((*looks > looks_in(self.timeout)).then_some(Rejection::SlowClient));
                }
            }
            overdue.extend(reason.map(|reason| (*id, reason)));
        }
        for (id, reason) in overdue {
            self.close(&mut table, id, reason);
        }
        for id in revoked {
            table.set_standing(id, NEW_STRANGER);
        }
        self.evict_strangers(&mut table);
    }

    fn ensure_place(&self, table: &Table, protocol: Protocol) -> Result<(), TooManyConnections> {
        if table.has_place_for(protocol, self.connections.capacity) {
            return Ok(());
        }
        self.count(Rejection::TooManyConnections);
        Err(TooManyConnections)
    }

    fn evict_strangers(&self, table: &mut Table) {
        while let Some(id) = table.surplus_stranger(self.connections.capacity) {
            self.close(table, id, Rejection::StrangerEvicted);
        }
    }

    /// The task is dropped when the runtime next gets to it, and its socket and permits with it.
    fn close(&self, table: &mut Table, id: u64, reason: Rejection) {
        if let Some(task) = table.remove(id).and_then(|entry| entry.task) {
            task.abort();
        }
        self.count(reason);
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.connections.table.lock().unwrap()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use super::*;

    pub fn limits() -> Arc<Limits> {
        Arc::new(Limits::new(256 << 20, Capacity::new(10_000, 1 << 20), Duration::from_secs(30)))
    }

    pub fn accept(limits: &Arc<Limits>, is_stranger: bool) -> Slot {
        limits.accept(Protocol::Http, [127, 0, 0, 1].into(), is_stranger).unwrap()
    }

    fn is_open(slot: &Slot) -> bool {
        slot.client.limits.table().entries.contains_key(&slot.client.id)
    }

    #[test]
    fn strangers_push_out_older_strangers_and_heavy_ones_only_heavy_ones() {
        let limits = limits();
        let [client, light] = [(); 2].map(|()| accept(&limits, true));
        client.client.authenticate(None).unwrap();
        let heavy = [(); 100].map(|()| accept(&limits, true));
        heavy.iter().for_each(|slot| limits.charge_stranger(slot.client.id, 256 << 10));
        assert_eq!(heavy.iter().position(is_open), Some(100 - 64));
        assert!(is_open(&light));

        let flood: Vec<_> = (0..MAX_STRANGERS).map(|_| accept(&limits, true)).collect();
        assert!(is_open(&client) && !is_open(&light) && flood.iter().all(is_open));
        assert_eq!(limits.connections.counts().strangers_bytes, 0);
    }

    #[test]
    fn clients_and_strangers_together_leave_the_reserved_descriptors() {
        let limits = Arc::new(Limits::new(256 << 20, Capacity::new(10_000, 1024), Duration::from_secs(30)));
        let slots: Vec<_> = (0..2000).map(|_| accept(&limits, true)).collect();
        let admitted = slots.iter().filter(|slot| slot.client.authenticate(None).is_ok()).count();
        assert_eq!(admitted, 448);
        let health_check = accept(&limits, true);
        assert!(is_open(&health_check));
        assert_eq!(limits.table().entries.len(), 512);
    }
}
