//! The table of open connections, and who must go when it is full.
//!
//! When a listener is full, the credential with the most connections loses one to a credential with fewer. If that
//! is the newcomer's own credential, the newcomer is refused.
//!
//! A connection is a *stranger* until it shows a token. Every client starts as one, so strangers cannot be refused:
//! attackers would then keep everyone out. They have places of their own, and the address with the most of those loses its oldest instead.
//! That is seldom a client, since a client shows its token at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use async_task::Task;

use super::idle::{Look, looks_in};
use super::scheduler::{Owner, Tag};
use super::{Client, Credential, Limits, Pool, Rejection, Slot, WaitingOn};
use crate::auth::{Credentials, Proof};

const MAX_STRANGERS: usize = 2048;
/// Each may have sent the longest HTTP head, so together they hold about 16 MiB. Only a heavy one is closed to make
/// room here, so it takes a flood of connections, and not just of bytes, to close a light one.
const MAX_HEAVY_STRANGERS: usize = 64;
/// File descriptors kept from clients, for the storage engine's 4,096 files and the streams of 600 peers.
const RESERVED_DESCRIPTORS: usize = 8192;
/// So many of an admin token's connections do not count against it, or an eighth of a small limit.
const KEPT_FOR_OPERATORS: usize = 64;
/// A credential that must lose a connection loses an idle one, if there is one among so many of its oldest.
const CANDIDATES: usize = 64;

/// Which listener a connection came to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Http,
    Redis,
}

/// Every place for an authenticated connection is taken, and no other credential has more than its share.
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
        Self {
            for_each_listener,
            descriptors: descriptor_limit - reserved,
        }
    }

    /// For both listeners together. Some descriptors are left over, so that a health check can always get in.
    pub fn authenticated(self) -> usize {
        let for_strangers = (self.descriptors / 8).min(MAX_STRANGERS);
        (self.descriptors - for_strangers).min(2 * self.for_each_listener)
    }
}

/// The open connections of both listeners.
pub struct Connections {
    pub capacity: Capacity,
    table: Mutex<Table>,
}

impl Connections {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            capacity,
            table: Mutex::default(),
        }
    }
}

/// A set of connections that has a limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Group {
    Strangers,
    /// Those of them that have sent much.
    HeavyStrangers,
    Authenticated,
    /// Those of them that came to one listener.
    Listener(Protocol),
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<u64, Entry>,
    /// Ids rise, so the first of a set is the oldest. No set is empty.
    groups: BTreeMap<Group, BTreeMap<Credential, BTreeSet<u64>>>,
    /// The strangers again, by where they come from.
    strangers: BTreeMap<IpAddr, BTreeSet<u64>>,
    ids_issued: u64,
}

struct Entry {
    client: Arc<Client>,
    protocol: Protocol,
    source: IpAddr,
    proof: Option<Proof>,
    /// Dropping it closes the connection, as soon as the scheduler gets to it.
    task: Option<Task<(), Tag>>,
}

impl Entry {
    fn is_owed_an_answer(&self) -> bool {
        self.protocol == Protocol::Http
            && self.client.timer.is(WaitingOn::Node)
            && !self.client.presence.has_hung_up()
    }
}

fn take_out<K: Ord>(sets: &mut BTreeMap<K, BTreeSet<u64>>, key: &K, id: u64) {
    if (sets.get_mut(key)).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
        sets.remove(key);
    }
}

impl Table {
    fn count(&self, group: Group) -> usize {
        self.groups
            .get(&group)
            .map_or(0, |members| members.values().map(BTreeSet::len).sum())
    }

    fn join(&mut self, group: Group, credential: Credential, id: u64) {
        self.groups
            .entry(group)
            .or_default()
            .entry(credential)
            .or_default()
            .insert(id);
    }

    fn insert(&mut self, entry: Entry, credential: Credential) {
        let id = entry.client.id;
        entry.client.set_credential(credential);
        if credential == Credential::STRANGERS {
            self.join(Group::Strangers, credential, id);
            self.strangers.entry(entry.source).or_default().insert(id);
        } else {
            self.join(Group::Authenticated, credential, id);
            self.join(Group::Listener(entry.protocol), credential, id);
        }
        self.entries.insert(id, entry);
    }

    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let credential = entry.client.credential();
        for members in self.groups.values_mut() {
            take_out(members, &credential, id);
        }
        take_out(&mut self.strangers, &entry.source, id);
        Some(entry)
    }

    /// Ends a connection's task, unless that has begun what it must finish. It then only loses its client.
    fn close(&mut self, id: u64) {
        if let Some(Entry { client, task, .. }) = self.remove(id)
            && client.between_keys.load(Relaxed) > 0
        {
            client.presence.end();
            task.into_iter().for_each(Task::detach);
        }
    }

    /// The connection that must leave a full group so that one of `newcomer`'s can join it.
    fn displaced_by(
        &self,
        newcomer: Credential,
        group: Group,
        kept_for_operators: usize,
    ) -> Option<u64> {
        let members = self.groups.get(&group)?;
        let weight = |credential: &Credential| {
            let handicap = if credential.is_operator() {
                0
            } else {
                kept_for_operators
            };
            members.get(credential).map_or(0, BTreeSet::len) + handicap
        };
        let most = members.keys().max_by_key(|credential| weight(credential))?;
        if newcomer != Credential::STRANGERS && weight(most) <= weight(&newcomer) + 1 {
            return None;
        }
        let is_idle = |id: &&u64| self.entries[id].client.timer.is(WaitingOn::Nobody);
        let ids = match group {
            Group::Strangers => {
                (self.strangers.values()).max_by_key(|it| (it.len(), Reverse(it.first())))?
            }
            _ => &members[most],
        };
        let idle = ids.iter().take(CANDIDATES).find(is_idle);
        idle.or(ids.first()).copied()
    }
}

impl Limits {
    /// Takes in a new connection, which is a stranger unless the node has no tokens.
    pub fn accept(
        self: &Arc<Self>,
        protocol: Protocol,
        source: IpAddr,
        credential: Credential,
    ) -> Result<Slot, TooManyConnections> {
        let mut table = self.table();
        self.make_place(&mut table, protocol, credential)?;
        table.ids_issued += 1;
        let client = Arc::new(Client::new(self.clone(), table.ids_issued));
        table.insert(
            Entry {
                client: client.clone(),
                protocol,
                source,
                proof: None,
                task: None,
            },
            credential,
        );
        Ok(Slot { client })
    }

    /// Runs a connection's task, in its credential's turns, until it ends or the connection must be closed.
    pub fn spawn(
        &self,
        client: Arc<Client>,
        connection: impl Future<Output = ()> + Send + 'static,
    ) {
        let id = client.id;
        let task = self.scheduler.spawn(Owner::Client(client), connection);
        if let Some(entry) = self.table().entries.get_mut(&id) {
            entry.task = Some(task);
        }
    }

    pub fn close_all(&self) {
        drop(std::mem::take(&mut *self.table()));
        self.scheduler.clear();
    }

    pub fn connections_to(&self, protocol: Protocol) -> usize {
        self.connections_in(Group::Listener(protocol))
    }

    /// On every listener, since the node started.
    pub fn connections_accepted(&self) -> u64 {
        self.table().ids_issued
    }

    pub(super) fn connections_in(&self, group: Group) -> usize {
        self.table().count(group)
    }

    /// Those that have shown a token, or need none.
    pub fn clients(&self) -> Vec<(Arc<Client>, Protocol)> {
        let table = self.table();
        let known = table.entries.values().filter(|it| !it.client.is_stranger());
        known.map(|it| (it.client.clone(), it.protocol)).collect()
    }

    /// Closes a connection, if it is open.
    pub fn forget(&self, id: u64) {
        self.table().close(id);
    }

    pub(super) fn authenticate(
        &self,
        client: &Client,
        proof: Proof,
        credential: Credential,
    ) -> Result<(), TooManyConnections> {
        let mut table = self.table();
        let protocol = table
            .entries
            .get(&client.id)
            .ok_or(TooManyConnections)?
            .protocol;
        if client.is_stranger() {
            self.make_place(&mut table, protocol, credential)?;
        }
        let entry = table.remove(client.id).ok_or(TooManyConnections)?;
        table.insert(
            Entry {
                proof: Some(proof),
                ..entry
            },
            credential,
        );
        Ok(())
    }

    pub(super) fn note_heavy_stranger(&self, id: u64) {
        let mut table = self.table();
        if table.entries.contains_key(&id) {
            table.join(Group::HeavyStrangers, Credential::STRANGERS, id);
            _ = self.trim(
                &mut table,
                Group::HeavyStrangers,
                MAX_HEAVY_STRANGERS,
                Credential::STRANGERS,
            );
        }
    }

    /// A stranger's deadline runs whatever it sends. So does that of a client whose token has been revoked.
    /// It stands only while the node owes an answer over HTTP, since `/health/stoppable` may wait for hours.
    pub(super) fn look_at_connections(&self, credentials: &Credentials) {
        let mut table = self.table();
        let (shortages, most_buffered) = (self.budget.take_shortages(), self.count_buffers(&table));
        let (mut overdue, mut revoked) = (Vec::new(), Vec::new());
        for (id, entry) in &table.entries {
            let Entry { client, proof, .. } = entry;
            let has_most = Some(client.credential());
            let short_pools = Pool::ALL
                .into_iter()
                .filter(|pool| shortages[*pool as usize] == has_most);
            let wanted_bytes = short_pools.map(|pool| client.held(pool)).sum::<usize>()
                + if most_buffered == has_most {
                    client.buffered()
                } else {
                    0
                };
            let mut reason = client.timer.advance(
                Look {
                    bytes_moved: client.bytes_moved(),
                    wanted_bytes,
                },
                self.timeout,
            );
            if !client.is_stranger() {
                revoked.extend(credentials.role_of(*proof).is_none().then_some(*id));
            } else if !entry.is_owed_an_answer()
                && client.looks_as_stranger.fetch_add(1, Relaxed) >= looks_in(self.timeout)
            {
                reason = reason.or(Some(Rejection::SlowClient));
            }
            overdue.extend(reason.map(|reason| (*id, reason)));
        }
        for (id, reason) in overdue {
            table.close(id);
            self.count(reason);
        }
        for id in revoked {
            table
                .remove(id)
                .into_iter()
                .for_each(|entry| table.insert(entry, Credential::STRANGERS));
        }
        _ = self.trim(
            &mut table,
            Group::Strangers,
            MAX_STRANGERS,
            Credential::STRANGERS,
        );
    }

    /// Adds up the connections' own buffers. If they take more than the pools have left of the budget, gives the
    /// credential that has most in them.
    fn count_buffers(&self, table: &Table) -> Option<Credential> {
        let mut buffered = BTreeMap::<Credential, usize>::new();
        for Entry { client, .. } in table.entries.values() {
            *buffered.entry(client.credential()).or_default() += client.buffered();
        }
        self.buffers.strangers.store(
            buffered.remove(&Credential::STRANGERS).unwrap_or(0),
            Relaxed,
        );
        let total = buffered.values().sum();
        self.buffers.clients.store(total, Relaxed);
        let most = buffered.into_iter().max_by_key(|(_, bytes)| *bytes);
        most.map(|(credential, _)| credential)
            .filter(|_| total > self.budget.free_bytes())
    }

    fn make_place(
        &self,
        table: &mut Table,
        protocol: Protocol,
        credential: Credential,
    ) -> Result<(), TooManyConnections> {
        let capacity = self.connections.capacity;
        if credential == Credential::STRANGERS {
            let places =
                MAX_STRANGERS.min(capacity.descriptors - table.count(Group::Authenticated));
            return self.trim(
                table,
                Group::Strangers,
                places.saturating_sub(1),
                credential,
            );
        }
        self.trim(
            table,
            Group::Listener(protocol),
            capacity.for_each_listener - 1,
            credential,
        )?;
        self.trim(
            table,
            Group::Authenticated,
            capacity.authenticated() - 1,
            credential,
        )
    }

    /// Closes connections, for the sake of one of `newcomer`'s, until the group has at most so many.
    fn trim(
        &self,
        table: &mut Table,
        group: Group,
        most: usize,
        newcomer: Credential,
    ) -> Result<(), TooManyConnections> {
        let kept_for_operators = (most / 8).clamp(1, KEPT_FOR_OPERATORS);
        while table.count(group) > most {
            let Some(id) = table.displaced_by(newcomer, group, kept_for_operators) else {
                self.count(Rejection::TooManyConnections);
                return Err(TooManyConnections);
            };
            table.close(id);
            self.count(if newcomer == Credential::STRANGERS {
                Rejection::StrangerEvicted
            } else {
                Rejection::Displaced
            });
        }
        Ok(())
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.connections.table.lock().unwrap()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use super::*;
    use crate::auth::Role;

    fn limits_with(capacity: Capacity) -> Arc<Limits> {
        Arc::new(Limits::new(256 << 20, capacity, Duration::from_secs(30)))
    }

    pub fn limits() -> Arc<Limits> {
        limits_with(Capacity::new(10_000, 1 << 20))
    }

    pub fn accept(limits: &Arc<Limits>, is_stranger: bool) -> Slot {
        limits
            .accept(
                Protocol::Http,
                [127, 0, 0, 1].into(),
                if is_stranger {
                    Credential::STRANGERS
                } else {
                    Credential::ANYONE
                },
            )
            .unwrap()
    }

    fn show(slot: &Slot, token: &str, role: Role) -> bool {
        slot.client
            .authenticate(Some(Proof::of(token.as_bytes())), role)
            .is_ok()
    }

    fn is_open(slot: &Slot) -> bool {
        slot.client
            .limits
            .table()
            .entries
            .contains_key(&slot.client.id)
    }

    #[test]
    fn strangers_push_out_older_strangers_and_heavy_ones_only_heavy_ones() {
        let limits = limits();
        let [client, light] = [(); 2].map(|()| accept(&limits, true));
        assert!(show(&client, "till", Role::Write));
        let heavy = [(); 100].map(|()| accept(&limits, true));
        heavy
            .iter()
            .for_each(|slot| limits.note_heavy_stranger(slot.client.id));
        assert_eq!(heavy.iter().position(is_open), Some(100 - 64));
        assert!(is_open(&light));

        let flood: Vec<_> = (0..MAX_STRANGERS).map(|_| accept(&limits, true)).collect();
        assert!(is_open(&client) && !is_open(&light) && flood.iter().all(is_open));
        assert_eq!(limits.connections_in(Group::HeavyStrangers), 0);
    }

    #[test]
    fn a_flood_pushes_out_no_stranger_from_another_address() {
        let (limits, elsewhere) = (limits(), [127, 0, 0, 2].into());
        let distant = limits.accept(Protocol::Http, elsewhere, Credential::STRANGERS);
        let _flood = Vec::from_iter((0..2 * MAX_STRANGERS).map(|_| accept(&limits, true)));
        assert!(is_open(&distant.unwrap()));
    }

    #[test]
    fn clients_and_strangers_together_leave_the_reserved_descriptors() {
        let limits = limits_with(Capacity::new(10_000, 1024));
        let slots: Vec<_> = (0..2000).map(|_| accept(&limits, true)).collect();
        assert_eq!(
            slots
                .iter()
                .filter(|slot| show(slot, "till", Role::Write))
                .count(),
            448
        );
        let health_check = accept(&limits, true);
        assert!(is_open(&health_check));
        assert_eq!(limits.table().entries.len(), 512);
    }

    #[test]
    fn tokens_that_all_want_more_end_with_equal_shares_and_an_operator_always_gets_in() {
        let limits = limits_with(Capacity::new(90, 1 << 20));
        let connect = |token: &str, role, count| -> Vec<_> {
            (0..count)
                .map(|_| accept(&limits, true))
                .filter(|slot| show(slot, token, role))
                .collect()
        };
        let open = |slots: &Vec<Slot>| slots.iter().filter(|slot| is_open(slot)).count();
        let first = connect("a", Role::Read, 200);
        first[5].client.timer.set(WaitingOn::Nobody);
        let one = connect("b", Role::Write, 1);
        assert!(
            is_open(&first[0]) && !is_open(&first[5]),
            "an idle connection goes before a busy one"
        );
        drop(one);
        let all = [
            first,
            connect("b", Role::Write, 200),
            connect("c", Role::Read, 200),
        ];
        assert_eq!(all.each_ref().map(open), [30; 3]);

        let _one_each: Vec<_> = (0..200)
            .map(|token| connect(&token.to_string(), Role::Read, 1))
            .collect();
        assert_eq!(open(&connect("late", Role::Write, 1)), 0);
        assert_eq!(open(&connect("operator", Role::Admin, 200)), 90 / 8);
    }
}

#[cfg(test)]
mod known_issues {
    use std::time::Duration;

    use super::*;

    /// Each connection that is let in uses its allowance, for which it never waits.
    #[test]
    #[should_panic = "the connections hold more than the budget"]
    fn connections_hold_no_more_than_the_budget() {
        const BUDGET: usize = 32 << 20;
        let [control, held] = [1000, 2000].map(|connections| {
            let capacity = Capacity::new(10_000, 1 << 20);
            let limits = Arc::new(Limits::new(BUDGET, capacity, Duration::from_secs(30)));
            let connect = |_| {
                let slot = limits
                    .accept(Protocol::Http, [127, 0, 0, 1].into(), Credential::ANYONE)
                    .ok()?;
                slot.client
                    .count_buffers(crate::limits::memory::ALLOWANCE_BYTES);
                limits.count_buffers(&limits.table());
                Some(slot)
            };
            let _open = Vec::from_iter((0..connections).filter_map(connect));
            limits.buffers.clients.load(Relaxed)
        });
        assert!((1..=BUDGET).contains(&control));
        assert!(held <= BUDGET, "the connections hold more than the budget");
    }
}
