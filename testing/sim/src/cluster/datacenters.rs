//! Adding and retiring data centers, as an operator would.

use cartwheel_protocol::{Request, WrongChange};
use cartwheel_ring::{Step, Terms, Verb};

use super::{Cluster, DATACENTERS, Host};

impl Cluster {
    /// From now on requests leave their quorums to the nodes. They are still held to the promises of those that they name.
    pub fn change_datacenters(
        &mut self,
        verb: Verb,
        dc: usize,
        via: Host,
    ) -> Result<(), WrongChange> {
        self.have_datacenters_changed = true;
        self.drive(via, |node, now| {
            match node.draft_change(verb, DATACENTERS[dc])? {
                Some(change) => node.begin_change(now, &change, None),
                None => Ok(()),
            }
        })
    }

    pub(super) fn as_sent(&self, mut request: Request) -> Request {
        match &mut request {
            Request::Read(read) if self.have_datacenters_changed => read.r = None,
            Request::Write(write) if self.have_datacenters_changed => write.w = None,
            _ => {}
        }
        request
    }

    /// How far a running node thinks that the last change has got.
    pub fn step_at(&self, host: Host) -> Step {
        let datacenters = self.node(host).expect("it is running").ring().datacenters();
        datacenters.change().map_or(Step::Done, |it| it.step)
    }

    pub fn terms_at(&self, host: Host) -> Terms {
        self.node(host)
            .expect("it is running")
            .ring()
            .datacenters()
            .terms()
    }
}
