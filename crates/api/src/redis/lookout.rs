//! Notices the changes of the slot map that this node is to [announce](super::redirects).
//!
//! A cluster client talks to every node, and one `MOVED` makes it fetch the whole map. So a node watches only itself and the next
//! few members of its data center. What a change costs then does not grow with the cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cartwheel_protocol::Node;
use cartwheel_ring::{Member, Phase};
use cartwheel_runtime::{Handle, Stopped};

use super::RedisAddress;
use super::redirects::News;
use crate::options::split;

const WATCHED: usize = 3;
const LOOK: Duration = Duration::from_millis(100);
const LOOKS_PER_PING: u64 = 5;
/// A node that is only slow must not have the clients fetch the map again and again.
const GONE_AFTER: Duration = Duration::from_secs(1);
/// Each change is announced once more, for a client that asked a node which had yet to hear of it. Lettuce heeds one `MOVED` in 30 s.
const REMINDER: Duration = Duration::from_secs(35);

/// The watched members that answer, this node first.
#[derive(PartialEq)]
struct Picture(Vec<Arc<Member>>);

/// Runs until the node stops. It sends nothing unless a cluster client is connected.
pub async fn keep_lookout(handle: Handle, news: Arc<News>) -> Result<(), Stopped> {
    let (mut last, mut reminder) = (None, None);
    for look in 0.. {
        let pings = news.has_audience() && look % LOOKS_PER_PING == 0;
        let picture = handle.with_node(move |node, now| {
            let mut members = watched(node);
            for other in members.iter().skip(1).filter(|_| pings) {
                node.hail(now, other.id());
            }
            members.retain(|it| node.silence_of(it.id()) < GONE_AFTER);
            Picture(members)
        });
        let (picture, now) = (picture.await?, Instant::now());
        if last.as_ref() != Some(&picture) {
            news.announce(picture.refuge());
            reminder = news.has_audience().then_some(now + REMINDER);
        } else if reminder.take_if(|at| *at <= now).is_some() {
            news.announce(picture.refuge());
        }
        last = Some(picture);
        tokio::time::sleep(LOOK).await;
    }
    Ok(())
}

fn watched(node: &Node) -> Vec<Arc<Member>> {
    let Some(me) = node.members().get(node.id()) else {
        return Vec::new();
    };
    let present = node.members().present();
    let mut others = Vec::from_iter(
        present.filter(|(id, it)| *id != node.id() && it.dc == me.dc && it.redis_addr.is_some()),
    );
    others.sort_unstable_by_key(|(id, _)| id.0.wrapping_sub(node.id().0));
    let nearest = others.into_iter().take(WATCHED).map(|(_, it)| it);
    [me].into_iter().chain(nearest).cloned().collect()
}

impl Picture {
    /// Where a redirected command is to go: back here, since the client surely knows this node, unless it is leaving.
    fn refuge(&self) -> Option<String> {
        let staying = self.0.iter().find(|it| it.phase == Phase::Active)?;
        let address = RedisAddress::of(staying)?.cluster;
        split(&address).map(|(host, port)| format!("{host}:{port}"))
    }
}
