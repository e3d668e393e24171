//! Founds a large cluster with little simulated work, for the scenarios that are not about founding.
//!
//! Left alone, hundreds of founders each learn the member list in many small steps, and redraw the ring at each. That
//! takes minutes to simulate. Here gossip is held back so that the list spreads in a few rounds, from one node.
//! Messages are only delayed or lost, so if the protocol stops suiting this script, founding is merely slow again.

use cartwheel_protocol::{Kind, Node};

use crate::{Cluster, Host, Item, millis, seconds};

/// The seed that everyone learns the member list from.
const HUB: Host = 0;
const SEEDS: usize = 5;
/// One round to learn the list, one to be founded, and one to learn the records that this changed. The rest are spare.
const MOST_ROUNDS: usize = 6;
/// An idle node sends about seven.
const QUIET_PACKETS_PER_SECOND: u64 = 10;
const LONGEST_WAIT_SECONDS: u32 = 120;

pub(super) fn found_quickly(cluster: &mut Cluster) {
    (0..SEEDS).for_each(|seed| cluster.start(seed));
    cluster.run_for(seconds(1));
    cluster.hold_if_any(|item| !is_introduction(item));
    cluster.hosts().for_each(|host| cluster.start(host));

    let mut postponed = Vec::new();
    for _ in 0..MOST_ROUNDS {
        gossip_through_hub(cluster, &mut postponed);
        let digest = |host| cluster.node(host).map(|node| node.members().digest());
        let is_founded = |host| {
            cluster
                .node(host)
                .map(Node::status)
                .is_some_and(|status| status.founded)
        };
        if cluster
            .hosts()
            .all(|host| digest(host) == digest(HUB) && is_founded(host))
        {
            break;
        }
    }
    cluster.release();
    postponed.into_iter().for_each(|item| cluster.deliver(item));
    cluster.settle();
    wait_for_quiet(cluster);
}

/// The delays have made peers look slow to each other. The pings that this causes must not count as steady traffic,
/// and a node that rations its pings takes a while over them.
fn wait_for_quiet(cluster: &mut Cluster) {
    for _ in 0..LONGEST_WAIT_SECONDS {
        let before = cluster.wire_counts().packets;
        cluster.run_for(seconds(1));
        if cluster.wire_counts().packets - before
            <= QUIET_PACKETS_PER_SECOND * cluster.hosts().len() as u64
        {
            return;
        }
    }
}

/// The hub hears from everyone. Then each node gets the hub's latest answer, and asks the hub for what it lacks. All
/// other gossip is lost, and so are the channel's packets, which it sends again. The rest is postponed.
fn gossip_through_hub(cluster: &mut Cluster, postponed: &mut Vec<Item>) {
    cluster.hold_if_any(|item| !is_introduction(item));
    cluster.run_for(millis(600));
    let mut answers = take_gossip(cluster, postponed);
    answers.retain(|item| item.from == HUB && item.perhaps().answers_ping());
    answers.reverse();
    answers.sort_by_key(|item| item.to);
    answers.dedup_by_key(|item| item.to);

    let is_with_hub = |item: &Item| item.from == HUB || item.to == HUB;
    cluster.hold_if_any(move |item| {
        !((item.is(Kind::Buckets) || item.carries_news_of_members()) && is_with_hub(item))
    });
    answers.into_iter().for_each(|item| cluster.deliver(item));
    cluster.run_for(millis(200));
    take_gossip(cluster, postponed);
}

fn take_gossip(cluster: &mut Cluster, postponed: &mut Vec<Item>) -> Vec<Item> {
    let mut held = cluster.take_held();
    postponed.extend(held.extract_if(.., |item| {
        !item.perhaps().is_gossip() && !item.perhaps().is(Kind::Channel)
    }));
    held
}

/// A node believes no seed until it has had some testimony.
fn is_introduction(item: &Item) -> bool {
    (item.pings() && item.to == HUB) || item.is(Kind::Question) || item.is(Kind::Testimony)
}
