//! Finding the proxies, which must get no `MOVED`: Envoy gives that to its own clients, and fetches the map every five seconds instead.
//!
//! It asks any one node, on a connection that stays open and sends nothing else. That node tells its data center to spare the
//! address until the next such request is overdue. A client that only looks like that, and does not ask again, gets its news then.
//! A node that has just started asks a few neighbours what they know, with a message that names no address.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use cartwheel_protocol::{Level, Node};
use cartwheel_runtime::{Handle, Stopped, Topic};
use foldhash::HashMap;
use rand::seq::IndexedRandom;

/// A connection that is still open and silent this long after its request has stayed so.
const STAYS: Duration = Duration::from_millis(400);
const LOOK: Duration = Duration::from_millis(100);
/// An address is spared for as long as it has been asking, within these. So one that goes on is seldom announced.
const SHORTEST: Duration = Duration::from_secs(7);
const LONGEST: Duration = Duration::from_secs(60);
/// A new node asks one neighbour at each of its first looks, since any may be down, or new too.
const FIRST_QUESTIONS: usize = 6;
/// Of addresses, and of connections that are being watched. Others are taken for clients.
const MOST: usize = 16_384;

#[derive(Default)]
pub struct Proxies(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Since when each has been spared, and until when.
    spared: HashMap<IpAddr, (Instant, Instant)>,
    /// The requests for the map whose connections may yet close, or send something else.
    watched: Vec<(Instant, Weak<IpAddr>)>,
}

impl Proxies {
    /// Call for each `CLUSTER SLOTS` on a connection that has sent no other command. Drop its `source` when it does.
    pub fn note_request(&self, source: &Arc<IpAddr>) {
        let watched = &mut self.0.lock().unwrap().watched;
        if watched.len() < MOST {
            watched.push((Instant::now(), Arc::downgrade(source)));
        }
    }

    pub fn spared_until(&self, source: IpAddr) -> Option<Instant> {
        self.0.lock().unwrap().spared.get(&source).map(|it| it.1)
    }

    pub fn count(&self) -> usize {
        self.0.lock().unwrap().spared.len()
    }

    /// Runs until the node stops.
    pub async fn follow(&self, handle: &Handle) -> Result<(), Stopped> {
        let mut asides = (handle.asides(Topic::Proxies)).expect("they are followed once");
        let mut looks = tokio::time::interval(LOOK);
        let tell = |member, news: &[(IpAddr, Duration)]| {
            let bytes = postcard::to_stdvec(news).expect("it can be written to memory");
            handle.send_aside(Topic::Proxies, member, &bytes);
        };
        let mut questions = FIRST_QUESTIONS;
        loop {
            tokio::select! {
                aside = asides.recv() => {
                    let (sender, bytes) = aside.ok_or(Stopped)?;
                    let news: Vec<_> = postcard::from_bytes(&bytes).unwrap_or_default();
                    let (mut known, now) = (self.0.lock().unwrap(), Instant::now());
                    if news.is_empty() && !known.spared.is_empty() {
                        tell(sender, &known.all(now));
                    }
                    news.into_iter().for_each(|(source, time)| known.spare(source, time, now));
                }
                _ = looks.tick() => {
                    let news = self.0.lock().unwrap().review(Instant::now());
                    if (!news.is_empty() || questions > 0) && handle.level().of_protocol() >= Level::V13 {
                        let members = handle.with_node(|node, _| neighbours(node)).await?;
                        if !news.is_empty() {
                            members.iter().for_each(|it| tell(*it, &news));
                        }
                        if questions > 0 {
                            questions -= 1;
                            members.choose(&mut rand::rng()).into_iter().for_each(|it| tell(*it, &[]));
                        }
                    }
                }
            }
        }
    }
}

fn neighbours(node: &Node) -> Vec<cartwheel_ring::NodeId> {
    let dc = node.members().get(node.id()).map(|it| &it.dc);
    let others = node
        .members()
        .present()
        .filter(|(id, it)| *id != node.id() && Some(&it.dc) == dc);
    others.map(|it| it.0).collect()
}

impl Known {
    fn spare(&mut self, source: IpAddr, time: Duration, now: Instant) {
        if self.spared.len() < MOST || self.spared.contains_key(&source) {
            let (_, until) = self.spared.entry(source).or_insert((now, now));
            *until = (*until).max(now + time.min(LONGEST));
        }
    }

    /// With how much longer each is spared.
    fn all(&self, now: Instant) -> Vec<(IpAddr, Duration)> {
        let left = |(source, (_, until)): (&IpAddr, &(Instant, Instant))| (*source, *until - now);
        self.spared.iter().map(left).collect()
    }

    /// Gives the addresses that the other nodes are to spare, and for how long.
    fn review(&mut self, now: Instant) -> Vec<(IpAddr, Duration)> {
        self.spared.retain(|_, (_, until)| now < *until);
        let due = self
            .watched
            .extract_if(.., |(asked, _)| *asked + STAYS <= now);
        let sources = Vec::from_iter(due.filter_map(|(_, source)| source.upgrade()));
        let mut news = Vec::new();
        for source in sources {
            let (since, until) = self.spared.get(&source).copied().unwrap_or((now, now));
            let time = (now - since).clamp(SHORTEST, LONGEST);
            if until + STAYS < now + SHORTEST.max(time / 2) {
                self.spare(*source, time, now);
                news.push((*source, time));
            }
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_spared_while_it_polls_and_is_seldom_announced() {
        let (mut known, began) = (Known::default(), Instant::now());
        let [proxy, client] = [1, 2].map(|it| Arc::new(IpAddr::from([10, 0, 0, it])));
        known.watched.push((began, Arc::downgrade(&client)));
        drop(client);
        let mut announcements = 0;
        for second in 0..700 {
            let now = began + Duration::from_secs(second);
            if second % 5 == 0 && second < 600 {
                known.watched.push((now, Arc::downgrade(&proxy)));
            }
            announcements += known.review(now + STAYS).len();
            assert!(second >= 600 || Vec::from_iter(known.spared.keys()) == [&*proxy]);
        }
        assert!(
            known.spared.is_empty() && announcements < 30,
            "{announcements}"
        );
    }
}
