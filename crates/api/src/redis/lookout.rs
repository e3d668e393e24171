//! Notices the changes of the slot map that this node is to [announce](super::redirects).
//!
//! A cluster client talks to every node, and one `MOVED` makes it fetch the whole map. So a node watches only itself and the next
//! few members of its data center. What a change costs then does not grow with the cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cartwheel_protocol::Node;
use cartwheel_ring::{Member, NodeId, Phase};
use cartwheel_runtime::{Handle, Stopped};

use super::RedisAddress;
use super::redirects::{News, Refuge};
use crate::options::split;

const WATCHED: usize = 3;
const LOOK: Duration = Duration::from_millis(100);
const LOOKS_PER_PING: u64 = 5;
/// A node that is only slow must not have the clients fetch the map again and again.
const GONE_AFTER: Duration = Duration::from_secs(1);
/// Each change is announced once more, for a client that asked a node which had yet to hear of it. Lettuce heeds one `MOVED` in 30 s.
const REMINDER: Duration = Duration::from_secs(35);

/// A leaver sends nobody to its neighbour until that has had this long to hear of the leave.
const NOTICE: Duration = Duration::from_millis(300);
/// A command that a leaver has sent on has arrived by then.
const LAST_ARRIVAL: Duration = Duration::from_secs(1);

/// The nearest members of this data center that answer.
struct Picture {
    /// This node and those after it.
    watched: Vec<Arc<Member>>,
    /// The one before it is leaving, and so sends commands here.
    takes_refugees: bool,
    /// Those of the watched that are stopping.
    closed: Vec<NodeId>,
}

/// Runs until the node stops. It sends nothing unless a cluster client is connected.
pub async fn keep_lookout(handle: Handle, news: Arc<News>) -> Result<(), Stopped> {
    let (mut last, mut reminder, mut quiet_until) = (None, None, Instant::now());
    let (mut was_leaving, mut watched) = (false, Vec::new());
    for look in 0.. {
        let pings = news.has_audience() && look % LOOKS_PER_PING == 0;
        let were_watched = watched.clone();
        let picture = handle.with_node(move |node, now| {
            let all = data_center(node);
            let mut answers = |member: &Arc<Member>| {
                if pings && member.id() != node.id() {
                    node.hail(now, member.id());
                }
                // One that stops is announced only once it is gone, since a client may drop the connections that it is still answering.
                let is_starting = node.has_closed_ports(member.id())
                    && member.id() != node.id()
                    && !were_watched.contains(&member.id());
                node.silence_of(member.id()) < GONE_AFTER && !is_starting
            };
            let watched = Vec::from_iter(
                all.iter()
                    .take(1 + WATCHED)
                    .filter(|it| answers(it))
                    .cloned(),
            );
            let mut before = all.iter().skip(1).rev().take(WATCHED);
            let takes_refugees = before.clone().any(is_leaving)
                && before.find(|it| answers(it)).is_some_and(is_leaving);
            let ids = watched.iter().map(|it| it.id());
            Picture {
                closed: ids
                    .filter(|it| *it != node.id() && node.has_closed_ports(*it))
                    .collect(),
                watched,
                takes_refugees,
            }
        });
        let (picture, now) = (picture.await?, Instant::now());
        watched = Vec::from_iter(picture.watched.iter().map(|it| it.id()));
        let leaves = picture.watched.first().is_some_and(is_leaving);
        if std::mem::replace(&mut was_leaving, leaves) != leaves {
            quiet_until = now + NOTICE;
        } else if picture.takes_refugees && !leaves {
            // Redisson takes a second `MOVED` to one address for a loop. The leaver tells the clients meanwhile.
            quiet_until = now + LAST_ARRIVAL;
        }
        let is_quiet = now < quiet_until;
        news.set_refuges(picture.refuges().filter(|_| !is_quiet).collect());
        let state = Some((picture.watched, is_quiet));
        if last != state {
            news.announce();
            reminder = news.has_audience().then_some(now + REMINDER);
        } else if reminder.take_if(|at| *at <= now).is_some() {
            news.announce();
        }
        last = state;
        news.forget_old_detours(now);
        tokio::time::sleep(LOOK).await;
    }
    Ok(())
}

fn is_leaving(member: &Arc<Member>) -> bool {
    member.phase != Phase::Active
}

/// Its members that speak the Redis protocol, in a circle that begins with this node.
fn data_center(node: &Node) -> Vec<Arc<Member>> {
    let Some(me) = node.members().get(node.id()) else {
        return Vec::new();
    };
    let present = node.members().present();
    let mut others = Vec::from_iter(
        present.filter(|(id, it)| *id != node.id() && it.dc == me.dc && it.redis_addr.is_some()),
    );
    others.sort_unstable_by_key(|(id, _)| id.0.wrapping_sub(node.id().0));
    let others = others.into_iter().map(|(_, it)| it);
    [me].into_iter().chain(others).cloned().collect()
}

impl Picture {
    /// Where a redirected command may go. Back here is best, since the client surely knows this node, unless it is leaving.
    fn refuges(&self) -> impl Iterator<Item = Refuge> {
        let staying = self
            .watched
            .iter()
            .zip(0..)
            .filter(|it| !is_leaving(it.0) && !self.closed.contains(&it.0.id()));
        staying.filter_map(|(member, place)| {
            let address = RedisAddress::of(member)?.cluster;
            split(&address).map(|(host, port)| Refuge {
                address: format!("{host}:{port}").into(),
                is_here: place == 0,
            })
        })
    }
}
