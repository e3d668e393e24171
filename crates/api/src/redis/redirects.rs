//! `MOVED`, which is the only way to tell a cluster client that the slot map has changed.
//!
//! Any node serves any key, so it is only ever news. It is sent on the cluster port, which no plain client has heard of, and once
//! on each connection for each change. The command has not run, and its client sends it again.
//!
//! - It is given only to a command that came by itself, since some clients fail a pipeline that has one.
//! - Commands for the same slot get it too until all those before them have come again, or they would overtake one.
//! - Of the commands for that slot that come together, all get it or none, since they may be a pipeline.
//! - One connection at a time does that for a slot. A command that a pool sends again on another is served, and has come again.
//! - A [proxy](super::proxies) gets none.
//! - A client that would close the connection, with writes under way on it, is sent to a neighbour.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;

/// A client that has not sent a command again on the same connection by then has used another.
const DETOUR: Duration = Duration::from_secs(1);
/// Of the commands in one detour, so many are known again.
const MAX_REMEMBERED: usize = 1024;

/// What a node has to tell its cluster clients.
#[derive(Default)]
pub struct News {
    edition: AtomicU64,
    audience: AtomicUsize,
    /// Some connection's detour may still await a command.
    has_detours: AtomicBool,
    board: Mutex<Board>,
}

#[derive(Default)]
struct Board {
    /// Where redirected commands may go, the best first.
    refuges: Vec<Refuge>,
    /// When each slot's last detour began, and what it awaits while it lasts.
    detours: HashMap<u16, (Instant, Weak<Mutex<Awaited>>)>,
}

pub(super) struct Refuge {
    pub address: Arc<str>,
    pub is_here: bool,
}

impl News {
    pub(super) fn set_refuges(&self, refuges: Vec<Refuge>) {
        self.board.lock().unwrap().refuges = refuges;
    }

    pub(super) fn announce(&self) {
        self.edition.fetch_add(1, Relaxed);
    }

    pub(super) fn has_audience(&self) -> bool {
        self.audience.load(Relaxed) > 0
    }

    /// Call now and then.
    pub(super) fn forget_old_detours(&self, now: Instant) {
        let detours = &mut self.board.lock().unwrap().detours;
        detours.retain(|_, (began, _)| now < *began + 2 * DETOUR);
        self.has_detours.store(!detours.is_empty(), Relaxed);
    }

    fn begin_detour(&self, slot: u16, must_leave: bool, now: Instant) -> Option<Detour> {
        let Board { refuges, detours } = &mut *self.board.lock().unwrap();
        if (detours.get(&slot)).is_some_and(|(began, _)| now < *began + 2 * DETOUR) {
            return None;
        }
        let best = refuges.iter().min_by_key(|it| must_leave && it.is_here)?;
        let (to, awaited) = (best.address.clone(), Arc::default());
        detours.insert(slot, (now, Arc::downgrade(&awaited)));
        self.has_detours.store(true, Relaxed);
        Some(Detour {
            slot,
            to,
            ends: now + DETOUR,
            awaited,
            moves_burst: None,
        })
    }

    /// A command is served by a connection that has no detour for its slot.
    fn note_served(&self, slot: u16, words: impl Hash) {
        let detours = &self.board.lock().unwrap().detours;
        if let Some(awaited) = detours.get(&slot).and_then(|(_, it)| it.upgrade()) {
            let (awaited, command) = (&mut awaited.lock().unwrap(), hash_of(words));
            if let Some(place) = awaited.iter().position(|it| *it == command) {
                awaited.remove(place);
            }
        }
    }
}

fn hash_of(words: impl Hash) -> u64 {
    foldhash::fast::FixedState::default().hash_one(words)
}

/// How a command came in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    Alone,
    First,
    Later,
}

/// One connection to the cluster port.
pub struct Redirects<'a> {
    news: &'a News,
    told: u64,
    detour: Option<Box<Detour>>,
    spared_until: Option<Instant>,
    pub library: Library,
}

/// What `CLIENT SETINFO` has told of the client.
#[derive(Default)]
pub struct Library {
    is_named: bool,
    is_ioredis: bool,
    major_version: Option<u32>,
}

impl Library {
    pub fn learn(&mut self, attribute: &[u8], value: &[u8]) {
        self.is_named = true;
        if attribute.eq_ignore_ascii_case(b"lib-name") {
            self.is_ioredis = value.starts_with(b"ioredis");
        } else if attribute.eq_ignore_ascii_case(b"lib-ver") {
            let version = String::from_utf8_lossy(value);
            self.major_version = version.split('.').next().and_then(|it| it.parse().ok());
        }
    }

    /// Whether it takes a `MOVED` to the same node for a stale connection, and half closes that.
    fn reconnects(&self) -> bool {
        self.is_ioredis && self.major_version.is_none_or(|it| it >= 6)
    }
}

struct Detour {
    slot: u16,
    to: Arc<str>,
    ends: Instant,
    awaited: Arc<Mutex<Awaited>>,
    /// What became of the first command for the slot, among those that are coming in together.
    moves_burst: Option<bool>,
}

/// The hashes of the commands that have yet to come again, in their order.
type Awaited = Vec<u64>;

impl Detour {
    fn is_over(&self, now: Instant) -> bool {
        self.moves_burst != Some(true)
            && (self.ends <= now || self.awaited.lock().unwrap().is_empty())
    }

    fn moves(&mut self, command: u64) -> bool {
        let awaited = &mut self.awaited.lock().unwrap();
        let place = awaited.iter().position(|it| *it == command);
        let moves = *self.moves_burst.get_or_insert(place.is_none());
        match (moves, place) {
            (true, _) if awaited.len() < MAX_REMEMBERED => awaited.push(command),
            // Any before it have gone to another node.
            (false, Some(place)) => _ = awaited.drain(..=place),
            _ => {}
        }
        moves
    }
}

impl<'a> Redirects<'a> {
    pub fn new(news: &'a News) -> Self {
        news.audience.fetch_add(1, Relaxed);
        Self {
            news,
            told: news.edition.load(Relaxed),
            detour: None,
            spared_until: None,
            library: Library::default(),
        }
    }

    #[inline]
    pub fn has_news(&self) -> bool {
        self.detour.is_some()
            || self.news.has_detours.load(Relaxed)
            || self.told != self.news.edition.load(Relaxed)
    }

    /// Whether it may be a proxy's, given `until` when its address is taken for one. Its news keeps.
    pub fn is_spared(&mut self, until: impl FnOnce() -> Option<Instant>, now: Instant) -> bool {
        if self.spared_until < Some(now) && self.detour.is_none() && !self.library.is_named {
            self.spared_until = until();
        }
        self.spared_until > Some(now)
    }

    /// The rest of the `MOVED` error, if this command is to get one. `slot` is `None` if it has no key.
    pub fn judge(
        &mut self,
        slot: Option<u16>,
        words: impl Hash,
        arrival: Arrival,
        now: Instant,
    ) -> Option<String> {
        if let Some(detour) = self.detour.as_mut().filter(|_| arrival != Arrival::Later) {
            detour.moves_burst = None;
        }
        self.detour.take_if(|it| it.is_over(now));
        let (slot, edition) = (slot?, self.news.edition.load(Relaxed));
        if self.detour.is_none()
            && self.told != edition
            && arrival == Arrival::Alone
            && let Some(detour) = self.news.begin_detour(slot, self.library.reconnects(), now)
        {
            (self.detour, self.told) = (Some(Box::new(detour)), edition);
        }
        let Some(detour) = self.detour.as_mut().filter(|it| it.slot == slot) else {
            self.news.note_served(slot, words);
            return None;
        };
        let moved = (detour.moves(hash_of(words))).then(|| format!("{slot} {}", detour.to));
        self.detour.take_if(|it| it.is_over(now));
        moved
    }
}

impl Drop for Redirects<'_> {
    fn drop(&mut self) {
        self.news.audience.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::Arrival::{Alone, First, Later};
    use super::*;

    fn after_a_change<const N: usize>(news: &News) -> [Redirects<'_>; N] {
        let connections = [(); N].map(|()| Redirects::new(news));
        let refuges = [("east-1:16379", true), ("east-2:16379", false)];
        news.announce();
        news.set_refuges(Vec::from(refuges.map(|(address, is_here)| Refuge {
            address: address.into(),
            is_here,
        })));
        connections
    }

    #[test]
    fn a_change_redirects_one_command_that_came_alone() {
        let (news, now) = (News::default(), Instant::now());
        let [mut client] = after_a_change(&news);
        assert!(!Redirects::new(&news).has_news());
        let mut send = |slot, words, arrival| client.judge(slot, words, arrival, now);
        assert_eq!(send(Some(7), "GET", First), None);
        assert_eq!(send(Some(7), "DEL", Later), None);
        assert_eq!(send(None, "PING", Alone), None);
        assert_eq!(send(Some(7), "GET", Alone).unwrap(), "7 east-1:16379");
        assert_eq!(send(Some(7), "GET", Alone), None);
        assert!(client.detour.is_none() && client.told == news.edition.load(Relaxed));
        news.forget_old_detours(now + 2 * DETOUR);
        assert!(!client.has_news());
    }

    #[test]
    fn no_command_overtakes_one_that_was_redirected() {
        let (news, now) = (News::default(), Instant::now());
        let [mut client] = after_a_change(&news);
        let mut is_moved =
            |slot, words, arrival| client.judge(Some(slot), words, arrival, now).is_some();
        assert!(is_moved(7, "HGETALL", Alone));
        assert!(is_moved(7, "DEL", First) && is_moved(7, "DEL", Later));
        assert!(!is_moved(8, "GET", Later));
        assert!(!is_moved(7, "HGETALL", First) && !is_moved(7, "DEL", Later));
    }

    #[test]
    fn a_new_command_does_not_slip_between_two_that_come_again() {
        let (news, now) = (News::default(), Instant::now());
        let [mut client] = after_a_change(&news);
        let sent = ["GET", "DEL", "GET", "SET", "DEL", "SET"].into_iter();
        let served = sent.filter(|it| client.judge(Some(7), it, Alone, now).is_none());
        assert_eq!(Vec::from_iter(served), ["GET", "DEL", "SET"]);
        assert!(client.detour.is_none() && client.told == news.edition.load(Relaxed));
        news.forget_old_detours(now + 2 * DETOUR);
        assert!(!client.has_news());
    }

    #[test]
    fn a_command_that_a_pool_sends_again_on_another_connection_is_served() {
        let (news, now) = (News::default(), Instant::now());
        let [mut first, mut second] = after_a_change(&news);
        assert!(first.judge(Some(7), "GET", Alone, now).is_some());
        assert!(second.judge(Some(7), "GET", Alone, now).is_none());
        assert!(first.judge(Some(7), "SET", Alone, now + DETOUR).is_none());
    }

    #[test]
    fn a_pipelines_commands_for_one_slot_are_all_redirected_or_all_served() {
        for (before, pipeline, gap) in [
            (&["HSET"][..], ["DEL", "HSET"], Duration::ZERO),
            (
                &["HINCRBY", "HGETALL"],
                ["HINCRBY", "EXPIRE"],
                Duration::ZERO,
            ),
            (&["HGETALL"], ["DEL", "HSET"], DETOUR),
        ] {
            let (news, now) = (News::default(), Instant::now());
            let [mut client] = after_a_change(&news);
            for words in before {
                assert!(client.judge(Some(7), words, Alone, now).is_some());
            }
            let first = client.judge(Some(7), pipeline[0], First, now);
            assert_eq!(client.judge(Some(7), pipeline[1], Later, now + gap), first);
        }
    }

    #[test]
    fn a_pipeline_is_served_once_a_pool_has_sent_the_redirected_command_again() {
        let (news, now) = (News::default(), Instant::now());
        let [mut first] = after_a_change(&news);
        assert!(first.judge(Some(7), "GET", Alone, now).is_some());
        let mut second = Redirects::new(&news);
        assert!(second.has_news() && second.judge(Some(7), "GET", Alone, now).is_none());
        assert_eq!(first.judge(Some(7), "SET", First, now), None);
    }

    #[test]
    fn only_a_client_that_would_close_its_connection_is_sent_to_a_neighbour() {
        for (name, version, to) in [
            ("ioredis", "6.2.0", "7 east-2:16379"),
            ("ioredis", "5.11.1", "7 east-1:16379"),
            ("Lettuce", "6.8.0", "7 east-1:16379"),
        ] {
            let news = News::default();
            let [mut client] = after_a_change(&news);
            client.library.learn(b"LIB-VER", version.as_bytes());
            client.library.learn(b"LIB-NAME", name.as_bytes());
            assert_eq!(
                client.judge(Some(7), "GET", Alone, Instant::now()).unwrap(),
                to
            );
        }
    }
}
