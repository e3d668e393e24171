//! The commands for one key that reach one data center behave as on one Redis, through any node.
//!
//! These run the real commands, as the Redis door does, and search for an order in which one Redis gives the same replies.

use std::collections::{BTreeMap, HashSet};
use std::ops::ControlFlow::Break;

use cartwheel_causal::Field;
use cartwheel_commands::{Basis, Command, Footing, Job, Kind, Run, Step, View, When};
use cartwheel_protocol::{
    Edit, Found, InTurn, Read, Refusal, Reply, Request, Time, Timestamp, Vouching, Write,
};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, cart, millis, seconds};

mod delays;
mod handover;
mod leaver;
mod no_keeper;
mod renewals;

use self::Order::{Add, Delete, Expire, Get, Length, Remove, Set, SetIfAbsent};

/// Each names the field with that number.
#[derive(Debug, Clone, Copy)]
enum Order {
    Add(u8),
    Set(u8, u32),
    SetIfAbsent(u8, u32),
    Remove(u8),
    Delete,
    /// In so many milliseconds.
    Expire(i64),
    Get(u8),
    Length,
}

const HOUR: std::time::Duration = std::time::Duration::from_hours(1);

type Hash = BTreeMap<u8, u32>;

impl Order {
    fn step(self) -> Step {
        let text = |value: u32| value.to_string().into();
        match self {
            Add(it) => Step::Add {
                field: field(it),
                quantity: 1,
            },
            Set(it, value) => Step::Set {
                pairs: vec![(field(it), text(value))],
                says_ok: false,
            },
            SetIfAbsent(it, value) => Step::SetIfAbsent {
                field: field(it),
                value: text(value),
            },
            Remove(it) => Step::Remove(vec![field(it)]),
            Delete => Step::Delete,
            Expire(lifetime) => Step::Expire {
                when: When::In(lifetime),
                conditions: Default::default(),
            },
            Get(it) => Step::Show(View::One(field(it))),
            Length => Step::Show(View::Length),
        }
    }

    fn on_redis(self, hash: &mut Hash) -> String {
        let number = match self {
            Add(it) => *hash.entry(it).and_modify(|sum| *sum += 1).or_insert(1),
            SetIfAbsent(it, _) if hash.contains_key(&it) => 0,
            Set(it, value) | SetIfAbsent(it, value) => hash.insert(it, value).is_none().into(),
            Remove(it) => hash.remove(&it).is_some().into(),
            Delete => (!std::mem::take(hash).is_empty()).into(),
            Expire(_) => (!hash.is_empty()).into(),
            Length => hash.len() as u32,
            Get(it) => {
                let value = hash.get(&it).map(u32::to_string);
                return value.map_or("$-1\r\n".into(), |it| format!("${}\r\n{it}\r\n", it.len()));
            }
        };
        format!(":{number}\r\n")
    }
}

fn field(number: u8) -> Field {
    [b'a' + number][..].into()
}

fn any_job(rng: &mut fastrand::Rng) -> Vec<Order> {
    let length = rng.choice([1, 1, 1, 2, 3]).unwrap();
    Vec::from_iter((0..length).map(|_| {
        let (it, value) = (rng.u8(..2), 100 * rng.u32(1..100));
        rng.choice([
            Add(it),
            Add(it),
            Add(it),
            Set(it, value),
            SetIfAbsent(it, value),
            Remove(it),
            Delete,
            Get(it),
            Length,
        ])
        .unwrap()
    }))
}

/// One connection's commands, which run as one job.
#[derive(Debug)]
struct Call {
    host: Host,
    orders: Vec<Order>,
    began: Time,
    ended: Option<(Time, Vec<String>)>,
    /// What it answers if its write is saved.
    replies: Vec<String>,
    times_read: u8,
    has_vouched: bool,
}

struct Shop {
    cluster: Cluster,
    key: Key,
    /// The nodes of one data center, with the key's owner first.
    entries: Vec<Host>,
    calls: Vec<Call>,
    /// The call that each request is for.
    asked: BTreeMap<u64, usize>,
    /// The requests that are for no call.
    clicks: HashSet<u64>,
    /// The ring changes, so an edit may have to read again.
    is_changing: bool,
    /// An add may be told no quantity. Its call then has no replies.
    allows_nil: bool,
    /// Each lone add also renews its cart's deadline, with no read.
    renews: bool,
    /// Each write that follows from a read has an idempotency key of its own.
    has_keys: bool,
}

impl Call {
    fn job(&self) -> Job {
        Job::of_part(self.orders.iter().map(|it| Command::of(it.step()))).unwrap()
    }

    fn read(&self, key: Key) -> Request {
        Request::Read(Box::new(Read {
            is_for_edit: self.job().kind() != Kind::Read,
            evidence: self.job().evidence(),
            ..Read::of(key)
        }))
    }

    /// Its write, if it is one add.
    fn as_add(&self, key: &Key, renews: bool) -> Option<Write> {
        let (adds, None) = self.job().as_adds().filter(|_| self.orders.len() == 1)? else {
            return None;
        };
        Some(Write {
            report: true,
            takes_turn: true,
            lifetime: renews.then_some(HOUR),
            ..Write::of(key.clone(), Edit::Cart(adds))
        })
    }

    /// The same with a renewal, the first time that a read can vouch for that.
    fn vouched_for(&mut self, key: &Key, found: &Found) -> Option<Write> {
        let add =
            (self.as_add(key, true)).filter(|_| !std::mem::replace(&mut self.has_vouched, true))?;
        let vouching = Some(Vouching::of(&found.decoded, &found.moment, HOUR)?.into());
        Some(Write { vouching, ..add })
    }

    fn work_out(&mut self, number: usize, key: &Key, found: &Found) -> Option<Write> {
        let (row, moment, job) = (&*found.decoded, &found.moment, self.job());
        let basis = Basis {
            row,
            moment,
            footing: Footing::Quorum,
            own_clock: Timestamp(0),
            seed: 0,
            max_reply_bytes: 1 << 20,
        };
        let mut run = Run::new(&job, basis);
        let outcome = loop {
            if let Break(outcome) = run.advance() {
                break outcome.ok().unwrap();
            }
        };
        let text =
            |it: cartwheel_commands::Answer| String::from_utf8(it.reply.ok().unwrap()).unwrap();
        self.replies = outcome.answers.into_iter().map(text).collect();
        let times_overtaken = match job.commands().iter().any(Command::needs_its_turn) {
            true => InTurn::insisting(self.times_read).expect("it is refused"),
            false => self.times_read,
        };
        self.times_read += 1;
        (times_overtaken > 0 || !outcome.changes.is_empty()).then(|| Write {
            context: Some(found.context()),
            takes_turn: true,
            turn: found.basis.clone().map(|basis| InTurn {
                job: number as u64,
                times_overtaken,
                basis,
            }),
            ..Write::of(key.clone(), Edit::Cart(outcome.changes))
        })
    }
}

impl Shop {
    fn new() -> Self {
        Self::of(Shape::default())
    }

    fn of(shape: Shape) -> Self {
        let cluster = Cluster::settled(
            Shape {
                watches_disks: false,
                ..shape
            },
            1,
        );
        let mut shop = Self {
            cluster,
            key: cart("k"),
            entries: Vec::new(),
            calls: Vec::new(),
            asked: BTreeMap::new(),
            clicks: HashSet::new(),
            is_changing: false,
            allows_nil: false,
            renews: false,
            has_keys: false,
        };
        shop.turn_to("k");
        shop
    }

    fn turn_to(&mut self, key: &str) {
        (self.key, self.calls) = (cart(key), Vec::new());
        self.entries = self
            .cluster
            .hosts()
            .filter(|it| self.cluster.dc(*it) == 0)
            .collect();
        let owners = self.cluster.owners_at(self.entries[0], &self.key);
        self.entries.sort_by_key(|it| !owners.contains(it));
    }

    fn send(&mut self, entry: usize, orders: &[Order]) {
        let (host, key) = (self.entries[entry], self.key.clone());
        let call = Call {
            host,
            orders: orders.into(),
            began: self.cluster.now(),
            ended: None,
            replies: Vec::new(),
            times_read: 0,
            has_vouched: false,
        };
        let request = match call.as_add(&key, self.renews) {
            Some(add) => Request::Write(add.into()),
            None => call.read(key),
        };
        self.asked.insert(
            self.cluster.begin_unrecorded(host, request),
            self.calls.len(),
        );
        self.calls.push(call);
    }

    fn run_for(&mut self, time: std::time::Duration) {
        let until = self.cluster.now() + time;
        while self.cluster.step(until) {
            while let Some((ticket, reply)) = self.cluster.take_unrecorded() {
                if self.clicks.remove(&ticket) {
                    continue;
                }
                let number = self.asked.remove(&ticket).unwrap();
                let call = &mut self.calls[number];
                let write = match (reply, &call.orders[..]) {
                    (Reply::Found(found), _) => (self
                        .renews
                        .then(|| call.vouched_for(&self.key, &found))
                        .flatten())
                    .or_else(|| call.work_out(number, &self.key, &found)),
                    (Reply::Saved(saved), [Add(_)]) if saved.known.is_none() && self.allows_nil => {
                        call.replies = Vec::new();
                        None
                    }
                    (Reply::Saved(saved), &[Add(it)]) if call.times_read == 0 => {
                        let sum = saved
                            .known
                            .unwrap()
                            .line(&field(it))
                            .and_then(|line| line.sum());
                        call.replies = vec![format!(":{}\r\n", sum.unwrap_or_default())];
                        None
                    }
                    (Reply::Saved(_), _) => None,
                    (Reply::Refused(refusal), _)
                        if (refusal == Refusal::NeedsARead && self.renews)
                            || (refusal == Refusal::Unavailable && self.is_changing) =>
                    {
                        let read = call.read(self.key.clone());
                        (self.asked).insert(self.cluster.begin_unrecorded(call.host, read), number);
                        continue;
                    }
                    (other, _) => panic!("{call:?} got {other:?}"),
                };
                match write {
                    Some(mut write) => {
                        let name = || format!("{number}-{}", call.times_read).into();
                        write.idempotency_key = self.has_keys.then(name);
                        _ = self.asked.insert(
                            self.cluster
                                .begin_unrecorded(call.host, Request::Write(write.into())),
                            number,
                        )
                    }
                    None => {
                        call.ended = Some((self.cluster.now(), std::mem::take(&mut call.replies)))
                    }
                }
            }
        }
    }

    fn wait(&mut self) {
        let began = self.cluster.now();
        while !self.asked.is_empty() {
            self.run_for(millis(10));
            assert!(
                self.cluster.now() - began < seconds(2),
                "no answer: {:#?}",
                self.calls
            );
        }
    }

    /// Saves one attempt at an add that has an idempotency key.
    fn click(&mut self, host: Host) {
        let add = Job::of(Command::of(Add(0).step())).as_adds().unwrap().0;
        let write = Write {
            idempotency_key: Some("click".into()),
            ..Write::of(self.key.clone(), Edit::Cart(add))
        };
        let ticket = self
            .cluster
            .begin_unrecorded(host, Request::Write(write.into()));
        self.clicks.insert(ticket);
    }

    /// Delays all that an entry sends and gets by so many milliseconds.
    fn slow_down(&mut self, entry: usize, delay: u64) {
        let link = SlowLink {
            delay: millis(delay),
            ..SlowLink::default()
        };
        self.cluster.slow_links_of(&[self.entries[entry]], link);
    }

    /// How many jobs have had just this reply.
    fn answered(&self, reply: &str) -> usize {
        let ended = self.calls.iter().filter_map(|it| it.ended.as_ref());
        ended.filter(|(_, replies)| *replies == [reply]).count()
    }

    /// Also reads what is left.
    fn assert_one_redis(&mut self) {
        assert!(self.is_one_redis(), "no order explains {:?}", self.calls);
    }

    fn is_one_redis(&mut self) -> bool {
        self.wait();
        self.send(1, &[Get(0), Get(1), Length]);
        self.wait();
        let all = (1 << self.calls.len()) - 1;
        self.has_order(all, Hash::new(), &mut HashSet::new())
    }

    fn has_order(&self, left: u64, hash: Hash, tried: &mut HashSet<(u64, Hash)>) -> bool {
        let calls = || {
            self.calls
                .iter()
                .enumerate()
                .filter(|(number, _)| left >> number & 1 == 1)
        };
        let Some(first_end) = calls().map(|(_, it)| it.ended.as_ref().unwrap().0).min() else {
            return true;
        };
        tried.insert((left, hash.clone()))
            && calls()
                .filter(|(_, it)| it.began <= first_end)
                .any(|(number, call)| {
                    let mut hash = hash.clone();
                    let replies =
                        Vec::from_iter(call.orders.iter().map(|it| it.on_redis(&mut hash)));
                    let got = &call.ended.as_ref().unwrap().1;
                    (replies == *got || (self.allows_nil && got.is_empty()))
                        && self.has_order(left ^ 1 << number, hash, tried)
                })
    }

    fn race(&mut self, seeds: std::ops::Range<u64>) {
        self.race_with(seeds, |_, _| {});
    }

    /// `meanwhile` follows each job's start.
    fn race_with(
        &mut self,
        seeds: std::ops::Range<u64>,
        meanwhile: impl Fn(&mut Self, &mut fastrand::Rng),
    ) {
        for seed in seeds {
            self.turn_to(&format!("k{seed}"));
            let mut rng = fastrand::Rng::with_seed(seed);
            let longest_pause = rng.choice([0, 300, 3000, 30_000]).unwrap();
            for _ in 0..12 {
                let orders = any_job(&mut rng);
                self.send(rng.usize(..3), &orders);
                self.run_for(std::time::Duration::from_micros(rng.u64(..=longest_pause)));
                meanwhile(self, &mut rng);
            }
            self.assert_one_redis();
        }
        let counters = self.cluster.counters();
        assert!(counters.get("edits_overtaken") > 100);
        assert_eq!(counters.get("turns_lost"), 0);
    }
}

#[test]
fn commands_that_race_through_every_node_get_the_replies_of_one_redis() {
    Shop::new().race(0..400);
}

#[test]
fn so_they_do_in_a_data_center_that_is_cut_off() {
    let mut shop = Shop::new();
    shop.cluster.isolate(&shop.entries.clone());
    for entry in 0..3 {
        shop.send(entry, &[Set(0, 1)]);
    }
    shop.wait();
    shop.race(400..600);
}

#[test]
fn of_two_checkouts_at_once_only_one_gets_the_cart() {
    let mut shop = Shop::new();
    shop.send(0, &[Add(0)]);
    shop.wait();
    shop.send(1, &[Get(0), Delete]);
    shop.send(2, &[Get(0), Delete]);
    shop.assert_one_redis();
}

/// Each read saves the expiry before it shows it, also while its edit holds the key.
#[test]
fn edits_of_a_key_that_has_just_expired_keep_their_turns() {
    let mut shop = Shop::new();
    shop.send(0, &[Add(0), Expire(100)]);
    shop.run_for(millis(300));
    shop.calls.clear();
    (0..6).for_each(|call| shop.send(call % 3, &[Set(1, 1), Add(0)]));
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("holds_lapsed"), 0);
}

/// The first is stored again, since its replicas had it after the deadline. By then they have the second too.
#[test]
fn an_add_that_is_amended_is_told_the_sum_at_its_turn() {
    let mut shop = Shop::new();
    for wait in (180..230).step_by(2) {
        shop.turn_to(&format!("k{wait}"));
        shop.send(0, &[Add(1), Expire(200)]);
        shop.run_for(millis(wait));
        for call in 0..6 {
            shop.send(call % 3, &[Add(0)]);
            shop.run_for(millis(2));
        }
        shop.wait();
        for sum in 1..=6 {
            assert_eq!(shop.answered(&format!(":{sum}\r\n")), 1, "{:?}", shop.calls);
        }
    }
    assert!(shop.cluster.counters().get("writes_amended") > 0);
}

#[test]
fn adds_that_are_saved_together_are_each_told_a_sum_of_their_own() {
    let mut shop = Shop::new();
    (0..60).for_each(|call| shop.send(call % 3, &[Add(0)]));
    shop.assert_one_redis();
    assert!(shop.cluster.counters().get("shared_writes") > 30);
}

#[test]
fn an_entry_that_stalls_in_its_turn_delays_others_for_a_moment_and_breaks_no_order() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    shop.cluster
        .hold(move |item| item.from == slow && item.saves_at_home());
    shop.send(1, &[SetIfAbsent(0, 100)]);
    shop.run_for(millis(5));
    shop.send(2, &[SetIfAbsent(0, 200)]);
    shop.run_for(millis(300));
    assert_eq!(shop.calls[1].ended.as_ref().unwrap().1, [":1\r\n"]);
    shop.cluster.release();
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("holds_lapsed"), 1);
}

#[test]
fn an_entry_that_stalls_with_many_edits_in_line_delays_others_once_and_no_turn_is_lost() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    shop.cluster
        .hold(move |item| item.from == slow && item.saves_at_home());
    (1..=20).for_each(|value| shop.send(1, &[Set(0, value)]));
    shop.run_for(millis(100));
    (1..=20).for_each(|value| shop.send(2, &[Set(1, value)]));
    shop.run_for(millis(900));
    assert!(shop.calls[20..].iter().all(|it| it.ended.is_some()));
    shop.cluster.release();
    shop.wait();
    assert_eq!(shop.answered(":1\r\n"), 2);
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);

    shop.send(0, &[Delete]);
    shop.wait();
    shop.calls.clear();
    (1..=9).for_each(|value| shop.send(value as usize % 3, &[SetIfAbsent(0, value)]));
    shop.assert_one_redis();
}

#[test]
fn edits_keep_their_turns_in_a_line_that_takes_seconds() {
    let mut shop = Shop::new();
    shop.slow_down(0, 2);
    (0..300).for_each(|call| shop.send(call % 3, &[Add(0), Length]));
    shop.run_for(seconds(2));
    assert!(!shop.asked.is_empty(), "the line is too short");
    shop.wait();
    let sums = shop.calls.iter().map(|it| &it.ended.as_ref().unwrap().1[0]);
    assert_eq!(sums.collect::<HashSet<_>>().len(), 300);
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// Their `Store`s are sent again as short ones, when the home has merged them all, and a `DEL` too.
#[test]
fn adds_are_each_told_a_sum_of_their_own_as_a_cut_begins() {
    let mut shop = Shop::new();
    shop.send(0, &[Add(0)]);
    shop.wait();
    let late = shop.entries[2];
    shop.cluster
        .hold(move |item| item.from == late && item.saves_at_home());
    shop.send(2, &[Delete]);
    shop.run_for(millis(50));
    shop.cluster.isolate(&shop.entries.clone());
    for entry in [0, 1, 0] {
        shop.send(entry, &[Add(0)]);
        shop.run_for(millis(5));
    }
    shop.cluster.release();
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// The stand-ins hold a write that the owner did not send them, so each add must read its line.
#[test]
fn commands_take_turns_in_a_cut_off_data_center_whose_owner_has_been_away() {
    assert!(recounts_after_an_owner_has_been_away(false) > 100);
}

#[test]
fn commands_take_turns_in_a_cut_off_data_center_whose_owner_has_pulled_what_it_missed() {
    assert!(recounts_after_an_owner_has_been_away(true) <= 100);
}

/// An owner that `pulls` the write that it missed backs the stand-ins again.
fn recounts_after_an_owner_has_been_away(pulls: bool) -> u64 {
    let mut shop = Shop::of(Shape {
        partitions: 1,
        ..Shape::default()
    });
    shop.cluster.isolate(&shop.entries.clone());
    let away = shop.cluster.isolate(&shop.entries[..1]);
    let add = Job::of(Command::of(Add(0).step())).as_adds().unwrap().0;
    let write = Write::of(shop.key.clone(), Edit::Cart(add));
    (shop.cluster).begin_unrecorded(shop.entries[1], Request::Write(write.into()));
    shop.cluster.run_for(seconds(3));
    assert!(matches!(
        shop.cluster.take_unrecorded(),
        Some((_, Reply::Saved(_)))
    ));
    if !pulls {
        shop.cluster.hold(|it| it.is_background());
    }
    away.into_iter().for_each(|cut| shop.cluster.mend(cut));
    shop.run_for(seconds(10));
    shop.race(600..800);
    shop.cluster.counters().get("recounts")
}

#[test]
fn commands_take_turns_on_nodes_so_busy_that_each_is_often_late() {
    Shop::new().race_with(800..1000, |shop, rng| {
        if rng.u8(..4) == 0 {
            let busy = shop.entries[rng.usize(..3)];
            shop.run_for(millis(rng.u64(..25)));
            shop.cluster.pause(busy);
            shop.run_for(millis(rng.u64(60..250)));
            shop.cluster.resume(busy);
            shop.run_for(millis(30));
        }
    });
}

#[test]
fn commands_take_turns_in_a_data_center_with_several_owners() {
    Shop::of(Shape {
        replicas_per_dc: 2,
        r: 3,
        w: 4,
        ..Shape::default()
    })
    .race(1000..1100);
}

#[test]
fn commands_take_turns_at_rows_that_are_not_in_memory() {
    let mut shop = Shop::of(Shape {
        cache_bytes: 0,
        ..Shape::default()
    });
    shop.send(0, &[Add(0)]);
    shop.run_for(seconds(1));
    shop.cluster.hold(|item| item.saves_at_home());
    shop.send(1, &[Get(0), Delete]);
    shop.send(2, &[Get(0), Delete]);
    shop.run_for(millis(50));
    // Other rows take its place in memory.
    for other in 0..30 {
        let read = Request::Read(Read::of(cart(&format!("other{other}"))).into());
        shop.cluster.begin_unrecorded(shop.entries[0], read);
    }
    shop.cluster.run_for(millis(100));
    while shop.cluster.take_unrecorded().is_some() {}
    shop.cluster.slow_reads(shop.entries[0], millis(1));
    shop.cluster.release();
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);

    Shop::of(Shape {
        cache_bytes: 0,
        percent_cold: 100,
        ..Shape::default()
    })
    .race(1100..1200);
}

#[test]
fn each_write_that_goes_to_another_home_is_counted() {
    let mut shop = Shop::new();
    shop.send(1, &[Add(0)]);
    shop.wait();
    shop.cluster.pause(shop.entries[0]);
    for order in [Add(0), Set(1, 5), Delete] {
        shop.send(1, &[order]);
    }
    shop.wait();
    shop.cluster.resume(shop.entries[0]);
    shop.run_for(seconds(2));
    assert_eq!(shop.cluster.counters().get("turns_lost"), 3);
}

#[test]
fn an_edit_whose_entry_is_too_slow_for_any_hold_is_merged_and_counted() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    shop.send(1, &[Set(0, 5)]);
    for _ in 0..4 {
        shop.cluster
            .hold(move |item| item.from == slow && item.saves_at_home());
        shop.run_for(millis(50));
        shop.send(2, &[Add(1)]);
        shop.run_for(millis(550));
        assert_eq!(shop.asked.len(), 1, "only the edit waits");
        shop.cluster.release();
    }
    shop.cluster
        .hold_if_any(move |item| item.from == slow && item.saves_at_home());
    shop.wait();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 1);
}

#[test]
fn an_edit_that_starts_over_with_dots_in_hand_leaves_no_gap() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    for value in 1..=5 {
        shop.cluster
            .hold(move |item| item.from == slow && item.saves_at_home());
        shop.send(1, &[Set(0, value)]);
        shop.run_for(millis(50));
        shop.send(2, &[Set(0, 100)]);
        shop.run_for(millis(300));
        shop.cluster.release();
        shop.wait();
    }
    shop.assert_one_redis();
    let read = Request::Read(Read::of(shop.key.clone()).into());
    shop.cluster.begin_unrecorded(slow, read);
    shop.cluster.run_for(millis(100));
    let Some((_, Reply::Found(found))) = shop.cluster.take_unrecorded() else {
        panic!("the cart was not read");
    };
    assert_eq!(found.decoded.gaps(), 0, "{:?}", found.decoded);
}

/// The add comes each time between the home's word that the edit is overtaken and its next request for dots.
#[test]
fn an_edit_that_loses_its_turn_as_it_asks_for_dots_is_counted() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    shop.send(1, &[Set(0, 5)]);
    for _ in 0..4 {
        (shop.cluster)
            .hold(move |item| item.from == slow && item.is(cartwheel_protocol::Kind::Number));
        shop.run_for(millis(50));
        shop.send(2, &[Add(1)]);
        shop.run_for(millis(550));
        assert_eq!(shop.asked.len(), 1, "only the edit waits");
        shop.cluster.release();
    }
    shop.wait();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 1);
}

/// Since its restart, the home must look on its device for the twins of one edit in sixteen before it can merge that.
#[test]
fn a_turn_lasts_until_the_home_has_looked_for_its_deltas_twins() {
    let mut shop = Shop::new();
    let home = shop.entries[0];
    shop.click(home);
    shop.run_for(seconds(1));
    shop.cluster.restart(home);
    shop.run_for(seconds(10));
    shop.has_keys = true;
    shop.cluster.slow_reads(home, millis(5));
    for round in 1..100 {
        shop.send(1, &[Get(0), Set(0, 2 * round)]);
        shop.send(2, &[Get(0), Set(0, 2 * round + 1)]);
        shop.wait();
    }
    let found = shop.calls.iter().map(|it| &it.ended.as_ref().unwrap().1[0]);
    assert_eq!(HashSet::<_>::from_iter(found).len(), shop.calls.len());
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// The home has no cache, and a slow device.
#[test]
fn a_turn_lasts_until_the_home_has_merged_its_delta() {
    let mut shop = Shop::of(Shape {
        cache_bytes: 0,
        ..Shape::default()
    });
    let home = shop.entries[0];
    shop.cluster.isolate(&shop.entries.clone());
    shop.click(home);
    shop.run_for(seconds(5));
    shop.cluster.slow_reads(home, millis(5));
    shop.send(1, &[Get(0), Delete]);
    shop.send(2, &[Get(0), Delete]);
    shop.wait();
    let orders = shop.calls.iter().map(|it| &it.ended.as_ref().unwrap().1[1]);
    assert_eq!(
        orders.filter(|it| *it == ":1\r\n").count(),
        1,
        "{:?}",
        shop.calls
    );
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// The checkout's read has the first attempt, and its home only the second.
#[test]
fn a_checkout_that_is_overtaken_by_the_retry_of_an_add_gets_it_once() {
    let mut shop = Shop::new();
    let (home, entry) = (shop.entries[0], shop.entries[1]);
    let near = shop.entries.clone();
    let far = shop.cluster.hosts().find(|it| !near.contains(it)).unwrap();
    shop.cluster.hold(move |item| {
        (item.to == home && item.from != home && item.may_bring_write())
            || (item.from == home && !near.contains(&item.to) && item.may_bring_write())
            || (item.from == entry && item.saves_at_home())
    });
    shop.click(far);
    shop.run_for(millis(100));
    shop.send(1, &[Get(0), Delete]);
    shop.run_for(millis(80));
    shop.click(home);
    shop.run_for(millis(50));
    for item in shop.cluster.take_held() {
        if item.saves_at_home() {
            shop.cluster.deliver(item);
        }
    }
    shop.run_for(millis(100));
    shop.cluster.release();
    shop.wait();
    assert!(shop.cluster.counters().get("edits_overtaken") > 0);
    assert_eq!(shop.calls[0].ended.as_ref().unwrap().1[0], "$1\r\n1\r\n");
}

#[test]
fn an_edit_that_needs_its_turn_keeps_it_however_many_holds_lapse() {
    let mut shop = Shop::new();
    let slow = shop.entries[1];
    shop.send(1, &[SetIfAbsent(0, 100)]);
    for order in [Add(1), Add(1), Add(1), Add(1), SetIfAbsent(0, 200)] {
        (shop.cluster).hold(move |item| item.from == slow && item.saves_at_home());
        shop.run_for(millis(50));
        shop.send(2, &[order]);
        shop.run_for(millis(550));
        assert_eq!(shop.asked.len(), 1, "only the edit waits");
        shop.cluster.release();
    }
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

#[test]
fn commands_take_turns_at_a_home_whose_disk_is_slow_to_sync() {
    let mut shop = Shop::new();
    shop.cluster.slow_disk(shop.entries[0], seconds(5));
    shop.send(1, &[Add(0)]);
    shop.run_for(seconds(3));
    shop.send(1, &[Get(0), Delete]);
    shop.send(2, &[Get(0), Delete]);
    shop.assert_one_redis();
}

/// Only the stand-ins have the first `DEL`. The second repeats it, while the add reads its line.
#[test]
fn an_add_is_not_told_of_removed_units_whose_removal_a_later_edit_repeats() {
    // An add to a cart that has been emptied goes round again.
    for (pause, is_emptied) in (0..8).flat_map(|it| [(10 * it, false), (10 * it, true)]) {
        let mut shop = Shop::of(Shape {
            audit: false,
            partitions: 1,
            ..Shape::default()
        });
        shop.send(0, &[Set(0, 100)]);
        shop.run_for(seconds(1));
        let (stand_in, key) = (shop.entries[1], shop.key.clone());
        let read = Request::Read(Read::of(key.clone()).into());
        let Some(Reply::Found(found)) = shop.cluster.ask_unrecorded(stand_in, read) else {
            panic!("the read failed");
        };
        if !is_emptied {
            shop.click(stand_in);
            shop.run_for(seconds(1));
        }
        shop.cluster.isolate(&shop.entries.clone());
        let away = shop.cluster.isolate(&shop.entries[..1]);
        let clear = Write {
            context: Some(found.context()),
            ..Write::of(key, Edit::Cart(vec![cartwheel_causal::Change::Clear]))
        };
        crate::sharing::notice_the_cut(&mut shop.cluster, stand_in, &shop.key);
        let reply = shop
            .cluster
            .ask_unrecorded(stand_in, Request::Write(clear.into()));
        assert!(matches!(reply, Some(Reply::Saved(_))));

        shop.cluster
            .hold(|it| it.is_background() && it.carries_rows());
        shop.cluster.run_for(seconds(3));
        away.into_iter().for_each(|cut| shop.cluster.mend(cut));
        shop.run_for(seconds(10));

        shop.slow_down(1, 10);
        shop.send(1, &[Add(0)]);
        shop.run_for(millis(pause));
        shop.send(2, &[Delete]);
        shop.wait();
        shop.send(0, &[Length]);
        shop.wait();
        let reply = |call: usize| shop.calls[call].ended.as_ref().unwrap().1[0].trim_end();
        let came_first = reply(3) == ":0";
        let sum = if came_first && !is_emptied {
            ":2"
        } else {
            ":1"
        };
        assert_eq!(reply(1), sum, "after {pause} ms");
    }
}
