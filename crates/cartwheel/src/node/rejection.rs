//! Notices that the other nodes will not talk to this one.
//!
//! A node answers a wrong cluster file with silence, as a dead node would. The difference is that its peer port still
//! takes TCP connections. So a node that reaches no member tries a few of their ports, and if one is open it stops
//! calling itself ready. A node whose peers are merely down, paused or cut off stays ready: it may be the first of its cluster.
//!
//! The nodes of one machine share a cluster file, and so reach each other however wrong it is. They do not count.
//!
//! A rejected node that has never been in a cluster also refuses writes, since no cluster might ever take them from it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cartwheel_runtime::{Endpoint, Handle};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An open port must stay silent for so many checks in a row, which is ample for a handshake.
const CHECKS_TO_CONCLUDE: u32 = 8;
const PORTS_TRIED: usize = 3;

/// Where this node listens for peers, and where it tells them that it does.
#[derive(Clone, Copy)]
pub struct OwnAddresses {
    pub bound: SocketAddr,
    pub advertised: Option<SocketAddr>,
}

/// Whether an open port is silent, but has not been so for long enough to tell, while the machine's nodes could confirm
/// writes among themselves.
#[derive(Clone, Default)]
pub struct Suspicion(Arc<AtomicBool>);

impl Suspicion {
    pub fn is_pending(&self) -> bool {
        self.0.load(SeqCst)
    }
}

/// Runs for as long as the node does.
pub async fn watch(handle: Handle, seeds: Vec<Endpoint>, own: OwnAddresses, suspicion: Suspicion) {
    let (mut listener, mut silent_checks) = (None, 0u32);
    loop {
        sleep(CHECK_INTERVAL).await;
        let Ok(suspects) = handle.with_node(|node, _| suspects_if_alone(node)).await else {
            return;
        };
        let has_company = (suspects.iter()).any(|it| matches!(it.seeds, SuspectSeeds::AtOtherIps));
        // Link shaping drops messages and leaves the ports open.
        let is_cut_on_purpose = handle.peers().links().iter().any(|link| link.cut);
        listener = match suspects.filter(|_| !is_cut_on_purpose) {
            Some(_) if listener.is_some() => first_open(listener, own).await,
            Some(suspects) => first_open(choose(suspects, seeds.clone(), own).await, own).await,
            None => None,
        };
        silent_checks = if listener.is_some() {
            silent_checks.saturating_add(1)
        } else {
            0
        };
        handle.show_rejected(silent_checks >= CHECKS_TO_CONCLUDE);
        let is_undecided = (1..CHECKS_TO_CONCLUDE).contains(&silent_checks);
        suspicion.0.store(is_undecided && has_company, SeqCst);
        if let Some(peer) = listener.filter(|_| silent_checks == CHECKS_TO_CONCLUDE) {
            tracing::error!(%peer, "not ready: {}", cartwheel_runtime::REJECTED);
        }
    }
}

/// Where to look for a node that is running and yet does not answer.
struct Suspects {
    members: Vec<SocketAddr>,
    seeds: SuspectSeeds,
}

/// Which of the seeds are suspects. A seed may be this node's own machine, under any of its addresses.
#[derive(Clone, Copy)]
enum SuspectSeeds {
    All,
    /// The node has no cluster's member list, so its seeds are all that it knows of other machines.
    AtOtherIps,
    None,
}

/// `None` if a member on another machine is reachable.
fn suspects_if_alone(node: &cartwheel_protocol::Node) -> Option<Suspects> {
    let machine = &node.members().get(node.id())?.machine;
    let others = || node.members().present().filter(|(id, _)| *id != node.id());
    let reached = || others().filter(|(id, _)| node.is_reachable(*id));
    if reached().any(|(_, member)| member.machine != *machine) {
        return None;
    }
    let reaches_own_machine = reached().next().is_some();
    let suspects =
        others().filter(|(_, member)| !reaches_own_machine || member.machine != *machine);
    let seeds = match reaches_own_machine {
        false => SuspectSeeds::All,
        true if node.is_founded() => SuspectSeeds::None,
        true => SuspectSeeds::AtOtherIps,
    };
    Some(Suspects {
        members: suspects
            .filter_map(|(_, member)| member.peer_addr.parse().ok())
            .collect(),
        seeds,
    })
}

async fn choose(suspects: Suspects, seeds: Vec<Endpoint>, own: OwnAddresses) -> Vec<SocketAddr> {
    let is_suspect = move |seed: &SocketAddr| match suspects.seeds {
        SuspectSeeds::All => true,
        SuspectSeeds::AtOtherIps => own.advertised.is_some_and(|own| own.ip() != seed.ip()),
        SuspectSeeds::None => false,
    };
    let resolve_and_choose = move || {
        let all = seeds
            .iter()
            .flat_map(|seed| seed.addresses(own.bound))
            .filter(is_suspect)
            .chain(suspects.members);
        all.filter(|addr| Some(*addr) != own.advertised)
            .choose_multiple(&mut rand::rng(), PORTS_TRIED)
    };
    spawn_blocking(resolve_and_choose).await.unwrap_or_default()
}

async fn first_open(
    addresses: impl IntoIterator<Item = SocketAddr>,
    own: OwnAddresses,
) -> Option<SocketAddr> {
    for addr in addresses {
        if is_another_nodes_open_port(addr, own.bound)
            .await
            .unwrap_or(false)
        {
            return Some(addr);
        }
    }
    None
}

/// From the peer IP, so that a firewall treats this like any other traffic between nodes.
pub async fn connect(addr: SocketAddr, bound: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = if bound.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.bind(SocketAddr::new(bound.ip(), 0))?;
    timeout(CHECK_INTERVAL, socket.connect(addr)).await?
}

async fn is_another_nodes_open_port(addr: SocketAddr, bound: SocketAddr) -> std::io::Result<bool> {
    let mut stream = connect(addr, bound).await?;
    let is_this_node = stream.local_addr()?.ip() == addr.ip() && addr.port() == bound.port();
    // The kernel takes connections for a paused process too, but only one that runs closes them.
    stream.shutdown().await?;
    let is_running = timeout(CHECK_INTERVAL, stream.read_u8()).await.is_ok();
    Ok(is_running && !is_this_node)
}
