//! Host names. Each stands for a set of addresses, which may be empty and may change.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// A name that has just changed is likely to change again, so the pauses between look-ups start short, and double.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// `HOST:PORT`, where the host is a name or an IP address.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint(String);

impl FromStr for Endpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_host = |host: &str| !host.is_empty() && !host.contains([':', '/', ' ']);
        let is_named = text
            .rsplit_once(':')
            .is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok());
        match is_named || text.parse::<SocketAddr>().is_ok() {
            true => Ok(Self(text.to_owned())),
            false => Err("give a node's peer address as HOST:PORT"),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Endpoint {
    pub fn is_name(&self) -> bool {
        self.0.parse::<SocketAddr>().is_err()
    }

    /// The addresses that it has now, in the IP version of `like`. For a name, this blocks.
    pub fn addresses(&self, like: SocketAddr) -> BTreeSet<SocketAddr> {
        let all = self.0.to_socket_addrs().unwrap_or_default();
        all.filter(|it| it.is_ipv4() == like.is_ipv4()).collect()
    }

    /// The same, kept up to date. A look-up that finds none leaves those that were found last.
    pub fn follow(self, like: SocketAddr) -> watch::Receiver<BTreeSet<SocketAddr>> {
        if !self.is_name() {
            return watch::channel(self.addresses(like)).1;
        }
        let (found, addresses) = watch::channel(BTreeSet::new());
        tokio::spawn(self.keep_resolving(like, found));
        addresses
    }

    async fn keep_resolving(self, like: SocketAddr, found: watch::Sender<BTreeSet<SocketAddr>>) {
        let mut pause = SHORTEST_PAUSE;
        for turn in (0_u64..).take_while(|_| !found.is_closed()) {
            let name = self.clone();
            let lookup = spawn_blocking(move || name.addresses(like));
            let addresses = lookup.await.unwrap_or_default();
            let is_steady = !addresses.is_empty() && addresses == *found.borrow();
            if addresses.is_empty() && turn == 0 {
                tracing::warn!(name = self.0, "a name has no address yet; still trying");
            } else if !addresses.is_empty() && !is_steady {
                found.send_replace(addresses);
            }
            pause = match is_steady {
                true => LONGEST_PAUSE.min(2 * pause),
                false => SHORTEST_PAUSE,
            };
            sleep(pause).await;
        }
    }
}
