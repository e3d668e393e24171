//! The address at which a node tells its peers to find it.
//!
//! `--advertise-peer` may be a name. A cache can give that its old address for a while after the node has moved, so the
//! node goes on looking it up.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cartwheel_runtime::{Endpoint, Handle};

use super::Args;

/// A container's name is often published only once it runs.
const NAME_PATIENCE: Duration = Duration::from_secs(60);
/// A move closes every connection, and a name's answers may take turns. So a node is slow to follow one.
const MOVE_PATIENCE: Duration = Duration::from_secs(60);
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// Where other nodes find one that listens at `bound`.
pub fn find(args: &Args, bound: SocketAddr) -> Result<SocketAddr> {
    if let Some(given) = &args.advertise_peer {
        return look_up(given, bound);
    }
    if !bound.ip().is_unspecified() {
        return Ok(bound);
    }
    // Connecting a datagram socket sends nothing. It only asks the kernel for the route.
    let ip_towards = |seed| {
        let probe = UdpSocket::bind((bound.ip(), 0)).ok()?;
        probe.connect(seed).ok()?;
        Some(probe.local_addr().ok()?.ip())
    };
    let seeds = args.seed.iter().flat_map(|seed| seed.addresses(bound));
    let ips = (seeds.filter(|seed| !seed.ip().is_unspecified())).filter_map(ip_towards);
    let ip = ips.min_by_key(|ip| ip.is_loopback()).context(
        "--peer-addr is a wildcard, and no seed shows which IP the other nodes can reach: \
         give --advertise-peer HOST:PORT",
    )?;
    Ok(SocketAddr::new(ip, bound.port()))
}

fn look_up(given: &Endpoint, bound: SocketAddr) -> Result<SocketAddr> {
    let began = Instant::now();
    loop {
        if let Some(addr) = choose(&given.addresses(bound), bound, None) {
            return Ok(addr);
        }
        let complaint = format!("--advertise-peer {given} has no address like {bound}");
        ensure!(
            given.is_name() && began.elapsed() < NAME_PATIENCE,
            complaint
        );
        tracing::warn!("{complaint}; still trying");
        sleep(Duration::from_secs(1));
    }
}

/// Stops the node once `name` says that it is elsewhere than at `current`, and returns where.
pub async fn stop_on_move(
    name: Option<Endpoint>,
    bound: SocketAddr,
    current: Option<SocketAddr>,
    handle: Handle,
) -> Option<SocketAddr> {
    let addresses = name.filter(Endpoint::is_name)?.follow(bound);
    let mut whereabouts = Whereabouts {
        bound,
        current: current?,
        doubted_since: None,
    };
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        if let Some(address) = whereabouts.review(&addresses.borrow(), Instant::now()) {
            tracing::warn!(%address, "--advertise-peer has another address now, so the node starts again with it");
            handle.stop();
            return Some(address);
        }
    }
}

struct Whereabouts {
    bound: SocketAddr,
    current: SocketAddr,
    /// Since when every look-up has said that the node is elsewhere.
    doubted_since: Option<Instant>,
}

impl Whereabouts {
    /// Where to move now, given the name's `addresses`.
    fn review(&mut self, addresses: &BTreeSet<SocketAddr>, now: Instant) -> Option<SocketAddr> {
        let since = self.doubted_since.take().unwrap_or(now);
        let better =
            choose(addresses, self.bound, Some(self.current)).filter(|it| *it != self.current)?;
        self.doubted_since = Some(since);
        let is_sure = is_own(better, self.bound) && !is_own(self.current, self.bound);
        (is_sure || now - since >= MOVE_PATIENCE).then_some(better)
    }
}

/// Whether `addr` surely leads to the node that listens at `bound`.
fn is_own(addr: SocketAddr, bound: SocketAddr) -> bool {
    match bound.ip().is_unspecified() {
        true => !addr.ip().is_loopback() && UdpSocket::bind((addr.ip(), 0)).is_ok(),
        false => addr.ip() == bound.ip(),
    }
}

/// The best of a name's `addresses`. A node gives up no address that is surely its own for one that may not be: the name
/// may have passed to its successor, or a second cache may be behind the first.
fn choose(
    addresses: &BTreeSet<SocketAddr>,
    bound: SocketAddr,
    current: Option<SocketAddr>,
) -> Option<SocketAddr> {
    let usable = addresses.iter().filter(|it| !it.ip().is_unspecified());
    // Of equals, the last is taken.
    (usable.rev().copied().chain(current)).max_by_key(|it| {
        (
            is_own(*it, bound),
            addresses.contains(it),
            !it.ip().is_loopback(),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_follows_its_name_but_never_away_from_its_own_address() {
        let at = |host: u8| SocketAddr::from(([127, 0, 0, host], 7000));
        for (story, addresses, current, chosen) in [
            ("one of several is its own", &[1, 5, 9][..], None, 5),
            ("the cache has caught up", &[5], Some(1), 5),
            ("the name has both for a while", &[1, 5], Some(1), 5),
            ("the name is its successor's", &[9], Some(5), 5),
            ("behind NAT, it has moved", &[2], Some(1), 2),
            ("behind NAT, it has gained one", &[1, 2, 3], Some(2), 2),
        ] {
            let addresses = addresses.iter().copied().map(at).collect();
            let found = choose(&addresses, at(5), current.map(at));
            assert_eq!(found, Some(at(chosen)), "{story}");
        }
    }

    #[test]
    fn a_name_whose_answers_take_turns_moves_no_node() {
        let at = |host: u8| SocketAddr::from(([127, 0, 0, host], 7000));
        let second_of_move = |answer: fn(u64) -> u8| {
            let mut whereabouts = Whereabouts {
                bound: at(5),
                current: at(1),
                doubted_since: None,
            };
            let start = Instant::now();
            (0..3600).find(|second| {
                let now = start + Duration::from_secs(*second);
                let addresses = BTreeSet::from([at(answer(*second))]);
                whereabouts.review(&addresses, now).is_some()
            })
        };
        assert_eq!(second_of_move(|it| if it % 40 < 30 { 2 } else { 1 }), None);
        assert_eq!(second_of_move(|_| 2), Some(MOVE_PATIENCE.as_secs()));
        assert_eq!(second_of_move(|_| 5), Some(0));
    }
}
