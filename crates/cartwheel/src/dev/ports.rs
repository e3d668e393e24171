//! Hands out free ports to the development cluster's nodes, from the usual ones upwards.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use cartwheel_launcher::Addresses;
use cartwheel_runtime::Sockets;

/// The next port to try for each of a node's listeners.
pub struct Ports {
    ip: IpAddr,
    peer: u16,
    http: u16,
    redis: u16,
}

impl Ports {
    pub fn on(ip: IpAddr) -> Self {
        Self {
            ip,
            peer: 9080,
            http: 8080,
            redis: 6380,
        }
    }

    pub fn take_three(&mut self) -> Result<Addresses> {
        Ok(Addresses {
            peer: take(self.ip, &mut self.peer)?,
            http: take(self.ip, &mut self.http)?,
            redis: take(self.ip, &mut self.redis)?,
        })
    }
}

fn take(ip: IpAddr, next: &mut u16) -> Result<SocketAddr> {
    let mut candidates = (*next..).take(1000).map(|port| SocketAddr::new(ip, port));
    let free = candidates.find(|addr| Sockets::bind(*addr).is_ok());
    let addr = free.with_context(|| format!("there is no free port on {ip}; try another --ip"))?;
    *next = addr.port() + 1;
    Ok(addr)
}
