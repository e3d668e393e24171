//! `MOVED`, which is the only way to tell a cluster client that the slot map has changed.
//!
//! Any node serves any key, so it is only ever news. It is sent on the cluster port, which no plain client has heard of, and once
//! on each connection for each change. The command has not run, and its client sends it again.
//!
//! - It is given only to a command that came by itself, since some clients fail a pipeline that has one.
//! - Commands for the same slot get it too until all those before them have come again, or they would overtake one.
//! - One connection at a time does that for a slot, so a command that a pool sends again elsewhere is served.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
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
    board: Mutex<Board>,
}

#[derive(Default)]
struct Board {
    refuge: Option<Arc<str>>,
    /// When each slot last had a detour.
    detours: HashMap<u16, Instant>,
}

impl News {
    pub(super) fn announce(&self, refuge: Option<String>) {
        self.board.lock().unwrap().refuge = refuge.map(Arc::from);
        self.edition.fetch_add(1, Relaxed);
    }

    pub(super) fn has_audience(&self) -> bool {
        self.audience.load(Relaxed) > 0
    }

    fn begin_detour(&self, slot: u16, now: Instant) -> Option<Detour> {
        let Board { refuge, detours } = &mut *self.board.lock().unwrap();
        if (detours.get(&slot)).is_some_and(|began| now < *began + 2 * DETOUR) {
            return None;
        }
        detours.insert(slot, now);
        Some(Detour {
            slot,
            to: refuge.clone()?,
            ends: now + DETOUR,
            commands: Vec::new(),
            answered: 0,
        })
    }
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
}

struct Detour {
    slot: u16,
    to: Arc<str>,
    ends: Instant,
    /// The hashes of those that have yet to come again, and how many of them the client may know that of.
    commands: Vec<u64>,
    answered: usize,
}

impl<'a> Redirects<'a> {
    pub fn new(news: &'a News) -> Self {
        news.audience.fetch_add(1, Relaxed);
        Self {
            news,
            told: news.edition.load(Relaxed),
            detour: None,
        }
    }

    #[inline]
    pub fn has_news(&self) -> bool {
        self.detour.is_some() || self.told != self.news.edition.load(Relaxed)
    }

    /// The rest of the `MOVED` error, if this command is to get one. `slot` is `None` if it has no key.
    pub fn judge(
        &mut self,
        slot: Option<u16>,
        words: impl std::hash::Hash,
        arrival: Arrival,
        now: Instant,
    ) -> Option<String> {
        self.detour.take_if(|it| it.ends <= now);
        let edition = self.news.edition.load(Relaxed);
        if self.detour.is_none() && self.told != edition && arrival == Arrival::Alone {
            self.detour = Some(Box::new(self.news.begin_detour(slot?, now)?));
            self.told = edition;
        }
        let detour = self.detour.as_mut()?;
        if arrival != Arrival::Later {
            detour.answered = detour.commands.len();
        }
        let slot = slot.filter(|slot| *slot == detour.slot)?;
        let command = foldhash::fast::FixedState::default().hash_one(words);
        let known = &detour.commands[..detour.answered];
        if let Some(place) = known.iter().position(|it| *it == command) {
            // Any before it have gone another way.
            detour.answered -= detour.commands.drain(..=place).count();
            self.detour.take_if(|it| it.commands.is_empty());
            return None;
        }
        if detour.commands.len() < MAX_REMEMBERED {
            detour.commands.push(command);
        }
        Some(format!("{slot} {}", detour.to))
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
        news.announce(Some("east-1:16379".into()));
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
}
