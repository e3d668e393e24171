//! One shopper: a small, awkward customer, made to give the checker something to bite on.
//!
//! Shoppers crowd onto a few keys, which change every few seconds so that doubt left by one fault
//! does not blunt the checks after the next. Now and then they go back to an old key, or write
//! with a context of long ago. Keyed writes are sent again through other nodes, at once and also much
//! later, when the network may have split or healed and others may have removed what they made.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cartwheel_checker::{
    Change, Key, Operation, OperationId, Outcome, Read, Request, SECOND, Setup, Time, Write,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::answers::{success, value};
use crate::recorder::Shop;
use crate::{Answer, Client, Failure, Target, now, redis};

/// How many keys are busy at once, and for how long each is.
const BUSY_KEYS: u64 = 24;
const KEY_LIFE: Time = 6 * SECOND;
/// In a rush, how many waves go to one key before the next.
const WAVES_PER_KEY: u64 = 4;
const ATTEMPTS: usize = 4;
/// How long a keyed write may be sent again. It must count once for two minutes.
const RETRY_FOR: Time = 100 * SECOND;
/// How the names of the items that shoppers lower begin.
const LOWERED_ITEMS: &str = "stock";
const NOT_A_NUMBER: &str = r#"{"error":"ERR hash value is not an integer"}"#;
const SHARED_ITEMS: [&str; 3] = ["mug", "cup", "pot"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    /// A cart whose every item is added once, so that the checker is exact.
    Unique,
    /// A cart whose few items everyone adds to, sets and removes.
    Shared,
    /// A cart that is only added to, always with an idempotency key.
    Counter,
    /// An object that is read, then put or deleted.
    Register,
    /// An object that mostly gets blind puts, so that it is read in pages.
    Pile,
    /// A cart that is also used as a Redis hash: with any values, and commands that read for themselves.
    Hash,
}

const HABITS: [Habit; 6] = [
    Habit::Unique,
    Habit::Shared,
    Habit::Counter,
    Habit::Register,
    Habit::Pile,
    Habit::Hash,
];

/// How a request travels.
#[derive(Clone, Copy, PartialEq)]
enum Door {
    Http,
    Redis,
}

/// An opaque string, and the operation that returned it.
type Receipt = (OperationId, String);

#[derive(Default)]
struct Memory {
    context: Option<Receipt>,
    items: Vec<String>,
    tokens: Vec<Receipt>,
}

/// A write, with the context that it names.
#[derive(Clone)]
struct Order {
    key: Key,
    write: Write,
    context: Option<String>,
    first_sent: Time,
}

pub(crate) struct Shopper {
    shop: Arc<Shop>,
    number: usize,
    rng: StdRng,
    door: Door,
    /// Where it shops for a while after its own node has failed it.
    refuge: Option<(Target, Time)>,
    clients: HashMap<SocketAddr, Client>,
    memory: HashMap<Key, Memory>,
    /// Its keyed writes that may still be sent again, oldest first.
    orders: VecDeque<Order>,
    record: Vec<Operation>,
}

impl Shopper {
    pub fn new(shop: Arc<Shop>, number: usize) -> Self {
        let rng = StdRng::seed_from_u64(shop.workload.seed << 16 | number as u64);
        let (refuge, clients, memory, orders, record) = Default::default();
        let uses_redis = (number as f64) < shop.workload.redis * shop.workload.shoppers as f64;
        let door = if uses_redis { Door::Redis } else { Door::Http };
        Self {
            shop,
            number,
            rng,
            door,
            refuge,
            clients,
            memory,
            orders,
            record,
        }
    }

    pub fn run(mut self) -> Vec<Operation> {
        let pace = self.shop.workload.shoppers as f64 / f64::from(self.shop.workload.rate);
        while !self.shop.closed.load(Ordering::Relaxed) {
            let (start, sent) = (now(), self.record.len());
            let slot = match self.shop.workload.rush {
                true => self.wait_for_wave(pace) / WAVES_PER_KEY % BUSY_KEYS,
                false => self.rng.random_range(0..BUSY_KEYS),
            };
            let (key, habit) = self.pick_key(slot);
            let writes = self.rng.random_bool(0.6);
            if !writes || (habit != Habit::Counter && self.rng.random_bool(0.5)) {
                self.read(&key);
            }
            if writes {
                self.write(&key, habit);
            }
            if self.rng.random_bool(0.05) {
                self.retry_an_old_write();
            }
            if self.shop.workload.rush {
                continue;
            }
            let owed = pace * (self.record.len() - sent) as f64 * self.rng.random_range(0.0..2.0);
            std::thread::sleep(
                Duration::from_secs_f64(owed).saturating_sub(Duration::from_nanos(now() - start)),
            );
        }
        self.record
    }

    /// Returns the wave's number.
    fn wait_for_wave(&self, pace: f64) -> u64 {
        let (period, time) = (((pace * SECOND as f64) as Time).max(1), now());
        std::thread::sleep(Duration::from_nanos(period - time % period));
        time / period
    }

    fn pick_key(&mut self, slot: u64) -> (Key, Habit) {
        let mut generation = (now() - self.shop.opened + slot * KEY_LIFE / BUSY_KEYS) / KEY_LIFE;
        if self.rng.random_bool(0.15) {
            generation = self.rng.random_range(0..=generation);
        }
        let habit = HABITS[slot as usize % HABITS.len()];
        let name = format!("{habit:?}-{slot}-{generation}-{:x}", self.shop.opened).to_lowercase();
        match habit {
            Habit::Register | Habit::Pile => (Key::Object(name), habit),
            _ => (Key::Cart(name), habit),
        }
    }

    /// Mostly quorums that meet, so that reads are held to the writes before them.
    fn pick_quorums(&mut self) -> (u8, u8) {
        let n = self.shop.n;
        let r = *[1, 2, n - 1, n - 1, n - 1, n - 1, n - 1, n]
            .choose(&mut self.rng)
            .unwrap_or(&2);
        let w = *[1, 2, 2, 2, 2, 2, 2, 2, 2, 2, n / 2 + 1, n]
            .choose(&mut self.rng)
            .unwrap_or(&2);
        (r, w)
    }

    fn read(&mut self, key: &Key) {
        let mut read = Read {
            r: self.pick_quorums().0,
            strict: self.rng.random_bool(0.15),
            ..Read::default()
        };
        let mut path = format!("/v1/{key}?r={}&strict={}", read.r, read.strict);
        let mut tokens = Vec::new();
        if self.rng.random_bool(0.3) {
            for (id, token) in self
                .memory
                .get(key)
                .map_or(&[][..], |memory| &memory.tokens)
            {
                read.after.push(*id);
                path += &format!("&after={token}");
                tokens.push(token.clone());
            }
        }
        let (mut page, door) = (None::<String>, self.door);
        loop {
            let send = |client: &mut Client| match &page {
                _ if door == Door::Redis => {
                    redis::read(client, key, &read, &tokens, page.as_deref())
                }
                Some(page) => client.get(&format!("{path}&page={page}")),
                None => client.get(&path),
            };
            let target = self.pick_target();
            let (id, answer) = self.send(target, door, key, Request::Read(read.clone()), send);
            let Some(answer) = answer else { return };
            let memory = self.memory.entry(key.clone()).or_default();
            if memory.context.is_none() || self.rng.random_bool(0.8) {
                memory.context = answer["context"]
                    .as_str()
                    .map(|context| (id, context.into()));
                memory.items = answer["items"]
                    .as_object()
                    .into_iter()
                    .flat_map(|items| items.keys().cloned())
                    .collect();
            }
            let Some(next) = answer["next"].as_str() else {
                return;
            };
            (read.page, page) = (Some(id), Some(next.into()));
        }
    }

    fn write(&mut self, key: &Key, habit: Habit) {
        if habit == Habit::Hash && self.target(0).redis_addr.is_some() && self.rng.random_bool(0.5)
        {
            return self.use_as_a_hash(key);
        }
        let memory = self.memory.entry(key.clone()).or_default();
        let carries = match habit {
            Habit::Counter => 0.0,
            Habit::Pile => 0.01,
            Habit::Unique | Habit::Shared | Habit::Hash => 0.5,
            Habit::Register => 0.9,
        };
        let context = memory
            .context
            .clone()
            .filter(|_| self.rng.random_bool(carries));
        let seen = context.as_ref().map(|_| memory.items.clone());
        let count = if matches!(key, Key::Cart(_)) && self.rng.random_bool(0.25) {
            3
        } else {
            1
        };
        let changes = (0..count)
            .map(|_| self.pick_change(habit, seen.as_deref()))
            .collect();
        let retries = habit == Habit::Counter || self.rng.random_bool(0.5);
        let write = Write {
            w: self.pick_quorums().1,
            context: context.as_ref().map(|(id, _)| *id),
            reads_first: false,
            idempotency_key: retries.then(|| self.shop.next_id()),
            changes,
        };
        let context = context.map(|(_, context)| context);
        let order = Order {
            key: key.clone(),
            write,
            context,
            first_sent: now(),
        };
        for attempt in 0..if retries { ATTEMPTS } else { 1 } {
            // An answer can be lost on its way back, so even a saved write is sometimes sent again.
            if self.attempt(&order, attempt > 0) && self.rng.random_bool(0.9) {
                break;
            }
        }
        self.orders.extend(retries.then_some(order));
    }

    /// Mostly `HINCRBY`. Each command that reads for itself blurs all that was written before it.
    fn use_as_a_hash(&mut self, key: &Key) {
        let fresh = format!("u{}", self.shop.next_id());
        let shared = SHARED_ITEMS[self.rng.random_range(0..SHARED_ITEMS.len())].to_string();
        let change = match self.rng.random_range(0..24) {
            0 => Change::Clear,
            1 => Change::Remove(shared),
            2 => Change::Assign(shared, self.rng.random_range(0..4).to_string()),
            3..6 => Change::Assign(shared, fresh),
            6..12 => Change::Add(fresh, 1),
            _ => Change::Add(shared, self.rng.random_range(1..=4)),
        };
        self.send_stock(key, change);
        if self.rng.random_bool(0.5) {
            self.take_some_off(key);
        }
    }

    /// Lowers a line that this shopper's last read showed, whoever added it, or else one that it adds for the purpose.
    /// Those are lines of their own, since the checker holds a line to little after a lowering that got no answer.
    fn take_some_off(&mut self, key: &Key) {
        let seen = self
            .memory
            .get(key)
            .into_iter()
            .flat_map(|memory| &memory.items);
        let stocked = Vec::from_iter(seen.filter(|item| item.starts_with(LOWERED_ITEMS)).cloned());
        let item = stocked
            .choose(&mut self.rng)
            .cloned()
            .filter(|_| self.rng.random_bool(0.6));
        let item = item.unwrap_or_else(|| {
            let item = format!("{LOWERED_ITEMS}{}", self.shop.next_id());
            self.send_stock(key, Change::Add(item.clone(), 9));
            item
        });
        for _ in 0..self.rng.random_range(1..=3) {
            self.send_stock(key, Change::Lower(item.clone(), 1));
        }
    }

    /// Sends one of Redis's own commands.
    fn send_stock(&mut self, key: &Key, change: Change) {
        let reads_first = !matches!(change, Change::Add(..));
        let write = Write {
            w: Setup::default().w,
            reads_first,
            changes: vec![change.clone()],
            ..Write::default()
        };
        let target = self.pick_target();
        self.send(target, Door::Redis, key, Request::Write(write), |client| {
            redis::stock(client, key, &change)
        });
    }

    /// Usually one of the last few.
    fn retry_an_old_write(&mut self) {
        while self
            .orders
            .pop_front_if(|order| order.first_sent + RETRY_FOR < now())
            .is_some()
        {}
        let reach = self.orders.len().min(if self.rng.random_bool(0.2) {
            usize::MAX
        } else {
            10
        });
        if reach > 0 {
            let order = self.orders[self.orders.len() - self.rng.random_range(1..=reach)].clone();
            self.attempt(&order, true);
            self.read(&order.key);
        }
    }

    /// Returns whether the write was saved.
    fn attempt(
        &mut self,
        Order {
            key,
            write,
            context,
            ..
        }: &Order,
        is_retry: bool,
    ) -> bool {
        let name = write
            .idempotency_key
            .map(|number| format!("{:x}-{number}", self.shop.opened));
        let send_write = if self.door == Door::Redis {
            redis::write
        } else {
            send_write
        };
        let send = |client: &mut Client| {
            send_write(client, key, write, context.as_deref(), name.as_deref())
        };
        let target = if is_retry && self.rng.random_bool(0.7) {
            self.any_target()
        } else {
            self.pick_target()
        };
        let (id, answer) = self.send(target, self.door, key, Request::Write(write.clone()), send);
        let Some(answer) = answer else { return false };
        let memory = self.memory.entry(key.clone()).or_default();
        if let Some(updated) = answer["context"].as_str().filter(|_| context.is_some()) {
            memory.context = Some((id, updated.into()));
        }
        memory
            .tokens
            .extend(answer["token"].as_str().map(|token| (id, token.into())));
        memory.tokens.drain(..memory.tokens.len().saturating_sub(2));
        true
    }

    /// `seen` is the items in the context, if there is one.
    fn pick_change(&mut self, habit: Habit, seen: Option<&[String]>) -> Change {
        let fresh = format!("u{}", self.shop.next_id());
        let rng = &mut self.rng;
        let (roll, units) = (rng.random_range(0..10), rng.random_range(1..=4));
        let shared = SHARED_ITEMS[rng.random_range(0..SHARED_ITEMS.len())].to_string();
        match (habit, seen, roll) {
            (Habit::Register, Some(_), 0 | 1) => Change::Delete,
            (Habit::Register | Habit::Pile, ..) => Change::Put(fresh),
            (_, Some(_), 0) => Change::Clear,
            (Habit::Unique, Some(items @ [_, ..]), 1..9) => {
                let item = items[rng.random_range(0..items.len())].clone();
                if roll < 7 {
                    Change::Remove(item)
                } else {
                    Change::Set(item, 1)
                }
            }
            (Habit::Unique, ..) => Change::Add(fresh, units),
            (_, Some(_), 1..4) => Change::Remove(shared),
            (_, Some(_), 4..9) => Change::Set(shared, rng.random_range(0..8)),
            _ => Change::Add(shared, units),
        }
    }

    /// Sends one request, records it, and returns its answer if it was a success.
    fn send(
        &mut self,
        target: Target,
        door: Door,
        key: &Key,
        request: Request,
        send: impl FnOnce(&mut Client) -> Result<Answer, Failure>,
    ) -> (OperationId, Option<Value>) {
        let is_impatient = match &request {
            Request::Write(write) if write.reads_first => {
                !self.shop.workload.patient && self.rng.random_bool(0.5)
            }
            Request::Write(write) => write.idempotency_key.is_some(),
            Request::Read(_) => false,
        };
        let addr = if door == Door::Redis {
            target.redis_addr.expect("a Redis address")
        } else {
            target.addr
        };
        let client = self
            .clients
            .entry(addr)
            .or_insert_with(|| Client::new(addr));
        // Only a write that is waited for can prove a refusal. Only one that is not, a race with its retry,
        // or a read made long after its client has gone.
        client.timeout = match (&request, is_impatient) {
            (Request::Write(_), false) => {
                Duration::from_nanos(Setup::default().patience + SECOND / 10)
            }
            (Request::Write(_), true) if self.rng.random_bool(0.05) => Duration::from_millis(1),
            (Request::Write(_), true) => Duration::from_millis(700),
            (Request::Read(_), _) => Duration::from_secs(2),
        };
        let (id, start) = (self.shop.next_id(), now());
        let answer = send(client);
        let end = now().max(start + 1);
        let body = answer.as_ref().ok().and_then(|answer| answer.json().ok());
        let outcome = match (&answer, &body) {
            (_, Some(body)) => success(key, &request, body, door == Door::Http),
            (Ok(answer), _) if matches!(answer.status, 503 | 504) => Outcome::Refused,
            (Ok(answer), _) if answer.body == NOT_A_NUMBER.as_bytes() => Outcome::NotANumber,
            (Ok(answer), _) => {
                eprintln!(
                    "operation {id}: {}: {}",
                    answer.status,
                    String::from_utf8_lossy(&answer.body)
                );
                Outcome::Rejected
            }
            (Err(Failure::NotSent(_)), _) => Outcome::NotSent,
            (Err(Failure::Unanswered(_)), _) => Outcome::Unanswered,
        };
        self.shop.count(&outcome);
        if answer.is_err() {
            self.refuge = Some((self.any_target(), now() + SECOND));
        }
        self.record.push(Operation {
            id,
            coordinator: target.name,
            key: key.clone(),
            start,
            end,
            request,
            outcome,
            reported: body.as_ref().and_then(|body| body["reported"].as_u64()),
            got_nil: body.as_ref().is_some_and(|body| body["got_nil"] == true),
        });
        (id, body)
    }

    fn pick_target(&mut self) -> Target {
        match &self.refuge {
            Some((target, until)) if now() < *until => target.clone(),
            _ if self.rng.random_bool(0.1) => self.any_target(),
            _ => self.target(self.number),
        }
    }

    fn any_target(&mut self) -> Target {
        let number = self.rng.random::<u32>() as usize;
        self.target(number)
    }

    fn target(&self, number: usize) -> Target {
        let targets = self.shop.targets.lock().expect("a shopper panicked");
        targets[number % targets.len()].clone()
    }
}

fn send_write(
    client: &mut Client,
    key: &Key,
    write: &Write,
    context: Option<&str>,
    idempotency_key: Option<&str>,
) -> Result<Answer, Failure> {
    let path = format!("/v1/{key}?w={}", write.w);
    let mut headers = Vec::from_iter(idempotency_key.map(|key| ("idempotency-key", key)));
    let context_header = context.map(|context| ("cartwheel-context", context));
    let mut changes = Vec::new();
    for change in &write.changes {
        changes.push(match change {
            Change::Add(item, units) => json!({"op": "add", "item": item, "quantity": units}),
            Change::Set(item, units) => json!({"op": "set", "item": item, "quantity": units}),
            Change::Remove(item) => json!({"op": "remove", "item": item}),
            Change::Clear => json!({"op": "clear"}),
            Change::Assign(..) | Change::Lower(..) | Change::Expire(_) => {
                unreachable!("only Redis's own commands do this")
            }
            Change::Put(name) => {
                headers.extend(context_header);
                return client.send("PUT", &path, &headers, value(name).as_bytes());
            }
            Change::Delete => {
                headers.extend(context_header);
                return client.send("DELETE", &path, &headers, b"");
            }
        });
    }
    let mut body = json!({"changes": changes});
    if let Some(context) = context {
        body["context"] = context.into();
    }
    client.send_json("POST", &path, &headers, &body)
}
